//! The memory budget of all sets' logs together.

use muster_protocol::Digest;
use muster_stream::SetRecord;

use crate::fixture::{Table, open_store};

#[test]
fn logs_that_together_exceed_the_budget_by_half_lose_their_sets() {
    let directory = tempfile::tempdir().unwrap();
    let (store, mut table) = (open_store(directory.path(), u64::MAX), Table::new(10));
    let record = SetRecord { digest: Digest::new(true), changes: vec![0; 10 << 20].into() };
    for index in 0..20 {
        table.set.1 = vec![index].into();
        table.build(&store).unwrap();
    }
    for index in 0..20 {
        table.set.1 = vec![index].into();
        store.append_records(&table.set, vec![record.clone()]);
    }
    let statistics = store.get_statistics();
    assert!(statistics.memory_bytes <= 96 << 20 && statistics.set_count == 9, "{statistics:?}");
}
