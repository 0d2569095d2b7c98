//! An application's `simulation.toml`: who the devices are, and what they and the dispatcher do.

use std::collections::BTreeMap;
use std::path::Path;

use anyhow::{Context, Result, ensure};
use muster_plan::{Catalog, JsonObject, Parameter, Type};
use rand::seq::IndexedRandom;
use serde::{Deserialize, Deserializer};
use serde_json::Value;

use super::{Generator, GeneratorState, POSTGRES_EPOCH_US};
use crate::random::Random;
use crate::workload::Workload;

#[derive(Debug, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Simulation {
    /// SQL that returns one row of variables per device. Columns named `auth_*` are its claims.
    pub devices: String,
    /// What the writers' clocks show when the outage begins. Defaults to the host's time.
    #[serde(default, deserialize_with = "deserialize_time_us")]
    clock: Option<i64>,
    /// Has a different value on each shard. Without it, a device dials only its own shard's nodes.
    pub shard_claim: Option<String>,
    pub affinity_claim: Option<String>,
    pub contention_claim: Option<String>,
    /// Devices with equal values go offline together.
    pub group_claim: Option<String>,
    /// The queries that every device subscribes to. Defaults to those that are not derived.
    pub queries: Option<Vec<String>>,
    #[serde(default)]
    pub large_sets: Vec<String>,
    /// The lists in which the rows of `observe` are looked for. Defaults to all.
    observed_queries: Option<Vec<String>>,
    /// Generate a parameter for which there is no variable.
    #[serde(default)]
    pub defaults: BTreeMap<String, Generator>,
    #[serde(default)]
    pub writes: Vec<Activity>,
    #[serde(default)]
    pub query_changes: Vec<Activity>,
    #[serde(default)]
    pub dispatcher: Vec<Activity>,
    #[serde(default)]
    pub bulk: Vec<Activity>,
    /// Dispatcher steps that make the writes on `$reserved` fail.
    #[serde(default)]
    pub conflicts: BTreeMap<String, Vec<Step>>,
    #[serde(default)]
    set_changes: BTreeMap<String, SetChange>,
}

/// A bulk change of one query's result on every device.
#[derive(Debug, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct SetChange {
    pub query: String,
    /// One transaction per shard.
    #[serde(default)]
    pub dispatcher: Vec<Step>,
    /// Each device subscribes to `query` again with these variables.
    #[serde(default)]
    pub set: BTreeMap<String, Generator>,
}

#[derive(Debug, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Activity {
    pub weight: u32,
    pub steps: Vec<Step>,
    /// A value that the dispatcher's `unreserved` rows avoid once a backlog has this activity.
    pub reserve: Option<Generator>,
    /// Names the entry of `conflicts` that makes the server reject the `can_conflict` steps.
    pub conflict: Option<String>,
    /// The first column of a row that this dispatcher activity changes in its device's lists.
    pub observe: Option<Generator>,
}

/// Picks rows, then sets variables, then calls something. Each part is optional.
#[derive(Debug, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Step {
    pub probability: Option<f64>,
    /// Picks one row, whose columns become `$NAME.column`. Without a row the activity ends.
    pub row: Option<String>,
    /// Repeats the step for every row.
    pub each: Option<String>,
    /// On a device, a query that it shows. On the dispatcher, SQL.
    pub from: Option<String>,
    /// The value that a column must have, or an array of such values.
    #[serde(default, rename = "where")]
    pub conditions: BTreeMap<String, Generator>,
    /// Skips the rows whose value in this column a backlog has reserved.
    pub unreserved: Option<String>,
    #[serde(default)]
    pub set: BTreeMap<String, Generator>,
    /// A mutation, a query to subscribe to anew, or a statement of `dispatcher.sql`.
    pub run: Option<String>,
    /// How many subscriptions to the query `run` the device holds at most: 1 by default, and none
    /// if this is 0. It ends the oldest ones.
    pub hold: Option<usize>,
    /// SQL for the dispatcher.
    pub execute: Option<String>,
    #[serde(default)]
    pub can_conflict: bool,
}

impl Simulation {
    pub fn load(app_directory: &Path) -> Result<Self> {
        let path = app_directory.join("simulation.toml");
        let text = std::fs::read_to_string(&path)
            .with_context(|| format!("cannot read {}", path.display()))?;
        toml::from_str(&text).with_context(|| format!("invalid {}", path.display()))
    }

    /// The difference between the writers' clocks and the host's.
    pub fn get_clock_offset_us(&self, outage_us: u64) -> i64 {
        self.clock.map_or(0, |clock_us| clock_us - outage_us as i64)
    }

    pub fn find_set_change(&self, workload: &Workload) -> Result<Option<&SetChange>> {
        let find = |name| {
            (self.set_changes.get(name))
                .with_context(|| format!("simulation.toml has no [set_changes.{name}]"))
        };
        workload.set_change.as_ref().map(find).transpose()
    }

    pub fn list_queries(&self, catalog: &Catalog) -> Vec<String> {
        self.queries.clone().unwrap_or_else(|| {
            let plans = catalog.queries.iter().filter(|plan| plan.parent.is_none());
            let mut names = Vec::from_iter(plans.map(|plan| plan.get_definition_name().to_owned()));
            names.dedup();
            names
        })
    }

    /// Finds the mistakes that would otherwise show only when a rare step runs.
    pub fn is_observed(&self, query: &str) -> bool {
        self.observed_queries.as_ref().is_none_or(|names| names.iter().any(|name| name == query))
    }

    pub fn validate(&self, catalog: &Catalog) -> Result<()> {
        let queries = self.list_queries(catalog);
        let observed = self.observed_queries.iter().flatten();
        for name in queries.iter().chain(&self.large_sets).chain(observed) {
            ensure!(catalog.has_query(name), "queries.sql has no query {name}");
        }
        let tables = [
            ("writes", &self.writes),
            ("query_changes", &self.query_changes),
            ("dispatcher", &self.dispatcher),
            ("bulk", &self.bulk),
        ];
        for (table, activities) in tables {
            for (index, activity) in activities.iter().enumerate() {
                (self.validate_activity(table, activity, catalog, &queries)).with_context(
                    || format!("simulation.toml: [[{table}]] number {}", index + 1),
                )?;
            }
        }
        for (name, SetChange { query, dispatcher, set }) in &self.set_changes {
            let context = format!("simulation.toml: set_changes.{name}");
            ensure!(queries.contains(query), "{context}: {query} is not subscribed");
            ensure!(
                dispatcher.is_empty() != set.is_empty(),
                "{context} needs exactly one of dispatcher and set"
            );
            dispatcher.iter().try_for_each(Step::validate).context(context)?;
        }
        self.conflicts.iter().try_for_each(|(name, steps)| {
            (steps.iter().try_for_each(Step::validate))
                .with_context(|| format!("simulation.toml: conflicts.{name}"))
        })
    }

    fn validate_activity(
        &self,
        table: &str,
        activity: &Activity,
        catalog: &Catalog,
        queries: &[String],
    ) -> Result<()> {
        if let Some(name) = &activity.conflict {
            ensure!(self.conflicts.contains_key(name), "[conflicts] has no entry {name}");
            ensure!(activity.reserve.is_some(), "conflict needs reserve");
        }
        for step in &activity.steps {
            step.validate()?;
            ensure!(step.hold.is_none() || table == "query_changes", "hold is for query changes");
            if matches!(table, "dispatcher" | "bulk") {
                continue;
            }
            ensure!(
                step.execute.is_none() && step.unreserved.is_none(),
                "execute and unreserved are for the dispatcher"
            );
            if let Some(name) = &step.from {
                let plan = (catalog.find_query(name).filter(|_| queries.contains(name)))
                    .with_context(|| format!("from = {name:?} is not a subscribed query"))?;
                let columns = plan.get_output_columns();
                for column in step.conditions.keys() {
                    let is_selected = columns.iter().any(|(name, _)| **name == **column);
                    ensure!(is_selected, "{name} does not select {column}");
                }
            }
            match (&step.run, table) {
                (Some(name), "writes") => {
                    ensure!(catalog.find_mutation(name).is_some(), "{name} is not a mutation");
                }
                (Some(name), _) => ensure!(queries.contains(name), "{name} is not subscribed"),
                (None, _) => {}
            }
        }
        Ok(())
    }

    /// The variable with the parameter's name, or else its default.
    pub fn resolve_parameter(
        &self,
        name: &str,
        variables: &JsonObject,
        state: &mut GeneratorState,
    ) -> Result<Value> {
        match (variables.get(name), self.defaults.get(name)) {
            (Some(value), _) => Ok(value.clone()),
            (None, Some(generator)) => generator.generate(variables, state),
            (None, None) => anyhow::bail!("the parameter :{name} has no variable and no default"),
        }
    }

    pub fn resolve_arguments(
        &self,
        parameters: &[Parameter],
        variables: &JsonObject,
        state: &mut GeneratorState,
    ) -> Result<JsonObject> {
        let names = parameters.iter().filter(|parameter| parameter.is_argument()).map(|p| &*p.name);
        names
            .map(|name| Ok((name.to_owned(), self.resolve_parameter(name, variables, state)?)))
            .collect()
    }
}

impl Step {
    fn validate(&self) -> Result<()> {
        let binding_count = usize::from(self.row.is_some()) + usize::from(self.each.is_some());
        ensure!(
            binding_count == usize::from(self.from.is_some()),
            "a step with from needs exactly one of row and each, and only such a step has them"
        );
        ensure!(
            self.from.is_some() || (self.conditions.is_empty() && self.unreserved.is_none()),
            "where and unreserved need from"
        );
        ensure!(self.run.is_none() || self.execute.is_none(), "a step has both run and execute");
        let probability = self.probability.unwrap_or(1.0);
        ensure!((0.0..=1.0).contains(&probability), "probability = {probability} is not in 0 to 1");
        Ok(())
    }
}

fn deserialize_time_us<'de, D: Deserializer<'de>>(input: D) -> Result<Option<i64>, D::Error> {
    let text = toml::value::Datetime::deserialize(input)?.to_string();
    match muster_plan::Value::parse(&Type::TimestampTz, &text) {
        Ok(muster_plan::Value::Timestamp(time_us)) => Ok(Some(time_us + POSTGRES_EPOCH_US)),
        _ => Err(serde::de::Error::custom(format!("{text} is not a time with an offset"))),
    }
}

/// `table` names `activities` in the error.
pub fn choose_activity<'a>(
    table: &str,
    activities: &'a [Activity],
    random: &mut Random,
) -> Result<&'a Activity> {
    activities.choose_weighted(random, |activity| activity.weight).with_context(|| {
        format!("the workload needs [[{table}]] in simulation.toml, with a weight above 0")
    })
}
