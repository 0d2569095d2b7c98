//! Installs the web toolchain, and builds and tests the web SDK and the Wicklow application.

use std::env;
use std::path::{Path, PathBuf};
use std::process::Command;

use anyhow::Context;
use muster_cluster::{
    find_program, get_cache_directory, install_once, install_packages, install_postgres, lock_file,
};

use crate::command::{create_cargo_command, get_repository_root, run_command};

const RUST_VERSION: &str = "1.96.0";
/// Must equal the version in `sdks/web/wasm/Cargo.toml`.
const WASM_BINDGEN_VERSION: &str = "0.2.132";
const WASM_TARGET: &str = "wasm32-unknown-unknown";
pub const APP_WORKSPACE: &str = "examples/wicklow/app";
const SDK_WORKSPACE: &str = "sdks/web";

pub fn pack_sdk() -> anyhow::Result<()> {
    build_sdk()?;
    run_npm(&["pack", "--workspace", SDK_WORKSPACE, "--pack-destination", "target"])
}

pub fn run_lints() -> anyhow::Result<()> {
    build_sdk()?;
    run_npm(&["run", "lint"])?;
    run_command(create_wasm_cargo_command("clippy")?.args(["--", "-D", "warnings"]))
}

pub fn run_browser_tests() -> anyhow::Result<()> {
    let geckodriver = install_browsers()?;
    build_app()?;
    crate::rust::build_tests()?;
    run_command(create_npm_command(&["test"])?.env("MUSTER_GECKODRIVER", geckodriver))
}

/// In Chromium, in Node.js and in React Native's package.
pub fn run_scenarios() -> anyhow::Result<()> {
    install_chromium()?;
    build_sdk()?;
    crate::rust::build_tests()?;
    run_npm(&["test", "--", "scenarios.spec"])
}

/// Returns the path of geckodriver.
pub fn install_browsers() -> anyhow::Result<PathBuf> {
    install_chromium()?;
    install_program("firefox", "firefox-esr")?;
    Ok(install_conda_packages("geckodriver", &["geckodriver".to_owned()])?.join("bin/geckodriver"))
}

pub fn run_benchmark() -> anyhow::Result<()> {
    install_chromium()?;
    install_postgres()?;
    build_sdk()?;
    run_command(&mut create_cargo_command("build --release --package muster-cli"))?;
    let program = get_repository_root().join("target/release/muster");
    run_command(create_npm_command(&["run", "benchmark"])?.env("MUSTER_PROGRAM", program))
}

fn install_chromium() -> anyhow::Result<()> {
    if env::var_os("MUSTER_CHROMIUM").is_none() {
        install_program("chromium", "chromium fonts-liberation")?;
    }
    Ok(())
}

/// Installs PostgreSQL, and builds the SDK and the application.
pub fn build_app() -> anyhow::Result<()> {
    install_postgres()?;
    build_sdk()?;
    run_npm(&["run", "build", "--workspace", APP_WORKSPACE])
}

fn create_npm_command(arguments: &[&str]) -> anyhow::Result<Command> {
    let npm = find_program("npm").context("the web SDK needs Node.js 20.19 or later, with npm")?;
    let mut command = Command::new(npm);
    command.args(arguments).current_dir(get_repository_root());
    Ok(command)
}

fn run_npm(arguments: &[&str]) -> anyhow::Result<()> {
    run_command(&mut create_npm_command(arguments)?)
}

pub fn build_sdk() -> anyhow::Result<()> {
    let root = get_repository_root();
    let get_modified = |path| root.join(path).metadata().and_then(|data| data.modified()).ok();
    if get_modified("node_modules/.package-lock.json") < get_modified("package-lock.json") {
        run_npm(&["ci"])?;
    }
    run_command(create_wasm_cargo_command("build")?.args(["--profile", "wasm"]))?;
    let module = root.join("target/web").join(WASM_TARGET).join("wasm/muster_wasm.wasm");
    let mut command = Command::new(install_wasm_bindgen()?);
    command
        .args(["--target", "web", "--remove-name-section", "--omit-default-module-path"])
        .arg("--out-dir")
        .arg(root.join("sdks/web/wasm/dist"));
    run_command(command.arg(module))?;
    run_npm(&["run", "build", "--workspace", SDK_WORKSPACE])
}

fn create_wasm_cargo_command(verb: &str) -> anyhow::Result<Command> {
    // SQLite and zstd are C, and gcc cannot emit WebAssembly.
    let compiler = install_program("clang", "clang")?;
    let archiver = install_program("llvm-ar", "llvm")?;
    let arguments =
        format!("{verb} --package muster-wasm --target {WASM_TARGET} --target-dir target/web");
    let mut command = create_cargo_command(&arguments);
    if !has_wasm_target() {
        let programs = install_wasm_rust()?;
        command = crate::command::create_command(programs.join("cargo"), &arguments);
        let path = env::var_os("PATH").unwrap_or_default();
        command
            .env("PATH", env::join_paths([programs].into_iter().chain(env::split_paths(&path)))?);
    }
    command.env("CC_wasm32_unknown_unknown", compiler).env("AR_wasm32_unknown_unknown", archiver);
    Ok(command)
}

fn has_wasm_target() -> bool {
    let arguments = ["--print", "target-libdir", "--target", WASM_TARGET];
    let output = Command::new("rustc").args(arguments).output();
    output.is_ok_and(|output| Path::new(String::from_utf8_lossy(&output.stdout).trim()).is_dir())
}

/// Returns the directory of a Rust toolchain from conda-forge that has the wasm target.
fn install_wasm_rust() -> anyhow::Result<PathBuf> {
    let packages =
        [format!("rust={RUST_VERSION}"), format!("rust-std-{WASM_TARGET}={RUST_VERSION}")];
    let directory = install_conda_packages(&format!("rust-wasm-{RUST_VERSION}"), &packages)
        .with_context(|| format!("cannot install Rust; try `rustup target add {WASM_TARGET}`"))?;
    Ok(directory.join("bin"))
}

/// Returns the prefix `name` of the tools cache. `arguments` name packages of conda-forge.
pub fn install_conda_packages(name: &str, arguments: &[String]) -> anyhow::Result<PathBuf> {
    install_tool(name, |directory| {
        let manager = ["micromamba", "mamba", "conda"].into_iter().find_map(find_program);
        let mut command = Command::new(manager.context("micromamba is not on PATH")?);
        command.args(["create", "--yes", "--channel", "conda-forge", "--prefix"]).arg(directory);
        run_command(command.args(arguments))
    })
}

fn install_wasm_bindgen() -> anyhow::Result<PathBuf> {
    let directory = install_tool(&format!("wasm-bindgen-{WASM_BINDGEN_VERSION}"), |directory| {
        let mut command =
            create_cargo_command("install wasm-bindgen-cli --locked --debug --bin wasm-bindgen");
        run_command(command.args(["--version", WASM_BINDGEN_VERSION, "--root"]).arg(directory))
    })?;
    Ok(directory.join("bin/wasm-bindgen"))
}

/// Returns the directory `name` of the tools cache, which `install` fills on the first call.
pub fn install_tool(
    name: &str,
    install: impl FnOnce(&Path) -> anyhow::Result<()>,
) -> anyhow::Result<PathBuf> {
    let cache = get_cache_directory("tools")?;
    let _lock = lock_file(&cache.join(format!("{name}.lock")))?;
    let directory = cache.join(name);
    install_once(&directory, || install(&directory))?;
    Ok(directory)
}

/// `packages` are Debian's names, which the other supported package managers mostly share.
pub fn install_program(name: &str, packages: &str) -> anyhow::Result<PathBuf> {
    if find_program(name).is_none() {
        install_packages(&["apt-get", "dnf", "pacman", "apk"].map(|manager| (manager, packages)))?;
    }
    find_program(name).with_context(|| format!("{name} is not on PATH"))
}
