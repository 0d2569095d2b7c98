//! What the primary's processes spend their time on.

use std::collections::BTreeMap;
use std::path::Path;
use std::time::Duration;

use anyhow::Result;
use muster_postgres::Client;

const PUSH_CONDITION: &str =
    "(query LIKE 'CALL muster.push%' OR query LIKE '%muster.release_session_state%'
    OR query LIKE '%muster.warm_session%')";

/// The stage and the CPU time so far of each process of the primary, by process id.
pub struct CpuTimes(BTreeMap<i32, (String, Duration)>);

impl CpuTimes {
    pub async fn read(client: &Client) -> Result<Self> {
        let sql = format!(
            "SELECT pid, CASE WHEN {PUSH_CONDITION} THEN 'pushes'
                              WHEN application_name = 'muster_stream' THEN 'decoding'
                              WHEN backend_type = 'walsender' THEN 'standby sender'
                              WHEN backend_type = 'client backend' THEN 'barriers and gate'
                              ELSE 'background' END
             FROM pg_stat_activity WHERE pid <> pg_backend_pid()"
        );
        let read_process = |row: &tokio_postgres::Row| {
            let process_id: i32 = row.get(0);
            let time = read_cpu_time(Path::new(&format!("/proc/{process_id}")))?;
            Some((process_id, (row.get(1), time)))
        };
        Ok(Self(client.query(&sql, &[]).await?.iter().filter_map(read_process).collect()))
    }

    /// The CPU time of each stage since `start`, without the processes that have exited.
    pub fn sum_by_stage(&self, start: &Self) -> BTreeMap<&str, Duration> {
        let mut sums = BTreeMap::<_, Duration>::new();
        for (process_id, (stage, time)) in &self.0 {
            let start_time = start.0.get(process_id).map_or(Duration::ZERO, |&(_, time)| time);
            *sums.entry(stage.as_str()).or_default() += time.saturating_sub(start_time);
        }
        sums
    }
}

fn read_cpu_time(task_directory: &Path) -> Option<Duration> {
    let text = std::fs::read_to_string(task_directory.join("schedstat")).ok()?;
    Some(Duration::from_nanos(text.split(' ').next()?.parse().ok()?))
}

/// The CPU time of this process's running threads.
pub fn read_own_cpu_time() -> Result<Duration> {
    Ok(std::fs::read_dir("/proc/self/task")?
        .filter_map(|task| read_cpu_time(&task.ok()?.path()))
        .sum())
}

/// Counts what the pushes are waiting for, until it is cancelled.
pub async fn sample_waits(client: &Client, counts: &mut BTreeMap<String, usize>) -> Result<()> {
    let sql = format!(
        "SELECT coalesce(wait_event, 'CPU') FROM pg_stat_activity
         WHERE state = 'active' AND {PUSH_CONDITION}"
    );
    let statement = client.prepare(&sql).await?;
    loop {
        for row in client.query(&statement, &[]).await? {
            *counts.entry(row.get(0)).or_default() += 1;
        }
        tokio::time::sleep(Duration::from_millis(20)).await;
    }
}
