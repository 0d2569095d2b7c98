//! The SQL from which a catalog was compiled. A deployment stores it, and devices do not receive it.

use std::collections::{BTreeMap, BTreeSet};

use muster_plan::Type;
use serde::{Deserialize, Serialize};

/// Its JSON is [`muster_plan::Catalog::source`].
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct CatalogSource {
    pub queries_sql: String,
    pub mutations_sql: String,
    pub access_text: String,
    pub query_statements: Vec<QueryStatement>,
    /// By the name of each re-executed query.
    #[serde(default)]
    pub executables: BTreeMap<String, crate::ExecutableQuery>,
    /// The identities of the overloads that the database had, and of the objects that the queries use.
    pub known_identities: BTreeSet<String>,
}

/// A query as PostgreSQL can prepare it.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct QueryStatement {
    pub name: String,
    pub sql: String,
    pub parameter_types: Vec<Type>,
}
