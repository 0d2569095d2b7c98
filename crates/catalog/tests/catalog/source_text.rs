//! The form of a file does not matter, and no text crashes the compiler.

use muster_catalog::fixtures::*;
use muster_catalog::{compile, rewrite_parameters, split_definitions};
use muster_plan::Catalog;
use rand::prelude::*;

use crate::support::compile_public;
use crate::support::create_database;

/// Changes the letter case of everything but string literals and definition names.
fn convert_to_upper_case(sql: &str) -> String {
    let convert_line = |line: &str| match line.strip_prefix("-- name:") {
        Some(name) => format!("-- NAME:{name}"),
        None => {
            let parts = line.split('\'').enumerate();
            let parts = parts.map(
                |(index, part)| if index % 2 == 0 { part.to_uppercase() } else { part.into() },
            );
            parts.collect::<Vec<_>>().join("'")
        }
    };
    sql.lines().map(convert_line).collect::<Vec<_>>().join("\n")
}

#[test]
fn file_variants_give_the_same_catalog() {
    let variants: [fn(&str) -> String; 7] = [
        |sql| sql.replace('\n', "\r\n"),
        |sql| sql.replace('\n', "\r"),
        |sql| format!("\u{feff}{sql}"),
        |sql| sql.replace('\n', " \t\n\n  ").trim_end().trim_end_matches(';').to_owned(),
        |sql| sql.replace(" = ", "=").replace(", ", ",").replace("-- name: ", "--name:"),
        |sql| sql.replace("\nWHERE ", " -- a; :b\nWHERE /* ' /* \n-- name: c\n */ */"),
        convert_to_upper_case,
    ];
    let expected = compile_wicklow();
    for (index, convert) in variants.iter().enumerate() {
        let (queries, mutations) = (convert(WICKLOW_QUERIES_SQL), convert(WICKLOW_MUTATIONS_SQL));
        assert!(compile_with_wicklow_schema(&queries, &mutations) == expected, "variant {index}");
    }
}

#[test]
fn id_changes_only_for_the_changed_definition() {
    let queries = WICKLOW_QUERIES_SQL.replacen("LIMIT 30", "LIMIT 31", 1);
    let mutations = WICKLOW_MUTATIONS_SQL.replace(" AND NOT is_customer_visible", "");
    let (old, new) = (compile_wicklow(), compile_with_wicklow_schema(&queries, &mutations));
    let list_ids = |catalog: &Catalog| {
        let queries = catalog.queries.iter().map(|plan| (plan.name.to_string(), plan.id));
        queries
            .chain(catalog.mutations.iter().map(|plan| (plan.name.to_string(), plan.id)))
            .collect::<Vec<_>>()
    };
    let changed = list_ids(&new).into_iter().filter(|pair| !list_ids(&old).contains(pair));
    assert_eq!(changed.map(|pair| pair.0).collect::<Vec<_>>(), ["my_recent_notes", "delete_note"]);
    assert_ne!(old.id, new.id);
}

#[test]
fn parameters_and_names_inside_literals_stay_text() {
    let sql =
        "-- name: a\nSELECT ':x;\n-- name: b', \"é:y\", :Z::text, $$:w$$, :z, :\"Z\"; SELECT 2";
    let definitions = split_definitions(sql);
    assert_eq!(definitions.len(), 1);
    let rewritten = rewrite_parameters(&definitions[0].sql).unwrap();
    assert_eq!(rewritten.parameter_names, ["z", "Z"]);
    let expected = ["select ':x;\n-- name: b', \"é:y\", $1 :: text, $$:w$$, $1, $2", "select 2"];
    assert_eq!(rewritten.statements, expected);
}

/// Runs on a test thread's stack, which is smaller than a main thread's.
#[test]
fn deep_nesting_is_refused_or_gives_a_readable_catalog() {
    let schema = get_wicklow_schema();
    let wrappers = [
        ("(", ")"),
        ("NOT ", ""),
        ("", " = true"),
        ("", "::boolean"),
        ("", " IS NULL"),
        ("CASE WHEN ", " THEN true END"),
        ("CASE ", " WHEN true THEN true WHEN false THEN false END"),
        ("(", ") BETWEEN false AND true"),
        ("coalesce(", ")"),
        ("CAST(", " AS boolean)"),
        ("ARRAY[", "]"),
        ("is_active OR (is_active AND ", ")"),
        ("EXISTS (SELECT FROM sites WHERE ", ")"),
        ("", " UNION SELECT 1"),
        ("", "[]"),
    ];
    for (prefix, suffix) in wrappers {
        for depth in [8, 15, 31, 39, 45, 2_000, 100_000] {
            let condition =
                format!("{}is_active::boolean{}", prefix.repeat(depth), suffix.repeat(depth));
            let compilation =
                compile_public(&schema, &format!("SELECT id FROM sites WHERE {condition}"));
            if let Some(catalog) = compilation.catalog {
                assert!(depth < 45, "{prefix}{suffix} is accepted at depth {depth}");
                assert!(Catalog::from_json(&catalog.to_json()).unwrap() == catalog);
            }
        }
    }
    let long_list = vec!["id = 1"; 1000].join(" OR ");
    assert!(
        compile_public(&schema, &format!("SELECT id FROM sites WHERE {long_list}"))
            .catalog
            .is_some()
    );
}

#[test]
fn randomly_edited_definitions_never_panic() {
    let schema = get_wicklow_schema();
    let definitions =
        [split_definitions(WICKLOW_QUERIES_SQL), split_definitions(WICKLOW_MUTATIONS_SQL)];
    let split_words = |sql: &str| -> Vec<String> {
        let lines = sql.lines().filter(|line| !line.starts_with("--"));
        lines
            .flat_map(|line| line.split_inclusive([' ', '(', ')', ',']))
            .map(|word| format!("{word} "))
            .collect()
    };
    let vocabulary = split_words(&format!("{WICKLOW_QUERIES_SQL}{WICKLOW_MUTATIONS_SQL}"));
    let seed = std::env::var("MUSTER_TEST_SEED").map_or(1, |seed| seed.parse().unwrap());
    let mut rng = StdRng::seed_from_u64(seed);
    let mut accepted_count = 0;
    for index in 0..20_000 {
        let mut words = split_words(&definitions[index % 2].choose(&mut rng).unwrap().sql);
        let start = rng.random_range(0..words.len());
        let end = (start + rng.random_range(0..4)).min(words.len());
        let inserted =
            &vocabulary[rng.random_range(0..vocabulary.len() - 4)..][..rng.random_range(0..4)];
        words.splice(start..end, inserted.iter().cloned());
        let mut files = [String::new(), String::new()];
        files[index % 2] = format!("-- name: edited\n-- access: public\n{}", words.concat());
        let compilation = compile(&schema, &files[0], &files[1]);
        assert!(compilation.catalog.is_some() || !compilation.diagnostics.is_empty());
        accepted_count += usize::from(compilation.catalog.is_some());
    }
    assert!((1000..19_000).contains(&accepted_count), "{accepted_count} edits were accepted");
}

#[tokio::test]
async fn every_keyword_that_postgres_allows_can_name_a_column() {
    let client = create_database("").await;
    let sql = "SELECT word FROM pg_get_keywords() WHERE catcode IN ('U', 'C') ORDER BY 1";
    let names = Vec::from_iter(
        client.query(sql, &[]).await.unwrap().iter().map(|row| row.get::<_, String>(0)),
    );
    let columns = names.join(" int, ");
    client
        .batch_execute(&format!("CREATE TABLE plans (id int PRIMARY KEY, {columns} int)"))
        .await
        .unwrap();
    let schema = muster_catalog::load_schema(&client).await.unwrap();
    let statements = names.iter().flat_map(|name| {
        [
            format!("SELECT id, {name} FROM plans WHERE {name} > 1 AND plans.{name} IS NOT NULL ORDER BY {name} DESC"),
            format!("UPDATE plans SET {name} = {name} + 1 WHERE id = :id"),
            format!("INSERT INTO plans (id, {name}) VALUES (:id, 1)"),
        ]
    });
    let refused =
        Vec::from_iter(statements.filter(|sql| compile_public(&schema, sql).catalog.is_none()));
    assert!(refused.is_empty(), "{}", refused.join("\n"));
}
