//! Each count is at least that of the rows that the device must count, and at most that of the rows
//! that it may count.

use std::collections::{BTreeMap, HashMap, HashSet};

use serde_json::Value;

use super::{Comparison, Problem};
use crate::connection::Row;
use crate::interface::Rule;

/// The sums of one count column in one group.
#[derive(Default)]
struct Sums {
    minimum: i64,
    maximum: i64,
    /// Of the rows that stay for their writes, and have this group only in a copy that does not match.
    moved: i64,
    shown: i64,
}

impl Comparison<'_> {
    pub(super) fn check_counts(&self) -> Result<(), Problem> {
        let mut counts = BTreeMap::<(String, usize), Sums>::new();
        let mut add_values = |values: &[Value], select_sum: fn(&mut Sums) -> &mut i64| {
            let columns =
                (0..self.query.outputs.len()).filter(|i| !self.query.count_columns.contains(i));
            let group = Value::from_iter(columns.map(|index| values[index].clone())).to_string();
            for &column in &self.query.count_columns {
                *select_sum(counts.entry((group.clone(), column)).or_default()) +=
                    values[column].as_i64().unwrap_or(0);
            }
        };
        let has_opaque_write = self.has_opaque_write();
        for row in self.evidence.expected.iter() {
            let is_optional = self.is_affected(row.key)
                && (self.may_omit(row)
                    || has_opaque_write
                    || self.list_variant_rows(row.key).next().is_some());
            if !is_optional {
                add_values(&row.content.values, |sums| &mut sums.minimum);
            }
        }
        let kept = self.evidence.confirmed.iter().filter(|row| {
            has_opaque_write
                || (!self.expected.contains_key(&row.key) && self.is_removal_undecidable(row))
        });
        let variant_keys = self.evidence.variants.iter().flat_map(|variant| variant.rows.keys());
        let own_rows = self.evidence.expected.iter().chain(kept).map(|row| &**row);
        let (mut counted_hashes, mut rows_by_key) = (HashSet::new(), HashMap::<_, Vec<_>>::new());
        for row in own_rows.chain(variant_keys.flat_map(|&key| self.list_variant_rows(key))) {
            if counted_hashes.insert(row.hash) {
                add_values(&row.content.values, |sums| &mut sums.maximum);
                rows_by_key.entry(row.key).or_default().push(row);
            }
        }
        for (&key, rows) in &rows_by_key {
            for values in self.list_moved_values(key, rows) {
                add_values(&values, |sums| &mut sums.moved);
            }
        }
        for row in self.result.get_rows() {
            add_values(&row.content.values, |sums| &mut sums.shown);
        }
        // A row that has moved has left its earlier group.
        let has_each_row_once = |column: usize| {
            let get_count = |row: &Row| row.content.values[column].as_i64().unwrap_or(0);
            let counts_max =
                rows_by_key.values().flat_map(|rows| rows.iter().map(|row| get_count(row)).max());
            self.result.get_rows().iter().map(|row| get_count(row)).sum::<i64>() <= counts_max.sum()
        };
        for ((group, column), Sums { minimum, mut maximum, moved, shown }) in counts {
            if moved > 0 && has_each_row_once(column) {
                maximum += moved;
            }
            let is_beyond_limit = shown == 0 && self.result.is_full();
            if !(minimum..=maximum).contains(&shown) && !is_beyond_limit {
                let message =
                    format!("the count of {group} is {shown}; expected {minimum} to {maximum}");
                let has_rollback = !self.evidence.verdicts.rejected_keys.is_empty();
                return Err((
                    if has_rollback { Rule::Rollback } else { Rule::Membership },
                    message,
                ));
            }
        }
        Ok(())
    }

    /// A written row that is no member has the group of its newest copy, which need not match.
    /// Returns its values by each copy that follows a position at which it may count, apart from those of `rows`.
    fn list_moved_values(&self, key: u64, rows: &[&Row]) -> Vec<Vec<Value>> {
        let mut moved_values = Vec::new();
        for (state, row) in self.list_variants(key) {
            for image in self.list_images(key, state + 1) {
                let outputs = self.query.outputs.iter().zip(&row.content.values);
                let values = Vec::from_iter(outputs.map(|(output, value)| match *output {
                    Some((0, column)) => image.content.values[column].clone(),
                    _ => value.clone(),
                }));
                if rows.iter().all(|row| row.content.values != values)
                    && !moved_values.contains(&values)
                {
                    moved_values.push(values);
                }
            }
        }
        moved_values
    }
}
