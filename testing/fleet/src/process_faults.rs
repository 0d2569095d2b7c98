//! Faults that stop and continue processes.

use std::collections::BTreeSet;
use std::time::Duration;

use muster_checker::log::get_time_us;
use nix::sys::signal::{Signal, kill};
use nix::unistd::Pid;
use tokio::time::sleep;

/// The default period of a cgroup's CPU quota.
const THROTTLING_PERIOD: Duration = Duration::from_millis(100);

/// Invariant: the processes continue when this is dropped.
#[derive(Default)]
pub struct FrozenProcesses(BTreeSet<Pid>);

impl FrozenProcesses {
    pub fn add_process(&mut self, process_id: u32) {
        let process_id = Pid::from_raw(process_id.cast_signed());
        if self.0.insert(process_id) {
            // The process may have just exited.
            let _ = kill(process_id, Signal::SIGSTOP);
        }
    }

    fn add_tree(&mut self, root_id: u32) {
        self.add_process(root_id);
        list_children(root_id).into_iter().for_each(|child_id| self.add_tree(child_id));
    }
}

impl Drop for FrozenProcesses {
    fn drop(&mut self) {
        self.0.iter().for_each(|&process_id| _ = kill(process_id, Signal::SIGCONT));
    }
}

/// The children of the process's main thread. A process that has exited has none.
pub fn list_children(process_id: u32) -> Vec<u32> {
    let text = std::fs::read_to_string(format!("/proc/{process_id}/task/{process_id}/children"));
    text.unwrap_or_default().split_whitespace().filter_map(|id| id.parse().ok()).collect()
}

/// Lets the process `root_id` and its descendants run for `cpu_fraction` of the time until `end_us`.
pub async fn throttle_processes(root_id: u32, cpu_fraction: f64, end_us: u64) {
    while get_time_us() < end_us {
        let mut frozen = FrozenProcesses::default();
        frozen.add_tree(root_id);
        sleep(THROTTLING_PERIOD.mul_f64(1.0 - cpu_fraction)).await;
        drop(frozen);
        sleep(THROTTLING_PERIOD.mul_f64(cpu_fraction)).await;
    }
}
