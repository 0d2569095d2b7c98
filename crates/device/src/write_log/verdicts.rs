//! Recording verdicts, and following a database that has lost or changed some.

use std::collections::{BTreeMap, BTreeSet};

use muster_protocol::{Receipt, Rejection, StreamCursor};

use super::{WriteLog, format_arguments};
use crate::store::{StoredMutation, UNDONE_PLAN_ID, VerdictRecords, Verdicts};
use crate::{Error, Event, JsonObject, MutationId, RejectionReport};

impl WriteLog {
    /// The mutation that `rejection` names, if this store has made it.
    pub fn find_rejected_id(&self, rejection: &Rejection) -> Option<MutationId> {
        let Rejection { stream_id, sequence, .. } = *rejection;
        self.streams.find_id(StreamCursor { stream_id, sequence })
    }

    /// Stores the verdicts up to `watermark`, and returns the rejections that are new.
    pub fn save_verdicts(
        &mut self,
        watermark: MutationId,
        rejections: &BTreeMap<MutationId, Rejection>,
        now_ms: u64,
    ) -> Result<Vec<RejectionReport>, Error> {
        let mut records = VerdictRecords::default();
        let mut lost = Vec::new();
        for (&id, rejection) in rejections {
            match self.queue.load_mutations(id..=id)?.pop() {
                // Its replay is a tombstone.
                Some(stored) if stored.mutation.plan.id == UNDONE_PLAN_ID => {}
                Some(StoredMutation { mutation, is_rejected: false, is_damaged, .. }) => {
                    let call = (mutation.plan.name.clone(), format_arguments(&mutation));
                    let mut report = create_report(id, call, rejection);
                    if is_damaged && report.code == "discarded" {
                        report.code = "damaged".into();
                        report.reason =
                            "the write's arguments were damaged in the device's store".into();
                    }
                    records.reports.push(report);
                }
                None if id > self.verdicts.verified_id && is_loss(rejection)
                    || self.queue.is_unreported(id)? =>
                {
                    lost.push((id, rejection))
                }
                _ => {}
            }
        }
        let rejected_ids = Vec::from_iter(records.reports.iter().map(|report| report.mutation_id));
        records.revised_id =
            rejected_ids.first().copied().filter(|&id| id <= self.verdicts.decided_id);
        if !rejected_ids.is_empty() {
            records.dependents = self.dependencies.list_dependents(watermark, &rejected_ids);
        }
        records.lost_ids = lost.iter().map(|&(id, _)| id).collect();
        records.reports.extend(self.create_loss_report(lost)?);
        let receipts = &self.upload.receipts;
        records.receipts =
            receipts.iter().filter_map(|receipt| self.locate_receipt(receipt)).collect();
        let times = receipts.iter().map(|receipt| receipt.decided_at_us);
        let verdicts = Verdicts {
            decided_id: self.verdicts.decided_id.max(watermark),
            verified_id: watermark,
            decided_at_us: times.fold(self.verdicts.decided_at_us, i64::max),
            ..self.verdicts
        };
        if verdicts != self.verdicts || !records.reports.is_empty() {
            self.queue.save_verdicts(verdicts, &records, now_ms)?;
            self.verdicts = verdicts;
        }
        self.upload.receipts.clear();
        rejected_ids.into_iter().for_each(|id| self.dependencies.add_rejection(id));
        for &(id, rejected_id) in &records.dependents {
            self.dependencies.add_rejected_dependency(id, rejected_id);
        }
        if watermark == self.get_last_id() {
            self.dependencies.clear_mutations();
        }
        self.end_wait(watermark);
        self.undone_ids.retain(|&id| id > watermark);
        self.report_verdicts();
        Ok(records.reports)
    }

    /// The ids of the mutations for which `receipt` is the first. A replay does not change when a
    /// write was made.
    fn locate_receipt(&self, receipt: &Receipt) -> Option<(MutationId, MutationId, Receipt)> {
        let stream_id = receipt.stream_id;
        let first_id =
            self.streams.find_id(StreamCursor { stream_id, sequence: receipt.first_sequence })?;
        let last_id =
            self.streams.get_id_at(StreamCursor { stream_id, sequence: receipt.last_sequence })?;
        let first_id = first_id.max(self.verdicts.decided_id + 1);
        (first_id <= last_id).then(|| (first_id, last_id, receipt.clone()))
    }

    /// One report for the expired mutations that a replay could not apply. Those that have a report
    /// were rejected before.
    fn create_loss_report(
        &self,
        mut lost: Vec<(MutationId, &Rejection)>,
    ) -> Result<Option<RejectionReport>, Error> {
        if !lost.is_empty() {
            let reports = self.queue.load_rejections()?;
            lost.retain(|(id, _)| {
                reports.binary_search_by_key(id, |report| report.mutation_id).is_err()
            });
        }
        let (Some(&(first_id, rejection)), Some((last_id, _))) = (lost.first(), lost.last()) else {
            return Ok(None);
        };
        Ok(Some(RejectionReport {
            code: "lost".into(),
            reason: format!(
                "the database lost mutations {first_id} to {last_id} in a restore, and they have \
                 expired from this device"
            ),
            ..create_report(first_id, Default::default(), rejection)
        }))
    }

    /// `rejections` are all that the database has, so it has applied the other mutations up to
    /// `watermark`. That differs from a stored rejection only after a restore to a backup from an
    /// abandoned history.
    pub(super) fn withdraw_rejections(
        &mut self,
        watermark: MutationId,
        rejections: &[Rejection],
    ) -> Result<(), Error> {
        let rejected_ids = BTreeSet::from_iter(
            rejections.iter().filter_map(|rejection| self.find_rejected_id(rejection)),
        );
        let mut ids = self.queue.load_withdrawable_ids()?;
        ids.retain(|id| *id <= watermark && !rejected_ids.contains(id));
        for &mutation_id in &ids {
            self.queue.withdraw_rejection(mutation_id)?;
            self.events.push(Event::RejectionWithdrawn { mutation_id });
        }
        if ids.is_empty() { Ok(()) } else { self.load_dependencies() }
    }

    /// The database has lost the mutations after `watermark`. The next connection pushes them again,
    /// and also reports the streams before theirs, which may have lost mutations too. They wait on
    /// the server until an operator has declared a restore.
    pub fn start_replay(
        &mut self,
        watermark: MutationId,
        now_ms: u64,
    ) -> Result<Vec<Event>, Error> {
        let mutation_count = self.verdicts.verified_id - watermark;
        let lost_after_us = self.verdicts.decided_at_us;
        let verdicts = Verdicts { verified_id: watermark, lost_after_us, ..self.verdicts };
        self.queue.save_verdicts(verdicts, &VerdictRecords::default(), now_ms)?;
        self.verdicts = verdicts;
        self.end_wait(MutationId::MAX);
        self.load_dependencies()?;
        Ok(vec![Event::Replay { first_mutation_id: watermark + 1, mutation_count }])
    }
}

/// Whether `rejection` is the verdict on a tombstone.
fn is_loss(rejection: &Rejection) -> bool {
    matches!(&*rejection.code, "lost" | "rejected_by_operator")
}

fn create_report(
    mutation_id: MutationId,
    (name, arguments): (muster_plan::Name, JsonObject),
    rejection: &Rejection,
) -> RejectionReport {
    let Rejection { stream_id, sequence, code, reason } = rejection.clone();
    RejectionReport { mutation_id, stream_id, sequence, name, arguments, code, reason }
}
