//! The PostgreSQL types that plans can name.

use std::sync::Arc;

use serde::{Deserialize, Serialize};

/// A column, table, parameter or definition name.
pub type Name = Arc<str>;

/// A PostgreSQL type. A domain is represented by its base type.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum Type {
    Bool,
    Int2,
    Int4,
    Int8,
    Float4,
    Float8,
    /// `numeric`, with the `(precision, scale)` to which a cast or an assignment rounds.
    Numeric(Option<(u16, i16)>),
    /// `text`, or `varchar` with its maximum length in characters.
    Text(Option<u32>),
    Bytes,
    Uuid,
    Date,
    Time,
    Timestamp,
    TimestampTz,
    Interval,
    Json,
    Jsonb,
    Enum(Arc<EnumType>),
    /// A one-dimensional array.
    Array(Arc<Type>),
}

/// An enumerated type. Its values are [`crate::Value::Text`] labels.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct EnumType {
    pub name: QualifiedName,
    /// The labels in sort order.
    pub labels: Vec<Name>,
}

/// The order of text values. Equality is bytewise under every supported collation.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum Collation {
    /// Byte order: `"C"`, and every type other than text.
    #[default]
    C,
    /// A deterministic ICU collation.
    Icu { name: QualifiedName, locale: Name },
}

/// The schema and name of a table, type or collation, unquoted.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct QualifiedName {
    pub schema: Name,
    pub name: Name,
}

impl QualifiedName {
    pub fn new(schema: &str, name: &str) -> Self {
        Self { schema: schema.into(), name: name.into() }
    }
}

impl std::fmt::Display for QualifiedName {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        write!(formatter, "{}.{}", self.schema, self.name)
    }
}
