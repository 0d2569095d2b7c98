//! Drives one `muster device` process, and logs every line that it is sent and prints.

use std::collections::HashMap;
use std::fs::{File, OpenOptions};
use std::io::{BufRead, BufReader, Write};
use std::path::Path;
use std::process::{Child, Command, Stdio};
use std::sync::mpsc::{Receiver, SyncSender, sync_channel};
use std::sync::{Arc, Mutex};
use std::thread::{self, JoinHandle};
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use serde_json::{Value, json};

use crate::queries::{QUERY_NAMES, get_arguments};
use crate::record::{Entry, get_time_ms};

const REPLY_TIMEOUT: Duration = Duration::from_secs(60);

struct Output {
    log: File,
    /// The last result line of each query.
    results: HashMap<String, Value>,
}

impl Output {
    fn append_entry(&mut self, entry: &Entry) -> Result<()> {
        let line = serde_json::to_string(entry)? + "\n";
        Ok(self.log.write_all(line.as_bytes())?)
    }
}

struct Process {
    child: Child,
    reader: JoinHandle<Result<()>>,
    replies: Receiver<Value>,
}

/// The process exits when its standard input closes, so it does not outlive this one.
pub struct Device {
    command: Command,
    process: Option<Process>,
    output: Arc<Mutex<Output>>,
    request_count: u64,
}

impl Device {
    /// `store` is the store's file, and the logs are `log_prefix` with an extension.
    pub fn start(
        muster: &Path,
        store: &Path,
        log_prefix: &Path,
        urls: &[String],
        token: &str,
    ) -> Result<Self> {
        let mut command = Command::new(muster);
        command.arg("device").arg("--store").arg(store).arg("--url").args(urls);
        command.env("MUSTER_TOKEN", token).stdin(Stdio::piped()).stdout(Stdio::piped());
        let error_path = log_prefix.with_extension("log");
        command.stderr(OpenOptions::new().create(true).append(true).open(error_path)?);
        let log = File::create(log_prefix.with_extension("jsonl"))?;
        let output = Arc::new(Mutex::new(Output { log, results: HashMap::new() }));
        let mut device = Self { command, process: None, output, request_count: 0 };
        device.restart()?;
        Ok(device)
    }

    /// Sends SIGKILL, and reads the rest of the output.
    pub fn kill(&mut self) -> Result<()> {
        if let Some(mut process) = self.process.take() {
            process.child.kill()?;
            process.child.wait()?;
            process.reader.join().expect("the reader thread panicked")?;
        }
        Ok(())
    }

    pub fn restart(&mut self) -> Result<()> {
        self.kill()?;
        self.output.lock().unwrap().append_entry(&Entry::Started { time_ms: get_time_ms() })?;
        let mut child = self.command.spawn()?;
        let stdout = BufReader::new(child.stdout.take().context("no standard output")?);
        let (sender, replies) = sync_channel(4);
        let output = self.output.clone();
        let reader = thread::spawn(move || read_output(stdout, &output, &sender));
        self.process = Some(Process { child, reader, replies });
        // The reply tells the check which writes the store has.
        self.get_pending_write_count()?;
        for name in QUERY_NAMES {
            self.call(json!({"op": "subscribe", "query": name, "args": get_arguments(name)}))?;
        }
        Ok(())
    }

    pub fn send(&mut self, mut request: Value) -> Result<()> {
        self.request_count += 1;
        request["id"] = json!(self.request_count);
        let line = format!("{request}\n");
        let entry = Entry::Sent { time_ms: get_time_ms(), request };
        self.output.lock().unwrap().append_entry(&entry)?;
        let stdin = self.process.as_mut().and_then(|process| process.child.stdin.as_mut());
        Ok(stdin.context("the device is not running")?.write_all(line.as_bytes())?)
    }

    pub fn call(&mut self, request: Value) -> Result<Value> {
        self.send(request.clone())?;
        let process = self.process.as_ref().context("the device is not running")?;
        let reply = process.replies.recv_timeout(REPLY_TIMEOUT);
        let reply = reply.with_context(|| format!("no reply to {request}"))?;
        ensure!(reply["ok"] == true, "request {request} failed: {reply}");
        Ok(reply)
    }

    pub fn get_pending_write_count(&mut self) -> Result<u64> {
        let reply = self.call(json!({"op": "get_status"}))?;
        reply["status"]["pending_write_count"].as_u64().context("no pending_write_count")
    }

    pub fn get_result(&self, query: &str) -> Value {
        self.output.lock().unwrap().results.get(query).cloned().unwrap_or_default()
    }
}

fn read_output(
    mut stdout: impl BufRead,
    output: &Mutex<Output>,
    replies: &SyncSender<Value>,
) -> Result<()> {
    loop {
        let mut bytes = Vec::new();
        stdout.read_until(b'\n', &mut bytes)?;
        // SIGKILL can truncate the last line.
        if !bytes.ends_with(b"\n") {
            return Ok(());
        }
        let line: Value = serde_json::from_slice(&bytes)?;
        let mut output = output.lock().unwrap();
        output.append_entry(&Entry::Received { time_ms: get_time_ms(), line: line.clone() })?;
        if line.get("id").is_some() {
            replies.send(line)?;
        } else if let ("result", Some(query)) =
            (line["event"].as_str().unwrap_or_default(), line["query"].as_str())
        {
            output.results.insert(query.to_owned(), line);
        }
    }
}
