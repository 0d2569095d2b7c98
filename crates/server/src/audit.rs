//! Compares views with fresh runs of their SQL, and rebuilds those that differ.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use foldhash::HashSet;
use muster_plan::{
    JsonObject, RankedValue, RowScope, SortKey, Type, Value, copy_ranks, decode_row,
    encode_sort_key,
};
use muster_postgres::{Client, run_query_plan};
use muster_protocol::Digest;
use muster_stream::{SetId, SetQuery};
use muster_views::{ViewMembership, ViewName};
use serde::{Deserialize, Serialize};
use tokio::time::{sleep, timeout};

use crate::ServerError;
use crate::node::Node;
use crate::partitions::Partition;

/// A commit can be in the snapshot or in the view first, so one mismatch proves nothing.
const ATTEMPT_COUNT: usize = 3;
/// The background audit leaves larger views to `muster verify`.
const SAMPLED_ENTRY_COUNT_MAX: usize = 100_000;
const VIEW_TIMEOUT: Duration = Duration::from_secs(1800);
const BARRIER_POLL_INTERVAL: Duration = Duration::from_millis(10);
const LISTED_DIFFERENCE_COUNT_MAX: usize = 100;
const SETTINGS: &str = "SET statement_timeout = '10min'; SET default_transaction_read_only = on;
    SET standard_conforming_strings = on; SET jit = off; SET row_security = off;
    SET max_parallel_workers_per_gather = 0";

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct VerificationReport {
    pub equal_count: usize,
    /// Views that were not ready, or that changed during every comparison.
    pub skipped_count: usize,
    pub different_count: usize,
    /// The first of the views that differed. Each has been rebuilt.
    pub differences: Vec<ViewDifference>,
    /// The last error of each query of which a view could not be compared.
    #[serde(default)]
    pub errors: BTreeMap<String, String>,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ViewDifference {
    pub query: String,
    pub parameters: JsonObject,
}

#[derive(Clone, Copy, PartialEq)]
enum Outcome {
    Equal,
    Skipped,
    Different,
}

pub(crate) fn format_parameters(view: &ViewName) -> JsonObject {
    let parameters = view.plan.parameters.iter().zip(view.parameters.iter());
    parameters
        .map(|(parameter, value)| (parameter.get_sql_name(), value.to_json(&parameter.value_type)))
        .collect()
}

/// Checks every view in memory, or those of the queries in `query_names`.
pub(crate) async fn verify_views(
    node: &Node,
    query_names: &[String],
) -> Result<VerificationReport, ServerError> {
    let query_names: HashSet<&str> = query_names.iter().map(String::as_str).collect();
    let client = connect_auditor(node).await?;
    let mut report = VerificationReport::default();
    let mut views = Vec::new();
    for partition in node.partitions.iter() {
        let own = partition.call_engine(|engine| engine.list_views(0, usize::MAX)).await?;
        views.extend(own.into_iter().map(|view| (partition, view)));
    }
    for (partition, view) in views {
        if !query_names.is_empty() && !query_names.contains(&*view.plan.name) {
            continue;
        }
        match audit_view(node, partition, &client, &view, usize::MAX).await {
            Err(error) if client.is_closed() => return Err(error),
            Err(error) => drop(report.errors.insert(view.plan.name.to_string(), error.to_string())),
            Ok(Outcome::Equal) => report.equal_count += 1,
            Ok(Outcome::Skipped) => report.skipped_count += 1,
            Ok(Outcome::Different) => {
                report.different_count += 1;
                let (query, parameters) = (view.plan.name.to_string(), format_parameters(&view));
                report.differences.push(ViewDifference { query, parameters });
                report.differences.truncate(LISTED_DIFFERENCE_COUNT_MAX);
            }
        }
    }
    Ok(report)
}

pub(crate) async fn audit_periodically(node: Arc<Node>) {
    let interval = Duration::from_millis(node.config.limits.audit_interval_ms);
    if interval.is_zero() {
        return;
    }
    loop {
        sleep(interval).await;
        let choice = node.partitions.choose_view().filter(|_| node.find_problem().is_none());
        let Some((partition, offset)) = choice else { continue };
        let audit = async {
            for view in partition.call_engine(move |engine| engine.list_views(offset, 1)).await? {
                let client = connect_auditor(&node).await?;
                audit_view(&node, partition, &client, &view, SAMPLED_ENTRY_COUNT_MAX).await?;
            }
            Ok::<_, ServerError>(())
        };
        // The error's text can quote a row.
        if audit.await.is_err() {
            node.metrics.audits.get_or_create(&[("outcome", "failed")]).inc();
        }
    }
}

async fn connect_auditor(node: &Node) -> Result<Client, ServerError> {
    let client = node.database.connect().await?;
    client.batch_execute(SETTINGS).await?;
    Ok(client)
}

async fn audit_view(
    node: &Node,
    partition: &Partition,
    client: &Client,
    view: &ViewName,
    entry_count_max: usize,
) -> Result<Outcome, ServerError> {
    // Its rows are PostgreSQL's own result.
    if view.plan.reexecution.is_some() {
        return Ok(Outcome::Skipped);
    }
    let comparison =
        timeout(VIEW_TIMEOUT, compare_view(node, partition, client, view, entry_count_max));
    let outcome = comparison.await.or(Err(ServerError::DatabaseTimeout(VIEW_TIMEOUT)))??;
    let label = match outcome {
        Outcome::Equal => "equal",
        Outcome::Skipped => "skipped",
        Outcome::Different => {
            tracing::error!(query = &*view.plan.name, "a view differs from its SQL; rebuilding it");
            if view.is_set {
                node.sets.rebuild_set(get_set_id(view));
            }
            let view = view.clone();
            partition.call_engine(move |engine| engine.rebuild_view(&view)).await?;
            "different"
        }
    };
    node.metrics.audits.get_or_create(&[("outcome", label)]).inc();
    Ok(outcome)
}

fn get_set_id(view: &ViewName) -> SetId {
    SetQuery::new(view.plan.clone(), view.parameters.clone()).id
}

/// A view differs if it stays the same across several mismatches, with a barrier after each.
async fn compare_view(
    node: &Node,
    partition: &Partition,
    client: &Client,
    view: &ViewName,
    entry_count_max: usize,
) -> Result<Outcome, ServerError> {
    let mut digests = Vec::new();
    loop {
        let name = view.clone();
        let membership = partition.call_engine(move |engine| engine.get_membership(&name)).await?;
        let is_small = |membership: &ViewMembership| {
            membership.iter_entries().map_or(usize::MAX, |all| all.len()) <= entry_count_max
        };
        let Some(mut membership) = membership.filter(is_small) else { return Ok(Outcome::Skipped) };
        if membership.iter_entries().is_none() {
            let Some(digest) = node.sets.get_digest(get_set_id(view)).await else {
                return Ok(Outcome::Skipped);
            };
            membership.digest = digest;
        }
        digests.push(membership.digest);
        if digests.len() > ATTEMPT_COUNT {
            let is_constant = digests.iter().all(|digest| *digest == digests[0]);
            return Ok(if is_constant { Outcome::Different } else { Outcome::Skipped });
        }
        if is_equal(client, view, &membership).await?
            && has_right_ranks(client, view, &membership).await?
        {
            return Ok(Outcome::Equal);
        }
        let barrier = partition.call_engine(|engine| engine.request_barrier()).await?;
        while !partition.call_engine(move |engine| engine.is_barrier_released(barrier)).await? {
            sleep(BARRIER_POLL_INTERVAL).await;
        }
    }
}

/// Compares the fields of the entries, and the order of those that are in memory. A large set that
/// is only on disk has an exact order, which a device derives from the fields.
async fn is_equal(
    client: &Client,
    view: &ViewName,
    membership: &ViewMembership,
) -> Result<bool, ServerError> {
    let ViewName { plan, parameters, .. } = view;
    let Some(mut entries) = membership.iter_entries() else {
        let mut expected = Digest::new(true);
        run_query_plan(client, plan, parameters, None, |fields| expected.add_entry(fields)).await?;
        return Ok(membership.digest == expected);
    };
    // One more row shows whether the membership really holds every matching row.
    let row_limit = match membership.is_exhaustive() {
        true => entries.len() + 1,
        false => plan.get_window_size().unwrap_or_default(),
    };
    let mut is_equal = true;
    // An entry's fields precede its witness lists and its ranks.
    let compare_row =
        |fields: &[u8]| is_equal &= entries.next().is_some_and(|entry| entry.starts_with(fields));
    run_query_plan(client, plan, parameters, Some(row_limit), compare_row).await?;
    Ok(is_equal && entries.next().is_none())
}

/// Whether the entries' ranks give PostgreSQL's order, also to groups and derived queries.
async fn has_right_ranks(
    client: &Client,
    view: &ViewName,
    membership: &ViewMembership,
) -> Result<bool, ServerError> {
    for RankedValue { expr, collation } in view.plan.list_ranked_values() {
        let key = SortKey {
            index: 0,
            value_type: Type::Text(None),
            collation,
            is_descending: false,
            nulls_first: false,
        };
        let get_text = |entry: &[u8]| {
            let entry = decode_row(entry).ok()?;
            let Value::Text(text) =
                expr.evaluate(&RowScope { row: &entry, parameters: &[] }).ok()?
            else {
                return None;
            };
            let (mut row, mut sort_key) = (vec![Value::Text(text.clone())], Vec::new());
            copy_ranks(&entry, &mut row);
            encode_sort_key(std::slice::from_ref(&key), &row, &mut sort_key).ok()?;
            Some((sort_key, text))
        };
        let mut texts: Vec<_> =
            membership.iter_entries().into_iter().flatten().filter_map(get_text).collect();
        texts.sort_unstable();
        let is_tie: Vec<bool> = texts.windows(2).map(|pair| pair[0].0 == pair[1].0).collect();
        let texts: Vec<&str> = texts.iter().map(|(_, text)| &**text).collect();
        let sql = format!(
            "SELECT FROM unnest($1::text[], $2::text[], $3::boolean[]) AS pair (a, b, is_tie)
             WHERE NOT CASE WHEN is_tie THEN a = b COLLATE {name} ELSE a < b COLLATE {name} END LIMIT 1",
            name = key.collation.to_sql()
        );
        let following = texts.get(1..).unwrap_or_default();
        if client.query_opt(&sql, &[&texts, &following, &is_tie]).await?.is_some() {
            return Ok(false);
        }
    }
    Ok(true)
}
