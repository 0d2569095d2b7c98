//! The database set-up that the benchmarks share.

use std::path::{Path, PathBuf};

use anyhow::{Context, Result};
use muster_cluster::{SeedOptions, SeededDatabase, seed_database};

pub fn get_app_directory(app: &str) -> PathBuf {
    Path::new(env!("CARGO_MANIFEST_DIR")).join("../../examples").join(app)
}

pub fn seed_app(app_directory: &Path, row_count: u64, device_count: u64) -> Result<SeededDatabase> {
    let variables = [
        ("rows", row_count.to_string()),
        ("devices", device_count.to_string()),
        ("depot_size_zipf", "0.5".to_owned()),
    ];
    let variables = variables.map(|(name, value)| (name.to_owned(), value)).into();
    let options = SeedOptions { app_directory: app_directory.to_owned(), variables };
    Ok(seed_database(&options, &|line| eprintln!("{line}"))?)
}

pub fn parse_settings(texts: &[String]) -> Result<Vec<(String, String)>> {
    (texts.iter())
        .map(|text| text.split_once('=').map(|(name, value)| (name.into(), value.into())))
        .collect::<Option<_>>()
        .context("--set needs NAME=VALUE")
}
