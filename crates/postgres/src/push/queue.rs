//! Decides which push runs next.

use std::collections::VecDeque;
use std::collections::hash_map::Entry;
use std::ops::Range;

use foldhash::HashMap;
use tokio::sync::oneshot;

use super::{PushOutcome, PushRequest};
use crate::error::Error;

/// The most mutations in one transaction.
const BATCH_SIZE_MAX: usize = 200;
/// A failed batch is tried again this many times smaller, until it has one mutation.
const BATCH_SIZE_DIVISOR: usize = 8;

pub(super) struct Job {
    pub request: PushRequest,
    reply: oneshot::Sender<PushOutcome>,
    /// The mutations before this index are decided.
    next_index: usize,
    batch_size: usize,
}

impl Job {
    pub fn new(request: PushRequest, reply: oneshot::Sender<PushOutcome>) -> Self {
        Self { request, reply, next_index: 0, batch_size: BATCH_SIZE_MAX }
    }

    pub fn get_next_range(&self) -> Range<usize> {
        self.next_index..self.request.mutations.len().min(self.next_index + self.batch_size)
    }
}

/// Invariant: a contention key with jobs is either in `ready_keys` or has one job running.
#[derive(Default)]
pub(super) struct Queue {
    jobs_by_key: HashMap<u64, VecDeque<Job>>,
    ready_keys: VecDeque<u64>,
    mutation_count: usize,
}

impl Queue {
    pub fn get_mutation_count(&self) -> usize {
        self.mutation_count
    }

    pub fn add_job(&mut self, job: Job) {
        self.mutation_count += job.request.mutations.len().max(1);
        let entry = self.jobs_by_key.entry(job.request.contention_key);
        if let Entry::Vacant(entry) = &entry {
            self.ready_keys.push_back(*entry.key());
        }
        entry.or_default().push_back(job);
    }

    pub fn take_job(&mut self) -> Option<Job> {
        self.jobs_by_key.get_mut(&self.ready_keys.pop_front()?)?.pop_front()
    }

    /// Records the result of the job's next range, and answers the job if that ends it.
    pub fn finish_job(&mut self, mut job: Job, result: Result<PushOutcome, Error>) {
        let (key, range) = (job.request.contention_key, job.get_next_range());
        let outcome = match result {
            Ok(PushOutcome::Committed(_)) if range.end < job.request.mutations.len() => {
                job.next_index = range.end;
                job.batch_size = (2 * job.batch_size).min(BATCH_SIZE_MAX);
                None
            }
            Ok(outcome) => Some(outcome),
            // The mutations before the one that fails can still be applied.
            Err(error) if error.get_code().is_some() && range.len() > 1 => {
                job.batch_size = range.len().div_ceil(BATCH_SIZE_DIVISOR);
                None
            }
            Err(error) => {
                let error = error.to_redacted_string();
                tracing::warn!(error, subject = ?job.request.subject, "a push must be retried");
                Some(PushOutcome::Retry(error))
            }
        };
        let jobs = self.jobs_by_key.entry(key).or_default();
        match outcome {
            Some(outcome) => {
                self.mutation_count -= job.request.mutations.len().max(1);
                let _ = job.reply.send(outcome);
            }
            None => jobs.push_front(job),
        }
        if jobs.is_empty() {
            self.jobs_by_key.remove(&key);
        } else {
            self.ready_keys.push_back(key);
        }
    }
}
