//! Keeps the known issues and the tests that are expected to fail in step.

use std::collections::BTreeSet;
use std::fs;

use anyhow::{Context, ensure};

use crate::command::{create_command, get_repository_root};

pub fn check_list() -> anyhow::Result<()> {
    let (listed, tests) = (list_documented_names()?, list_expected_failures()?);
    let unlisted: Vec<_> = tests.difference(&listed).collect();
    ensure!(unlisted.is_empty(), "the known issues of README.md lack the tests {unlisted:?}");
    let outdated: Vec<_> = listed.difference(&tests).collect();
    ensure!(outdated.is_empty(), "the known issues {outdated:?} are not expected to fail");
    Ok(())
}

/// Returns the code spans in the last column of the tables in the README's last section.
fn list_documented_names() -> anyhow::Result<BTreeSet<String>> {
    let readme = fs::read_to_string(get_repository_root().join("README.md"))?;
    let (_, section) =
        readme.split_once("## Known issues").context("README.md has no known issues")?;
    let cells = section.lines().filter_map(|row| row.rsplit('|').nth(1));
    Ok(cells.flat_map(|cell| cell.split('`').skip(1).step_by(2)).map(str::to_owned).collect())
}

/// Returns the scripts with `known_failure`, and the Rust tests with `should_panic`.
fn list_expected_failures() -> anyhow::Result<BTreeSet<String>> {
    let scripts = run_grep("-l --include=*.py known_failure=\" testing/reproducers")?;
    let tests =
        run_grep("-h -A1 --no-group-separator --include=*.rs #.should_panic crates testing")?;
    let script_names = scripts.lines().filter_map(|path| path.rsplit('/').next());
    let declarations = tests.lines().map(str::trim).filter(|line| !line.starts_with('#'));
    let test_names =
        declarations.filter_map(|line| line.rsplit("fn ").next()?.split(['(', ',']).next());
    Ok(script_names.chain(test_names).map(str::to_owned).collect())
}

fn run_grep(arguments: &str) -> anyhow::Result<String> {
    let output = create_command("grep", &format!("-r {arguments}")).output()?;
    Ok(String::from_utf8(output.stdout)?)
}
