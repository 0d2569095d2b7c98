//! Which declarations on row-level security apply to each deployed query.

use std::sync::Arc;

use foldhash::HashMap;
use muster_catalog::PolicySchema;
use muster_plan::{Catalog, CompiledPolicies, DefinitionId, QualifiedName, QueryPlan};

/// Each table that a query may read with row-level security. `None` if its SQL replaces the policies.
pub(crate) type Declarations = HashMap<QualifiedName, Option<CompiledPolicies>>;

/// A query has the declarations of the newest catalog that contains it. If a later deployment kept
/// it, that deployment's declarations for the same name apply. After a deployment that retired a
/// version of that name, none does, because it took access away. `catalogs` is oldest first.
pub(super) fn list_declarations(
    catalogs: &[Arc<Catalog>],
    retired_ids: &[&[u8]],
) -> HashMap<DefinitionId, Declarations> {
    let mut declarations = HashMap::default();
    for (index, catalog) in catalogs.iter().enumerate() {
        for plan in catalog.queries.iter().filter(|plan| plan.parent.is_none()) {
            let name = plan.get_definition_name();
            let mut own = Declarations::default();
            for version in &catalogs[index..] {
                for part in version.iter_parts(name) {
                    own.extend(list_part_declarations(version, part));
                }
                if version.iter_parts(name).any(|part| retired_ids.contains(&&part.id.0[..])) {
                    break;
                }
            }
            add_privilege_requirements(plan, &mut own);
            declarations.insert(plan.id, own);
        }
    }
    declarations
}

/// A table that a query reads both with and without its policies has the compiled ones.
fn list_part_declarations(catalog: &Catalog, part: &QueryPlan) -> Declarations {
    let secured = catalog.secured_tables.iter().filter(|table| table.query == part.name);
    secured.rev().map(|secured| (secured.table.clone(), secured.compiled.clone())).collect()
}

/// Release 5416902 did not declare the tables that had no row-level security.
fn add_privilege_requirements(plan: &QueryPlan, declarations: &mut Declarations) {
    let Some(CompiledPolicies { role, .. }) = declarations.values().flatten().next().cloned()
    else {
        return;
    };
    let tables = plan.sources.iter().map(|source| &source.table.name);
    for table in tables.filter(|table| &*table.schema != "muster") {
        let fingerprint = PolicySchema::create_fingerprint(&[], table, &role);
        let compiled = CompiledPolicies { role: role.clone(), fingerprint, is_named: false };
        declarations.entry(table.clone()).or_insert(Some(compiled));
    }
}
