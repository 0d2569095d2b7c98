//! Converts the rows of a part to tuples, with the values of a pending row that its other fields give.

use std::collections::BTreeMap;

use muster_plan::{Expr, Part, QueryPlan, RowScope, SortKey, Type, Value, encode_sort_key};

use super::tuple::{Cell, Role, Tuple};
use crate::prediction::evaluate_field;
use crate::tables::is_unknown;
use crate::{Row, UndecidedRows};

/// What decides the tuple of a part's row.
#[derive(PartialEq)]
pub(super) struct PartReader {
    pub column_count: usize,
    rank_keys: Vec<SortKey>,
    /// See [`QueryPlan::list_formulas`].
    formulas: Vec<(usize, Expr)>,
    /// The field of a primary key that has one column.
    key_field: Option<usize>,
}

impl PartReader {
    /// Returns `None` unless `plan` has the columns and the ranks of `part`.
    pub fn new(part: &Part, plan: &QueryPlan) -> Option<Self> {
        let has_column = |(index, (name, value_type)): (usize, &(_, Type))| {
            plan.fields.get(index).is_some_and(|field| {
                let is_enum = matches!(value_type.get_scalar_type(), Type::Enum(_));
                field.name == *name && (field.value_type == *value_type || is_enum)
            })
        };
        let find_key = |&column: &usize| {
            let key = plan.order.iter().find(|key| key.index == column)?;
            Some(SortKey { is_descending: false, ..key.clone() })
        };
        let rank_keys = part.ranked_columns.iter().map(find_key).collect::<Option<_>>()?;
        part.columns.iter().enumerate().all(has_column).then(|| Self {
            column_count: part.columns.len(),
            rank_keys,
            formulas: plan.list_formulas(),
            key_field: plan.key_fields.first().copied().filter(|_| plan.key_fields.len() == 1),
        })
    }

    /// The part's columns of `row`, and then its ranks.
    pub fn read_row(&self, row: &Row, parameters: &[Value]) -> Tuple {
        let mut fields = Tuple {
            values: row.read_fields().into_owned(),
            predicted_columns: row.get_predicted_fields().to_vec(),
            default_columns: row.get_assumed_fields().to_vec(),
            is_pending: row.has_pending_writes(),
            has_unknown_rank: row.has_unknown_rank(),
            ..Tuple::default()
        };
        if row.has_pending_writes() {
            self.compute_fields(&mut fields, parameters);
            let is_generated = |&field: &usize| is_unknown(&fields.values[field]);
            fields.new_key_columns.extend(self.key_field.filter(is_generated));
        }
        let ranks = Vec::from_iter(self.rank_keys.iter().map(|key| read_rank(&fields, key)));
        let mut tuple =
            Tuple { key: row.get_key().to_vec(), sort_key: row.get_sort_key().to_vec(), ..fields };
        tuple.truncate_columns(self.column_count);
        ranks.into_iter().for_each(|rank| tuple.push_cell(rank));
        tuple
    }

    pub fn read_undecided_rows(
        &self,
        undecided: &UndecidedRows,
        is_complete: bool,
        parameters: &[Value],
    ) -> Vec<Tuple> {
        // A row that only comes or goes as a whole changes no total of another key.
        let named = undecided.rows.iter().map(|row| self.read_row(row, parameters));
        let unnamed = (undecided.unnamed_rows.iter())
            .map(|row| Tuple { new_key_columns: Vec::new(), ..self.read_row(row, parameters) });
        let omitted = (undecided.omitted_rows.iter())
            .map(|row| Tuple { is_missing: true, ..self.read_row(row, parameters) });
        let missing = (!is_complete).then(|| Tuple {
            values: vec![Value::Unknown; self.column_count + self.rank_keys.len()],
            new_key_columns: self.key_field.into_iter().collect(),
            is_missing: true,
            ..Tuple::default()
        });
        // The order of the overlay's lists varies.
        let tuples = named.chain(unnamed).chain(omitted).chain(missing).map(|tuple| {
            let mut key = tuple.encode_columns(&Vec::from_iter(0..tuple.values.len()));
            key.extend([tuple.new_key_columns.is_empty(), tuple.is_missing].map(u8::from));
            key.extend(b"undecided");
            let (sort_key, role) = (Vec::new(), Role::Undecided);
            (key.clone(), Tuple { key, sort_key, is_pending: true, role, ..tuple })
        });
        BTreeMap::from_iter(tuples).into_values().collect()
    }

    /// Computes each unknown field from the others. A document keeps the members that are known.
    fn compute_fields(&self, fields: &mut Tuple, parameters: &[Value]) {
        for (field, formula) in &self.formulas {
            if is_unknown(&fields.values[*field]) {
                let scope = RowScope { row: &fields.values, parameters };
                let (value, is_predicted) = evaluate_field(formula, &scope, &|column| {
                    fields.predicted_columns.contains(&column.column)
                });
                let has_default = !is_unknown(&value) && fields.reads_default(formula);
                fields.set_cell(*field, Cell { is_predicted, has_default, ..value.into() });
            }
        }
        // No other formula may read such a document, because a missing member would count as NULL.
        let scope = RowScope { row: &fields.values, parameters };
        let documents = (self.formulas.iter())
            .filter(|(field, _)| *field < self.column_count && is_unknown(&fields.values[*field]))
            .map(|(field, formula)| (*field, formula.evaluate_known_members(&scope)));
        for (field, document) in Vec::from_iter(documents.filter(|pair| !is_unknown(&pair.1))) {
            fields.set_cell(field, Cell { is_predicted: true, ..document.into() });
            fields.has_partial_document = true;
        }
    }
}

/// Bytes that sort as the field of `key` does.
fn read_rank(fields: &Tuple, key: &SortKey) -> Cell {
    let mut rank = Vec::new();
    let result = encode_sort_key(std::slice::from_ref(key), &fields.values, &mut rank);
    let value = match (&fields.values[key.index], result) {
        (Value::Null, _) => Value::Null,
        (Value::Unknown, _) | (_, Err(_)) => Value::Unknown,
        _ => Value::Bytes(rank.into()),
    };
    Cell {
        is_predicted: fields.predicted_columns.contains(&key.index),
        is_new_key: fields.new_key_columns.contains(&key.index),
        ..value.into()
    }
}
