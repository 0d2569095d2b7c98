//! Requests and outputs as lines of JSON, for `muster device` and for SDKs in other languages.
//! `docs/device-process.md` lists the lines. Print one with [`muster_plan::format_json`].

mod attachments;
pub mod javascript;

use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;

pub use attachments::format_attachment;
use muster_plan::{TransactionCall, Type, Value, parse_json};
use serde::Deserialize;
use serde_json::value::RawValue;
use serde_json::{Value as Json, json};

use crate::query::create_query_key;
use crate::{
    BlockedWrite, ConnectionStatus, Error, Event, JsonObject, MutationId, Output, PendingWrite,
    QueryId, QueryResult, QueryStatus, RejectionReport, Request, Response, Row, SyncStatus,
    Verdict, WriteBasis,
};

#[derive(Deserialize)]
#[serde(tag = "op", rename_all = "snake_case")]
enum JsonRequest {
    Subscribe {
        query: String,
        #[serde(default)]
        args: JsonObject,
        #[serde(default)]
        is_preload: bool,
    },
    Unsubscribe {
        query: String,
        #[serde(default)]
        args: JsonObject,
        #[serde(default)]
        is_preload: bool,
    },
    Mutate {
        mutation: String,
        #[serde(default)]
        args: JsonObject,
    },
    RunTransaction {
        calls: Vec<TransactionCall>,
    },
    GetPage {
        query: String,
        #[serde(default)]
        args: JsonObject,
        #[serde(default)]
        offset: u64,
        limit: u64,
    },
    GetRow {
        query: String,
        #[serde(default)]
        args: JsonObject,
        key: Vec<Json>,
    },
    SetOnline {
        online: bool,
    },
    SetToken {
        token: String,
    },
    AcknowledgeRejection {
        mutation_id: MutationId,
    },
    SignOut,
    GetRejections,
    GetPendingWrites,
    DiscardWrite {
        mutation_id: MutationId,
    },
    UndoWrite {
        mutation_id: MutationId,
    },
    GetVerdict {
        mutation_id: MutationId,
    },
    GetStatus,
}

/// The members with which a write says what its application had been shown.
#[derive(Deserialize)]
struct JsonBasis {
    /// The text of a [`WriteBasis`].
    basis: Option<String>,
    /// That of the result from which the arguments come.
    watermark: Option<MutationId>,
}

/// Removes the members of [`JsonBasis`] from `object`.
fn take_basis(object: &mut JsonObject) -> Result<WriteBasis, Error> {
    let members = ["basis", "watermark"].into_iter().filter_map(|name| object.remove_entry(name));
    let JsonBasis { basis, watermark } = serde_json::from_value(members.collect())
        .map_err(|error| Error::InvalidRequest(error.to_string()))?;
    let basis = basis.map_or(Ok(WriteBasis::NEWEST), |text| text.parse())?;
    Ok(WriteBasis {
        decided_id: basis.decided_id.min(watermark.unwrap_or(MutationId::MAX)),
        ..basis
    })
}

/// Pairs each response with the `id` of its request.
#[derive(Default)]
pub struct JsonAdapter {
    /// The `id` of each unanswered request.
    requests: VecDeque<(Json, Option<SubscriptionChange>)>,
    /// The arguments of each subscriber. Subscribers that share a query can have other JSON for them.
    subscribers: BTreeMap<QueryId, Vec<Subscriber>>,
}

struct Subscriber {
    key: String,
    arguments: JsonObject,
}

enum SubscriptionChange {
    Start(Subscriber),
    End { key: String },
}

impl JsonAdapter {
    /// Returns a request that the caller must give to the device, or the line that refuses it.
    pub fn parse_request(&mut self, line: &[u8]) -> Result<Request, Json> {
        let refuse = |id: &Json, error: serde_json::Error| {
            format_error(id, &Error::InvalidRequest(error.to_string()))
        };
        let mut object: JsonObject = serde_json::from_slice::<&RawValue>(line)
            .and_then(|raw| serde_json::from_value(parse_json(raw.get())?))
            .map_err(|error| refuse(&Json::Null, error))?;
        let id = object.remove("id").unwrap_or_default();
        if object.get("op").and_then(Json::as_str).is_some_and(|op| op.contains("_attachment")) {
            let command: attachments::JsonCommand =
                serde_json::from_value(object.into()).map_err(|error| refuse(&id, error))?;
            self.expect_response(id);
            return Ok(Request::Attachment(command.into()));
        }
        let basis = take_basis(&mut object).map_err(|error| format_error(&id, &error))?;
        let request = serde_json::from_value(object.into()).map_err(|error| refuse(&id, error))?;
        let change = match &request {
            JsonRequest::Subscribe { query, args, is_preload: false } => {
                let (key, arguments) = (create_query_key(query, args), args.clone());
                Some(SubscriptionChange::Start(Subscriber { key, arguments }))
            }
            JsonRequest::Unsubscribe { query, args, is_preload: false } => {
                Some(SubscriptionChange::End { key: create_query_key(query, args) })
            }
            _ => None,
        };
        self.requests.push_back((id, change));
        Ok(match request {
            JsonRequest::Subscribe { query, args, is_preload: false } => {
                Request::Subscribe { name: query, arguments: args }
            }
            JsonRequest::Unsubscribe { query, args, is_preload: false } => {
                Request::Unsubscribe { name: query, arguments: args }
            }
            JsonRequest::Subscribe { query, args, is_preload: true } => {
                Request::Preload { name: query, arguments: args }
            }
            JsonRequest::Unsubscribe { query, args, is_preload: true } => {
                Request::EndPreload { name: query, arguments: args }
            }
            JsonRequest::Mutate { mutation, args } => {
                Request::MutateAt { name: mutation, arguments: args, basis }
            }
            JsonRequest::RunTransaction { calls } => {
                Request::from_transaction(&calls).with_basis(basis)
            }
            JsonRequest::GetPage { query, args, offset, limit } => {
                Request::GetPage { name: query, arguments: args, offset, limit }
            }
            JsonRequest::GetRow { query, args, key } => {
                Request::GetRow { name: query, arguments: args, key }
            }
            JsonRequest::SetOnline { online } => Request::SetOnline(online),
            JsonRequest::SetToken { token } => Request::SetToken(token),
            JsonRequest::AcknowledgeRejection { mutation_id } => {
                Request::AcknowledgeRejection(mutation_id)
            }
            JsonRequest::SignOut => Request::SignOut,
            JsonRequest::GetRejections => Request::GetRejections,
            JsonRequest::GetPendingWrites => Request::GetPendingWrites,
            JsonRequest::DiscardWrite { mutation_id } => Request::DiscardWrite(mutation_id),
            JsonRequest::UndoWrite { mutation_id } => Request::UndoWrite(mutation_id),
            JsonRequest::GetVerdict { mutation_id } => Request::GetVerdict(mutation_id),
            JsonRequest::GetStatus => Request::GetStatus,
        })
    }

    /// The caller gives the device a request that has not come from [`Self::parse_request`].
    pub fn expect_response(&mut self, id: Json) {
        self.requests.push_back((id, None));
    }

    pub fn get_unanswered_count(&self) -> usize {
        self.requests.len()
    }

    /// The lines of one output, of which there may be none.
    pub fn format_output(&mut self, output: &Output) -> Vec<Json> {
        match output {
            Output::Event(Event::Notification(changes)) => {
                self.format_results(changes.iter().map(|change| &*change.result))
            }
            Output::Event(event) => format_event(event),
            Output::Response(response) => {
                let (id, change) = self.requests.pop_front().unwrap_or_default();
                let response = match response {
                    Ok(response) => response,
                    Err(error) => return vec![format_error(&id, error)],
                };
                let mut lines = vec![format_response(id, response)];
                match (response, change) {
                    (
                        Response::Subscribed { result, is_shared },
                        Some(SubscriptionChange::Start(start)),
                    ) => {
                        lines.extend(
                            is_shared.then(|| format_result(result, &start.arguments, true)),
                        );
                        self.subscribers.entry(result.query_id).or_default().push(start);
                    }
                    (_, Some(SubscriptionChange::End { key })) => {
                        self.subscribers.retain(|_, all| {
                            all.extract_if(.., |candidate| candidate.key == key).next();
                            !all.is_empty()
                        })
                    }
                    _ => {}
                }
                lines
            }
        }
    }

    /// One line for each form of the arguments with which a result is subscribed.
    fn format_results<'a>(&'a self, results: impl Iterator<Item = &'a QueryResult>) -> Vec<Json> {
        let mut targets = Vec::new();
        for result in results {
            let subscribers = self.subscribers.get(&result.query_id).into_iter().flatten();
            let forms = BTreeMap::from_iter(
                subscribers.rev().map(|subscriber| (&subscriber.key, &subscriber.arguments)),
            );
            targets.extend(forms.is_empty().then_some((result, &*result.arguments)));
            targets.extend(forms.into_values().map(|arguments| (result, arguments)));
        }
        let numbered = targets.iter().zip(1..);
        numbered
            .map(|(item, number)| format_result(item.0, item.1, number == targets.len()))
            .collect()
    }
}

pub fn format_error(id: &Json, error: &Error) -> Json {
    json!({"id": id, "error": {"code": error.get_code(), "message": error.to_string()}})
}

fn format_response(id: Json, response: &Response) -> Json {
    let mut line = json!({"id": id, "ok": true});
    match response {
        Response::Done | Response::Subscribed { .. } => {}
        Response::Saved(mutation_id) => line["mutation_id"] = json!(mutation_id),
        Response::Rejections(reports) => {
            line["rejections"] = reports.iter().map(format_rejection).collect()
        }
        Response::PendingWrites(writes) => {
            line["writes"] = writes.iter().map(format_pending_write).collect()
        }
        Response::Verdict(verdict) => add_verdict(&mut line, verdict.as_ref()),
        Response::Rows(page) => add_rows(&mut line, &page.result, &page.rows),
        Response::Status(status) => line["status"] = format_status(status),
        Response::Attachment(status) => line["attachment"] = format_attachment(status),
        Response::Bytes(bytes) => line["data"] = attachments::format_bytes(bytes),
    }
    line
}

fn format_event(event: &Event) -> Vec<Json> {
    match event {
        Event::Rejection(report) => vec![format_rejection(report)],
        Event::RejectionWithdrawn { mutation_id } => {
            vec![json!({"event": "rejection_withdrawn", "mutation_id": mutation_id})]
        }
        Event::Verdict { mutation_id, verdict } => {
            let mut line = json!({"event": "verdict", "mutation_id": mutation_id});
            add_verdict(&mut line, Some(verdict));
            vec![line]
        }
        Event::Blocked(write) => {
            vec![
                json!({"event": "blocked", "blocked_write": write.as_ref().map(format_blocked_write)}),
            ]
        }
        Event::Replay { first_mutation_id, mutation_count } => {
            vec![
                json!({"event": "replay", "first_mutation_id": first_mutation_id, "mutation_count": mutation_count}),
            ]
        }
        Event::Connection(status) => {
            vec![json!({"event": "connection", "connection": format_connection(*status)})]
        }
        Event::Attachment(status) => {
            vec![json!({"event": "attachment", "attachment": format_attachment(status)})]
        }
        Event::Download { name, arguments, progress, .. } => vec![json!({
            "event": "download",
            "name": name,
            "args": arguments,
            "stored_row_count": progress.stored_row_count,
            "row_count": progress.row_count,
        })],
        Event::Notification(_) | Event::Checkpoint(_) | Event::WriteSaved(_) => Vec::new(),
    }
}

/// `is_last` marks the last result of a notification.
fn format_result(result: &QueryResult, arguments: &JsonObject, is_last: bool) -> Json {
    let mut line = json!({"event": "result", "query": result.name, "args": arguments});
    add_rows(&mut line, result, &result.rows);
    line["is_complete"] = json!(result.is_complete);
    line["has_more_rows"] = json!(result.has_more_rows);
    line["is_awaiting_confirmation"] = json!(result.is_awaiting_confirmation);
    line["is_last"] = json!(is_last);
    line
}

/// Adds some rows of `result`, and what describes all of them.
fn add_rows(line: &mut Json, result: &QueryResult, rows: &[Arc<Row>]) {
    line["status"] = json!(match &result.status {
        QueryStatus::Loading => "loading",
        QueryStatus::Hidden => "hidden",
        QueryStatus::Stale { .. } => "stale",
        QueryStatus::Current => "current",
        QueryStatus::Error { .. } => "error",
    });
    match &result.status {
        QueryStatus::Stale { confirmed_at_ms } => line["confirmed_at_ms"] = json!(confirmed_at_ms),
        QueryStatus::Error { message } => line["message"] = json!(message),
        QueryStatus::Loading | QueryStatus::Hidden | QueryStatus::Current => {}
    }
    line["row_count"] = json!(result.row_count);
    if let Some(set) = result.large_set {
        line["revision"] = json!(set.revision);
    }
    let format_row = |row: &Arc<Row>| -> JsonObject {
        let columns = result.columns.iter().zip(row.read_values());
        columns
            // Only a pending row has `unknown_columns`, without which `null` would be SQL NULL.
            .filter(|(_, value)| row.has_pending_writes() || *value != Value::Unknown)
            .map(|((name, own_type), value)| (name.to_string(), value.to_exact_json(own_type)))
            .collect()
    };
    line["rows"] = rows.iter().map(format_row).collect();
    let pending_rows = rows.iter().enumerate().filter(|(_, row)| row.has_pending_writes());
    line["pending_rows"] = pending_rows
        .map(|(index, row)| {
            let columns = result.columns.iter().zip(row.get_values());
            let unknown: Vec<_> = columns
                .filter(|(_, value)| **value == Value::Unknown)
                .map(|((name, _), _)| name)
                .collect();
            let predicted = Vec::from_iter(result.iter_predicted_columns(row));
            let defaults = row
                .iter_provisional_columns()
                .filter(|&column| row.get_predicted_columns().all(|other| other != column));
            let defaults = Vec::from_iter(defaults.map(|item| &result.columns[item].0));
            json!({"index": index, "unknown_columns": unknown, "predicted_columns": predicted,
                "default_columns": defaults, "has_unknown_rank": row.has_unknown_rank()})
        })
        .collect();
    line["watermark"] = json!(result.watermark);
}

fn format_rejection(report: &RejectionReport) -> Json {
    json!({
        "event": "rejection",
        "mutation_id": report.mutation_id,
        "mutation": report.name,
        "args": report.arguments,
        "code": report.code,
        "reason": report.reason,
        "stream_id": Value::Uuid(report.stream_id.0).to_json(&Type::Uuid),
        "sequence": report.sequence,
    })
}

/// A rejection has its `code` and `reason` until it is acknowledged.
fn add_verdict(line: &mut Json, verdict: Option<&Verdict>) {
    line["verdict"] = json!(match verdict {
        None => "pending",
        Some(Verdict::Applied) => "applied",
        Some(Verdict::Rejected(_)) => "rejected",
        Some(Verdict::Undone) => "undone",
    });
    if let Some(Verdict::Rejected(Some(report))) = verdict {
        (line["code"], line["reason"]) = (json!(report.code), json!(report.reason));
    }
}

fn format_pending_write(write: &PendingWrite) -> Json {
    json!({
        "mutation_id": write.mutation_id,
        "mutation": write.name,
        "args": write.arguments,
        "is_replay": write.is_replay,
        "is_discard_requested": write.is_discard_requested,
    })
}

fn format_blocked_write(write: &BlockedWrite) -> Json {
    json!({"mutation_id": write.mutation_id, "code": write.code, "reason": write.reason})
}

pub fn format_status(status: &SyncStatus) -> Json {
    json!({
        "connection": format_connection(status.connection),
        "url": status.url,
        "last_error": status.last_error,
        "pending_write_count": status.pending_write_count,
        "blocked_write": status.blocked_write.as_ref().map(format_blocked_write),
        "rejection_count": status.rejection_count,
        "pending_upload_count": status.pending_upload_count,
        "pending_upload_size": status.pending_upload_size,
        "is_synced": status.is_synced,
        "last_mutation_id": status.last_mutation_id,
        "watermark": status.watermark,
        "confirmed_at_ms": status.confirmed_at_ms,
        "has_background_work": status.has_background_work,
        "sent_byte_count": status.sent_byte_count,
        "received_byte_count": status.received_byte_count,
    })
}

fn format_connection(status: ConnectionStatus) -> &'static str {
    match status {
        ConnectionStatus::Offline => "offline",
        ConnectionStatus::Connecting => "connecting",
        ConnectionStatus::Connected => "connected",
        ConnectionStatus::TokenRequired => "token_required",
        ConnectionStatus::WrongDatabase => "wrong_database",
        ConnectionStatus::SignedOut => "signed_out",
    }
}
