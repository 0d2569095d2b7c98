//! Adds the pending writes to the result of a query that PostgreSQL runs again.
//!
//! The device cannot compute such a result. A write to one of the query's tables makes it await confirmation,
//! and changes only the columns that are those of a row whose primary key the result has.

use std::collections::BTreeMap;
use std::sync::Arc;

use foldhash::HashMap;
use muster_plan::{QueryPlan, Reexecution, RowOrigin, Value};

use crate::conversion::convert_state;
use crate::log::{Log, LogRange};
use crate::mutation::LoggedMutation;
use crate::row_state::{Phase, RowState};
use crate::tables::{
    BoundTable, Image, Key, Presence, RowId, TableId, Tables, encode_key, encode_lookup_key,
};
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
        let range = log.get_range(watermark);
        let origins = origins.filter(|(_, table)| is_written(&table.id));
        let origins = Vec::from_iter(origins.map(|(origin, table)| WrittenOrigin {
            origin,
            table,
            searches: Searches::new(table.id, log, &range),
        }));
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

/// The mutations that find rows of a table by a condition. When they were made, the rows of a
/// re-executed result were not among those that they searched.
#[derive(Default)]
struct Searches<'a> {
    /// By a column number and a value that the condition requires in it.
    by_value: HashMap<usize, HashMap<Key, Vec<&'a LoggedMutation>>>,
    unindexed: Vec<&'a LoggedMutation>,
}

impl<'a> Searches<'a> {
    fn new(table: TableId, log: &'a Log, range: &'a LogRange) -> Self {
        let mut searches = Self::default();
        let mutations = log.list_unpredicted_mutations(range).into_iter();
        for mutation in mutations.filter(|mutation| mutation.id <= log.get_last_id()) {
            for lookup in mutation.iter_lookups(table) {
                let Some((column, values)) = lookup else {
                    searches.unindexed.push(mutation);
                    continue;
                };
                let index = searches.by_value.entry(column).or_default();
                for value in &values {
                    index.entry(encode_key([value])).or_default().push(mutation);
                }
            }
        }
        searches
    }

    /// Those that may find the row whose value in each column number `find_value` returns.
    fn iter_candidates<'b>(
        &self,
        find_value: impl Fn(usize) -> Option<&'b Value>,
    ) -> impl Iterator<Item = (MutationId, &'a LoggedMutation)> {
        let indexed = (self.by_value.iter())
            .filter_map(move |(&column, index)| index.get(&encode_key([find_value(column)?])));
        indexed.flatten().chain(&self.unindexed).map(|&mutation| (mutation.id, mutation))
    }
}

/// An origin whose table has pending writes.
struct WrittenOrigin<'a> {
    origin: &'a RowOrigin,
    table: &'a BoundTable,
    searches: Searches<'a>,
}

impl<'a> WrittenOrigin<'a> {
    /// The state of the row that the result row `confirmed` has, unless no mutation of `range` writes it.
    fn replay_row(
        &self,
        confirmed: &[Value],
        log: &'a Log,
        range: &'a LogRange,
    ) -> Option<RowState> {
        let Self { origin, table, searches } = self;
        let key = origin.table.key.iter().map(|&key| &confirmed[origin.result_columns[key]]);
        let id = RowId { table: table.id, key: encode_lookup_key(key)? };
        let mut mutations = BTreeMap::from_iter(searches.iter_candidates(|column| {
            Some(&confirmed[origin.result_columns[table.find_plan_column(column)?]])
        }));
        if mutations.is_empty() && !log.is_written(&id, range) {
            return None;
        }
        let mut image = Image::new(Presence::Present);
        self.iter_columns()
            .for_each(|(column, index)| image.set_value(column, confirmed[index].clone()));
        if searches.by_value.is_empty() && mutations.is_empty() {
            return Some(log.replay_row(&id, Some(image), range));
        }
        let write_ids = log.get_write_ids(&id, range.watermark).iter();
        for &write_id in write_ids.filter(|id| !range.rebase.rolled_back_ids.contains(id)) {
            let mutation = range.rebase.mutations.get(&write_id).or(log.get_mutation(write_id))?;
            mutations.insert(write_id, mutation);
        }
        let mut state = RowState::new(image);
        while let Some((last_id, mutation)) = mutations.pop_first() {
            // Without an image, the mutation has only the writes of the statements that name the row's key.
            let is_unresolved = mutation.has_filter()
                && !(mutation.changes_row(&id) && mutation.images.contains_key(&id));
            let resolved = is_unresolved
                .then(|| mutation.resolve_on_row(&id, state.clone().into_image(0)))
                .flatten();
            let Some(effect) = resolved.as_ref().or(mutation.changes_row(&id).then_some(mutation))
            else {
                continue;
            };
            state.apply_mutation(&id, effect);
            // A later condition can find the row by a value that this mutation has assigned.
            let is_assigned = |&column: &usize| state.get_write_id(column) == last_id;
            let find_value = |column| {
                Some(column).filter(is_assigned).map(|column| state.get_value(column, Phase::After))
            };
            if searches.by_value.keys().any(is_assigned) {
                mutations
                    .extend(searches.iter_candidates(find_value).filter(|&(id, _)| id > last_id));
            }
        }
        state.is_written.then_some(state)
    }

    /// The number of each column of the table, and its index in the result.
    fn iter_columns(&self) -> impl Iterator<Item = (usize, usize)> {
        self.table.columns.iter().copied().zip(self.origin.result_columns.iter().copied())
    }
}

/// Returns `None` if a write has deleted a row without which the result lacks `row`.
fn patch_row<'a>(
    plan: &QueryPlan,
    row: &Arc<Row>,
    origins: &[WrittenOrigin<'a>],
    log: &'a Log,
    range: &'a LogRange,
) -> Option<Arc<Row>> {
    let confirmed = row.read_fields();
    let (mut fields, mut exact_columns) = (None::<Vec<Value>>, Vec::new());
    for written in origins {
        let Some(mut state) = written.replay_row(&confirmed, log, range) else { continue };
        if state.is_deleted() && written.origin.is_required {
            return None;
        }
        convert_state(&mut state, &written.origin.table, written.table);
        // A write can have changed what any other column is computed from, and which rows join its own.
        let is_only_row = fields.is_none();
        exact_columns.clear();
        let fields = fields.get_or_insert_with(|| confirmed.to_vec());
        for (column, index) in written.iter_columns() {
            let datum = state.get_datum(column, Phase::After);
            fields[index] = if state.is_deleted() { Value::Null } else { datum.value.clone() };
            let is_exact = is_only_row && !datum.is_predicted && !state.has_default(column);
            exact_columns.extend(is_exact.then_some(index));
        }
    }
    let Some(fields) = fields else { return Some(row.clone()) };
    let predicted = (0..plan.get_output_columns().len())
        .filter(|index| !exact_columns.contains(index) && fields[*index] != Value::Unknown)
        .collect();
    Some(Row::from_fields(plan, fields, &[], true).with_predicted_fields(predicted).into())
}
