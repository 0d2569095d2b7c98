//! When a link of a query last changed in any row.
//!
//! A device cannot see the links of a row that has left its list. If none has changed since its own
//! position, it knows them. A row that is deleted and inserted again counts as a new one.

use muster_plan::{QueryPlan, Value};
use muster_protocol::Position;
use muster_stream::Change;

use crate::program::Program;
use crate::router::{Route, Router};

/// The columns of `source` that link it to another one. A change of a key makes another row.
pub(crate) fn list_link_columns(plan: &QueryPlan, source: usize) -> Vec<usize> {
    let links = (plan.sources.iter().enumerate())
        .filter_map(|(child, definition)| Some((child, definition.link.as_ref()?)));
    let ends = links.flat_map(|(child, link)| {
        let pairs = link.columns.iter();
        pairs.flat_map(move |&(parent_column, column)| {
            [(link.parent, parent_column), (child, column)]
        })
    });
    let columns = ends.filter(|end| end.0 == source).map(|(_, column)| column);
    columns.filter(|column| !plan.sources[source].table.key.contains(column)).collect()
}

impl Route {
    /// Call it for each released change of the route's table, whether or not the route has a view.
    pub fn record_link_change(&mut self, change: &Change, position: Position) {
        if !self.link_columns.is_empty() && self.may_change_link(change) {
            self.link_position = Some(position);
        }
    }

    fn may_change_link(&mut self, change: &Change) -> bool {
        match change {
            Change::Row { relation, old: Some(old), new: Some(new) } => {
                let Ok(mapping) = self.get_mapping(relation) else { return true };
                let mut indexes = self.link_columns.iter().map(|&column| mapping[column]);
                indexes.any(|index| old[index] != new[index] || old[index] == Value::Unknown)
            }
            Change::Row { .. } => false,
            Change::Bulk(bulk) => self.get_mapping(&bulk.relation).ok().is_none_or(|mapping| {
                bulk.summary.has_update(self.link_columns.iter().map(|&column| mapping[column]))
            }),
            Change::Invalidate(_) => true,
        }
    }
}

impl Router {
    /// The stream has skipped changes.
    pub fn forget_link_positions(&mut self) {
        self.routes.iter_mut().for_each(|route| route.link_position = None);
    }

    /// No link of `program` has changed after the result. `None` if it has no link that can change.
    /// `position` is the released one, which is the result if the engine knows no earlier one.
    pub fn get_link_position(&mut self, program: &Program, position: Position) -> Option<Position> {
        let routes = &mut self.routes[program.first_route..][..program.sources.len()];
        let linked = routes.iter_mut().filter(|route| !route.link_columns.is_empty());
        let positions = linked.map(|route| {
            route.link_position.take_if(|known| known.epoch != position.epoch);
            *route.link_position.get_or_insert(position)
        });
        positions.max_by_key(|position| position.lsn)
    }
}
