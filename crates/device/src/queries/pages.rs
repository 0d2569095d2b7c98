//! Lets the pages of a composed query share their parts, so that a longer page opens offline.

use muster_plan::{Expr, Name, parse_arguments};

use super::Queries;
use crate::definition::{Definition, Input};
use crate::{Error, JsonObject};

impl Queries {
    /// The inputs of `definition`. If its parts are open or stored with arguments that differ only
    /// in values that no part reads, such as the LIMIT, they have those arguments. A part with more rows
    /// stands in for one that the device lacks. So no smaller part arises beside it, to which a page could move back.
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
        let find_inputs = |name: &Name, key: &String| {
            let (_, other): (String, JsonObject) = serde_json::from_str(key).ok()?;
            (list_read_values(&other) == read_values).then_some(())?;
            let mut arguments = arguments.clone();
            arguments.extend(other);
            let others = definition.list_inputs(&arguments).ok()?;
            let has_enough_rows = |(item, other): (&Input, &Input)| {
                other.0.limit.unwrap_or(u32::MAX) >= item.0.limit.unwrap_or(u32::MAX)
            };
            (others[index].0.name == *name && inputs.iter().zip(&others).all(has_enough_rows))
                .then_some(others)
        };
        let names = plan.parts[index].queries.iter().map(|(name, _)| name);
        let shared = (names.skip_while(|name| **name != part.name)).find_map(|name| {
            self.list_known_keys(name).iter().find_map(|key| find_inputs(name, key))
        });
        Ok(shared.unwrap_or(inputs))
    }
}
