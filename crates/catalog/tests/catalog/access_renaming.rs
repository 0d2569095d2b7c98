//! The access check decides the same about a generated application, whatever its tables, columns and
//! claims are named. `MUSTER_TEST_SEED` selects other applications.

use std::collections::BTreeSet;

use muster_catalog::{Schema, Severity, compile, find_unsafe_definitions, load_schema};
use rand::prelude::*;

use crate::support::{create_database, declare_access, expect_catalog};

const SCHEMA_COUNT: usize = 4;
const NAMING_COUNT: usize = 4;
const APPLICATION_COUNT: usize = 150;
const TABLE_COUNT: usize = 5;
const COLUMN_COUNT: usize = 5;
const CLAIM_COUNT: usize = 3;

/// Names that suggest a meaning, so that a rule which reads names would change its decision.
const TABLE_NAMES: [&str; 8] =
    ["tenants", "users", "jobs", "categories", "subjects", "members", "companies", "zq"];
const COLUMN_NAMES: [&str; 14] = [
    "id",
    "tenant_id",
    "user_id",
    "job_id",
    "category_id",
    "subject_id",
    "subject_type",
    "company_id",
    "created_by",
    "owner_id",
    "name",
    "email",
    "org",
    "zq",
];

/// Replaces the placeholders `{t1}` for a table, `{t1c2}` for one of its columns, and `{a0}` for a claim.
struct Naming(Vec<(String, String)>);

impl Naming {
    fn new(random: &mut StdRng) -> Self {
        let mut names = Vec::new();
        let mut add_names = |prefix: &str, candidates: &[&str], count: usize| {
            let mut candidates = candidates.to_vec();
            candidates.shuffle(random);
            names.extend(
                (0..count)
                    .map(|index| (format!("{{{prefix}{index}}}"), candidates[index].to_owned())),
            );
        };
        add_names("t", &TABLE_NAMES, TABLE_COUNT);
        add_names("a", &COLUMN_NAMES, CLAIM_COUNT);
        (0..TABLE_COUNT)
            .for_each(|table| add_names(&format!("t{table}c"), &COLUMN_NAMES, COLUMN_COUNT));
        Self(names)
    }

    fn apply(&self, text: &str) -> String {
        self.0
            .iter()
            .fold(text.to_owned(), |text, (placeholder, name)| text.replace(placeholder, name))
    }
}

/// Tables with simple or composite keys, some of which refer to earlier ones.
fn create_schema_sql(random: &mut StdRng) -> String {
    let (mut sql, mut key_lengths) = (String::new(), Vec::new());
    let format_columns = |table: usize, first: usize, count: usize| {
        Vec::from_iter((first..first + count).map(|column| format!("{{t{table}c{column}}}")))
            .join(", ")
    };
    for table in 0..TABLE_COUNT {
        let mut items =
            Vec::from_iter((0..COLUMN_COUNT).map(|column| format!("{{t{table}c{column}}} int")));
        key_lengths.push(if random.random_bool(0.4) { 2 } else { 1 });
        items.push(format!("PRIMARY KEY ({})", format_columns(table, 0, key_lengths[table])));
        if random.random_bool(0.3) {
            items
                .push(format!("UNIQUE ({})", format_columns(table, 2, random.random_range(1..=2))));
        }
        for (parent, &length) in key_lengths[..table].iter().enumerate() {
            if random.random_bool(0.4) {
                let columns =
                    format_columns(table, random.random_range(0..COLUMN_COUNT - 1), length);
                items.push(format!("FOREIGN KEY ({columns}) REFERENCES {{t{parent}}}"));
            }
        }
        sql += &format!("CREATE TABLE {{t{table}}} ({});", items.join(", "));
    }
    sql
}

/// A query and a mutation over two tables, with the aliases `x` and `y`.
fn create_definitions(random: &mut StdRng) -> [String; 2] {
    let [x, y] = [(); 2].map(|()| random.random_range(0..TABLE_COUNT));
    let mut create_column = |table: usize| {
        let column = random.random_range(0..COLUMN_COUNT).min(random.random_range(0..COLUMN_COUNT));
        format!("{{t{table}c{column}}}")
    };
    let [x1, x2, x3, y1, y2, y3] = [x, x, x, y, y, y].map(&mut create_column);
    let [claim, other_claim] =
        [(); 2].map(|()| format!(":auth_{{a{}}}", random.random_range(0..CLAIM_COUNT)));
    // A mutation cannot change a primary key.
    let assigned = format!("{{t{x}c{}}}", random.random_range(2..COLUMN_COUNT));
    let link = match random.random_range(0..4) {
        0 => format!("x.{x1} = y.{y1} AND x.{x2} = y.{y2}"),
        1 => format!("x.{x1} = y.{y1} AND x.{x2} = {other_claim}"),
        _ => format!("x.{x1} = y.{y1}"),
    };
    let source = format!("{{t{y}}} y WHERE y.{y3} = {claim}");
    let limit = ["", "LIMIT 3"].choose(random).unwrap();
    let queries = [
        format!(
            "SELECT x.{x3} FROM {{t{x}}} x WHERE EXISTS (SELECT FROM {source} AND {link}) {limit}"
        ),
        format!("SELECT x.{x3} FROM {{t{x}}} x WHERE x.{x1} = {claim} AND x.{x2} = :value {limit}"),
    ];
    let mutations = [
        format!("DELETE FROM {{t{x}}} x USING {source} AND {link}"),
        format!(
            "DELETE FROM {source} AND y.{y1} = :value; DELETE FROM {{t{x}}} WHERE {x1} = :value"
        ),
        format!("UPDATE {{t{x}}} SET {assigned} = :value WHERE {x2} = {claim}"),
        format!("UPDATE {{t{x}}} x SET {assigned} = y.{y2} FROM {source} AND {link}"),
    ];
    [queries.choose(random), mutations.choose(random)]
        .map(|sql| format!("-- name: subject\n-- keys: all\n{}", sql.unwrap()))
}

/// One compilation: the files with an error, the number of lines to review, and the window's size.
type Decision = (Vec<String>, usize, Option<usize>);

/// Compiles with more declarations until it needs no other. Also returns whether the definitions would
/// be suspended without any, if an earlier release had deployed them.
fn list_decisions(
    schema: &Schema,
    [queries, mutations]: &[String; 2],
) -> (Vec<Decision>, Vec<bool>) {
    let (mut decisions, mut lines) = (Vec::new(), Vec::new());
    loop {
        let compilation = compile(&declare_access(schema, &lines.join("\n")), queries, mutations);
        let errors = compilation.diagnostics.iter().filter(|it| it.severity == Severity::Error);
        decisions.push((
            errors.map(|error| error.file.display().to_string()).collect(),
            compilation.missing_declarations.len(),
            compilation.catalog.and_then(|catalog| catalog.queries[0].get_window_size()),
        ));
        if compilation.missing_declarations.is_empty() {
            break;
        }
        assert!(
            lines.len() < 20,
            "the declarations {lines:?} do not help:\n{queries}\n{mutations}"
        );
        lines.extend(compilation.missing_declarations);
    }
    let [queries, mutations] =
        [queries, mutations].map(|sql| sql.replace("-- keys", "-- access: public\n-- keys"));
    let catalog = expect_catalog(compile(schema, &queries, &mutations), &(queries + &mutations));
    let ids = [catalog.queries[0].id, catalog.mutations[0].id];
    let suspensions = find_unsafe_definitions(schema, &catalog, &BTreeSet::from(ids));
    (decisions, ids.map(|id| suspensions.iter().any(|suspension| suspension.0 == id)).into())
}

#[tokio::test]
async fn renaming_never_changes_a_decision() {
    let seed = std::env::var("MUSTER_TEST_SEED").map_or(0, |text| text.parse().unwrap());
    let mut random = StdRng::seed_from_u64(seed);
    // Accepted without declarations, accepted with them, and refused.
    let mut outcome_counts = [0; 3];
    for _ in 0..SCHEMA_COUNT {
        let (schema_sql, mut variants) = (create_schema_sql(&mut random), Vec::new());
        for _ in 0..NAMING_COUNT {
            let naming = Naming::new(&mut random);
            let client = create_database(&naming.apply(&schema_sql)).await;
            variants.push((load_schema(&client).await.unwrap(), naming));
        }
        for _ in 0..APPLICATION_COUNT {
            let definitions = create_definitions(&mut random);
            let mut results = variants.iter().map(|(schema, naming)| {
                let definitions = definitions.each_ref().map(|sql| naming.apply(sql));
                (list_decisions(schema, &definitions), definitions, naming.apply(&schema_sql))
            });
            let expected = results.next().unwrap();
            for actual in results {
                assert_eq!(
                    actual.0, expected.0,
                    "seed {seed}:\n{actual:#?}\ndiffers from\n{expected:#?}"
                );
            }
            let decisions = &expected.0.0;
            let refusals =
                [decisions.first(), decisions.last()].map(|it| !it.unwrap().0.is_empty());
            outcome_counts[refusals.into_iter().filter(|&is_refused| is_refused).count()] += 1;
        }
    }
    assert!(outcome_counts.iter().all(|&count| count >= 40), "seed {seed}: {outcome_counts:?}");
}
