//! Fresh runs of queries at any position of any epoch.

use std::collections::HashMap;
use std::rc::Rc;

use muster_plan::{DefinitionId, QueryPlan, Value};
use muster_protocol::{Digest, Position};
use muster_reference::ResultRow;

use crate::database::Commit;
use crate::world::World;
use crate::{Promise, Violation};

#[derive(Default)]
pub(crate) struct Oracle {
    /// By the serial of the last commit that changed a table of the query, and the claim.
    runs: HashMap<(DefinitionId, u64, i64), Rc<FreshRun>>,
    /// The claim of the connection on which each device was sent each position.
    pub user_ids: HashMap<(usize, Position), i64>,
}

pub(crate) struct FreshRun {
    pub digest: Digest,
    pub is_exhaustive: bool,
    /// What the query's SQL returns.
    pub result: Vec<ResultRow>,
    /// The rows of the entries in the window. Meaningless for a count.
    pub members: Vec<ResultRow>,
}

impl World {
    pub(super) fn get_log_until(&self, position: Position) -> Result<&[Rc<Commit>], Violation> {
        self.primary.get_log_until(position).ok_or_else(|| {
            Violation::new(Promise::P2, format!("the database never had {position:?}"))
        })
    }

    pub(super) fn run_query(
        &mut self,
        plan: &QueryPlan,
        user_id: i64,
        position: Position,
    ) -> Result<Rc<FreshRun>, Violation> {
        let log = self.get_log_until(position)?;
        let is_relevant = |commit: &&Rc<Commit>| {
            commit.work.changes.iter().any(|change| {
                plan.sources.iter().any(|source| source.table.name.name == change.table)
            })
        };
        let commit = log.iter().rfind(is_relevant).unwrap_or(&log[0]).clone();
        let create_run = || {
            let run =
                commit.tables.run_query(plan, &vec![Value::Int(user_id); plan.parameters.len()]);
            let (entries, is_exhaustive) = run.get_membership(plan.get_window_size());
            let mut digest = Digest::new(is_exhaustive);
            entries.iter().for_each(|entry| digest.add_entry(entry));
            let mut members = run.get_unlimited_result();
            members.truncate(entries.len());
            Rc::new(FreshRun { digest, is_exhaustive, result: run.get_result(), members })
        };
        Ok(self
            .oracle
            .runs
            .entry((plan.id, commit.serial, user_id))
            .or_insert_with(create_run)
            .clone())
    }
}
