//! Finds a row that enters a result although the device has newer data against it.

use super::comparison::{Comparison, Problem, format_row};
use super::oracle::Oracle;
use crate::application::Conjunct;
use crate::connection::Row;
use crate::device::{Observation, Snapshot};
use crate::error::Result;
use crate::interface::Rule;
use crate::log::JsonObject;
use crate::shard::View;

pub(super) async fn find_ghost(
    oracle: &mut Oracle,
    observation: &Observation,
    comparison: &Comparison<'_>,
) -> Result<Option<Problem>> {
    let view = &observation.result.view;
    for row in comparison.list_entering_rows() {
        if comparison.is_restored_ghost(row.key) {
            let message = format!("a rollback brings back {}, which has left", format_row(row));
            return Ok(Some((Rule::Ghost, message)));
        }
        let peers = observation.overlay.iter().flat_map(|overlay| &overlay.peers);
        let parent = peers.clone().find(|peer| {
            view.parent.as_ref().is_some_and(|parent| parent.id == peer.view.id)
                && peer.get_rows().iter().any(|other| other.key == row.key)
        });
        let match_state = comparison.find_newest_match(row.key);
        let peers = peers.filter(|peer| Some(peer.state) >= match_state);
        for peer in peers.filter(|peer| comparison.is_admitted_but_absent(row.key, peer.state)) {
            // Whether the parent may keep a row that fails its own filter is judged for its result.
            if let Some(parent) = parent
                && excludes_row(oracle, peer, &parent.view, row).await?
            {
                continue;
            }
            if excludes_row(oracle, peer, view, row).await? {
                let message = format!(
                    "{} enters, although {} shows that it does not match",
                    format_row(row),
                    peer.view
                );
                return Ok(Some(comparison.create_problem(row.key, Rule::Ghost, message)));
            }
        }
    }
    Ok(None)
}

/// Whether `peer` proves that `row` is not in `view`: it shows a value that falsifies a conjunct, or
/// it has every row that `view` can have and lacks this one.
async fn excludes_row(
    oracle: &mut Oracle,
    peer: &Snapshot,
    view: &View,
    row: &Row,
) -> Result<bool> {
    let peer_query = &peer.view.query;
    if peer_query.is_count() || peer_query.key_columns.is_none() {
        return Ok(false);
    }
    let Some(peer_row) = peer.get_rows().iter().find(|other| other.key == row.key) else {
        let has_same_arguments = (peer.view.parameters.iter())
            .all(|(name, value)| view.parameters.get(name) == Some(value));
        let is_shared = |conjunct: &Conjunct| {
            conjunct.root_sql.is_some()
                && view
                    .query
                    .conjuncts
                    .iter()
                    .any(|candidate| candidate.root_sql == conjunct.root_sql)
        };
        return Ok(peer.is_complete
            && !peer.is_awaiting_confirmation
            && !peer.is_full()
            && has_same_arguments
            && peer_query.conjuncts.iter().all(is_shared));
    };
    let table = oracle.get_table(view.query.get_root_table());
    let (mut columns, mut values) = (Vec::new(), JsonObject::new());
    for (index, (output, value)) in
        (0..).zip(peer_query.outputs.iter().zip(&peer_row.content.values))
    {
        if let Some((0, column)) = *output
            && peer_row.content.is_known(index)
        {
            columns.push(column);
            values.insert(table.columns[column].name.clone(), value.clone());
        }
    }
    for conjunct in &view.query.conjuncts {
        if let Some(sql) = &conjunct.root_sql
            && conjunct.columns.iter().all(|(_, column)| columns.contains(column))
            && !oracle.is_true(view, sql, values.clone()).await?
        {
            return Ok(true);
        }
    }
    Ok(false)
}
