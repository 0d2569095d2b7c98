//! Finds the join partner or the witnesses of a bound parent row.

use std::rc::Rc;

use foldhash::HashSet;
use muster_plan::{LinkKind, Truth, Value};

use super::{Binding, Evaluator, Verdict};
use crate::row_state::{Phase, RowState};
use crate::tables::{Image, Key, Presence, RowId, encode_key, is_unknown};

/// One witness decides a subquery, so a lookup first tries this many of the inserted rows.
pub(crate) const FIRST_INSERT_COUNT: usize = 4;

const PHASES: [Phase; 2] = [Phase::Before, Phase::After];

/// The rows of one source that are linked to the parent in some phase.
struct Matches<'a> {
    rows: Vec<(Binding<'a>, Verdict)>,
    /// Whether any row matches, those that the device does not have included.
    verdict: Verdict,
    /// A witness decides the subquery, whatever the disputed candidates are.
    has_undisputed_witness: bool,
}

/// The parent's side of a link.
struct ParentLink {
    /// The values in each of [`PHASES`].
    values: [Vec<Value>; 2],
    is_unchanged: bool,
    /// The parent's entry lists every row that matched before.
    is_confirmed: bool,
}

pub(crate) fn compare_link(parent_values: &[Value], values: &[Value]) -> Truth {
    let mut truth = Truth::True;
    for (left, right) in parent_values.iter().zip(values) {
        match (left, right) {
            (Value::Null, _) | (_, Value::Null) => return Truth::NotTrue,
            (Value::Unknown, _) | (_, Value::Unknown) => truth = Truth::Unknown,
            _ if left != right && encode_key([left]) != encode_key([right]) => {
                return Truth::NotTrue;
            }
            _ => {}
        }
    }
    truth
}

impl<'a> Evaluator<'a> {
    pub(super) fn test_subquery(&mut self, source: usize) -> Verdict {
        self.find_matches(source).verdict
    }

    /// Binds the partner of a join, and returns whether there is one.
    pub(super) fn bind_partner(&mut self, source: usize, is_required: bool) -> Verdict {
        let Matches { rows, verdict, .. } = self.find_matches(source);
        let is_same_row = self.get_parent_link(source).is_unchanged;
        let shared_row = Rc::new(RowState::default());
        let [before, after] = PHASES.map(|phase| {
            let truth = verdict.get_truth(phase);
            let unknown_row = if is_same_row { shared_row.clone() } else { Rc::default() };
            let partner = rows.iter().find(|(_, verdict)| verdict.get_truth(phase) == truth);
            let partner = partner.and_then(|(binding, _)| binding.after.clone());
            match truth {
                Truth::True => partner,
                // If the entry exists, so does the partner of an inner join. A left join may have none.
                Truth::Unknown => partner.filter(|_| is_required).or(Some(unknown_row)),
                // A row that is retained without its partner shows no NULL in place of it.
                Truth::NotTrue => is_required.then_some(unknown_row),
            }
        });
        let confirmed = rows.into_iter().find_map(|(binding, _)| binding.confirmed);
        self.bind_row(source, Binding { before, after, confirmed });
        verdict
    }

    fn bind_row(&mut self, source: usize, binding: Binding<'a>) {
        self.bindings[source] = binding;
        for &child in &self.rows.query.sources[source].children {
            self.witnesses[child] = None;
        }
    }

    fn get_parent_link(&self, source: usize) -> ParentLink {
        let compiled = &self.rows.query.sources[source];
        let (parent, columns) = (&self.bindings[compiled.parent], &compiled.parent_link_columns);
        ParentLink {
            values: PHASES.map(|phase| match parent.get_state(phase) {
                Some(state) => state.get_values(columns, phase),
                None => vec![Value::Null; columns.len()],
            }),
            is_unchanged: !columns.iter().any(|&column| parent.is_changed(column)),
            is_confirmed: parent.confirmed.is_some(),
        }
    }

    fn find_matches(&mut self, source: usize) -> Matches<'a> {
        let (rows, compiled) = (self.rows, &self.rows.query.sources[source]);
        let link = self.get_parent_link(source);
        // The confirmed list then lacks only rows that changed themselves or through a subquery.
        let is_list_valid =
            link.is_confirmed && link.is_unchanged && !self.is_changed(&compiled.outer_reads);
        let needs_written_rows_only = is_list_valid
            && compiled.kind == Some(LinkKind::Subquery)
            && compiled.children.is_empty();
        let mut matches =
            Matches { rows: Vec::new(), verdict: Verdict::NOT_TRUE, has_undisputed_witness: false };

        let mut seen_keys = HashSet::default();
        let dispute_count = self.inputs.disputed_rows.len();
        let parent_path = self.bindings[compiled.parent].confirmed.clone();
        for path in parent_path.iter().flat_map(|path| path.iter_children(source)) {
            let row = RowId { table: compiled.table.id, key: path.get_key(source) };
            if needs_written_rows_only && !rows.is_targeted(&row) {
                (matches.verdict, matches.has_undisputed_witness) = (Verdict::TRUE, true);
            } else {
                self.test_row(
                    source,
                    &link,
                    &row,
                    Binding::new(rows.get_state(&row), Some(path)),
                    &mut matches,
                );
            }
            seen_keys.insert(row.key);
        }

        for insert_count_max in [FIRST_INSERT_COUNT, usize::MAX] {
            let mut keys: Vec<Key> = Vec::new();
            let mut find_keys = |values| {
                rows.find_keys(
                    &compiled.table,
                    &compiled.link_columns,
                    values,
                    insert_count_max,
                    &mut keys,
                )
            };
            let has_all = find_keys(&link.values[1]);
            if !link.is_confirmed && !link.is_unchanged {
                find_keys(&link.values[0]);
            }
            keys.sort_unstable();
            for key in keys.into_iter().filter(|key| seen_keys.insert(key.clone())) {
                let row = RowId { table: compiled.table.id, key };
                if !needs_written_rows_only || rows.is_targeted(&row) {
                    let binding = Binding::new(rows.get_state(&row), None);
                    self.test_row(source, &link, &row, binding, &mut matches);
                }
            }
            if has_all || matches.verdict.after == Truth::True {
                break;
            }
        }
        self.add_missing_rows(source, &link, [link.is_confirmed, is_list_valid], &mut matches);
        if matches.has_undisputed_witness {
            self.inputs.disputed_rows.truncate(dispute_count);
        }
        matches.verdict.is_changed |= matches.verdict.before != matches.verdict.after;
        matches
    }

    /// Adds a row to `matches` if it is linked to the parent.
    fn test_row(
        &mut self,
        source: usize,
        link: &ParentLink,
        row: &RowId,
        binding: Binding<'a>,
        matches: &mut Matches<'a>,
    ) {
        let Some(state) = binding.after.clone() else { return };
        let columns = &self.rows.query.sources[source].link_columns;
        let is_listed = binding.confirmed.is_some();
        let is_changed =
            !link.is_unchanged || columns.iter().any(|&column| state.is_changed(column));
        let compare = |index: usize| {
            compare_link(&link.values[index], &state.get_values(columns, PHASES[index]))
        };
        let before = if is_listed { Truth::True } else { compare(0) };
        let linked = Verdict::new(before, if is_changed { compare(1) } else { before }, is_changed);
        let is_presence_unknown = state.presence_after == Presence::Unknown;
        let is_missing = is_presence_unknown && !state.is_written;
        if is_missing || linked.before != Truth::True && linked.after != Truth::True {
            return;
        }
        let dispute_count = self.inputs.disputed_rows.len();
        self.inputs.add_row(self.rows.query, source, row, &state);
        self.bind_row(source, binding.clone());
        let is_guaranteed = is_presence_unknown && self.has_foreign_key(source);
        let mut verdict =
            if is_guaranteed { Verdict::TRUE } else { Verdict::from_presence(&state) }
                .and(linked)
                .and(self.test_filter(source, state.confirmed_sources.contains(&source)))
                .and(self.test_residual(source, is_listed));
        if link.is_confirmed && !is_listed {
            // Admission: the server left the row out, so only a write can make it a match.
            if link.is_unchanged && (verdict.before == Truth::True || !verdict.is_changed) {
                verdict.after = Truth::NotTrue;
            }
            verdict.before = Truth::NotTrue;
        }
        // The only partner of a large set is the clock, which no confirmation of the set advances.
        if verdict.after == Truth::True
            && !self.rows.members.is_partial
            && !state.is_written
            && !state.confirmed_sources.contains(&source)
        {
            let query = self.rows.query;
            let key_column = query.sources[source].table.key[0];
            let columns = (query.iter_filter_columns(source))
                .chain((!self.has_foreign_key(source)).then_some(key_column));
            let data = columns.map(|column| state.get_datum(column, Phase::Before));
            let known = data.filter(|datum| !is_unknown(&datum.value));
            let ordinal = known.map(|datum| datum.ordinal).min();
            self.inputs
                .partner_ordinals
                .extend(ordinal.map(|ordinal| (source, row.clone(), ordinal)));
        }
        matches.verdict = matches.verdict.or(verdict);
        let compiled = &self.rows.query.sources[source];
        matches.has_undisputed_witness |= verdict.after == Truth::True
            && compiled.kind == Some(LinkKind::Subquery)
            && compiled.is_monotone
            && self.inputs.disputed_rows.len() == dispute_count;
        // A row whose link is unknown may be a match, but its columns are not the partner's.
        let restrict = |linked, truth| if linked == Truth::True { truth } else { Truth::NotTrue };
        verdict.before = restrict(linked.before, verdict.before);
        verdict.after = restrict(linked.after, verdict.after);
        matches.rows.push((binding, verdict));
    }

    /// Accounts for the rows that the device does not have, in each phase without a valid list.
    fn add_missing_rows(
        &mut self,
        source: usize,
        link: &ParentLink,
        has_list: [bool; 2],
        matches: &mut Matches<'a>,
    ) {
        let compiled = &self.rows.query.sources[source];
        let mut placeholder: Option<Binding> = None;
        for (index, values) in link.values.iter().enumerate() {
            if has_list[index]
                || matches.verdict.get_truth(PHASES[index]) == Truth::True
                || self.has_every_row(source, values, PHASES[index], matches)
            {
                continue;
            }
            let is_changed = !link.is_unchanged || self.is_changed(&compiled.outer_reads);
            let mut verdict = Verdict { before: Truth::Unknown, after: Truth::Unknown, is_changed };
            if self.has_foreign_key(source) && self.is_link_not_null(source, values) {
                let mut image = Image::new(Presence::Present);
                compiled
                    .link_columns
                    .iter()
                    .zip(values)
                    .for_each(|(&column, value)| image.set_value(column, value.clone()));
                let binding = (placeholder.take().filter(|_| link.is_unchanged))
                    .unwrap_or_else(|| Binding::new(Rc::new(RowState::new(image)), None));
                placeholder = Some(binding.clone());
                self.bind_row(source, binding.clone());
                verdict = self.test_filter(source, false).and(self.test_residual(source, false));
                verdict.is_changed |= is_changed && verdict.after == Truth::Unknown;
                matches.rows.push((binding, verdict.restrict_to(PHASES[index])));
            }
            matches.verdict = matches.verdict.or(verdict.restrict_to(PHASES[index]));
        }
    }

    fn has_foreign_key(&self, source: usize) -> bool {
        self.rows.query.plan.sources[source].link.as_ref().is_some_and(|link| link.has_foreign_key)
    }

    fn is_link_not_null(&self, source: usize, values: &[Value]) -> bool {
        let query = self.rows.query;
        let (compiled, parent) = (&query.sources[source], query.sources[source].parent);
        let has_parent_row = self.bindings[parent]
            .after
            .as_ref()
            .is_some_and(|state| state.presence_after == Presence::Present);
        compiled.parent_link_columns.iter().zip(values).all(|(&number, value)| {
            let column = query.sources[parent].table.find_plan_column(number);
            !is_unknown(value)
                || has_parent_row
                    && column.is_some_and(|column| {
                        !query.plan.sources[parent].table.columns[column].is_nullable
                    })
        })
    }

    /// Whether no row other than those in `matches` can have the link values `values`.
    fn has_every_row(
        &self,
        source: usize,
        values: &[Value],
        phase: Phase,
        matches: &Matches,
    ) -> bool {
        let (rows, compiled) = (self.rows, &self.rows.query.sources[source]);
        if values.contains(&Value::Null) {
            return true;
        }
        let parent = self.bindings[compiled.parent].get_state(phase);
        // No existing row refers to the key of a parent that a pending mutation inserts.
        let is_new_parent = parent.is_some_and(|parent| parent.presence_before == Presence::Absent);
        let key_values = compiled.table.extract_key(&compiled.link_columns, values);
        if is_new_parent
            && key_values.is_none()
            && rows.query.sources[compiled.parent]
                .table
                .extract_key(&compiled.parent_link_columns, values)
                .is_some()
        {
            return true;
        }
        if values.iter().any(is_unknown) {
            return false;
        }
        if let Some(key_values) = key_values {
            let state =
                rows.get_state(&RowId { table: compiled.table.id, key: encode_key(&key_values) });
            let is_tested = matches.rows.iter().any(|(binding, _)| {
                binding.after.as_ref().is_some_and(|row| Rc::ptr_eq(row, &state))
            });
            return Verdict::from_presence(&state).get_truth(phase) == Truth::NotTrue || is_tested;
        }
        compiled.needs_complete_lookup
            && {
                let fingerprint = rows.query.get_lookup_fingerprint(source, values);
                rows.log.iter_lookup_ordinals(fingerprint, &rows.range).next().is_some()
            }
            && {
                // A row that was written without its link values may have become a match.
                let mut keys = Vec::new();
                rows.log.find_unlinked_keys(
                    compiled.table.id,
                    &compiled.link_columns,
                    &rows.range,
                    &mut keys,
                );
                !keys.into_iter().any(|key| {
                    rows.query.may_be_unlinked_match(
                        source,
                        &rows.get_state(&RowId { table: compiled.table.id, key }),
                    )
                })
            }
    }
}
