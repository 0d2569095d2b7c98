//! Rewriting of expressions.

use crate::{Collation, Expr, Function, Type};

/// Calls `rewrite` on each literal, parameter, column and subquery of `expr`.
pub fn rewrite_leaves(expr: &mut Expr, rewrite: &mut impl FnMut(&mut Expr)) {
    match expr {
        Expr::Literal(..) | Expr::Parameter(_) | Expr::Column(_) | Expr::Exists(_) => rewrite(expr),
        _ => expr
            .list_operands_mut()
            .into_iter()
            .for_each(|operand| rewrite_leaves(operand, rewrite)),
    }
}

impl Expr {
    pub fn list_operands_mut(&mut self) -> Vec<&mut Expr> {
        match self {
            Expr::Literal(..) | Expr::Parameter(_) | Expr::Column(_) | Expr::Exists(_) => {
                Vec::new()
            }
            Expr::Not(operand) | Expr::IsNull(operand) | Expr::Cast { operand, .. } => {
                vec![operand]
            }
            Expr::And(operands) | Expr::Or(operands) | Expr::Call { arguments: operands, .. } => {
                operands.iter_mut().collect()
            }
            Expr::Compare { left, right, .. } | Expr::CompareArray { left, array: right, .. } => {
                vec![left, right]
            }
            Expr::Sql(call) => call.arguments.iter_mut().collect(),
            Expr::Case { branches, otherwise } => {
                let branches =
                    branches.iter_mut().flat_map(|(condition, result)| [condition, result]);
                branches.chain([&mut **otherwise]).collect()
            }
        }
    }

    /// This value, or NULL if it fails. It is a CASE without branches, so that earlier releases can
    /// read the catalog. They raise the error.
    pub fn replace_error_with_null(self) -> Self {
        Expr::Case { branches: Vec::new(), otherwise: self.into() }
    }

    /// Whether it is a result of [`Self::replace_error_with_null`].
    pub fn catches_errors(&self) -> bool {
        matches!(self, Expr::Case { branches, .. } if branches.is_empty())
    }

    /// A condition that raises the error that [`Self::replace_error_with_null`] has deferred. It is a
    /// division without operands, which fails in earlier releases too.
    pub fn create_failure() -> Self {
        let (function, arguments) = (Function::Divide, Vec::new());
        Expr::Call { function, arguments, result_type: Type::Bool, collation: Collation::C }
    }
}
