//! Rows in result order, in chunks that successive results share.

use std::cmp::Ordering;
use std::sync::{Arc, OnceLock};

use crate::Row;

/// A chunk is split in two when it exceeds this length.
const CHUNK_LENGTH_MAX: usize = 128;

type Chunk = Arc<Vec<Arc<Row>>>;

/// A clone, an insertion and a removal each copy one pointer per chunk, and at most one chunk.
///
/// It dereferences to a slice, which copies every row pointer on first use.
#[derive(Default)]
pub struct RowList {
    /// No chunk is empty.
    chunks: Vec<Chunk>,
    length: usize,
    slice: OnceLock<Vec<Arc<Row>>>,
}

/// A sort key at which two lists have different rows. Each row comes with its index.
pub struct RowDifference<'a> {
    pub old: Option<(usize, &'a Arc<Row>)>,
    pub new: Option<(usize, &'a Arc<Row>)>,
}

/// A position in a list.
struct Cursor<'a> {
    chunks: &'a [Chunk],
    offset: usize,
    index: usize,
}

impl<'a> Cursor<'a> {
    fn peek_row(&self) -> Option<&'a Arc<Row>> {
        Some(&self.chunks.first()?[self.offset])
    }

    fn skip_rows(&mut self, count: usize) {
        (self.offset, self.index) = (self.offset + count, self.index + count);
        if self.offset == self.chunks[0].len() {
            (self.chunks, self.offset) = (&self.chunks[1..], 0);
        }
    }

    fn take_row(&mut self) -> Option<(usize, &'a Arc<Row>)> {
        let item = (self.index, self.peek_row()?);
        self.skip_rows(1);
        Some(item)
    }
}

impl RowList {
    pub fn len(&self) -> usize {
        self.length
    }

    pub fn is_empty(&self) -> bool {
        self.length == 0
    }

    pub fn iter(&self) -> impl DoubleEndedIterator<Item = &Arc<Row>> + Clone {
        self.chunks.iter().flat_map(|chunk| chunk.iter())
    }

    pub fn get(&self, mut index: usize) -> Option<&Arc<Row>> {
        for chunk in &self.chunks {
            match index.checked_sub(chunk.len()) {
                Some(remainder) => index = remainder,
                None => return chunk.get(index),
            }
        }
        None
    }

    /// Returns the chunk and the offset of the first row for which `is_before` is false. Past the
    /// last row, that is the end of the last chunk.
    fn find_boundary(&self, is_before: impl Fn(&Row) -> bool) -> (usize, usize) {
        let index = self.chunks.partition_point(|chunk| is_before(&chunk[chunk.len() - 1]));
        let index = index.min(self.chunks.len().saturating_sub(1));
        let chunk = self.chunks.get(index);
        (index, chunk.map_or(0, |chunk| chunk.partition_point(|row| is_before(row))))
    }

    pub fn find_row(&self, sort_key: &[u8]) -> Option<&Arc<Row>> {
        let (index, offset) = self.find_boundary(|row| row.get_sort_key() < sort_key);
        self.chunks.get(index)?.get(offset).filter(|row| row.get_sort_key() == sort_key)
    }

    /// Replaces the row with the same sort key, if there is one.
    pub fn insert_row(&mut self, row: Arc<Row>) {
        self.slice.take();
        let (index, offset) = self.find_boundary(|other| other.get_sort_key() < row.get_sort_key());
        if self.chunks.is_empty() {
            self.chunks.push(Chunk::default());
        }
        let chunk = Arc::make_mut(&mut self.chunks[index]);
        if chunk.get(offset).is_some_and(|other| other.get_sort_key() == row.get_sort_key()) {
            chunk[offset] = row;
            return;
        }
        chunk.insert(offset, row);
        self.length += 1;
        if chunk.len() > CHUNK_LENGTH_MAX {
            let second_half = chunk.split_off(chunk.len() / 2);
            self.chunks.insert(index + 1, Arc::new(second_half));
        }
    }

    pub fn remove_row(&mut self, sort_key: &[u8]) -> Option<Arc<Row>> {
        self.find_row(sort_key)?;
        self.slice.take();
        let (index, offset) = self.find_boundary(|row| row.get_sort_key() < sort_key);
        let row = Arc::make_mut(&mut self.chunks[index]).remove(offset);
        self.length -= 1;
        if self.chunks[index].is_empty() {
            self.chunks.remove(index);
        }
        Some(row)
    }

    /// Returns the rows for which `is_before` is true. They must be a prefix of the list.
    pub fn take_prefix(&self, is_before: impl Fn(&Row) -> bool) -> RowList {
        let (index, offset) = self.find_boundary(is_before);
        let mut chunks = self.chunks[..index].to_vec();
        if offset > 0 {
            chunks.push(Arc::new(self.chunks[index][..offset].to_vec()));
        }
        Self::from_chunks(chunks)
    }

    fn from_chunks(chunks: Vec<Chunk>) -> Self {
        let length = chunks.iter().map(|chunk| chunk.len()).sum();
        Self { chunks, length, slice: OnceLock::new() }
    }

    /// Visits the rows that are not the same allocation in both lists, in order. A shared chunk
    /// costs one comparison.
    pub fn iter_differences<'a>(
        old: &'a RowList,
        new: &'a RowList,
    ) -> impl Iterator<Item = RowDifference<'a>> {
        let [mut old, mut new] =
            [old, new].map(|list| Cursor { chunks: &list.chunks, offset: 0, index: 0 });
        std::iter::from_fn(move || {
            let ordering = loop {
                while let (Some(left), Some(right)) = (old.chunks.first(), new.chunks.first())
                    && Arc::ptr_eq(left, right)
                    && old.offset == new.offset
                {
                    let count = left.len() - old.offset;
                    old.skip_rows(count);
                    new.skip_rows(count);
                }
                match (old.peek_row(), new.peek_row()) {
                    (None, None) => return None,
                    (Some(_), None) => break Ordering::Less,
                    (None, Some(_)) => break Ordering::Greater,
                    (Some(left), Some(right)) if !Arc::ptr_eq(left, right) => {
                        break left.get_sort_key().cmp(right.get_sort_key());
                    }
                    _ => {}
                }
                old.skip_rows(1);
                new.skip_rows(1);
            };
            Some(RowDifference {
                old: ordering.is_le().then(|| old.take_row()).flatten(),
                new: ordering.is_ge().then(|| new.take_row()).flatten(),
            })
        })
    }
}

impl Clone for RowList {
    fn clone(&self) -> Self {
        Self { chunks: self.chunks.clone(), length: self.length, slice: OnceLock::new() }
    }
}

/// The rows must be in order.
impl FromIterator<Arc<Row>> for RowList {
    fn from_iter<T: IntoIterator<Item = Arc<Row>>>(rows: T) -> Self {
        let mut rows = rows.into_iter().peekable();
        let mut chunks = Vec::new();
        while rows.peek().is_some() {
            chunks.push(Arc::new(rows.by_ref().take(CHUNK_LENGTH_MAX / 2).collect()));
        }
        Self::from_chunks(chunks)
    }
}

impl From<Vec<Arc<Row>>> for RowList {
    fn from(rows: Vec<Arc<Row>>) -> Self {
        rows.into_iter().collect()
    }
}

impl std::ops::Deref for RowList {
    type Target = [Arc<Row>];

    fn deref(&self) -> &[Arc<Row>] {
        match &self.chunks[..] {
            [chunk] => chunk,
            _ => self.slice.get_or_init(|| self.iter().cloned().collect()),
        }
    }
}

impl PartialEq for RowList {
    fn eq(&self, other: &Self) -> bool {
        self.iter().eq(other.iter())
    }
}

impl std::fmt::Debug for RowList {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        formatter.debug_list().entries(self.iter()).finish()
    }
}
