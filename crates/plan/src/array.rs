//! The elements of an array value, and the search among them.

use std::fmt;
use std::ops::Deref;
use std::sync::{Arc, OnceLock};

use serde::{Deserialize, Deserializer, Serialize, Serializer};
use xxhash_rust::xxh3::xxh3_64;

use crate::{Value, encode_equality_key};

/// A shorter array is searched linearly.
const INDEXED_LENGTH_MIN: usize = 32;

/// The elements of [`Value::Array`]. Clones share them and their index.
#[derive(Clone)]
pub struct ArrayElements(Storage);

#[derive(Clone)]
enum Storage {
    Short(Arc<[Value]>),
    Long(Arc<LongArray>),
}

struct LongArray {
    values: Arc<[Value]>,
    /// It is set by the first search, because an index pays only from the second.
    first_search: OnceLock<()>,
    index: OnceLock<EqualityIndex>,
}

struct EqualityIndex {
    /// The hash of each element's equality key and the element's index, sorted.
    hashes: Box<[(u32, u32)]>,
    /// The indexes of one NULL, one unknown and one other element.
    representatives: Box<[usize]>,
}

impl EqualityIndex {
    fn new(values: &[Value]) -> Self {
        let mut hashes: Box<[_]> = values.iter().map(hash_equality_key).zip(0..).collect();
        hashes.sort_unstable();
        let kinds: [fn(&Value) -> bool; 3] = [
            |value| matches!(value, Value::Null),
            |value| matches!(value, Value::Unknown),
            |value| !matches!(value, Value::Null | Value::Unknown),
        ];
        let representatives = kinds.iter().filter_map(|kind| values.iter().position(kind));
        Self { hashes, representatives: representatives.collect() }
    }
}

fn hash_equality_key(value: &Value) -> u32 {
    let mut key = Vec::new();
    encode_equality_key(value, &mut key);
    xxh3_64(&key) as u32
}

impl ArrayElements {
    /// Some of the elements, whose equalities with `value` have every result that those of all
    /// elements have, unless one is true. That needs a deterministic collation.
    pub(crate) fn iter_candidates<'a>(
        &'a self,
        value: &Value,
    ) -> impl Iterator<Item = &'a Value> + use<'a> {
        let (unindexed, hashes, representatives, hash): (&[Value], &[_], &[_], _) = match &self.0 {
            Storage::Long(array) if array.first_search.set(()).is_err() => {
                let index = array.index.get_or_init(|| EqualityIndex::new(&array.values));
                let hash = hash_equality_key(value);
                let start = index.hashes.partition_point(|&(candidate, _)| candidate < hash);
                (&[], &index.hashes[start..], &index.representatives, hash)
            }
            _ => (self, &[], &[], 0),
        };
        let matches = hashes.iter().take_while(move |&&(candidate, _)| candidate == hash);
        let indexes =
            matches.map(|&(_, index)| index as usize).chain(representatives.iter().copied());
        unindexed.iter().chain(indexes.map(|index| &self[index]))
    }
}

impl Deref for ArrayElements {
    type Target = [Value];

    fn deref(&self) -> &[Value] {
        match &self.0 {
            Storage::Short(values) => values,
            Storage::Long(array) => &array.values,
        }
    }
}

impl<Values: Into<Arc<[Value]>>> From<Values> for ArrayElements {
    fn from(values: Values) -> Self {
        let values = values.into();
        Self(if values.len() < INDEXED_LENGTH_MIN {
            Storage::Short(values)
        } else {
            let (first_search, index) = (OnceLock::new(), OnceLock::new());
            Storage::Long(LongArray { values, first_search, index }.into())
        })
    }
}

impl FromIterator<Value> for ArrayElements {
    fn from_iter<Values: IntoIterator<Item = Value>>(values: Values) -> Self {
        Arc::<[Value]>::from_iter(values).into()
    }
}

impl fmt::Debug for ArrayElements {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        (**self).fmt(formatter)
    }
}

impl Serialize for ArrayElements {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        (**self).serialize(serializer)
    }
}

impl<'de> Deserialize<'de> for ArrayElements {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        Vec::<Value>::deserialize(deserializer).map(Self::from)
    }
}
