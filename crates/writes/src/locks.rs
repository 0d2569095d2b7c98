//! The rows that a push will lock, as far as its plans tell.

use std::collections::BTreeSet;
use std::ops::Range;

use muster_plan::{MutationPlan, RowScope, Statement, Value, encode_equality_key};

/// A hash of a row's table and primary key, or a contention key. It is equal on every node, and is
/// the key of a PostgreSQL advisory lock. A collision only makes two transactions take turns.
pub type LockKey = i64;

pub struct LockSet {
    contention_key: LockKey,
    /// Each write's index with a row that it updates or deletes, in index order.
    rows: Vec<(usize, LockKey)>,
}

impl LockSet {
    /// `calls` has the index, the plan and the parameters of each write that runs, in index order.
    pub fn new<'a>(
        contention_key: u64,
        calls: impl IntoIterator<Item = (usize, &'a MutationPlan, &'a [Value])>,
    ) -> Self {
        let (mut rows, mut buffer) = (Vec::new(), Vec::new());
        for (index, plan, parameters) in calls {
            let keys = (plan.statements.iter())
                .filter(|statement| statement.changes_existing_rows() && statement.has_key())
                .filter_map(|statement| hash_target(statement, parameters, &mut buffer));
            rows.extend(keys.map(|key| (index, key)));
        }
        Self { contention_key: contention_key.cast_signed(), rows }
    }

    /// Adds the rows of `other`, whose writes follow the `write_count` of this set.
    pub(crate) fn append(&mut self, other: Self, write_count: usize) {
        self.rows.extend(other.rows.into_iter().map(|(index, key)| (write_count + index, key)));
    }

    pub(crate) fn get_contention_key(&self) -> LockKey {
        self.contention_key
    }

    /// The longest start of `range` that has at most `key_count_max` keys, or else its first write,
    /// and the keys in ascending order.
    pub(crate) fn select_keys(
        &self,
        mut range: Range<usize>,
        key_count_max: usize,
    ) -> (Range<usize>, Vec<LockKey>) {
        let count_rows_before = |end: usize| self.rows.partition_point(|&(index, _)| index < end);
        let rows = &self.rows[count_rows_before(range.start)..count_rows_before(range.end)];
        let mut keys = BTreeSet::from([self.contention_key]);
        for write_rows in rows.chunk_by(|left, right| left.0 == right.0) {
            let index = write_rows[0].0;
            if index > range.start && keys.len() + write_rows.len() > key_count_max {
                range.end = index;
                break;
            }
            keys.extend(write_rows.iter().map(|&(_, key)| key));
        }
        (range, Vec::from_iter(keys))
    }
}

/// Returns `None` if the key cannot be evaluated, in which case the statement will fail too.
fn hash_target(
    statement: &Statement,
    parameters: &[Value],
    buffer: &mut Vec<u8>,
) -> Option<LockKey> {
    let target = statement.rows.first()?;
    buffer.clear();
    buffer.extend(target.table.name.name.as_bytes());
    for expr in &target.key {
        encode_equality_key(&expr.evaluate(&RowScope { row: &[], parameters }).ok()?, buffer);
    }
    Some(xxhash_rust::xxh3::xxh3_64(buffer).cast_signed())
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn limit_counts_a_repeated_row_once_and_never_excludes_the_first_write() {
        let rows = vec![(0, 5), (0, 4), (1, 5), (3, 5), (4, 3), (5, 2)];
        let locks = LockSet { contention_key: 9, rows };
        assert_eq!(locks.select_keys(0..6, 4), (0..5, vec![3, 4, 5, 9]));
        assert_eq!(locks.select_keys(0..6, 1), (0..1, vec![4, 5, 9]));
        assert_eq!(locks.select_keys(2..3, 1), (2..3, vec![9]));
    }
}
