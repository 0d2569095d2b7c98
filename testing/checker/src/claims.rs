//! Claims that a view's rows are the same in two states. A result that says that it is fresh, and a
//! final result without a digest, each make one.

use std::sync::Arc;

use crate::history::State;
use crate::interface::{CheckReport, Rule};
use crate::shard::View;

pub(crate) struct Claim {
    pub rule: Rule,
    pub device: u32,
    pub time_us: u64,
    pub view: Arc<View>,
    /// From the result's state to the one that it must be as new as.
    pub states: [State; 2],
    /// The newest state that the result may be of. Its rows can change and change back unreported.
    pub last_state: State,
    /// The violation, if the rows differ.
    pub message: String,
}

impl Claim {
    /// Whether no transaction between the states changed a row that the view may read.
    pub fn is_trivial(view: &View, [from, to]: [State; 2]) -> bool {
        view.get_version(to) <= view.get_version(from)
    }

    /// The view's versions after `states[1]`, up to `last_state`. Equal rows in one also satisfy the claim.
    pub fn list_later_versions(&self) -> Vec<State> {
        let last = self.view.get_version(self.last_state);
        let get_previous = |version: &State| Some(self.view.get_version(version.checked_sub(1)?));
        let versions = std::iter::successors(Some(last), get_previous);
        versions.take_while(|&version| version > self.states[1]).collect()
    }

    pub fn report_violation(self, report: &mut CheckReport) {
        report.add_violation(self.rule, self.device, self.time_us, self.message);
    }
}
