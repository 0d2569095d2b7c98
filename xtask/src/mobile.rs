//! Generates the Kotlin and Swift bindings, starts their tests' cluster, and tests the Kotlin SDK on the JVM.

use std::collections::BTreeSet;
use std::ffi::OsStr;
use std::path::{Path, PathBuf};
use std::process::Command;
use std::time::Duration;
use std::{env, fs};

use anyhow::{Context, ensure};
use muster_cluster::{
    ProcessOptions, SupervisedProcess, TemporaryDirectory, find_program, install_packages,
    install_postgres, wait_until,
};

use crate::command::{create_cargo_command, create_command, get_repository_root, run_command};
use crate::web::install_conda_packages;

const KOTLIN_VERSION: &str = "2.3.20";
/// The newest that conda-forge has for both targets.
const RUST_VERSION: &str = "1.93.1";
const TARGETS: [&str; 2] = ["aarch64-linux-android", "aarch64-apple-ios"];
const APPLICATION: &str = "sdks/web/tests/application";
const OUTPUT_DIRECTORY: &str = "target/mobile";
const SYSTEM_JARS: [&str; 2] = ["/usr/share/java/jna.jar", "/usr/share/java/gson.jar"];

#[derive(clap::Args)]
pub struct BenchmarkArguments {
    /// Use the dev profile, which builds sooner and runs slower.
    #[arg(long)]
    dev: bool,
}

pub fn run_kotlin_tests() -> anyhow::Result<()> {
    let kotlin = Kotlin::install()?;
    crate::rust::build_tests()?;
    kotlin.run_program("debug", "sdks/scenarios/scenarios.json")?;
    kotlin.check_compile_errors()
}

pub fn run_benchmark(arguments: &BenchmarkArguments) -> anyhow::Result<()> {
    let (profile, name) = if arguments.dev { ("dev", "debug") } else { ("release", "release") };
    run_command(&mut create_cargo_command(&format!(
        "build --profile {profile} -p muster-mobile -p muster-cli --features muster-mobile/bindgen"
    )))?;
    Kotlin::install()?.run_program(name, "--benchmark")?;
    crate::swift::Swift::install()?.run_program(name, "--benchmark")?;
    run_command(&mut create_cargo_command(&format!(
        "test --profile {profile} --package muster-cli --test cli sdk_benchmark -- --ignored --nocapture"
    )))
}

/// Checks the Rust code only: the C of SQLite, zstd and ring needs the NDK or Xcode, so
/// `true` replaces the C compiler and the archiver.
pub fn check_targets() -> anyhow::Result<()> {
    let mut packages = vec![format!("rust={RUST_VERSION}")];
    packages.extend(TARGETS.map(|target| format!("rust-std-{target}={RUST_VERSION}")));
    let prefix = install_conda_packages(&format!("rust-mobile-{RUST_VERSION}"), &packages)?;
    for target in TARGETS {
        let arguments =
            format!("check --package muster-mobile --target {target} --target-dir target/mobile");
        let mut command = create_command(prefix.join("bin/cargo"), &arguments);
        command.env("RUSTC", prefix.join("bin/rustc")).env("TARGET_AR", "true");
        command.env("TARGET_CC", "true");
        // A compiler cache would also wrap `true`, and refuse it as a compiler.
        command.env("RUSTC_WRAPPER", "");
        run_command(command.env("CRATE_CC_NO_DEFAULTS", "1").env("SDKROOT", "/"))?;
    }
    Ok(())
}

pub struct Kotlin {
    pub prefix: PathBuf,
}

impl Kotlin {
    pub fn install() -> anyhow::Result<Self> {
        if find_program("java").is_none() || !SYSTEM_JARS.iter().all(|jar| Path::new(jar).exists())
        {
            let packages = "default-jre-headless libjna-java libjna-jni libgoogle-gson-java";
            install_packages(&[("apt-get", packages)])?;
        }
        let packages = ["--no-deps".into(), format!("kotlin={KOTLIN_VERSION}")];
        Ok(Self { prefix: install_conda_packages(&format!("kotlin-{KOTLIN_VERSION}"), &packages)? })
    }

    fn get_class_path(&self) -> String {
        let libraries = self.prefix.join("libexec/kotlin/lib");
        let libraries = libraries.display();
        let jars = SYSTEM_JARS.join(":");
        format!("{jars}:{libraries}/kotlin-stdlib.jar:{libraries}/kotlinx-coroutines-core-jvm.jar")
    }

    fn create_compiler_command(&self, arguments: &str, class_path: impl AsRef<OsStr>) -> Command {
        let mut command = create_command(self.prefix.join("bin/kotlinc"), arguments);
        command.env("CONDA_PREFIX", &self.prefix).arg("-cp").arg(class_path);
        command
    }

    /// Runs the Kotlin test program with `argument` against a new cluster, on the Rust build in
    /// `target/{name}`.
    fn run_program(&self, name: &str, argument: &str) -> anyhow::Result<()> {
        generate_bindings(name, "kotlin", Path::new(&format!("{OUTPUT_DIRECTORY}/bindings")))?;
        let cluster = TestCluster::start(name)?;
        cluster.generate_code(Path::new(&format!("{OUTPUT_DIRECTORY}/Application.kt")))?;
        let sources = format!(
            "{OUTPUT_DIRECTORY}/bindings/uniffi {OUTPUT_DIRECTORY}/Application.kt \
             sdks/mobile/kotlin/src sdks/mobile/kotlin/tests -d {OUTPUT_DIRECTORY}/tests.jar"
        );
        run_command(&mut self.create_compiler_command(&sources, self.get_class_path()))?;

        let mut command = create_command("java", &format!("-Djna.library.path=target/{name} -cp"));
        command.arg(format!("{OUTPUT_DIRECTORY}/tests.jar:{}", self.get_class_path()));
        run_command(
            command.arg("muster.tests.MainKt").args(cluster.list_arguments()?).arg(argument),
        )
    }

    fn check_compile_errors(&self) -> anyhow::Result<()> {
        let path = "sdks/mobile/kotlin/invalid/Invalid.kt";
        let class_path = format!("{OUTPUT_DIRECTORY}/tests.jar:{}", self.get_class_path());
        let arguments = format!("{path} -d {OUTPUT_DIRECTORY}/invalid.jar");
        let output = self.create_compiler_command(&arguments, class_path).output()?;
        let messages = String::from_utf8_lossy(&output.stderr);
        let errors = messages.lines().filter(|line| line.contains(": error: "));
        let actual: BTreeSet<usize> =
            errors.filter_map(|line| line.split(':').nth(1)?.parse().ok()).collect();
        let source = fs::read_to_string(get_repository_root().join(path))?;
        let invalid_lines =
            (1..).zip(source.lines()).filter(|(_, line)| line.ends_with("// invalid"));
        let expected: BTreeSet<usize> = invalid_lines.map(|(number, _)| number).collect();
        ensure!(actual == expected, "expected errors on lines {expected:?} of {path}:\n{messages}");
        eprintln!("test wrong names and arguments do not compile ... ok");
        Ok(())
    }
}

/// The generator and the library are in `target/{profile_directory}`.
pub fn generate_bindings(
    profile_directory: &str,
    language: &str,
    output_directory: &Path,
) -> anyhow::Result<()> {
    let programs = get_repository_root().join("target").join(profile_directory);
    let arguments = format!("generate --language {language} --no-format --out-dir");
    let mut command = create_command(programs.join("uniffi-bindgen"), &arguments);
    let library = programs.join(format!("libmuster_mobile{}", env::consts::DLL_SUFFIX));
    run_command(command.arg(output_directory).arg("--library").arg(library))
}

/// `muster dev` with the SDKs' test application.
pub struct TestCluster {
    /// It must end before its directory is deleted.
    _process: SupervisedProcess,
    directory: TemporaryDirectory,
    muster: PathBuf,
    database_url: String,
}

impl TestCluster {
    pub fn start(profile_directory: &str) -> anyhow::Result<Self> {
        install_postgres()?;
        let muster = get_repository_root().join("target").join(profile_directory).join("muster");
        let directory = TemporaryDirectory::create()?;
        let (_process, database_url) = start_cluster(&muster, &directory.get_path().join("data"))?;
        Ok(Self { _process, directory, muster, database_url })
    }

    pub fn generate_code(&self, output_path: &Path) -> anyhow::Result<()> {
        let mut command = create_command(&self.muster, &format!("generate {APPLICATION} --output"));
        run_command(command.arg(output_path).args(["--database-url", &self.database_url]))
    }

    /// The first arguments of a test program: `muster`, `psql` and the data directory.
    pub fn list_arguments(&self) -> anyhow::Result<[PathBuf; 3]> {
        let psql = install_postgres()?.get_directory().join("psql");
        Ok([self.muster.clone(), psql, self.directory.get_path().join("data")])
    }
}

/// Returns `muster dev` and the URL of its database.
fn start_cluster(muster: &Path, directory: &Path) -> anyhow::Result<(SupervisedProcess, String)> {
    let application = get_repository_root().join(APPLICATION);
    let options = ["dev", "--port=0", "--data-directory"].map(OsStr::new);
    let arguments = options.into_iter().chain([directory.as_os_str(), application.as_os_str()]);
    let mut process = SupervisedProcess::start(ProcessOptions {
        name: "muster dev".into(),
        program: muster.into(),
        arguments: arguments.map(Into::into).collect(),
        log_path: directory.with_extension("log"),
        ..ProcessOptions::default()
    })?;
    let path = directory.join("cluster.json");
    wait_until("the cluster is ready", Duration::from_secs(360), || {
        process.check_running()?;
        Ok(path.exists())
    })?;
    let description: serde_json::Value = serde_json::from_slice(&fs::read(path)?)?;
    let url = description["database_urls"][0].as_str().context("cluster.json has no database")?;
    Ok((process, url.into()))
}
