//! Rewrites query plans for harmless changes of the schema: other enum labels, wider numbers and a
//! foreign key that no longer holds. A rewritten plan has an id of its own, as after a deployment.

use std::collections::BTreeSet;
use std::sync::Arc;

use foldhash::HashMap;
use muster_catalog::ExecutableQuery;
use muster_plan::{
    Catalog, ColumnRef, ComposedQuery, DefinitionId, Expr, GroupValue, Name, Output, QualifiedName,
    QueryPlan, SortKey, Type,
};
use serde::Serialize;
use xxhash_rust::xxh3::xxh3_64;

use super::composed::{Widening, Widenings, widen_query};
use super::earlier_plans::Problems;
use super::retyping::{Retyper, TypeChange};
use crate::schema::TableFacts;

/// By source and column.
type ColumnChanges = Vec<Vec<Option<TypeChange>>>;

/// The columns of a plan whose change of type outdates a derived or composed query, although the
/// plan only passes their values on. The plan is then adapted too, so that a device gets no new row
/// before it has the other query's new plan.
pub(super) type DeviceColumns = BTreeSet<ColumnRef>;

#[derive(Default)]
struct Adaptation {
    /// `None` if the plan is correct as it is.
    plan: Option<QueryPlan>,
    /// By field, for the plan's derived queries.
    field_changes: HashMap<Name, TypeChange>,
}

/// Returns `None` if every plan of `catalog` is correct as it is. Its queries keep their order.
pub(super) fn adapt_catalog<'a>(
    catalog: &Catalog,
    problems: &Problems,
    enum_types: &[Type],
    device_columns: &HashMap<DefinitionId, DeviceColumns>,
    executables: &HashMap<DefinitionId, ExecutableQuery>,
    get_facts: impl Fn(&QualifiedName) -> Option<&'a TableFacts>,
) -> Option<Catalog> {
    let mut parents = HashMap::<DefinitionId, Adaptation>::default();
    for plan in catalog.queries.iter().filter(|plan| plan.parent.is_none()) {
        let mut adaptation =
            adapt_query(plan, enum_types, device_columns.get(&plan.id), &get_facts);
        if let Some(renewal) = executables.get(&plan.id).and_then(|item| item.renewal.as_ref()) {
            adaptation.plan = Some(assign_id(renewal.plan.clone()));
        }
        // A right query of another catalog can have the same plan, so it fails under an id of its own.
        if let Some(problem) = problems.get(plan.get_definition_name()) {
            let adapted = adaptation.plan.get_or_insert_with(|| QueryPlan::clone(plan));
            adapted.id = compute_id(&(adapted.id, problem));
        }
        parents.insert(plan.id, adaptation);
    }
    let adapt = |plan: &Arc<QueryPlan>| {
        let parent = &parents[&plan.parent.unwrap_or(plan.id)];
        let adapted = match plan.parent {
            Some(_) => adapt_derived_query(plan, enum_types, parent),
            None => parent.plan.clone(),
        };
        adapted.map_or_else(|| plan.clone(), Arc::new)
    };
    let queries: Vec<_> = catalog.queries.iter().map(adapt).collect();
    let composed_queries = Vec::from_iter(catalog.composed_queries.iter().map(|query| {
        Arc::new(adapt_composed_query(query, |name| {
            let plan = catalog.find_query(name).expect("a part is in its catalog");
            (plan, &parents[&plan.id])
        }))
    }));
    let ids = Vec::from_iter(queries.iter().map(|plan| plan.id));
    let has_other_plan = catalog.queries.iter().zip(&ids).any(|(plan, id)| plan.id != *id);
    let id = match composed_queries == catalog.composed_queries {
        true => has_other_plan.then(|| compute_id(&(catalog.id, &ids)))?,
        false => compute_id(&(catalog.id, &ids, &composed_queries)),
    };
    Some(Catalog {
        id,
        adapted_from: Some(catalog.id),
        queries,
        composed_queries,
        ..catalog.clone()
    })
}

/// `find_part` returns the deployed plan with a name, and its adaptation.
fn adapt_composed_query<'a>(
    query: &ComposedQuery,
    find_part: impl Fn(&str) -> (&'a Arc<QueryPlan>, &'a Adaptation),
) -> ComposedQuery {
    let mut query = query.clone();
    let adapt_part = |part: &mut muster_plan::Part| -> Widenings {
        let (deployed, adaptation) = find_part(&part.queries[0].0);
        part.columns = adaptation.plan.as_ref().unwrap_or(deployed).get_output_columns();
        let changes = part.columns.iter().map(|(name, _)| adaptation.field_changes.get(name));
        let widenings = changes.map(|change| {
            change
                .filter(|change| !change.is_enum())
                .map(|change| Widening::new(&change.old, &change.new))
        });
        widenings.chain(part.ranked_columns.iter().map(|_| None)).collect()
    };
    let widenings = Vec::from_iter(query.parts.iter_mut().map(adapt_part));
    widen_query(&mut query, &widenings);
    query
}

/// Whether `plan` must be adapted to the facts of its table `name`.
pub(super) fn is_outdated(
    plan: &QueryPlan,
    device_columns: Option<&DeviceColumns>,
    name: &QualifiedName,
    facts: &TableFacts,
) -> bool {
    adapt_query(plan, &[], device_columns, |other| (other == name).then_some(facts)).plan.is_some()
}

pub(super) fn list_device_columns(catalog: &Catalog, plan: &QueryPlan) -> DeviceColumns {
    let derived =
        Vec::from_iter(catalog.queries.iter().filter(|query| query.parent == Some(plan.id)));
    let mut columns = DeviceColumns::new();
    for field in &plan.fields {
        let Some(change) = TypeChange::create_example(&field.value_type) else { continue };
        let is_composed = plan.is_part() && !change.is_enum();
        let field_changes = HashMap::from_iter([(field.name.clone(), change)]);
        let parent = Adaptation { plan: None, field_changes };
        if is_composed
            || derived.iter().any(|item| adapt_derived_query(item, &[], &parent).is_some())
        {
            super::collations::add_columns(&field.expr, &mut columns);
        }
    }
    columns
}

fn adapt_query<'a>(
    plan: &QueryPlan,
    enum_types: &[Type],
    device_columns: Option<&DeviceColumns>,
    get_facts: impl Fn(&QualifiedName) -> Option<&'a TableFacts>,
) -> Adaptation {
    let changes = list_column_changes(plan, |table, column| {
        let actual = get_facts(table)?.columns.get(&column.name)?.type_description.to_type();
        TypeChange::find(&column.value_type, &actual)
    });
    let broken_links = Vec::from_iter((0..plan.sources.len()).filter(|&index| {
        let Some(link) = plan.sources[index].link.as_ref() else { return false };
        link.has_foreign_key
            && get_facts(&plan.sources[link.parent].table.name)
                .is_some_and(|facts| !guarantees_partner(plan, index, facts))
    }));
    let is_changed_cast = |expr: &Expr| TypeChange::find_for_cast(expr, enum_types).is_some();
    if broken_links.is_empty()
        && changes.iter().flatten().all(Option::is_none)
        && !plan.iter_expressions().any(|expr| expr.contains(is_changed_cast))
    {
        return Adaptation::default();
    }
    let mut adapted = plan.clone();
    for &index in &broken_links {
        adapted.sources[index].link.iter_mut().for_each(|link| link.has_foreign_key = false);
    }
    let (has_effect, field_changes) = retype_plan(&mut adapted, &changes, enum_types);
    let has_device_effect = device_columns
        .into_iter()
        .flatten()
        .any(|column| changes[column.source][column.column].is_some());
    let plan =
        (has_effect || has_device_effect || !broken_links.is_empty()).then(|| assign_id(adapted));
    Adaptation { plan, field_changes }
}

fn adapt_derived_query(
    plan: &QueryPlan,
    enum_types: &[Type],
    parent: &Adaptation,
) -> Option<QueryPlan> {
    let changes =
        list_column_changes(plan, |_, column| parent.field_changes.get(&column.name).cloned());
    let mut adapted = plan.clone();
    let (has_effect, _) = retype_plan(&mut adapted, &changes, enum_types);
    if let Some(parent) = &parent.plan {
        adapted.parent = Some(parent.id);
        // A derived query's parameters begin with those of its parent.
        adapted.parameters[..parent.parameters.len()].clone_from_slice(&parent.parameters);
    }
    (has_effect || parent.plan.is_some()).then(|| assign_id(adapted))
}

fn list_column_changes(
    plan: &QueryPlan,
    find_change: impl Fn(&QualifiedName, &muster_plan::Column) -> Option<TypeChange>,
) -> ColumnChanges {
    let tables = plan.sources.iter().map(|source| &source.table);
    tables
        .map(|table| table.columns.iter().map(|column| find_change(&table.name, column)).collect())
        .collect()
}

/// Whether the parent's table, which has `facts`, still has the foreign key and the NOT NULL
/// constraints from which a device concludes that a row of source `index` exists.
fn guarantees_partner(plan: &QueryPlan, index: usize, facts: &TableFacts) -> bool {
    let source = &plan.sources[index];
    let Some(link) = &source.link else { return true };
    let parent_columns = &plan.sources[link.parent].table.columns;
    let pairs = Vec::from_iter(link.columns.iter().map(|&(parent, item)| {
        (parent_columns[parent].name.clone(), source.table.columns[item].name.clone())
    }));
    let has_key = facts.foreign_keys.iter().any(|key| {
        key.referenced_table == source.table.name
            && key.columns.len() == pairs.len()
            && key.columns.iter().all(|pair| pairs.contains(pair))
    });
    let mut columns = link.columns.iter().map(|pair| &parent_columns[pair.0]);
    has_key
        && columns.all(|column| {
            column.is_nullable
                || facts.columns.get(&column.name).is_some_and(|column| !column.is_nullable)
        })
}

/// Returns whether the plan's behavior has changed, and the changes of its fields.
fn retype_plan(
    plan: &mut QueryPlan,
    changes: &ColumnChanges,
    enum_types: &[Type],
) -> (bool, HashMap<Name, TypeChange>) {
    let has_effect = changes.iter().flatten().flatten().any(|change| !change.is_transparent());
    let mut retyper = Retyper {
        column_changes: changes,
        enum_types,
        parameters: &mut plan.parameters,
        has_effect,
    };
    for (source, changes) in plan.sources.iter_mut().zip(changes) {
        for (column, change) in source.table.columns.iter_mut().zip(changes) {
            change.iter().for_each(|change| _ = change.apply(&mut column.value_type));
        }
        for conjunct in source.filter.iter_mut().chain(&mut source.residual) {
            retyper.retype(conjunct);
        }
    }
    let mut field_changes = HashMap::default();
    for (index, field) in plan.fields.iter_mut().enumerate() {
        let Some(change) = retyper.retype(&mut field.expr) else { continue };
        // An installed application would get a wider integer as another type of its language.
        if !change.new.is_integer() {
            change.apply(&mut field.value_type);
            let mut keys: Vec<&mut SortKey> =
                plan.order.iter_mut().filter(|key| key.index == index).collect();
            if let Output::Groups { columns, order, .. } = &mut plan.output {
                let is_own =
                    |key: &&mut SortKey| columns[key.index].value == GroupValue::Field(index);
                keys.extend(order.iter_mut().filter(is_own));
            }
            keys.into_iter()
                .for_each(|key| retyper.has_effect |= change.apply(&mut key.value_type));
        }
        field_changes.insert(field.name.clone(), change);
    }
    (retyper.has_effect, field_changes)
}

fn assign_id(plan: QueryPlan) -> QueryPlan {
    QueryPlan { id: compute_id(&plan), ..plan }
}

/// Every node computes the same id.
fn compute_id(content: &impl Serialize) -> DefinitionId {
    let json = serde_json::to_vec(content).expect("a plan has no map and no fallible serializer");
    DefinitionId(xxh3_64(&json).to_be_bytes())
}
