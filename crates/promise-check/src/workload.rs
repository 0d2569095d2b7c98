//! The load: technicians who write what their screens allow, and a dispatcher who conflicts with them.

use std::sync::atomic::{AtomicBool, Ordering};
use std::thread::sleep;
use std::time::Duration;

use anyhow::Result;
use postgres::{Client, NoTls};
use rand::prelude::*;
use serde_json::{Value, json};

use crate::device::Device;
use crate::queries::*;
use crate::record::{Acknowledgement, Technician, get_time_ms};

pub fn sleep_between(random: &mut StdRng, range_ms: std::ops::Range<u64>) {
    sleep(Duration::from_millis(random.random_range(range_ms)));
}

/// Returns with the device running and online.
pub fn drive_device(device: &mut Device, seed: u64, is_stopping: &AtomicBool) -> Result<()> {
    let mut writer = Writer { random: StdRng::seed_from_u64(seed), clock_s: 0 };
    while !is_stopping.load(Ordering::SeqCst) {
        match writer.random.random_range(0..100) {
            0..3 => {
                device.call(json!({"op": "set_online", "online": false}))?;
                sleep_between(&mut writer.random, 500..6_000);
                for _ in 0..writer.random.random_range(5..60) {
                    device.call(writer.create_request(device))?;
                }
                if writer.random.random_bool(0.3) {
                    device.restart()?;
                }
                device.call(json!({"op": "set_online", "online": true}))?;
                if writer.random.random_bool(0.3) {
                    sleep_between(&mut writer.random, 0..300);
                    device.restart()?;
                }
            }
            3..5 => {
                device.send(writer.create_request(device))?;
                sleep(Duration::from_micros(writer.random.random_range(0..8_000)));
                device.restart()?;
            }
            5..60 => drop(device.call(writer.create_request(device))?),
            _ => drop(device.get_pending_write_count()?),
        }
        sleep_between(&mut writer.random, 20..700);
    }
    Ok(())
}

struct Writer {
    random: StdRng,
    /// Gives each write its own `occurred_at`, later than every seeded row.
    clock_s: u32,
}

impl Writer {
    fn create_request(&mut self, device: &Device) -> Value {
        loop {
            if let Some((mutation, arguments)) = self.choose_write(device) {
                return json!({"op": "mutate", "mutation": mutation, "args": arguments});
            }
        }
    }

    fn create_uuid(&mut self) -> String {
        let hex = format!("{:032x}", self.random.random::<u128>());
        format!("{}-{}-{}-{}-{}", &hex[..8], &hex[8..12], &hex[12..16], &hex[16..20], &hex[20..])
    }

    fn choose_row(
        &mut self,
        device: &Device,
        query: &str,
        filter: impl Fn(&Value) -> bool,
    ) -> Option<Value> {
        let result = device.get_result(query);
        result["rows"]
            .as_array()?
            .iter()
            .filter(|row| filter(row))
            .choose(&mut self.random)
            .cloned()
    }

    /// Returns `None` if the screen has no row for the chosen mutation.
    fn choose_write(&mut self, device: &Device) -> Option<(&'static str, Value)> {
        self.clock_s += 1;
        let (hour, minute) = (self.clock_s / 3_600, self.clock_s / 60 % 60);
        let time = format!("2027-01-07T{hour:02}:{minute:02}:{:02}Z", self.clock_s % 60);
        let (id, text) = (self.create_uuid(), format!("written at {time}"));
        let is_started = |job: &Value| job["status"] == "in_progress";
        let mut choose_job_id = |filter: &dyn Fn(&Value) -> bool| {
            self.choose_row(device, JOB_DETAILS, filter).map(|job| job["id"].clone())
        };
        let job_id = choose_job_id(&|_| true);
        let started_id = choose_job_id(&is_started);
        let waiting_id = choose_job_id(&|job| !is_started(job));
        Some(match self.random.random_range(0..24) {
            0..2 => {
                let job = self.choose_row(device, CLAIMABLE_JOBS, |_| true)?;
                ("claim_job", json!({"job_id": job["id"]}))
            }
            2..6 => ("start_job", json!({"job_id": waiting_id?, "occurred_at": time})),
            6 => ("hold_job", json!({"job_id": job_id?, "hold_reason": text})),
            7..11 => {
                let job_id = started_id?;
                let is_open =
                    |task: &Value| task["job_id"] == job_id && task["completed_at"].is_null();
                let task = self.choose_row(device, JOB_TASKS, is_open)?;
                (
                    "complete_task",
                    json!({"task_id": task["id"], "occurred_at": time, "reading": "1.5"}),
                )
            }
            11..13 => {
                let outcome = ["no_access", "no_access", "completed"].choose(&mut self.random);
                let arguments = json!({"job_id": started_id?, "outcome": outcome,
                    "resolution": text, "occurred_at": time});
                ("close_job", arguments)
            }
            13 => {
                // The server rejects priority 1.
                let arguments = json!({"job_id": id, "parent_job_id": job_id?, "title": text,
                    "priority": self.random.random_range(1..=5), "due_at": time, "occurred_at": time,
                    "task_id": self.create_uuid(), "task_label": text});
                ("create_follow_up_job", arguments)
            }
            14..17 => {
                let arguments = json!({"note_id": id, "job_id": job_id?, "body": text,
                    "photo_keys": [], "is_customer_visible": false, "occurred_at": time});
                ("create_note", arguments)
            }
            17..19 => {
                let note =
                    self.choose_row(device, RECENT_NOTES, |note| !note["revision"].is_null())?;
                let arguments = json!({"note_id": note["id"], "body": text, "photo_keys": [],
                    "expected_revision": note["revision"], "occurred_at": time});
                ("edit_note", arguments)
            }
            19 => {
                let note = self.choose_row(device, RECENT_NOTES, |_| true)?;
                ("delete_note", json!({"note_id": note["id"]}))
            }
            20..22 => {
                let part = self.choose_row(device, LOW_STOCK, |_| true)?;
                let arguments = json!({"usage_id": id, "job_id": job_id?,
                    "part_id": part["part_id"], "quantity": "1", "occurred_at": time});
                ("log_part", arguments)
            }
            _ => match self.choose_row(device, RUNNING_TIMER, |_| true) {
                Some(timer) => {
                    ("stop_timer", json!({"time_entry_id": timer["id"], "occurred_at": time}))
                }
                None => {
                    let arguments = json!({"time_entry_id": id, "job_id": job_id?,
                        "activity": "work", "occurred_at": time});
                    ("start_timer", arguments)
                }
            },
        })
    }
}

/// Writes to the member at `url` whenever it is the primary. With one dispatcher per member, the
/// load continues on a new primary while the old one is paused.
pub fn run_dispatcher(
    url: &str,
    technicians: &[Technician],
    seed: u64,
    is_stopping: &AtomicBool,
) -> Vec<Acknowledgement> {
    let mut random = StdRng::seed_from_u64(seed);
    let mut acknowledgements = Vec::new();
    let url = format!("{url}?application_name=dispatcher&target_session_attrs=read-write");
    while !is_stopping.load(Ordering::SeqCst) {
        if let Ok(mut client) = Client::connect(&url, NoTls) {
            while !is_stopping.load(Ordering::SeqCst) {
                let statement = create_dispatcher_statement(&mut random, technicians);
                let sql = format!("{statement} RETURNING pg_current_xact_id()::text::bigint");
                // Deadlocks and lost connections are expected; only acknowledged commits count.
                let Ok(rows) = client.query(&sql, &[]) else { break };
                if let Some(row) = rows.first() {
                    let xid = row.get::<_, i64>(0) as u64;
                    acknowledgements.push(Acknowledgement { xid, time_ms: get_time_ms() });
                }
                sleep_between(&mut random, 10..150);
            }
        }
        sleep_between(&mut random, 300..600);
    }
    acknowledgements
}

fn create_dispatcher_statement(random: &mut StdRng, technicians: &[Technician]) -> String {
    let source = technicians[random.random_range(0..technicians.len())];
    let colleagues = technicians.iter().filter(|other| other.depot_id == source.depot_id);
    let target_id = colleagues.choose(random).unwrap_or(&source).id;
    let (source_id, depot_id, salt) = (source.id, source.depot_id, random.random::<u32>());
    let order = format!("ORDER BY md5(id::text || {salt})");
    // The largest count empties a technician's list, which a device must then show.
    let job_count = if random.random_bool(0.01) { 40 } else { random.random_range(1..3) };
    let is_open =
        format!("technician_id = {source_id} AND status IN ('assigned', 'in_progress', 'on_hold')");
    let jobs = format!(
        "{is_open} AND id IN (SELECT id FROM jobs WHERE {is_open} {order} LIMIT {job_count})"
    );
    match random.random_range(0..12) {
        0..6 => format!(
            "UPDATE jobs SET technician_id = {target_id}, status = 'assigned', hold_reason = NULL \
             WHERE {jobs}"
        ),
        6 => format!(
            "UPDATE jobs SET technician_id = NULL, status = 'unassigned', hold_reason = NULL \
             WHERE {jobs}"
        ),
        7..9 => format!("UPDATE jobs SET priority = {} WHERE {jobs}", 1 + salt % 5),
        9 => format!(
            "UPDATE jobs SET technician_id = {target_id}, status = 'assigned' \
             WHERE status = 'unassigned' AND id IN (SELECT id FROM jobs WHERE depot_id = {depot_id} \
             AND status = 'unassigned' ORDER BY priority, due_at, id LIMIT 2)"
        ),
        10 => format!(
            "UPDATE notes SET body = 'office {salt}', revision = revision + 1 WHERE id = \
             (SELECT id FROM notes WHERE author_id = {source_id} ORDER BY created_at DESC \
             OFFSET {} LIMIT 1)",
            salt % 20
        ),
        _ => format!(
            "UPDATE depot_stock SET quantity_on_hand = quantity_on_hand + 3 \
             WHERE depot_id = {depot_id} AND part_id = (SELECT part_id FROM depot_stock \
             WHERE depot_id = {depot_id} AND quantity_on_hand < reorder_level \
             ORDER BY quantity_on_hand, part_id LIMIT 1)"
        ),
    }
}
