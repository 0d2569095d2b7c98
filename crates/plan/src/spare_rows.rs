//! Which queries may send a device the rows after their LIMIT.

use std::sync::Arc;

use crate::{Catalog, CompareOperator, DefinitionId, Expr, Function, LinkKind, QueryPlan};

/// Level 1 adds 32 spare rows to a window, and each further one doubles that.
const WINDOW_LEVEL_MAX: u8 = 8;

fn count_added_rows(level: u8) -> usize {
    if level == 0 { 0 } else { 16 << level }
}

impl DefinitionId {
    /// Converts between a query's id and the one by which a device asks for its window at `level`.
    pub fn toggle_window_level(mut self, level: u8) -> Self {
        self.0[0] ^= level;
        self
    }

    /// Each `(id, level)` that this one may stand for.
    pub fn iter_extended_windows(self) -> impl Iterator<Item = (Self, u8)> {
        (1..=WINDOW_LEVEL_MAX).map(move |level| (self.toggle_window_level(level), level))
    }
}

impl Catalog {
    /// The catalog that a node serves: a query whose LIMIT hides rows has no spare rows by default.
    pub fn with_spare_counts(mut self) -> Self {
        // A part has several queries if the device chooses the LIMIT.
        let parts = self.composed_queries.iter().flat_map(|query| &query.parts);
        let paged = parts.filter(|part| part.queries.len() > 1).flat_map(|part| &part.queries);
        for plan in &mut self.queries {
            if plan.is_limit_a_boundary() && paged.clone().all(|(name, _)| *name != plan.name) {
                Arc::make_mut(plan).spare_count.get_or_insert(0);
            }
        }
        self
    }
}

impl QueryPlan {
    /// Whether the LIMIT decides what a device may have. It does, unless a claim restricts every
    /// matching row and the definition says nothing about spare rows.
    pub fn is_limit_a_boundary(&self) -> bool {
        self.limit.is_some()
            && self.parent.is_none()
            && (self.spare_count.is_some() || !self.has_only_own_rows())
    }

    /// `None` unless a device may have any number of spare rows.
    fn find_extensible_spare_count(&self) -> Option<usize> {
        let count = self.get_window_size()? - self.limit? as usize;
        (!self.is_limit_a_boundary()).then_some(count)
    }

    /// The lowest level with `spare_count` spare rows, or else the highest that a device may have.
    pub fn find_window_level(&self, spare_count: usize) -> u8 {
        let Some(count) = self.find_extensible_spare_count() else { return 0 };
        let is_enough = |&level: &u8| count + count_added_rows(level) >= spare_count;
        (0..WINDOW_LEVEL_MAX).find(is_enough).unwrap_or(WINDOW_LEVEL_MAX)
    }

    /// The same query, with its id, and with the spare rows of `level`. `None` if the LIMIT hides them.
    pub fn extend_window(&self, level: u8) -> Option<Self> {
        let count = self.find_extensible_spare_count()? + count_added_rows(level);
        Some(Self { spare_count: Some(count.try_into().ok()?), ..self.clone() })
    }

    /// Whether a claim restricts every matching row. A role does not.
    pub fn has_only_own_rows(&self) -> bool {
        let is_required = |index: usize| {
            self.sources[index].link.as_ref().is_none_or(|link| link.kind == LinkKind::InnerJoin)
        };
        (0..self.sources.len()).any(|index| is_required(index) && self.is_restricted(index))
    }

    fn is_restricted(&self, source: usize) -> bool {
        let source = &self.sources[source];
        source.filter.iter().chain(&source.residual).any(|item| self.requires_claim_match(item))
    }

    /// Whether `condition` holds only if a value of the row, or of a linked row, matches a claim.
    fn requires_claim_match(&self, condition: &Expr) -> bool {
        use Function::{ContainedBy, Contains, Overlaps};
        let is_claim = |expr: &Expr| matches!(expr, Expr::Parameter(index) if self.parameters[*index].is_claim);
        let is_argument = |expr: &Expr| matches!(expr, Expr::Parameter(_)) && !is_claim(expr);
        let is_match = || {
            condition.has_column()
                && condition.contains(is_claim)
                && !condition.contains(is_argument)
        };
        match condition {
            Expr::And(operands) => {
                operands.iter().any(|operand| self.requires_claim_match(operand))
            }
            Expr::Or(operands) => operands.iter().all(|operand| self.requires_claim_match(operand)),
            Expr::Exists(source) => self.is_correlated(*source) && self.is_restricted(*source),
            Expr::Compare { comparison, .. }
            | Expr::CompareArray { comparison, is_all: false, .. } => {
                comparison.operator == CompareOperator::Equal && is_match()
            }
            Expr::Call { function: Overlaps, .. } => is_match(),
            // Every array contains the empty one, so the contained side must have an element.
            Expr::Call { function: function @ (ContainedBy | Contains), arguments, .. } => {
                let contained = &arguments[usize::from(*function == Contains)];
                matches!(contained, Expr::Call { function: Function::MakeArray, .. }) && is_match()
            }
            _ => false,
        }
    }

    /// Whether a column or an argument links a subquery to the rows. Otherwise it tests a role.
    fn is_correlated(&self, source: usize) -> bool {
        let is_argument = |expr: &Expr| matches!(expr, Expr::Parameter(index) if !self.parameters[*index].is_claim);
        let source = &self.sources[source];
        source.link.as_ref().is_some_and(|link| !link.columns.is_empty())
            || source.filter.iter().any(|item| item.contains(is_argument))
    }
}
