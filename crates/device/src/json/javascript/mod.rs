//! The lines that `Hub` of the JavaScript SDKs reads, from WebAssembly or from React Native's module.

mod arguments;
mod results;

use bytes::Bytes;
use muster_plan::Catalog;
use serde_json::{Value as Json, json};

use self::results::{ResultFormatter, format_rows};
use super::{JsonAdapter, format_status};
use crate::{Device, DownloadProgress, Error, Event, Output, Response};

/// The lines of [`JsonAdapter`], except that each result is a line of its own, in a form of `results.rs`.
#[derive(Default)]
pub struct JavaScriptAdapter {
    pub json: JsonAdapter,
    formatter: ResultFormatter,
    /// Those of the last response to `read_attachment`, whose line does not have them.
    pub read_bytes: Option<Bytes>,
}

impl JavaScriptAdapter {
    pub fn append_lines(
        &mut self,
        output: &Output,
        catalog: Option<&Catalog>,
        lines: &mut Vec<String>,
    ) {
        match output {
            Output::Event(Event::Notification(changes)) => {
                for change in
                    changes.iter().filter_map(|change| self.formatter.format_change(change))
                {
                    let mut line = json!({"event": "notification"});
                    line["change"] = change;
                    lines.push(line.to_string());
                }
            }
            Output::Response(Ok(Response::Subscribed { result, .. })) => {
                let result = self.formatter.format_result(result);
                lines.push(self.format_response(Some(result)));
            }
            Output::Response(Ok(Response::Rows(page))) => {
                lines.push(self.format_response(format_rows(&page.result, &page.rows)));
            }
            Output::Response(Ok(Response::Bytes(bytes))) => {
                self.read_bytes = Some(bytes.clone());
                lines.push(self.format_response(Some(Json::Null)));
            }
            // Rejections and pending writes have arguments.
            _ => lines.extend(self.json.format_output(output).into_iter().map(|mut line| {
                arguments::quote_bigints(&mut line, catalog);
                results::protect_numbers(&mut line, false);
                line.to_string()
            })),
        }
    }

    /// `result` is `None` if its rows are too large.
    fn format_response(&mut self, result: Option<Json>) -> String {
        let response = result.as_ref().map(|_| Response::Done).ok_or_else(|| {
            Error::LimitExceeded("the rows have more than 256 MB as JSON; use a lower limit".into())
        });
        let mut line = self.json.format_output(&Output::Response(response)).remove(0);
        if let Some(result) = result {
            line["result"] = result;
        }
        line.to_string()
    }
}

/// `None` if the store cannot be read.
pub fn format_device_status(device: &Device) -> Option<Json> {
    let mut status = format_status(&device.get_status().ok()?);
    let downloads = device.list_downloads().map(|(query, progress)| {
        let DownloadProgress { stored_row_count, row_count } = progress;
        json!({"query": query, "storedRowCount": stored_row_count, "rowCount": row_count})
    });
    status["downloads"] = downloads.collect();
    Some(status)
}
