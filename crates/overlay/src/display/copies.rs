//! The newest values that the device has of one base row, with the pending writes applied.

use muster_plan::Value;

use crate::members::Members;
use crate::query_rows::QueryRows;
use crate::row_state::{Phase, RowState};
use crate::tables::{ANY_ORDINAL, Datum, Image, Presence, RowId};

/// The values of every copy that no newer one contradicts.
#[derive(Clone, Default)]
pub(super) struct NewestValues {
    pub image: Image,
    /// Another writer has changed a compared column after this ordinal, so no copy up to it is used.
    pub outdated_ordinal: Option<u64>,
}

/// The data of `state` after its writes. A constant gets `constant_ordinal`.
fn list_data(state: &RowState, constant_ordinal: u64) -> Vec<(usize, Datum)> {
    let data = state.iter_known(Phase::After).filter(|_| state.presence_after != Presence::Absent);
    let stamp_datum = |(column, datum): (usize, &Datum)| {
        let ordinal = if datum.ordinal == ANY_ORDINAL { constant_ordinal } else { datum.ordinal };
        (column, Datum { ordinal, ..datum.clone() })
    };
    data.map(stamp_datum).collect()
}

/// The data of `row` from the mutations' images and from the memberships that the query may use. A
/// row that its own membership holds stays at that position.
pub(super) fn collect_data(rows: &QueryRows, row: &RowId) -> Vec<(usize, Datum)> {
    let (estimate, ordinal) = (rows.get_state(row), rows.members.progress.ordinal);
    let is_usable = |members: &&Members| match estimate.confirmed_sources.is_empty() {
        // A replayed result would take the effect of a later write for another writer's change.
        _ if rows.log.visible_id.is_some_and(|id| id < members.progress.watermark) => false,
        true => members.progress.ordinal >= ordinal || members.is_partial,
        false => members.progress == rows.members.progress,
    };
    let mut data = Vec::new();
    for position in rows.memberships.chunk_by(|left, right| left.progress == right.progress) {
        let images =
            position.iter().copied().filter(is_usable).filter_map(|item| item.get_image(row).0);
        let image = Image::merge_all(images);
        if image.is_some() {
            let range = rows.log.get_range(position[0].progress.watermark);
            let state =
                rows.query.convert_state(row.table, rows.log.replay_row(row, image, &range));
            data.extend(list_data(&state, position[0].progress.ordinal));
        }
    }
    data.extend(list_data(&estimate, ANY_ORDINAL));
    data
}

/// The data of a copy that was shown with the mutations up to `shown_id`.
pub(super) fn replay_shown(
    rows: &QueryRows,
    row: &RowId,
    image: Image,
    (ordinal, shown_id): (u64, u64),
) -> Vec<(usize, Datum)> {
    let state = rows.log.replay_row(row, Some(image), &rows.log.get_range(shown_id));
    list_data(&rows.query.convert_state(row.table, state), ordinal)
}

impl NewestValues {
    /// Of `data` with equal ordinals, the first wins. Only `compared_columns` can contradict.
    pub fn new(mut data: Vec<(usize, Datum)>, compared_columns: &[usize]) -> Self {
        data.sort_by_key(|(_, datum)| std::cmp::Reverse(datum.ordinal));
        let mut values = Self::default();
        for (column, datum) in data {
            let newest = values.image.get_datum(column);
            if newest.value == Value::Unknown {
                values.image.set_datum(column, datum);
            } else if newest.ordinal != ANY_ORDINAL
                && newest.contradicts_older(&datum)
                && compared_columns.contains(&column)
            {
                values.forget_through(datum.ordinal);
                break;
            }
        }
        values
    }

    /// Drops the values up to `ordinal`, which precede a change of the row.
    pub fn forget_through(&mut self, ordinal: u64) {
        let mut image = Image::default();
        for (column, datum) in self.image.iter_known().filter(|(_, item)| item.ordinal > ordinal) {
            image.set_datum(column, datum.clone());
        }
        (self.image, self.outdated_ordinal) = (image, self.outdated_ordinal.max(Some(ordinal)));
    }

    /// The ordinal of the newest confirmed value among `columns`.
    pub fn get_ordinal(&self, columns: &[usize]) -> u64 {
        let ordinals = columns.iter().map(|&column| self.image.get_datum(column).ordinal);
        ordinals.filter(|&ordinal| ordinal != ANY_ORDINAL).max().unwrap_or(0)
    }
}
