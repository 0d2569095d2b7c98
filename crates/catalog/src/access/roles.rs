//! Decides whether a role, such as `:auth_role = 'admin'`, can grant the rows of a statement.
//!
//! Beside a condition that relates a claim to a row, it is a role within one tenant. That holds whether
//! or not the analysis can prove that the condition restricts a table.

use muster_plan::{CompareOperator, Expr};

use super::Restriction;
use super::analysis::{Facts, Statement, is_claim};

impl Statement<'_> {
    /// What the conditions leave to a role. `facts` are those of the statement without roles.
    pub(super) fn classify_claim_tests(&self, facts: &Facts) -> Restriction {
        let is_role_claim = |index: usize| {
            let is_role_test = |expr: &Expr| {
                matches!(expr, Expr::Compare { left, right, .. } | Expr::CompareArray { left, array: right, .. }
                    if matches!((&**left, &**right),
                        (Expr::Parameter(claim), Expr::Literal(..)) | (Expr::Literal(..), Expr::Parameter(claim)) if *claim == index))
            };
            self.iter_conditions()
                .any(|item| *item == Expr::Parameter(index) || item.contains(is_role_test))
        };
        let is_hidden = |&index: &usize| facts.claims.contains(&index) && !is_role_claim(index);
        if facts.has_earlier_rules {
            Restriction::None
        } else if self.opaque_parameters.iter().any(is_hidden)
            || self.block.conjuncts.iter().any(|item| self.requires_claim_test(item, facts))
        {
            Restriction::Claim
        } else if self.iter_conditions().any(|item| self.has_claim_test(item, facts)) {
            Restriction::ClaimOrRole
        } else {
            Restriction::None
        }
    }

    /// The conjuncts of every WHERE and ON.
    pub(super) fn iter_conditions(&self) -> impl Iterator<Item = &Expr> {
        let blocks = self.subqueries.iter().chain([&self.block]);
        let joins = self.relations.iter().flat_map(|relation| relation.left_join.iter().flatten());
        blocks.flat_map(|block| &block.conjuncts).chain(joins)
    }

    /// Whether some part of `condition` relates a claim to a row.
    pub(super) fn has_claim_test(&self, condition: &Expr, facts: &Facts) -> bool {
        let has_test = |items: &[Expr]| items.iter().any(|item| self.has_claim_test(item, facts));
        match condition {
            Expr::And(operands) | Expr::Or(operands) => has_test(operands),
            Expr::Exists(block) => has_test(&self.subqueries[*block].conjuncts),
            other => is_claim_test(other, facts),
        }
    }

    /// Whether every branch of `condition` does.
    pub(super) fn requires_claim_test(&self, condition: &Expr, facts: &Facts) -> bool {
        let is_required = |item: &Expr| self.requires_claim_test(item, facts);
        match condition {
            Expr::And(operands) => operands.iter().any(is_required),
            Expr::Or(operands) => operands.iter().all(is_required),
            Expr::Exists(block) => self.subqueries[*block].conjuncts.iter().any(is_required),
            other => is_claim_test(other, facts),
        }
    }
}

/// `created_by <> :auth_user` selects no tenant.
fn is_claim_test(condition: &Expr, facts: &Facts) -> bool {
    use CompareOperator::{IsDistinctFrom, NotEqual};
    let is_inequality = matches!(condition, Expr::Compare { comparison, .. }
        if matches!(comparison.operator, NotEqual | IsDistinctFrom));
    !is_inequality && condition.has_column() && condition.contains(|item| is_claim(item, facts))
}
