//! One base row before and after a range of the log.

use muster_plan::{Action, Value};

use crate::mutation::Write;
use crate::tables::{Image, Presence, is_unknown};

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
    before: Value,
    /// `before` comes from a mutation's image and not from the confirmed copy.
    is_borrowed: bool,
    is_restored: bool,
    written: Option<Value>,
}

const UNKNOWN_CELL: Cell =
    Cell { before: Value::Unknown, is_borrowed: false, is_restored: false, written: None };

#[derive(Clone, Debug, Default, PartialEq)]
pub(crate) struct RowState {
    cells: Vec<Cell>,
    pub presence_before: Presence,
    pub presence_after: Presence,
    pub is_written: bool,
    /// A write inserted or deleted the row, so later images say nothing about the state before.
    is_replaced: bool,
    /// The sources at which the query's membership holds the row, whose filters it so satisfied.
    pub confirmed_sources: Vec<usize>,
}

impl RowState {
    pub fn new(confirmed: Image) -> Self {
        let presence = confirmed.presence;
        let cells = confirmed
            .into_values()
            .into_iter()
            .map(|before| Cell { before, ..UNKNOWN_CELL })
            .collect();
        Self { cells, presence_before: presence, presence_after: presence, ..Self::default() }
    }

    fn get_cell_mut(&mut self, column: usize) -> &mut Cell {
        if column >= self.cells.len() {
            self.cells.resize(column + 1, UNKNOWN_CELL);
        }
        &mut self.cells[column]
    }

    /// Fills what is not known yet from the image of a mutation that has not been applied.
    pub fn borrow_unknown_values(&mut self, image: &Image) {
        if self.is_replaced {
            return;
        }
        if self.presence_before == Presence::Unknown {
            (self.presence_before, self.presence_after) = (image.presence, image.presence);
        }
        if self.presence_before == image.presence {
            for (column, value) in image.iter_known() {
                let cell = self.get_cell_mut(column);
                if cell.written.is_none() && is_unknown(&cell.before) {
                    (cell.before, cell.is_borrowed) = (value.clone(), true);
                    cell.is_restored = image.restored_columns.contains(&column);
                }
            }
        }
    }

    pub fn apply_write(&mut self, write: &Write) {
        self.is_written = true;
        // Even a row without an image must be found by the rows that link to its key.
        for (column, value) in write.iter_key_columns() {
            let cell = self.get_cell_mut(column);
            if is_unknown(&cell.before) {
                cell.before = value.clone();
            }
        }
        self.is_replaced |= write.action != Action::Update;
        match write.action {
            Action::Insert => {
                self.presence_after = Presence::Present;
                if self.presence_before == Presence::Unknown {
                    self.presence_before = Presence::Absent;
                }
            }
            Action::Delete => self.presence_after = Presence::Absent,
            Action::Update => {}
        }
        if self.presence_after != Presence::Absent {
            for (column, value) in
                write.evaluate_assignments(|column| self.get_value(column, Phase::After))
            {
                self.get_cell_mut(column).written = Some(value);
            }
        }
    }

    pub fn get_value(&self, column: usize, phase: Phase) -> &Value {
        let Some(cell) = self.cells.get(column) else { return &Value::Unknown };
        match (phase, &cell.written) {
            (Phase::Before, _) => &cell.before,
            (_, Some(value)) => value,
            (Phase::AfterWithoutRollbacks, None) if cell.is_restored => &Value::Unknown,
            (Phase::AfterWithoutImages, None) if cell.is_borrowed => &Value::Unknown,
            _ => &cell.before,
        }
    }

    pub fn get_values(&self, columns: &[usize], phase: Phase) -> Vec<Value> {
        columns.iter().map(|&column| self.get_value(column, phase).clone()).collect()
    }

    /// Whether the column's value may differ from the confirmed one.
    pub fn is_changed(&self, column: usize) -> bool {
        self.cells.get(column).is_some_and(|cell| {
            cell.written
                .as_ref()
                .is_some_and(|value| cell.is_borrowed || is_unknown(value) || *value != cell.before)
        })
    }

    /// The state after the writes, without restored values, which a new image would make trusted.
    pub fn into_image(self) -> Image {
        if self.presence_after == Presence::Absent {
            return Image::new(Presence::Absent);
        }
        Image::from_values(
            self.presence_after,
            self.cells
                .into_iter()
                .map(|cell| {
                    cell.written.unwrap_or(if cell.is_restored {
                        Value::Unknown
                    } else {
                        cell.before
                    })
                })
                .collect(),
        )
    }
}
