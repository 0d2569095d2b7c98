//! PostgreSQL's order of texts under a collation other than `"C"`.
//!
//! A text's sort key is the one that its collation predicts, unless the row carries a *rank* for it.
//! A node has PostgreSQL order a view's texts, and gives a rank to each text whose predicted key
//! would misplace it. A row with ranks has one more value, after all others: an array of `Unknown`,
//! which no SQL array contains, and then `[collation, text, rank]` for each rank. A rank names its
//! text, so it ends by itself when a pending write changes that text.

use std::sync::Arc;

use serde::{Deserialize, Serialize};

use crate::{Collation, ColumnRef, Expr, GroupValue, Output, QueryPlan, Value};

/// The bytes by which one text sorts: two parts without a zero byte, each followed by zero.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct TextRank(Arc<[u8]>);

/// The least byte of a part.
const DIGIT_MIN: u8 = 1;

impl TextRank {
    /// The key by which `text` sorts in a row that has no rank for it. `collation` is not `"C"`.
    pub fn predict(collation: &Collation, text: &str) -> Self {
        let mut bytes = Vec::with_capacity(text.len() * 3 + 8);
        collation.write_sort_key(text, &mut bytes);
        Self(bytes.into())
    }

    /// Whether [`Self::create_between`] can precede this rank, whatever the lower bound is.
    pub fn has_space_before(&self) -> bool {
        !self.split_parts().1.ends_with(&[DIGIT_MIN])
    }

    /// A short rank between two others, of which `upper` has space before it. `None` is no bound.
    pub fn create_between(lower: Option<&Self>, upper: Option<&Self>) -> Option<Self> {
        let (first, second) = lower.map(Self::split_parts).unwrap_or_default();
        let upper = upper.map(Self::split_parts);
        let parts = match find_midpoint(first, upper.map(|parts| parts.0)) {
            Some(first) => [first, Vec::new()],
            None => {
                let upper = upper.filter(|parts| parts.0 == first).map(|parts| parts.1);
                [first.to_vec(), find_midpoint(second, upper)?]
            }
        };
        Some(Self([&parts[0][..], &[0], &parts[1], &[0]].concat().into()))
    }

    pub fn as_bytes(&self) -> &[u8] {
        &self.0
    }

    fn split_parts(&self) -> (&[u8], &[u8]) {
        let mut parts = self.0.split(|&byte| byte == 0);
        (parts.next().unwrap_or_default(), parts.next().unwrap_or_default())
    }
}

/// A short string between two others that does not end with the least digit, so that there is
/// always space before it.
fn find_midpoint(lower: &[u8], mut upper: Option<&[u8]>) -> Option<Vec<u8>> {
    let mut midpoint = Vec::new();
    loop {
        let low = lower.get(midpoint.len()).copied().unwrap_or(DIGIT_MIN);
        let high = match upper {
            Some(upper) => u16::from(*upper.get(midpoint.len())?),
            None => 256,
        };
        let middle = u16::midpoint(low.into(), high) as u8;
        if middle > low {
            midpoint.push(middle);
            return Some(midpoint);
        }
        midpoint.push(low);
        upper.take_if(|_| high > low.into());
    }
}

/// The ranks of one row.
#[derive(Clone, Copy, Default)]
pub(crate) struct RowRanks<'a>(&'a [Value]);

impl<'a> RowRanks<'a> {
    pub fn new(row: &'a [Value]) -> Self {
        match row.last() {
            Some(Value::Array(ranks)) if matches!(ranks.first(), Some(Value::Unknown)) => {
                Self(ranks)
            }
            _ => Self::default(),
        }
    }

    pub fn write_sort_key(self, collation: &Collation, text: &str, output: &mut Vec<u8>) {
        let find_rank = |rank: &'a Value| match rank {
            Value::Array(rank) => match &**rank {
                [Value::Text(name), Value::Text(candidate), Value::Bytes(rank)]
                    if **candidate == *text && **name == collation.to_sql() =>
                {
                    Some(rank)
                }
                _ => None,
            },
            _ => None,
        };
        match self.0.iter().find_map(find_rank) {
            Some(rank) => output.extend_from_slice(rank),
            None => collation.write_sort_key(text, output),
        }
    }
}

/// Appends to `row`, which has all its other values, the ranks of its texts, if there are any.
pub fn append_ranks<'a>(
    row: &mut Vec<Value>,
    ranks: impl IntoIterator<Item = (&'a Collation, &'a str, &'a TextRank)>,
) {
    let ranks = ranks.into_iter().map(|(collation, text, rank)| {
        let name = Value::Text(collation.to_sql().into());
        Value::Array([name, Value::Text(text.into()), Value::Bytes(rank.0.clone())].into())
    });
    let mut ranks = ranks.peekable();
    if ranks.peek().is_some() {
        row.push(Value::Array([Value::Unknown].into_iter().chain(ranks).collect()));
    }
}

/// The values of `row` without its ranks.
pub fn strip_ranks(row: &[Value]) -> &[Value] {
    &row[..row.len() - usize::from(!RowRanks::new(row).0.is_empty())]
}

/// Appends the ranks of `source`, if it has any, to `row`, whose values were made from it.
pub fn copy_ranks(source: &[Value], row: &mut Vec<Value>) {
    row.extend_from_slice(&source[strip_ranks(source).len()..]);
}

/// An expression of an entry's fields, by whose texts some result is ordered.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct RankedValue {
    /// Its columns are the fields of the entry.
    pub expr: Expr,
    pub collation: Collation,
}

impl QueryPlan {
    /// The field and the collation of each sort key that is not exact.
    pub fn iter_ranked_fields(&self) -> impl Iterator<Item = (usize, &Collation)> {
        let (columns, order) = match &self.output {
            Output::Rows { .. } => (None, &self.order),
            Output::Groups { columns, order, .. } => (Some(columns), order),
        };
        order.iter().filter(|key| !key.collation.is_exact()).filter_map(move |key| {
            match columns.map_or(GroupValue::Field(key.index), |columns| columns[key.index].value) {
                GroupValue::Field(field) => Some((field, &key.collation)),
                GroupValue::Count | GroupValue::CountIf(_) => None,
            }
        })
    }

    /// What a node ranks: the values of this query's order, and of its derived queries' orders.
    pub fn list_ranked_values(&self) -> Vec<RankedValue> {
        let own = self.iter_ranked_fields().map(|(column, collation)| RankedValue {
            expr: Expr::Column(ColumnRef { source: 0, column }),
            collation: collation.clone(),
        });
        own.chain(self.derived_orders.iter().cloned()).collect()
    }

    /// Makes this query's entries carry the ranks of `values`.
    pub fn add_derived_orders(&mut self, values: impl IntoIterator<Item = RankedValue>) {
        for value in values {
            if !self.list_ranked_values().contains(&value) {
                self.derived_orders.push(value);
            }
        }
    }

    /// For a derived query, the values of its parent's entries that it may sort by or compare.
    pub fn list_parent_orders(&self) -> Vec<RankedValue> {
        let mut values = Vec::new();
        let mut add_outcomes = |expr: &Expr, collation: &Collation| {
            let outcomes = expr.list_outcomes().into_iter().flatten().cloned();
            values.extend(outcomes.map(|expr| RankedValue { expr, collation: collation.clone() }));
        };
        for (field, collation) in self.iter_ranked_fields() {
            add_outcomes(&self.fields[field].expr, collation);
        }
        for root in self.iter_expressions() {
            root.visit(&mut |expr| match expr {
                Expr::Compare { comparison, left, right } if expr.is_delegated() => {
                    add_outcomes(left, &comparison.collation);
                    add_outcomes(right, &comparison.collation);
                }
                _ => {}
            });
        }
        values
    }
}

impl Expr {
    /// Expressions without parameters, one of which always has this one's value unless that is NULL.
    pub fn list_outcomes(&self) -> Option<Vec<&Expr>> {
        let choices: Vec<&Expr> = match self {
            _ if !self.contains(|expr| matches!(expr, Expr::Parameter(_))) => {
                return Some(vec![self]);
            }
            Expr::Case { branches, otherwise } => {
                branches.iter().map(|(_, result)| result).chain([&**otherwise]).collect()
            }
            _ => return None,
        };
        let outcomes: Option<Vec<_>> = choices.into_iter().map(Expr::list_outcomes).collect();
        Some(outcomes?.concat())
    }
}

/// Gives each query the orders of its derived queries. Returns the indexes of those that changed.
pub fn propagate_derived_orders(queries: &mut [Arc<QueryPlan>]) -> Vec<usize> {
    let mut changed_indexes = Vec::new();
    for index in 0..queries.len() {
        let derived = queries.iter().filter(|plan| plan.parent == Some(queries[index].id));
        let orders: Vec<_> = derived.flat_map(|plan| plan.list_parent_orders()).collect();
        let known = queries[index].list_ranked_values();
        if orders.iter().any(|order| !known.contains(order)) {
            Arc::make_mut(&mut queries[index]).add_derived_orders(orders);
            changed_indexes.push(index);
        }
    }
    changed_indexes
}
