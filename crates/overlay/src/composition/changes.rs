//! What one step of a composed query passes to the next, and how a step stores its input.

use std::collections::BTreeMap;
use std::ops::Bound;

use super::Result;
use super::tuple::Tuple;

/// Each removed tuple equals one that was added earlier. The removals apply first.
#[derive(Default)]
pub(super) struct Changes {
    pub removed: Vec<Tuple>,
    pub added: Vec<Tuple>,
}

impl Changes {
    /// Each tuple with whether it is added.
    pub fn into_tuples(self) -> impl Iterator<Item = (Tuple, bool)> {
        let removed = self.removed.into_iter().map(|tuple| (tuple, false));
        removed.chain(self.added.into_iter().map(|tuple| (tuple, true)))
    }

    pub fn iter_tuples(&self) -> impl Iterator<Item = &Tuple> {
        self.removed.iter().chain(&self.added)
    }

    pub fn push_tuple(&mut self, tuple: Tuple, is_added: bool) {
        if is_added { &mut self.added } else { &mut self.removed }.push(tuple);
    }

    pub fn replace_tuple(&mut self, old: Option<Tuple>, new: Option<&Tuple>) {
        if old.as_ref() != new {
            self.removed.extend(old);
            self.added.extend(new.cloned());
        }
    }

    /// Removes and returns the changes of the tuples that are no [rows](Tuple::is_row).
    pub fn take_markers(&mut self) -> Self {
        let take_tuples =
            |tuples: &mut Vec<Tuple>| tuples.extract_if(.., |tuple| !tuple.is_row()).collect();
        Self { removed: take_tuples(&mut self.removed), added: take_tuples(&mut self.added) }
    }

    /// `convert` must give equal tuples equal results, whether they are added or not.
    pub fn convert_tuples(
        self,
        mut convert: impl FnMut(Tuple, bool) -> Result<Option<Tuple>>,
    ) -> Result<Self> {
        let mut convert_list = |tuples: Vec<Tuple>, is_added| {
            let tuples =
                tuples.into_iter().filter_map(|tuple| convert(tuple, is_added).transpose());
            tuples.collect::<Result<_>>()
        };
        Ok(Self {
            removed: convert_list(self.removed, false)?,
            added: convert_list(self.added, true)?,
        })
    }
}

/// The number of a step's present tuples that have some property.
#[derive(Clone, Copy, Default)]
pub(super) struct Counter(pub usize);

impl Counter {
    pub fn count_change(&mut self, has_property: bool, is_added: bool) {
        let step = usize::from(has_property);
        self.0 = if is_added { self.0 + step } else { self.0 - step };
    }

    pub fn is_positive(self) -> bool {
        self.0 > 0
    }
}

/// An ordered list of values for each key. No key may be a prefix of another.
pub(super) struct Index<T>(BTreeMap<Box<[u8]>, T>);

impl<T> Default for Index<T> {
    fn default() -> Self {
        Self(BTreeMap::new())
    }
}

impl<T> Index<T> {
    /// `None` removes the value.
    pub fn set_value(&mut self, key: &[u8], position: &[u8], value: Option<T>) -> Option<T> {
        let bytes = [key, position].concat().into_boxed_slice();
        match value {
            Some(value) => self.0.insert(bytes, value),
            None => self.0.remove(&bytes),
        }
    }

    /// `prefix` is a key, optionally followed by the start of a position.
    pub fn iter_values<'a>(&'a self, prefix: &[u8]) -> impl Iterator<Item = &'a T> {
        let entries = self.0.range::<[u8], _>((Bound::Included(prefix), Bound::Unbounded));
        entries.take_while(move |(bytes, _)| bytes.starts_with(prefix)).map(|(_, value)| value)
    }

    pub fn list_values_mut(&mut self, key: &[u8]) -> Vec<&mut T> {
        let entries = self.0.range_mut::<[u8], _>((Bound::Included(key), Bound::Unbounded));
        entries.take_while(|(bytes, _)| bytes.starts_with(key)).map(|(_, value)| value).collect()
    }

    pub fn find_first(&self, key: &[u8]) -> Option<&T> {
        self.iter_values(key).next()
    }
}

impl Index<Tuple> {
    pub fn apply_change(&mut self, key: &[u8], tuple: Tuple, is_added: bool) {
        self.set_value(key, &tuple.encode_position(), is_added.then_some(tuple));
    }
}
