//! What the overlay gives to the application.

use std::borrow::Cow;
use std::sync::{Arc, OnceLock};

use muster_plan::{
    Output, QueryPlan, SortKey, Value, decode_row, encode_row, encode_sort_key, encode_value,
    split_row, strip_ranks,
};

use crate::entry::check_entry_shape;
use crate::tables::{Key, encode_key, is_temporary_key, is_unknown};
use crate::{OverlayError, RowList};

/// One result row. A row that did not change keeps its `Arc` from one result to the next.
///
/// A confirmed row stays encoded, in a third of the memory, until [`Self::get_values`] is called.
#[derive(Clone)]
pub struct Row {
    /// The sort key, which ends with the entry key, and then a confirmed row's entry.
    bytes: Box<[u8]>,
    /// Set from the start unless `bytes` has the entry.
    fields: OnceLock<Box<Fields>>,
    sort_key_length: u32,
    key_length: u32,
    column_count: u16,
    has_pending_writes: bool,
    has_unknown_rank: bool,
    /// The entry key is known to equal the equality encoding of its values.
    has_canonical_key: bool,
    /// It is computed for a part of a composed query, and is no confirmed entry.
    is_of_part: bool,
}

#[derive(Clone)]
struct Fields {
    /// The result columns, then the other fields, then a confirmed entry's witness lists.
    values: Box<[Value]>,
    /// The fields whose values rest on a prediction, in ascending order.
    predicted: Box<[usize]>,
    /// The fields whose values rest on a column's default or an outdated copy, in ascending order.
    assumed: Box<[usize]>,
}

impl Fields {
    fn new(values: Vec<Value>) -> Box<Self> {
        Box::new(Self { values: values.into(), predicted: Box::default(), assumed: Box::default() })
    }
}

impl Row {
    /// Returns the row that a stored entry shows when no write is pending.
    pub fn from_entry(plan: &QueryPlan, entry: &[u8]) -> Result<Row, OverlayError> {
        let values = decode_row(entry).map_err(|error| OverlayError::for_entry(plan, error))?;
        check_entry_shape(plan, &values)?;
        let key = encode_entry_key(plan, &values);
        let has_canonical_key = *key == *encode_root_key(plan, &values);
        let row = Self::encode(key, &plan.order, &values, entry, count_columns(plan));
        Ok(Row { has_canonical_key, ..row })
    }

    /// The row of the root `root_key`. Unless its key fields are that key, it equals no other root's row:
    /// an insert whose key the server computes can show a predicted key that a confirmed row then has.
    pub(crate) fn from_root(
        plan: &QueryPlan,
        values: Vec<Value>,
        root_key: &[u8],
        has_pending_writes: bool,
    ) -> Row {
        let has_unknown_key = plan.key_fields.iter().any(|&field| is_unknown(&values[field]));
        let key_suffix = if has_unknown_key || is_temporary_key(root_key) { root_key } else { &[] };
        Self::from_fields(plan, values, key_suffix, has_pending_writes)
    }

    /// `key_suffix` distinguishes rows that their key fields do not identify.
    pub(crate) fn from_fields(
        plan: &QueryPlan,
        values: Vec<Value>,
        key_suffix: &[u8],
        has_pending_writes: bool,
    ) -> Row {
        let mut key = encode_entry_key(plan, &values);
        key.extend_from_slice(key_suffix);
        let row = Self::new(key, &plan.order, values, count_columns(plan), has_pending_writes);
        Row { is_of_part: plan.is_part(), ..row }
    }

    /// The `key_suffix` of [`Self::from_fields`], unless it is empty.
    pub(crate) fn find_key_suffix(&self, plan: &QueryPlan) -> Option<&[u8]> {
        let length =
            self.has_pending_writes().then(|| encode_entry_key(plan, self.get_fields()).len())?;
        self.get_key().get(length..).filter(|suffix| !suffix.is_empty())
    }

    pub(crate) fn new(
        key: Vec<u8>,
        order: &[SortKey],
        values: Vec<Value>,
        column_count: usize,
        has_pending_writes: bool,
    ) -> Row {
        let row = Self::encode(key, order, &values, &[], column_count);
        Row { fields: Fields::new(values).into(), has_pending_writes, ..row }
    }

    /// `buffer` has the entry key.
    fn encode(
        mut buffer: Vec<u8>,
        order: &[SortKey],
        values: &[Value],
        entry: &[u8],
        column_count: usize,
    ) -> Row {
        let key_length = buffer.len();
        for sort_key in order {
            let length = buffer.len();
            if encode_sort_key(std::slice::from_ref(sort_key), values, &mut buffer).is_err() {
                // A value without a position, such as an enum label newer than the plan, sorts last.
                buffer.truncate(length);
                buffer.push(u8::MAX);
            }
        }
        // The key breaks the ties that `Unknown` values and partially ordered groups leave.
        buffer.extend_from_within(..key_length);
        Row {
            bytes: [&buffer[key_length..], entry].concat().into(),
            fields: OnceLock::new(),
            sort_key_length: (buffer.len() - key_length) as u32,
            key_length: key_length as u32,
            column_count: column_count as u16,
            has_pending_writes: false,
            has_unknown_rank: false,
            has_canonical_key: false,
            is_of_part: false,
        }
    }

    pub(crate) fn with_pending_writes(self, has_pending_writes: bool) -> Row {
        Row { has_pending_writes, ..self }
    }

    pub(crate) fn with_unknown_rank(self, has_unknown_rank: bool) -> Row {
        Row { has_unknown_rank, ..self }
    }

    pub(crate) fn with_predicted_fields(mut self, predicted_fields: Vec<usize>) -> Row {
        let fields = self.fields.get_mut().expect("a confirmed row has no predicted fields");
        fields.predicted = predicted_fields.into();
        self
    }

    pub(crate) fn with_assumed_fields(mut self, assumed_fields: Vec<usize>) -> Row {
        let fields = self.fields.get_mut().expect("a confirmed row has no assumed fields");
        fields.assumed = assumed_fields.into();
        self
    }

    pub(crate) fn get_assumed_fields(&self) -> &[usize] {
        self.fields.get().map_or(&[], |fields| &fields.assumed)
    }

    /// The indexes of the output columns that an application gets as predicted: those of
    /// [`Self::get_predicted_columns`], and those that rest on a column's default or on an outdated
    /// copy of a join partner. Unlike a predicted time, those decide which rows match, and their order.
    pub fn iter_provisional_columns(&self) -> impl Iterator<Item = usize> {
        (0..usize::from(self.column_count))
            .filter(|index| self.is_predicted(*index) || self.get_assumed_fields().contains(index))
    }

    pub(crate) fn is_predicted(&self, field: usize) -> bool {
        self.get_predicted_fields().contains(&field)
    }

    pub(crate) fn get_predicted_fields(&self) -> &[usize] {
        self.fields.get().map_or(&[], |fields| &fields.predicted)
    }

    /// The indexes of the output columns whose values are predicted, such as those of `now()`.
    pub fn get_predicted_columns(&self) -> impl Iterator<Item = usize> {
        let fields = self.get_predicted_fields().iter().copied();
        fields.filter(|&field| field < usize::from(self.column_count))
    }

    /// Returns every field, then a confirmed entry's witness lists. The row keeps them decoded.
    pub(crate) fn get_fields(&self) -> &[Value] {
        &self.fields.get_or_init(|| Fields::new(self.decode_entry())).values
    }

    /// The same as [`Self::get_fields`], for a pass over many rows, which stay encoded.
    pub(crate) fn read_fields(&self) -> Cow<'_, [Value]> {
        self.fields
            .get()
            .map_or_else(|| self.decode_entry().into(), |field| field.values[..].into())
    }

    fn decode_entry(&self) -> Vec<Value> {
        decode_row(&self.bytes[self.sort_key_length as usize..]).expect("from_entry has decoded it")
    }

    /// The encoding of the fields.
    pub(crate) fn get_entry(&self) -> Cow<'_, [u8]> {
        match &self.bytes[self.sort_key_length as usize..] {
            [] => encode_row(self.get_fields()).into(),
            entry => entry.into(),
        }
    }

    /// The equality encoding of the primary key.
    pub(crate) fn get_root_key(&self, plan: &QueryPlan) -> Key {
        if self.has_canonical_key {
            return Key::from_slice(self.get_key());
        }
        let fields = self.read_fields();
        let is_predicted = |suffix: &&[u8]| {
            is_temporary_key(suffix)
                && !plan.key_fields.iter().any(|&key_field| is_unknown(&fields[key_field]))
        };
        let suffix = self.find_key_suffix(plan).filter(is_predicted);
        suffix.map_or_else(|| encode_root_key(plan, &fields), Key::from_slice)
    }

    pub(crate) fn has_root_key(&self, plan: &QueryPlan, key: &[u8]) -> bool {
        if self.has_canonical_key {
            self.get_key() == key
        } else {
            *self.get_root_key(plan) == *key
        }
    }

    /// The [`mask_fields`] in which two confirmed entries differ, without decoding them.
    pub(crate) fn compare_entries(&self, other: &Row) -> Option<u64> {
        let [left, right] = [self, other].map(|row| &row.bytes[row.sort_key_length as usize..]);
        let pairs = split_row(left).zip(split_row(right)).enumerate();
        let changed =
            pairs.filter_map(|(field, (left, right))| (left.ok() != right.ok()).then_some(field));
        (!left.is_empty() && !right.is_empty()).then(|| mask_fields(changed))
    }

    pub(crate) fn is_displayed_like(&self, other: &Row) -> bool {
        let has_other_column =
            |fields: u64| fields.trailing_zeros() < u32::from(self.column_count).min(63);
        self.has_same_keys_and_flags(other)
            && !self.compare_entries(other).is_some_and(has_other_column)
            && {
                let (left, right) = (self.read_fields(), other.read_fields());
                let count = usize::from(self.column_count);
                // A composed query computes an unknown column from the hidden fields.
                let reads_fields = self.is_of_part && left[..count].contains(&Value::Unknown);
                let count = if reads_fields { left.len().min(right.len()) } else { count };
                // A derived query may sort by the ranks, although this row's own order does not.
                left[..count] == right[..count]
                    && left[strip_ranks(&left).len()..] == right[strip_ranks(&right).len()..]
            }
    }

    fn has_same_keys_and_flags(&self, other: &Row) -> bool {
        self.get_sort_key() == other.get_sort_key()
            && (self.key_length, self.column_count) == (other.key_length, other.column_count)
            && self.has_pending_writes == other.has_pending_writes
            && self.has_unknown_rank == other.has_unknown_rank
            && self.get_predicted_fields() == other.get_predicted_fields()
            && self.get_assumed_fields() == other.get_assumed_fields()
    }

    /// Identifies the row in its result: the encoded primary key, or the group's values.
    pub fn get_key(&self) -> &[u8] {
        &self.get_sort_key()[(self.sort_key_length - self.key_length) as usize..]
    }

    /// Byte order of sort keys is result order. Valid only within one process.
    pub fn get_sort_key(&self) -> &[u8] {
        &self.bytes[..self.sort_key_length as usize]
    }

    /// One value per output column. A pending write can leave a value `Unknown`.
    pub fn get_values(&self) -> &[Value] {
        &self.get_fields()[..usize::from(self.column_count)]
    }

    /// The same as [`Self::get_values`], but the row stays encoded. Use it to convert rows once.
    pub fn read_values(&self) -> Vec<Value> {
        let mut values = self.read_fields().into_owned();
        values.truncate(self.column_count.into());
        values
    }

    pub fn has_pending_writes(&self) -> bool {
        self.has_pending_writes
    }

    /// The row of a query with a LIMIT may belong at another index, or beyond the limit: its sort
    /// values are unknown or predicted, or rows that the device lacks may precede it. Only a row
    /// with pending writes has this flag.
    pub fn has_unknown_rank(&self) -> bool {
        self.has_unknown_rank
    }
}

impl PartialEq for Row {
    fn eq(&self, other: &Self) -> bool {
        self.has_same_keys_and_flags(other) && self.read_fields() == other.read_fields()
    }
}

impl std::fmt::Debug for Row {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        (formatter.debug_struct("Row"))
            .field("values", &self.read_fields())
            .field("predicted_fields", &self.get_predicted_fields())
            .field("has_pending_writes", &self.has_pending_writes)
            .field("has_unknown_rank", &self.has_unknown_rank)
            .finish()
    }
}

/// One bit per field. The last bit stands for all fields from 63 on.
pub(crate) fn mask_fields(fields: impl Iterator<Item = usize>) -> u64 {
    fields.fold(0, |mask, field| mask | 1 << field.min(63))
}

fn encode_entry_key(plan: &QueryPlan, values: &[Value]) -> Vec<u8> {
    let mut key = Vec::with_capacity(128);
    plan.key_fields.iter().for_each(|&field| encode_value(&values[field], &mut key));
    key
}

fn encode_root_key(plan: &QueryPlan, values: &[Value]) -> Key {
    encode_key(plan.key_fields.iter().map(|&field| &values[field]))
}

fn count_columns(plan: &QueryPlan) -> usize {
    match plan.output {
        Output::Rows { column_count } => column_count,
        Output::Groups { .. } => plan.fields.len(),
    }
}

#[derive(Debug, Default, PartialEq)]
pub struct QueryResult {
    pub rows: RowList,
    /// False when rows may be missing: pending writes have used up the spare rows, or the query is
    /// behind a rejection and omits its row.
    pub is_complete: bool,
    /// More rows match than the LIMIT allows.
    pub has_more_rows: bool,
    /// The device could not decide what one of its writes does to this result.
    pub is_awaiting_confirmation: bool,
}

impl QueryResult {
    /// Shares with `previous` every row that did not change, or the whole result if none did.
    pub(crate) fn share_with(mut self, previous: Option<&Arc<QueryResult>>) -> Arc<QueryResult> {
        let Some(previous) = previous else { return Arc::new(self) };
        let (mut equal_rows, mut has_same_rows) = (Vec::new(), true);
        for difference in RowList::iter_differences(&previous.rows, &self.rows) {
            match (difference.old, difference.new) {
                (Some((_, old)), Some((_, new))) if old.is_displayed_like(new) => {
                    equal_rows.push(old.clone());
                }
                _ => has_same_rows = false,
            }
        }
        let get_flags = |result: &QueryResult| {
            (result.is_complete, result.has_more_rows, result.is_awaiting_confirmation)
        };
        if has_same_rows && get_flags(&self) == get_flags(previous) {
            return previous.clone();
        }
        equal_rows.into_iter().for_each(|row| self.rows.insert_row(row));
        Arc::new(self)
    }
}
