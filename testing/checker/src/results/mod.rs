//! Checks the rows and the claims of sampled devices against the SQL at each result's position.

mod comparison;
mod composed;
mod evidence;
mod exact;
mod ghosts;
mod incremental;
mod inheritance;
mod oracle;
mod unexplained;

use std::cmp::Reverse;
use std::collections::{BTreeMap, HashMap};
use std::sync::Arc;

use comparison::{Comparison, Problem};
use evidence::{Evidence, collect_keys};
use futures_util::future::try_join_all;
use inheritance::find_inherited_rows;
use oracle::{Oracle, Selection, select_top};
use unexplained::{Unexplained, check_unexplained};

use crate::claims::Claim;
use crate::device::{Observation, Overlay};
use crate::error::{CheckError, Result};
use crate::history::State;
use crate::interface::CheckReport;
use crate::replay::Replay;
use crate::shard::{Shard, View};
use crate::workers::run_workers;

/// A version of a view, and the view's id.
type DigestKey = (State, usize);

enum Task {
    Compare(Observation),
    /// Computes a digest that a claim needs.
    Digest(State, Arc<View>),
}

#[derive(Default)]
struct Output {
    report: CheckReport,
    unexplained: Vec<Unexplained>,
    digests: Vec<(DigestKey, u64)>,
}

/// Every observation has rows. The databases lose their constraints.
pub(crate) async fn check_results(
    shard: &Shard,
    replays: Vec<Replay>,
    observations: Vec<Observation>,
    mut claims: Vec<Claim>,
    report: &mut CheckReport,
) -> Result<()> {
    let mut oracles = try_join_all(replays.into_iter().map(Oracle::new)).await?;
    let list_keys =
        |claim: &Claim| claim.states.map(|state| (claim.view.get_version(state), claim.view.id));
    let keys = claims.iter().flat_map(|claim| list_keys(claim).map(|key| (key, &claim.view)));
    let tasks = observations.into_iter().map(Task::Compare).chain(list_digest_tasks(keys));
    let mut tasks = Vec::from_iter(tasks);
    // The sort is stable, so each device's list of pending writes only grows.
    tasks.sort_by_key(|task| match task {
        Task::Compare(observation) => {
            let Observation { device, ref result, .. } = *observation;
            (Reverse(result.state), device, result.watermark)
        }
        Task::Digest(state, _) => (Reverse(*state), u32::MAX, 0),
    });
    // The verdicts left each database at the end of its part of the history.
    oracles.sort_by_key(|oracle| Reverse(oracle.get_sought_state()));
    let (mut oracles, outputs) = run_workers(shard, oracles, tasks, weigh_task, run_tasks).await?;
    let (mut unexplained, mut digests) = (Vec::new(), HashMap::new());
    for output in outputs {
        report.merge(output.report);
        unexplained.extend(output.unexplained);
        digests.extend(output.digests);
    }
    claims.retain(|claim| {
        let [from, to] = list_keys(claim);
        digests[&from] != digests[&to]
    });
    let keys = claims.iter().flat_map(|claim| {
        let versions = claim.list_later_versions().into_iter();
        versions.map(|version| ((version, claim.view.id), &claim.view))
    });
    let tasks = list_digest_tasks(keys.filter(|(key, _)| !digests.contains_key(key))).collect();
    oracles.sort_by_key(Oracle::get_sought_state);
    let (oracles, outputs) = run_workers(shard, oracles, tasks, weigh_task, run_tasks).await?;
    digests.extend(outputs.into_iter().flat_map(|output| output.digests));
    for claim in claims {
        let [from, _] = list_keys(&claim);
        let has_equal_rows = |version| digests[&from] == digests[&(version, claim.view.id)];
        if !claim.list_later_versions().into_iter().any(has_equal_rows) {
            claim.report_violation(report);
        }
    }
    check_unexplained(shard, oracles, unexplained, report).await
}

/// One task for each distinct key, in the order of the history.
fn list_digest_tasks<'a>(
    keys: impl Iterator<Item = (DigestKey, &'a Arc<View>)>,
) -> impl Iterator<Item = Task> {
    let views = BTreeMap::from_iter(keys).into_iter();
    views.map(|((version, _), view)| Task::Digest(version, view.clone()))
}

/// The estimated time of a task, in microseconds.
fn weigh_task(task: &Task) -> usize {
    let Task::Compare(Observation { result, overlay, .. }) = task else { return 400 };
    (400 + result.get_rows().len() / 2) * if overlay.is_some() { 3 } else { 1 }
}

async fn run_tasks(mut oracle: Oracle, tasks: Vec<Task>) -> Result<(Oracle, Output)> {
    let mut output = Output::default();
    for task in tasks {
        match task {
            Task::Compare(observation) => {
                check_result(&mut oracle, observation, &mut output).await?
            }
            Task::Digest(version, view) => {
                let digest = oracle.select_digest(&view, version).await?;
                output.digests.push(((version, view.id), digest));
            }
        }
    }
    Ok((oracle, output))
}

async fn check_result(
    oracle: &mut Oracle,
    observation: Observation,
    output: &mut Output,
) -> Result<()> {
    let (result, is_logged) = (observation.result.clone(), observation.is_logged);
    match &observation.overlay {
        None => {
            let selection = select_top(&result.view);
            let members = oracle.select_rows(&result.view, selection, result.state, &[]).await?;
            add_problem(&mut output.report, &observation, exact::compare(&result, &members).err());
        }
        Some(overlay) if result.view.query.is_composed => {
            match composed::compare_result(oracle, &observation, overlay).await {
                Ok(problem) => add_problem(&mut output.report, &observation, problem),
                Err(error) => return recover_from_data_error(oracle, error).await,
            }
        }
        // Without its key, a changed row cannot be told from another row.
        Some(_) if result.view.query.key_columns.is_none() => return Ok(()),
        Some(overlay) => match find_unexplained(oracle, &observation, overlay).await {
            Ok(None) => {}
            Ok(Some(evidence)) => output.unexplained.push(Unexplained { observation, evidence }),
            Err(error) => return recover_from_data_error(oracle, error).await,
        },
    }
    output.report.results_checked += u64::from(is_logged);
    Ok(())
}

fn add_problem(report: &mut CheckReport, observation: &Observation, problem: Option<Problem>) {
    if let Some((rule, problem)) = problem {
        let message = format!("{}: {problem}", observation.describe());
        report.add_violation(rule, observation.device, observation.time_us, message);
    }
}

/// A write whose effect raises a data error, such as an overflow, has no expected result.
async fn recover_from_data_error(oracle: &mut Oracle, error: CheckError) -> Result<()> {
    match error.get_sql_state() {
        Some(state) if state.starts_with("22") => oracle.roll_back().await,
        _ => Err(error),
    }
}

/// The first comparison, which needs only the result's own position and the top of the view.
/// Returns the evidence of the whole view if it does not suffice.
async fn find_unexplained(
    oracle: &mut Oracle,
    observation: &Observation,
    overlay: &Overlay,
) -> Result<Option<Evidence>> {
    let view = &observation.result.view;
    let is_plain = view.query.sources.len() == 1 && !view.query.is_count();
    let selection = if is_plain { select_top(view) } else { Selection::AllMembers };
    let mut evidence = Evidence::collect(oracle, observation, selection).await?;
    let comparison = Comparison::new(observation, &evidence);
    let may_have_ghost =
        !overlay.newer_positions.is_empty() && comparison.list_entering_rows().next().is_some();
    // A later result may need the position at which such a row was last a member.
    let has_departed_row = view.query.sources.len() > 1
        && !view.query.is_count()
        && !collect_keys(observation.result.get_rows())
            .is_subset(&collect_keys(&evidence.expected));
    if !may_have_ghost && !has_departed_row && comparison.check().is_ok() {
        return Ok(None);
    }
    if selection != Selection::AllMembers {
        evidence = Evidence::collect(oracle, observation, Selection::AllMembers).await?;
    }
    evidence.add_verdicts(oracle, observation, overlay).await?;
    evidence.inherited_rows =
        find_inherited_rows(oracle, (observation, overlay), &evidence).await?;
    Ok(Some(evidence))
}
