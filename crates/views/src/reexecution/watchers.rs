//! Finds the re-executed views whose results a change can affect.

use std::borrow::Cow;

use foldhash::{HashMap, HashSet};
use muster_plan::{QualifiedName, QueryPlan, TableRead, Value, encode_equality_key};
use muster_stream::{BulkChange, Change, Relation, RowSummary};

use crate::ids::ViewId;

/// A change removes the views that it finds, so a view that waits for its next run costs later changes nothing.
#[derive(Default)]
pub(super) struct Watchers(HashMap<QualifiedName, Vec<Watcher>>);

struct Watcher {
    read: TableRead,
    /// By the values of the parameters in the read's equalities.
    views: HashMap<Vec<u8>, HashSet<ViewId>>,
}

/// The rows that a change touches, among those of one read.
enum Touched<'a> {
    Keys(Vec<Vec<u8>>),
    /// Those that the summary may have, in these columns.
    Summarized(&'a RowSummary, Vec<usize>),
    All,
}

impl Watchers {
    pub fn add_view(&mut self, id: ViewId, plan: &QueryPlan, parameters: &[Value]) {
        for read in iter_reads(plan) {
            let watchers = self.0.entry(read.table.clone()).or_default();
            let index =
                watchers.iter().position(|watcher| watcher.read == *read).unwrap_or_else(|| {
                    watchers
                        .push(Watcher { read: TableRead::clone(&read), views: HashMap::default() });
                    watchers.len() - 1
                });
            watchers[index].views.entry(create_view_key(&read, parameters)).or_default().insert(id);
        }
    }

    pub fn remove_view(&mut self, id: ViewId, plan: &QueryPlan, parameters: &[Value]) {
        for read in iter_reads(plan) {
            let Some(watchers) = self.0.get_mut(&read.table) else { continue };
            let key = create_view_key(&read, parameters);
            for watcher in watchers.iter_mut().filter(|watcher| watcher.read == *read) {
                if watcher
                    .views
                    .get_mut(&key)
                    .is_some_and(|views| views.remove(&id) && views.is_empty())
                {
                    watcher.views.remove(&key);
                }
            }
            watchers.retain(|watcher| !watcher.views.is_empty());
        }
    }

    pub fn take_views(&mut self, change: &Change) -> Vec<ViewId> {
        let mut ids = Vec::new();
        for watcher in self
            .0
            .get_mut(change.get_table())
            .into_iter()
            .flatten()
            .filter(|item| !item.views.is_empty())
        {
            match find_touched_rows(&watcher.read, change) {
                Touched::Keys(keys) => {
                    ids.extend(keys.iter().filter_map(|key| watcher.views.remove(key)).flatten())
                }
                Touched::Summarized(summary, columns) => {
                    let found =
                        watcher.views.extract_if(|key, _| summary.may_have_key(&columns, key));
                    ids.extend(found.flat_map(|(_, views)| views))
                }
                Touched::All => ids.extend(watcher.views.drain().flat_map(|(_, views)| views)),
            }
        }
        ids
    }
}

/// A deployment that replaces the statement of `plan` invalidates the virtual table of its result.
fn iter_reads(plan: &QueryPlan) -> impl Iterator<Item = Cow<'_, TableRead>> {
    let table = plan.sources[0].table.name.clone();
    let reads = plan.reexecution.iter().flat_map(|reexecution| &reexecution.reads);
    let result = TableRead { table, columns: None, equalities: Vec::new() };
    reads.map(Cow::Borrowed).chain([Cow::Owned(result)])
}

/// Whether `change` can affect the result of `plan` for `parameters`.
pub(super) fn is_affected(plan: &QueryPlan, parameters: &[Value], change: &Change) -> bool {
    iter_reads(plan).filter(|read| read.table == *change.get_table()).any(|read| {
        let read = &*read;
        match find_touched_rows(read, change) {
            Touched::Keys(keys) => keys.contains(&create_view_key(read, parameters)),
            Touched::Summarized(summary, columns) => {
                summary.may_have_key(&columns, &create_view_key(read, parameters))
            }
            Touched::All => true,
        }
    })
}

fn encode_key<'a>(values: impl Iterator<Item = &'a Value>) -> Vec<u8> {
    let mut key = Vec::new();
    values.for_each(|value| encode_equality_key(value, &mut key));
    key
}

fn create_view_key(read: &TableRead, parameters: &[Value]) -> Vec<u8> {
    encode_key(read.equalities.iter().map(|&(_, parameter)| &parameters[parameter]))
}

/// `None` if the relation lacks a column of `read`.
fn find_summarized_rows<'a>(read: &TableRead, bulk: &'a BulkChange) -> Option<Touched<'a>> {
    if let Some(names) = &read.columns {
        let columns = names.iter().map(|name| find_column(&bulk.relation, name));
        if !bulk.summary.may_change(columns.collect::<Option<Vec<_>>>()?.into_iter()) {
            return Some(Touched::Keys(Vec::new()));
        }
    }
    let columns = read.equalities.iter().map(|(name, _)| find_column(&bulk.relation, name));
    Some(Touched::Summarized(&bulk.summary, columns.collect::<Option<_>>()?))
}

fn find_touched_rows<'a>(read: &TableRead, change: &'a Change) -> Touched<'a> {
    let (relation, old, new) = match change {
        Change::Row { relation, old, new } => (relation, old, new),
        Change::Bulk(bulk) => return find_summarized_rows(read, bulk).unwrap_or(Touched::All),
        Change::Invalidate(_) => return Touched::All,
    };
    if let (Some(names), Some(old), Some(new)) = (&read.columns, old, new)
        && names.iter().all(|name| {
            find_column(relation, name)
                .is_some_and(|index| old[index] == new[index] && old[index] != Value::Unknown)
        })
    {
        return Touched::Keys(Vec::new());
    }
    let create_key = |image: &Vec<Value>| {
        let values = read.equalities.iter().map(|(name, _)| {
            // A migration can have given the column a type in which equal values have other bytes.
            let value = &image[find_column(relation, name)?];
            let is_exact = matches!(
                value,
                Value::Null
                    | Value::Int(_)
                    | Value::Text(_)
                    | Value::Uuid(_)
                    | Value::Date(_)
                    | Value::Bool(_)
            );
            is_exact.then_some(value)
        });
        Some(encode_key(values.collect::<Option<Vec<_>>>()?.into_iter()))
    };
    old.iter().chain(new).map(create_key).collect::<Option<_>>().map_or(Touched::All, Touched::Keys)
}

fn find_column(relation: &Relation, name: &str) -> Option<usize> {
    relation.columns.iter().position(|column| *column.0 == *name)
}
