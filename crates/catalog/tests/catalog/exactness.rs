//! Every operator and type for which the compiler leaves an expression to nodes and devices, against
//! PostgreSQL. The other pairs are delegated. A type that is new to the compiler belongs in [`TYPES`].

use std::error::Error;

use muster_catalog::load_schema;
use muster_plan::{RowScope, Type, Value, quote_literal};
use tokio_postgres::types::{FromSql, Type as PostgresType};

use crate::support::*;

const SETUP_SQL: &str = r#"
    CREATE EXTENSION citext;
    CREATE TYPE size AS ENUM ('small', 'large');
    CREATE TYPE address AS (street text, flat text);
    CREATE TABLE pairs (first int, second int);
    CREATE DOMAIN postal_address AS address;
    CREATE DOMAIN code AS char(3);
    CREATE DOMAIN amount AS numeric(6, 2);
    CREATE DOMAIN whole_second AS timestamp(0)"#;

/// A type, and its literals. Each type also has NULL.
const TYPES: &str = r#"boolean|t|f
smallint|0|2|-3
integer|1|2|-7
bigint|2|0|-5000000000
real|2|0.1|NaN
double precision|2|-0.5|Infinity
numeric|2.00|0.125|-1
amount|2|0.13|-1
text|a|a |2
varchar(3)|a|A |2
char(2)|a|A|2
code|a|a b|2
bpchar|a|a |2
citext|a|A|a 
name|a|A|2
"char"|a|A
bytea|\x61|\x
uuid|00000000-0000-0000-0000-000000000001|ffffffff-0000-0000-0000-000000000000
date|2030-01-31|infinity
time(0)|12:00:00|24:00:00
timetz|12:00:00+01|11:00:00+00
timestamp|2030-01-31|2030-01-31 12:00:00.6
whole_second|2030-01-31|2030-01-31 12:00:01
timestamptz|2030-01-31Z|2030-01-31 12:00:00.6+02
interval day to minute|1 day|24:00|-1 mon
json|{"a": 1}|null|2
jsonb|{"a": 1}|null|["a", 2.0]
size|small|large
integer[]|{1,2}|{NULL}|{}
text[]|{a,"a "}|{NULL}|{}
varchar(3)[]|{a,"a "}|{}
char(2)[]|{a,A}|{}
citext[]|{a}|{A,NULL}
size[]|{small}|{large,NULL}
money|2|-1
inet|10.0.0.1|10.0.0.1/8
bit(2)|01|11
int4range|[1,3)|empty
address|(a,b)|(a,)|(,)
postal_address|(a,b)|(a,)|(,)
pairs|(1,2)|(1,)|(,)
address[]|{"(a,)"}|{NULL}"#;

/// `$a` and `$b` are columns, and `$type` is the type of `$b`.
const UNARY_FORMS: &str = "$a IS NULL|$a IS NOT NULL|NOT ($a IS NULL)|$a IS NOT TRUE|NOT $a|- $a|abs($a)|round($a)|round($a, 1)\
    |trunc($a)|floor($a)|ceil($a)|length($a)|octet_length($a)|lower($a)|upper($a)|left($a, 1)|right($a, 1)|substr($a, 2)|btrim($a)\
    |cardinality($a)|array_length($a, 1)|ARRAY[$a]|$a = 'a'|$a IN ('a', '2')|$a || 'a'|$a LIKE 'a'|$a -> 'a'|$a ->> 0\
    |CASE WHEN id > 2 THEN $a END|coalesce($a, NULL)|$a IS DISTINCT FROM NULL";
const BINARY_FORMS: [&str; 34] = [
    "CAST($a AS $type)",
    "$a = $b",
    "$a <> $b",
    "$a < $b",
    "$a >= $b",
    "$a IS DISTINCT FROM $b",
    "$a IN ($b, $b)",
    "$a = ANY ($b)",
    "$a > ALL ($b)",
    "$a + $b",
    "$a - $b",
    "$a * $b",
    "$a / $b",
    "$a % $b",
    "$a || $b",
    "$a LIKE $b",
    "$a ILIKE $b",
    "$a @> $b",
    "$a && $b",
    "$a -> $b",
    "$a ? $b",
    "strpos($a, $b)",
    "starts_with($a, $b)",
    "replace($a, $b, 'x')",
    "ltrim($a, $b)",
    "coalesce($a, $b)",
    "nullif($a, $b)",
    "greatest($a, $b)",
    "ARRAY[$a, $b]",
    "array_append($a, $b)",
    "array_remove($a, $b)",
    "array_cat($a, $b)",
    "CASE WHEN id % 2 = 0 THEN $a ELSE $b END",
    "CASE $a WHEN $b THEN 1 END",
];

struct Binary<'a>(&'a [u8]);

impl<'a> FromSql<'a> for Binary<'a> {
    fn from_sql(_: &PostgresType, bytes: &'a [u8]) -> Result<Self, Box<dyn Error + Sync + Send>> {
        Ok(Binary(bytes))
    }

    fn accepts(_: &PostgresType) -> bool {
        true
    }
}

fn decode_column(row: &tokio_postgres::Row, name: &str, value_type: &Type) -> Option<Value> {
    match row.get::<_, Option<Binary>>(name) {
        Some(Binary(bytes)) => Value::from_postgres_binary(value_type, bytes).ok(),
        None => Some(Value::Null),
    }
}

/// Has the columns `aN` and `bN` for the type with index N, with every pair of its literals.
fn create_table_sql(types: &[Vec<&str>]) -> String {
    let mut columns = vec!["id".to_owned()];
    for (index, fields) in types.iter().enumerate() {
        let literals =
            Vec::from_iter(fields[1..].iter().map(|literal| quote_literal(literal))).join(", ");
        for (prefix, position) in [("a", "id % 4"), ("b", "id / 4")] {
            columns.push(format!(
                "CAST((ARRAY[{literals}])[{position}] AS {}) AS {prefix}{index}",
                fields[0]
            ));
        }
    }
    format!(
        "CREATE TABLE samples AS SELECT {} FROM generate_series(0, 15) AS id; ALTER TABLE samples ADD PRIMARY KEY (id)",
        columns.join(", ")
    )
}

fn list_expressions(types: &[Vec<&str>]) -> Vec<String> {
    let mut expressions = Vec::new();
    for left in 0..types.len() {
        let unary_forms = UNARY_FORMS.replace("||", "\0");
        let mut forms = Vec::from_iter(unary_forms.split('|').map(|form| form.replace('\0', "||")));
        for (right, fields) in types.iter().enumerate() {
            forms.extend(
                BINARY_FORMS.map(|form| {
                    form.replace("$b", &format!("b{right}")).replace("$type", fields[0])
                }),
            );
        }
        expressions.extend(forms.iter().map(|form| form.replace("$a", &format!("a{left}"))));
    }
    expressions
}

#[tokio::test]
async fn every_expression_that_is_not_delegated_equals_postgres() {
    let types = Vec::from_iter(TYPES.lines().map(|line| Vec::from_iter(line.split('|'))));
    let client = create_database(&format!("{SETUP_SQL}; {}", create_table_sql(&types))).await;
    let schema = load_schema(&client).await.unwrap();
    let samples = client.query("SELECT * FROM samples ORDER BY id", &[]).await.unwrap();
    let (mut mismatches, mut exact_count) = (Vec::new(), 0);
    for expression in list_expressions(&types) {
        let sql = format!("SELECT {expression} AS value FROM samples");
        // Without a connection, the compiler refuses what it would delegate.
        let Some(catalog) = compile_public(&schema, &format!("-- keys: all\n{sql}")).catalog else {
            continue;
        };
        let (field, columns) =
            (&catalog.queries[0].fields[0], &catalog.queries[0].sources[0].table.columns);
        // `muster check` refuses what PostgreSQL does.
        let Ok(statement) = client.prepare(&format!("{sql} WHERE id = ANY ($1) ORDER BY id")).await
        else {
            continue;
        };
        let evaluate = |sample: &tokio_postgres::Row| {
            let row =
                Vec::from_iter(columns.iter().map(|column| {
                    decode_column(sample, &column.name, &column.value_type).unwrap()
                }));
            Some((
                sample.get::<_, i32>("id"),
                field.expr.evaluate(&RowScope { row: &row, parameters: &[] }).ok()?,
            ))
        };
        // An error is no wrong value, and the tests of the evaluator compare those.
        let (ids, actual): (Vec<_>, Vec<_>) = samples.iter().filter_map(evaluate).unzip();
        let expected = client.query(&statement, &[&ids]).await.map(|rows| {
            Vec::from_iter(rows.iter().map(|row| {
                decode_column(row, "value", &field.value_type).unwrap_or(Value::Unknown)
            }))
        });
        exact_count += 1;
        if expected.as_ref().ok() != Some(&actual) {
            let name_type =
                |column: &muster_plan::Column| types[column.name[1..].parse::<usize>().unwrap()][0];
            let type_names = Vec::from_iter(columns[1..].iter().map(name_type));
            mismatches.push(format!(
                "{expression} of {type_names:?}\n  expected {expected:?}\n  actual {actual:?}"
            ));
        }
    }
    println!("{exact_count} expressions are not delegated");
    assert!(mismatches.is_empty(), "{} mismatches:\n{}", mismatches.len(), mismatches.join("\n"));
    assert!(exact_count > 1500, "only {exact_count} expressions were compared");
}
