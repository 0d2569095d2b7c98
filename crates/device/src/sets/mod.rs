//! Large sets: memberships that stay in the store as immutable compressed pages.
//!
//! A set has two lists of pages, which share most of them. The node's messages change the
//! [`WorkingSet`]; a confirmation makes it the [`ShownSet`]. Every operation here reads or writes a
//! bounded number of pages, so that the caller can interleave lists and writes.

#[cfg(feature = "simulator")]
mod digest_only;
mod editor;
mod index;
mod order;
mod page;
mod paging;
mod reconciliation;
mod scan;
mod segment;
mod shown;
mod targets;
mod working;
mod written;

#[cfg(feature = "simulator")]
pub use digest_only::DigestOnlySets;
pub(crate) use index::*;
pub(crate) use page::*;
pub(crate) use scan::*;
pub(crate) use segment::*;
pub(crate) use shown::*;
pub(crate) use working::*;
pub(crate) use written::*;

use crate::Error;

#[derive(Debug)]
pub(crate) enum SetError {
    Store(Error),
    /// The stored bytes of this page do not have its digest.
    DamagedPage(PageId),
    /// A message of the node does not fit the working set.
    Mismatch,
}

impl From<Error> for SetError {
    fn from(error: Error) -> Self {
        Self::Store(error)
    }
}

impl From<rusqlite::Error> for SetError {
    fn from(error: rusqlite::Error) -> Self {
        Self::Store(error.into())
    }
}

impl From<muster_protocol::FrameError> for SetError {
    fn from(_: muster_protocol::FrameError) -> Self {
        Self::Mismatch
    }
}

impl From<muster_overlay::OverlayError> for SetError {
    fn from(_: muster_overlay::OverlayError) -> Self {
        Self::Mismatch
    }
}
