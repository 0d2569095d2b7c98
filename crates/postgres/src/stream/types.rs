//! Resolves the OIDs of the stream: those of column types, and those of partitions.

use muster_plan::{QualifiedName, Type};
use tokio_postgres::Client;
use tokio_postgres::types::{Json, Type as PostgresType};

use crate::error::{Error, run_with_timeout};
use crate::pool::CONTROL_TIMEOUT;
use crate::schema::TypeDescription;

/// The partitioned tables, and relation `$1` itself if it is published or has been renamed.
/// `member_ids` can be a second old, so a root must also be an ancestor of the relation now.
const TABLES_SQL: &str = "
    SELECT schema_name, table_name,
           CASE WHEN $1 = ANY (member_ids) AND c.oid IN (SELECT relid FROM pg_partition_ancestors($1))
                THEN 'root' ELSE 'other' END AS role
    FROM muster.tables JOIN pg_namespace AS n ON nspname = schema_name::name
    JOIN pg_class AS c ON (relnamespace, relname) = (n.oid, table_name::name)
    WHERE relkind = 'p'
    UNION ALL
    SELECT schema_name, table_name, 'renamed' FROM muster.tables
    WHERE member_ids = ARRAY[$1] AND (schema_name, table_name) <> ($2, $3)
    UNION ALL
    SELECT $2, $3, 'itself'
    WHERE EXISTS (SELECT FROM muster.tables WHERE (schema_name, table_name) = ($2, $3))
       OR EXISTS (SELECT FROM pg_publication_rel JOIN pg_publication AS p ON p.oid = prpubid
                  WHERE pubname = 'muster' AND prrelid = $1)";

/// Whether a column of relation `$1` is newer than the recorded state of its table, and no event trigger
/// has reported that. An xid that has wrapped around can make it true, so [`UNRECORDED_SQL`] decides.
const NEWER_COLUMN_SQL: &str = "
    SELECT FROM muster.tables AS own
    WHERE (schema_name, table_name) = ($2, $3) AND ($2, $3) NOT IN (TABLE muster.table_changes)
      AND EXISTS (SELECT FROM pg_attribute WHERE attrelid = $1 AND age(xmin) < age(own.xmin))";
const UNRECORDED_SQL: &str = "
    SELECT FROM muster.tables AS own JOIN muster.table_states AS state USING (schema_name, table_name)
    WHERE (schema_name, table_name) = ($2, $3) AND $1 = ANY (own.member_ids) AND own.version <> state.version";

/// The table whose queries read the rows of a relation.
pub(super) enum Owner {
    Table(QualifiedName),
    /// The relation is or was a partition of one of these, and `muster.tables` does not list it. It
    /// could be detached again without a trace, so its rows must not reach a view. Or it has had these names,
    /// or the views of its table may be older than its columns.
    AnyOf(Vec<QualifiedName>),
}

/// `None` if the type was dropped, or if the transaction that created it is not visible yet.
pub(super) async fn resolve_type(
    client: &Client,
    type_id: u32,
    modifier: i32,
) -> Result<Option<Type>, Error> {
    if let Some(value_type) = Type::from_oid(type_id, modifier) {
        return Ok(Some(value_type));
    }
    let parameters = [(&type_id as _, PostgresType::OID), (&modifier as _, PostgresType::INT4)];
    let query = client.query_typed_one("SELECT muster.describe_type($1, $2)", &parameters);
    let row = run_with_timeout("reading a type", CONTROL_TIMEOUT, query).await?;
    Ok(row.try_get::<_, Option<Json<TypeDescription>>>(0)?.map(|Json(found)| found.to_type()))
}

/// Whether relation `id` of table `name` has been altered, and only the next poll would notice it.
async fn has_unrecorded_change(
    client: &Client,
    id: u32,
    name: &QualifiedName,
) -> Result<bool, Error> {
    Ok(!query_relation(client, NEWER_COLUMN_SQL, id, name).await?.is_empty()
        && !query_relation(client, UNRECORDED_SQL, id, name).await?.is_empty())
}

/// `name` is the one that relation `id` had at the stream's position.
pub(super) async fn resolve_owner(
    client: &Client,
    id: u32,
    name: &QualifiedName,
) -> Result<Owner, Error> {
    let rows = query_relation(client, TABLES_SQL, id, name).await?;
    let get_name = |row: &tokio_postgres::Row| QualifiedName::new(row.get(0), row.get(1));
    let find_row = |role| rows.iter().find(|row| row.get::<_, &str>("role") == role);
    // The rename may be undone before the next poll, in a session without the event triggers.
    if find_row("renamed").is_some() {
        return Ok(Owner::AnyOf(rows.iter().map(get_name).chain([name.clone()]).collect()));
    }
    Ok(match find_row("root").or_else(|| find_row("itself")) {
        Some(row) if has_unrecorded_change(client, id, &get_name(row)).await? => {
            Owner::AnyOf(vec![get_name(row)])
        }
        Some(row) => Owner::Table(get_name(row)),
        None => Owner::AnyOf(rows.iter().map(get_name).collect()),
    })
}

async fn query_relation(
    client: &Client,
    sql: &str,
    id: u32,
    name: &QualifiedName,
) -> Result<Vec<tokio_postgres::Row>, Error> {
    let (schema, table) = (&*name.schema, &*name.name);
    let parameters = [
        (&id as _, PostgresType::OID),
        (&schema as _, PostgresType::TEXT),
        (&table as _, PostgresType::TEXT),
    ];
    let query = client.query_typed(sql, &parameters);
    run_with_timeout("reading a relation's table", CONTROL_TIMEOUT, query).await
}
