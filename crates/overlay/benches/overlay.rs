//! The cost of writes, checkpoints and opening, with the 30 Wicklow queries and 500 pending writes.

#[allow(dead_code)]
#[path = "../tests/display/device.rs"]
mod device;
#[allow(dead_code)]
#[path = "../tests/display/wicklow.rs"]
mod wicklow;

use std::collections::BTreeMap;
use std::time::{Duration, Instant};

use muster_overlay::{Checkpoint, EntriesChange, QueryUpdate};
use serde_json::json;
use wicklow::{Wicklow, bind_mutation, format_uuid, get_query_id};

const STOCK_QUERY: &str = "depot_stock_by_part_name";

fn create_wicklow() -> Wicklow {
    let mut wicklow = Wicklow::new();
    for part_id in 1..=4000 {
        let name = format!(
            "{} {}",
            ["Écrou", "valve", "Flue seal"][part_id as usize % 3],
            part_id * 7919 % 4001
        );
        wicklow.put_stock(part_id, &name, part_id as i32 % 70, false);
    }
    for id in 1..=100 {
        wicklow.put_job(id, json!({"asset_id": 1, "due_at": wicklow::NOW}));
        (0..4).for_each(|index| wicklow.put_task(1000 + 4 * id + index, id));
    }
    (101..=600)
        .for_each(|id| wicklow.put_job(id, json!({"status": "unassigned", "technician_id": null})));
    // A device asks for larger windows when its writes use up their spare rows.
    let windows = wicklow.device.queries.values_mut().flat_map(|query| &mut query.window_size);
    windows.for_each(|size| *size += 200);
    wicklow.synchronize();
    wicklow
}

fn main() {
    let mut wicklow = create_wicklow();
    let mut durations: BTreeMap<&str, Vec<Duration>> = BTreeMap::new();
    let mut measure = |name, operation: &mut dyn FnMut()| {
        let start = Instant::now();
        operation();
        durations.entry(name).or_default().push(start.elapsed());
    };
    wicklow.device.overlay.take_changed_results();
    // Ten writes for each job. The second 500 are measured, with 500 to 1,000 pending.
    for id in 1..=100 {
        let tasks = (0..4)
            .map(|index| ("complete_task", json!({"task_id": format_uuid(1000 + 4 * id + index)})));
        let job_id = format_uuid(id);
        let writes = [("start_job", json!({"job_id": job_id}))].into_iter().chain(tasks).chain([
            ("log_part", json!({"job_id": job_id, "usage_id": format_uuid(2000 + id), "part_id": 37 * id, "quantity": 1})),
            ("log_part", json!({"job_id": job_id, "usage_id": format_uuid(3000 + id), "part_id": 1, "quantity": 1})),
            ("create_note", json!({"job_id": job_id, "note_id": format_uuid(4000 + id)})),
            ("close_job", json!({"job_id": job_id})),
            ("claim_job", json!({"job_id": format_uuid(100 + id)})),
        ]);
        for (name, arguments) in writes {
            let (plan, parameters) = bind_mutation(name, &arguments);
            let mut write = || {
                wicklow.device.mutate(plan.clone(), parameters.clone());
                wicklow.device.overlay.take_changed_results();
            };
            if id > 50 { measure(name, &mut write) } else { write() }
        }
    }
    for _ in 0..10 {
        measure("open", &mut || drop(wicklow.device.load_overlay().take_changed_results()));
    }

    let stock_id = get_query_id(STOCK_QUERY);
    let entries: Vec<_> = wicklow.device.queries[&stock_id]
        .confirmed
        .as_ref()
        .unwrap()
        .entries
        .values()
        .cloned()
        .collect();
    for (ordinal, entry) in (2..).zip(entries.iter().step_by(40)) {
        let updates = wicklow.device.queries.iter().filter(|(_, query)| !query.is_paged).map(
            |(&query, _)| {
                let delta = || EntriesChange::Delta {
                    deleted_keys: Vec::new(),
                    entries: vec![entry.clone()],
                    is_exhaustive: true,
                };
                QueryUpdate {
                    query,
                    change: if query == stock_id { delta() } else { EntriesChange::Unchanged },
                }
            },
        );
        // Each of the last checkpoints rejects the next write.
        let watermark = u64::saturating_sub(ordinal, 80);
        let rejected_ids = (1..=watermark).collect();
        let mut checkpoint =
            Checkpoint { ordinal, watermark, rejected_ids, updates: updates.collect() };
        let link_ordinals = checkpoint.updates.iter().map(|update| (update.query, 1)).collect();
        let name = if watermark > 0 { "checkpoint, rejection" } else { "checkpoint of one entry" };
        measure(name, &mut || {
            let overlay = &mut wicklow.device.overlay;
            while let held_ids @ [_, ..] =
                &overlay.list_held_queries(checkpoint.clone(), &link_ordinals).unwrap()[..]
            {
                checkpoint.updates.retain(|update| !held_ids.contains(&update.query));
            }
            let prepared = overlay.prepare_checkpoint(checkpoint.clone()).unwrap();
            overlay.apply_checkpoint(prepared);
            overlay.take_changed_results();
        });
    }

    for (name, mut durations) in durations {
        durations.sort_unstable();
        println!(
            "{name:24} median {:>9.1?}  maximum {:>9.1?}",
            durations[durations.len() / 2],
            durations[durations.len() - 1]
        );
    }
    let image_bytes: usize = wicklow.device.mutations.iter().map(|(_, images)| images.len()).sum();
    println!("stored images: {} bytes per mutation", image_bytes / wicklow.device.mutations.len());
}
