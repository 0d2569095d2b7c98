//! Decides whether a transaction runs again on its connection after an error.

use std::collections::BTreeMap;

use crate::errors::{DatabaseError, Diagnosis};
use crate::outcome::{Failure, TransactionResult};

/// The constraint name of an error with which the database makes a write wait. Its message is the reason.
const WAIT_CONSTRAINT: &str = "muster_wait";
/// The column name of such an error if the write has outlasted `lock_timeout`.
const LOCK_TIMEOUT_COLUMN: &str = "muster_lock_timeout";
/// `muster.check_column_version` has refused the session.
const OUTDATED_SESSION_SQLSTATE: &str = "MU103";
/// A serialization failure means that a concurrent write has committed, so the next attempt need not wait.
const SERIALIZATION_RETRY_COUNT_MAX: usize = 32;
/// A write can fail differently at each attempt.
const DIAGNOSIS_COUNT_MAX: usize = 3;
/// Another attempt would only wait for the same lock, time limit or resource.
const RESOURCE_PREFIXES: [&str; 4] = ["40P01", "53", "55P03", "57014"];
/// A write also waits if the procedure's own statements or its commit fail with one of these.
const SCHEMA_PREFIXES: [&str; 4] = ["23", "42", "54", "P0"];

#[derive(Debug)]
pub enum NextStep {
    Repeat,
    /// `EXCEPTION WHEN OTHERS` may have caught the lock timeout. The driver removes that timeout, repeats
    /// the transaction and cancels its lock waits, because no such handler catches a cancellation.
    RepeatWithoutLockTimeout,
    Finish(TransactionResult),
}

/// The attempts at one transaction.
pub struct Attempts {
    write_count: usize,
    serialization_retry_count: usize,
    diagnoses: BTreeMap<String, Diagnosis>,
    /// The error that has led to [`NextStep::RepeatWithoutLockTimeout`].
    lock_timeout: Option<Failure>,
}

impl Attempts {
    pub fn new(write_count: usize, is_serializable: bool) -> Self {
        let serialization_retry_count =
            if is_serializable { SERIALIZATION_RETRY_COUNT_MAX } else { 0 };
        Self {
            write_count,
            serialization_retry_count,
            diagnoses: BTreeMap::new(),
            lock_timeout: None,
        }
    }

    /// By SQLSTATE, what the next attempt does if its write fails.
    ///
    /// PL/pgSQL cannot read the fields that decide, and the node cannot tell a write's error from one of
    /// the procedure's own statements. So the node classifies, and the database applies that to a write.
    pub fn get_diagnoses(&self) -> &BTreeMap<String, Diagnosis> {
        &self.diagnoses
    }

    pub fn handle_error(&mut self, error: &DatabaseError) -> NextStep {
        let is_wait = error.constraint == WAIT_CONSTRAINT;
        if error.sqlstate == OUTDATED_SESSION_SQLSTATE {
            return NextStep::Finish(TransactionResult::OutdatedSession);
        } else if error.sqlstate == "40001" && self.serialization_retry_count > 0 {
            self.serialization_retry_count -= 1;
            return NextStep::Repeat;
        }
        if self.write_count == 1 {
            if is_wait && error.column == LOCK_TIMEOUT_COLUMN && self.lock_timeout.is_none() {
                self.lock_timeout = Some(create_failure(error));
                return NextStep::RepeatWithoutLockTimeout;
            } else if !is_wait
                && !error.has_prefix(&RESOURCE_PREFIXES)
                && !self.diagnoses.contains_key(error.sqlstate)
                && self.diagnoses.len() < DIAGNOSIS_COUNT_MAX
            {
                self.diagnoses.insert(error.sqlstate.to_owned(), error.create_diagnosis());
                return NextStep::Repeat;
            }
        }
        let lock_timeout = self.lock_timeout.take().filter(|_| error.sqlstate == "57014");
        let failure = lock_timeout.unwrap_or_else(|| create_failure(error));
        NextStep::Finish(TransactionResult::Failed(failure))
    }
}

fn create_failure(error: &DatabaseError) -> Failure {
    let sqlstate = error.sqlstate.to_owned();
    if error.constraint == WAIT_CONSTRAINT {
        let (reason, detail) = (error.message.to_owned(), error.detail.to_owned());
        return Failure { wait_code: Some(sqlstate), reason, detail };
    }
    let is_wait = error.has_prefix(&RESOURCE_PREFIXES) || error.has_prefix(&SCHEMA_PREFIXES);
    let reason = error.describe_error(false);
    Failure {
        reason: if is_wait { reason } else { format!("{reason} (SQLSTATE {sqlstate})") },
        wait_code: is_wait.then_some(sqlstate),
        detail: [error.message, error.detail].join("\n").trim_end().to_owned(),
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn create_error(sqlstate: &str) -> DatabaseError<'_> {
        DatabaseError { sqlstate, ..Default::default() }
    }

    #[track_caller]
    fn read_wait_code(step: NextStep) -> Option<String> {
        let NextStep::Finish(TransactionResult::Failed(failure)) = step else { panic!("{step:?}") };
        failure.wait_code
    }

    #[test]
    fn error_that_recurs_despite_its_diagnosis_is_not_the_writes() {
        let mut attempts = Attempts::new(1, false);
        assert!(matches!(attempts.handle_error(&create_error("55000")), NextStep::Repeat));
        assert!(attempts.get_diagnoses().contains_key("55000"));
        assert_eq!(read_wait_code(attempts.handle_error(&create_error("55000"))), None);
    }

    #[test]
    fn error_of_several_writes_gets_no_diagnosis() {
        let mut attempts = Attempts::new(2, false);
        read_wait_code(attempts.handle_error(&create_error("22003")));
        assert!(attempts.get_diagnoses().is_empty());
    }

    #[test]
    fn cancelled_lock_wait_is_reported_as_the_lock_timeout() {
        let mut attempts = Attempts::new(1, false);
        let (constraint, column) = (WAIT_CONSTRAINT, LOCK_TIMEOUT_COLUMN);
        let step =
            attempts.handle_error(&DatabaseError { constraint, column, ..create_error("55P03") });
        assert!(matches!(step, NextStep::RepeatWithoutLockTimeout));
        assert_eq!(read_wait_code(attempts.handle_error(&create_error("57014"))).unwrap(), "55P03");
    }

    #[test]
    fn attempts_end_whatever_the_errors_are() {
        let mut attempts = Attempts::new(1, true);
        let sqlstates = (0..1000).map(|number| match number % 2 {
            0 => "40001".to_owned(),
            _ => format!("WK{number:03}"),
        });
        let mut steps = sqlstates.map(|sqlstate| attempts.handle_error(&create_error(&sqlstate)));
        assert!(steps.any(|step| matches!(step, NextStep::Finish(_))));
    }
}
