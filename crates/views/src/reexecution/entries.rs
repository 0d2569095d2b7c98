//! Gives the rows of a result the keys and ranks that make its difference from the last one small.

use foldhash::HashMap;
use muster_plan::{QueryPlan, Reexecution, Value, decode_row, encode_row};
use muster_protocol::get_short_hash;

use crate::error::ViewError;
use crate::program::Program;
use crate::row::{KeyedRow, SortedRows};

/// The distance between the ranks of neighbours, which leaves room for 24 insertions at one index.
const RANK_STEP: i64 = 1 << 24;

/// `rows` are in the result's order, and the last has a further value if a LIMIT has cut them.
/// `previous` has the entries of the last result.
pub(super) fn create_entries(
    program: &Program,
    mut rows: Vec<Vec<Value>>,
    previous: &[KeyedRow],
) -> Result<SortedRows, ViewError> {
    let mut previous_ranks = HashMap::default();
    for entry in previous {
        if let [.., Value::Int(key), Value::Int(rank)] = decode_row(entry.get_row())?[..] {
            previous_ranks.insert(key, rank);
        }
    }
    previous_ranks.retain(|_, rank| *rank != Reexecution::LIMITED_RANK);
    let column_count = program.plan.get_output_columns().len();
    let has_more_rows = rows.last_mut().is_some_and(|last| last.drain(column_count..).count() > 0);
    let keys = create_keys(&program.plan, &rows);
    let mut ranks =
        assign_ranks(&Vec::from_iter(keys.iter().map(|key| previous_ranks.get(key).copied())));
    if let Some(rank) = ranks.last_mut().filter(|_| has_more_rows) {
        *rank = Reexecution::LIMITED_RANK;
    }
    let (mut entries, mut buffer) = (Vec::with_capacity(rows.len()), Vec::new());
    for ((row, key), rank) in rows.iter_mut().zip(keys).zip(ranks) {
        row.extend([Value::Int(key), Value::Int(rank)]);
        entries.push(program.create_table_entry(row, &[], &mut buffer)?);
    }
    Ok(SortedRows::from_unsorted(entries))
}

/// A hash of the primary keys that a row has, or else of the whole row, and the number of earlier rows with that hash.
fn create_keys(plan: &QueryPlan, rows: &[Vec<Value>]) -> Vec<i64> {
    let origins = plan.reexecution.iter().flat_map(|reexecution| &reexecution.origins);
    let key_columns = Vec::from_iter(
        origins.flat_map(|origin| origin.table.key.iter().map(|&key| origin.result_columns[key])),
    );
    let mut counts = HashMap::<u32, i64>::default();
    let create_key = |row: &Vec<Value>| {
        let hash = get_short_hash(&match key_columns.is_empty() {
            true => encode_row(row),
            false => {
                encode_row(&Vec::from_iter(key_columns.iter().map(|&column| row[column].clone())))
            }
        });
        let count = counts.entry(hash).or_insert(-1);
        *count += 1;
        *count << 32 | i64::from(hash)
    };
    rows.iter().map(create_key).collect()
}

/// Returns ascending ranks, of which as many as possible are the `previous` ones.
fn assign_ranks(previous: &[Option<i64>]) -> Vec<i64> {
    let mut ranks = Vec::with_capacity(previous.len());
    let kept = find_longest_ascending_subsequence(previous)
        .into_iter()
        .map(|index| (index, previous[index]));
    for (index, upper) in kept.chain([(previous.len(), None)]) {
        let count = (index - ranks.len()) as i64;
        let (lower, step) = match (ranks.last(), upper) {
            (Some(&lower), Some(upper)) => (lower, (upper - lower) / (count + 1)),
            (None, Some(upper)) => (upper - RANK_STEP * (count + 1), RANK_STEP),
            (lower, None) => (lower.copied().unwrap_or(0), RANK_STEP),
        };
        if step == 0 {
            return assign_ranks(&vec![None; previous.len()]);
        }
        ranks.extend((1..=count).map(|number| lower + number * step).chain(upper));
    }
    ranks
}

/// Returns its indexes into `values`.
fn find_longest_ascending_subsequence(values: &[Option<i64>]) -> Vec<usize> {
    // `last_indexes[n]` ends the subsequence of length `n + 1` that has the lowest last value.
    let (mut last_indexes, mut predecessors) = (Vec::<usize>::new(), vec![None; values.len()]);
    for (index, value) in values.iter().enumerate().filter(|(_, value)| value.is_some()) {
        let length = last_indexes.partition_point(|&last| values[last] < *value);
        predecessors[index] = last_indexes[..length].last().copied();
        last_indexes.splice(length..last_indexes.len().min(length + 1), [index]);
    }
    let mut indexes =
        Vec::from_iter(std::iter::successors(last_indexes.pop(), |&index| predecessors[index]));
    indexes.reverse();
    indexes
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn moving_or_inserting_a_row_changes_only_its_rank() {
        let ranks = assign_ranks(&[None; 5]);
        let previous =
            [None, Some(ranks[4]), Some(ranks[0]), None, Some(ranks[1]), Some(ranks[3]), None];
        let next = assign_ranks(&previous);
        assert!(next.is_sorted_by(|left, right| left < right), "{next:?}");
        assert_eq!(next.iter().zip(previous).filter(|(rank, old)| Some(**rank) == *old).count(), 3);
    }

    #[test]
    fn ranks_stay_ascending_when_a_gap_is_used_up() {
        let mut ranks = assign_ranks(&[None; 2]);
        for _ in 0..100 {
            let mut previous = Vec::from_iter(ranks.into_iter().map(Some));
            previous.insert(1, None);
            ranks = assign_ranks(&previous);
            assert!(
                ranks.len() == previous.len() && ranks.is_sorted_by(|left, right| left < right),
                "{ranks:?}"
            );
        }
    }
}
