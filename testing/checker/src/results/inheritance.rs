//! Finds the rows that a derived result may take from its parent, which has retained them for a pending write.

use std::collections::HashMap;

use super::evidence::{Evidence, collect_keys};
use super::oracle::{Oracle, Selection};
use crate::device::{Observation, Overlay, Position, Write};
use crate::error::Result;

/// By key, the parent's last position that had the row. A write to the row has been pending at each later one.
/// Such a row is judged as if the derived query had been open since, so it must have matched that query there.
pub(super) async fn find_inherited_rows(
    oracle: &mut Oracle,
    (observation, overlay): (&Observation, &Overlay),
    evidence: &Evidence,
) -> Result<HashMap<u64, Position>> {
    let (result, mut positions) = (&observation.result, HashMap::new());
    let is_retaining = result.is_awaiting_confirmation && !result.view.query.is_count();
    let Some(parent) = result.view.parent.as_ref().filter(|_| is_retaining) else {
        return Ok(positions);
    };
    let mut keys = &observation.list_new_pending_keys() - &collect_keys(&evidence.expected);
    for steps in overlay.parent_steps.windows(2).rev() {
        let (earlier, later) = (steps[0].position, steps[1]);
        let is_pending = |write: &Write| write.local_id > later.position.watermark;
        let mut writes = overlay.list_writes_after(earlier.watermark);
        writes.retain(|write| {
            write.local_id <= later.last_id && (is_pending(write) || !write.is_rejected())
        });
        if keys.is_empty() || writes.is_empty() {
            break;
        }
        let rows =
            oracle.select_rows(parent, Selection::AllMembers, earlier.state, &writes).await?;
        keys = &keys & &oracle.list_written_keys(parent, is_pending).await?;
        positions.extend(rows.iter().filter_map(|row| Some((keys.take(&row.key)?, earlier))));
    }
    Ok(positions)
}
