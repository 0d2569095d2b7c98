//! What the writes after a result's watermark may do to each of its rows.

use std::collections::{HashMap, HashSet};

use serde_json::Value;

use super::Shown;
use super::membership::CommittedValues;
use super::visibility::{can_admit, can_remove};
use super::writes::{Assignment, Write};
use crate::queries::{CHECKLIST_NOTES, INCOMPLETE_JOBS, JOB_COUNTS, UNASSIGNED_COUNT};
use crate::record::{Row, get_row_key, get_text};

/// The writes of a device that a result does not reflect, and what the device knows about them.
#[derive(Clone, Copy)]
pub struct Unreflected<'a> {
    pub writes: &'a [Write],
    /// The writes before them.
    pub reflected: &'a [Write],
    /// The last write whose verdict is stored.
    pub decided_id: usize,
    /// The highest watermark of any result so far. It is at most `decided_id`.
    pub confirmed_id: usize,
    /// The rejections that are reported before this log index are stored.
    pub end_index: usize,
}

impl<'a> Unreflected<'a> {
    pub fn is_rolled_back(&self, write: &Write) -> bool {
        write.rejection_index.is_some_and(|index| index < self.end_index)
    }

    pub fn list_pending(self) -> impl Iterator<Item = &'a Write> + Clone {
        self.writes.iter().filter(move |write| !self.is_rolled_back(write))
    }
}

/// One result with its writes, indexed by row.
pub struct Overlay<'a> {
    pub query: &'a str,
    pub shown: &'a Shown,
    unreflected: Unreflected<'a>,
    committed: &'a CommittedValues<'a>,
    /// By the key of a row: the writes to it, or to a task that decides its membership.
    writes_by_key: HashMap<&'a str, Vec<&'a Write>>,
    /// By job: the writes with a verdict that add a row to it. The list is behind them, and may use
    /// what the device has since learned about that job.
    decided_by_job: HashMap<&'a str, Vec<&'a Write>>,
}

impl<'a> Overlay<'a> {
    pub fn new(
        query: &'a str,
        shown: &'a Shown,
        unreflected: Unreflected<'a>,
        committed: &'a CommittedValues<'a>,
    ) -> Self {
        let mut writes_by_key: HashMap<_, Vec<_>> = HashMap::new();
        let mut decided_by_job: HashMap<_, Vec<_>> = HashMap::new();
        for write in unreflected.writes {
            let is_decided =
                write.id <= unreflected.decided_id || unreflected.is_rolled_back(write);
            if let Some(job_id) = write.arguments["job_id"].as_str().filter(|_| is_decided) {
                decided_by_job.entry(job_id).or_default().push(write);
            }
            // A task that was never committed belongs to a job that a pending write created.
            let reads_tasks = [INCOMPLETE_JOBS, CHECKLIST_NOTES].contains(&query);
            let job_id = (reads_tasks && write.mutation == "complete_task")
                .then(|| committed.get(&(write.get_key().to_owned(), "job_id"))?[0].as_str());
            for key in write.effects.iter().map(|e| e.key.as_str()).chain(job_id.flatten()) {
                writes_by_key.entry(key).or_default().push(write);
            }
        }
        Self { query, shown, unreflected, committed, writes_by_key, decided_by_job }
    }

    pub fn has_writes(&self) -> bool {
        !self.unreflected.writes.is_empty()
    }

    /// Whether every stored rejection that concerns `row` is known to precede `commit_index`.
    pub fn are_rejections_before(&self, row: &Row, commit_index: usize) -> bool {
        let mut rejected =
            self.list_writes(row).filter(|write| self.unreflected.is_rolled_back(write));
        rejected.all(|write| write.later_commit_index.is_some_and(|index| index < commit_index))
    }

    pub fn has_write_to(&self, key: &str) -> bool {
        self.writes_by_key.contains_key(key)
    }

    /// A pending row can come from a copy that lacks `job_id`. That value is then the committed one.
    fn get_job_id<'r>(&'r self, row: &'r Row) -> &'r str {
        let find_committed = || {
            let key = get_row_key(row);
            let is_unknown = self.shown.unknown_values.contains(&(key.clone(), "job_id".into()));
            self.committed.get(&(key, "job_id")).filter(|_| is_unknown)?[0].as_str()
        };
        let is_null = row.get("job_id").is_some_and(Value::is_null);
        is_null.then(find_committed).flatten().unwrap_or_else(|| get_text(row, "job_id"))
    }

    /// The writes to `row`, and to its job if the query follows the technician's open jobs.
    fn list_writes(&self, row: &Row) -> impl Iterator<Item = &'a Write> + Clone {
        let job_id = Some(self.get_job_id(row)).filter(|_| self.query.starts_with("my_open_job_"));
        let lists = [
            self.writes_by_key.get(get_row_key(row).as_str()),
            job_id.and_then(|job_id| self.writes_by_key.get(job_id)),
            job_id.and_then(|job_id| self.decided_by_job.get(job_id)),
        ];
        lists.into_iter().flatten().flatten().copied()
    }

    /// Whether writes may add, remove, move or change `row`.
    pub fn is_affected(&self, row: &Row) -> bool {
        self.has_writes() && self.list_writes(row).next().is_some()
    }

    /// Returns `None` unless the query is a count that writes may change.
    pub fn explains_count(&self, members: &[Row]) -> Option<bool> {
        let job_writes = self.unreflected.writes.iter().filter(|write| write.is_job_write());
        let keys: HashSet<_> = job_writes.map(Write::get_key).collect();
        let add_counts =
            |rows: &[Row]| rows.iter().filter_map(|row| row["job_count"].as_f64()).sum::<f64>();
        ([JOB_COUNTS, UNASSIGNED_COUNT].contains(&self.query) && !keys.is_empty()).then(|| {
            (add_counts(members) - add_counts(&self.shown.rows)).abs() <= keys.len() as f64
        })
    }

    /// Judges a row that a write concerns: `row` is what the result shows, and `member` what is
    /// confirmed. `is_later` tells whether the row is a member, or is none, after some later commit.
    pub fn is_allowed(
        &self,
        row: Option<&Row>,
        member: Option<&Row>,
        is_later: &dyn Fn(bool) -> bool,
    ) -> bool {
        let Some(either) = row.or(member) else { return true };
        let (unreflected, key) = (self.unreflected, get_row_key(either));
        let writes = self.list_writes(either);
        let mut pending = writes.clone().filter(|write| !unreflected.is_rolled_back(write));
        let has_rollback = writes.clone().any(|write| unreflected.is_rolled_back(write));
        // Another query may then have confirmed the row at a later commit.
        let has_verdict = has_rollback || writes.clone().any(|w| w.id <= unreflected.decided_id);
        let Some(row) = row else {
            return pending.any(|write| can_remove(write, self.query))
                || (has_rollback
                    && self.shown.is_awaiting_confirmation
                    && !self.shown.is_complete)
                || (has_verdict && is_later(false));
        };
        let was_shown = !self.shown.new_keys.contains(&key);
        let is_restored = !was_shown
            && writes.clone().any(|w| unreflected.is_rolled_back(w) && can_remove(w, self.query));
        let may_be_shown = match member {
            // A rollback must not bring back a row that has left since this version.
            Some(_) => !is_restored || !is_later(false) || is_later(true),
            None => {
                (has_verdict && is_later(true))
                    || (self.shown.pending_keys.contains(&key)
                        && pending.any(|write| was_shown || can_admit(write, self.query)))
            }
        };
        may_be_shown
            && (self.has_values(row, member)
                || (has_verdict && self.has_newer_values(row, member.is_some())))
    }

    /// The pending assignments to one column, in order.
    fn list_assignments(
        &self,
        key: &'a str,
        column: &'a str,
    ) -> impl Iterator<Item = (&'a Write, &'a Assignment)> {
        let writes = self.writes_by_key.get(key).into_iter().flatten();
        writes.filter(|write| !self.unreflected.is_rolled_back(write)).flat_map(move |&write| {
            let effects = write.effects.iter().filter(move |effect| effect.key == key);
            let assignments = effects.flat_map(|effect| &effect.assignments);
            assignments.filter(move |(name, _)| *name == column).map(move |(_, item)| (write, item))
        })
    }

    /// Whether `value` follows from `base` and the assignments of the writes after `first_id`.
    /// `None` if that cannot be told without `base`.
    fn is_value_explained(
        &self,
        (key, column): (&str, &str),
        value: &Value,
        base: Option<&Value>,
        first_id: usize,
    ) -> Option<bool> {
        let (mut expected, mut verdict) = (base.cloned(), None);
        for (_, assignment) in self.list_assignments(key, column).filter(|(w, _)| w.id > first_id) {
            (expected, verdict) = match assignment {
                Assignment::Set(value) => (Some(value.clone()), None),
                Assignment::Add(amount) => {
                    let sum = expected.and_then(|value| value.as_f64()).map(|value| value + amount);
                    (sum.map(|sum| ((sum * 1_000.0).round() / 1_000.0).into()), None)
                }
                Assignment::Coalesce(value) => (
                    expected
                        .map(|expected| if expected.is_null() { value.clone() } else { expected }),
                    None,
                ),
                Assignment::Now => (None, Some(!value.is_null())),
                Assignment::Unspecified => (None, Some(true)),
            };
        }
        verdict.or(expected.map(|expected| expected == *value))
    }

    /// `member` is the row's confirmed version. A non-member may come from any earlier result.
    fn has_values(&self, row: &Row, member: Option<&Row>) -> bool {
        let key = get_row_key(row);
        row.iter().all(|(column, value)| {
            let base = member.and_then(|member| member.get(column));
            self.is_value_explained((&key, column), value, base, 0).unwrap_or_else(|| {
                member.is_some()
                    || value.is_null()
                    || self.is_committed((&key, column), value, 0)
                    || self.is_kept_prediction(&key, column)
                    || self.is_coalesced_from_copy((&key, column), value)
            })
        })
    }

    /// A row that is no member gets no confirmed value for the `now()` of an accepted write.
    fn is_kept_prediction(&self, key: &str, column: &str) -> bool {
        let accepted =
            self.unreflected.reflected.iter().filter(|w| !self.unreflected.is_rolled_back(w));
        let effects = accepted.flat_map(|write| &write.effects).filter(|effect| effect.key == key);
        self.shown.predicted_values.contains(&(key.into(), column.into()))
            && (effects.flat_map(|effect| &effect.assignments))
                .any(|(name, assignment)| *name == column && matches!(assignment, Assignment::Now))
    }

    /// A row that is no member gets no confirmed value for a `coalesce`. On the device's copy, a write
    /// that is not rejected yields its argument, or an unknown value.
    fn is_coalesced_from_copy(&self, (key, column): (&str, &str), value: &Value) -> bool {
        let Unreflected { reflected, writes, .. } = self.unreflected;
        let writes = reflected.iter().chain(writes).filter(|w| !self.unreflected.is_rolled_back(w));
        let effects = writes.flat_map(|write| &write.effects).filter(|effect| effect.key == key);
        let is_unknown = self.shown.unknown_values.contains(&(key.into(), column.into()));
        effects.flat_map(|effect| &effect.assignments).any(|(name, assignment)| {
            *name == column
                && matches!(assignment, Assignment::Coalesce(coalesce) if is_unknown || coalesce == value)
        })
    }

    /// Whether each value was committed at some time, apart from the writes without a verdict.
    /// A row that is no member may have unknown values where no write assigns one.
    fn has_newer_values(&self, row: &Row, is_member: bool) -> bool {
        let key = get_row_key(row);
        row.iter().all(|(column, value)| {
            let is_unknown = || {
                self.shown.unknown_values.contains(&(key.clone(), column.clone()))
                    && self.list_assignments(&key, column).next().is_none()
            };
            (!is_member && (is_unknown() || self.is_coalesced_from_copy((&key, column), value)))
                || [0, self.unreflected.decided_id]
                    .iter()
                    .any(|&first_id| self.is_committed((&key, column), value, first_id))
        })
    }

    fn is_committed(&self, (key, column): (&str, &str), value: &Value, first_id: usize) -> bool {
        self.committed.get(&(key.to_owned(), column)).is_none_or(|values| {
            values.iter().any(|base| {
                self.is_value_explained((key, column), value, Some(base), first_id) != Some(false)
            })
        })
    }
}
