//! The rows that a result leaves out although a write may bring them in. A total must not omit them.

use std::sync::Arc;

use muster_plan::{Expr, LinkKind, Value};

use super::Display;
use crate::Row;
use crate::compiled::CompiledQuery;
use crate::evaluator::Evaluator;
use crate::log::Log;
use crate::members::Members;
use crate::query_rows::QueryRows;
use crate::row_state::Phase;

#[derive(Default)]
pub struct UndecidedRows {
    /// With the values that the device has of each.
    pub rows: Vec<Arc<Row>>,
    /// A write to a joined row may also bring in, or take out, rows that the device cannot name. Each
    /// of these has the fields that such rows share.
    pub unnamed_rows: Vec<Arc<Row>>,
}

impl Display {
    /// `members` and `log` are those of the last result.
    pub fn list_undecided_rows(&self, members: &Members, log: &Log) -> UndecidedRows {
        // The writes name the real tables, and not those of the hashes.
        let unhashed = (self.query.unhashed.clone())
            .map(|query| Members::new(query, Vec::new(), members.is_exhaustive, members.progress));
        let members = unhashed.as_ref().unwrap_or(members);
        let rows = QueryRows::new(members, log, &[]);
        let create_row = |key| {
            let mut evaluator = Evaluator::new(&rows, key, members.get_row(key));
            evaluator.estimate_whole_root();
            evaluator.create_row()
        };
        let mut unnamed_rows = Vec::new();
        // The result already shows what the device can of a write to a table with hashed keys.
        for row in self
            .unplaced_writes
            .iter_rows()
            .filter(|row| !self.query.hashed_tables.contains(&row.table))
        {
            let (query, state) = (rows.query, rows.get_state(row));
            let phases = [(!state.is_new).then_some(Phase::Before), Some(Phase::After)];
            for source in query.iter_sources(row.table).filter(|&source| source > 0) {
                for phase in phases.into_iter().flatten() {
                    let fields = list_shared_fields(query, source, |column| {
                        state.get_datum(column, phase).get_certain_value()
                    });
                    unnamed_rows.push(Arc::new(Row::from_fields(&query.plan, fields, &[], true)));
                }
            }
        }
        UndecidedRows { rows: self.hidden_roots.iter().map(create_row).collect(), unnamed_rows }
    }
}

/// The fields of every entry that is linked to one row of `source`, whose values `get_value` returns by
/// column number.
fn list_shared_fields<'a>(
    query: &CompiledQuery,
    source: usize,
    get_value: impl Fn(usize) -> &'a Value,
) -> Vec<Value> {
    let compiled = &query.sources[source];
    let find_value = |expr: &Expr| {
        let &Expr::Column(column) = expr else { return None };
        let number = query.get_column_number(column);
        if column.source == source {
            // An entry can also gain or lose the partner of a left join.
            return (compiled.kind == Some(LinkKind::InnerJoin)).then(|| get_value(number));
        }
        let link = compiled.parent_link_columns.iter().position(|&linked| linked == number)?;
        (column.source == compiled.parent).then(|| get_value(compiled.link_columns[link]))
    };
    query
        .plan
        .fields
        .iter()
        .map(|field| find_value(&field.expr).cloned().unwrap_or(Value::Unknown))
        .collect()
}
