//! The row that a plan predicts is the row that PostgreSQL writes.

use muster_catalog::fixtures::compile_wicklow;
use muster_catalog::load_schema;
use muster_plan::{Action, ColumnRef, Expr, Scope, Type, Value};

use crate::rows::*;
use crate::support::{compile_public, create_database, expect_catalog};

const ARGUMENTS: &[(&str, &str)] =
    &[("key", "7"), ("new_key", "100"), ("amount", "1.005"), ("word", "abc"), ("step", "2")];

/// Each statement, and the columns that a device cannot predict.
const CASES: &[(&str, &[&str])] = &[
    ("INSERT INTO ORDERS (id) VALUES (:new_key)", &["Placed On", "serial"]),
    ("INSERT INTO ORDERS VALUES (:new_key, 1, DEFAULT, :amount, NULL, 5)", &[]),
    ("INSERT INTO customer (customer_id, name) VALUES (:new_key, :word) ON CONFLICT DO NOTHING", &[]),
    ("INSERT INTO line (order_id, position) SELECT id, 9 FROM ORDERS WHERE id = :key", &[]),
    (
        "INSERT INTO line SELECT :key, 9, o.total, k.name FROM ORDERS o
         JOIN customer c USING (customer_id) JOIN country k ON k.code = 'at' WHERE o.id = :key",
        &[],
    ),
    (
        "INSERT INTO line SELECT :key, 9, c.rating, c.name FROM ORDERS o
         JOIN customer c USING (customer_id) WHERE o.id = :key",
        &[],
    ),
    (
        "INSERT INTO line SELECT :key, 9, max(quantity) + 1, :word FROM line WHERE order_id = :key",
        &["quantity"],
    ),
    ("INSERT INTO line SELECT :key, 9, id FROM ORDERS WHERE serial = :step", &["quantity"]),
    ("UPDATE ORDERS SET total = total * :amount, state = DEFAULT WHERE id = :key", &[]),
    ("UPDATE ORDERS SET (total, serial) = (serial, total) WHERE :key = id AND random() < 2", &[]),
    ("UPDATE ORDERS SET \"Placed On\" = now(), origin = '::1' WHERE id = :key", &["Placed On"]),
    ("UPDATE ORDERS SET \"Placed On\" = coalesce(\"Placed On\", current_date) WHERE id = :key", &[]),
    (
        "UPDATE ORDERS o SET total = (SELECT sum(quantity) FROM line WHERE order_id = o.id AND position <= :step),
         serial = CASE WHEN EXISTS (SELECT FROM line) THEN 1 END WHERE id = :key",
        &["total", "serial"],
    ),
    (
        "UPDATE ORDERS o SET total = c.rating FROM customer c WHERE o.id = :key AND c.customer_id = o.customer_id",
        &[],
    ),
    ("DELETE FROM line USING ORDERS o WHERE order_id = :key AND position = :step AND o.id = order_id", &[]),
];

/// The rows that a statement has looked up.
struct Binding<'a> {
    parameters: &'a [Value],
    rows: Vec<Option<&'a Vec<Value>>>,
}

impl Scope for Binding<'_> {
    fn get_column(&self, column: ColumnRef) -> Value {
        self.rows[column.source].map_or(Value::Null, |row| row[column.column].clone())
    }

    fn get_parameter(&self, index: usize) -> Value {
        self.parameters[index].clone()
    }

    fn has_witness(&self, _: usize) -> Value {
        unreachable!("a mutation's plan has no subquery")
    }
}

#[tokio::test]
async fn predictions_equal_postgresql() {
    let client = create_database(include_str!("shop.sql")).await;
    let schema = load_schema(&client).await.unwrap();
    for (sql, expected_unknown) in CASES {
        let sql = sql.replace("ORDERS", "\"Sales\".\"Order\"");
        let plan = &expect_catalog(compile_public(&schema, &sql), &sql).mutations[0];
        let statement = &plan.statements[0];
        let (parameters, _) = bind_arguments(&plan.parameters, ARGUMENTS, "");
        let mut tables = Vec::new();
        for lookup in &statement.rows {
            tables.push(fetch_table(&client, &lookup.table).await);
        }
        let mut binding = Binding { parameters: &parameters, rows: vec![] };
        let evaluate_key = |key: &[Expr], binding: &Binding| -> Vec<Value> {
            key.iter().map(|expr| expr.evaluate(binding).unwrap()).collect()
        };
        for (lookup, rows) in statement.rows.iter().zip(&tables) {
            let key = evaluate_key(&lookup.key, &binding);
            binding.rows.push(rows.iter().find(|row| row.starts_with(&key)));
        }
        assert_eq!(binding.rows[0].is_none(), statement.action == Action::Insert, "{sql}");

        let mut server_sql = statement.sql.clone();
        for (index, parameter) in plan.parameters.iter().enumerate() {
            server_sql =
                server_sql.replace(&format!("${}", index + 1), &format!(":{}", parameter.name));
        }
        let (_, server_sql) = bind_arguments(&plan.parameters, ARGUMENTS, &server_sql);
        client.batch_execute("BEGIN").await.unwrap();
        assert_eq!(client.execute(&server_sql, &[]).await.expect(&sql), 1, "{sql}");
        let target = &statement.rows[0];
        let rows = fetch_table(&client, &target.table).await;
        client.batch_execute("ROLLBACK").await.unwrap();

        let key = evaluate_key(&target.key, &binding);
        let written = rows.iter().find(|row| row.starts_with(&key));
        assert_eq!(written.is_none(), statement.action == Action::Delete, "{sql}");
        let mut unknown = Vec::new();
        for (column, expr) in &statement.assignments {
            match expr.evaluate(&binding).unwrap() {
                Value::Unknown => unknown.push(&*target.table.columns[*column].name),
                value => assert_eq!(value, written.unwrap()[*column], "{sql}"),
            }
        }
        assert_eq!(unknown, *expected_unknown, "{sql}");
    }
}

#[test]
fn parameters_are_shared_by_statements_and_typed_without_modifiers() {
    let catalog = compile_wicklow();
    let parameters = catalog.find_mutation("log_part").unwrap().parameters.iter();
    let actual: Vec<_> = parameters
        .map(|parameter| (&*parameter.name, &parameter.value_type, parameter.is_claim))
        .collect();
    let expected = [
        ("usage_id", &Type::Uuid, false),
        ("technician_id", &Type::Int8, true),
        ("depot_id", &Type::Int4, true),
        ("quantity", &Type::Numeric(None), false),
        ("occurred_at", &Type::TimestampTz, false),
        ("part_id", &Type::Int8, false),
        ("job_id", &Type::Uuid, false),
        ("region_id", &Type::Int4, true),
    ];
    assert_eq!(actual, expected);
}

#[test]
fn column_that_the_guard_equates_with_a_parameter_needs_no_lookup() {
    let catalog = compile_wicklow();
    assert_eq!(catalog.find_mutation("create_note").unwrap().statements[0].rows.len(), 1);
}

#[tokio::test]
async fn parameter_is_refused_if_its_first_type_would_change_it_for_a_later_statement() {
    let schema_sql = "CREATE EXTENSION citext; CREATE TABLE t (id integer PRIMARY KEY, level real, amount numeric,
        total bigint, local_at timestamp, at timestamptz, name text, email citext)";
    let schema = load_schema(&create_database(schema_sql).await).await.unwrap();
    let create_sql = |first: &str, later: &str| {
        format!(
            "UPDATE t SET {first} = :x WHERE id = 1; UPDATE t SET total = 0 WHERE id = 2 AND {later}"
        )
    };
    for (first, later, rewrite) in [
        ("level", "amount", "real)::numeric"),
        ("local_at", "at", "timestamp)::timestamptz"),
        ("at", "local_at", "timestamptz)::timestamp"),
        ("name", "email", "text)::citext"),
    ] {
        let diagnostics =
            compile_public(&schema, &create_sql(first, &format!("{later} = :x"))).diagnostics;
        assert!(
            diagnostics.iter().any(|diagnostic| diagnostic.message.contains("from another use")),
            "{first}"
        );
        let sql = create_sql(first, &format!("{later} = CAST(:x AS {rewrite}"));
        expect_catalog(compile_public(&schema, &sql), &sql);
    }
    for (first, later) in [("amount", "level"), ("total", "amount"), ("email", "name")] {
        let sql = create_sql(first, &format!("{later} = :x"));
        expect_catalog(compile_public(&schema, &sql), &sql);
    }
}
