use std::io::{self, Write};
use std::time::Duration;

use muster_server::{NodeReply, VerificationReport};

use crate::database::DatabaseArguments;
use crate::output::OutputArguments;

/// Compare every node's views with fresh runs of their SQL, and rebuild those that differ.
///
/// Each node runs one statement at a time. The exit status is 1 if a view differed or a node failed.
#[derive(clap::Args)]
pub struct Arguments {
    /// Only the views of this query. May be repeated.
    #[arg(long = "query", value_name = "NAME")]
    queries: Vec<String>,
    /// Seconds to wait for the nodes.
    #[arg(long, default_value_t = 3600)]
    timeout_s: u32,
    #[command(flatten)]
    database: DatabaseArguments,
    #[command(flatten)]
    output: OutputArguments,
}

pub async fn run(arguments: Arguments) -> anyhow::Result<()> {
    let client = arguments.database.connect_deployed().await?;
    let catalogs = muster_postgres::load_catalogs(&client).await?;
    let mut names = Vec::new();
    for name in &arguments.queries {
        let is_deployed = catalogs.iter().any(|catalog| catalog.has_query(name));
        anyhow::ensure!(is_deployed, "no catalog has a query named {name:?}");
        // A node has no view of a derived query, but of its parent.
        let parts = catalogs.iter().flat_map(|catalog| {
            catalog.iter_parts(name).map(|plan| {
                catalog.queries.iter().find(|query| Some(query.id) == plan.parent).unwrap_or(plan)
            })
        });
        names.extend(parts.map(|plan| plan.name.to_string()).chain([name.clone()]));
    }
    let timeout = Duration::from_secs(arguments.timeout_s.into());
    let replies = muster_server::verify_cluster(&client, names, timeout).await?;
    anyhow::ensure!(!replies.is_empty(), "no node is running");
    arguments.output.print_report(&replies, |output, all| write_replies(output, all))?;
    let is_equal = |reply: &NodeReply<VerificationReport>| {
        reply
            .result
            .as_ref()
            .is_ok_and(|report| report.different_count == 0 && report.errors.is_empty())
    };
    anyhow::ensure!(replies.iter().all(is_equal), "a view differed or a node failed");
    Ok(())
}

fn write_replies(
    output: &mut dyn Write,
    replies: &[NodeReply<VerificationReport>],
) -> io::Result<()> {
    for NodeReply { url, result } in replies {
        let report = match result {
            Ok(report) => report,
            Err(error) => {
                writeln!(output, "{url}: {}", error.escape_debug())?;
                continue;
            }
        };
        let VerificationReport { equal_count, skipped_count, different_count, .. } = report;
        writeln!(
            output,
            "{url}: {equal_count} equal, {different_count} different, {skipped_count} skipped"
        )?;
        for (query, error) in &report.errors {
            writeln!(output, "  cannot check {query}: {}", error.escape_debug())?;
        }
        for difference in &report.differences {
            let parameters = serde_json::json!(difference.parameters);
            writeln!(output, "  rebuilt {} {parameters}", difference.query)?;
        }
    }
    Ok(())
}
