//! Expressions that build a JSON document, of which a device may know only some members.

use crate::evaluate::{build_document, is_document_builder, predict_call};
use crate::{Expr, Scope, SqlCall, Type, Value};

impl Expr {
    /// The value of an expression that builds a JSON document, without the members that are unknown.
    pub fn evaluate_known_members(&self, scope: &impl Scope) -> Value {
        let list_values = |call: &SqlCall| {
            Vec::from_iter(
                call.arguments.iter().map(|argument| argument.evaluate_known_members(scope)),
            )
        };
        let value = match self {
            Expr::Sql(call) if call.is_built_in(is_document_builder) => {
                build_document(call, &list_values(call))
            }
            Expr::Sql(call) if call.is_built_in(is_null_stripper) => {
                predict_call(call, &list_values(call))
            }
            Expr::Case { branches, otherwise } => {
                for (condition, result) in branches {
                    match condition.evaluate(scope) {
                        Ok(Value::Bool(true)) => return result.evaluate_known_members(scope),
                        Ok(Value::Bool(false) | Value::Null) => {}
                        _ => return Value::Unknown,
                    }
                }
                Some(otherwise.evaluate_known_members(scope))
            }
            _ => self.evaluate(scope).ok(),
        };
        value.unwrap_or(Value::Unknown)
    }

    /// If this converts, joins or shortens objects that calls build, the one call that builds its value.
    /// That call has no SQL.
    pub(crate) fn merge_objects(&self) -> Option<Expr> {
        let (members, result_type) = match self {
            Expr::Cast { operand, to: to @ (Type::Json | Type::Jsonb), .. } => {
                (operand.list_object_members()?, to)
            }
            Expr::Sql(call) if !call.is_user_function() => {
                let mut members = call.arguments[0].list_object_members()?;
                match (&*call.name, &call.arguments[1..], &call.result_type) {
                    ("to_json" | "to_jsonb", [], _) => {}
                    ("-", [Expr::Literal(removed, _)], Type::Jsonb) if *removed != Value::Null => {
                        let keys = if let Value::Array(keys) = removed {
                            keys
                        } else {
                            std::slice::from_ref(removed)
                        };
                        members.retain(|member| !keys.contains(member.key));
                    }
                    ("||", [other], Type::Jsonb) => {
                        let others = other.list_object_members()?;
                        members.retain(|member| others.iter().all(|other| other.key != member.key));
                        members.extend(others);
                    }
                    _ => return None,
                }
                (members, &call.result_type)
            }
            _ => return None,
        };
        let mut call = SqlCall::new("json_build_object", Vec::new(), result_type.clone());
        for ObjectMember { key, value, value_type } in members {
            call.arguments.extend([Expr::Literal(key.clone(), Type::Text(None)), value.clone()]);
            call.argument_types.extend([Type::Text(None), value_type.clone()]);
        }
        Some(Expr::Sql(call.into()))
    }

    /// Returns `None` unless this builds an object whose keys are constant and differ. Otherwise one
    /// member could replace another.
    pub(crate) fn list_object_members(&self) -> Option<Vec<ObjectMember<'_>>> {
        let Expr::Sql(call) = self else { return None };
        let is_object =
            call.is_built_in(|name| matches!(name, "json_build_object" | "jsonb_build_object"));
        let (pairs, []) = call.arguments.as_chunks() else { return None };
        let mut members = Vec::<ObjectMember>::new();
        for ([key, value], [_, value_type]) in pairs.iter().zip(call.argument_types.as_chunks().0) {
            let Expr::Literal(key @ Value::Text(_), _) = key else { return None };
            members.iter().all(|member| member.key != key).then_some(())?;
            members.push(ObjectMember { key, value, value_type });
        }
        is_object.then_some(members)
    }
}

pub(crate) struct ObjectMember<'a> {
    key: &'a Value,
    value: &'a Expr,
    value_type: &'a Type,
}

pub(crate) fn is_null_stripper(name: &str) -> bool {
    matches!(name, "json_strip_nulls" | "jsonb_strip_nulls")
}
