//! A `muster device` process.

use std::io::{BufRead, BufReader, Write};
use std::path::PathBuf;
use std::process::{Child, Command, Stdio};
use std::sync::mpsc::{Receiver, channel};
use std::time::Instant;

use base64::Engine;

use super::*;

#[derive(Clone)]
pub struct DeviceOptions {
    pub store_path: PathBuf,
    pub urls: Vec<String>,
    pub token: Option<String>,
    pub extra_arguments: Vec<String>,
    /// A command that runs the command line in its last arguments.
    pub wrapper: Vec<String>,
}

/// It has at most one subscription per query name. Dropping it kills the process.
pub struct DeviceProcess {
    /// What the next restart uses.
    pub options: DeviceOptions,
    /// Every event so far, across restarts.
    pub events: Vec<Json>,
    subscriptions: Vec<(String, Json)>,
    child: Child,
    lines: Receiver<Json>,
}

impl DeviceOptions {
    pub fn create_command(&self) -> Command {
        let mut words = self.wrapper.iter().map(String::as_str).chain([MUSTER]);
        let mut command = Command::new(words.next().unwrap());
        command
            .args(words)
            .args(["device", "--store"])
            .arg(&self.store_path)
            .arg("--url")
            .args(&self.urls);
        command
            .args(self.token.iter().flat_map(|token| ["--token", token]))
            .args(&self.extra_arguments);
        command
    }

    pub fn get_confirmed_path(&self) -> PathBuf {
        format!("{}-confirmed", self.store_path.display()).into()
    }
}

fn spawn_process(command: &mut Command) -> (Child, Receiver<Json>) {
    let mut child = command.stdin(Stdio::piped()).stdout(Stdio::piped()).spawn().unwrap();
    let stdout = BufReader::new(child.stdout.take().unwrap());
    let (sender, lines) = channel();
    // A killed process may leave half a line.
    let mut values = stdout.lines().map_while(|line| serde_json::from_str(&line.ok()?).ok());
    std::thread::spawn(move || values.try_for_each(|value| sender.send(value)));
    (child, lines)
}

impl DeviceProcess {
    pub fn start(options: DeviceOptions) -> Self {
        let (child, lines) = spawn_process(&mut options.create_command());
        Self { options, events: Vec::new(), subscriptions: Vec::new(), child, lines }
    }

    /// Sends SIGKILL, and keeps the events that the process printed.
    pub fn kill(&mut self) {
        self.child.kill().unwrap();
        self.child.wait().unwrap();
        self.events.extend(self.lines.iter().filter(|line| line.get("event").is_some()));
    }

    /// Ends the input, so that the process closes its store and exits.
    pub fn stop(&mut self) {
        drop(self.child.stdin.take());
        assert!(self.child.wait().unwrap().success());
    }

    /// Kills the process if it is running, starts another and repeats the subscriptions.
    pub fn restart(&mut self, is_online: bool) {
        self.kill();
        (self.child, self.lines) =
            spawn_process(self.options.create_command().args((!is_online).then_some("--offline")));
        for (query, arguments) in std::mem::take(&mut self.subscriptions) {
            self.subscribe(&query, arguments);
        }
    }

    /// The highest resident set size so far, in bytes.
    pub fn get_peak_memory_size(&self) -> u64 {
        let status = std::fs::read_to_string(format!("/proc/{}/status", self.child.id())).unwrap();
        let mut words = status.split_whitespace().skip_while(|word| *word != "VmHWM:");
        words.nth(1).unwrap().parse::<u64>().unwrap() << 10
    }

    /// Does not wait for the response.
    pub fn send_line(&mut self, line: &[u8]) {
        self.child.stdin.as_mut().unwrap().write_all(&[line, b"\n"].concat()).unwrap();
    }

    #[track_caller]
    pub fn receive_response(&mut self) -> Json {
        let deadline = Instant::now() + TIMEOUT;
        loop {
            match self.lines.recv_timeout(deadline.saturating_duration_since(Instant::now())) {
                Ok(line) if line.get("event").is_some() => self.events.push(line),
                result => return result.expect("the device answers"),
            }
        }
    }

    /// Returns the response, which may be an error.
    #[track_caller]
    pub fn try_request(&mut self, mut request: Json) -> Json {
        request["id"] = json!(self.events.len());
        self.send_line(request.to_string().as_bytes());
        let response = self.receive_response();
        assert_eq!(response["id"], request["id"]);
        response
    }

    #[track_caller]
    pub fn request(&mut self, request: Json) -> Json {
        let response = self.try_request(request);
        assert_eq!(response["ok"], true, "{response}");
        response
    }

    /// Also reads the first result.
    #[track_caller]
    pub fn subscribe(&mut self, query: &str, arguments: Json) {
        self.request(json!({"op": "subscribe", "query": query, "args": arguments}));
        self.subscriptions.push((query.to_owned(), arguments));
        self.get_status();
    }

    pub fn unsubscribe(&mut self, query: &str) {
        let (_, arguments) =
            self.subscriptions.extract_if(.., |(name, _)| name == query).next().unwrap();
        self.request(json!({"op": "unsubscribe", "query": query, "args": arguments}));
    }

    /// Returns the mutation's id.
    #[track_caller]
    pub fn mutate(&mut self, mutation: &str, arguments: Json) -> u64 {
        self.request(json!({"op": "mutate", "mutation": mutation, "args": arguments}))["mutation_id"].as_u64().unwrap()
    }

    pub fn set_online(&mut self, is_online: bool) {
        self.request(json!({"op": "set_online", "online": is_online}));
    }

    pub fn set_token(&mut self, token: String) {
        self.request(json!({"op": "set_token", "token": token}));
        self.options.token = Some(token);
    }

    /// Also reads every event that precedes the response.
    #[track_caller]
    pub fn get_status(&mut self) -> Json {
        self.request(json!({"op": "get_status"}))["status"].take()
    }

    /// The rejections that are not acknowledged.
    pub fn get_rejections(&mut self) -> Vec<Json> {
        self.request(json!({"op": "get_rejections"}))["rejections"].as_array().unwrap().clone()
    }

    #[track_caller]
    pub fn wait_until(&mut self, condition: &str, mut is_met: impl FnMut(&Self, &Json) -> bool) {
        wait_until(condition, || {
            let status = self.get_status();
            is_met(self, &status)
        });
    }

    #[track_caller]
    pub fn wait_for_connection(&mut self, expected: &str) {
        self.wait_until(&format!("the connection is {expected}"), |_, status| {
            status["connection"] == expected
        });
    }

    pub fn get_subscriptions(&self) -> Vec<(String, Json)> {
        self.subscriptions.clone()
    }

    pub fn get_claims(&self) -> Json {
        let payload = self.options.token.as_ref().unwrap().split('.').nth(1).unwrap();
        serde_json::from_slice(&base64::prelude::BASE64_URL_SAFE_NO_PAD.decode(payload).unwrap())
            .unwrap()
    }

    /// The last result event of `query`.
    #[track_caller]
    pub fn get_result(&self, query: &str) -> &Json {
        &self.events[self.get_result_index(query)]
    }

    /// The index in `events` of the last result of `query`.
    #[track_caller]
    pub fn get_result_index(&self, query: &str) -> usize {
        self.events
            .iter()
            .rposition(|event| event["query"] == query)
            .expect("the query has a result")
    }

    /// The numbers from which `make_id` made the ids of the last result's rows.
    #[track_caller]
    pub fn get_numbers(&self, query: &str) -> Vec<u64> {
        read_numbers(self.get_result(query))
    }

    /// `read` of each result of `query` in `events[start..]`, without consecutive repetitions.
    pub fn get_history<T: PartialEq>(
        &self,
        query: &str,
        start: usize,
        read: impl Fn(&Json) -> T,
    ) -> Vec<T> {
        let mut history: Vec<T> =
            self.events[start..].iter().filter(|event| event["query"] == query).map(read).collect();
        history.dedup();
        history
    }

    /// Wicklow's `create_note`.
    pub fn create_note(&mut self, note_number: u64, job_number: u64, body: &str) -> u64 {
        self.mutate("create_note", get_note_arguments(note_number, job_number, body))
    }

    /// Wicklow's `log_part`: one of part 1, on job 1.
    pub fn log_part(&mut self, usage_number: u64) -> u64 {
        let (usage_id, job_id) = (make_id(usage_number), make_id(1));
        self.mutate("log_part", json!({"usage_id": usage_id, "job_id": job_id, "part_id": 1, "quantity": 1, "occurred_at": OCCURRED_AT}))
    }

    /// Wicklow's `complete_task`.
    pub fn complete_task(&mut self, task_number: u64) -> u64 {
        self.mutate(
            "complete_task",
            json!({"task_id": make_id(task_number), "reading": null, "occurred_at": OCCURRED_AT}),
        )
    }

    /// Wicklow's `edit_note`, of a note that was never edited.
    pub fn edit_note(&mut self, note_number: u64, body: &str) -> u64 {
        let note_id = make_id(note_number);
        self.mutate("edit_note", json!({"note_id": note_id, "body": body, "photo_keys": [], "expected_revision": 1, "occurred_at": OCCURRED_AT}))
    }

    /// Wicklow's `start_job`.
    pub fn start_job(&mut self, job_number: u64) -> u64 {
        self.mutate("start_job", json!({"job_id": make_id(job_number), "occurred_at": OCCURRED_AT}))
    }

    /// Wicklow's `close_job`, with the outcome that needs no completed task.
    pub fn close_job(&mut self, job_number: u64) -> u64 {
        let job_id = make_id(job_number);
        self.mutate("close_job", json!({"job_id": job_id, "outcome": "no_access", "resolution": "Locked", "occurred_at": OCCURRED_AT}))
    }
}

impl Drop for DeviceProcess {
    fn drop(&mut self) {
        let _ = self.child.kill().and_then(|()| self.child.wait());
    }
}

pub fn get_note_arguments(note_number: u64, job_number: u64, body: &str) -> Json {
    json!({
        "note_id": make_id(note_number), "job_id": make_id(job_number), "body": body, "photo_keys": [],
        "is_customer_visible": false, "occurred_at": OCCURRED_AT,
    })
}

/// The numbers from which `make_id` made the ids of a result event's rows.
pub fn read_numbers(result: &Json) -> Vec<u64> {
    let rows = result["rows"].as_array().unwrap();
    rows.iter().map(|row| row["id"].as_str().unwrap()[24..].parse().unwrap()).collect()
}

/// The quantity in the only row of a result event of `STOCK`.
pub fn read_stock(result: &Json) -> u64 {
    result["rows"][0]["quantity_on_hand"].as_str().unwrap().parse::<f64>().unwrap() as u64
}
