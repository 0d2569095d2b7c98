//! Whether an error is a verdict on its write or a condition of the database, and what the device may be told.
//!
//! Only an error's SQLSTATE and its structured fields decide, which no `lc_messages` changes. Where they
//! leave both possible, the database observes the cause. An error of the data or of a constraint rejects the
//! write unless a condition of the database is proven, and any other waits unless its arguments are.

use serde::Serialize;

/// These ask for another attempt, whoever raises them. `MU` is Muster's own class.
const TRANSIENT_PREFIXES: [&str; 10] =
    ["08", "40", "53", "57", "58", "XX", "MU", "25006", "55006", "55P03"];
/// PostgreSQL's classes that no value causes, apart from the codes that [`DatabaseError::choose_test`] names.
const CONDITION_CLASSES: [&str; 28] = [
    "03", "09", "0A", "0B", "0F", "0L", "0P", "0Z", "10", "24", "25", "26", "27", "28", "2B", "2F",
    "34", "38", "39", "3B", "3D", "3F", "42", "54", "55", "72", "F0", "HV",
];
/// PostgreSQL's source files that parse a value, and report a bad one as a syntax error or as unsupported.
const VALUE_PARSER_FILES: [&str; 9] = [
    "date.c",
    "jsonpath_gram.y",
    "jsonpath_scan.l",
    "regproc.c",
    "regexp.c",
    "timestamp.c",
    "tsquery.c",
    "tsvector_parser.c",
    "xml.c",
];
/// Those that report a row or an index entry as too large.
const ROW_SIZE_FILES: [&str; 3] = ["hio.c", "indextuple.c", "to_tsany.c"];
/// Those that report such errors for the code of a function.
const INTERPRETER_FILES: [&str; 4] = ["functions.c", "pl_exec.c", "plancache.c", "spi.c"];
/// PostgreSQL's functions that report an unknown time zone or role, or another bad value of a setting.
const LOOKUP_ROUTINES: [&str; 8] = [
    "DecodeTimezoneName",
    "call_string_check_hook",
    "parse_and_validate_value",
    "parse_sane_timezone",
    "timestamp_zone",
    "timestamptz_trunc_zone",
    "timestamptz_zone",
    "timetz_zone",
];
const REASON_LENGTH_MAX: usize = 1000;

/// The fields of PostgreSQL's `ErrorResponse`. An absent one is empty.
#[derive(Clone, Copy, Debug, Default)]
pub struct DatabaseError<'a> {
    pub sqlstate: &'a str,
    pub message: &'a str,
    pub detail: &'a str,
    pub column: &'a str,
    pub constraint: &'a str,
    /// The C function that has reported it.
    pub routine: &'a str,
    /// The base name of that function's source file.
    pub file: &'a str,
    /// It has a position in the text of a statement, so the parser has reported it.
    pub has_position: bool,
}

/// What the database must observe to reject a write. `errors.sql` implements each.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize)]
#[serde(rename_all = "snake_case")]
pub enum CauseTest {
    Always,
    Never,
    /// The write has given the values, and no default, sequence or later constraint fails by itself.
    Values,
    /// The error is about a part of an argument, which names nothing that has vanished since the deployment.
    Name,
    /// The invalid enum label is none that has vanished since the deployment.
    Label,
    /// Like `Name`, or the write succeeds with a trivial value in an argument's place.
    Argument,
}

/// What `muster.apply_push` does if a write fails with a certain SQLSTATE.
#[derive(Clone, Debug, PartialEq, Eq, Serialize)]
pub struct Diagnosis {
    pub test: CauseTest,
    pub rejection_reason: String,
    pub wait_reason: String,
}

impl DatabaseError<'_> {
    pub fn create_diagnosis(&self) -> Diagnosis {
        Diagnosis {
            test: self.choose_test(),
            rejection_reason: self.describe_error(true),
            wait_reason: self.describe_error(false),
        }
    }

    pub(crate) fn has_prefix(&self, prefixes: &[&str]) -> bool {
        prefixes.iter().any(|prefix| self.sqlstate.starts_with(prefix))
    }

    /// Whether it is a PL/pgSQL function's own `RAISE` or `ASSERT`, and no error in their expressions.
    fn is_raised(&self) -> bool {
        matches!(self.routine, "exec_stmt_raise" | "exec_stmt_assert")
    }

    fn choose_test(&self) -> CauseTest {
        use CauseTest::*;
        let is_in_files = |files: &[&str]| !self.has_position && files.contains(&self.file);
        match self.sqlstate {
            // An index names itself when a row is too large for it, unless it exceeds a page.
            "54000" if !self.constraint.is_empty() || is_in_files(&ROW_SIZE_FILES) => Always,
            // These are also the codes of a broken function, a damaged table, and exhausted transaction ids.
            "54000" | "54001" | "XX000" if !self.is_raised() => Argument,
            _ if self.has_prefix(&TRANSIENT_PREFIXES) => Never,
            _ if self.is_raised() => Always,
            // A policy has refused the row. A missing privilege has this code too.
            "42501" if self.routine == "ExecWithCheckOptions" => Always,
            // A procedure has tried to end the transaction, and a write is atomic.
            "2D000" => Always,
            // A sequence is exhausted.
            "2200H" => Never,
            "22023" if LOOKUP_ROUTINES.contains(&self.routine) => Name,
            "22P02" if self.routine == "enum_in" && self.has_position => Name,
            "22P02" if self.routine == "enum_in" => Label,
            _ if self.has_prefix(&["22", "23"]) => Values,
            "0A000" | "42601" if is_in_files(&VALUE_PARSER_FILES) => Always,
            "42602" | "42622" if !self.has_position => Always,
            // The types of extensions report a bad value like this.
            "42601" if !self.has_position && !is_in_files(&INTERPRETER_FILES) => Argument,
            "0A000" | "3F000" | "42601" | "42602" | "42622" | "42704" | "42883" | "42P01" => Name,
            _ if self.has_prefix(&CONDITION_CLASSES) => Never,
            // CASE without a branch (20), cardinality (21), WITH CHECK OPTION (44), PL/pgSQL (P0), and extensions' classes.
            _ => Always,
        }
    }

    /// The reason for the device. PostgreSQL's messages are kept only for the codes whose texts name
    /// objects and never quote a value.
    pub(crate) fn describe_error(&self, is_rejected: bool) -> String {
        let is_about_objects = self.has_prefix(&[
            "21", "23", "40", "44", "53", "55", "57", "22001", "22012", "2200H", "42501", "42703",
            "42804", "P0002", "P0003",
        ]);
        let reason = match self.sqlstate {
            _ if self.routine == "check_enable_rls" => {
                &format!("{}; the role of the nodes needs BYPASSRLS", self.message)
            }
            _ if self.is_raised() || is_about_objects => self.message,
            "22003" | "22008" | "22015" => "a value is out of range",
            _ if self.has_prefix(&["22"])
                || is_rejected && self.has_prefix(&["0A", "20", "3F", "42", "XX"]) =>
            {
                "a value is not valid"
            }
            _ if self.has_prefix(&["42"]) => "the mutation does not fit the schema of the database",
            "2D000" => "a procedure of a mutation cannot commit or roll back",
            _ if self.has_prefix(&["54"]) => "a limit of the database is exceeded",
            sqlstate => &format!("the database reported SQLSTATE {sqlstate}"),
        };
        reason.chars().take(REASON_LENGTH_MAX).collect()
    }
}

#[cfg(test)]
mod tests {
    use super::CauseTest::*;
    use super::*;

    #[test]
    fn equal_sqlstates_are_told_apart_by_their_fields_and_never_by_their_message() {
        let cases = [
            ("42501", "exec_stmt_raise", "pl_exec.c", false, Always),
            ("42501", "ExecWithCheckOptions", "execMain.c", false, Always),
            ("42501", "aclcheck_error", "aclchk.c", false, Never),
            ("40001", "exec_stmt_raise", "pl_exec.c", false, Never),
            ("XX000", "exec_stmt_raise", "pl_exec.c", false, Never),
            ("XX000", "pg_error", "lwgeom_pg.c", false, Argument),
            ("22023", "jsonb_array_length", "jsonfuncs.c", false, Values),
            ("22023", "call_string_check_hook", "guc.c", false, Name),
            ("42601", "makepol", "tsquery.c", false, Always),
            ("42601", "parse_ltree", "ltree_io.c", false, Argument),
            ("42601", "scanner_yyerror", "scan.l", true, Name),
            ("42601", "exec_stmt_execsql", "pl_exec.c", false, Name),
            ("42703", "errorMissingColumn", "parse_relation.c", true, Never),
        ];
        for (sqlstate, routine, file, has_position, expected) in cases {
            for message in ["", "violates row-level security policy \"tsquery\" RAISE"] {
                let fields =
                    DatabaseError { sqlstate, routine, file, message, ..Default::default() };
                let error = DatabaseError { has_position, ..fields };
                assert_eq!(error.choose_test(), expected, "{error:?}");
            }
        }
    }

    #[test]
    fn reason_has_a_message_that_can_quote_a_value_only_if_a_function_has_raised_it() {
        for (routine, is_shown) in [("pg_strtoint32", false), ("exec_stmt_raise", true)] {
            let error = DatabaseError {
                sqlstate: "22P02",
                message: "secret",
                routine,
                ..Default::default()
            };
            let Diagnosis { rejection_reason, wait_reason, .. } = error.create_diagnosis();
            assert_eq!([rejection_reason, wait_reason].map(|text| text == "secret"), [is_shown; 2]);
        }
    }
}
