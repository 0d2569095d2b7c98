//! The `mover` role: `muster shards move`, with the workload's pauses.

use std::sync::Mutex;
use std::time::Duration;

use anyhow::{Context, Result};
use muster_checker::log::get_time_us;
use muster_server::{MoveOptions, move_shard_key};

use super::{DatabaseUrls, RoleArguments};
use crate::metrics::{Metric, MetricsWriter};
use crate::schedule::{ScheduleReceiver, add_seconds};

/// The default of `muster shards move`.
const RETRY_TIMEOUT: Duration = Duration::from_secs(60);

#[derive(Debug, clap::Args)]
pub struct MoverArguments {
    #[command(flatten)]
    role: RoleArguments,
    #[command(flatten)]
    databases: DatabaseUrls,
}

pub async fn run_mover(MoverArguments { role, databases }: MoverArguments) -> Result<()> {
    let schedule = ScheduleReceiver::read_standard_input();
    let key_move = role.workload.load_workload()?.key_move.context("expected [key_move]")?;
    let metrics = MetricsWriter::create(&role.output_directory, "mover")?;
    let start_us = schedule.wait_for_time(|schedule| schedule.start_us).await;
    let last_step = Mutex::new(String::new());
    let report_progress = |step: &str, details: &str| {
        let mut last_step = last_step.lock().expect("no holder panics");
        if std::mem::replace(&mut *last_step, step.to_owned()) != step {
            let description = format!("{step} {details}");
            let metric = Metric::MoveStep { time_us: get_time_us(), description };
            metrics.append(&metric).expect("the metrics file is writable");
        }
        if let Some(&end_s) = key_move.pause_until_s.get(step) {
            let remaining_us = add_seconds(start_us, end_s).saturating_sub(get_time_us());
            std::thread::sleep(Duration::from_micros(remaining_us));
        }
    };
    let options = MoveOptions {
        urls: &databases.urls,
        key: &key_move.key,
        retry_timeout: RETRY_TIMEOUT,
        report_progress: &report_progress,
    };
    move_shard_key(options, key_move.shard as usize).await?;
    report_progress("finished", "the move");
    Ok(())
}
