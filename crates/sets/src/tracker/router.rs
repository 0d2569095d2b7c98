//! Turns a transaction's row images into the changes of each set. It needs no stored row.

use std::collections::BTreeMap;
use std::panic::{AssertUnwindSafe, catch_unwind};
use std::sync::Arc;

use foldhash::{HashMap, HashSet};
use muster_plan::{
    Expr, QualifiedName, QueryPlan, RowScope, Truth, Value, encode_equality_key, evaluate_conjuncts,
};
use muster_protocol::Digest;
use muster_stream::{
    BulkChange, Change, Relation, SetId, SetQuery, SetRecordWriter, Transaction, encode_set_entry,
};

/// The changes of one transaction by set, each from `Digest::new(false)`. `None` means that the
/// stream cannot tell them, so the set must be loaded again. That load reports any lasting error.
pub(super) type SetChanges = BTreeMap<SetId, Option<SetRecordWriter>>;

/// The work that the sets of keys with several sets may add to one transaction, in tests of a small row.
/// It takes a few seconds.
const TEST_COUNT_MAX: usize = 4_000_000;
/// A wider row counts as several.
const TEST_BYTE_COUNT: usize = 512;

/// The changes of one transaction so far. A set that would exceed a limit gets `None`.
struct Collection {
    changes: SetChanges,
    byte_count: usize,
    byte_count_max: usize,
    test_count: usize,
    /// The keys of the current route whose sets all have `None`.
    lost_keys: HashSet<Vec<u8>>,
}

#[derive(Default)]
pub(super) struct Router(HashMap<QualifiedName, Vec<Route>>);

/// The sets of one query.
struct Route {
    plan: Arc<QueryPlan>,
    /// The `column = expression of parameters` conjuncts of the filter.
    equalities: Vec<(usize, Expr)>,
    /// By the values of `equalities`.
    sets: HashMap<Vec<u8>, Vec<SetQuery>>,
    /// The last relation seen, and its index of each of the source's columns.
    mapping: Option<(Arc<Relation>, Arc<[usize]>)>,
}

impl Router {
    pub fn add_set(&mut self, query: &SetQuery) {
        self.get_sets(query).push(query.clone());
    }

    pub fn remove_set(&mut self, query: &SetQuery) {
        self.get_sets(query).retain(|other| other.id != query.id);
        for routes in self.0.values_mut() {
            routes.iter_mut().for_each(|route| route.sets.retain(|_, sets| !sets.is_empty()));
            routes.retain(|route| !route.sets.is_empty());
        }
    }

    fn get_sets(&mut self, SetQuery { plan, parameters, .. }: &SetQuery) -> &mut Vec<SetQuery> {
        let routes = self.0.entry(plan.sources[0].table.name.clone()).or_default();
        let index = routes.iter().position(|route| route.plan.id == plan.id).unwrap_or_else(|| {
            routes.push(Route::new(plan.clone()));
            routes.len() - 1
        });
        let (scope, mut key) = (RowScope { row: &[], parameters }, Vec::new());
        for (_, expr) in &routes[index].equalities {
            encode_equality_key(&expr.evaluate(&scope).unwrap_or(Value::Null), &mut key);
        }
        routes[index].sets.entry(key).or_default()
    }

    /// All sets together get about `byte_count_max` bytes of changes, or one copy of the transaction.
    pub fn collect_changes(
        &mut self,
        transaction: &Transaction,
        byte_count_max: usize,
    ) -> SetChanges {
        let mut collected = Collection {
            changes: SetChanges::new(),
            byte_count: 0,
            byte_count_max: byte_count_max.max(transaction.size_bytes),
            test_count: 0,
            lost_keys: HashSet::default(),
        };
        for changes in
            transaction.changes.chunk_by(|left, right| left.get_table() == right.get_table())
        {
            for route in self.0.get_mut(changes[0].get_table()).into_iter().flatten() {
                collected.lost_keys.clear();
                let add_changes = || {
                    changes.iter().try_for_each(|change| route.add_change(change, &mut collected))
                };
                if !matches!(catch_unwind(AssertUnwindSafe(add_changes)), Ok(Some(()))) {
                    collected
                        .changes
                        .extend(route.sets.values().flatten().map(|set| (set.id.clone(), None)));
                }
            }
        }
        collected.changes
    }
}

impl Route {
    fn new(plan: Arc<QueryPlan>) -> Self {
        let equalities = plan.sources[0].filter.iter().filter_map(Expr::find_parameter_equality);
        let equalities = equalities.map(|(column, value)| (column.column, value.clone())).collect();
        Self { plan, equalities, sets: HashMap::default(), mapping: None }
    }

    /// `None` if the change invalidates every set of the route.
    fn add_change(&mut self, change: &Change, collected: &mut Collection) -> Option<()> {
        let (relation, old, new) = match change {
            Change::Row { relation, old, new } => (relation, old, new),
            Change::Bulk(bulk) => return self.add_bulk_change(bulk, collected),
            Change::Invalidate(_) => return None,
        };
        if !self.mapping.as_ref().is_some_and(|(known, _)| Arc::ptr_eq(known, relation)) {
            let mapping = relation.map_columns(&self.plan.sources[0].table).ok()?;
            self.mapping = Some((relation.clone(), mapping));
        }
        let (_, mapping) = self.mapping.as_ref()?;
        if let (Some(old), Some(new)) = (old, new)
            && mapping.iter().all(|&index| old[index] == new[index])
        {
            return Some(());
        }
        let images = [old.as_deref(), new.as_deref()];
        let [old_key, new_key] = images.map(|image| Some(self.create_key(mapping, image?)));
        let new_key = new_key.filter(|key| old_key.as_ref() != Some(key));
        for key in old_key.into_iter().chain(new_key) {
            if let Some(sets) = self.sets.get(&key).filter(|_| !collected.lost_keys.contains(&key))
                && !collected.add_row(sets, mapping, images)
            {
                collected.lost_keys.insert(key);
            }
        }
        Some(())
    }

    /// Gives up the sets that `bulk` may have changed. `None` if that is every set of the route.
    fn add_bulk_change(&self, bulk: &BulkChange, collected: &mut Collection) -> Option<()> {
        let mapping = bulk.relation.map_columns(&self.plan.sources[0].table).ok()?;
        if bulk.summary.may_change(mapping.iter().copied()) {
            let columns = Vec::from_iter(self.equalities.iter().map(|(item, _)| mapping[*item]));
            let keys = self.sets.iter().filter(|(key, _)| bulk.summary.may_have_key(&columns, key));
            let sets = keys.flat_map(|(_, sets)| sets);
            collected.changes.extend(sets.map(|set| (set.id.clone(), None)));
        }
        Some(())
    }

    fn create_key(&self, mapping: &[usize], image: &[Value]) -> Vec<u8> {
        let mut key = Vec::new();
        for (column, _) in &self.equalities {
            encode_equality_key(&image[mapping[*column]], &mut key);
        }
        key
    }
}

impl Collection {
    /// Adds a changed row to the `sets` of one key. Returns whether any of them still has its changes.
    fn add_row(
        &mut self,
        sets: &[SetQuery],
        mapping: &[usize],
        images: [Option<&[Value]>; 2],
    ) -> bool {
        let values = images.iter().flatten().flat_map(|row| mapping.iter().map(|&item| &row[item]));
        let weight = 1 + values.map(Value::estimate_size).sum::<usize>() / TEST_BYTE_COUNT;
        self.test_count += (sets.len() - 1) * weight;
        let is_affordable = sets.len() == 1 || self.test_count <= TEST_COUNT_MAX;
        let mut has_writer = false;
        for query in sets {
            let create_writer = || Some(SetRecordWriter::new(Digest::new(false)));
            let slot = self.changes.entry(query.id.clone()).or_insert_with(create_writer);
            let Some(writer) = slot else { continue };
            self.byte_count -= writer.get_byte_count();
            if is_affordable
                && add_images(writer, query, mapping, images).is_some()
                && self.byte_count + writer.get_byte_count() <= self.byte_count_max
            {
                self.byte_count += writer.get_byte_count();
                has_writer = true;
            } else {
                *slot = None;
            }
        }
        has_writer
    }
}

/// `None` if an image cannot be evaluated.
fn add_images(
    writer: &mut SetRecordWriter,
    SetQuery { plan, parameters, .. }: &SetQuery,
    mapping: &[usize],
    images: [Option<&[Value]>; 2],
) -> Option<()> {
    let mut entries = [None, None];
    for (image, entry) in images.into_iter().zip(&mut entries) {
        let Some(image) = image else { continue };
        let row: Vec<Value> = mapping.iter().map(|&index| image[index].clone()).collect();
        match evaluate_conjuncts(&plan.sources[0].filter, &RowScope { row: &row, parameters })
            .ok()?
        {
            Truth::NotTrue => {}
            Truth::True if !row.iter().any(|value| matches!(value, Value::Unknown)) => {
                let entry = entry.insert(Vec::with_capacity(1024));
                encode_set_entry(plan, &row, parameters, entry).ok()?;
            }
            Truth::True | Truth::Unknown => return None,
        }
    }
    let [mut old, new] = entries.each_ref().map(Option::as_deref);
    if old.zip(new).is_some_and(|(old, new)| plan.get_entry_key(old) != plan.get_entry_key(new)) {
        writer.add_change(plan, old.take(), None).ok()?;
    }
    writer.add_change(plan, old, new).ok()
}
