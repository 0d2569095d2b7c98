//! What `transactions.sql` needs to make a mutation's statements those of a transaction.

use muster_plan::{MutationPlan, quote_literal};
use serde_json::{Value as Json, json};

use super::description::{describe_statement, describe_trial};

/// The SQL of `muster.mutations.call_forms`. The paths are found by describing each statement at another
/// position too, so they cover whatever a description has.
pub(super) fn create_call_forms_sql(plan: &MutationPlan) -> String {
    let mut moved = plan.clone();
    moved
        .statements
        .iter_mut()
        .for_each(|statement| statement.renumber_parameters(&|index| index + 1));
    moved.parameters.splice(..0, plan.parameters.first().cloned());
    moved.statements.insert(0, moved.statements[0].clone());
    let forms = (0..plan.statements.len()).map(|index| {
        let [mut description, other] = [(plan, index), (&moved, index + 1)].map(|(plan, index)| {
            let mut description = describe_statement(plan, index);
            // Another call may need a trial, which runs every statement.
            description["trial"] = describe_trial(plan, index);
            description["sql"].take();
            description
        });
        let mut paths = Vec::new();
        add_different_paths(&description, &other, &mut Vec::new(), &mut paths);
        let trial = description["trial"].take();
        json!({"paths": paths, "members": {"trial": trial, "call_name": plan.name, "call_statement": index + 1}})
    });
    quote_literal(&Json::from_iter(forms).to_string())
}

/// Adds each path below `path` at which `value` and `other` differ to `paths`, as the text of an SQL array.
fn add_different_paths(
    value: &Json,
    other: &Json,
    path: &mut Vec<String>,
    paths: &mut Vec<String>,
) {
    let members: Vec<_> = match value {
        _ if value == other => return,
        Json::Object(members) => {
            members.iter().map(|(key, item)| (key.clone(), item, &other[key])).collect()
        }
        Json::Array(elements) => (elements.iter().enumerate())
            .map(|(index, item)| (index.to_string(), item, &other[index]))
            .collect(),
        _ => {
            let is_comparison_id = path.last().is_some_and(|key| key.ends_with("_comparison\""));
            debug_assert!(
                is_comparison_id
                    || value.as_u64().map(|number| number + 1) == other.as_u64() && value.is_u64(),
                "muster.move_statement cannot turn {value} at {path:?} into {other}"
            );
            return paths.push(format!("{{{}}}", path.join(",")));
        }
    };
    for (key, item, other) in members {
        path.push(format!("\"{}\"", key.replace('\\', "\\\\").replace('"', "\\\"")));
        add_different_paths(item, other, path, paths);
        path.pop();
    }
}
