//! The type of a qualified expression, for the rewrites that depend on it.

use muster_plan::Type;

use super::flattening::substitute_columns;
use crate::binder::{Binder, Mode};
use crate::schema::Schema;
use crate::syntax::{FromItem, Node, NodeKind};

/// Returns `None` unless `node` is a typed value of one row of `from`, or a subquery of such a value.
pub(super) fn infer_type(schema: &Schema, from: &[FromItem], node: &Node) -> Option<Type> {
    if let NodeKind::ScalarSubquery(select) = &node.kind {
        return infer_type(schema, &[from, &select.from].concat(), select.list_values().first()?);
    }
    let aliases = node.list_aliases();
    let find_item = |alias: &String| from.iter().find(|item| item.get_alias() == alias);
    let items = Vec::from_iter(aliases.iter().filter_map(find_item));
    if let Some(item) = items.iter().find(|item| item.subquery.is_some()) {
        return item.get_branches().iter().find_map(|branch| {
            let node = substitute_columns(node, item.get_alias(), branch);
            infer_type(schema, &[from, &branch.from].concat(), &node)
        });
    }
    let mut parameter_count = 0;
    node.clone().visit_mut(&mut |item| {
        if let NodeKind::Parameter(index) = item.kind {
            parameter_count = parameter_count.max(index + 1);
        }
    });
    let mut binder = Binder::new(schema, Mode::Query, None, vec![None; parameter_count]);
    let tables =
        items.iter().map(|item| FromItem::new(item.line, item.name.clone(), item.alias.clone()));
    binder.open_block(&Vec::from_iter(tables), None).ok()?;
    binder.bind(node).ok()?.value_type
}
