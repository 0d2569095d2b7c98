//! One row between the steps of a composed query.

use muster_plan::{
    EvaluationError, Expr, OrderExpr, RowScope, Value, encode_equality_key, encode_sort_key,
};

use super::uncertainty::Uncertainty;
use crate::prediction::evaluate_field;
use crate::tables::is_unknown;

#[derive(Clone, Default, PartialEq)]
pub(super) struct Tuple {
    pub values: Vec<Value>,
    /// In ascending order.
    pub predicted_columns: Vec<usize>,
    /// The columns whose values rest on a default, in ascending order.
    pub default_columns: Vec<usize>,
    /// The columns with [`Cell::is_new_key`].
    pub new_key_columns: Vec<usize>,
    /// For a former member, pairs of columns whose values no row has together: see [`crate::UndecidedRows::outdated_fields`].
    pub outdated_columns: Vec<[usize; 2]>,
    /// Unique among the tuples of one step.
    pub key: Vec<u8>,
    pub sort_key: Vec<u8>,
    /// The encoded columns of the block's `outer_key`.
    pub outer_key: Vec<u8>,
    pub is_pending: bool,
    /// See [`crate::Row::has_unknown_rank`].
    pub has_unknown_rank: bool,
    /// That of the values that have decided its presence or its position.
    pub uncertainty: Uncertainty,
    /// That of its presence alone.
    pub presence: Uncertainty,
    /// Nothing says that it passes a condition, or is within a limit. See [`super::visibility`].
    pub is_unproven: bool,
    /// One of its predicted values is a document without its unknown members.
    pub has_partial_document: bool,
    /// See [`super::Composition::ignores_errors`].
    pub ignores_errors: bool,
    /// Uncertain if a write has admitted or relinked it, and another part awaits confirmation, so that
    /// it may have partners that the device lacks. A row that a write has created rarely has any, so
    /// what depends on its partners is predicted. For another row that is unknown.
    pub partners: Uncertainty,
    /// That of `partners` in the tuple to which it is joined: its group may lack members.
    pub siblings: Uncertainty,
    pub role: Role,
    /// It is undecided because its part is incomplete, which the result reports.
    pub is_missing: bool,
}

/// Only a `Row` reaches the result. The others mark what is computed from several rows.
#[derive(Clone, Copy, Default, PartialEq)]
pub(super) enum Role {
    #[default]
    Row,
    /// A member that a write removes or replaces. Its group is pending.
    Former,
    /// Any number of rows with its known values, which a write may add, remove or change. The totals of
    /// their groups are unknown. With an empty `outer_key`, they can belong to any outer row.
    Undecided,
}

#[derive(Clone, PartialEq)]
pub(super) struct Cell {
    pub value: Value,
    pub is_predicted: bool,
    pub has_default: bool,
    /// It is the unknown primary key of an inserted row, which equals that of no other row.
    pub is_new_key: bool,
}

impl Cell {
    pub fn get_uncertainty(&self) -> Uncertainty {
        match self.is_predicted {
            _ if is_unknown(&self.value) => Uncertainty::Unknown,
            true => Uncertainty::Predicted,
            false => Uncertainty::Certain,
        }
    }

    /// That of the row's group or position by this value. A new key is predicted to sort last.
    pub fn get_key_uncertainty(&self) -> Uncertainty {
        if self.is_new_key { Uncertainty::Predicted } else { self.get_uncertainty() }
    }

    /// Makes the value at least as uncertain as `uncertainty`.
    pub fn add_uncertainty(&mut self, uncertainty: Uncertainty) {
        match uncertainty {
            Uncertainty::Certain => {}
            Uncertainty::Predicted => self.is_predicted = !is_unknown(&self.value),
            Uncertainty::Unknown => *self = Value::Unknown.into(),
        }
    }
}

impl From<Value> for Cell {
    fn from(value: Value) -> Self {
        Self { value, is_predicted: false, has_default: false, is_new_key: false }
    }
}

impl Tuple {
    pub fn is_row(&self) -> bool {
        self.role == Role::Row
    }

    /// Whether it stands for rows that the result may lack.
    pub fn is_undecided(&self) -> bool {
        self.role == Role::Undecided
    }

    /// The undecided tuple for any rows of its outer row. A step that selects among rows passes it on,
    /// because a doubt about one row can bring in any other.
    pub fn create_wildcard(&self) -> Self {
        Self {
            values: vec![Value::Unknown; self.values.len()],
            key: [&self.key[..], b"wildcard"].concat(),
            outer_key: self.outer_key.clone(),
            is_pending: true,
            role: Role::Undecided,
            is_missing: self.is_missing,
            ..Self::default()
        }
    }

    pub fn push_cell(&mut self, cell: Cell) {
        self.values.push(Value::Null);
        self.set_cell(self.values.len() - 1, cell);
    }

    pub fn get_cell(&self, column: usize) -> Cell {
        Cell {
            value: self.values[column].clone(),
            is_predicted: self.predicted_columns.contains(&column),
            has_default: self.default_columns.contains(&column),
            is_new_key: self.new_key_columns.contains(&column),
        }
    }

    pub fn set_cell(&mut self, column: usize, cell: Cell) {
        self.values[column] = cell.value;
        for (columns, is_listed) in [
            (&mut self.predicted_columns, cell.is_predicted),
            (&mut self.default_columns, cell.has_default),
            (&mut self.new_key_columns, cell.is_new_key),
        ] {
            match (columns.binary_search(&column), is_listed) {
                (Ok(index), false) => drop(columns.remove(index)),
                (Err(index), true) => columns.insert(index, column),
                _ => {}
            }
        }
    }

    pub fn truncate_columns(&mut self, column_count: usize) {
        self.values.truncate(column_count);
        self.values.shrink_to_fit();
        for columns in
            [&mut self.predicted_columns, &mut self.default_columns, &mut self.new_key_columns]
        {
            columns.retain(|&column| column < column_count);
        }
    }

    /// Whether one of `keys` is a column with [`Cell::is_new_key`].
    pub fn has_new_key(&self, keys: &[Expr]) -> bool {
        keys.iter().any(
            |expr| matches!(expr, Expr::Column(key) if self.new_key_columns.contains(&key.column)),
        )
    }

    /// The pairs of [`Self::outdated_columns`] that are among `exprs`, by their indexes there.
    pub fn list_outdated_indexes(&self, exprs: &[Expr]) -> Vec<[usize; 2]> {
        let find_index = |column| {
            exprs
                .iter()
                .position(|expr| matches!(expr, Expr::Column(item) if item.column == column))
        };
        let pairs = self.outdated_columns.iter();
        pairs.filter_map(|&[key, other]| Some([find_index(key)?, find_index(other)?])).collect()
    }

    /// Records that a value with `uncertainty` has decided whether the tuple is present.
    pub fn doubt_presence(&mut self, uncertainty: Uncertainty) {
        self.presence.raise_to(uncertainty);
        self.uncertainty.raise_to(uncertainty);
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
            new_key_columns: row.new_key_columns,
            outdated_columns: self.list_outdated_indexes(columns),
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
            evaluate_field(expr, &scope, &|item| self.predicted_columns.contains(&item.column));
        let is_new_key = self.has_new_key(std::slice::from_ref(expr));
        Ok(Cell { value, is_predicted, has_default: self.reads_default(expr), is_new_key })
    }

    pub fn reads_default(&self, expr: &Expr) -> bool {
        !self.default_columns.is_empty() && expr.contains(|character| matches!(character, Expr::Column(character) if self.default_columns.contains(&character.column)))
    }

    /// Equal for two tuples exactly if their `columns` are not distinct.
    pub fn encode_columns(&self, columns: &[usize]) -> Vec<u8> {
        let mut key = Vec::new();
        columns.iter().for_each(|&column| encode_equality_key(&self.values[column], &mut key));
        key
    }

    /// Returns `outer_key` followed by the key of `exprs`, and the uncertainty of their values.
    pub fn encode_key(
        &self,
        exprs: &[Expr],
        parameters: &[Value],
    ) -> Result<(Vec<u8>, Uncertainty), EvaluationError> {
        let (mut key, mut uncertainty) = (self.outer_key.clone(), Uncertainty::Certain);
        for expr in exprs {
            let cell = self.evaluate(expr, parameters)?;
            uncertainty.raise_to(cell.get_key_uncertainty());
            encode_equality_key(&cell.value, &mut key);
            if is_unknown(&cell.value) {
                let identity: &[u8] = if cell.is_new_key { &self.key } else { &[] };
                encode_equality_key(&Value::Bytes(identity.into()), &mut key);
            }
        }
        Ok((key, uncertainty))
    }

    /// Like [`Self::encode_order`], for an order on which a value depends.
    pub fn encode_value_order(
        &self,
        order: &[OrderExpr],
        parameters: &[Value],
    ) -> Result<Position, EvaluationError> {
        let mut position = self.encode_order(order, parameters)?;
        if self.is_pending && order.iter().any(|item| item.is_collated) {
            position.uncertainty.raise_to(Uncertainty::Predicted);
        }
        Ok(position)
    }

    pub fn encode_order(
        &self,
        order: &[OrderExpr],
        parameters: &[Value],
    ) -> Result<Position, EvaluationError> {
        let mut position = Position::default();
        for OrderExpr { expr, key, .. } in order {
            let cell = self.evaluate(expr, parameters)?;
            position.uncertainty.raise_to(cell.get_key_uncertainty());
            encode_sort_key(std::slice::from_ref(key), &[cell.value], &mut position.sort_key)?;
            if position.uncertainty != Uncertainty::Unknown {
                position.known_length = position.sort_key.len();
            }
        }
        Ok(position)
    }
}

/// Where a tuple is in an order.
#[derive(Default)]
pub(super) struct Position {
    pub sort_key: Vec<u8>,
    pub uncertainty: Uncertainty,
    /// The length of the part of `sort_key` that precedes its first unknown value.
    pub known_length: usize,
}
