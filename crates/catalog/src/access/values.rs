//! Checks the values that a statement writes.

use std::collections::BTreeSet;

use muster_plan::Function::{Add, Multiply, Subtract};
use muster_plan::{Action, ColumnRef, Expr, QualifiedName, Type, Value};

use super::analysis::{Facts, Origin, RowSource};
use super::injectivity::find_injective_parameter;
use super::links::{Equality, find_link, list_ancestors, suggest_link};
use super::references::{ColumnCopy, References, TableColumn};
use super::untyped_columns::UntypedColumn;
use super::writes::Write;
use super::{Access, format_annotation_fix, format_exemption};
use crate::annotations::{format_identifier, format_table_name};
use crate::diagnostic::{Problem, Result};
use crate::schema::{ForeignKey, Schema};

/// A written value that the device chooses. It is refused if a restriction relies on its column.
pub(super) struct FreeValue<'a> {
    column: TableColumn<'a>,
    /// The value is the key of a row that the mutation has inserted.
    new_key: Option<TableColumn<'a>>,
    /// PostgreSQL applies policies to the write, so they decide who may store the value.
    has_policies: bool,
    line: usize,
}

/// The rows that a statement may use for one purpose: to change them, or only to read them.
pub(super) struct Reach<'f, 'a> {
    pub facts: &'f Facts<'a>,
    /// The relations that can have a public row beyond those, which a device then chooses.
    pub public_relations: BTreeSet<usize>,
}

impl<'a> Write<'a> {
    /// Returns `None` unless `value` is restricted as a value of the target's `column`.
    fn find_origin(&self, column: usize, value: &Expr, facts: &Facts<'a>) -> Option<Origin<'a>> {
        let origin = self.statement.find_origin(value, facts)?;
        let is_unrelated = origin.is_unrelated_to(self.statement.schema, self.get_column(column));
        (!is_unrelated && !self.is_inexact_text(column, value, facts)).then_some(origin)
    }

    /// Whether `value` is an argument whose text form, which a device chooses, is stored in `column`.
    fn is_inexact_text(&self, column: usize, value: &Expr, facts: &Facts<'a>) -> bool {
        let column_type = self.get_column(column).get_schema().value_type.as_ref();
        let is_text = matches!(column_type.map(Type::get_scalar_type), Some(Type::Text(_)));
        is_text
            && find_injective_parameter(value)
                .is_some_and(|index| self.statement.is_inexact_argument(index, facts))
    }

    /// Whether a device can influence `value`, other than by choosing among its own rows' values
    /// for the target's `column`.
    fn is_chosen_by_device(&self, column: usize, value: &Expr, reach: &Reach<'_, 'a>) -> bool {
        let facts = reach.facts;
        let is_unrelated = |origin: Origin<'a>| {
            origin.is_unrelated_to(self.statement.schema, self.get_column(column))
        };
        let is_chosen = |inner: &Expr| match inner {
            Expr::Parameter(index) => match facts.parameters.get(index) {
                None | Some(Origin::NewKey(_)) => true,
                Some(origin) => is_unrelated(*origin) || self.is_inexact_text(column, inner, facts),
            },
            Expr::Column(source) if reach.public_relations.contains(&source.source) => true,
            // A row may keep its own reference.
            Expr::Column(source) if self.statement.may_refer_to_public_row(*source, facts) => {
                *source != ColumnRef { source: 0, column }
            }
            // The row's own restriction is checked with its relation.
            Expr::Column(column) => is_unrelated(Origin::Column(
                self.statement.get_table_column(*column),
                RowSource::Unknown,
            )),
            // Repeated calls step through the keys.
            Expr::Call { function: Add | Subtract | Multiply, .. } => inner.has_column(),
            other => matches!(other, Expr::Literal(Value::Unknown, _)),
        };
        list_results(value).into_iter().any(|result| result.contains(is_chosen))
    }

    /// Records each column whose value the statement copies to another, also through a parameter.
    pub(super) fn record_copies(
        &self,
        access: &Access,
        facts: &Facts<'a>,
        references: &mut References<'a>,
    ) {
        let has_policies = self.has_policies(access);
        let mut add_copy = |from: TableColumn<'a>, to: TableColumn<'a>| {
            let is_key = from.table.primary_key.contains(&from.index);
            let is_recorded = match facts.is_lenient {
                true => {
                    !is_key
                        && !to.refers_to(from)
                        && [from, to].iter().any(|it| it.is_identifier(self.statement.schema))
                }
                // A reference to a restricted row names no other row.
                false => !list_ancestors(self.statement.schema, to).contains(&from),
            };
            if is_recorded {
                references.add_copy(ColumnCopy { from, to, has_policies });
            }
        };
        for (column, value) in &self.values {
            for result in list_results(value) {
                result.visit(&mut |inner| {
                    let from = match inner {
                        Expr::Column(column)
                            if facts.is_lenient || !facts.claim_columns.contains(column) =>
                        {
                            Some(self.statement.get_table_column(*column))
                        }
                        Expr::Parameter(index) if !facts.is_lenient => {
                            match facts.parameters.get(index) {
                                Some(Origin::Column(_, RowSource::Claim)) | None => None,
                                Some(origin) => origin.get_column(),
                            }
                        }
                        _ => None,
                    };
                    from.into_iter().for_each(|from| add_copy(from, self.get_column(*column)));
                });
            }
        }
        let column_count = self.statement.relations[0].table.columns.len();
        for to in
            (0..column_count).map(|index| self.get_column(index)).filter(|_| !facts.is_lenient)
        {
            to.list_generation_inputs().into_iter().for_each(|from| add_copy(from, to));
        }
    }

    pub(super) fn check_values(
        &self,
        access: &Access,
        writable: &Reach<'_, 'a>,
        readable: &Reach<'_, 'a>,
        references: &mut References<'a>,
    ) -> Result<Vec<FreeValue<'a>>> {
        let (schema, target, facts) =
            (self.statement.schema, &self.statement.relations[0], writable.facts);
        let (values, has_policies) = (self.values.iter(), self.has_policies(access));
        // The exemption of a polymorphic reference includes its type.
        let exempt_columns = (0..target.table.columns.len())
            .filter(|&index| access.annotations.unrestricted.has_column(target, index))
            .flat_map(|index| {
                [
                    Some(self.get_column(index)),
                    schema.access.find_type_column(self.get_column(index)),
                ]
            });
        let exempt_columns = Vec::from_iter(exempt_columns.flatten().map(|column| column.index));
        let values = values.filter(|(item, _)| !exempt_columns.contains(item));
        let mut free_values: Vec<_> = (values
            .filter(|(column, value)| self.is_chosen_by_device(*column, value, writable)))
        .map(|(column, value)| FreeValue {
            column: self.get_column(*column),
            new_key: match self.statement.find_origin(value, facts) {
                Some(Origin::NewKey(key)) => Some(key),
                _ => None,
            },
            has_policies,
            line: target.line,
        })
        .collect();
        if has_policies {
            // Another column of a composite key can leave only a choice among the device's own rows.
            for key in target.table.iter_declared_foreign_keys().filter(|key| key.columns.len() > 1)
            {
                let free = Vec::from_iter(&free_values);
                if self.find_unrestricted_column(key, &free, access, facts).is_none() {
                    free_values.retain(|free| !free.is_in_key(key));
                }
            }
            return Ok(free_values);
        }
        for key in target.table.iter_declared_foreign_keys() {
            let parent = schema.tables.iter().find(|table| table.name == key.referenced_table);
            // A row may refer to a public one, unless a link would grant it to that row's readers.
            let is_allowed = |free: &&FreeValue<'a>| {
                let mut values =
                    self.values.iter().filter(|(index, _)| *index == free.column.index);
                parent.is_some_and(|parent| schema.access.is_public_without_links(parent))
                    || (!schema.access.has_link_to(free.column)
                        && !values.any(|(index, value)| {
                            self.is_chosen_by_device(*index, value, readable)
                        }))
            };
            let (allowed, free): (Vec<_>, Vec<_>) = free_values.iter().partition(is_allowed);
            if parent.is_some_and(|parent| !schema.access.is_public(parent)) {
                for free in allowed.into_iter().filter(|free| free.is_in_key(key)) {
                    references.add_public_reference(free.column);
                }
            }
            if let Some((column, equalities)) =
                self.find_unrestricted_column(key, &free, access, facts)
            {
                let value = FreeValue { column, new_key: None, has_policies, line: target.line };
                let mut problem = value.create_problem(Some(&key.referenced_table));
                suggest_link(schema, &equalities, &mut problem);
                return Err(problem);
            }
        }
        Ok(free_values)
    }

    /// Returns a written column of `key` through which a device could name another's row. Also returns
    /// the equalities between one restricted row and the parent, which are no link.
    fn find_unrestricted_column(
        &self,
        key: &ForeignKey,
        free_values: &[&FreeValue<'a>],
        access: &Access,
        facts: &Facts<'a>,
    ) -> Option<(TableColumn<'a>, Vec<Equality<'a>>)> {
        let (schema, target) = (self.statement.schema, &self.statement.relations[0]);
        let columns = key.columns.iter().filter_map(|(item, _)| target.table.find_column(item));
        let columns = Vec::from_iter(columns.map(|column| self.get_column(column)));
        let find_value = |column: TableColumn| {
            self.values
                .iter()
                .find(|(candidate, _)| *candidate == column.index)
                .map(|(_, value)| value)
        };
        // Where each column's value comes from, if it is restricted.
        let find_row = |column: TableColumn<'a>| {
            let kept = Expr::Column(ColumnRef { source: 0, column: column.index });
            let origin = match find_value(column) {
                Some(value) => self.find_origin(column.index, value, facts)?,
                // An annotation can exempt the target, which is then no restricted relation.
                None if self.action == Action::Update => (self.statement.find_origin(&kept, facts))
                    .unwrap_or(Origin::Column(column, RowSource::Unknown)),
                None => return None,
            };
            match origin {
                Origin::Claim => Some((column, RowSource::Claim)),
                Origin::Column(source, row) => Some((source, row)),
                Origin::NewKey(_) | Origin::Optional(_) => None,
            }
        };
        let free = free_values.iter().filter(|free| {
            columns.contains(&free.column)
                && !free.new_key.is_some_and(|key| free.column.refers_to(key))
        });
        let free = Vec::from_iter(free.map(|free| free.column));
        let restricted =
            Vec::from_iter(columns.iter().filter_map(|&column| Some((column, find_row(column)?))));
        let parent = schema.tables.iter().find(|table| table.name == key.referenced_table);
        let find_parent_column = |column: TableColumn| {
            let (_, name) =
                key.columns.iter().find(|(child, _)| *child == column.get_schema().name)?;
            Some(TableColumn { table: parent?, index: parent?.find_column(name)? })
        };
        let list_equalities =
            |first: (TableColumn, RowSource)| {
                let parts = restricted.iter().filter(|(_, (source, row))| {
                    *row == first.1 && source.table.name == first.0.table.name
                });
                Vec::from_iter(parts.filter_map(|&(column, (source, _))| {
                    Some((source, find_parent_column(column)?))
                }))
            };
        // With `(tenant_id, job_id)`, a tenant that is a claim or a link leaves only a choice among its
        // own jobs. A restricted `job_id` does not restrict the tenant, if the number repeats.
        let restricts_parent =
            |&(column, origin): &(TableColumn<'a>, (TableColumn<'a>, RowSource))| {
                facts.is_lenient
                    || origin.1 == RowSource::Claim
                    || find_parent_column(column).is_some_and(TableColumn::is_unique)
                    || find_link(schema, &list_equalities(origin)).is_some()
            };
        if restricted.iter().any(restricts_parent) {
            return None;
        }
        // The parts of two restricted rows' keys can form the key of a third.
        let is_one_row = restricted.iter().all(|(_, origin)| origin.1 == restricted[0].1.1);
        let mixed = restricted.iter().map(|(column, _)| *column).find(|&column| {
            !is_one_row
                && find_value(column).is_some()
                && !access.annotations.unrestricted.has_column(target, column.index)
        });
        let equalities = restricted.first().map(|&(_, origin)| list_equalities(origin));
        Some((free.first().copied().or(mixed)?, equalities.unwrap_or_default()))
    }
}

/// The expressions that can be the result of `value`, without the conditions that choose one.
fn list_results(value: &Expr) -> Vec<&Expr> {
    let Expr::Case { branches, otherwise } = value else { return vec![value] };
    let results = branches.iter().map(|(_, result)| result).chain([&**otherwise]);
    results.flat_map(list_results).collect()
}

impl<'a> FreeValue<'a> {
    fn is_in_key(&self, key: &ForeignKey) -> bool {
        key.columns.iter().any(|(name, _)| *name == self.column.get_schema().name)
    }

    /// `references` has those of every definition of the catalog.
    pub fn check_references(&self, schema: &'a Schema, references: &References<'a>) -> Result<()> {
        let parent = match self.has_policies {
            true => references.is_granting(self.column).then(|| {
                let mut ancestors = list_ancestors(schema, self.column).into_iter();
                ancestors.nth(1).or(references.find_parent(self.column).flatten())
            }),
            false => references.find_parent(self.column),
        };
        match (parent, self.new_key) {
            (None, _) | (Some(None), Some(_)) => Ok(()),
            (Some(Some(parent)), Some(key)) if parent == key || self.column.refers_to(key) => {
                Ok(())
            }
            (Some(parent), _) => {
                let mut problem = self.create_problem(parent.map(|parent| &parent.table.name));
                if let Some(untyped) = UntypedColumn::find_by_type(schema, self.column) {
                    problem.message += &format!(", because {}", untyped.format_message(schema));
                    problem.fix = format!("{}. Then {}", untyped.format_fix(schema), problem.fix);
                }
                Err(problem)
            }
        }
    }

    fn create_problem(&self, parent: Option<&QualifiedName>) -> Problem {
        let table = format_table_name(&self.column.table.name);
        let column = format!("{table}.{}", format_identifier(&self.column.get_schema().name));
        let (consequence, rewrite) = match parent.map(format_table_name) {
            Some(parent) => (
                format!("a device can name any row of {parent}"),
                format!(
                    "write a claim, or read the value from a row of {parent} that a claim restricts \
                     (INSERT ... SELECT ... FROM {parent} WHERE ..., or UPDATE ... FROM {parent})"
                ),
            ),
            None => (
                "that column decides who can reach the row".to_owned(),
                "write a claim, or read the value from a row that a claim restricts".to_owned(),
            ),
        };
        let message = format!("no claim restricts the value written to {column}: {consequence}");
        let fix = format_annotation_fix(&rewrite, "any value is allowed", &column);
        let exemption = Some(format_exemption(&column));
        Problem { exemption, ..Problem::new(self.line, message, fix) }
    }
}
