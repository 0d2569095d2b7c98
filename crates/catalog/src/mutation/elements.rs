//! Decides how many rows a statement over the elements of an argument must affect.

use muster_plan::{ElementSource, RowCount};

use super::{BoundStatement, bind_statement};
use crate::annotations::DeclaredRows;
use crate::binder::{Binder, Mode};
use crate::diagnostic::{Problem, Result};
use crate::syntax::Statement;

impl BoundStatement<'_> {
    /// Whether each element gives at most one row. This is the device form of `statement`.
    pub fn has_row_per_element(&self, statement: &Statement) -> bool {
        let chooses_rows = matches!(statement, Statement::Insert { source, .. }
            if source.may_group() || source.is_distinct || source.limit.is_some());
        let has_one_row = match statement {
            Statement::Insert { .. } => {
                self.list_unique_relations().len() == self.block.relations.len()
            }
            _ => self.choose_row_count().is_none(),
        };
        !chooses_rows && !self.binder.has_unknown_rows && has_one_row
    }

    /// The row count and the source of `statement`, which begins at `line`. `None` if it reads no elements.
    pub fn plan_elements(
        &self,
        statement: &Statement,
        declared: Option<DeclaredRows>,
        line: usize,
    ) -> Result<Option<(Option<RowCount>, ElementSource)>> {
        let Some(source) = self.binder.element_source.clone() else { return Ok(None) };
        if let Some(DeclaredRows::Count(row_count)) = declared {
            return Ok(Some((row_count, source)));
        }
        let mut binder = Binder::new(
            self.binder.get_schema(),
            Mode::Mutation,
            None,
            self.binder.parameter_types.clone(),
        );
        (binder.subject_parameter, binder.is_device_form) = (self.binder.subject_parameter, true);
        if !bind_statement(binder, statement)?.has_row_per_element(statement) {
            return Err(Problem::new(
                line,
                "it is unclear how many rows the statement must affect, because an element can give several",
                "equate a unique key of each table with the element's columns or with parameters, or put \
                 \"-- rows: at least one\" or \"-- rows: any\" before the statement",
            ));
        }
        Ok(Some((Some(RowCount::Any), ElementSource { is_counted: true, ..source })))
    }
}
