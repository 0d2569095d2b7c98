//! A plan gives the result that PostgreSQL gives for the query's SQL.

use muster_catalog::{Schema, compile, load_schema};
use muster_plan::{QueryPlan, Value};
use muster_reference::QueryRun;
use rand::prelude::*;
use tokio_postgres::Client;

use crate::rows::*;
use crate::support::{compile_public, create_database, expect_catalog};

const ARGUMENTS: &[(&str, &str)] = &[
    ("number", "4"),
    ("word", "b"),
    ("ids", "{1,2,9,NULL}"),
    ("tag_list", "{a,b}"),
    ("day", "2030-01-06"),
    ("kind", "paid"),
];

/// `ORDERS` stands for the table `"Sales"."Order"`. A query with ORDER BY has a total order.
const QUERIES: &[&str] = &[
    "SELECT * FROM customer",
    "SELECT c.*, country.name AS country FROM customer c JOIN country ON country.code = c.code",
    "SELECT public.country.code FROM public.country ORDER BY code DESC",
    "SELECT id FROM ORDERS WHERE total BETWEEN 2.5 AND :number * 2 AND id NOT BETWEEN 3 AND 9",
    "SELECT id FROM ORDERS WHERE state IN ('open', :kind) AND customer_id NOT IN (1, 4, id)",
    "SELECT id FROM ORDERS WHERE id = ANY (:ids) OR customer_id > ALL (ARRAY[3, 12])",
    "SELECT id FROM ORDERS WHERE state > 'open' AND \"Placed On\" + 1 < :day",
    "SELECT id, details ->> 'size' AS size FROM ORDERS WHERE details @> '{\"size\": 1}'",
    "SELECT id FROM ORDERS WHERE (:number IS NULL OR customer_id = :number)",
    "SELECT name FROM customer WHERE rating IN (0.1, 1.1)",
    "SELECT name FROM customer WHERE rating IN (0.1) OR rating = 1.1 OR rating = 2",
    "SELECT name FROM customer WHERE name LIKE '%\\%%' OR name ILIKE 'é%' OR name NOT LIKE '___'",
    "SELECT name FROM customer WHERE name >= :word AND name COLLATE \"C\" < 'a'",
    "SELECT name FROM customer WHERE is_vip IS NOT TRUE AND code IS DISTINCT FROM 'at' AND true",
    "SELECT name FROM customer WHERE is_vip IS UNKNOWN OR is_vip IS FALSE AND rating IS NOT NULL",
    "SELECT name FROM customer WHERE tags <@ :tag_list AND tags <> ARRAY[]::text[]",
    "SELECT CASE code WHEN 'at' THEN 1 WHEN 'ie' THEN 2.5 END AS rate,
            CASE WHEN is_vip THEN name ELSE 'other' END AS title FROM customer",
    "SELECT trim(BOTH 'a' FROM name) AS a, position('n' IN name) AS b, substring(name FROM 2 FOR 2) AS c,
            substring(name FOR 1) AS d, upper(name), ceil(rating), -customer_id % 4 AS e,
            trim(LEADING 'a' FROM name) AS f, trim(name) AS g FROM customer",
    "SELECT CAST(total / 3 AS numeric(4, 1)) AS a, id::text::varchar(1) AS b, total::price AS c,
            'abc'::label AS d, DATE '2030-01-01' + INTERVAL '1 day' AS e, -2147483648 AS f,
            E'a\\tb''c' AS g, $$x;y$$ AS h, 1e3 AS i, .5 AS j FROM ORDERS",
    "SELECT name FROM customer ORDER BY name DESC NULLS LAST, customer_id LIMIT 12",
    "SELECT name FROM customer ORDER BY name COLLATE \"C\", customer_id FETCH FIRST 9 ROWS ONLY",
    "SELECT name FROM customer WHERE (name COLLATE \"C\")::text::label < 'b'",
    "SELECT name FROM customer WHERE U&'a\\0301\\0323' COLLATE normalizing > U&'a\\0302'",
    "SELECT name COLLATE \"C\" AS title FROM customer ORDER BY title, customer_id LIMIT ALL",
    "SELECT -id AS id, total FROM ORDERS ORDER BY 2 DESC, id LIMIT 7",
    "SELECT id, total FROM ORDERS ORDER BY total % 2, id % 7 DESC, id",
    "SELECT o.id, c.name, k.name AS country FROM ORDERS o LEFT JOIN customer c USING (customer_id)
     LEFT JOIN country k ON k.code = c.code AND k.code <> 'za' AND o.total > 3 ORDER BY c.name, o.id",
    "SELECT customer_id, id FROM ORDERS LEFT JOIN customer USING (customer_id) WHERE name IS NULL",
    "SELECT * FROM line JOIN line AS first USING (order_id, position, quantity, note)",
    "SELECT o.id, k.name FROM ORDERS o LEFT JOIN customer c USING (customer_id) JOIN country k USING (code)",
    "SELECT c.name, l.quantity FROM customer c, ORDERS o, line l
     WHERE o.customer_id = c.customer_id AND l.order_id = o.id AND l.quantity < c.customer_id",
    "SELECT o.id, l.note FROM ORDERS o LEFT JOIN line l ON l.order_id = o.id AND l.position = 2",
    "SELECT c.customer_id, k.code FROM customer c LEFT JOIN country k ON k.name = c.name",
    "SELECT id FROM ORDERS WHERE customer_id IN (SELECT customer_id FROM customer WHERE is_vip)",
    "SELECT id FROM ORDERS WHERE id NOT IN (SELECT order_id FROM line WHERE quantity > 2)",
    "SELECT id FROM ORDERS WHERE id <> ALL (SELECT quantity FROM line WHERE quantity IS NOT NULL)",
    "SELECT id FROM ORDERS WHERE id = ANY (SELECT quantity FROM line) OR total > 10",
    "SELECT id FROM ORDERS WHERE (id, customer_id) IN (SELECT order_id, quantity FROM line)",
    "SELECT id FROM ORDERS o WHERE state = 'paid' OR NOT EXISTS (SELECT * FROM line WHERE order_id = o.id LIMIT 1)",
    "SELECT code FROM country WHERE EXISTS (SELECT FROM line WHERE quantity = :number)",
    "SELECT id FROM ORDERS o WHERE EXISTS (SELECT 1 FROM line WHERE order_id = id AND quantity > o.total)",
    "SELECT code FROM country k WHERE EXISTS (SELECT 1 FROM customer c WHERE c.code = k.code AND NOT EXISTS
       (SELECT 1 FROM ORDERS o WHERE o.customer_id = c.customer_id) AND rating > 1.5)",
    "SELECT customer_id FROM customer c WHERE EXISTS (SELECT 1 FROM line l JOIN ORDERS o ON o.id = l.order_id
       WHERE o.customer_id = c.customer_id AND l.quantity > c.rating + 2)",
    "SELECT customer_id FROM customer WHERE customer_id NOT IN (SELECT c.customer_id FROM country k
       JOIN customer c USING (code) JOIN ORDERS o USING (customer_id) WHERE k.name < 'P' AND state = 'open')",
    "SELECT o.id FROM ORDERS o LEFT JOIN customer c USING (customer_id)
     WHERE NOT EXISTS (SELECT 1 FROM country k WHERE k.code = c.code) AND EXISTS (SELECT 1 FROM line)",
    "SELECT id FROM ORDERS WHERE CASE WHEN customer_id IN (SELECT quantity FROM line) THEN total > 2 ELSE id > 50 END",
    "SELECT count(*) FROM ORDERS WHERE id < 0",
    "SELECT count(*), count(total) AS priced, count(1) FILTER (WHERE state = 'paid') AS paid,
            count(total) FILTER (WHERE id > 30) AS late FROM ORDERS",
    "-- inputs: all\nSELECT state, count(*) AS n FROM ORDERS WHERE total > 3 GROUP BY state ORDER BY n DESC, state DESC LIMIT 2",
    "SELECT c.name, o.id % 2 AS parity, count(*) FROM ORDERS o JOIN customer c USING (customer_id)
     GROUP BY 1, parity ORDER BY count(*), c.name DESC, 2",
    "SELECT count(*) FROM customer GROUP BY code",
    "SELECT code FROM customer GROUP BY code ORDER BY code NULLS FIRST",
];

async fn create_shop() -> (Client, Schema) {
    let client = create_database(include_str!("shop.sql")).await;
    let schema = load_schema(&client).await.unwrap();
    (client, schema)
}

pub async fn fetch_tables(client: &Client, plan: &QueryPlan) -> Vec<Rows> {
    let mut tables = Vec::new();
    for source in &plan.sources {
        tables.push(fetch_table(client, &source.table).await);
    }
    tables
}

/// Returns the error if PostgreSQL refuses `sql`.
async fn compare_with_postgresql(
    client: &Client,
    plan: &QueryPlan,
    tables: &[Rows],
    sql: &str,
) -> Result<usize, tokio_postgres::Error> {
    let (parameters, sql) = bind_arguments(&plan.parameters, ARGUMENTS, sql);
    let (names, types): (Vec<_>, Vec<_>) = plan.get_output_columns().into_iter().unzip();
    let statement = client.prepare(&sql).await?;
    assert!(
        statement.columns().iter().map(|item| item.name()).eq(names.iter().map(|name| &**name))
    );
    let mut expected = fetch_rows(client, &sql, &types).await?;
    let run = QueryRun::new(plan, tables, &parameters);
    for (value, field) in run.entries.iter().flat_map(|entry| entry.iter().zip(&plan.fields)) {
        assert!(field.is_nullable || *value != Value::Null, "{} is NULL: {sql}", field.name);
    }
    let mut actual = Vec::from_iter(run.get_result().into_iter().map(|row| row.values));
    if !sql.contains("ORDER BY") {
        expected.sort_by_key(|row| muster_plan::encode_row(row));
        actual.sort_by_key(|row| muster_plan::encode_row(row));
    }
    assert_eq!(actual, expected, "{sql}");
    Ok(expected.len())
}

#[tokio::test]
async fn supported_forms_equal_postgresql() {
    let (client, schema) = create_shop().await;
    for sql in QUERIES {
        let sql = sql.replace("ORDERS", "\"Sales\".\"Order\"");
        let plan = &expect_catalog(compile_public(&schema, &format!("-- keys: all\n{sql}")), &sql)
            .queries[0];
        let tables = fetch_tables(&client, plan).await;
        let row_count = compare_with_postgresql(&client, plan, &tables, &sql).await.expect(&sql);
        assert!(row_count > 0, "the case selects nothing: {sql}");
    }
}

/// Generates an expression of the given kind (`B`oolean, `N`umber or `T`ext) that has few
/// parentheses, so that its meaning depends on operator precedence.
fn generate_expression(kind: char, depth: usize, rng: &mut StdRng) -> String {
    let forms: &[&str] = match (kind, depth) {
        ('B', 0) => &["is_vip", "true", "false"],
        ('N', 0) => &["customer_id", "rating", "2", "1.1", "- 3"],
        ('T', 0) => &["name", "code", "'ann'", "'%n'", "'Z'"],
        ('B', _) => &[
            "@B and @B",
            "@B or @B",
            "not @B",
            "(@B)",
            "@B = @B",
            "@B <> @B",
            "@N < @N",
            "@N = @N",
            "@T >= @T",
            "@T = @T",
            "@B is null",
            "@N is not null",
            "@B is not true",
            "@B is false",
            "@B is distinct from @B",
            "@N is not distinct from @N",
            "@N between @N and @N",
            "@B not between @B and @B",
            "@T like @T",
            "@T not ilike @T",
            "@N in (@N, @N)",
            "@B not in (@B)",
            "@T = any (tags)",
            "@B = all (array[@B])",
            "@T ^@ @T",
            "tags @> array[@T::text]",
        ],
        ('N', _) => &[
            "@N + @N",
            "@N - @N",
            "@N * @N",
            "- @N",
            "@N / 2",
            "@N % 3",
            "(@N)",
            "@N::int",
            "length(@T)",
            "coalesce(@N, @N)",
            "case when @B then @N else @N end",
        ],
        _ => &["@T || @T", "@T || @N", "@T collate \"C\"", "@N::text", "upper(@T)", "(@T)"],
    };
    let mut parts = forms.choose(rng).unwrap().split('@').map(str::to_owned).collect::<Vec<_>>();
    for part in &mut parts[1..] {
        *part = match part.chars().next() {
            Some(kind @ ('B' | 'N' | 'T')) => {
                generate_expression(kind, rng.random_range(0..depth), rng) + &part[1..]
            }
            _ => format!("@{part}"),
        };
    }
    parts.concat()
}

#[tokio::test]
async fn random_conditions_have_postgresql_precedence_and_types() {
    let (client, schema) = create_shop().await;
    let seed = std::env::var("MUSTER_TEST_SEED").map_or(1, |seed| seed.parse().unwrap());
    let mut rng = StdRng::seed_from_u64(seed);
    let mut compared_count = 0;
    for _ in 0..3000 {
        let sql =
            format!("SELECT {} AS value FROM customer", generate_expression('B', 4, &mut rng));
        let Some(catalog) = compile_public(&schema, &sql).catalog else { continue };
        let plan = &catalog.queries[0];
        let tables = fetch_tables(&client, plan).await;
        // `muster check` refuses what PostgreSQL does not accept.
        compared_count +=
            usize::from(compare_with_postgresql(&client, plan, &tables, &sql).await.is_ok());
    }
    assert!(compared_count > 1500, "only {compared_count} conditions were compared");
}

#[tokio::test]
async fn derived_queries_read_the_entries_of_their_parent() {
    let (client, schema) = create_shop().await;
    let parent_sql = "SELECT name, rating AS score FROM customer WHERE customer_id > :number";
    for sql in [
        "SELECT * FROM everyone WHERE name >= :word",
        "SELECT e.name FROM everyone e WHERE score < :number ORDER BY score, name DESC LIMIT 5",
        "SELECT name, count(*) FROM everyone GROUP BY name ORDER BY name",
    ] {
        let file =
            format!("-- name: derived\n{sql};\n-- name: everyone\n-- access: public\n{parent_sql}");
        let catalog = expect_catalog(compile(&schema, &file, ""), sql);
        let (derived, parent) = (&catalog.queries[0], &catalog.queries[1]);
        assert_eq!(derived.parent, Some(parent.id));
        assert!(derived.parameters.starts_with(&parent.parameters));
        let (parameters, _) = bind_arguments(&parent.parameters, ARGUMENTS, "");
        let entries =
            QueryRun::new(parent, &fetch_tables(&client, parent).await, &parameters).entries;
        let sql = format!("WITH everyone AS ({parent_sql}) {sql}");
        assert!(compare_with_postgresql(&client, derived, &[entries], &sql).await.unwrap() > 0);
    }
}

#[tokio::test]
async fn a_parent_ranks_what_its_derived_queries_sort_by_also_in_a_released_catalog() {
    let client =
        create_database(r#"CREATE TABLE t (id int PRIMARY KEY, name text COLLATE "en-x-icu")"#)
            .await;
    let schema = muster_catalog::load_schema(&client).await.unwrap();
    let compile = |select: &str| {
        let parent = "-- name: parent\n-- access: public\nSELECT id, name FROM t;";
        muster_catalog::compile(&schema, &format!("{parent}\n-- name: child\n{select};"), "")
    };
    let exact = compile("SELECT id FROM parent").catalog.unwrap();
    let ranked = compile("SELECT id, name FROM parent ORDER BY name").catalog.unwrap();
    assert_eq!(
        (exact.queries[0].derived_orders.len(), ranked.queries[0].derived_orders.len()),
        (0, 1)
    );
    assert_ne!(exact.queries[0].id, ranked.queries[0].id);
    assert_eq!(ranked.queries[1].parent, Some(ranked.queries[0].id));

    // Version 0.1.0 does not write this field.
    let mut json: serde_json::Value = serde_json::from_slice(&ranked.to_json()).unwrap();
    json["queries"][0].as_object_mut().unwrap().remove("derived_orders").unwrap();
    let loaded = muster_plan::Catalog::from_json(json.to_string().as_bytes()).unwrap();
    assert_eq!(loaded.queries, ranked.queries);

    for select in [
        "SELECT id, name FROM parent ORDER BY name || :suffix",
        "SELECT id FROM parent WHERE greatest(name, :word) = name",
        r#"SELECT id FROM parent WHERE name COLLATE "tr-x-icu" ILIKE :pattern"#,
    ] {
        assert!(
            format!("{:?}", compile(select).diagnostics).contains("runs on the device"),
            "{select}"
        );
    }
}
