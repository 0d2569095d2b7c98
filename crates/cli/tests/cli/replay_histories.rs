//! Seeded histories of restores with generated keys, upserts, deletions and writes without an effect.

use std::cmp::Ordering;
use std::collections::BTreeMap;

use rand::prelude::*;

use crate::device_replays::{
    declare_and_reissue_keys, dump_database, find_first_contesting_index, load_dump, reconnect,
    restore_while_offline, save_backup,
};
use crate::harness::*;
use crate::replay_effects::{start_with_backup, write};

/// Every value, under a name that does not depend on a generated key.
const STATE_SQL: &str = "
    SELECT 'order ' || label, 'exists' FROM orders
    UNION ALL SELECT 'line ' || lines.label, orders.label FROM lines JOIN orders ON orders.id = order_id
    UNION ALL SELECT 'option ' || id, label FROM options
    UNION ALL SELECT 'flag ' || id, label FROM flags
    UNION ALL SELECT 'flag is_open ' || id, is_open::text FROM flags";

const THREAD_COUNT: usize = 4;

type State = BTreeMap<String, String>;

struct Write {
    /// The index of the device, and the mutation's id; `None` for the office.
    origin: Option<(usize, u64)>,
    /// The values that it changed when it was confirmed. `None` stands for a deletion.
    effect: Vec<(String, Option<String>)>,
    /// Writes in different groups cannot contest each other, except that a deletion contests an insert.
    group: String,
    /// The number of values after it, compared with that before it.
    row_count_change: Ordering,
    /// A restore has lost this write of the office.
    is_lost: bool,
}

impl Write {
    fn has_inserted_option(&self) -> bool {
        self.group.starts_with("option") && self.row_count_change.is_gt()
    }

    fn has_deleted_option(&self) -> bool {
        self.group.starts_with("option") && self.row_count_change.is_lt()
    }
}

fn read_state(cluster: &Cluster) -> State {
    let rows = cluster.run_sql(STATE_SQL);
    let pairs = rows.lines().map(|row| row.split_once('|').unwrap());
    pairs.map(|(name, value)| (name.to_owned(), value.to_owned())).collect()
}

/// A mutation, its arguments, the office's SQL for it, and its group.
fn choose_write(
    cluster: &Cluster,
    random: &mut StdRng,
    label: String,
) -> (&'static str, Json, String, String) {
    let id: u32 = random.random_range(0..4);
    let kind = random.random_range(0..10);
    // Options 0 to 3 are in the first backup, and 8 to 11 are not.
    let is_new = random.random_bool(0.4);
    let option_id = if is_new { id + 8 } else { id };
    let (arguments, group) =
        (json!({"id": option_id, "label": label}), format!("option {option_id}"));
    let insert_sql =
        format!("INSERT INTO options VALUES ({option_id}, '{label}') ON CONFLICT (id)");
    match kind {
        0 | 1 => {
            let sql = format!("INSERT INTO orders (label) VALUES ('{label}')");
            ("create_order", json!({"label": label}), sql, "orders".into())
        }
        2 | 3 => {
            let id = cluster.run_sql("SELECT id FROM orders ORDER BY id DESC LIMIT 1");
            let sql = format!("SELECT insert_line({id}, '{label}')");
            let name = if kind == 2 { "add_line" } else { "call_line" };
            (name, json!({"id": id, "label": label}), sql, "orders".into())
        }
        4 => (
            "put_option",
            arguments,
            format!("{insert_sql} DO UPDATE SET label = '{label}'"),
            group,
        ),
        5 => ("add_option", arguments, format!("{insert_sql} DO NOTHING"), group),
        6 | 7 => {
            let sql = format!("DELETE FROM options WHERE id = {id}");
            ("remove_option", json!({"id": id}), sql, format!("option {id}"))
        }
        8 => {
            let is_open =
                cluster.run_sql(&format!("SELECT is_open FROM flags WHERE id = {id}")) == "f";
            let sql = format!("UPDATE flags SET is_open = {is_open} WHERE id = {id}");
            ("toggle_flag", json!({"id": id, "is_open": is_open}), sql, "flags".into())
        }
        _ => {
            let sql = format!("UPDATE flags SET label = '{label}' WHERE is_open");
            ("label_flags", json!({"label": label}), sql, "flags".into())
        }
    }
}

/// Three restores, from a disk or a dump, with devices that return in any order. In the end the
/// database has the first effect of each write that is neither lost nor reported, in their order.
/// Returns the number of reported writes.
fn check_history(seed: u64, reissues_keys: bool) -> usize {
    let mut random = StdRng::seed_from_u64(seed);
    let (mut cluster, mut devices) = start_with_backup::<3>();
    let mut expected = read_state(&cluster);
    let uses_dumps = seed % 2 == 1;
    let mut dump = uses_dumps.then(|| dump_database(&cluster));
    let (mut writes, mut saved_count, mut is_online) = (Vec::<Write>::new(), 0, [true; 3]);
    // The indexes of the writes between each restore and its backup.
    let mut restores = Vec::new();
    for round in 0..3 {
        // A step is random, or a writer's index and its mutation of option 20.
        let mut steps = vec![None; random.random_range(8..16i32) as usize];
        match round {
            0 => steps.push(Some((0, "put_option"))),
            1 => _ = steps.splice(0..0, [Some((3, "put_option")), Some((3, "remove_option"))]),
            _ => {}
        }
        for step in steps {
            let index = step.map_or_else(|| random.random_range(0..4), |(index, _)| index);
            if index < 3 && !std::mem::replace(&mut is_online[index], true) {
                reconnect(&cluster, &mut devices[index]);
            }
            let (name, arguments, sql, group) = match step {
                Some((_, name)) => {
                    let sql = match name {
                        "put_option" => "INSERT INTO options VALUES (20, 'office')",
                        _ => "DELETE FROM options WHERE id = 20",
                    };
                    (name, json!({"id": 20, "label": "lost"}), sql.into(), "option 20".into())
                }
                None => choose_write(&cluster, &mut random, writes.len().to_string()),
            };
            let old = read_state(&cluster);
            let origin = match devices.get_mut(index) {
                Some(device) => Some((index, write(&cluster, device, name, arguments))),
                None => (cluster.run_sql(&sql), None).1,
            };
            let new = read_state(&cluster);
            let names = old.keys().chain(new.keys()).filter(|&key| old.get(key) != new.get(key));
            let effect = names.map(|name| (name.clone(), new.get(name).cloned())).collect();
            let row_count_change = new.len().cmp(&old.len());
            writes.push(Write { origin, effect, group, row_count_change, is_lost: false });
            if step.is_none() && random.random_bool(0.05) {
                save_backup(&mut cluster);
                dump = uses_dumps.then(|| dump_database(&cluster));
                saved_count = writes.len();
            }
        }
        if let Some(dump) = &dump {
            devices.iter_mut().for_each(|device| device.set_online(false));
            load_dump(&mut cluster, dump);
            cluster.nodes[0].restart_empty();
        } else {
            restore_while_offline(&mut cluster, &mut devices);
        }
        if reissues_keys {
            declare_and_reissue_keys(&cluster);
        } else {
            cluster.declare_restore();
        }
        restores.push(saved_count..writes.len());
        is_online = [false; 3];
        writes[saved_count..].iter_mut().for_each(|write| write.is_lost = write.origin.is_none());
    }
    let mut order = [0, 1, 2];
    order.shuffle(&mut random);
    order.into_iter().for_each(|index| reconnect(&cluster, &mut devices[index]));

    let rejections = devices.each_mut().map(DeviceProcess::get_rejections);
    let get_writer = |write: &Write| write.origin.map(|(index, _)| index);
    let history =
        Vec::from_iter(writes.iter().map(|write| (write.origin, write.is_lost, &write.effect)));
    let mut reported_inserts = Vec::new();
    for (write_index, write) in writes.iter().enumerate().filter(|(_, write)| !write.is_lost) {
        let rejection = (write.origin).and_then(|(index, id)| {
            rejections[index].iter().find(|item| item["mutation_id"] == id)
        });
        if let Some(rejection) = rejection {
            let is_contested = writes[find_first_contesting_index(write_index, &restores)..]
                .iter()
                .filter(|other| get_writer(other) != get_writer(write))
                .any(|other| {
                    other.group == write.group
                        || write.has_inserted_option() && other.has_deleted_option()
                });
            // A write of a row whose insert was reported finds no row, or inserts it.
            let lacks_row = reported_inserts.contains(&(get_writer(write), &write.group));
            assert!(
                is_contested || lacks_row,
                "seed {seed}, write {write_index}, restores {restores:?}: {rejection} {history:?}"
            );
            if write.has_inserted_option() {
                reported_inserts.push((get_writer(write), &write.group));
            }
            continue;
        }
        for (name, value) in &write.effect {
            match value {
                Some(value) => expected.insert(name.clone(), value.clone()),
                None => expected.remove(name),
            };
        }
    }
    assert_eq!(
        read_state(&cluster),
        expected,
        "seed {seed}, restores {restores:?}: {history:?} {rejections:?}"
    );
    rejections.iter().map(Vec::len).sum()
}

#[test]
fn each_confirmed_write_has_its_first_effect_or_is_reported() {
    check_histories(true);
}

#[test]
fn each_confirmed_write_has_its_first_effect_or_is_reported_if_no_key_is_reissued() {
    check_histories(false);
}

/// `MUSTER_HISTORY_COUNT` sets the number of seeds, and `MUSTER_HISTORY_SEED` the first.
fn check_histories(reissues_keys: bool) {
    let read_number =
        |name, default| std::env::var(name).map_or(default, |text| text.parse().unwrap());
    let first_seed = read_number("MUSTER_HISTORY_SEED", 0);
    let seeds = first_seed..first_seed + read_number("MUSTER_HISTORY_COUNT", 4);
    let report_count: usize = std::thread::scope(|scope| {
        let check_seeds = |index| {
            let seeds = seeds.clone().skip(index).step_by(THREAD_COUNT);
            scope.spawn(move || seeds.map(|seed| check_history(seed, reissues_keys)).sum::<usize>())
        };
        let threads = Vec::from_iter((0..THREAD_COUNT).map(check_seeds));
        threads.into_iter().map(|thread| thread.join().unwrap()).sum()
    });
    assert!(report_count > 0, "no history had a conflict");
}
