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
    /// Added to the wall clock by the driver.
    #[cfg(feature = "test-faults")]
    pub clock_offset_ms: i64,
}

impl Faults {
    pub fn get_clock_offset_ms(&self) -> i64 {
        #[cfg(feature = "test-faults")]
        return self.clock_offset_ms;
        #[cfg(not(feature = "test-faults"))]
        0
    }

    pub(crate) fn get_overlay_options(&self) -> muster_overlay::OverlayOptions {
        #[allow(unused_mut)]
        let mut options = muster_overlay::OverlayOptions::default();
        #[cfg(feature = "test-faults")]
        {
            options.faults.skip_hold = self.skip_hold || self.retire_on_ack;
            options.faults.skip_admission = self.skip_admission;
        }
        options
    }
}
