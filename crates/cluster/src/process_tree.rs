//! A process and its descendants, read from `/proc`. PostgreSQL puts each backend in a session of
//! its own, so a process group does not identify a server's processes.

use std::collections::HashMap;
use std::fs;
use std::process::Command;

use nix::sys::signal::{Signal, kill};
use nix::unistd::{Pid, SysconfVar, sysconf};

struct ProcessStatus {
    is_zombie: bool,
    parent_id: u32,
    /// User and system time, including that of the children that the process has waited for.
    cpu_ticks: u64,
}

fn read_status(process_id: u32) -> Option<ProcessStatus> {
    let text = fs::read_to_string(format!("/proc/{process_id}/stat")).ok()?;
    // The fields after the command name start at number 3 of proc_pid_stat(5).
    let fields: Vec<&str> = text.rsplit_once(") ")?.1.split(' ').collect();
    Some(ProcessStatus {
        is_zombie: *fields.first()? == "Z",
        parent_id: fields.get(1)?.parse().ok()?,
        cpu_ticks: fields.get(11..15)?.iter().filter_map(|field| field.parse::<u64>().ok()).sum(),
    })
}

/// Returns `root_id` and its descendants, parents first.
pub(crate) fn list_tree(root_id: u32) -> Vec<u32> {
    let mut children: HashMap<u32, Vec<u32>> = HashMap::new();
    for entry in fs::read_dir("/proc").into_iter().flatten().flatten() {
        if let Ok(process_id) = entry.file_name().to_string_lossy().parse()
            && let Some(status) = read_status(process_id)
        {
            children.entry(status.parent_id).or_default().push(process_id);
        }
    }
    let mut tree = vec![root_id];
    let mut index = 0;
    while let Some(process_id) = tree.get(index) {
        tree.extend(children.remove(process_id).unwrap_or_default());
        index += 1;
    }
    tree
}

/// A process that has already exited is ignored.
pub(crate) fn send_signal(process_id: u32, signal: Signal) {
    let _ = kill(Pid::from_raw(process_id.cast_signed()), signal);
}

/// Sends SIGSTOP to the whole tree, including the processes forked meanwhile, and returns it.
pub(crate) fn pause_tree(root_id: u32) -> Vec<u32> {
    let mut paused = Vec::new();
    loop {
        let mut running = list_tree(root_id);
        running.retain(|process_id| !paused.contains(process_id));
        if running.is_empty() {
            return paused;
        }
        running.iter().for_each(|&process_id| send_signal(process_id, Signal::SIGSTOP));
        paused.extend(running);
    }
}

pub(crate) fn is_running(process_id: u32) -> bool {
    read_status(process_id).is_some_and(|status| !status.is_zombie)
}

pub(crate) fn get_cpu_seconds(tree: &[u32]) -> f64 {
    let ticks: u64 =
        tree.iter().filter_map(|&id| read_status(id)).map(|status| status.cpu_ticks).sum();
    let ticks_per_second = sysconf(SysconfVar::CLK_TCK).ok().flatten().unwrap_or(100);
    ticks as f64 / ticks_per_second as f64
}

pub(crate) fn get_peak_rss_bytes(process_id: u32) -> Option<u64> {
    let text = fs::read_to_string(format!("/proc/{process_id}/status")).ok()?;
    let line = text.lines().find_map(|line| line.strip_prefix("VmHWM:"))?;
    Some(line.split_whitespace().next()?.parse::<u64>().ok()? * 1024)
}

/// Makes the process that `command` starts the parent of its descendants' orphans.
#[cfg(target_os = "linux")]
#[allow(unsafe_code)]
pub(crate) fn adopt_orphans(command: &mut Command) {
    use std::os::unix::process::CommandExt;
    // SAFETY: the closure makes one system call and does not allocate, which is safe after fork.
    unsafe { command.pre_exec(|| Ok(nix::sys::prctl::set_child_subreaper(true)?)) };
}

#[cfg(not(target_os = "linux"))]
pub(crate) fn adopt_orphans(_command: &mut Command) {}
