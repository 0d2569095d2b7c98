//! Decides what a derived query shows for one row of its parent's result.
//!
//! As in a list, a written row that is shown leaves only by a write, a verdict or newer data.

use std::sync::Arc;

use muster_plan::{Truth, Value};

use super::evidence::find_newest_truth;
use super::{DerivedQuery, SourceRow};
use crate::compiled::{CompiledQuery, Reads};
use crate::evaluator::Evaluator;
use crate::members::{Members, get_root_key};
use crate::proof::{Prover, Snapshot, Standard};
use crate::query_rows::QueryRows;
use crate::tables::{Key, RowId, is_unknown};
use crate::{MutationId, Overlay, QueryId, Row};

pub(super) struct Entry {
    pub parent_row: Arc<Row>,
    /// The parent's confirmed entry for `root`. It can change while `parent_row` stays equal.
    pub parent_member: Option<Arc<Row>>,
    /// `None` if neither a pending nor a rejected write can concern the row.
    pub root: Option<RowId>,
    /// `None` if the row is not in the result, whatever the LIMIT.
    pub row: Option<Arc<Row>>,
    /// What the server confirmed, if that matches and the row has pending writes.
    pub member: Option<Arc<Row>>,
    /// The confirmed row has matched while this one was shown, so no write has admitted it.
    pub was_member: bool,
    /// The row is shown only because it was shown before.
    pub is_retained: bool,
    /// The device cannot tell whether the row is in the result.
    pub is_undecided: bool,
    /// The row is left out because the parent is behind a rejection that concerns it, or because
    /// the device cannot evaluate the filter on it.
    pub is_omitted: bool,
    /// A newer membership can change the entry.
    pub depends_on_evidence: bool,
    /// The parent could not decide the row.
    pub is_parent_undecided: bool,
    /// What proves the values that the filter and the order read of a pending row.
    pub proof: Proof,
}

#[derive(Clone, Copy, PartialEq)]
pub(super) enum Proof {
    /// The parent's membership and the writes.
    Parent,
    /// Other memberships or images of the parent's position.
    Position,
    Missing,
}

/// What the last result had for a row.
#[derive(Clone, Copy, Default)]
pub(super) struct Previous<'a> {
    /// `None` if it is known only from the store.
    pub entry: Option<&'a Entry>,
    pub was_shown: bool,
    pub was_member: bool,
    /// The last mutation that the row reflected.
    pub shown_id: MutationId,
}

pub(super) struct Decider<'a> {
    pub overlay: &'a Overlay,
    pub query: &'a DerivedQuery,
    pub parent_id: QueryId,
    pub parent: &'a QueryRows<'a>,
    pub composed: Option<&'a Arc<CompiledQuery>>,
    /// The last rejection that the last result reflects.
    pub rejected_id: MutationId,
}

pub(super) fn get_root_id(parent: &Members, row: &Row) -> RowId {
    let key = row.find_key_suffix(&parent.query.plan).map(Key::from_slice);
    let key = key.unwrap_or_else(|| get_root_key(&parent.query, row));
    RowId { table: parent.query.sources[0].table.id, key }
}

impl Decider<'_> {
    /// Returns `None` if the row does not match, and no write concerns the result through it.
    pub fn decide_row(&self, parent_row: &Arc<Row>, previous: Previous) -> Option<Entry> {
        let (source_row, is_pending) =
            (self.query.bind_row(parent_row), parent_row.has_pending_writes());
        let truth = source_row.test_filter();
        if truth == Truth::NotTrue && !is_pending {
            return None;
        }
        let mut entry = Entry {
            parent_row: parent_row.clone(),
            parent_member: None,
            root: None,
            row: None,
            member: None,
            was_member: true,
            is_retained: false,
            is_undecided: false,
            is_omitted: false,
            depends_on_evidence: false,
            is_parent_undecided: false,
            proof: Proof::Parent,
        };
        if truth == Truth::Unknown && !is_pending {
            return Some(Entry { is_omitted: true, ..entry });
        }
        let get_root = || get_root_id(self.parent.members, parent_row);
        let is_disputed = self.parent.log.get_last_rejected_id() > self.parent.range.watermark
            && self.parent.find_dispute(&get_root()).is_some();
        if !is_pending && !is_disputed {
            return Some(Entry { row: Some(source_row.create_entry()), ..entry });
        }

        let root = get_root();
        let parent_member = self.parent.members.get_row(&root.key);
        let member = parent_member.and_then(|member| self.query.project_row(member));
        let is_parent_undecided = self.overlay.is_root_undecided(self.parent_id, &root.key);
        let parent_display = self.overlay.queries[&self.parent_id].display.as_ref();
        let former_entry = parent_display
            .filter(|_| parent_member.is_none())
            .and_then(|display| display.find_former_entry(&root.key));
        let is_stored_by_parent = former_entry.is_some();
        let is_parent_retained = is_parent_undecided && is_stored_by_parent;
        // A row that the parent only retains does not enter through another writer's change.
        let is_retained_match = truth == Truth::True && is_parent_retained;
        let truth = if is_retained_match { Truth::Unknown } else { truth };
        let was_shown = previous.was_shown
            || is_retained_match
                && former_entry.is_some_and(|former| {
                    self.has_matched(&root, former) || self.overlay.faults.skip_former_match
                });
        let previous = Previous { was_shown, ..previous };
        entry.was_member = member.is_some() || previous.was_shown && previous.was_member;
        let mut is_shown = match truth {
            Truth::True => true,
            Truth::Unknown => previous.was_shown || member.is_some(),
            Truth::NotTrue => {
                previous.was_shown && !self.is_removed_locally(&source_row, &root, previous, &entry)
            }
        };
        entry.is_retained =
            is_shown && (truth == Truth::NotTrue || truth == Truth::Unknown && member.is_none());
        entry.is_undecided = truth == Truth::Unknown || entry.is_retained;
        if is_shown && (self.query.plan.limit.is_some() || member.is_none()) {
            entry.proof = self.prove_inputs(&root, parent_row, parent_member.is_some());
        }
        // No entry of a hashed table has the real key of a row that the parent has admitted.
        let is_unlisted =
            parent_member.is_none() && self.parent.query.get_hashed_root_table().is_some();
        if is_shown && (is_disputed || member.is_none()) && !is_unlisted {
            let standard = if member.is_some() { Standard::Strict } else { Standard::Admission };
            is_shown = self.apply_newer_data(&root, standard, is_disputed, previous, &mut entry);
        }
        // After a restart, the parent may be unable to decide the row.
        entry.is_retained |= is_shown && is_stored_by_parent;
        let corrected_row = parent_member
            .filter(|_| is_shown && is_disputed)
            .and_then(|member| self.correct_row(&root, member));
        let source_row = corrected_row.as_ref().map_or(source_row, |row| self.query.bind_row(row));
        entry.row = is_shown.then(|| source_row.create_entry());
        if corrected_row.is_some() {
            entry.proof = Proof::Missing;
        }
        entry.member = member.filter(|_| is_pending);
        entry.is_undecided |= is_shown && is_parent_undecided;
        entry.is_parent_undecided = is_parent_undecided;
        entry.parent_member = parent_member.cloned();
        entry.root = Some(root);
        let is_needed =
            is_shown || entry.member.is_some() || entry.is_undecided || entry.depends_on_evidence;
        is_needed.then_some(entry)
    }

    /// Whether each conjunct holds for `former_entry`, or reads a column of `root` that a pending write assigns.
    fn has_matched(&self, root: &RowId, former_entry: &Row) -> bool {
        let (state, former) = (self.parent.get_state(root), self.query.bind_row(former_entry));
        let mut conjuncts = self.query.plan.sources[0].filter.iter().zip(former.test_conjuncts());
        conjuncts.all(|(conjunct, truth)| {
            let columns = Reads::new([conjunct]).columns.into_iter();
            let mut inputs = columns.flat_map(|column| self.iter_root_inputs(column.column));
            truth == Truth::True || inputs.any(|input| state.get_write_id(input) > 0)
        })
    }

    /// The numbers of the root's columns from which the parent computes `column` of this query's source.
    fn iter_root_inputs(&self, column: usize) -> impl Iterator<Item = usize> {
        let (parent, field) = (self.parent.query, self.query.parent_indexes[column]);
        let inputs = field.into_iter().flat_map(|field| &parent.field_reads[field].columns);
        inputs.filter(|input| input.source == 0).map(|&input| parent.get_column_number(input))
    }

    /// The parent keeps a disputed member whole if the newer data lacks one of its columns. Returns it with
    /// the newer values if this query reads none of those columns, and they are proven to match.
    fn correct_row(&self, root: &RowId, member: &Arc<Row>) -> Option<Arc<Row>> {
        let mut evaluator = Evaluator::new(self.parent, &root.key, Some(member));
        evaluator.estimate_root();
        let outdated_fields = self.parent.list_outdated_fields(&evaluator.inputs.disputed_rows);
        let ordinal = self.parent.members.progress.ordinal;
        let plan = &self.query.plan;
        let inputs = Reads::new(
            plan.sources[0].filter.iter().chain(plan.fields.iter().map(|field| &field.expr)),
        );
        let mut fields =
            inputs.columns.iter().filter_map(|column| self.query.parent_indexes[column.column]);
        (!outdated_fields.is_empty()
            && !fields.any(|field| outdated_fields.contains(&field))
            && find_newest_truth(self.parent, self.composed?, ordinal, &root.key, Standard::Strict)
                == Truth::True)
            .then(|| evaluator.create_row())
    }

    /// A row whose inputs come from an old image may be elsewhere, so it cannot push another one out.
    fn prove_inputs(&self, root: &RowId, parent_row: &Row, is_member: bool) -> Proof {
        let plan = &self.query.plan;
        let sort_values = plan.order.iter().map(|key| &plan.fields[key.index].expr);
        let columns = Reads::new(plan.sources[0].filter.iter().chain(sort_values)).columns;
        let fields = columns.iter().filter_map(|column| self.query.parent_indexes[column.column]);
        let is_known = |&field: &usize| {
            !parent_row.is_predicted(field) && !is_unknown(&parent_row.get_fields()[field])
        };
        let is_proven = |snapshot: &Snapshot| {
            let mut prover = Prover::new(snapshot, Standard::Strict);
            prover.test_root(&root.key).after == Truth::True
                && fields.clone().filter(is_known).all(|field| match prover.evaluate_field(field) {
                    (Value::Unknown, is_changed) => is_member && !is_changed,
                    (value, _) => value == parent_row.get_fields()[field],
                })
        };
        if is_proven(&Snapshot::new(self.parent, &[self.parent.members], false)) {
            return Proof::Parent;
        }
        let snapshots = Snapshot::group_by_position(self.parent, self.parent.memberships);
        match snapshots.iter().find(|snapshot| snapshot.has_judged_query()).is_some_and(is_proven) {
            true => Proof::Position,
            false => Proof::Missing,
        }
    }

    /// Whether a new write or rollback, and not a checkpoint, makes a shown row fail the filter.
    fn is_removed_locally(
        &self,
        row: &SourceRow,
        root: &RowId,
        previous: Previous,
        entry: &Entry,
    ) -> bool {
        let (log, parent) = (self.parent.log, self.parent.query);
        let is_rolled_back = log.list_rejections_after(self.rejected_id).into_iter().any(|id| {
            // A later write to the root may have computed a value from the rejected one.
            let is_affected = |mutation_id: &MutationId| {
                *mutation_id == id
                    || self.parent.range.rebase.mutations.get(mutation_id).is_some_and(|later| {
                        later.writes.iter_row(root).any(|write| {
                            write
                                .assignments
                                .iter()
                                .any(|(column, _)| !write.list_origins(*column).is_empty())
                        })
                    })
            };
            parent.sources.len() > 1 || log.get_write_ids(root, id - 1).iter().any(is_affected)
        });
        if is_rolled_back && !entry.was_member {
            return true;
        }
        if log.get_last_id() <= previous.shown_id {
            return false;
        }
        let earlier = previous.entry.map(|earlier| self.query.bind_row(&earlier.parent_row));
        let writes = log.iter_after(previous.shown_id).flat_map(|item| item.writes.iter_row(root));
        let assignments = writes.flat_map(|write| &write.assignments);
        let assigned_columns = Vec::from_iter(assignments.map(|assignment| assignment.0));
        let is_written = |column: usize| {
            earlier.as_ref().is_some_and(|earlier| earlier.values[column] != row.values[column])
                || self.iter_root_inputs(column).any(|input| assigned_columns.contains(&input))
        };
        self.query.plan.sources[0].filter.iter().zip(row.test_conjuncts()).any(
            |(conjunct, truth)| {
                truth == Truth::NotTrue
                    && Reads::new([conjunct]).columns.iter().any(|column| is_written(column.column))
            },
        )
    }

    /// Returns whether a row that a write admits, or that a rejection disputes, is shown.
    fn apply_newer_data(
        &self,
        root: &RowId,
        standard: Standard,
        is_disputed: bool,
        previous: Previous,
        entry: &mut Entry,
    ) -> bool {
        entry.depends_on_evidence = true;
        let ordinal = self.parent.members.progress.ordinal;
        let find_truth = |ordinal: u64, standard| {
            let has_data = self.parent.memberships[0].progress.ordinal > ordinal;
            self.composed.filter(|_| has_data).map_or(Truth::Unknown, |composed| {
                find_newest_truth(self.parent, composed, ordinal, &root.key, standard)
            })
        };
        let mut decided_id = self.overlay.get_decided_id();
        let truth = match find_truth(ordinal, standard) {
            // Another membership of the parent's position may have newer values than an image.
            Truth::Unknown if entry.proof == Proof::Missing && !is_disputed => {
                // That position does not reflect the writes that were accepted since.
                decided_id = self.parent.range.watermark;
                find_truth(ordinal.saturating_sub(1), Standard::Strict)
            }
            truth => truth,
        };
        let log = self.parent.log;
        let has_undecided_write = || log.is_written(root, &log.get_range(decided_id));
        let was_disproved = previous.entry.is_some_and(|earlier| {
            earlier.row.is_none() && Arc::ptr_eq(&earlier.parent_row, &entry.parent_row)
        });
        let is_shown = match truth {
            Truth::True => return true,
            Truth::Unknown if !is_disputed && !was_disproved => return true,
            Truth::Unknown => previous.was_shown,
            Truth::NotTrue => previous.was_shown && has_undecided_write(),
        };
        entry.is_omitted = !is_shown && truth == Truth::Unknown && is_disputed;
        entry.is_undecided = is_shown || truth == Truth::Unknown || !is_disputed;
        entry.is_retained = is_shown;
        is_shown
    }
}
