//! Judges each result as its user does: row by row and over time, against PostgreSQL's result with
//! the device's writes applied. That is the *expected* result.

mod holds;
mod rows;
mod twin;

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use muster_overlay::{MutationId, QueryId, QueryResult, Row};
use muster_plan::{LinkKind, Name, Output, QueryPlan, Type, Value};
use muster_reference::ResultRow;

use super::truth::Truth;
use super::{History, Shown, TAG_OFFSET, Writes};
use crate::device::{Confirmed, TestQuery, list_targets};

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Rule {
    /// No result shows a write whose rejection is stored.
    RejectedWrite,
    /// A rollback brings back no row that PostgreSQL has not had since the rejection.
    RollbackGhost,
    /// No row enters against the device's newest confirmed data.
    StaleGhost,
    /// With one writer, a row that enters is expected, and so are its known values.
    Soundness,
    /// A row that is not expected stays only for a write to it, or to a row that it depends on.
    Retention,
    /// A shown row that is expected throughout a step is shown after it.
    Flicker,
    /// No checkpoint holds a single-table query with keyed writes whose members fill its LIMIT.
    NeedlessHold,
    /// No checkpoint holds a query whose writes are all decided.
    EndlessHold,
    /// No checkpoint removes a row that has an undecided write.
    VanishedWrite,
    /// A result that differs from the expected one says so, and one without writes does not.
    Flags,
    /// With one writer and every row known, the result is the expected one.
    Prediction,
    /// A LIMIT skips no member.
    Gap,
    /// Only rows whose position a write leaves undecided exceed a LIMIT.
    Overflow,
    /// A count equals the list with the same predicate at the same position.
    Count,
    /// A restart changes no row.
    Restart,
    /// Undoing a write equals never having made it.
    Undo,
    /// A row that did not change keeps its `Arc`.
    RowIdentity,
    /// Without writes after its watermark, a result equals a fresh run at its position.
    Convergence,
}

#[derive(Debug)]
pub struct Violation {
    pub rule: Rule,
    pub detail: String,
}

/// One result at one step.
struct Case<'a> {
    history: &'a History,
    id: QueryId,
    query: &'a TestQuery,
    confirmed: &'a Confirmed,
    result: &'a QueryResult,
    previous: Option<&'a Shown>,
    writes: &'a Writes,
    version: usize,
    truth: &'a Truth,
    /// Without the LIMIT.
    expected: Vec<ResultRow>,
    /// The rows that the writes after the watermark target, with each write's id. Some are rejected.
    targets: Vec<((Name, Vec<u8>), MutationId)>,
}

fn format_values(values: &[Value]) -> String {
    let format_value = |value: &Value| match value {
        Value::Int(number) | Value::Timestamp(number) => number.to_string(),
        Value::Uuid(bytes) => u128::from_be_bytes(*bytes).to_string(),
        Value::Bool(value) => value.to_string(),
        Value::Unknown => "?".to_owned(),
        value => format!("{value:?}"),
    };
    format!("({})", Vec::from_iter(values.iter().map(format_value)).join(","))
}

/// A `*` marks a row with pending writes.
pub(super) fn format_result(result: &QueryResult) -> String {
    let rows = (result.rows.iter()).map(|row| {
        format_values(row.get_values()) + if row.has_pending_writes() { "*" } else { "" }
    });
    let flags = [
        (!result.is_complete, "incomplete"),
        (result.has_more_rows, "more"),
        (result.is_awaiting_confirmation, "awaiting"),
    ];
    let flags = flags.into_iter().filter(|flag| flag.0).map(|flag| flag.1.to_owned());
    Vec::from_iter(rows.chain(flags)).join(" ")
}

fn get_limit(plan: &QueryPlan) -> usize {
    plan.limit.map_or(usize::MAX, |limit| limit as usize)
}

fn has_row(result: &QueryResult, key: &[u8]) -> bool {
    result.rows.iter().any(|row| row.get_key() == key)
}

fn is_displayed_alike(left: &Row, right: &Row) -> bool {
    (left.get_sort_key(), left.get_values(), left.has_pending_writes())
        == (right.get_sort_key(), right.get_values(), right.has_pending_writes())
        && left.has_unknown_rank() == right.has_unknown_rank()
        && left.get_predicted_columns().eq(right.get_predicted_columns())
        && left.iter_provisional_columns().eq(right.iter_provisional_columns())
}

impl History {
    pub(super) fn judge_step(&mut self, is_restart_checked: bool) -> Result<(), Violation> {
        let open_ids: Vec<QueryId> = self
            .device
            .queries
            .iter()
            .filter(|(_, query)| query.is_open)
            .map(|(&id, _)| id)
            .collect();
        let results: BTreeMap<QueryId, Arc<QueryResult>> =
            open_ids.into_iter().filter_map(|id| Some((id, self.device.get_result(id)?))).collect();
        for (id, result) in &results {
            if self.shown.get(id).is_none_or(|shown| shown.result != *result) {
                self.record_line(|history| {
                    format!(
                        "#   {}: {}",
                        history.device.queries[id].plan.name,
                        format_result(result)
                    )
                });
            }
        }
        let mut restarted = is_restart_checked.then(|| self.device.load_overlay());
        let (writes, mut truths, mut shown) = (self.get_writes(), BTreeMap::new(), Vec::new());
        for (&id, result) in &results {
            let query = &self.device.queries[&id];
            let confirmed = query.confirmed.as_ref().unwrap();
            let version = self.checkpoint_versions[confirmed.progress.ordinal as usize];
            let is_read = |(target, _): &((Name, _), _)| {
                query.plan.sources.iter().any(|source| source.table.name.name == target.0)
            };
            let mutations = self.device.mutations[confirmed.progress.watermark as usize..].iter();
            let targets = mutations.flat_map(|(mutation, _)| {
                list_targets(mutation).into_iter().map(|target| (target, mutation.id))
            });
            let targets: Vec<_> = targets.filter(is_read).collect();
            let inputs = (self.device.ordinal, targets.len());
            let is_judged = |shown: &Shown| {
                !shown.is_interrupted && shown.inputs == inputs && shown.result == *result
            };
            if !is_restart_checked
                && !self.is_restarted
                && self.shown.get(&id).is_some_and(is_judged)
            {
                continue;
            }
            let truth =
                truths.entry(version).or_insert_with(|| self.compute_truth(version, &writes, None));
            let case = Case {
                history: self,
                id,
                query,
                confirmed,
                result,
                previous: self.shown.get(&id),
                writes: &writes,
                version,
                expected: truth
                    .database
                    .run_query(&query.plan, &query.parameters)
                    .get_unlimited_result(),
                truth,
                targets,
            };
            case.judge_result()?;
            if query.plan.name.ends_with("_count")
                && self.list_twin_ids(&query.plan.name).len() > 1
                && self.device.queries[&(id - 1)].confirmed.as_ref().unwrap().progress
                    == confirmed.progress
            {
                case.check_count(&results[&(id - 1)])?;
            }
            if let Some(other) = restarted
                .as_mut()
                .filter(|_| !query.is_paged)
                .and_then(|overlay| overlay.get_result(id))
            {
                case.check_restart(&other)?;
            }
            let member_keys = confirmed.entries.keys().cloned().collect();
            let mut member_versions =
                self.shown.get(&id).map(|item| item.member_versions.clone()).unwrap_or_default();
            member_versions.extend(confirmed.entries.keys().map(|key| (key.clone(), version)));
            let keys = result.rows.iter().map(|row| row.get_key().to_vec());
            let earlier_rejections =
                keys.filter(|key| !confirmed.entries.contains_key(key)).map(|key| {
                    let ids =
                        self.shown.get(&id).and_then(|item| item.earlier_rejections.get(&key));
                    (key, ids.unwrap_or(&writes.rejected_ids).clone())
                });
            shown.push((
                id,
                Shown {
                    result: result.clone(),
                    version,
                    member_keys,
                    member_versions,
                    earlier_rejections: earlier_rejections.collect(),
                    is_interrupted: false,
                    writes: writes.clone(),
                    inputs,
                },
            ));
        }
        for (id, shown) in shown {
            let is_lost =
                |key: &Vec<u8>| !shown.member_keys.contains(key) && has_row(&shown.result, key);
            self.retention_count += self
                .shown
                .get(&id)
                .map_or(0, |old| old.member_keys.iter().filter(|key| is_lost(key)).count());
            self.shown.insert(id, shown);
        }
        self.record_holds();
        (self.previous_writes, self.is_restarted) = (writes, false);
        self.judge_fork()
    }
}

impl Case<'_> {
    fn check(
        &self,
        holds: bool,
        rule: Rule,
        describe: impl FnOnce() -> String,
    ) -> Result<(), Violation> {
        if holds {
            return Ok(());
        }
        let expected =
            String::from_iter(self.expected.iter().map(|row| format_values(&row.values)));
        let (name, progress) = (&self.query.plan.name, self.confirmed.progress);
        let detail = format!(
            "{name} at {progress:?} shows {}; {}; expected {expected}",
            format_result(self.result),
            describe()
        );
        Err(Violation { rule, detail })
    }

    fn judge_result(&self) -> Result<(), Violation> {
        self.check_hold()?;
        self.check_rejected_writes()?;
        self.check_flags()?;
        self.check_gaps()?;
        self.check_overflow()?;
        if self.targets.is_empty() {
            let expected = self
                .truth
                .database
                .run_query(&self.query.plan, &self.query.parameters)
                .get_result();
            let rows =
                self.result.rows.iter().map(|row| (row.get_values(), row.has_pending_writes()));
            let is_equal = rows.eq(expected.iter().map(|row| (&row.values[..], false)));
            let has_right_flags = self.result.is_complete
                && !self.result.is_awaiting_confirmation
                && self.result.has_more_rows == (expected.len() < self.expected.len());
            return self.check(is_equal && has_right_flags, Rule::Convergence, String::new);
        }
        self.check_prediction()?;
        if let Output::Rows { .. } = self.query.plan.output {
            self.result.rows.iter().try_for_each(|row| self.check_shown_row(row))?;
            // A closed query does not follow the writes and the rejections one by one.
            let previous = self
                .previous
                .filter(|previous| !previous.is_interrupted || previous.writes == *self.writes);
            for (previous, row) in
                previous.iter().flat_map(|item| item.result.rows.iter().map(move |row| (item, row)))
            {
                if !has_row(self.result, row.get_key()) {
                    self.check_removed_row(previous, row)?;
                }
            }
        }
        Ok(())
    }

    /// No other writer has changed a row, so no copy on the device is outdated by anything but its own writes.
    fn has_one_writer(&self) -> bool {
        !self.history.has_foreign_change && !self.truth.is_undefined
    }

    /// The ids of the writes after the watermark to the root row `key`.
    fn iter_root_writes(&self, key: &[u8]) -> impl Iterator<Item = MutationId> {
        let table = &self.query.plan.sources[0].table.name.name;
        self.targets
            .iter()
            .filter(move |((name, candidate), _)| name == table && candidate == key)
            .map(|(_, id)| *id)
    }

    fn has_undecided_write(&self, key: &[u8]) -> bool {
        self.iter_root_writes(key).any(|id| id > self.history.device.decided_id)
    }

    /// The query has not advanced to a stored rejection, so it may use newer data.
    fn is_behind_rejection(&self) -> bool {
        self.targets.iter().any(|(_, id)| self.writes.rejected_ids.contains(id))
    }

    fn list_expected_rows(
        &self,
        version: usize,
        writes: &Writes,
        clock: Option<i64>,
    ) -> Option<Vec<ResultRow>> {
        let truth = self.history.compute_truth(version, writes, clock);
        (!truth.is_undefined).then(|| {
            truth
                .database
                .run_query(&self.query.plan, &self.query.parameters)
                .get_unlimited_result()
        })
    }

    fn check_rejected_writes(&self) -> Result<(), Violation> {
        let Some(column) =
            self.query.plan.get_output_columns().iter().position(|(name, _)| &**name == "tag")
        else {
            return Ok(());
        };
        let is_shown = |id: &&u64| {
            self.result
                .rows
                .iter()
                .any(|row| row.get_values()[column] == Value::Int(TAG_OFFSET + **id as i64))
        };
        let shown_id = self.writes.rejected_ids.iter().find(is_shown);
        self.check(shown_id.is_none(), Rule::RejectedWrite, || {
            format!("mutation {shown_id:?} was rejected")
        })
    }

    /// In a single-table list, the unwritten members that are shown come first.
    fn check_gaps(&self) -> Result<(), Violation> {
        if self.query.plan.limit.is_none() || self.query.plan.sources.len() > 1 {
            return Ok(());
        }
        let is_unwritten = |key: &[u8]| self.iter_root_writes(key).next().is_none();
        let members = self
            .expected
            .iter()
            .filter(|row| self.confirmed.entries.contains_key(&row.key) && is_unwritten(&row.key));
        let is_shown: Vec<bool> = members.map(|row| has_row(self.result, &row.key)).collect();
        self.check(is_shown.is_sorted_by(|left, right| left >= right), Rule::Gap, String::new)
    }

    fn check_flags(&self) -> Result<(), Violation> {
        let (result, limit) = (self.result, get_limit(&self.query.plan));
        self.check(
            result.rows.len() <= limit || result.is_awaiting_confirmation,
            Rule::Flags,
            || "it exceeds its LIMIT".to_owned(),
        )?;
        if let Some(previous) = self.previous.filter(|previous| {
            !previous.is_interrupted && !self.query.is_paged && !self.history.is_restarted
        }) {
            let is_copied = |old: &Arc<Row>| {
                result.rows.iter().any(|new| is_displayed_alike(old, new) && !Arc::ptr_eq(old, new))
            };
            self.check(
                !previous.result.rows.iter().any(is_copied),
                Rule::RowIdentity,
                String::new,
            )?;
        }
        if self.truth.is_undefined || result.is_awaiting_confirmation || !result.is_complete {
            return Ok(());
        }
        if !self.has_one_writer() {
            let is_accounted_for = |row: &ResultRow| {
                has_row(result, &row.key)
                    || self.is_true_later(|rows| {
                        rows.iter().take(limit).all(|candidate| candidate.key != row.key)
                    })
            };
            let holds = matches!(self.query.plan.output, Output::Groups { .. })
                || self.expected.iter().take(limit).all(is_accounted_for);
            return self.check(holds, Rule::Flags, || "it claims to lack no row".to_owned());
        }
        let has_expected_rows = |expected: &[ResultRow]| {
            let keys = result.rows.iter().map(|row| row.get_key()).collect::<BTreeSet<_>>();
            match self.query.plan.output {
                Output::Rows { .. } => {
                    keys == expected.iter().take(limit).map(|row| &row.key[..]).collect()
                }
                // The group of a row with an unknown value is not known.
                Output::Groups { .. } => {
                    result.rows.iter().any(|row| row.get_values().contains(&Value::Unknown))
                        || result
                            .rows
                            .iter()
                            .map(|row| row.get_values())
                            .collect::<std::collections::HashSet<_>>()
                            == expected.iter().map(|row| &row.values[..]).collect()
                }
            }
        };
        self.check(
            has_expected_rows(&self.expected) || self.is_true_later(has_expected_rows),
            Rule::Flags,
            || "it claims to be exact".to_owned(),
        )
    }

    /// Whether `is_true` holds at a later position that the device has seen.
    fn is_true_later(&self, is_true: impl Fn(&[ResultRow]) -> bool) -> bool {
        let versions =
            &self.history.checkpoint_versions[self.confirmed.progress.ordinal as usize + 1..];
        versions.iter().any(|&version| {
            self.list_expected_rows(version, self.writes, None).is_none_or(|rows| is_true(&rows))
        })
    }

    fn check_prediction(&self) -> Result<(), Violation> {
        let plan = &self.query.plan;
        let reads_clock =
            plan.sources.iter().flat_map(|source| &source.table.columns).any(|column| {
                column.value_type == Type::TimestampTz && &*column.name == "touched_at"
            });
        let has_unknown_order = self.result.rows.iter().any(|row| {
            plan.order.iter().any(|key| row.get_values().get(key.index) == Some(&Value::Unknown))
        });
        if !self.history.knows_every_row
            || plan.hashing.is_some()
                && (has_unknown_order
                    // The tables have advanced, and a hashed key finds no image.
                    || self.query.is_held
                    || self.result.is_awaiting_confirmation && !self.confirmed.is_exhaustive)
            || has_unknown_order
                && plan
                    .sources
                    .iter()
                    .flat_map(|source| &source.link)
                    .any(|link| !link.has_foreign_key)
            || !self.has_one_writer()
            || !self.writes.rejected_ids.is_empty()
            || reads_clock
            || !self.result.is_complete
        {
            return Ok(());
        }
        let columns = plan.get_output_columns();
        let is_exact = |(row, expected): (&Arc<Row>, &ResultRow)| {
            // No image records that the partner of a left join does not exist.
            let is_missing_partner = |index: usize| {
                (&row.get_values()[index], &expected.values[index])
                    == (&Value::Unknown, &Value::Null)
                    && plan
                        .sources
                        .iter()
                        .flat_map(|source| &source.link)
                        .any(|link| !link.has_foreign_key)
            };
            let is_computed_by_server = |index: usize| {
                &*columns[index].0 == "number"
                    || row.get_predicted_columns().any(|column| column == index)
            };
            row.get_values().iter().enumerate().all(|(index, value)| {
                *value == expected.values[index]
                    || is_computed_by_server(index)
                    || is_missing_partner(index)
            })
        };
        let is_prefix =
            self.result.rows.iter().zip(&self.expected).take(get_limit(plan)).all(is_exact);
        let holds = is_prefix && self.result.rows.len() == self.expected.len().min(get_limit(plan));
        // A LIMIT may keep more rows than expected, a copied value is known only as of its write, and
        // no image names every row below a nested subquery.
        let mut pending = self.history.iter_pending(self.confirmed.progress.watermark, self.writes);
        let copies_rows = pending.any(|mutation| mutation.plan.statements[0].rows.len() > 1);
        let is_nested = plan
            .sources
            .iter()
            .flat_map(|source| &source.link)
            .any(|link| link.parent > 0 && link.kind == LinkKind::Subquery);
        // A written row that was undecided when it was written stays until its verdict.
        let may_retain_write =
            self.previous.is_some_and(|previous| previous.result.is_awaiting_confirmation)
                && match plan.output {
                    Output::Rows { .. } => self.result.rows.iter().any(|row| {
                        self.has_undecided_write(row.get_key())
                            && !self.expected.iter().any(|candidate| candidate.key == row.get_key())
                    }),
                    // The list with the same predicate is judged in its place.
                    Output::Groups { .. } => self.history.list_twin_ids(&plan.name).len() > 1,
                };
        let holds = holds
            || self.result.is_awaiting_confirmation
                && (is_nested
                    || copies_rows
                    || may_retain_write
                    || is_prefix && self.result.rows.len() > get_limit(plan));
        self.check(holds, Rule::Prediction, String::new)
    }

    fn check_restart(&self, other: &QueryResult) -> Result<(), Violation> {
        let mut pairs = self.result.rows.iter().zip(other.rows.iter());
        let is_equal = self.result.rows.len() == other.rows.len()
            && pairs.all(|(item, other)| is_displayed_alike(item, other));
        self.check(is_equal, Rule::Restart, || format!("after a restart {}", format_result(other)))
    }

    fn check_count(&self, list: &QueryResult) -> Result<(), Violation> {
        let count_rows = |group: &[Value]| {
            list.rows.iter().filter(|row| row.get_values()[1..] == *group).count() as i64
        };
        let mut total = 0;
        let has_equal_groups = self.result.rows.iter().all(|row| {
            let count = count_rows(&row.get_values()[1..]);
            total += count;
            // A row whose group is unknown can belong to any other.
            let group = &row.get_values()[1..];
            let may_lack_row = *group != [Value::Unknown] && count_rows(&[Value::Unknown]) > 0;
            row.get_values()[0] == if may_lack_row { Value::Unknown } else { Value::Int(count) }
        });
        self.check(has_equal_groups && total == list.rows.len() as i64, Rule::Count, || {
            format!("the list has {}", format_result(list))
        })
    }
}
