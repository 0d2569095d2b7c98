//! Repository automation, which is the same locally and in CI.

mod app;
mod command;
mod demo;
mod install;
mod known_issues;
mod mobile;
mod promises;
mod reproducers;
mod rust;
mod sdks;
mod test;
mod upgrade;
mod web;

use std::process::ExitCode;

use clap::Parser;

#[derive(Parser)]
#[command(name = "cargo xtask", bin_name = "cargo xtask")]
enum Task {
    App(app::Arguments),
    /// Time the Kotlin SDK on the JVM, beside the Rust SDK.
    BenchmarkKotlin(mobile::BenchmarkArguments),
    /// Run `cargo check` of the device core for Android and iOS.
    CheckMobile,
    /// Time the web SDK in Chromium, beside the native device.
    BenchmarkWeb,
    Demo(demo::Arguments),
    CheckInstall(install::Arguments),
    CheckPromises(promises::Arguments),
    CheckReproducers(reproducers::Arguments),
    /// Run the shared scenarios through the Rust, web, Node.js and Kotlin SDKs.
    CheckSdks,
    /// Upgrade the databases and devices that each release's binary has used.
    CheckUpgrade,
    /// Build the web SDK and write its tarball to target/.
    PackWeb,
    Test(test::Arguments),
}

fn main() -> ExitCode {
    let result = match Task::parse() {
        Task::App(arguments) => app::run(&arguments),
        Task::BenchmarkKotlin(arguments) => mobile::run_benchmark(&arguments),
        Task::CheckMobile => mobile::check_targets(),
        Task::BenchmarkWeb => web::run_benchmark(),
        Task::Demo(arguments) => demo::run(&arguments),
        Task::CheckInstall(arguments) => install::run(&arguments),
        Task::CheckReproducers(arguments) => reproducers::run(&arguments),
        Task::CheckPromises(arguments) => promises::run(&arguments),
        Task::CheckSdks => sdks::check_scenarios(),
        Task::CheckUpgrade => upgrade::run(),
        Task::PackWeb => web::pack_sdk(),
        Task::Test(arguments) => test::run(&arguments),
    };
    match result {
        Ok(()) => ExitCode::SUCCESS,
        Err(error) => {
            eprintln!("error: {error:#}");
            ExitCode::FAILURE
        }
    }
}
