//! Replaces the values that a query does not select with keyed hashes; see [`Hashing`].
//!
//! A hash identifies a row within one entry of one view, and nothing more. It covers the query,
//! its parameters and the root row, but not the key of a partner or a witness: two entries with the
//! same partner have unrelated hashes, and witnesses that differ only in hashed keys become one.

use bytes::Bytes;
use muster_plan::{
    ColumnRef, EvaluationError, Expr, HashSecret, Hashing, LinkKind, Output, QueryPlan, Value,
    encode_equality_key, encode_row,
};
use muster_protocol::{EntryChange, MembershipChange};

/// `entry` has the fields, and then either all witness lists or none.
pub fn hash_unselected_values(
    plan: &QueryPlan,
    parameters: &[Value],
    entry: &mut [Value],
) -> Result<(), EvaluationError> {
    let Some(hashing) = &plan.hashing else { return Ok(()) };
    let missing = EvaluationError::InvalidArgument("the node has no secret to hash keys with");
    let hasher = EntryHasher { plan, hashing, secret: hashing.secret.ok_or(missing)? };
    let view = extend_input(&plan.id.0, 0, parameters);
    let root = extend_input(&view, 0, plan.key_fields.iter().map(|&field| &entry[field]));
    let (fields, witness_lists) = entry.split_at_mut(plan.fields.len());
    for &index in &hashing.fields {
        let is_group = matches!(&plan.output, Output::Groups { group_fields, .. } if group_fields.contains(&index));
        fields[index] = match &fields[index] {
            // A NULL key marks a left join without a partner.
            Value::Null if is_key_column(plan, &plan.fields[index].expr) => continue,
            value if is_group => hasher.create_hash(&extend_input(&view, index + 1, [value])),
            _ => hasher.create_hash(&extend_input(&root, 0, [&Value::Int(index as i64)])),
        };
    }
    hasher.hash_witness_lists(None, witness_lists, &root);
    Ok(())
}

/// The node keeps entries in the order of their real keys, which a message must not show.
pub fn sort_by_content(change: &mut MembershipChange) {
    fn get_content(change: &EntryChange) -> &Bytes {
        match change {
            EntryChange::Put(entry) => entry,
            EntryChange::Patch { key, .. } | EntryChange::Delete(key) => key,
        }
    }
    match change {
        MembershipChange::Replace(entries) | MembershipChange::Reconcile { entries, .. } => {
            entries.sort_unstable();
        }
        MembershipChange::Delta { changes } => {
            changes.sort_unstable_by(|left, right| get_content(left).cmp(get_content(right)));
        }
    }
}

fn is_key_column(plan: &QueryPlan, expr: &Expr) -> bool {
    matches!(expr, Expr::Column(column) if plan.sources[column.source].table.key.contains(&column.column))
}

fn extend_input<'a>(
    prefix: &[u8],
    tag: usize,
    values: impl IntoIterator<Item = &'a Value>,
) -> Vec<u8> {
    let mut input = Vec::with_capacity(prefix.len() + 48);
    input.extend_from_slice(prefix);
    input.extend((tag as u32).to_le_bytes());
    values.into_iter().for_each(|value| encode_equality_key(value, &mut input));
    input
}

struct EntryHasher<'a> {
    plan: &'a QueryPlan,
    hashing: &'a Hashing,
    secret: HashSecret,
}

impl EntryHasher<'_> {
    fn create_hash(&self, input: &[u8]) -> Value {
        let hash = blake3::keyed_hash(&self.secret.0, input);
        Value::Uuid(std::array::from_fn(|index| hash.as_bytes()[index]))
    }

    fn is_subquery(&self, source: usize) -> bool {
        self.plan.sources[source].link.as_ref().is_some_and(|link| link.kind == LinkKind::Subquery)
    }

    /// `lists` belong to a witness of the subquery `owner`, or to the entry. `prefix` identifies it.
    fn hash_witness_lists(&self, owner: Option<usize>, lists: &mut [Value], prefix: &[u8]) {
        let subqueries = self.plan.sources.iter().enumerate().filter(|(index, source)| {
            let parent = source.link.as_ref().map(|link| link.parent);
            self.is_subquery(*index) && parent.filter(|&parent| self.is_subquery(parent)) == owner
        });
        for ((source, _), list) in subqueries.zip(lists) {
            let Value::Array(witnesses) = &*list else { continue };
            let mut witnesses: Vec<Vec<Value>> = (witnesses.iter())
                .map(|witness| self.hash_witness(source, witness, prefix))
                .collect();
            witnesses.sort_by_cached_key(|witness| encode_row(witness));
            witnesses.dedup();
            *list = Value::Array(
                witnesses.into_iter().map(|witness| Value::Array(witness.into())).collect(),
            );
        }
    }

    fn hash_witness(&self, source: usize, witness: &Value, prefix: &[u8]) -> Vec<Value> {
        let Value::Array(values) = witness else { return Vec::new() };
        let mut values = values.to_vec();
        let key_columns = &self.plan.sources[source].table.key;
        let (key, lists) = values.split_at_mut(key_columns.len());
        let (hashed, sent): (Vec<_>, Vec<_>) =
            key_columns.iter().zip(key).partition(|&(&column, _)| {
                self.hashing.witness_columns.contains(&ColumnRef { source, column })
            });
        let mut input = extend_input(prefix, source, sent.iter().map(|(_, value)| &**value));
        self.hash_witness_lists(Some(source), lists, &input);
        input.extend(encode_row(lists));
        hashed.into_iter().for_each(|(_, value)| *value = self.create_hash(&input));
        values
    }
}
