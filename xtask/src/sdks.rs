//! Runs `sdks/scenarios` through every SDK. The steps `cli`, `web`, `kotlin` and `swift` of the test suite include them.

use muster_cluster::install_postgres;

use crate::command::{create_cargo_command, run_command};
use crate::{mobile, rust, swift, web};

pub fn check_scenarios() -> anyhow::Result<()> {
    install_postgres()?;
    let arguments =
        format!("test {} --test={} sdk_scenarios", rust::TESTED_PACKAGES, rust::CLI_SUITE);
    run_command(&mut create_cargo_command(&arguments))?;
    web::run_scenarios()?;
    mobile::run_kotlin_tests()?;
    swift::run_tests()
}
