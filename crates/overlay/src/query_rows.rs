//! The base rows that one query can see: its own membership and its range of the log, nothing else.

use std::cell::RefCell;
use std::rc::Rc;

use foldhash::HashMap;
use muster_plan::Value;

use crate::compiled::CompiledQuery;
use crate::log::{Log, LogRange};
use crate::members::Members;
use crate::row_state::RowState;
use crate::tables::{BoundTable, Key, RowId, encode_key, encode_lookup_key};

pub(crate) struct QueryRows<'a> {
    pub query: &'a CompiledQuery,
    pub members: &'a Members,
    pub log: &'a Log,
    pub range: &'a LogRange,
    states: RefCell<HashMap<RowId, Rc<RowState>>>,
}

impl<'a> QueryRows<'a> {
    pub fn new(
        query: &'a CompiledQuery,
        members: &'a Members,
        log: &'a Log,
        range: &'a LogRange,
    ) -> Self {
        Self { query, members, log, range, states: RefCell::default() }
    }

    pub fn get_state(&self, row: &RowId) -> Rc<RowState> {
        if let Some(state) = self.states.borrow().get(row) {
            return state.clone();
        }
        let (image, confirmed_sources) = self.members.get_image(row);
        let mut state = self.log.replay_row(row, image, self.range);
        state.confirmed_sources = confirmed_sources;
        let state = Rc::new(state);
        self.states.borrow_mut().insert(row.clone(), state.clone());
        state
    }

    /// Appends a superset of the keys of the rows whose `columns` have `values` in either phase.
    pub fn find_keys(
        &self,
        table: &BoundTable,
        columns: &[usize],
        values: &[Value],
        keys: &mut Vec<Key>,
    ) {
        if encode_lookup_key(values).is_none() {
            return;
        }
        if let Some(key_values) = table.extract_key(columns, values) {
            keys.push(encode_key(&key_values));
        } else {
            self.members.find_keys(table.id, columns, values, keys);
            self.log.find_keys(table.id, columns, values, self.range, keys);
        }
    }
}
