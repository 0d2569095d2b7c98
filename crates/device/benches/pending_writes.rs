//! The time from a write to its results' differences, and to open the store, as pending writes
//! accumulate. The device is offline and shows Wicklow's lists. A write includes its fsync.
//!
//! An argument replaces the highest number of pending writes.

#[allow(dead_code, unused_imports)]
#[path = "../tests/device/script.rs"]
mod script;

use std::time::Instant;

use muster_plan::{Catalog, Parameter, QueryPlan, Value};
use muster_reference::Database;
use script::*;

const PENDING_COUNTS: [u32; 4] = [500, 5_000, 20_000, 50_000];
const SAMPLE_COUNT: u32 = 200;
const JOB_COUNT: u32 = 20;

fn format_uuid(number: u32) -> String {
    format!("00000000-0000-0000-0000-{number:012x}")
}

/// Has a value for every claim and every argument, other than the ids of new rows.
fn get_default_values() -> Json {
    let time = "2027-01-06T12:00:00Z";
    json!({
        "technician_id": 1, "depot_id": 1, "region_id": 1, "asset_id": 1, "site_id": 1, "part_id": 1,
        "week_start": "2027-01-04T00:00:00Z", "week_end": "2027-01-11T00:00:00Z",
        "day_start": "2027-01-06T00:00:00Z", "day_end": "2027-01-07T00:00:00Z",
        "counted_before": time, "occurred_at": time, "due_at": time, "name_start": "", "skills": [],
        "photo_keys": [], "is_customer_visible": false, "body": "Text", "quantity": "0.001",
        "priority": 2, "title": "Return", "task_label": "Fit", "parent_job_id": format_uuid(1),
    })
}

fn create_arguments(parameters: &[Parameter], values: &Json) -> JsonObject {
    let arguments = parameters.iter().filter(|parameter| !parameter.is_claim);
    arguments.map(|argument| (argument.name.to_string(), values[&*argument.name].clone())).collect()
}

fn create_database(catalog: &Catalog) -> Database {
    let mut database = Database::new(catalog);
    let mut put_row = |name: &str, row: Json| {
        let table = database.get_table(name).clone();
        let values = table.columns.iter().filter_map(|column| {
            Some((
                &*column.name,
                Value::from_json(&column.value_type, row.get(&*column.name)?).unwrap(),
            ))
        });
        database.put_row(name, &values.collect::<Vec<_>>());
    };
    put_row(
        "sites",
        json!({"id": 1, "region_id": 1, "depot_id": 1, "is_active": true, "name": "Mill"}),
    );
    for id in 1..=1_000 {
        put_row("parts", json!({"id": id, "name": format!("Part {id}"), "is_discontinued": false}));
        put_row(
            "depot_stock",
            json!({"depot_id": 1, "part_id": id, "quantity_on_hand": "90.000", "reorder_level": "3.000"}),
        );
    }
    for id in 1..=JOB_COUNT {
        put_row(
            "jobs",
            json!({"id": format_uuid(id), "site_id": 1, "technician_id": 1, "depot_id": 1, "status": "in_progress", "priority": 3}),
        );
        put_row(
            "job_tasks",
            json!({"id": format_uuid(id), "job_id": format_uuid(id), "is_required": true}),
        );
    }
    database
}

fn iter_lists(catalog: &Catalog) -> impl Iterator<Item = &QueryPlan> {
    let is_large_set = |name: &str| name.starts_with("region_") || name == "parts_catalogue";
    catalog
        .queries
        .iter()
        .map(|plan| &**plan)
        .filter(move |plan| plan.parent.is_none() && !is_large_set(&plan.name))
}

fn subscribe_lists(script: &mut Script, catalog: &Catalog) {
    for plan in iter_lists(catalog) {
        let arguments = create_arguments(&plan.parameters, &get_default_values());
        script.request(Request::Subscribe { name: plan.name.to_string(), arguments }).unwrap();
    }
}

fn create_device(catalog: &Catalog) -> Script {
    let mut script = Script::open_with(|config| {
        config.catalog = Some(catalog.clone());
        config.token =
            Some(create_token(json!({"technician_id": 1, "depot_id": 1, "region_id": 1})));
    });
    subscribe_lists(&mut script, catalog);
    script.connect();
    let (database, values) = (create_database(catalog), get_default_values());
    let create_update = |subscription: &Subscription| {
        let plan = iter_lists(catalog).find(|plan| plan.id == subscription.definition).unwrap();
        let bind = |parameter: &Parameter| {
            Value::from_json(&parameter.value_type, &values[&*parameter.name]).unwrap()
        };
        let parameters: Vec<Value> = plan.parameters.iter().map(bind).collect();
        let (entries, is_exhaustive) =
            database.run_query(plan, &parameters).get_membership(plan.get_window_size());
        let mut digest = Digest::new(is_exhaustive);
        entries.iter().for_each(|entry| digest.add_entry(entry));
        MembershipUpdate {
            id: subscription.id,
            digest,
            change: MembershipChange::Replace(entries.into_iter().map(Into::into).collect()),
            is_exhaustive,
        }
    };
    let updates = script.hello.as_ref().unwrap().subscriptions.iter().map(create_update).collect();
    script.receive_checkpoint(&[0], updates, &[]);
    assert_eq!(script.get_result("my_open_job_details").rows.len(), JOB_COUNT as usize);
    script.set_online(false);
    script
}

fn measure_mutation(catalog: &Catalog, name: &str, pending_count_max: u32) {
    let (mut script, mut values) = (create_device(catalog), get_default_values());
    let parameters = &catalog.find_mutation(name).unwrap().parameters;
    let mut durations = Vec::new();
    for count in 1..=pending_count_max {
        let new_id = Json::from(format_uuid(JOB_COUNT + count));
        ["job_id", "note_id", "usage_id", "task_id"]
            .into_iter()
            .for_each(|key| values[key] = new_id.clone());
        if name != "create_follow_up_job" {
            values["job_id"] = format_uuid(1).into();
        }
        let request =
            Request::Mutate { name: name.into(), arguments: create_arguments(parameters, &values) };
        let start = Instant::now();
        script.request(request).unwrap();
        for event in script.events.drain(..) {
            if let Event::Notification(changes) = event {
                changes.iter().for_each(|change| drop(std::hint::black_box(change.compute_diff())));
            }
        }
        durations.push(start.elapsed());
        if PENDING_COUNTS.contains(&count) {
            let samples = &mut durations[(count - SAMPLE_COUNT) as usize..];
            samples.sort_unstable();
            println!(
                "{name:21} {count:>6} pending: median {:>8.2?}, p99 {:>8.2?}",
                samples[samples.len() / 2],
                samples[samples.len() * 99 / 100]
            );
        }
    }
    script.close();
    let start = Instant::now();
    script.reopen(&[]);
    subscribe_lists(&mut script, catalog);
    println!(
        "{name:21} {pending_count_max:>6} pending: open and show every list {:.2?}",
        start.elapsed()
    );
}

fn main() {
    let pending_count_max =
        std::env::args().find_map(|argument| argument.parse().ok()).unwrap_or(50_000);
    let catalog = muster_catalog::fixtures::compile_wicklow();
    for name in ["create_note", "log_part", "create_follow_up_job"] {
        measure_mutation(&catalog, name, pending_count_max);
    }
}
