//! The cores on which this process may run, which other nodes of the same machine may share.

use std::sync::LazyLock;

pub(crate) struct CpuSet {
    /// Equal for processes that run on the same cores of the same kernel, also in different containers.
    pub id: String,
    pub core_count: usize,
}

/// `None` if the operating system does not tell.
pub(crate) static CPU_SET: LazyLock<Option<CpuSet>> = LazyLock::new(read_cpu_set);

#[cfg(target_os = "linux")]
fn read_cpu_set() -> Option<CpuSet> {
    let boot_id = std::fs::read_to_string("/proc/sys/kernel/random/boot_id").ok()?;
    let affinity = rustix::thread::sched_getaffinity(Some(rustix::process::getpid())).ok()?;
    let cores = (0..rustix::thread::CpuSet::MAX_CPU).filter(|&core| affinity.is_set(core));
    let cores = Vec::from_iter(cores);
    let hash = xxhash_rust::xxh3::xxh3_64(format!("{boot_id}{cores:?}").as_bytes());
    Some(CpuSet { id: format!("{hash:016x}"), core_count: cores.len() })
}

#[cfg(not(target_os = "linux"))]
fn read_cpu_set() -> Option<CpuSet> {
    None
}
