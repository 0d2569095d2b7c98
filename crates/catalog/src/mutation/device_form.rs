//! Compiles each statement a second time, for the values that a device predicts.

use muster_plan::{Action, MutationPlan, RowCount, Statement};

use super::{bind_statement, conflict};
use crate::binder::{Binder, Mode};
use crate::definition::ParsedDefinition;
use crate::diagnostic::Result;
use crate::schema::Schema;
use crate::syntax;

/// Sets [`Statement::device_form`] in the statements of `plan`, which is that of `definition`.
pub(super) fn add_device_forms(
    schema: &Schema,
    definition: &ParsedDefinition,
    subject_parameter: Option<usize>,
    plan: &mut MutationPlan,
) -> Result<()> {
    let types =
        Vec::from_iter(plan.parameters.iter().map(|parameter| Some(parameter.value_type.clone())));
    for ((text, statement), planned) in definition.statements.iter().zip(&mut plan.statements) {
        let mut binder = Binder::new(schema, Mode::Mutation, None, types.clone());
        (binder.subject_parameter, binder.is_device_form) = (subject_parameter, true);
        // A literal that a device cannot read is the server's to refuse.
        let Ok(mut bound) = bind_statement(binder, statement) else { continue };
        // The form of a statement over elements is that for one of them.
        let row_count = match &planned.element_source {
            Some(source) if source.is_counted => None,
            Some(_) if bound.has_row_per_element(statement) => Some(RowCount::Any),
            Some(_) => continue,
            None => planned.row_count,
        };
        let mut form = bound.plan("", row_count);
        // If each named row is changed or the write is rejected, the other conditions are a guard, which a device ignores.
        if (row_count != Some(RowCount::Any) || !planned.listed_keys.is_empty())
            && matches!(form.action, Action::Update | Action::Delete)
            && let Some(filter) = &mut form.filter
            && let Some(indexes) = bound.find_key_conjuncts(&planned.listed_keys)
        {
            *filter = indexes.into_iter().map(|index| filter[index].clone()).collect();
        }
        if let syntax::Statement::Insert { target, conflict: Some(clause), .. } = statement {
            conflict::plan_conflict(
                &mut bound,
                (target, clause),
                text,
                definition.access_rules,
                &mut form,
            )?;
        }
        let row_count =
            planned.element_source.as_ref().map_or(planned.row_count, |_| form.row_count);
        let Statement {
            rows, assignments, predictions, default_assignments, filter, conflict, ..
        } = form;
        let form = Statement {
            rows,
            assignments,
            predictions,
            default_assignments,
            filter,
            conflict,
            row_count,
            element_source: None,
            ..planned.clone()
        };
        planned.device_form =
            (form != *planned).then(|| Statement { sql: String::new(), ..form }.into());
    }
    Ok(())
}
