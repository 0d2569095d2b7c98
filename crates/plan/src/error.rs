//! The errors of decoding, parsing and evaluation.

use crate::validation::describe_input;
use crate::{Name, Type};

/// Bytes that are not a valid encoded row, patch or PostgreSQL binary value.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum DecodeError {
    #[error("the encoded value is truncated")]
    Truncated,
    #[error("the encoded value has the unknown tag {0}")]
    UnknownTag(u8),
    #[error("arrays are nested more than {} levels deep", crate::ARRAY_DEPTH_MAX)]
    TooDeep,
    #[error("the encoded value is invalid: {0}")]
    Invalid(&'static str),
    /// A valid PostgreSQL value that [`crate::Value`] cannot represent.
    #[error("only one-dimensional arrays with lower bound 1 are supported")]
    UnsupportedArray,
}

/// Text, JSON or a value that does not belong to the expected type.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
#[error("{input} {problem}")]
pub struct ValueError {
    input: Box<str>,
    problem: Box<str>,
}

impl ValueError {
    pub(crate) fn new(value_type: &Type, input: &str) -> Self {
        const CHARACTER_COUNT_MAX: usize = 80;
        let excerpt: String = input.chars().take(CHARACTER_COUNT_MAX).collect();
        Self::from_description(value_type, &format!("{excerpt:?}"))
    }

    /// The JSON value is of the wrong kind, whatever its content.
    pub(crate) fn from_json_kind(value_type: &Type, json: &serde_json::Value) -> Self {
        let kind = match json {
            serde_json::Value::Null => "null",
            serde_json::Value::Bool(_) => "boolean",
            serde_json::Value::Number(_) => "number",
            serde_json::Value::String(_) => "string",
            serde_json::Value::Array(_) => "array",
            serde_json::Value::Object(_) => "object",
        };
        Self::from_description(value_type, &format!("a JSON {kind}"))
    }

    /// The JSON document is not `expected`, which is what a statement reads it as.
    pub(crate) fn from_expected_json(expected: &str) -> Self {
        Self { input: "the document".into(), problem: format!("is not {expected}").into() }
    }

    fn from_description(value_type: &Type, input: &str) -> Self {
        let (type_name, expected) = (value_type.to_sql(), describe_input(value_type));
        let problem = format!("is not a valid {type_name}: expected {expected}").into();
        Self { input: input.into(), problem }
    }
}

/// An expression failed, as it does in PostgreSQL. It never holds a value: devices get its text, and
/// the value may be of a column or a row that they must not read.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum EvaluationError {
    #[error("division by zero")]
    DivisionByZero,
    #[error("{0} out of range")]
    OutOfRange(&'static str),
    #[error("{0}")]
    InvalidArgument(&'static str),
    #[error("a value {0}")]
    InvalidValue(Box<str>),
    /// A device cannot predict the result of a delegated operation.
    #[error("only PostgreSQL can evaluate this operation")]
    Unpredictable,
    /// The plan does not describe the values, for example after a column changed its type.
    #[error("a value does not have the type that the plan declares")]
    TypeMismatch,
}

impl From<ValueError> for EvaluationError {
    fn from(error: ValueError) -> Self {
        Self::InvalidValue(error.problem)
    }
}

/// The arguments or claims do not fit a definition's parameters.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum ArgumentError {
    #[error("argument \"{0}\" is missing")]
    Missing(Name),
    #[error("argument {0:?} is not a parameter of this definition")]
    Unexpected(String),
    #[error("the name of an argument is repeated, or is not valid Unicode")]
    InvalidNames,
    #[error("argument \"{name}\": {source}")]
    Invalid { name: Name, source: ValueError },
    #[error("expected {expected} arguments, received {actual}")]
    WrongCount { expected: usize, actual: usize },
    #[error("the token has no claim \"{0}\"")]
    MissingClaim(Name),
    #[error("claim \"{name}\": {source}")]
    InvalidClaim { name: Name, source: ValueError },
}

/// Bytes that are not a catalog of this version.
#[derive(Debug, thiserror::Error)]
pub enum CatalogError {
    #[error("the catalog is not valid: {0}")]
    Json(#[from] serde_json::Error),
    #[error("the catalog has format version {0}, expected {expected}", expected = crate::Catalog::FORMAT_VERSION)]
    UnsupportedVersion(u32),
}

impl EvaluationError {
    /// An error that was deferred, and whose cause was not kept.
    pub const FAILED_OPERATION: Self = Self::InvalidArgument(
        "division by zero, an overflow, or an invalid operand of a cast or function",
    );
}
