//! Gives a pending row the values of the newest copies that the device has.
//!
//! Whether a row is shown is decided on images, which keep the values that a write saw. Another
//! list, or the last result, may have a newer copy. Values from before and after another writer's
//! change are never combined: those that the newer copy lacks become unknown.

use std::sync::Arc;

use muster_plan::{ColumnRef, Expr, LinkKind, Output, Scope, Value, copy_ranks};

use super::copies::{NewestValues, collect_data, replay_shown};
use super::decision::{Decider, Previous};
use super::entry::{PendingEntry, Retention, ValueOrdinals};
use crate::Row;
use crate::compiled::{CompiledQuery, Origin, Reads};
use crate::entry::EntryPath;
use crate::prediction::evaluate_field;
use crate::proof::{Prover, Standard};
use crate::query_rows::QueryRows;
use crate::row_state::Phase;
use crate::tables::{
    ANY_ORDINAL, Datum, Key, Presence, RowId, UNKNOWN_DATUM, encode_lookup_key, is_unknown,
};

/// What is known of the row of the root or of one join.
#[derive(Clone, Default)]
struct SourceValues {
    /// `None` if the source has no row, or an unknown one.
    row: Option<RowId>,
    values: NewestValues,
    /// The ordinal of the last result's copy, if it has this row.
    shown_ordinal: Option<u64>,
    /// The decided row has another row at this source, or may have.
    is_replaced: bool,
    /// A left join is known to have no partner.
    is_null: bool,
    /// The query's own membership has the row at this source.
    is_confirmed: bool,
    /// The rows from which a pending write has computed shown values of the row.
    origins: Vec<RowId>,
}

impl SourceValues {
    fn is_shown_valid(&self) -> bool {
        self.shown_ordinal > self.values.outdated_ordinal
    }

    fn is_estimate_valid(&self) -> bool {
        !self.is_replaced && (self.is_confirmed || self.values.outdated_ordinal.is_none())
    }
}

struct ValueScope<'a> {
    query: &'a CompiledQuery,
    sources: &'a [SourceValues],
}

impl ValueScope<'_> {
    fn get_datum(&self, column: ColumnRef) -> &Datum {
        self.sources[column.source].values.image.get_datum(self.query.get_column_number(column))
    }
}

impl Scope for ValueScope<'_> {
    fn get_column(&self, column: ColumnRef) -> Value {
        match self.sources[column.source].is_null {
            true => Value::Null,
            false => self.get_datum(column).value.clone(),
        }
    }

    fn get_parameter(&self, index: usize) -> Value {
        self.query.parameters[index].clone()
    }

    fn has_witness(&self, _: usize) -> Value {
        Value::Unknown
    }
}

/// The numbers of the columns of `source` that decide the values of the fields.
fn list_shown_columns(query: &CompiledQuery, source: usize) -> Vec<usize> {
    let columns = query.field_reads.iter().flat_map(|reads| &reads.columns);
    let joins = (query.sources[source].children.iter().map(|&child| &query.sources[child]))
        .filter(|child| child.kind != Some(LinkKind::Subquery));
    (columns
        .filter(|column| column.source == source)
        .map(|&column| query.get_column_number(column)))
    .chain(joins.flat_map(|child| child.parent_link_columns.iter().copied()))
    .collect()
}

/// The entry of `row` with its partner at the join `source`, and that partner's key.
fn find_partner<'a>(
    query: &'a CompiledQuery,
    row: &'a Row,
    source: usize,
) -> Option<(EntryPath<'a>, Key)> {
    let path = EntryPath::new(query, row.get_fields()).iter_children(source).next()?;
    let key = path.get_lookup_key(source, &query.plan.sources[source].table.key)?;
    Some((path, key))
}

impl QueryRows<'_> {
    /// The fields that have only a value from before another writer's change of one of `disputed_rows`,
    /// if newer data shows that change in another field.
    pub fn list_outdated_fields(&self, disputed_rows: &[(usize, RowId)]) -> Vec<usize> {
        let (query, mut fields) = (self.query, Vec::new());
        for &(source, ref row) in disputed_rows {
            let state = self.get_state(row);
            let ordinal = state.find_corrected_ordinal(&list_shown_columns(query, source));
            let is_outdated = |column: &usize| {
                Some(state.get_datum(*column, Phase::After).ordinal) <= ordinal
                    && !query.sources[source].table.key.contains(column)
            };
            let is_read = |&column: &ColumnRef| {
                let mut own_source = &query.sources[column.source];
                while own_source.parent > source {
                    own_source = &query.sources[own_source.parent];
                }
                match column.source == source {
                    true => is_outdated(&query.get_column_number(column)),
                    false => {
                        own_source.parent == source
                            && own_source.parent_link_columns.iter().any(is_outdated)
                    }
                }
            };
            let indexes = 0..query.field_reads.len();
            fields.extend(
                indexes.filter(|&index| query.field_reads[index].columns.iter().any(is_read)),
            );
        }
        fields
    }
}

impl Decider<'_> {
    /// Replaces the values of the row of `entry` for which the device has newer ones.
    pub fn update_values(&self, key: &Key, previous: &Previous, entry: &mut PendingEntry) {
        let Some(row) = entry.row.clone().filter(|_| !entry.is_disputed) else { return };
        let query = self.rows.query;
        let mut sources = Vec::with_capacity(query.sources.len());
        for source in 0..query.sources.len() {
            let mut own = self.bind_source(source, key, &row, previous, &sources);
            self.load_values(source, previous, &mut own);
            sources.push(own);
        }
        self.compare_computed_fields(previous, &mut sources);

        let (mut values, mut predicted_fields) = (Vec::new(), Vec::new());
        for field in 0..query.plan.fields.len() {
            let (value, is_predicted) = self.select_value(field, &row, previous, &sources);
            values.push(value);
            predicted_fields.extend(is_predicted.then_some(field));
        }
        entry.value_ordinals = Vec::from_iter(sources.iter().enumerate().map(|(source, item)| {
            let shown_ordinal = item.shown_ordinal.filter(|_| item.is_shown_valid());
            let newest = item.values.get_ordinal(&list_shown_columns(query, source));
            ValueOrdinals {
                newest: newest.max(shown_ordinal.unwrap_or(0)),
                outdated: item.values.outdated_ordinal,
            }
        }));
        let is_copied = |values: &SourceValues| {
            let is_new = |row| self.rows.get_state(row).is_new;
            !values.origins.is_empty()
                || values.row.as_ref().is_some_and(|row| !values.is_confirmed && !is_new(row))
        };
        entry.has_copied_values = sources.iter().any(is_copied);
        let is_row_order = matches!(query.plan.output, Output::Rows { .. });
        entry.lacks_sort_value = is_row_order
            && query.plan.order.iter().any(|key| {
                let mut columns = query.field_reads[key.index].columns.iter();
                is_unknown(&values[key.index])
                    && columns.any(|column| column.source > 0 || is_copied(&sources[0]))
            });
        entry.watched_rows.extend(sources.iter().flat_map(|source| source.origins.clone()));
        if values == row.get_fields()[..values.len()]
            && predicted_fields == row.get_predicted_fields()
            // Otherwise the last result has supplied or contradicted values, and a restart needs that.
            && sources.iter().all(|source| source.is_confirmed || source.values.outdated_ordinal.and(source.shown_ordinal).is_none())
        {
            return;
        }
        copy_ranks(row.get_fields(), &mut values);
        let row = Row::from_root(&query.plan, values, key, true);
        let row = Arc::new(row.with_predicted_fields(predicted_fields));
        entry.watched_rows.extend(sources.into_iter().skip(1).filter_map(|source| source.row));
        // The newer values can have a link that the estimate has not followed.
        if query.sources.len() > 1 {
            self.watch_proof_rows(key, entry);
        }
        entry.has_copied_values = true;
        // The newer copy may be gone at the next checkpoint, or after a restart.
        if entry.history.is_none() {
            let former_entry = entry.member.clone().unwrap_or_else(|| row.clone());
            let retention = Retention { former_entry, was_member: entry.member.is_some() };
            entry.history = Some(self.create_history(Some(retention)));
        }
        entry.row = Some(row);
    }

    /// Marks the selected fields of the row of `entry` that rest on a column's default, or on a copy of a join
    /// partner that is older than the query.
    pub fn mark_assumed_fields(&self, key: &Key, entry: &mut PendingEntry) {
        let Some(row) = entry.row.as_mut().filter(|row| row.has_pending_writes()) else { return };
        let query = self.rows.query;
        let mut assumed_columns = Vec::new();
        for (source, compiled) in query.sources.iter().enumerate() {
            let key = match compiled.kind {
                None => Some(key.clone()),
                Some(LinkKind::Subquery) => None,
                Some(_) => find_partner(query, row, source).map(|partner| partner.1),
            };
            let Some(id) = key.map(|key| RowId { table: compiled.table.id, key }) else { continue };
            let state = self.rows.get_state(&id);
            let is_copied = source > 0 && !state.confirmed_sources.contains(&source);
            let copied_data = is_copied.then(|| collect_data(self.rows, &id));
            let is_outdated = |column: usize| {
                let is_current = |(number, datum): &(usize, Datum)| {
                    *number == column && datum.ordinal >= self.rows.members.progress.ordinal
                };
                copied_data.as_ref().is_some_and(|data| !data.iter().any(is_current))
                    && !compiled.table.key.contains(&column)
                    && !compiled.link_columns.contains(&column)
            };
            let is_assumed = |column: &usize| {
                state.has_default(*column)
                    || self.rows.log.has_copied_default(&id, *column, &self.rows.range)
                    || is_outdated(*column)
            };
            let columns = list_shown_columns(query, source).into_iter().filter(is_assumed);
            assumed_columns.extend(columns.map(|column| (source, column)));
        }
        let is_assumed = |&column: &ColumnRef| {
            assumed_columns.contains(&(column.source, query.get_column_number(column)))
        };
        // A composed query also computes with the other fields of its parts.
        let field_count =
            if query.plan.is_part() { query.field_reads.len() } else { row.get_values().len() };
        let fields = Vec::from_iter((0..field_count).filter(|&field| {
            !is_unknown(&row.get_fields()[field])
                && query.field_reads[field].columns.iter().any(is_assumed)
        }));
        if fields != row.get_assumed_fields() {
            *row = Arc::new(Row::clone(row).with_assumed_fields(fields));
        }
    }

    /// Returns the pending `row` of the root `key` with unknown values in `fields`.
    pub fn remove_values(&self, key: &Key, row: &Row, fields: &[usize]) -> Row {
        let (plan, mut values) = (&self.rows.query.plan, row.get_fields().to_vec());
        fields.iter().for_each(|&field| values[field] = Value::Unknown);
        let predicted = row.get_predicted_fields().iter().filter(|field| !fields.contains(field));
        Row::from_root(plan, values, key, true).with_predicted_fields(predicted.copied().collect())
    }

    /// Finds the row of `source`. `sources` has those before it.
    fn bind_source(
        &self,
        source: usize,
        root_key: &Key,
        row: &Row,
        previous: &Previous,
        sources: &[SourceValues],
    ) -> SourceValues {
        let (query, compiled) = (self.rows.query, &self.rows.query.sources[source]);
        let bind_key = |key: Option<Key>, is_replaced| SourceValues {
            row: key.map(|key| RowId { table: compiled.table.id, key }),
            is_replaced,
            ..SourceValues::default()
        };
        if source == 0 || compiled.kind == Some(LinkKind::Subquery) {
            return bind_key((source == 0).then(|| root_key.clone()), false);
        }
        let find_key = |row| Some(find_partner(query, row, source)?.1);
        let parent = &sources[compiled.parent];
        let link = parent.values.image.get_values(&compiled.parent_link_columns);
        let key = compiled.table.extract_key(&compiled.link_columns, &link);
        let key = key.and_then(|key| encode_lookup_key(&key));
        let plan_source = &query.plan.sources[source];
        let is_left_join = compiled.kind == Some(LinkKind::LeftJoin);
        if parent.is_estimate_valid() {
            return bind_key(find_key(row).or(key.filter(|_| !is_left_join)), false);
        }
        let has_partner = !is_left_join
            || plan_source.link.iter().all(|link| link.has_foreign_key)
                && plan_source.filter.is_empty()
                && plan_source.residual.is_empty();
        match previous.row {
            _ if is_left_join && (parent.is_null || link.contains(&Value::Null)) => {
                SourceValues { is_null: true, ..bind_key(None, true) }
            }
            _ if key.is_some() && (has_partner || key == find_key(row)) => bind_key(key, true),
            Some(shown)
                if parent.is_shown_valid() && !self.is_link_changed(source, parent, previous) =>
            {
                let key = find_key(shown);
                let is_null = EntryPath::new(query, shown.get_fields())
                    .iter_children(source)
                    .next()
                    .is_none();
                SourceValues { is_null, ..bind_key(key, true) }
            }
            _ => bind_key(None, true),
        }
    }

    fn is_link_changed(&self, source: usize, parent: &SourceValues, previous: &Previous) -> bool {
        let mut columns = self.rows.query.sources[source].parent_link_columns.iter();
        columns.any(|&column| self.is_recently_written(parent, column, previous))
    }

    /// Whether a write or a rollback has changed `column` since the last result.
    fn is_recently_written(
        &self,
        values: &SourceValues,
        column: usize,
        previous: &Previous,
    ) -> bool {
        let range = self.rows.log.get_range(previous.recent.shown_id);
        values.row.iter().any(|row| {
            previous.recent.rollbacks.changes_value(row, column)
                || self.rows.log.find_last_assignment(row, column, &range, u64::MAX).is_some()
        })
    }

    /// Appends the values that the writes to `row` would compute at the query's position, where its origins
    /// may have changed. Returns [`SourceValues::origins`].
    fn add_copied_data(
        &self,
        source: usize,
        row: &RowId,
        data: &mut Vec<(usize, Datum)>,
    ) -> Vec<RowId> {
        let (QueryRows { query, log, members, .. }, state) = (self.rows, self.rows.get_state(row));
        let mut origins = Vec::new();
        for column in list_shown_columns(query, source) {
            let ids = [state.replacement_id, state.get_write_id(column)];
            let inputs = ids.iter().filter_map(|&id| log.get_mutation(id)).flat_map(|mutation| {
                let is_present = |origin: &RowId| {
                    mutation
                        .images
                        .get(origin)
                        .is_none_or(|image| image.presence != Presence::Absent)
                };
                let inputs = mutation.find_only_write(row).map(|write| write.list_origins(column));
                inputs.filter(|input| input.iter().all(is_present)).unwrap_or_default()
            });
            let origin_count = origins.len();
            origins.extend(inputs);
            if origins.len() == origin_count {
                continue;
            }
            // A large set is confirmed apart from the lists, so an earlier position can have the origin.
            let image_ordinal = state.get_datum(column, Phase::After).ordinal;
            let ordinals = image_ordinal.saturating_add(1)..members.progress.ordinal;
            let earlier = self.snapshots.iter().filter(|snapshot| {
                ordinals.contains(&snapshot.progress.ordinal)
                    && snapshot.get_memberships().iter().any(|set| set.is_partial)
            });
            for snapshot in [self.get_current_snapshot()].into_iter().chain(earlier) {
                let mut prover = Prover::new(snapshot, Standard::Strict);
                let datum = prover.prove_copy(row, column);
                origins.extend(prover.take_visited_rows());
                if !is_unknown(&datum.value) && datum.ordinal != ANY_ORDINAL {
                    data.push((column, datum));
                    break;
                }
            }
        }
        origins
    }

    fn load_values(&self, source: usize, previous: &Previous, values: &mut SourceValues) {
        let Some(row) = &values.row else { return };
        let (query, mut data) = (self.rows.query, collect_data(self.rows, row));
        values.is_confirmed = self.rows.get_state(row).confirmed_sources.contains(&source);
        values.origins = self.add_copied_data(source, row, &mut data);
        let path = previous.row.filter(|_| !values.is_confirmed).and_then(|shown| match source {
            0 => Some(EntryPath::new(query, shown.get_fields())),
            _ => find_partner(query, shown, source)
                .filter(|partner| partner.1 == row.key)
                .map(|partner| partner.0),
        });
        let mut outdated_ordinal = None;
        if let Some((path, shown)) = path.zip(previous.row) {
            let ValueOrdinals { newest: ordinal, outdated } = previous.get_value_ordinals(source);
            outdated_ordinal = outdated;
            let (compiled, mut image) = (&query.sources[source], path.get_image(source, ordinal));
            for (origin, &column) in compiled.origins.iter().zip(&compiled.table.columns) {
                // A pending row need not pass the filter that would imply a constant.
                let mut datum = image.get_datum(column).clone();
                match origin {
                    _ if previous.recent.rollbacks.changes_value(row, column) => {
                        datum = UNKNOWN_DATUM.clone()
                    }
                    Origin::Constant(_) => datum = UNKNOWN_DATUM.clone(),
                    Origin::Field(field) => datum.is_predicted = shown.is_predicted(*field),
                    Origin::Missing | Origin::WitnessKey(_) => {}
                }
                image.set_datum(column, datum);
            }
            data.extend(replay_shown(self.rows, row, image, (ordinal, previous.recent.shown_id)));
            values.shown_ordinal = Some(ordinal);
        }
        values.values = NewestValues::new(data, &list_shown_columns(query, source));
        outdated_ordinal.into_iter().for_each(|ordinal| values.values.forget_through(ordinal));
    }

    /// The last result's value of `field`, if no write and no newer copy has changed its inputs.
    fn find_shown_value(
        &self,
        field: usize,
        previous: &Previous,
        sources: &[SourceValues],
    ) -> Option<(Value, bool)> {
        let (query, shown) = (self.rows.query, previous.row?);
        // A confirmed row has no `outdated_ordinal`, so only a selected column shows its change.
        let is_changed = |column: ColumnRef| {
            let value =
                sources[column.source].values.image.get_value(query.get_column_number(column));
            query.plan.fields.iter().zip(shown.get_fields()).any(|(field, candidate)| {
                field.expr == Expr::Column(column)
                    && !is_unknown(candidate)
                    && !is_unknown(value)
                    && candidate != value
            })
        };
        let is_valid = |&column: &ColumnRef| {
            let source = &sources[column.source];
            (source.is_shown_valid()
                || source.is_confirmed && !source.is_replaced && !is_changed(column))
                && !self.is_recently_written(source, query.get_column_number(column), previous)
                && !(query.sources[column.source].kind == Some(LinkKind::LeftJoin)
                    && source.row.iter().any(|row| self.rows.get_state(row).is_deleted()))
        };
        let Reads { columns, subqueries } = &query.field_reads[field];
        let has_copy = columns.iter().any(|column| sources[column.source].is_shown_valid());
        let value = shown.get_fields()[field].clone();
        (has_copy && subqueries.is_empty() && columns.iter().all(is_valid) && !is_unknown(&value))
            .then(|| (value, shown.is_predicted(field)))
    }

    /// The value of `field`, whether it is predicted, and whether all its inputs are newer than the
    /// last result's.
    fn evaluate_newest(&self, field: usize, sources: &[SourceValues]) -> (Value, bool, bool) {
        let query = self.rows.query;
        let scope = ValueScope { query, sources };
        let (value, is_predicted) =
            evaluate_field(&query.plan.fields[field].expr, &scope, &|column| {
                scope.get_datum(column).is_predicted
            });
        let is_newer = query.field_reads[field].columns.iter().all(|&column| {
            Some(scope.get_datum(column).ordinal) > sources[column.source].shown_ordinal
        });
        (value, is_predicted, is_newer)
    }

    /// The last result has a computed field without its inputs, so only its value shows a change.
    fn compare_computed_fields(&self, previous: &Previous, sources: &mut [SourceValues]) {
        for (field, reads) in self.rows.query.field_reads.iter().enumerate() {
            let Some((shown, false)) = self.find_shown_value(field, previous, sources) else {
                continue;
            };
            let (value, is_predicted, is_newer) = self.evaluate_newest(field, sources);
            if value != shown && !is_unknown(&value) && !is_predicted {
                for column in &reads.columns {
                    let source = &mut sources[column.source];
                    let ordinal = source
                        .shown_ordinal
                        .and_then(|ordinal| ordinal.checked_sub((!is_newer).into()));
                    ordinal.into_iter().for_each(|ordinal| source.values.forget_through(ordinal));
                }
            }
        }
    }

    fn select_value(
        &self,
        field: usize,
        row: &Row,
        previous: &Previous,
        sources: &[SourceValues],
    ) -> (Value, bool) {
        let (query, reads) = (self.rows.query, &self.rows.query.field_reads[field]);
        let estimate = (row.get_fields()[field].clone(), row.is_predicted(field));
        let is_confirmed = |&column: &ColumnRef| {
            let source = &sources[column.source];
            let is_written =
                |row| self.rows.get_state(row).get_write_id(query.get_column_number(column)) > 0;
            source.is_confirmed && !source.is_replaced && !source.row.iter().any(is_written)
        };
        if query.plan.key_fields.contains(&field)
            || sources[0].is_confirmed
                && reads.columns.iter().all(is_confirmed)
                && !is_unknown(&estimate.0)
        {
            return estimate;
        }
        let is_estimate_valid =
            reads.columns.iter().all(|column| sources[column.source].is_estimate_valid());
        match (
            self.evaluate_newest(field, sources),
            self.find_shown_value(field, previous, sources),
        ) {
            ((Value::Unknown, ..), Some(shown)) | ((_, true, _), Some(shown @ (_, false))) => shown,
            ((Value::Unknown, ..), None) if is_estimate_valid => estimate,
            ((value, true, _), None) if is_estimate_valid && value == estimate.0 => estimate,
            ((value, is_predicted, _), _) => (value, is_predicted),
        }
    }
}
