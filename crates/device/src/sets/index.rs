//! The terms by which a derived query finds the pages that may match its filter.
//!
//! A page's terms are hashes: of each value of a field that a derived query compares with `=`, and
//! of each n-gram of one that it tests with LIKE. A lookup gives a superset, and the filter decides.

use std::collections::BTreeSet;

use bytes::Bytes;
use muster_plan::{
    Catalog, Collation, CompareOperator, Expr, Function, QueryPlan, RowScope, Type, Value,
    decode_row, encode_row, split_row,
};
use xxhash_rust::xxh3::{xxh3_64, xxh3_64_with_seed};

/// A page has most short n-grams of its field's vocabulary, so long patterns need long ones.
const GRAM_LENGTHS: [usize; 5] = [3, 6, 12, 18, 24];
/// The bits of a filter per term. A value is looked up alone, and an n-gram with its neighbours.
const EQUALITY_PROBE_COUNT: u64 = 8;
const TEXT_PROBE_COUNT: u64 = 2;
/// The most n-grams of one text that a lookup tests.
const GRAM_COUNT_MAX: usize = 24;
/// The stored filters are rebuilt when it changes, as it does with the case mappings.
const TERM_VERSION: u64 = 3 << 8 | char::UNICODE_VERSION.0 as u64;

/// A field of the parent's entries, and how it is searched.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum IndexedField {
    Equality(usize),
    Text(usize),
}

/// The indexed fields of one set: those that the catalog's derived queries search.
#[derive(Clone, Default)]
pub(crate) struct IndexDefinition {
    /// 0 if there are no fields.
    pub id: u64,
    fields: BTreeSet<IndexedField>,
}

/// A condition that every matching entry meets.
pub(crate) enum Lookup {
    /// The field has this encoded value.
    Equal(usize, Vec<u8>),
    /// The folded text of the field contains these bytes.
    Contains(usize, Vec<u8>),
    All(Vec<Lookup>),
    Any(Vec<Lookup>),
}

/// Selects one bit of a filter, whatever the filter's size.
pub(crate) type Probe = u32;

/// A condition on the filter of a page.
pub(crate) enum Search {
    /// All these bits are set.
    Probes(Vec<Probe>),
    All(Vec<Search>),
    Any(Vec<Search>),
}

impl IndexDefinition {
    pub fn new(catalog: &Catalog, parent: &QueryPlan) -> Self {
        let mut fields = BTreeSet::new();
        for plan in catalog.queries.iter().filter(|plan| plan.parent == Some(parent.id)) {
            for conjunct in &plan.sources[0].filter {
                conjunct.visit(&mut |expr| {
                    fields.extend(find_search(expr, plan, parent).map(|(field, _)| field))
                });
            }
        }
        let seeds = fields.iter().flat_map(|field| field.get_seed().to_le_bytes());
        let id = if fields.is_empty() { 0 } else { xxh3_64(&seeds.collect::<Vec<_>>()) | 1 };
        Self { id, fields }
    }

    pub fn has_equal_fields(&self, left: &[u8], right: &[u8]) -> bool {
        self.fields.iter().all(|&(IndexedField::Equality(index) | IndexedField::Text(index))| {
            get_field(left, index) == get_field(right, index)
        })
    }

    /// Calls `visit` with each probe of each term of `entries`, and with some more than once.
    pub fn visit_probes(&self, entries: &[Bytes], mut visit: impl FnMut(Probe)) {
        for (&field, entry) in
            self.fields.iter().flat_map(|field| entries.iter().map(move |entry| (field, entry)))
        {
            let mut visit_term = |term: &[u8]| field.create_probes(term).for_each(&mut visit);
            match field {
                IndexedField::Equality(index) => visit_term(get_field(entry, index)),
                IndexedField::Text(index) => {
                    let text = read_folded_text(entry, index);
                    for length in GRAM_LENGTHS {
                        text.windows(length).for_each(&mut visit_term);
                    }
                }
            }
        }
    }

    /// What the filter of a page has if one of its entries meets `lookup`.
    pub fn create_search(&self, lookup: &Lookup) -> Search {
        let find_terms = |field: IndexedField, terms: &[&[u8]]| {
            let terms = terms.iter().filter(|_| self.fields.contains(&field));
            Search::Probes(terms.flat_map(|term| field.create_probes(term)).collect())
        };
        let convert = |parts: &[Lookup]| parts.iter().map(|p| self.create_search(p)).collect();
        match lookup {
            Lookup::Equal(index, value) => find_terms(IndexedField::Equality(*index), &[value]),
            Lookup::Contains(index, text) => {
                let mut grams = Vec::new();
                for length in GRAM_LENGTHS.into_iter().rev() {
                    let start = grams.len();
                    grams.extend(text.windows(length));
                    // Neighbours occur together, so distant n-grams exclude a page sooner.
                    grams[start..].sort_by_key(|gram| xxh3_64(gram));
                }
                grams.truncate(GRAM_COUNT_MAX);
                find_terms(IndexedField::Text(*index), &grams)
            }
            Lookup::All(parts) => Search::All(convert(parts)),
            Lookup::Any(parts) => Search::Any(convert(parts)),
        }
    }
}

impl IndexedField {
    fn get_seed(self) -> u64 {
        let (index, kind) = match self {
            Self::Equality(index) => (index, 0),
            Self::Text(index) => (index, 1),
        };
        TERM_VERSION << 32 | (index as u64) << 1 | kind
    }

    /// Double hashing: the probes are multiples of one hash, added to another.
    fn create_probes(self, term: &[u8]) -> impl Iterator<Item = Probe> + use<> {
        let hash = xxh3_64_with_seed(term, self.get_seed());
        let count = match self {
            Self::Equality(_) => EQUALITY_PROBE_COUNT,
            Self::Text(_) => TEXT_PROBE_COUNT,
        };
        (0..count).map(move |index| (hash >> 32).wrapping_add(hash.wrapping_mul(index)) as Probe)
    }
}

impl Lookup {
    pub fn new(plan: &QueryPlan, parameters: &[Value], parent: &QueryPlan) -> Self {
        let conjuncts = plan.sources[0].filter.iter();
        Self::All(
            conjuncts.map(|conjunct| Self::from_expr(conjunct, plan, parameters, parent)).collect(),
        )
    }

    fn from_expr(expr: &Expr, plan: &QueryPlan, parameters: &[Value], parent: &QueryPlan) -> Self {
        let convert = |parts: &[Expr]| {
            parts.iter().map(|part| Self::from_expr(part, plan, parameters, parent)).collect()
        };
        let search = find_search(expr, plan, parent).and_then(|(field, operand)| {
            Some((field, operand.evaluate(&RowScope { row: &[], parameters }).ok()?))
        });
        match (expr, search) {
            (Expr::And(parts), _) => Self::All(convert(parts)),
            (Expr::Or(parts), _) => Self::Any(convert(parts)),
            (_, Some((_, Value::Null))) => Self::Any(Vec::new()),
            (_, Some((IndexedField::Equality(index), value))) => {
                Self::Equal(index, encode_row(&[value]))
            }
            (_, Some((IndexedField::Text(index), Value::Text(pattern)))) => {
                // A libc collation maps İ to a plain i, whereas the terms keep its dot.
                let is_libc = matches!(expr.get_collation(), Some(Collation::Other { .. }));
                let runs = pattern.split(|character| {
                    "%_\\".contains(character) || (is_libc && "iIİ".contains(character))
                });
                Self::All(
                    runs.filter(|run| !run.is_empty())
                        .map(|run| Self::Contains(index, fold_text(run)))
                        .collect(),
                )
            }
            _ => Self::All(Vec::new()),
        }
    }

    /// Whether no entry matches, as after a comparison with NULL.
    pub fn is_impossible(&self) -> bool {
        match self {
            Self::Equal(..) | Self::Contains(..) => false,
            Self::All(parts) => parts.iter().any(Self::is_impossible),
            Self::Any(parts) => parts.iter().all(Self::is_impossible),
        }
    }

    /// Much cheaper than decoding the entry and evaluating the filter.
    pub fn may_match(&self, entry: &[u8]) -> bool {
        match self {
            Self::Equal(index, value) => get_field(entry, *index) == value,
            Self::Contains(index, part) => {
                let contains = |text: &[u8]| {
                    text.windows(part.len()).any(|window| window.eq_ignore_ascii_case(part))
                };
                // The encoding of a text is a tag, perhaps a length, and its bytes.
                match get_field(entry, *index) {
                    [_, bytes @ ..] if bytes.is_ascii() => contains(bytes),
                    _ => contains(&read_folded_text(entry, *index)),
                }
            }
            Self::All(parts) => parts.iter().all(|part| part.may_match(entry)),
            Self::Any(parts) => parts.iter().any(|part| part.may_match(entry)),
        }
    }
}

/// Recognises `column = operand` and `column LIKE operand`, where `operand` reads no column.
fn find_search<'a>(
    expr: &'a Expr,
    plan: &QueryPlan,
    parent: &QueryPlan,
) -> Option<(IndexedField, &'a Expr)> {
    let find_field = |column: &Expr, operand: &'a Expr| {
        let mut reads_column = false;
        operand.visit(&mut |expr| reads_column |= matches!(expr, Expr::Column(_)));
        let column = match column {
            Expr::Cast { operand, from: Type::Text(_), to: Type::Text(None) } => operand,
            column => column,
        };
        let Expr::Column(column) = column else { return None };
        let name = &plan.sources[0].table.columns[column.column].name;
        let index = parent.fields.iter().position(|field| field.name == *name)?;
        (!reads_column).then_some((index, operand))
    };
    match expr {
        Expr::Compare { comparison, left, right }
            if comparison.operator == CompareOperator::Equal
                && has_one_encoding(&comparison.operand_type) =>
        {
            let (index, operand) = find_field(left, right).or_else(|| find_field(right, left))?;
            Some((IndexedField::Equality(index), operand))
        }
        Expr::Call { function: Function::Like | Function::ILike, arguments, .. } => {
            let [column, pattern] = &arguments[..] else { return None };
            find_field(column, pattern).map(|(index, operand)| (IndexedField::Text(index), operand))
        }
        _ => None,
    }
}

/// Whether values that are equal in SQL have equal bytes.
fn has_one_encoding(value_type: &Type) -> bool {
    use Type::*;
    matches!(
        value_type,
        Int2 | Int4 | Int8 | Text(_) | Uuid | Date | Timestamp | TimestampTz | Enum(_)
    )
}

fn get_field(entry: &[u8], index: usize) -> &[u8] {
    split_row(entry).nth(index).and_then(Result::ok).unwrap_or_default()
}

fn read_folded_text(entry: &[u8], index: usize) -> Vec<u8> {
    match decode_row(get_field(entry, index)).as_deref() {
        Ok([Value::Text(text)]) => fold_text(text),
        _ => Vec::new(),
    }
}

/// Lower case as ILIKE has it, except that sigma does not depend on its position in a word.
fn fold_text(text: &str) -> Vec<u8> {
    match text.is_ascii() {
        true => text.to_ascii_lowercase().into(),
        false => text.to_lowercase().replace('ς', "σ").into(),
    }
}
