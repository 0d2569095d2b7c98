use std::io::{self, Write};

use muster_server::{ClusterStatus, RegisteredNode};

use crate::database::{PARTIAL_REPORT, ShardArguments, split_results};
use crate::output::OutputArguments;

/// Show the nodes, their stream lag and views, and the WAL that their slots retain.
///
/// With several shards, the JSON is an array with an element for each, which is null if the shard failed.
#[derive(clap::Args)]
pub struct Arguments {
    #[command(flatten)]
    shards: ShardArguments,
    #[command(flatten)]
    output: OutputArguments,
}

pub async fn run(arguments: Arguments) -> anyhow::Result<()> {
    let results = arguments.shards.run_on_shards(async |shard| {
        Ok(muster_server::get_cluster_status(&shard.connect_deployed().await?).await?)
    });
    let results = results.await;
    let statuses = Vec::from_iter(results.iter().map(|result| result.as_ref().ok().cloned()));
    match &statuses[..] {
        [None] => {}
        [Some(status)] => arguments.output.print_report(status, write_status)?,
        _ => arguments.output.print_report(&statuses, |output, statuses| {
            for (shard_index, status) in statuses.iter().enumerate() {
                let Some(status) = status else { continue };
                writeln!(output, "SHARD {shard_index}\n")?;
                write_status(output, status)?;
                writeln!(output)?;
            }
            Ok(())
        })?,
    }
    split_results(results, PARTIAL_REPORT).1
}

fn write_status(output: &mut dyn Write, cluster: &ClusterStatus) -> io::Result<()> {
    writeln!(output, "NODE\tVERSION\tDEVICES\tVIEWS\tMEMORY\tFETCHES\tQUEUED WRITES\tLAG\tSTATE")?;
    for RegisteredNode { url, is_live, status } in &cluster.nodes {
        let state = if *is_live { status.problem.as_deref().unwrap_or("ready") } else { "down" };
        writeln!(
            output,
            "{url}\t{}\t{}\t{}\t{} MB\t{}\t{}\t{} ms\t{state}",
            status.version,
            status.session_count,
            status.view_count,
            status.view_memory_bytes >> 20,
            status.pending_fetch_count,
            status.queued_mutation_count,
            status.stream_lag_ms,
        )?;
    }
    writeln!(output, "\nSLOT\tRETAINED WAL\tSTATE")?;
    for slot in &cluster.slots {
        let state = if slot.is_active { "active" } else { "unused" };
        writeln!(output, "{}\t{} MB\t{state}", slot.name, slot.retained_wal_bytes >> 20)?;
    }
    for (table, problem) in &cluster.table_problems {
        writeln!(output, "\nQueries of table {table} fail: {problem}")?;
    }
    Ok(())
}
