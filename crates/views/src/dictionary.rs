//! A view's texts in PostgreSQL's order under one collation, each with its rank.
//!
//! A text keeps its predicted rank if that fits between its neighbours, so nodes agree on nearly
//! every entry without talking. No rank ever changes, so a new text changes no other entry.

use std::ops::Range;
use std::sync::Arc;

use foldhash::HashMap;
use muster_plan::{Collation, TextRank};

use crate::error::ViewError;

/// How many parts a round divides a text's range into, once its predicted position has failed.
const SEARCH_FANOUT: usize = 64;

pub(crate) struct Dictionary {
    pub collation: Collation,
    /// Each text's rank, and whether that is its predicted one.
    ranks: HashMap<Arc<str>, (TextRank, bool)>,
    /// One text per rank, in order. A nondeterministic collation gives equal texts one rank.
    sorted: Vec<(TextRank, Arc<str>)>,
    /// The texts that are being added. `sorted` does not change until all have their position.
    searches: Vec<Search>,
    /// The indexes into `sorted` that the current round compares them with, in order.
    pivots: Vec<usize>,
    byte_count: usize,
}

struct Search {
    text: Arc<str>,
    predicted: TextRank,
    /// The elements of `sorted` that the text is not known to precede or follow.
    range: Range<usize>,
    /// The text equals the element at `range.start`.
    is_equal: bool,
    /// Its dense rank in the last round.
    position: i64,
}

impl Dictionary {
    pub fn new(collation: Collation) -> Self {
        Self {
            collation,
            ranks: HashMap::default(),
            sorted: Vec::new(),
            searches: Vec::new(),
            pivots: Vec::new(),
            byte_count: 0,
        }
    }

    pub fn get_memory_bytes(&self) -> usize {
        self.byte_count
    }

    /// The text's rank, and whether that is its predicted one.
    pub fn find_rank(&self, text: &str) -> Option<&(TextRank, bool)> {
        self.ranks.get(text)
    }

    pub fn is_searching(&self) -> bool {
        !self.searches.is_empty()
    }

    /// Starts to add distinct new texts, and returns the texts that PostgreSQL must order.
    pub fn start_search(&mut self, texts: impl Iterator<Item = Arc<str>>) -> Vec<Arc<str>> {
        for text in texts {
            let predicted = TextRank::predict(&self.collation, &text);
            let index = self.sorted.partition_point(|(rank, _)| *rank < predicted);
            self.pivots.extend(index.saturating_sub(1)..self.sorted.len().min(index + 1));
            let range = 0..self.sorted.len();
            self.searches.push(Search { text, predicted, range, is_equal: false, position: 0 });
        }
        self.list_round_texts()
    }

    /// The texts that PostgreSQL must order next, while [`Self::is_searching`].
    pub fn continue_search(&mut self) -> Vec<Arc<str>> {
        for Search { range, .. } in &self.searches {
            self.pivots.extend(range.clone().step_by(range.len().div_ceil(SEARCH_FANOUT).max(1)));
        }
        self.list_round_texts()
    }

    fn list_round_texts(&mut self) -> Vec<Arc<str>> {
        self.pivots.sort_unstable();
        self.pivots.dedup();
        let pivots = self.pivots.iter().map(|&index| self.sorted[index].1.clone());
        self.searches.iter().map(|search| search.text.clone()).chain(pivots).collect()
    }

    /// Takes the dense rank of each text of the round.
    pub fn finish_round(&mut self, positions: &[i64]) -> Result<(), ViewError> {
        let pivots = std::mem::take(&mut self.pivots);
        let (positions, pivot_positions) = positions.split_at(self.searches.len());
        if !pivot_positions.is_sorted_by(|left, right| left < right) {
            return Err(self.create_order_error());
        }
        for (search, &position) in self.searches.iter_mut().zip(positions) {
            search.position = position;
            let next = pivot_positions.partition_point(|&other| other < position);
            let start = next.checked_sub(1).map_or(0, |previous| pivots[previous] + 1);
            let end = pivots.get(next).copied().unwrap_or(usize::MAX);
            search.range = search.range.start.max(start)..search.range.end.min(end);
            if pivot_positions.get(next) == Some(&position) {
                (search.range, search.is_equal) = (end..end, true);
            }
        }
        if self.searches.iter().all(|search| search.range.is_empty()) {
            self.insert_texts()?;
        }
        Ok(())
    }

    fn insert_texts(&mut self) -> Result<(), ViewError> {
        let mut searches = std::mem::take(&mut self.searches);
        searches.sort_unstable_by(|left, right| {
            (left.position, &left.text).cmp(&(right.position, &right.text))
        });
        for search in searches.extract_if(.., |search| search.is_equal).collect::<Vec<_>>() {
            self.add_rank(&search, self.sorted[search.range.start].0.clone());
        }
        self.ranks.reserve(searches.len());
        let mut old = std::mem::take(&mut self.sorted).into_iter().peekable();
        self.sorted.reserve_exact(old.len() + searches.len());
        let mut old_index = 0;
        for gap in searches.chunk_by(|left, right| left.range.start == right.range.start) {
            let count = gap[0].range.start.checked_sub(old_index);
            self.sorted.extend(old.by_ref().take(count.ok_or_else(|| self.create_order_error())?));
            old_index = gap[0].range.start;
            let classes: Vec<_> =
                gap.chunk_by(|left, right| left.position == right.position).collect();
            let predicted: Vec<_> = classes.iter().map(|class| &class[0].predicted).collect();
            let bounds = [self.sorted.last(), old.peek()].map(|item| item.map(|(rank, _)| rank));
            let ranks =
                assign_ranks(&predicted, bounds).ok_or_else(|| self.create_order_error())?;
            for (class, rank) in classes.into_iter().zip(ranks) {
                class.iter().for_each(|search| self.add_rank(search, rank.clone()));
                self.sorted.push((rank, class[0].text.clone()));
            }
        }
        self.sorted.extend(old);
        Ok(())
    }

    fn add_rank(&mut self, search: &Search, rank: TextRank) {
        const FIXED_BYTES: usize = 120;
        self.byte_count += FIXED_BYTES + search.text.len() + rank.as_bytes().len();
        let is_predicted = rank == search.predicted;
        self.ranks.insert(search.text.clone(), (rank, is_predicted));
    }

    fn create_order_error(&self) -> ViewError {
        let name = self.collation.to_sql();
        ViewError::Query(format!("PostgreSQL's order under the collation {name} has changed"))
    }
}

/// Increasing ranks between two bounds, of which as many as possible are the predicted ones.
fn assign_ranks(
    predicted: &[&TextRank],
    [lower, upper]: [Option<&TextRank>; 2],
) -> Option<Vec<TextRank>> {
    let is_usable = |rank: &TextRank| {
        rank.has_space_before()
            && lower.is_none_or(|lower| lower < rank)
            && upper.is_none_or(|upper| rank < upper)
    };
    let mut ranks = Vec::with_capacity(predicted.len());
    let mut previous = lower;
    for index in find_increasing_subsequence(predicted, is_usable) {
        create_ranks(index - ranks.len(), [previous, Some(predicted[index])], &mut ranks)?;
        ranks.push(predicted[index].clone());
        previous = Some(predicted[index]);
    }
    create_ranks(predicted.len() - ranks.len(), [previous, upper], &mut ranks)?;
    Some(ranks)
}

/// Appends `count` increasing ranks between two bounds. Bisection keeps them short.
fn create_ranks(
    count: usize,
    [lower, upper]: [Option<&TextRank>; 2],
    output: &mut Vec<TextRank>,
) -> Option<()> {
    if count > 0 {
        let middle = TextRank::create_between(lower, upper)?;
        create_ranks(count / 2, [lower, Some(&middle)], output)?;
        output.push(middle.clone());
        create_ranks((count - 1) / 2, [Some(&middle), upper], output)?;
    }
    Some(())
}

/// The indexes of a longest increasing subsequence of the usable ranks.
fn find_increasing_subsequence(
    ranks: &[&TextRank],
    is_usable: impl Fn(&TextRank) -> bool,
) -> Vec<usize> {
    // By length, the subsequence's last index; by index, the one before it in its subsequence.
    let (mut tails, mut predecessors) = (Vec::<usize>::new(), vec![None; ranks.len()]);
    for (index, rank) in ranks.iter().enumerate().filter(|(_, rank)| is_usable(rank)) {
        let length = match tails.last() {
            Some(&last) if ranks[last] < *rank => tails.len(),
            _ => tails.partition_point(|&tail| ranks[tail] < *rank),
        };
        predecessors[index] = length.checked_sub(1).map(|previous| tails[previous]);
        match tails.get_mut(length) {
            Some(tail) => *tail = index,
            None => tails.push(index),
        }
    }
    let indexes = std::iter::successors(tails.last().copied(), |&index| predecessors[index]);
    let mut indexes: Vec<usize> = indexes.collect();
    indexes.reverse();
    indexes
}

#[cfg(test)]
mod tests {
    use muster_plan::QualifiedName;
    use rand::prelude::*;

    use super::*;

    /// Adds random texts in batches under an order that the prediction knows nothing about.
    fn check_order<Key: Ord>(locale: &str, get_key: impl Fn(&str) -> Key) {
        let name = QualifiedName::new("public", locale);
        let collation = Collation::Other { name, locale: locale.into(), is_deterministic: true };
        let (mut dictionary, mut rng) = (Dictionary::new(collation), StdRng::seed_from_u64(1));
        let mut assigned: Vec<(Arc<str>, TextRank)> = Vec::new();
        for _ in 0..300 {
            let mut texts = std::collections::BTreeSet::<Arc<str>>::new();
            for _ in 0..*[1, 1, 3, 40].choose(&mut rng).unwrap() {
                let alphabet = ['\u{1}', '\u{2}', 'a', 'A', 'b', '’', '\'', '小', '\u{10FFFF}'];
                let length = rng.random_range(0..6);
                let text: String =
                    (0..length).map(|_| alphabet.choose(&mut rng).unwrap()).collect();
                texts.extend(dictionary.find_rank(&text).is_none().then(|| text.into()));
            }
            let mut round = dictionary.start_search(texts.iter().cloned());
            for round_count in 1.. {
                assert!(round_count <= 4, "{locale}: the search takes too many rounds");
                let mut keys: Vec<_> = round.iter().map(|text| get_key(text)).collect();
                keys.sort();
                keys.dedup();
                let find_position = |text| keys.binary_search(&get_key(text)).unwrap() as i64;
                let positions: Vec<_> = round.iter().map(|text| find_position(text)).collect();
                dictionary.finish_round(&positions).unwrap();
                if !dictionary.is_searching() {
                    break;
                }
                round = dictionary.continue_search();
            }
            assigned
                .extend(texts.into_iter().map(|text| (text.clone(), get_rank(&dictionary, &text))));
        }
        assigned.sort_by_cached_key(|(text, _)| get_key(text));
        for pair in assigned.windows(2) {
            let [(left, left_rank), (right, right_rank)] = pair else { unreachable!() };
            assert_eq!(get_rank(&dictionary, left), *left_rank, "the rank of {left:?} has changed");
            let expected = get_key(left).cmp(&get_key(right));
            assert_eq!(left_rank.cmp(right_rank), expected, "{locale}: {left:?}, {right:?}");
        }
    }

    fn get_rank(dictionary: &Dictionary, text: &str) -> TextRank {
        let (rank, is_predicted) = dictionary.find_rank(text).unwrap();
        if *is_predicted { TextRank::predict(&dictionary.collation, text) } else { rank.clone() }
    }

    #[test]
    fn ranks_follow_any_order_and_never_change() {
        for locale in ["en", "C.UTF-8"] {
            check_order(locale, str::to_owned);
            check_order(locale, |text| text.chars().rev().collect::<String>());
            check_order(locale, |text| (text.len(), std::cmp::Reverse(text.to_owned())));
            check_order(locale, |text| text.replace(['\u{1}', '\''], "").to_lowercase());
        }
    }
}
