//! How many rows an update must affect if it has no `-- rows:`.

use muster_catalog::load_schema;
use muster_plan::RowCount;

use crate::support::*;

const SCHEMA: &str = "
CREATE EXTENSION citext;
CREATE TABLE assets (
    id integer PRIMARY KEY, parent_id integer, site_id integer, revision integer, note text, state text,
    code text NOT NULL UNIQUE, nullable_code text UNIQUE, citext_code citext UNIQUE,
    deferrable_code text UNIQUE DEFERRABLE, email varchar(80), slug text, serial text);
CREATE UNIQUE INDEX ON assets (site_id, lower(email));
CREATE UNIQUE INDEX ON assets (slug) WHERE state <> 'deleted';
CREATE UNIQUE INDEX ON assets (serial) WHERE serial IS NOT NULL;
CREATE TABLE labels (id integer PRIMARY KEY, asset_id integer, name citext UNIQUE, color text)";

const ONE_ROW: &[&str] = &[
    "WHERE (id, revision) = (:id::integer, :revision::integer)",
    "WHERE (:id::integer, 1) = (assets.id, revision)",
    "WHERE citext_code = :code::text::citext",
    "WHERE deferrable_code = :code",
    "WHERE site_id = :site_id AND lower(email) = lower(:email)",
    "WHERE slug = :slug AND state <> 'deleted'",
    "WHERE serial = :serial",
    "WHERE code IS NOT DISTINCT FROM :code",
    "WHERE id IN (:id)",
    "WHERE id IN (SELECT own.id FROM assets AS own JOIN labels ON asset_id = own.id WHERE own.id = :id)",
    "WHERE (id = :id) IS TRUE",
    "WHERE id::text = :id",
    "WHERE id = (SELECT asset_id FROM labels WHERE color = :color)",
    "FROM labels WHERE assets.id = asset_id AND name = :name::text::citext",
];
const UNCLEAR: &[&str] = &[
    "WHERE nullable_code IS NOT DISTINCT FROM :code",
    "WHERE lower(code) = lower(:code)",
    "WHERE site_id = :site_id AND email = :email",
    "WHERE slug = :slug",
    ", state = 'deleted' WHERE slug = :slug AND state <> 'deleted'",
    "WHERE id = :id OR code = :code",
    "WHERE coalesce(id = :id, false)",
    "WHERE (id, revision) IN ((:id::integer, :revision::integer))",
    "WHERE id IN (SELECT asset_id FROM labels WHERE labels.id = :id)",
    "WHERE EXISTS (SELECT FROM labels WHERE asset_id = assets.id AND labels.id = :id)",
    "WHERE site_id = :site_id AND revision = :revision",
];
/// With the number of parameters that list the keys.
const KEY_LISTS: &[(&str, usize)] = &[
    ("WHERE id = ANY (:ids)", 1),
    ("WHERE id = ANY (CAST(:ids AS integer[])) AND state = ANY (:states)", 1),
    ("WHERE code = ANY (:codes) AND site_id = :site_id", 1),
    ("WHERE id IN (SELECT unnest(:ids::integer[]))", 1),
    ("WHERE id = ANY (SELECT unnest(:ids::integer[]))", 1),
    ("WHERE id IN (:first, :second)", 2),
    ("WHERE id = ANY (ARRAY[:first::integer, :second::integer])", 2),
    ("WHERE id = :first OR :second = id OR id = :third", 3),
];
/// Their row counts do not show whether each key had a row.
const UNCOUNTABLE_KEY_LISTS: &[&str] = &[
    "WHERE id IN (1, :id)",
    "WHERE id = ANY (string_to_array(:text, ',')::integer[])",
    "WHERE id = ANY (:ids) AND code = ANY (:codes)",
    "WHERE id IN (SELECT value FROM unnest(:ids::integer[]) AS value)",
    "WHERE EXISTS (SELECT FROM unnest(:ids::integer[]) AS list (value) WHERE value = assets.id)",
    "WHERE (id, code) IN (SELECT * FROM unnest(:ids::integer[], :codes::text[]))",
    "WHERE (id, code) IN ((:first::integer, 'a'), (:second::integer, 'b'))",
    "WHERE id IN (SELECT asset_id FROM labels WHERE labels.id = ANY (:ids))",
    "FROM labels WHERE assets.id = asset_id AND labels.id = ANY (:ids)",
];
const ANY_ROWS: &[&str] = &[
    "WHERE site_id = :site_id",
    "WHERE site_id = ANY (:site_ids)",
    "WHERE id <> ALL (:ids)",
    "WHERE id IN (1, 2)",
    "WHERE id < :id",
    "WHERE id <> :id",
    "WHERE code LIKE :pattern",
    "WHERE id = :id OR parent_id = :id",
    "WHERE lower(email) = :email",
    "WHERE id IN (SELECT asset_id FROM labels WHERE color = :color)",
    "WHERE id = (SELECT max(id) FROM assets AS own WHERE own.site_id = assets.site_id)",
    "FROM labels WHERE assets.id = asset_id AND color = :color",
];

#[tokio::test]
async fn update_by_any_unique_key_needs_a_row_and_an_unclear_one_needs_an_annotation() {
    let client = create_database(SCHEMA).await;
    let schema = load_schema(&client).await.unwrap();
    let format_update = |rest: &&str| format!("UPDATE assets SET revision = revision + 1 {rest};");
    for sql in [ONE_ROW, UNCLEAR, ANY_ROWS].concat().iter().map(format_update) {
        compile_public(&schema, &sql);
    }
    schema.probes.answer_questions(&client).await.unwrap();
    let get_row_count = |sql: &str| {
        expect_catalog(compile_public(&schema, sql), sql).mutations[0].statements[0].row_count
    };
    for (forms, expected) in [(ONE_ROW, None), (ANY_ROWS, Some(RowCount::Any))] {
        for sql in forms.iter().map(format_update) {
            assert_eq!(get_row_count(&sql), expected, "{sql}");
        }
    }
    for sql in UNCLEAR.iter().map(format_update) {
        let message = format!("{:?}", compile_public(&schema, &sql).diagnostics);
        assert!(message.contains("it is unclear whether"), "{sql}: {message}");
        assert_eq!(get_row_count(&format!("-- rows: one\n{sql}")), None);
    }
}

#[tokio::test]
async fn statement_over_a_list_of_keys_needs_an_annotation_and_all_needs_a_countable_list() {
    let client = create_database(SCHEMA).await;
    let schema = load_schema(&client).await.unwrap();
    let format_update = |rest: &str| format!("UPDATE assets SET note = 'seen' {rest};");
    let mut cases =
        Vec::from_iter(KEY_LISTS.iter().map(|(rest, count)| (format_update(rest), *count)));
    cases.extend(UNCOUNTABLE_KEY_LISTS.iter().map(|rest| (format_update(rest), 0)));
    cases.push(("DELETE FROM assets WHERE id = ANY (:ids);".into(), 1));
    cases.push((
        "INSERT INTO labels (id, asset_id) SELECT id, id FROM assets WHERE id = ANY (:ids);".into(),
        1,
    ));
    for (sql, _) in &cases {
        compile_public(&schema, &format!("-- rows: any\n{sql}"));
    }
    schema.probes.answer_questions(&client).await.unwrap();
    let compile_error = |sql: &str| format!("{:?}", compile_public(&schema, sql).diagnostics);
    for (sql, parameter_count) in cases {
        assert!(
            compile_error(&sql).contains("it is unclear whether"),
            "{sql}: {}",
            compile_error(&sql)
        );
        expect_catalog(compile_public(&schema, &format!("-- rows: any\n{sql}")), &sql);
        let sql = format!("-- rows: all\n{sql}");
        if parameter_count == 0 {
            assert!(compile_error(&sql).contains("needs one list of parameters"), "{sql}");
        } else {
            let catalog = expect_catalog(compile_public(&schema, &sql), &sql);
            assert_eq!(
                catalog.mutations[0].statements[0].listed_keys.len(),
                parameter_count,
                "{sql}"
            );
        }
    }
    for rest in ["WHERE id = :id", "WHERE site_id = ANY (:site_ids)"] {
        let sql = format!("-- rows: all\n{}", format_update(rest));
        assert!(compile_error(&sql).contains("needs one list of parameters"), "{sql}");
    }
}
