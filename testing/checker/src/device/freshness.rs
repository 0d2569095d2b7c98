//! Turns the status of a device's results into claims about their age.

use std::collections::HashMap;

use super::{COMMIT_TIME_TOLERANCE_US, DeviceRecord, Snapshot};
use crate::claims::Claim;
use crate::history::History;
use crate::interface::Rule;

/// How far a `current` result may be behind the database.
const CURRENT_AGE_MAX_US: u64 = 5_000_000;

#[derive(Default)]
pub(super) struct Freshness {
    last_probe_us: Option<u64>,
    /// The index in [`DeviceRecord::claims`] of the last claim of each view that was `current`.
    claim_indexes: HashMap<usize, usize>,
}

impl Freshness {
    /// Judges `current_results` at the time of the previous probe, so that a process that was
    /// paused or starved has one interval in which to change their status.
    pub fn handle_probe(
        &mut self,
        history: &History,
        time_us: u64,
        current_results: &[Snapshot],
        output: &mut DeviceRecord,
    ) {
        // The rows may have changed and changed back since the required state.
        let last_state = history.get_state_at(time_us);
        let Some(time_us) = self.last_probe_us.replace(time_us) else { return };
        let required_us = time_us.saturating_sub(CURRENT_AGE_MAX_US);
        for result in current_results {
            let problem = "is current, but lacks a change from more than 5 s before";
            let Some(claim) = create_claim(history, output, result, time_us, required_us, problem)
            else {
                continue;
            };
            let claim = Claim { last_state, ..claim };
            // One claim covers the whole time for which a position is current.
            match self.claim_indexes.get(&result.view.id) {
                Some(&index) if output.claims[index].states[0] == result.state => {
                    output.claims[index] = claim;
                }
                _ => {
                    self.claim_indexes.insert(result.view.id, output.claims.len());
                    output.claims.push(claim);
                }
            }
        }
    }
}

/// A stale result has every change from before `confirmed_at_us`, and none from long after it.
pub(super) fn check_stale_time(
    history: &History,
    time_us: u64,
    result: &Snapshot,
    confirmed_at_us: u64,
    output: &mut DeviceRecord,
) {
    let required_us = confirmed_at_us.saturating_sub(COMMIT_TIME_TOLERANCE_US);
    let problem = "is stale, and lacks a change from before its time of confirmation";
    let claim = create_claim(history, output, result, time_us, required_us, problem);
    let latest_us = confirmed_at_us + CURRENT_AGE_MAX_US + COMMIT_TIME_TOLERANCE_US;
    let last_state = history.get_state_at(latest_us.min(time_us));
    output.claims.extend(claim.map(|claim| Claim { last_state, ..claim }));
    if result.view.get_version(result.state) > history.get_state_at(latest_us) {
        let message =
            format!("{} is stale, and newer than its time of confirmation says", result.view);
        output.report.add_violation(Rule::Freshness, output.start.device, time_us, message);
    }
}

/// The claim that `result` has the changes from before `required_us`, unless it is trivially true.
fn create_claim(
    history: &History,
    output: &DeviceRecord,
    result: &Snapshot,
    time_us: u64,
    required_us: u64,
    problem: &str,
) -> Option<Claim> {
    let states = [result.state, history.get_state_at(required_us)];
    (!Claim::is_trivial(&result.view, states)).then(|| Claim {
        rule: Rule::Freshness,
        device: output.start.device,
        time_us,
        view: result.view.clone(),
        states,
        last_state: states[1],
        message: format!("{} at LSN {:#x} {problem}", result.view, result.lsn),
    })
}
