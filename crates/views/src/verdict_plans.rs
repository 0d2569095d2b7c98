//! The plans of the views that hold a device's stream sequences and rejections.
//!
//! Those rows are never deleted. A device has *short* verdicts while each table has at most
//! [`crate::EngineOptions::verdict_row_count_max`] rows of it, and a session then reads them all. Of
//! longer ones it reads only those that its device can lack.

use std::sync::Arc;

use muster_plan::{
    Collation, Column, ColumnRef, CompareOperator, Comparison, DefinitionId, Expr, Field, Output,
    Parameter, QualifiedName, QueryPlan, SortKey, Source, Table, Type,
};

const SHORT_STREAMS_ID: [u8; 8] = *b"streams\0";
const SHORT_REJECTIONS_ID: [u8; 8] = *b"rejects\0";
const LISTED_STREAMS_ID: [u8; 8] = *b"streams1";
const LATER_REJECTIONS_ID: [u8; 8] = *b"rejects1";
const ALL_REJECTIONS_ID: [u8; 8] = *b"rejects2";

const STREAM_ID_COLUMN: usize = 2;
const SEQUENCE_COLUMN: usize = 3;

/// A session reads the entries of these views, so they must not become large sets at any size.
pub(crate) fn is_verdict_plan(plan: &QueryPlan) -> bool {
    has_row_limit(plan)
        || matches!(plan.id.0, LISTED_STREAMS_ID | LATER_REJECTIONS_ID | ALL_REJECTIONS_ID)
}

/// Whether it is a plan for short verdicts, whose fetch fails if they are long.
pub(crate) fn has_row_limit(plan: &QueryPlan) -> bool {
    matches!(plan.id.0, SHORT_STREAMS_ID | SHORT_REJECTIONS_ID)
}

/// The first parameters of each are the subject and the device's id.
pub(crate) struct VerdictPlans {
    pub short_streams: Arc<QueryPlan>,
    pub short_rejections: Arc<QueryPlan>,
    /// `stream_id = ANY ($3)`
    pub listed_streams: Arc<QueryPlan>,
    /// `stream_id = ANY ($3) AND (stream_id <> $4 OR sequence > $5)`
    pub later_rejections: Arc<QueryPlan>,
    pub all_rejections: Arc<QueryPlan>,
}

impl VerdictPlans {
    pub fn new() -> Self {
        let text_columns = [("code", Type::Text(None)), ("reason", Type::Text(None))];
        let decisions_column = [("decisions", Type::Array(Type::Int8.into()))];
        let create_streams = |id| create_plan(id, "write_streams", 1, &decisions_column);
        let create_rejections = |id| create_plan(id, "rejections", 2, &text_columns);
        let mut later_rejections = select_streams(create_rejections(LATER_REJECTIONS_ID));
        let is_later = Expr::Or(vec![
            compare_with_parameter(
                &mut later_rejections,
                STREAM_ID_COLUMN,
                CompareOperator::NotEqual,
            ),
            compare_with_parameter(
                &mut later_rejections,
                SEQUENCE_COLUMN,
                CompareOperator::Greater,
            ),
        ]);
        later_rejections.sources[0].filter.push(is_later);
        Self {
            short_streams: create_streams(SHORT_STREAMS_ID).into(),
            short_rejections: create_rejections(SHORT_REJECTIONS_ID).into(),
            listed_streams: select_streams(create_streams(LISTED_STREAMS_ID)).into(),
            later_rejections: later_rejections.into(),
            all_rejections: create_rejections(ALL_REJECTIONS_ID).into(),
        }
    }
}

fn read_column(column: usize) -> Expr {
    Expr::Column(ColumnRef { source: 0, column })
}

fn add_parameter(plan: &mut QueryPlan, value_type: Type) -> Box<Expr> {
    let index = plan.parameters.len();
    plan.parameters.push(Parameter {
        name: format!("parameter_{index}").as_str().into(),
        value_type,
        is_claim: true,
        has_literal_dots: false,
        device_value: None,
    });
    Expr::Parameter(index).into()
}

fn compare_with_parameter(plan: &mut QueryPlan, column: usize, operator: CompareOperator) -> Expr {
    let operand_type = plan.sources[0].table.columns[column].value_type.clone();
    let right = add_parameter(plan, operand_type.clone());
    let comparison = Comparison { operator, operand_type, collation: Collation::C };
    Expr::Compare { comparison, left: read_column(column).into(), right }
}

fn select_streams(mut plan: QueryPlan) -> QueryPlan {
    let array = add_parameter(&mut plan, Type::Array(Type::Uuid.into()));
    let comparison = Comparison {
        operator: CompareOperator::Equal,
        operand_type: Type::Uuid,
        collation: Collation::C,
    };
    let left = read_column(STREAM_ID_COLUMN).into();
    plan.sources[0].filter.push(Expr::CompareArray { comparison, is_all: false, left, array });
    plan
}

/// `SELECT stream_id, sequence, extra_columns FROM muster.TABLE WHERE subject = $1 AND device_id = $2`,
/// keyed and ordered by its first `key_field_count` fields.
fn create_plan(
    id: [u8; 8],
    table_name: &str,
    key_field_count: usize,
    extra_columns: &[(&str, Type)],
) -> QueryPlan {
    let common_columns = [
        ("subject", Type::Text(None)),
        ("device_id", Type::Uuid),
        ("stream_id", Type::Uuid),
        ("sequence", Type::Int8),
    ];
    let columns: Vec<Column> = (common_columns.iter().chain(extra_columns))
        .map(|(name, value_type)| Column {
            name: (*name).into(),
            value_type: value_type.clone(),
            is_nullable: *name == "decisions",
        })
        .collect();
    let fields: Vec<Field> = (columns.iter().enumerate().skip(2))
        .map(|(index, column)| Field {
            name: column.name.clone(),
            expr: read_column(index),
            value_type: column.value_type.clone(),
            is_nullable: column.is_nullable,
        })
        .collect();
    let order = (fields.iter().take(key_field_count).enumerate())
        .map(|(index, field)| SortKey {
            index,
            value_type: field.value_type.clone(),
            collation: Collation::C,
            is_descending: false,
            nulls_first: false,
        })
        .collect();
    let table = Table {
        name: QualifiedName::new("muster", table_name),
        columns,
        key: (0..2 + key_field_count).collect(),
    };
    let mut plan = QueryPlan {
        id: DefinitionId(id),
        name: table_name.into(),
        parameters: Vec::new(),
        sources: vec![Source {
            table,
            link: None,
            filter: Vec::new(),
            residual: Vec::new(),
            non_null_columns: Vec::new(),
        }],
        key_fields: (0..key_field_count).collect(),
        output: Output::Rows { column_count: fields.len() },
        fields,
        order,
        limit: None,
        parent: None,
        hashing: None,
        generated_columns: Vec::new(),
        reexecution: None,
        derived_orders: Vec::new(),
        spare_count: None,
    };
    plan.sources[0].filter = [0, 1]
        .map(|column| compare_with_parameter(&mut plan, column, CompareOperator::Equal))
        .into();
    plan
}
