//! Counts the rare situations that a set of histories must reach to mean anything.

use std::collections::BTreeMap;

macro_rules! define_branches {
    ($($name:ident),* $(,)?) => {
        /// A fault that took effect, or a recovery path that ran.
        #[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
        pub enum Branch { $($name),* }

        const BRANCHES: &[Branch] = &[$(Branch::$name),*];
    };
}

define_branches! {
    SnapshotMissesReleasedCommit,
    SnapshotAheadOfStream,
    SnapshotSawLostCommit,
    FetchFromOtherEpoch,
    FetchRetried,
    XidWraparound,
    TableInvalidated,
    FailoverLostCommits,
    RestoreLostVerdicts,
    StreamResumed,
    StreamReset,
    StreamTimeout,
    NodeCrashed,
    OnlyPartitionPanicked,
    OneOfFourPartitionsPanicked,
    OnlyPartitionOverflowed,
    OneOfFourPartitionsOverflowed,
    ResetWithheld,
    AdmissionDelayed,
    ConnectionRefused,
    NodeAwaited,
    SubscriptionRefused,
    QueryFailed,
    ResumedUnchanged,
    Delta,
    Patch,
    LinksUnchanged,
    Reconciliation,
    TruncatedWindow,
    PushDeduplicated,
    PushBehind,
    PushWaitsForPreviousStream,
    PushRetried,
    PushDivided,
    PushFailed,
    PushFromOtherEpoch,
    CommittedPushLost,
    Tombstone,
    Rejection,
    RejectionRepeatedInNewEpoch,
    ClaimsChangedRejection,
    Replay,
    StaleByAge,
    ListTransferred,
    TransferResumed,
    FetchWaitedForLock,
    ShownBehindRejection,
    PlanChangedWithPendingWrite,
    SilenceTimeout,
    EarlyData,
    FlightReplayed,
    CrashBeforeStore,
    CrashBetweenStores,
    CrashAfterStore,
    DeviceRestored,
    ConfirmedFileLost,
    ShownFromStore,
    PendingRowAdmitted,
    SetManifest,
    SetManifestKnown,
    SetChunk,
    SetChunkInPart,
    SetDelta,
    SetConfirmation,
    SetShownWithPendingWrite,
    SetOfSeveralPages,
    SetSnapshotRestored,
    SetResumedFromStream,
    SetCaughtUp,
    SetCaughtUpWithRemovals,
    DerivedWithPendingWrite,
    DerivedReopened,
    Revoked,
    ViewsPrefetched,
}

#[derive(Clone, Debug, Default)]
pub struct Coverage(BTreeMap<Branch, u64>);

impl Coverage {
    pub(crate) fn record_if(&mut self, is_reached: bool, branch: Branch) {
        if is_reached {
            self.record(branch);
        }
    }

    pub(crate) fn record(&mut self, branch: Branch) {
        self.0.insert(branch, 1);
    }

    pub fn merge(&mut self, other: &Coverage) {
        other.0.iter().for_each(|(&branch, count)| *self.0.entry(branch).or_default() += count);
    }

    /// Every branch with the number of histories that reached it.
    pub fn iter_counts(&self) -> impl Iterator<Item = (Branch, u64)> {
        BRANCHES.iter().map(|&branch| (branch, self.0.get(&branch).copied().unwrap_or(0)))
    }

    pub fn get_unreached(&self) -> Vec<Branch> {
        self.iter_counts().filter(|&(_, count)| count == 0).map(|(branch, _)| branch).collect()
    }
}
