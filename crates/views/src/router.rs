//! Finds the views that a changed row can affect, in time independent of the number of views.

use std::sync::Arc;

use foldhash::HashMap;
use muster_plan::{QualifiedName, RowScope, Value};
use muster_protocol::Position;
use muster_stream::{BulkChange, Relation};
use smallvec::SmallVec;

use crate::error::ViewError;
use crate::ids::ViewId;
use crate::link_positions::list_link_columns;
use crate::program::Program;
use crate::row::{Key, append_equality_key};
use crate::view::View;

#[derive(Default)]
pub(crate) struct Router {
    pub routes: Vec<Route>,
    pub routes_by_table: HashMap<QualifiedName, Vec<usize>>,
}

/// The slices of one source of one program.
pub(crate) struct Route {
    pub program: Arc<Program>,
    pub source: usize,
    pub link_columns: Vec<usize>,
    /// No row has changed one of `link_columns` after this position.
    pub link_position: Option<Position>,
    /// By the values of the source's equality columns followed by those of its lookup columns.
    views: HashMap<Key, SmallVec<[ViewId; 2]>>,
    /// The last relation seen, and its index of each of the source's columns.
    mapping: Option<(Arc<Relation>, Arc<[usize]>)>,
}

impl Router {
    pub fn add_program(&mut self, program: &Arc<Program>) {
        for (index, source) in program.plan.sources.iter().enumerate() {
            let routes = self.routes_by_table.entry(source.table.name.clone()).or_default();
            routes.push(self.routes.len());
            self.routes.push(Route {
                program: program.clone(),
                source: index,
                link_columns: list_link_columns(&program.plan, index),
                link_position: None,
                views: HashMap::default(),
                mapping: None,
            });
        }
    }

    pub fn add_slice(&mut self, id: ViewId, view: &View, source: usize, link: &[u8]) {
        if let Some(key) = create_route_key(view, source, link) {
            self.routes[view.program.first_route + source].views.entry(key).or_default().push(id);
        }
    }

    pub fn remove_slice(&mut self, id: ViewId, view: &View, source: usize, link: &[u8]) {
        let views = &mut self.routes[view.program.first_route + source].views;
        if let Some(key) = create_route_key(view, source, link)
            && let Some(ids) = views.get_mut(&key)
        {
            ids.retain(|other| *other != id);
            if ids.is_empty() {
                views.remove(&key);
            }
        }
    }
}

/// `None` if no row can match: the parameters give NULL, or an error that the fetch reports.
fn create_route_key(view: &View, source: usize, link: &[u8]) -> Option<Key> {
    let scope = RowScope { row: &[], parameters: &view.parameters };
    let mut key = Vec::new();
    for (_, expr) in &view.program.sources[source].equalities {
        append_equality_key([&expr.evaluate(&scope).ok()?], &mut key).then_some(())?;
    }
    key.extend_from_slice(link);
    Some(Key::from_slice(&key))
}

impl Route {
    pub fn is_empty(&self) -> bool {
        self.views.is_empty()
    }

    pub fn get_all_views(&self) -> Vec<ViewId> {
        self.filter_views(|_| true)
    }

    /// The views with a slice in which `bulk` may have changed a row.
    pub fn find_bulk_views(&mut self, bulk: &BulkChange) -> Result<Vec<ViewId>, ViewError> {
        let mapping = self.get_mapping(&bulk.relation)?;
        if !bulk.summary.may_change(mapping.iter().copied()) {
            return Ok(Vec::new());
        }
        let access = &self.program.sources[self.source];
        let columns = access.equalities.iter().map(|(column, _)| column);
        let columns =
            Vec::from_iter(columns.chain(&access.lookup_columns).map(|&column| mapping[column]));
        Ok(self.filter_views(|key| bulk.summary.may_have_key(&columns, key)))
    }

    fn filter_views(&self, has_key: impl Fn(&[u8]) -> bool) -> Vec<ViewId> {
        let slices = self.views.iter().filter(|(key, _)| has_key(key));
        let mut ids: Vec<ViewId> = slices.flat_map(|(_, ids)| ids).copied().collect();
        ids.sort_unstable();
        ids.dedup();
        ids
    }

    /// The index in `relation` of each of the source's columns.
    pub fn get_mapping(&mut self, relation: &Arc<Relation>) -> Result<Arc<[usize]>, ViewError> {
        if let Some((known, mapping)) = &self.mapping
            && Arc::ptr_eq(known, relation)
        {
            return Ok(mapping.clone());
        }
        let table = &self.program.plan.sources[self.source].table;
        let mapping = relation.map_columns(table).map_err(ViewError::Query)?;
        self.mapping = Some((relation.clone(), mapping.clone()));
        Ok(mapping)
    }

    /// The views with a slice that may hold `row`. Leaves the slice's link value in `link`.
    pub fn find_views(&self, mapping: &[usize], row: &[Value], link: &mut Vec<u8>) -> &[ViewId] {
        let access = &self.program.sources[self.source];
        let get_value = |column: &usize| &row[mapping[*column]];
        link.clear();
        if !append_equality_key(access.equalities.iter().map(|(column, _)| get_value(column)), link)
        {
            return &[];
        }
        let link_start = link.len();
        if !append_equality_key(access.lookup_columns.iter().map(get_value), link) {
            return &[];
        }
        let views = self.views.get(link.as_slice());
        link.drain(..link_start);
        views.map_or(&[], |views| views)
    }
}
