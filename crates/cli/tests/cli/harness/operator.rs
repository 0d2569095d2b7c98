//! The operators' commands and a node's metrics.

use std::process::Output;

use super::*;

impl Deployment {
    /// Runs `muster ARGUMENTS --database-url URL`.
    pub fn try_command(&self, arguments: &[&str]) -> Output {
        run_muster(&[arguments, &["--database-url", &self.database_url]].concat())
    }

    /// Returns the standard output of a command that must succeed.
    #[track_caller]
    pub fn run_command(&self, arguments: &[&str]) -> String {
        expect_success(self.try_command(arguments))
    }

    #[track_caller]
    pub fn read_report(&self, arguments: &[&str]) -> Json {
        serde_json::from_str(&self.run_command(&[arguments, &["--json"]].concat())).unwrap()
    }
}

impl Node {
    /// The value of one series, such as `muster_refusals_total{code="Overloaded"}`; 0 if it has none.
    pub fn read_metric(&self, series: &str) -> f64 {
        let response = self.request_admin_path("/metrics").unwrap();
        let mut values =
            response.lines().filter_map(|line| line.strip_prefix(series)?.strip_prefix(' '));
        values.next().map_or(0.0, |value| value.parse().unwrap())
    }
}

#[track_caller]
pub fn expect_success(output: Output) -> String {
    assert!(output.status.success(), "{}", String::from_utf8_lossy(&output.stderr));
    String::from_utf8(output.stdout).unwrap()
}

/// Returns the standard error of a command that must fail with exit status 1.
#[track_caller]
pub fn expect_failure(output: Output) -> String {
    assert_eq!(output.status.code(), Some(1), "{}", String::from_utf8_lossy(&output.stdout));
    String::from_utf8(output.stderr).unwrap()
}

#[track_caller]
pub fn assert_contains(text: &str, expected: &str) {
    assert!(text.contains(expected), "expected {expected:?} in:\n{text}");
}
