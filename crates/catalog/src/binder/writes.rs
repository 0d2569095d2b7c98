//! Binds what only mutations have: conflict clauses, and calls of the application's functions.

use muster_plan::{ColumnRef, CompareOperator, Expr, Type, Value};

use super::subquery::Polarity;
use super::{Binder, Namespace, Typed};
use crate::diagnostic::Result;
use crate::expr_tree::{push_conjuncts, rewrite_leaves};
use crate::syntax::{FromItem, Node, NodeKind};

impl Binder<'_> {
    /// Gives each untyped parameter among the `arguments` of a call the type that all routines of that
    /// name have for it.
    pub(super) fn infer_argument_types(&mut self, name: &str, arguments: &[Node]) {
        let schema = self.schema;
        let routines = schema.iter_routines(name);
        let routines =
            Vec::from_iter(routines.filter(|routine| routine.arguments.len() >= arguments.len()));
        for (position, argument) in arguments.iter().enumerate() {
            let (argument_name, value) = match &argument.kind {
                NodeKind::NamedArgument(item, value) => (Some(item), &value.kind),
                value => (None, value),
            };
            let mut types = routines.iter().filter_map(|routine| match argument_name {
                Some(name) => routine.arguments.iter().find(|(candidate, _)| candidate == name),
                None => routine.arguments.get(position),
            });
            if let (NodeKind::Parameter(index), Some((_, first))) = (value, types.next())
                && types.all(|(_, other)| other == first)
                && self.parameter_types[*index].is_none()
            {
                self.parameter_types[*index] = first.as_ref().map(Type::strip_modifier);
            }
        }
    }

    /// Makes only the target, relation 0, and `excluded` visible. Returns the relation of the latter.
    pub fn open_conflict_block(&mut self, target: &FromItem) -> Result<usize> {
        let excluded =
            self.add_relation(&FromItem { alias: Some("excluded".into()), ..target.clone() })?;
        self.namespaces = vec![Namespace {
            relations: vec![0, excluded],
            columns: self.list_columns(0),
            ..Namespace::default()
        }];
        Ok(excluded)
    }

    /// The conjuncts of `condition`.
    pub fn bind_conjuncts(&mut self, condition: Option<&Node>) -> Result<Vec<Expr>> {
        let mut conjuncts = Vec::new();
        if let Some(condition) = condition {
            push_conjuncts(self.bind_condition(condition, Polarity::Positive)?, &mut conjuncts);
        }
        Ok(conjuncts)
    }

    /// The condition that the target and `excluded` have equal values in `column`.
    pub fn equate_with_excluded(&mut self, excluded: usize, column: usize) -> Expr {
        let bind = |source| self.bind_column(ColumnRef { source, column }, 1).ok();
        let sides: Option<(Typed, Typed)> = bind(0).zip(bind(excluded));
        let equality =
            sides.and_then(|(left, right)| self.compare(CompareOperator::Equal, left, right).ok());
        equality.unwrap_or(Expr::Literal(Value::Unknown, Type::Bool))
    }
}

/// Replaces each column of the relation `excluded` in `expr` with its element of `values`.
pub(crate) fn replace_excluded(expr: &mut Expr, excluded: usize, values: &[(usize, Expr)]) {
    rewrite_leaves(expr, &mut |leaf| {
        if let Expr::Column(ColumnRef { source, column }) = *leaf
            && source == excluded
        {
            let value = values.iter().find(|(candidate, _)| *candidate == column);
            *leaf = value.map_or_else(|| Typed::create_unknown(1).expr, |(_, value)| value.clone());
        }
    });
}
