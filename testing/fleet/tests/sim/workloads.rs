//! The workloads that the repository ships.

use crate::harness::{Outcome, create_command, run_workload};

const SMALL_PEER: &str = "--set=dataset.devices=40 --set=dataset.rows=100000";

#[test]
fn smoke_passes_with_every_result_checked() {
    let outcome = run_workload("smoke", "");
    outcome.assert_passed();
    assert_eq!(outcome.get_count("/devices"), 200);
    assert_eq!(outcome.get_count("/queries_per_device"), 30);
    assert_eq!(outcome.get_count("/results_checked"), outcome.get_count("/results_shown"));
    assert!(outcome.get_count("/reconnected_devices") >= 100);
    assert!(outcome.get_count("/mutations/rejected") > 0);
}

#[test]
fn boards_pass_with_closed_queries_wrong_clocks_a_lock_and_stalled_uplinks() {
    let outcome = run_workload("boards", "");
    outcome.assert_passed();
    assert_eq!(outcome.get_count("/results_checked"), outcome.get_count("/results_shown"));
    assert_eq!(outcome.report["faults"].as_array().unwrap().len(), 2);
}

#[test]
fn deliveries_pass_with_composed_queries_and_bulk_writes() {
    let outcome = run_workload("deliveries", "");
    outcome.assert_passed();
    assert_eq!(outcome.get_count("/results_checked"), outcome.get_count("/results_shown"));
    assert!(outcome.get_count("/mutations/rejected") > 0);
}

#[test]
fn report_has_recoveries_stages_and_change_sizes_and_is_plotted() {
    let outcome = run_workload("faults/stream_leader_kill", "--set=check.measures_changes=true");
    outcome.assert_passed();
    assert!(outcome.get_count("/lists_recovery_ms/count") > 0);
    assert!(outcome.report["all_recovery_ms"]["max"].is_f64());
    assert!(outcome.report["bytes_per_change_byte"].is_f64());
    assert_eq!(outcome.report["lists_stages_ms"][1]["link_limit"], 80.0);

    let directory = tempfile::tempdir().unwrap();
    let [report, image] = ["report.json", "plot.svg"].map(|name| directory.path().join(name));
    std::fs::write(&report, outcome.report.to_string()).unwrap();
    let plot = |key| {
        let mut command = create_command(&format!("plot --key {key} --output"));
        command.args([&image, &report]).output().unwrap()
    };
    assert!(plot("lists_recovery_ms").status.success());
    assert!(std::fs::read_to_string(&image).unwrap().contains("lists_recovery_ms"));
    assert!(String::from_utf8_lossy(&plot("latency").stderr).contains("cannot read latency"));
}

fn run_peer(name: &str, options: &str) -> Outcome {
    let outcome = run_workload(name, &format!("{SMALL_PEER} {options}"));
    outcome.assert_passed();
    assert_eq!(outcome.get_count("/reconnected_devices"), 40);
    outcome
}

#[test]
fn peer_cold_passes_with_light_devices_that_share_processes() {
    let outcome = run_peer("peer_cold", "--devices-per-process=15 --set=dataset.full_devices=10");
    assert_eq!(outcome.get_count("/light_devices"), 30);
    assert_eq!(outcome.get_count("/device_processes"), 3);
}

#[test]
fn peer_reconnect_passes() {
    let outcome = run_peer("peer_reconnect", "--set=outage.dispatcher_writes=200");
    assert_eq!(outcome.get_count("/dispatcher/transactions"), 200);
}

#[test]
fn peer_push_passes() {
    assert_eq!(run_peer("peer_push", "").get_count("/mutations/applied"), 40 * 500);
}

#[test]
fn set_changes_reach_full_and_light_devices() {
    let options = "--set=dataset.rows=80000 --set=dataset.seeded_devices=40 --set=dataset.devices=14 \
                   --set=dataset.full_devices=10 \
                   --set=server.limits.set_row_count=2000 --set=outage.tail_s=2";
    for name in ["price_import", "history_advance"] {
        let outcome = run_workload(name, options);
        outcome.assert_passed();
        assert_eq!(outcome.get_count("/set_change/settle_ms/count"), 14);
        assert_eq!(outcome.get_count("/set_change/full_settle_ms/count"), 10);
        assert!(outcome.get_count("/set_change/full_bytes") > 0);
    }
}

fn run_fault(name: &str, fault_count: usize) {
    let outcome = run_workload(&format!("faults/{name}"), "");
    outcome.assert_passed();
    assert_eq!(outcome.report["faults"].as_array().unwrap().len(), fault_count);
}

#[test]
fn storm_survives_the_loss_of_a_primary_and_of_a_node_on_two_shards() {
    run_fault("shards", 2);
}

/// Without the workload's failovers, which take most of its time.
#[test]
fn key_moves_during_a_storm_although_its_mover_is_killed() {
    let options = "--set=dataset.rows=40000 --set=dataset.devices=12 --set=outage.dispatcher_writes=200 \
                   --set=outage.reconnect_window_s=5 --set=outage.tail_s=2 \
                   --set=key_move.pause_until_s={comparing=3} \
                   --set=faults=[{action='kill',target='mover',at_s=2}]";
    let outcome = run_workload("faults/key_move", options);
    outcome.assert_passed();
    assert_eq!(outcome.get_count("/results_checked"), outcome.get_count("/results_shown"));
    assert!(outcome.text.contains("finished the move"), "{}", outcome.text);
}

#[test]
fn storm_survives_devices_restored_from_old_disks() {
    run_fault("devices_restore_old_disk", 1);
}

/// Each commit waits for the standby's round trip, and some for longer than the dispatcher's timeout.
#[test]
fn freshness_counts_a_distant_standby_and_its_stall() {
    let options = "--set=server.standby_round_trip_ms=100 --set=outage.dispatcher_writes=50 \
                   --set=outage.tail_s=10 --set=faults.0.round_trip_ms=8000 --set=faults.0.kbit_per_s=0";
    let outcome = run_workload("faults/database_standby_slow_link", options);
    outcome.assert_passed();
    let freshness_ms = &outcome.report["freshness_ms"];
    assert!(freshness_ms["curve"][0].as_f64() >= Some(100.0), "{freshness_ms}");
    assert!(freshness_ms["max"].as_f64() >= Some(5_000.0), "{freshness_ms}");
}

#[test]
fn storm_survives_lost_replies() {
    run_fault("lost_replies", 0);
}

#[test]
fn storm_survives_checkpoints_that_precede_the_verdicts_of_long_backlogs() {
    run_workload("faults/late_verdicts", "--set=dataset.devices=20").assert_passed();
}
