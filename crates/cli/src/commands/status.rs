use std::io::{self, Write};

use muster_server::{ClusterStatus, RegisteredNode};

use crate::database::DatabaseArguments;
use crate::output::OutputArguments;

/// Show a shard's nodes, their stream lag and views, and the WAL that their slots retain.
#[derive(clap::Args)]
pub struct Arguments {
    #[command(flatten)]
    database: DatabaseArguments,
    #[command(flatten)]
    output: OutputArguments,
}

pub async fn run(arguments: Arguments) -> anyhow::Result<()> {
    let client = arguments.database.connect_deployed().await?;
    let status = muster_server::get_cluster_status(&client).await?;
    Ok(arguments.output.print_report(&status, write_status)?)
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
