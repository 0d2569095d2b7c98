//! The entries and keys in chunks and deltas, read with Wicklow's plans.
#![no_main]

use std::sync::LazyLock;

use muster_catalog::fixtures::compile_wicklow;
use muster_overlay::Row;
use muster_plan::{Catalog, QueryPlan};
use muster_protocol::{EntryChange, SetKeyEncoder, apply_patch, decode_items};

static CATALOG: LazyLock<Catalog> = LazyLock::new(compile_wicklow);

fn read_entry(plan: &QueryPlan, entry: &[u8]) {
    let set_key = SetKeyEncoder::new(plan).encode_entry(plan, entry);
    if Row::from_entry(plan, entry).is_ok() {
        assert!(plan.get_entry_key(entry).is_ok(), "a row has no key; its set key is {set_key:?}");
    }
}

libfuzzer_sys::fuzz_target!(|input: &[u8]| {
    let Some((&plan_index, data)) = input.split_first() else { return };
    let plan = &CATALOG.queries[usize::from(plan_index) % CATALOG.queries.len()];
    read_entry(plan, data);
    let mut entry = Vec::new();
    for change in decode_items(data).unwrap_or_default() {
        match change {
            EntryChange::Put(new_entry) => entry = new_entry.into(),
            EntryChange::Patch { patch, .. } => {
                entry = apply_patch(&entry, &patch).unwrap_or_default();
            }
            EntryChange::Delete(key) => drop(SetKeyEncoder::new(plan).encode_entry_key(&key)),
        }
        read_entry(plan, &entry);
    }
});
