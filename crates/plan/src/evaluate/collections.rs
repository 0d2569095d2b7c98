//! Functions of arrays and jsonb.

use super::ValueResult;
use crate::ArrayElements;
use crate::EvaluationError::{self, TypeMismatch};
use crate::Function::{self, *};
use crate::Value::{self, Array, Bool, Int, Null};
use crate::compare::is_equal;
use crate::jsonb::Jsonb;

pub fn apply_array_function(function: Function, arguments: &[Value]) -> ValueResult {
    let concatenate =
        |left: &[Value], right: &[Value]| Array(left.iter().chain(right).cloned().collect());
    Ok(match (function, arguments) {
        (Contains, [Array(superset), Array(subset)])
        | (ContainedBy, [Array(subset), Array(superset)]) => {
            Bool(!has_element_with_membership(subset, superset, false)?)
        }
        (Overlaps, [Array(left), Array(right)]) => {
            let (shorter, longer) =
                if left.len() <= right.len() { (left, right) } else { (right, left) };
            Bool(has_element_with_membership(shorter, longer, true)?)
        }
        (ArrayLength, [Array(elements), Int(dimension)])
            if elements.is_empty() || *dimension != 1 =>
        {
            Null
        }
        (Cardinality | ArrayLength, [Array(elements), ..]) => Int(elements.len() as i64),
        (ArrayAppend, [Array(elements), _]) => concatenate(elements, &arguments[1..]),
        (ArrayPrepend, [_, Array(elements)]) => concatenate(&arguments[..1], elements),
        (ArrayAppend, [Null, element]) | (ArrayPrepend, [element, Null]) => {
            Array([element.clone()].into())
        }
        (ArrayConcatenate, [Array(left), Array(right)]) => concatenate(left, right),
        (ArrayConcatenate, [Null, other] | [other, Null]) => other.clone(),
        (ArrayRemove, [Null, _]) => Null,
        (ArrayRemove, [Array(elements), removed]) => {
            let kept = elements.iter().filter_map(|element| {
                is_equal(element, removed)
                    .map(|is_removed| (!is_removed).then(|| element.clone()))
                    .transpose()
            });
            Array(kept.collect::<Result<_, _>>()?)
        }
        _ => return Err(TypeMismatch),
    })
}

/// Whether some element is (or, if `is_member` is false, is not) in `set`. NULL is in no set.
fn has_element_with_membership(
    elements: &[Value],
    set: &ArrayElements,
    is_member: bool,
) -> Result<bool, EvaluationError> {
    for element in elements {
        let is_found = !matches!(element, Null)
            && set
                .iter_candidates(element)
                .map(|member| is_equal(element, member))
                .find(|result| !matches!(result, Ok(false)))
                .unwrap_or(Ok(false))?;
        if is_found == is_member {
            return Ok(true);
        }
    }
    Ok(false)
}

pub fn apply_jsonb_function(function: Function, document: &str, argument: &Value) -> ValueResult {
    let document = Jsonb::parse_argument(document)?;
    let child = match (function, argument) {
        (Contains, Value::Json(other)) => {
            return Ok(Bool(document.contains(&Jsonb::parse_argument(other)?)));
        }
        (ContainedBy, Value::Json(other)) => {
            return Ok(Bool(Jsonb::parse_argument(other)?.contains(&document)));
        }
        (JsonHasKey, Value::Text(key)) => return Ok(Bool(document.has_key(key))),
        (JsonGet | JsonGetText, Value::Text(key)) => document.get_member(key),
        (JsonGet | JsonGetText, Int(index)) => document.get_element(*index),
        _ => return Err(TypeMismatch),
    };
    Ok(match child {
        Some(child) if function == JsonGet => child.to_value(),
        _ => child.map_or(Null, Jsonb::to_text),
    })
}
