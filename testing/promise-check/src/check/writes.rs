//! A device's saved writes, what `mutations.sql` says that each assigns, and their fate (P1).

use serde_json::{Value, json};

use super::{Promise, Report};
use crate::oracle::Oracle;
use crate::record::{Change, DatabaseRecord, Entry, Row, get_row_key, get_text, normalize_value};

#[derive(Clone)]
pub enum Assignment {
    Set(Value),
    Add(f64),
    /// `now()`, which a device predicts.
    Now,
    /// `coalesce(column, value)`.
    Coalesce(Value),
    /// Depends on a trigger.
    Unspecified,
}

#[derive(Clone)]
pub struct Effect {
    pub key: String,
    pub assignments: Vec<(&'static str, Assignment)>,
}

#[derive(Clone)]
pub struct Write {
    /// The device's `mutation_id`; they count from 1.
    pub id: usize,
    /// The log index of the request.
    pub sent_index: usize,
    pub sent_time_ms: u64,
    /// The log index of the reply that shows that the write is saved.
    pub saved_index: usize,
    pub mutation: String,
    pub arguments: Value,
    /// The first one is the mutation's main row.
    pub effects: Vec<Effect>,
    /// When its rejection was first reported.
    pub rejection_time_ms: Option<u64>,
    /// The log index of that report.
    pub rejection_index: Option<usize>,
    /// That report has the code `superseded`.
    pub is_superseded: bool,
    /// The first commit that is known to follow its rejection.
    pub later_commit_index: Option<usize>,
    /// Its commit in the final database.
    pub commit_index: Option<usize>,
    /// Its commit before the restore, lost or not.
    pub original_commit_index: Option<usize>,
}

impl Write {
    pub fn get_key(&self) -> &str {
        &self.effects[0].key
    }

    pub fn is_rejected(&self) -> bool {
        self.rejection_time_ms.is_some()
    }

    pub fn is_job_write(&self) -> bool {
        self.mutation.ends_with("_job")
    }
}

fn list_effects(mutation: &str, arguments: &Value, technician_id: i64) -> Vec<Effect> {
    use Assignment::{Add, Coalesce, Now, Unspecified};
    let set = |column, value: Value| (column, Assignment::Set(normalize_value(&value)));
    let copy = |column| set(column, arguments[column].clone());
    let stamp = |column| set(column, arguments["occurred_at"].clone());
    let own = |column| set(column, json!(technician_id));
    let clear = |column| set(column, Value::Null);
    let effect = |parameter: &str, assignments| Effect {
        key: arguments[parameter].as_str().unwrap_or_default().to_owned(),
        assignments,
    };
    let job = |status: &str, mut assignments: Vec<_>| {
        assignments.extend([set("status", json!(status)), ("updated_at", Unspecified)]);
        effect("job_id", assignments)
    };
    match mutation {
        "claim_job" => vec![job("assigned", vec![own("technician_id")])],
        "start_job" => {
            let start_time = Coalesce(normalize_value(&arguments["occurred_at"]));
            vec![job("in_progress", vec![clear("hold_reason"), ("started_at", start_time)])]
        }
        "hold_job" => vec![job("on_hold", vec![copy("hold_reason"), clear("scheduled_start")])],
        "close_job" => {
            vec![job("closed", vec![copy("outcome"), copy("resolution"), stamp("closed_at")])]
        }
        "create_follow_up_job" => vec![
            job(
                "assigned",
                vec![own("technician_id"), copy("title"), copy("priority"), copy("due_at")],
            ),
            effect("task_id", vec![copy("job_id"), set("label", arguments["task_label"].clone())]),
        ],
        "complete_task" => {
            vec![effect(
                "task_id",
                vec![stamp("completed_at"), own("completed_by_id"), copy("reading")],
            )]
        }
        "create_note" => vec![effect(
            "note_id",
            vec![copy("job_id"), copy("body"), stamp("created_at"), set("revision", json!(1))],
        )],
        "edit_note" => vec![effect(
            "note_id",
            vec![copy("body"), copy("photo_keys"), stamp("edited_at"), ("revision", Add(1.0))],
        )],
        "touch_note" => vec![effect("note_id", vec![("edited_at", Now), ("revision", Add(1.0))])],
        "delete_note" => vec![effect("note_id", vec![])],
        "log_part" => vec![
            effect(
                "usage_id",
                vec![copy("job_id"), copy("part_id"), copy("quantity"), stamp("used_at")],
            ),
            Effect {
                key: format!("stock of part {}", arguments["part_id"]),
                assignments: vec![(
                    "quantity_on_hand",
                    Add(-normalize_value(&arguments["quantity"]).as_f64().unwrap_or_default()),
                )],
            },
        ],
        "start_timer" => vec![effect("time_entry_id", vec![copy("job_id"), stamp("started_at")])],
        _ => vec![effect("time_entry_id", vec![stamp("ended_at")])],
    }
}

/// Returns the saved writes in device order. A write without a reply is saved if the restarted
/// device counts it.
pub fn collect_writes(entries: &[Entry], technician_id: i64, report: &mut Report) -> Vec<Write> {
    let mut writes: Vec<Write> = Vec::new();
    let mut unanswered = None;
    for (index, entry) in entries.iter().enumerate() {
        match entry {
            Entry::Sent { request, time_ms } if request["op"] == "mutate" => {
                unanswered = Some((index, *time_ms, request))
            }
            Entry::Received { line, time_ms } if line["event"] == "rejection" => {
                let write = writes.iter_mut().find(|write| line["mutation_id"] == write.id);
                // After SIGKILL, the rejection of a write without a reply precedes the status.
                if let Some(write) = write {
                    check_rejection(write, line, *time_ms, index, report);
                }
            }
            Entry::Received { line, .. } if line["ok"] == true => {
                let last_id =
                    line["mutation_id"].as_u64().or(line["status"]["last_mutation_id"].as_u64());
                let Some(last_id) = last_id.map(|id| id as usize) else { continue };
                if let Some((sent_index, sent_time_ms, request)) = unanswered.take()
                    && last_id == writes.len() + 1
                {
                    let mutation = request["mutation"].as_str().unwrap_or_default().to_owned();
                    let mut write = Write {
                        id: last_id,
                        sent_index,
                        sent_time_ms,
                        saved_index: index,
                        effects: list_effects(&mutation, &request["args"], technician_id),
                        mutation,
                        arguments: request["args"].clone(),
                        rejection_time_ms: None,
                        rejection_index: None,
                        is_superseded: false,
                        later_commit_index: None,
                        original_commit_index: None,
                        commit_index: None,
                    };
                    for (index, entry) in (sent_index..).zip(&entries[sent_index..index]) {
                        if let Entry::Received { line, time_ms } = entry
                            && line["event"] == "rejection"
                            && line["mutation_id"] == last_id
                        {
                            check_rejection(&mut write, line, *time_ms, index, report);
                        }
                    }
                    writes.push(write);
                } else if last_id != writes.len() || line.get("mutation_id").is_some() {
                    let text =
                        format!("the last write is {last_id}, after {} saved ones", writes.len());
                    report.add_violation(Promise::Durable, index, text);
                }
            }
            _ => {}
        }
    }
    writes
}

fn check_rejection(
    write: &mut Write,
    line: &Value,
    time_ms: u64,
    index: usize,
    report: &mut Report,
) {
    write.rejection_time_ms.get_or_insert(time_ms);
    write.rejection_index.get_or_insert(index);
    write.is_superseded = line["code"] == "superseded";
    let mut arguments = write.arguments.as_object().into_iter().flatten();
    let has_arguments = arguments
        .all(|(name, value)| normalize_value(&line["args"][name]) == normalize_value(value));
    if !has_arguments || line["mutation"] != *write.mutation {
        report.add_violation(
            Promise::Rejection,
            index,
            format!("{line} is not {}", write.arguments),
        );
    }
}

/// Returns the mutation whose main row `change` is, and the technician who made it.
fn identify_mutation(change: &Change) -> Option<(&'static str, i64, &Row)> {
    let row = change.new.as_ref().or(change.old.as_ref()).filter(|_| !change.is_dispatcher)?;
    let (mutation, column) = match (change.table.as_str(), &change.old, &change.new) {
        ("jobs", None, _) => ("create_follow_up_job", "created_by_id"),
        ("jobs", ..) => match get_text(row, "status") {
            "assigned" => ("claim_job", "technician_id"),
            "in_progress" => ("start_job", "technician_id"),
            "on_hold" => ("hold_job", "technician_id"),
            _ => ("close_job", "technician_id"),
        },
        ("job_tasks", Some(_), _) => ("complete_task", "completed_by_id"),
        ("notes", None, _) => ("create_note", "author_id"),
        ("notes", _, None) => ("delete_note", "author_id"),
        ("notes", Some(old), _) if old["body"] == row["body"] => ("touch_note", "author_id"),
        ("notes", ..) => ("edit_note", "author_id"),
        ("part_usage", ..) => ("log_part", "technician_id"),
        ("time_entries", None, _) => ("start_timer", "technician_id"),
        ("time_entries", ..) => ("stop_timer", "technician_id"),
        _ => return None,
    };
    Some((mutation, row.get(column)?.as_i64()?, row))
}

/// Lists the changes of `changes` that are the main row of one of the technician's mutations.
fn list_commits<'a>(
    changes: impl Iterator<Item = &'a Change>,
    technician_id: i64,
) -> impl Iterator<Item = Commit<'a>> {
    changes.filter_map(move |change| {
        let (mutation, author_id, row) = identify_mutation(change)?;
        (author_id == technician_id).then_some(Commit { mutation, row, index: change.commit_index })
    })
}

#[derive(Clone, Copy, Debug)]
struct Commit<'a> {
    mutation: &'static str,
    row: &'a Row,
    index: usize,
}

impl Commit<'_> {
    fn is_effect_of(&self, write: &Write) -> bool {
        let has_values =
            write.effects[0].assignments.iter().all(|(column, assignment)| match assignment {
                Assignment::Set(value) => {
                    self.row.get(*column).map(normalize_value).as_ref() == Some(value)
                }
                _ => true,
            });
        self.mutation == write.mutation && get_row_key(self.row) == write.get_key() && has_values
    }
}

/// Requires the technician's changes in the final database to be the writes that were not rejected,
/// one to one and in order, and sets their `commit_index`.
pub fn match_commits(
    writes: &mut [Write],
    database: &DatabaseRecord,
    technician_id: i64,
    report: &mut Report,
) {
    let changes = database.changes.iter().filter(|change| !change.is_lost);
    let mut commits = list_commits(changes, technician_id);
    for write in writes.iter_mut().filter(|write| !write.is_rejected()) {
        let commit = commits.next();
        write.commit_index =
            commit.filter(|commit| commit.is_effect_of(write)).map(|commit| commit.index);
        if write.commit_index.is_none() {
            let Write { id, mutation, arguments, .. } = &write;
            let text = format!("write {id}, {mutation} {arguments}: the next commit is {commit:?}");
            return report.add_violation(Promise::ExactlyOnce, write.sent_index, text);
        }
        report.add_count("writes_applied", 1);
    }
    if let Some(commit) = commits.next() {
        let text = format!("no accepted write explains {commit:?}");
        report.add_violation(Promise::ExactlyOnce, 0, text);
    }
}

/// Sets `later_commit_index`, from the next accepted write or a transaction that began after the report.
pub fn bound_rejections(writes: &mut [Write], oracle: &Oracle) {
    let mut next_index = None;
    for write in writes.iter_mut().rev() {
        next_index = write.commit_index.or(next_index);
        let Some(time_ms) = write.rejection_time_ms else { continue };
        write.later_commit_index =
            find_later_commit(oracle, time_ms).into_iter().chain(next_index).min();
    }
}

/// The first commit that is known to follow `time_ms` on a device's clock.
pub fn find_later_commit(oracle: &Oracle, time_ms: u64) -> Option<usize> {
    let time_us = (time_ms + oracle.clock_tolerance_ms) as i64 * 1_000;
    let mut changes = oracle.database.changes.iter();
    changes
        .find(|change| change.transaction.started_at_us > time_us)
        .map(|change| change.commit_index)
}

/// Requires the technician's changes that the restore lost to be the next writes in order, and sets
/// the `original_commit_index` of every write that was committed before the restore.
pub fn match_lost_commits(
    writes: &mut [Write],
    database: &DatabaseRecord,
    technician_id: i64,
    report: &mut Report,
) {
    let Some(restore) = database.restore else { return };
    for write in writes.iter_mut() {
        write.original_commit_index =
            write.commit_index.filter(|&index| index < restore.commit_index);
    }
    let last_restored = writes.iter().rposition(|write| write.original_commit_index.is_some());
    let mut later_writes = writes.iter_mut().skip(last_restored.map_or(0, |index| index + 1));
    let lost_changes = database.changes.iter().filter(|change| change.is_lost);
    for commit in list_commits(lost_changes, technician_id) {
        // A replay can reject a write that the lost history accepted, and the reverse if the device
        // had not learned of the rejection.
        let is_rejected_before = |write: &Write| {
            write.rejection_time_ms.is_some_and(|time_ms| time_ms < restore.time_ms)
        };
        match later_writes.find(|write| !is_rejected_before(write) && commit.is_effect_of(write)) {
            Some(write) => write.original_commit_index = Some(commit.index),
            None => {
                let text = format!("no accepted write explains the lost {commit:?}");
                return report.add_violation(Promise::ExactlyOnce, 0, text);
            }
        }
        report.add_count("writes_lost_in_restore", 1);
    }
}
