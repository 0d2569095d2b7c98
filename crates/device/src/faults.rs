//! Deliberate violations of the display rules, which prove that the promise checker can fail.

/// Has no fields without the `test-faults` feature.
#[derive(Clone, Copy, Debug, Default)]
pub struct Faults {
    /// Removes a mutation from the overlay when its push is acknowledged.
    #[cfg(feature = "test-faults")]
    pub retire_on_ack: bool,
    /// Applies every checkpoint at once.
    #[cfg(feature = "test-faults")]
    pub skip_hold: bool,
    /// Shows a matching non-member even if no pending mutation caused its entry.
    #[cfg(feature = "test-faults")]
    pub skip_admission: bool,
}
