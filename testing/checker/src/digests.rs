//! Checks that need only digests and the database after the run: final equality (P4), and the
//! results and the claims of row-local views, such as large sets.

use std::collections::HashMap;
use std::collections::hash_map::Entry;
use std::sync::Arc;

use crate::claims::Claim;
use crate::connection::Connection;
use crate::database::{format_tuples, quote_identifier};
use crate::device::{Observation, Snapshot};
use crate::error::Result;
use crate::history::State;
use crate::interface::{CheckReport, Rule};
use crate::log::ResultDigest;
use crate::replay::{add_rows_parameter, format_unnest};
use crate::shard::{Shard, View};

/// The results of one view on every device.
pub(crate) struct ViewResults {
    pub view: Arc<View>,
    pub final_results: Vec<Observation>,
    /// Results without pending writes. The view is row-local if there are any.
    pub earlier_results: Vec<Observation>,
    /// The view is row-local if there are any.
    pub claims: Vec<Claim>,
}

pub(crate) async fn check_digests(
    shard: &Shard,
    connection: &mut Connection,
    ViewResults { view, final_results, mut earlier_results, claims }: ViewResults,
    report: &mut CheckReport,
) -> Result<()> {
    let mut expected = connection.select_digest(&view.query.sql, &view.parameters).await?;
    let mut state = view.get_version(shard.get_final_state());
    for observation in final_results {
        if let Some(problem) = compare_digests(&observation.result, expected) {
            let message = format!("final result of {}: {problem}", observation.describe());
            report.add_violation(
                Rule::Convergence,
                observation.device,
                observation.time_us,
                message,
            );
        }
    }
    let mut verdicts = HashMap::new();
    'claims: for claim in claims {
        let [from, to] = claim.states.map(|state| view.get_version(state));
        for to in [to].into_iter().chain(claim.list_later_versions()) {
            if let Entry::Vacant(entry) = verdicts.entry((from, to)) {
                let mut difference = ResultDigest::default();
                rewind_digest(shard, connection, &view, from..to, &mut difference).await?;
                entry.insert(difference == ResultDigest::default());
            }
            if verdicts[&(from, to)] {
                continue 'claims;
            }
        }
        claim.report_violation(report);
    }
    earlier_results.sort_by_key(|observation| std::cmp::Reverse(observation.result.state));
    for observation in earlier_results {
        let version = view.get_version(observation.result.state);
        rewind_digest(shard, connection, &view, version..state, &mut expected).await?;
        state = version;
        report.results_checked += u64::from(observation.is_logged);
        if let Some(problem) = compare_digests(&observation.result, expected) {
            let message = format!("{}: {problem}", observation.describe());
            report.add_violation(
                Rule::Membership,
                observation.device,
                observation.time_us,
                message,
            );
        }
    }
    Ok(())
}

/// An `ordered` hash of 0 is not compared.
fn compare_digests(result: &Snapshot, expected: ResultDigest) -> Option<String> {
    let shown = result.digest?;
    if (shown.row_count, shown.unordered) != (expected.row_count, expected.unordered) {
        let (shown_count, expected_count) = (shown.row_count, expected.row_count);
        return Some(format!("its {shown_count} rows differ from the SQL's {expected_count}"));
    }
    let has_order = result.view.query.is_ordered && shown.ordered != 0 && expected.ordered != 0;
    (has_order && shown.ordered != expected.ordered)
        .then(|| "its rows are not in the order of the SQL".into())
}

/// Undoes the transactions of `states` in the digest of a row-local view. The query's own SQL runs
/// on their old rows and on their new rows, which a WITH clause substitutes for its table.
async fn rewind_digest(
    shard: &Shard,
    connection: &mut Connection,
    view: &View,
    states: std::ops::Range<State>,
    digest: &mut ResultDigest,
) -> Result<()> {
    let table = view.query.get_root_table();
    let states = view.list_changes(0, states.start, states.end);
    let difference = shard.history.merge_table_changes(table, states);
    if difference.is_empty() {
        return Ok(());
    }
    let table = &shard.history.tables[table];
    let (name, rows) = (quote_identifier(&table.name), format_unnest(table));
    let sql =
        format!("WITH {name} AS (SELECT * FROM {rows}) SELECT * FROM ({}) AS q", view.query.sql);
    for (side, sign) in [(0, 1), (1, -1i64)] {
        let tuples = Vec::from_iter(difference.iter().filter_map(|versions| versions[side]));
        let parameters =
            add_rows_parameter(view.parameters.clone(), format_tuples(&tuples, |_| true));
        let part = connection.select_digest(&sql, &parameters).await?;
        let add = |sum: u64, term: u64| sum.wrapping_add(term.wrapping_mul(sign as u64));
        digest.row_count = add(digest.row_count, part.row_count);
        digest.unordered = add(digest.unordered, part.unordered);
    }
    digest.ordered = 0;
    Ok(())
}
