//! Reads the records of a damaged database page by page, so that no other page must be intact.
//!
//! The layouts are those of sqlite.org/fileformat.html. The file must have no free page, which could have deleted records.

use rusqlite::types::Value;

use super::raw_file::RawFile;
use crate::Error;

const INDEX_INTERIOR_TYPE: u8 = 2;
const INDEX_LEAF_TYPE: u8 = 10;
const TABLE_LEAF_TYPE: u8 = 13;

/// A row of any table, or an entry of any index. Its values can be damaged.
pub(super) struct Record {
    /// `None` for an entry of an index, whose last value is the rowid.
    pub rowid: Option<i64>,
    pub values: Vec<Value>,
}

/// Visits the records of each page but the first, which has the schema.
pub(super) fn scan_records<const PAGE_SIZE: usize>(
    file: &RawFile,
    mut visit_record: impl FnMut(Record) -> Result<(), Error>,
) -> Result<(), Error> {
    let page_count = file.get_size()? / PAGE_SIZE as u64;
    let read_page = |number: u64| file.read_bytes::<PAGE_SIZE>((number - 1) * PAGE_SIZE as u64);
    for number in 2..=page_count {
        let page = read_page(number)?;
        for mut cell in list_cells(&page) {
            while cell.payload.len() < cell.payload_size
                && cell.payload_size as u64 <= page_count * PAGE_SIZE as u64
                && (2..=page_count).contains(&cell.overflow_number)
            {
                let overflow = read_page(cell.overflow_number)?;
                cell.overflow_number = decode_unsigned(&overflow[..4]);
                cell.payload.extend(&overflow[4..]);
            }
            if let Some(values) = cell.payload.get(..cell.payload_size).and_then(decode_values) {
                visit_record(Record { rowid: cell.rowid, values })?;
            }
        }
    }
    Ok(())
}

struct Cell {
    rowid: Option<i64>,
    payload_size: usize,
    /// The part that has been read.
    payload: Vec<u8>,
    /// The page that has the next part.
    overflow_number: u64,
}

/// An overflow page has none, because it begins with the high byte of a page's number.
fn list_cells(page: &[u8]) -> Vec<Cell> {
    let (header_size, child_size) = match page[0] {
        INDEX_INTERIOR_TYPE => (12, 4),
        INDEX_LEAF_TYPE | TABLE_LEAF_TYPE => (8, 0),
        _ => return Vec::new(),
    };
    let pointers = page[header_size..].chunks_exact(2).take(decode_unsigned(&page[3..5]) as usize);
    let offsets = pointers.map(|pointer| decode_unsigned(pointer) as usize + child_size);
    offsets.filter_map(|offset| decode_cell(page, offset)).collect()
}

fn decode_cell(page: &[u8], offset: usize) -> Option<Cell> {
    let (mut bytes, is_row) = (page.get(offset..)?, page[0] == TABLE_LEAF_TYPE);
    let payload_size = usize::try_from(take_varint(&mut bytes)?).ok()?;
    let rowid = if is_row { Some(take_varint(&mut bytes)?.cast_signed()) } else { None };
    let size_max = if is_row { page.len() - 35 } else { (page.len() - 12) * 64 / 255 - 23 };
    if payload_size <= size_max {
        let payload = bytes.get(..payload_size)?.to_vec();
        return Some(Cell { rowid, payload_size, payload, overflow_number: 0 });
    }
    let size_min = (page.len() - 12) * 32 / 255 - 23;
    let local_size = size_min + (payload_size - size_min) % (page.len() - 4);
    let payload = bytes.split_off(..if local_size <= size_max { local_size } else { size_min })?;
    let overflow_number = decode_unsigned(bytes.get(..4)?);
    Some(Cell { rowid, payload_size, payload: payload.to_vec(), overflow_number })
}

/// `None` also for a floating-point value, which no store has.
fn decode_values(payload: &[u8]) -> Option<Vec<Value>> {
    let header_size = usize::try_from(take_varint(&mut &*payload)?).ok()?;
    let (mut header, mut body) = payload.split_at_checked(header_size)?;
    take_varint(&mut header)?;
    let mut values = Vec::new();
    while !header.is_empty() {
        values.push(match usize::try_from(take_varint(&mut header)?).ok()? {
            0 => Value::Null,
            kind @ 1..=6 => {
                let bytes = body.split_off(..[1, 2, 3, 4, 6, 8][kind - 1])?;
                let shift = 64 - 8 * bytes.len();
                Value::Integer((decode_unsigned(bytes) << shift).cast_signed() >> shift)
            }
            kind @ (8 | 9) => Value::Integer(kind as i64 - 8),
            kind @ 12.. => {
                let bytes = body.split_off(..(kind - 12) / 2)?.to_vec();
                if kind % 2 == 0 {
                    Value::Blob(bytes)
                } else {
                    Value::Text(String::from_utf8(bytes).ok()?)
                }
            }
            _ => return None,
        });
    }
    Some(values)
}

/// `bytes` has at most eight elements, most significant first.
fn decode_unsigned(bytes: &[u8]) -> u64 {
    bytes.iter().fold(0, |value, &byte| value << 8 | u64::from(byte))
}

fn take_varint(bytes: &mut &[u8]) -> Option<u64> {
    let mut value = 0;
    for _ in 0..8 {
        let byte = *bytes.split_off_first()?;
        value = value << 7 | u64::from(byte & 0x7f);
        if byte < 0x80 {
            return Some(value);
        }
    }
    Some(value << 8 | u64::from(*bytes.split_off_first()?))
}
