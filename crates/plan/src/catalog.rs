//! The compiled definitions of one application version.

use std::sync::Arc;

use serde::{Deserialize, Serialize};

use crate::{CatalogError, ComposedQuery, MutationPlan, Name, QualifiedName, QueryPlan, Type};

/// A hash of a definition's name and plan, or of a catalog's definitions. It is the same in every
/// database that has the same schema.
#[derive(
    Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize,
)]
pub struct DefinitionId(pub [u8; 8]);

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Catalog {
    pub format_version: u32,
    pub id: DefinitionId,
    /// The deployed catalog that a node has rewritten into this one, after a change of the schema.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub adapted_from: Option<DefinitionId>,
    pub queries: Vec<Arc<QueryPlan>>,
    pub mutations: Vec<Arc<MutationPlan>>,
    /// They are not part of a query's id, so declaring one keeps installed applications working.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub secured_tables: Vec<SecuredTable>,
    /// Their parts are among `queries`.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub composed_queries: Vec<Arc<ComposedQuery>>,
    /// The JSON of the SQL that it has just been compiled from, which a deployment stores beside it.
    #[serde(skip)]
    pub source: Option<Arc<str>>,
    /// They are part of no definition's id.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub attachment_columns: Vec<crate::AttachmentColumn>,
    /// The major and minor version of the node that has sent it, from 0.5 on. A node drops the members that it does not know.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub sender_version: Option<[u32; 2]>,
}

fn get_own_version() -> [u32; 2] {
    [env!("CARGO_PKG_VERSION_MAJOR"), env!("CARGO_PKG_VERSION_MINOR")]
        .map(|number| number.parse().unwrap_or_default())
}

/// A query may read this table although it has row-level security.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct SecuredTable {
    pub query: Name,
    pub table: QualifiedName,
    /// `None` if the query's own SQL replaces the policies.
    pub compiled: Option<CompiledPolicies>,
}

/// The policies that are part of a plan.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct CompiledPolicies {
    pub role: String,
    /// It changes with the conditions that apply to the role.
    pub fingerprint: String,
    /// The query's own SQL is known to name the table, so the role needs USAGE on its schema.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub is_named: bool,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Parameter {
    /// The argument's name, or the claim's name without the `auth_` prefix.
    pub name: Name,
    pub value_type: Type,
    /// The value comes from the verified token and not from the device.
    pub is_claim: bool,
    /// The dots in the claim's name do not select a member, as in a policy's `->> 'a.b'`.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub has_literal_dots: bool,
    /// The device computes the value. A device of 0.3.0 refuses the query, for a missing argument.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub device_value: Option<Box<crate::DeviceValue>>,
}

impl Parameter {
    /// The name after the colon in the application's SQL.
    pub fn get_sql_name(&self) -> String {
        format!("{}{}", if self.is_claim { "auth_" } else { "" }, self.name)
    }
}

impl Catalog {
    pub const FORMAT_VERSION: u32 = 1;

    pub fn from_json(json: &[u8]) -> Result<Catalog, CatalogError> {
        #[derive(Deserialize)]
        struct Header {
            format_version: u32,
        }
        match serde_json::from_slice::<Header>(json)?.format_version {
            Self::FORMAT_VERSION => {
                let mut catalog: Catalog = serde_json::from_slice(json)?;
                // A catalog of version 0.1.0 does not list them.
                crate::propagate_derived_orders(&mut catalog.queries);
                Ok(catalog)
            }
            version => Err(CatalogError::UnsupportedVersion(version)),
        }
    }

    pub fn to_json(&self) -> Vec<u8> {
        serde_json::to_vec(self).expect("a catalog has no map and no fallible serializer")
    }

    /// The JSON that a node sends to a device.
    pub fn to_served_json(&self) -> Vec<u8> {
        Self { sender_version: Some(get_own_version()), ..self.clone() }.to_json()
    }

    /// Whether the node that has sent it knew every member that this release does.
    pub fn is_served_whole(&self) -> bool {
        self.sender_version >= Some(get_own_version())
    }

    pub fn find_query(&self, name: &str) -> Option<&Arc<QueryPlan>> {
        self.queries.iter().find(|plan| &*plan.name == name)
    }

    pub fn find_composed_query(&self, name: &str) -> Option<&Arc<ComposedQuery>> {
        self.composed_queries.iter().find(|query| &*query.name == name)
    }

    /// The composed query `name`, and those that are derived from it.
    pub fn iter_composed_queries(&self, name: &str) -> impl Iterator<Item = &Arc<ComposedQuery>> {
        let queries = self.composed_queries.iter();
        queries.filter(move |query| &*query.name == name || query.find_parent_name() == Some(name))
    }

    pub fn list_output_columns(&self, name: &str) -> Option<Vec<(Name, Type)>> {
        let Some(query) = self.find_composed_query(name) else {
            return Some(self.find_query(name)?.get_output_columns());
        };
        Some(
            query
                .columns
                .iter()
                .map(|column| (column.name.clone(), column.value_type.clone()))
                .collect(),
        )
    }

    pub fn has_query(&self, name: &str) -> bool {
        self.find_query(name).is_some() || self.find_composed_query(name).is_some()
    }

    /// The plan of the query `name`, or those of its parts.
    pub fn iter_parts(&self, name: &str) -> impl Iterator<Item = &Arc<QueryPlan>> {
        let parent_name = self.find_composed_query(name).and_then(|query| query.find_parent_name());
        self.queries
            .iter()
            .filter(move |query| query.get_definition_name() == parent_name.unwrap_or(name))
    }

    pub fn iter_secured_tables(
        &self,
        query: &str,
        table: &QualifiedName,
    ) -> impl Iterator<Item = &SecuredTable> {
        self.secured_tables.iter().filter(move |secured_table| {
            &*secured_table.query == query && secured_table.table == *table
        })
    }

    pub fn find_mutation(&self, name: &str) -> Option<&Arc<MutationPlan>> {
        self.mutations.iter().find(|plan| &*plan.name == name)
    }
}
