//! Builds the statement that runs after an overflow, which may have been on a row that the token may not read.
//!
//! A materialized WITH query takes the place of each table on which a condition can overflow. It has only the rows that
//! the statement's equalities connect with a claim. No other row changes the result. The views are inlined, so that they read it too.

use std::collections::{BTreeMap, BTreeSet};

use muster_plan::{ColumnRef, Expr, QualifiedName, Type, quote_identifier};
use sqlparser::tokenizer::Token;

use super::translation::Translator;
use super::values::PADDED_TYPE;
use crate::binder::Block;
use crate::source::{fold_identifier, tokenize};

/// The WITH queries, each by the name of the table or the view that it replaces.
pub(super) struct Prefilters(BTreeMap<QualifiedName, String>);

impl Prefilters {
    /// The WITH clause for the result of [`Self::replace_names`]. It has the statement's placeholders.
    pub fn format_clause(&self) -> String {
        let queries =
            self.0.iter().map(|(name, sql)| format!("{} AS {sql}", quote_identifier(&name.name)));
        format!("WITH RECURSIVE {}", Vec::from_iter(queries).join(", "))
    }

    /// Removes the schema from each replaced name in `sql`, which PostgreSQL has printed.
    pub fn replace_names(&self, sql: &str) -> String {
        let (mut replaced, mut start) = (String::new(), 0);
        for tokens in tokenize(sql).0.windows(3) {
            if let [Token::Word(schema), Token::Period, Token::Word(name)] =
                [0, 1, 2].map(|index| &tokens[index].0.token)
            {
                let [schema, name] =
                    [schema, name].map(|word| fold_identifier(&word.value, word.quote_style));
                if self.0.contains_key(&QualifiedName::new(&schema, &name)) {
                    replaced += &sql[start..tokens[0].1.start];
                    start = tokens[2].1.start;
                }
            }
        }
        replaced + &sql[start..]
    }
}

impl Translator<'_, '_> {
    /// `None` if no table needs and has a prefilter. The first `parameter_count` parameters have placeholders.
    pub fn create_prefilters(&self, root: &Block, parameter_count: usize) -> Option<Prefilters> {
        let exposed = self.guards.overflow_relations.iter();
        let exposed = exposed.filter(|&&relation| !self.has_own_restriction(relation, root));
        let names =
            BTreeSet::from_iter(exposed.map(|&relation| &self.relations[relation].table.name));
        let create_query = |name: &QualifiedName| {
            let relations = self
                .used_columns
                .keys()
                .filter(|&&index| self.relations[index].table.name == *name);
            let conditions = relations.map(|&relation| {
                let conjuncts = self.list_assumed_conjuncts(relation, root);
                let mut search = Search {
                    translator: self,
                    conjuncts,
                    parameter_count,
                    visited: BTreeSet::new(),
                };
                search.format_restriction(relation, "own")
            });
            let condition = conditions.collect::<Option<Vec<_>>>()?.join(" OR ");
            let sql =
                format!("MATERIALIZED (SELECT * FROM {} AS own WHERE {condition})", name.to_sql());
            Some((name.clone(), sql))
        };
        let mut prefilters = Prefilters(names.into_iter().filter_map(create_query).collect());
        // An inlined view would lose its owner's privileges and policies.
        if prefilters.0.is_empty() || self.has_role {
            return None;
        }
        let views = self.statement.relations.values();
        let views =
            Vec::from_iter(views.filter_map(|view| Some((&view.name, view.view_sql.as_ref()?))));
        prefilters.0.extend(views.iter().map(|&(name, _)| (name.clone(), String::new())));
        for (name, sql) in views {
            let sql = prefilters.replace_names(sql.trim_end_matches(';'));
            prefilters.0.insert(name.clone(), format!("NOT MATERIALIZED ({sql})"));
        }
        self.are_names_free(&prefilters).then_some(prefilters)
    }

    /// Whether each name without its schema refers to its WITH query, and to the same rows.
    fn are_names_free(&self, prefilters: &Prefilters) -> bool {
        let names =
            BTreeSet::from_iter(prefilters.0.keys().map(|name| name.name.replace('\\', "")));
        let mut is_free = names.len() == prefilters.0.len();
        let views = self.statement.relations.values().filter_map(|relation| relation.view.as_ref());
        for tree in self.statement.trees.iter().chain(views) {
            tree.visit(&mut |node| {
                let table =
                    node.get_number("relid").and_then(|id| self.statement.relations.get(&id));
                let has_only = table.is_some_and(|table| table.view.is_none())
                    && node.get_text("inh") == "false";
                is_free &=
                    !has_only && !names.contains(&node.get_text("ctename").replace('\\', ""));
            });
        }
        is_free
    }

    /// The conjuncts without which no row of `relation` matters: those of its block, and of the blocks around that.
    fn list_assumed_conjuncts<'s>(&'s self, relation: usize, root: &'s Block) -> Vec<&'s Expr> {
        let blocks = Vec::from_iter(self.blocks.iter().chain([root]));
        let mut conjuncts = Vec::new();
        let mut index = blocks.iter().position(|block| block.relations.contains(&relation));
        // No block is around itself.
        for _ in &blocks {
            let Some(inner) = index else { break };
            conjuncts.extend(&blocks[inner].conjuncts);
            let has_inner =
                |conjunct: &Expr| conjunct.contains(|expr| *expr == Expr::Exists(inner));
            index = blocks.iter().position(|block| block.conjuncts.iter().any(has_inner));
        }
        let subqueries = conjuncts.iter().filter_map(|conjunct| match conjunct {
            Expr::Exists(block) => Some(&self.blocks[*block].conjuncts),
            _ => None,
        });
        let required = Vec::from_iter(subqueries.flatten());
        [conjuncts, required].concat()
    }
}

/// Follows the equalities from one relation to the claims.
struct Search<'s, 'a, 't> {
    translator: &'s Translator<'a, 't>,
    conjuncts: Vec<&'s Expr>,
    parameter_count: usize,
    visited: BTreeSet<usize>,
}

impl Search<'_, '_, '_> {
    /// A condition on the row `alias` of `relation`. `None` if no equality leads to a claim.
    fn format_restriction(&mut self, relation: usize, alias: &str) -> Option<String> {
        let relations = &self.translator.relations;
        self.visited.insert(relation);
        let (mut conditions, mut joins) = (Vec::new(), BTreeMap::<usize, Vec<String>>::new());
        for conjunct in
            self.conjuncts.iter().copied().chain(relations[relation].left_join.iter().flatten())
        {
            let sides = match conjunct {
                Expr::Compare { comparison, .. } | Expr::CompareArray { comparison, .. }
                    if comparison.operand_type == PADDED_TYPE =>
                {
                    continue;
                }
                Expr::CompareArray { left, array, .. } => vec![(&**left, &**array)],
                _ => conjunct.iter_equal_sides().collect(),
            };
            let quantifier = if matches!(conjunct, Expr::CompareArray { .. }) { "ANY" } else { "" };
            for (own, other) in sides {
                let Expr::Column(own) = *own else { continue };
                let Some(name) = self.format_column(own).filter(|_| own.source == relation) else {
                    continue;
                };
                let comparison = format!("{alias}.{name} OPERATOR(pg_catalog.=) {quantifier}");
                match *other {
                    Expr::Parameter(index)
                        if index < self.parameter_count
                            && self.translator.parameters[index].is_claim =>
                    {
                        conditions.push(format!("{comparison}(${})", index + 1));
                    }
                    Expr::Column(other) => {
                        let equality = self
                            .format_column(other)
                            .map(|name| format!("{comparison}(row_{}.{name})", other.source));
                        equality.into_iter().for_each(|equality| {
                            joins.entry(other.source).or_default().push(equality)
                        });
                    }
                    _ => {}
                }
            }
        }
        for (other, equalities) in joins {
            let other_alias = format!("row_{other}");
            if !self.visited.contains(&other)
                && let Some(restriction) = self.format_restriction(other, &other_alias)
            {
                let (table, equalities) =
                    (relations[other].table.name.to_sql(), equalities.join(" AND "));
                conditions.push(format!("EXISTS (SELECT FROM {table} AS {other_alias} WHERE {equalities} AND {restriction})"));
            }
        }
        (!conditions.is_empty()).then(|| conditions.join(" AND "))
    }

    /// `None` for a column of a derived relation, and of a type whose `=` may not be the statement's.
    fn format_column(&self, column: ColumnRef) -> Option<String> {
        self.translator.used_columns.get(&column.source)?;
        let schema = &self.translator.relations[column.source].table.columns[column.column];
        let value_type = schema.value_type.as_ref()?;
        (value_type.is_integer() || matches!(value_type, Type::Text(_) | Type::Uuid))
            .then(|| quote_identifier(&schema.name))
    }
}
