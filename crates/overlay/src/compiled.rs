//! What the overlay derives once from a query plan and its parameters.

use std::ops::Range;
use std::sync::{Arc, OnceLock};

use muster_plan::{
    ColumnRef, Expr, LinkKind, QueryPlan, RowScope, SqlNames, Truth, Type, Value, cast_value,
    encode_row,
};
use xxhash_rust::xxh3::{Xxh3Default, xxh3_64};

use crate::conversion::convert_state;
use crate::entry::get_list_index;
use crate::evaluator::combine_truths;
use crate::log::Log;
use crate::mutation::evaluate_or_unknown;
use crate::prediction::{evaluate_proven, get_truth};
use crate::row_state::{Phase, RowState};
use crate::tables::{BoundTable, Presence, TableId, Tables, encode_key, is_unknown};
use crate::{MutationId, OverlayError};

pub(crate) struct CompiledQuery {
    pub decode_shared_row: Option<crate::SharedRowDecoder>,
    pub plan: Arc<QueryPlan>,
    pub parameters: Vec<Value>,
    pub sources: Vec<CompiledSource>,
    pub field_reads: Vec<Reads>,
    /// The tables whose keys the entries have only as hashes, which no write can be matched with.
    pub hashed_tables: Vec<TableId>,
    /// The same query on `hashed_tables` themselves.
    pub unhashed: Option<Arc<CompiledQuery>>,
}

pub(crate) struct CompiledSource {
    pub table: BoundTable,
    /// 0 for the root itself.
    pub parent: usize,
    /// `None` for the root.
    pub kind: Option<LinkKind>,
    pub children: Vec<usize>,
    /// The column numbers of the link's two sides.
    pub parent_link_columns: Vec<usize>,
    pub link_columns: Vec<usize>,
    pub filter_reads: Vec<Reads>,
    pub residual_reads: Vec<Reads>,
    /// What this source's residual and those of its subqueries read from other sources.
    pub outer_reads: Reads,
    /// Where an entry has each column of the plan's table, link equalities aside.
    pub origins: Vec<Origin>,
    /// The index of a subquery's witness list in the entry or in its parent's witness.
    pub list_index: usize,
    /// Losing a row of this source can only remove entries.
    pub is_monotone: bool,
    /// Whether gaining a row of this source adds entries or removes them. `None` if it can do both.
    pub is_positive: Option<bool>,
    /// A result can depend on knowing that no other row matches. Otherwise a member always has a
    /// valid witness list, and a non-member needs only one match.
    pub needs_complete_lookup: bool,
    /// The numbers of the columns that links and residuals read.
    pub relation_columns: Vec<usize>,
    /// The numbers of the columns that the order of a query with a LIMIT reads.
    pub order_columns: Vec<usize>,
    filter_fingerprints: OnceLock<Vec<u64>>,
}

#[derive(Clone, PartialEq)]
pub(crate) enum Origin {
    Missing,
    Field(usize),
    WitnessKey(usize),
    /// The filter allows one value only.
    Constant(Value),
}

/// The inputs of an expression.
#[derive(Default)]
pub(crate) struct Reads {
    pub columns: Vec<ColumnRef>,
    pub subqueries: Vec<usize>,
}

impl Reads {
    pub fn new<'a>(expressions: impl IntoIterator<Item = &'a Expr>) -> Self {
        let mut reads = Self::default();
        for expr in expressions {
            expr.visit(&mut |expr| match expr {
                Expr::Column(column) => reads.columns.push(*column),
                Expr::Exists(source) => reads.subqueries.push(*source),
                _ => {}
            });
        }
        reads
    }
}

impl CompiledQuery {
    pub fn new(
        plan: Arc<QueryPlan>,
        parameters: Vec<Value>,
        tables: &mut Tables,
    ) -> Result<Self, OverlayError> {
        OverlayError::check_parameter_count(&plan.name, plan.parameters.len(), parameters.len())?;
        let get_reads =
            |conjuncts: &[Expr]| conjuncts.iter().map(|expr| Reads::new([expr])).collect();
        let mut sources: Vec<CompiledSource> = Vec::with_capacity(plan.sources.len());
        for (index, source) in plan.sources.iter().enumerate() {
            let table = tables.bind_table(&source.table);
            let parent = source.link.as_ref().map_or(0, |link| link.parent);
            let kind = source.link.as_ref().map(|link| link.kind);
            let mut pairs: Vec<(usize, usize)> = source
                .link
                .iter()
                .flat_map(|link| &link.columns)
                .map(|&(parent_column, column)| {
                    (sources[parent].table.columns[parent_column], table.columns[column])
                })
                .collect();
            pairs.sort_by_key(|(_, column)| {
                table.key.iter().position(|key_column| key_column == column)
            });
            let (parent_link_columns, link_columns): (Vec<usize>, Vec<usize>) =
                pairs.into_iter().unzip();
            let is_monotone = match kind {
                None => true,
                Some(LinkKind::LeftJoin) => false,
                Some(LinkKind::InnerJoin) => sources[parent].is_monotone,
                Some(LinkKind::Subquery) => {
                    sources[parent].is_monotone && find_polarity(&plan, index) == Some(true)
                }
            };
            let is_positive = match kind {
                None => Some(true),
                Some(LinkKind::LeftJoin) => None,
                Some(LinkKind::InnerJoin) => sources[parent].is_positive,
                Some(LinkKind::Subquery) => (sources[parent].is_positive)
                    .zip(find_polarity(&plan, index))
                    .map(|(outer, candidate)| outer == candidate),
            };
            let outer_reads = find_outer_reads(&plan, index);
            let keeps_its_list = || {
                parent == 0
                    && outer_reads.columns.is_empty()
                    && parent_link_columns
                        .iter()
                        .all(|column| sources[0].table.key.contains(column))
            };
            let needs_complete_lookup = index > 0
                && !table.is_key_covered(&link_columns)
                && !(is_monotone && keeps_its_list());
            if index > 0 {
                sources[parent].children.push(index);
                sources[parent].relation_columns.extend(&parent_link_columns);
            }
            let get_own_columns = |reads: Reads| -> Vec<usize> {
                let columns = reads.columns.iter().filter(|column| column.source == index);
                columns.map(|column| table.columns[column.column]).collect()
            };
            let mut relation_columns = get_own_columns(Reads::new(
                plan.sources.iter().flat_map(|source| &source.residual),
            ));
            relation_columns.extend(&link_columns);
            let order = plan.order.iter().filter(|_| plan.limit.is_some());
            let order_columns =
                get_own_columns(Reads::new(order.map(|key| &plan.fields[key.index].expr)));
            sources.push(CompiledSource {
                table,
                parent,
                kind,
                children: Vec::new(),
                parent_link_columns,
                link_columns,
                filter_reads: get_reads(&source.filter),
                residual_reads: get_reads(&source.residual),
                outer_reads,
                origins: find_origins(&plan, index, &parameters),
                list_index: get_list_index(&plan, index),
                is_monotone,
                is_positive,
                needs_complete_lookup,
                relation_columns,
                order_columns,
                filter_fingerprints: OnceLock::new(),
            });
        }
        let field_reads = plan.fields.iter().map(|field| Reads::new([&field.expr])).collect();
        let hashed_tables =
            plan.list_hashed_tables().iter().map(|name| tables.intern_table(name)).collect();
        let compile = |plan| Self::new(Arc::new(plan), parameters.clone(), tables).map(Arc::new);
        let unhashed = plan.restore_hashed_tables().map(compile).transpose()?;
        Ok(Self {
            decode_shared_row: None,
            plan,
            parameters,
            sources,
            field_reads,
            hashed_tables,
            unhashed,
        })
    }

    /// The root's real table, if the entries have only hashes of its keys.
    pub fn get_hashed_root_table(&self) -> Option<TableId> {
        let table = self.unhashed.as_ref()?.sources[0].table.id;
        (table != self.sources[0].table.id).then_some(table)
    }

    /// Whether a mutation after `watermark` writes one of `hashed_tables`, even if it is rejected.
    pub fn is_hashed_table_written(&self, log: &Log, watermark: MutationId) -> bool {
        self.hashed_tables.iter().any(|&table| log.is_table_written(table, watermark))
    }

    pub fn iter_sources(&self, table: TableId) -> impl Iterator<Item = usize> {
        (0..self.sources.len()).filter(move |&source| self.sources[source].table.id == table)
    }

    pub fn reads_table(&self, table: TableId) -> bool {
        self.iter_sources(table).next().is_some()
    }

    /// Whether a mutation after `watermark` writes one of the tables, even if it is rejected.
    pub fn is_written(&self, log: &Log, watermark: MutationId) -> bool {
        self.sources.iter().any(|source| log.is_table_written(source.table.id, watermark))
            || self.is_hashed_table_written(log, watermark)
    }

    /// The tables of the sources, and those that they stand for.
    fn iter_tables(&self) -> impl Iterator<Item = TableId> {
        self.sources.iter().map(|source| source.table.id).chain(self.hashed_tables.iter().copied())
    }

    pub fn shares_table(&self, other: &Self) -> bool {
        self.iter_tables().any(|table| other.iter_tables().any(|other| other == table))
    }

    /// Whether a mutation after `watermark` may change rows of the tables that the device has not identified.
    pub fn has_unpredicted_write(&self, log: &Log, watermark: MutationId) -> bool {
        self.iter_tables().any(|table| log.has_unpredicted_write(table, watermark))
    }

    /// Gives the values of `state`, which is of a row of `table`, the types that this query has.
    pub fn convert_state(&self, table: TableId, mut state: RowState) -> RowState {
        for source in self.iter_sources(table) {
            convert_state(
                &mut state,
                &self.plan.sources[source].table,
                &self.sources[source].table,
            );
        }
        state
    }

    pub fn get_column_number(&self, column: ColumnRef) -> usize {
        self.sources[column.source].table.columns[column.column]
    }

    /// Whether writes may have made a row pass `source` without the device knowing its parent.
    pub fn may_be_unlinked_match(&self, source: usize, state: &RowState) -> bool {
        let get_value = |column| state.get_value(column, Phase::AfterWithoutRollbacks);
        state.presence_after != Presence::Absent
            && self.sources[source].link_columns.iter().any(|&column| is_unknown(get_value(column)))
            && self.iter_predicate_columns(source).any(|column| state.is_changed(column))
            && self.test_filter(source, get_value) != Truth::NotTrue
    }

    /// Whether the link of `source` has neither its own key nor that of the root.
    pub fn is_linked_indirectly(&self, source: usize) -> bool {
        let CompiledSource { table, parent, link_columns, parent_link_columns, .. } =
            &self.sources[source];
        source > 0
            && !table.is_key_covered(link_columns)
            && (*parent > 0 || !self.sources[0].table.is_key_covered(parent_link_columns))
    }

    /// Whether an entry always has the values by which its rows find their children.
    pub fn has_known_links(&self) -> bool {
        self.plan.sources.iter().enumerate().all(|(index, source)| {
            source.link.iter().all(|link| {
                link.columns.iter().all(|&(parent_column, column)| {
                    self.sources[link.parent].origins[parent_column] != Origin::Missing
                        || link.kind == LinkKind::InnerJoin
                            && self.sources[index].origins[column] != Origin::Missing
                })
            })
        })
    }

    /// Equal for equal filter conjuncts of any two queries on the same table.
    pub fn get_filter_fingerprints(&self, source: usize) -> &[u64] {
        self.sources[source].filter_fingerprints.get_or_init(|| {
            let filter = self.plan.sources[source].filter.iter();
            filter.map(|expr| xxh3_64(expr.to_sql(self).as_bytes())).collect()
        })
    }

    /// The numbers of the columns that the filter of `source` reads.
    pub fn iter_filter_columns(&self, source: usize) -> impl Iterator<Item = usize> {
        let columns = self.sources[source].filter_reads.iter().flat_map(|reads| &reads.columns);
        columns.map(|&column| self.get_column_number(column))
    }

    /// The source and the number of each column that decides which row `source` has: the links from
    /// the root to it, and the conditions of the left joins on that path.
    pub fn iter_partner_columns(&self, source: usize) -> impl Iterator<Item = (usize, usize)> {
        let path = std::iter::successors(Some(source), |&source| Some(self.sources[source].parent));
        path.take_while(|&source| source > 0).flat_map(|source| {
            let compiled = &self.sources[source];
            let links =
                compiled.parent_link_columns.iter().map(|&number| (compiled.parent, number));
            let conditions = (compiled.filter_reads.iter().chain(&compiled.residual_reads))
                .filter(|_| compiled.kind == Some(LinkKind::LeftJoin))
                .flat_map(|reads| &reads.columns);
            links.chain(conditions.map(|&column| (column.source, self.get_column_number(column))))
        })
    }

    /// The numbers of the columns that link `source` to its parent and to its children.
    pub fn iter_link_columns(&self, source: usize) -> impl Iterator<Item = usize> {
        let children = self.sources[source].children.iter();
        let columns = children.flat_map(|&child| &self.sources[child].parent_link_columns);
        columns.chain(&self.sources[source].link_columns).copied()
    }

    /// The numbers of the columns of `source` that decide whether a root row matches.
    pub fn iter_predicate_columns(&self, source: usize) -> impl Iterator<Item = usize> {
        self.iter_filter_columns(source)
            .chain(self.sources[source].relation_columns.iter().copied())
    }

    /// Whether `column` of `table`, which may be hashed, decides which root rows match.
    pub fn is_predicate_column(&self, table: TableId, column: usize) -> bool {
        let query = self.unhashed.as_deref().unwrap_or(self);
        (query.iter_sources(table)).any(|source| {
            query.iter_predicate_columns(source).any(|predicate_column| predicate_column == column)
        })
    }

    /// The `relation_columns` of `source`, without those that only select the values of left joins.
    pub fn list_matching_relation_columns(&self, source: usize) -> Vec<usize> {
        let is_left_join = |index: usize| self.sources[index].kind == Some(LinkKind::LeftJoin);
        let others =
            || self.sources.iter().filter(|source| source.kind != Some(LinkKind::LeftJoin));
        let reads =
            || others().flat_map(|item| &item.residual_reads).flat_map(|item| &item.columns);
        if reads().any(|item| is_left_join(item.source))
            || others().any(|item| is_left_join(item.parent))
        {
            return self.sources[source].relation_columns.clone();
        }
        let children = others().filter(|candidate| candidate.parent == source);
        let own_link = self.sources[source].link_columns.iter().filter(|_| !is_left_join(source));
        let columns = reads()
            .filter(|candidate| candidate.source == source)
            .map(|&item| self.get_column_number(item));
        children
            .flat_map(|child| &child.parent_link_columns)
            .chain(own_link)
            .copied()
            .chain(columns)
            .collect()
    }

    /// Tests the filter of `source` on the values that `get_value` returns by column number.
    pub fn test_filter<'a>(&self, source: usize, get_value: impl Fn(usize) -> &'a Value) -> Truth {
        self.test_filter_conjuncts(source, 0..self.plan.sources[source].filter.len(), get_value)
    }

    /// As [`Self::test_filter`], for the conjuncts with `indexes`.
    pub fn test_filter_conjuncts<'a>(
        &self,
        source: usize,
        indexes: Range<usize>,
        get_value: impl Fn(usize) -> &'a Value,
    ) -> Truth {
        let columns = self.sources[source].table.columns.iter();
        let row: Vec<Value> = columns.map(|&column| get_value(column).clone()).collect();
        let scope = RowScope { row: &row, parameters: &self.parameters };
        self.plan.sources[source].filter[indexes].iter().fold(Truth::True, |truth, conjunct| {
            combine_truths(
                truth,
                get_truth(&evaluate_proven(conjunct, &scope, &|_| false)),
                Truth::NotTrue,
            )
        })
    }

    /// Identifies the set of rows that pass the filter of `source` and have these link values.
    pub fn get_lookup_fingerprint(&self, source: usize, link_values: &[Value]) -> u64 {
        let (table, compiled) = (&self.plan.sources[source].table, &self.sources[source]);
        let mut hasher = Xxh3Default::new();
        hasher.update(table.name.to_sql().as_bytes());
        for column in compiled
            .link_columns
            .iter()
            .filter_map(|&number| compiled.table.find_plan_column(number))
        {
            hasher.update(self.get_column_sql(ColumnRef { source, column }).as_bytes());
        }
        self.get_filter_fingerprints(source)
            .iter()
            .for_each(|fingerprint| hasher.update(&fingerprint.to_le_bytes()));
        hasher.update(&encode_key(link_values));
        hasher.digest()
    }
}

impl SqlNames for CompiledQuery {
    fn get_column_sql(&self, column: ColumnRef) -> String {
        muster_plan::quote_identifier(
            &self.plan.sources[column.source].table.columns[column.column].name,
        )
    }

    fn get_parameter_sql(&self, index: usize) -> String {
        format!("{:?}", encode_row(&self.parameters[index..=index]))
    }

    fn get_exists_sql(&self, source: usize) -> String {
        source.to_string()
    }
}

/// Returns whether a witness of `subquery` can only make conjuncts true, or only not true. `None` if
/// it can do both, or affects a field or a left join.
fn find_polarity(plan: &QueryPlan, subquery: usize) -> Option<bool> {
    fn has_polarity(expr: &Expr, subquery: usize, is_positive: bool) -> bool {
        match expr {
            Expr::Exists(source) => *source != subquery || is_positive,
            Expr::Not(operand) => has_polarity(operand, subquery, !is_positive),
            Expr::And(operands) | Expr::Or(operands) => {
                operands.iter().all(|operand| has_polarity(operand, subquery, is_positive))
            }
            _ => !Reads::new([expr]).subqueries.contains(&subquery),
        }
    }
    let is_unread = |expr| !Reads::new([expr]).subqueries.contains(&subquery);
    [true, false].into_iter().find(|&is_positive| {
        plan.fields.iter().all(|field| is_unread(&field.expr))
            && plan.sources.iter().all(|source| {
                let is_left_join =
                    source.link.as_ref().is_some_and(|link| link.kind == LinkKind::LeftJoin);
                source.residual.iter().all(|expr| {
                    if is_left_join {
                        is_unread(expr)
                    } else {
                        has_polarity(expr, subquery, is_positive)
                    }
                })
            })
    })
}

fn find_outer_reads(plan: &QueryPlan, index: usize) -> Reads {
    let mut inner_sources = vec![index];
    for (other, source) in plan.sources.iter().enumerate().skip(index + 1) {
        if source.link.as_ref().is_some_and(|link| {
            link.kind == LinkKind::Subquery && inner_sources.contains(&link.parent)
        }) {
            inner_sources.push(other);
        }
    }
    let mut reads =
        Reads::new(inner_sources.iter().flat_map(|&source| &plan.sources[source].residual));
    reads.columns.retain(|column| !inner_sources.contains(&column.source));
    reads.subqueries.retain(|source| !inner_sources.contains(source));
    reads
}

fn find_origins(plan: &QueryPlan, index: usize, parameters: &[Value]) -> Vec<Origin> {
    let source = &plan.sources[index];
    let mut origins = vec![Origin::Missing; source.table.columns.len()];
    for (column, value) in
        source.filter.iter().filter_map(|conjunct| find_implied_value(conjunct, parameters))
    {
        // The cast gives a numeric the scale that the column stores.
        let value = match &source.table.columns[column].value_type {
            column_type @ Type::Numeric(Some(_)) => {
                cast_value(value, &Type::Numeric(None), column_type).unwrap_or(Value::Unknown)
            }
            _ => value,
        };
        origins[column] = Origin::Constant(value);
    }
    if source.link.as_ref().is_some_and(|link| link.kind == LinkKind::Subquery) {
        for (position, &column) in source.table.key.iter().enumerate() {
            origins[column] = Origin::WitnessKey(position);
        }
    }
    for (position, field) in plan.fields.iter().enumerate() {
        if let Expr::Column(column) = field.expr
            && column.source == index
        {
            origins[column.column] = Origin::Field(position);
        }
    }
    origins
}

/// Returns the column and the only value for which `conjunct` is true.
pub(crate) fn find_implied_value(conjunct: &Expr, parameters: &[Value]) -> Option<(usize, Value)> {
    match conjunct {
        Expr::Column(column) => Some((column.column, Value::Bool(true))),
        Expr::Not(operand) => Some((find_column(operand)?, Value::Bool(false))),
        Expr::IsNull(operand) => Some((find_column(operand)?, Value::Null)),
        _ => conjunct.iter_equal_sides().find_map(|(column, constant)| {
            let column = find_column(column).filter(|_| !constant.has_column())?;
            Some((column, evaluate_or_unknown(constant, &RowScope { row: &[], parameters })))
        }),
    }
}

/// Looks through the casts that keep a value's representation.
pub(crate) fn find_column(expr: &Expr) -> Option<usize> {
    match expr {
        Expr::Column(column) => Some(column.column),
        Expr::Cast { operand, from: Type::Text(_), to: Type::Text(None) }
        | Expr::Cast { operand, from: Type::Int2 | Type::Int4, to: Type::Int4 | Type::Int8 } => {
            find_column(operand)
        }
        _ => None,
    }
}
