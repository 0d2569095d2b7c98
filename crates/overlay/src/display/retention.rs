//! Decides whether a shown row stays although the estimate no longer has it.

use std::sync::Arc;

use muster_plan::{Action, ColumnRef, Truth};

use super::decision::{Decider, Previous};
use super::entry::{PendingEntry, Retention};
use crate::Row;
use crate::compiled::CompiledQuery;
use crate::entry::EntryPath;
use crate::evaluator::Evaluator;
use crate::mutation::LoggedMutation;
use crate::proof::{
    Outcome, Prover, RecentChanges, Standard, find_newest_proven_truth, find_newest_truth,
};
use crate::query_rows::QueryRows;
use crate::rollbacks::Rollbacks;
use crate::tables::{Key, Presence, RowId, UNKNOWN_DATUM, is_unknown};
use crate::target_search::identify_unstored_search;

/// The fields that have a link of the root, or a value of a partner.
fn list_linked_fields(query: &CompiledQuery) -> Vec<usize> {
    let is_linked = |&column: &ColumnRef| {
        let number = query.get_column_number(column);
        column.source > 0
            || !query.sources[0].table.key.contains(&number)
                && query.iter_link_columns(0).any(|link_column| link_column == number)
    };
    (0..query.field_reads.len())
        .filter(|&index| query.field_reads[index].columns.iter().any(is_linked))
        .collect()
}

impl<'a> Decider<'a> {
    /// Returns the retention of a shown row, unless something proves that it must leave.
    pub fn find_retention(
        &self,
        key: &'a Key,
        shown: &Arc<Row>,
        previous: &Previous<'a>,
        entry: &mut PendingEntry,
    ) -> Option<Retention> {
        let root = self.get_root_id(key);
        // Only another insert can make up for the rejection of the root's insert.
        if entry.member.is_none()
            && previous.recent.rollbacks.has_insertion(&root)
            && self.rows.get_state(&root).replacement_id == 0
        {
            return None;
        }
        // A rejection or a checkpoint can give an earlier deletion this target.
        if self.rows.get_state(&root).is_deleted() || self.is_removed_by_partner(key, previous) {
            return None;
        }
        let earlier = previous.entry.and_then(PendingEntry::get_retention);
        let member = self.rows.members.get_row(key).or(previous.member);
        let was_member = member.is_some() || earlier.is_some_and(|earlier| earlier.was_member);
        let former_entry = member.or(earlier.map(|earlier| &earlier.former_entry));
        // After a write to a link, only the shown row has the link values, unless it is rolled back.
        let is_relinked = previous.entry.is_some_and(|entry| entry.has_changed_link)
            || earlier.is_some() && entry.has_changed_link;
        let (query, rollbacks) = (self.rows.query, previous.recent.rollbacks);
        let is_link_rolled_back = |row: &RowId| {
            let mut columns =
                query.iter_sources(row.table).flat_map(|source| query.iter_link_columns(source));
            columns.any(|column| rollbacks.has_column(row, column))
        };
        let mut former_entries = [
            (is_relinked || former_entry.is_none()).then_some(shown),
            former_entry.filter(|_| !is_relinked || rollbacks.iter_rows().next().is_some()),
        ];
        let has_rejected_link =
            previous.entry.iter().flat_map(|item| &item.written_rows).any(is_link_rolled_back);
        if has_rejected_link && !was_member {
            former_entries = [None; 2];
        } else if has_rejected_link {
            former_entries.reverse();
        }
        let earlier_entry = earlier
            .filter(|_| is_relinked && (was_member || !has_rejected_link))
            .map(|earlier| &earlier.former_entry);
        // A retained row can have taken a link from a newer copy that no membership has any more.
        let newer_entry = earlier
            .filter(|earlier| {
                !is_relinked && earlier.former_entry.get_fields() != shown.get_fields()
            })
            .filter(|_| rollbacks.iter_rows().all(|row| !is_link_rolled_back(row)))
            .map(|_| shown);
        // The server has inserted the row with the links that their origin had by then.
        let is_inserted =
            previous.entry.is_some_and(|entry| entry.has_copied_link) && !entry.has_copied_link;
        // An accepted write has changed the link before the rejected one did, so neither entry has it.
        let is_outdated = |entry: &Arc<Row>| {
            let former = EntryPath::new(query, entry.get_fields()).get_image(0, 0);
            let image = rollbacks
                .mutations
                .iter()
                .find(|mutation| mutation.writes.has_row(&root))
                .and_then(|mutation| mutation.images.get(&root));
            image.is_some_and(|image| {
                query.iter_link_columns(0).any(|column| {
                    let values = [image, &former].map(|item| item.get_value(column));
                    values[0] != values[1] && !values.into_iter().any(is_unknown)
                })
            })
        };
        let unlinked_entry = (is_inserted
            || has_rejected_link && former_entry.is_some_and(is_outdated)
            || has_rejected_link && !was_member)
            .then(|| Arc::new(self.remove_values(key, shown, &list_linked_fields(query))));
        former_entries
            .into_iter()
            .flatten()
            .chain(earlier_entry)
            .chain(newer_entry)
            .chain(&unlinked_entry)
            .map(|former_entry| Retention { former_entry: former_entry.clone(), was_member })
            .find(|retention| self.is_retained(key, previous, retention, entry))
    }

    fn is_retained(
        &self,
        key: &'a Key,
        previous: &Previous<'a>,
        retention: &Retention,
        entry: &mut PendingEntry,
    ) -> bool {
        let (rows, members) = (self.rows, self.rows.members);
        let (root, ordinal) = (self.get_root_id(key), members.progress.ordinal);
        // An assumed link removes a member only together with a rejected write to the linked row.
        let newer_truth = match entry.member.is_some() && !entry.has_disputed_partner {
            true => find_newest_proven_truth(self.retention_snapshots, ordinal, key),
            false => find_newest_truth(self.retention_snapshots, ordinal, Standard::Strict, key),
        };
        // A replayed result must not drop a row, on today's data, that a later write keeps.
        let has_hidden_write = rows.log.has_hidden_write(&root, self.environment.decided_id);
        let is_written_after = |watermark| {
            has_hidden_write || rows.log.is_written(&root, &rows.log.get_range(watermark))
        };
        let watermark = members.progress.watermark;
        let is_undecided = is_written_after(self.environment.decided_id.max(watermark));
        // A rollback then only reveals another writer's change, which removes no written row.
        let ignores_rollbacks = is_undecided
            && entry.member.is_none()
            && !self.may_rest_on_rejection(key, previous, retention);
        let no_rollbacks = Rollbacks::default();
        let rollbacks = if ignores_rollbacks { &no_rollbacks } else { previous.recent.rollbacks };
        let mut prover = Prover::new(self.get_retention_snapshot(), Standard::Retention)
            .with_history(
                rows.query,
                &retention.former_entry,
                RecentChanges { rollbacks, ..previous.recent },
            );
        // A member is no ghost, so an assumption is no reason to remove it.
        prover.assumes_links = entry.member.is_none();
        let outcome = prover.test_root(key);
        let proof_rows = prover.take_visited_rows();
        if !retention.was_member
            && !ignores_rollbacks
            && newer_truth != Truth::True
            && (self.is_admission_rolled_back(key, previous, retention)
                || outcome.after != Truth::True
                    && self.has_lost_last_cause(&root, previous, &proof_rows))
        {
            return false;
        }
        // A written row that has left the membership may have other links than it had.
        let may_have_other_links = || {
            let mut prover = Prover::without_assumptions(self.get_retention_snapshot());
            retention.was_member
                && rollbacks.mutations.is_empty()
                && is_written_after(watermark)
                && prover.test_root(key).after != Truth::NotTrue
        };
        let is_disproved =
            outcome.after == Truth::NotTrue && outcome.is_recent && !may_have_other_links()
                || newer_truth == Truth::NotTrue && !is_undecided
                || self.is_removed_by_new_write(key, previous, entry);
        let may_match = outcome.after != Truth::NotTrue;
        // A newer image can have replaced the link by which a write admitted the root.
        let was_admitted = !retention.was_member
            && previous.entry.is_some_and(|entry| entry.get_retention().is_some())
            && rows.query.sources[1..]
                .iter()
                .any(|source| rows.log.is_table_written(source.table.id, watermark));
        // A restart cannot find the target of a large statement again once it has left its set.
        let may_be_unstored_target = || {
            previous.entry.is_some_and(|entry| {
                entry.get_retention().is_some() && entry.written_rows.is_empty()
            }) && {
                let fingerprint = identify_unstored_search(&rows.query.plan.sources[0].table.name);
                rows.log.iter_lookup_ordinals(fingerprint, &rows.range).next().is_some()
            }
        };
        // The membership says nothing about such a row, and only a checkpoint can be held for it.
        let is_admitted_beyond_window = (!retention.was_member
            || rows.find_dispute(&root).is_some())
            && previous.ordinal == ordinal
            && (!members.is_inside_window(retention.former_entry.get_sort_key())
                || !members.is_exhaustive
                    && proof_rows.iter().any(|row| self.has_order_write(row)));
        // The newer data on which a row has outlasted the rejection of a write to it may be gone.
        let has_outlasted_rejection = rows.find_dispute(&root).is_some()
            && previous.entry.is_some_and(|entry| entry.get_retention().is_some())
            && previous
                .recent
                .rollbacks
                .mutations
                .iter()
                .all(|mutation| !mutation.writes.has_row(&root));
        let is_pinned = is_written_after(watermark) || may_be_unstored_target();
        let is_retained = !is_disproved
            && (is_pinned
                || newer_truth == Truth::True && (entry.depends_on_evidence || was_admitted)
                || may_match
                    && (entry.member.is_some()
                        || outcome.may_gain
                        || is_admitted_beyond_window
                        || has_outlasted_rejection));
        entry.is_unproven = is_retained && !is_pinned;
        entry.is_disproved = is_retained && !may_match;
        entry.watched_rows.extend(proof_rows);
        is_retained
    }

    /// Whether a pending write assigns a column of `row` that the query is sorted by.
    fn has_order_write(&self, row: &RowId) -> bool {
        let (query, state) = (self.rows.query, self.rows.get_state(row));
        (query.iter_sources(row.table).flat_map(|source| &query.sources[source].order_columns))
            .any(|&column| state.get_write_id(column) > 0)
    }

    /// Whether a write since the last result is proven to take the root out. Unlike a checkpoint, it does
    /// so although a partner is written, unless the root already stays for such a write.
    fn is_removed_by_new_write(
        &self,
        key: &Key,
        previous: &Previous,
        entry: &PendingEntry,
    ) -> bool {
        let ordinal = self.rows.members.progress.ordinal;
        if previous.recent.shown_id >= self.rows.log.get_last_id() || previous.ordinal != ordinal {
            return false;
        }
        let recent = RecentChanges { rollbacks: &Rollbacks::default(), ..previous.recent };
        let test_root =
            |snapshot| Prover::without_assumptions(snapshot).with_recent(recent).test_root(key);
        let is_removal = |outcome: Outcome| outcome.after == Truth::NotTrue && outcome.is_recent;
        // A disputed row is shown on newer data, so that data also decides what a write does to it.
        let newer = (self.retention_snapshots.iter())
            .take_while(|snapshot| entry.is_disputed && snapshot.progress.ordinal > ordinal);
        newer
            .map(test_root)
            .find(|candidate| candidate.after != Truth::Unknown)
            .is_some_and(is_removal)
            || previous.entry.is_some_and(|entry| entry.history.is_none())
                && is_removal(test_root(self.get_retention_snapshot()))
    }

    /// Whether a write that has just been rejected may have brought the root in. A former member needed
    /// that only if the device knew it to fail before the write.
    fn may_rest_on_rejection(
        &self,
        key: &Key,
        previous: &Previous<'a>,
        retention: &Retention,
    ) -> bool {
        if previous.recent.rollbacks.mutations.is_empty() {
            return false;
        }
        // The last known links say which rows the root was shown with.
        let mut prover = Prover::new(self.get_retention_snapshot(), Standard::Retention)
            .with_history(self.rows.query, &retention.former_entry, previous.recent);
        prover.test_root(key);
        let mut rows = prover.take_visited_rows();
        rows.extend(previous.entry.iter().flat_map(|item| item.written_rows.clone()));
        let is_recomputed = |row: &RowId| {
            let state = self.rows.get_state(row);
            previous.recent.rollbacks.iter_columns(row).any(|column| {
                state.get_write_id(column) > 0
                    && self.rows.query.is_predicate_column(row.table, column)
            })
        };
        // A remaining write has computed a value of the condition from a rejected one.
        if rows.iter().any(is_recomputed) {
            return true;
        }
        // A write that repeats a rejected one changes nothing in its own image.
        let Rollbacks { mutations, earlier_mutations, .. } = previous.recent.rollbacks;
        let has_other_cause =
            retention.was_member || self.rows.get_state(&self.get_root_id(key)).is_new;
        let query = self.rows.query;
        let may_have_admitted =
            |mutation: &LoggedMutation, is_relevant: &dyn Fn(&RowId) -> bool| {
                let truth = mutation.test_admission(query, |row| {
                    rows.contains(row)
                        && is_relevant(row)
                        && !self.reverses_rejected_write(mutation, row)
                });
                truth == Truth::True || truth == Truth::Unknown && !retention.was_member
            };
        let is_cause = |mutation: &Arc<LoggedMutation>| {
            may_have_admitted(mutation, &|row| {
                !(has_other_cause && self.was_failing_partner(mutation, row))
            })
        };
        mutations.iter().any(is_cause)
            || !has_other_cause
                && earlier_mutations.iter().any(|earlier| {
                    may_have_admitted(earlier, &|row| earlier.is_repeated_by(mutations, query, row))
                })
    }

    /// Whether the image that `mutation` has of the partner or witness `row` fails its filter in a column
    /// that no write assigns. Such a row has brought no root in.
    fn was_failing_partner(&self, mutation: &LoggedMutation, row: &RowId) -> bool {
        let QueryRows { query, log, .. } = self.rows;
        let query = query.unhashed.as_deref().unwrap_or(query);
        let Some(mut image) = mutation.images.get(row).cloned() else { return false };
        let writers =
            log.get_stored_write_ids(row, 0).iter().filter_map(|&id| log.get_mutation(id));
        for column in writers.flat_map(|writer| writer.iter_assigned_columns(row)) {
            image.set_datum(column, UNKNOWN_DATUM.clone());
        }
        query.iter_sources(row.table).all(|source| {
            let get_value = |column| image.get_datum(column).get_certain_value();
            source > 0
                && query.sources[source].is_monotone
                && query.test_filter(source, get_value) == Truth::NotTrue
        })
    }

    /// Whether the write to `row` before `mutation` is rejected too, and `mutation` admits nothing without it.
    fn reverses_rejected_write(&self, mutation: &LoggedMutation, row: &RowId) -> bool {
        let QueryRows { query, log, range, .. } = self.rows;
        let ids = log.get_stored_write_ids(row, mutation.decided_id);
        let earlier_id = ids
            .iter()
            .rfind(|&&id| id < mutation.id)
            .filter(|id| range.rebase.rolled_back_ids.contains(id));
        earlier_id.and_then(|&id| log.get_mutation(id)).is_some_and(|earlier| {
            let mut images = mutation.images.clone();
            images.insert(row.clone(), earlier.images.get(row).cloned().unwrap_or_default());
            [&**earlier, &mutation.with_images(images)]
                .iter()
                .all(|item| item.test_admission(query, |other| other == row) == Truth::NotTrue)
        })
    }

    /// Whether a write to one of `rows` that is still applied may have brought a root in.
    fn has_admitting_write(&self, rows: &[RowId]) -> bool {
        let QueryRows { query, log, range, .. } = self.rows;
        rows.iter().any(|row| {
            (log.get_write_ids(row, range.watermark).iter())
                .filter(|id| !range.rebase.rolled_back_ids.contains(id))
                .filter_map(|&id| log.get_mutation(id))
                .any(|mutation| {
                    mutation.test_admission(query, |mutation| mutation == row) != Truth::NotTrue
                })
        })
    }

    /// Whether `root`, which was never a member, has outlasted a rejected write to one of `proof_rows`
    /// only for writes that the membership reflects by now.
    fn has_lost_last_cause(&self, root: &RowId, previous: &Previous, proof_rows: &[RowId]) -> bool {
        let QueryRows { query, log, range, .. } = self.rows;
        let is_rolled_back = |row: &RowId| {
            let is_restored =
                |&(column, _): &(usize, _)| self.rows.get_state(row).get_write_id(column) == 0;
            let has_restored_value = |rejected: &LoggedMutation| {
                let writes = rejected.writes.iter_row(row);
                let mut assignments = writes.flat_map(|write| &write.assignments);
                assignments.any(|assignment| {
                    is_restored(assignment) && query.is_predicate_column(row.table, assignment.0)
                })
            };
            // A write that was made after the rejection was stored has not seen the rejected values.
            let first_id = log.get_write_ids(row, range.watermark).first();
            first_id.and_then(|&id| log.get_mutation(id)).is_some_and(|first| {
                (log.iter_rollbacks(row, &log.get_range(first.decided_id)))
                    .filter(|rejected| has_restored_value(rejected))
                    .any(|rejected| {
                        rejected.test_admission(query, |rejected| rejected == row) == Truth::True
                    })
            })
        };
        // No accepted row refers to the key of a rejected insert.
        let is_unreferenced = |row: &RowId| {
            log.iter_rollbacks(row, &log.get_range(0))
                .flat_map(|rollback| rollback.writes.iter_row(row))
                .any(|candidate| candidate.action == Action::Insert)
                && query.iter_sources(row.table).all(|source| {
                    let own_source = &query.sources[source];
                    source == 0
                        || own_source.is_monotone
                            && own_source.table.is_key_covered(&own_source.link_columns)
                })
        };
        // A deleted witness or partner had kept no root.
        let is_deleted = |row: &RowId| {
            self.rows.get_state(row).is_deleted() && {
                let query = query.unhashed.as_deref().unwrap_or(query);
                query.iter_sources(row.table).all(|source| query.sources[source].is_monotone)
            }
        };
        !log.is_written(root, range)
            && proof_rows
                .iter()
                .any(|row| is_rolled_back(row) && !is_unreferenced(row) && !is_deleted(row))
            && !self.has_admitting_write(proof_rows)
            && self.estimate_restored_root(&root.key, previous).0 != Truth::True
    }

    /// Estimates the root `key` from the query's position and the values that rollbacks have restored.
    /// Also returns the written rows that the estimate has read.
    fn estimate_restored_root(&self, key: &Key, previous: &Previous) -> (Truth, Vec<RowId>) {
        let peers = self.get_current_snapshot().get_memberships();
        let QueryRows { members, log, memberships, .. } =
            *self.unhashed.map_or(self.rows, |unhashed| unhashed.decider.rows);
        let root = self.get_root_id(key);
        let is_unwritten = !self.rows.is_targeted(&root);
        let is_valid =
            is_unwritten && previous.recent.rollbacks.iter_rows().all(|row| *row != root);
        let shown = previous.row.filter(|_| {
            is_valid && self.rows.get_state(&root).presence_before == Presence::Unknown
        });
        let shown = shown
            .map(|row| (root, EntryPath::new(&members.query, row.get_fields()).get_image(0, 0)));
        let rows =
            QueryRows::new(members, log, memberships).with_peers(peers).with_shown_row(shown);
        let mut evaluator = Evaluator::new(&rows, key, None).with_restored_values();
        (evaluator.estimate_root().after, evaluator.inputs.written_rows)
    }

    /// Whether a rejected write had assigned the value by which an existing root, or its only partner,
    /// passed a filter. A job that is claimed and then closed is in the closed list through both writes.
    fn has_lost_required_value(&self, key: &Key, previous: &Previous) -> bool {
        let query = self.rows.query.unhashed.as_deref().unwrap_or(self.rows.query);
        let (root, rollbacks) = (self.get_root_id(key), previous.recent.rollbacks);
        let is_lost = |row: &RowId| {
            query.iter_sources(row.table).any(|source| {
                let own_source = &query.sources[source];
                let is_required = match source {
                    0 => *row == root,
                    _ => {
                        own_source.is_monotone
                            && own_source.table.is_key_covered(&own_source.link_columns)
                    }
                };
                is_required
                    && query
                        .iter_filter_columns(source)
                        .any(|column| rollbacks.has_column(row, column))
            })
        };
        !self.rows.get_state(&root).is_new
            && previous.entry.iter().flat_map(|item| &item.written_rows).chain([&root]).any(is_lost)
    }

    /// Whether a non-member may have owed its presence to a write that has just been rejected.
    fn is_admission_rolled_back(
        &self,
        key: &'a Key,
        previous: &Previous<'a>,
        retention: &Retention,
    ) -> bool {
        let (query, rollbacks) = (self.rows.query, previous.recent.rollbacks);
        let mut rows = previous.list_input_rows();
        // A retained row that was loaded from the store does not have its inputs.
        if rows.is_empty() {
            rows.extend(rollbacks.iter_rows().cloned());
        }
        rows.retain(|row| rollbacks.changes_predicate(query, row));
        let ordinal = self.rows.members.progress.ordinal;
        let mut snapshots = self
            .retention_snapshots
            .iter()
            .take_while(|snapshot| snapshot.progress.ordinal >= ordinal);
        let mut input_rows = previous.list_input_rows();
        let is_proof = |snapshot| {
            let mut prover = Prover::new(snapshot, Standard::Strict).with_history(
                query,
                &retention.former_entry,
                previous.recent,
            );
            let is_independent = prover.is_independent_of_rollback(key, &rows);
            input_rows.extend(prover.take_visited_rows());
            is_independent
        };
        if rows.is_empty() || snapshots.any(is_proof) {
            return false;
        }
        let (truth, written_rows) = self.estimate_restored_root(key, previous);
        input_rows.extend(written_rows);
        match truth {
            Truth::True => false,
            // The row is the effect of that other write too, so it leaves only on some evidence.
            Truth::Unknown
                if self.has_admitting_write(&input_rows)
                    && !self.has_lost_required_value(key, previous) =>
            {
                let ordinal = ordinal.saturating_sub(1);
                find_newest_truth(self.retention_snapshots, ordinal, Standard::Strict, key)
                    == Truth::NotTrue
            }
            _ => true,
        }
    }
}
