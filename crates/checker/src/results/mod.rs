//! Checks the rows of sampled devices against the SQL at each result's position (P2 and P3).

mod comparison;
mod oracle;

use std::collections::{BTreeSet, HashSet};
use std::sync::Arc;

use comparison::{Comparison, Evidence, compare_exactly};
use oracle::{Oracle, Selection};

use crate::connection::Rows;
use crate::device::{Observation, Write};
use crate::error::{CheckError, Result};
use crate::history::State;
use crate::interface::{CheckReport, Promise};
use crate::log::ResultDigest;
use crate::replay::Replay;

/// How far beyond its limit the first comparison reads a view.
const EXTRA_MEMBER_COUNT: usize = 16;

/// A position at which a device took the before-images of some pending writes.
struct Origin {
    /// An index into the results that the first comparison did not explain.
    index: usize,
    state: State,
    /// The writes that `state` does not reflect.
    writes: Vec<Arc<Write>>,
    /// How many of them precede the first pending write that was made at `state`.
    earlier_count: usize,
}

/// Every observation has rows. The database loses its constraints.
pub(crate) async fn check_results(
    replay: Replay,
    mut observations: Vec<Observation>,
) -> Result<CheckReport> {
    let mut oracle = Oracle::new(replay).await?;
    let mut report = CheckReport::default();
    // The sort is stable, so each device's list of pending writes only grows.
    observations.sort_by_key(|o| (o.result.state, o.device, o.result.watermark));
    let mut unexplained = Vec::new();
    for observation in &observations {
        let Observation { result, device, time_us, .. } = observation;
        let Some(shown) = &result.rows else { continue };
        if observation.pending.is_empty() {
            let expected =
                oracle.select_rows(&result.view, Selection::Result, result.state, &[]).await?;
            if let Some(problem) = compare_exactly(result, shown, &expected) {
                let message = format!("{}: {problem}", observation.describe());
                report.add_violation(Promise::P2, *device, *time_us, message);
            }
        } else if result.view.query.key_columns.is_none() {
            // Without its key, a changed row cannot be told from another row.
            continue;
        } else {
            match is_explained(&mut oracle, observation, shown).await {
                Ok(true) => {}
                Ok(false) => unexplained.push((observation, shown)),
                Err(error) => {
                    recover_from_data_error(&mut oracle, error).await?;
                    continue;
                }
            }
        }
        report.results_checked += u64::from(observation.is_logged);
    }
    check_unexplained(&mut oracle, &unexplained, &mut report).await?;
    Ok(report)
}

/// A write whose effect raises a data error, such as an overflow, has no expected result.
async fn recover_from_data_error(oracle: &mut Oracle, error: CheckError) -> Result<()> {
    match error.get_sql_state() {
        Some(state) if state.starts_with("22") => oracle.roll_back().await,
        _ => Err(error),
    }
}

async fn collect_evidence(
    oracle: &mut Oracle,
    observation: &Observation,
    selection: Selection,
) -> Result<Evidence> {
    let (view, state) = (&observation.result.view, observation.result.state);
    let confirmed = oracle.select_rows(view, selection, state, &[]).await?;
    let expected = oracle.select_rows(view, selection, state, &observation.pending).await?;
    Ok(Evidence {
        confirmed,
        expected,
        written_rows: oracle.written_rows.clone(),
        admitted: Vec::new(),
    })
}

/// The first comparison, which needs only the result's own position and the top of the view.
async fn is_explained(
    oracle: &mut Oracle,
    observation: &Observation,
    shown: &Rows,
) -> Result<bool> {
    let (view, state) = (&observation.result.view, observation.result.state);
    if view.query.is_count() {
        let expected =
            oracle.select_rows(view, Selection::Result, state, &observation.pending).await?;
        let get_digest =
            |rows: &Rows| ResultDigest::from_row_hashes(rows.iter().map(|row| row.hash));
        return Ok(get_digest(shown) == get_digest(&expected));
    }
    let limit = view.get_limit().filter(|_| view.query.sources.len() == 1);
    let selection =
        limit.map_or(Selection::AllMembers, |n| Selection::FirstMembers(n + EXTRA_MEMBER_COUNT));
    let evidence = collect_evidence(oracle, observation, selection).await?;
    Ok(Comparison::check(observation, shown, &evidence).is_ok())
}

fn list_origins(index: usize, observation: &Observation) -> Vec<Origin> {
    let query = &observation.result.view.query;
    let mut origins = Vec::new();
    let mut seen = BTreeSet::new();
    for (write_index, write) in observation.pending.iter().enumerate() {
        let Some(context) = write.context.get().filter(|_| write.affects_query(query)) else {
            continue;
        };
        let list_earlier_writes = |watermark| {
            let get_previous = |write: &Arc<Write>| write.context.get()?.previous.clone();
            let earlier = std::iter::successors(context.previous.clone(), get_previous);
            Vec::from_iter(earlier.take_while(|write| write.local_id > watermark))
        };
        // A write also takes the images of the pending writes that name the same row.
        let watermark_min = context.results.iter().map(|result| result.watermark).min();
        let mut related_writes = watermark_min.map_or(Vec::new(), list_earlier_writes);
        related_writes.retain(|earlier| earlier.shares_argument(write));
        let contexts = related_writes.iter().filter_map(|earlier| earlier.context.get());
        let results = std::iter::once(context).chain(contexts).flat_map(|context| &context.results);
        let positions = results.map(|result| (result.state, result.watermark));
        for (state, watermark) in positions.filter(|&position| seen.insert(position)) {
            let mut writes = list_earlier_writes(watermark);
            writes.reverse();
            let earlier_count = writes.len();
            writes.extend_from_slice(&observation.pending[write_index..]);
            origins.push(Origin { index, state, writes, earlier_count });
        }
    }
    origins
}

/// The second comparison, which reads whole views and the positions of the before-images.
async fn check_unexplained(
    oracle: &mut Oracle,
    unexplained: &[(&Observation, &Rows)],
    report: &mut CheckReport,
) -> Result<()> {
    let mut origins = Vec::new();
    for (index, (observation, _)) in unexplained.iter().enumerate() {
        origins.extend(list_origins(index, observation));
    }
    origins.sort_by_key(|origin| origin.state);
    let mut admitted = vec![Vec::new(); unexplained.len()];
    for Origin { index, state, writes, earlier_count } in origins {
        let view = &unexplained[index].0.result.view;
        let select_admitted = async {
            let before = oracle
                .select_rows(view, Selection::AllMembers, state, &writes[..earlier_count])
                .await?;
            let after = oracle.select_rows(view, Selection::AllMembers, state, &writes).await?;
            let limit = view.get_limit().filter(|_| !view.query.is_count()).unwrap_or(usize::MAX);
            let visible_keys: HashSet<u64> = before.iter().take(limit).map(|row| row.key).collect();
            let hashes: HashSet<u64> = before.iter().map(|row| row.hash).collect();
            let rows = after
                .iter()
                .filter(|row| !visible_keys.contains(&row.key) && !hashes.contains(&row.hash));
            Ok(Vec::from_iter(rows.cloned()))
        };
        match select_admitted.await {
            Ok(rows) => admitted[index].extend(rows),
            Err(error) => recover_from_data_error(oracle, error).await?,
        }
    }
    for (&(observation, shown), admitted) in unexplained.iter().zip(admitted) {
        let evidence = collect_evidence(oracle, observation, Selection::AllMembers).await?;
        if let Err((promise, problem)) =
            Comparison::check(observation, shown, &Evidence { admitted, ..evidence })
        {
            let message = format!("{}: {problem}", observation.describe());
            report.add_violation(promise, observation.device, observation.time_us, message);
        }
    }
    Ok(())
}
