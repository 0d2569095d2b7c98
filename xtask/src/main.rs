//! Repository automation, which is the same locally and in CI.

mod app;
mod command;
mod demo;
mod install;
mod known_issues;
mod mobile;
mod packages;
mod promises;
mod reproducers;
mod rust;
mod sdks;
mod swift;
mod test;
mod upgrade;
mod web;

use std::process::ExitCode;

use clap::Parser;

#[derive(Parser)]
#[command(name = "cargo xtask", bin_name = "cargo xtask")]
enum Task {
    App(app::Arguments),
    /// Time the Kotlin SDK on the JVM and the Swift package, beside the Rust SDK.
    BenchmarkMobile(mobile::BenchmarkArguments),
    /// Run `cargo check` of the device core for Android and iOS.
    CheckMobile,
    /// Time the web SDK in Chromium, beside the native device.
    BenchmarkWeb,
    Demo(demo::Arguments),
    CheckInstall(install::Arguments),
    CheckPromises(promises::Arguments),
    CheckReproducers(reproducers::Arguments),
    /// Run the shared scenarios through every SDK.
    CheckSdks,
    /// Upgrade the databases and devices that each release's binary has used.
    CheckUpgrade,
    /// Build the Android library with the NDK in ANDROID_NDK_HOME, as a Gradle module in target/packages/.
    PackAndroid,
    /// Build the React Native and web SDKs, and write their tarballs to target/.
    PackReactNative,
    /// Build the Swift package in target/packages/. On a Mac it includes iOS.
    PackSwift,
    /// Build the web SDK and write its tarball to target/.
    PackWeb,
    Test(test::Arguments),
}

fn main() -> ExitCode {
    let result = match Task::parse() {
        Task::App(arguments) => app::run(&arguments),
        Task::BenchmarkMobile(arguments) => mobile::run_benchmark(&arguments),
        Task::CheckMobile => mobile::check_targets(),
        Task::BenchmarkWeb => web::run_benchmark(),
        Task::Demo(arguments) => demo::run(&arguments),
        Task::CheckInstall(arguments) => install::run(&arguments),
        Task::CheckReproducers(arguments) => reproducers::run(&arguments),
        Task::CheckPromises(arguments) => promises::run(&arguments),
        Task::CheckSdks => sdks::check_scenarios(),
        Task::CheckUpgrade => upgrade::run(),
        Task::PackAndroid => packages::pack_android(),
        Task::PackReactNative => packages::pack_react_native(),
        Task::PackSwift => packages::pack_swift(),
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
