//! Composed queries, whose result a device computes from the results of ordinary queries.
//!
//! Each *part* is an ordinary query, so the server confirms its membership and pending writes apply
//! to it. The expressions of a [`Block`] read one row, which has the columns of a part, then its
//! ranks, then the columns of each subquery, the aggregates, and the window functions.

use serde::{Deserialize, Serialize};

use crate::{
    Column, ColumnRef, EvaluationError, Expr, Name, Parameter, QueryPlan, RowScope, SortKey, Type,
    Value,
};

/// It separates a composed query's name from the number of a part. No other name contains it.
pub const PART_SEPARATOR: char = '#';

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct ComposedQuery {
    pub name: Name,
    /// Those of every part, and then a derived query's own. Only parts read claims.
    pub parameters: Vec<Parameter>,
    pub columns: Vec<Column>,
    pub parts: Vec<Part>,
    pub block: Block,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Part {
    /// Queries that differ only in their LIMIT, in ascending order of it.
    pub queries: Vec<(Name, Option<u32>)>,
    /// A column is named after its expression.
    pub columns: Vec<(Name, Type)>,
    /// The fields of its plan that have a rank: bytes that sort as the field does in PostgreSQL.
    pub ranked_columns: Vec<usize>,
}

/// The clauses of one SELECT that its parts do not evaluate, in the order of their evaluation.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Block {
    pub input: BlockInput,
    /// In a correlated subquery, the columns that identify the outer row. The clauses apply to each
    /// outer row's input separately.
    pub outer_key: Vec<usize>,
    pub subqueries: Vec<Subquery>,
    pub filter: Option<Expr>,
    pub grouping: Option<Grouping>,
    pub windows: Vec<Window>,
    pub columns: Vec<Expr>,
    pub order: Vec<OrderExpr>,
    /// Only the first row with each value of these remains. Empty without DISTINCT.
    pub distinct: Vec<Expr>,
    pub offset: Option<Expr>,
    pub limit: Option<Expr>,
}

/// `key.index` is 0.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct OrderExpr {
    pub expr: Expr,
    pub key: SortKey,
    /// `expr` is the rank of a text, which a device only estimates for a pending row.
    pub is_collated: bool,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum BlockInput {
    /// Index into [`ComposedQuery::parts`].
    Part(usize),
    /// The input of a SELECT without FROM.
    EmptyRow,
    /// The results of the branches of a UNION ALL, or of one subquery in FROM.
    Union(Vec<Block>),
    /// A one-to-many LEFT JOIN: the rows of `matched`, and those of `parents` that have none.
    LeftJoin {
        matched: Box<BlockInput>,
        /// The same columns, computed with NULL in place of the child.
        parents: Box<BlockInput>,
        /// The columns that identify a parent.
        key: Vec<usize>,
        /// The columns and ranks that do not read the child. A matched row takes them from its parent.
        parent_columns: Vec<usize>,
    },
}

/// A subquery with at most one row. Without a row, its columns are NULL.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Subquery {
    pub block: Block,
    /// The outer columns that equal [`Block::outer_key`].
    pub key: Vec<usize>,
}

/// A group's row is its first input row, followed by the aggregates.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Grouping {
    pub input_column_count: usize,
    /// Without keys there is exactly one group.
    pub keys: Vec<Expr>,
    pub aggregates: Vec<Aggregate>,
    pub having: Option<Expr>,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Aggregate {
    pub function: AggregateFunction,
    /// The value, and the separator before each one that is not NULL. A sum's has `result_type`.
    pub arguments: Vec<Expr>,
    pub result_type: Type,
    pub filter: Option<Expr>,
    pub order: Vec<OrderExpr>,
    pub is_distinct: bool,
}

/// `Array` and `Json` keep NULL values, and the others skip them.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum AggregateFunction {
    Count,
    Sum,
    Average,
    /// `min`, `max`, `bool_and` and `bool_or`, which differ in their order.
    First,
    Array,
    Json,
    Text,
}

/// One call of a window function.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Window {
    pub function: WindowFunction,
    pub partition: Vec<Expr>,
    pub order: Vec<OrderExpr>,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum WindowFunction {
    RowNumber,
    Rank,
    DenseRank,
    /// `lead`, and `lag` with a negative `offset`.
    Shift {
        value: Expr,
        offset: i32,
        default: Expr,
    },
    /// A count, sum, average or extreme of the rows up to the current one, or up to its last peer.
    Aggregate {
        aggregate: Aggregate,
        includes_peers: bool,
    },
}

impl ComposedQuery {
    /// The composed query from which this one is derived. Both have the same parts.
    pub fn find_parent_name(&self) -> Option<&str> {
        let (name, _) = self.parts.first()?.queries.first()?.0.split_once(PART_SEPARATOR)?;
        (*name != *self.name).then_some(name)
    }

    /// The block of the query that has defined the parts.
    pub fn get_parent_block(&self) -> &Block {
        match &self.block.input {
            BlockInput::Union(blocks) if self.find_parent_name().is_some() => &blocks[0],
            _ => &self.block,
        }
    }

    /// Whether its rows are those of its first part, whose plan is `plan`, in the same order. That part
    /// can then be a large set.
    pub fn can_be_large_set(&self, plan: &QueryPlan) -> bool {
        let (block, part) = (&self.block, &self.parts[0]);
        let create_column = |column| Expr::Column(ColumnRef { source: 0, column });
        let has_key = |(item, key): (&OrderExpr, &SortKey)| {
            let rank = part.ranked_columns.iter().position(|&column| column == key.index);
            rank.is_some_and(|rank| item.expr == create_column(part.columns.len() + rank))
                && (item.key.is_descending, item.key.nulls_first)
                    == (key.is_descending, key.nulls_first)
        };
        let plain = Block {
            input: BlockInput::Part(0),
            outer_key: Vec::new(),
            subqueries: Vec::new(),
            filter: None,
            grouping: None,
            windows: Vec::new(),
            columns: (0..part.columns.len()).map(create_column).collect(),
            order: block.order.clone(),
            distinct: Vec::new(),
            offset: None,
            limit: None,
        };
        plan.is_clock_list() && *block == plain && block.order.iter().zip(&plan.order).all(has_key)
    }
}

/// What [`Block::visit_items`] finds.
pub enum BlockItem<'a> {
    Expression(&'a Expr),
    Aggregate(&'a Aggregate),
}

impl BlockInput {
    fn visit_items(&self, visitor: &mut dyn FnMut(BlockItem)) {
        match self {
            Self::Part(_) | Self::EmptyRow => {}
            Self::Union(blocks) => blocks.iter().for_each(|block| block.visit_items(visitor)),
            Self::LeftJoin { matched, parents, .. } => {
                matched.visit_items(visitor);
                parents.visit_items(visitor);
            }
        }
    }
}

impl Block {
    /// Calls `visitor` on each outermost expression and each aggregate of this block and of those inside it.
    pub fn visit_items(&self, visitor: &mut dyn FnMut(BlockItem)) {
        self.input.visit_items(visitor);
        self.subqueries.iter().for_each(|subquery| subquery.block.visit_items(visitor));
        let optional = [&self.filter, &self.offset, &self.limit].into_iter().flatten();
        let mut roots = Vec::from_iter(optional.chain(&self.columns).chain(&self.distinct));
        let (mut order, mut aggregates) = (Vec::from_iter(&self.order), Vec::new());
        if let Some(grouping) = &self.grouping {
            roots.extend(grouping.keys.iter().chain(&grouping.having));
            aggregates.extend(&grouping.aggregates);
        }
        for window in &self.windows {
            roots.extend(&window.partition);
            order.extend(&window.order);
            match &window.function {
                WindowFunction::Shift { value, default, .. } => roots.extend([value, default]),
                WindowFunction::Aggregate { aggregate, .. } => aggregates.push(aggregate),
                _ => {}
            }
        }
        for aggregate in aggregates {
            roots.extend(aggregate.arguments.iter().chain(&aggregate.filter));
            order.extend(&aggregate.order);
            visitor(BlockItem::Aggregate(aggregate));
        }
        roots.extend(order.into_iter().map(|item| &item.expr));
        roots.into_iter().for_each(|root| visitor(BlockItem::Expression(root)));
    }

    /// The block whose OFFSET and LIMIT decide how many rows of `part` the query needs.
    pub fn find_reader(&self, part: usize) -> Option<&Block> {
        match &self.input {
            BlockInput::Union(blocks) => blocks.iter().find_map(|block| block.find_reader(part)),
            input => (*input == BlockInput::Part(part)).then_some(self),
        }
    }

    /// The indexes of the rows that OFFSET and LIMIT leave.
    pub fn get_row_range(
        &self,
        parameters: &[Value],
    ) -> Result<std::ops::Range<usize>, EvaluationError> {
        let evaluate = |expr: &Option<Expr>, default: usize| match expr
            .as_ref()
            .map(|expr| expr.evaluate(&RowScope { row: &[], parameters }))
            .transpose()?
        {
            Some(Value::Int(..0)) => {
                Err(EvaluationError::InvalidArgument("LIMIT and OFFSET must not be negative"))
            }
            Some(Value::Int(count)) => Ok(usize::try_from(count).unwrap_or(usize::MAX)),
            _ => Ok(default),
        };
        let start = evaluate(&self.offset, 0)?;
        Ok(start..start.saturating_add(evaluate(&self.limit, usize::MAX)?))
    }
}

impl Part {
    /// The smallest of its queries that has `row_count` rows.
    pub fn select_query(&self, row_count: usize) -> &Name {
        let is_too_small = |(_, limit): &(Name, Option<u32>)| {
            limit.is_some_and(|limit| (limit as usize) < row_count)
        };
        &self.queries[self.queries.partition_point(is_too_small).min(self.queries.len() - 1)].0
    }
}
