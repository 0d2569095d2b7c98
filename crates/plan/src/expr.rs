//! Typed scalar expressions. The compiler has made every implicit cast explicit.

use serde::{Deserialize, Serialize};

use crate::{Collation, EvaluationError, Function, SqlCall, Type, Value};

/// A column of one source of a plan.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct ColumnRef {
    pub source: usize,
    /// Index into that source's [`crate::Table::columns`].
    pub column: usize,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum Expr {
    /// `Value::Unknown` stands for a mutation's expression that only the server can evaluate.
    Literal(Value, Type),
    /// Index into the plan's parameters.
    Parameter(usize),
    Column(ColumnRef),
    /// Whether the subquery source with this index has a witness. `IN (SELECT ...)` compiles to it.
    Exists(usize),
    Not(Box<Expr>),
    And(Vec<Expr>),
    Or(Vec<Expr>),
    IsNull(Box<Expr>),
    Compare {
        comparison: Comparison,
        left: Box<Expr>,
        right: Box<Expr>,
    },
    /// `left op ANY (array)` or `left op ALL (array)`. `IN (list)` compiles to it.
    CompareArray {
        comparison: Comparison,
        is_all: bool,
        left: Box<Expr>,
        array: Box<Expr>,
    },
    Cast {
        operand: Box<Expr>,
        from: Type,
        to: Type,
    },
    Case {
        branches: Vec<(Expr, Expr)>,
        otherwise: Box<Expr>,
    },
    /// An operator or a pure function. `collation` is the collation of its text arguments.
    Call {
        function: Function,
        arguments: Vec<Expr>,
        result_type: Type,
        collation: Collation,
    },
    Sql(Box<SqlCall>),
}

/// How two operands of type `operand_type` are compared. Integers of any width compare directly.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Comparison {
    pub operator: CompareOperator,
    pub operand_type: Type,
    pub collation: Collation,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum CompareOperator {
    Equal,
    NotEqual,
    Less,
    LessOrEqual,
    Greater,
    GreaterOrEqual,
    IsDistinctFrom,
}

impl CompareOperator {
    pub fn is_ordering(self) -> bool {
        !matches!(self, Self::Equal | Self::NotEqual | Self::IsDistinctFrom)
    }
}

/// The values that an expression reads.
pub trait Scope {
    fn get_column(&self, column: ColumnRef) -> Value;
    fn get_parameter(&self, index: usize) -> Value;
    /// `Bool`, or `Unknown`, for [`Expr::Exists`].
    fn has_witness(&self, source: usize) -> Value;

    /// The value of an expression that [`Expr::is_delegated`]; `None` asks for a prediction.
    fn evaluate_delegated(&self, _expr: &Expr) -> Option<Result<Value, EvaluationError>> {
        None
    }
}

/// The scope of expressions that read one row. What it lacks is `Unknown`.
#[derive(Clone, Copy, Debug)]
pub struct RowScope<'a> {
    pub row: &'a [Value],
    pub parameters: &'a [Value],
}

impl Scope for RowScope<'_> {
    #[inline]
    fn get_column(&self, column: ColumnRef) -> Value {
        self.row.get(column.column).cloned().unwrap_or(Value::Unknown)
    }

    #[inline]
    fn get_parameter(&self, index: usize) -> Value {
        self.parameters.get(index).cloned().unwrap_or(Value::Unknown)
    }

    fn has_witness(&self, _source: usize) -> Value {
        Value::Unknown
    }
}

impl Expr {
    /// Whether `predicate` holds for this expression or for one inside it.
    pub fn contains(&self, predicate: impl Fn(&Expr) -> bool) -> bool {
        let mut is_found = false;
        self.visit(&mut |expr| is_found |= predicate(expr));
        is_found
    }

    /// Whether it reads a column outside its subqueries.
    pub fn has_column(&self) -> bool {
        self.contains(|expr| matches!(expr, Expr::Column(_)))
    }

    /// The two sides of an exact `left = right`, in both orders. Any other expression has none.
    pub fn iter_equal_sides(&self) -> impl Iterator<Item = (&Expr, &Expr)> {
        let sides = match self {
            Expr::Compare { comparison, left, right } => {
                (comparison.operator == CompareOperator::Equal && !self.is_delegated())
                    .then_some([(&**left, &**right), (&**right, &**left)])
            }
            _ => None,
        };
        sides.into_iter().flatten()
    }

    /// The column and the value of an exact `column = expression of parameters`.
    pub fn find_parameter_equality(&self) -> Option<(ColumnRef, &Expr)> {
        let has_parameter =
            |value: &Expr| value.contains(|character| matches!(character, Expr::Parameter(_)));
        self.iter_equal_sides().find_map(|sides| match sides {
            (Expr::Column(column), value) if has_parameter(value) && !value.has_column() => {
                value.is_exact().then_some((*column, value))
            }
            _ => None,
        })
    }

    /// Calls `visitor` on this expression and then on every expression inside it.
    pub fn visit(&self, visitor: &mut impl FnMut(&Expr)) {
        visitor(self);
        match self {
            Expr::Literal(..) | Expr::Parameter(_) | Expr::Column(_) | Expr::Exists(_) => {}
            Expr::Not(operand) | Expr::IsNull(operand) | Expr::Cast { operand, .. } => {
                operand.visit(visitor);
            }
            Expr::And(operands) | Expr::Or(operands) | Expr::Call { arguments: operands, .. } => {
                operands.iter().for_each(|operand| operand.visit(visitor));
            }
            Expr::Compare { left, right, .. } | Expr::CompareArray { left, array: right, .. } => {
                left.visit(visitor);
                right.visit(visitor);
            }
            Expr::Sql(call) => call.arguments.iter().for_each(|operand| operand.visit(visitor)),
            Expr::Case { branches, otherwise } => {
                for (condition, result) in branches {
                    condition.visit(visitor);
                    result.visit(visitor);
                }
                otherwise.visit(visitor);
            }
        }
    }
}
