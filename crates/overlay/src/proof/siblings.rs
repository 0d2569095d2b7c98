//! What the entry of another member proves about a root with the same link or the same partner.

use std::ops::ControlFlow;

use muster_plan::{Expr, LinkKind, RowScope, Truth, Value};

use super::{Outcome, Prover};
use crate::compiled::Reads;
use crate::entry::EntryPath;
use crate::prediction::{evaluate_proven, get_truth};
use crate::tables::encode_lookup_key;

/// Returns the source whose columns are all that `expr` reads.
fn find_only_source(expr: &Expr) -> Option<usize> {
    let Reads { columns, subqueries } = Reads::new([expr]);
    let source = columns.first()?.source;
    (subqueries.is_empty() && columns.iter().all(|own| own.source == source)).then_some(source)
}

impl<'a> Prover<'a> {
    /// Returns a member whose root has the link values `values`. Its entry lists their matches.
    pub(super) fn find_sibling(&self, source: usize, values: &[Value]) -> Option<EntryPath<'a>> {
        let compiled = &self.query.sources[source];
        let is_shared = compiled.parent == 0
            && compiled.kind == Some(LinkKind::Subquery)
            && compiled.outer_reads.columns.is_empty()
            && compiled.outer_reads.subqueries.is_empty()
            && self.snapshot.has_judged_query()
            && !self.query.sources[0].table.is_key_covered(&compiled.parent_link_columns);
        // A copy has the link of its origin, whatever that is.
        if let ([Value::Unknown], Some(root), true) =
            (values, &self.bindings[0].row, is_shared && self.snapshot.uses_images)
        {
            let origin = self.find_origin(&root.id, compiled.parent_link_columns[0])?;
            let member = self.snapshot.rows.members.get_row(&origin.key)?;
            return Some(EntryPath::new(self.query, member.get_fields()));
        }
        let key = encode_lookup_key(values).filter(|_| is_shared)?;
        let columns =
            self.query.sources[0].table.find_plan_columns(&compiled.parent_link_columns)?;
        Some(self.snapshot.rows.members.find_first_match(0, &columns, &key)?.1)
    }

    /// Tests a conjunct of the root's residual.
    pub(super) fn test_root_conjunct(&mut self, conjunct: &Expr) -> Outcome {
        let outcome = self.test_condition(conjunct);
        match conjunct {
            Expr::Or(terms)
                if outcome.after == Truth::Unknown
                    && self.snapshot.has_judged_query()
                    && terms.iter().any(|term| self.is_confirmed_by_sibling(term, terms)) =>
            {
                self.has_read_sibling = true;
                outcome.or(Outcome::new(Truth::Unknown, Truth::True, false, false))
            }
            _ => outcome,
        }
    }

    /// Whether `term` reads only unwritten values of one partner, and a member with that partner fails
    /// the other `terms`.
    fn is_confirmed_by_sibling(&self, term: &Expr, terms: &[Expr]) -> bool {
        let query = self.query;
        let Some(source) = find_only_source(term).filter(|&source| source > 0) else {
            return false;
        };
        let Some(row) = &self.bindings[source].row else { return false };
        if Reads::new([term])
            .columns
            .iter()
            .any(|&own| row.is_changed(query.get_column_number(own)))
        {
            return false;
        }
        let is_failed = |path: &EntryPath, other: &Expr| {
            find_only_source(other) == Some(0) && {
                let row = path.get_image(0, 0).get_values(&query.sources[0].table.columns);
                let scope = RowScope { row: &row, parameters: &query.parameters };
                get_truth(&evaluate_proven(other, &scope, &|_| false)) == Truth::NotTrue
            }
        };
        let (key_columns, mut is_confirmed) = (&query.plan.sources[source].table.key, false);
        self.snapshot.rows.members.visit_matches(source, key_columns, &row.id.key, |_, path| {
            is_confirmed = terms.iter().all(|other| other == term || is_failed(path, other));
            if is_confirmed { ControlFlow::Break(()) } else { ControlFlow::Continue(()) }
        });
        is_confirmed
    }
}
