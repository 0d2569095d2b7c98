//! The change stream's messages, with their values decoded by the types that a relation declares.
#![no_main]

#[expect(dead_code)]
#[path = "../../crates/postgres/src/stream/pgoutput.rs"]
mod pgoutput;

use muster_plan::{Type, Value};
use pgoutput::{Datum, Message, parse_message};

libfuzzer_sys::fuzz_target!(|messages: Vec<&[u8]>| {
    let mut types = Vec::new();
    for message in messages.into_iter().filter_map(parse_message) {
        match message {
            Message::Relation(_, relation) => {
                let columns = relation.columns.iter();
                types = columns.map(|column| Type::from_oid(column.type_id, column.type_modifier)).collect();
            }
            Message::Row { old, new, .. } => {
                for pair in old.iter().chain(&new).flat_map(|tuple| tuple.iter().zip(&types)) {
                    if let (Datum::Binary(bytes), Some(value_type)) = pair {
                        let _ = Value::from_postgres_binary(value_type, bytes);
                    }
                }
            }
            Message::Truncate(_) | Message::Other => {}
        }
    }
});
