//! Tests the Swift package, as the dependency of a program.

use std::collections::BTreeSet;
use std::env;
use std::path::{Path, PathBuf};
use std::process::Command;

use anyhow::{Context, ensure};
use muster_cluster::find_program;

use crate::command::{create_command, run_command};
use crate::mobile::TestCluster;
use crate::packages::{assemble_swift_package, copy_directory, create_directory};
use crate::web::{install_program, install_tool};

/// The first release of Debian that has Swift 6.
const DEBIAN_RELEASE: &str = "trixie";

pub fn run_tests() -> anyhow::Result<()> {
    let swift = Swift::install()?;
    crate::rust::build_tests()?;
    swift.run_program("debug", "sdks/scenarios/scenarios.json")
}

pub struct Swift {
    /// The file system of a newer Debian, unless `swift` is on `PATH`.
    root: Option<PathBuf>,
}

impl Swift {
    pub fn install() -> anyhow::Result<Self> {
        if find_program("swift").is_some() {
            return Ok(Self { root: None });
        }
        let root = install_tool(&format!("swift-{DEBIAN_RELEASE}"), |root| {
            let arguments = format!("--variant=minbase {DEBIAN_RELEASE}");
            let debootstrap = install_program("debootstrap", "debootstrap")?;
            // Its mounts end with the namespace, also if it is killed.
            let mut command = create_command("unshare", "--mount");
            run_command(command.arg(debootstrap).args(arguments.split(' ')).arg(root))?;
            let script = "apt-get install --yes --quiet --no-install-recommends -o Acquire::Retries=5 \
                          swiftlang swiftlang-dev libc6-dev g++ && apt-get clean";
            run_command(Command::new("chroot").arg(root).args(["sh", "-c", script]))
        });
        let context = "cannot install Swift, which needs root on Debian; put Swift 6 on PATH";
        Ok(Self { root: Some(root.context(context)?) })
    }

    /// Runs the test program with `argument` against a new cluster, on the build in `target/{profile}`.
    pub fn run_program(&self, profile: &str, argument: &str) -> anyhow::Result<()> {
        let directory = create_directory("swift-tests")?;
        assemble_swift_package(profile, &directory.join("Muster"))?;
        copy_directory("sdks/mobile/swift/tests", &directory.join("tests"))?;
        let cluster = TestCluster::start(profile)?;
        cluster.generate_code(&directory.join("tests/Sources/MusterTests/Application.swift"))?;
        let script =
            format!("swift build --package-path tests -c {profile} -Xlinker -L$PWD/Muster");
        run_command(&mut self.create_shell_command(&directory, &script))?;
        let program = format!("tests/.build/{profile}/MusterTests");
        let mut command = self.create_program_command(&directory, &program)?;
        run_command(command.args(cluster.list_arguments()?).arg(argument))
    }

    /// Runs `script` in `directory`, with the Swift toolchain.
    fn create_shell_command(&self, directory: &Path, script: &str) -> Command {
        let Some(root) = &self.root else {
            let mut command = Command::new("sh");
            command.args(["-c", script]).current_dir(directory);
            return command;
        };
        let entry = r#"mount --bind "$2" "$1/mnt" && mount -t proc proc "$1/proc" &&
                       exec chroot "$1" env -i HOME=/mnt PATH=/usr/bin sh -c "cd /mnt && $3""#;
        let mut command = create_command("unshare", "--mount sh -c");
        command.args([entry, "sh"]).args([root, directory]).arg(script);
        command
    }

    /// The program starts `psql` and `muster`, so it runs outside the root, with the root's libraries.
    fn create_program_command(&self, directory: &Path, program: &str) -> anyhow::Result<Command> {
        let mut command = create_command("env", "--");
        let package = directory.join("Muster");
        let Some(root) = &self.root else {
            command.env("LD_LIBRARY_PATH", package).arg(directory.join(program));
            return Ok(command);
        };
        let script = format!("ldd {program} | grep -o '/[^ ]*' | xargs realpath");
        let output = self.create_shell_command(directory, &script).output()?;
        ensure!(output.status.success(), "{}", String::from_utf8_lossy(&output.stderr));
        let output = String::from_utf8(output.stdout)?;
        let libraries = Vec::from_iter(output.lines().map(|path| root.join(&path[1..])));
        let loader = libraries.iter().find(|path| path.to_string_lossy().contains("/ld-linux"));
        let directories = libraries.iter().filter_map(|path| path.parent()).chain([&*package]);
        command.arg(loader.with_context(|| format!("{program} has no loader:\n{output}"))?);
        command.arg("--library-path").arg(env::join_paths(BTreeSet::from_iter(directories))?);
        command.arg(directory.join(program));
        Ok(command)
    }
}
