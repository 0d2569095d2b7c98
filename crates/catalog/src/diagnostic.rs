//! Refusals and warnings.

use std::fmt;
use std::path::PathBuf;

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Severity {
    /// The definition is refused, and no catalog is produced.
    Error,
    Warning,
}

/// A problem at one line of an application's SQL, with the change that removes it.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Diagnostic {
    pub severity: Severity,
    pub file: PathBuf,
    /// Starts at 1.
    pub line: usize,
    /// The name of the query or mutation, if the line belongs to one.
    pub definition: Option<String>,
    pub message: String,
    pub fix: String,
}

impl fmt::Display for Diagnostic {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let severity = match self.severity {
            Severity::Error => "error",
            Severity::Warning => "warning",
        };
        write!(formatter, "{}:{}: {severity}: ", self.file.display(), self.line)?;
        if let Some(definition) = &self.definition {
            write!(formatter, "{definition}: ")?;
        }
        write!(formatter, "{}\n  fix: {}", self.message, self.fix)
    }
}

/// A [`Diagnostic`] before its file and definition are attached.
#[derive(Clone, Debug)]
pub(crate) struct Problem {
    pub line: usize,
    pub message: String,
    pub fix: String,
    /// The SQL may be valid although Muster cannot evaluate it. A mutation leaves such an
    /// expression to the server.
    pub is_unsupported: bool,
    /// The annotation that exempts the definition from this refusal of the access check.
    pub exemption: Option<String>,
    /// The line of `access.conf` that removes the problem, if it is true.
    pub declaration: Option<String>,
    /// It is the access check's verdict on the whole statement, so no other way to run that is tried.
    pub is_final: bool,
}

pub(crate) type Result<T, E = Problem> = std::result::Result<T, E>;

impl Problem {
    pub fn new(line: usize, message: impl Into<String>, fix: impl Into<String>) -> Self {
        Self {
            line,
            message: message.into(),
            fix: fix.into(),
            is_unsupported: false,
            exemption: None,
            declaration: None,
            is_final: false,
        }
    }

    pub fn unsupported(line: usize, message: impl Into<String>, fix: impl Into<String>) -> Self {
        Self { is_unsupported: true, ..Self::new(line, message, fix) }
    }

    pub fn too_deep(line: usize) -> Self {
        Self::new(line, "the statement is nested too deeply", "simplify the expression")
    }

    pub fn into_diagnostic(
        self,
        severity: Severity,
        file: &str,
        definition: Option<&str>,
    ) -> Diagnostic {
        Diagnostic {
            severity,
            file: file.into(),
            line: self.line,
            definition: definition.map(str::to_owned),
            message: self.message,
            fix: self.fix,
        }
    }
}
