//! No row enters a result while the device's newest confirmed data shows that it does not match.

use std::rc::Rc;

use muster_plan::{
    Action, ColumnRef, Expr, Output, QueryPlan, RowScope, Truth, Value, evaluate_conjuncts,
};
use serde_json::Value as Json;

use super::observed::Shown;
use super::pending::{Target, list_targets};
use crate::application::bind_query;
use crate::database::Commit;
use crate::world::{Step, World};
use crate::{Promise, Violation};

/// The conjuncts of the root, with names in place of the indexes, so that plans compare.
fn list_conjuncts(plan: &QueryPlan) -> Vec<Json> {
    fn name_columns(json: &mut Json, plan: &QueryPlan) {
        if let Some(index) = json.pointer("/Column/column").and_then(Json::as_u64) {
            *json = (*plan.sources[0].table.columns[index as usize].name).into();
        } else if let Some(index) = json.get("Parameter").and_then(Json::as_u64) {
            *json = format!(":{}", plan.parameters[index as usize].name).into();
        } else if let Json::Array(items) = json {
            items.iter_mut().for_each(|item| name_columns(item, plan));
        } else if let Json::Object(members) = json {
            members.values_mut().for_each(|member| name_columns(member, plan));
        }
    }
    let mut conjuncts =
        Vec::from_iter(plan.sources[0].filter.iter().map(|expr| serde_json::json!(expr)));
    conjuncts.iter_mut().for_each(|json| name_columns(json, plan));
    conjuncts
}

/// Whether `target` changes anything on which it depends that `plan` has the root row `key`. After a
/// rejection, newer confirmed data may stand in for the row.
fn can_admit(target: &Target, plan: &QueryPlan, key: &[u8]) -> bool {
    let is_assigned = |source: usize, column: usize| {
        target.is_in_source(plan, source)
            && target.find_assignment(&plan.sources[source].table.columns[column].name).is_some()
    };
    let reads_assigned = |expr: &Expr| matches!(expr, Expr::Column(column) if is_assigned(column.source, column.column));
    let changes_condition = plan.sources.iter().enumerate().any(|(index, source)| {
        source.filter.iter().chain(&source.residual).any(|expr| expr.contains(reads_assigned))
            || source.link.iter().any(|link| {
                link.columns.iter().any(|&(parent, item)| {
                    is_assigned(link.parent, parent) || is_assigned(index, item)
                })
            })
    });
    target.can_reach(plan, key)
        && (changes_condition
            || target.statement.action != Action::Update
            || target.write.reported_at.is_some())
}

/// Evaluates `conjuncts` of the root of `shown` on the `values` of a row of `plan`, which has the same root table.
fn test_conjuncts(
    shown: &Shown,
    conjuncts: &[Expr],
    (plan, values): (&QueryPlan, &[Value]),
    is_unknown: &dyn Fn(&str) -> bool,
) -> Truth {
    let get_value = |name: &str| {
        let index = plan.fields.iter().position(|field| {
            matches!(field.expr, Expr::Column(ColumnRef { source: 0, column })
                if &*plan.sources[0].table.columns[column].name == name)
        });
        values.get(index.filter(|_| !is_unknown(name))?).cloned()
    };
    let columns = shown.plan.sources[0].table.columns.iter();
    let row: Vec<Value> =
        columns.map(|column| get_value(&column.name).unwrap_or(Value::Unknown)).collect();
    let parameters = bind_query(shown.plan, shown.user_id);
    evaluate_conjuncts(conjuncts, &RowScope { row: &row, parameters: &parameters })
        .unwrap_or(Truth::Unknown)
}

impl World {
    pub(super) fn check_entering_rows(
        &self,
        device: usize,
        previous: Option<&Shown>,
        shown: &Shown,
    ) -> Step {
        let (Some(position), Output::Rows { .. }) = (shown.position, &shown.plan.output) else {
            return Ok(());
        };
        let log = self.get_log_until(position)?;
        let run = self.run_query(shown.plan, shown.user_id, &log[log.len() - 1]);
        // A row that follows the LIMIT, or that was hidden, may have been admitted earlier.
        let may_have = |previous: &Shown, key: &[u8]| {
            previous.has_row(key)
                || previous.result.status == muster_device::QueryStatus::Hidden
                || previous
                    .plan
                    .limit
                    .is_some_and(|limit| previous.result.rows.len() >= limit as usize)
        };
        let observed = &self.devices[device].observed;
        for row in shown.result.rows.iter() {
            let key = row.get_key();
            if run.entry_keys.contains(key)
                || previous.is_some_and(|previous| may_have(previous, key))
            {
                continue;
            }
            let targets = list_targets(self.get_unreflected_writes(device, shown), shown.plan);
            if row.has_pending_writes() && self.is_inherited(device, shown, &targets, key) {
                continue;
            }
            if !targets.iter().any(|target| can_admit(target, shown.plan, key)) {
                let detail = format!(
                    "device {device} shows {shown}; no write can admit {:?}",
                    row.get_values()
                );
                return Err(Violation::new(Promise::NoGhost, detail));
            }
            let newest = observed.shown.values().filter(|other| {
                other.position == observed.highest_position
                    && other.user_id == shown.user_id
                    && !other.may_be_wiped
            });
            for other in newest {
                if self.is_refuted(device, shown, other, key)? {
                    let detail = format!(
                        "device {device} shows {shown}; {:?} has entered, against {other}",
                        row.get_values()
                    );
                    return Err(Violation::new(Promise::NoGhost, detail));
                }
            }
        }
        Ok(())
    }

    /// Whether `shown` is derived from a result that retains the row `key`, and the row owes its match to no change
    /// of another writer since it left: the filter holds for the retained values, and its conjuncts that read no
    /// assigned column have held in a state in which the parent had the row.
    fn is_inherited(&self, device: usize, shown: &Shown, targets: &[Target], key: &[u8]) -> bool {
        let catalog = self.application.get_catalog();
        let parent_id = catalog.find_query(&shown.plan.name).and_then(|plan| plan.parent);
        let parent = (parent_id.and_then(|id| self.application.find_plan(id)))
            .and_then(|plan| self.devices[device].observed.shown.get(&plan.name))
            .filter(|parent| parent.is_live);
        let Some(parent) = parent else { return false };
        let targets = Vec::from_iter(targets.iter().filter(|target| {
            target.write.reported_at.is_none() && target.is_root_row(shown.plan, key)
        }));
        let is_assigned =
            |name: &str| targets.iter().any(|target| target.find_assignment(name).is_some());
        let (inherited, filter) = (list_conjuncts(parent.plan), &shown.plan.sources[0].filter);
        let conjuncts = filter.iter().zip(list_conjuncts(shown.plan));
        let own_filter = Vec::from_iter(
            conjuncts.filter(|(_, json)| !inherited.contains(json)).map(|(expr, _)| expr.clone()),
        );
        let test_row = |values: &[Value], is_unknown: &dyn Fn(&str) -> bool| {
            test_conjuncts(shown, &own_filter, (parent.plan, values), is_unknown)
        };
        let has_matched = |commit: &Rc<Commit>| {
            let runs = [
                self.run_query(parent.plan, parent.user_id, commit),
                self.predict_result(device, parent, commit),
            ];
            let mut rows = runs.iter().flat_map(|run| &run.unlimited_result);
            rows.any(|row| row.key == key && test_row(&row.values, &is_assigned) != Truth::NotTrue)
        };
        let mut retained_rows = parent.result.rows.iter().filter(|row| row.get_key() == key);
        shown.result.is_awaiting_confirmation
            && !targets.is_empty()
            && retained_rows.any(|row| test_row(row.get_values(), &|_| false) == Truth::True)
            && (self.primary.list_states_between(&self.list_known_positions(device, parent)))
                .iter()
                .any(has_matched)
    }

    /// Whether the membership of `other` proves that the root row `key` does not match `shown`, even
    /// after the writes that `other` does not reflect.
    fn is_refuted(
        &self,
        device: usize,
        shown: &Shown,
        other: &Shown,
        key: &[u8],
    ) -> Result<bool, Violation> {
        let (root, other_root) = (&shown.plan.sources[0], &other.plan.sources[0]);
        let (Some(position), Output::Rows { .. }) = (other.position, &other.plan.output) else {
            return Ok(false);
        };
        let writes = &self.devices[device].observed.writes;
        let mut targets =
            list_targets(&writes[(other.watermark as usize).min(writes.len())..], shown.plan);
        targets.retain(|target| {
            target.write.reported_at.is_none() && target.is_root_row(shown.plan, key)
        });
        if root.table.name != other_root.table.name
            || targets.iter().any(|target| target.statement.action == Action::Insert)
        {
            return Ok(false);
        }
        let is_assigned =
            |name: &str| targets.iter().any(|target| target.find_assignment(name).is_some());
        let log = self.get_log_until(position)?;
        let run = self.run_query(other.plan, other.user_id, &log[log.len() - 1]);
        let Some(member) = run.members.iter().find(|member| member.key == key) else {
            let reads_assigned = |expr: &Expr| matches!(expr, Expr::Column(column) if is_assigned(&other_root.table.columns[column.column].name));
            let conjuncts = list_conjuncts(shown.plan);
            return Ok(run.is_exhaustive
                && other.plan.sources.len() == 1
                && !other_root.filter.iter().any(|conjunct| conjunct.contains(reads_assigned))
                && list_conjuncts(other.plan).iter().all(|conjunct| conjuncts.contains(conjunct)));
        };
        let row = (other.plan, &member.values[..]);
        Ok(test_conjuncts(shown, &root.filter, row, &is_assigned) == Truth::NotTrue)
    }
}
