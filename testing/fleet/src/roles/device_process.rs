//! A process of a device host, which runs one or more devices.

use std::path::Path;
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use muster_plan::Catalog;
use muster_server::DevelopmentCredentials;
use rusqlite::ffi;
use rustls::pki_types::CertificateDer;
use rustls::pki_types::pem::PemObject;
use tokio::task::JoinSet;

use crate::device::{DeviceContext, ProcessConfig, run_device};
use crate::metrics::{MetricsWriter, Role};
use crate::schedule::ScheduleReceiver;
use crate::script::Simulation;

const DEVICES_PER_THREAD: usize = 64;
/// A full device does its work, fsync included, on the blocking pool.
const BLOCKING_THREADS_PER_THREAD: usize = 32;
const USAGE_INTERVAL: Duration = Duration::from_millis(250);

pub fn run_device_process(config_path: &Path) -> Result<()> {
    let config: ProcessConfig = serde_json::from_slice(&std::fs::read(config_path)?)?;
    let device_count = config.devices.len();
    let is_full = config.devices.iter().any(|(plan, _)| plan.is_full);
    let role = if is_full { Role::FullDevices } else { Role::LightDevices };
    if !is_full {
        configure_light_sqlite()?;
    }
    let credentials = DevelopmentCredentials::load(&config.credentials_directory)?;
    let context = Arc::new(DeviceContext {
        simulation: Simulation::load(&config.app_directory)?,
        catalog: Catalog::from_json(&std::fs::read(&config.catalog_path)?)?,
        certificate: CertificateDer::from_pem_file(credentials.get_certificate_path())?,
        credentials,
        metrics: MetricsWriter::create(&config.output_directory, "devices")?,
        schedule: ScheduleReceiver::read_standard_input(),
        finish_barrier: tokio::sync::Barrier::new(device_count),
        config,
    });
    let core_count = std::thread::available_parallelism()?.get();
    let thread_count = device_count.div_ceil(DEVICES_PER_THREAD).min(core_count);
    let runtime = tokio::runtime::Builder::new_multi_thread()
        .worker_threads(thread_count)
        .max_blocking_threads(if is_full { BLOCKING_THREADS_PER_THREAD } else { 1 } * thread_count)
        .enable_all()
        .build()?;
    let result = runtime.block_on(async {
        let mut tasks = JoinSet::new();
        for index in 0..device_count {
            let context = context.clone();
            tasks.spawn(async move {
                let device = context.config.devices[index].0.index;
                run_device(&context, index).await.with_context(|| format!("device {device}"))
            });
        }
        let context = context.clone();
        tasks.spawn(async move {
            let lead_us = USAGE_INTERVAL.as_micros() as u64;
            let start_us = context.schedule.wait_for_time(|schedule| schedule.start_us).await;
            crate::schedule::sleep_until(start_us.saturating_sub(lead_us)).await;
            context.metrics.sample_own_usage(role, device_count, USAGE_INTERVAL);
            Ok(())
        });
        while let Some(result) = tasks.join_next().await {
            result??;
        }
        Ok(())
    });
    muster_server::shut_down_runtime(runtime);
    result
}

/// Removes the lock that every allocation of SQLite takes for its statistics, and the memory that each
/// connection allocates in advance. Call it before the process starts a thread.
#[allow(unsafe_code)]
fn configure_light_sqlite() -> Result<()> {
    let (slot_size, slot_count) = (256, 32);
    // SAFETY: no other thread uses SQLite, and each option gets the C types that it documents.
    let codes = unsafe {
        [
            ffi::sqlite3_config(ffi::SQLITE_CONFIG_MEMSTATUS, 0),
            ffi::sqlite3_config(ffi::SQLITE_CONFIG_PAGECACHE, std::ptr::null_mut::<u8>(), 0, 0),
            ffi::sqlite3_config(ffi::SQLITE_CONFIG_LOOKASIDE, slot_size, slot_count),
        ]
    };
    ensure!(codes == [ffi::SQLITE_OK; 3], "sqlite3_config returned {codes:?}");
    Ok(())
}
