//! The columns that decide who may reach a row, across all definitions of a catalog.
//!
//! A device that could write any value to such a column would put its row under another tenant's
//! parent, or reach that parent through its own row. Foreign keys declare most of them. The others
//! follow from the conditions that restrict the definitions.

use std::cmp::Ordering;
use std::collections::{BTreeMap, BTreeSet};

use muster_plan::{QualifiedName, Type};

use super::links::{Equality, list_ancestors};
use super::untyped_columns::UntypedColumn;
use crate::schema::{ColumnSchema, Schema, TableSchema};
use crate::syntax::{Node, NodeKind, parse_expression};

#[derive(Clone, Copy)]
pub(crate) struct TableColumn<'a> {
    pub table: &'a TableSchema,
    pub index: usize,
}

impl PartialEq for TableColumn<'_> {
    fn eq(&self, other: &Self) -> bool {
        self.get_identity() == other.get_identity()
    }
}

impl Eq for TableColumn<'_> {}

impl PartialOrd for TableColumn<'_> {
    fn partial_cmp(&self, other: &Self) -> Option<Ordering> {
        Some(self.cmp(other))
    }
}

impl Ord for TableColumn<'_> {
    fn cmp(&self, other: &Self) -> Ordering {
        self.get_identity().cmp(&other.get_identity())
    }
}

impl<'a> TableColumn<'a> {
    pub(super) fn iter_columns(table: &'a TableSchema) -> impl Iterator<Item = Self> {
        (0..table.columns.len()).map(move |index| Self { table, index })
    }

    pub fn get_schema(self) -> &'a ColumnSchema {
        &self.table.columns[self.index]
    }

    fn get_identity(self) -> (&'a QualifiedName, usize) {
        (&self.table.name, self.index)
    }

    /// Whether a foreign key leads from this column to `parent`.
    pub fn refers_to(self, parent: TableColumn) -> bool {
        let pair = (self.get_schema().name.clone(), parent.get_schema().name.clone());
        let mut keys = self.table.iter_declared_foreign_keys();
        keys.any(|key| key.referenced_table == parent.table.name && key.columns.contains(&pair))
    }

    pub(super) fn has_foreign_key(self) -> bool {
        let mut pairs = self.table.iter_declared_foreign_keys().flat_map(|key| &key.columns);
        pairs.any(|(candidate, _)| *candidate == self.get_schema().name)
    }

    pub fn is_primary_key(self) -> bool {
        self.table.primary_key == [self.index]
    }

    pub fn is_unique(self) -> bool {
        self.table.has_unique_key_within(&[self.index])
    }

    /// The columns from which this generated column is computed.
    pub(super) fn list_generation_inputs(self) -> Vec<Self> {
        let expression = self.get_schema().generation.as_deref().and_then(parse_expression);
        let columns = expression.map(|expression| expression.list_columns()).unwrap_or_default();
        let find_column = |node: &Node| match &node.kind {
            NodeKind::Column(name) => self.table.find_column(name.last()?),
            _ => None,
        };
        columns.iter().filter_map(find_column).map(|index| Self { index, ..self }).collect()
    }

    pub fn is_identifier(self, schema: &Schema) -> bool {
        let value_type = &self.get_schema().value_type;
        let mut unique_indexes = self.table.indexes.iter().filter(|index| index.is_unique);
        value_type.as_ref().is_some_and(|value_type| *value_type.get_scalar_type() == Type::Uuid)
            || schema.access.has_link_from(self)
            || schema.access.has_link_to(self)
            || self.has_foreign_key()
            || unique_indexes.any(|index| index.columns.contains(&Some(self.index)))
    }
}

/// A mutation writes the value of `from` to `to`.
#[derive(Clone, Copy, PartialEq)]
pub(super) struct ColumnCopy<'a> {
    pub from: TableColumn<'a>,
    pub to: TableColumn<'a>,
    /// PostgreSQL applies policies to that write.
    pub has_policies: bool,
}

#[derive(Clone, Default)]
pub(crate) struct References<'a> {
    /// Each such column that has no foreign key for it, with the key that it refers to if known.
    columns: BTreeMap<(&'a QualifiedName, usize), Option<TableColumn<'a>>>,
    /// The columns, with or without a foreign key, whose values give access to a table to which no policy applies.
    granting_columns: BTreeSet<TableColumn<'a>>,
    /// The foreign keys to which a mutation can write the key of a row that it may only read.
    public_references: BTreeSet<TableColumn<'a>>,
    copies: Vec<ColumnCopy<'a>>,
    /// The equalities that have not restricted a relation of the current statement, with its index.
    pub(super) missing_links: Vec<(usize, Vec<Equality<'a>>)>,
    /// Likewise the columns that equal a claim, and that may be polymorphic.
    pub(super) untyped_columns: Vec<(usize, UntypedColumn<'a>)>,
    /// The columns that the current definition compares with a claim, each with that claim's name.
    pub(super) claim_comparisons: Vec<(String, TableColumn<'a>)>,
}

impl<'a> References<'a> {
    pub(super) fn add_claim_column(&mut self, column: TableColumn<'a>) {
        self.add_column(column, None);
    }

    pub(super) fn add_claim_comparison(&mut self, claim: String, column: TableColumn<'a>) {
        let comparison = (claim, column);
        if !self.claim_comparisons.contains(&comparison) {
            self.claim_comparisons.push(comparison);
        }
    }

    /// A row is restricted because its column `to` equals the column `from` of a restricted row.
    pub(super) fn add_link(&mut self, from: TableColumn<'a>, to: TableColumn<'a>) {
        if from.refers_to(to) || to.refers_to(from) || (from == to && from.is_unique()) {
            return;
        }
        if to.is_unique() {
            self.add_column(from, Some(to));
        } else if from.is_primary_key() {
            self.add_column(to, Some(from));
        } else {
            // Even a unique `from` can be updated to the value that other rows have in `to`.
            self.add_column(from, None);
            self.add_column(to, None);
        }
    }

    /// Like [`Self::add_link`], for a row to which no policy applies.
    pub(super) fn add_granting_link(
        &mut self,
        schema: &'a Schema,
        from: TableColumn<'a>,
        to: TableColumn<'a>,
    ) {
        // A new key has no rows that refer to it.
        let is_own_key = (from.is_unique() && list_ancestors(schema, to).contains(&from))
            || (from.is_primary_key() && !from.has_foreign_key() && !to.is_unique());
        self.granting_columns.extend((!is_own_key).then_some(from));
    }

    pub(super) fn add_public_reference(&mut self, column: TableColumn<'a>) {
        self.public_references.insert(column);
    }

    pub(super) fn add_copy(&mut self, copy: ColumnCopy<'a>) {
        // A device cannot make a key name another row.
        if !copy.from.is_primary_key() && !self.copies.contains(&copy) {
            self.copies.push(copy);
        }
    }

    /// `columns`, and those that their values reach through the copies for which `is_followed` holds.
    fn follow_copies(
        &self,
        mut columns: Vec<TableColumn<'a>>,
        is_followed: impl Fn(&ColumnCopy) -> bool,
    ) -> Vec<TableColumn<'a>> {
        let mut index = 0;
        while let Some(&column) = columns.get(index) {
            for copy in self.copies.iter().filter(|copy| copy.from == column && is_followed(copy)) {
                columns.extend((!columns.contains(&copy.to)).then_some(copy.to));
            }
            index += 1;
        }
        columns
    }

    /// The columns in which a mutation can store the key of a row that its device may read and not change.
    pub(super) fn list_public_references(&self) -> Vec<TableColumn<'a>> {
        self.follow_copies(Vec::from_iter(self.public_references.iter().copied()), |_| true)
    }

    /// Whether the value of `column` can give access to a row that no policy protects.
    pub(super) fn is_granting(&self, column: TableColumn<'a>) -> bool {
        let reached = self.follow_copies(vec![column], |_| true);
        let is_trusted_copy = |copy: &ColumnCopy<'a>| {
            !copy.has_policies
                && reached.contains(&copy.from)
                && (copy.to.has_foreign_key() || self.find_parent(copy.to).is_some())
        };
        reached.iter().any(|item| self.granting_columns.contains(item))
            || self.copies.iter().any(is_trusted_copy)
    }

    fn add_column(&mut self, column: TableColumn<'a>, parent: Option<TableColumn<'a>>) {
        let known = self.columns.entry(column.get_identity()).or_default();
        *known = known.or(parent);
    }

    pub(super) fn extend(&mut self, other: Self) {
        self.claim_comparisons.extend(other.claim_comparisons);
        self.granting_columns.extend(other.granting_columns);
        for (identity, parent) in other.columns {
            let known = self.columns.entry(identity).or_default();
            *known = known.or(parent);
        }
    }

    /// Returns `None` if no restriction relies on `column`, or on a column that it is copied to.
    /// Otherwise returns its parent key, if known.
    pub(super) fn find_parent(&self, column: TableColumn<'a>) -> Option<Option<TableColumn<'a>>> {
        // A foreign key is checked by itself.
        let is_followed = |copy: &ColumnCopy| !copy.has_policies && !copy.from.has_foreign_key();
        self.follow_copies(vec![column], is_followed).into_iter().find_map(|item| {
            let parent = self.columns.get(&item.get_identity()).copied();
            parent.or((item != column && item.has_foreign_key()).then_some(None))
        })
    }
}
