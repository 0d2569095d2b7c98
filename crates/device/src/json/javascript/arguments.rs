//! The arguments of pending and rejected writes, in the forms that `sdks/web/src/state.ts` declares.

use muster_plan::{Catalog, TRANSACTION_NAME, Type};
use serde_json::Value as Json;

/// Makes a string of each `bigint` argument in `line`, which is a rejection or has `writes`.
pub fn quote_bigints(line: &mut Json, catalog: Option<&Catalog>) {
    if let Some(Json::Array(writes)) = line.get_mut("writes") {
        writes.iter_mut().for_each(|write| quote_bigints(write, catalog));
    }
    if line["mutation"] == TRANSACTION_NAME
        && let Some(Json::Array(calls)) = line.pointer_mut("/args/calls")
    {
        calls.iter_mut().for_each(|call| quote_bigints(call, catalog));
    }
    let plan = catalog.and_then(|catalog| catalog.find_mutation(line["mutation"].as_str()?));
    let parameters = plan.into_iter().flat_map(|plan| &plan.parameters);
    for parameter in
        parameters.filter(|parameter| *parameter.value_type.get_scalar_type() == Type::Int8)
    {
        line["args"].get_mut(&*parameter.name).into_iter().for_each(quote_integers);
    }
}

fn quote_integers(json: &mut Json) {
    match json {
        Json::Array(elements) => elements.iter_mut().for_each(quote_integers),
        _ if json.is_i64() => *json = json.to_string().into(),
        _ => {}
    }
}
