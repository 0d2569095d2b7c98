//! Compiles ON CONFLICT as an update of the row that has the inserted values in a unique key.

use muster_plan::{Action, ColumnRef, Conflict, Expr, RowCount, Statement};

use super::{Assignments, BoundStatement, TARGET, bind_updates, find_target_column};
use crate::access::{AccessRules, Write};
use crate::binder::{Block, replace_excluded};
use crate::diagnostic::Result;
use crate::schema::ColumnDefault;
use crate::source::StatementText;
use crate::syntax::{ConflictClause, FromItem, Node, NodeKind, parse_expression};

/// Adds the clause to `plan`, the plan of `insert`. Returns the update for the access check.
pub(super) fn plan_conflict<'a>(
    insert: &mut BoundStatement<'a>,
    (target, clause): (&FromItem, &ConflictClause),
    text: &StatementText,
    rules: AccessRules,
    plan: &mut Statement,
) -> Result<Option<Write<'a>>> {
    let is_update = !clause.assignments.is_empty();
    let (mut updates, mut write) = (Vec::new(), None);
    for columns in list_unique_keys(insert, target, clause)? {
        let mut binder = insert.binder.clone();
        let excluded = binder.open_conflict_block(target)?;
        let mut assignments = bind_updates(&mut binder, &clause.assignments)?;
        let mut condition = binder.bind_conjuncts(clause.condition.as_ref())?;
        let mut conjuncts = Vec::from_iter(
            columns.iter().map(|&column| binder.equate_with_excluded(excluded, column)),
        );
        conjuncts.extend(binder.bind_conjuncts(clause.predicate.as_ref())?);
        let key_conjunct_count = conjuncts.len();
        let values = assignments.predicted.iter_mut().chain(&mut assignments.influenced);
        for expr in values.map(|(_, value)| value).chain(&mut condition).chain(&mut conjuncts) {
            replace_excluded(expr, excluded, &insert.assignments.predicted);
        }
        if plan.row_count == Some(RowCount::Any) && !condition.is_empty() {
            make_conditional(&mut assignments, &condition);
        }
        insert.binder.parameter_types = binder.parameter_types.clone();
        let block = Block { relations: vec![TARGET], conjuncts };
        let mut update = BoundStatement {
            binder,
            action: Action::Update,
            block,
            assignments,
            arguments: Vec::new(),
        };
        // The insert's conditions give the values of its source, and say nothing about the target.
        update.block.relations.extend(&insert.block.relations);
        update.block.conjuncts.extend_from_slice(&insert.block.conjuncts);
        let mut update_plan = update.plan("", None);
        update_plan.filter.iter_mut().for_each(|item| item.truncate(key_conjunct_count));
        if is_update {
            // The target's WHERE only selects an index, so the existing row need not satisfy it.
            if !rules.is_lenient {
                update.block.conjuncts.drain(columns.len()..key_conjunct_count);
            }
            update.block.conjuncts.extend(condition);
            let write = write.insert(update.create_write(&update_plan, text));
            (write.is_guard, write.statement.excluded) = (false, Some(excluded));
        }
        updates.push(update_plan);
    }
    // Without a condition there is no guard, so a conflict is the only way to insert no row.
    if !is_update && insert.block.relations.len() + insert.block.conjuncts.len() == 0 {
        plan.row_count = Some(RowCount::Any);
    }
    plan.conflict = Some(Conflict { updates, is_update });
    Ok(write)
}

/// The columns of each key whose conflicts the clause handles.
fn list_unique_keys(
    insert: &BoundStatement,
    target: &FromItem,
    clause: &ConflictClause,
) -> Result<Vec<Vec<usize>>> {
    if !clause.columns.is_empty() {
        let columns = clause
            .columns
            .iter()
            .map(|column| find_target_column(&insert.binder, column, target.line));
        return Ok(vec![columns.collect::<Result<_>>()?]);
    }
    let table = insert.binder.relations[TARGET].table;
    // A value from a sequence or a random UUID equals no existing one.
    let is_new_value = |&column: &usize| {
        let is_generated = match &table.columns[column].default {
            ColumnDefault::Expression(sql) => {
                parse_expression(sql).is_some_and(|expression| is_generator(&expression))
            }
            default => *default == ColumnDefault::Identity,
        };
        is_generated
            && insert.assignments.influenced.iter().all(|(candidate, _)| *candidate != column)
    };
    let unique = table.indexes.iter().filter(|index| index.is_unique && index.predicate.is_none());
    let keys = unique.filter_map(|item| item.columns.iter().copied().collect::<Option<Vec<_>>>());
    Ok(keys.filter(|columns| !columns.iter().any(is_new_value)).collect())
}

/// Whether a default is a call of a built-in function that never repeats a value. PostgreSQL prints
/// another function of that name with its schema.
fn is_generator(default: &Node) -> bool {
    match &default.kind {
        NodeKind::Call(name, _) => {
            ["nextval", "gen_random_uuid", "uuidv4", "uuidv7"].contains(&&**name)
        }
        _ => false,
    }
}

/// A row keeps its values unless `condition` holds.
fn make_conditional(assignments: &mut Assignments, condition: &[Expr]) {
    assignments.from_clock.clear();
    for (column, value) in &mut assignments.predicted {
        let otherwise = Expr::Column(ColumnRef { source: TARGET, column: *column }).into();
        *value = Expr::Case {
            branches: vec![(Expr::And(condition.to_vec()), value.clone())],
            otherwise,
        };
    }
}
