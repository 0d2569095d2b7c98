//! The identifiers of sessions and views.

/// Chosen by the driver, and never reused.
pub type SessionId = u64;

slotmap::new_key_type! { pub(crate) struct ViewId; }
