//! Gives one key to all JSON forms of a query's arguments, such as `1` and `"1"`.
//!
//! The key is that of the first form that the store has seen, because keys are stored in many tables.

use foldhash::HashMap;
use muster_plan::{Parameter, encode_row, parse_arguments};
use xxhash_rust::xxh3::xxh3_64;

use super::Queries;
use crate::query::{Query, create_query_key};
use crate::{Error, JsonObject};

/// The forms among the open and stored keys of one query, so that a new key is not compared with each.
/// It may have keys that the store has deleted since.
pub(super) struct KeyForms {
    name: String,
    parameters: Vec<Parameter>,
    /// By the hash of the values, the hash of their key, or `None` if they have several keys.
    key_hashes: HashMap<u64, Option<u64>>,
}

impl KeyForms {
    fn add_key(&mut self, key: &str) {
        let Some(values) = encode_key_arguments(&self.parameters, key) else { return };
        let key_hash = Some(xxh3_64(key.as_bytes()));
        let known = self.key_hashes.entry(xxh3_64(&values)).or_insert(key_hash);
        known.take_if(|known| Some(*known) != key_hash);
    }
}

impl Queries {
    /// Call it for each query that opens.
    pub(super) fn record_key_form(&mut self, name: &str, key: &str) {
        let forms = self.key_forms.get_mut().iter_mut().filter(|forms| forms.name == name);
        forms.for_each(|forms| forms.add_key(trim_plan_id(key)));
    }

    /// Whether a known key other than `key` may have `values`.
    fn has_other_form(
        &self,
        name: &str,
        parameters: &[Parameter],
        key: &str,
        values: &[u8],
    ) -> bool {
        let mut all_forms = self.key_forms.borrow_mut();
        let index =
            all_forms.iter().position(|forms| forms.name == name && forms.parameters == parameters);
        let index = index.unwrap_or_else(|| {
            let mut forms = KeyForms {
                name: name.into(),
                parameters: parameters.into(),
                key_hashes: HashMap::default(),
            };
            self.list_known_keys(name).iter().for_each(|key| forms.add_key(key));
            all_forms.push(forms);
            all_forms.len() - 1
        });
        let known = all_forms[index].key_hashes.get(&xxh3_64(values));
        known.is_some_and(|known| *known != Some(xxh3_64(key.as_bytes())))
    }

    /// The key of the query `name` of the current catalog.
    pub(super) fn resolve_key(&self, name: &str, arguments: &JsonObject) -> String {
        if let Some(id) = self.ids_by_alias.get(&create_query_key(name, arguments)) {
            return self.by_id[id].key.clone();
        }
        self.find_equal_key(name, self.find_parameters(name).unwrap_or_default(), arguments)
    }

    fn find_parameters(&self, name: &str) -> Option<&[Parameter]> {
        let catalog = self.catalog.as_ref()?;
        let composed = catalog.find_composed_query(name).map(|query| &query.parameters[..]);
        composed.or_else(|| Some(&catalog.find_query(name)?.parameters))
    }

    /// Fails if a new catalog tells apart the forms that share `query`, as `text` does `"007"` and `"7"`.
    pub(super) fn check_equal_forms(&self, query: &Query) -> Result<(), Error> {
        let parameters = self.find_parameters(&query.name).unwrap_or_default();
        let Some(values) = encode_arguments(parameters, &query.arguments) else { return Ok(()) };
        let (id, own_key) =
            (self.ids_by_key.get(&query.key), create_query_key(&query.name, &query.arguments));
        let aliases =
            self.ids_by_alias.iter().filter(|candidate| Some(candidate.1) == id).map(|id| id.0);
        let mut keys = aliases.chain([&query.key]).filter(|key| **key != own_key);
        if keys.all(|key| encode_key_arguments(parameters, key).as_ref() == Some(&values)) {
            return Ok(());
        }
        let reason =
            "a parameter has changed its type; end the query's subscriptions, and subscribe again";
        Err(Error::from_arguments(&query.name, reason))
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
        let values = encode_arguments(parameters, arguments);
        if arguments.is_empty()
            || self.ids_by_key.contains_key(&key)
            || values
                .as_ref()
                .is_none_or(|values| !self.has_other_form(name, parameters, &key, values))
        {
            return key;
        }
        let is_equal = |candidate: &String| {
            *candidate == key || encode_key_arguments(parameters, candidate) == values
        };
        self.list_known_keys(name).into_iter().find(is_equal).unwrap_or(key)
    }

    /// The keys of the open queries `name`, and then those of the stored ones, newest first.
    pub(super) fn list_known_keys(&self, name: &str) -> Vec<String> {
        let prefix = format!("[{},", serde_json::Value::from(name));
        let open_keys = self.by_id.values().map(|item| &item.key);
        // Loading the query reports a failure of the store.
        let stored_keys = self.store.list_keys(&prefix).unwrap_or_default();
        let keys = open_keys.filter(|open_key| open_key.starts_with(&prefix)).chain(&stored_keys);
        keys.map(|key| trim_plan_id(key).to_owned()).collect()
    }
}

/// The key of a replaced parent ends with the id of its plan.
fn trim_plan_id(key: &str) -> &str {
    key.trim_end_matches(|last| last != ']')
}

fn encode_arguments(parameters: &[Parameter], arguments: &JsonObject) -> Option<Vec<u8>> {
    Some(encode_row(&parse_arguments(parameters, arguments).ok()?))
}

fn encode_key_arguments(parameters: &[Parameter], key: &str) -> Option<Vec<u8>> {
    encode_arguments(parameters, &serde_json::from_str::<(String, JsonObject)>(key).ok()?.1)
}
