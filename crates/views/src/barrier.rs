//! Barriers: this node's own commits, which show how far the stream has caught up.
//!
//! A barrier is committed after it is requested and released only when it is durable. Its release
//! therefore proves that every commit before the request has been released, and that the database
//! is not a deposed primary.

#[derive(Default)]
pub(crate) struct Barriers {
    is_requested: bool,
    issued: u64,
    released: u64,
}

impl Barriers {
    /// The number of a barrier that is committed after this call.
    pub fn request(&mut self) -> u64 {
        self.is_requested = true;
        self.issued + 1
    }

    /// The barrier to commit now, if one was requested.
    pub fn issue(&mut self) -> Option<u64> {
        std::mem::take(&mut self.is_requested).then(|| {
            self.issued += 1;
            self.issued
        })
    }

    pub fn release(&mut self, number: u64) {
        self.released = self.released.max(number.min(self.issued));
    }

    pub fn is_released(&self, number: u64) -> bool {
        number <= self.released
    }
}
