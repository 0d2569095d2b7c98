//! The steps of the test suite, and their order.

mod parallel;

use std::time::{Duration, Instant};

use anyhow::ensure;
use clap::builder::PossibleValuesParser;

use crate::{known_issues, mobile, promises, reproducers, rust, swift, upgrade, web};

/// Install what the tests need, then run every check.
#[derive(clap::Args)]
pub struct Arguments {
    /// Run only these steps, one after another.
    #[arg(value_parser = PossibleValuesParser::new(list_steps().map(|step| step.name)))]
    steps: Vec<String>,
}

/// A step installs and builds what it needs, so that it can run alone.
struct Step {
    name: &'static str,
    run: fn() -> anyhow::Result<()>,
}

/// Sequences of steps. The sequences run concurrently.
type Stage = &'static [&'static [Step]];

/// No test competes with the compiler, and only one sequence uses the package manager. At most two
/// sequences of tests run at once: four overload 32 cores, and some tests assert the product's time limits.
const STAGES: [Stage; 4] = [
    &[
        &[Step { name: "build", run: rust::build_tests }],
        &[
            Step { name: "format", run: rust::check_format },
            Step { name: "known-issues", run: known_issues::check_list },
            Step { name: "clippy", run: rust::run_clippy },
            Step { name: "features", run: rust::check_product_features },
        ],
        &[
            Step { name: "web-lint", run: web::run_lints },
            Step { name: "tools", run: install_tools },
            Step { name: "python-lint", run: reproducers::run_lints },
        ],
        &[Step { name: "releases", run: || upgrade::install_releases().map(drop) }],
    ],
    &[
        &[Step { name: "rust", run: rust::run_tests }],
        &[
            Step { name: "promises", run: promises::run_quick_check },
            Step { name: "fleet", run: || rust::run_suite(rust::FLEET_SUITE) },
            Step { name: "outside-check", run: reproducers::run_outside_check },
        ],
    ],
    &[
        &[
            Step { name: "web", run: web::run_browser_tests },
            Step { name: "cli", run: || rust::run_suite(rust::CLI_SUITE) },
            Step { name: "kotlin", run: mobile::run_kotlin_tests },
        ],
        &[
            Step { name: "newest-postgres", run: rust::run_newest_postgres_tests },
            Step { name: "swift", run: swift::run_tests },
        ],
    ],
    &[&[Step { name: "reproducers", run: reproducers::run_tests }]],
];

fn list_steps() -> impl Iterator<Item = &'static Step> {
    STAGES.into_iter().flatten().copied().flatten()
}

struct Outcome {
    name: &'static str,
    duration: Duration,
    result: anyhow::Result<()>,
}

impl Outcome {
    fn measure(name: &'static str, run: impl FnOnce() -> anyhow::Result<()>) -> Self {
        eprintln!("== {name}");
        let start = Instant::now();
        let result = run();
        Self { name, duration: start.elapsed(), result }
    }
}

/// A failed step does not stop the later ones. The causes of all failures are printed last.
pub fn run(arguments: &Arguments) -> anyhow::Result<()> {
    let outcomes: Vec<Outcome> = if arguments.steps.is_empty() {
        STAGES.into_iter().flat_map(parallel::run_stage).collect()
    } else {
        let steps =
            list_steps().filter(|step| arguments.steps.iter().any(|name| name == step.name));
        steps.map(|step| Outcome::measure(step.name, step.run)).collect()
    };
    for Outcome { name, result, .. } in &outcomes {
        if let Err(error) = result {
            eprintln!("\n== {name} failed: {error:#}");
        }
    }
    eprintln!();
    for Outcome { name, duration, result } in &outcomes {
        let verdict = if result.is_ok() { "ok" } else { "FAILED" };
        eprintln!("{name:<16} {:>5} s  {verdict}", duration.as_secs());
    }
    let failure_count = outcomes.iter().filter(|outcome| outcome.result.is_err()).count();
    ensure!(failure_count == 0, "{failure_count} of {} steps failed", outcomes.len());
    Ok(())
}

fn install_tools() -> anyhow::Result<()> {
    rust::install_tools()?;
    rust::install_newest_postgres()?;
    web::install_browsers()?;
    mobile::Kotlin::install()?;
    swift::Swift::install()?;
    Ok(())
}
