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
    /// `char(n)`, whose texts are padded to `n` characters. With 0, their padding is unknown.
    Char(u32),
    /// Any other type. Only PostgreSQL can compare its values.
    Other(Arc<OtherType>),
}

#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct OtherType {
    /// Empty in the change stream, which does not name types.
    pub name: QualifiedName,
    /// A value is its text form, as for `citext`. Otherwise it is in PostgreSQL's binary format.
    pub is_text: bool,
}

/// The OID of each built-in type, the OID of its array type, and the type.
const BUILT_IN_TYPES: [(u32, u32, Type); 19] = [
    (16, 1000, Type::Bool),
    (17, 1001, Type::Bytes),
    (20, 1016, Type::Int8),
    (21, 1005, Type::Int2),
    (23, 1007, Type::Int4),
    (25, 1009, Type::Text(None)),
    (114, 199, Type::Json),
    (700, 1021, Type::Float4),
    (701, 1022, Type::Float8),
    (1042, 1014, Type::Char(0)),
    (VARCHAR_OID, VARCHAR_ARRAY_OID, Type::Text(None)),
    (1082, 1182, Type::Date),
    (1083, 1183, Type::Time),
    (1114, 1115, Type::Timestamp),
    (1184, 1185, Type::TimestampTz),
    (1186, 1187, Type::Interval),
    (1700, 1231, Type::Numeric(None)),
    (2950, 2951, Type::Uuid),
    (3802, 3807, Type::Jsonb),
];
const VARCHAR_OID: u32 = 1043;
const VARCHAR_ARRAY_OID: u32 = 1015;
const VARCHAR_LENGTH_MAX: u32 = 10_485_760;

impl Type {
    /// The built-in type with this OID. The precision of time types is not kept.
    pub fn from_oid(oid: u32, type_modifier: i32) -> Option<Type> {
        let (_, array_oid, base) = BUILT_IN_TYPES
            .into_iter()
            .find(|(scalar_oid, array_oid, _)| oid == *scalar_oid || oid == *array_oid)?;
        // A modifier is offset by the 4 bytes of a varlena header.
        let modifier = type_modifier.checked_sub(4).and_then(|value| u32::try_from(value).ok());
        let scalar = match base {
            Type::Numeric(_) => Type::Numeric(modifier.map(|modifier| {
                // The scale is an 11-bit signed integer.
                ((modifier >> 16) as u16, (modifier as i16) << 5 >> 5)
            })),
            Type::Char(_) => Type::Char(modifier.unwrap_or(0)),
            // PostgreSQL has no operator between varchar[] and text[], so they must stay distinct.
            _ if oid == VARCHAR_ARRAY_OID => Type::Text(modifier.or(Some(VARCHAR_LENGTH_MAX))),
            _ if oid == VARCHAR_OID => Type::Text(modifier),
            _ => base,
        };
        Some(if oid == array_oid { Type::Array(scalar.into()) } else { scalar })
    }

    /// The type of a column or a result that has no variant of its own.
    pub fn from_other_name(name: QualifiedName) -> Type {
        Type::Other(Arc::new(OtherType { is_text: matches!(&*name.name, "citext" | "text"), name }))
    }

    /// Generated code reads a column only if its type has the expected family. The types of one
    /// family differ only in their range.
    pub fn get_family_name(&self) -> String {
        match self {
            Type::Int2 | Type::Int4 | Type::Int8 => "integer".into(),
            Type::Float4 | Type::Float8 => "float".into(),
            Type::Numeric(_) => "numeric".into(),
            Type::Text(_) | Type::Char(_) => "text".into(),
            Type::Json | Type::Jsonb => "json".into(),
            // A migration can replace an enum by one with another name.
            Type::Enum(_) => "enum".into(),
            Type::Array(element) => element.get_family_name() + "[]",
            _ => self.to_sql(),
        }
    }

    pub fn to_sql(&self) -> String {
        match self {
            Type::Bool => "boolean",
            Type::Int2 => "smallint",
            Type::Int4 => "integer",
            Type::Int8 => "bigint",
            Type::Float4 => "real",
            Type::Float8 => "double precision",
            Type::Numeric(None) => "numeric",
            Type::Numeric(Some((precision, scale))) => {
                return format!("numeric({precision}, {scale})");
            }
            Type::Text(None) => "text",
            Type::Text(Some(length)) => return format!("varchar({length})"),
            Type::Bytes => "bytea",
            Type::Uuid => "uuid",
            Type::Date => "date",
            Type::Time => "time",
            Type::Timestamp => "timestamp",
            Type::TimestampTz => "timestamptz",
            Type::Interval => "interval",
            Type::Json => "json",
            Type::Jsonb => "jsonb",
            Type::Char(_) => "bpchar",
            Type::Other(other) => return other.name.to_sql(),
            Type::Enum(enum_type) => return enum_type.name.to_sql(),
            Type::Array(element) => return element.to_sql() + "[]",
        }
        .to_owned()
    }

    /// Whether `<` and ORDER BY are supported.
    pub fn is_sortable(&self) -> bool {
        !matches!(self.get_scalar_type(), Type::Json | Type::Jsonb | Type::Char(_) | Type::Other(_))
    }

    /// Whether `=` and GROUP BY are supported.
    pub fn has_equality(&self) -> bool {
        !matches!(self.get_scalar_type(), Type::Json | Type::Char(0) | Type::Other(_))
    }

    /// Whether a COLLATE clause applies: text, or an array of text.
    pub fn is_collatable(&self) -> bool {
        matches!(self.get_scalar_type(), Type::Text(_) | Type::Char(_))
    }

    /// Whether its values are in PostgreSQL's binary format, which a device cannot read.
    pub fn is_opaque(&self) -> bool {
        matches!(self, Type::Other(other) if !other.is_text)
    }

    pub fn is_citext(&self) -> bool {
        matches!(self, Type::Other(other) if &*other.name.name == "citext")
    }

    /// Whether it is `bit` or `bit varying`.
    pub fn is_bit_string(&self) -> bool {
        let Type::Other(other) = self else { return false };
        matches!((&*other.name.schema, &*other.name.name), ("pg_catalog", "bit" | "varbit"))
    }

    pub fn is_integer(&self) -> bool {
        matches!(self, Type::Int2 | Type::Int4 | Type::Int8)
    }

    pub fn is_number(&self) -> bool {
        self.is_integer() || self.is_float() || matches!(self, Type::Numeric(_))
    }

    pub fn is_float(&self) -> bool {
        matches!(self, Type::Float4 | Type::Float8)
    }

    /// The element type of an array; otherwise the type itself.
    pub fn get_scalar_type(&self) -> &Type {
        match self {
            Type::Array(element) => element,
            scalar => scalar,
        }
    }

    /// The type without its length, precision or scale.
    pub fn strip_modifier(&self) -> Type {
        match self {
            Type::Numeric(_) => Type::Numeric(None),
            Type::Text(_) => Type::Text(None),
            Type::Char(_) => Type::Char(0),
            Type::Array(element) => Type::Array(element.strip_modifier().into()),
            other => other.clone(),
        }
    }
}

/// An enumerated type. Its values are [`crate::Value::Text`] labels.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct EnumType {
    pub name: QualifiedName,
    /// The labels in sort order.
    pub labels: Vec<Name>,
}

/// The order, equality and letter case of text values.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum Collation {
    /// Byte order: `"C"`, and every type other than text.
    #[default]
    C,
    /// A deterministic ICU collation.
    Icu { name: QualifiedName, locale: Name },
    /// A libc, builtin or nondeterministic collation.
    Other { name: QualifiedName, locale: Name, is_deterministic: bool },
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

    pub fn to_sql(&self) -> String {
        format!("{}.{}", quote_identifier(&self.schema), quote_identifier(&self.name))
    }
}

impl std::fmt::Display for QualifiedName {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        write!(formatter, "{}.{}", self.schema, self.name)
    }
}

impl Collation {
    /// The name to write after COLLATE.
    pub fn to_sql(&self) -> String {
        match self {
            Collation::C => quote_identifier("C"),
            Collation::Icu { name, .. } | Collation::Other { name, .. } => name.to_sql(),
        }
    }
}

pub fn quote_identifier(identifier: &str) -> String {
    format!("\"{}\"", identifier.replace('"', "\"\""))
}

/// A string constant that is correct under either setting of `standard_conforming_strings`.
pub fn quote_literal(text: &str) -> String {
    let prefix = if text.contains('\\') { "E" } else { "" };
    format!("{prefix}'{}'", text.replace('\\', "\\\\").replace('\'', "''"))
}
