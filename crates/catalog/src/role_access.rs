//! What PostgreSQL lets the role of a `-- policies of:` query read.

use muster_plan::{CompiledPolicies, Table};
use tokio_postgres::{Client, Error};

use crate::reprinting::list_earlier_prints;
use crate::schema::PolicySchema;

/// A device gets no unselected key, so that needs no privilege of its own. A policy stores the
/// OID of a table that it reads, and so needs no USAGE on that table's schema.
const ACCESS_SQL: &str = "
SELECT (has_schema_privilege(r.oid, relnamespace, 'USAGE') OR NOT $4 AND EXISTS (
                SELECT FROM pg_depend JOIN pg_policy p ON classid = 'pg_policy'::regclass AND objid = p.oid
                WHERE refclassid = 'pg_class'::regclass AND refobjid = c.oid AND polrelid <> c.oid))
           AND has_any_column_privilege(r.oid, c.oid, 'SELECT')
           AND NOT EXISTS (SELECT FROM pg_attribute WHERE attrelid = c.oid AND attname::text = ANY ($3)
                           AND NOT has_column_privilege(r.oid, c.oid, attnum, 'SELECT')),
       relrowsecurity,
       rolsuper OR rolbypassrls OR pg_has_role(r.oid, relowner, 'USAGE') AND NOT relforcerowsecurity
FROM pg_roles r, pg_class c WHERE rolname::text = $1 AND c.oid = to_regclass($2)";

/// Returns why PostgreSQL would give the role of `compiled` other rows of `table` than those policies
/// do, if it would. `client` must not be in a transaction.
pub async fn find_role_problem(
    client: &Client,
    table: &Table,
    compiled: &CompiledPolicies,
) -> Result<Option<String>, Error> {
    let CompiledPolicies { role, fingerprint, is_named } = compiled;
    let columns = table.columns.iter().enumerate().filter(|(index, _)| !table.key.contains(index));
    let names = Vec::from_iter(columns.map(|(_, column)| &*column.name));
    let Some(row) =
        client.query_opt(ACCESS_SQL, &[role, &table.name.to_sql(), &names, is_named]).await?
    else {
        return Ok(Some(format!("the role {role} does not exist")));
    };
    let (may_read, has_row_security, is_exempt): (bool, bool, bool) =
        (row.get(0), row.get(1), row.get(2));
    if !may_read {
        return Ok(Some(format!("the role {role} has no privilege to read it")));
    }
    if has_row_security && is_exempt {
        return Ok(Some(format!(
            "its policies do not apply to the role {role}, which owns it or bypasses them"
        )));
    }
    let policies = match has_row_security {
        true => PolicySchema::load(client, Some(&table.name)).await?,
        false => Vec::new(),
    };
    let has_fingerprint = |policies: &Vec<PolicySchema>| {
        PolicySchema::create_fingerprint(policies, &table.name, role) == *fingerprint
    };
    // Row-level security without a policy hides every row.
    let is_unchanged = (has_fingerprint(&policies)
        || list_earlier_prints(client, &table.name, &policies).await?.iter().any(has_fingerprint))
        && has_row_security == policies.iter().any(|policy| policy.applies_to(&table.name, role));
    Ok((!is_unchanged).then(|| format!("its policies for the role {role} have changed")))
}
