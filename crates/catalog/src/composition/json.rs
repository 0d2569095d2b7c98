//! The order and the separators of the elements of a JSON aggregate.

use std::collections::BTreeMap;

use muster_plan::Type;

use super::types::infer_type;
use crate::binder::{Binder, CollationUse, Derivation, JSON_ROW, Mode, NULL_ON_ERROR};
use crate::schema::Schema;
use crate::syntax::{Aggregate, FromItem, Node, NodeKind, OrderItem};

/// Adds to `aggregate`, which reads `from`, the order or the separator that PostgreSQL implies.
pub(super) fn complete_aggregate(schema: &Schema, from: &[FromItem], aggregate: &mut Aggregate) {
    let argument = aggregate.arguments[0].clone();
    let find_type = |node: &Node| infer_type(schema, from, node);
    if aggregate.name == "json_agg"
        && (is_row(&argument) || matches!(find_type(&argument), Some(Type::Array(_))))
    {
        let kind = NodeKind::String(", \n ".into());
        aggregate.arguments.push(Node { kind, line: argument.line });
    }
    if aggregate.is_order_implied {
        let is_sortable = |item: &&OrderItem| {
            find_type(&item.node).is_some_and(|candidate| candidate != Type::Jsonb)
        };
        aggregate.order_by = aggregate.order_by.iter().take_while(is_sortable).cloned().collect();
    } else if aggregate.name == "jsonb_agg"
        && aggregate.is_distinct
        && aggregate.order_by.is_empty()
        && !has_bytewise_order(schema)
        && let Some(members) = list_members(&argument)
    {
        // A device orders documents by itself, but compares their strings by bytes.
        let keys =
            members.into_iter().map_while(|member| create_sort_key(member, &find_type(member)?));
        let items = keys.map(|node| OrderItem { node, is_descending: false, nulls_first: true });
        (aggregate.order_by, aggregate.is_order_implied) = (items.collect(), true);
    }
}

fn is_row(node: &Node) -> bool {
    match &node.kind {
        NodeKind::Call(name, operands) if name == NULL_ON_ERROR => is_row(&operands[0]),
        NodeKind::Call(name, _) => name == JSON_ROW,
        NodeKind::Case { otherwise, .. } => otherwise.as_deref().is_some_and(is_row),
        _ => false,
    }
}

/// Whether the database's collation, by which PostgreSQL compares the strings in `jsonb`, is `"C"`.
fn has_bytewise_order(schema: &Schema) -> bool {
    let binder = Binder::new(schema, Mode::Query, None, Vec::new());
    let collation = binder.resolve_collation(&Derivation::Default, CollationUse::Order, 0);
    collation.is_ok_and(|collation| collation.is_exact())
}

/// If `node` builds an object with constant keys, its variable members in the order in which
/// PostgreSQL compares them.
fn list_members(node: &Node) -> Option<Vec<&Node>> {
    let NodeKind::Call(name, arguments) = &node.kind else { return None };
    let members = arguments.as_chunks().0.iter().map(|[key, value]| match &key.kind {
        NodeKind::String(key) => Some(((key.len(), key), value)),
        _ => None,
    });
    let members: BTreeMap<_, _> = members.collect::<Option<_>>()?;
    let values =
        members.into_values().flat_map(|member| list_members(member).unwrap_or(vec![member]));
    (name == "jsonb_build_object")
        .then(|| values.filter(|value| !value.list_aliases().is_empty()).collect())
}

/// A value that sorts as the `jsonb` of `member` does. Returns `None` unless that is a scalar.
fn create_sort_key(member: &Node, value_type: &Type) -> Option<Node> {
    let create_node = |kind| Node { kind, line: member.line };
    let text = match value_type {
        Type::Json | Type::Jsonb | Type::Array(_) => return None,
        _ if value_type.is_opaque() => return None,
        _ if value_type.is_number() || *value_type == Type::Bool => return Some(member.clone()),
        Type::Text(_) => member.clone(),
        _ => {
            let document = create_node(NodeKind::Call("to_jsonb".into(), vec![member.clone()]));
            let index = create_node(NodeKind::Number("0".into()));
            create_node(NodeKind::Call("->>".into(), vec![document, index]))
        }
    };
    Some(create_node(NodeKind::Collate(text.into(), vec!["pg_catalog".into(), "default".into()])))
}
