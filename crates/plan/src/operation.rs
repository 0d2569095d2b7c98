//! The operations that PostgreSQL evaluates, because the evaluator cannot equal it.
//!
//! Each is an immutable function of its operands, so its result needs no snapshot, and holds for
//! every row with those operands. A node *delegates* it; a device predicts it.

use std::sync::Arc;

use crate::{
    Collation, ColumnRef, EvaluationError, Expr, Function, QueryPlan, RowScope, SqlNames, TextRank,
    Type, Value,
};

/// What PostgreSQL computes for each of many rows of operands.
#[derive(Clone, Debug, PartialEq)]
pub enum Operation {
    /// The value of `expr`, whose parameters are the operands.
    /// With `catches_errors`, it is `Unknown` for a row on which it fails.
    Evaluate { expr: Expr, operand_types: Vec<Type>, result_type: Type, catches_errors: bool },
    /// The dense rank, from 1, of a row's only operand among the texts of all rows.
    Rank(Collation),
}

impl Expr {
    /// Whether PostgreSQL evaluates this expression's own operator or function.
    #[inline]
    pub fn is_delegated(&self) -> bool {
        matches!(self, Expr::Sql(call) if !call.is_exact)
            || self.get_collation().is_some_and(|collation| !collation.is_exact())
    }

    /// Whether the evaluator equals PostgreSQL on the whole expression. Otherwise it predicts.
    pub fn is_exact(&self) -> bool {
        !self.contains(Expr::is_delegated)
    }

    /// The opaque type of the value whose text form this is.
    pub fn find_printed_type(&self) -> Option<&Type> {
        let Expr::Sql(call) = self else { return None };
        call.argument_types.first().filter(|_| &*call.name == crate::SqlCall::OUTPUT)
    }

    /// The collation under which this expression's own operator or function runs.
    #[inline]
    pub fn get_collation(&self) -> Option<&Collation> {
        match self {
            Expr::Compare { comparison, .. } | Expr::CompareArray { comparison, .. } => {
                Some(&comparison.collation)
            }
            Expr::Call { collation, .. } => Some(collation),
            _ => None,
        }
    }

    /// The operation and the operands of an expression that is delegated.
    pub fn split_operation(&self) -> Option<(Operation, Vec<Expr>)> {
        let mut expr = self.is_delegated().then(|| self.clone())?;
        let create_array = |element: &Type| Type::Array(Arc::new(element.clone()));
        let (slots, result_type): (Vec<(&mut Expr, Type)>, Type) = match &mut expr {
            Expr::Compare { comparison, left, right } => (
                vec![
                    (left, comparison.operand_type.clone()),
                    (right, comparison.operand_type.clone()),
                ],
                Type::Bool,
            ),
            Expr::CompareArray { comparison, left, array, .. } => {
                let array_type = create_array(&comparison.operand_type);
                (vec![(left, comparison.operand_type.clone()), (array, array_type)], Type::Bool)
            }
            Expr::Call { function, arguments, result_type, .. } => {
                use Function::*;
                let types = (0..).map(|index| match (*function, index) {
                    (Greatest | Least | NullIf, _) => result_type.clone(),
                    (Contains | ContainedBy | Overlaps, _) | (ArrayRemove, 0) => {
                        create_array(&Type::Text(None))
                    }
                    _ => Type::Text(None),
                });
                (arguments.iter_mut().zip(types).collect(), result_type.clone())
            }
            Expr::Sql(call) => {
                let result_type = call.result_type.clone();
                (call.list_operands(), result_type)
            }
            _ => return None,
        };
        let replace_slot = |(index, (slot, value_type)): (usize, (&mut Expr, Type))| {
            (std::mem::replace(slot, Expr::Parameter(index)), value_type.strip_modifier())
        };
        let (operands, operand_types) = slots.into_iter().enumerate().map(replace_slot).unzip();
        let result_type = result_type.strip_modifier();
        Some((
            Operation::Evaluate { expr, operand_types, result_type, catches_errors: false },
            operands,
        ))
    }
}

/// Operand `n` is the column `u.an`, of type text.
struct OperandNames<'a>(&'a [Type]);

impl SqlNames for OperandNames<'_> {
    fn qualifies_built_ins(&self) -> bool {
        true
    }

    fn get_column_sql(&self, _column: ColumnRef) -> String {
        unreachable!("an operation reads only its operands")
    }

    fn get_parameter_sql(&self, index: usize) -> String {
        format!("CAST(u.a{index} AS {})", self.0[index].to_sql())
    }

    fn get_exists_sql(&self, _source: usize) -> String {
        unreachable!("an operation reads only its operands")
    }
}

impl Operation {
    pub fn get_operand_types(&self) -> &[Type] {
        match self {
            Operation::Evaluate { operand_types, .. } => operand_types,
            Operation::Rank(_) => const { &[Type::Text(None)] },
        }
    }

    pub fn get_result_type(&self) -> &Type {
        match self {
            Operation::Evaluate { result_type, .. } => result_type,
            Operation::Rank(_) => const { &Type::Int8 },
        }
    }

    /// If an operand is opaque, a statement that takes the operands of one row, and returns its result.
    /// An opaque operand is in PostgreSQL's binary format, and any other is text.
    pub fn to_row_sql(&self) -> Option<String> {
        let Operation::Evaluate { expr, operand_types, result_type, .. } = self else {
            return None;
        };
        let columns = operand_types.iter().enumerate().map(|(index, value_type)| {
            let value_type = if value_type.is_opaque() { value_type } else { &Type::Text(None) };
            format!("${}::{} AS a{index}", index + 1, value_type.to_sql())
        });
        operand_types.iter().any(Type::is_opaque).then(|| {
            format!(
                "SELECT CAST({} AS {}) FROM (SELECT {}) AS u",
                expr.to_sql(&OperandNames(operand_types)),
                result_type.to_sql(),
                Vec::from_iter(columns).join(", "),
            )
        })
    }

    /// A statement that takes one text array per operand, and returns each row's number, from 1,
    /// and its result.
    pub fn to_sql(&self) -> String {
        let types = self.get_operand_types();
        let result = match self {
            Operation::Evaluate { expr, .. } => expr.to_sql(&OperandNames(types)),
            Operation::Rank(collation) => {
                format!("dense_rank() OVER (ORDER BY u.a0 COLLATE {})", collation.to_sql())
            }
        };
        let names: String = (0..types.len()).map(|index| format!("a{index}, ")).collect();
        format!(
            "SELECT u.number, CAST({result} AS {}) \
             FROM {} WITH ORDINALITY AS u ({names}number)",
            self.get_result_type().to_sql(),
            crate::format_unnested_arrays(types.len()),
        )
    }

    /// The results that a device would predict, for a simulated database.
    pub fn predict_results(&self, rows: &[Vec<Value>]) -> Result<Vec<Value>, EvaluationError> {
        let collation = match self {
            Operation::Rank(collation) => collation,
            Operation::Evaluate { expr, .. } => {
                let evaluate =
                    |row: &Vec<Value>| expr.evaluate(&RowScope { row: &[], parameters: row });
                return rows.iter().map(evaluate).collect();
            }
        };
        let ranks = rows.iter().map(|row| match row.as_slice() {
            [Value::Text(text)] => Ok(TextRank::predict(collation, text)),
            _ => Err(EvaluationError::TypeMismatch),
        });
        let ranks: Vec<_> = ranks.collect::<Result<_, _>>()?;
        let mut sorted: Vec<_> = ranks.iter().collect();
        sorted.sort_unstable();
        sorted.dedup();
        let find_rank = |rank| Value::Int(sorted.partition_point(|&other| other <= rank) as i64);
        Ok(ranks.iter().map(find_rank).collect())
    }
}

impl QueryPlan {
    /// The plan's conjuncts and fields.
    pub fn iter_expressions(&self) -> impl Iterator<Item = &Expr> {
        let conjuncts =
            self.sources.iter().flat_map(|source| source.filter.iter().chain(&source.residual));
        conjuncts.chain(self.fields.iter().map(|field| &field.expr))
    }
}
