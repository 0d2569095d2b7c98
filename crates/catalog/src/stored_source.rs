//! Checks the access of a stored catalog again, from the SQL that its deployment has kept.

use std::collections::BTreeMap;

use muster_plan::{Catalog, DefinitionId};
use tokio_postgres::{Client, Error};

use crate::catalog_source::CatalogSource;
use crate::check::run_compiler;
use crate::compile::{MUTATIONS_FILE, QUERIES_FILE};
use crate::diagnostic::Severity;
use crate::schema::Schema;

/// Returns each definition of `catalog` on which the access check has a verdict: `None` if it passes, and
/// otherwise the refusal with its correction. There is none if the SQL does not compile for another reason.
/// The declarations of `source` apply beside those of `schema`. `client` must not be in a transaction.
pub async fn recheck_access(
    client: &Client,
    schema: &Schema,
    catalog: &Catalog,
    source: &CatalogSource,
) -> Result<BTreeMap<DefinitionId, Option<String>>, Error> {
    let access = schema.access.merge_earlier_file(schema, &source.access_text);
    let mut schema = Schema { access, ..schema.clone() };
    // The deployment can have had another search path.
    let statements = catalog.mutations.iter().flat_map(|plan| &plan.statements);
    let written = statements.flat_map(|statement| &statement.rows).map(|row| &row.table.name);
    let read = catalog.queries.iter().flat_map(|plan| plan.iter_read_tables());
    schema.search_path.extend(read.chain(written).map(|table| table.schema.clone()));
    let compiler =
        run_compiler(client, &schema, &[source.queries_sql.clone(), source.mutations_sql.clone()])
            .await?;
    let queries =
        catalog.queries.iter().map(|plan| (plan.id, QUERIES_FILE, plan.get_definition_name()));
    let mutations = catalog.mutations.iter().map(|plan| (plan.id, MUTATIONS_FILE, &*plan.name));
    let find_verdict = |(id, file, name): (DefinitionId, &str, &str)| {
        let error = compiler.diagnostics.iter().find(|item| {
            item.severity == Severity::Error
                && item.file.as_os_str() == file
                && item.definition.as_deref() == Some(name)
        });
        let Some(error) = error else { return Some((id, None)) };
        let reason = format!("{} (to correct it: {})", error.message, error.fix);
        compiler.access_refusals.contains(error).then_some((id, Some(reason)))
    };
    Ok(queries.chain(mutations).filter_map(find_verdict).collect())
}
