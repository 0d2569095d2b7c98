//! Compares a composed query's result that has pending writes with PostgreSQL's.

use std::sync::Arc;

use super::comparison::Problem;
use super::oracle::{Oracle, Selection};
use crate::connection::Row;
use crate::device::{Observation, Overlay, Snapshot};
use crate::error::Result;
use crate::result_step::{PendingWrites, ResultStep};

pub(super) async fn compare_result(
    oracle: &mut Oracle,
    observation: &Observation,
    overlay: &Overlay,
) -> Result<Option<Problem>> {
    let previous = match &observation.previous {
        Some(previous) => Some(create_step(oracle, previous, overlay).await?),
        None => None,
    };
    let step = create_step(oracle, &observation.result, overlay).await?;
    Ok(step.check_result(previous.as_ref()).err())
}

async fn create_step(
    oracle: &mut Oracle,
    result: &Snapshot,
    overlay: &Overlay,
) -> Result<ResultStep> {
    let Snapshot { view, state, .. } = result;
    let mut writes = overlay.list_writes_after(result.watermark);
    writes.retain(|write| {
        write.local_id <= result.last_id
            && !(write.local_id <= result.decided_id && write.is_rejected())
    });
    let confirmed = oracle.select_rows(view, Selection::Result, *state, &[]).await?;
    let expected = oracle.select_rows(view, Selection::Result, *state, &writes).await?;
    let mut positions =
        writes.iter().flat_map(|write| write.context.get()).flat_map(|item| &item.image_positions);
    let is_contested = result.decided_id > result.watermark
        || positions.any(|position| view.get_version(position.state) != view.get_version(*state));
    let list_contents = |rows: &[Arc<Row>]| rows.iter().map(|row| row.content.clone()).collect();
    Ok(ResultStep {
        shown: list_contents(result.get_rows()),
        is_complete: result.is_complete,
        is_awaiting_confirmation: result.is_awaiting_confirmation,
        confirmed: list_contents(&confirmed),
        expected: list_contents(&expected),
        writes: if is_contested { PendingWrites::Contested } else { PendingWrites::Uncontested },
        has_more_rows: result.has_more_rows == Some(true),
        has_unresolved_write: writes
            .iter()
            .flat_map(|write| &write.mutation.statements)
            .any(|item| item.is_bulk),
        is_ordered: view.query.is_ordered,
        id_column: view.query.id_column,
    })
}
