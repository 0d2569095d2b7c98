//! Queries that a node cannot maintain, and that PostgreSQL therefore runs again when their tables change.
//!
//! The plan of such a query lists a virtual table that has its result: the result's columns, then a
//! key, then a rank. So the versions, deltas and storage of an ordinary list apply to it.

use serde::{Deserialize, Serialize};

use crate::{
    Collation, Column, ColumnRef, DefinitionId, Expr, Field, Name, Output, Parameter,
    QualifiedName, QueryPlan, SortKey, Source, Table, Type,
};

/// An earlier node reports that the virtual table does not exist, so its error says what it lacks.
const RESULT_SCHEMA: &str = "this query needs a node of Muster 0.4.0";

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Reexecution {
    /// The application's statement. A node runs the form that the deployment has resolved.
    pub sql: String,
    /// PostgreSQL runs it as this role, and applies that role's policies.
    pub role: Option<String>,
    /// One for each use of a table, also through a view, a function or a policy.
    pub reads: Vec<TableRead>,
    pub views: Vec<QualifiedName>,
    pub origins: Vec<RowOrigin>,
    /// The indexes of the parameters that the SQL tests for NULL.
    pub nullable_parameters: Vec<usize>,
    /// Why a node cannot maintain the query. It is no part of the plan's id.
    pub cause: String,
}

impl Reexecution {
    /// The rank of the last row, if more rows match than the statement's LIMIT allows.
    pub const LIMITED_RANK: i64 = i64::MAX;
}

/// The rows and columns of a table on which a result can depend.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct TableRead {
    pub table: QualifiedName,
    /// `None` for all.
    pub columns: Option<Vec<Name>>,
    /// Each column that equals a parameter in those rows, with the index of that parameter.
    pub equalities: Vec<(Name, usize)>,
}

/// The result columns that are columns of one row of `table`, whose primary key is among them.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct RowOrigin {
    pub table: Table,
    /// By column of `table`: the index of the result column.
    pub result_columns: Vec<usize>,
    /// The result has no row without that of `table`.
    pub is_required: bool,
}

impl QueryPlan {
    /// A plan without an id, whose result has `columns`.
    pub fn create_reexecuted(
        name: &str,
        parameters: Vec<Parameter>,
        mut columns: Vec<Column>,
        reexecution: Reexecution,
    ) -> Self {
        let column_count = columns.len();
        columns.extend(["#key", "#rank"].map(|name| Column {
            name: name.into(),
            value_type: Type::Int8,
            is_nullable: false,
        }));
        let fields = columns.iter().enumerate().map(|(index, column)| Field {
            name: column.name.clone(),
            expr: Expr::Column(ColumnRef { source: 0, column: index }),
            value_type: column.value_type.clone(),
            is_nullable: column.is_nullable,
        });
        let fields = fields.collect();
        let create_sort_key = |index| SortKey {
            index,
            value_type: Type::Int8,
            collation: Collation::C,
            is_descending: false,
            nulls_first: false,
        };
        let table = Table {
            name: QualifiedName::new(RESULT_SCHEMA, name),
            columns,
            key: vec![column_count],
        };
        let (filter, residual, non_null_columns) = Default::default();
        Self {
            id: DefinitionId::default(),
            name: name.into(),
            parameters,
            sources: vec![Source { table, link: None, filter, residual, non_null_columns }],
            fields,
            key_fields: vec![column_count],
            order: [column_count + 1, column_count].map(create_sort_key).into(),
            limit: None,
            spare_count: None,
            output: Output::Rows { column_count },
            parent: None,
            hashing: None,
            derived_orders: Vec::new(),
            generated_columns: Vec::new(),
            reexecution: Some(reexecution.into()),
        }
    }

    /// The tables whose changes a node follows for this query, with repetitions.
    pub fn iter_read_tables(&self) -> impl Iterator<Item = &QualifiedName> + Clone {
        let has_table_sources = self.parent.is_none() && self.reexecution.is_none();
        let sources = self.sources.iter().filter(move |_| has_table_sources);
        let reads = self.reexecution.iter().flat_map(|reexecution| &reexecution.reads);
        sources.map(|source| &source.table.name).chain(reads.map(|read| &read.table))
    }
}
