//! Installs the programs that clusters need, on demand.

use std::env;
use std::path::{Path, PathBuf};
use std::process::Command;

use nix::unistd::Uid;

use crate::account::use_database_user;
use crate::cache::{get_cache_directory, lock_file};
use crate::command::run_command;
use crate::directory::remove_directory;
use crate::error::{Error, IoContext, Result};
use crate::installation::{Installation, POSTGRES_DIRECTORY_VARIABLE};

const PATRONI_VERSION: &str = "4.1.6";

/// Supported package managers and the arguments that install packages without a prompt.
const PACKAGE_MANAGERS: [(&str, &[&str]); 5] = [
    ("apt-get", &["install", "--yes", "--no-install-recommends"]),
    ("dnf", &["install", "--assumeyes"]),
    ("pacman", &["--sync", "--needed", "--noconfirm"]),
    ("apk", &["add"]),
    ("brew", &["install"]),
];

/// Returns the first `name` on `PATH`.
pub fn find_program(name: &str) -> Option<PathBuf> {
    list_programs(name).next()
}

fn list_programs(name: &str) -> impl Iterator<Item = PathBuf> {
    let directories: Vec<_> = env::split_paths(&env::var_os("PATH").unwrap_or_default()).collect();
    directories.into_iter().map(move |directory| directory.join(name)).filter(|path| path.is_file())
}

/// Installs system packages, through `sudo` unless this is root. `packages` gives the package names,
/// separated by spaces, for each package manager (`apt-get`, `dnf`, `pacman`, `apk` or `brew`).
pub fn install_packages(packages: &[(&str, &str)]) -> Result<()> {
    let (manager, install_arguments, names) = PACKAGE_MANAGERS
        .iter()
        .filter(|(manager, _)| find_program(manager).is_some())
        .find_map(|&(manager, arguments)| {
            let (_, names) = packages.iter().find(|(name, _)| *name == manager)?;
            Some((manager, arguments, names))
        })
        .ok_or_else(|| {
            Error::MissingProgram(format!("no package manager was found to install {packages:?}"))
        })?;
    eprintln!("Installing {names} with {manager}");
    let run_manager = |arguments: &[&str]| {
        let needs_sudo = manager != "brew" && !Uid::effective().is_root();
        let mut command = Command::new(if needs_sudo { "sudo" } else { "env" });
        command.args(["DEBIAN_FRONTEND=noninteractive", manager]).args(arguments);
        run_command(&mut command, "").map(drop)
    };
    if manager == "apt-get" {
        run_manager(&["update"])?;
    }
    run_manager(&[install_arguments, &names.split(' ').collect::<Vec<_>>()].concat())
}

/// Finds PgBouncer, or installs it with the machine's package manager.
pub fn install_pgbouncer() -> Result<PathBuf> {
    let debian_path = || Some(PathBuf::from("/usr/sbin/pgbouncer")).filter(|path| path.is_file());
    let find = || find_program("pgbouncer").or_else(debian_path);
    if find().is_none() {
        install_packages(&PACKAGE_MANAGERS.map(|(manager, _)| (manager, "pgbouncer")))?;
    }
    find().ok_or_else(|| Error::MissingProgram("pgbouncer is not on PATH".into()))
}

/// Finds PostgreSQL 15 or later, or installs it with the machine's package manager.
pub fn install_postgres() -> Result<Installation> {
    let found = Installation::find();
    if found.is_ok() || env::var_os(POSTGRES_DIRECTORY_VARIABLE).is_some() {
        return found;
    }
    install_packages(&[
        ("apt-get", "postgresql"),
        ("dnf", "postgresql-server"),
        ("pacman", "postgresql"),
        ("apk", "postgresql"),
        ("brew", "postgresql@17"),
    ])?;
    Installation::find()
}

/// The programs of automatic failover.
#[derive(Clone, Debug)]
pub struct FailoverTools {
    pub(crate) patroni: PathBuf,
    pub(crate) etcd: PathBuf,
    pub(crate) etcdctl: PathBuf,
}

impl FailoverTools {
    /// Installs Patroni into the cache directory with pip, and etcd too unless it is on `PATH`. This
    /// returns at once if they are installed, and changes nothing outside the cache directory.
    pub fn install() -> Result<Self> {
        let directory = get_cache_directory("tools")?;
        let _lock = lock_file(&directory.join("failover.lock"))?;
        let etcd_directory = install_etcd(&directory.join("etcd"))?;
        Ok(Self {
            patroni: install_patroni(&directory.join(format!("patroni-{PATRONI_VERSION}")))?,
            etcd: etcd_directory.join("etcd"),
            etcdctl: etcd_directory.join("etcdctl"),
        })
    }

    /// Installs the system packages that `install` needs, if it fails without them.
    pub fn install_with_system_packages() -> Result<Self> {
        Self::install().or_else(|_| {
            install_packages(&[
                ("apt-get", "python3-venv"),
                ("dnf", "python3 etcd"),
                ("pacman", "python"),
                ("apk", "python3 etcd etcd-ctl"),
                ("brew", "python etcd"),
            ])?;
            Self::install()
        })
    }
}

/// Runs `install` unless an earlier call completed. An installation cannot be renamed into place,
/// because its scripts contain its path.
pub fn install_once<E: From<Error>>(
    directory: &Path,
    install: impl FnOnce() -> std::result::Result<(), E>,
) -> std::result::Result<(), E> {
    let marker = directory.join("installed");
    if marker.exists() {
        return Ok(());
    }
    eprintln!("Installing {}", directory.display());
    remove_directory(directory)?;
    install()?;
    Ok(std::fs::write(&marker, "").with_action(|| format!("write {}", marker.display()))?)
}

fn install_patroni(directory: &Path) -> Result<PathBuf> {
    install_once(directory, || {
        // The database user cannot run an interpreter under root's home.
        let python = (list_programs("python3").chain([PathBuf::from("/usr/bin/python3")]))
            .find(|path| {
                let mut command = Command::new(path);
                run_command(use_database_user(&mut command).arg("-"), "import ensurepip").is_ok()
            })
            .ok_or_else(|| {
                let text = "automatic failover needs python3 with its venv module: install it";
                Error::MissingProgram(text.to_owned())
            })?;
        run_command(Command::new(python).args(["-m", "venv"]).arg(directory), "")?;
        let requirement = format!("patroni[etcd3,psycopg3]=={PATRONI_VERSION}");
        run_command(Command::new(directory.join("bin/pip")).args(["install", &requirement]), "")
            .map(drop)
    })?;
    Ok(directory.join("bin/patroni"))
}

/// Returns the directory of `etcd` and `etcdctl`.
fn install_etcd(directory: &Path) -> Result<PathBuf> {
    if let Some(path) = list_programs("etcd").find(|path| path.with_file_name("etcdctl").is_file())
    {
        return Ok(path.with_file_name(""));
    }
    install_once(directory, || {
        if find_program("apt-get").is_some() && unpack_debian_etcd(directory).is_ok() {
            return Ok(());
        }
        create_conda_environment(&directory.join("usr"), "etcd")
    })?;
    Ok(directory.join("usr/bin"))
}

/// Installs `package` from conda-forge.
pub(crate) fn create_conda_environment(prefix: &Path, package: &str) -> Result<()> {
    let manager = ["micromamba", "mamba", "conda"].into_iter().find_map(find_program);
    let manager = manager.ok_or_else(|| {
        Error::MissingProgram(format!(
            "{package} is missing, and micromamba is not on PATH to install it"
        ))
    })?;
    let arguments = ["create", "--yes", "--channel", "conda-forge", package, "--prefix"];
    run_command(Command::new(manager).args(arguments).arg(prefix), "").map(drop)
}

/// Unpacks the packages instead of installing them, which would start a system service.
fn unpack_debian_etcd(directory: &Path) -> Result<()> {
    let script = r#"mkdir -p "$1" && cd "$1" && apt-get download etcd-server etcd-client &&
        for package in *.deb; do dpkg --extract "$package" . && rm "$package" || exit; done"#;
    run_command(Command::new("/bin/sh").args(["-c", script, "sh"]).arg(directory), "").map(drop)
}
