//! The plans of the transactions that devices push.

use std::sync::{Arc, Mutex, Weak};

use foldhash::HashMap;
use muster_plan::{DefinitionId, MutationPlan, TransactionError};

use crate::connections::session::lock;

/// What one statement of a transaction's plan is taken to occupy.
const STATEMENT_SIZE: usize = 8 << 10;

/// By the definitions that they call. The queued pushes of all devices share a plan.
#[derive(Default)]
pub(crate) struct TransactionPlans(Mutex<HashMap<Vec<DefinitionId>, Weak<MutationPlan>>>);

impl TransactionPlans {
    pub fn get_plan(
        &self,
        calls: &[Arc<MutationPlan>],
    ) -> Result<Arc<MutationPlan>, TransactionError> {
        let ids = Vec::from_iter(calls.iter().map(|call| call.id));
        if let Some(plan) = lock(&self.0).get(&ids).and_then(Weak::upgrade) {
            return Ok(plan);
        }
        let plan = Arc::new(MutationPlan::create_transaction(calls)?);
        let mut plans = lock(&self.0);
        if plans.len() == plans.capacity() {
            plans.retain(|_, plan| plan.strong_count() > 0);
        }
        plans.insert(ids, Arc::downgrade(&plan));
        Ok(plan)
    }
}

/// The bytes of `plan` that no catalog and no other write accounts for.
pub(crate) fn estimate_unshared_size(plan: &Arc<MutationPlan>) -> usize {
    let is_unshared = plan.is_transaction() && Arc::strong_count(plan) == 1;
    if is_unshared { STATEMENT_SIZE * plan.statements.len() } else { 0 }
}
