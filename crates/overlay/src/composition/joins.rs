//! Joins a block's rows with their parents or with their subqueries' rows.

use foldhash::{HashMap, HashSet};
use muster_plan::{EvaluationError, Subquery, Value};

use super::Result;
use super::changes::{Changes, Counter, Index};
use super::tuple::Tuple;
use super::uncertainty::Uncertainty;

/// Both sides by the join's key. It has one result for each of `rows`.
#[derive(Default)]
pub(super) struct Join {
    rows: Index<Tuple>,
    partners: Index<Tuple>,
    /// The number of undecided partners by their key, which is empty if they can have any.
    undecided_partners: HashMap<Vec<u8>, Counter>,
}

impl Join {
    /// The key of a partner is its `outer_key`. `combine` gets the first two partners of a row, and
    /// whether it has an undecided one.
    fn apply_changes(
        &mut self,
        (rows, key_columns): (Changes, &[usize]),
        partners: Changes,
        combine: impl Fn(Tuple, [Option<&Tuple>; 2], bool) -> Result<Tuple>,
    ) -> Result<Changes> {
        let join_row = |join: &Self, key: &[u8], row: &Tuple| {
            let mut partners = join.partners.iter_values(key);
            let is_undecided =
                [key, &[]].iter().any(|&item| join.undecided_partners.contains_key(item));
            combine(row.clone(), [partners.next(), partners.next()], is_undecided)
        };
        let mut changed_keys =
            HashSet::from_iter(partners.iter_tuples().map(|tuple| tuple.outer_key.clone()));
        // The empty key is a prefix of every other.
        if changed_keys.contains(&[][..]) {
            changed_keys.retain(Vec::is_empty);
        }
        let join_changed_keys = |join: &Self, results: &mut Vec<Tuple>| -> Result<()> {
            for key in &changed_keys {
                for row in join.rows.iter_values(key) {
                    results.push(join_row(join, &row.encode_columns(key_columns), row)?);
                }
            }
            Ok(())
        };
        let mut output = Changes::default();
        for row in rows.removed {
            let key = row.encode_columns(key_columns);
            output.removed.push(join_row(self, &key, &row)?);
            self.rows.apply_change(&key, row, false);
        }
        join_changed_keys(self, &mut output.removed)?;
        for (partner, is_added) in partners.into_tuples() {
            let key = partner.outer_key.clone();
            match partner.is_row() {
                true => self.partners.apply_change(&key, partner, is_added),
                false => {
                    self.undecided_partners.entry(key).or_default().count_change(true, is_added)
                }
            }
        }
        self.undecided_partners.retain(|_, counter| counter.is_positive());
        join_changed_keys(self, &mut output.added)?;
        for row in rows.added {
            let key = row.encode_columns(key_columns);
            output.added.push(join_row(self, &key, &row)?);
            self.rows.apply_change(&key, row, true);
        }
        Ok(output)
    }

    /// `results` are the subquery's rows before its select list, which is evaluated only for those
    /// that an outer row reads.
    pub fn append_subquery(
        &mut self,
        Subquery { block, key }: &Subquery,
        rows: Changes,
        results: Changes,
        parameters: &[Value],
    ) -> Result<Changes> {
        self.apply_changes((rows, key), results, |mut row, results, is_undecided| {
            if is_undecided || row.is_undecided() {
                block.columns.iter().for_each(|_| row.push_cell(Value::Unknown.into()));
                return Ok(Tuple { is_pending: true, ..row });
            }
            let is_pending = results
                .iter()
                .flatten()
                .any(|result| result.is_pending || result.presence.is_uncertain());
            row.is_pending |= is_pending;
            for expr in &block.columns {
                let mut cell = match results {
                    [None, _] => Value::Null.into(),
                    [Some(result), None] => result.evaluate(expr, parameters)?,
                    _ if is_pending || row.ignores_errors => Value::Unknown.into(),
                    _ => {
                        let message =
                            "more than one row returned by a subquery used as an expression";
                        return Err(EvaluationError::InvalidArgument(message));
                    }
                };
                results[0].iter().for_each(|result| cell.add_uncertainty(result.presence));
                cell.add_uncertainty(match cell.value {
                    _ if !row.partners.is_uncertain() => Uncertainty::Certain,
                    Value::Null if block.grouping.is_some() => row.partners,
                    Value::Null => Uncertainty::Unknown,
                    // A list shows the elements that the device has.
                    Value::Json(_) | Value::Array(_) => Uncertainty::Predicted,
                    _ if block.grouping.is_some() => row.partners,
                    _ => Uncertainty::Predicted,
                });
                row.push_cell(cell);
            }
            Ok(row)
        })
    }

    /// See [`muster_plan::BlockInput::LeftJoin`].
    pub fn join_parents(
        &mut self,
        matched: Changes,
        parents: Changes,
        key_columns: &[usize],
        parent_columns: &[usize],
    ) -> Result<Changes> {
        let tuples = matched.iter_tuples().chain(parents.iter_tuples());
        let keys = HashSet::from_iter(tuples.map(|tuple| tuple.encode_columns(key_columns)));
        let parents = parents.convert_tuples(|parent, _| {
            Ok(Some(Tuple { outer_key: parent.encode_columns(key_columns), ..parent }))
        })?;
        let unmatched = self.list_unmatched_parents(&keys, parent_columns);
        let mut output =
            self.apply_changes((matched, key_columns), parents, |mut row, [parent, _], _| {
                row.key.push(1);
                // A write has admitted this row without its parent, whose other rows are unknown.
                let Some(parent) = parent else {
                    let siblings =
                        if row.is_pending { Uncertainty::Unknown } else { Uncertainty::Certain };
                    return Ok(Tuple { siblings, ..row });
                };
                // Ranks from two parts are not comparable.
                for &column in
                    parent_columns.iter().filter(|&&column| parent.values[column] != Value::Unknown)
                {
                    row.set_cell(column, parent.get_cell(column));
                }
                row.is_pending |= parent.is_pending;
                row.siblings.raise_to(parent.partners);
                Ok(row)
            })?;
        output.removed.extend(unmatched);
        output.added.extend(self.list_unmatched_parents(&keys, parent_columns));
        Ok(output)
    }

    fn list_unmatched_parents(
        &self,
        keys: &HashSet<Vec<u8>>,
        parent_columns: &[usize],
    ) -> Vec<Tuple> {
        let keys = keys.iter().filter(|key| self.rows.find_first(key).is_none());
        let parents = keys.flat_map(|key| self.partners.iter_values(key));
        let create_row = |parent: &Tuple| {
            let mut row = Tuple { key: [&parent.key[..], &[0]].concat(), ..parent.clone() };
            row.siblings.raise_to(row.partners);
            if parent.partners.is_uncertain() {
                let is_null = |&column: &usize| parent.values[column] == Value::Null;
                for column in (0..row.values.len())
                    .filter(is_null)
                    .filter(|column| !parent_columns.contains(column))
                {
                    let mut cell = row.get_cell(column);
                    cell.add_uncertainty(parent.partners);
                    row.set_cell(column, cell);
                }
            }
            row
        };
        parents.map(create_row).collect()
    }
}
