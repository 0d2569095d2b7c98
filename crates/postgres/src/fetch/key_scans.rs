//! Reads the slices of a join with one scan for all their keys, in place of one scan for each.
//!
//! That saves the primary a quarter of their cost, and reads a key that several views need once
//! (journal/hydration.md).

use foldhash::HashMap;
use muster_plan::{ColumnRef, Expr, SqlNames, Type, Value};
use muster_stream::FetchRequest;
use smallvec::SmallVec;

use super::{Names, create_filter_sql, list_pattern_checks};
use crate::sql::join;

/// PostgreSQL plans for ten keys, and its plan may read far more rows than fewer keys need.
const SLICE_COUNT_MIN: usize = 16;

pub(super) struct KeyScan<'a> {
    request: &'a FetchRequest,
    column: usize,
    key_type: Type,
    slice_indexes: HashMap<&'a Value, SmallVec<[usize; 2]>>,
}

impl<'a> KeyScan<'a> {
    /// `None` unless the slices differ only in one key, whose values are equal only if they are identical.
    pub fn new(request: &'a FetchRequest) -> Option<Self> {
        let (plan, &[column]) = (&request.plan, &request.lookup_columns[..]) else { return None };
        let source = &plan.sources[request.source];
        let key_type = match source.table.columns[column].value_type {
            // The value may come from a wider column.
            Type::Int2 | Type::Int4 | Type::Int8 => Type::Int8,
            Type::Uuid => Type::Uuid,
            _ => return None,
        };
        // The guard of a conjunct that can fail would compare each row with every key.
        let needs_own_scans = |conjunct: &Expr| {
            plan.can_fail(conjunct) || conjunct.contains(|expr| matches!(expr, Expr::Parameter(_)))
        };
        if request.slices.len() < SLICE_COUNT_MIN
            || !request.order.is_empty()
            || source.filter.iter().any(needs_own_scans)
            || !list_pattern_checks(plan, &Names(&source.table)).is_empty()
        {
            return None;
        }
        let mut slice_indexes = HashMap::<_, SmallVec<_>>::default();
        slice_indexes.reserve(request.slices.len());
        for (index, slice) in request.slices.iter().enumerate() {
            let key = &slice.lookup_values[0];
            matches!((key, &key_type), (Value::Int(_), Type::Int8) | (Value::Uuid(_), Type::Uuid))
                .then_some(())?;
            slice_indexes.entry(key).or_default().push(index);
        }
        Some(Self { request, column, key_type, slice_indexes })
    }

    /// Like [`super::create_slice_query`], but a row has no slice number.
    pub fn create_query(&self) -> (String, Vec<Vec<Option<String>>>) {
        let FetchRequest { plan, source, .. } = self.request;
        let table = &plan.sources[*source].table;
        let names = Names(table);
        let get_column_sql = |column| names.get_column_sql(ColumnRef { source: 0, column });
        // The subquery casts the keys once, also in a plan without an index.
        let condition = format!(
            "{} OPERATOR(pg_catalog.=) ANY ((SELECT $1::text[]::{array_type})::{array_type})",
            get_column_sql(self.column),
            array_type = format!("{}[]", self.key_type.to_sql()),
        );
        let sql = format!(
            "SELECT NULL, NULL, NULL, {} FROM {} AS t WHERE {}",
            join(0..table.columns.len(), get_column_sql),
            table.name.to_sql(),
            create_filter_sql(plan, *source, vec![condition], &names),
        );
        let keys = self.slice_indexes.keys().map(|key| key.to_postgres_text(&self.key_type));
        (sql, vec![keys.collect()])
    }

    /// The indexes of the slices that have `row`.
    pub fn find_slices(&self, row: &[Value]) -> &[usize] {
        &self.slice_indexes[&row[self.column]]
    }
}
