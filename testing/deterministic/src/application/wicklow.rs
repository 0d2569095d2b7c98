//! Wicklow's own queries and mutations, on few rows whose values follow from their types.
//!
//! Every key that a value can name has a row, so the foreign keys hold.

use std::collections::BTreeSet;
use std::sync::Arc;

use muster_plan::{Action, Catalog, Expr, MutationPlan, Name, Parameter, Type, Value};
use muster_reference::{Database, RowChange};
use rand::Rng;
use rand::rngs::SmallRng;
use rand::seq::{IndexedRandom, IteratorRandom};
use serde_json::json;

/// The values of a type are numbered from 1 to this count. Integers are mostly a user's number.
fn count_values(value_type: &Type) -> i64 {
    match value_type {
        Type::Int2 | Type::Int4 | Type::Int8 => 2,
        Type::Enum(item) => item.labels.len() as i64,
        _ => 6,
    }
}

fn get_value(value_type: &Type, number: i64) -> Value {
    match value_type {
        Type::Bool => Value::Bool(number % 2 == 0),
        Type::Int2 | Type::Int4 | Type::Int8 => Value::Int(number),
        Type::Text(_) => Value::Text(format!("a{number}").into()),
        Type::Uuid => Value::Uuid((number as u128).to_be_bytes()),
        Type::Date => Value::Date(number as i32),
        Type::Timestamp | Type::TimestampTz => Value::Timestamp(number * 86_400_000_000),
        Type::Enum(item) => Value::Text(item.labels[number as usize - 1].clone()),
        Type::Array(element) => Value::Array([get_value(element, 1 + number % 2)].into()),
        _ => Value::from_json(value_type, &json!(number)).expect("the other types hold numbers"),
    }
}

fn create_value(rng: &mut SmallRng, value_type: &Type) -> Value {
    get_value(value_type, rng.random_range(1..=count_values(value_type)))
}

/// Arguments that select some of the rows.
pub(super) fn get_query_argument(Parameter { name, value_type, .. }: &Parameter) -> Value {
    match &**name {
        "pattern" => Value::Text("%a%".into()),
        "day_end" | "week_end" | "counted_before" => get_value(value_type, 5),
        _ => get_value(value_type, 1),
    }
}

/// Without the derived queries, for which the checks have no equivalent query.
pub(super) fn compile_catalog() -> Catalog {
    let mut catalog = muster_catalog::fixtures::compile_wicklow();
    catalog.queries.retain(|plan| plan.parent.is_none());
    catalog
}

fn list_table_names(catalog: &Catalog) -> impl Iterator<Item = &Name> {
    let sources = catalog.queries.iter().flat_map(|plan| &plan.sources);
    sources.map(|source| &source.table.name.name)
}

/// Sets each column that is not in `key` to a random value with `probability`.
fn put_random_row(
    rng: &mut SmallRng,
    tables: &mut Database,
    name: &str,
    key: &[Value],
    probability: f64,
) -> RowChange {
    let table = tables.get_table(name).clone();
    let mut values = Vec::new();
    for (index, column) in table.columns.iter().enumerate() {
        let value = match table.key.iter().position(|&candidate| candidate == index) {
            Some(position) => key[position].clone(),
            None if !rng.random_bool(probability) => continue,
            None if column.is_nullable && rng.random_bool(0.25) => Value::Null,
            None => create_value(rng, &column.value_type),
        };
        values.push((&*column.name, value));
    }
    tables.put_row(name, &values)
}

pub(super) fn create_database(rng: &mut SmallRng, catalog: &Catalog) -> Database {
    let mut tables = Database::new(catalog);
    for name in BTreeSet::from_iter(list_table_names(catalog)) {
        let table = tables.get_table(name).clone();
        let mut keys = vec![Vec::new()];
        for value_type in table.key.iter().map(|&index| &table.columns[index].value_type) {
            let values = (1..=count_values(value_type)).map(|number| get_value(value_type, number));
            keys = values
                .flat_map(|value| {
                    keys.iter().map(move |key| [&key[..], std::slice::from_ref(&value)].concat())
                })
                .collect();
        }
        keys.iter().for_each(|key| drop(put_random_row(rng, &mut tables, name, key, 1.0)));
    }
    tables
}

pub(super) fn change_random_row(
    rng: &mut SmallRng,
    catalog: &Catalog,
    tables: &mut Database,
) -> Option<RowChange> {
    let name = list_table_names(catalog).choose(rng)?;
    let key = tables.get_key(name, tables.iter_rows(name).choose(rng)?);
    Some(put_random_row(rng, tables, name, &key, 0.25))
}

pub(super) fn create_mutation(
    rng: &mut SmallRng,
    catalog: &Catalog,
    user_id: i64,
    tag: i64,
) -> (Arc<MutationPlan>, Vec<Value>) {
    let plan = catalog.mutations.choose(rng).expect("the catalog has mutations").clone();
    // A key that only inserts use must be new.
    let is_new_key = |index: usize| {
        let lookups = plan.statements.iter().flat_map(|statement| {
            let rows = statement.rows.iter().enumerate();
            rows.map(|(row, lookup)| (row == 0 && statement.action == Action::Insert, lookup))
        });
        let mut uses =
            lookups.filter(|(_, lookup)| lookup.key == [Expr::Parameter(index)]).peekable();
        uses.peek().is_some() && uses.all(|(is_inserted, _)| is_inserted)
    };
    let parameters =
        plan.parameters.iter().enumerate().map(|(index, parameter)| match parameter.is_claim {
            true => Value::Int(user_id),
            false if is_new_key(index) => get_value(&parameter.value_type, tag),
            false => create_value(rng, &parameter.value_type),
        });
    let parameters = parameters.collect();
    (plan, parameters)
}
