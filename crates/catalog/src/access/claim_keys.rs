//! Refuses a claim that an application compares with the keys of two unrelated tables, as in
//! `school_id = :auth_school_id` and `category_id = :auth_school_id`. One of the two is a mistake.

use super::declarations::{ACCESS_FILE, LINK, format_declared_columns};
use super::links::{are_unrelated, list_root_keys};
use super::references::{References, TableColumn};
use crate::diagnostic::{Problem, Result};
use crate::schema::Schema;

/// The columns that the definitions so far compare with a claim, each with that claim's name.
#[derive(Default)]
pub(crate) struct ClaimKeys<'a>(Vec<(String, TableColumn<'a>)>);

impl<'a> ClaimKeys<'a> {
    /// Takes the comparisons that the definition at `line` has added to `references`.
    pub fn add_definition(
        &mut self,
        schema: &'a Schema,
        references: &mut References<'a>,
        line: usize,
    ) -> Result<()> {
        for (claim, column) in std::mem::take(&mut references.claim_comparisons) {
            let conflict = self.0.iter().find(|&&(ref name, known)| {
                *name == claim
                    && !schema.access.allows_all_links
                    && (known.has_foreign_key() || column.has_foreign_key())
                    && are_unrelated(schema, known, column)
            });
            if let Some(&(_, known)) = conflict {
                let format_column = |column| format_declared_columns(schema, &[column]);
                let [first, second] =
                    [known, column].map(|it| format_column(list_root_keys(schema, it)[0]));
                let message = format!(
                    "the claim {claim} is compared with {}, a value of {second}, and with {}, a value of {first}",
                    format_column(column),
                    format_column(known)
                );
                let fix = format!(
                    "correct one of the two comparisons; or, if equal keys mean the same in both tables, \
                     declare a foreign key between them, or add `{LINK}: {first} -> {second}` to {ACCESS_FILE}"
                );
                return Err(Problem::new(line, message, fix));
            }
            let comparison = (claim, column);
            if !self.0.contains(&comparison) {
                self.0.push(comparison);
            }
        }
        Ok(())
    }
}
