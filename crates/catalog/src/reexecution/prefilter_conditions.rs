//! Finds the condition of a prefilter. It holds for each row that can change the statement's result, and only for rows that
//! the statement's equalities connect with a claim.

use std::collections::BTreeMap;

use muster_plan::{Expr, Function, Type, Value, quote_identifier, quote_literal};

use super::translation::{Translator, create_block};
use super::values::PADDED_TYPE;
use crate::binder::Block;
use crate::expr_tree::{collect_columns, reads_rows};

/// The search follows every chain of equalities that has no relation twice.
const STEP_COUNT_MAX: usize = 1_000;

/// The condition on the row `own` of `relation`. `None` if no equality leads to a claim.
pub(super) fn format_prefilter(
    translator: &Translator,
    root: &Block,
    relation: usize,
) -> Option<String> {
    let mut search =
        Search { translator, root, path: Vec::new(), step_count: 0, outer_count: None };
    let condition =
        search.format_restriction(relation, &translator.list_assumed_conjuncts(relation, root));
    condition.filter(|_| search.step_count <= STEP_COUNT_MAX)
}

/// Whether the `conjuncts` of a subquery connect `relation` with a claim, or with one of the `outer_count` relations before that subquery.
pub(super) fn is_restricted_within(
    translator: &Translator,
    (outer_count, conjuncts): (usize, &[Expr]),
    relation: usize,
) -> bool {
    let (root, mut required) = (&create_block(), Vec::new());
    conjuncts.iter().for_each(|conjunct| translator.add_required(conjunct, &mut required));
    required.extend(translator.list_assumed_conjuncts(relation, root));
    let mut search = Search {
        translator,
        root,
        path: Vec::new(),
        step_count: 0,
        outer_count: Some(outer_count),
    };
    relation < outer_count || search.format_restriction(relation, &required).is_some()
}

impl Translator<'_, '_> {
    /// The conjuncts without which no row of `relation` matters: those of its block, and of the blocks around that.
    fn list_assumed_conjuncts<'s>(&'s self, relation: usize, root: &'s Block) -> Vec<&'s Expr> {
        let blocks = Vec::from_iter(self.blocks.iter().chain([root]));
        let mut conjuncts = Vec::new();
        let mut index = blocks.iter().position(|block| block.relations.contains(&relation));
        // No block is around itself.
        for _ in &blocks {
            let Some(inner) = index else { break };
            blocks[inner].conjuncts.iter().for_each(|item| self.add_required(item, &mut conjuncts));
            let has_inner =
                |conjunct: &Expr| conjunct.contains(|expr| *expr == Expr::Exists(inner));
            index = blocks.iter().position(|block| block.conjuncts.iter().any(has_inner));
        }
        conjuncts
    }

    /// Adds the conjuncts of `condition`, and those of the subqueries that it requires.
    fn add_required<'s>(&'s self, condition: &'s Expr, conjuncts: &mut Vec<&'s Expr>) {
        let operands = match condition {
            Expr::And(operands) => operands,
            Expr::Exists(block) => &self.blocks[*block].conjuncts,
            other => return conjuncts.extend((!conjuncts.contains(&other)).then_some(other)),
        };
        operands.iter().for_each(|operand| self.add_required(operand, conjuncts));
    }
}

struct Search<'s, 'a, 't> {
    translator: &'s Translator<'a, 't>,
    root: &'s Block,
    /// The relations from the prefilter's own to the current one.
    path: Vec<usize>,
    step_count: usize,
    /// Present if only the existence of a condition matters. The relations before it, and the rows of a recursive query, then count as restricted.
    outer_count: Option<usize>,
}

impl<'s> Search<'s, '_, '_> {
    /// A condition on a row of `relation` that follows from `conjuncts`.
    fn format_restriction(&mut self, relation: usize, conjuncts: &[&'s Expr]) -> Option<String> {
        let joined = self.translator.relations[relation].left_join.iter().flatten();
        let mut conjuncts = conjuncts.to_vec();
        joined.for_each(|item| self.translator.add_required(item, &mut conjuncts));
        self.path.push(relation);
        let condition = self.format_conjuncts(relation, &conjuncts);
        self.path.pop();
        condition
    }

    fn format_conjuncts(&mut self, relation: usize, conjuncts: &[&'s Expr]) -> Option<String> {
        let translator = self.translator;
        self.step_count += 1;
        if self.step_count > STEP_COUNT_MAX {
            return None;
        }
        // PostgreSQL applies its policies to the prefilter too.
        if translator.exempt_relations.contains(&relation)
            && translator.text_facts.tables.contains_key(&relation)
        {
            return Some("true".into());
        }
        let (mut conditions, mut joins) = (Vec::new(), BTreeMap::<usize, Vec<&Expr>>::new());
        for &conjunct in conjuncts {
            let mut sources =
                Vec::from_iter(collect_columns(conjunct).iter().map(|column| column.source));
            sources.dedup();
            match (conjunct, sources.as_slice()) {
                (Expr::Or(_), _) => {}
                (_, &[source]) if source == relation && self.is_restriction(conjunct) => {
                    conditions.extend(self.format_expr(conjunct, None));
                }
                (_, &[left, right]) if left == relation || right == relation => {
                    joins
                        .entry(if left == relation { right } else { left })
                        .or_default()
                        .push(conjunct);
                }
                _ => {}
            }
        }
        // A claim of its own restricts the row.
        joins.retain(|other, _| conditions.is_empty() && !self.path.contains(other));
        for (other, equalities) in joins {
            conditions.extend(self.format_join((other, other), &equalities, conjuncts));
        }
        if !conditions.is_empty() {
            return Some(conditions.join(" AND "));
        }
        conjuncts.iter().find_map(|&conjunct| {
            let Expr::Or(branches) = conjunct else { return None };
            translator.has_claim(branches).then_some(())?;
            let format_branch = |branch: &'s Expr| {
                let mut required = Vec::new();
                translator.add_required(branch, &mut required);
                // A role grants every row, unless it is beside a claim.
                if !reads_rows(branch) {
                    let roles = required.iter().filter(|item| self.is_restriction(item));
                    return roles.into_iter().find_map(|role| self.format_expr(role, None));
                }
                required.extend(conjuncts.iter().filter(|other| **other != conjunct));
                self.format_conjuncts(relation, &required)
            };
            let texts = branches.iter().map(format_branch).collect::<Option<Vec<_>>>()?;
            Some(format!("({})", texts.join(" OR ")))
        })
    }

    /// The condition that a restricted row of `source` meets `equalities`, which name it as the relation `other`.
    fn format_join(
        &mut self,
        (other, source): (usize, usize),
        equalities: &[&Expr],
        conjuncts: &[&'s Expr],
    ) -> Option<String> {
        let translator = self.translator;
        let derived = translator.derived_relations.iter().find(|item| item.relation == source);
        let is_recursive = derived.is_some_and(|item| !item.recursive_sources.is_empty());
        if self.outer_count.is_some_and(|count| source < count || is_recursive) {
            return Some("true".into());
        } else if let Some(derived) = derived {
            let sources = derived.sources.as_ref().filter(|_| !is_recursive)?;
            let format_source = |&source: &usize| {
                let conjuncts = translator.list_assumed_conjuncts(source, self.root);
                self.format_join((other, source), equalities, &conjuncts)
            };
            let texts = sources.iter().map(format_source).collect::<Option<Vec<_>>>()?;
            return Some(format!("({})", texts.join(" OR ")));
        }
        // The query's role may get other rows of a table than a function's owner.
        let is_of_owner = translator.has_role
            && self.outer_count.is_none()
            && translator.effects.owner_relations.contains(&source)
            && !translator.text_facts.tables.contains_key(&source);
        if is_of_owner || self.path.contains(&source) {
            return None;
        }
        let texts =
            equalities.iter().filter_map(|item| self.format_expr(item, Some((other, source))));
        let equalities =
            Some(Vec::from_iter(texts).join(" AND ")).filter(|text| !text.is_empty())?;
        let restriction = self.format_restriction(source, conjuncts)?;
        let table = translator.relations[source].table.name.to_sql();
        Some(format!(
            "EXISTS (SELECT FROM {table} AS row_{source} WHERE {equalities} AND {restriction})"
        ))
    }

    /// Whether `conjunct`, which reads at most one relation, has a claim or selects public rows.
    fn is_restriction(&self, conjunct: &Expr) -> bool {
        let Translator { schema, relations, .. } = self.translator;
        if let Expr::IsNull(operand) = conjunct
            && let Expr::Column(column) = **operand
        {
            return schema.access.has_public_nulls(relations[column.source].table, column.column);
        }
        self.translator.has_claim(std::slice::from_ref(conjunct))
    }

    /// `None` if the SQL of `expr` is not known. `renaming` has a relation of `expr`, and the one whose row takes its place.
    fn format_expr(&self, expr: &Expr, renaming: Option<(usize, usize)>) -> Option<String> {
        let translator = self.translator;
        let format = |operand: &Expr| self.format_expr(operand, renaming);
        Some(match expr {
            Expr::Column(column) => {
                let source = renaming
                    .filter(|pair| pair.0 == column.source)
                    .map_or(column.source, |pair| pair.1);
                let alias =
                    if source == self.path[0] { "own".into() } else { format!("row_{source}") };
                format!(
                    "{alias}.{}",
                    quote_identifier(
                        &translator.relations[source].table.columns[column.column].name
                    )
                )
            }
            Expr::Parameter(index) if *index < translator.statement.parameter_types.len() => {
                format!("${}", index + 1)
            }
            Expr::Parameter(index) => {
                let claim = &translator.parameters[*index];
                let operator = if claim.value_type == Type::Jsonb { "->" } else { "->>" };
                format!(
                    "CAST(CAST(pg_catalog.current_setting('request.jwt.claims') AS pg_catalog.jsonb) OPERATOR(pg_catalog.{operator}) {} AS {})",
                    quote_literal(&claim.name),
                    claim.value_type.to_sql()
                )
            }
            Expr::Literal(Value::Text(text), Type::Text(_)) => {
                format!("CAST({} AS pg_catalog.text)", quote_literal(text))
            }
            Expr::Cast { operand, .. } => {
                format!(
                    "CAST({} AS {})",
                    format(operand)?,
                    translator.text_facts.find_cast_type(expr)?.to_sql()
                )
            }
            Expr::IsNull(operand) => format!("({} IS NULL)", format(operand)?),
            Expr::Compare { comparison, left, right } => {
                let cast =
                    if comparison.operand_type == PADDED_TYPE { "::pg_catalog.bpchar" } else { "" };
                format!("({}{cast} OPERATOR(pg_catalog.=) {}{cast})", format(left)?, format(right)?)
            }
            Expr::CompareArray { comparison, left, array, .. }
                if comparison.operand_type != PADDED_TYPE =>
            {
                format!("({} OPERATOR(pg_catalog.=) ANY ({}))", format(left)?, format(array)?)
            }
            Expr::Call { function, arguments, .. } => {
                let arguments = arguments.iter().map(format).collect::<Option<Vec<_>>>()?;
                let has_own_collation = !translator.text_facts.has_collate_clause;
                match function {
                    Function::Overlaps => {
                        format!("({})", arguments.join(" OPERATOR(pg_catalog.&&) "))
                    }
                    Function::JsonGetText => {
                        format!("({})", arguments.join(" OPERATOR(pg_catalog.->>) "))
                    }
                    Function::Lower if has_own_collation => {
                        format!("pg_catalog.lower({})", arguments[0])
                    }
                    Function::Upper if has_own_collation => {
                        format!("pg_catalog.upper({})", arguments[0])
                    }
                    _ => return None,
                }
            }
            _ => return None,
        })
    }
}
