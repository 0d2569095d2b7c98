//! What another member, or another list, proves about a root with the same link or the same partner.

use std::ops::ControlFlow;

use muster_plan::{Expr, LinkKind, RowScope, Truth, Value};

use super::{Outcome, Prover, Snapshot};
use crate::compiled::Reads;
use crate::entry::EntryPath;
use crate::implication::keeps_every_root;
use crate::members::Members;
use crate::prediction::{evaluate_proven, get_truth};
use crate::query_rows::QueryRows;
use crate::tables::{encode_key, encode_lookup_key};

/// Returns the source whose columns are all that `expr` reads.
fn find_only_source(expr: &Expr) -> Option<usize> {
    let Reads { columns, subqueries } = Reads::new([expr]);
    let source = columns.first()?.source;
    (subqueries.is_empty() && columns.iter().all(|column| column.source == source))
        .then_some(source)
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

    /// Whether a root of `other` passes its joins if it has `values` in the link columns of `source`.
    pub(super) fn has_partners(&self, other: &Members, source: usize, values: &[Value]) -> bool {
        let query = &*other.query;
        if query.unhashed.is_some()
            || query.sources.iter().any(|source| !source.residual_reads.is_empty())
        {
            return false;
        }
        let rows = QueryRows::new(other, self.snapshot.rows.log, &[]);
        let snapshot = Snapshot::new(&rows, self.snapshot.memberships, false).without_writes();
        let is_partner_proven = |index: usize| {
            let join = &query.sources[index];
            let is_match = |key: Vec<Value>| {
                let mut prover = Prover::without_assumptions(&snapshot);
                prover.test_row(index, &encode_key(&key), false).after == Truth::True
            };
            (join.parent, join.kind) == (0, Some(LinkKind::InnerJoin))
                && join.parent_link_columns == self.query.sources[source].link_columns
                && join.link_columns.len() == join.table.key.len()
                && join.table.extract_key(&join.link_columns, values).is_some_and(is_match)
        };
        (1..query.sources.len())
            .all(|index| keeps_every_root(query, index, |_| false) || is_partner_proven(index))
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
            .any(|&column| row.is_changed(query.get_column_number(column)))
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
