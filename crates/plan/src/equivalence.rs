//! Proves that the entries of one version of a query are those of another, apart from their fields.

use crate::{ColumnRef, Expr, Link, Output, QueryPlan, SortKey, rewrite_leaves};

impl QueryPlan {
    /// For each field, the field of `stored` that has the same name and value. Returns `None` unless
    /// both plans are known to select the same rows in the same order.
    pub fn map_fields(&self, stored: &QueryPlan) -> Option<Vec<Option<usize>>> {
        let restored = [self, stored].map(QueryPlan::restore_hashed_tables);
        let (own, stored) =
            (restored[0].as_ref().unwrap_or(self), restored[1].as_ref().unwrap_or(stored));
        let is_listing = |plan: &QueryPlan| matches!(plan.output, Output::Rows { .. });
        if !(is_listing(own) && is_listing(stored))
            || (&own.parameters, own.limit) != (&stored.parameters, stored.limit)
            || own.sources.len() != stored.sources.len()
            || own.reexecution != stored.reexecution
        {
            return None;
        }
        // A column that `stored` lacks gets an index that none of its expressions has.
        let map_column = |source: usize, column: usize| {
            let column = &own.sources[source].table.columns[column];
            let mut columns = stored.sources[source].table.columns.iter();
            columns.position(|other| other == column).unwrap_or(usize::MAX)
        };
        let map_expr = |expr: &Expr| {
            let mut expr = expr.clone();
            rewrite_leaves(&mut expr, &mut |leaf| {
                if let Expr::Column(ColumnRef { source, column }) = leaf {
                    *column = map_column(*source, *column);
                }
            });
            expr
        };
        let has_same_sources =
            own.sources.iter().zip(&stored.sources).enumerate().all(|(index, (left, right))| {
                let map_link = |link: &Link| {
                    let map_pair = |&(parent_column, column): &(usize, usize)| {
                        (map_column(link.parent, parent_column), map_column(index, column))
                    };
                    Link { columns: link.columns.iter().map(map_pair).collect(), ..link.clone() }
                };
                left.table.name == right.table.name
                    && left.link.as_ref().map(map_link) == right.link
                    && Vec::from_iter(left.filter.iter().map(map_expr)) == right.filter
                    && Vec::from_iter(left.residual.iter().map(map_expr)) == right.residual
            });
        let own_order = own.order.iter().map(|key| {
            (map_expr(&own.fields[key.index].expr), SortKey { index: 0, ..key.clone() })
        });
        let stored_order = (stored.order.iter()).map(|key| {
            (stored.fields[key.index].expr.clone(), SortKey { index: 0, ..key.clone() })
        });
        if !has_same_sources || !own_order.eq(stored_order) {
            return None;
        }
        let indexes = own.fields.iter().map(|field| {
            let expr = map_expr(&field.expr);
            stored.fields.iter().position(|other| {
                (&other.name, &other.value_type) == (&field.name, &field.value_type)
                    && other.expr == expr
            })
        });
        Some(indexes.collect())
    }
}
