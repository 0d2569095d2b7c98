//! Where a result may differ from the exact one for a pending write. A total must not ignore that.

use std::collections::BTreeMap;
use std::sync::Arc;

use foldhash::HashSet;
use muster_plan::{ColumnRef, Expr, LinkKind, Truth, Value};

use super::Display;
use super::identities::Identity;
use crate::Row;
use crate::compiled::{CompiledQuery, Origin};
use crate::evaluator::Evaluator;
use crate::implication::{is_condition_implied, is_implied};
use crate::log::Log;
use crate::members::Members;
use crate::mutation::FilteredStatement;
use crate::query_rows::QueryRows;
use crate::row_state::{Phase, RowState};
use crate::tables::{Key, Presence, RowId, TableId, is_unknown};

#[derive(Default)]
pub struct UndecidedRows {
    /// The rows that the result lacks and a write may bring in, with the values that the device has of each.
    pub rows: Vec<Arc<Row>>,
    /// The same for the rows that it leaves out behind a rejection, and for which it is incomplete.
    pub omitted_rows: Vec<Arc<Row>>,
    /// A write may also bring in, take out or change rows that the device cannot name. Each of these has
    /// the fields that such rows share, before or after the write.
    pub unnamed_rows: Vec<Arc<Row>>,
    /// The keys of the shown rows that may not match. Each has whether the writes alone leave that
    /// unknown. Another row is predicted to match, or stays for its write.
    pub shown_keys: BTreeMap<Vec<u8>, bool>,
    /// By a field with a primary key, and by the key of a written row: the fields whose confirmed values none of
    /// these rows has together with that key. They include the key's own if the write has taken the row out.
    pub(crate) outdated_fields: BTreeMap<usize, BTreeMap<Key, Vec<usize>>>,
}

impl UndecidedRows {
    pub(crate) fn add_outdated_fields(&mut self, members: &Members, log: &Log) {
        let unhashed = members.create_unhashed();
        let rows = QueryRows::new(unhashed.as_ref().unwrap_or(members), log, &[]);
        let query = rows.query;
        for row in list_written_rows(&rows) {
            let state = rows.get_state(&row);
            for source in query.iter_sources(row.table) {
                let compiled = &query.sources[source];
                let (&[key_column], None | Some(LinkKind::InnerJoin)) =
                    (&compiled.table.key[..], compiled.kind)
                else {
                    continue;
                };
                let get_value =
                    |column| state.get_datum(column, Phase::AfterWithoutImages).get_certain_value();
                let is_excluded =
                    state.is_deleted() || query.test_filter(source, get_value) == Truth::NotTrue;
                let is_changed = |&column: &ColumnRef| {
                    column.source == source && state.is_changed(query.get_column_number(column))
                };
                let indexes = 0..query.plan.fields.len();
                let is_outdated = |&index: &usize| {
                    is_excluded || query.field_reads[index].columns.iter().any(is_changed)
                };
                let fields = Vec::from_iter(indexes.filter(is_outdated));
                for (index, field) in query.plan.fields.iter().enumerate() {
                    if let Expr::Column(column) = field.expr
                        && !fields.is_empty()
                        && iter_equal_columns(query, source, key_column)
                            .any(|equal| equal == (column.source, query.get_column_number(column)))
                    {
                        let by_key = self.outdated_fields.entry(index).or_default();
                        by_key.entry(row.key.clone()).or_default().extend(&fields);
                    }
                }
            }
        }
    }
}

fn list_written_rows(rows: &QueryRows) -> HashSet<RowId> {
    let QueryRows { query, log, range, .. } = rows;
    let rows = log.iter_after(range.watermark).flat_map(|item| item.iter_written_rows());
    rows.filter(|row| query.reads_table(row.table)).cloned().collect()
}

/// One query on the real tables, which the writes name, and the memberships of its position.
struct Search<'a> {
    rows: &'a QueryRows<'a>,
    members: &'a Members,
    peers: &'a [&'a Members],
    undecided: UndecidedRows,
}

impl Display {
    /// `members` and `log` are those of the last result. `peers` are the memberships of its position.
    pub fn list_undecided_rows(
        &self,
        members: &Members,
        peers: &[&Members],
        log: &Log,
    ) -> UndecidedRows {
        let unhashed = members.create_unhashed();
        let rows = QueryRows::new(unhashed.as_ref().unwrap_or(members), log, &[]);
        let mut search = Search { rows: &rows, members, peers, undecided: Default::default() };
        for key in &self.hidden_roots {
            let mut evaluator = Evaluator::new(&rows, key, rows.members.get_row(key));
            evaluator.estimate_whole_root();
            let UndecidedRows { rows, omitted_rows, .. } = &mut search.undecided;
            if self.entries[key].is_omitted { omitted_rows } else { rows }
                .push(evaluator.create_row());
        }
        let entries = self.entries.iter().take_while(|_| self.undecided_count > 0);
        for (key, entry) in entries.filter(|(_, entry)| entry.is_undecided) {
            if let Some(row) = &entry.row {
                let mut evaluator = Evaluator::new(&rows, key, rows.members.get_row(key));
                let estimate = evaluator.estimate_whole_root();
                // A member also stays if only a copy from another position fails it.
                let is_unknown = estimate.after == Truth::Unknown && estimate.is_changed
                    || estimate.after == Truth::NotTrue && entry.member.is_some();
                let has_left = entry.member.is_none()
                    && entry.get_retention().is_some_and(|retention| retention.was_member);
                // An old image alone is no doubt: it depends on the open queries whether one confirms it.
                if is_unknown || has_left || evaluator.inputs.has_prediction {
                    search.undecided.shown_keys.insert(row.get_key().to_vec(), is_unknown);
                }
            }
        }
        for row in self.unknown_target_writes.iter_rows() {
            if !self.query.hashed_tables.contains(&row.table) {
                let sources = rows.query.iter_sources(row.table).filter(|&source| source > 0);
                sources.for_each(|source| search.add_linked_rows(source, &rows.get_state(row)));
            }
        }
        if self.has_hashed_write {
            self.add_unmatched_roots(&mut search);
            search.add_hashed_partners();
        }
        if self.query.has_unpredicted_write(log, rows.range.watermark) {
            search.add_statement_targets();
        }
        search.undecided
    }

    /// The written roots whose entries the device cannot identify or update, because a key is hashed.
    fn add_unmatched_roots(&self, search: &mut Search) {
        let has_real_keys = self.query.get_hashed_root_table().is_none();
        for key in self.identities.iter_keys() {
            let is_matched = match self.identities.find_identity(key) {
                None | Some(Identity::NonMember) => continue,
                Some(identity) => has_real_keys || *identity != Identity::Unknown,
            };
            let mut evaluator = Evaluator::new(search.rows, key, None);
            let estimate = evaluator.estimate_whole_root();
            let row = evaluator.create_row();
            let mut fields = (0..self.query.plan.fields.len()).filter(|&field| {
                !is_matched || has_real_keys && is_unknown(&row.get_fields()[field])
            });
            let is_undecided = estimate.is_changed
                && (estimate.after == Truth::Unknown || !is_matched)
                || [estimate.before, estimate.after] != [Truth::NotTrue; 2]
                    && fields.any(|field| evaluator.is_field_changed(field));
            if is_undecided {
                let previous_row = Arc::new(evaluator.create_previous_row());
                search.undecided.unnamed_rows.extend([previous_row, row]);
            }
        }
    }
}

impl Search<'_> {
    /// Adds the entries of one row of `source`, whose values `get_value` returns by column number.
    fn add_unnamed_row<'a>(&mut self, source: usize, get_value: impl Fn(usize) -> &'a Value) {
        let row = create_shared_row(self.rows.query, source, get_value);
        self.undecided.unnamed_rows.push(row);
    }

    fn add_linked_rows(&mut self, source: usize, state: &RowState) {
        let phases = [(!state.is_new).then_some(Phase::Before), Some(Phase::After)];
        for phase in phases.into_iter().flatten() {
            self.add_unnamed_row(source, |column| state.get_value(column, phase));
        }
    }

    /// The roots of a written row with a hashed key, unless the device can name all of them.
    fn add_hashed_partners(&mut self) {
        let query = self.rows.query;
        let mut rows = list_written_rows(self.rows);
        rows.retain(|row| self.members.query.hashed_tables.contains(&row.table));
        for row in rows {
            let state = self.rows.get_state(&row);
            for source in query.iter_sources(row.table).filter(|&source| source > 0) {
                if self.may_have_unnamed_roots(source, &state) {
                    self.add_linked_rows(source, &state);
                }
            }
        }
    }

    fn may_have_unnamed_roots(&self, source: usize, state: &RowState) -> bool {
        let (query, compiled) = (self.rows.query, &self.rows.query.sources[source]);
        let test_filter = |presence, phase| match presence {
            Presence::Absent => Truth::NotTrue,
            _ => query.test_filter(source, |column| state.get_value(column, phase)),
        };
        let before = test_filter(state.presence_before, Phase::Before);
        let after = test_filter(state.presence_after, Phase::After);
        let is_changed = |column| state.is_changed(column);
        let is_match_changed = state.replacement_id > 0
            || compiled.relation_columns.iter().copied().any(is_changed)
            || query.iter_filter_columns(source).any(is_changed)
                && [before, after] != [Truth::True; 2];
        let has_link =
            |phase| !state.get_values(&compiled.link_columns, phase).iter().any(is_unknown);
        let names_root = compiled.parent == 0
            && query.sources[0].table.is_key_covered(&compiled.parent_link_columns)
            && (state.is_new || has_link(Phase::Before))
            && (state.is_deleted() || has_link(Phase::After));
        if names_root
            || [before, after] == [Truth::NotTrue; 2]
            || state.is_new && compiled.table.is_key_covered(&compiled.link_columns)
            || !is_match_changed && !iter_field_columns(query, source).any(is_changed)
        {
            return false;
        }
        let may_add_roots = is_match_changed
            && compiled.kind != Some(LinkKind::LeftJoin)
            && (after != Truth::NotTrue || !compiled.is_monotone);
        may_add_roots || compiled.parent > 0 || !self.has_values(0, &compiled.parent_link_columns)
    }

    /// The rows that a statement without a key may change, and that the device has not found.
    fn add_statement_targets(&mut self) {
        let QueryRows { query, log, range, .. } = self.rows;
        let (mut unknown_columns, mut updated_columns) = (HashSet::default(), HashSet::default());
        for row in list_written_rows(self.rows) {
            let state = self.rows.get_state(&row);
            let sources = query.iter_sources(row.table);
            let columns =
                Vec::from_iter(sources.flat_map(|source| &query.sources[source].table.columns));
            let updated =
                columns.iter().filter(|&&&column| !state.is_new && state.get_write_id(column) > 0);
            updated_columns.extend(updated.map(|&&column| (row.table, column)));
            let is_unknown = |&&column: &&usize| {
                state.is_changed(column) && is_unknown(state.get_value(column, Phase::After))
            };
            unknown_columns
                .extend(columns.into_iter().filter(is_unknown).map(|&column| (row.table, column)));
        }
        let mut mutations = log.list_unpredicted_mutations(range);
        mutations.sort_unstable_by_key(|mutation| mutation.id);
        mutations.dedup_by_key(|mutation| mutation.id);
        for statement in
            mutations.into_iter().flat_map(|mutation| mutation.list_filtered_statements())
        {
            let columns = statement.list_filter_columns();
            let is_decidable = statement.has_decidable_filter()
                && columns
                    .iter()
                    .all(|&column| !unknown_columns.contains(&(statement.table, column)));
            for source in query.iter_sources(statement.table) {
                if !statement.is_resolved(self.rows) {
                    let has_values = is_decidable && self.has_values(source, &columns);
                    self.add_targets(&statement, source, has_values, &updated_columns);
                }
            }
        }
    }

    /// `has_values` says that the device has tested the filter of `statement` on every row that an
    /// entry has of `source`. Other writes can give its rows other values in `updated_columns`.
    fn add_targets(
        &mut self,
        statement: &FilteredStatement,
        source: usize,
        has_values: bool,
        updated_columns: &HashSet<(TableId, usize)>,
    ) {
        let query = self.rows.query;
        let is_assigned = |column| statement.is_assigned(column);
        let changes_fields = iter_field_columns(query, source).any(is_assigned);
        let may_change_members = !has_values
            && statement.can_change_rows()
            && (changes_fields
                || statement.is_deletion()
                || query.iter_predicate_columns(source).any(is_assigned));
        let may_admit_rows = statement.may_improve_source(query, source);
        for (phase, is_needed) in [
            (Phase::Before, may_change_members || may_admit_rows && statement.is_deletion()),
            (Phase::After, (may_change_members || may_admit_rows) && !statement.is_deletion()),
        ] {
            let get_value = |column| match !is_assigned(column)
                && updated_columns.contains(&(statement.table, column))
            {
                true => &Value::Unknown,
                false => statement.get_value(column, phase),
            };
            if is_needed && query.test_filter(source, get_value) != Truth::NotTrue {
                let row = create_shared_row(query, source, get_value);
                match source > 0 || changes_fields && may_change_members {
                    true => self.undecided.unnamed_rows.push(row),
                    false => self.undecided.rows.push(row),
                }
            }
        }
    }

    /// Whether one membership has the real key and `columns` of every row that an entry has of `source`.
    fn has_values(&self, source: usize, columns: &[usize]) -> bool {
        let (query, table) = (self.rows.query, self.rows.query.sources[source].table.id);
        let has_columns = |other: &CompiledQuery, source: usize| {
            other.sources[source].table.id == table
                && columns.iter().all(|&column| has_column(other, source, column))
        };
        let has_every_row = |other: &CompiledQuery| match source {
            0 => is_condition_implied(query, other),
            _ => {
                let mut conjuncts = 0..other.plan.sources[0].filter.len();
                other.sources.len() == 1
                    && conjuncts.all(|index| is_implied((query, source), (other, 0), index))
            }
        };
        has_columns(&self.members.query, source)
            || self.peers.iter().any(|other| {
                other.is_exhaustive
                    && !other.is_partial
                    && has_columns(&other.query, 0)
                    && has_every_row(&other.query)
            })
    }
}

/// Whether an entry has the column with this number of `source`, or the other side of its equality.
fn has_column(query: &CompiledQuery, source: usize, column: usize) -> bool {
    iter_equal_columns(query, source, column).any(|(source, column)| {
        let compiled = &query.sources[source];
        let column = compiled.table.find_plan_column(column);
        column.is_some_and(|column| compiled.origins[column] != Origin::Missing)
    })
}

/// One column, by its source and number, and those that a link makes equal to it in every entry that
/// has a row of `source`.
fn iter_equal_columns(
    query: &CompiledQuery,
    source: usize,
    column: usize,
) -> impl Iterator<Item = (usize, usize)> {
    let links = query.sources.iter().enumerate().flat_map(move |(child, candidate)| {
        let pairs = candidate.parent_link_columns.iter().zip(&candidate.link_columns);
        pairs.filter_map(move |(&parent_column, &child_column)| {
            let (parent, child) = ((candidate.parent, parent_column), (child, child_column));
            match (source, column) {
                side if side == child => Some(parent),
                side => {
                    (side == parent && candidate.kind == Some(LinkKind::InnerJoin)).then_some(child)
                }
            }
        })
    });
    links.chain([(source, column)])
}

/// The numbers of the columns of `source` that the fields read.
fn iter_field_columns(query: &CompiledQuery, source: usize) -> impl Iterator<Item = usize> {
    let columns = query.field_reads.iter().flat_map(|reads| &reads.columns);
    columns
        .filter(move |column| column.source == source)
        .map(|&column| query.get_column_number(column))
}

/// The fields of every entry that has one row of `source`, whose values `get_value` returns by column
/// number.
fn create_shared_row<'a>(
    query: &CompiledQuery,
    source: usize,
    get_value: impl Fn(usize) -> &'a Value,
) -> Arc<Row> {
    let compiled = &query.sources[source];
    let find_value = |expr: &Expr| {
        let &Expr::Column(field) = expr else { return None };
        // An entry can also gain or lose the partner of a left join.
        let is_required = matches!(compiled.kind, None | Some(LinkKind::InnerJoin));
        let field = Some((field.source, query.get_column_number(field)))
            .filter(|_| is_required || field.source == compiled.parent)?;
        let is_equal = |&&column: &&usize| {
            iter_equal_columns(query, source, column).any(|equal_column| equal_column == field)
        };
        compiled.table.columns.iter().find(is_equal).map(|&column| get_value(column).clone())
    };
    let fields = query.plan.fields.iter();
    let values = fields.map(|field| find_value(&field.expr).unwrap_or(Value::Unknown));
    Arc::new(Row::from_fields(&query.plan, values.collect(), &[], true))
}
