//! The rules for one row that a result shows, or has stopped showing.

use muster_overlay::{MutationId, Row};
use muster_plan::{Action, Expr, Name, Value, decode_row};
use muster_reference::{Database, ResultRow};

use super::{Case, Rule, Violation, get_limit, has_row};
use crate::device::list_targets;
use crate::history::truth::is_linked;
use crate::history::{Shown, UNIX_MS_OF_2000};

impl Case<'_> {
    pub(super) fn check_shown_row(&self, row: &Row) -> Result<(), Violation> {
        let (history, key) = (self.history, row.get_key());
        let describe = || format!("row {:?}", row.get_values());
        let was_shown = self.previous.is_some_and(|previous| has_row(&previous.result, key));
        let is_received = self.confirmed.entries.contains_key(key);
        let is_member = is_received || self.is_refilled(key);
        let has_key = |rows: &[ResultRow]| rows.iter().any(|row| row.key == key);
        if !(is_member || self.follows_window(key) || was_shown && self.has_undecided_write(key)) {
            let disproof = history.find_disproof(self.query, key);
            self.check(disproof.is_none(), Rule::StaleGhost, || {
                format!("{} disproves {}", disproof.unwrap().plan.name, describe())
            })?;
        }
        let table = &self.query.plan.sources[0].table.name.name;
        let exists =
            |database: &Database| database.get_row(table, &decode_row(key).unwrap()).is_some();
        let is_pending_insert = |id: MutationId| {
            let mut statements = history.device.mutations[id as usize - 1].0.plan.statements.iter();
            !self.writes.rejected_ids.contains(&id)
                && statements.any(|statement| statement.action == Action::Insert)
        };
        let is_real = || history.versions.iter().any(|version| exists(&version.database));
        let has_insert =
            is_member || self.iter_root_writes(key).any(is_pending_insert) || is_real();
        self.check(has_insert, Rule::RejectedWrite, describe)?;
        let rejected_id =
            self.iter_root_writes(key).filter(|id| self.writes.rejected_ids.contains(id)).last();
        if let Some(rejected_id) =
            rejected_id.filter(|_| !was_shown && self.query.plan.sources.len() == 1)
        {
            let mut versions = (self.version..history.versions.len())
                .filter(|&version| history.versions[version].watermark >= rejected_id);
            let is_possible = versions.any(|version| self.is_expected_at(version, key));
            self.check(is_possible, Rule::RollbackGhost, describe)?;
        }
        match self.expected.iter().find(|candidate| candidate.key == key) {
            Some(expected)
                if (self.has_one_writer() || is_received && !self.truth.is_undefined)
                    && !self.is_behind_rejection() =>
            {
                // A partner's confirmed value stays when the device cannot tell that a write changed it.
                let may_be_outdated = |index: usize| {
                    !matches!(self.query.plan.fields[index].expr, Expr::Column(column) if column.source == 0)
                        && self.query.plan.sources.len() > 1
                        && (self.result.is_awaiting_confirmation || !self.has_one_writer())
                };
                let is_sound = |(index, value): (usize, &Value)| {
                    [&Value::Unknown, &expected.values[index]].contains(&value)
                        || row.get_predicted_columns().any(|column| column == index)
                        || may_be_outdated(index)
                };
                self.check(
                    row.get_values().iter().enumerate().all(is_sound),
                    Rule::Soundness,
                    describe,
                )
            }
            Some(_) => Ok(()),
            None if self.truth.is_undefined
                || self.is_behind_rejection() && self.is_true_later(has_key) =>
            {
                Ok(())
            }
            None if !was_shown && !is_member => {
                // Another writer's change that the device has not seen can make any image wrong.
                let is_sound = !self.has_one_writer() && self.is_retention_justified(row, false)
                    || self.result.is_awaiting_confirmation
                        && self.is_expected_at(self.version, key);
                self.check(is_sound, Rule::Soundness, describe)
            }
            None => {
                self.check(self.is_retention_justified(row, is_member), Rule::Retention, describe)
            }
        }
    }

    /// Whether the unwritten root `key` matches beyond the window, so that a refill makes it a member.
    fn follows_window(&self, key: &[u8]) -> bool {
        self.iter_root_writes(key).next().is_none() && self.matches_without_limit(key)
    }

    /// Whether a refill has added the root `key`, and a node with more spare rows would have sent it.
    fn is_refilled(&self, key: &[u8]) -> bool {
        let device = &self.history.device;
        let mut queries = device.queries.iter().filter(|query| std::ptr::eq(query.1, self.query));
        queries.any(|(&id, _)| device.overlay.get_entry(id, key).is_some())
            && self.matches_without_limit(key)
    }

    /// Whether the window is cut, and the root `key` matches at the query's position without any write.
    fn matches_without_limit(&self, key: &[u8]) -> bool {
        let database = &self.history.versions[self.version].database;
        !self.confirmed.is_exhaustive
            && (database.run_query(&self.query.plan, &self.query.parameters).get_unlimited_result())
                .iter()
                .any(|row| row.key == key)
    }

    /// Whether the row matches at `version`, by the server's clock or by the device's.
    fn is_expected_at(&self, version: usize, key: &[u8]) -> bool {
        let device_clock = (self.history.device.unix_ms as i64 - UNIX_MS_OF_2000 as i64) * 1000;
        [None, Some(device_clock)].into_iter().any(|clock| {
            self.list_expected_rows(version, self.writes, clock)
                .is_none_or(|rows| rows.iter().any(|row| row.key == key))
        })
    }

    /// Whether a join or a subquery of the query reads `table`.
    fn is_linked_table(&self, table: &Name) -> bool {
        self.query.plan.sources[1..].iter().any(|source| source.table.name.name == *table)
    }

    /// Whether the root `key` reaches `target` in some version, or with the writes applied.
    fn was_ever_linked(&self, key: &[u8], target: &(Name, Vec<u8>)) -> bool {
        (self.history.versions.iter().map(|version| &version.database))
            .chain([&self.truth.database])
            .any(|database| is_linked(database, &self.query.plan, key, target))
    }

    /// At most LIMIT rows that no write concerns are shown. Further ones may only stay, because a
    /// write to a linked table can remove rows that the device cannot name.
    pub(super) fn check_overflow(&self) -> Result<(), Violation> {
        let limit = get_limit(&self.query.plan);
        if self.result.rows.len() <= limit {
            return Ok(());
        }
        let targets = self.targets.iter().map(|(target, _)| target);
        let targets = Vec::from_iter(targets.filter(|target| self.is_linked_table(&target.0)));
        let unaffected_rows = self.result.rows.iter().filter(|row| {
            !row.has_pending_writes()
                && self.iter_root_writes(row.get_key()).next().is_none()
                && !targets.iter().any(|target| self.was_ever_linked(row.get_key(), target))
        });
        unaffected_rows.skip(limit).try_for_each(|row| {
            let was_shown =
                self.previous.is_some_and(|previous| has_row(&previous.result, row.get_key()));
            self.check(was_shown && !targets.is_empty(), Rule::Overflow, || {
                format!("row {:?} is beyond the LIMIT", row.get_values())
            })
        })
    }

    fn is_retention_justified(&self, row: &Row, is_member: bool) -> bool {
        let key = row.get_key();
        let is_flagged = row.has_pending_writes()
            || is_member && (self.result.is_awaiting_confirmation || !self.has_one_writer());
        let is_pending =
            |id: &MutationId| !self.writes.rejected_ids.contains(id) || self.is_behind_rejection();
        let targets = self
            .targets
            .iter()
            .filter(|(item, id)| is_pending(id) && self.is_linked_table(&item.0));
        // Without every row, the device cannot always tell what a written row is linked to.
        let may_be_linked = || {
            !self.history.knows_every_row
                && (!self.history.requires_retention_twins || self.is_returned_in_twin(key))
        };
        is_flagged
            && (self.iter_root_writes(key).any(|id| is_pending(&id))
                || targets.clone().any(|(target, _)| self.was_ever_linked(key, target))
                || targets.count() > 0 && may_be_linked())
    }

    /// Whether the sort values of `row` may follow the last member of a window that is not exhaustive.
    pub(super) fn may_be_pushed_out(&self, row: &Row) -> bool {
        let plan = &self.query.plan;
        let is_uncertain = |index: usize| {
            row.get_values().get(index) == Some(&Value::Unknown)
                || row.get_predicted_columns().any(|column| column == index)
        };
        let mut members = self
            .confirmed
            .entries
            .values()
            .map(|entry| Row::from_entry(&self.query.device_plan, entry).unwrap());
        !self.confirmed.is_exhaustive
            && (plan.order.iter().any(|key| is_uncertain(key.index))
                || members.all(|member| member.get_sort_key() < row.get_sort_key()))
    }

    /// Whether mutation `id` writes the root `key`, a linked table, or a row that a write may copy from.
    fn may_concern_row(&self, id: MutationId, key: &[u8]) -> bool {
        let (history, root_table) = (self.history, &self.query.plan.sources[0].table.name.name);
        let mut statements =
            history.iter_pending(id, self.writes).flat_map(|item| &item.plan.statements);
        statements.any(|statement| statement.rows.len() > 1)
            || list_targets(&history.device.mutations[id as usize - 1].0).iter().any(
                |(table, candidate)| {
                    self.is_linked_table(table) || table == root_table && candidate == key
                },
            )
    }

    pub(super) fn check_removed_row(&self, previous: &Shown, row: &Row) -> Result<(), Violation> {
        let (history, key, limit) = (self.history, row.get_key(), get_limit(&self.query.plan));
        let describe = || format!("row {:?} left", row.get_values());
        let old_writes = &history.previous_writes;
        let has_new_rejection = (self.writes.rejected_ids.difference(&old_writes.rejected_ids))
            .any(|&id| self.may_concern_row(id, key));
        let is_checkpoint = old_writes.last_id == self.writes.last_id;
        self.check(
            !is_checkpoint || has_new_rejection || !self.has_undecided_write(key),
            Rule::VanishedWrite,
            describe,
        )?;

        let is_in_limit = |rows: &[ResultRow]| rows.iter().take(limit).any(|row| row.key == key);
        let is_expected = |version, writes| {
            self.list_expected_rows(version, writes, None).is_some_and(|rows| is_in_limit(&rows))
        };
        let newest_version = history.checkpoint_versions[history.device.ordinal as usize];
        let is_expected_throughout = is_in_limit(&self.expected)
            && !self.truth.is_undefined
            && is_expected(previous.version, old_writes)
            && (self.version + 1..=newest_version).all(|version| is_expected(version, self.writes));
        if !is_expected_throughout || self.has_left_during_hold(key) {
            return Ok(());
        }
        // A checkpoint can be held, but a rollback cannot wait.
        let is_unavoidable = (has_new_rejection || self.is_behind_rejection())
            && [false, true].into_iter().any(|item| self.is_forbidden_in_twin(previous, row, item));
        self.check(is_unavoidable, Rule::Flicker, describe)?;
        self.check(self.result.is_awaiting_confirmation, Rule::Flags, describe)
    }
}
