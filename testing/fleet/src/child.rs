//! A role that runs as a child process: schedules go down its standard input, and progress comes
//! up its standard output, both as JSON lines.

use std::io::Write;
use std::process::Stdio;

use anyhow::{Context, Result};
use muster_plan::JsonObject;
use nix::sys::signal::{Signal, kill};
use nix::unistd::Pid;
use serde::{Deserialize, Serialize};
use tokio::io::{AsyncBufReadExt, AsyncWriteExt, BufReader};
use tokio::process::{Child, ChildStdin, Command};
use tokio::sync::mpsc;
use tokio::task::JoinHandle;

use crate::reservations::Backlog;
use crate::schedule::ScheduleReceiver;

#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum Progress {
    /// The device has finished its first sync, or is new and has none.
    Synced {
        device: u32,
    },
    BacklogWritten(Backlog),
    /// The dispatcher has made the outage's writes.
    OutageWritten,
    DispatcherStopped,
    Settled {
        device: u32,
    },
    /// The writers have stopped, no write of this device is pending, and it shows `results`.
    Idle {
        device: u32,
        results: Vec<ResultSummary>,
    },
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct ResultSummary {
    pub query: String,
    pub arguments: JsonObject,
    pub unordered_digest: u64,
    /// Of its position.
    pub epoch: Option<u64>,
}

impl Progress {
    pub fn print(&self) {
        let line = serde_json::to_string(self).expect("progress serializes");
        // If the parent has gone, standard input is closed too, which ends this process.
        let _ = writeln!(std::io::stdout(), "{line}");
    }
}

/// Invariant: the process ends when this is dropped, or when this process exits.
pub struct ChildRole {
    name: String,
    process: Child,
    input_task: JoinHandle<()>,
    output_task: JoinHandle<()>,
}

impl ChildRole {
    /// Runs this executable, on the CPUs of `cpu_list` if there is one.
    pub fn create_command(cpu_list: Option<&str>) -> Command {
        let Some(cpu_list) = cpu_list else { return Command::new(get_executable_path()) };
        let mut command = Command::new("taskset");
        command.args(["--cpu-list", cpu_list]).arg(get_executable_path());
        command
    }

    pub fn start(
        name: String,
        mut command: Command,
        schedule: ScheduleReceiver,
        progress: mpsc::Sender<Progress>,
    ) -> Result<Self> {
        command.stdin(Stdio::piped()).stdout(Stdio::piped()).kill_on_drop(true);
        let mut process = command.spawn().with_context(|| format!("cannot start {name}"))?;
        let input = process.stdin.take().expect("standard input is piped");
        let mut lines = BufReader::new(process.stdout.take().expect("output is piped")).lines();
        let output_task = tokio::spawn(async move {
            while let Ok(Some(line)) = lines.next_line().await {
                // SIGKILL can cut the last line short.
                if let Ok(message) = serde_json::from_str(&line) {
                    let _ = progress.send(message).await;
                }
            }
        });
        let input_task = tokio::spawn(forward_schedule(schedule, input));
        Ok(Self { name, process, input_task, output_task })
    }

    /// Fails unless the process exits with status 0.
    pub async fn wait_for_exit(&mut self) -> Result<()> {
        let status = self.process.wait().await?;
        anyhow::ensure!(status.success(), "{} ended with {status}", self.name);
        if !self.output_task.is_finished() {
            (&mut self.output_task).await?;
        }
        Ok(())
    }

    /// Waits for `future`, and fails if the process exits first.
    pub async fn run_while<T>(&mut self, future: impl Future<Output = T>) -> Result<T> {
        tokio::select! {
            biased;
            output = future => Ok(output),
            status = self.process.wait() => anyhow::bail!("{} ended early with {}", self.name, status?),
        }
    }

    pub async fn kill(&mut self) -> Result<()> {
        Ok(self.process.kill().await?)
    }

    pub fn get_process_id(&self) -> Result<u32> {
        self.process.id().with_context(|| format!("{} has ended", self.name))
    }

    pub fn send_signal(&self, signal: Signal) -> Result<()> {
        Ok(kill(Pid::from_raw(self.get_process_id()?.cast_signed()), signal)?)
    }
}

impl Drop for ChildRole {
    fn drop(&mut self) {
        self.input_task.abort();
    }
}

/// Names this executable even if a rebuild has replaced its file.
pub fn get_executable_path() -> std::path::PathBuf {
    format!("/proc/{}/exe", std::process::id()).into()
}

async fn forward_schedule(ScheduleReceiver(mut schedule): ScheduleReceiver, mut input: ChildStdin) {
    loop {
        let text = serde_json::to_string(&*schedule.borrow_and_update()).expect("it serializes");
        if input.write_all(format!("{text}\n").as_bytes()).await.is_err() {
            return;
        }
        if schedule.changed().await.is_err() {
            return;
        }
    }
}
