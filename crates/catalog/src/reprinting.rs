//! PostgreSQL prints some expressions differently after it has parsed its own text, as it does in
//! the restore of a dump.

use muster_plan::{QualifiedName, quote_identifier};
use tokio_postgres::{Client, Error, SimpleQueryMessage};

use crate::schema::PolicySchema;
use crate::schema_loader::PRINT_SETTINGS_SQL;

/// Parses `sql`, which PostgreSQL has printed for `table`, and simplifies its constants.
pub async fn normalize_expression(
    client: &Client,
    table: &QualifiedName,
    sql: &str,
) -> Result<String, Error> {
    // The planner evaluates the claims in a subquery to estimate its rows.
    let sql = format!(
        "SET LOCAL request.jwt.claims = '{{}}'; SELECT FROM {PRINT_SETTINGS_SQL};
         EXPLAIN (VERBOSE, COSTS OFF) SELECT {sql} FROM (SELECT (NULL::{}).* OFFSET 0) AS {}",
        table.to_sql(),
        quote_identifier(&table.name)
    );
    let messages = client.simple_query(&sql).await?;
    let lines = messages.iter().filter_map(|message| match message {
        SimpleQueryMessage::Row(row) if !row.is_empty() => row.get(0),
        _ => None,
    });
    Ok(lines.filter(|line| !line.starts_with("Query Identifier")).collect())
}

/// For each deployment that has recorded other texts, `policies` with its texts of the same conditions.
pub(crate) async fn list_earlier_prints(
    client: &Client,
    table: &QualifiedName,
    policies: &[PolicySchema],
) -> Result<Vec<Vec<PolicySchema>>, Error> {
    let sql = "SELECT WHERE to_regclass('muster.policy_texts') IS NOT NULL";
    if client.query_opt(sql, &[]).await?.is_none() {
        return Ok(Vec::new());
    }
    // A recorded text can name a column or a label that no longer exists.
    let normalize = async |sql: &str| match normalize_expression(client, table, sql).await {
        Err(error)
            if error.code().is_some_and(|item| matches!(&item.code()[..2], "22" | "3F" | "42")) =>
        {
            Ok(None)
        }
        result => result.map(Some),
    };
    let mut present = Vec::new();
    for policy in policies {
        present.push(normalize(&policy.condition).await?);
    }
    let mut prints = Vec::new();
    let sql =
        "SELECT conditions FROM muster.policy_texts WHERE (schema_name, table_name) = ($1, $2)";
    for row in client.query(sql, &[&&*table.schema, &&*table.name]).await? {
        let mut print = policies.to_vec();
        for condition in row.get::<_, Vec<String>>(0) {
            let normalized = normalize(&condition).await?;
            for (policy, candidate) in print.iter_mut().zip(&present) {
                if candidate.is_some() && *candidate == normalized {
                    policy.condition = condition.clone();
                }
            }
        }
        print.sort_by_cached_key(|item| (item.condition.clone(), item.is_permissive));
        prints.push(print);
    }
    Ok(prints)
}
