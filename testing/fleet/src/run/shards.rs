//! The routing of a run with several shards, and the move of a key.

use std::collections::BTreeMap;

use anyhow::{Context, Result, ensure};
use muster_checker::KeyMoveInput;
use tokio::sync::{mpsc, watch};

use super::Machine;
use crate::child::ChildRole;
use crate::fleet::DevicePlan;
use crate::roles::DatabaseUrls;
use crate::schedule::{Schedule, ScheduleReceiver, add_seconds, sleep_until};
use crate::script::Simulation;
use crate::sql::Connection;
use crate::workload::{KeyMove, Target};

/// Records which shard serves each value of the shard claim.
pub async fn assign_shard_keys(
    simulation: &Simulation,
    fleet: &[DevicePlan],
    database_urls: &[String],
) -> Result<()> {
    let Some(claim) = simulation.shard_claim.as_ref().filter(|_| database_urls.len() > 1) else {
        return Ok(());
    };
    let mut shards = BTreeMap::new();
    for device in fleet {
        let key = device.get_shard_key(claim)?;
        let shard = *shards.entry(key.clone()).or_insert(device.shard);
        ensure!(shard == device.shard, "{claim} = {key} is on shards {shard} and {}", device.shard);
    }
    for (key, shard) in shards {
        muster_server::assign_shard_key(database_urls, &key, shard as usize).await?;
    }
    Ok(())
}

impl Machine {
    /// Returns when the workload's key has moved, if it has a move. A killed mover starts again.
    pub async fn move_key(&self, database_urls: &[String], start_us: u64) -> Result<()> {
        if self.workload.key_move.is_none() {
            return Ok(());
        }
        let schedule =
            watch::Sender::new(Schedule { start_us: Some(start_us), ..Schedule::default() });
        let start_mover = || {
            let mut command = ChildRole::create_command(None);
            command.args(self.list_role_arguments("mover"));
            command.envs([DatabaseUrls::to_variable(database_urls)]);
            let schedule = ScheduleReceiver(schedule.subscribe());
            ChildRole::start("the mover".into(), command, schedule, mpsc::channel(1).0)
        };
        let mut kills = Vec::from_iter(&self.workload.faults);
        kills.retain(|fault| fault.target == Target::Mover);
        kills.sort_by(|left, right| left.at_s.total_cmp(&right.at_s));
        let mut mover = start_mover()?;
        for fault in kills {
            mover.run_while(sleep_until(add_seconds(start_us, fault.at_s))).await?;
            mover.kill().await?;
            sleep_until(add_seconds(start_us, fault.at_s + fault.duration_s)).await;
            mover = start_mover()?;
        }
        mover.wait_for_exit().await
    }
}

pub async fn list_epochs(database_url: &str) -> Result<Vec<u64>> {
    const SQL: &str = "SELECT epoch FROM muster.clock_marks UNION SELECT epoch FROM muster.epochs";
    let rows = Connection::open(database_url).await?.client.query(SQL, &[]).await?;
    Ok(rows.iter().map(|row| row.get::<_, i64>(0).cast_unsigned()).collect())
}

/// The checker's input for `key_move`, without its replay database.
pub async fn describe_move(
    key_move: &KeyMove,
    fleet: &[DevicePlan],
    database_urls: &[String],
) -> Result<KeyMoveInput> {
    let devices = || fleet.iter().filter(|device| device.target_shard.is_some());
    Ok(KeyMoveInput {
        key: key_move.key.clone(),
        devices: devices().map(|device| device.index).collect(),
        source: devices().next().context("no device has the moved key")?.shard,
        target: key_move.shard,
        target_epochs: list_epochs(&database_urls[key_move.shard as usize]).await?,
        replay_database_url: String::new(),
    })
}
