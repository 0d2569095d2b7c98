//! Translates UNION, INTERSECT and EXCEPT, and so recursive WITH queries.
//!
//! Each branch has a block. A column of the result belongs to a derived relation, which is restricted if
//! the column's relation in every branch is. A condition on that column also holds in the branches.

use std::collections::BTreeMap;
use std::rc::Rc;

use muster_plan::{ColumnRef, Expr};

use super::translation::{Scope, Translator, create_block};
use super::tree::Tree;
use super::values::Value;
use crate::binder::Block;
use crate::diagnostic::Result;
use crate::expr_tree::{collect_columns, contains_subquery, rewrite_leaves};

pub(super) struct SetOperation {
    columns: Vec<Value>,
    branches: Vec<Branch>,
}

struct Branch {
    block: usize,
    columns: Vec<Value>,
}

impl<'t> Translator<'_, 't> {
    pub fn add_set_operation(
        &mut self,
        scope: &Rc<Scope<'t>>,
        has_limit: bool,
        block: &mut Block,
    ) -> Result<Vec<Value>> {
        let (query, root) = (scope.query, scope.query.get_field("setOperations"));
        let mut definitions =
            scope.parent.iter().flat_map(|parent| parent.query.get_list("cteList"));
        let is_recursive = definitions.any(|definition| {
            definition.is_true("cterecursive")
                && std::ptr::eq(definition.get_field("ctequery"), query)
        });
        let (mut branches, start) = (Vec::new(), self.get_start());
        self.add_branches(root.get_field("larg"), scope, block, &mut branches)?;
        let anchor_count = branches.len();
        let mut earlier_columns = Vec::new();
        if is_recursive {
            // One column can come from another table in the recursive branch, so each has its own relation.
            for index in 0..branches[0].columns.len() {
                earlier_columns.push(self.merge_column(&branches, index, &mut BTreeMap::new()));
            }
        }
        self.add_recursion(query, earlier_columns.clone(), |translator| {
            translator.add_branches(root.get_field("rarg"), scope, block, &mut branches)
        })?;
        for (index, column) in earlier_columns.iter().enumerate() {
            let Some(column) = column.find_column() else { continue };
            let sources = self.list_sources(&branches[anchor_count..], index, column);
            let derived =
                self.derived_relations.iter_mut().find(|derived| derived.relation == column.source);
            match (derived, sources) {
                (Some(derived), Some(sources)) => derived.recursive_sources = sources,
                (Some(derived), None) => derived.sources = None,
                (None, _) => unreachable!("merge_column has added the relation"),
            }
        }
        for (index, branch) in branches.iter().enumerate() {
            // A recursive branch joins the rows of the anchor.
            let anchor = (is_recursive && index >= anchor_count).then_some(&branches[0]);
            let blocks = anchor.into_iter().chain([branch]).map(|item| &self.blocks[item.block]);
            let conjuncts = Vec::from_iter(blocks.flat_map(|block| block.conjuncts.clone()));
            self.expose_subquery(&branch.columns, &conjuncts, scope);
        }
        let mut relations = BTreeMap::new();
        let indexes = 0..branches[0].columns.len();
        let mut columns = Vec::from_iter(
            indexes.map(|index| self.merge_column(&branches, index, &mut relations)),
        );
        if is_recursive {
            // PostgreSQL moves no condition into it, so an expression outside gets only its finished rows.
            self.expose_marked_failures(&Value::combine(&columns), scope);
            columns.iter_mut().for_each(|column| self.move_failures_outward(start, column, &[]));
        } else if !has_limit {
            self.set_operations.push(SetOperation { columns: columns.clone(), branches });
        }
        Ok(columns)
    }

    fn add_branches(
        &mut self,
        node: &'t Tree,
        scope: &Rc<Scope<'t>>,
        outer: &mut Block,
        branches: &mut Vec<Branch>,
    ) -> Result<()> {
        if node.get_kind() == "SETOPERATIONSTMT" {
            self.add_branches(node.get_field("larg"), scope, outer, branches)?;
            return self.add_branches(node.get_field("rarg"), scope, outer, branches);
        }
        let entry = node.get_number("rtindex").and_then(|index| scope.find_range_entry(index));
        let (query, mut block) =
            (entry.ok_or_else(|| self.refuse_form())?.get_field("subquery"), create_block());
        let columns = self.add_query(query, Some(scope), &scope.context, &mut block)?;
        branches.push(Branch { block: self.nest_block(block, outer), columns });
        Ok(())
    }

    /// The relation of the column `index` in each of `branches`, if that is always the same table's column as `model`.
    fn list_sources(
        &self,
        branches: &[Branch],
        index: usize,
        model: ColumnRef,
    ) -> Option<Vec<usize>> {
        let get_identity =
            |column: ColumnRef| (&self.relations[column.source].table.name, column.column);
        let find_source = |branch: &Branch| {
            let column = branch.columns.get(index)?.find_column()?;
            (get_identity(column) == get_identity(model)).then_some(column.source)
        };
        branches.iter().map(find_source).collect()
    }

    /// `relations` has the derived relation of each list of sources so far.
    fn merge_column(
        &mut self,
        branches: &[Branch],
        index: usize,
        relations: &mut BTreeMap<Vec<usize>, usize>,
    ) -> Value {
        let values =
            Vec::from_iter(branches.iter().filter_map(|branch| branch.columns.get(index).cloned()));
        let mut merged = Value {
            is_nullable: values.iter().any(|value| value.is_nullable),
            ..Value::combine(&values)
        };
        merged.is_null_extended = values.iter().any(|value| value.is_null_extended);
        if let Some(model) = values.iter().find_map(Value::find_column) {
            let source = match self.list_sources(branches, index, model) {
                Some(sources) => *relations
                    .entry(sources.clone())
                    .or_insert_with(|| self.add_derived_relation(model.source, Some(sources))),
                None => self.add_derived_relation(model.source, None),
            };
            merged.expr = Expr::Column(ColumnRef { source, ..model });
        }
        merged
    }

    /// Copies each condition on the result of a set operation to its branches. `root` is the outermost block.
    pub fn push_conditions_into_branches(&mut self, root: &Block) {
        // An operation follows those inside it, which then get its conditions too.
        for operation in std::mem::take(&mut self.set_operations).into_iter().rev() {
            let marker = Expr::Not(Expr::Exists(operation.branches[0].block).into());
            let outer =
                self.blocks.iter().chain([root]).find(|block| block.conjuncts.contains(&marker));
            let find_index = |column: ColumnRef| {
                operation
                    .columns
                    .iter()
                    .position(|candidate| candidate.find_column() == Some(column))
            };
            let is_on_result = |conjunct: &&Expr| {
                !contains_subquery(conjunct)
                    && collect_columns(conjunct)
                        .into_iter()
                        .any(|column| find_index(column).is_some())
            };
            let conditions = Vec::from_iter(
                outer.iter().flat_map(|block| &block.conjuncts).filter(is_on_result).cloned(),
            );
            for (branch, mut condition) in operation
                .branches
                .iter()
                .flat_map(|branch| conditions.iter().map(move |it| (branch, it.clone())))
            {
                let mut has_columns = true;
                rewrite_leaves(&mut condition, &mut |leaf| {
                    if let Expr::Column(column) = *leaf
                        && let Some(index) = find_index(column)
                    {
                        *leaf = branch.columns[index].expr.clone();
                        has_columns &= matches!(leaf, Expr::Column(_));
                    }
                });
                self.blocks[branch.block].conjuncts.extend(has_columns.then_some(condition));
            }
        }
    }
}
