//! Lets the pages of a composed query share their parts, so that a longer page opens offline.

use std::sync::Arc;

use muster_plan::{Expr, parse_arguments};

use super::Queries;
use crate::definition::{Definition, Input};
use crate::{Error, JsonObject};

impl Queries {
    /// The inputs of `definition`. If its parts are open or stored with arguments that differ only
    /// in values that no part reads, such as the LIMIT, they have those arguments.
    pub(super) fn list_shared_inputs(
        &self,
        definition: &Definition,
        arguments: &JsonObject,
    ) -> Result<Vec<Input>, Error> {
        let inputs = definition.list_inputs(arguments)?;
        let Definition::Composed { plan, .. } = definition else { return Ok(inputs) };
        let Some(index) = plan.parts.iter().position(|part| part.queries.len() > 1) else {
            return Ok(inputs);
        };
        let (part, part_arguments) = &inputs[index];
        let is_read = |&index: &usize| {
            let mut exprs = inputs.iter().flat_map(|(item, _)| item.iter_expressions());
            exprs.any(|root| root.contains(|character| *character == Expr::Parameter(index)))
        };
        let list_read_values = |arguments: &JsonObject| {
            let indexes =
                (0..part.parameters.len()).filter(|&index| !part.parameters[index].is_claim);
            let values = indexes.zip(parse_arguments(&part.parameters, arguments).ok()?);
            Some(Vec::from_iter(values.filter(|(index, _)| is_read(index))))
        };
        let read_values = list_read_values(part_arguments);
        // The other parts are keyed by the same arguments, so all of them have one position.
        let find_inputs = |key: &String| {
            let (_, other): (String, JsonObject) = serde_json::from_str(key).ok()?;
            (list_read_values(&other) == read_values).then_some(())?;
            let mut arguments = arguments.clone();
            arguments.extend(other);
            let others = definition.list_inputs(&arguments).ok()?;
            let has_same_plan = |(item, other): (&Input, &Input)| Arc::ptr_eq(&item.0, &other.0);
            inputs.iter().zip(&others).all(has_same_plan).then_some(others)
        };
        Ok(self.list_known_keys(&part.name).iter().find_map(find_inputs).unwrap_or(inputs))
    }
}
