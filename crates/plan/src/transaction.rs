//! A transaction is one write. Its plan has the parameters and the statements of all its calls, so each rule for a
//! mutation holds for it.
//!
//! No catalog has that plan. Its last parameter lists the calls' definitions, from which a node builds it again.

use std::sync::Arc;

use serde::{Deserialize, Serialize};
use serde_json::json;

use crate::{
    Catalog, DefinitionId, Expr, FIRST_ELEMENT_PARAMETER, JsonObject, MutationPlan, Name,
    Parameter, Statement, Type, Value, list_placeholders, rewrite_leaves,
};

/// The name of every transaction's plan. It is no identifier, so no mutation has it.
pub const TRANSACTION_NAME: &str = "$transaction";
/// The most calls in one transaction.
pub const TRANSACTION_CALL_COUNT_MAX: usize = 100;
/// The only argument of a transaction.
const CALLS_ARGUMENT: &str = "calls";

/// One mutation of a transaction's plan. Its parameters follow those of the previous call.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct CalledMutation {
    pub id: DefinitionId,
    pub name: Name,
    pub parameter_count: usize,
}

/// An element of a transaction's argument `calls`.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct TransactionCall {
    pub mutation: String,
    #[serde(default)]
    pub args: JsonObject,
}

#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum TransactionError {
    #[error(
        "expected only the argument \"calls\", an array of objects with \"mutation\" and \"args\""
    )]
    Malformed,
    #[error("a transaction has 1 to {TRANSACTION_CALL_COUNT_MAX} calls, and this one has {0}")]
    CallCount(usize),
    #[error("the calls of a transaction need the same policy role, and {0} has another than {1}")]
    DifferentRoles(Name, Name),
    #[error("the catalog has no mutation named {0:?}")]
    UnknownMutation(String),
    #[error("call {number}, of {name}: {reason}")]
    InvalidArguments { number: usize, name: Name, reason: String },
}

impl TransactionCall {
    /// The arguments with which [`TRANSACTION_NAME`] runs `calls`.
    pub fn format_arguments(calls: &[Self]) -> JsonObject {
        JsonObject::from_iter([(CALLS_ARGUMENT.to_owned(), json!(calls))])
    }

    /// The inverse of [`Self::format_arguments`].
    pub fn parse_arguments(arguments: &JsonObject) -> Result<Vec<Self>, TransactionError> {
        let calls = arguments.get(CALLS_ARGUMENT).filter(|_| arguments.len() == 1);
        calls.and_then(|calls| Vec::deserialize(calls).ok()).ok_or(TransactionError::Malformed)
    }
}

impl Catalog {
    /// The plan of a new transaction, and the values of all its parameters.
    pub fn bind_transaction(
        &self,
        calls: &[TransactionCall],
        claims: &JsonObject,
    ) -> Result<(MutationPlan, Vec<Value>), TransactionError> {
        let find_plan = |call: &TransactionCall| {
            let plan = self.find_mutation(&call.mutation).cloned();
            plan.ok_or_else(|| TransactionError::UnknownMutation(call.mutation.clone()))
        };
        let plans = calls.iter().map(find_plan).collect::<Result<Vec<_>, _>>()?;
        let transaction = MutationPlan::create_transaction(&plans)?;
        let mut values = Vec::new();
        for ((plan, call), number) in plans.iter().zip(calls).zip(1..) {
            values.extend(plan.bind_arguments(&call.args, claims).map_err(|error| {
                let (name, reason) = (plan.name.clone(), error.to_string());
                TransactionError::InvalidArguments { number, name, reason }
            })?);
        }
        values.push(transaction.encode_call_ids());
        Ok((transaction, values))
    }
}

impl MutationPlan {
    /// The plan that runs `plans` in order.
    pub fn create_transaction(plans: &[Arc<MutationPlan>]) -> Result<Self, TransactionError> {
        if !(1..=TRANSACTION_CALL_COUNT_MAX).contains(&plans.len()) {
            return Err(TransactionError::CallCount(plans.len()));
        }
        // Deferred triggers run at the end of the transaction, under one role.
        let has_first_role = |plan: &MutationPlan| {
            let [role, first] =
                [plan, &plans[0]].map(|item| Some(&item.policy_role.as_ref()?.name));
            role == first
        };
        if let Some(plan) = plans.iter().find(|plan| !has_first_role(plan)) {
            return Err(TransactionError::DifferentRoles(plan.name.clone(), plans[0].name.clone()));
        }
        let mut transaction = Self {
            id: compute_transaction_id(plans.iter().map(|plan| plan.id)),
            name: TRANSACTION_NAME.into(),
            parameters: Vec::new(),
            statements: Vec::new(),
            policy_role: plans[0].policy_role.clone(),
            applies_after_restore: plans.iter().all(|plan| plan.applies_after_restore),
            shared_functions: Vec::new(),
            versionless_functions: Vec::new(),
            calls: Vec::new(),
        };
        let clock_index = plans.iter().map(|plan| plan.parameters.len()).sum::<usize>() + 1;
        for plan in plans {
            let (offset, parameter_count) = (transaction.parameters.len(), plan.parameters.len());
            let renumber =
                |index| if index < parameter_count { offset + index } else { clock_index };
            for mut statement in plan.statements.iter().cloned() {
                statement.renumber_parameters(&renumber);
                transaction.statements.push(statement);
            }
            transaction.parameters.extend_from_slice(&plan.parameters);
            let name = plan.name.clone();
            transaction.calls.push(CalledMutation { id: plan.id, name, parameter_count });
        }
        transaction.parameters.push(Parameter {
            name: CALLS_ARGUMENT.into(),
            value_type: Type::Bytes,
            is_claim: false,
            has_literal_dots: false,
            device_value: None,
        });
        Ok(transaction)
    }

    pub fn is_transaction(&self) -> bool {
        !self.calls.is_empty()
    }

    /// The value of a transaction's last parameter.
    pub fn encode_call_ids(&self) -> Value {
        Value::Bytes(self.calls.iter().flat_map(|call| call.id.0).collect())
    }

    /// The arguments as the application gave them, without the claims.
    pub fn format_arguments(&self, values: &[Value]) -> JsonObject {
        let mut pairs = self.parameters.iter().zip(values);
        let mut format_next = |count| -> JsonObject {
            (pairs.by_ref().take(count).filter(|(parameter, _)| !parameter.is_claim))
                .map(|(item, value)| (item.name.to_string(), value.to_json(&item.value_type)))
                .collect()
        };
        if !self.is_transaction() {
            return format_next(values.len());
        }
        TransactionCall::format_arguments(&Vec::from_iter(self.calls.iter().map(|call| {
            TransactionCall {
                mutation: call.name.to_string(),
                args: format_next(call.parameter_count),
            }
        })))
    }
}

/// The definitions that a write of `id` with these `values` calls, if it is a transaction.
pub fn decode_call_ids(id: DefinitionId, values: &[Value]) -> Option<Vec<DefinitionId>> {
    let Value::Bytes(bytes) = values.last()? else { return None };
    let ids = bytes.as_chunks().0.iter().copied().map(DefinitionId);
    (compute_transaction_id(ids.clone()) == id).then(|| ids.collect())
}

/// A node that knows no transactions finds no definition with this id, so the write waits.
fn compute_transaction_id(call_ids: impl Iterator<Item = DefinitionId>) -> DefinitionId {
    let bytes = Vec::from_iter(TRANSACTION_NAME.bytes().chain(call_ids.flat_map(|id| id.0)));
    DefinitionId(xxhash_rust::xxh3::xxh3_64(&bytes).to_be_bytes())
}

impl Statement {
    /// Replaces the index of each of the plan's parameters that it uses, and that of the clock.
    pub fn renumber_parameters(&mut self, renumber: &dyn Fn(usize) -> usize) {
        self.renumber_all_parameters(&|index| {
            if index < FIRST_ELEMENT_PARAMETER { renumber(index) } else { index }
        });
    }

    pub(crate) fn renumber_all_parameters(&mut self, renumber: &dyn Fn(usize) -> usize) {
        // It names every field, so that a new one cannot be forgotten.
        let Self {
            sql,
            rows,
            assignments,
            predictions,
            listed_keys,
            element_source,
            filter,
            conflict,
            device_form,
            executed_sql,
            combined_sql,
            is_continued: _,
            returning_clause: _,
            action: _,
            default_assignments: _,
            generated_columns: _,
            indirect_relations: _,
            row_count: _,
            is_row_count_declared: _,
            rejection_code: _,
            is_guard_only: _,
        } = self;
        for sql in executed_sql.iter_mut().chain(combined_sql).chain([sql]) {
            for (index, range) in list_placeholders(sql).into_iter().rev() {
                sql.replace_range(range, &format!("${}", renumber(index) + 1));
            }
        }
        let keys = rows.iter_mut().flat_map(|row| &mut row.key);
        let values = assignments.iter_mut().chain(predictions).map(|(_, expr)| expr);
        for expr in keys.chain(values).chain(filter.iter_mut().flatten()) {
            rewrite_leaves(expr, &mut |leaf| {
                if let Expr::Parameter(index) = leaf {
                    *index = renumber(*index);
                }
            });
        }
        let element_indexes = element_source.iter_mut().flat_map(|item| &mut item.parameters);
        listed_keys.iter_mut().chain(element_indexes).for_each(|index| *index = renumber(*index));
        let updates = conflict.iter_mut().flat_map(|item| &mut item.updates);
        updates
            .chain(device_form.as_deref_mut())
            .for_each(|update| update.renumber_all_parameters(renumber));
    }
}
