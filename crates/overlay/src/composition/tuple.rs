//! One row between the steps of a composed query.

use muster_plan::{
    EvaluationError, Expr, OrderExpr, RowScope, SortKey, Value, encode_equality_key,
    encode_sort_key,
};

use crate::Row;
use crate::prediction::evaluate_field;
use crate::tables::is_unknown;

#[derive(Clone, Default, PartialEq)]
pub(super) struct Tuple {
    pub values: Vec<Value>,
    /// In ascending order.
    pub predicted_columns: Vec<usize>,
    /// The columns whose values rest on a default, in ascending order.
    pub default_columns: Vec<usize>,
    /// Unique among the tuples of one step.
    pub key: Vec<u8>,
    pub sort_key: Vec<u8>,
    /// The encoded columns of the block's `outer_key`.
    pub outer_key: Vec<u8>,
    pub is_pending: bool,
    /// A predicted or unknown value has decided its presence or its position.
    pub is_uncertain: bool,
    /// See [`super::Composition::ignores_errors`].
    pub ignores_errors: bool,
    /// A write has admitted or relinked it, and another part awaits confirmation, so it may have
    /// partners that the device lacks.
    pub may_lack_partners: bool,
    /// It is joined to such a tuple, so its group may lack members.
    pub may_lack_siblings: bool,
    /// It is a member that a write removes or replaces. It only marks its group as pending.
    pub is_former: bool,
}

#[derive(Clone, PartialEq)]
pub(super) struct Cell {
    pub value: Value,
    pub is_predicted: bool,
    pub has_default: bool,
}

impl Cell {
    pub fn is_uncertain(&self) -> bool {
        self.is_predicted || is_unknown(&self.value)
    }
}

impl From<Value> for Cell {
    fn from(value: Value) -> Self {
        Self { value, is_predicted: false, has_default: false }
    }
}

impl Tuple {
    /// The first `column_count` values of `row`, and then its rank under each of `rank_keys`.
    pub fn from_row(row: &Row, column_count: usize, rank_keys: &[SortKey]) -> Self {
        let fields = row.read_fields();
        let mut values = Vec::with_capacity(column_count + rank_keys.len());
        values.extend_from_slice(&fields[..column_count]);
        let mut tuple = Self {
            values,
            predicted_columns: row
                .get_predicted_columns()
                .filter(|&own| own < column_count)
                .collect(),
            default_columns: row
                .get_default_fields()
                .iter()
                .copied()
                .filter(|&own| own < column_count)
                .collect(),
            key: row.get_key().to_vec(),
            sort_key: row.get_sort_key().to_vec(),
            is_pending: row.has_pending_writes(),
            ..Self::default()
        };
        let mut rank = Vec::new();
        for key in rank_keys {
            rank.clear();
            let value = match (
                &fields[key.index],
                encode_sort_key(std::slice::from_ref(key), &fields, &mut rank),
            ) {
                (Value::Null, _) => Value::Null,
                (Value::Unknown, _) | (_, Err(_)) => Value::Unknown,
                _ => Value::Bytes(rank.as_slice().into()),
            };
            tuple.push_cell(Cell { is_predicted: row.is_predicted(key.index), ..value.into() });
        }
        tuple
    }

    pub fn push_cell(&mut self, cell: Cell) {
        self.predicted_columns.extend(cell.is_predicted.then_some(self.values.len()));
        self.default_columns.extend(cell.has_default.then_some(self.values.len()));
        self.values.push(cell.value);
    }

    /// Unique bytes that sort as the tuples do.
    pub fn encode_position(&self) -> Vec<u8> {
        [&self.sort_key[..], &self.key].concat()
    }

    /// Replaces the values with those of `columns`.
    pub fn select_columns(
        self,
        columns: &[Expr],
        parameters: &[Value],
    ) -> Result<Self, EvaluationError> {
        let mut row = Self::default();
        for expr in columns {
            row.push_cell(self.evaluate(expr, parameters)?);
        }
        Ok(Self {
            values: row.values,
            predicted_columns: row.predicted_columns,
            default_columns: row.default_columns,
            ..self
        })
    }

    /// An error is one that PostgreSQL raises too. With a pending write the value is unknown instead.
    pub fn evaluate(&self, expr: &Expr, parameters: &[Value]) -> Result<Cell, EvaluationError> {
        let scope = RowScope { row: &self.values, parameters };
        if !self.is_pending && !self.ignores_errors {
            return expr.evaluate(&scope).map(Cell::from);
        }
        let (value, is_predicted) =
            evaluate_field(expr, &scope, &|own| self.predicted_columns.contains(&own.column));
        Ok(Cell { value, is_predicted, has_default: self.reads_default(expr) })
    }

    pub fn reads_default(&self, expr: &Expr) -> bool {
        !self.default_columns.is_empty() && expr.contains(|own| matches!(own, Expr::Column(own) if self.default_columns.contains(&own.column)))
    }

    /// Whether `condition` is true with the partners that the device has.
    pub fn test_known_partners(&self, condition: &Expr, parameters: &[Value]) -> bool {
        let replace_unknown =
            |value: &Value| if is_unknown(value) { Value::Null } else { value.clone() };
        let row = Vec::from_iter(self.values.iter().map(replace_unknown));
        condition.evaluate(&RowScope { row: &row, parameters }) == Ok(Value::Bool(true))
    }

    /// Equal for two tuples exactly if their `columns` are not distinct.
    pub fn encode_columns(&self, columns: &[usize]) -> Vec<u8> {
        let mut key = Vec::new();
        columns.iter().for_each(|&column| encode_equality_key(&self.values[column], &mut key));
        key
    }

    /// Returns `outer_key` followed by the key of `exprs`, and whether one of their values is predicted or unknown.
    pub fn encode_key(
        &self,
        exprs: &[Expr],
        parameters: &[Value],
    ) -> Result<(Vec<u8>, bool), EvaluationError> {
        let (mut key, mut is_uncertain) = (self.outer_key.clone(), false);
        for expr in exprs {
            let cell = self.evaluate(expr, parameters)?;
            is_uncertain |= cell.is_uncertain();
            encode_equality_key(&cell.value, &mut key);
        }
        Ok((key, is_uncertain))
    }

    /// Like [`Self::encode_order`], for an order on which a value depends.
    pub fn encode_value_order(
        &self,
        order: &[OrderExpr],
        parameters: &[Value],
    ) -> Result<(Vec<u8>, bool), EvaluationError> {
        let (sort_key, is_uncertain) = self.encode_order(order, parameters)?;
        Ok((sort_key, is_uncertain || (self.is_pending && order.iter().any(|own| own.is_collated))))
    }

    /// Returns the sort key of `order`, and whether one of its values is predicted or unknown.
    pub fn encode_order(
        &self,
        order: &[OrderExpr],
        parameters: &[Value],
    ) -> Result<(Vec<u8>, bool), EvaluationError> {
        let (mut sort_key, mut is_uncertain) = (Vec::new(), false);
        for OrderExpr { expr, key, .. } in order {
            let cell = self.evaluate(expr, parameters)?;
            is_uncertain |= cell.is_uncertain();
            let value = if is_unknown(&cell.value) { Value::Unknown } else { cell.value };
            encode_sort_key(std::slice::from_ref(key), &[value], &mut sort_key)?;
        }
        Ok((sort_key, is_uncertain))
    }
}
