//! A statement that reads the elements of an argument, as in `FROM unnest(:ids)`. A device predicts it once for each.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};
use serde_json::value::RawValue;

use crate::{MutationPlan, Name, Parameter, Statement, Type, Value, ValueError};

/// In a statement's device form, the parameter with this index and the next ones are the columns of one element.
pub const FIRST_ELEMENT_PARAMETER: usize = 1 << 20;
/// A device does not predict a statement with more elements.
pub const PREDICTED_ELEMENT_COUNT_MAX: usize = 1000;

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct ElementSource {
    /// Arrays, of which the longest gives the number of elements, or one JSON array.
    pub parameters: Vec<usize>,
    pub columns: Vec<(ElementColumn, Type)>,
    /// The statement must affect one row for each element. There may be none, so its `row_count` is `Any`.
    pub is_counted: bool,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum ElementColumn {
    /// The element of the source's parameter with this index.
    Element(usize),
    /// This member of a JSON object.
    Member(Name),
    /// The number of the element, from 1.
    Ordinality,
}

/// A write with a statement for each element.
pub struct ExpandedWrite {
    pub plan: MutationPlan,
    pub parameters: Vec<Value>,
    /// For each statement, the index of the one that it stands for.
    pub origins: Vec<usize>,
}

impl ElementSource {
    /// The index of a JSON argument that is not what the function reads, with the cause.
    pub(crate) fn find_invalid_argument(&self, values: &[Value]) -> Option<(usize, &'static str)> {
        let index = self.parameters[0];
        let Value::Json(text) = &values[index] else { return None };
        let Ok(elements) = serde_json::from_str::<Vec<&RawValue>>(text) else {
            return Some((index, "a JSON array"));
        };
        let needs_objects =
            self.columns.iter().any(|column| matches!(column.0, ElementColumn::Member(_)));
        (needs_objects && !elements.iter().all(|element| element.get().starts_with('{')))
            .then_some((index, "a JSON array of objects"))
    }

    /// The values of `columns` for each element. `None` if they are unknown or too many.
    fn list_rows(&self, values: &[Value]) -> Option<Vec<Vec<Value>>> {
        let list_elements = |&index: &usize| match values.get(index)? {
            Value::Array(elements) => {
                (!elements.iter().any(|element| matches!(element, Value::Array(_))))
                    .then(|| elements.to_vec())
            }
            Value::Json(text) => {
                let elements: Vec<&RawValue> = serde_json::from_str(text).ok()?;
                Some(
                    elements.into_iter().map(|element| Value::Json(element.get().into())).collect(),
                )
            }
            Value::Null => Some(Vec::new()),
            _ => None,
        };
        let lists: Vec<Vec<Value>> =
            self.parameters.iter().map(list_elements).collect::<Option<_>>()?;
        let count =
            lists.iter().map(Vec::len).max().filter(|item| *item <= PREDICTED_ELEMENT_COUNT_MAX)?;
        let create_row = |index: usize| {
            let members: BTreeMap<String, &RawValue> = match lists[0].get(index) {
                Some(Value::Json(text)) => serde_json::from_str(text).unwrap_or_default(),
                _ => BTreeMap::new(),
            };
            Vec::from_iter(self.columns.iter().map(|(column, value_type)| {
                match column {
                    ElementColumn::Element(list) => {
                        lists[*list].get(index).cloned().unwrap_or(Value::Null)
                    }
                    ElementColumn::Member(name) => members
                        .get(&**name)
                        .map_or(Value::Null, |member| read_member(member.get(), value_type)),
                    ElementColumn::Ordinality => Value::Int(index as i64 + 1),
                }
            }))
        };
        Some((0..count).map(create_row).collect())
    }
}

/// The value that `jsonb_to_recordset` gives a column of `value_type` for a member with the text `json`.
fn read_member(json: &str, value_type: &Type) -> Value {
    let parse = |text: &str| Value::parse(value_type, text).unwrap_or(Value::Unknown);
    match value_type {
        _ if json == "null" => Value::Null,
        Type::Json | Type::Jsonb => parse(json),
        Type::Array(_) => Value::Unknown,
        _ if json.starts_with('"') => {
            serde_json::from_str::<String>(json).map_or(Value::Unknown, |item| parse(&item))
        }
        _ => parse(json),
    }
}

impl MutationPlan {
    /// The first argument that a statement cannot read as its elements.
    pub(crate) fn find_invalid_elements(&self, values: &[Value]) -> Option<(Name, ValueError)> {
        let mut sources =
            self.statements.iter().filter_map(|statement| statement.element_source.as_ref());
        let (index, expected) = sources.find_map(|source| source.find_invalid_argument(values))?;
        Some((self.parameters[index].name.clone(), ValueError::from_expected_json(expected)))
    }

    /// The write with `values` as a device predicts it. `None` unless a statement has an [`ElementSource`].
    pub fn expand_elements(&self, values: &[Value]) -> Option<ExpandedWrite> {
        self.statements.iter().find(|statement| statement.element_source.is_some())?;
        let rows = Vec::from_iter(self.statements.iter().map(|statement| {
            statement.device_form.as_ref()?;
            statement.element_source.as_ref()?.list_rows(values)
        }));
        let clock_index =
            values.len() + rows.iter().flatten().flatten().map(Vec::len).sum::<usize>();
        let mut plan = Self { statements: Vec::new(), ..self.clone() };
        let (mut parameters, mut origins) = (values.to_vec(), Vec::new());
        for (index, (statement, rows)) in self.statements.iter().zip(rows).enumerate() {
            let mut template = statement.clone();
            let form = template.device_form.take_if(|_| statement.element_source.is_some());
            let (template, rows) = match form.zip(rows) {
                Some((form, rows)) => {
                    (Statement { element_source: template.element_source, ..*form }, rows)
                }
                None => (template, vec![Vec::new()]),
            };
            let columns = statement.element_source.iter().flat_map(|item| &item.columns);
            for row in rows {
                let (mut copy, offset) = (template.clone(), parameters.len());
                copy.renumber_all_parameters(&|index| match index
                    .checked_sub(FIRST_ELEMENT_PARAMETER)
                {
                    Some(column) => offset + column,
                    None if index == values.len() => clock_index,
                    None => index,
                });
                plan.parameters.extend(columns.clone().take(row.len()).map(|(_, value_type)| {
                    Parameter {
                        name: Name::default(),
                        value_type: value_type.clone(),
                        is_claim: false,
                        has_literal_dots: false,
                        device_value: None,
                    }
                }));
                parameters.extend(row);
                plan.statements.push(copy);
                origins.push(index);
            }
        }
        Some(ExpandedWrite { plan, parameters, origins })
    }
}
