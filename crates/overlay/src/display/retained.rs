//! The part of a result that depends on earlier results, in the form that the store keeps.

use std::sync::Arc;

use foldhash::HashSet;
use muster_plan::{DefinitionId, Expr, QueryPlan, Truth, Value, strip_ranks};
use serde::{Deserialize, Serialize};

use super::entry::{History, Retention, ValueOrdinals};
use super::revisions::{FormerRoot, Overflow, Revisions, RootState};
use super::{Display, PendingEntry};
use crate::compiled::{CompiledQuery, Origin};
use crate::conversion::convert_value;
use crate::entry::check_entry_shape;
use crate::evaluator::Evaluator;
use crate::images::{deserialize_row, serialize_row};
use crate::implication::is_implied;
use crate::log::Log;
use crate::members::{Members, get_root_key};
use crate::query_rows::QueryRows;
use crate::refill::Refill;
use crate::rollbacks::Rollbacks;
use crate::row_state::Phase;
use crate::tables::{Datum, Image, Key, RowId};
use crate::{MutationId, OverlayError, Progress, Row};

const FORMAT_VERSION: u8 = 1;

#[derive(Clone, Default, Serialize, Deserialize)]
pub(crate) struct RetainedRows {
    /// The rows reflect the rejections up to this mutation.
    rejected_id: MutationId,
    roots: Vec<RetainedRoot>,
    /// The key of each root that is shown beyond the LIMIT, and of each of [`Display::moved_up_keys`].
    overflow: Overflow,
    /// This and the next fields follow the value ordinals in the encoding, unless they have their defaults.
    #[serde(skip)]
    pub refill: Option<Refill>,
    /// See [`Display::erased_id`].
    #[serde(skip)]
    erased_id: MutationId,
    #[serde(skip)]
    root_revisions: Revisions<RootState>,
    #[serde(skip)]
    overflow_revisions: Revisions<bool>,
}

#[derive(Clone, Serialize, Deserialize)]
pub(super) struct RetainedRoot {
    key: Vec<u8>,
    shown_id: MutationId,
    /// `None` for a disproved root.
    row: Option<RetainedRow>,
}

#[derive(Clone, Serialize, Deserialize)]
struct RetainedRow {
    #[serde(serialize_with = "serialize_row", deserialize_with = "deserialize_row")]
    fields: Vec<Value>,
    predicted_fields: Vec<usize>,
    #[serde(serialize_with = "serialize_row", deserialize_with = "deserialize_row")]
    former_entry: Vec<Value>,
    was_member: bool,
    /// [`PendingEntry::value_ordinals`]. Those of all rows follow the encoding of [`RetainedRows`],
    /// unless a release without them has written it.
    #[serde(skip)]
    value_ordinals: Vec<ValueOrdinals>,
}

impl RetainedRoot {
    /// `member` has the mutations up to the watermark of `progress`.
    pub fn from_member(key: &Key, member: &Row, progress: Progress) -> Self {
        let row = RetainedRow {
            fields: member.get_fields().to_vec(),
            predicted_fields: Vec::new(),
            former_entry: member.get_fields().to_vec(),
            was_member: true,
            value_ordinals: vec![ValueOrdinals { newest: progress.ordinal, outdated: None }],
        };
        Self { key: key.to_vec(), shown_id: progress.watermark, row: Some(row) }
    }

    pub fn list_value_ordinals(&self) -> Vec<ValueOrdinals> {
        self.row.iter().flat_map(|row| row.value_ordinals.clone()).collect()
    }

    pub fn set_value_ordinals(&mut self, ordinals: Vec<ValueOrdinals>) {
        if let Some(row) = &mut self.row {
            row.value_ordinals = ordinals;
        }
    }

    /// Makes it a row from before the mutations after `shown_id`, whose values in `fields` are unknown.
    pub fn without_values(mut self, fields: &[usize], shown_id: MutationId) -> Self {
        fields.iter().for_each(|&field| self.set_value(field, Value::Unknown, false));
        Self { shown_id, ..self }
    }

    pub fn set_value(&mut self, field: usize, value: Value, is_predicted: bool) {
        let Some(row) = &mut self.row else { return };
        row.fields[field] = value;
        row.predicted_fields.retain(|&other| other != field);
        row.predicted_fields.extend(is_predicted.then_some(field));
    }
}

impl RetainedRows {
    pub fn to_bytes(&self, plan: &QueryPlan) -> Vec<u8> {
        let has_revisions = !self.root_revisions.is_empty() || !self.overflow_revisions.is_empty();
        if self.roots.is_empty()
            && self.overflow.is_empty()
            && self.refill.is_none()
            && !has_revisions
        {
            return Vec::new();
        }
        let rows = self.roots.iter().filter_map(|root| root.row.as_ref());
        let ordinals = Vec::from_iter(rows.map(|row| &row.value_ordinals));
        let suffix = (self.refill.is_some() || self.erased_id > 0 || has_revisions).then_some((
            &self.refill,
            self.erased_id,
            &self.root_revisions,
            &self.overflow_revisions,
        ));
        postcard::to_extend(&(plan.id, self, ordinals), vec![FORMAT_VERSION])
            .and_then(|bytes| {
                suffix.iter().try_fold(bytes, |bytes, suffix| postcard::to_extend(suffix, bytes))
            })
            .expect("serializing to a Vec cannot fail")
    }

    /// The rows of another plan are dropped.
    pub fn from_bytes(plan: &QueryPlan, bytes: &[u8]) -> Result<Self, OverlayError> {
        let refuse =
            |reason: String| OverlayError::for_entry(plan, format!("its retained rows {reason}"));
        let refuse_encoding = |error| refuse(format!("cannot be decoded: {error}"));
        let ((id, mut rows), rest): ((DefinitionId, Self), _) = match bytes.split_first() {
            None => return Ok(Self::default()),
            Some((&FORMAT_VERSION, body)) => {
                postcard::take_from_bytes(body).map_err(refuse_encoding)?
            }
            Some((version, _)) => {
                return Err(refuse(format!(
                    "have format version {version}, expected {FORMAT_VERSION}"
                )));
            }
        };
        if id != plan.id {
            return Ok(Self::default());
        }
        let (ordinals, rest): (Vec<Vec<ValueOrdinals>>, _) = match rest {
            [] => (Vec::new(), rest),
            _ => postcard::take_from_bytes(rest).map_err(refuse_encoding)?,
        };
        if !rest.is_empty() {
            let revisions;
            ((rows.refill, rows.erased_id), revisions) =
                postcard::take_from_bytes(rest).map_err(refuse_encoding)?;
            if !revisions.is_empty() {
                (rows.root_revisions, rows.overflow_revisions) =
                    postcard::from_bytes(revisions).map_err(refuse_encoding)?;
            }
        }
        let mut ordinals = ordinals.into_iter();
        for row in rows.roots.iter_mut().filter_map(|root| root.row.as_mut()) {
            row.value_ordinals = ordinals.next().unwrap_or_default();
            for values in [&row.fields, &row.former_entry] {
                if strip_ranks(values).len() != plan.fields.len() {
                    check_entry_shape(plan, values)?;
                }
            }
        }
        Ok(rows)
    }

    /// Gives each root the state that it had before the undone writes.
    fn restore_revisions(&mut self, log: &Log) {
        self.overflow_revisions.restore_overflow(log, &mut self.overflow);
        let restored = self.root_revisions.take_undone(log);
        let keys = HashSet::from_iter(restored.iter().map(|(key, _)| key));
        self.roots.retain(|root| !keys.contains(&root.key));
        for former in restored.into_iter().filter_map(|(_, state)| state) {
            let FormerRoot { mut root, value_ordinals, rejected_id } = former;
            if let Some(row) = &mut root.row {
                row.value_ordinals = value_ordinals;
            }
            self.rejected_id = self.rejected_id.min(rejected_id);
            self.roots.push(root);
        }
    }

    pub fn iter_keys(&self) -> impl Iterator<Item = Key> {
        self.roots.iter().map(|root| Key::from_slice(&root.key))
    }

    /// Keeps only the roots that have a row, and whose key `is_kept`.
    pub fn retain_shown_roots(&mut self, is_kept: impl Fn(&Key) -> bool) {
        self.roots.retain(|root| root.row.is_some() && is_kept(&Key::from_slice(&root.key)));
    }

    /// Keeps only the roots that have a row, if both its former entry and its values after the writes pass `is_kept`.
    pub fn retain_matching_rows(&mut self, is_kept: impl Fn(&[Value]) -> bool) {
        self.roots.retain(|root| {
            root.row.as_ref().is_some_and(|row| is_kept(&row.former_entry) && is_kept(&row.fields))
        });
    }

    /// Removes each row of `query` that a write after `watermark` takes out of `successor`: it has assigned
    /// a column of a new conjunct, which the root fails.
    pub fn remove_excluded_rows(
        &mut self,
        log: &Log,
        watermark: MutationId,
        query: &CompiledQuery,
        successor: &CompiledQuery,
    ) {
        let (old, new) = (&query.sources[0], &successor.sources[0]);
        let is_new = |&index: &usize| {
            old.table.id == new.table.id && !is_implied((query, 0), (successor, 0), index)
        };
        let indexes = Vec::from_iter((0..new.filter_reads.len()).filter(is_new));
        let range = log.get_range(watermark);
        self.roots.retain(|root| {
            let Some(row) = root.row.as_ref().filter(|_| !indexes.is_empty()) else { return true };
            let id = RowId { table: old.table.id, key: Key::from_slice(&root.key) };
            let (state, mut values) = (log.replay_row(&id, None, &range), Image::default());
            for (column, &number) in
                successor.plan.sources[0].table.columns.iter().zip(&new.table.columns)
            {
                // A pending row need not pass the filter that would imply a constant.
                let mut value = match old
                    .table
                    .find_plan_column(number)
                    .map(|plan_column| &old.origins[plan_column])
                {
                    Some(Origin::Field(field)) if !row.predicted_fields.contains(field) => {
                        row.fields[*field].clone()
                    }
                    _ if state.get_write_id(number) > 0 => {
                        state.get_value(number, Phase::After).clone()
                    }
                    _ => Value::Unknown,
                };
                convert_value(&mut value, &column.value_type);
                values.set_datum(number, Datum::new(value, 0));
            }
            !indexes.iter().any(|&index| {
                let mut columns = new.filter_reads[index].columns.iter();
                columns.any(|&column| state.get_write_id(successor.get_column_number(column)) > 0)
                    && successor.test_filter_conjuncts(0, index..index + 1, |successor| {
                        values.get_value(successor)
                    }) == Truth::NotTrue
            })
        });
    }

    /// The roots of `other` must have other keys.
    pub fn append_roots(&mut self, other: Self) {
        let keys = HashSet::from_iter(other.roots.iter().map(|root| &root.key[..]));
        self.root_revisions.copy_keys(other.root_revisions, |key| keys.contains(key));
        self.roots.extend(other.roots);
    }

    /// Adds the members that `display` shows without an entry. Those of a closed query all count.
    pub fn add_members(
        &mut self,
        members: &Members,
        display: Option<&Display>,
        shown_id: MutationId,
    ) {
        let known_keys =
            HashSet::from_iter(self.roots.iter().map(|root| Key::from_slice(&root.key)));
        for member in members.iter_rows() {
            let key = get_root_key(&members.query, member);
            let is_shown = |display: &Display| {
                !display.entries.contains_key(&key)
                    && display.find_shown_row(None, Some(member)).is_some()
            };
            if !known_keys.contains(&key) && display.is_none_or(is_shown) {
                let root = RetainedRoot::from_member(&key, member, members.progress);
                self.roots.push(RetainedRoot { shown_id, ..root });
            }
        }
    }

    /// Returns the rows with the fields of `successor`, or none if it shows other data.
    pub fn convert(mut self, query: &CompiledQuery, successor: &CompiledQuery) -> Self {
        let (plan, new_plan) = (&query.plan, &successor.plan);
        let has_equal_parameters =
            plan.parameters.iter().zip(&query.parameters).all(|(parameter, value)| {
                let mut others = new_plan.parameters.iter().zip(&successor.parameters);
                others.all(|(other, other_value)| {
                    other.name != parameter.name
                        || other.is_claim != parameter.is_claim
                        || other_value == value
                })
            });
        let get_column = |query: &CompiledQuery, expr: &Expr| match expr {
            Expr::Column(column) => Some((
                column.source == 0,
                query.sources[column.source].table.id,
                query.get_column_number(*column),
            )),
            _ => None,
        };
        let indexes: Vec<Option<usize>> = (new_plan.fields.iter())
            .map(|new| {
                plan.fields.iter().position(|old| {
                    let column = get_column(query, &old.expr);
                    column == get_column(successor, &new.expr)
                        && (column.is_some()
                            || old.name == new.name && old.value_type == new.value_type)
                })
            })
            .collect();
        if !has_equal_parameters
            || new_plan.key_fields.iter().any(|&field| indexes[field].is_none())
        {
            return Self::default();
        }
        let revisions = self.root_revisions.iter_states_mut().flatten().map(|former| {
            former.value_ordinals.truncate(1);
            &mut former.root
        });
        for row in self.roots.iter_mut().chain(revisions).filter_map(|root| root.row.as_mut()) {
            for values in [&mut row.fields, &mut row.former_entry] {
                *values = indexes
                    .iter()
                    .map(|index| index.map_or(Value::Unknown, |index| values[index].clone()))
                    .collect();
                for (value, field) in values.iter_mut().zip(&new_plan.fields) {
                    convert_value(value, &field.value_type);
                }
            }
            let is_predicted = |field: &usize| {
                indexes[*field].is_some_and(|index| row.predicted_fields.contains(&index))
            };
            row.value_ordinals.truncate(1);
            row.predicted_fields = (0..indexes.len()).filter(is_predicted).collect();
        }
        self
    }
}

impl Display {
    /// The last entry of the root `key`, if the store has its row.
    pub fn find_former_entry(&self, key: &Key) -> Option<&Row> {
        Some(&self.entries.get(key)?.get_retention()?.former_entry)
    }

    pub(super) fn export_root(&self, key: &Key, includes_estimates: bool) -> Option<RetainedRoot> {
        let entry = &self.entries[key];
        let shown = self.find_shown_row(Some(entry), None);
        let is_exported = match shown {
            Some(_) => includes_estimates || entry.history.is_some(),
            None => entry.history.is_some() && entry.get_retention().is_none(),
        };
        let retention = entry.get_retention();
        let export_row = |row: &Arc<Row>| RetainedRow {
            fields: row.get_fields().to_vec(),
            predicted_fields: row.get_predicted_fields().to_vec(),
            former_entry: retention
                .map_or(row, |retention| &retention.former_entry)
                .get_fields()
                .to_vec(),
            was_member: entry.member.is_some()
                || retention.is_some_and(|retention| retention.was_member),
            value_ordinals: entry.value_ordinals.clone(),
        };
        is_exported.then(|| RetainedRoot {
            key: key.to_vec(),
            shown_id: (entry.history.as_ref().filter(|_| !entry.is_disproved))
                .map_or(self.shown_id, |history| history.shown_id),
            row: shown.map(export_row),
        })
    }

    pub(super) fn list_overflow(&self) -> Overflow {
        let overflow = self.window.iter().flat_map(|window| window.iter_overflow());
        overflow.chain(&self.moved_up_keys).map(|key| key.to_vec()).collect()
    }

    /// With `includes_estimates`, every shown row that a write affects counts as retained.
    pub fn export_rows(&self, log: &Log, includes_estimates: bool) -> RetainedRows {
        let keys: Vec<&Key> = match includes_estimates {
            true => self.entries.keys().collect(),
            false => self.history_roots.iter().collect(),
        };
        let export_root = |key| self.export_root(key, includes_estimates);
        let mut roots: Vec<RetainedRoot> = keys.into_iter().filter_map(export_root).collect();
        roots.sort_unstable_by(|left, right| left.key.cmp(&right.key));
        // The rows do not reflect the rejections since the last result, such as those of the test for holds.
        let new_rejections = self.changes.rollbacks.iter().flat_map(|item| &item.mutations);
        let reflected_id = new_rejections.map(|mutation| mutation.id - 1).min();
        RetainedRows {
            rejected_id: reflected_id.unwrap_or(log.get_last_rejected_id()),
            roots,
            overflow: self.list_overflow(),
            refill: None,
            root_revisions: self.root_revisions.clone(),
            overflow_revisions: self.overflow_revisions.clone(),
            erased_id: self.erased_id,
        }
    }

    /// Call it before the mutation `id` is undone. That write may have made room for a row that a checkpoint
    /// would otherwise have pushed beyond the limit, where it must then stay.
    pub fn record_undo(&mut self, id: MutationId) {
        for key in self.window.iter().flat_map(|window| window.iter_roots_at_checkpoint(id)) {
            self.overflow_revisions.add_state(key, id, true);
        }
    }

    /// Every shown row that a write affects, and every member that one removes, as disproved. The
    /// images of the mutations up to `erased_id` are about to be erased.
    pub fn export_decisions(&self, log: &Log, erased_id: MutationId) -> RetainedRows {
        let mut rows = RetainedRows { erased_id, ..self.export_rows(log, true) };
        let removed = (self.entries.iter()).filter(|(_, entry)| {
            entry.member.is_some() && entry.row.is_none() && entry.history.is_none()
        });
        let shown_id = self.shown_id;
        (rows.roots).extend(removed.map(|(key, _)| RetainedRoot {
            key: key.to_vec(),
            shown_id,
            row: None,
        }));
        rows
    }

    /// Whether the entry of the root `key` shows a statement that has lost its targets with its images.
    pub(super) fn has_erased_cause(&self, rows: &QueryRows, key: &Key) -> bool {
        let member = rows.members.get_row(key);
        // An entry from the store has no inputs and no proof of its position.
        let is_imported = |entry: &PendingEntry| {
            entry.history.is_some()
                && entry.written_rows.is_empty()
                && !entry.is_displacing
                && entry.member.as_ref() == member
        };
        let is_unwritten = || {
            let mut evaluator = Evaluator::new(rows, key, member);
            evaluator.estimate_whole_root();
            evaluator.inputs.written_rows.is_empty()
        };
        rows.range.watermark < self.erased_id
            && rows.log.get_last_rejected_id() <= self.erased_id
            && self.entries.get(key).is_some_and(is_imported)
            && is_unwritten()
    }

    pub(super) fn import_rows(&mut self, members: &Members, log: &Log, mut retained: RetainedRows) {
        retained.restore_revisions(log);
        (self.root_revisions, self.overflow_revisions) =
            (retained.root_revisions, retained.overflow_revisions);
        self.root_revisions.remove_decided(members.progress.watermark);
        self.overflow_revisions.remove_decided(members.progress.watermark);
        self.erased_id = retained.erased_id;
        if !retained.roots.is_empty() {
            let rejected_ids = log.list_rejections_after(retained.rejected_id);
            self.record_rollbacks(&Arc::new(Rollbacks::new(log, &rejected_ids)));
        }
        // Such an entry is not decided again, and the store does not say whether a rejection concerns it.
        let is_undecided =
            members.progress.watermark < self.erased_id.min(log.get_last_rejected_id());
        for RetainedRoot { key, shown_id, row } in retained.roots {
            let key = Key::from_vec(key);
            let member = members.get_row(&key);
            let create_row = |fields| Row::from_root(&members.query.plan, fields, &key, true);
            let value_ordinals = row.iter().flat_map(|row| row.value_ordinals.clone()).collect();
            let (row, retention) = row
                .map(|row| {
                    let retention = Retention {
                        former_entry: Arc::new(create_row(row.former_entry)),
                        was_member: row.was_member,
                    };
                    (
                        Arc::new(
                            create_row(row.fields).with_predicted_fields(row.predicted_fields),
                        ),
                        retention,
                    )
                })
                .unzip();
            let history = Some(History { shown_id, retention });
            let entry = PendingEntry {
                member: member.cloned(),
                is_undecided,
                is_omitted: is_undecided && row.is_none(),
                row,
                value_ordinals,
                history,
                depends_on_evidence: members.progress.watermark < self.erased_id,
                ..PendingEntry::default()
            };
            self.replace_entry(&key, member, member, false, Some(entry));
        }
        if let Some(window) = &mut self.window {
            retained.overflow.into_iter().for_each(|key| window.add_overflow(Key::from_vec(key)));
        }
    }
}
