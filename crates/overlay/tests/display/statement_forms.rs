//! Random histories of upserts and statements without a key, compared with a model of one table.

use std::collections::{BTreeMap, VecDeque};

use rand::prelude::*;
use serde_json::json;

use crate::wicklow::Wicklow;

const HISTORY_COUNT: u64 = 3_000;
const STEP_COUNT: usize = 14;
const INSERT: &str = "INSERT INTO parts (id, sku, list_price, name, manufacturer, unit, supplier_cost, description) \
    VALUES (:id, :sku, :price, '', '', 'each', 0, '') ON CONFLICT";

/// The number in the SKU and the price of each part, by id.
type Parts = BTreeMap<i64, (i64, i64)>;

#[derive(Clone, Copy, Debug)]
struct Write {
    name: &'static str,
    id: i64,
    sku: i64,
    price: i64,
}

fn list_mutations() -> [(&'static str, String); 8] {
    let increment = "DO UPDATE SET list_price = parts.list_price + 1";
    [
        ("upsert_by_id", format!("{INSERT} (id) {increment}")),
        ("upsert_by_sku", format!("{INSERT} (sku) {increment}")),
        ("insert_if_new", format!("{INSERT} DO NOTHING")),
        ("set_price", "UPDATE parts SET list_price = :price WHERE id = :id".into()),
        ("set_sku", "UPDATE parts SET sku = :sku WHERE id = :id".into()),
        (
            "raise_prices",
            "-- rows: any\nUPDATE parts SET list_price = list_price + 1 WHERE list_price < :price"
                .into(),
        ),
        ("delete_by_id", "DELETE FROM parts WHERE id = :id".into()),
        ("delete_by_sku", "DELETE FROM parts WHERE sku = :sku".into()),
    ]
}

/// Returns `None` if the write violates a unique key or lacks its row.
fn apply_write(mut parts: Parts, &Write { name, id, sku, price }: &Write) -> Option<Parts> {
    let sku_id = parts.iter().find(|(_, part)| part.0 == sku).map(|(&id, _)| id);
    match (name, parts.contains_key(&id), sku_id) {
        ("upsert_by_id" | "upsert_by_sku" | "insert_if_new", false, None) => {
            parts.extend([(id, (sku, price))])
        }
        ("upsert_by_id", true, _) => parts.get_mut(&id)?.1 += 1,
        ("upsert_by_sku", _, Some(id)) => parts.get_mut(&id)?.1 += 1,
        ("insert_if_new", ..) => {}
        ("set_price", ..) => parts.get_mut(&id)?.1 = price,
        ("set_sku", _, None) => parts.get_mut(&id)?.0 = sku,
        ("raise_prices", ..) => {
            parts.values_mut().for_each(|part| part.1 += i64::from(part.1 < price))
        }
        ("delete_by_id", ..) => drop(parts.remove(&id)?),
        ("delete_by_sku", ..) => drop(parts.remove(&sku_id?)),
        _ => return None,
    }
    Some(parts)
}

fn synchronize_parts(wicklow: &mut Wicklow, parts: &Parts) {
    for id in 0..5 {
        wicklow.server.database.delete_row("parts", &[muster_plan::Value::Int(id)]);
    }
    for (id, (sku, price)) in parts {
        wicklow.put_row(
            "parts",
            json!({"id": id, "sku": sku.to_string(), "list_price": format!("{price}.00")}),
        );
    }
    wicklow.synchronize();
}

/// Returns the first difference between the list of all parts and `expected`.
fn find_difference(
    wicklow: &mut Wicklow,
    expected: &Parts,
    may_retain_rows: bool,
) -> Option<String> {
    let [ids, skus, prices] =
        ["id", "sku", "list_price"].map(|item| wicklow.get_column("all_parts", item));
    let (result, mut missing) = (wicklow.get_result("all_parts"), expected.clone());
    let has_right_rows = result.rows.iter().enumerate().all(|(index, row)| {
        match missing.remove(&ids[index].as_i64().unwrap()) {
            Some((sku, price)) => {
                skus[index] == json!(sku.to_string()) && prices[index] == format!("{price}.00")
            }
            None => may_retain_rows && row.has_pending_writes(),
        }
    });
    (!has_right_rows || !missing.is_empty())
        .then(|| format!("shows {ids} {skus} {prices}, expected {expected:?}"))
}

/// The remainder of `seed` modulo 4 selects rejections and another writer.
fn run_history(mut wicklow: Wicklow, seed: u64) -> Result<(), Vec<String>> {
    let (mut rng, has_rejections, has_other_writer) =
        (SmallRng::seed_from_u64(seed), seed % 2 == 1, seed % 4 >= 2);
    let (mut parts, mut pending) = (Parts::from([(0, (0, 0)), (1, (1, 2))]), VecDeque::new());
    let mut trace = vec![format!("seed {seed}")];
    synchronize_parts(&mut wicklow, &parts);
    // The membership of the list, and the writes that the server has accepted since it is held.
    let (mut members, mut accepted) = (parts.clone(), Vec::new());
    for _ in 0..STEP_COUNT {
        let [id, sku, price] = [5, 4, 4].map(|end| rng.random_range(0..end));
        let write = Write { name: list_mutations().choose(&mut rng).unwrap().0, id, sku, price };
        match rng.random_range(0..8) {
            0..=3
                if pending
                    .iter()
                    .chain([&write])
                    .try_fold(parts.clone(), apply_write)
                    .is_some() =>
            {
                wicklow
                    .mutate(write.name, json!({"id": id, "sku": sku.to_string(), "price": price}));
                pending.push_back(write);
                trace.push(format!("{write:?}"));
            }
            4 | 5 if !pending.is_empty() => {
                let write = pending.pop_front().unwrap();
                let next = apply_write(parts.clone(), &write);
                wicklow.server.watermark += 1;
                let next = next.filter(|_| !has_rejections || rng.random_bool(0.5));
                trace.push(if next.is_some() { "accept" } else { "reject" }.into());
                wicklow
                    .server
                    .rejected_ids
                    .extend(next.is_none().then_some(wicklow.server.watermark));
                accepted.extend(next.is_some().then_some(write));
                parts = next.unwrap_or(parts);
                synchronize_parts(&mut wicklow, &parts);
            }
            // A written row that another writer deletes stays until its verdict, which the model lacks.
            6 if has_other_writer && !write.name.starts_with("delete") => {
                parts = apply_write(parts.clone(), &write).unwrap_or(parts);
                synchronize_parts(&mut wicklow, &parts);
                trace.push(format!("another writer leaves {parts:?}"));
            }
            7 => {
                wicklow.device.restart();
                trace.push("restart".into());
            }
            _ => continue,
        }
        if !wicklow.is_held("all_parts") {
            (members, accepted) = (parts.clone(), Vec::new());
        } else if pending.is_empty() {
            return Err([trace, vec!["it is held after the last verdict".into()]].concat());
        }
        // A write that would fail has no expected effect.
        let expected = accepted.iter().chain(&pending).try_fold(members.clone(), apply_write);
        if let Some(text) =
            expected.and_then(|expected| find_difference(&mut wicklow, &expected, has_other_writer))
        {
            trace.push(text);
            return Err(trace);
        }
    }
    Ok(())
}

fn create_wicklow() -> Wicklow {
    let mutations = list_mutations();
    let mutations = mutations.each_ref().map(|(name, sql)| (*name, sql.as_str()));
    let queries = [("all_parts", "SELECT id, sku, list_price FROM parts ORDER BY id")];
    Wicklow::with_definitions(&queries, &mutations)
}

#[test]
fn restart_keeps_the_rows_of_upserts_whose_conflicts_another_writer_changed() {
    run_history(create_wicklow(), 83_966).unwrap();
}

#[test]
fn upsert_holds_its_list_when_another_writer_deletes_the_conflicting_row() {
    let mut wicklow = create_wicklow();
    synchronize_parts(&mut wicklow, &Parts::from([(0, (0, 0))]));
    wicklow.mutate("upsert_by_sku", json!({"id": 1, "sku": "0", "price": 3}));
    synchronize_parts(&mut wicklow, &Parts::new());
    assert!(wicklow.is_held("all_parts"));
    assert_eq!(find_difference(&mut wicklow, &Parts::from([(0, (0, 1))]), false), None);
    wicklow.server.watermark += 1;
    synchronize_parts(&mut wicklow, &Parts::from([(1, (0, 3))]));
    assert_eq!(find_difference(&mut wicklow, &Parts::from([(1, (0, 3))]), false), None);
}

#[test]
fn upserts_and_statements_without_a_key_equal_the_model_in_random_histories() {
    let catalog = create_wicklow().catalog;
    let count =
        std::env::var("MUSTER_HISTORY_COUNT").map_or(HISTORY_COUNT, |item| item.parse().unwrap());
    let mut traces = Vec::from_iter(
        (0..count)
            .filter_map(|seed| run_history(Wicklow::with_catalog(catalog.clone()), seed).err()),
    );
    traces.sort_by_key(Vec::len);
    assert!(
        traces.is_empty(),
        "{} histories fail: {:#?}",
        traces.len(),
        &traces[..traces.len().min(12)]
    );
}
