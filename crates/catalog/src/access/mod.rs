//! Refuses a definition that lets a device read or write rows that no token claim restricts.
//!
//! Every table of every statement must be restricted (`analysis`), and so must every value that a
//! mutation writes (`writes`, `values`) to a column on which a restriction relies (`references`).
//! A restriction passes between tables by `links`. No decision depends on the name of a table, a
//! column or a claim: what keys cannot say is in the application's `declarations`.

mod analysis;
mod claim_keys;
mod declarations;
mod derived;
mod injectivity;
mod links;
mod references;
mod roles;
mod untyped_columns;
mod values;
mod writes;

use std::collections::BTreeSet;

use muster_plan::ColumnRef;

pub(crate) use self::analysis::Statement;
use self::analysis::{Analysis, Facts, Origin};
pub(crate) use self::claim_keys::ClaimKeys;
use self::declarations::PUBLIC;
pub use self::declarations::{ACCESS_FILE, AccessDeclarations};
pub(crate) use self::declarations::{DeclaredFunctions, format_declared_table};
pub(crate) use self::derived::{DerivedRelation, check_resolved_access};
use self::links::suggest_link;
pub(crate) use self::references::References;
pub(crate) use self::writes::{Write, check_mutation_access, check_mutation_references};
use crate::annotations::{Annotations, REPLACES_POLICIES, ROLE, UNRESTRICTED, format_table_name};
use crate::binder::{Binder, Block, Relation};
use crate::diagnostic::{Problem, Result};
use crate::expr_tree::collect_columns;
use crate::guard_order::{UnguardedForm, count_fallible_conditions, find_unguarded_form};
use crate::source::StatementText;

/// What the check needs to know about a definition beside its statements.
pub(crate) struct Access<'d> {
    pub annotations: &'d Annotations,
    /// The index and name of each parameter that is a claim.
    pub claims: Vec<(usize, String)>,
    pub is_under_role: bool,
    /// The tables whose compiled policies read a claim, and so decide which rows a token gets.
    pub policy_tables: &'d [muster_plan::QualifiedName],
    /// The claims that the policies read. They are no roles, because a policy restricts only its own table.
    pub policy_claims: &'d [usize],
    pub rules: AccessRules,
}

/// What restricts the tables of a query, which limits what a role grants in its subqueries.
#[derive(Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum Restriction {
    /// Declarations or annotations grant every row.
    #[default]
    None,
    /// A role grants every row.
    Role,
    /// As in `tenant_id = :auth_tenant OR :auth_is_staff`. A role counts only as such an alternative.
    ClaimOrRole,
    /// A role grants nothing.
    Claim,
}

#[derive(Clone, Copy, Default)]
pub(crate) struct AccessRules {
    /// The strongest restriction of the queries of which the statement is a subquery.
    pub outer_restriction: Restriction,
    /// The unsafe rules of release 5416902. They only recover the annotations of a definition that
    /// it deployed, which its catalog lacks.
    pub is_lenient: bool,
    /// Likewise those of release 0.3.0, which accepted more roles, guards and values under policies.
    pub is_of_release_0_3: bool,
}

impl AccessRules {
    pub fn is_earlier(self) -> bool {
        self.is_lenient || self.is_of_release_0_3
    }
}

impl Access<'_> {
    fn create_facts<'a>(&self) -> Facts<'a> {
        let (claims, names): (Vec<_>, Vec<_>) = self.claims.iter().cloned().unzip();
        Facts {
            parameters: claims.iter().map(|&index| (index, Origin::Claim)).collect(),
            claims,
            claim_names: names.into(),
            policy_claims: self.policy_claims.into(),
            is_lenient: self.rules.is_lenient,
            has_earlier_rules: self.rules.is_earlier(),
            ..Facts::default()
        }
    }

    /// Whether only its restriction keeps `statement` from other rows of its relation `index`.
    fn relies_on_restriction(&self, statement: &Statement, index: usize) -> bool {
        let relation = &statement.relations[index];
        let has_policies = self.annotations.role.is_some()
            && relation.table.has_row_security
            && !self.annotations.replaced_policies.has_table(relation)
            && !statement.owner_relations.contains(&index);
        !has_policies && !self.is_exempt(statement, index)
    }

    /// Whether `statement` may read every row that it gets of its relation `index`, without a restriction.
    fn is_exempt(&self, statement: &Statement, index: usize) -> bool {
        let relation = &statement.relations[index];
        // PostgreSQL applies the policies to a mutation that runs under a role.
        let has_policies = self.is_under_role && relation.table.has_row_security;
        let has_compiled_policies = self.policy_tables.contains(&relation.table.name)
            && !self.annotations.replaced_policies.has_table(relation);
        has_policies
            || has_compiled_policies
            || statement.excluded == Some(index)
            || statement.exempt_relations.contains(&index)
            || relation.table.name == crate::schema::CLOCK_TABLE.name
            || self.annotations.unrestricted.has_table(relation)
    }
}

impl<'a> Statement<'a> {
    /// A table that `text` names and the binder has not seen is in a subquery that only the server
    /// understands. It becomes a relation that no condition restricts.
    pub fn new(binder: &Binder<'a>, block: Block, text: &StatementText) -> Self {
        let mut relations = binder.relations.clone();
        let mut unmatched: Vec<&Relation> = binder.relations.iter().collect();
        for (name, line) in &text.table_names {
            let Some(table) = binder.get_schema().find_table(name) else { continue };
            match unmatched
                .iter()
                .position(|candidate| candidate.table.name == table.name && candidate.line == *line)
            {
                Some(index) => drop(unmatched.swap_remove(index)),
                None => {
                    let alias = table.name.name.to_string();
                    relations.push(Relation { table, alias, line: *line, left_join: None });
                }
            }
        }
        let mut unordered_columns = binder.cast_columns.clone();
        if !binder.is_mutation() || count_fallible_conditions(&text.sql) < 2 {
            unordered_columns.clear();
        }
        Self {
            generated: binder.generated_columns.values().cloned().collect(),
            unordered_columns,
            parameter_types: binder.parameter_types.clone(),
            schema: binder.get_schema(),
            relations,
            subqueries: binder.blocks.clone(),
            block,
            excluded: None,
            opaque_parameters: binder.opaque_parameters.clone(),
            exempt_relations: BTreeSet::new(),
            owner_relations: BTreeSet::new(),
        }
    }
}

/// Checks every table of a query, and adds what it relies on to `references`.
pub(crate) fn check_query_access<'a>(
    access: &Access,
    statement: &Statement<'a>,
    root: usize,
    references: &mut References<'a>,
) -> Result<Restriction> {
    if access.annotations.is_public {
        return Ok(Restriction::None);
    }
    // A role beside a tenant's claim is a role within that tenant, so it grants nothing by itself.
    let mut unused = References::default();
    let mut analysis =
        Analysis { access, statement, accepts_roles: false, references: &mut unused };
    let initial_facts = Facts { accepts_public_rows: true, ..access.create_facts() };
    let facts = analysis.derive_facts(initial_facts.clone());
    let restricted = analysis.find_restricted_relations(&facts);
    let needs_role = check_relations(&analysis, &facts, &restricted, false).is_err();
    let claim_tests = statement.classify_claim_tests(&facts);
    let has_claim = !facts.relations.is_empty() || claim_tests == Restriction::Claim;
    let accepts_roles = match access.rules.is_lenient {
        true => !facts.has_relation(root),
        false => !has_claim && access.rules.outer_restriction < Restriction::Claim,
    };
    let mut analysis = Analysis { access, statement, accepts_roles, references };
    let is_beside_claim = access.rules.outer_restriction.max(claim_tests) > Restriction::Role;
    let facts = analysis.derive_facts(Facts { is_beside_claim, ..initial_facts });
    let restricted = analysis.find_restricted_relations(&facts);
    check_relations(&analysis, &facts, &restricted, false)?;
    Ok(match (has_claim, facts.relations.is_empty()) {
        (true, _) => Restriction::Claim,
        (false, false) => Restriction::ClaimOrRole,
        (false, true) if needs_role && facts.has_role => Restriction::Role,
        (false, true) => Restriction::None,
    })
}

/// `analysis` has just found the `restricted` relations. Relation 0 is a mutation's target if `is_write`.
fn check_relations<'a>(
    analysis: &Analysis<'_, 'a>,
    facts: &Facts<'a>,
    restricted: &BTreeSet<usize>,
    is_write: bool,
) -> Result<()> {
    let (access, statement, schema) =
        (analysis.access, analysis.statement, analysis.statement.schema);
    let mut relations = statement.relations.iter().enumerate();
    let unrestricted = relations.find(|(index, relation)| {
        let is_public = schema.access.is_public(relation.table) && !(is_write && *index == 0);
        !is_public && !restricted.contains(index) && !access.is_exempt(statement, *index)
    });
    let Some((index, relation)) = unrestricted else { return Ok(()) };
    let verb = if is_write && index == 0 { "write" } else { "read" };
    let table = format_table_name(&relation.table.name);
    let message = format!(
        "no claim restricts the statement: every device can {verb} any row of {}",
        relation.table.name
    );
    let mut rewrite = format!(
        "require that a column of {table} equals an :auth_ parameter, or is linked to a restricted row, \
         in every branch of an OR and in this or an earlier statement (a role grants nothing beside a claim, or if a policy reads it)"
    );
    let mut columns = statement.iter_conditions().flat_map(collect_columns);
    rewrite.extend(columns.find_map(|column| format_type_fix(statement, facts, column)));
    if statement.iter_conditions().any(|conjunct| statement.can_fail(conjunct)) {
        rewrite += ", and cast the claim instead of the column, as in data ->> 'team' = \
            CAST(CAST(:auth_team AS integer) AS text), since a cast could fail on another tenant's row";
    }
    if verb == "read" {
        let declared = format_declared_table(schema, &relation.table.name);
        rewrite += &format!(
            "; or, if every device may read it, add `{PUBLIC}: {declared}` to {ACCESS_FILE}"
        );
    }
    let fix = match access.claims.is_empty() {
        true => format!("{rewrite}; or add the line \"-- access: public\" after \"-- name:\""),
        false => format_annotation_fix(&rewrite, "that is intended", &table),
    };
    let exemption = Some(format_exemption(&table));
    let mut problem = Problem { exemption, ..Problem::new(relation.line, message, fix) };
    let mut untyped = analysis.references.untyped_columns.iter();
    if let Some((_, untyped)) = untyped.find(|(relation, _)| !restricted.contains(relation)) {
        let (message, fix) = (untyped.format_message(schema), untyped.format_fix(schema));
        return Err(Problem { message, fix, ..problem });
    }
    // The link to another relation can be the first of several that lead to this one.
    let missing =
        analysis.references.missing_links.iter().filter(|link| !restricted.contains(&link.0));
    if let Some((_, equalities)) = missing.rev().max_by_key(|link| (link.0 == index, link.1.len()))
    {
        suggest_link(schema, equalities, &mut problem);
    }
    Err(problem)
}

/// Names the condition that `column` needs, if it is a polymorphic reference whose type `facts` leave open.
fn format_type_fix(statement: &Statement, facts: &Facts, column: ColumnRef) -> Option<String> {
    let reference = statement.get_table_column(column);
    let type_name = &statement.schema.access.find_type_column(reference)?.get_schema().name;
    let (table, name) = (format_table_name(&reference.table.name), &reference.get_schema().name);
    statement.lacks_type(column, None, facts).then(|| {
        format!(
            ", and, since {table}.{name} can refer to several tables, equate \
             {type_name} with a constant (a joined table of types needs a constant for each column of a unique key)"
        )
    })
}

/// Refuses a mutation's condition that could fail on a row before a claim has excluded that row.
pub(crate) fn check_guard_order(
    text: &StatementText,
    parameters: &[muster_plan::Parameter],
) -> Result<()> {
    let (position, fix) = match find_unguarded_form(&text.sql, parameters) {
        None => return Ok(()),
        Some(UnguardedForm::JoinCondition) => {
            ("ON", "move that condition to WHERE, or to EXISTS there")
        }
        Some(UnguardedForm::UncorrelatedSubquery) => (
            "a subquery of IN, ANY or ALL without a claim",
            "use EXISTS, or restrict the subquery with a claim",
        ),
    };
    let message = format!(
        "a cast, arithmetic, pattern or function in {position} could fail on a row that the token may \
         not read, and the rejection would reveal that"
    );
    Err(Problem::new(text.get_line(0), message, fix))
}

fn format_annotation_fix(rewrite: &str, condition: &str, name: &str) -> String {
    let line = format_exemption(name);
    format!("{rewrite}; or, if {condition}, add the line \"{line}\" after \"-- name:\"")
}

fn format_exemption(name: &str) -> String {
    format!("-- {UNRESTRICTED}: {name}")
}

/// Refuses a table with row-level security, unless the definition has or replaces its policies. Nodes read
/// under one role for all devices, and the change stream applies no policy.
pub(crate) fn check_row_security(annotations: &Annotations, relations: &[&Relation]) -> Result<()> {
    let secured = relations.iter().find(|relation| {
        relation.table.has_row_security
            && annotations.role.is_none()
            && !annotations.replaced_policies.has_table(relation)
    });
    let Some(relation) = secured else { return Ok(()) };
    let message = format!(
        "{} has row-level security, and the definition does not say what applies to it",
        relation.table.name
    );
    let fix = format!(
        "keep the policies for other clients, write their conditions in this SQL with :auth_ claims, \
         add the line \"-- {REPLACES_POLICIES}: {}\" after \"-- name:\", and give the nodes' role \
         BYPASSRLS. To apply a role's policies instead, add the line \"-- {ROLE}: ROLE\"",
        format_table_name(&relation.table.name)
    );
    Err(Problem::new(relation.line, message, fix))
}
