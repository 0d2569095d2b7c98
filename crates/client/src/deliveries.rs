//! Tracks which results the application has read, to give each of its writes a basis.

use std::collections::VecDeque;
use std::sync::{Mutex, MutexGuard, PoisonError};

use muster_device::WriteBasis;

use crate::ResultChange;

/// Further unread steps count as a part of the last of these.
const UNREAD_STEP_COUNT_MAX: usize = 1024;

/// The notifications that change rows are numbered from 1. Reading one counts for all earlier ones.
#[doc(hidden)]
pub struct DeliveryLog(Mutex<State>);

struct State {
    newest_basis: WriteBasis,
    last_number: u64,
    /// For each step of the device that is not read whole, its last notification and the basis before it.
    unread_steps: VecDeque<(u64, WriteBasis)>,
    /// An application that has read no result has taken no argument from one.
    has_reader: bool,
    /// The reader is another language's SDK, which calls [`DeliveryLog::mark_shown`] itself.
    has_wrapper: bool,
}

impl DeliveryLog {
    pub(crate) fn new(basis: WriteBasis) -> Self {
        Self(Mutex::new(State {
            newest_basis: basis,
            last_number: 0,
            unread_steps: VecDeque::new(),
            has_reader: false,
            has_wrapper: false,
        }))
    }

    fn lock_state(&self) -> MutexGuard<'_, State> {
        self.0.lock().unwrap_or_else(PoisonError::into_inner)
    }

    /// Call it before any output of the step that has led to `basis` is published.
    pub(crate) fn add_step(&self, basis: WriteBasis, notification_count: u64) {
        let mut state = self.lock_state();
        let mut previous_basis = std::mem::replace(&mut state.newest_basis, basis);
        if notification_count == 0 {
            return;
        }
        state.last_number += notification_count;
        if state.unread_steps.len() == UNREAD_STEP_COUNT_MAX {
            previous_basis = state.unread_steps.pop_back().map_or(previous_basis, |step| step.1);
        }
        let step = (state.last_number, previous_basis);
        state.unread_steps.push_back(step);
    }

    /// The basis of a write that the application makes now.
    pub fn get_basis(&self) -> WriteBasis {
        let state = self.lock_state();
        let unread_step = state.unread_steps.front().filter(|_| state.has_reader);
        unread_step.map_or(state.newest_basis, |step| step.1)
    }

    pub fn get_last_number(&self) -> u64 {
        self.lock_state().last_number
    }

    /// The application has the notification `number`.
    pub fn mark_shown(&self, number: u64) {
        self.lock_state().mark_shown(number);
    }

    /// A method of this crate returns the notification `number`, or something as new.
    pub(crate) fn mark_returned(&self, number: u64) {
        let mut state = self.lock_state();
        if !state.has_wrapper {
            state.mark_shown(number);
        }
    }

    pub(crate) fn attach_wrapper(&self) {
        self.lock_state().has_wrapper = true;
    }
}

impl State {
    fn mark_shown(&mut self, number: u64) {
        self.has_reader = true;
        let read_count = self.unread_steps.partition_point(|step| step.0 <= number);
        self.unread_steps.drain(..read_count);
    }
}

/// Whether `change` has more than another status.
pub(crate) fn has_other_rows(ResultChange { result, previous }: &ResultChange) -> bool {
    previous.as_ref().is_none_or(|previous| {
        !previous.rows.is_same(&result.rows) || previous.large_set != result.large_set
    })
}
