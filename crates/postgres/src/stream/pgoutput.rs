//! Parses the messages of pgoutput's protocol version 2, without copying values.

use bytes::{Buf, Bytes};
use muster_plan::{Name, QualifiedName};

use super::event::Commit;

/// A message as the replication connection sees it.
pub(super) enum Envelope {
    Begin(Commit),
    Commit {
        end_lsn: u64,
    },
    /// The messages up to [`Self::BlockEnd`] are of this open transaction.
    BlockStart(u32),
    BlockEnd,
    /// The commit of a transaction that was sent in blocks.
    BlockCommit {
        commit: Commit,
        end_lsn: u64,
    },
    /// The rollback of such a transaction as a whole.
    BlockAbort(u32),
    /// A transactional logical message.
    Logical {
        prefix: Bytes,
        content: Bytes,
    },
    /// `message` is for [`parse_message`]. In a block, `xid` is that of its subtransaction.
    Data {
        xid: Option<u32>,
        message: Bytes,
    },
    Other,
}

/// Returns `None` if `bytes` is malformed. The result for a block shares no memory with `bytes`.
pub(super) fn parse_envelope(bytes: Bytes, is_in_block: bool) -> Option<Envelope> {
    let input = &mut &bytes[..];
    Some(match input.try_get_u8().ok()? {
        b'B' => {
            let (lsn, time_microseconds) = (input.try_get_u64().ok()?, input.try_get_i64().ok()?);
            Envelope::Begin(Commit { lsn, xid: input.try_get_u32().ok()?, time_microseconds })
        }
        b'C' => Envelope::Commit { end_lsn: parse_commit(input, 0)?.1 },
        b'S' => Envelope::BlockStart(input.try_get_u32().ok()?),
        b'E' => Envelope::BlockEnd,
        b'c' => {
            let xid = input.try_get_u32().ok()?;
            let (commit, end_lsn) = parse_commit(input, xid)?;
            Envelope::BlockCommit { commit, end_lsn }
        }
        b'A' => match (input.try_get_u32().ok()?, input.try_get_u32().ok()?) {
            (xid, subtransaction_xid) if xid == subtransaction_xid => Envelope::BlockAbort(xid),
            _ => Envelope::Other,
        },
        b'M' => {
            let _xid = input.split_off(..if is_in_block { 4 } else { 0 })?;
            let (flags, _lsn) = (input.try_get_u8().ok()?, input.try_get_u64().ok()?);
            let prefix = std::ffi::CStr::from_bytes_until_nul(input).ok()?.to_bytes();
            // A zero byte and the content's length follow the prefix.
            let content = input.get(prefix.len() + 5..)?;
            let [prefix, content] = [prefix, content].map(Bytes::copy_from_slice);
            if flags & 1 == 1 { Envelope::Logical { prefix, content } } else { Envelope::Other }
        }
        b'O' | b'Y' => Envelope::Other,
        tag if is_in_block => {
            let xid = Some(input.try_get_u32().ok()?);
            Envelope::Data { xid, message: [&[tag], *input].concat().into() }
        }
        _ => Envelope::Data { xid: None, message: bytes },
    })
}

/// With the end of the commit record.
fn parse_commit(input: &mut &[u8], xid: u32) -> Option<(Commit, u64)> {
    let _flags = input.try_get_u8().ok()?;
    let (lsn, end_lsn) = (input.try_get_u64().ok()?, input.try_get_u64().ok()?);
    Some((Commit { lsn, xid, time_microseconds: input.try_get_i64().ok()? }, end_lsn))
}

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

/// The id of the table whose row `bytes` changes, if it is such a message.
pub(super) fn get_changed_relation(bytes: &[u8]) -> Option<u32> {
    let [b'I' | b'U' | b'D', id @ ..] = *bytes.first_chunk::<5>()? else { return None };
    Some(u32::from_be_bytes(id))
}

/// A message that invalidates the table of relation `id`.
pub(super) fn create_truncation(id: u32) -> Bytes {
    [b"T".as_slice(), &1_u32.to_be_bytes(), &[0], &id.to_be_bytes()].concat().into()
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
