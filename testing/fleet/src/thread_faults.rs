//! Faults of one thread of a node. The run requests them through a file in the node's data directory.

use std::path::{Path, PathBuf};
use std::sync::{Arc, Mutex};
use std::time::{Duration, Instant};

use anyhow::{Result, ensure};
use muster_server::{NodeThread, StepHook};

use crate::schedule::sleep_until;
use crate::workload::Action;

const POLL_INTERVAL: Duration = Duration::from_millis(20);
const DETECTION_TIMEOUT: Duration = Duration::from_secs(30);

fn get_request_path(data_directory: &Path, action: Action) -> PathBuf {
    data_directory.join(format!("{action:?}"))
}

/// The first partition with a device that sees a request takes it.
pub fn create_hook(data_directory: &Path) -> StepHook {
    let (data_directory, blocked_thread) = (data_directory.to_owned(), Mutex::new(()));
    Arc::new(move |thread| {
        let (panic_action, blocking_actions) = match thread {
            NodeThread::Partition(_) => {
                (Action::PanicPartition, &[Action::OverflowPartition, Action::HangPartition][..])
            }
            NodeThread::SetTracker => (Action::PanicSetTracker, &[][..]),
        };
        let get_path = |action| get_request_path(&data_directory, action);
        let is_requested = std::fs::remove_file(get_path(panic_action)).is_ok();
        assert!(!is_requested, "the workload requests a panic");
        let must_block = || blocking_actions.iter().any(|&action| get_path(action).exists());
        if must_block()
            && let Ok(_guard) = blocked_thread.try_lock()
        {
            while must_block() {
                std::thread::sleep(POLL_INTERVAL);
            }
        }
    })
}

/// Fails unless the node's log shows that it has detected the fault.
pub async fn fail_thread(
    action: Action,
    data_directory: &Path,
    log_path: &Path,
    end_us: u64,
) -> Result<()> {
    let request_path = get_request_path(data_directory, action);
    std::fs::write(&request_path, "")?;
    let expected = match action {
        Action::PanicPartition => "a partition panicked",
        Action::PanicSetTracker => "the set tracker panicked",
        Action::HangPartition => "a thread has not finished its step",
        _ => "a partition is too far behind",
    };
    let deadline = Instant::now() + DETECTION_TIMEOUT;
    while !std::fs::read_to_string(log_path)?.contains(expected) {
        ensure!(Instant::now() < deadline, "the node did not log {expected:?}");
        tokio::time::sleep(POLL_INTERVAL).await;
    }
    sleep_until(end_us).await;
    if action == Action::OverflowPartition {
        std::fs::remove_file(request_path)?;
    }
    Ok(())
}
