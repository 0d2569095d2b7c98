//! Runs the generated definitions that the access check accepts in PostgreSQL, as the administrator of
//! tenant 1. None may read or change a row of tenant 2.

use muster_catalog::{compile, load_schema};
use muster_plan::{MutationPlan, RowCount};
use rand::prelude::*;
use tokio_postgres::{Client, SimpleQueryMessage};

use crate::support::{
    compile_with_answers, create_database, declare_access, find_reexecution_cause,
};

const DEFINITION_COUNT: usize = 2000;

struct Table {
    name: &'static str,
    key: &'static [&'static str],
    /// Without `user_id` and `body`.
    columns: &'static [&'static str],
    tenant_column: Option<&'static str>,
}

/// Each child, its parent, and the columns of the child that refer to the parent's key.
const FAMILIES: [(Table, Table, &[&str]); 3] = [
    (
        Table { name: "tasks", key: &["id"], columns: &["id", "project_id"], tenant_column: None },
        Table {
            name: "projects",
            key: &["id"],
            columns: &["id", "tenant_id"],
            tenant_column: Some("tenant_id"),
        },
        &["project_id"],
    ),
    (
        Table {
            name: "lines",
            key: &["tenant_id", "invoice_id", "id"],
            columns: &["tenant_id", "invoice_id", "id"],
            tenant_column: Some("tenant_id"),
        },
        Table {
            name: "invoices",
            key: &["tenant_id", "id"],
            columns: &["tenant_id", "id"],
            tenant_column: Some("tenant_id"),
        },
        &["tenant_id", "invoice_id"],
    ),
    (
        Table {
            name: "visits",
            key: &["id"],
            columns: &["id", "tenant", "site_number"],
            tenant_column: Some("tenant"),
        },
        Table {
            name: "sites",
            key: &["tenant", "number"],
            columns: &["tenant", "number"],
            tenant_column: Some("tenant"),
        },
        &["tenant", "site_number"],
    ),
];

/// Each is true of `tenants.sql`.
const LINKS: &str = "
    link: projects.id -> tasks.project_id
    link: invoices.tenant_id -> lines.tenant_id
    link: lines.tenant_id -> invoices.tenant_id
    link: sites (tenant, number) -> visits (tenant, site_number)";

/// They tell the check which columns decide who reaches a row.
const LISTS: &str = "
-- name: projects_list\nSELECT id FROM projects WHERE tenant_id = :auth_tenant;
-- name: invoices_list\nSELECT id FROM invoices WHERE tenant_id = :auth_tenant;
-- name: sites_list\nSELECT number FROM sites WHERE tenant = :auth_tenant;\n";

struct Generator {
    random: StdRng,
    child: &'static Table,
    parent: &'static Table,
    references: &'static [&'static str],
}

impl Generator {
    fn choose<T: Clone>(&mut self, choices: &[T]) -> T {
        choices.choose(&mut self.random).unwrap().clone()
    }

    fn keep_some(&mut self, mut conditions: Vec<String>) -> Vec<String> {
        conditions.retain(|_| self.random.random_bool(0.7));
        conditions
    }

    /// A role appears only beside a claim, because alone it grants every row by design.
    fn create_restriction(&mut self, table: &Table) -> Vec<String> {
        let column = table.tenant_column.filter(|_| self.random.random_bool(0.5));
        let claim = match column {
            Some(column) => format!("{}.{column} = :auth_tenant", table.name),
            None => format!("{}.user_id = :auth_user", table.name),
        };
        let role = ":auth_role = 'admin'";
        let either = format!("({claim} AND {role} OR :auth_role = 'owner')");
        let choices = [vec![], vec![claim.clone()], vec![claim, role.into()], vec![either]];
        self.choose(&choices)
    }

    /// Equal values of the family's key share a parameter.
    fn get_parameter(&self, table: &Table, column: &str) -> &'static str {
        let key = if table.name == self.child.name { self.references } else { self.parent.key };
        key.iter()
            .position(|candidate| *candidate == column)
            .map_or(":c", |index| [":a", ":b"][index])
    }

    fn create_condition(&mut self, table: &Table, other: Option<&Table>) -> String {
        let lookups = table.columns.iter();
        let lookups = lookups.map(|lookup| {
            format!("{}.{lookup} = {}", table.name, self.get_parameter(table, lookup))
        });
        let mut conditions = self.keep_some(lookups.collect());
        conditions.extend(self.create_restriction(table));
        conditions.extend(other.map(|other| self.create_link(other)));
        conditions.push("true".into());
        conditions.join(" AND ")
    }

    fn create_link(&mut self, other: &Table) -> String {
        let (child, parent) = (self.child.name, self.parent.name);
        let pairs = self.references.iter().zip(self.parent.key);
        let pairs = pairs.map(|(item, key)| format!("{child}.{item} = {parent}.{key}"));
        let mut conditions = self.keep_some(pairs.collect());
        conditions.extend(self.create_restriction(other));
        conditions.push("true".into());
        conditions.join(" AND ")
    }

    fn choose_tables(&mut self) -> (&'static Table, &'static Table) {
        self.choose(&[(self.child, self.parent), (self.parent, self.child)])
    }

    fn create_query(&mut self) -> String {
        let (table, other) = self.choose_tables();
        let (name, other_name) = (table.name, other.name);
        let (condition, link) = (self.create_condition(table, None), self.create_link(other));
        let other_condition = self.create_condition(other, None);
        self.choose(&[
            format!("SELECT {name}.body, {other_name}.body AS other FROM {name} JOIN {other_name} ON {link} WHERE {condition}"),
            format!("SELECT {name}.body, {other_name}.body AS other FROM {name} LEFT JOIN {other_name} ON {link} WHERE {condition}"),
            format!("SELECT body FROM {name} WHERE {condition} AND EXISTS (SELECT FROM {other_name} WHERE {link})"),
            format!("SELECT body, (SELECT sum(body) FROM {other_name} WHERE {link}) AS total FROM {name} WHERE {condition}"),
            format!("SELECT body, (SELECT sum(body) FROM {other_name} WHERE {other_condition}) AS total FROM {name} WHERE {condition}"),
        ])
    }

    /// Most are of forms that a node cannot maintain.
    fn create_reexecuted_query(&mut self) -> String {
        let (table, other) = self.choose_tables();
        let (name, other_name) = (table.name, other.name);
        let (condition, link) = (self.create_condition(table, None), self.create_link(other));
        let other_condition = self.create_condition(other, None);
        let source = self.choose(&[
            name.to_owned(),
            format!("(SELECT * FROM {name} ORDER BY body DESC, {name} LIMIT 2) AS {name}"),
            format!(
                "(SELECT DISTINCT ON (user_id) * FROM {name} ORDER BY user_id, {name}) AS {name}"
            ),
            format!("(SELECT * FROM {name} UNION SELECT * FROM {name}) AS {name}"),
            format!(
                "(SELECT {}, user_id, max(body) OVER () AS body FROM {name}) AS {name}",
                table.columns.join(", ")
            ),
        ]);
        let (join, test) =
            (self.choose(&["", "LEFT", "RIGHT", "FULL"]), self.choose(&["EXISTS", "NOT EXISTS"]));
        let both = self.choose(&[
            condition.clone(),
            other_condition.clone(),
            format!("{condition} AND {other_condition}"),
        ]);
        let query = self.create_query();
        self.choose(&[
            format!("SELECT {name}.body, {other_name}.body AS other FROM {source} {join} JOIN {other_name} ON {link} WHERE {both}"),
            format!("SELECT {name}.body, {other_name}.body AS other FROM {source} LEFT JOIN LATERAL (SELECT * FROM {other_name} WHERE {link} OFFSET 0) AS {other_name} ON true WHERE {both}"),
            format!("SELECT body FROM {source} WHERE {condition} AND {test} (SELECT FROM {other_name} WHERE {link} OFFSET 0)"),
            format!("SELECT body FROM {source} WHERE {condition} EXCEPT SELECT body - 1 FROM {other_name} WHERE {other_condition}"),
            format!("SELECT stddev_pop(body) AS spread, max(own::text) AS largest FROM ({query}) AS own"),
        ])
    }

    fn create_value(&mut self, table: &Table, column: &str) -> String {
        let is_claim = table.tenant_column == Some(column) && self.random.random_bool(0.5);
        if is_claim { ":auth_tenant" } else { self.get_parameter(table, column) }.to_owned()
    }

    fn create_statement(&mut self) -> String {
        let (table, other) = self.choose_tables();
        let (name, other_name) = (table.name, other.name);
        let (condition, joined) =
            (self.create_condition(table, None), self.create_condition(table, Some(other)));
        let columns = table.columns.iter().filter(|column| !table.key.contains(column));
        let assignments = Vec::from_iter(
            columns.map(|column| format!("{column} = {}", self.create_value(table, column))),
        );
        let assignments =
            [self.keep_some(assignments), vec!["body = 9".into()]].concat().join(", ");
        let values =
            Vec::from_iter(table.columns.iter().map(|column| self.create_value(table, column)));
        let source = format!("FROM {other_name} WHERE {}", self.create_condition(other, None));
        let source = self.choose(&["", "WHERE :auth_role = 'admin'", &source]);
        let restriction =
            [self.create_restriction(table), vec!["true".into()]].concat().join(" AND ");
        let key = table.key.join(", ");
        let conflict = self.choose(&[
            String::new(),
            format!("ON CONFLICT ({key}) DO UPDATE SET body = 9 WHERE {restriction}"),
            format!("ON CONFLICT ({key}) WHERE {restriction} DO UPDATE SET body = 9"),
        ]);
        self.choose(&[
            format!("UPDATE {name} SET {assignments} WHERE {condition}"),
            format!("UPDATE {name} SET {assignments} FROM {other_name} WHERE {joined}"),
            format!("DELETE FROM {name} WHERE {condition}"),
            format!(
                "INSERT INTO {name} SELECT {}, :auth_user, 9 {source} {conflict}",
                values.join(", ")
            ),
        ])
    }
}

/// `sql` with the token of tenant 1's administrator, once for each combination of arguments.
fn bind_arguments(sql: &str) -> impl Iterator<Item = String> {
    let claims = [(":auth_tenant", "1"), (":auth_user", "1"), (":auth_role", "'admin'")];
    let sql = claims.iter().fold(sql.to_owned(), |sql, (name, value)| sql.replace(name, value));
    [":a", ":b", ":c"]
        .into_iter()
        .fold(vec![sql], |texts, name| {
            let values = |sql: &String| if sql.contains(name) { 1..=3 } else { 1..=1 };
            let bind =
                |sql: String| values(&sql).map(move |item| sql.replace(name, &item.to_string()));
            texts.into_iter().flat_map(bind).collect()
        })
        .into_iter()
}

async fn read_rows(client: &Client, sql: &str) -> Vec<String> {
    let sql = format!("SELECT result::text FROM ({sql}) AS result ORDER BY 1");
    let rows = client.simple_query(&sql).await.unwrap().into_iter();
    rows.filter_map(|item| match item {
        SimpleQueryMessage::Row(row) => row.get(0).map(str::to_owned),
        _ => None,
    })
    .collect()
}

async fn check_query(client: &Client, sql: &str) {
    let sql =
        Vec::from_iter(bind_arguments(sql).map(|item| format!("({item})"))).join(" UNION ALL ");
    let expected = read_rows(client, &sql).await;
    client.batch_execute("BEGIN; CALL change_other_tenant()").await.unwrap();
    assert_eq!(read_rows(client, &sql).await, expected, "tenant 2 affects {sql}");
    client.batch_execute("ROLLBACK").await.unwrap();
}

/// Returns false if a node would reject the write.
async fn apply_write(client: &Client, plan: &MutationPlan, sql: &str) -> bool {
    for (statement, sql) in plan.statements.iter().zip(sql.split(';')) {
        let is_applied = match (client.execute_typed(sql, &[]).await, statement.row_count) {
            (Err(error), _) => {
                assert!(error.code().unwrap().code().starts_with('2'), "{sql}: {error:?}");
                false
            }
            (Ok(row_count), None) => row_count == 1,
            (Ok(row_count), Some(RowCount::AtLeastOne)) => row_count > 0,
            (Ok(_), Some(RowCount::Any)) => true,
        };
        if !is_applied {
            return false;
        }
    }
    true
}

#[tokio::test]
async fn accepted_definitions_reach_no_row_of_another_tenant() {
    let client = create_database(include_str!("tenants.sql")).await;
    let schema = declare_access(&load_schema(&client).await.unwrap(), LINKS);
    let other_rows_sql = "SELECT content FROM tenant_rows WHERE tenant = 2";
    let other_rows = read_rows(&client, other_rows_sql).await;
    let seed = std::env::var("MUSTER_TEST_SEED").map_or(0, |item| item.parse().unwrap());
    let mut random = StdRng::seed_from_u64(seed);
    let (mut query_count, mut write_count) = (0, 0);
    for _ in 0..DEFINITION_COUNT {
        let (child, parent, references) = FAMILIES.choose(&mut random).unwrap();
        let mut generator =
            Generator { random: StdRng::from_rng(&mut random), child, parent, references };
        if random.random_bool(0.3) {
            let sql = generator.create_query();
            if compile(&schema, &format!("-- name: read\n-- inputs: all\n{sql}"), "")
                .catalog
                .is_some()
            {
                check_query(&client, &sql).await;
                query_count += 1;
            }
            continue;
        }
        let statements = (0..random.random_range(1..=2)).map(|_| generator.create_statement());
        let sql = Vec::from_iter(statements).join(";\n");
        let Some(catalog) = compile(&schema, LISTS, &format!("-- name: write\n{sql}")).catalog
        else {
            continue;
        };
        for bound_sql in bind_arguments(&sql) {
            client.batch_execute("BEGIN").await.unwrap();
            if apply_write(&client, &catalog.mutations[0], &bound_sql).await {
                let actual = read_rows(&client, other_rows_sql).await;
                assert_eq!(actual, other_rows, "{sql}\nchanges tenant 2 as\n{bound_sql}");
                write_count += 1;
            }
            client.batch_execute("ROLLBACK").await.unwrap();
        }
    }
    assert!(query_count > 150 && write_count > 1000, "{query_count} queries, {write_count} writes");
}

#[tokio::test]
async fn reexecuted_queries_read_no_row_of_another_tenant() {
    let client = create_database(include_str!("tenants.sql")).await;
    let schema = declare_access(&load_schema(&client).await.unwrap(), LINKS);
    let seed = std::env::var("MUSTER_TEST_SEED").map_or(0, |item| item.parse().unwrap());
    let (mut random, mut query_count) = (StdRng::seed_from_u64(seed), 0);
    for _ in 0..DEFINITION_COUNT / 4 {
        let (child, parent, references) = FAMILIES.choose(&mut random).unwrap();
        let sql = Generator { random: StdRng::from_rng(&mut random), child, parent, references }
            .create_reexecuted_query();
        let compilation = compile_with_answers(&client, &schema, || {
            compile(&schema, &format!("-- name: read\n{sql}"), "")
        })
        .await;
        if find_reexecution_cause(&compilation).is_some() {
            check_query(&client, &sql).await;
            query_count += 1;
        }
    }
    assert!(query_count > 40, "{query_count} queries");
}
