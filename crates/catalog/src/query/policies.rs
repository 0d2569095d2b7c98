//! Adds a role's row-level security policies to the conditions of a query.
//!
//! The policies read the token through the settings and functions of PostgREST and Supabase. Each
//! such expression becomes a claim.

use muster_plan::{Parameter, QualifiedName, Type};

use super::policy_subqueries::rewrite_scalar_subqueries;
use crate::annotations::{REPLACES_POLICIES, format_table_name};
use crate::binder::Relation;
use crate::definition::ParsedDefinition;
use crate::diagnostic::{Problem, Result};
use crate::schema::{Schema, TableSchema};
use crate::syntax::{
    FromItem, JoinConstraint, Node, NodeKind, Select, SelectItem, Statement, TypeName,
    parse_expression,
};

/// A policy can read a table whose policy reads the first again.
const EXPANSION_COUNT_MAX: usize = 32;

/// What [`apply_policies`] has added to a query.
#[derive(Default)]
pub(crate) struct AppliedPolicies {
    /// One element per reference to a table.
    pub tables: Vec<QualifiedName>,
    /// Each parameter that a policy reads, and whether it reads it as JSON.
    claims: Vec<(usize, bool)>,
}

struct Rewriter<'a> {
    schema: &'a Schema,
    role: Option<&'a str>,
    definition: &'a mut ParsedDefinition,
    applied: AppliedPolicies,
}

/// Also makes claims of the query's own `auth.uid()` and its relatives.
pub(crate) fn apply_policies(
    schema: &Schema,
    definition: &mut ParsedDefinition,
) -> Result<AppliedPolicies> {
    let role = definition.annotations.role.clone();
    let mut select = definition.get_select()?.clone();
    let mut rewriter =
        Rewriter { schema, role: role.as_deref(), definition, applied: Default::default() };
    rewriter.secure_select(&mut select)?;
    let applied = rewriter.applied;
    definition.statements[0].1 = Statement::Select(select);
    Ok(applied)
}

impl AppliedPolicies {
    /// The problem may be in a policy, which the application's SQL does not show.
    pub fn explain_problem(&self, mut problem: Problem) -> Problem {
        let mut tables: Vec<_> = self.tables.iter().map(format_table_name).collect();
        tables.sort();
        tables.dedup();
        if !tables.is_empty() {
            problem.fix += &format!(
                ". If the cause is in a policy of {}, write its condition in this SQL, and name the \
                 table in a line \"-- {REPLACES_POLICIES}:\"",
                tables.join(" or ")
            );
        }
        problem
    }

    /// A parameter has one type, and a cast between JSON and text is not what `->>` does.
    pub fn check_claims(&self, parameters: &[Parameter], line: usize) -> Result<()> {
        let is_json =
            |index: usize| matches!(parameters[index].value_type, Type::Json | Type::Jsonb);
        match self.claims.iter().find(|(index, expected)| is_json(*index) != *expected) {
            Some(&(index, _)) => {
                let name = &parameters[index].name;
                let message = format!("the claim {name} is read both as JSON and as another type");
                Err(Problem::new(line, message, "read it in one way"))
            }
            None => Ok(()),
        }
    }
}

impl Rewriter<'_> {
    fn secure_select(&mut self, select: &mut Select) -> Result<()> {
        select.iter_branches_mut().try_for_each(|branch| self.secure_select(branch))?;
        for item in &mut select.from {
            let Some(policy) = self.create_condition(item)? else { continue };
            match &mut item.constraint {
                JoinConstraint::On(on) if item.is_left_join => {
                    *on = conjoin(Some(on.clone()), policy)
                }
                _ if item.is_left_join => {
                    let message = "a LEFT JOIN with USING is not supported with a policy";
                    return Err(Problem::new(item.line, message, "use ON"));
                }
                _ => select.condition = Some(conjoin(select.condition.take(), policy)),
            }
        }
        // The tables that a policy reads have their policies too.
        select.list_nodes_mut().into_iter().try_for_each(|node| self.secure_node(node))
    }

    fn secure_node(&mut self, node: &mut Node) -> Result<()> {
        self.replace_claim(node);
        let (operands, subquery) = node.get_parts_mut();
        operands.into_iter().try_for_each(|operand| self.secure_node(operand))?;
        subquery.map_or(Ok(()), |select| self.secure_select(select))
    }

    /// Any permissive policy must hold, and every restrictive one.
    fn create_condition(&mut self, item: &FromItem) -> Result<Option<Node>> {
        let table = self.schema.find_table(&item.name).filter(|table| table.has_row_security);
        let (Some(table), Some(role)) = (table, self.role) else { return Ok(None) };
        let line = item.line;
        let alias = item.alias.as_ref().or(item.name.last()).cloned().unwrap_or_default();
        let relation = Relation { table, alias, line, left_join: None };
        if self.definition.annotations.replaced_policies.has_table(&relation) {
            return Ok(None);
        }
        let refuse = |message: String, rewrite: &str| {
            let name = format_table_name(&table.name);
            let fix = format!(
                "{rewrite}write the condition in this SQL, and add the line \"-- {REPLACES_POLICIES}: {name}\""
            );
            Problem::new(line, message, fix)
        };
        self.applied.tables.push(table.name.clone());
        if self.applied.tables.len() > EXPANSION_COUNT_MAX {
            return Err(refuse(format!("the policies of {} are recursive", table.name), ""));
        }
        let claim_count = self.applied.claims.len();
        let (mut permissive, mut restrictive) = (Vec::new(), Vec::new());
        for policy in
            self.schema.policies.iter().filter(|policy| policy.applies_to(&table.name, role))
        {
            let mut node = parse_expression(&policy.condition).ok_or_else(|| {
                refuse(
                    format!("a policy of {} cannot be parsed: {}", table.name, policy.condition),
                    "",
                )
            })?;
            self.adapt_node(&mut node, table, &relation.alias, line);
            rewrite_scalar_subqueries(self.schema, &mut node);
            if node.contains(|kind| matches!(kind, NodeKind::ScalarSubquery(_))) {
                let message = format!(
                    "a policy of {} has a scalar subquery, so a device would receive the rows that it hides",
                    table.name
                );
                return Err(refuse(
                    message,
                    "use EXISTS or IN in the policy, or select one column by a unique key there; or ",
                ));
            }
            if policy.is_permissive { &mut permissive } else { &mut restrictive }.push(node);
        }
        if self.applied.claims.len() > claim_count {
            self.definition.policy_tables.push(table.name.clone());
            let claims = self.applied.claims[claim_count..].iter().map(|claim| claim.0);
            self.definition.claims_in_policies.extend(claims);
        }
        let any_permissive = match permissive.len() {
            0 => {
                let message =
                    format!("no policy and privilege let the role {role} read {}", table.name);
                return Err(refuse(message, "name another role; or "));
            }
            1 => permissive.remove(0),
            _ => Node { kind: NodeKind::Or(permissive), line },
        };
        Ok(Some(restrictive.into_iter().fold(any_permissive, |all, item| conjoin(Some(all), item))))
    }

    /// Returns whether `node` read a claim.
    fn replace_claim(&mut self, node: &mut Node) -> bool {
        let Some((claim, type_name)) = match_claim(node) else { return false };
        let names = &mut self.definition.parameter_names;
        let name = format!("auth_{claim}");
        let index = names.iter().position(|known| *known == name).unwrap_or_else(|| {
            names.push(name);
            names.len() - 1
        });
        self.definition.policy_claims.push(index);
        self.applied.claims.push((index, is_json_type(&type_name)));
        node.kind = NodeKind::Cast(
            Node { kind: NodeKind::Parameter(index), line: node.line }.into(),
            type_name,
        );
        true
    }

    /// Makes a policy of `table` read the relation `alias` and the claims. Its own subqueries get
    /// aliases that no other part of the query has.
    fn adapt_node(&mut self, node: &mut Node, table: &TableSchema, alias: &str, line: usize) {
        *node = unwrap_select(node).clone();
        node.line = line;
        if self.replace_claim(node) {
            return;
        }
        let number = self.applied.tables.len();
        let rename = |name: &str| format!("{name} in policy {number}");
        match &mut node.kind {
            NodeKind::Column(name) => {
                let column = name.pop().unwrap_or_default();
                let inner = name.last().filter(|qualifier| **qualifier != *table.name.name);
                *name = vec![inner.map_or_else(|| alias.to_owned(), |item| rename(item)), column];
            }
            NodeKind::Unsupported(problem) => problem.line = line,
            _ => {}
        }
        let (mut operands, subquery) = node.get_parts_mut();
        if let Some(select) = subquery {
            select.line = line;
            for item in &mut select.from {
                item.alias = item.alias.as_ref().or(item.name.last()).map(|alias| rename(alias));
                item.line = line;
            }
            operands.extend(select.list_nodes_mut());
        }
        operands.into_iter().for_each(|operand| self.adapt_node(operand, table, alias, line));
    }
}

fn conjoin(left: Option<Node>, right: Node) -> Node {
    let line = right.line;
    match left {
        Some(left) => Node { kind: NodeKind::And(vec![left, right]), line },
        None => right,
    }
}

/// Returns `value` for `(SELECT value)`, which policies use to evaluate a function once.
fn unwrap_select(node: &Node) -> &Node {
    match &node.kind {
        NodeKind::ScalarSubquery(select)
            if select.from.is_empty() && select.condition.is_none() && select.limit.is_none() =>
        {
            match select.items.as_slice() {
                [SelectItem::Expression { node, .. }] => unwrap_select(node),
                _ => node,
            }
        }
        _ => node,
    }
}

fn match_call(node: &Node) -> Option<(&str, &[Node])> {
    match &unwrap_select(node).kind {
        NodeKind::Call(name, arguments) => Some((name, arguments)),
        _ => None,
    }
}

/// PostgreSQL prints a text constant with a cast.
fn match_text(node: &Node) -> Option<&str> {
    match &node.kind {
        NodeKind::String(text) => Some(text),
        NodeKind::Cast(operand, _) => match_text(operand),
        _ => None,
    }
}

fn is_json_type(type_name: &TypeName) -> bool {
    type_name.name.last().is_some_and(|name| name == "json" || name == "jsonb")
}

/// Whether `node` is the token's payload.
fn is_payload(node: &Node) -> bool {
    match (match_call(node), &unwrap_select(node).kind) {
        (Some(("auth.jwt", [])), _) => true,
        (Some(("current_setting", [name, ..])), _) => {
            match_text(name) == Some("request.jwt.claims")
        }
        (Some(("nullif", [operand, empty])), _) => {
            match_text(empty) == Some("") && is_payload(operand)
        }
        (_, NodeKind::Cast(operand, type_name)) => is_json_type(type_name) && is_payload(operand),
        _ => false,
    }
}

/// Returns the name and the type of the claim that `node` reads.
fn match_claim(node: &Node) -> Option<(&str, TypeName)> {
    let (claim, type_name) = match (match_call(node), &unwrap_select(node).kind) {
        (Some(("auth.uid", [])), _) => ("sub", "uuid"),
        (Some(("auth.role", [])), _) => ("role", "text"),
        (Some(("auth.email", [])), _) => ("email", "text"),
        (Some(("current_setting", [name, ..])), _) => {
            (match_text(name)?.strip_prefix("request.jwt.claim.")?, "text")
        }
        (Some(("->>", [payload, key])), _) if is_payload(payload) => (match_text(key)?, "text"),
        (Some(("->", [payload, key])), _) if is_payload(payload) => (match_text(key)?, "jsonb"),
        // `(payload ->> 'depot_id')::integer` is an integer claim, which a token may hold as a number.
        (_, NodeKind::Cast(operand, type_name)) if !is_json_type(type_name) => {
            let (claim, _) = match_claim(operand).filter(|(_, inner)| inner.name == ["text"])?;
            return Some((claim, type_name.clone()));
        }
        _ => return None,
    };
    Some((
        claim,
        TypeName { name: vec![type_name.to_owned()], modifiers: Vec::new(), is_array: false },
    ))
}
