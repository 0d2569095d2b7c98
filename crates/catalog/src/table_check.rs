//! Finds the tables that a deployment would refuse, and the statements that a rule makes fail each time.

use muster_plan::{Action, Catalog, RowCount};
use tokio_postgres::types::Type as PostgresType;
use tokio_postgres::{Client, Error};

use crate::compile::{QUERIES_FILE, ServerStatement};
use crate::diagnostic::Problem;

/// Why the table `$1` cannot have REPLICA IDENTITY FULL, as `muster.identity_conflicts` reports it, and the fix.
const IDENTITY_CONFLICT_SQL: &str = "
    WITH members (id) AS (SELECT to_regclass($1) UNION SELECT relid FROM pg_partition_tree(to_regclass($1)))
    SELECT format('it has the virtual generated column %I', attname), 'make that STORED'
    FROM members JOIN pg_attribute ON attrelid = id WHERE attgenerated = 'v' AND NOT attisdropped
    UNION ALL
    SELECT format('publication %I omits columns of it, and PostgreSQL then refuses to update a table with REPLICA IDENTITY FULL', pubname),
           'publish it without a column list, and from version 18 on with publish_generated_columns = stored'
    FROM members JOIN pg_class AS c ON c.oid = id CROSS JOIN pg_publication AS p
    LEFT JOIN pg_publication_rel AS r ON (prpubid, prrelid) = (p.oid, c.oid)
    WHERE pubname !~ '^muster' AND (pubupdate OR pubdelete) AND (prattrs IS NOT NULL OR to_jsonb(p) ->> 'pubgencols' = 'n'
        AND EXISTS (SELECT FROM pg_attribute WHERE attrelid = c.oid AND attgenerated = 's' AND NOT attisdropped)
        AND (puballtables OR r.oid IS NOT NULL OR (p.oid, relnamespace) IN (SELECT pnpubid, pnnspid FROM pg_publication_namespace)))
    LIMIT 1";
/// A rule that replaces each command of the type `$2` on the table `$1`, if no such rule runs a command of that type.
const REPLACING_RULE_SQL: &str = "
    SELECT min(rulename::text) FILTER (WHERE ev_qual::text = '<>') FROM pg_rewrite
    WHERE ev_class = to_regclass($1) AND ev_type::text = $2 AND is_instead AND ev_enabled IN ('O', 'A')
    HAVING NOT bool_or(strpos(ev_action::text, ':commandType ' || $2) > 0)";

/// Returns the problem of the definition that has `statement`, which is its statement number `index`.
pub(crate) async fn find_table_problem(
    client: &Client,
    catalog: &Catalog,
    (index, statement): (usize, &ServerStatement),
) -> Result<Option<Problem>, Error> {
    let (name, line) = (statement.definition.as_str(), statement.text.get_line(0));
    if statement.file == QUERIES_FILE {
        for table in catalog.iter_parts(name).flat_map(|plan| plan.iter_read_tables()) {
            let arguments = [(&table.to_sql() as _, PostgresType::TEXT)];
            if let Some(row) = client.query_typed(IDENTITY_CONFLICT_SQL, &arguments).await?.first()
            {
                let message = format!("table {table}: {}", row.get::<_, &str>(0));
                return Ok(Some(Problem::new(line, message, row.get::<_, &str>(1))));
            }
        }
        return Ok(None);
    }
    let mutation = catalog.mutations.iter().find(|mutation| &*mutation.name == name);
    let plan = mutation.and_then(|mutation| mutation.statements.get(index));
    let Some(plan) =
        plan.filter(|plan| plan.row_count != Some(RowCount::Any) || !plan.listed_keys.is_empty())
    else {
        return Ok(None);
    };
    let command_type = match plan.action {
        Action::Update => "2",
        Action::Insert => "3",
        Action::Delete => "4",
        Action::Call => return Ok(None),
    };
    let table = &plan.rows[0].table.name;
    let arguments =
        [(&table.to_sql() as _, PostgresType::TEXT), (&command_type as _, PostgresType::TEXT)];
    let rows = client.query_typed(REPLACING_RULE_SQL, &arguments).await?;
    Ok(rows.first().and_then(|row| row.get::<_, Option<&str>>(0)).map(|rule| {
        let message = format!("the rule {rule} of {table} replaces the statement, so PostgreSQL reports no row and each write is rejected");
        Problem::new(line, message, "write the rule's statement instead, or put \"-- rows: any\" before this one")
    }))
}
