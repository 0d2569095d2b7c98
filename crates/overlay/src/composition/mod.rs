//! Maintains the result of a composed query from the results of its parts. The cost of an update
//! follows the rows that differ from the previous results.

mod aggregates;
mod blocks;
mod changes;
mod groups;
mod joins;
mod selection;
mod tuple;
mod windows;

use std::collections::BTreeSet;
use std::sync::Arc;

use foldhash::HashSet;
use muster_plan::{
    Collation, ComposedQuery, EvaluationError, Part, QueryPlan, SortKey, Type, Value,
};

use self::blocks::{BlockState, Update};
use self::changes::Changes;
use self::tuple::Tuple;
use crate::{QueryResult, Row, RowList};

type Result<T> = std::result::Result<T, EvaluationError>;

/// What a composed query reads of one part.
pub struct PartInput<'a> {
    pub plan: &'a QueryPlan,
    pub result: &'a QueryResult,
    /// See [`crate::Overlay::list_replaced_members`].
    pub replaced_members: RowList,
    /// See [`crate::Overlay::list_unlinked_rows`].
    pub unlinked_keys: BTreeSet<Vec<u8>>,
    /// That of the part's membership.
    pub ordinal: u64,
}

#[derive(Default)]
struct PartState {
    rows: RowList,
    replaced_members: RowList,
    /// The keys of the rows with [`Tuple::may_lack_partners`].
    unlinked_keys: BTreeSet<Vec<u8>>,
    ordinal: u64,
}

/// The state of one composed query with fixed parameters.
#[derive(Default)]
pub struct Composition {
    /// By part: the rows that `block` reflects. Empty before the first update.
    parts: Vec<PartState>,
    /// By part: the sort keys from which the ranks in `block` were computed.
    rank_keys: Vec<Vec<SortKey>>,
    /// What the store has of [`Self::encode_held_keys`]. The first update starts with those rows.
    pub stored_keys: Vec<u8>,
    /// A value that fails is unknown, as it is after a pending write. Set it before the first update.
    pub ignores_errors: bool,
    block: BlockState,
    rows: RowList,
}

impl Composition {
    /// Returns `None` if one of `parts` is from a
    /// catalog in which the part had other columns. The result shares its unchanged rows with `previous`.
    pub fn update_result(
        &mut self,
        query: &ComposedQuery,
        parameters: &[Value],
        parts: &[PartInput],
        previous: Option<&Arc<QueryResult>>,
    ) -> Option<Result<Arc<QueryResult>>> {
        let rank_keys =
            query.parts.iter().zip(parts).map(|(part, input)| find_rank_keys(part, input.plan));
        let rank_keys: Vec<_> = rank_keys.collect::<Option<_>>()?;
        if rank_keys != self.rank_keys {
            *self = Self {
                rank_keys,
                ignores_errors: self.ignores_errors,
                stored_keys: std::mem::take(&mut self.stored_keys),
                ..Self::default()
            };
        }
        let is_first = self.parts.is_empty();
        self.parts.resize_with(parts.len(), PartState::default);
        let has_advanced =
            parts.iter().zip(&self.parts).any(|(new, old)| new.ordinal != old.ordinal);
        self.block.pages.has_advanced = has_advanced;
        if is_first {
            let keys: Vec<Vec<u8>> = postcard::from_bytes(&self.stored_keys).unwrap_or_default();
            self.block.pages.held_keys = keys.into_iter().collect();
        }
        let changes = (0..parts.len())
            .map(|index| self.replace_part(index, query.parts[index].columns.len(), parts));
        let mut update = Update {
            parts: changes.collect(),
            parameters,
            is_first,
            ignores_errors: self.ignores_errors,
            is_uncertain: false,
        };
        let changes = match self.block.update_result(&query.block, &mut update) {
            Ok(changes) => changes,
            Err(error) => {
                // Only some of the steps have applied the changes.
                *self =
                    Self { stored_keys: std::mem::take(&mut self.stored_keys), ..Self::default() };
                return Some(Err(error));
            }
        };
        for tuple in changes.removed {
            self.rows.remove_row(create_row(tuple).get_sort_key());
        }
        changes.added.into_iter().for_each(|tuple| self.rows.insert_row(create_row(tuple).into()));
        let has_flag = |flag: fn(&QueryResult) -> bool| parts.iter().any(|part| flag(part.result));
        let result = QueryResult {
            rows: std::mem::take(&mut self.rows),
            is_complete: !has_flag(|result| !result.is_complete),
            has_more_rows: self.block.has_more_rows() || has_flag(|result| result.has_more_rows),
            is_awaiting_confirmation: update.is_uncertain
                || has_flag(|result| result.is_awaiting_confirmation),
        };
        let result = result.share_with(previous);
        self.rows = result.rows.clone();
        Some(Ok(result))
    }

    /// The [`PartInput::ordinal`] of each part at the last update.
    pub fn iter_ordinals(&self) -> impl Iterator<Item = u64> {
        self.parts.iter().map(|part| part.ordinal)
    }

    /// The keys of the pending rows that stay beyond the query's LIMIT. It is empty without any.
    pub fn encode_held_keys(&self) -> Vec<u8> {
        let keys = Vec::from_iter(&self.block.pages.held_keys);
        if keys.is_empty() {
            return Vec::new();
        }
        postcard::to_extend(&keys, Vec::new()).expect("serializing to a Vec cannot fail")
    }

    fn replace_part(&mut self, index: usize, column_count: usize, parts: &[PartInput]) -> Changes {
        let PartInput { result, replaced_members, unlinked_keys, ordinal, .. } = &parts[index];
        let mut others = parts.iter().enumerate().filter(|(own, _)| *own != index);
        let is_other_awaiting = others.any(|(_, part)| part.result.is_awaiting_confirmation);
        let new = PartState {
            rows: result.rows.clone(),
            replaced_members: replaced_members.clone(),
            unlinked_keys: if is_other_awaiting { unlinked_keys.clone() } else { BTreeSet::new() },
            ordinal: *ordinal,
        };
        let old = std::mem::replace(&mut self.parts[index], new);
        let new = &self.parts[index];
        let read_row = |row: &Row, state: &PartState| Tuple {
            may_lack_partners: row.has_pending_writes()
                && state.unlinked_keys.contains(row.get_key()),
            ..Tuple::from_row(row, column_count, &self.rank_keys[index])
        };
        let mut changes = Changes::default();
        for difference in RowList::iter_differences(&old.rows, &new.rows) {
            changes.removed.extend(difference.old.map(|(_, row)| read_row(row, &old)));
            changes.added.extend(difference.new.map(|(_, row)| read_row(row, new)));
        }
        if old.unlinked_keys != new.unlinked_keys {
            let changed_keys = HashSet::from_iter(changes.iter_tuples().map(|own| own.key.clone()));
            let keys = old.unlinked_keys.symmetric_difference(&new.unlinked_keys);
            let keys = HashSet::from_iter(
                keys.filter(|key| !changed_keys.contains(*key)).map(Vec::as_slice),
            );
            let rows = new.rows.iter().take_while(|_| !keys.is_empty());
            for row in rows.filter(|row| keys.contains(row.get_key())) {
                changes.replace_tuple(Some(read_row(row, &old)), Some(&read_row(row, new)));
            }
        }
        let read_member = |(_, row): (_, &Arc<Row>)| {
            let tuple = read_row(row, new);
            Tuple {
                key: [&tuple.key[..], b"former"].concat(),
                is_pending: true,
                is_former: true,
                ..tuple
            }
        };
        for difference in RowList::iter_differences(&old.replaced_members, &new.replaced_members) {
            changes.removed.extend(difference.old.map(read_member));
            changes.added.extend(difference.new.map(read_member));
        }
        changes
    }
}

/// Returns `None` unless `plan` has the columns and the ranks of `part`.
fn find_rank_keys(part: &Part, plan: &QueryPlan) -> Option<Vec<SortKey>> {
    let has_column = |(index, (name, value_type)): (usize, &(_, Type))| {
        plan.fields.get(index).is_some_and(|field| {
            let is_enum = matches!(value_type.get_scalar_type(), Type::Enum(_));
            field.name == *name && (field.value_type == *value_type || is_enum)
        })
    };
    let find_key = |&column: &usize| {
        let key = plan.order.iter().find(|key| key.index == column)?;
        Some(SortKey { is_descending: false, ..key.clone() })
    };
    let keys = part.ranked_columns.iter().map(find_key).collect::<Option<_>>();
    keys.filter(|_| part.columns.iter().enumerate().all(has_column))
}

fn create_row(tuple: Tuple) -> Row {
    let Tuple { mut values, mut predicted_columns, key, sort_key, is_pending, .. } = tuple;
    if tuple.ignores_errors && !is_pending {
        // Such a total lacks an input that has failed.
        predicted_columns.drain(..).for_each(|index| values[index] = Value::Unknown);
    }
    let index = values.len();
    values.push(Value::Bytes(sort_key.into()));
    let order = SortKey {
        index,
        value_type: Type::Bytes,
        collation: Collation::C,
        is_descending: false,
        nulls_first: false,
    };
    Row::new(key, &[order], values, index, is_pending)
        .with_predicted_fields(predicted_columns)
        .with_default_fields(tuple.default_columns)
}
