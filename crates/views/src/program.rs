//! How a node maintains the views of one query plan.
//!
//! The rows of the *anchor* source are found from the parameters. Every other source has a
//! *provider*, its neighbour towards the anchor, and holds only the rows that the provider's rows
//! link to. The anchor need not be the root: for `tasks WHERE job_id IN (SELECT id FROM jobs WHERE
//! technician_id = :me)` it is `jobs`.

use std::sync::Arc;

use muster_plan::{
    ColumnRef, EvaluationError, Expr, LinkKind, Output, QueryPlan, RowScope, Scope, SortKey, Truth,
    Value, encode_sort_key, encode_value, evaluate_conjuncts,
};
use muster_stream::{encode_set_entry, hash_unselected_values};

use crate::LargeSetOptions;
use crate::delegation::{DelegatedParts, Delegation};
use crate::error::ViewError;
use crate::options::EngineOptions;
use crate::row::KeyedRow;
use crate::row_pool::RowPool;
use crate::work::ProgressCallback;

pub(crate) struct Program {
    pub plan: Arc<QueryPlan>,
    pub anchor: usize,
    pub row_pool: Arc<RowPool>,
    /// For loops over all rows of a view, of which a large set can have millions.
    pub report_progress: ProgressCallback,
    pub sources: Vec<SourceAccess>,
    /// The anchor is the root and alone decides the order, so rows beyond a boundary are not held.
    pub is_windowed: bool,
    /// It reads a device's verdicts, without which the device gets no checkpoint.
    pub is_verdict: bool,
    /// The plan's order on the root's columns, if every sort key is one of them.
    root_order: Option<Vec<SortKey>>,
    /// The size above which a view is a large set, if the plan's form allows one.
    pub large_sets: Option<LargeSetOptions>,
    /// Present if a view is a large set only for the devices that ask for one. Only they know whether
    /// their composed query can read it.
    pub requested_sets: Option<LargeSetOptions>,
    /// The router's index of `sources[0]`; the other sources follow it.
    pub first_route: usize,
    /// `None` if the node evaluates the whole plan.
    pub delegated: Option<Arc<DelegatedParts>>,
}

#[derive(Default)]
pub(crate) struct SourceAccess {
    /// The exact conjuncts of the source's filter. A slice holds each streamed row that passes them.
    filter: Vec<Expr>,
    /// The source's residual, and the conjuncts of its filter that need PostgreSQL.
    pub residual: Vec<Expr>,
    /// `column = expression of parameters` conjuncts. Changes are routed to views by them.
    pub equalities: Vec<(usize, Expr)>,
    /// `None` for the anchor.
    pub provider: Option<usize>,
    /// The columns of this source that equal `provider_columns` of its provider.
    pub lookup_columns: Vec<usize>,
    pub provider_columns: Vec<usize>,
    /// The sources whose provider this is.
    pub dependents: Vec<usize>,
}

impl Program {
    /// No user could narrow the query of a device's verdicts, so its session does that.
    pub fn get_row_count_max(&self, options: &EngineOptions) -> usize {
        match self.is_verdict {
            true if crate::verdict_plans::has_row_limit(&self.plan) => {
                options.verdict_row_count_max
            }
            true => i32::MAX as usize,
            false => options.view_row_count_max,
        }
    }

    pub fn new(
        plan: Arc<QueryPlan>,
        first_route: usize,
        large_sets: Option<LargeSetOptions>,
        row_pool: Arc<RowPool>,
        report_progress: ProgressCallback,
    ) -> Self {
        let plan = plan.guard_conjuncts();
        let mut sources: Vec<SourceAccess> = (plan.sources.iter())
            .map(|source| {
                let (filter, mut residual): (Vec<_>, Vec<_>) =
                    source.filter.iter().cloned().partition(Expr::is_exact);
                residual.extend_from_slice(&source.residual);
                let equalities = filter.iter().filter_map(match_equality).collect();
                SourceAccess { filter, residual, equalities, ..SourceAccess::default() }
            })
            .collect();
        let anchor = choose_anchor(&plan, &sources);
        let path_to_root: Vec<usize> = get_path_to_root(&plan, anchor).collect();
        for (child, source) in plan.sources.iter().enumerate() {
            let Some(link) = &source.link else { continue };
            let (parent_columns, child_columns) = link.columns.iter().copied().unzip();
            let (provider, provider_columns, dependent, lookup_columns) =
                if path_to_root.contains(&child) {
                    (child, child_columns, link.parent, parent_columns)
                } else {
                    (link.parent, parent_columns, child, child_columns)
                };
            sources[provider].dependents.push(dependent);
            let access = &mut sources[dependent];
            access.provider = Some(provider);
            access.provider_columns = provider_columns;
            access.lookup_columns = lookup_columns;
        }
        let is_windowed = plan.limit.is_some()
            && anchor == 0
            && plan.order.iter().all(|key| {
                !plan.fields[key.index].expr.contains(|expr| match expr {
                    Expr::Column(column) => column.source != 0,
                    _ => matches!(expr, Expr::Exists(_)),
                })
            });
        let is_verdict = crate::verdict_plans::is_verdict_plan(&plan);
        let requested_sets = large_sets.filter(|_| plan.is_clock_list());
        let large_sets = large_sets.filter(|_| {
            sources.len() == 1
                && !is_verdict
                && plan.reexecution.is_none()
                && plan.limit.is_none()
                // The parts of a composed query must change in one checkpoint.
                && !plan.is_part()
                && matches!(plan.output, Output::Rows { .. })
        });
        let root_order = plan.order.iter().map(|key| match plan.fields[key.index].expr {
            Expr::Column(ColumnRef { source: 0, column }) => {
                Some(SortKey { index: column, ..key.clone() })
            }
            _ => None,
        });
        let root_order = root_order.collect();
        let delegated = DelegatedParts::new(&plan);
        Self {
            row_pool,
            report_progress,
            plan,
            anchor,
            sources,
            is_windowed,
            is_verdict,
            root_order,
            large_sets,
            requested_sets,
            first_route,
            delegated,
        }
    }

    /// Whether each row of the only source becomes an entry at once.
    pub fn is_direct(&self) -> bool {
        self.sources.len() == 1 && self.delegated.is_none()
    }

    /// Whether [`Self::create_root_sort_key`] gives PostgreSQL's order.
    pub fn has_exact_order(&self) -> bool {
        self.delegated.as_ref().is_none_or(|parts| !parts.has_order)
    }

    pub fn matches_filter(
        &self,
        source: usize,
        row: &[Value],
        parameters: &[Value],
    ) -> Result<bool, ViewError> {
        is_true(&self.sources[source].filter, &RowScope { row, parameters })
    }

    /// The sort key of a root row. Only for plans whose order reads no other source.
    pub fn create_root_sort_key(
        &self,
        row: &[Value],
        parameters: &[Value],
    ) -> Result<Vec<u8>, ViewError> {
        let mut sort_key = Vec::with_capacity(64);
        self.append_root_sort_key(row, parameters, &mut sort_key)?;
        Ok(sort_key)
    }

    fn append_root_sort_key(
        &self,
        row: &[Value],
        parameters: &[Value],
        output: &mut Vec<u8>,
    ) -> Result<(), EvaluationError> {
        if let Some(order) = &self.root_order {
            return encode_sort_key(order, row, output);
        }
        let scope = RowScope { row, parameters };
        let mut fields = vec![Value::Null; self.plan.fields.len()];
        for key in &self.plan.order {
            fields[key.index] = self.plan.fields[key.index].expr.evaluate(&scope)?;
        }
        encode_sort_key(&self.plan.order, &fields, output)
    }

    /// The entry of a row of a single table, without copying values. `buffer` is scratch space.
    pub fn create_table_entry(
        &self,
        row: &[Value],
        parameters: &[Value],
        buffer: &mut Vec<u8>,
    ) -> Result<KeyedRow, ViewError> {
        buffer.clear();
        self.append_root_sort_key(row, parameters, buffer)?;
        let key_length = buffer.len();
        encode_set_entry(&self.plan, row, parameters, buffer)?;
        Ok(self.row_pool.create_row(key_length, buffer))
    }

    /// An entry keyed by its sort key. `values` has its fields and witness lists, and `ranks` is the
    /// result of [`Delegation::create_ranks`].
    pub fn encode_entry(
        &self,
        mut values: Vec<Value>,
        parameters: &[Value],
        delegation: Option<&Delegation>,
        ranks: &[Value],
    ) -> Result<KeyedRow, ViewError> {
        let mut bytes = Vec::with_capacity(512);
        match delegation {
            Some(delegation) => {
                delegation.encode_sort_key(&self.plan.order, &values, &mut bytes)?
            }
            None => encode_sort_key(&self.plan.order, &values, &mut bytes)?,
        }
        let key_length = bytes.len();
        hash_unselected_values(&self.plan, parameters, &mut values)?;
        values.iter().chain(ranks).for_each(|value| encode_value(value, &mut bytes));
        Ok(self.row_pool.create_row(key_length, &bytes))
    }
}

/// A node knows every value, so an unknown verdict means that an evaluation failed.
pub(crate) fn is_true(conjuncts: &[Expr], scope: &impl Scope) -> Result<bool, ViewError> {
    match evaluate_conjuncts(conjuncts, scope)? {
        Truth::True => Ok(true),
        Truth::NotTrue => Ok(false),
        Truth::Unknown => Err(ViewError::Query("a condition could not be evaluated".into())),
    }
}

fn match_equality(conjunct: &Expr) -> Option<(usize, Expr)> {
    conjunct.find_parameter_equality().map(|(column, value)| (column.column, value.clone()))
}

/// `source` and its ancestors, the root included.
fn get_path_to_root(plan: &QueryPlan, source: usize) -> impl Iterator<Item = usize> {
    std::iter::successors(Some(source), |&index| Some(plan.sources[index].link.as_ref()?.parent))
}

/// Whether a parent row without a linked row of `source` contributes to no entry.
fn is_required(plan: &QueryPlan, source: usize) -> bool {
    let Some(link) = &plan.sources[source].link else { return true };
    let parent = &plan.sources[link.parent];
    !link.columns.is_empty()
        && match link.kind {
            LinkKind::InnerJoin => true,
            LinkKind::LeftJoin => false,
            LinkKind::Subquery => {
                let is_nested = parent.link.as_ref().is_some_and(|l| l.kind == LinkKind::Subquery);
                let owner = if is_nested { parent } else { &plan.sources[0] };
                owner.residual.contains(&Expr::Exists(source))
            }
        }
}

/// The required source that the parameters restrict most; the earliest one on a tie.
fn choose_anchor(plan: &QueryPlan, sources: &[SourceAccess]) -> usize {
    let get_rank = |index: usize| {
        let equalities = &sources[index].equalities;
        let is_bound = |column: &usize| equalities.iter().any(|(bound, _)| bound == column);
        (plan.sources[index].table.key.iter().all(is_bound), !equalities.is_empty())
    };
    (0..sources.len())
        .filter(|&index| get_path_to_root(plan, index).all(|step| is_required(plan, step)))
        .min_by_key(|&index| std::cmp::Reverse(get_rank(index)))
        .unwrap_or(0)
}
