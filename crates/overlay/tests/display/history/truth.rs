//! What PostgreSQL would return, and what the device's confirmed data shows. Nothing here uses the overlay.

use muster_overlay::{Mutation, MutationId};
use muster_plan::{Action, Expr, QueryPlan, RowScope, Table, Value, decode_row, encode_row};
use muster_reference::Database;

use super::{History, Writes};
use crate::device::{TestQuery, has_missing_job, list_targets};

/// A version of the database with the device's later writes applied.
pub struct Truth {
    pub database: Database,
    /// A write copies from or refers to a row that does not exist, so "with the write applied" has no meaning.
    pub is_undefined: bool,
}

pub fn get_column_names(table: &Table, expr: &Expr) -> Vec<muster_plan::Name> {
    let mut names = Vec::new();
    expr.visit(&mut |inner| {
        if let Expr::Column(column) = inner {
            names.push(table.columns[column.column].name.clone());
        }
    });
    names
}

/// Whether the root row `key` reaches the row `target` through the plan's links, whatever their filters.
pub fn is_linked(
    database: &Database,
    plan: &QueryPlan,
    key: &[u8],
    target: &(muster_plan::Name, Vec<u8>),
) -> bool {
    let get_key = |table: &Table, row: &[Value]| {
        encode_row(&table.key.iter().map(|&index| row[index].clone()).collect::<Vec<_>>())
    };
    let mut reached: Vec<Vec<Vec<Value>>> = Vec::new();
    for source in &plan.sources {
        let mut rows = database.project_rows(&source.table);
        rows.retain(|row| match &source.link {
            None => get_key(&source.table, row) == key,
            Some(link) => reached[link.parent]
                .iter()
                .any(|parent| link.columns.iter().all(|&(left, right)| parent[left] == row[right])),
        });
        // A link by key reaches a row that no longer exists.
        let is_referenced = source.link.iter().any(|link| {
            let keys = reached[link.parent].iter().map(|parent| {
                encode_row(
                    &link.columns.iter().map(|pair| parent[pair.0].clone()).collect::<Vec<_>>(),
                )
            });
            link.columns.iter().map(|pair| pair.1).eq(source.table.key.iter().copied())
                && keys.into_iter().any(|key| key == target.1)
        });
        if source.table.name.name == target.0
            && (is_referenced || rows.iter().any(|row| get_key(&source.table, row) == target.1))
        {
            return true;
        }
        reached.push(rows);
    }
    false
}

impl History {
    pub(super) fn get_writes(&self) -> Writes {
        Writes {
            last_id: self.device.mutations.len() as u64,
            rejected_ids: self.device.rejected_ids.clone(),
        }
    }

    /// The writes after `watermark` whose rejection the device has not stored.
    pub(super) fn iter_pending<'a>(
        &'a self,
        watermark: MutationId,
        writes: &'a Writes,
    ) -> impl Iterator<Item = &'a Mutation> {
        let mutations =
            self.device.mutations[..writes.last_id as usize].iter().skip(watermark as usize);
        mutations
            .map(|(mutation, _)| mutation)
            .filter(|mutation| !writes.rejected_ids.contains(&mutation.id))
    }

    /// `clock` replaces the server's.
    pub(super) fn compute_truth(
        &self,
        version: usize,
        writes: &Writes,
        clock: Option<i64>,
    ) -> Truth {
        let server = &self.versions[version];
        let mut truth = Truth { database: server.database.clone(), is_undefined: false };
        clock.into_iter().for_each(|clock| truth.database.set_clock(clock));
        for mutation in self.iter_pending(server.watermark, writes) {
            truth.is_undefined |= has_missing_job(&truth.database, mutation);
            let is_applied =
                truth.database.run_mutation(&mutation.plan, &mutation.parameters).is_some();
            let statements = &mutation.plan.statements;
            truth.is_undefined |=
                !is_applied && (statements.len() > 1 || statements[0].action == Action::Insert);
        }
        truth
    }

    /// Whether a write after `watermark` assigns one of `columns` in the root row `key`, or inserts it.
    fn is_assigned(
        &self,
        watermark: MutationId,
        table: &Table,
        key: &[u8],
        columns: &[muster_plan::Name],
    ) -> bool {
        self.iter_pending(watermark, &self.get_writes()).any(|mutation| {
            mutation.plan.statements.iter().zip(list_targets(mutation)).any(
                |(statement, target)| {
                    let mut assigned = statement
                        .assignments
                        .iter()
                        .map(|(column, _)| &statement.rows[0].table.columns[*column].name);
                    target == (table.name.name.clone(), key.to_vec())
                        && (statement.action == Action::Insert
                            || assigned.any(|name| columns.contains(name)))
                },
            )
        })
    }

    /// Returns a query at the device's newest position which shows that the root row `key` fails the
    /// filter of `query`: by its values, or by lacking it although its own filter is no stricter.
    pub(super) fn find_disproof(&self, query: &TestQuery, key: &[u8]) -> Option<&TestQuery> {
        let root = &query.plan.sources[0];
        let describe = |query: &TestQuery, conjunct: &Expr| {
            let (table, mut leaves) = (&query.plan.sources[0].table, Vec::new());
            conjunct.visit(&mut |expr| {
                leaves.push(match expr {
                    Expr::Column(column) => table.columns[column.column].name.to_string(),
                    Expr::Parameter(index) => format!("{:?}", query.parameters[*index]),
                    Expr::Literal(value, _) => format!("{value:?}"),
                    Expr::Compare { comparison, .. } => format!("{:?}", comparison.operator),
                    expr => format!("{:?}", std::mem::discriminant(expr)),
                })
            });
            leaves
        };
        self.device.queries.values().find(|other| {
            let other_root = &other.plan.sources[0];
            let Some(confirmed) = other.confirmed.as_ref().filter(|confirmed| confirmed.progress.ordinal == self.device.ordinal && other.device_plan.sources[0].table.name == root.table.name && !other.is_paged) else { return false };
            let is_unassigned = |table: &Table, conjunct: &Expr| !self.is_assigned(confirmed.progress.watermark, table, key, &get_column_names(table, conjunct));
            let Some(entry) = confirmed.entries.get(key) else {
                return confirmed.is_exhaustive
                    && other.plan.sources.len() == 1
                    && !self.is_assigned(confirmed.progress.watermark, &root.table, key, &[])
                    && other_root.filter.iter().all(|conjunct| {
                        is_unassigned(&other_root.table, conjunct) && root.filter.iter().any(|candidate| describe(query, candidate) == describe(other, conjunct))
                    });
            };
            let entry = decode_row(entry).unwrap();
            let find_value = |name: &str| {
                let is_column = |field: &muster_plan::Field| matches!(field.expr, Expr::Column(column) if column.source == 0 && &*other_root.table.columns[column.column].name == name);
                other.plan.fields.iter().position(is_column).map_or(Value::Unknown, |index| entry[index].clone())
            };
            let row: Vec<Value> = root.table.columns.iter().map(|column| find_value(&column.name)).collect();
            root.filter.iter().any(|conjunct| {
                let value = conjunct.evaluate(&RowScope { row: &row, parameters: &query.parameters }).unwrap();
                matches!(value, Value::Bool(false) | Value::Null) && is_unassigned(&root.table, conjunct)
            })
        })
    }
}
