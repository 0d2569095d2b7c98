use std::io::{self, Write};

use anyhow::Context;
use muster_plan::{JsonObject, QueryPlan, Value};
use muster_postgres::{Client, RowExplanation, explain_row, load_catalogs};
use muster_server::{SessionReport, SubjectReport, format_definition_id};
use uuid::Uuid;

use super::token::parse_assignment;
use crate::database::DatabaseArguments;
use crate::output::OutputArguments;

/// Show what a subject's devices are waiting for and what was rejected, or why a row is not listed.
#[derive(clap::Args)]
pub struct Arguments {
    /// The `sub` claim.
    #[arg(long)]
    subject: String,
    /// Only this device.
    #[arg(long)]
    device: Option<Uuid>,
    /// Explain where the row given by --key stands in this query.
    #[arg(long, value_name = "NAME", requires = "key")]
    query: Option<String>,
    /// The row's primary key, with one --key for each column.
    #[arg(long, value_name = "VALUE", requires = "query", allow_hyphen_values = true)]
    key: Vec<String>,
    /// The query's parameters, for a device that is not connected: `--parameter auth_depot_id=3`.
    #[arg(long = "parameter", value_name = "NAME=VALUE", requires = "query", value_parser = parse_assignment)]
    parameters: Vec<(String, serde_json::Value)>,
    #[command(flatten)]
    database: DatabaseArguments,
    #[command(flatten)]
    output: OutputArguments,
}

#[derive(serde::Serialize)]
struct Explanation {
    parameters: JsonObject,
    is_listed: bool,
    reason: String,
}

pub async fn run(arguments: Arguments) -> anyhow::Result<()> {
    let client = arguments.database.connect_deployed().await?;
    let report =
        muster_server::inspect_subject(&client, &arguments.subject, arguments.device).await?;
    let Some(query) = &arguments.query else {
        return Ok(arguments.output.print_report(&report, write_report)?);
    };
    let catalogs = load_catalogs(&client).await?;
    if let Some(composed) = catalogs.last().and_then(|catalog| catalog.find_composed_query(query)) {
        let name = composed.find_parent_name().unwrap_or(query);
        anyhow::bail!("devices compose {query}; inspect one of its parts, such as {name}#0");
    }
    let mut plans =
        catalogs.iter().rev().filter_map(|catalog| catalog.find_query(query)).peekable();
    let newest =
        *plans.peek().with_context(|| format!("no catalog has a query named {query:?}"))?;
    anyhow::ensure!(newest.parent.is_none(), "devices evaluate {query}; inspect its parent query");
    let sessions = report.sessions.iter().flat_map(|reply| reply.result.iter().flatten());
    let subscriptions = sessions.flat_map(|session| &session.subscriptions);
    let mut explanations = Vec::new();
    for subscription in subscriptions.filter(|_| arguments.parameters.is_empty()) {
        let has_id =
            |plan: &&QueryPlan| format_definition_id(plan.id) == subscription.definition_id;
        if let Some(plan) = plans.clone().map(|plan| &**plan).find(has_id) {
            let parameters = subscription.parameters.clone();
            explanations.push(explain(&client, plan, parameters, &arguments.key).await?);
        }
    }
    if explanations.is_empty() {
        let parameters = arguments.parameters.into_iter().collect();
        explanations.push(explain(&client, newest, parameters, &arguments.key).await?);
    }
    Ok(arguments.output.print_report(&explanations, |output, explanations| {
        explanations.iter().try_for_each(|Explanation { parameters, reason, .. }| {
            writeln!(output, "{query} {}\n  {reason}", serde_json::json!(parameters))
        })
    })?)
}

async fn explain(
    client: &Client,
    plan: &QueryPlan,
    parameters: JsonObject,
    key_texts: &[String],
) -> anyhow::Result<Explanation> {
    let mut values = Vec::new();
    for parameter in &plan.parameters {
        let name = parameter.get_sql_name();
        let json = parameters.get(&name).with_context(|| {
            format!(
                "no connected device subscribes to {}; pass --parameter {name}=VALUE",
                plan.name
            )
        })?;
        values.push(Value::from_json(&parameter.value_type, json).context(name)?);
    }
    anyhow::ensure!(
        plan.reexecution.is_none(),
        "{} is re-executed, so only its SQL explains a row; run that",
        plan.name
    );
    let table = &plan.sources[0].table;
    let columns: Vec<_> = table.key.iter().map(|&index| &table.columns[index]).collect();
    let names: Vec<&str> = columns.iter().map(|column| &*column.name).collect();
    anyhow::ensure!(key_texts.len() == names.len(), "pass one --key for each of {names:?}");
    let key = columns.iter().zip(key_texts).map(|(column, text)| {
        Value::parse(&column.value_type, text).with_context(|| format!("--key for {}", column.name))
    });
    let key = key.collect::<anyhow::Result<Vec<_>>>()?;
    let (is_listed, reason) = match explain_row(client, plan, &values, &key).await? {
        RowExplanation::Missing => (false, format!("{} has no row with that key", table.name)),
        RowExplanation::Excluded(conditions) => {
            let conditions = conditions.join(" and ").replace(char::is_control, " ");
            (false, format!("the row does not satisfy {conditions}"))
        }
        RowExplanation::Matching { rank } => match plan.limit {
            Some(limit) if rank > limit.into() => {
                (false, format!("the row matches, but is number {rank} and the limit is {limit}"))
            }
            _ => (true, format!("the row is number {rank}, unless a pending write removes it")),
        },
    };
    Ok(Explanation { parameters, is_listed, reason })
}

fn write_report(output: &mut dyn Write, report: &SubjectReport) -> io::Result<()> {
    for device_id in &report.revoked_device_ids {
        writeln!(output, "Revoked: {}", device_id.map_or("every device".into(), String::from))?;
    }
    let mut session_count = 0;
    for reply in &report.sessions {
        if let Err(error) = &reply.result {
            writeln!(output, "Node {}: {error}", reply.url)?;
        }
        for session in reply.result.iter().flatten() {
            session_count += 1;
            write_session(output, &reply.url, session)?;
        }
    }
    if session_count == 0 && report.sessions.iter().all(|reply| reply.result.is_ok()) {
        writeln!(output, "No device is connected.\n")?;
    }
    writeln!(output, "DEVICE\tWRITE STREAM\tDECIDED UP TO\tLAST PUSH")?;
    for stream in &report.streams {
        let (device, id) = (stream.device_id, stream.stream_id);
        writeln!(output, "{device}\t{id}\t{}\t{}", stream.sequence, stream.updated_at)?;
    }
    writeln!(output, "\nREJECTED AT\tMUTATION\tCODE\tREASON\tARGUMENTS")?;
    for rejection in &report.rejections {
        writeln!(
            output,
            "{}\t{}\t{}\t{:?}\t{}",
            rejection.rejected_at,
            rejection.mutation.as_deref().unwrap_or("-"),
            rejection.code,
            rejection.detail.as_ref().unwrap_or(&rejection.reason),
            serde_json::json!(rejection.arguments),
        )?;
    }
    Ok(())
}

fn write_session(output: &mut dyn Write, url: &str, session: &SessionReport) -> io::Result<()> {
    let SessionReport { device_id, connected_for_s, queued_mutation_count, .. } = session;
    writeln!(output, "Device {device_id}, connected to {url} for {connected_for_s} s")?;
    writeln!(output, "  {queued_mutation_count} writes are queued on the node")?;
    if session.unacknowledged_set_bytes > 0 {
        writeln!(output, "  A large set is being downloaded")?;
    }
    if let Some(error) = &session.push_error {
        writeln!(output, "  The last push was not committed: {error:?}")?;
    }
    writeln!(output, "  QUERY\tWAITING FOR\tPARAMETERS")?;
    for subscription in &session.subscriptions {
        let waiting_for = subscription.waiting_for.as_deref().unwrap_or("-");
        let parameters = serde_json::json!(subscription.parameters);
        writeln!(output, "  {}\t{waiting_for}\t{parameters}", subscription.query)?;
    }
    writeln!(output)
}
