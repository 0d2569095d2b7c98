//! The second comparison, which also reads the other positions from which a device has rows.

use std::collections::{HashMap, HashSet};
use std::sync::Arc;

use super::comparison::Comparison;
use super::evidence::{Evidence, Origin, Variant, collect_keys, list_origins};
use super::ghosts::find_ghost;
use super::oracle::Oracle;
use super::{add_problem, recover_from_data_error};
use crate::device::{Observation, Overlay, Position};
use crate::error::Result;
use crate::interface::CheckReport;
use crate::shard::Shard;
use crate::workers::run_workers;

/// The estimated time to select one variant.
const REQUEST_US: usize = 3_000;

/// By key: the last position at which a shown row was a member, or at which the device had its values.
type Departures = HashMap<u64, Position>;

/// A position of the result at an index.
type Request = (Position, usize, Origin);

/// A result that its own position does not explain, or in which a row may be a ghost.
pub(super) struct Unexplained {
    pub observation: Observation,
    pub evidence: Evidence,
}

impl Unexplained {
    fn get_overlay(&self) -> &Overlay {
        self.observation.overlay.as_ref().expect("a result without writes is compared exactly")
    }

    /// The shown rows that are no members.
    fn list_departed_keys(&self) -> HashSet<u64> {
        let result = &self.observation.result;
        let keys = collect_keys(result.get_rows());
        if result.view.query.is_count() {
            keys
        } else {
            &keys - &collect_keys(&self.evidence.expected)
        }
    }

    /// `departures` are those of the previous result.
    fn list_departures(&self, keys: HashSet<u64>, departures: &Departures) -> Departures {
        let Some(previous) = &self.observation.previous else { return Departures::new() };
        let get_position = |key| departures.get(&key).copied().unwrap_or(previous.get_position());
        keys.into_iter().map(|key| (key, get_position(key))).collect()
    }
}

pub(super) async fn check_unexplained(
    shard: &Shard,
    oracles: Vec<Oracle>,
    mut results: Vec<Unexplained>,
    report: &mut CheckReport,
) -> Result<()> {
    let get_view = |unexplained: &Unexplained| {
        (unexplained.observation.device, unexplained.observation.result.view.id)
    };
    results.sort_by_key(|result| (get_view(result), result.observation.ordinal));
    let (mut requests, mut departures, mut successor) = (Vec::new(), Departures::new(), None);
    let mut last_copies = Departures::new();
    for (index, item) in results.iter().enumerate() {
        let ordinal = item.observation.ordinal;
        if successor.replace((get_view(item), ordinal + 1)) != Some((get_view(item), ordinal)) {
            departures.clear();
            last_copies.clear();
        }
        departures = item.list_departures(item.list_departed_keys(), &departures);
        departures.extend(&item.evidence.inherited_rows);
        let unconfirmed_keys = item.evidence.list_unconfirmed_keys(&item.observation);
        last_copies = item.list_departures(unconfirmed_keys, &last_copies);
        let mut origins =
            list_origins(&item.observation, item.get_overlay(), departures.values().copied());
        for &position in last_copies.values() {
            origins.entry(position).or_default().has_last_copy = true;
        }
        requests.extend(origins.into_iter().map(|(position, origin)| (position, index, origin)));
    }
    requests.sort_by_key(|&(position, index, _)| {
        let observation = &results[index].observation;
        (position.state, observation.device, position.watermark, observation.time_us)
    });
    let results = Arc::new(results);
    let select = |oracle, requests| select_variants(oracle, results.clone(), requests);
    let (mut oracles, variants) =
        run_workers(shard, oracles, requests, |_| REQUEST_US, select).await?;
    let mut results = Arc::into_inner(results).expect("the workers have ended");
    for (index, variant) in variants.into_iter().flatten() {
        results[index].evidence.variants.push(variant);
    }
    for Unexplained { observation, evidence } in &results {
        let comparison = Comparison::new(observation, evidence);
        let problem = match comparison.check() {
            Ok(()) => find_ghost(&mut oracles[0], observation, &comparison).await?,
            Err(problem) => Some(problem),
        };
        add_problem(report, observation, problem);
    }
    Ok(())
}

async fn select_variants(
    mut oracle: Oracle,
    results: Arc<Vec<Unexplained>>,
    requests: Vec<Request>,
) -> Result<(Oracle, Vec<(usize, Variant)>)> {
    let mut variants = Vec::new();
    for (position, index, origin) in requests {
        let result = &results[index];
        let context = (&result.observation, result.get_overlay());
        match result.evidence.select_variant(&mut oracle, context, position, origin).await {
            Ok(variant) => variants.push((index, variant)),
            Err(error) => recover_from_data_error(&mut oracle, error).await?,
        }
    }
    Ok((oracle, variants))
}
