//! The plans of the queries that a device computes from the memberships of other queries.

use std::sync::Arc;

use muster_plan::{
    Catalog, ColumnRef, ComposedQuery, Expr, Name, Output, Part, QueryPlan, Value, parse_arguments,
    rewrite_leaves,
};
use serde::{Deserialize, Serialize};
use xxhash_rust::xxh3::xxh3_64;

use crate::{Error, JsonObject};

/// One version of a derived or composed query, with the plans of the queries that it reads.
#[derive(Serialize, Deserialize)]
pub(crate) enum Definition {
    Derived { plan: Arc<QueryPlan>, parent: Arc<QueryPlan> },
    Composed { plan: Arc<ComposedQuery>, parts: Vec<Arc<QueryPlan>> },
}

/// A query whose membership a definition reads, with its arguments.
pub(crate) type Input = (Arc<QueryPlan>, JsonObject);

/// Whether the rows that a parent has stored give the result of a derived query.
#[derive(Clone, Copy, PartialEq)]
pub(crate) enum Compatibility {
    Incompatible,
    /// They give its rows and their order, but some of its columns are unknown.
    Partial,
    Complete,
}

impl Definition {
    pub fn list_definitions(catalog: &Catalog) -> impl Iterator<Item = Self> {
        let derived = catalog.queries.iter().filter_map(|plan| {
            let id = plan.parent?;
            let parent =
                catalog.queries.iter().find(|query| query.id == id && query.parent.is_none())?;
            Some(Self::Derived { plan: plan.clone(), parent: parent.clone() })
        });
        derived.chain(catalog.composed_queries.iter().map(|plan| Self::Composed {
            plan: plan.clone(),
            parts: catalog.iter_parts(&plan.name).cloned().collect(),
        }))
    }

    pub fn get_name(&self) -> &Name {
        match self {
            Self::Derived { plan, .. } => &plan.name,
            Self::Composed { plan, .. } => &plan.name,
        }
    }

    /// Every plan that it reads with some arguments.
    pub fn get_input_plans(&self) -> &[Arc<QueryPlan>] {
        match self {
            Self::Derived { parent, .. } => std::slice::from_ref(parent),
            Self::Composed { parts, .. } => parts,
        }
    }

    /// Equal for equal definitions.
    pub fn compute_id(&self) -> i64 {
        let input_ids = Vec::from_iter(self.get_input_plans().iter().map(|plan| plan.id));
        let json = match self {
            Self::Derived { plan, .. } => serde_json::to_vec(&(plan.id, input_ids)),
            Self::Composed { plan, .. } => serde_json::to_vec(&(plan, input_ids)),
        };
        xxh3_64(&json.expect("a plan has only string keys")).cast_signed()
    }

    pub fn list_inputs(&self, arguments: &JsonObject) -> Result<Vec<Input>, Error> {
        match self {
            Self::Derived { parent, .. } => Ok(vec![create_input(parent, arguments)]),
            Self::Composed { plan, parts } => {
                let parameters = bind_composed_parameters(plan, arguments)?;
                let select_input = |(index, part): (usize, &Part)| {
                    let block = plan.get_parent_block();
                    let reader = block.find_reader(index).unwrap_or(block);
                    let range = (reader.get_row_range(&parameters))
                        .map_err(|error| Error::from_arguments(&plan.name, error))?;
                    let name = part.select_query(range.end);
                    let part = parts.iter().find(|part| part.name == *name);
                    let part = part.ok_or_else(|| Error::UnknownQuery(name.to_string()))?;
                    Ok(create_input(part, arguments))
                };
                plan.parts.iter().enumerate().map(select_input).collect()
            }
        }
    }
}

/// `plan` with those of `arguments` that it has a parameter for.
fn create_input(plan: &Arc<QueryPlan>, arguments: &JsonObject) -> Input {
    let mut arguments = arguments.clone();
    arguments.retain(|name, _| {
        plan.parameters.iter().any(|parameter| !parameter.is_claim && *parameter.name == **name)
    });
    (plan.clone(), arguments)
}

/// The values of the arguments and claims. A claim is NULL, because only the parts read claims.
pub(crate) fn bind_composed_parameters(
    plan: &ComposedQuery,
    arguments: &JsonObject,
) -> Result<Vec<Value>, Error> {
    let mut parameters = parse_arguments(&plan.parameters, arguments)
        .map_err(|error| Error::from_arguments(&plan.name, error))?;
    for (index, _) in plan.parameters.iter().enumerate().filter(|(_, item)| item.is_claim) {
        parameters.insert(index, Value::Null);
    }
    Ok(parameters)
}

/// Whether the rows of the plan `stored` are those of `part`, whose own plan is `expected`.
pub(crate) fn is_part_compatible(part: &Part, expected: &QueryPlan, stored: &QueryPlan) -> bool {
    let mut read_fields = (0..part.columns.len()).chain(part.ranked_columns.iter().copied());
    expected.id == stored.id
        || (expected.map_fields(stored))
            .is_some_and(|fields| read_fields.all(|index| fields[index] == Some(index)))
}

/// `parent` is the plan for which the derived query `plan` was compiled, and `stored` that of the rows.
pub(crate) fn compare_parents(
    plan: &QueryPlan,
    parent: &QueryPlan,
    stored: &QueryPlan,
) -> Compatibility {
    if parent.id == stored.id {
        return Compatibility::Complete;
    }
    let Some(fields) = parent.map_fields(stored) else { return Compatibility::Incompatible };
    let find_field = |owner: &QueryPlan, column: &ColumnRef| {
        let name = &plan.sources[0].table.columns[column.column].name;
        owner.fields.iter().position(|field| field.name == *name)
    };
    let is_missing = |column: &ColumnRef| find_field(stored, column).is_none();
    let is_different = |column: &ColumnRef| {
        find_field(stored, column) != find_field(parent, column).and_then(|index| fields[index])
    };
    let reads_column = |expr: &Expr, is_selected: &dyn Fn(&ColumnRef) -> bool| {
        expr.contains(|character| matches!(character, Expr::Column(column) if is_selected(column)))
    };
    let is_count = matches!(plan.output, Output::Groups { .. });
    let deciding_fields = (plan.fields.iter().enumerate())
        .filter(|(index, _)| is_count || plan.order.iter().any(|key| key.index == *index));
    let mut deciding_exprs =
        plan.sources[0].filter.iter().chain(deciding_fields.map(|(_, field)| &field.expr));
    let has_ranks = parent.list_ranked_values().into_iter().all(|mut value| {
        rewrite_leaves(&mut value.expr, &mut |leaf| {
            if let Expr::Column(ColumnRef { column, .. }) = leaf {
                *column = fields[*column].unwrap_or(usize::MAX);
            }
        });
        stored.list_ranked_values().contains(&value)
    });
    if deciding_exprs.any(|expr| reads_column(expr, &is_missing))
        || plan.iter_expressions().any(|expr| reads_column(expr, &is_different))
        || !has_ranks && !plan.list_parent_orders().is_empty()
    {
        Compatibility::Incompatible
    } else if plan.fields.iter().any(|field| reads_column(&field.expr, &is_missing)) {
        Compatibility::Partial
    } else {
        Compatibility::Complete
    }
}
