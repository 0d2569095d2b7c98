//! One base row before and after a range of the log.

use muster_plan::{Action, Value};

use crate::MutationId;
use crate::mutation::{LoggedMutation, Write};
use crate::tables::{ANY_ORDINAL, Datum, Image, Presence, RowId, UNKNOWN_DATUM, is_unknown};

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Phase {
    Before,
    After,
    /// `After`, with `Unknown` for the values that only a possibly stale image supplied.
    AfterWithoutImages,
    /// `After`, with `Unknown` for the values that a rollback restored in an image.
    AfterWithoutRollbacks,
}

#[derive(Clone, Debug, PartialEq)]
struct Cell {
    before: Datum,
    /// `before` comes from a mutation's image and not from the confirmed copy.
    is_borrowed: bool,
    is_restored: bool,
    /// The ordinal of the image for which a restored `before` was forgotten, or 0.
    forgotten_ordinal: u64,
    written: Option<Datum>,
    /// `written` rests on the default that a column had at the deployment.
    has_default: bool,
    /// The last mutation that assigned the column.
    write_id: MutationId,
    /// A correction has replaced a different value, which was from this ordinal.
    corrected_ordinal: Option<u64>,
}

impl Cell {
    fn new(before: Datum) -> Self {
        Self {
            before,
            is_borrowed: false,
            is_restored: false,
            forgotten_ordinal: 0,
            written: None,
            has_default: false,
            write_id: 0,
            corrected_ordinal: None,
        }
    }
}

#[derive(Clone, Debug, Default, PartialEq)]
pub(crate) struct RowState {
    cells: Vec<Cell>,
    pub presence_before: Presence,
    pub presence_after: Presence,
    pub is_written: bool,
    /// The first write inserts the row.
    pub is_new: bool,
    /// The last mutation that inserted or deleted the row, or 0. Later images say nothing about the
    /// state before.
    pub replacement_id: MutationId,
    /// A write to the row is rejected, and the query's membership does not reflect the verdict.
    pub is_disputed: bool,
    /// The sources at which the query's membership holds the row, whose filters it so satisfied.
    pub confirmed_sources: Vec<usize>,
}

impl RowState {
    pub fn new(confirmed: Image) -> Self {
        let presence = confirmed.presence;
        let cells = confirmed.into_data().into_iter().map(Cell::new).collect();
        Self { cells, presence_before: presence, presence_after: presence, ..Self::default() }
    }

    fn get_cell_mut(&mut self, column: usize) -> &mut Cell {
        if column >= self.cells.len() {
            self.cells.resize(column + 1, Cell::new(UNKNOWN_DATUM.clone()));
        }
        &mut self.cells[column]
    }

    pub fn apply_mutation(&mut self, row: &RowId, mutation: &LoggedMutation) {
        // An absence has no position, and another writer may have inserted the updated row since.
        let is_updated = || {
            mutation
                .writes
                .iter_row(row)
                .next()
                .is_some_and(|candidate| candidate.action == Action::Update)
        };
        let is_usable = |image: &&Image| image.presence != Presence::Absent || !is_updated();
        if let Some(image) = mutation.images.get(row).filter(is_usable) {
            self.borrow_unknown_values(image);
        }
        for write in mutation.writes.iter_row(row) {
            self.apply_write(write, mutation.id);
        }
    }

    /// Fills what is not known yet, or only from an older image, from the image of a mutation that has not been applied.
    fn borrow_unknown_values(&mut self, image: &Image) {
        if self.replacement_id > 0 {
            return;
        }
        if self.presence_before == Presence::Unknown {
            (self.presence_before, self.presence_after) = (image.presence, image.presence);
            // The ordinal of the key is that of the presence, so the image replaces a write's key.
            for (column, _) in image.iter_known() {
                self.get_cell_mut(column).before = UNKNOWN_DATUM.clone();
            }
        }
        if self.presence_before == image.presence {
            let outdated_ordinal = self.forget_contradicted_values(image);
            self.forget_replaced_rollback(image);
            let is_usable = |(_, datum): &(_, &Datum)| Some(datum.ordinal) > outdated_ordinal;
            for (column, datum) in image.iter_known().filter(is_usable) {
                let cell = self.get_cell_mut(column);
                let is_newer = cell.is_borrowed && datum.ordinal > cell.before.ordinal;
                if cell.written.is_none() && (is_unknown(&cell.before.value) || is_newer) {
                    (cell.before, cell.is_borrowed) = (datum.clone(), true);
                    cell.is_restored = image.restored_columns.contains(&column);
                }
            }
        }
    }

    /// If `image` adds a value that is newer than those that a rollback has restored, they no longer
    /// explain why a membership lacks the row. After a restore, it can even have the rejected write's effect.
    fn forget_replaced_rollback(&mut self, image: &Image) {
        let is_replaced = |(column, datum): (usize, &Datum)| {
            self.cells.get(column).is_none_or(|cell| {
                cell.written.is_none()
                    && (is_unknown(&cell.before.value)
                        || cell.is_restored && datum.ordinal > cell.before.ordinal)
            })
        };
        let data = image
            .iter_known()
            .filter(|known| !image.restored_columns.contains(&known.0) && is_replaced(*known));
        let ordinal = data
            .map(|(_, datum)| datum.ordinal)
            .filter(|&candidate| candidate != ANY_ORDINAL)
            .max();
        for cell in self.cells.iter_mut().filter(|cell| cell.is_restored && cell.written.is_some())
        {
            if let Some(ordinal) = ordinal.filter(|&ordinal| cell.before.ordinal < ordinal) {
                (cell.before, cell.forgotten_ordinal) = (UNKNOWN_DATUM.clone(), ordinal);
            }
        }
    }

    /// If `image` and this state differ in a value, another writer has changed the row, and values
    /// from before and after that must not be combined. Returns the last ordinal before the change.
    fn forget_contradicted_values(&mut self, image: &Image) -> Option<u64> {
        let ordinals = image.iter_known().filter_map(|(column, datum)| {
            let before = &self.cells.get(column).filter(|cell| cell.written.is_none())?.before;
            (datum.contradicts_older(before) || before.contradicts_older(datum))
                .then(|| before.ordinal.min(datum.ordinal))
        });
        let ordinal = ordinals.max()?;
        for cell in self.cells.iter_mut().filter(|cell| cell.written.is_none()) {
            if cell.is_borrowed && cell.before.ordinal <= ordinal {
                *cell = Cell::new(UNKNOWN_DATUM.clone());
            }
        }
        Some(ordinal)
    }

    /// Even a row without an image must be found by the rows that link to its key.
    pub fn set_key_value(&mut self, column: usize, value: &Value) {
        let cell = self.get_cell_mut(column);
        if is_unknown(&cell.before.value) {
            cell.before = Datum::new(value.clone(), ANY_ORDINAL);
        }
    }

    fn apply_write(&mut self, write: &Write, id: MutationId) {
        for (column, value) in write.iter_key_columns() {
            self.set_key_value(column, value);
        }
        let effect =
            write.select_effect(self.presence_after, |column| self.get_datum(column, Phase::After));
        let Some(write) = effect else { return };
        match write.action {
            Action::Insert => {
                (self.presence_after, self.replacement_id) = (Presence::Present, id);
                if self.presence_before == Presence::Unknown {
                    self.presence_before = Presence::Absent;
                }
                self.is_new |= !self.is_written && self.presence_before == Presence::Absent;
            }
            Action::Delete => (self.presence_after, self.replacement_id) = (Presence::Absent, id),
            Action::Update | Action::Call => {}
        }
        self.is_written = true;
        if self.presence_after != Presence::Absent {
            let data = write.evaluate_assignments(|column| self.get_datum(column, Phase::After));
            let has_default =
                |index| write.rests_on_default(index, |write| self.has_default(write));
            let defaults = Vec::from_iter((0..data.len()).map(has_default));
            for ((column, datum), has_default) in data.into_iter().zip(defaults) {
                let cell = self.get_cell_mut(column);
                (cell.written, cell.write_id, cell.has_default) = (Some(datum), id, has_default);
            }
        }
    }

    /// Replaces the state after the writes with what `newer` knows about it. `ordinal` is that of the
    /// membership on which the writes were replayed.
    pub fn apply_correction(&mut self, newer: &Image, ordinal: u64) {
        // Another writer has inserted the row again, so it has none of the deleted one's values.
        if self.presence_after == Presence::Absent && newer.presence == Presence::Present {
            self.cells.iter_mut().for_each(|cell| cell.written = Some(UNKNOWN_DATUM.clone()));
        }
        self.presence_after = newer.presence;
        for (column, datum) in newer.iter_known() {
            let mut old = self.get_datum(column, Phase::After).clone();
            old.ordinal = if old.ordinal == ANY_ORDINAL { ordinal } else { old.ordinal };
            let cell = self.get_cell_mut(column);
            cell.corrected_ordinal =
                cell.corrected_ordinal.max(datum.contradicts_older(&old).then_some(old.ordinal));
            (cell.written, cell.has_default) = (Some(datum.clone()), false);
        }
    }

    /// The last ordinal at which one of `columns` had another value than a correction has.
    pub fn find_corrected_ordinal(&self, columns: &[usize]) -> Option<u64> {
        columns.iter().filter_map(|&column| self.cells.get(column)?.corrected_ordinal).max()
    }

    pub fn get_datum(&self, column: usize, phase: Phase) -> &Datum {
        let Some(cell) = self.cells.get(column) else { return &UNKNOWN_DATUM };
        match (phase, &cell.written) {
            (Phase::Before, _) => &cell.before,
            (_, Some(datum)) => datum,
            (Phase::AfterWithoutRollbacks, None) if cell.is_restored => &UNKNOWN_DATUM,
            (Phase::AfterWithoutImages, None) if cell.is_borrowed => &UNKNOWN_DATUM,
            _ => &cell.before,
        }
    }

    /// The values of `column` before and after the writes.
    pub fn iter_values_mut(&mut self, column: usize) -> impl Iterator<Item = &mut Value> {
        let cell = self.cells.get_mut(column).into_iter();
        let data = cell.flat_map(|cell| cell.written.iter_mut().chain([&mut cell.before]));
        data.map(|datum| &mut datum.value)
    }

    pub fn iter_known(&self, phase: Phase) -> impl Iterator<Item = (usize, &Datum)> {
        let data = (0..self.cells.len()).map(move |column| (column, self.get_datum(column, phase)));
        data.filter(|(_, datum)| !is_unknown(&datum.value))
    }

    /// Returns `Unknown` for a predicted value.
    pub fn get_value(&self, column: usize, phase: Phase) -> &Value {
        let datum = self.get_datum(column, phase);
        if datum.is_predicted { &Value::Unknown } else { &datum.value }
    }

    pub fn get_values(&self, columns: &[usize], phase: Phase) -> Vec<Value> {
        columns.iter().map(|&column| self.get_value(column, phase).clone()).collect()
    }

    /// Returns the last mutation that assigned `column`, or 0.
    pub fn get_write_id(&self, column: usize) -> MutationId {
        self.cells.get(column).map_or(0, |cell| cell.write_id)
    }

    /// The ordinal of the value that `column` had before the writes, also if that value is forgotten.
    pub fn get_base_ordinal(&self, column: usize) -> u64 {
        self.cells.get(column).map_or(0, |cell| cell.before.ordinal.max(cell.forgotten_ordinal))
    }

    pub fn has_default(&self, column: usize) -> bool {
        self.cells.get(column).is_some_and(|cell| cell.has_default)
    }

    pub fn is_deleted(&self) -> bool {
        self.replacement_id > 0 && self.presence_after == Presence::Absent
    }

    pub fn is_borrowed(&self, column: usize) -> bool {
        self.cells.get(column).is_some_and(|cell| cell.is_borrowed)
    }

    /// Whether the column's value may differ from the confirmed one.
    pub fn is_changed(&self, column: usize) -> bool {
        self.cells.get(column).is_some_and(|cell| {
            cell.written.as_ref().is_some_and(|datum| {
                cell.is_borrowed
                    || datum.is_predicted
                    || is_unknown(&datum.value)
                    || datum.value != cell.before.value
            })
        })
    }

    /// The state after the writes, without restored values, which a new image would make trusted.
    /// `ordinal` is that of the copy that the writes were replayed on, or 0.
    pub fn into_image(self, ordinal: u64) -> Image {
        if self.presence_after == Presence::Absent {
            return Image::new(Presence::Absent);
        }
        let create_datum = |cell: Cell| {
            let before = if cell.is_restored { UNKNOWN_DATUM.clone() } else { cell.before };
            let datum = cell.written.unwrap_or(before);
            if datum.ordinal == ANY_ORDINAL { Datum { ordinal, ..datum } } else { datum }
        };
        Image::from_data(self.presence_after, self.cells.into_iter().map(create_datum).collect())
    }
}
