//! Turns fetched rows into the form in which views hold them.
//!
//! This needs no state of the engine, so a driver can run it on the thread that decoded the rows.

use std::sync::Arc;

use muster_plan::Value;
use muster_stream::{FetchResult, Snapshot};

use crate::error::{ViewError, catch_panic};
use crate::join::SourceRow;
use crate::program::Program;
use crate::row::SortedRows;

/// From [`crate::Engine::get_fetch_encoder`], for the result of one fetch.
#[derive(Clone, Default)]
pub struct FetchEncoder(pub(crate) Option<Arc<SliceEncoder>>);

pub(crate) struct SliceEncoder {
    pub program: Arc<Program>,
    pub source: usize,
    /// A slice with this many rows has only the first rows of a window.
    pub window_row_count: Option<usize>,
    /// By slice. Empty for a lookup, whose encoding reads no parameter.
    pub parameters: Vec<Arc<[Value]>>,
}

pub struct EncodedFetch {
    pub(crate) epoch: u64,
    pub(crate) snapshot: Snapshot,
    /// An estimate of the memory of the rows.
    pub(crate) byte_count: usize,
    /// Each slice with its row count.
    pub(crate) slices: Vec<(usize, Result<EncodedSlice, ViewError>)>,
    /// The rows of a fetch without an encoder, such as a re-executed query's.
    pub(crate) unencoded_slices: Vec<Vec<Vec<Value>>>,
}

pub(crate) enum EncodedRows {
    Entries(SortedRows),
    /// In key order.
    Source(Vec<SourceRow>),
}

pub(crate) struct EncodedSlice {
    pub rows: EncodedRows,
    /// The last row, if the fetch was limited to a window.
    pub boundary_row: Option<Vec<Value>>,
}

impl FetchEncoder {
    pub fn encode_result(&self, mut result: FetchResult) -> EncodedFetch {
        let unencoded_slices =
            if self.0.is_none() { std::mem::take(&mut result.slices) } else { Vec::new() };
        let mut buffer = Vec::new();
        let slices = result.slices.into_iter().enumerate().filter_map(|(index, rows)| {
            let encoder = self.0.as_ref()?;
            Some((rows.len(), catch_panic(|| encoder.encode_slice(index, rows, &mut buffer))))
        });
        let slices: Vec<_> = slices.collect();
        let encoded_slices = slices.iter().filter_map(|(_, slice)| slice.as_ref().ok());
        let byte_count = encoded_slices.map(|slice| slice.rows.get_memory_bytes()).sum();
        EncodedFetch {
            epoch: result.epoch,
            snapshot: result.snapshot,
            byte_count,
            slices,
            unencoded_slices,
        }
    }
}

impl EncodedRows {
    fn get_memory_bytes(&self) -> usize {
        match self {
            Self::Entries(entries) => entries.get_memory_bytes(),
            Self::Source(rows) => rows.iter().map(|row| row.row.get_memory_bytes()).sum(),
        }
    }
}

impl SliceEncoder {
    fn encode_slice(
        &self,
        index: usize,
        rows: Vec<Vec<Value>>,
        buffer: &mut Vec<u8>,
    ) -> Result<EncodedSlice, ViewError> {
        let program = &*self.program;
        let parameters = self.parameters.get(index).map_or(&[][..], |parameters| parameters);
        let boundary_row =
            rows.last().filter(|_| self.window_row_count == Some(rows.len())).cloned();
        let rows = if program.is_direct() {
            let mut entries = Vec::with_capacity(rows.len());
            for row in rows {
                entries.push(program.create_table_entry(&row, parameters, buffer)?);
            }
            EncodedRows::Entries(SortedRows::from_unsorted(entries))
        } else {
            let encode_row = |row: Vec<Value>| SourceRow::new(program, self.source, &row, buffer);
            let mut rows: Vec<SourceRow> = rows.into_iter().map(encode_row).collect();
            rows.sort_unstable_by(|left, right| left.row.get_key().cmp(right.row.get_key()));
            EncodedRows::Source(rows)
        };
        Ok(EncodedSlice { rows, boundary_row })
    }
}
