//! How far a device can trust a value, or the presence of a row.

use foldhash::HashMap;
use muster_plan::{Expr, Value, encode_equality_key};

use super::Result;
use super::changes::Counter;
use super::tuple::Tuple;

/// What is computed from several inputs has the greatest uncertainty among them.
#[derive(Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord)]
pub(super) enum Uncertainty {
    #[default]
    Certain,
    Predicted,
    Unknown,
}

impl Uncertainty {
    pub fn is_uncertain(self) -> bool {
        self != Self::Certain
    }

    pub fn raise_to(&mut self, other: Self) {
        *self = other.max(*self);
    }
}

/// The greatest uncertainty among the present tuples of a step.
#[derive(Clone, Copy, Default)]
pub(super) struct UncertaintyCounts {
    predicted: Counter,
    unknown: Counter,
}

impl UncertaintyCounts {
    pub fn count_change(&mut self, uncertainty: Uncertainty, is_added: bool) {
        self.predicted.count_change(uncertainty == Uncertainty::Predicted, is_added);
        self.unknown.count_change(uncertainty == Uncertainty::Unknown, is_added);
    }

    pub fn get_greatest(self) -> Uncertainty {
        match (self.unknown.is_positive(), self.predicted.is_positive()) {
            (true, _) => Uncertainty::Unknown,
            (_, true) => Uncertainty::Predicted,
            _ => Uncertainty::Certain,
        }
    }
}

/// The `outer_key` and then each encoded value of a key. `None` is an unknown value.
type KeyPattern = Vec<Option<Vec<u8>>>;

/// The keys of the tuples that may belong to a group or a partition without being in it: those with an
/// unknown value, which can belong to any group that has the other values, and the undecided ones.
#[derive(Default)]
pub(super) struct UnknownKeys {
    patterns: HashMap<KeyPattern, Counter>,
    /// Those at the last call of [`Self::take_change`].
    earlier_patterns: Vec<KeyPattern>,
}

impl UnknownKeys {
    pub fn count_change(
        &mut self,
        (tuple, is_added): (&Tuple, bool),
        keys: &[Expr],
        parameters: &[Value],
    ) -> Result<()> {
        let mut pattern = create_pattern(tuple, keys, parameters)?;
        // A tuple that is in no group must differ from the one with its key too.
        pattern.extend((!tuple.is_row()).then(|| tuple.is_missing.then(Vec::new)));
        self.patterns.entry(pattern).or_default().count_change(true, is_added);
        Ok(())
    }

    /// Whether a key has come or gone since the last call.
    pub fn take_change(&mut self) -> bool {
        self.patterns.retain(|_, counter| counter.is_positive());
        let mut patterns = Vec::from_iter(self.patterns.keys().cloned());
        patterns.sort_unstable();
        std::mem::replace(&mut self.earlier_patterns, patterns) != self.earlier_patterns
    }

    /// Whether the tuples with another key can belong to the group of `member`.
    pub fn may_join_group(
        &self,
        member: &Tuple,
        keys: &[Expr],
        parameters: &[Value],
    ) -> Result<bool> {
        self.has_pattern(member, keys, parameters, |pattern, group| pattern != group)
    }

    /// The same for the undecided tuples alone. An incomplete result may lack a group, so the rows that
    /// a part lacks are no reason to keep one that the device has emptied.
    pub fn has_undecided_member(
        &self,
        member: &Tuple,
        keys: &[Expr],
        parameters: &[Value],
    ) -> Result<bool> {
        self.has_pattern(member, keys, parameters, |pattern, group| {
            pattern.get(group.len()) == Some(&None)
        })
    }

    fn has_pattern(
        &self,
        member: &Tuple,
        keys: &[Expr],
        parameters: &[Value],
        is_counted: impl Fn(&KeyPattern, &KeyPattern) -> bool,
    ) -> Result<bool> {
        if self.patterns.is_empty() {
            return Ok(false);
        }
        let group = create_pattern(member, keys, parameters)?;
        Ok(self.patterns.keys().any(|pattern| {
            is_counted(pattern, &group)
                && pattern.iter().zip(&group).all(|(left, right)| left.is_none() || left == right)
        }))
    }
}

fn create_pattern(tuple: &Tuple, keys: &[Expr], parameters: &[Value]) -> Result<KeyPattern> {
    let mut pattern =
        vec![Some(tuple.outer_key.clone()).filter(|key| !tuple.is_undecided() || !key.is_empty())];
    for expr in keys {
        let (cell, mut bytes) = (tuple.evaluate(expr, parameters)?, Vec::new());
        encode_equality_key(&cell.value, &mut bytes);
        pattern.push(Some(bytes).filter(|_| cell.get_key_uncertainty() != Uncertainty::Unknown));
    }
    Ok(pattern)
}
