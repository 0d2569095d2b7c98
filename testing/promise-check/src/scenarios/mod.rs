//! The promises that random load cannot provoke, each as a script on the application `clinic/`.

mod access;
mod delays;
mod deployment;
mod writes;

use std::thread;

use anyhow::{Result, ensure};

use self::deployment::Deployment;
use crate::Arguments;
use crate::run::join_thread;

type Scenario = (&'static str, fn(&mut Deployment) -> Result<()>);

/// How many deployments run at once.
const THREAD_COUNT: usize = 6;

/// Runs each scenario whose name contains `filter` on a deployment of its own.
pub fn run_scenarios(arguments: &Arguments, filter: &str) -> Result<()> {
    let mut scenarios = [delays::SCENARIOS, writes::SCENARIOS, access::SCENARIOS].concat();
    scenarios.retain(|(name, _)| name.contains(filter));
    ensure!(!scenarios.is_empty(), "no scenario's name contains {filter:?}");
    let run_scenario = |(name, run): Scenario| {
        let outcome = Deployment::start(arguments, name).and_then(|mut item| run(&mut item));
        println!("scenario {name}: {}", if outcome.is_ok() { "passed" } else { "failed" });
        outcome.err().map(|error| format!("\n  {name}: {error:#}"))
    };
    let mut failures = Vec::new();
    for batch in scenarios.chunks(THREAD_COUNT) {
        thread::scope(|scope| {
            let handles =
                Vec::from_iter(batch.iter().map(|&item| scope.spawn(move || run_scenario(item))));
            failures.extend(handles.into_iter().filter_map(join_thread));
        });
    }
    ensure!(failures.is_empty(), "{} scenarios failed{}", failures.len(), failures.concat());
    Ok(())
}
