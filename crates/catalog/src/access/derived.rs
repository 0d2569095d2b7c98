//! Checks a statement in which the rows of a subquery are no single relation's.

use std::collections::BTreeSet;

use super::analysis::{Analysis, Facts, Statement};
use super::{Access, References, Restriction, check_relations};
use crate::diagnostic::Result;

/// A relation that reads no table itself, such as the result of a UNION or of a subquery with a LIMIT. A
/// condition on it does not restrict the relations from which its rows come.
pub(crate) struct DerivedRelation {
    pub relation: usize,
    /// It is restricted if all these are. `None` if its rows can also have another origin.
    pub sources: Option<Vec<usize>>,
    /// For the earlier rows of a recursive query: the relations of its later rows. By induction, their
    /// restriction may rest on this relation's.
    pub recursive_sources: Vec<usize>,
}

/// Like [`super::check_query_access`], for a statement with `derived` relations.
pub(crate) fn check_resolved_access<'a>(
    access: &Access,
    statement: &Statement<'a>,
    derived: &[DerivedRelation],
    references: &mut References<'a>,
) -> Result<()> {
    if access.annotations.is_public {
        return Ok(());
    }
    let initial_facts = Facts { accepts_public_rows: true, ..access.create_facts() };
    // A role beside a tenant's claim is a role within that tenant, so it grants nothing by itself.
    let mut unused = References::default();
    let mut analysis =
        Analysis { access, statement, accepts_roles: false, references: &mut unused };
    let (facts, restricted) = find_restrictions(&mut analysis, &initial_facts, derived);
    let restriction = statement.classify_claim_tests(&facts);
    // The outermost conditions of the SQL can be those of any block.
    let accepts_roles = restricted.is_empty()
        && restriction < Restriction::Claim
        && !statement.iter_conditions().any(|item| statement.requires_claim_test(item, &facts));
    let initial_facts = Facts { is_beside_claim: restriction > Restriction::None, ..initial_facts };
    let mut analysis = Analysis { access, statement, accepts_roles, references };
    let (facts, mut restricted) = find_restrictions(&mut analysis, &initial_facts, derived);
    restricted.extend(derived.iter().map(|item| item.relation));
    check_relations(&analysis, &facts, &restricted, false)
}

/// Returns the facts of the outermost block, and the restricted relations.
fn find_restrictions<'a>(
    analysis: &mut Analysis<'_, 'a>,
    initial_facts: &Facts<'a>,
    derived: &[DerivedRelation],
) -> (Facts<'a>, BTreeSet<usize>) {
    let mut candidates = Vec::from_iter(derived);
    let (mut assumed, mut restricted) = (BTreeSet::new(), BTreeSet::new());
    loop {
        let facts =
            analysis.derive_facts(Facts { relations: assumed.clone(), ..initial_facts.clone() });
        restricted.extend(analysis.find_restricted_relations(&facts));
        let are_restricted =
            |sources: &Vec<usize>| sources.iter().all(|source| restricted.contains(source));
        let assumed_count = assumed.len();
        let proven = candidates
            .iter()
            .filter(|candidate| candidate.sources.as_ref().is_some_and(are_restricted));
        assumed.extend(proven.map(|proven| proven.relation));
        if assumed.len() > assumed_count {
            continue;
        }
        // An induction whose step fails proves nothing, and neither does what rests on it.
        let candidate_count = candidates.len();
        candidates.retain(|candidate| {
            !assumed.contains(&candidate.relation) || are_restricted(&candidate.recursive_sources)
        });
        if candidates.len() == candidate_count {
            return (facts, restricted);
        }
        (assumed, restricted) = Default::default();
    }
}
