//! Finds the entries of written rows in a membership that has their keys only as hashes.
//!
//! Entries with equal values are interchangeable. If the device's other data shows that a written
//! row matched before its writes, any entry with that row's values can therefore stand for it.

use std::sync::Arc;

use foldhash::{HashMap, HashSet};
use muster_plan::{Output, Truth, Value};

use super::decision::Decider;
use crate::Row;
use crate::affected_roots::AffectedRoots;
use crate::evaluator::Evaluator;
use crate::implication::have_equal_predicates;
use crate::members::{Members, get_root_key};
use crate::proof::{Prover, Standard};
use crate::query_rows::QueryRows;
use crate::tables::{Key, RowId, is_unknown};

#[derive(Clone, PartialEq)]
pub(super) enum Identity {
    /// The key of the entry that stands for the root.
    Member(Key),
    NonMember,
    /// The device cannot tell whether the membership has the root, or with which values.
    Unknown,
}

/// The roots that pending writes affect in the unhashed query, by their real keys.
#[derive(Clone, Default)]
pub(super) struct Identities {
    by_key: HashMap<Key, Identity>,
    /// The real key of each entry that stands for a root.
    real_keys: HashMap<Key, Key>,
    /// For a root that has or had an entry: the row that the last result had for it.
    pub former_rows: HashMap<Key, Arc<Row>>,
    /// The roots whose identity rests on an image from another position, or is unknown.
    unproven_keys: HashSet<Key>,
}

impl Identities {
    pub fn find_identity(&self, real_key: &Key) -> Option<&Identity> {
        self.by_key.get(real_key)
    }

    /// Whether the memberships of the query's position say which entry, if any, the root `real_key` has.
    pub fn is_proven(&self, real_key: &Key) -> bool {
        self.by_key.contains_key(real_key) && !self.unproven_keys.contains(real_key)
    }

    pub fn find_real_key(&self, key: &Key) -> Option<&Key> {
        self.real_keys.get(key)
    }

    /// The keys under which a result can have a row for one of the roots.
    pub fn iter_keys(&self) -> impl Iterator<Item = &Key> {
        self.by_key.keys().chain(self.real_keys.keys())
    }

    /// Identifies the roots that `changed_rows` affect, and with `is_total` every other one again.
    /// Returns the keys to decide again. `find_shown_row` reads the last result, and `has_left` says
    /// whether that result retained a former member under its real key.
    pub fn update(
        &mut self,
        (members, unhashed): (&Members, &Decider),
        (changed_rows, is_total): (&HashSet<RowId>, bool),
        former_members: &HashMap<Key, Option<Arc<Row>>>,
        find_shown_row: impl Fn(&Key) -> Option<Arc<Row>>,
        has_left: impl Fn(&Key) -> bool,
    ) -> Vec<Key> {
        let (rows, table) = (unhashed.rows, unhashed.rows.query.sources[0].table.id);
        let peers = unhashed.get_current_snapshot().get_memberships();
        let linked_rows = QueryRows::new(rows.members, rows.log, &[]).with_peers(peers);
        let mut roots = AffectedRoots::default();
        let mutations = rows.log.iter_after(rows.range.watermark).take_while(|_| is_total);
        for row in mutations.flat_map(|mutation| mutation.iter_written_rows()).chain(changed_rows) {
            if linked_rows.is_targeted(row) {
                roots.add_row(&linked_rows, row, None);
            } else if row.table == table && is_linked_root(&linked_rows, &row.key) {
                // A new image has linked the root to a write.
                roots.keys.insert(row.key.clone());
            }
        }
        let mut keys = Vec::from_iter(roots.keys.iter().cloned());
        // A write to a link can leave a root that no row leads to any more.
        if is_total || changed_rows.iter().any(|row| rows.may_affect_any_root(row)) {
            keys.extend(self.by_key.keys().filter(|key| !roots.keys.contains(*key)).cloned());
        }
        keys.sort_by_cached_key(|key| {
            let ids =
                rows.log.get_write_ids(&RowId { table, key: key.clone() }, rows.range.watermark);
            (ids.first().copied(), key.clone())
        });

        let mut former_keys = HashMap::default();
        for key in &keys {
            self.unproven_keys.remove(key);
            if let Some(Identity::Member(entry_key)) = self.by_key.remove(key) {
                self.real_keys.remove(&entry_key);
                former_keys.insert(key.clone(), entry_key);
            }
        }
        let mut changed_keys = Vec::from_iter(former_keys.values().cloned());
        self.former_rows.clear();
        let has_new_entry = former_members.values().any(Option::is_none);
        for key in keys.iter().filter(|key| {
            !is_total || roots.keys.contains(*key) || is_linked_root(&linked_rows, key)
        }) {
            let former_key = former_keys.get(key);
            let is_still_absent = !has_new_entry && has_left(key);
            let (identity, is_proven) = match members.query.get_hashed_root_table() {
                Some(_) => self.identify_root(members, unhashed, key, former_key, is_still_absent),
                None => (Identity::Unknown, false),
            };
            self.unproven_keys.extend((!is_proven).then(|| key.clone()));
            if let Identity::Member(entry_key) = &identity {
                self.real_keys.insert(entry_key.clone(), key.clone());
                changed_keys.push(entry_key.clone());
            }
            if let Some(row) = find_shown_row(former_key.unwrap_or(key))
                .filter(|_| former_key.is_some() || matches!(identity, Identity::Member(_)))
            {
                self.former_rows.insert(key.clone(), Arc::new(remove_hashes(members, &row, key)));
            }
            self.by_key.insert(key.clone(), identity);
        }
        changed_keys.extend(keys);
        changed_keys
    }

    /// Also returns whether the identity is proven.
    fn identify_root(
        &self,
        members: &Members,
        unhashed: &Decider,
        key: &Key,
        former_key: Option<&Key>,
        is_still_absent: bool,
    ) -> (Identity, bool) {
        let plan = &members.query.plan;
        let mut evaluator = Evaluator::new(unhashed.rows, key, None);
        let (estimate, is_new) = (
            evaluator.estimate_whole_root(),
            unhashed.rows.get_state(&unhashed.get_root_id(key)).is_new,
        );
        let snapshot = unhashed.get_current_snapshot().without_writes();
        let mut prover = Prover::new(&snapshot, Standard::Strict);
        prover.assumes_links = false;
        let mut truth = prover.test_root(key).after;
        if truth == Truth::Unknown {
            let mut lists = (snapshot.get_memberships().iter()).filter(|membership| {
                !membership.is_partial
                    && have_equal_predicates(&membership.query, unhashed.rows.query)
            });
            let find_truth = |list: &&Members| match list.get_row(key) {
                Some(_) => Some(Truth::True),
                None => list.is_exhaustive.then_some(Truth::NotTrue),
            };
            truth = lists.find_map(find_truth).unwrap_or(truth);
        }
        match (truth, estimate.before) {
            (Truth::NotTrue, _) => return (Identity::NonMember, true),
            (Truth::Unknown, before) if before == Truth::NotTrue || is_new || is_still_absent => {
                return (Identity::NonMember, is_new);
            }
            (Truth::Unknown, Truth::Unknown) => return (Identity::Unknown, false),
            _ => {}
        }
        let image = evaluator.create_previous_row();
        let is_group = |field: &usize| matches!(&plan.output, Output::Groups { group_fields, .. } if group_fields.contains(field));
        let fields =
            (0..plan.fields.len()).filter(|&field| !plan.is_hash_field(field) || is_group(&field));
        let mut is_proven = truth == Truth::True;
        let values = Vec::from_iter(fields.map(|field| match prover.evaluate_field(field).0 {
            Value::Unknown if !image.is_predicted(field) => {
                is_proven = false;
                (field, image.get_fields()[field].clone())
            }
            value => (field, value),
        }));
        let is_known = values.iter().all(|(_, value)| !is_unknown(value));
        let is_free =
            |row: &&Arc<Row>| !self.real_keys.contains_key(&get_root_key(&members.query, row));
        let mut candidates = members.iter_rows().filter(|row| {
            values
                .iter()
                .all(|(field, value)| is_unknown(value) || row.get_fields()[*field] == *value)
                && is_free(row)
        });
        let member = candidates.next().filter(|first| {
            let is_equal = |other: &Arc<Row>| {
                values
                    .iter()
                    .all(|(field, _)| other.get_fields()[*field] == first.get_fields()[*field])
            };
            is_known || members.is_exhaustive && candidates.all(is_equal)
        });
        // Another writer may have changed a row of which the device has only an old image.
        let former = former_key.filter(|_| matches!(plan.output, Output::Rows { .. }));
        match member.or_else(|| members.get_row(former?).filter(is_free)) {
            Some(row) => {
                (Identity::Member(get_root_key(&members.query, row)), is_proven && member.is_some())
            }
            None if is_known && !members.is_exhaustive => (Identity::NonMember, is_proven),
            None => (Identity::Unknown, false),
        }
    }
}

/// Whether the images, or the newer rows of the query's position, still link the root `key` to a pending write.
fn is_linked_root(rows: &QueryRows, key: &Key) -> bool {
    let mut evaluator = Evaluator::new(rows, key, None);
    evaluator.estimate_whole_root();
    !evaluator.inputs.written_rows.is_empty()
}

/// Returns `row` as that of the root `real_key`, which has no entry.
fn remove_hashes(members: &Members, row: &Row, real_key: &Key) -> Row {
    let plan = &members.query.plan;
    let values = (row.get_fields().iter().zip(0..plan.fields.len())).map(|(value, field)| {
        if plan.is_hash_field(field) { Value::Unknown } else { value.clone() }
    });
    Row::from_fields(plan, values.collect(), real_key, true)
        .with_predicted_fields(row.get_predicted_fields().to_vec())
}
