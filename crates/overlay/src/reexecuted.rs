//! Adds the pending writes to the result of a query that PostgreSQL runs again.
//!
//! The device cannot compute such a result. A write to one of the query's tables makes it await confirmation,
//! and changes only the columns that are those of a row whose primary key the result has.

use std::sync::Arc;

use muster_plan::{QueryPlan, Reexecution, RowOrigin, Value};

use crate::conversion::convert_state;
use crate::log::{Log, LogRange};
use crate::row_state::Phase;
use crate::tables::{BoundTable, Image, Presence, RowId, TableId, Tables, encode_lookup_key};
use crate::{MutationId, QueryResult, Row};

pub(crate) struct ReexecutedResult {
    tables: Vec<TableId>,
    /// By origin of the plan.
    origin_tables: Vec<BoundTable>,
    last_patch: Option<Patch>,
    /// The last result that a LIMIT has cut, without and with its flag.
    limited_result: Option<[Arc<QueryResult>; 2]>,
}

struct Patch {
    confirmed: Arc<QueryResult>,
    /// The watermark, the last mutation and the overlay's evidence version.
    inputs: (MutationId, MutationId, u64),
    result: Arc<QueryResult>,
}

impl ReexecutedResult {
    pub fn new(reexecution: &Reexecution, tables: &mut Tables) -> Self {
        Self {
            tables: reexecution.reads.iter().map(|read| tables.intern_table(&read.table)).collect(),
            origin_tables: reexecution
                .origins
                .iter()
                .map(|origin| tables.bind_table(&origin.table))
                .collect(),
            last_patch: None,
            limited_result: None,
        }
    }

    /// Returns `confirmed`, with `has_more_rows` if the rank of its last row says so.
    fn add_limit_flag(&mut self, confirmed: Arc<QueryResult>) -> Arc<QueryResult> {
        self.limited_result.take_if(|[plain, _]| !Arc::ptr_eq(plain, &confirmed));
        let is_limited = |row: &Arc<Row>| {
            row.read_fields().last() == Some(&Value::Int(Reexecution::LIMITED_RANK))
        };
        if self.limited_result.is_none() && confirmed.rows.last().is_some_and(is_limited) {
            let flagged =
                QueryResult { rows: confirmed.rows.clone(), has_more_rows: true, ..*confirmed };
            self.limited_result = Some([confirmed.clone(), flagged.into()]);
        }
        self.limited_result.as_ref().map_or(confirmed, |[_, flagged]| flagged.clone())
    }

    /// Returns `confirmed` with the mutations after `watermark`.
    pub fn apply_writes(
        &mut self,
        plan: &QueryPlan,
        confirmed: Arc<QueryResult>,
        log: &Log,
        (watermark, evidence_version): (MutationId, u64),
    ) -> Arc<QueryResult> {
        let confirmed = self.add_limit_flag(confirmed);
        let is_written = |&table: &TableId| {
            log.is_table_written(table, watermark) || log.has_unpredicted_write(table, watermark)
        };
        if !self.tables.iter().any(is_written) {
            self.last_patch = None;
            return confirmed;
        }
        let inputs = (watermark, log.get_last_id(), evidence_version);
        if let Some(patch) = self.last_patch.as_ref().filter(|last_patch| {
            Arc::ptr_eq(&last_patch.confirmed, &confirmed) && last_patch.inputs == inputs
        }) {
            return patch.result.clone();
        }
        let origins = plan
            .reexecution
            .iter()
            .flat_map(|reexecution| &reexecution.origins)
            .zip(&self.origin_tables);
        let origins =
            Vec::from_iter(origins.filter(|(_, table)| log.is_table_written(table.id, watermark)));
        let range = log.get_range(watermark);
        let rows = match origins.is_empty() {
            true => confirmed.rows.clone(),
            false => confirmed
                .rows
                .iter()
                .filter_map(|row| patch_row(plan, row, &origins, log, &range))
                .collect(),
        };
        let result = QueryResult { rows, is_awaiting_confirmation: true, ..*confirmed };
        let result = result.share_with(self.last_patch.as_ref().map(|patch| &patch.result));
        self.last_patch.insert(Patch { confirmed, inputs, result }).result.clone()
    }
}

/// Returns `None` if a write has deleted a row without which the result lacks `row`.
fn patch_row(
    plan: &QueryPlan,
    row: &Arc<Row>,
    origins: &[(&RowOrigin, &BoundTable)],
    log: &Log,
    range: &LogRange,
) -> Option<Arc<Row>> {
    let confirmed = row.read_fields();
    let (mut fields, mut exact_columns) = (None, Vec::new());
    for &(origin, table) in origins {
        let key = encode_lookup_key(
            origin.table.key.iter().map(|&key| &confirmed[origin.result_columns[key]]),
        );
        let Some(id) =
            key.map(|key| RowId { table: table.id, key }).filter(|id| log.is_written(id, range))
        else {
            continue;
        };
        let columns = || table.columns.iter().copied().zip(origin.result_columns.iter().copied());
        let mut image = Image::new(Presence::Present);
        columns().for_each(|(column, index)| image.set_value(column, confirmed[index].clone()));
        let mut state = log.replay_row(&id, Some(image), range);
        if state.is_deleted() && origin.is_required {
            return None;
        }
        convert_state(&mut state, &origin.table, table);
        let fields = fields.get_or_insert_with(|| confirmed.to_vec());
        for (column, index) in columns() {
            let datum = state.get_datum(column, Phase::After);
            fields[index] = if state.is_deleted() { Value::Null } else { datum.value.clone() };
            exact_columns
                .extend((!datum.is_predicted && !state.has_default(column)).then_some(index));
        }
    }
    let Some(fields) = fields else { return Some(row.clone()) };
    // The write can have changed what any other column is computed from.
    let column_count = plan.get_output_columns().len();
    let origins = plan.reexecution.iter().flat_map(|reexecution| &reexecution.origins);
    exact_columns.extend(
        origins
            .flat_map(|origin| &origin.result_columns)
            .filter(|&&index| fields[index] == confirmed[index]),
    );
    let predicted = (0..column_count)
        .filter(|index| !exact_columns.contains(index) && fields[*index] != Value::Unknown)
        .collect();
    Some(Row::from_fields(plan, fields, &[], true).with_predicted_fields(predicted).into())
}
