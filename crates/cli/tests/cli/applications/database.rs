//! An application in PostgreSQL: its definitions, its random values, and the rows of its queries.

use std::path::{Path, PathBuf};

use muster_catalog::{DefinitionSource, rewrite_parameters, split_definitions};
use muster_plan::{Catalog, JsonObject, RowCount, quote_literal};
use rand::prelude::*;
use tokio_postgres::{NoTls, SimpleQueryMessage};

use crate::harness::*;

pub const SUBJECT: &str = "00000000-0000-0000-0000-000000000001";
/// Its result says which of the test's transactions a device has.
const STEP_QUERY: &str = "\n-- name: step\n-- access: public\nSELECT id, step FROM test_control;\n";
/// It waits, and so blocks the later writes, until the test opens its gate.
const GATE_MUTATION: &str =
    "\n-- name: pass_gate\n-- access: public\nINSERT INTO test_gates VALUES (:gate);\n";

pub struct Application {
    directory: PathBuf,
    pub cluster: Cluster,
    oracle: tokio_postgres::Client,
    runtime: tokio::runtime::Runtime,
    pub queries: Vec<DefinitionSource>,
    pub mutations: Vec<DefinitionSource>,
    catalog: Option<Catalog>,
    /// The values that each parameter can take.
    values: JsonObject,
    pub random: StdRng,
}

pub struct Write {
    /// An expression that runs the mutation's own SQL, and returns whether the server would accept it.
    sql: String,
    /// Its `:title` and `:body`, which no other write has.
    pub text: String,
    /// It does not name each of its rows by its key.
    pub is_unresolved: bool,
}

/// What PostgreSQL returns at one moment. Each list has one array of rows per query.
#[derive(serde::Deserialize)]
pub struct Results {
    pub confirmed: Vec<Vec<Json>>,
    /// With the pending writes that succeed.
    pub expected: Vec<Vec<Json>>,
    /// By pending write.
    pub successes: Vec<bool>,
}

impl Application {
    pub fn start(name: &str, seed: u64) -> Self {
        let directory = Path::new(env!("CARGO_MANIFEST_DIR")).join("tests/applications").join(name);
        let values =
            serde_json::from_slice(&std::fs::read(directory.join("values.json")).unwrap()).unwrap();
        let (cluster, random) = (Cluster::start_empty(), StdRng::seed_from_u64(seed));
        let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build().unwrap();
        let (oracle, connection) =
            runtime.block_on(tokio_postgres::connect(&cluster.database_url, NoTls)).unwrap();
        runtime.spawn(connection);
        let (queries, mutations, catalog) = Default::default();
        let mut application = Self {
            directory,
            cluster,
            oracle,
            runtime,
            queries,
            mutations,
            catalog,
            values,
            random,
        };
        for file in
            ["schema.sql", "../functions.sql", "../collations.sql", "rows.sql", "../gates.sql"]
        {
            application.run_file(file, "");
        }
        application
    }

    pub fn read_file(&self, name: &str) -> String {
        std::fs::read_to_string(self.directory.join(name)).unwrap()
    }

    /// Runs the file and `extra_sql` in one transaction.
    pub fn run_file(&mut self, name: &str, extra_sql: &str) {
        let (seed, sql) = (self.random.random::<f64>(), self.read_file(name));
        self.cluster.run_sql(&format!("BEGIN; SELECT setseed({seed}); {sql} {extra_sql}; COMMIT;"));
    }

    /// Deploys the definitions of `files` that are not refused.
    pub fn deploy(&mut self, files: [&str; 2], expected_refusals: &[&str]) {
        let files = files.map(|name| self.read_file(name));
        let directory = self.cluster.write_application(&files[0], &files[1]);
        let output = self.cluster.try_command(&["check", directory.to_str().unwrap()]);
        let report = String::from_utf8([output.stdout, output.stderr].concat()).unwrap();
        let refusals = report
            .lines()
            .filter_map(|line| Some(line.split_once(": error: ")?.1.split_once(':')?.0));
        assert_eq!(Vec::from_iter(refusals), expected_refusals, "{report}");
        let [queries, mutations] = files.map(|text| {
            let refused = split_definitions(&text)
                .into_iter()
                .filter(|item| expected_refusals.contains(&&*item.name));
            refused.fold(text, |text, definition| text.replace(&definition.sql, ""))
        });
        (self.queries, self.mutations) =
            (split_definitions(&queries), split_definitions(&mutations));
        expect_success(self.cluster.try_deployment(
            &(queries + STEP_QUERY),
            &(mutations + GATE_MUTATION),
            &[],
        ));
        self.catalog =
            serde_json::from_str(&self.cluster.run_sql("SELECT content FROM muster.catalogs"))
                .unwrap();
        self.check_explanation(&directory);
        self.cluster.add_node(|_| {});
    }

    fn check_explanation(&self, directory: &Path) {
        let explanation =
            self.cluster.run_command(&["check", "--explain", directory.to_str().unwrap()]);
        for DefinitionSource { name, .. } in self.queries.iter().chain(&self.mutations) {
            let lines =
                explanation.lines().skip_while(|line| !line.starts_with(&format!("{name}: ")));
            let mut paragraph = lines.skip(1).take_while(|line| line.starts_with(' '));
            assert!(
                paragraph.any(|line| line.contains("cost: ")),
                "{name} has no cost in {explanation}"
            );
        }
    }

    /// A value for every parameter of the application.
    pub fn draw_values(&mut self) -> JsonObject {
        let random = &mut self.random;
        let mut values = JsonObject::from_iter(self.values.iter().map(|(name, choices)| {
            (name.clone(), choices.as_array().unwrap().choose(random).unwrap().clone())
        }));
        values.entry("new_id").or_insert(make_id(random.random_range(1000..1 << 36)).into());
        values.insert("new_email".into(), format!("Typed {}", random.random::<u32>()).into());
        values
    }

    /// Whether query `name` has one table with real keys and no LIMIT, so that no keyed write holds it.
    pub fn is_plain_query(&self, name: &str) -> bool {
        self.catalog.as_ref().and_then(|catalog| catalog.find_query(name)).is_some_and(|plan| {
            plan.sources.len() == 1
                && plan.limit.is_none()
                && plan.hashing.is_none()
                && plan.parent.is_none()
        })
    }

    pub fn create_write(&self, mutation: &DefinitionSource, values: &JsonObject) -> Write {
        let plans =
            &self.catalog.as_ref().unwrap().find_mutation(&mutation.name).unwrap().statements;
        let statements =
            bind_statements(mutation, values).into_iter().zip(plans).map(|(sql, plan)| {
                let may_skip = plan.conflict.as_ref().is_some_and(|conflict| !conflict.is_update);
                json!({"sql": sql, "needs_row": plan.row_count != Some(RowCount::Any) && !may_skip})
            });
        Write {
            text: values["title"].as_str().unwrap().to_owned(),
            sql: format!("try_write({})", quote_literal(&Json::from_iter(statements).to_string())),
            is_unresolved: plans.iter().any(|plan| {
                plan.filter.is_some() || plan.conflict.is_some() || plan.rows.is_empty()
            }),
        }
    }

    /// Runs the queries' own SQL before and after `writes`, under the policies if there are any.
    pub fn compute_results(&self, values: &JsonObject, writes: &[Write]) -> Results {
        let selects = self.queries.iter().map(|query| {
            let sql = break_ties(&bind_statements(query, values)[0]);
            format!("(SELECT coalesce(jsonb_agg(q), '[]') FROM ({sql}) AS q)")
        });
        let select = format!("SELECT to_jsonb(ARRAY[{}])", Vec::from_iter(selects).join(", "));
        let role = if self.directory.ends_with("supabase") { "authenticated" } else { "NONE" };
        let sql = format!(
            "BEGIN; SET jit = off; SET ROLE {role}; SET request.jwt.claims = '{}';
             SET CONSTRAINTS ALL IMMEDIATE; SET test.is_oracle = on;
             {select}; SELECT to_jsonb(ARRAY[{}]::bool[]); {select}; ROLLBACK",
            json!({"sub": SUBJECT}),
            Vec::from_iter(writes.iter().map(|write| write.sql.as_str())).join(", ")
        );
        let messages = self.runtime.block_on(self.oracle.simple_query(&sql)).unwrap();
        let lines = Vec::from_iter(messages.iter().filter_map(|message| match message {
            SimpleQueryMessage::Row(row) => Some(row.get(0)?.parse::<Json>().unwrap()),
            _ => None,
        }));
        serde_json::from_value(
            json!({"confirmed": lines[0], "successes": lines[1], "expected": lines[2]}),
        )
        .unwrap()
    }
}

fn bind_statements(definition: &DefinitionSource, values: &JsonObject) -> Vec<String> {
    let rewritten = rewrite_parameters(&definition.sql).unwrap();
    let bind = |sql: &String| {
        let parameters = rewritten.parameter_names.iter().enumerate().rev();
        parameters.fold(sql.clone(), |sql, (index, name)| {
            sql.replace(&format!("${}", index + 1), &format_literal(&values[name]))
        })
    };
    rewritten.statements.iter().map(bind).collect()
}

/// The text after the outermost ORDER BY of the canonical `sql`.
pub fn find_order(sql: &str) -> Option<&str> {
    let (_, order) = sql.rsplit_once(" order by ")?;
    (order.matches('(').count() == order.matches(')').count()).then_some(order)
}

/// Sorts by the first column last, as a device sorts by the primary key.
fn break_ties(sql: &str) -> String {
    let Some(order) = find_order(sql) else { return sql.to_owned() };
    let (head, limit) =
        sql.split_at(sql.len() - order.find(" limit ").map_or(0, |item| order.len() - item));
    // A device orders the ties of a UNION by branch, which the third column names where there are any.
    format!("{head}, 1{}{limit}", if sql.contains(" as kind ") { ", 3" } else { "" })
}

fn format_literal(value: &Json) -> String {
    match value {
        Json::Null => "NULL".into(),
        Json::String(text) => quote_literal(text),
        _ => quote_literal(&value.to_string().replace('[', "{").replace(']', "}")),
    }
}

pub fn select_arguments(definition: &DefinitionSource, values: &JsonObject) -> Json {
    let names = rewrite_parameters(&definition.sql).unwrap().parameter_names.into_iter();
    names
        .filter(|name| !name.starts_with("auth_"))
        .map(|name| (name.clone(), values[&name].clone()))
        .collect()
}
