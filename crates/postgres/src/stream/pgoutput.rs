//! Parses the messages of pgoutput's protocol version 1, without copying values.

use bytes::{Buf, Bytes};
use muster_plan::{Name, QualifiedName};

pub(super) enum Message<'a> {
    Relation(u32, RelationMessage),
    /// `old` is `None` for an insert, and for a table without REPLICA IDENTITY FULL.
    Row {
        relation_id: u32,
        is_insert: bool,
        old: Option<Tuple<'a>>,
        new: Option<Tuple<'a>>,
    },
    Truncate(Vec<u32>),
    /// Origins and type names.
    Other,
}

pub(super) struct RelationMessage {
    pub name: QualifiedName,
    pub columns: Vec<ColumnMessage>,
}

pub(super) struct ColumnMessage {
    pub name: Name,
    pub type_id: u32,
    pub type_modifier: i32,
}

pub(super) type Tuple<'a> = Vec<Datum<'a>>;

#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum Datum<'a> {
    Null,
    /// A TOAST value that the update did not change.
    Unchanged,
    /// A value of a type that has no binary format.
    Text,
    Binary(&'a [u8]),
}

/// Returns `None` if `bytes` is malformed.
pub(super) fn parse_message(mut bytes: &[u8]) -> Option<Message<'_>> {
    let input = &mut bytes;
    Some(match input.try_get_u8().ok()? {
        b'R' => Message::Relation(input.try_get_u32().ok()?, parse_relation(input)?),
        tag @ (b'I' | b'U' | b'D') => {
            let relation_id = input.try_get_u32().ok()?;
            let (mut old, mut new) = (None, None);
            while let Ok(kind) = input.try_get_u8() {
                let tuple = parse_tuple(input)?;
                match kind {
                    b'O' => old = Some(tuple),
                    b'N' => new = Some(tuple),
                    b'K' => {}
                    _ => return None,
                }
            }
            Message::Row { relation_id, is_insert: tag == b'I', old, new }
        }
        b'T' => {
            let relation_count = input.try_get_u32().ok()?;
            let _options = input.try_get_u8().ok()?;
            let ids = (0..relation_count).map(|_| input.try_get_u32().ok());
            Message::Truncate(ids.collect::<Option<_>>()?)
        }
        b'O' | b'Y' => Message::Other,
        _ => return None,
    })
}

/// The id of the table that `bytes` describes, if it is a relation message.
pub(super) fn get_described_relation(bytes: &[u8]) -> Option<u32> {
    bytes.strip_prefix(b"R")?.try_get_u32().ok()
}

/// Turns the change of a row into a message that invalidates its table. Any other stays.
pub(super) fn replace_row_with_truncation(message: Bytes) -> Bytes {
    match message.first_chunk::<5>() {
        Some([b'I' | b'U' | b'D', relation_id @ ..]) => {
            [b"T".as_slice(), &1_u32.to_be_bytes(), &[0], relation_id].concat().into()
        }
        _ => message,
    }
}

fn parse_relation(input: &mut &[u8]) -> Option<RelationMessage> {
    let name = QualifiedName::new(parse_string(input)?, parse_string(input)?);
    let _replica_identity = input.try_get_u8().ok()?;
    let columns = (0..input.try_get_u16().ok()?).map(|_| {
        let _flags = input.try_get_u8().ok()?;
        Some(ColumnMessage {
            name: parse_string(input)?.into(),
            type_id: input.try_get_u32().ok()?,
            type_modifier: input.try_get_i32().ok()?,
        })
    });
    Some(RelationMessage { name, columns: columns.collect::<Option<_>>()? })
}

fn parse_tuple<'a>(input: &mut &'a [u8]) -> Option<Tuple<'a>> {
    let column_count = input.try_get_u16().ok()?;
    let mut tuple = Vec::with_capacity(column_count.into());
    for _ in 0..column_count {
        tuple.push(match input.try_get_u8().ok()? {
            b'n' => Datum::Null,
            b'u' => Datum::Unchanged,
            kind @ (b't' | b'b') => {
                let length = input.try_get_u32().ok()? as usize;
                let bytes = input.split_off(..length)?;
                if kind == b'b' { Datum::Binary(bytes) } else { Datum::Text }
            }
            _ => return None,
        });
    }
    Some(tuple)
}

fn parse_string<'a>(input: &mut &'a [u8]) -> Option<&'a str> {
    let text = std::ffi::CStr::from_bytes_until_nul(input).ok()?.to_str().ok()?;
    *input = &input[text.len() + 1..];
    Some(text)
}
