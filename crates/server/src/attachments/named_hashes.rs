//! Which files the rows of a shard name.

use std::collections::BTreeSet;

use muster_plan::{AttachmentColumn, quote_identifier};
use muster_postgres::Client;

use crate::ServerError;

/// The columns of the newest catalog, and those of earlier ones that still exist. `None` if the newest has none.
pub(super) async fn list_attachment_columns(
    client: &Client,
) -> Result<Option<Vec<AttachmentColumn>>, ServerError> {
    let catalogs = muster_postgres::load_catalogs(client).await?;
    let newest = catalogs.last().map_or(&[][..], |catalog| &catalog.attachment_columns);
    if newest.is_empty() {
        return Ok(None);
    }
    let mut columns = Vec::new();
    for column in
        BTreeSet::from_iter(catalogs.iter().flat_map(|catalog| catalog.attachment_columns.clone()))
    {
        let sql =
            "SELECT FROM pg_attribute WHERE attrelid = to_regclass($1) AND attname::text = $2";
        let row = client.query_opt(sql, &[&column.table.to_sql(), &&*column.name]).await?;
        columns.extend((row.is_some() || newest.contains(&column)).then_some(column));
    }
    Ok(Some(columns))
}

/// Those of `hashes` that a row has in one of `columns`.
pub(super) async fn find_named_hashes(
    client: &Client,
    columns: &[AttachmentColumn],
    hashes: &[String],
) -> Result<BTreeSet<String>, ServerError> {
    let mut named = BTreeSet::new();
    for column in columns {
        let (name, table) = (quote_identifier(&column.name), column.table.to_sql());
        let sql =
            format!("SELECT DISTINCT {name}::text FROM {table} WHERE {name} = ANY ($1::text[])");
        named.extend(
            client.query(&sql, &[&hashes]).await?.iter().map(|row| row.get::<_, String>(0)),
        );
    }
    Ok(named)
}
