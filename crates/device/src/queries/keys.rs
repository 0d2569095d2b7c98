//! Gives one key to all JSON forms of a query's arguments, such as `1` and `"1"`.
//!
//! The key is that of the first form that the store has seen, because keys are stored in many tables.

use muster_plan::{Parameter, encode_row, parse_arguments};

use super::Queries;
use crate::JsonObject;
use crate::query::create_query_key;

impl Queries {
    /// The key of the query `name` of the current catalog.
    pub(super) fn resolve_key(&self, name: &str, arguments: &JsonObject) -> String {
        if let Some(id) = self.ids_by_alias.get(&create_query_key(name, arguments)) {
            return self.by_id[id].key.clone();
        }
        let parameters = self.catalog.as_ref().and_then(|catalog| {
            let composed = catalog.find_composed_query(name).map(|own| &own.parameters[..]);
            composed.or_else(|| Some(&catalog.find_query(name)?.parameters))
        });
        self.find_equal_key(name, parameters.unwrap_or_default(), arguments)
    }

    /// The key of an open query, or else of the newest stored one, whose arguments have the same
    /// values as `arguments`. Without one, it is a new key.
    pub(super) fn find_equal_key(
        &self,
        name: &str,
        parameters: &[Parameter],
        arguments: &JsonObject,
    ) -> String {
        let key = create_query_key(name, arguments);
        let encode_values = |own: &_| Some(encode_row(&parse_arguments(parameters, own).ok()?));
        let values = encode_values(arguments);
        if arguments.is_empty() || values.is_none() || self.ids_by_key.contains_key(&key) {
            return key;
        }
        let prefix = format!("[{},", serde_json::Value::from(name));
        let open_keys = self.by_id.values().map(|own| &own.key);
        // Loading the query reports a failure of the store.
        let stored_keys = self.store.list_keys(&prefix).unwrap_or_default();
        let candidates = open_keys.filter(|own| own.starts_with(&prefix)).chain(&stored_keys);
        let is_equal = |candidate: &&str| {
            *candidate == key
                || serde_json::from_str::<(String, JsonObject)>(candidate)
                    .is_ok_and(|(_, own)| encode_values(&own) == values)
        };
        // The key of a replaced parent ends with the id of its plan.
        let mut candidates = candidates.map(|own| own.trim_end_matches(|last| last != ']'));
        candidates.find(is_equal).unwrap_or(&key).to_owned()
    }
}
