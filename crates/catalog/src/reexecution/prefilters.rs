//! Builds the statement that runs after an error, which may have been on a row that the token may not read.
//!
//! A materialized WITH query takes the place of each table for which `prefilter_conditions` has a condition. No other row
//! changes the result. The views are inlined, so that they read it too. A query is refused if a table needs one and has none.

use std::collections::{BTreeMap, BTreeSet};

use muster_plan::{Expr, QualifiedName, Type, quote_identifier};
use sqlparser::tokenizer::Token;

use super::guards::Failure;
use super::prefilter_conditions::format_prefilter;
use super::resolution::ResolvedRelation;
use super::translation::Translator;
use super::tree::Tree;
use crate::binder::Block;
use crate::diagnostic::Result;
use crate::source::{fold_identifier, tokenize};

/// What the prefilters need to know about the text of the statement and its views.
#[derive(Default)]
pub(super) struct TextFacts<'t> {
    /// By relation: the tables that it names, unlike those of functions and policies.
    pub tables: BTreeMap<usize, &'t ResolvedRelation>,
    pub views: Vec<&'t ResolvedRelation>,
    /// Each cast of a claim, with its type if that is built in and has no modifier.
    casts: Vec<(Expr, Option<Type>)>,
    pub has_collate_clause: bool,
}

impl TextFacts<'_> {
    /// `expr` is the translation of the cast `node`, which lacks its type.
    pub fn add_cast(&mut self, expr: &Expr, node: &Tree) {
        let has_modifier =
            node.get_list("args").len() > 1 || !matches!(node.get_text("resulttypmod"), "" | "-1");
        let id = node.get_number("funcresulttype").or(node.get_number("resulttype"));
        let value_type = id.and_then(|id| Type::from_oid(id, -1)).filter(|_| !has_modifier);
        self.casts.push((expr.clone(), value_type));
    }

    /// `None` if casts to different types have the translation `expr`.
    pub fn find_cast_type(&self, expr: &Expr) -> Option<&Type> {
        let mut types =
            self.casts.iter().filter(|cast| cast.0 == *expr).map(|cast| cast.1.as_ref());
        let first = types.next()?;
        first.filter(|_| types.all(|other| other == first))
    }
}

pub(super) struct PrefilteredStatement {
    pub sql: String,
    /// See [`super::ExecutableQuery::is_prefiltered_without_role`].
    pub omits_role: bool,
}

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
    /// Refuses one of `failures` that needs a prefilter and can have none. `format_statement` gives the statement's SQL.
    pub fn create_prefiltered_statement(
        &self,
        root: &Block,
        failures: &[&Failure],
        format_statement: impl Fn(&Prefilters) -> String,
    ) -> Result<Option<PrefilteredStatement>> {
        let get_name = |relation: usize| &self.relations[relation].table.name;
        let unguarded =
            Vec::from_iter(failures.iter().copied().filter(|item| !self.follows_claim(item, root)));
        let refuse = |failure: &Failure, cause: &str| {
            let message = format!(
                "{}, and no node can exclude such rows first, because {cause}",
                self.format_failure(failure)
            );
            let fix = "use its result only in the outermost WHERE or select list, compute with integers that are cast to \
                       numeric, or equate a column of that table with an :auth_ parameter beside it";
            self.refuse(message, fix)
        };
        let Some(omits_role) = self.choose_role() else {
            let cause = "the query has both policies and a view whose tables its role does not read as the view's owner does";
            return unguarded.first().map_or(Ok(None), |failure| Err(refuse(failure, cause)));
        };
        let mut queries = BTreeMap::new();
        for (&relation, table) in &self.text_facts.tables {
            let is_readable = !self.has_role || omits_role || table.is_wholly_readable;
            let is_needed = !self.exempt_relations.contains(&relation)
                && !self.schema.access.is_public(self.relations[relation].table);
            let condition = (is_readable && is_needed)
                .then(|| format_prefilter(self, root, relation))
                .flatten();
            let conditions = queries.entry(&table.name).or_insert(Some(Vec::new()));
            *conditions =
                conditions.take().zip(condition).map(|(known, own)| [known, vec![own]].concat());
        }
        for failure in &unguarded {
            if !self.text_facts.tables.contains_key(&failure.relation) {
                return Err(refuse(failure, "a function reads that table"));
            } else if queries[get_name(failure.relation)].is_none() {
                return Err(refuse(
                    failure,
                    "no chain of equalities connects each use of that table with a claim",
                ));
            }
        }
        // A WITH query has no primary key and no row type, which the statement can need of some tables.
        let mut cause = String::new();
        for selection in [None, Some(failures), Some(&unguarded)] {
            let is_selected = |name| {
                selection
                    .is_none_or(|items| items.iter().any(|item| get_name(item.relation) == name))
            };
            let selected = queries.iter().filter(|query| is_selected(*query.0));
            let selected = selected.filter_map(|(&name, conditions)| {
                let condition = conditions.as_ref()?.join(" OR ");
                let sql = format!(
                    "MATERIALIZED (SELECT * FROM {} AS own WHERE {condition})",
                    name.to_sql()
                );
                Some((name.clone(), sql))
            });
            let mut prefilters = Prefilters(selected.collect());
            if prefilters.0.is_empty() {
                return Ok(None);
            }
            self.add_views(&mut prefilters);
            if !self.are_names_free(&prefilters) {
                cause = "the query has ONLY, or the same name for two of its tables, views and WITH queries".into();
                continue;
            }
            let sql = format_statement(&prefilters);
            match self.schema.probes.find_objection(&sql, self.statement.parameter_types.len()) {
                Some(objection) => {
                    cause = format!("the query needs the table's key or row type ({objection})")
                }
                None => return Ok(Some(PrefilteredStatement { sql, omits_role })),
            }
        }
        unguarded.first().map_or(Ok(None), |failure| Err(refuse(failure, &cause)))
    }

    /// Whether the statement with inlined views must run without the query's role. `None` if it has other rows either way.
    fn choose_role(&self) -> Option<bool> {
        let is_read_alike = |(relation, table): (&usize, &&ResolvedRelation)| {
            !self.effects.owner_relations.contains(relation)
                || (table.is_wholly_readable && !self.relations[*relation].table.has_row_security)
        };
        if !self.has_role || self.text_facts.tables.iter().all(is_read_alike) {
            return Some(false);
        }
        let has_policies = self.relations.iter().any(|relation| relation.table.has_row_security);
        (!has_policies && !self.effects.has_declared_call).then_some(true)
    }

    fn add_views(&self, prefilters: &mut Prefilters) {
        let views = &self.text_facts.views;
        prefilters.0.extend(views.iter().map(|view| (view.name.clone(), String::new())));
        for view in views {
            let sql = view.view_sql.as_deref().unwrap_or_default().trim_end_matches(';');
            let sql = format!("NOT MATERIALIZED ({})", prefilters.replace_names(sql));
            prefilters.0.insert(view.name.clone(), sql);
        }
    }

    /// Whether each name without its schema refers to its WITH query, and to the same rows.
    fn are_names_free(&self, prefilters: &Prefilters) -> bool {
        let names =
            BTreeSet::from_iter(prefilters.0.keys().map(|name| name.name.replace('\\', "")));
        let mut is_free = names.len() == prefilters.0.len();
        let views = self.text_facts.views.iter().filter_map(|relation| relation.view.as_ref());
        for tree in self.statement.trees.iter().chain(views) {
            tree.visit(&mut |node| {
                let table =
                    node.get_number("relid").and_then(|id| self.statement.relations.get(&id));
                let has_only = table.is_some_and(|table| {
                    table.view.is_none() && prefilters.0.contains_key(&table.name)
                }) && node.get_text("inh") == "false";
                is_free &=
                    !has_only && !names.contains(&node.get_text("ctename").replace('\\', ""));
            });
        }
        is_free
    }
}
