//! What plans can rely on about a table, as `muster.table_states` describes it.

use std::collections::BTreeMap;
use std::sync::Arc;

use muster_catalog::ForeignKey;
use muster_plan::{EnumType, Name, QualifiedName, Type};
use serde::Deserialize;

#[derive(Clone, Debug, PartialEq, Deserialize)]
pub(crate) struct TableFacts {
    /// Why the change stream does not cover the table.
    pub problem: Option<String>,
    pub has_row_security: bool,
    pub columns: BTreeMap<Name, ColumnFacts>,
    /// The columns of each index that is unique after every row change.
    pub unique_keys: Vec<Vec<Name>>,
    /// The validated foreign keys.
    pub foreign_keys: Vec<ForeignKey>,
    /// It changes with the application's overloads, and is `None` without any.
    pub overload_version: Option<String>,
}

#[derive(Clone, Debug, PartialEq, Deserialize)]
pub(crate) struct ColumnFacts {
    #[serde(rename = "type")]
    pub type_description: TypeDescription,
    pub is_nullable: bool,
    /// The name and the locale. Like `is_deterministic`, it is `None` for a type without collations.
    pub collation: Option<String>,
    pub is_deterministic: Option<bool>,
}

/// A result of `muster.describe_type`.
#[derive(Clone, Debug, PartialEq, Deserialize)]
pub(crate) struct TypeDescription {
    id: u32,
    modifier: i32,
    is_array: bool,
    enum_type: Option<Arc<EnumType>>,
}

impl TypeDescription {
    pub fn has_modifier(&self) -> bool {
        self.modifier >= 0
    }

    pub fn to_type(&self) -> Type {
        let enum_type = self.enum_type.clone().map(Type::Enum);
        match (self.is_array, enum_type.or_else(|| Type::from_oid(self.id, self.modifier))) {
            (_, None) | (true, Some(Type::Array(_))) => {
                Type::from_other_name(QualifiedName::new("", ""))
            }
            (true, Some(element)) => Type::Array(Arc::new(element)),
            (false, Some(value_type)) => value_type,
        }
    }
}
