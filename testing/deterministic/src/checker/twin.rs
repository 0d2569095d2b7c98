//! Shows that a promise forbids a row in a history that the device cannot tell from the real one.

use muster_plan::{Output, Value, decode_row};
use muster_reference::{Cell, Database, Edit, TwinSearch};

use super::observed::Shown;
use super::oracle::FreshRun;
use crate::database::Commit;
use crate::world::World;

/// The values that `commit` updates.
pub(super) fn list_changed_cells(commit: &Commit) -> Vec<Cell> {
    let mut cells = Vec::new();
    for change in &commit.work.changes {
        let Some((old, new)) = change.old.as_ref().zip(change.new.as_ref()) else { continue };
        let columns = commit.tables.get_table(&change.table).columns.iter().enumerate();
        cells.extend(columns.filter(|&(index, _)| old[index] != new[index]).map(|(_, column)| {
            let key = commit.tables.get_key(&change.table, new);
            Cell { table: change.table.clone(), key, column: column.name.clone() }
        }));
    }
    cells
}

impl World {
    /// `previous` has the row `key`, and `shown` lacks it.
    pub(super) fn is_forbidden_in_twin(
        &self,
        device: usize,
        previous: &Shown,
        shown: &Shown,
        key: &[u8],
    ) -> bool {
        // A query that is behind also yields to the device's newest data.
        let mut positions = vec![shown.position, self.devices[device].observed.highest_position];
        positions.dedup();
        let mut commits = positions
            .into_iter()
            .filter_map(|position| self.primary.get_log_until(position?)?.last());
        commits.any(|commit| self.has_twin_of(commit, device, (previous, shown), key))
    }

    fn has_twin_of(
        &self,
        commit: &Commit,
        device: usize,
        (previous, shown): (&Shown, &Shown),
        key: &[u8],
    ) -> bool {
        let observed = &self.devices[device].observed;
        let get_commit = |shown: &Shown| self.primary.get_log_until(shown.position?)?.last();
        let Some(previous_commit) = get_commit(previous) else { return false };
        let confirmed = self.run_query(previous.plan, previous.user_id, previous_commit);
        let get_order =
            |shown: &Shown| shown.position.map(|position| (position.epoch, position.lsn));
        let keeps_memberships = |edits: &[Edit]| {
            let others = observed.shown.values().filter(|item| get_order(item) >= get_order(shown));
            [shown].into_iter().chain(others).all(|item| {
                get_commit(item).is_none_or(|commit| {
                    FreshRun::new(item.plan, item.user_id, &commit.tables.with_edits(edits)).digest
                        == self.run_query(item.plan, item.user_id, commit).digest
                })
            })
        };
        let writes = &observed.writes[..shown.write_count];
        let is_returned = |tables: &Database| {
            let pending = writes.iter().filter(|write| write.reported_at.is_none());
            let run = FreshRun::new(
                shown.plan,
                shown.user_id,
                &self.apply_writes(device, tables, pending),
            );
            let mut counted = run.grouped_keys.intersection(&confirmed.grouped_keys);
            run.result.iter().any(|row| row.key == key)
                && (matches!(shown.plan.output, Output::Rows { .. })
                    || counted.any(|(group, _)| group == key))
        };
        let states = self.list_states_of_both(device, previous, shown);
        let search = TwinSearch {
            plan: shown.plan,
            database: &commit.tables,
            samples: states.iter().map(|state| &state.tables).collect(),
            keeps_memberships: &keeps_memberships,
            is_returned: &is_returned,
        };
        let is_entry = |tables: &Database| {
            FreshRun::new(shown.plan, shown.user_id, tables).entry_keys.contains(key)
        };
        let (mut links, mut seen_count) = (Vec::new(), 0);
        for state in states.iter().skip(1) {
            let decisions = &state.work.decisions;
            if decisions.is_empty() || decisions.iter().any(|decision| decision.device != device) {
                let cells = list_changed_cells(state).into_iter();
                links.extend(cells.filter(|cell| cell.is_link(shown.plan)));
            }
            if state.serial <= previous_commit.serial && is_entry(&state.tables) {
                seen_count = links.len();
            }
        }
        let has_twin_without_link = |link: &Cell| {
            let unlinked = commit.tables.with_edits(&[Edit::Update(link.clone(), Value::Null)]);
            (!is_returned(&unlinked) || is_entry(&unlinked) != is_entry(&commit.tables))
                && decode_row(key).is_ok_and(|row| search.has_twin_without_link(link, &row))
        };

        let reported = &observed.reported_cursors[previous.reported_count..shown.reported_count];
        let rejected = writes.iter().filter(|write| reported.contains(&write.cursor));
        let rejected =
            Vec::from_iter(rejected.map(|rejected| (&*rejected.plan, &rejected.parameters[..])));
        search.has_reassignment_twin(&links)
            || matches!(shown.plan.output, Output::Rows { .. })
                && links[seen_count..].iter().any(has_twin_without_link)
            || confirmed.members.iter().all(|member| member.key != key)
                && search.has_rejection_twin(&rejected)
    }
}
