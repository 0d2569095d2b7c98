//! The base rows that one entry holds, and what it implies about their columns.

use std::ops::ControlFlow;

use muster_plan::{Expr, Function, LinkKind, QueryPlan, Value, strip_ranks};
use smallvec::{SmallVec, smallvec};

use crate::OverlayError;
use crate::compiled::{CompiledQuery, Origin};
use crate::tables::{
    Datum, Image, Key, Presence, RowId, UNKNOWN_DATUM, encode_key, encode_lookup_key, is_unknown,
};

/// The subquery whose witnesses contain the witness lists of `source`'s children; `None` is the entry.
fn get_list_owner(plan: &QueryPlan, source: usize) -> Option<usize> {
    plan.sources[source]
        .link
        .as_ref()
        .filter(|link| link.kind == LinkKind::Subquery)
        .map(|_| source)
}

fn iter_lists(plan: &QueryPlan, owner: Option<usize>) -> impl Iterator<Item = usize> {
    (0..plan.sources.len()).filter(move |&source| {
        let link = plan.sources[source].link.as_ref();
        link.is_some_and(|link| {
            link.kind == LinkKind::Subquery && get_list_owner(plan, link.parent) == owner
        })
    })
}

fn get_first_list_index(plan: &QueryPlan, owner: Option<usize>) -> usize {
    owner.map_or(plan.fields.len(), |owner| plan.sources[owner].table.key.len())
}

pub(crate) fn get_list_index(plan: &QueryPlan, source: usize) -> usize {
    let owner =
        plan.sources[source].link.as_ref().and_then(|link| get_list_owner(plan, link.parent));
    get_first_list_index(plan, owner)
        + iter_lists(plan, owner).take_while(|&other| other < source).count()
}

pub(crate) fn check_entry_shape(plan: &QueryPlan, entry: &[Value]) -> Result<(), OverlayError> {
    fn is_well_formed(plan: &QueryPlan, owner: Option<usize>, values: &[Value]) -> bool {
        let first_index = get_first_list_index(plan, owner);
        values.len() == first_index + iter_lists(plan, owner).count()
            && iter_lists(plan, owner).zip(&values[first_index..]).all(|(source, list)| {
                matches!(list, Value::Array(list) if list.iter().all(|witness| is_well_formed(plan, Some(source), get_elements(witness))))
            })
    }
    if is_well_formed(plan, None, strip_ranks(entry)) {
        return Ok(());
    }
    Err(OverlayError::for_entry(
        plan,
        format!("its {} values are not the plan's fields and witness lists", entry.len()),
    ))
}

fn get_elements(value: &Value) -> &[Value] {
    match value {
        Value::Array(elements) => elements,
        _ => &[],
    }
}

/// An entry with one witness chosen for each subquery on the way to some source.
#[derive(Clone)]
pub(crate) struct EntryPath<'a> {
    query: &'a CompiledQuery,
    /// For each source, its chosen witness, or the entry.
    values: SmallVec<[&'a [Value]; 4]>,
}

impl<'a> EntryPath<'a> {
    pub fn new(query: &'a CompiledQuery, entry: &'a [Value]) -> Self {
        Self { query, values: smallvec![entry; query.sources.len()] }
    }

    /// The rows of `source` under the chosen row of its parent.
    pub fn iter_children(&self, source: usize) -> impl Iterator<Item = EntryPath<'a>> {
        let compiled = &self.query.sources[source];
        let (witnesses, has_partner) = match compiled.kind {
            Some(LinkKind::Subquery) => {
                // A row that a write produced has no witness lists.
                let list = strip_ranks(self.values[compiled.parent]).get(compiled.list_index);
                (list.map_or(&[][..], get_elements), false)
            }
            Some(LinkKind::LeftJoin) => {
                let key_origin = &compiled.origins[self.query.plan.sources[source].table.key[0]];
                (
                    &[][..],
                    matches!(key_origin, Origin::Field(field) if self.values[0][*field] != Value::Null),
                )
            }
            _ => (&[][..], true),
        };
        has_partner
            .then_some(self.values[0])
            .into_iter()
            .chain(witnesses.iter().map(get_elements))
            .map(move |values| {
                let mut path = self.clone();
                path.values[source] = values;
                path
            })
    }

    /// Visits every row of `source` in the entry.
    pub fn visit_rows(
        &self,
        source: usize,
        visitor: &mut dyn FnMut(&EntryPath<'a>) -> ControlFlow<()>,
    ) -> ControlFlow<()> {
        if source == 0 {
            return visitor(self);
        }
        self.visit_rows(self.query.sources[source].parent, &mut |parent| {
            parent.iter_children(source).try_for_each(|path| visitor(&path))
        })
    }

    /// `column` indexes the plan's table. Link equalities are followed, except back to `previous`.
    fn find_value(&self, source: usize, column: usize, previous: usize) -> &'a Value {
        let (compiled, sources) = (&self.query.sources[source], &self.query.plan.sources);
        match &compiled.origins[column] {
            Origin::Field(index) | Origin::WitnessKey(index) => {
                return &self.values[source][*index];
            }
            Origin::Constant(value) => return value,
            Origin::Missing => {}
        }
        let from_parent =
            sources[source].link.iter().filter(|link| link.parent != previous).flat_map(|link| {
                link.columns
                    .iter()
                    .filter(|pair| pair.1 == column)
                    .map(|pair| self.find_value(link.parent, pair.0, source))
            });
        let from_children =
            compiled.children.iter().filter(|&&child| child != previous).flat_map(|&child| {
                let pairs = sources[child]
                    .link
                    .iter()
                    .flat_map(|link| &link.columns)
                    .filter(|pair| pair.0 == column);
                pairs.filter_map(move |pair| {
                    Some(self.iter_children(child).next()?.find_value(child, pair.1, source))
                })
            });
        from_parent.chain(from_children).find(|value| !is_unknown(value)).unwrap_or(&Value::Unknown)
    }

    fn iter_values(
        &self,
        source: usize,
        columns: &[usize],
    ) -> impl Iterator<Item = &'a Value> + Clone {
        columns.iter().map(move |&column| self.find_value(source, column, source))
    }

    /// `columns` index the plan's table.
    pub fn get_lookup_key(&self, source: usize, columns: &[usize]) -> Option<Key> {
        encode_lookup_key(self.iter_values(source, columns))
    }

    pub fn get_key(&self, source: usize) -> Key {
        encode_key(self.iter_values(source, &self.query.plan.sources[source].table.key))
    }

    pub fn get_image(&self, source: usize, ordinal: u64) -> Image {
        let columns = &self.query.sources[source].table.columns;
        let length = columns.iter().max().map_or(0, |number| number + 1);
        let mut data = vec![UNKNOWN_DATUM.clone(); length];
        for (column, &number) in columns.iter().enumerate() {
            data[number] = Datum::new(self.find_value(source, column, source).clone(), ordinal);
        }
        let fields = 0..self.query.plan.fields.len();
        for (column, value) in fields.filter_map(|field| self.solve_operand(field, source)) {
            data[columns[column]] = Datum::new(Value::Int(value), ordinal);
        }
        Image::from_data(Presence::Present, data)
    }

    /// If `field` is an integer sum or difference whose one unknown operand is a column of `source`,
    /// returns that column and its value.
    fn solve_operand(&self, field: usize, source: usize) -> Option<(usize, i64)> {
        let Expr::Call { function, arguments, .. } = &self.query.plan.fields[field].expr else {
            return None;
        };
        let ([Expr::Column(left), Expr::Column(right)], Value::Int(result)) =
            (&arguments[..], &self.values[0][field])
        else {
            return None;
        };
        let values =
            [left, right].map(|item| self.find_value(item.source, item.column, item.source));
        let (operand, value) = match (function, values) {
            (Function::Add, [Value::Unknown, Value::Int(other)]) => {
                (left, result.checked_sub(*other))
            }
            (Function::Add, [Value::Int(other), Value::Unknown]) => {
                (right, result.checked_sub(*other))
            }
            (Function::Subtract, [Value::Unknown, Value::Int(other)]) => {
                (left, result.checked_add(*other))
            }
            (Function::Subtract, [Value::Int(other), Value::Unknown]) => {
                (right, other.checked_sub(*result))
            }
            _ => return None,
        };
        (operand.source == source).then_some((operand.column, value?))
    }

    /// Visits every row of every source in the entry.
    pub fn visit_all_rows(&self, mut visitor: impl FnMut(usize, RowId, &EntryPath<'a>)) {
        for (source, compiled) in self.query.sources.iter().enumerate() {
            let _ = self.visit_rows(source, &mut |path| {
                visitor(
                    source,
                    RowId { table: compiled.table.id, key: path.get_key(source) },
                    path,
                );
                ControlFlow::Continue(())
            });
        }
    }
}
