//! Plans of several machines, each of which is a process with its own port and directory.

use std::os::unix::fs::PermissionsExt;
use std::path::PathBuf;

use muster_cluster::PortReservation;
use tempfile::TempDir;

use crate::harness::{GENEROUS_TIMEOUT, Outcome, create_command, reserve_cores};

const WORKLOAD: &str = "testing/fleet/tests/apps/tickets/workload.toml \
    --apps-directory=testing/fleet/tests/apps --set=server.nodes=2 --set=backlog.mean=10";
const SEPARATE_SERVERS: &str = "machines = [{ database_servers = 1 }, \
    { count = 2, database_servers = 1, nodes = 1, has_devices = true }]";
const SHARED_SERVERS: &str =
    "machines = [{ database_servers = 2, nodes = 2 }, { count = 2, has_devices = true }]";
const MACHINE_COUNT: usize = 3;

struct Machines<const COUNT: usize>([TempDir; COUNT]);

impl<const COUNT: usize> Machines<COUNT> {
    fn create(plan: &str) -> Self {
        Self(std::array::from_fn(|_| {
            let directory = tempfile::tempdir().unwrap();
            // PostgreSQL runs as another user if this one is root.
            std::fs::set_permissions(&directory, PermissionsExt::from_mode(0o711)).unwrap();
            std::fs::write(directory.path().join("plan.toml"), plan).unwrap();
            directory
        }))
    }

    fn run_plan(&self, options: [&str; COUNT]) -> [Outcome; COUNT] {
        let ports = options.map(|_| PortReservation::reserve().unwrap());
        let hosts = ports.each_ref().map(|port| format!("localhost:{}", port.get_port())).join(",");
        let threads: [_; COUNT] = std::array::from_fn(|index| {
            let (directory, options) = (self.0[index].path().display(), options[index]);
            let mut command = create_command(&format!(
                "machine {WORKLOAD} {GENEROUS_TIMEOUT} --hosts={hosts} --index={index} \
                 --plan={directory}/plan.toml --data-directory={directory} {options}"
            ));
            command.env("MUSTER_SIM_SECRET", "test");
            std::thread::spawn(|| Outcome::collect(command))
        });
        threads.map(|thread| thread.join().unwrap())
    }

    fn list_seed_archives(&self) -> Vec<PathBuf> {
        let list = |directory: &TempDir| directory.path().join("muster-seed-archive").read_dir();
        self.0
            .iter()
            .flat_map(|item| list(item).unwrap())
            .map(|file| file.unwrap().path())
            .collect()
    }
}

#[test]
fn separate_servers_survive_faults_and_keep_their_seed_for_the_next_run() {
    let (_cores, machines) = (reserve_cores(), Machines::create(SEPARATE_SERVERS));
    let options = "--set=server.views=cold --set=outage.reconnect_window_s=4 \
        --set=faults=[{action='kill',target='node',at_s=1,duration_s=1},\
        {action='kill',target='database_primary',at_s=2,duration_s=1}] --set=server.has_relay=false";
    let [first, others @ ..] = machines.run_plan([options; MACHINE_COUNT]);
    others.iter().for_each(|other| assert!(other.has_passed, "{}{}", first.text, other.text));
    first.assert_passed();
    assert_eq!(first.report["faults"].as_array().unwrap().len(), 2);
    assert_eq!(first.get_count("/reconnected_devices"), 4);
    assert_eq!(first.get_count("/results_checked"), first.get_count("/results_shown"));

    let archives = machines.list_seed_archives();
    assert_eq!(archives.len(), MACHINE_COUNT);
    let options = "--set=server.standbys=2 --set=dataset.seed=1 --set=seed=2";
    machines.run_plan([options; MACHINE_COUNT])[0].assert_passed();
    assert_eq!(machines.list_seed_archives(), archives);
}

#[test]
fn device_hosts_check_a_shard_whose_servers_share_a_machine() {
    let _cores = reserve_cores();
    let [first, ..] = Machines::create(SHARED_SERVERS).run_plan([""; MACHINE_COUNT]);
    first.assert_passed();
    assert_eq!(first.get_count("/mutations/pushed"), 40);
    assert_eq!(first.get_count("/results_checked"), first.get_count("/results_shown"));
}

#[test]
fn device_hosts_can_outnumber_the_checkers() {
    let _cores = reserve_cores();
    let plan =
        "machines = [{ database_servers = 2, nodes = 2 }, { count = 12, has_devices = true }]";
    let [first, others @ ..] = Machines::create(plan).run_plan(["--set=dataset.devices=12"; 13]);
    others.iter().for_each(|other| assert!(other.has_passed, "{}{}", first.text, other.text));
    first.assert_passed();
    assert_eq!(first.get_count("/mutations/pushed"), 120);
    assert_eq!(first.get_count("/results_checked"), first.get_count("/results_shown"));
}

#[test]
fn different_workloads_fail_on_every_machine() {
    for outcome in Machines::create(SHARED_SERVERS).run_plan(["", "", "--set=seed=2"]) {
        let expected = "machines 0 and 2 have different workloads";
        assert!(!outcome.has_passed && outcome.text.contains(expected), "{}", outcome.text);
    }
}

#[test]
fn failure_of_one_machine_ends_the_others() {
    let options = "--set=server.limits.unknown_limit=1";
    let [first, others @ ..] = Machines::create(SHARED_SERVERS).run_plan([options; MACHINE_COUNT]);
    assert!(!first.has_passed && first.text.contains("unknown_limit"), "{}", first.text);
    for outcome in others {
        assert!(!outcome.has_passed && outcome.text.contains("machine 0"), "{}", outcome.text);
    }
}
