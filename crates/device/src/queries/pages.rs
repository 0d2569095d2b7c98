//! Lets the pages of a composed query share their parts, so that a longer page opens offline.

use muster_plan::{Expr, Name, parse_arguments};

use super::Queries;
use crate::definition::{Definition, Input};
use crate::query::{Composed, Query};
use crate::write_log::WriteLog;
use crate::{Error, JsonObject};

impl Queries {
    /// The inputs of `definition`. If its parts are open or stored with arguments that differ only
    /// in values that no part reads, such as the LIMIT, they have those arguments. Of the parts with enough rows, it takes
    /// the newest, and then the largest. So the pages stay on one part, and none moves back to an earlier state.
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
        let candidates = names.skip_while(|name| **name != part.name).flat_map(|name| {
            // Of equal ones, the last wins, and that should be an open one.
            self.list_known_keys(name).into_iter().rev().filter_map(move |key| {
                let open = self.ids_by_key.get(&key).map(|id| &self.by_id[id]);
                let ordinal = match open {
                    Some(query) if query.exceeds_limits => return None,
                    Some(query) => query.confirmed.as_ref().map(|item| item.checkpoint.ordinal),
                    None => {
                        self.store.load_query(&key, None).ok()?.map(|item| item.checkpoint.ordinal)
                    }
                };
                Some((ordinal, find_inputs(name, &key)?))
            })
        });
        let shared = candidates.max_by_key(|(ordinal, _)| *ordinal).map(|(_, shared)| shared);
        Ok(shared.unwrap_or(inputs))
    }

    /// Gives other parts to each page whose shared part a node has refused as too large.
    pub(super) fn replace_refused_parts(&mut self, log: &mut WriteLog) {
        let is_refused = |composed: &Composed| {
            !composed.has_checked_limits
                && composed.part_ids.iter().any(|id| self.by_id[id].exceeds_limits)
        };
        let pages = self.by_id.iter().filter(|(_, query)| {
            query.is_used() && query.composed.as_deref().is_some_and(is_refused)
        });
        for id in Vec::from_iter(pages.map(|(&id, _)| id)) {
            let Some(Query { name, arguments, composed: Some(composed), .. }) = self.by_id.get(&id)
            else {
                continue;
            };
            let inputs = self
                .definitions
                .get(name)
                .and_then(|(_, item)| self.list_shared_inputs(item, arguments).ok());
            let is_replaced = inputs.is_some_and(|inputs| {
                inputs.iter().zip(&composed.part_plans).any(|((new, _), old)| new.id != old.id)
            });
            match is_replaced {
                true => {
                    self.get_query(id).error =
                        self.attach_parts(log, id).err().map(|error| error.to_string())
                }
                false => self
                    .get_query(id)
                    .composed
                    .iter_mut()
                    .for_each(|item| item.has_checked_limits = true),
            }
        }
    }
}
