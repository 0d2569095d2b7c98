//! A value reaches PostgreSQL and comes back with every digit, or is refused.

use std::io::{BufRead, BufReader, Write};
use std::process::{Child, Stdio};
use std::sync::mpsc::{Receiver, channel};

use muster_client::{Client, Options, format_json, parse_json};

use crate::harness::*;

const COLUMNS: [(&str, &str); 9] = [
    ("document", "jsonb"),
    ("source", "json"),
    ("documents", "jsonb[]"),
    ("amount", "numeric"),
    ("amounts", "numeric[]"),
    ("counter", "bigint"),
    ("ratio", "float8"),
    ("seen_at", "timestamptz"),
    ("title", "text"),
];

/// A column, an argument, PostgreSQL's text of what it stores, and the JSON that comes back.
const CASES: &[(&str, &str, &str, &str)] = &[
    (
        "document",
        r#"{"iccid": 89014103211118510720, "reading": 12345678.123456789012}"#,
        r#"{"iccid": 89014103211118510720, "reading": 12345678.123456789012}"#,
        r#"{"iccid":89014103211118510720,"reading":12345678.123456789012}"#,
    ),
    (
        "document",
        "[1234567890123456789, 12.50, 1e3]",
        "[1234567890123456789, 12.50, 1000]",
        "[1234567890123456789,12.50,1000]",
    ),
    (
        "document",
        "0.1000000000000000055511",
        "0.1000000000000000055511",
        "0.1000000000000000055511",
    ),
    ("document", r#"{"$json": "null"}"#, "null", r#"{"$json":"null"}"#),
    ("document", "null", "SQL NULL", "null"),
    ("document", r#""null""#, r#""null""#, r#""null""#),
    ("document", r#"{"a": 1, "a": null}"#, r#"{"a": null}"#, r#"{"a":null}"#),
    (
        "document",
        r#"{"$json": "[{\"$json\": \"1\"}]"}"#,
        r#"[{"$json": "1"}]"#,
        r#"[{"$json":"{\"$json\": \"1\"}"}]"#,
    ),
    ("source", r#"{"a":1,"a":2}"#, r#"{"a":1,"a":2}"#, r#"{"$json":"{\"a\":1,\"a\":2}"}"#),
    ("source", "[1e400,-0,1.0]", "[1e400,-0,1.0]", "[1e400,-0,1.0]"),
    (
        "source",
        r#"["\u0000","\ud800"]"#,
        r#"["\u0000","\ud800"]"#,
        r#"["\u0000",{"$json":"\"\\ud800\""}]"#,
    ),
    (
        "documents",
        r#"[null, {"$json": "null"}, [1e30]]"#,
        r#"{NULL,"null",[1000000000000000000000000000000]}"#,
        r#"[null,{"$json":"null"},[1e+30]]"#,
    ),
    ("amount", "12345678901234567.89", "12345678901234567.89", r#""12345678901234567.89""#),
    ("amount", "12.50", "12.50", r#""12.50""#),
    (
        "amounts",
        "[1e25, 0.30000000000000000001]",
        "{10000000000000000000000000,0.30000000000000000001}",
        r#"["10000000000000000000000000","0.30000000000000000001"]"#,
    ),
    ("counter", "-9223372036854775808", "-9223372036854775808", "-9223372036854775808"),
    ("counter", "9007199254740993", "9007199254740993", "9007199254740993"),
    ("counter", "1.20e2", "120", "120"),
    ("ratio", "-0", "-0", "-0.0"),
    ("ratio", "5e-324", "5e-324", "5e-324"),
    ("ratio", "0.30000000000000004", "0.30000000000000004", "0.30000000000000004"),
    (
        "seen_at",
        r#""9999-12-31T23:59:59.999999Z""#,
        "9999-12-31 23:59:59.999999+00",
        r#""9999-12-31T23:59:59.999999Z""#,
    ),
    ("title", r#""e\u0301 \ud83d\ude00""#, "e\u{301} 😀", "\"e\u{301} 😀\""),
];

/// A column, an argument, and a part of the error.
const REFUSALS: &[(&str, &str, &str)] = &[
    ("document", r#"{"a": "\u0000"}"#, "without U+0000"),
    ("document", r#"["\ud800"]"#, "lone surrogates"),
    ("document", r#"[{"$json": "1, 2"}]"#, "not a valid jsonb"),
    ("document", "1e999999", "not a valid jsonb"),
    ("title", r#""a\u0000""#, "without U+0000"),
    ("title", r#""\udc00""#, "lone surrogates"),
    ("counter", "9223372036854775808", "not a valid bigint"),
    ("counter", "1.0000000000000000001", "not a valid bigint"),
    ("counter", "9.007199254740993e15", "floating-point"),
    ("ratio", "1e400", "not a valid double precision"),
    ("amount", r#"1, "value": 2"#, "repeated"),
];

/// Each column has a mutation and a query of its own name. `samples` has one row per case.
fn start_cluster() -> Cluster {
    let mut cluster = Cluster::start(1);
    let columns = COLUMNS.map(|(name, type_name)| format!("{name} {type_name}")).join(", ");
    cluster.run_sql(&format!(
        "CREATE TABLE samples (id int PRIMARY KEY, owner_id bigint NOT NULL, {columns});
         INSERT INTO samples SELECT number, 1 FROM generate_series(0, 99) AS number"
    ));
    let define =
        |template: &str| COLUMNS.map(|(name, _)| template.replace("COLUMN", name)).concat();
    cluster.deploy_extra_definitions(
        &define("-- name: COLUMN\nSELECT id, COLUMN AS value FROM samples WHERE id = :id AND owner_id = :auth_technician_id;\n"),
        &define("-- name: COLUMN\nUPDATE samples SET COLUMN = :value WHERE id = :id AND owner_id = :auth_technician_id;\n"),
    );
    cluster
}

fn wait_for_stored_text(cluster: &Cluster, column: &str, id: usize, expected: &str) {
    let sql = format!(
        "SET TimeZone = 'UTC'; SELECT coalesce({column}::text, 'SQL NULL') FROM samples WHERE id = {id}"
    );
    cluster.wait_for_sql(&sql, expected);
}

/// `muster device`, whose lines stay text.
struct TextDevice(Child, Receiver<String>);

impl TextDevice {
    fn start(cluster: &Cluster) -> Self {
        let mut command = cluster.get_device_options(1).create_command();
        let mut child = command.stdin(Stdio::piped()).stdout(Stdio::piped()).spawn().unwrap();
        let mut lines = BufReader::new(child.stdout.take().unwrap()).lines().map_while(Result::ok);
        let (sender, receiver) = channel();
        std::thread::spawn(move || lines.try_for_each(|line| sender.send(line)));
        Self(child, receiver)
    }

    /// Returns the first line that contains every part of `expected`.
    fn request(&mut self, line: &str, expected: &[&str]) -> String {
        writeln!(self.0.stdin.as_mut().unwrap(), "{line}").unwrap();
        let lines = std::iter::from_fn(|| self.1.recv_timeout(TIMEOUT).ok());
        let is_expected = |line: &String| expected.iter().all(|part| line.contains(part));
        lines.inspect(|line| println!("{line}")).find(is_expected).expect("the device answers")
    }

    fn mutate(&mut self, column: &str, id: usize, value: &str) -> String {
        let arguments = format!(r#"{{"id": {id}, "value": {value}}}"#);
        let line = format!(
            r#"{{"id": "m", "op": "mutate", "mutation": "{column}", "args": {arguments}}}"#
        );
        self.request(&line, &[r#"{"id":"m""#])
    }

    /// The confirmed value's JSON, once no write is pending.
    fn read_value(&mut self, column: &str, id: usize) -> String {
        let line = format!(r#"{{"op": "subscribe", "query": "{column}", "args": {{"id": {id}}}}}"#);
        let prefix = format!(r#""rows":[{{"id":{id},"value":"#);
        let line = self.request(&line, &[&prefix, r#""status":"current""#, r#""pending_rows":[]"#]);
        let rest = line.split_once(&prefix).unwrap().1;
        rest.split_once(r#"}],"pending_rows""#).unwrap().0.to_owned()
    }
}

impl Drop for TextDevice {
    fn drop(&mut self) {
        self.0.kill().unwrap();
        self.0.wait().unwrap();
    }
}

#[test]
fn the_device_process_writes_reads_and_writes_back_every_value_exactly() {
    let cluster = start_cluster();
    let mut device = TextDevice::start(&cluster);
    device.request(r#"{"op": "get_status"}"#, &[r#""connection":"connected""#]);
    device.read_value("title", 99);
    for (id, &(column, argument, stored, delivered)) in CASES.iter().enumerate() {
        assert_contains(&device.mutate(column, id, argument), r#""ok":true"#);
        wait_for_stored_text(&cluster, column, id, stored);
        assert_eq!(device.read_value(column, id), delivered, "{argument}");
        assert_contains(&device.mutate(column, id + 50, delivered), r#""ok":true"#);
        wait_for_stored_text(&cluster, column, id + 50, stored);
    }
    for (column, argument, expected) in REFUSALS {
        let response = device.mutate(column, 99, argument);
        assert_contains(&response, r#""code":"invalid_arguments""#);
        assert_contains(&response, expected);
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn the_rust_sdk_writes_reads_and_writes_back_every_value_exactly() {
    let cluster = start_cluster();
    let device = cluster.get_device_options(1);
    let options = Options::new(device.store_path, device.urls, device.token);
    let client = Client::open(options).await.unwrap();
    let read_value = async |column: &str, id: usize| {
        let mut subscription = client.subscribe(column, json!({"id": id})).await.unwrap();
        loop {
            let result = subscription.get_result();
            if let Some(row) = result.rows.first().filter(|row| !row.has_pending_writes()) {
                return row.get_values()[1].to_exact_json(&result.columns[1].1);
            }
            subscription.wait_for_change().await.unwrap();
        }
    };
    read_value("title", 99).await;
    for (id, &(column, argument, stored, delivered)) in CASES.iter().enumerate() {
        let value = parse_json(argument).unwrap();
        client.mutate(column, json!({"id": id, "value": value})).await.unwrap();
        wait_for_stored_text(&cluster, column, id, stored);
        let value = read_value(column, id).await;
        assert_eq!(format_json(&value), delivered, "{argument}");
        client.mutate(column, json!({"id": id + 50, "value": value})).await.unwrap();
        wait_for_stored_text(&cluster, column, id + 50, stored);
    }
}

#[test]
fn a_numeric_claim_keeps_every_digit() {
    let mut cluster = start_cluster();
    cluster.deploy_extra_definitions(
        "-- name: claimed\nSELECT id, title AS value FROM samples WHERE id = :id AND amount = :auth_account;",
        "",
    );
    cluster
        .run_sql("UPDATE samples SET amount = 89014103211118510721, title = 'mine' WHERE id = 1");
    let directory = cluster.get_path("");
    let token = expect_success(run_muster(&[
        "token",
        "--data-directory",
        directory.to_str().unwrap(),
        "--subject",
        "technician-1",
        "--claim",
        "account=89014103211118510721",
    ]));
    let mut options = cluster.get_device_options(1);
    options.token = Some(token.trim().to_owned());
    let mut device = DeviceProcess::start(options);
    device.subscribe("claimed", json!({"id": 1}));
    device.wait_until("the result is current", |device, _| {
        device.get_result("claimed")["status"] == "current"
    });
    assert_eq!(device.get_result("claimed")["rows"], json!([{"id": 1, "value": "mine"}]));
}

#[test]
fn a_generated_rust_argument_tells_the_document_null_from_sql_null() {
    use muster_client::typed::Document;
    use muster_plan::{Type, Value};

    let documents = vec![Some(Json::Null), None];
    let value = Value::from_json(&Type::Array(Type::Jsonb.into()), &documents.to_argument());
    assert_eq!(value, Ok(Value::Array([Value::Json("null".into()), Value::Null].into())));
}
