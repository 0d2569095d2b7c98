//! The roles as separate commands that share only addresses, times and credentials.

use std::io::{BufRead, BufReader};
use std::process::{Child, Stdio};
use std::time::Duration;

use muster_checker::log::get_time_us;
use muster_cluster::{PortReservation, wait_until};

use crate::harness::{Outcome, create_command, lock_machine};

/// Roles without a parent run until the deadline, so it cannot be as generous as elsewhere.
const WORKLOAD: &str = "workloads/peer_push.toml --set=dataset.devices=6 --set=dataset.rows=100000 \
    --set=backlog.mean=5 --set=check.convergence_timeout_s=20";

struct Role(Child);

impl Role {
    fn start(arguments: &str) -> Self {
        Self(create_command(arguments).stdout(Stdio::piped()).spawn().unwrap())
    }
}

impl Drop for Role {
    fn drop(&mut self) {
        let _ = self.0.kill().and_then(|()| self.0.wait());
    }
}

#[test]
fn logs_of_two_device_hosts_merge_into_one_report() {
    let _machine = lock_machine();
    let directory = tempfile::tempdir().unwrap();
    let root = directory.path().display();
    assert!(create_command(&format!("credentials {root}")).status().unwrap().success());
    let mut database =
        Role::start(&format!("database {WORKLOAD} --output-directory={root}/logs/database"));
    let url = BufReader::new(database.0.stdout.take().unwrap()).lines().next().unwrap().unwrap();
    let common = format!("{WORKLOAD} --database-url={url} --output-directory={root}/logs");

    let port = PortReservation::reserve().unwrap();
    let address = format!("127.0.0.1:{}", port.get_port());
    let _node = Role::start(&format!(
        "node {common}/node --listen={address} --credentials-directory={root} --data-directory={root}/node"
    ));
    let is_listening = || Ok(std::net::TcpStream::connect(&address).is_ok());
    wait_until("the node listens", Duration::from_secs(120), is_listening).unwrap();

    let now_s = get_time_us() / 1_000_000;
    let times =
        format!("--outage-at={} --dispatch-at={} --start-at={}", now_s + 8, now_s + 10, now_s + 12);
    let start_host = |index| {
        Role::start(&format!(
            "devices {common}/host-{index} {times} --node-urls=wss://{address} \
             --credentials-directory={root} --host-index={index} --host-count=2"
        ))
    };
    let dispatcher = Role::start(&format!("dispatcher {common}/dispatcher {times}"));
    for mut role in [start_host(0), start_host(1), dispatcher] {
        assert!(role.0.wait().unwrap().success());
    }

    let outcome = Outcome::collect(create_command(&format!("check {common}")));
    outcome.assert_passed();
    assert_eq!(outcome.get_count("/reconnected_devices"), 6);
}
