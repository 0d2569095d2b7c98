//! Warns of a claim on a column that is indexed like a polymorphic reference. It is no refusal, because the system
//! catalogs do not tell `(subject_type, subject_id)` from `(status, owner_id)`.

use super::declarations::{ACCESS_FILE, POLYMORPHIC, format_declared_columns};
use super::references::{References, TableColumn};
use crate::annotations::format_identifier;
use crate::diagnostic::Problem;
use crate::schema::Schema;

/// Takes the columns that the definition at `line` has added to `references`.
pub(crate) fn take_type_warnings(
    schema: &Schema,
    references: &mut References,
    line: usize,
) -> Vec<Problem> {
    let create_warning = |(reference, type_column): (TableColumn, TableColumn)| {
        let column = format_declared_columns(schema, &[reference]);
        let type_name = format_identifier(&type_column.get_schema().name);
        let message = format!(
            "an index finds {column} only after {type_name}, as it would a polymorphic reference; if it is one, \
             the claim also matches the rows of other types"
        );
        let fix = format!(
            "add `{POLYMORPHIC}: {column} by {type_name}` to {ACCESS_FILE}; or, if it always refers to one table, \
             its foreign key or `{POLYMORPHIC}: {column} by nothing`"
        );
        Problem::new(line, message, fix)
    };
    std::mem::take(&mut references.untyped_columns).into_iter().map(create_warning).collect()
}
