//! P1: what became of every saved write.

use muster_device::{Output, RejectionReport, Request, Response};

use super::ensure;
use crate::database::Verdict;
use crate::world::{Step, World};
use crate::{Branch, Promise};

impl World {
    /// A report needs a rejection by the database in some epoch.
    pub(super) fn check_rejection(&mut self, device: usize, report: &RejectionReport) -> Step {
        self.trace(format_args!("device {device} reports {report:?}"));
        self.coverage.record(Branch::Rejection);
        let observed = &mut self.devices[device].observed;
        observed.unacknowledged_ids.insert(report.mutation_id);
        if report.name.is_empty() {
            return self.check_loss(device, report);
        }
        // A backup of the device can have a write that was erased and then replayed as a tombstone.
        let is_lost = report.code == "lost" && observed.was_revoked;
        let verdict = if is_lost { Verdict::Tombstone } else { Verdict::Rejected };
        let is_genuine =
            observed.writes.get_mut(report.mutation_id as usize - 1).is_some_and(|write| {
                if write.reported_at.is_none() {
                    write.reported_at = Some(self.now);
                    observed.reported_cursors.push(write.cursor);
                }
                write.plan.name == report.name
                    && self.primary.iter_all_decisions().any(|decision| {
                        decision.cursor == write.cursor && decision.verdict == verdict
                    })
            });
        ensure(is_genuine, Promise::P1, || {
            format!("device {device} reports {report:?}, which the database never rejected")
        })
    }

    /// One report covers a range of erased writes, which the device has replayed as tombstones. So
    /// it does for an accepted write whose replay was rejected before the device was restored.
    fn check_loss(&mut self, device: usize, report: &RejectionReport) -> Step {
        let observed = &mut self.devices[device].observed;
        let last_id = report.reason.split(' ').filter_map(|word| word.parse().ok()).next_back();
        let mut lost_count = 0;
        for write in observed
            .writes
            .iter_mut()
            .take(last_id.unwrap_or(0))
            .skip(report.mutation_id as usize - 1)
        {
            let decisions = self
                .primary
                .iter_all_decisions()
                .filter(|decision| decision.cursor == write.cursor);
            let verdicts = Vec::from_iter(decisions.map(|decision| &decision.verdict));
            let was_accepted =
                verdicts.iter().any(|verdict| matches!(verdict, Verdict::Accepted(_)));
            if verdicts.contains(&&Verdict::Tombstone)
                || was_accepted && verdicts.contains(&&Verdict::Rejected)
            {
                lost_count += 1;
                if write.reported_at.is_none() {
                    write.reported_at = Some(self.now);
                    observed.reported_cursors.push(write.cursor);
                }
            }
        }
        ensure(report.code == "lost" && observed.was_revoked && lost_count > 0, Promise::P1, || {
            format!("device {device} reports {report:?}, although it could replay its writes")
        })
    }

    /// Whether the database has a verdict on the last write, and the device has stored it.
    pub(super) fn check_decided(&mut self, device: usize) -> Step {
        let now = self.get_time(device);
        let state = &mut self.devices[device];
        let status = state.core.as_mut().and_then(|core| {
            core.handle_request(Request::GetStatus, now);
            core.poll_output()
        });
        let is_stored = matches!(&status, Some(Output::Response(Ok(Response::Status(status)))) if status.pending_write_count == 0 && status.last_mutation_id == state.observed.writes.len() as u64);
        let decisions = || self.primary.get_log().iter().flat_map(|commit| &commit.work.decisions);
        let is_decided = state
            .observed
            .writes
            .last()
            .is_none_or(|write| decisions().any(|decision| decision.cursor == write.cursor));
        ensure(is_stored && is_decided, Promise::P4, || {
            format!(
                "device {device} has undecided writes among {}: {status:?}",
                state.observed.writes.len()
            )
        })
    }

    /// The final history has each write once and in order, as the application was told.
    pub fn check_writes(&mut self) -> Step {
        for (device, state) in self.devices.iter().enumerate() {
            let writes = &state.observed.writes;
            let decisions = self.primary.get_log().iter().flat_map(|commit| &commit.work.decisions);
            // The others are writes that a restore of the device has forgotten.
            let decisions: Vec<_> = decisions
                .filter(|decision| {
                    decision.device == device
                        && writes.iter().any(|write| write.cursor == decision.cursor)
                })
                .collect();
            let is_ordered = decisions
                .iter()
                .map(|decision| decision.cursor)
                .eq(writes.iter().map(|write| write.cursor));
            ensure(is_ordered, Promise::P1, || {
                format!(
                    "the {} writes of device {device} were not decided once each and in order",
                    writes.len()
                )
            })?;
            for (index, (write, decision)) in writes.iter().zip(decisions).enumerate() {
                let is_consistent = match &decision.verdict {
                    Verdict::Accepted(parameters) => {
                        *parameters == write.parameters && write.reported_at.is_none()
                    }
                    Verdict::Rejected | Verdict::Tombstone => {
                        state.observed.reported_cursors.contains(&write.cursor)
                    }
                };
                ensure(is_consistent, Promise::P1, || {
                    format!(
                        "write {} of device {device} is {:?}, and its rejection was reported at {:?}",
                        index + 1,
                        decision.verdict,
                        write.reported_at
                    )
                })?;
            }
        }
        Ok(())
    }
}
