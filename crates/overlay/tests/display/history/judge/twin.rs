//! Shows that a promise forbids a row in a history that the device cannot tell from the real one.

use muster_overlay::{Mutation, Row};
use muster_plan::Value;
use muster_reference::{Cell, Database, Edit, Goal, Requirement, find_edits};

use super::Case;
use crate::device::{Confirmed, Server, TestQuery};
use crate::history::Shown;

/// The twins whose histories differ from the real one from just before one checkpoint.
struct Twins<'a> {
    case: &'a Case<'a>,
    server: &'a Server,
    /// The memberships from that checkpoint on, each with its database.
    memberships: Vec<(&'a TestQuery, &'a Confirmed, &'a Database)>,
}

impl<'a> Twins<'a> {
    fn new(case: &'a Case, ordinal: u64) -> Self {
        let history = case.history;
        let get_server = |ordinal| &history.versions[history.checkpoint_versions[ordinal as usize]];
        let memberships = history.device.queries.values().filter_map(|query| {
            let confirmed = query
                .confirmed
                .as_ref()
                .filter(|confirmed| confirmed.progress.ordinal >= ordinal)?;
            Some((query, confirmed, &get_server(confirmed.progress.ordinal).database))
        });
        Self { case, server: get_server(ordinal), memberships: memberships.collect() }
    }

    /// `goal` applies to the judged query after the `rejected` writes and the pending ones.
    fn create_requirement(&self, goal: Goal<'a>, rejected: &[&'a Mutation]) -> Requirement<'a> {
        let Case { history, query, writes, .. } = self.case;
        let pending = history.iter_pending(self.server.watermark, writes);
        let mutations = rejected.iter().copied().chain(pending);
        Requirement {
            plan: &query.plan,
            parameters: &query.parameters,
            database: &self.server.database,
            mutations: mutations
                .map(|mutation| (&*mutation.plan, &mutation.parameters[..]))
                .collect(),
            goal,
        }
    }

    fn list_membership_requirements(&self) -> Vec<Requirement<'a>> {
        let mut requirements = Vec::new();
        let history = self.case.history;
        for &(TestQuery { plan, parameters, window_size, is_paged, .. }, _, database) in
            &self.memberships
        {
            let rows = history.device.written_rows.iter();
            let rows = rows.filter(|row| *is_paged && row.0 == plan.sources[0].table.name.name);
            let goals = (rows.map(|row| Goal::SameEntry(&row.1)))
                .chain((!is_paged).then_some(Goal::SameMembership(*window_size)));
            requirements.extend(goals.map(|goal| Requirement {
                plan,
                parameters,
                database,
                mutations: Vec::new(),
                goal,
            }));
        }
        requirements
    }

    /// Of a large set, a device reads only the rows that it has written.
    fn keeps_memberships(&self, edits: &[Edit]) -> bool {
        self.memberships.iter().all(|(query, confirmed, database)| {
            let (entries, is_exhaustive) = query.fetch_entries(&database.with_edits(edits));
            let is_loaded = |(key, _): &(&Vec<u8>, _)| {
                query.is_loaded(key, &self.case.history.device.written_rows)
            };
            entries.iter().filter(is_loaded).eq(confirmed.entries.iter().filter(is_loaded))
                && is_exhaustive == confirmed.is_exhaustive
        })
    }

    /// Whether no membership showed the new value of `link` while the row `key` was a member, and that
    /// value is why it matches now, or why it has left. No membership shows a link that it matches by.
    fn is_unseen_cause(&self, previous: &Shown, key: &'a [u8], link: &Cell) -> bool {
        let unlink = [Edit::Update(link.clone(), Value::Null)];
        let is_member = |edits| {
            self.case
                .query
                .fetch_entries(&self.server.database.with_edits(edits))
                .0
                .contains_key(key)
        };
        let history = self.case.history;
        let changes = history.foreign_cells.iter().filter(|(cell, _)| {
            (&cell.table, &cell.key, &cell.column) == (&link.table, &link.key, &link.column)
        });
        let changed_version = changes.map(|(_, version)| version).max();
        let is_hidden_at = |&version: &usize| {
            let database = &history.versions[version].database;
            let mut queries = history.device.queries.values();
            queries.all(|query| {
                query.fetch_entries(database) == query.fetch_entries(&database.with_edits(&unlink))
            })
        };
        let mut member_versions = (history.checkpoint_versions.iter()).filter(|&version| {
            changed_version <= Some(version) && Some(version) <= previous.member_versions.get(key)
        });
        member_versions.all(is_hidden_at)
            && (self.keeps_memberships(&unlink)
                && self.create_requirement(Goal::Lacks(key), &[]).is_met(&unlink)
                || is_member(&unlink) && !is_member(&[]))
    }

    /// The requirements of each kind of twin that does not return `row`.
    fn list_alternatives(
        &self,
        previous: &Shown,
        row: &'a Row,
        links: &'a [Cell],
        is_wide: bool,
    ) -> Vec<Vec<Requirement<'a>>> {
        let (Case { history, writes, query, .. }, key) = (self.case, row.get_key());
        // Links that other writers have changed lead elsewhere, so the row was reassigned.
        let is_later_change = |link: &Cell| {
            history.foreign_cells.iter().any(|(cell, version)| {
                (&cell.table, &cell.key, &cell.column) == (&link.table, &link.key, &link.column)
                    && Some(version) > previous.member_versions.get(key)
            })
        };
        let causes = links.iter().filter(|link| {
            is_wide || is_later_change(link) && self.is_unseen_cause(previous, key, link)
        });
        let goals = (causes.map(Goal::Changes))
            .chain((!links.is_empty()).then_some(Goal::ChangesOnly(links)))
            .chain(self.case.is_moved_beyond_window(row).then_some(Goal::Lacks(key)));
        let mut kinds = Vec::from_iter(goals.map(|goal| self.create_requirement(goal, &[])));
        // The row is returned only with the rejected writes, and so would show them.
        let earlier_ids = match previous.earlier_rejections.get(key) {
            Some(ids) if is_wide => ids,
            Some(_) => &history.previous_writes.rejected_ids,
            None => &writes.rejected_ids,
        };
        let rejected_ids = writes.rejected_ids.difference(earlier_ids);
        let rejected =
            Vec::from_iter(rejected_ids.map(|&id| &history.device.mutations[id as usize - 1].0));
        if !rejected.is_empty() {
            kinds.push(self.create_requirement(Goal::Returns(key), &rejected));
        }
        let absences =
            [Goal::Excludes(key)].into_iter().chain(query.plan.limit.map(|_| Goal::Lacks(key)));
        let pairs = absences.flat_map(|goal| {
            kinds.iter().map(move |kind| vec![kind.clone(), self.create_requirement(goal, &[])])
        });
        pairs.map(|pair| [pair, self.list_membership_requirements()].concat()).collect()
    }
}

impl Case<'_> {
    /// A twin's history differs from just before this query's position, or just before a rejection
    /// that the query is behind.
    ///
    /// With `is_wide`, it may also differ in any link that another writer has changed,
    /// or owe the row to an earlier rejection.
    pub(super) fn is_forbidden_in_twin(&self, previous: &Shown, row: &Row, is_wide: bool) -> bool {
        let history = self.history;
        let newest_ordinal = self.is_behind_rejection().then_some(history.device.ordinal);
        let ordinals = [self.confirmed.progress.ordinal].into_iter().chain(newest_ordinal);
        let positions = Vec::from_iter(ordinals.map(|ordinal| {
            let version =
                if is_wide { history.checkpoint_versions[ordinal as usize] } else { self.version };
            (ordinal, self.list_unseen_links(previous, row.get_key(), version))
        }));
        let alternatives = positions.iter().flat_map(|(ordinal, links)| {
            Twins::new(self, *ordinal).list_alternatives(previous, row, links, is_wide)
        });
        let samples = Vec::from_iter(history.versions.iter().map(|version| &version.database));
        find_edits(&Vec::from_iter(alternatives), &samples).is_some()
    }

    /// Whether a database with the same memberships returns the row `key` with the pending writes.
    pub(super) fn is_returned_in_twin(&self, key: &[u8]) -> bool {
        let twins = Twins::new(self, self.confirmed.progress.ordinal);
        let mut requirements = twins.list_membership_requirements();
        requirements.push(twins.create_requirement(Goal::Returns(key), &[]));
        let samples = Vec::from_iter(self.history.versions.iter().map(|version| &version.database));
        find_edits(&[requirements], &samples).is_some()
    }

    /// Whether the unwritten `row` matches beyond the window, although its shown values are inside.
    /// To the device it has left as a reassigned row does. So has one that a rollback pushes out.
    fn is_moved_beyond_window(&self, row: &Row) -> bool {
        let (key, database) = (row.get_key(), &self.history.versions[self.version].database);
        let matches =
            database.run_query(&self.query.plan, &self.query.parameters).get_unlimited_result();
        matches.iter().skip(self.confirmed.entries.len()).any(|candidate| candidate.key == key)
            && (!self.may_be_pushed_out(row)
                || self.history.previous_writes.rejected_ids != self.writes.rejected_ids)
            && self.iter_root_writes(key).all(|id| self.writes.rejected_ids.contains(&id))
    }

    /// The links that other writers have changed up to `version`, except those on whose new values the
    /// last entry of `key` rested.
    fn list_unseen_links(&self, previous: &Shown, key: &[u8], version: usize) -> Vec<Cell> {
        let get_entry = |version: usize, edits: &[Edit]| {
            let database = self.history.versions[version].database.with_edits(edits);
            self.query.fetch_entries(&database).0.remove(key)
        };
        let is_unseen = |(cell, changed_version): &&(Cell, usize)| {
            let is_seen = |&version: &usize| {
                let unlink = [Edit::Update(cell.clone(), Value::Null)];
                version >= *changed_version
                    && get_entry(version, &[]) != get_entry(version, &unlink)
            };
            *changed_version <= version
                && cell.is_link(&self.query.plan)
                && !previous.member_versions.get(key).is_some_and(is_seen)
        };
        self.history.foreign_cells.iter().filter(is_unseen).map(|(cell, _)| cell.clone()).collect()
    }
}
