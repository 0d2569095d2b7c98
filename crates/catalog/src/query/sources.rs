//! Arranges the relations of a query as a tree of sources, and assigns each conjunct to one.

use std::collections::{BTreeSet, HashMap};

use muster_plan::{Expr, Link, LinkKind};

use crate::binder::{Binder, Block};
use crate::diagnostic::{Problem, Result};
use crate::expr_tree::{collect_columns, contains_subquery, get_column_equality, reads_rows};

/// A source whose link and expressions still use the binder's relations, columns and blocks.
pub(super) struct BoundSource {
    pub relation: usize,
    pub link: Option<Link>,
    pub filter: Vec<Expr>,
    pub residual: Vec<Expr>,
}

/// `sources[0]` is the root, the joined sources follow, and a parent precedes its children.
pub(super) struct SourceTree {
    pub sources: Vec<BoundSource>,
    /// The relation that stands for each block of an [`Expr::Exists`].
    pub block_heads: HashMap<usize, usize>,
}

struct TreeBuilder<'b, 'a> {
    binder: &'b Binder<'a>,
    /// The binder's blocks, then those that the joins inside subqueries become.
    blocks: Vec<Block>,
    tree: SourceTree,
}

pub(super) fn build_source_tree(binder: &Binder, block: &Block) -> Result<SourceTree> {
    let tree = SourceTree { sources: Vec::new(), block_heads: HashMap::new() };
    let mut builder = TreeBuilder { binder, blocks: binder.blocks.clone(), tree };
    // The root is the first table from which every join is many-to-one.
    let mut roots = block.relations.iter().filter(|&&root| !builder.is_left_joined(root));
    let first_result = builder.arrange_joins(block, block.relations[0]);
    builder.tree.sources = first_result.or_else(|problem| {
        roots.find_map(|&root| builder.arrange_joins(block, root).ok()).ok_or(problem)
    })?;
    let residual = builder.tree.sources[0].residual.clone();
    builder.add_subqueries(&residual, &block.relations, builder.tree.sources[0].relation)?;
    Ok(builder.tree)
}

impl TreeBuilder<'_, '_> {
    fn is_left_joined(&self, relation: usize) -> bool {
        self.binder.relations[relation].left_join.is_some()
    }

    /// The relations that `expr` reads, in its subqueries too.
    fn collect_relations(&self, expr: &Expr) -> BTreeSet<usize> {
        let mut relations = BTreeSet::new();
        expr.visit(&mut |inner| match inner {
            Expr::Column(column) => drop(relations.insert(column.source)),
            Expr::Exists(block) => {
                let conjuncts = self.blocks[*block].conjuncts.iter();
                relations.extend(conjuncts.flat_map(|conjunct| self.collect_relations(conjunct)));
            }
            _ => {}
        });
        relations
    }

    fn arrange_joins(&self, block: &Block, root: usize) -> Result<Vec<BoundSource>> {
        let mut conjuncts = block.conjuncts.clone();
        let filter = take_filter(&mut conjuncts, root);
        let mut sources =
            vec![BoundSource { relation: root, link: None, filter, residual: vec![] }];
        let mut remaining: Vec<_> =
            block.relations.iter().filter(|&&relation| relation != root).collect();
        while let Some(&&first) = remaining.first() {
            let placed: Vec<_> = sources.iter().map(|source| source.relation).collect();
            let next = remaining.iter().enumerate().find_map(|(position, &&relation)| {
                Some((position, self.find_join_parent(relation, &placed, &conjuncts)?))
            });
            let Some((position, parent)) = next else {
                let relation = &self.binder.relations[first];
                let message = format!("the join to \"{}\" is not many-to-one", relation.alias);
                let fix = "equate its whole primary key, or another unique key, with columns of \
                           one other table; or use EXISTS, or aggregate it in a subquery of the select list";
                return Err(Problem::new(relation.line, message, fix));
            };
            let relation = *remaining.remove(position);
            sources.push(match self.binder.relations[relation].left_join.clone() {
                Some(on) if on.iter().any(contains_subquery) => {
                    let message = "a subquery in the ON of a LEFT JOIN is not supported";
                    let line = self.binder.relations[relation].line;
                    return Err(Problem::new(line, message, "move it to WHERE"));
                }
                Some(mut on) => {
                    let source = self.create_source(relation, parent, LinkKind::LeftJoin, &mut on);
                    BoundSource { residual: on, ..source }
                }
                None => self.create_source(relation, parent, LinkKind::InnerJoin, &mut conjuncts),
            });
        }
        sources[0].residual = conjuncts;
        Ok(sources)
    }

    /// Returns a placed relation each of whose rows has at most one partner in `relation`.
    fn find_join_parent(
        &self,
        relation: usize,
        placed: &[usize],
        conjuncts: &[Expr],
    ) -> Option<usize> {
        let own_relation = &self.binder.relations[relation];
        let mut on_columns = own_relation.left_join.iter().flatten().flat_map(collect_columns);
        if !on_columns.all(|column| column.source == relation || placed.contains(&column.source)) {
            return None;
        }
        let conjuncts = own_relation.left_join.as_deref().unwrap_or(conjuncts);
        placed.iter().copied().find(|&parent| {
            let linked = conjuncts.iter().filter_map(|expr| get_link_pair(expr, parent, relation));
            let mut columns: Vec<_> = linked.map(|(_, column)| column).collect();
            let is_linked = !columns.is_empty();
            columns.extend(list_constant_columns(conjuncts, relation));
            is_linked && own_relation.table.has_unique_key_within(&columns)
        })
    }

    /// Takes the link equalities and the filter of `relation` out of `conjuncts`.
    fn create_source(
        &self,
        relation: usize,
        parent: usize,
        kind: LinkKind,
        conjuncts: &mut Vec<Expr>,
    ) -> BoundSource {
        let mut columns: Vec<(usize, usize)> = Vec::new();
        conjuncts.retain(|conjunct| match get_link_pair(conjunct, parent, relation) {
            Some(pair) if columns.iter().all(|known| known.1 != pair.1) => {
                columns.push(pair);
                false
            }
            _ => true,
        });
        let parent_table = self.binder.relations[parent].table;
        let table = self.binder.relations[relation].table;
        let has_foreign_key = parent_table.foreign_keys.iter().any(|key| {
            key.referenced_table == table.name
                && key.columns.len() == columns.len()
                && columns.iter().all(|&(from, to)| {
                    let pair =
                        (parent_table.columns[from].name.clone(), table.columns[to].name.clone());
                    key.columns.contains(&pair)
                })
        });
        let link = Some(Link { parent, kind, columns, has_foreign_key });
        BoundSource { relation, link, filter: take_filter(conjuncts, relation), residual: vec![] }
    }

    /// Adds a source for each subquery of `conjuncts`, as a child of one of `parents`.
    fn add_subqueries(&mut self, conjuncts: &[Expr], parents: &[usize], root: usize) -> Result<()> {
        let mut blocks = Vec::new();
        for conjunct in conjuncts {
            conjunct.visit(&mut |inner| {
                if let Expr::Exists(block) = inner {
                    blocks.push(*block);
                }
            });
        }
        for block in blocks {
            if !self.tree.block_heads.contains_key(&block) {
                self.add_subquery(block, parents, root)?;
            }
        }
        Ok(())
    }

    fn add_subquery(&mut self, index: usize, parents: &[usize], root: usize) -> Result<()> {
        let Block { mut relations, mut conjuncts } = self.blocks[index].clone();
        if let Some(&relation) = relations.iter().find(|&&relation| self.is_left_joined(relation)) {
            let line = self.binder.relations[relation].line;
            let message = "a LEFT JOIN inside a subquery is not supported";
            return Err(Problem::new(line, message, "use JOIN, or a nested NOT EXISTS"));
        }
        let count_links = |&(head, parent): &(usize, usize)| {
            let pairs = conjuncts.iter().filter_map(|expr| get_link_pair(expr, parent, head));
            (pairs.count(), !list_constant_columns(&conjuncts, head).is_empty(), parent == root)
        };
        let pairs =
            relations.iter().flat_map(|&head| parents.iter().map(move |&parent| (head, parent)));
        let (head, parent) = pairs.rev().max_by_key(count_links).expect("a block has a relation");
        let (link_count, has_constant_column, _) = count_links(&(head, parent));
        let is_outer = |relation: &usize| !relations.contains(relation);
        let is_correlated =
            (conjuncts.iter().flat_map(collect_columns)).any(|column| is_outer(&column.source));
        if link_count == 0 && is_correlated && !has_constant_column {
            let relation = &self.binder.relations[head];
            let message = format!(
                "no equality links \"{}\" to the table of the enclosing query",
                relation.alias
            );
            let fix = "equate one of its columns, without a cast, with a column of that table or \
                       with a parameter";
            return Err(Problem::new(relation.line, message, fix));
        }
        relations.retain(|&relation| relation != head);
        let nested = self.nest_joins(relations, &mut conjuncts);
        let source = self.create_source(head, parent, LinkKind::Subquery, &mut conjuncts);
        conjuncts.extend(nested);
        self.tree.sources.push(BoundSource { residual: conjuncts.clone(), ..source });
        self.tree.block_heads.insert(index, head);
        self.add_subqueries(&conjuncts, &[head], head)
    }

    /// Rewrites `EXISTS (FROM head, a, b WHERE ...)` as `EXISTS (FROM head WHERE EXISTS (...))`:
    /// each connected group of `relations` takes its conjuncts into a block of its own.
    fn nest_joins(&mut self, mut relations: Vec<usize>, conjuncts: &mut Vec<Expr>) -> Vec<Expr> {
        let mut nested = Vec::new();
        while !relations.is_empty() {
            let mut block = Block { relations: vec![relations.remove(0)], conjuncts: Vec::new() };
            let mut position = 0;
            while let Some(&member) = block.relations.get(position) {
                let reads_member = |expr: &mut Expr| self.collect_relations(expr).contains(&member);
                for conjunct in conjuncts.extract_if(.., reads_member) {
                    let read = self.collect_relations(&conjunct);
                    block.relations.extend(relations.extract_if(.., |other| read.contains(other)));
                    block.conjuncts.push(conjunct);
                }
                position += 1;
            }
            self.blocks.push(block);
            nested.push(Expr::Exists(self.blocks.len() - 1));
        }
        nested
    }
}

/// Returns `(parent column, own column)` if `expr` equates them.
fn get_link_pair(expr: &Expr, parent: usize, relation: usize) -> Option<(usize, usize)> {
    match get_column_equality(expr, relation)? {
        (item, Expr::Column(other)) if other.source == parent => Some((other.column, item)),
        _ => None,
    }
}

/// The columns of `relation` that equal a parameter or a literal.
fn list_constant_columns(conjuncts: &[Expr], relation: usize) -> Vec<usize> {
    let equalities = conjuncts.iter().filter_map(|expr| get_column_equality(expr, relation));
    equalities.filter(|(_, value)| !reads_rows(value)).map(|(column, _)| column).collect()
}

fn take_filter(conjuncts: &mut Vec<Expr>, relation: usize) -> Vec<Expr> {
    let is_filter = |expr: &mut Expr| {
        !contains_subquery(expr)
            && collect_columns(expr).iter().all(|column| column.source == relation)
    };
    conjuncts.extract_if(.., is_filter).collect()
}
