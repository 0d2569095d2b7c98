//! Maintains the result of a composed query from the results of its parts. The cost of an update
//! follows the rows that differ from the previous results.

mod aggregates;
mod blocks;
mod changes;
mod groups;
mod joins;
mod part_rows;
mod selection;
mod tuple;
mod uncertainty;
mod visibility;
mod windows;

use std::collections::BTreeMap;
use std::sync::Arc;

use foldhash::HashSet;
use muster_plan::{
    BlockInput, Collation, ComposedQuery, EvaluationError, QueryPlan, SortKey, Type, Value,
};

use self::blocks::{BlockState, Update};
use self::changes::{Changes, Counter};
use self::part_rows::PartReader;
use self::tuple::{Role, Tuple};
use self::uncertainty::Uncertainty;
use self::visibility::{Keys, Visibility, hash_key, keeps_keys};
use crate::tables::{Key, encode_key};
use crate::{QueryResult, Row, RowList, UndecidedRows};

type Result<T> = std::result::Result<T, EvaluationError>;

/// What a composed query reads of one part.
pub struct PartInput<'a> {
    pub plan: &'a QueryPlan,
    pub result: &'a QueryResult,
    /// See [`crate::Overlay::list_replaced_members`].
    pub replaced_members: RowList,
    pub undecided_rows: UndecidedRows,
    /// See [`crate::Overlay::list_unlinked_rows`].
    pub unlinked_keys: BTreeMap<Vec<u8>, bool>,
    /// That of the part's membership.
    pub ordinal: u64,
}

#[derive(Clone, Default)]
struct PartState {
    rows: RowList,
    replaced_members: RowList,
    /// The tuples of [`PartInput::undecided_rows`], in the order of their keys.
    undecided_tuples: Vec<Tuple>,
    /// See [`UndecidedRows::outdated_fields`].
    outdated_fields: BTreeMap<usize, BTreeMap<Key, Vec<usize>>>,
    /// By the key of a row.
    doubts: BTreeMap<Vec<u8>, Doubt>,
    ordinal: u64,
}

/// What a part's row does not say itself.
#[derive(Clone, Copy, Default, PartialEq)]
struct Doubt {
    /// From [`PartInput::unlinked_keys`], while another part awaits confirmation.
    partners: Uncertainty,
    /// From [`UndecidedRows::shown_keys`].
    presence: Uncertainty,
}

impl PartState {
    /// The rows without the pending writes.
    fn create_confirmed_result(&self) -> QueryResult {
        let mut rows = self.rows.clone();
        for row in self.rows.iter().filter(|row| row.has_pending_writes()) {
            rows.remove_row(row.get_sort_key());
        }
        self.replaced_members.iter().for_each(|row| rows.insert_row(row.clone()));
        QueryResult { rows, is_complete: true, ..QueryResult::default() }
    }
}

/// The state of one composed query with fixed parameters.
#[derive(Default)]
pub struct Composition {
    /// By part: the rows that `block` reflects. Empty before the first update.
    parts: Vec<PartState>,
    /// By part: what has computed the tuples in `block`.
    readers: Vec<PartReader>,
    /// The rows of the parts with [`Tuple::has_partial_document`].
    partial_rows: Counter,
    /// The tuples of the parts that stand for a pending write.
    pending_tuples: Counter,
    /// What the store has of [`Self::encode_held_keys`]. The first update starts with those rows.
    pub stored_keys: Vec<u8>,
    /// A value that fails is unknown, as it is after a pending write. Set it before the first update.
    pub ignores_errors: bool,
    block: BlockState,
    visibility: Visibility,
    /// The same query without the pending writes, while `visibility` hides a row.
    confirmed: Option<Box<Composition>>,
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
        let readers =
            query.parts.iter().zip(parts).map(|(part, input)| PartReader::new(part, input.plan));
        let readers: Vec<_> = readers.collect::<Option<_>>()?;
        if readers != self.readers {
            *self = Self {
                readers,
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
            // Earlier releases have stored no hashes.
            let (keys, rest) = postcard::take_from_bytes(&self.stored_keys).unwrap_or_default();
            self.block.pages.held_keys = keys;
            self.visibility.shown_hashes = postcard::from_bytes(rest).unwrap_or_default();
        }
        let earlier_parts = (has_advanced && !is_first).then(|| self.parts.clone());
        let changes = (0..parts.len()).map(|index| self.replace_part(index, parts, parameters));
        let mut update = Update {
            parts: changes.collect(),
            parameters,
            is_first,
            ignores_errors: self.ignores_errors,
            is_uncertain: false,
        };
        let mut changes = match self.block.update_result(&query.block, &mut update) {
            Ok(changes) => changes,
            Err(error) => {
                // Only some of the steps have applied the changes.
                *self =
                    Self { stored_keys: std::mem::take(&mut self.stored_keys), ..Self::default() };
                return Some(Err(error));
            }
        };
        changes.take_markers();
        let mut changes = self.visibility.apply_changes(changes);
        if is_first || has_advanced {
            let mut keys = Keys::from_iter(self.visibility.iter_hidden_keys().cloned());
            if let Some(hashes) = self.visibility.shown_hashes.as_ref().filter(|_| is_first) {
                let hashes = HashSet::from_iter(hashes);
                keys.retain(|key| hashes.contains(&hash_key(key)));
            } else {
                let states = earlier_parts.into_iter().map(|earlier_part| (earlier_part, false));
                for (states, is_required) in states.chain([(self.parts.clone(), true)]) {
                    if !keys.is_empty() {
                        let confirmed_keys =
                            self.list_confirmed_keys(query, parameters, parts, &states);
                        keys.retain(|key| confirmed_keys.contains(key) == is_required);
                    }
                }
            }
            changes.added.extend(self.visibility.show_rows(keys));
        }
        let has_pending_tuples = self.pending_tuples.is_positive();
        let needs_hashes =
            has_pending_tuples && (is_first || has_advanced || !keeps_keys(&changes));
        self.confirmed.take_if(|_| self.visibility.iter_hidden_keys().next().is_none());
        for tuple in changes.removed {
            self.rows.remove_row(create_row(tuple).get_sort_key());
        }
        changes.added.into_iter().for_each(|tuple| self.rows.insert_row(create_row(tuple).into()));
        if needs_hashes || !has_pending_tuples {
            let hashes = self.rows.iter().map(|row| hash_key(row.get_key()));
            self.visibility.shown_hashes = needs_hashes.then(|| hashes.collect());
        }
        let has_flag = |flag: fn(&QueryResult) -> bool| parts.iter().any(|part| flag(part.result));
        let is_complete = !has_flag(|result| !result.is_complete);
        // The query's own LIMIT is passed on to its parts and branches. Any other LIMIT of theirs does not count.
        let is_limit_shared = query.block.grouping.is_none()
            && match (&query.block.limit, query.block.get_row_range(parameters)) {
                (Some(_), Ok(range)) => self.rows.len() >= range.len() || !is_complete,
                _ => !matches!(query.block.input, BlockInput::Union(_)),
            };
        let has_more_input = self.block.has_more_rows() || has_flag(|result| result.has_more_rows);
        let result = QueryResult {
            rows: std::mem::take(&mut self.rows),
            is_complete,
            has_more_rows: self.block.pages.has_more_rows || is_limit_shared && has_more_input,
            is_awaiting_confirmation: update.is_uncertain
                || self.partial_rows.is_positive()
                || has_flag(|result| result.is_awaiting_confirmation),
        };
        let result = result.share_with(previous);
        self.rows = result.rows.clone();
        Some(Ok(result))
    }

    /// The keys of the rows that the memberships of `states` give without the pending writes.
    fn list_confirmed_keys(
        &mut self,
        query: &ComposedQuery,
        parameters: &[Value],
        parts: &[PartInput],
        states: &[PartState],
    ) -> Keys {
        let results = Vec::from_iter(states.iter().map(PartState::create_confirmed_result));
        let inputs = parts.iter().zip(&results).map(|(part, result)| PartInput {
            plan: part.plan,
            result,
            replaced_members: RowList::default(),
            undecided_rows: UndecidedRows::default(),
            unlinked_keys: BTreeMap::new(),
            ordinal: 0,
        });
        let confirmed = self.confirmed.get_or_insert_default();
        confirmed.ignores_errors = true;
        let result = confirmed.update_result(query, parameters, &Vec::from_iter(inputs), None);
        let rows = result.iter().flatten().flat_map(|result| result.rows.iter());
        rows.map(|row| row.get_key().to_vec()).collect()
    }

    /// The [`PartInput::ordinal`] of each part at the last update.
    pub fn iter_ordinals(&self) -> impl Iterator<Item = u64> {
        self.parts.iter().map(|part| part.ordinal)
    }

    /// The keys of the pending rows that stay beyond the query's LIMIT, and the hashes of the shown rows
    /// if the memberships do not give those. It is empty without either.
    pub fn encode_held_keys(&self) -> Vec<u8> {
        let keys = (&self.block.pages.held_keys, &self.visibility.shown_hashes);
        if keys.0.is_empty() && keys.1.is_none() {
            return Vec::new();
        }
        postcard::to_extend(&keys, Vec::new()).expect("serializing to a Vec cannot fail")
    }

    fn replace_part(&mut self, index: usize, parts: &[PartInput], parameters: &[Value]) -> Changes {
        let PartInput { result, replaced_members, undecided_rows, unlinked_keys, ordinal, .. } =
            &parts[index];
        let mut others = parts.iter().enumerate().filter(|(candidate, _)| *candidate != index);
        let is_other_awaiting = others.any(|(_, part)| part.result.is_awaiting_confirmation);
        let mut doubts = BTreeMap::<_, Doubt>::new();
        let get_uncertainty =
            |is_unknown| if is_unknown { Uncertainty::Unknown } else { Uncertainty::Predicted };
        for (key, is_created) in unlinked_keys.iter().filter(|_| is_other_awaiting) {
            doubts.entry(key.clone()).or_default().partners = get_uncertainty(!is_created);
        }
        for (key, &is_unknown) in &undecided_rows.shown_keys {
            doubts.entry(key.clone()).or_default().presence = get_uncertainty(is_unknown);
        }
        let new = PartState {
            rows: result.rows.clone(),
            replaced_members: replaced_members.clone(),
            undecided_tuples: self.readers[index].read_undecided_rows(
                undecided_rows,
                result.is_complete,
                parameters,
            ),
            outdated_fields: undecided_rows.outdated_fields.clone(),
            doubts,
            ordinal: *ordinal,
        };
        let old = std::mem::replace(&mut self.parts[index], new);
        let new = &self.parts[index];
        let read_row = |row: &Row, state: &PartState| {
            let doubt = state.doubts.get(row.get_key()).filter(|_| row.has_pending_writes());
            let Doubt { partners, presence } = doubt.copied().unwrap_or_default();
            let is_unproven = presence == Uncertainty::Unknown;
            Tuple {
                partners,
                presence,
                is_unproven,
                ..self.readers[index].read_row(row, parameters)
            }
        };
        let mut changes = Changes::default();
        for difference in RowList::iter_differences(&old.rows, &new.rows) {
            changes.removed.extend(difference.old.map(|(_, row)| read_row(row, &old)));
            changes.added.extend(difference.new.map(|(_, row)| read_row(row, new)));
        }
        if old.doubts != new.doubts {
            let changed_keys =
                HashSet::from_iter(changes.iter_tuples().map(|tuple| tuple.key.clone()));
            let keys = old.doubts.keys().chain(new.doubts.keys());
            let keys = keys.filter(|key| old.doubts.get(*key) != new.doubts.get(*key));
            let keys = HashSet::from_iter(
                keys.filter(|key| !changed_keys.contains(*key)).map(Vec::as_slice),
            );
            let rows = new.rows.iter().take_while(|_| !keys.is_empty());
            for row in rows.filter(|row| keys.contains(row.get_key())) {
                changes.replace_tuple(Some(read_row(row, &old)), Some(&read_row(row, new)));
            }
        }
        for (tuples, is_added) in [(&changes.removed, false), (&changes.added, true)] {
            for tuple in tuples {
                self.partial_rows.count_change(tuple.has_partial_document, is_added);
            }
        }
        let read_member = |row: &Row, state: &PartState| {
            let tuple = read_row(row, new);
            let column_count = self.readers[index].column_count;
            let outdated =
                state.outdated_fields.range(..column_count).flat_map(|(&key_field, rows)| {
                    let fields =
                        rows.get(&encode_key([&tuple.values[key_field]])).into_iter().flatten();
                    fields
                        .filter(|&&field| field < column_count)
                        .map(move |&field| [key_field, field])
                });
            Tuple {
                outdated_columns: outdated.collect(),
                key: [&tuple.key[..], b"former"].concat(),
                is_pending: true,
                role: Role::Former,
                ..tuple
            }
        };
        if old.outdated_fields == new.outdated_fields {
            for difference in
                RowList::iter_differences(&old.replaced_members, &new.replaced_members)
            {
                changes.removed.extend(difference.old.map(|(_, row)| read_member(row, &old)));
                changes.added.extend(difference.new.map(|(_, row)| read_member(row, new)));
            }
        } else {
            changes.removed.extend(old.replaced_members.iter().map(|row| read_member(row, &old)));
            changes.added.extend(new.replaced_members.iter().map(|row| read_member(row, new)));
        }
        if old.undecided_tuples != new.undecided_tuples {
            for (tuples, others, is_added) in [(&old, new, false), (new, &old, true)] {
                let others = &others.undecided_tuples;
                let is_changed = |tuple: &&Tuple| {
                    let index = others.binary_search_by(|other| other.key.cmp(&tuple.key));
                    !index.is_ok_and(|index| others[index] == **tuple)
                };
                for tuple in tuples.undecided_tuples.iter().filter(is_changed) {
                    changes.push_tuple(tuple.clone(), is_added);
                }
            }
        }
        for (tuples, is_added) in [(&changes.removed, false), (&changes.added, true)] {
            tuples
                .iter()
                .for_each(|tuple| self.pending_tuples.count_change(tuple.is_pending, is_added));
        }
        changes
    }
}

fn create_row(tuple: Tuple) -> Row {
    let Tuple { mut values, mut predicted_columns, key, sort_key, is_pending, .. } = tuple;
    if tuple.ignores_errors && !is_pending {
        // Such a list has NULL for an element that has failed.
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
        .with_unknown_rank(is_pending && tuple.has_unknown_rank)
        .with_predicted_fields(predicted_columns)
        .with_assumed_fields(tuple.default_columns)
}
