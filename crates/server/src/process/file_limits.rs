//! Divides the process's open file limit.

/// File descriptors that are kept free for database connections and temporary files.
const RESERVED_FILE_COUNT: usize = 256;
/// Large sets get the limit divided by this.
const SET_DIVISOR: usize = 8;

pub(crate) struct FileLimits {
    pub socket_count: usize,
    pub set_count: usize,
}

/// Raises the soft limit as far as it can.
pub(crate) fn get_file_limits() -> FileLimits {
    let file_count = rlimit::increase_nofile_limit(u64::MAX).unwrap_or(u64::MAX) as usize;
    let set_count = file_count / SET_DIVISOR;
    let socket_count = (file_count - set_count).saturating_sub(RESERVED_FILE_COUNT).max(2);
    FileLimits { socket_count, set_count }
}
