//! A small application whose values collide often, and random data and writes for it.

use std::sync::{Arc, LazyLock};

use muster_catalog::{
    CollationProvider, CollationSchema, ColumnDefault, ColumnSchema, ForeignKey, IndexSchema,
    Schema, TableKind, TableSchema,
};
use muster_plan::{Catalog, MutationPlan, QualifiedName, Type, Value};
use rand::Rng;
use rand::seq::{IndexedRandom, IteratorRandom};

use crate::{Database, RowChange};

/// Users are numbered from 1.
pub const USER_COUNT: i64 = 2;
const SITE_COUNT: i64 = 3;
const JOB_COUNT: i64 = 7;
const TASK_COUNT: i64 = 9;
const PART_COUNT: i64 = 2;

/// Each table with its key length and columns. Every column is a `bigint` except `is_done`.
const TABLES: [(&str, usize, &[&str]); 5] = [
    ("assets", 1, &["id", "model"]),
    ("jobs", 1, &["id", "number", "owner_id", "status", "priority", "site_id", "asset_id", "tag"]),
    ("sites", 1, &["id", "rating"]),
    ("stock", 2, &["site_id", "part_id", "quantity", "tag"]),
    ("tasks", 1, &["id", "job_id", "is_done", "tag"]),
];

pub(crate) fn create_table_schema(
    (name, key_length, columns): (&str, usize, &[&str]),
) -> TableSchema {
    let create_column = |&name: &&str| {
        let value_type = match name {
            "is_done" => Type::Bool,
            _ if name.ends_with("_at") => Type::TimestampTz,
            _ => Type::Int8,
        };
        ColumnSchema {
            domain: None,
            generation: None,
            type_modifier: None,
            opaque_type: None,
            is_constrained_by_others: false,
            name: name.into(),
            type_name: value_type.to_sql(),
            value_type: Some(value_type),
            is_nullable: matches!(name, "owner_id" | "asset_id"),
            collation: None,
            default: if name == "number" { ColumnDefault::Identity } else { ColumnDefault::None },
        }
    };
    let foreign_keys = [("site_id", "sites"), ("asset_id", "assets")]
        .into_iter()
        .filter(|(column, _)| columns.contains(column));
    TableSchema {
        name: QualifiedName::new("public", name),
        kind: TableKind::Table,
        has_row_security: false,
        columns: columns.iter().map(create_column).collect(),
        primary_key: (0..key_length).collect(),
        indexes: vec![IndexSchema {
            columns: (0..key_length).map(Some).collect(),
            is_unique: true,
            predicate: None,
            key_sql: Vec::new(),
        }],
        foreign_keys: foreign_keys
            .map(|(column, table)| ForeignKey {
                referenced_table: QualifiedName::new("public", table),
                columns: vec![(column.into(), "id".into())],
            })
            .collect(),
        unvalidated_foreign_keys: Vec::new(),
    }
}

/// Compiles other definitions against the application's schema. Panics if they have an error.
pub fn compile_definitions(queries_sql: &str, mutations_sql: &str) -> Catalog {
    compile_for_tables(
        TABLES.into_iter().map(create_table_schema).collect(),
        queries_sql,
        mutations_sql,
    )
}

pub(crate) fn compile_for_tables(
    tables: Vec<TableSchema>,
    queries_sql: &str,
    mutations_sql: &str,
) -> Catalog {
    let default_collation = CollationSchema {
        name: QualifiedName::new("pg_catalog", "default"),
        provider: CollationProvider::Libc,
        locale: "C".to_owned(),
        ctype: "C".to_owned(),
        is_deterministic: true,
        has_rules: false,
    };
    let schema = Schema {
        composite_types: Vec::new(),
        routines: Vec::new(),
        overloads: Vec::new(),
        probes: Default::default(),
        access: muster_catalog::AccessDeclarations::allow_all(),
        encoding: "UTF8".to_owned(),
        search_path: vec!["pg_catalog".into(), "public".into()],
        tables,
        types: Vec::new(),
        collations: vec![default_collation],
        policies: Vec::new(),
    };
    let compilation = muster_catalog::compile(&schema, queries_sql, mutations_sql);
    compilation
        .catalog
        .unwrap_or_else(|| panic!("the definitions do not compile: {:#?}", compilation.diagnostics))
}

/// The only parameter of a query is the claim `user_id`. The queries named `all_*` hold whole tables.
pub fn get_catalog() -> &'static Arc<Catalog> {
    static CATALOG: LazyLock<Arc<Catalog>> = LazyLock::new(|| {
        Arc::new(compile_definitions(include_str!("queries.sql"), include_str!("mutations.sql")))
    });
    &CATALOG
}

/// Returns a random value for the column or parameter `name`.
fn create_value(rng: &mut impl Rng, name: &str) -> Value {
    match name {
        "is_done" => Value::Bool(rng.random_bool(0.5)),
        "asset_id" if rng.random_bool(0.3) => Value::Null,
        "owner_id" if rng.random_bool(0.5) => Value::Int(1),
        _ => Value::Int(match name {
            "owner_id" => rng.random_range(1..=USER_COUNT),
            "site_id" | "asset_id" | "model_asset_id" => rng.random_range(0..SITE_COUNT),
            "job_id" => rng.random_range(0..JOB_COUNT),
            "task_id" => rng.random_range(0..TASK_COUNT),
            "part_id" => rng.random_range(0..PART_COUNT),
            "quantity" => rng.random_range(0..6),
            "tag" => 0,
            _ => rng.random_range(0..4),
        }),
    }
}

/// Sets the columns of a row that are not in `key` to random values, each with `probability`.
fn put_random_row(
    rng: &mut impl Rng,
    database: &mut Database,
    table: &str,
    key: &[i64],
    probability: f64,
) -> RowChange {
    let (_, _, columns) =
        TABLES.iter().find(|(name, ..)| *name == table).expect("the table is in TABLES");
    let mut values: Vec<(&str, Value)> =
        columns.iter().copied().zip(key.iter().copied().map(Value::Int)).collect();
    for &name in &columns[key.len()..] {
        if rng.random_bool(probability) {
            values.push((name, create_value(rng, name)));
        }
    }
    database.put_row(table, &values)
}

/// With a `scale` of 12 the limited queries on jobs have more matches than their windows hold.
pub fn create_database(rng: &mut impl Rng, scale: i64) -> Database {
    let mut database = Database::new(get_catalog());
    for (table, row_count) in [
        ("sites", SITE_COUNT),
        ("assets", SITE_COUNT),
        ("jobs", JOB_COUNT * scale),
        ("tasks", TASK_COUNT),
    ] {
        for id in 0..row_count {
            put_random_row(rng, &mut database, table, &[id], 1.0);
        }
    }
    for index in 0..SITE_COUNT * PART_COUNT {
        put_random_row(rng, &mut database, "stock", &[index / PART_COUNT, index % PART_COUNT], 1.0);
    }
    database
}

/// Inserts, updates or deletes one row, as a writer that is not a device.
pub fn change_random_row(rng: &mut impl Rng, database: &mut Database) -> Option<RowChange> {
    let table =
        *["jobs", "jobs", "jobs", "tasks", "tasks", "sites", "assets", "stock"].choose(rng)?;
    let is_deletable = matches!(table, "jobs" | "tasks");
    if is_deletable && rng.random_bool(0.15) {
        let id = rng.random_range(0..2 * TASK_COUNT);
        return Some(put_random_row(rng, database, table, &[id], 1.0));
    }
    let key = database.get_key(table, database.iter_rows(table).choose(rng)?);
    if is_deletable && rng.random_bool(0.1) {
        return database.delete_row(table, &key);
    }
    let key: Vec<i64> = key
        .iter()
        .filter_map(|value| if let Value::Int(value) = value { Some(*value) } else { None })
        .collect();
    Some(put_random_row(rng, database, table, &key, 0.4))
}

/// Returns a random mutation and its parameters. `tag` is unique, at least 100, and also the key of
/// the rows that the mutation inserts. `choose_id(rng, table)` may name the job or task to use.
pub fn create_mutation<R: Rng>(
    rng: &mut R,
    user_id: i64,
    tag: i64,
    mut choose_id: impl FnMut(&mut R, &str) -> Option<Value>,
) -> (Arc<MutationPlan>, Vec<Value>) {
    let get_weight = |plan: &Arc<MutationPlan>| match &*plan.name {
        "set_status" | "set_task_done" => 4,
        "delete_job" | "delete_task" | "set_model" | "move_task" => 1,
        _ => 2,
    };
    let plan = get_catalog()
        .mutations
        .choose_weighted(rng, get_weight)
        .expect("the catalog has mutations")
        .clone();
    let parameters = plan.parameters.iter().map(|parameter| match &*parameter.name {
        "user_id" => Value::Int(user_id),
        "tag" | "new_id" => Value::Int(tag),
        "job_id" => choose_id(rng, "jobs").unwrap_or_else(|| create_value(rng, "job_id")),
        "task_id" => choose_id(rng, "tasks").unwrap_or_else(|| create_value(rng, "task_id")),
        name => create_value(rng, name),
    });
    let parameters = parameters.collect();
    (plan, parameters)
}
