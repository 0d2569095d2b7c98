//! Query plans.
//!
//! A plan is a tree of sources joined by column equalities. Its membership has one *entry* per
//! matching row of the root source. An entry is a row of values: first [`QueryPlan::fields`], then
//! one *witness list* for each subquery source whose parent is the root or a joined source, in
//! source order. A witness list is a `Value::Array` with one element per matching row of the
//! subquery, ordered by encoded key. Each element is a `Value::Array` of that row's primary key
//! values followed by the witness lists of its own subqueries. An entry can end with one more
//! value, its ranks: see [`crate::append_ranks`].

use serde::{Deserialize, Serialize};
use smallvec::SmallVec;

use crate::{
    Collation, DecodeError, DefinitionId, Expr, Hashing, Name, Parameter, QualifiedName,
    RankedValue, Type, split_row,
};

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct QueryPlan {
    pub id: DefinitionId,
    pub name: Name,
    pub parameters: Vec<Parameter>,
    /// `sources[0]` is the root, and a parent precedes its children.
    pub sources: Vec<Source>,
    /// Everything that reaches the device: the selected (or grouped) expressions, then the primary
    /// key columns of the root and of the joined sources that are not selected. A node hashes those
    /// that [`Self::hashing`] lists.
    pub fields: Vec<Field>,
    /// The fields that hold the root's primary key, in key order.
    pub key_fields: Vec<usize>,
    /// The order of entries. It is total: it ends with the key fields that ORDER BY does not name.
    pub order: Vec<SortKey>,
    /// The LIMIT on entries. The LIMIT of a count is [`Output::Groups::limit`].
    pub limit: Option<u32>,
    /// How many entries after the LIMIT a device may have, if the definition says so.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub spare_count: Option<u32>,
    pub output: Output,
    /// For a derived query, the query whose result is `sources[0]`. The columns of that source are
    /// named after the parent's fields. A device evaluates a derived query; a node never sees it.
    pub parent: Option<DefinitionId>,
    /// `None` if a device may have every value of an entry.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub hashing: Option<Hashing>,
    /// What derived queries sort by under a collation other than `"C"`, beyond this query's order.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub derived_orders: Vec<RankedValue>,
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub generated_columns: Vec<GeneratedColumn>,
    /// Present if PostgreSQL runs the query again, and `sources` has only its result.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub reexecution: Option<Box<crate::Reexecution>>,
}

/// The change stream does not carry a generated column, so a plan has its expression in its place.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct GeneratedColumn {
    pub source: usize,
    pub name: Name,
    /// The expression as PostgreSQL prints it. The plan is valid only while the column has it.
    pub definition: String,
    pub expr: Expr,
}

/// The columns of a table that one plan uses. Plans identify columns by name, so they stay valid
/// when other columns are added or dropped.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Table {
    pub name: QualifiedName,
    pub columns: Vec<Column>,
    /// The primary key, as indexes into `columns`.
    pub key: Vec<usize>,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Column {
    pub name: Name,
    pub value_type: Type,
    pub is_nullable: bool,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Source {
    pub table: Table,
    /// `None` for the root.
    pub link: Option<Link>,
    /// Conjuncts that read only this source's columns and parameters. For a left join they come
    /// from ON, never from WHERE.
    pub filter: Vec<Expr>,
    /// Conjuncts that read other sources or contain [`Expr::Exists`]. The root's are the rest of
    /// WHERE and of the inner joins' ON; a left join's, the rest of its ON; a subquery's, the rest
    /// of its WHERE. An inner join has none.
    pub residual: Vec<Expr>,
    /// The plan equals its SQL only while these columns are NOT NULL: `NOT IN` or `count` reads them.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub non_null_columns: Vec<usize>,
}

impl Source {
    /// Whether it reads `muster.clock`, of which its filter selects exactly one row.
    pub fn is_clock(&self) -> bool {
        (&*self.table.name.schema, &*self.table.name.name) == ("muster", "clock")
    }
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Link {
    pub parent: usize,
    pub kind: LinkKind,
    /// `(parent column, own column)` equalities; none for an uncorrelated subquery.
    pub columns: Vec<(usize, usize)>,
    /// A foreign key guarantees the partner row of a parent whose link columns are not NULL.
    pub has_foreign_key: bool,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum LinkKind {
    /// At most one partner, which is required.
    InnerJoin,
    /// At most one partner; without one, its columns are NULL.
    LeftJoin,
    /// Any number of witnesses, tested by [`Expr::Exists`]. It has only subqueries as children.
    Subquery,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Field {
    pub name: Name,
    pub expr: Expr,
    pub value_type: Type,
    pub is_nullable: bool,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct SortKey {
    /// Index into the row that is sorted: a field, or a column of [`Output::Groups`].
    pub index: usize,
    pub value_type: Type,
    pub collation: Collation,
    pub is_descending: bool,
    pub nulls_first: bool,
}

/// How entries become result rows.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum Output {
    /// One result row per entry: its first `column_count` fields.
    Rows { column_count: usize },
    /// One result row per group of entries; exactly one if `group_fields` is empty.
    Groups {
        group_fields: Vec<usize>,
        columns: Vec<GroupColumn>,
        order: Vec<SortKey>,
        limit: Option<u32>,
    },
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct GroupColumn {
    pub name: Name,
    pub value: GroupValue,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum GroupValue {
    /// One of the group fields.
    Field(usize),
    /// `count(*)`.
    Count,
    /// The number of entries whose boolean field is true: `count(column)` and `FILTER (WHERE ...)`.
    CountIf(usize),
}

impl QueryPlan {
    /// Whether it belongs to a [`crate::ComposedQuery`].
    pub fn is_part(&self) -> bool {
        self.name.contains(crate::PART_SEPARATOR)
    }

    /// Whether it lists the rows of one table, and reads no other than `muster.clock`.
    pub fn is_clock_list(&self) -> bool {
        self.sources.len() > 1
            && self.sources[1..].iter().all(Source::is_clock)
            && self.limit.is_none()
            && matches!(self.output, Output::Rows { .. })
    }

    /// The name that the application's SQL gives to the query or to its composed query.
    pub fn get_definition_name(&self) -> &str {
        self.name.split_once(crate::PART_SEPARATOR).map_or(&self.name, |(name, _)| name)
    }

    /// The encoded row of the key fields of an encoded entry.
    pub fn get_entry_key(&self, entry: &[u8]) -> Result<Vec<u8>, DecodeError> {
        let field_count = self.key_fields.iter().max().map_or(0, |index| index + 1);
        let fields: SmallVec<[&[u8]; 16]> =
            split_row(entry).take(field_count).collect::<Result<_, _>>()?;
        if fields.len() < field_count {
            return Err(DecodeError::Invalid("the entry lacks a key field"));
        }
        let key: SmallVec<[&[u8]; 4]> =
            self.key_fields.iter().map(|&index| fields[index]).collect();
        Ok(key.concat())
    }

    /// The names and types of a result row's columns.
    pub fn get_output_columns(&self) -> Vec<(Name, Type)> {
        match &self.output {
            Output::Rows { column_count } => self.fields[..*column_count]
                .iter()
                .map(|field| (field.name.clone(), field.value_type.clone()))
                .collect(),
            Output::Groups { columns, .. } => columns
                .iter()
                .map(|column| {
                    let value_type = match column.value {
                        GroupValue::Field(index) => self.fields[index].value_type.clone(),
                        GroupValue::Count | GroupValue::CountIf(_) => Type::Int8,
                    };
                    (column.name.clone(), value_type)
                })
                .collect(),
        }
    }

    /// The most entries that a membership holds: the limit and the spare rows after it.
    pub fn get_window_size(&self) -> Option<usize> {
        const SPARE_COUNT_MIN: u32 = 25;
        let limit = self.limit?;
        Some(limit as usize + self.spare_count.unwrap_or(SPARE_COUNT_MIN.max(limit / 4)) as usize)
    }
}
