//! Creates and drops the row triggers of a move. Each table has its own transaction, so none stays locked during the wait
//! for another.

use std::time::Duration;

use muster_plan::quote_literal;
use muster_postgres::Client;
use tokio_postgres::error::SqlState;

use super::Progress;
use crate::ServerError;
use crate::shards::layout::{Layout, Table};

/// A trace is rolled back, and must not take the trigger's reads for those of its write.
const TRACE_EXIT_SQL: &str =
    "IF current_setting('muster.is_tracing', true) = 'on' THEN RETURN NULL; END IF;";
const LOCK_RETRY_DELAY: Duration = Duration::from_millis(500);

/// Runs `sql` in one transaction. A wait for a table's lock blocks the table's other users, so each attempt is short.
pub(super) async fn change_table(
    client: &Client,
    sql: &str,
    progress: Progress<'_>,
) -> Result<(), ServerError> {
    loop {
        match client.batch_execute(&format!("SET LOCAL lock_timeout = '200ms'; {sql}")).await {
            Err(error) if error.code() == Some(&SqlState::LOCK_NOT_AVAILABLE) => {
                progress("waiting", "for a transaction that uses a table");
                tokio::time::sleep(LOCK_RETRY_DELAY).await;
            }
            result => return Ok(result?),
        }
    }
}

fn format_function_name(prefix: &str, table: &Table) -> String {
    format!("{prefix}{}", xxhash_rust::xxh3::xxh3_64(table.name.as_bytes()))
}

/// It fires after each changed row. Where a foreign key of the path to the key is deferrable, it fires again at the commit,
/// with an argument, because only then is the row's parent certain.
pub(super) struct Trigger {
    pub name: String,
    pub function_prefix: String,
    /// In PL/pgSQL.
    pub statements: String,
}

impl Trigger {
    /// A push must not take the reads of the row's parents, or of the row that replaces it, for those of the application's code.
    fn format_body(&self, layout: &Layout, table: &Table) -> String {
        let parents =
            std::iter::successors(layout.find_parent(table), |child| layout.find_parent(child));
        let read_tables = parents.chain(layout.is_parent(table).then_some(table));
        let names = Vec::from_iter(read_tables.map(|table| quote_literal(&table.name)));
        format!(
            "#variable_conflict use_column
             DECLARE muster_reads jsonb;
             BEGIN
                {TRACE_EXIT_SQL}
                IF {} AND current_setting('muster.excluded_reads', true) <> '' THEN muster_reads := muster.count_reads(ARRAY[{}]::text[]); END IF;
                {}
                IF muster_reads IS NOT NULL THEN PERFORM muster.exclude_reads(muster_reads); END IF;
                RETURN NULL;
             END",
            !names.is_empty(),
            names.join(", "),
            self.statements
        )
    }

    /// Locks `table` only if it lacks a trigger. The function's settings make the text of a key exact.
    pub async fn create(
        &self,
        client: &Client,
        layout: &Layout,
        table: &Table,
        progress: Progress<'_>,
    ) -> Result<(), ServerError> {
        let function = format!("muster.{}", format_function_name(&self.function_prefix, table));
        let mut sql = format!(
            "CREATE OR REPLACE FUNCTION {function}() RETURNS trigger LANGUAGE plpgsql SECURITY DEFINER
             SET search_path FROM CURRENT SET row_security = off SET DateStyle = ISO SET IntervalStyle = postgres SET extra_float_digits = 1 AS {};",
            quote_literal(&self.format_body(layout, table))
        );
        let mut triggers = vec![(self.name.clone(), "OR REPLACE", "", "")];
        if layout.has_deferrable_path(table) {
            let name = format!("{}_commit", self.name);
            triggers.push((name, "CONSTRAINT", "INITIALLY DEFERRED", "'commit'"));
        }
        let state_sql = "SELECT bool_and(tgenabled = 'A') FROM pg_trigger WHERE tgfoid = to_regproc($1) AND tgname = $2";
        for (name, kind, timing, argument) in triggers {
            let is_enabled: Option<bool> =
                client.query_one(state_sql, &[&function, &name]).await?.get(0);
            if is_enabled.is_none() {
                sql += &format!(
                    "CREATE {kind} TRIGGER {name} AFTER INSERT OR UPDATE OR DELETE ON {} {timing} FOR EACH ROW EXECUTE FUNCTION {function}({argument});",
                    table.name
                );
            }
            if is_enabled != Some(true) {
                sql += &format!(
                    "ALTER TABLE {} ENABLE ALWAYS TRIGGER {name};",
                    table.format_relation()
                );
            }
        }
        change_table(client, &sql, progress).await
    }
}

pub(super) async fn drop_triggers(
    client: &Client,
    function_prefix: &str,
    kept_tables: &[&Table],
    progress: Progress<'_>,
) -> Result<(), ServerError> {
    let kept_names = Vec::from_iter(
        kept_tables.iter().map(|table| format_function_name(function_prefix, table)),
    );
    let sql = "SELECT format('DROP FUNCTION %s CASCADE', oid::regprocedure) FROM pg_proc
        WHERE pronamespace = 'muster'::regnamespace AND starts_with(proname, $1) AND proname::text <> ALL ($2)";
    for row in client.query(sql, &[&function_prefix, &kept_names]).await? {
        change_table(client, row.get(0), progress).await?;
    }
    Ok(())
}
