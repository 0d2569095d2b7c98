//! Storing a catalog and preparing the database for it.

use std::collections::BTreeSet;

use muster_catalog::AccessDeclarations;
use muster_plan::{Catalog, DefinitionId, QualifiedName, quote_literal};
use tokio_postgres::Client;
use tokio_postgres::error::SqlState;

use super::captures::create_resumption_sql;
use super::definitions::{Decision, DefinitionStates, create_states_sql};
use super::renewals::Renewals;
use super::{
    BEGIN_SQL, LOCK_TIMEOUTS_MS, MIGRATIONS, OWNERSHIP_SQL, PUBLICATION_SQL, RECORD_SQL,
    change_schema, create_migration_sql, migrate_with_subscribers, read_version,
};
use crate::adaptation::{COMPILER_VERSION, Deployments};
use crate::error::Error;
use crate::procedures::{create_push_sql, create_push_upgrade_sql, create_row_count_sql};
use crate::sql::has_sql_expression;

/// Migrates and publishes the tables of `catalog`, then stores it as the newest and creates its push
/// functions in one transaction. The definitions of earlier catalogs keep working.
pub async fn deploy_catalog(client: &mut Client, catalog: &Catalog) -> Result<(), Error> {
    deploy_with_decisions(client, catalog, &AccessDeclarations::allow_all(), &[]).await
}

/// Like [`deploy_catalog`], and records `decisions` on earlier definitions together with the catalog.
/// It suspends those of earlier releases that rely on a link which `access` lacks.
pub async fn deploy_with_decisions(
    client: &mut Client,
    catalog: &Catalog,
    access: &AccessDeclarations,
    decisions: &[(DefinitionId, Decision)],
) -> Result<(), Error> {
    migrate_with_subscribers(client, &[], Some(catalog)).await?;
    let renewals = Renewals::create(client, catalog, access, decisions).await?;
    let mut tables = list_table_arguments(client, &renewals.catalog).await?;
    // The work for one table grows with the number of all published ones.
    let sql = "SELECT schema_name, table_name FROM muster.table_states WHERE problem IS NULL";
    let rows = client.query(sql, &[]).await?.into_iter();
    let published = BTreeSet::from_iter(
        rows.map(|row| format_table_arguments(&QualifiedName::new(row.get(0), row.get(1)))),
    );
    tables.retain(|table| !published.contains(table));
    // A table that cannot be replicated fails the deployment before any is changed.
    let registration = format!("{PUBLICATION_SQL}SELECT {};", create_registration_sql(&tables));
    change_schema(client, |_| registration.clone()).await?;
    // Each table has a transaction of its own, so none stays locked during the wait for another.
    for table in tables.chunks(1) {
        change_schema(client, |_| create_publishing_sql(table)).await?;
    }
    // A node's poll would take the next transaction for an open writer, and invalidate the tables again.
    change_schema(client, |_| RECORD_SQL.to_owned()).await?;
    let states = DefinitionStates::load_for_deployment(client, access).await?;
    let sql = create_pin_check_sql(catalog)
        + &create_row_count_sql(client, catalog).await?
        + &create_catalog_sql(catalog, &states, decisions, &renewals);
    change_schema(client, |_| sql.clone()).await?;
    drop_expired_triggers(client).await?;
    let sql = "SELECT FROM pg_event_trigger WHERE evtname = 'muster_repair'";
    if client.query_opt(sql, &[]).await?.is_none() {
        tracing::info!(
            "this role cannot create event triggers, so nodes poll for DDL every second"
        );
    }
    // It warns of the old queries that nodes will fail.
    if let Err(error) = Deployments::default().refresh(client).await {
        tracing::warn!(%error, "the catalog is deployed, but the earlier ones cannot be checked");
    }
    Ok(())
}

/// An expression for the deployments of the catalogs other than `catalog`.
fn format_other_catalogs(catalog: &Catalog) -> String {
    format!(
        "ARRAY(SELECT (encode(id, 'hex'), deployment) FROM muster.catalogs WHERE encode(id, 'hex') <> '{:016x}' ORDER BY id)",
        u64::from_be_bytes(catalog.id.0)
    )
}

/// Makes the session's deployment of `catalog` fail if another catalog is deployed after this call. Decisions that are made
/// from now on would not cover that one's definitions.
pub async fn pin_catalogs(client: &Client, catalog: &Catalog) -> Result<(), Error> {
    let catalogs = match read_version(client).await? {
        0 => "'{}'".to_owned(),
        _ => format_other_catalogs(catalog),
    };
    let sql = format!("SELECT set_config('muster.pinned_catalogs', {catalogs}::text, false)");
    Ok(client.batch_execute(&sql).await?)
}

fn create_pin_check_sql(catalog: &Catalog) -> String {
    format!(
        "DO $$ BEGIN
            IF nullif(current_setting('muster.pinned_catalogs', true), '') <> {}::text THEN
                RAISE object_not_in_prerequisite_state USING MESSAGE = 'another catalog was deployed during this deployment; run it again';
            END IF;
         END $$;\n",
        format_other_catalogs(catalog)
    )
}

/// Drops the triggers that record deletions for 30 days after a restore, and those that refuse no shard key, each in a transaction
/// of its own. That of a table which is in use stays until the next deployment.
async fn drop_expired_triggers(client: &Client) -> Result<(), Error> {
    let sql = "SELECT format('DROP TRIGGER IF EXISTS %I ON %s', tgname, tgrelid::regclass)
        FROM pg_trigger JOIN pg_class ON pg_class.oid = tgrelid WHERE tgname IN ('muster_deletion', 'muster_key_change')
        AND pg_has_role(relowner, 'USAGE')
        AND NOT EXISTS (SELECT FROM muster.restores WHERE declared_at > now() - interval '30 days')
        UNION ALL SELECT format('DROP FUNCTION IF EXISTS %s CASCADE', tgfoid::regprocedure)
        FROM pg_trigger JOIN pg_proc ON pg_proc.oid = tgfoid WHERE (tgname, tgparentid) = ('muster_guard_outdated', 0)
        AND pg_has_role(proowner, 'USAGE') AND NOT EXISTS (SELECT * FROM muster.list_unchecked_keys() UNION ALL SELECT shard_key FROM muster.outdated_keys)";
    for row in client.query(sql, &[]).await? {
        let sql =
            format!("SET LOCAL lock_timeout = {}; {}", LOCK_TIMEOUTS_MS[0], row.get::<_, &str>(0));
        match client.batch_execute(&sql).await {
            Err(error) if error.code() == Some(&SqlState::LOCK_NOT_AVAILABLE) => {}
            result => result?,
        }
    }
    Ok(())
}

/// Fails if the database would refuse [`deploy_with_decisions`]. It changes nothing, and publishes no table, which would lock it.
pub async fn try_deployment(
    client: &mut Client,
    catalog: &Catalog,
    access: &AccessDeclarations,
    decisions: &[(DefinitionId, Decision)],
) -> Result<(), Error> {
    let create_ownership_sql = |tables: &[String]| {
        let block = format!(
            "DECLARE table_ids oid[] := {}; name regclass;
             BEGIN
                FOR name IN SELECT oid FROM pg_class WHERE oid = ANY (table_ids) AND NOT pg_has_role(relowner, 'USAGE') LOOP
                    RAISE insufficient_privilege USING MESSAGE = 'must be owner of table ' || name;
                END LOOP;
             END",
            create_registration_sql(tables)
        );
        format!("DO {};", quote_literal(&block))
    };
    let sql = create_changes_sql(client, catalog, access, decisions, create_ownership_sql).await?;
    let rollback_code = SqlState::from_code("MU100");
    let sql = format!("{sql}\nDO $$ BEGIN RAISE SQLSTATE '{}'; END $$", rollback_code.code());
    match change_schema(client, |_| sql.clone()).await {
        Err(error) if error.get_code() == Some(&rollback_code) => Ok(()),
        result => result,
    }
}

/// The script that does what [`deploy_with_decisions`] would, for an administrator to review and run.
/// This changes nothing.
pub async fn create_deployment_sql(
    client: &Client,
    catalog: &Catalog,
    access: &AccessDeclarations,
    decisions: &[(DefinitionId, Decision)],
) -> Result<String, Error> {
    let precondition_sql = create_precondition_sql(client, catalog).await?;
    let sql = create_changes_sql(client, catalog, access, decisions, create_publishing_sql).await?;
    Ok(format!("BEGIN;\n{BEGIN_SQL}\n{precondition_sql}\n{sql}\nCOMMIT;\n"))
}

/// Gives a script the `search_path` of `client`, and fails it if what `catalog` was compiled and decided against has changed:
/// the columns and policies of its tables, or the other catalogs.
async fn create_precondition_sql(client: &Client, catalog: &Catalog) -> Result<String, Error> {
    let statements = catalog.mutations.iter().flat_map(|plan| &plan.statements);
    let tables = (catalog.queries.iter().flat_map(|plan| plan.iter_read_tables()))
        .chain(statements.filter_map(|statement| Some(&statement.get_table()?.name)));
    let names = BTreeSet::from_iter(tables.map(|name| quote_literal(&name.to_sql())));
    let catalogs = match read_version(client).await? {
        0 => "to_regclass('muster.catalogs')".to_owned(),
        _ => format_other_catalogs(catalog),
    };
    let state = format!(
        "(SELECT encode(sha256(convert_to(concat({catalogs}, array_agg((name,
            ARRAY(SELECT (attname, format_type(atttypid, atttypmod), attcollation::regcollation, attgenerated,
                          (SELECT pg_get_expr(adbin, adrelid) FROM pg_attrdef WHERE (adrelid, adnum) = (attrelid, attnum) AND attgenerated <> ''))
                  FROM pg_attribute WHERE attrelid = to_regclass(name) AND attnum > 0 AND NOT attisdropped ORDER BY attnum),
            ARRAY(SELECT (polname, polcmd, polpermissive, polroles::regrole[], pg_get_expr(polqual, polrelid), pg_get_expr(polwithcheck, polrelid))
                  FROM pg_policy WHERE polrelid = to_regclass(name) ORDER BY polname)) ORDER BY name)), 'UTF8')), 'hex')
          FROM unnest(ARRAY[{}]::text[]) AS name)",
        Vec::from_iter(names).join(", ")
    );
    let path_sql = "SELECT coalesce(string_agg(quote_ident(name), ', '), '') FROM unnest(current_schemas(false)) AS name WHERE name !~ '^pg_temp_'";
    // These decide how an expression's constants are printed.
    let settings_sql =
        "SET LOCAL TimeZone = UTC; SET LOCAL DateStyle = ISO; SET LOCAL IntervalStyle = postgres;";
    client.batch_execute(&format!("BEGIN; {settings_sql}")).await?;
    let row = client.query_one(&format!("SELECT ({path_sql}), {state}"), &[]).await;
    client.batch_execute("ROLLBACK").await?;
    let row = row?;
    let block = format!(
        "BEGIN {settings_sql}
            IF {state} <> '{}' THEN
                RAISE object_not_in_prerequisite_state USING MESSAGE =
                    'the tables or the deployed catalogs have changed since this script was printed; print it again';
            END IF;
            RAISE SQLSTATE 'MU100';
         EXCEPTION WHEN SQLSTATE 'MU100' THEN
         END",
        row.get::<_, &str>(1)
    );
    Ok(format!(
        "SELECT set_config('search_path', {}, true);\nDO {};\n",
        quote_literal(row.get(0)),
        quote_literal(&block)
    ))
}

/// A whole deployment, for one transaction. `create_tables_sql` gets the result of [`list_table_arguments`].
async fn create_changes_sql(
    client: &Client,
    catalog: &Catalog,
    access: &AccessDeclarations,
    decisions: &[(DefinitionId, Decision)],
    create_tables_sql: impl Fn(&[String]) -> String,
) -> Result<String, Error> {
    let upgrade_sql = match read_version(client).await? {
        version if version == MIGRATIONS.len() => create_row_count_sql(client, catalog).await?,
        version => {
            create_migration_sql(version, &create_push_upgrade_sql(client, Some(catalog)).await?)
        }
    };
    let renewals = Renewals::create(client, catalog, access, decisions).await?;
    Ok(format!(
        "{upgrade_sql}\n{PUBLICATION_SQL}\n{}\n{}",
        create_tables_sql(&list_table_arguments(client, &renewals.catalog).await?),
        create_catalog_sql(
            catalog,
            &DefinitionStates::load_for_deployment(client, access).await?,
            decisions,
            &renewals
        )
    ))
}

/// The schema and the name of each table that `catalog` reads, as SQL arguments. So are those of the
/// earlier catalogs that a deployment can repair, as after a table was created again.
async fn list_table_arguments(client: &Client, catalog: &Catalog) -> Result<Vec<String>, Error> {
    let mut names =
        BTreeSet::from_iter(catalog.queries.iter().flat_map(|plan| plan.iter_read_tables()));
    let (mut states, mut rows) = (DefinitionStates::default(), Vec::new());
    if read_version(client).await? > 0 {
        let sql = "SELECT schema_name, table_name FROM muster.table_states WHERE problem LIKE '%run muster deploy'";
        rows = client.query(sql, &[]).await?;
    }
    if !rows.is_empty() {
        states = DefinitionStates::load(client).await?;
    }
    names.extend(states.iter_query_tables().filter(|name| {
        rows.iter().any(|row| (row.get(0), row.get(1)) == (&*name.schema, &*name.name))
    }));
    Ok(names.into_iter().map(format_table_arguments).collect())
}

fn format_table_arguments(name: &QualifiedName) -> String {
    format!("{}, {}", quote_literal(&name.schema), quote_literal(&name.name))
}

/// An expression for the OIDs that publishing `tables` must lock.
fn create_registration_sql(tables: &[String]) -> String {
    let calls = tables.iter().map(|table| format!("muster.register_table({table})\n    || "));
    calls.collect::<String>() + "'{}'::oid[]"
}

fn create_publishing_sql(tables: &[String]) -> String {
    let calls: String =
        tables.iter().map(|table| format!("CALL muster.publish_table({table});\n")).collect();
    format!("SELECT muster.wait_for_table_users({});\n{calls}", create_registration_sql(tables))
}

fn create_catalog_sql(
    catalog: &Catalog,
    states: &DefinitionStates,
    decisions: &[(DefinitionId, Decision)],
    renewals: &Renewals,
) -> String {
    format!(
        "{}\n{}{}INSERT INTO muster.catalogs (id, deployment, deployed_at, compiler_version, content, source)\n\
         SELECT decode('{:016x}', 'hex'), coalesce(max(deployment), 0) + 1, now(), {COMPILER_VERSION}, {}, {}::jsonb\n\
         FROM muster.catalogs\n\
         ON CONFLICT (id) DO UPDATE SET deployment = excluded.deployment, deployed_at = now(),\n    \
             collations = excluded.collations, search_path = excluded.search_path,\n    \
             compiler_version = excluded.compiler_version, source = excluded.source;\n\
         SELECT muster.accept_load(), muster.record_policy_texts(), muster.record_table_origins();\n\
         SELECT muster.advance_clock() WHERE EXISTS (SELECT FROM muster.clock WHERE instant = '-infinity');\n\n{OWNERSHIP_SQL}\n{RECORD_SQL}",
        create_resumption_sql(decisions) + &create_push_sql(catalog),
        create_calls_sql(&renewals.catalog) + &renewals.sql,
        states.create_recheck_sql() + &create_states_sql(catalog, decisions),
        u64::from_be_bytes(catalog.id.0),
        quote_literal(&String::from_utf8_lossy(&catalog.to_json())),
        catalog.source.as_deref().map_or("NULL".into(), quote_literal)
    )
}

/// Makes a redefined function invalidate the views that may have called it, and fail the queries of
/// the generated columns that it has computed.
fn create_calls_sql(catalog: &Catalog) -> String {
    let plans = catalog.queries.iter().filter(|plan| has_sql_expression(plan));
    let mut names = BTreeSet::from_iter(plans.map(|plan| &plan.sources[0].table.name));
    names.extend(
        catalog
            .queries
            .iter()
            .filter(|plan| plan.reexecution.is_some())
            .flat_map(|plan| plan.iter_read_tables()),
    );
    let format_update = |name: &QualifiedName| {
        format!(
            "UPDATE muster.tables SET has_calls = true WHERE (schema_name, table_name) = ({});\n",
            format_table_arguments(name)
        )
    };
    let generated_columns = catalog.queries.iter().flat_map(|plan| {
        let columns = plan.generated_columns.iter().filter(|column| !column.expr.is_exact());
        columns.map(|column| (&plan.sources[column.source].table.name, &column.name))
    });
    let (mut checks, mut updates) =
        (String::new(), String::from_iter(names.into_iter().map(format_update)));
    for (table, column) in BTreeSet::from_iter(generated_columns) {
        let (arguments, column) = (format_table_arguments(table), quote_literal(column));
        checks += &format!("SELECT muster.verify_generated_column({arguments}, {column});\n");
        updates += &format!(
            "UPDATE muster.tables SET generation_versions = generation_versions || jsonb_build_object(\n    \
                 {column}, muster.get_generation_version({}::regclass, {column}))\n\
             WHERE (schema_name, table_name) = ({arguments});\n",
            quote_literal(&table.to_sql())
        );
    }
    // This takes the lock of the nodes' polls after the checks, which can be slow, and before any row's.
    format!("{checks}{RECORD_SQL}\n{updates}")
}

/// The tables whose rows nodes fetch. The source of a derived or re-executed query is not a table.
pub(super) fn list_query_tables(catalog: &Catalog) -> impl Iterator<Item = &muster_plan::Table> {
    (catalog.queries.iter())
        .filter(|plan| plan.parent.is_none() && plan.reexecution.is_none())
        .flat_map(|plan| plan.sources.iter().map(|source| &source.table))
}
