//! Batches the questions of views into a bounded number of statements.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use foldhash::HashMap;
use muster_stream::{
    EVALUATION_COUNT_MAX, EVALUATION_ROW_COUNT_MAX, EvaluationRequest, Owner, SLOW_READ_COUNT_MAX,
    SchedulingClass,
};

use crate::delegation::Question;
use crate::ids::ViewId;
use crate::retention::ABANDONED_STATEMENT_AGE_MIN;

/// A view's question is never split, so one batch can have more rows.
const BATCH_ROW_COUNT: usize = EVALUATION_ROW_COUNT_MAX / 2;
pub(crate) const RETRY_DELAY: Duration = Duration::from_millis(100);

pub(crate) struct Queued {
    pub view: ViewId,
    pub owner: Owner,
    pub question: Arc<Question>,
    /// In any but [`SchedulingClass::Shared`], it is tried alone.
    pub scheduling_class: SchedulingClass,
}

impl Queued {
    /// A view that was cleared has dropped its question.
    pub fn is_needed(&self) -> bool {
        Arc::strong_count(&self.question) > 1
    }
}

#[derive(Default)]
pub(crate) struct EvaluationQueue {
    pub queued: Vec<Queued>,
    /// Each batch with its start.
    pub in_flight: BTreeMap<u64, (Vec<Queued>, Duration)>,
    /// The id of each owner's last request since the queue was empty. Owners take turns.
    last_ids: HashMap<Owner, u64>,
    next_id: u64,
    pub next_request_at: Duration,
}

impl EvaluationQueue {
    pub fn push(&mut self, view: ViewId, owner: Owner, question: Arc<Question>) {
        let scheduling_class = match question.rows.len() {
            count if count <= BATCH_ROW_COUNT => SchedulingClass::Shared,
            count if count <= EVALUATION_ROW_COUNT_MAX => SchedulingClass::Single,
            _ => SchedulingClass::Slow,
        };
        self.queued.push(Queued { view, owner, question, scheduling_class });
    }

    /// `None` if evaluation `id` is not in flight.
    pub fn get_scheduling_class(&self, id: u64) -> Option<(SchedulingClass, Owner)> {
        match self.in_flight.get(&id)?.0.as_slice() {
            [candidate] if candidate.scheduling_class == SchedulingClass::Shared => {
                Some((SchedulingClass::Single, candidate.owner.clone()))
            }
            batch => Some((batch[0].scheduling_class, batch[0].owner.clone())),
        }
    }

    /// The views whose own evaluations are slow, or wait for their turn among the slow ones.
    pub fn list_slow_views(&self, now: Duration) -> Vec<ViewId> {
        let running = self.in_flight.values().filter(|(batch, started_at)| {
            batch.len() == 1 && now >= *started_at + ABANDONED_STATEMENT_AGE_MIN
        });
        let queued =
            self.queued.iter().filter(|queued| queued.scheduling_class == SchedulingClass::Slow);
        running.map(|(batch, _)| &batch[0]).chain(queued).map(|item| item.view).collect()
    }

    pub fn drop_unneeded_batches(&mut self, now: Duration) {
        self.in_flight.retain(|_, (batch, started_at)| {
            now < *started_at + ABANDONED_STATEMENT_AGE_MIN || batch.iter().any(Queued::is_needed)
        });
    }

    /// When the next request can start, if there is one and a free slot for it.
    pub fn get_deadline(&self) -> Option<Duration> {
        self.queued.iter().any(|queued| self.has_slot(queued)).then_some(self.next_request_at)
    }

    /// Slow questions have slots of their own, because they also wait for their share of the connections.
    fn has_slot(&self, queued: &Queued) -> bool {
        let is_slow = queued.scheduling_class == SchedulingClass::Slow;
        let running = self.in_flight.values().map(|(batch, _)| &batch[0]);
        let running = running
            .filter(|running| (running.scheduling_class == SchedulingClass::Slow) == is_slow);
        if !is_slow {
            return running.count() < EVALUATION_COUNT_MAX;
        }
        // One more waits in the pool, which then ends another's turn.
        running.clone().count() <= SLOW_READ_COUNT_MAX
            && running.filter(|running| running.owner == queued.owner).count()
                < SchedulingClass::get_owner_count_max(SLOW_READ_COUNT_MAX)
    }

    pub fn poll_request(&mut self, now: Duration) -> Option<EvaluationRequest> {
        self.get_deadline().filter(|deadline| *deadline <= now)?;
        self.queued.retain(Queued::is_needed);
        let due = self.queued.iter().enumerate().filter(|(_, queued)| self.has_slot(queued));
        let (index, first) = due.min_by_key(|(_, queued)| self.last_ids.get(&queued.owner))?;
        let (operation, scheduling_class) =
            (first.question.operation.clone(), first.scheduling_class);
        let mut rows = Vec::new();
        let batch = self.queued.extract_if(index.., |queued| {
            let has_room = [scheduling_class, queued.scheduling_class]
                == [SchedulingClass::Shared; 2]
                && rows.len() < BATCH_ROW_COUNT;
            let is_taken = rows.is_empty() || (has_room && queued.question.operation == operation);
            if is_taken {
                rows.extend_from_slice(&queued.question.rows);
            }
            is_taken
        });
        let (id, batch) = (self.next_id, Vec::from_iter(batch));
        self.next_id += 1;
        self.last_ids.insert(batch[0].owner.clone(), id);
        if self.queued.is_empty() {
            self.last_ids.clear();
        }
        self.in_flight.insert(id, (batch, now));
        Some(EvaluationRequest { id, operation, rows })
    }
}
