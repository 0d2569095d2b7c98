//! Transparent huge pages.
//!
//! A killed process frees its pages before it closes its sockets, so with gigabytes of small pages its
//! devices learn of its death a second late. A small process would only waste memory on huge ones
//! (journal/node-cpu.md).

/// A node allows huge pages once its views take this much memory.
pub(crate) const VIEW_BYTES_MIN: usize = 512 << 20;

/// Applies to the pages that this process and its later children touch from now on. Only on Linux.
pub fn allow_huge_pages(is_allowed: bool) {
    tracing::debug!(is_allowed, "changing the use of transparent huge pages");
    #[cfg(target_os = "linux")]
    if let Err(error) = rustix::thread::disable_transparent_huge_pages(!is_allowed) {
        tracing::debug!(%error, "cannot change the use of transparent huge pages");
    }
}
