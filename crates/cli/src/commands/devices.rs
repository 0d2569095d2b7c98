use std::io::{self, Write};

use muster_server::DeviceReport;

use crate::database::{PARTIAL_REPORT, ShardArguments, split_results};
use crate::output::OutputArguments;

/// List the devices with their last contact, versions, pending writes and lag.
///
/// A device is listed if it meets all the filters.
#[derive(clap::Args)]
pub struct Arguments {
    /// Only the devices of this `sub` claim.
    #[arg(long)]
    subject: Option<String>,
    /// Only the devices of this value of the shard claim.
    #[arg(long, value_name = "KEY")]
    shard_key: Option<String>,
    /// Only the devices that are connected.
    #[arg(long, conflicts_with = "disconnected")]
    connected: bool,
    /// Only the devices that are not.
    #[arg(long)]
    disconnected: bool,
    /// Only the devices with pending writes.
    #[arg(long)]
    pending: bool,
    /// Only the devices whose first pending write waits.
    #[arg(long)]
    blocked: bool,
    /// Only the devices whose data may be at least this many seconds old.
    #[arg(long, value_name = "SECONDS", default_value_t = 0)]
    lag_s: u64,
    /// Only the devices with this catalog, as `muster definitions` shows it.
    #[arg(long, value_name = "ID")]
    catalog: Option<String>,
    /// Only the devices whose SDK has this protocol version: 3 for 0.3.0, and 4 for 0.4.0.
    #[arg(long, value_name = "VERSION")]
    protocol: Option<u16>,
    #[command(flatten)]
    shards: ShardArguments,
    #[command(flatten)]
    output: OutputArguments,
}

#[derive(serde::Serialize)]
struct ListedDevice {
    shard_index: usize,
    #[serde(flatten)]
    device: DeviceReport,
}

impl Arguments {
    fn is_listed(&self, device: &DeviceReport) -> bool {
        (if device.is_connected { !self.disconnected } else { !self.connected })
            && (!self.pending || device.pending_write_count > 0)
            && (!self.blocked || device.blocked_code.is_some())
            && device.lag_ms / 1000 >= self.lag_s
            && (self.catalog.is_none() || self.catalog == device.catalog_id)
            && self.protocol.is_none_or(|version| version == device.protocol_version)
    }
}

pub async fn run(arguments: Arguments) -> anyhow::Result<()> {
    let (subject, shard_key) = (arguments.subject.as_deref(), arguments.shard_key.as_deref());
    let results = arguments.shards.run_on_shards(async |shard| {
        Ok(muster_server::list_devices(&shard.connect_deployed().await?, subject, shard_key)
            .await?)
    });
    let (reports, result) = split_results(results.await, PARTIAL_REPORT);
    if reports.is_empty() {
        return result;
    }
    let mut devices = Vec::new();
    for (shard_index, report) in reports {
        for (url, error) in report.node_errors {
            eprintln!(
                "warning: the devices of {url} are missing or listed as disconnected: {error}"
            );
        }
        let listed = report.devices.into_iter().filter(|device| arguments.is_listed(device));
        devices.extend(listed.map(|device| ListedDevice { shard_index, device }));
    }
    arguments.output.print_report(&devices, |output, devices| write_devices(output, devices))?;
    result
}

fn write_devices(output: &mut dyn Write, devices: &[ListedDevice]) -> io::Result<()> {
    writeln!(
        output,
        "SUBJECT\tDEVICE\tSHARD\tSTATE\tLAST CONTACT\tLAG\tPROTOCOL\tCATALOG\tPENDING\tBLOCKED BY"
    )?;
    devices.iter().try_for_each(|ListedDevice { shard_index, device }| {
        let state = match (device.is_revoked, device.is_connected) {
            (true, _) => "revoked",
            (_, true) => "connected",
            (_, false) => "disconnected",
        };
        writeln!(
            output,
            "{:?}\t{}\t{shard_index}\t{state}\t{}\t{:.1} s\t{}\t{}\t{}\t{}",
            device.subject,
            device.device_id,
            device.last_contact_at,
            device.lag_ms as f64 / 1000.0,
            device.protocol_version,
            device.catalog_id.as_deref().unwrap_or("-"),
            device.pending_write_count,
            device.blocked_code.as_deref().unwrap_or("-"),
        )
    })
}
