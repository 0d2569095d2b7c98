//! An application whose schema, queries and mutations follow from a seed.
//!
//! The server's clock starts at 2000-01-01 00:00:00 UTC, and other writers store earlier times.

mod sql;

use std::sync::Arc;

use muster_catalog::{ColumnDefault, ForeignKey, TableSchema};
use muster_plan::{Catalog, MutationPlan, QualifiedName, Value};
use rand::rngs::SmallRng;
use rand::seq::{IndexedRandom, IteratorRandom};
use rand::{Rng, SeedableRng};

use crate::application::{compile_for_tables, create_table_schema};
use crate::{Database, RowChange};

const TABLE_NAMES: [&str; 3] = ["t0", "t1", "t2"];
/// Every table has these columns. `owner_id` and `archived_at` are nullable.
const COLUMNS: [&str; 10] = [
    "id",
    "parent_id",
    "owner_id",
    "status",
    "amount",
    "is_done",
    "version",
    "tag",
    "touched_at",
    "archived_at",
];

#[derive(Clone, Copy, Default)]
pub struct TableSpec {
    /// The table that `parent_id` refers to.
    pub parent: usize,
    pub has_foreign_key: bool,
    pub is_link_nullable: bool,
    pub row_count: i64,
}

/// The only parameter of a query is the claim `user_id`. The queries named `all_*` hold whole
/// tables. A query named `X_count` counts the rows of `X`, by its second column if it has one.
pub struct GeneratedApplication {
    pub catalog: Arc<Catalog>,
    pub queries_sql: String,
    pub mutations_sql: String,
    pub tables: [TableSpec; 3],
}

fn create_schema(tables: &[TableSpec]) -> Vec<TableSchema> {
    let create_table = |(&name, spec): (&&str, &TableSpec)| {
        let mut table = create_table_schema((name, 1, &COLUMNS));
        for column in &mut table.columns {
            column.is_nullable |= &*column.name == "archived_at"
                || &*column.name == "parent_id" && spec.is_link_nullable;
            if &*column.name == "touched_at" {
                column.default = ColumnDefault::Expression("now()".into());
            }
        }
        table.foreign_keys.extend(spec.has_foreign_key.then(|| ForeignKey {
            referenced_table: QualifiedName::new("public", TABLE_NAMES[spec.parent]),
            columns: vec![("parent_id".into(), "id".into())],
        }));
        table
    };
    TABLE_NAMES.iter().zip(tables).map(create_table).collect()
}

/// Whether a foreign key refers to `table`, whose rows so are never deleted.
fn is_referenced(tables: &[TableSpec], table: usize) -> bool {
    tables.iter().any(|spec| spec.has_foreign_key && spec.parent == table)
}

impl GeneratedApplication {
    pub fn new(seed: u64) -> Self {
        let rng = &mut SmallRng::seed_from_u64(seed);
        let tables = [0usize, 1, 2].map(|index| TableSpec {
            parent: if rng.random_bool(0.8) {
                index.saturating_sub(1)
            } else {
                rng.random_range(0..3)
            },
            has_foreign_key: rng.random_bool(0.4),
            is_link_nullable: rng.random_bool(0.3),
            row_count: rng.random_range(3..8),
        });
        Self::with_queries(tables, sql::generate_queries(rng, &tables))
    }

    /// The `all_*` queries are added to `queries_sql`.
    pub fn with_queries(tables: [TableSpec; 3], queries_sql: String) -> Self {
        let queries_sql = queries_sql + &sql::generate_table_queries();
        let mutations_sql = sql::generate_mutations(&tables);
        let catalog =
            Arc::new(compile_for_tables(create_schema(&tables), &queries_sql, &mutations_sql));
        Self { catalog, queries_sql, mutations_sql, tables }
    }

    /// Compiles other definitions against the application's schema. Panics if they have an error.
    pub fn compile_definitions(&self, queries_sql: &str, mutations_sql: &str) -> Catalog {
        compile_for_tables(create_schema(&self.tables), queries_sql, mutations_sql)
    }

    /// Returns a random value for the column or parameter `name` of `table`.
    fn create_value(&self, rng: &mut impl Rng, table: usize, name: &str) -> Value {
        let spec = self.tables[table];
        match name {
            "id" => Value::Int(rng.random_range(0..spec.row_count)),
            "parent_id" if spec.is_link_nullable && rng.random_bool(0.2) => Value::Null,
            "parent_id" => {
                let missing_count = i64::from(!spec.has_foreign_key);
                Value::Int(rng.random_range(0..self.tables[spec.parent].row_count + missing_count))
            }
            "owner_id" => [Value::Null, Value::Int(2), Value::Int(1), Value::Int(1), Value::Int(1)]
                [rng.random_range(0..5)]
            .clone(),
            "is_done" => Value::Bool(rng.random_bool(0.4)),
            "archived_at" if rng.random_bool(0.7) => Value::Null,
            "archived_at" | "touched_at" => Value::Timestamp(-rng.random_range(1..100)),
            "tag" => Value::Int(0),
            _ => Value::Int(rng.random_range(0..4)),
        }
    }

    /// Sets each column of a row, other than its key, to a random value with `probability`.
    fn put_random_row(
        &self,
        rng: &mut impl Rng,
        database: &mut Database,
        table: usize,
        id: Value,
        probability: f64,
    ) -> RowChange {
        let mut values = vec![("id", id)];
        for name in &COLUMNS[1..] {
            if rng.random_bool(probability) {
                values.push((name, self.create_value(rng, table, name)));
            }
        }
        database.put_row(TABLE_NAMES[table], &values)
    }

    pub fn create_database(&self, rng: &mut impl Rng, scale: i64) -> Database {
        let mut database = Database::new(&self.catalog);
        for (table, spec) in self.tables.iter().enumerate() {
            for id in 0..spec.row_count * scale {
                self.put_random_row(rng, &mut database, table, Value::Int(id), 1.0);
            }
        }
        database
    }

    /// Inserts, updates or deletes one row, as a writer that is not a device.
    pub fn change_random_row(
        &self,
        rng: &mut impl Rng,
        database: &mut Database,
    ) -> Option<RowChange> {
        let table = rng.random_range(0..TABLE_NAMES.len());
        if rng.random_bool(0.15) {
            let id = Value::Int(rng.random_range(0..2 * self.tables[table].row_count));
            return Some(self.put_random_row(rng, database, table, id, 1.0));
        }
        let name = TABLE_NAMES[table];
        let key = database.get_key(name, database.iter_rows(name).choose(rng)?);
        if !is_referenced(&self.tables, table) && rng.random_bool(0.1) {
            return database.delete_row(name, &key);
        }
        Some(self.put_random_row(rng, database, table, key[0].clone(), 0.3))
    }

    /// Returns a random mutation and its parameters. `tag` is unique, at least 100, and also the key
    /// of the row that the mutation inserts. `choose_id(rng, table)` may name the row to use.
    pub fn create_mutation<R: Rng>(
        &self,
        rng: &mut R,
        user_id: i64,
        tag: i64,
        mut choose_id: impl FnMut(&mut R, &str) -> Option<Value>,
    ) -> (Arc<MutationPlan>, Vec<Value>) {
        let get_weight = |plan: &Arc<MutationPlan>| {
            if ["set_", "insert"].iter().any(|prefix| plan.name.starts_with(prefix)) {
                3
            } else {
                1
            }
        };
        let plan = self
            .catalog
            .mutations
            .choose_weighted(rng, get_weight)
            .expect("the catalog has mutations")
            .clone();
        let name = &*plan.statements[0].rows[0].table.name.name;
        let table = TABLE_NAMES
            .iter()
            .position(|table_name| *table_name == name)
            .expect("the table is in TABLE_NAMES");
        let spec = self.tables[table];
        let parameters = plan.parameters.iter().map(|parameter| {
            let chosen = match &*parameter.name {
                "user_id" => Some(Value::Int(user_id)),
                "tag" | "new_id" => Some(Value::Int(tag)),
                "id" => choose_id(rng, name),
                "parent_id" if !spec.has_foreign_key => choose_id(rng, TABLE_NAMES[spec.parent]),
                _ => None,
            };
            chosen.unwrap_or_else(|| self.create_value(rng, table, &parameter.name))
        });
        let parameters = parameters.collect();
        (plan, parameters)
    }

    /// Whether `database` passes the guard `version = :version`, if the mutation has one.
    pub fn passes_version_guard(
        database: &Database,
        plan: &MutationPlan,
        parameters: &[Value],
    ) -> bool {
        let get_argument = |name: &str| {
            Some(
                &parameters
                    [plan.parameters.iter().position(|parameter| &*parameter.name == name)?],
            )
        };
        let Some((version, id)) = get_argument("version").zip(get_argument("id")) else {
            return true;
        };
        let table = &*plan.statements[0].rows[0].table.name.name;
        database
            .get_row(table, std::slice::from_ref(id))
            .is_some_and(|row| database.get_value(table, row, "version") == version)
    }
}
