//! Removes the effect of a mutation that no database has seen. Unlike a rejection, that puts no row in doubt.

use std::sync::Arc;

use crate::mutation::LoggedMutation;
use crate::{Mutation, MutationImages, Overlay};

impl Overlay {
    /// Puts `empty`, which has no statement, in the place of the mutation with its id. No later mutation may have
    /// a statement. Each result is then decided again, as it is when its query opens,
    /// from the retained rows that it had before that mutation.
    pub fn undo_mutation(&mut self, empty: Mutation) {
        let Some(decided_id) = self.log.get_mutation(empty.id).map(|mutation| mutation.decided_id)
        else {
            return;
        };
        for registered in self.queries.values_mut() {
            registered.display.iter_mut().for_each(|display| display.record_undo(empty.id));
            registered.close_display(&self.log);
        }
        let plan =
            Arc::new(crate::mutation::BoundMutation::new(empty.plan.clone(), &mut self.tables));
        let images = MutationImages::create_empty(decided_id);
        self.log.replace_mutations(vec![LoggedMutation::new(
            empty,
            plan,
            &images,
            &mut self.tables,
        )]);
        self.evidence_version += 1;
    }
}
