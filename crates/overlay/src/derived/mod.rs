//! Queries over the result of another query.
//!
//! The parent's result already has the pending writes and the rollbacks. A derived query adds only
//! its own filter and LIMIT, with the predictions, the proofs and the window that a list uses.

mod decision;
mod evidence;
mod result;

use std::sync::Arc;

use muster_plan::{
    ArgumentRanks, ColumnRef, EvaluationError, Expr, Output, QueryPlan, RowScope, Scope, Truth,
    Value, copy_ranks,
};

pub use self::result::DerivedResult;
use crate::mutation::evaluate_or_unknown;
use crate::prediction::{evaluate_field, get_truth, test_conjunct};
use crate::{OverlayError, Row};

/// A query whose plan has a `parent`, for parent rows that the caller reads itself.
#[derive(Clone)]
pub struct DerivedQuery {
    plan: Arc<QueryPlan>,
    parameters: Vec<Value>,
    /// For each column of the source, its index in a parent row.
    parent_indexes: Vec<Option<usize>>,
    /// The ranks that [`Self::find_ranks`] has found in the parent.
    pub ranks: ArgumentRanks,
}

/// An expression of a derived query fails for a confirmed row.
pub struct RowError {
    pub error: EvaluationError,
    /// Otherwise it is in the select list, and does not matter if the LIMIT cuts the row.
    pub affects_other_rows: bool,
}

/// A row of the parent, with the columns of the derived query's source.
struct SourceRow<'a> {
    query: &'a DerivedQuery,
    parent_row: &'a Row,
    values: Vec<Value>,
}

impl DerivedQuery {
    /// `parameters` has every parameter in plan order, claims included.
    pub fn new(
        plan: Arc<QueryPlan>,
        parameters: Vec<Value>,
        parent_plan: &QueryPlan,
    ) -> Result<Self, OverlayError> {
        OverlayError::check_parameter_count(&plan.name, plan.parameters.len(), parameters.len())?;
        let find_field =
            |name: &str| parent_plan.fields.iter().position(|field| *field.name == *name);
        let columns = &plan.sources[0].table.columns;
        let parent_indexes = columns.iter().map(|column| find_field(&column.name)).collect();
        Ok(Self { ranks: ArgumentRanks::new(&plan, &parameters), plan, parameters, parent_indexes })
    }

    /// Adds to `ranks` those that `parent_row` has for this query's arguments.
    pub fn find_ranks(&self, parent_row: &Row, ranks: &mut ArgumentRanks) {
        let mut values = self.bind_row(parent_row).values;
        copy_ranks(parent_row.get_fields(), &mut values);
        ranks.add_entry(&values);
    }

    /// Returns whether a confirmed row of the parent matches, and then its entry.
    pub fn match_row(&self, parent_row: &Row) -> (Truth, Option<Arc<Row>>) {
        let row = self.bind_row(parent_row);
        let truth = row.test_filter();
        (truth, (truth == Truth::True).then(|| row.create_entry()))
    }

    /// The error that PostgreSQL would raise for a row of the parent that no conjunct excludes.
    /// `entry` is `None` if the filter is unknown. After a pending write, an error is only a prediction.
    pub fn find_error(&self, parent_row: &Row, entry: Option<&Row>) -> Option<RowError> {
        if parent_row.has_pending_writes()
            || entry.is_some_and(|entry| !entry.get_fields().contains(&Value::Unknown))
        {
            return None;
        }
        let (plan, row) = (&self.plan, self.bind_row(parent_row));
        let find_error = |expr: &Expr| {
            let error = expr.evaluate(&row.get_scope()).err();
            error.filter(|error| *error != EvaluationError::Unpredictable)
        };
        let Some(_) = entry else {
            let error = plan.sources[0].filter.iter().find_map(find_error)?;
            return Some(RowError { error, affects_other_rows: true });
        };
        let errors = plan.fields.iter().enumerate().filter_map(|(index, field)| {
            let affects_other_rows = matches!(plan.output, Output::Groups { .. })
                || plan.order.iter().any(|key| key.index == index);
            Some(RowError { error: find_error(&field.expr)?, affects_other_rows })
        });
        errors.max_by_key(|error| error.affects_other_rows)
    }

    pub fn get_plan(&self) -> &Arc<QueryPlan> {
        &self.plan
    }

    /// Returns the entry for a row of the parent's result, if the filter is true.
    pub fn project_row(&self, parent_row: &Row) -> Option<Arc<Row>> {
        self.match_row(parent_row).1
    }

    fn bind_row<'a>(&'a self, parent_row: &'a Row) -> SourceRow<'a> {
        let get_value = |index: &Option<usize>| {
            let value = index.and_then(|index| parent_row.get_fields().get(index));
            value.cloned().unwrap_or(Value::Unknown)
        };
        SourceRow {
            query: self,
            parent_row,
            values: self.parent_indexes.iter().map(get_value).collect(),
        }
    }
}

impl SourceRow<'_> {
    fn get_scope(&self) -> impl Scope {
        let scope = RowScope { row: &self.values, parameters: &self.query.parameters };
        self.query.ranks.extend_scope(scope, self.parent_row.get_fields())
    }

    fn is_predicted(&self, column: ColumnRef) -> bool {
        self.query.parent_indexes[column.column]
            .is_some_and(|parent_index| self.parent_row.is_predicted(parent_index))
    }

    /// The truth of each conjunct of the filter.
    fn test_conjuncts(&self) -> impl Iterator<Item = Truth> {
        let conjuncts = self.query.plan.sources[0].filter.iter();
        conjuncts.map(|expr| match self.parent_row.has_pending_writes() {
            true => test_conjunct(expr, &self.get_scope(), &|item| self.is_predicted(item)),
            // Its ranks are PostgreSQL's, and a change of case is exact or unknown.
            false => get_truth(&evaluate_or_unknown(expr, &self.get_scope())),
        })
    }

    fn test_filter(&self) -> Truth {
        let combine = |all, truth| match truth {
            Truth::NotTrue => None,
            Truth::Unknown => Some(Truth::Unknown),
            Truth::True => Some(all),
        };
        self.test_conjuncts().try_fold(Truth::True, combine).unwrap_or(Truth::NotTrue)
    }

    /// The entry has the key of the parent's row.
    fn create_entry(&self) -> Arc<Row> {
        let (plan, parent_row) = (&self.query.plan, self.parent_row);
        let (mut values, mut predicted_fields) =
            (Vec::with_capacity(plan.fields.len()), Vec::new());
        for (index, field) in plan.fields.iter().enumerate() {
            let (value, is_predicted) =
                evaluate_field(&field.expr, &self.get_scope(), &|item| self.is_predicted(item));
            values.push(value);
            predicted_fields
                .extend((is_predicted && parent_row.has_pending_writes()).then_some(index));
        }
        copy_ranks(parent_row.get_fields(), &mut values);
        let column_count = match plan.output {
            Output::Rows { column_count } => column_count,
            Output::Groups { .. } => plan.fields.len(),
        };
        let (key, is_pending) = (parent_row.get_key().to_vec(), parent_row.has_pending_writes());
        let row = Row::new(key, &plan.order, values, column_count, is_pending);
        let has_default = |expr: &Expr| {
            let Expr::Column(column) = expr else { return false };
            self.query.parent_indexes[column.column]
                .is_some_and(|parent_index| parent_row.get_assumed_fields().contains(&parent_index))
        };
        let assumed_fields = (0..plan.fields.len())
            .filter(|&index| is_pending && plan.fields[index].expr.contains(has_default));
        Arc::new(
            row.with_predicted_fields(predicted_fields)
                .with_assumed_fields(assumed_fields.collect()),
        )
    }
}
