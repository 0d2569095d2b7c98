use muster_cluster::Failover;

use crate::support::*;

#[test]
fn a_killed_primary_is_replaced_and_rejoins() {
    let mut cluster = start_cluster(Failover::Automatic, &[]);
    insert_item(&cluster);
    let old_primary = cluster.wait_for_primary(TIMEOUT).unwrap();
    cluster.kill(old_primary).unwrap();
    insert_item(&cluster);
    cluster.restart(old_primary).unwrap();
    wait_for_items_everywhere(&cluster, 2);
    assert_ne!(cluster.wait_for_primary(TIMEOUT).unwrap(), old_primary);
}
