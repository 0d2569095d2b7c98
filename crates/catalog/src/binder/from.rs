//! Binds FROM and WHERE.

use muster_plan::{CompareOperator, Expr};

use super::{Binder, Block, Mode, Namespace, Polarity, Relation};
use crate::diagnostic::{Problem, Result};
use crate::expr_tree::{get_column_equality, push_conjuncts};
use crate::schema::{TableKind, TableSchema};
use crate::syntax::{FromItem, JoinConstraint, Node};

const RELATION_COUNT_MAX: usize = 32;

impl<'a> Binder<'a> {
    /// Opens a query level, whose names stay visible until [`Self::close_block`].
    pub fn open_block(&mut self, from: &[FromItem], condition: Option<&Node>) -> Result<Block> {
        let mut namespace = Namespace::default();
        let mut conjuncts = Vec::new();
        for tree in from.chunk_by(|_, next| !matches!(next.constraint, JoinConstraint::NewTree)) {
            // An ON clause sees only the tables of its own join tree.
            self.namespaces.push(Namespace::default());
            for item in tree {
                match self.mode == Mode::Mutation && item.name.is_empty() {
                    true => self.bind_source(item, &mut conjuncts)?,
                    false => self.bind_from_item(item, &mut conjuncts)?,
                }
            }
            let names = self.namespaces.pop().unwrap_or_default();
            namespace.relations.extend(names.relations);
            namespace.columns.extend(names.columns);
            namespace.values.extend(names.values);
            namespace.hidden_relations.extend(names.hidden_relations);
        }
        let mut relations = namespace.relations.clone();
        for (position, &index) in relations.iter().enumerate() {
            let Relation { alias, line, .. } = &self.relations[index];
            if relations[..position].iter().any(|&other| self.relations[other].alias == *alias) {
                let message = format!("FROM has two tables named \"{alias}\"");
                return Err(Problem::new(*line, message, "give each table its own alias"));
            }
        }
        relations.extend(&namespace.hidden_relations);
        relations.sort_unstable();
        self.namespaces.push(namespace);
        if let Some(condition) = condition {
            push_conjuncts(self.bind_condition(condition, Polarity::Positive)?, &mut conjuncts);
        }
        let mut block = Block { relations, conjuncts };
        self.promote_left_joins(&mut block);
        Ok(block)
    }

    pub fn close_block(&mut self) {
        self.namespaces.pop();
    }

    pub fn find_table(&self, item: &FromItem) -> Result<&'a TableSchema> {
        if item.subquery.is_some() {
            let message = "this subquery in FROM is not supported in IN, EXISTS or a derived query";
            return Err(Problem::new(
                item.line,
                message,
                "select from tables, and use OR in place of UNION",
            ));
        }
        let parent = self.parent.filter(|parent| {
            matches!(item.name.as_slice(), [name] if name.eq_ignore_ascii_case(&parent.name.name))
        });
        self.schema.find_table(&item.name).or(parent).ok_or_else(|| {
            let message = format!("the table \"{}\" does not exist", item.name.join("."));
            let fix = "correct the name or create the table; only a query with no other table can \
                       name another query in FROM";
            Problem::new(item.line, message, fix)
        })
    }

    pub fn add_relation(&mut self, item: &FromItem) -> Result<usize> {
        if self.relations.len() == RELATION_COUNT_MAX {
            let message = format!("the statement reads more than {RELATION_COUNT_MAX} tables");
            return Err(Problem::new(item.line, message, "split it into several definitions"));
        }
        let table = self.find_table(item)?;
        if self.mode == Mode::Query {
            check_table_is_streamed(table, item.line)?;
        }
        let alias = item.alias.as_ref().or(item.name.last()).cloned().unwrap_or_default();
        self.relations.push(Relation { table, alias, line: item.line, left_join: None });
        Ok(self.relations.len() - 1)
    }

    fn bind_from_item(&mut self, item: &FromItem, conjuncts: &mut Vec<Expr>) -> Result<()> {
        let relation = self.add_relation(item)?;
        let mut own_columns = self.list_columns(relation);
        let mut names = self.namespaces.pop().unwrap_or_default();
        let mut on = Vec::new();
        if let JoinConstraint::Using(column_names) = &item.constraint {
            for (position, name) in column_names.iter().enumerate() {
                let left = self.find_column_among(&names.columns, name, item.line)?;
                let right = self.find_column_among(&own_columns, name, item.line)?;
                let (Some(left), Some(right)) = (left, right) else {
                    let message = format!("the USING column \"{name}\" is not on both sides");
                    return Err(Problem::new(item.line, message, "use ON"));
                };
                // The merged column of an inner or left join equals the left one, and comes first.
                own_columns.retain(|column| *column != right);
                names.columns.retain(|column| *column != left);
                names.columns.insert(position, left);
                let left = self.bind_column(left, item.line)?;
                let right = self.bind_column(right, item.line)?;
                on.push(self.compare(CompareOperator::Equal, left, right)?);
            }
        }
        names.relations.push(relation);
        names.columns.extend(own_columns);
        self.namespaces.push(names);
        if let JoinConstraint::On(condition) = &item.constraint {
            push_conjuncts(self.bind_condition(condition, Polarity::Positive)?, &mut on);
        }
        match item.is_left_join {
            true => self.relations[relation].left_join = Some(on),
            false => conjuncts.extend(on),
        }
        Ok(())
    }

    /// Makes an inner join of each left join whose NULL row an equality of the block excludes.
    pub(super) fn promote_left_joins(&mut self, block: &mut Block) {
        // An ON clause reads only earlier relations, so one pass from the last is enough.
        for &relation in block.relations.iter().rev() {
            if block.conjuncts.iter().any(|expr| get_column_equality(expr, relation).is_some()) {
                block
                    .conjuncts
                    .extend(self.relations[relation].left_join.take().unwrap_or_default());
            }
        }
    }
}

/// Refuses a table whose rows the change stream does not identify and deliver under its name.
pub(crate) fn check_table_is_streamed(table: &TableSchema, line: usize) -> Result<()> {
    let (reason, fix) = match table.kind {
        TableKind::Query => return Ok(()),
        TableKind::Table if !table.primary_key.is_empty() => return Ok(()),
        TableKind::Table => {
            ("has no primary key, or a deferrable one", "add a primary key that is not deferrable")
        }
        TableKind::View => ("is a view", "use the tables that the view reads"),
        TableKind::Foreign => ("is foreign, or has a foreign partition", "use a local table"),
        TableKind::Unlogged => {
            ("is unlogged, or has an unlogged partition", "run ALTER TABLE ... SET LOGGED")
        }
        TableKind::Partition => ("is a partition", "use the partitioned table at the root"),
        TableKind::InheritanceParent => {
            ("has inheritance children", "use a child table, or declarative partitioning")
        }
    };
    Err(Problem::new(line, format!("{} {reason}", table.name), fix))
}
