//! A column that is indexed like a polymorphic reference counts as one in a comparison with a claim, until it is declared.
//! The system catalogs do not tell `(subject_type, subject_id)` from `(status, owner_id)`.

use muster_plan::{ColumnRef, Type};

use super::analysis::{Facts, Statement};
use super::declarations::{ACCESS_FILE, POLYMORPHIC, format_declared_columns};
use super::references::TableColumn;
use crate::annotations::format_identifier;
use crate::schema::Schema;

/// An undeclared column without a foreign key whose values can repeat between tables, and a text or an enum after which the indexes find it.
#[derive(Clone, Copy)]
pub(super) struct UntypedColumn<'a> {
    reference: TableColumn<'a>,
    pub type_column: TableColumn<'a>,
}

impl<'a> UntypedColumn<'a> {
    pub fn list(schema: &Schema, reference: TableColumn<'a>) -> Vec<Self> {
        let (indexes, own) = (&reference.table.indexes, Some(reference.index));
        if schema.access.allows_all_links
            || schema.access.has_type_declaration(reference)
            || reference.has_foreign_key()
            || reference.is_unique()
            || reference.get_schema().value_type == Some(Type::Uuid)
        {
            return Vec::new();
        }
        let is_type = |column: &TableColumn| {
            // An index that begins with `reference` and lacks the type shows a lookup without it.
            let has_own_lookup = indexes.iter().any(|index| {
                index.columns.first() == Some(&own) && !index.columns.contains(&Some(column.index))
            });
            matches!(
                column.get_schema().value_type,
                Some(Type::Text(_) | Type::Char(_) | Type::Enum(_))
            ) && !column.has_foreign_key()
                && !has_own_lookup
        };
        let pairs = indexes.iter().flat_map(|index| index.columns.windows(2));
        let earlier = pairs.filter(|pair| pair[1] == own).filter_map(|pair| pair[0]);
        let mut columns =
            Vec::from_iter(earlier.map(|index| TableColumn { index, ..reference }).filter(is_type));
        columns.sort();
        columns.into_iter().map(|type_column| Self { reference, type_column }).collect()
    }

    /// A column of the same table whose type `type_column` may be.
    pub fn find_by_type(schema: &Schema, type_column: TableColumn<'a>) -> Option<Self> {
        let columns = TableColumn::iter_columns(type_column.table);
        columns
            .flat_map(|column| Self::list(schema, column))
            .find(|item| item.type_column == type_column)
    }

    pub fn format_message(self, schema: &Schema) -> String {
        format!(
            "{} may be a polymorphic reference, on which a claim also matches the rows of other types: it has no \
             foreign key, and an index finds it after {}",
            format_declared_columns(schema, &[self.reference]),
            format_identifier(&self.type_column.get_schema().name)
        )
    }

    pub fn format_fix(self, schema: &Schema) -> String {
        let column = format_declared_columns(schema, &[self.reference]);
        let type_name = format_identifier(&self.type_column.get_schema().name);
        format!(
            "if {column} always refers to one table, add `{POLYMORPHIC}: {column} by nothing` to {ACCESS_FILE}, or its \
             foreign key to the table; otherwise add `{POLYMORPHIC}: {column} by {type_name}`, and equate {type_name} with a constant"
        )
    }
}

impl<'a> Statement<'a> {
    /// The possible types of `column`.
    pub(super) fn list_untyped(&self, column: ColumnRef, facts: &Facts) -> Vec<UntypedColumn<'a>> {
        match facts.has_earlier_rules {
            true => Vec::new(),
            false => UntypedColumn::list(self.schema, self.get_table_column(column)),
        }
    }

    /// One of those that `facts` leave open.
    pub(super) fn find_open_type(
        &self,
        column: ColumnRef,
        facts: &Facts,
    ) -> Option<UntypedColumn<'a>> {
        self.list_untyped(column, facts).into_iter().find(|item| {
            let type_column = ColumnRef { column: item.type_column.index, ..column };
            !facts.is_fixed(type_column) && !facts.claim_columns.contains(&type_column)
        })
    }
}
