//! Checks the statements of a mutation together.

use std::collections::BTreeSet;
use std::rc::Rc;

use muster_plan::{Action, Expr};

use super::analysis::{Analysis, Facts, Origin, Statement};
use super::injectivity::find_injective_parameter;
use super::references::{References, TableColumn};
use super::values::{FreeValue, Reach};
use super::{Access, Restriction, check_relations};
use crate::diagnostic::{Problem, Result};
use crate::expr_tree::contains_unknown;
use crate::schema::TableKind;

/// One statement of a mutation. Its target is relation 0.
pub(crate) struct Write<'a> {
    pub statement: Statement<'a>,
    pub action: Action,
    /// `(column of the target, value)`, without the values that a device cannot influence: defaults
    /// and `now()`. A subquery that selects a column is that column.
    pub values: Vec<(usize, Expr)>,
    /// The key of the row that an insert certainly leaves as a restricted one; otherwise empty.
    pub key: Vec<Expr>,
    /// The mutation is rejected unless the conditions hold for some row.
    pub is_guard: bool,
    /// The arguments of each function that a call runs.
    pub arguments: Vec<Vec<Expr>>,
    pub line: usize,
}

/// Completes the check of a mutation, once `references` has those of every definition.
pub(crate) fn check_mutation_references<'a>(
    access: &Access,
    writes: &[Write<'a>],
    references: &References<'a>,
) -> Result<()> {
    let schema = writes[0].statement.schema;
    let free_values = check_writes(access, writes, &mut references.clone())?;
    free_values.iter().try_for_each(|value| value.check_references(schema, references))
}

/// Checks every table and foreign key of a mutation, and adds what it relies on to `references`.
pub(crate) fn check_mutation_access<'a>(
    access: &Access,
    writes: &[Write<'a>],
    references: &mut References<'a>,
) -> Result<()> {
    check_writes(access, writes, references).map(drop)
}

fn check_writes<'a>(
    access: &Access,
    writes: &[Write<'a>],
    references: &mut References<'a>,
) -> Result<Vec<FreeValue<'a>>> {
    if access.annotations.is_public {
        return Ok(Vec::new());
    }
    // A role beside a tenant's claim is a role within that tenant, so it grants nothing by itself.
    let public_references: Rc<[_]> = references.list_public_references().into();
    let derive_facts = |restrictions: &[Restriction], accepts_public_rows| {
        let public_references = public_references.clone();
        let initial_facts =
            Facts { accepts_public_rows, public_references, ..access.create_facts() };
        derive_facts(access, writes, restrictions, &initial_facts)
    };
    let (facts, _) = derive_facts(&vec![Restriction::Claim; writes.len()], false);
    let is_restricted = |(write, facts): (&Write<'a>, &Facts<'a>)| match write.action {
        Action::Call => access.is_under_role || write.is_call_restricted(facts),
        _ => write.has_policies(access) || facts.has_relation(0),
    };
    let find_restriction = |index: usize| {
        let (write, facts) = (&writes[index], &facts[index]);
        let mut arguments = write.arguments.iter().flatten();
        let has_claim = is_restricted((write, facts))
            || !facts.relations.is_empty()
            || arguments.any(|argument| write.statement.find_origin(argument, facts).is_some());
        if has_claim { Restriction::Claim } else { write.statement.classify_claim_tests(facts) }
    };
    // The update of an upsert precedes its insert, and the two are one statement.
    let is_upsert = |index: usize| writes[index].statement.excluded.is_some();
    let restrictions = Vec::from_iter((0..writes.len()).map(|index| {
        let first = index - usize::from(index > 0 && is_upsert(index - 1));
        match access.rules.is_lenient {
            true if writes.iter().zip(&facts).all(is_restricted) => Restriction::Claim,
            true => Restriction::None,
            false => (first..=index + usize::from(is_upsert(index)))
                .map(find_restriction)
                .fold(Restriction::None, Ord::max),
        }
    }));
    let (facts, new_references) = derive_facts(&restrictions, false);
    references.extend(new_references);
    // A mutation may read public rows, and may not change them.
    let mut read_facts = facts.clone();
    if writes.iter().any(|write| write.statement.schema.access.has_public_rows()) {
        let new_references;
        (read_facts, new_references) = derive_facts(&restrictions, true);
        references.extend(new_references);
    }
    let check_write = |index: usize| {
        let (write, facts, read_facts) = (&writes[index], &facts[index], &read_facts[index]);
        let statement = &write.statement;
        let accepts_roles = restrictions[index] < Restriction::Claim;
        let mut analysis = Analysis { access, statement, accepts_roles, references };
        let is_write = write.action != Action::Call;
        let writable = analysis.find_restricted_relations(facts);
        let mut readable = analysis.find_restricted_relations(read_facts);
        readable.retain(|relation| !is_write || *relation != 0 || writable.contains(relation));
        check_relations(&analysis, facts, &readable, is_write)?;
        if write.action == Action::Call && !is_restricted((write, facts)) {
            let message =
                "no claim restricts the call: every device can make it with any arguments";
            let fix = "pass each function an :auth_ parameter that it checks; or, if it reads \
                       request.jwt.claims itself, add the line \"-- access: public\" after \"-- name:\"";
            let exemption = Some("-- access: public".to_owned());
            return Err(Problem { exemption, ..Problem::new(write.line, message, fix) });
        }
        if facts.has_role || !is_write || (facts.has_earlier_rules && write.has_policies(access)) {
            return Ok(Vec::new());
        }
        write.record_copies(access, facts, references);
        let public = (0..statement.relations.len()).filter(|&relation| {
            statement.schema.access.is_public(statement.relations[relation].table)
                && !readable.contains(&relation)
        });
        let public = BTreeSet::from_iter(public);
        write.check_values(
            access,
            &Reach { facts, public_relations: &(&readable - &writable) | &public },
            &Reach { facts: read_facts, public_relations: public },
            references,
        )
    };
    let mut results = Vec::from_iter((0..writes.len()).map(check_write));
    // A link that a later statement lacks can be why an earlier one is not restricted.
    if results.iter().any(|result| matches!(result, Err(problem) if problem.declaration.is_some()))
    {
        results.retain(|result| matches!(result, Err(problem) if problem.declaration.is_some()));
    }
    Ok(results.into_iter().collect::<Result<Vec<_>>>()?.into_iter().flatten().collect())
}

/// Returns the facts of each statement. `restrictions` says for each what a role can grant.
fn derive_facts<'a>(
    access: &Access,
    writes: &[Write<'a>],
    restrictions: &[Restriction],
    initial_facts: &Facts<'a>,
) -> (Vec<Facts<'a>>, References<'a>) {
    let mut references = References::default();
    let derive_own_facts = |own_index: usize| {
        // All statements succeed or none does, so one may assume what the others establish about
        // the parameters, unless it or a statement in between could have made that true. Its own
        // rejection comes before a later statement's, so that must tell nothing about a row.
        let is_independent = |&index: &usize| {
            writes[index].is_guard
                && (index <= own_index || !writes[own_index].can_reveal_values())
                && !(own_index..index)
                    .any(|earlier| writes[earlier].can_satisfy(&writes[index], access))
        };
        let others: Vec<usize> = (0..writes.len()).filter(is_independent).collect();
        let mut shared = initial_facts.clone();
        let mut derive_one = |index: usize, shared: &Facts<'a>| {
            let mut facts = shared.pass_to_statement(index);
            facts.is_beside_claim = restrictions[index] > Restriction::None;
            facts.has_role &= !facts.is_beside_claim;
            let accepts_roles = restrictions[index] < Restriction::Claim;
            writes[index].derive_facts(access, facts, accepts_roles, &mut references)
        };
        loop {
            let previous = shared.clone();
            for &index in &others {
                let facts = derive_one(index, &shared);
                let new_key = writes[index].find_new_key().filter(|_| facts.has_relation(0));
                shared.has_role |= facts.has_role;
                shared.parameters = facts.parameters;
                if let Some((parameter, key)) = new_key.filter(|_| index < own_index) {
                    shared.parameters.entry(parameter).or_insert(Origin::NewKey(key));
                }
            }
            if shared == previous {
                return derive_one(own_index, &shared);
            }
        }
    };
    ((0..writes.len()).map(derive_own_facts).collect(), references)
}

impl<'a> Write<'a> {
    pub(super) fn has_policies(&self, access: &Access) -> bool {
        access.is_under_role && self.statement.relations[0].table.has_row_security
    }

    fn is_call_restricted(&self, facts: &Facts<'a>) -> bool {
        let has_origin = |call: &Vec<Expr>| {
            call.iter().any(|item| self.statement.find_origin(item, facts).is_some())
        };
        facts.has_role
            || self.arguments.iter().all(has_origin)
            || (facts.is_lenient && self.arguments.iter().any(has_origin))
    }

    pub(super) fn get_column(&self, index: usize) -> TableColumn<'a> {
        TableColumn { table: self.statement.relations[0].table, index }
    }

    fn derive_facts(
        &self,
        access: &Access,
        facts: Facts<'a>,
        accepts_roles: bool,
        references: &mut References<'a>,
    ) -> Facts<'a> {
        let statement = &self.statement;
        let mut analysis = Analysis { access, statement, accepts_roles, references };
        let mut facts = analysis.derive_facts(facts);
        // The keys of the rows that a role grants are restricted values in other statements.
        if facts.has_role {
            facts.relations.extend(0..statement.relations.len());
            facts = analysis.derive_facts(facts);
        }
        // An inserted row belongs to whoever a restricted value in it names.
        let is_restricted = |(_, value): &(_, _)| statement.find_origin(value, &facts).is_some();
        if self.action == Action::Insert && self.values.iter().any(is_restricted) {
            facts.relations.insert(0);
        }
        facts
    }

    /// Whether the outcome can depend on more of an existing row than its identifiers.
    fn can_reveal_values(&self) -> bool {
        let statement = &self.statement;
        let is_identifier = |expr: &Expr| match expr {
            Expr::Column(column) => {
                statement.get_table_column(*column).is_identifier(statement.schema)
            }
            other => matches!(other, Expr::Parameter(_)),
        };
        let is_lookup = |expr: &Expr| {
            matches!(expr, Expr::Exists(_))
                || expr
                    .iter_equal_sides()
                    .any(|(left, right)| is_identifier(left) && is_identifier(right))
        };
        let is_compared = |expr: &Expr| match expr {
            Expr::Column(column) if !is_identifier(expr) => {
                statement.get_table_column(*column).get_schema().is_constrained_by_others
            }
            _ => false,
        };
        let is_revealing = |(_, item): &(usize, Expr)| {
            item.can_fail()
                || item.contains(is_compared)
                || (contains_unknown(item) && statement.relations.len() > 1)
        };
        matches!(self.action, Action::Update | Action::Call)
            || !statement.subqueries.iter().flat_map(|subquery| &subquery.conjuncts).all(is_lookup)
            || self.values.iter().any(is_revealing)
            || !statement.block.conjuncts.iter().all(is_lookup)
    }

    /// Whether this statement can make a condition of `later` true.
    fn can_satisfy(&self, later: &Self, access: &Access) -> bool {
        let mut read =
            later.statement.relations.iter().skip(usize::from(later.action == Action::Insert));
        if self.action == Action::Call {
            return true;
        }
        let target = &self.statement.relations[0].table.name;
        // A view can show the target's rows, or their absence.
        read.any(|candidate| {
            (candidate.table.kind != TableKind::Table && !access.rules.is_earlier())
                || (self.action != Action::Delete && candidate.table.name == *target)
        })
    }

    /// One column of a composite key does not identify the row.
    fn find_new_key(&self) -> Option<(usize, TableColumn<'a>)> {
        let column = *self.statement.relations.first()?.table.primary_key.first()?;
        let (Action::Insert, [key]) = (self.action, self.key.as_slice()) else { return None };
        // Unlike `key`, the value has no assignment cast, which fails instead of truncating.
        let (_, value) = self.values.iter().find(|(candidate, _)| *candidate == column)?;
        let index = [key, value].into_iter().find_map(find_injective_parameter)?;
        Some((index, self.get_column(column)))
    }
}
