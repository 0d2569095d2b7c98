//! What the compiler knows about a database.

use std::sync::LazyLock;

use muster_plan::{Name, QualifiedName, Type};
use serde::{Deserialize, Serialize};

/// SQL cannot spell this name, so no definition can name the table itself.
pub(crate) const CLOCK_NAME: [&str; 3] = ["", "muster", "clock"];

/// A query is checked before the table exists.
pub(crate) static CLOCK_TABLE: LazyLock<TableSchema> = LazyLock::new(|| {
    let columns = [
        ("unit", Type::Text(None)),
        ("instant", Type::TimestampTz),
        ("local_time", Type::Timestamp),
        ("local_date", Type::Date),
    ];
    let columns =
        columns.map(|(name, value_type)| ColumnSchema::new(name.into(), value_type, false, None));
    TableSchema {
        kind: TableKind::Table,
        primary_key: vec![0],
        indexes: vec![IndexSchema {
            columns: vec![Some(0)],
            is_unique: true,
            predicate: None,
            key_sql: Vec::new(),
        }],
        ..TableSchema::from_columns(QualifiedName::new("muster", "clock"), columns.into())
    }
});

/// The tables, types and collations of a database. Every list is sorted by name.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Schema {
    pub encoding: String,
    /// The schemas in which an unqualified name is looked up, in order.
    pub search_path: Vec<Name>,
    pub tables: Vec<TableSchema>,
    /// Enumerated types, and domains over supported types.
    pub types: Vec<NamedType>,
    /// The composite types that are no table's row type.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub composite_types: Vec<QualifiedName>,
    /// Includes `pg_catalog.default`, with the settings of the database.
    pub collations: Vec<CollationSchema>,
    /// The row-level security policies that apply to SELECT, sorted by table and condition.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub policies: Vec<PolicySchema>,
    #[serde(skip)]
    pub probes: crate::probes::Probes,
    /// What the application declares about these tables. A schema that was just loaded has nothing.
    #[serde(skip)]
    pub access: crate::AccessDeclarations,
    /// The functions and procedures that are not PostgreSQL's own.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub routines: Vec<RoutineSchema>,
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub overloads: Vec<crate::Overload>,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct RoutineSchema {
    pub name: QualifiedName,
    /// The name of each input, and its type if Muster supports it.
    pub arguments: Vec<(String, Option<Type>)>,
    /// It is neither IMMUTABLE nor part of an extension.
    #[serde(default)]
    pub can_access_rows: bool,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct PolicySchema {
    pub table: QualifiedName,
    pub is_permissive: bool,
    /// The roles that it applies to, also through membership, and that may read the table.
    pub roles: Vec<String>,
    /// The SQL of USING, with qualified names.
    pub condition: String,
}

impl PolicySchema {
    pub(crate) fn applies_to(&self, table: &QualifiedName, role: &str) -> bool {
        self.table == *table && self.roles.iter().any(|candidate| candidate == role)
    }

    /// Equal exactly if the same conditions among `policies` apply to `table` and `role`.
    pub fn create_fingerprint(policies: &[Self], table: &QualifiedName, role: &str) -> String {
        let applicable = policies.iter().filter(|policy| policy.applies_to(table, role));
        let conditions: Vec<_> = applicable
            .map(|applicable| (applicable.is_permissive, &applicable.condition))
            .collect();
        let json = serde_json::to_vec(&conditions).expect("booleans and strings are serializable");
        blake3::hash(&json).to_hex()[..32].to_owned()
    }
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct TableSchema {
    pub name: QualifiedName,
    pub kind: TableKind,
    pub has_row_security: bool,
    pub columns: Vec<ColumnSchema>,
    /// Indexes into `columns`. Empty if the table has no primary key or a deferrable one.
    pub primary_key: Vec<usize>,
    pub indexes: Vec<IndexSchema>,
    /// The validated foreign keys.
    pub foreign_keys: Vec<ForeignKey>,
    /// Those that some rows may violate: they are NOT VALID, or declared on a partition.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub unvalidated_foreign_keys: Vec<ForeignKey>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum TableKind {
    /// An ordinary or partitioned table.
    Table,
    Partition,
    /// A table from which others inherit, other than by partitioning.
    InheritanceParent,
    /// An unlogged table, or a partitioned table with an unlogged partition.
    Unlogged,
    /// A foreign table, or a partitioned table with a foreign partition.
    Foreign,
    /// A view or materialized view.
    View,
    /// The result of a catalog query, read by a derived query.
    Query,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct ColumnSchema {
    pub name: Name,
    /// `None` if Muster does not support the type.
    pub value_type: Option<Type>,
    /// The type as PostgreSQL prints it.
    pub type_name: String,
    /// The declared type, if that is a domain or an array of one.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub domain: Option<QualifiedName>,
    pub is_nullable: bool,
    pub collation: Option<QualifiedName>,
    pub default: ColumnDefault,
    /// A constraint compares its value with another column's or another row's.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub is_constrained_by_others: bool,
    /// Without a `value_type`, the type under which a query can pass its values to PostgreSQL. In a
    /// query's result, the type whose text form the column has.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub opaque_type: Option<Type>,
    /// The SQL of a generated column's expression, with qualified names.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub generation: Option<String>,
    /// See [`muster_plan::SqlCall::type_modifier`]. It can be that of the column's domain.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub type_modifier: Option<i32>,
}

impl ColumnSchema {
    pub(crate) fn new(
        name: Name,
        value_type: Type,
        is_nullable: bool,
        collation: Option<QualifiedName>,
    ) -> Self {
        Self {
            name,
            type_name: value_type.to_sql(),
            domain: None,
            value_type: Some(value_type),
            is_nullable,
            collation,
            default: ColumnDefault::None,
            is_constrained_by_others: false,
            opaque_type: None,
            generation: None,
            type_modifier: None,
        }
    }

    pub(crate) fn get_query_type(&self) -> Option<&Type> {
        self.value_type.as_ref().or(self.opaque_type.as_ref())
    }
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum ColumnDefault {
    None,
    /// The SQL of the column's default, or of its domain's.
    Expression(String),
    Identity,
    Generated,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct IndexSchema {
    /// The key columns, as indexes into the table's columns; `None` for an expression.
    pub columns: Vec<Option<usize>>,
    /// Uniqueness holds after every row change: the index is unique and not deferrable.
    pub is_unique: bool,
    /// The SQL of a partial index's predicate.
    pub predicate: Option<String>,
    /// The SQL of each key column of a unique index that is deferrable or has an expression.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub key_sql: Vec<String>,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct ForeignKey {
    pub referenced_table: QualifiedName,
    /// `(own column, referenced column)`.
    pub columns: Vec<(Name, Name)>,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct NamedType {
    pub name: QualifiedName,
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub is_domain: bool,
    pub value_type: Type,
    pub collation: Option<QualifiedName>,
    /// The modifier of a domain that rounds a time or an interval, which `value_type` does not show.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub type_modifier: Option<i32>,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct CollationSchema {
    pub name: QualifiedName,
    pub provider: CollationProvider,
    /// The locale that orders text.
    pub locale: String,
    /// The locale that maps letter case.
    pub ctype: String,
    pub is_deterministic: bool,
    /// The collation has custom ICU rules.
    pub has_rules: bool,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum CollationProvider {
    Libc,
    Icu,
    Builtin,
}

impl Schema {
    /// The routines that a call of `name` can refer to.
    pub(crate) fn iter_routines(&self, name: &str) -> impl Iterator<Item = &RoutineSchema> {
        self.routines.iter().filter(move |routine| match name.split_once('.') {
            Some(parts) => parts == (&*routine.name.schema, &*routine.name.name),
            None => *routine.name.name == *name && self.search_path.contains(&routine.name.schema),
        })
    }

    pub(crate) fn find_table(&self, name: &[String]) -> Option<&TableSchema> {
        if name == CLOCK_NAME {
            return Some(&CLOCK_TABLE);
        }
        self.find_object(&self.tables, |table| &table.name, name)
    }

    pub(crate) fn find_type(&self, name: &[String]) -> Option<&NamedType> {
        self.find_object(&self.types, |named_type| &named_type.name, name)
    }

    /// Whether the values of `value_type` have attributes.
    pub(crate) fn is_row_type(&self, value_type: &Type) -> bool {
        let Type::Other(other) = value_type else { return false };
        let is_system_row = &*other.name.schema == "pg_catalog" && &*other.name.name == "record";
        is_system_row
            || self.composite_types.contains(&other.name)
            || self.tables.iter().any(|table| table.name == other.name)
    }

    /// Whether `name` is a domain that rounds or cuts its values, and that no column has.
    pub(crate) fn is_unused_domain(&self, name: &[String]) -> bool {
        self.find_type(name).is_some_and(|domain| {
            let mut columns = self.tables.iter().flat_map(|table| &table.columns);
            domain.value_type != domain.value_type.strip_modifier()
                && domain.collation.is_none()
                && columns.all(|column| !column.type_name.contains(&*domain.name.name))
        })
    }

    pub(crate) fn find_collation(&self, name: &[String]) -> Option<&CollationSchema> {
        self.find_object(&self.collations, |collation| &collation.name, name)
    }

    /// Resolves a name of one or two parts as PostgreSQL does.
    fn find_object<'a, T>(
        &self,
        objects: &'a [T],
        get_name: impl Fn(&T) -> &QualifiedName,
        name: &[String],
    ) -> Option<&'a T> {
        let find_in_schema = |schema: &str, name: &str| {
            objects.iter().find(|object| {
                let candidate = get_name(object);
                &*candidate.name == name && &*candidate.schema == schema
            })
        };
        match name {
            [name] => self.search_path.iter().find_map(|schema| find_in_schema(schema, name)),
            [schema, name] => find_in_schema(schema, name),
            _ => None,
        }
    }
}

impl TableSchema {
    /// The result of a query, which has no key.
    pub(crate) fn from_columns(name: QualifiedName, columns: Vec<ColumnSchema>) -> Self {
        Self {
            name,
            kind: TableKind::Query,
            has_row_security: false,
            columns,
            primary_key: Vec::new(),
            indexes: Vec::new(),
            foreign_keys: Vec::new(),
            unvalidated_foreign_keys: Vec::new(),
        }
    }

    /// In the order of their columns, which does not depend on a name.
    pub(crate) fn iter_declared_foreign_keys(&self) -> impl Iterator<Item = &ForeignKey> {
        let mut keys =
            Vec::from_iter(self.foreign_keys.iter().chain(&self.unvalidated_foreign_keys));
        keys.sort_by_cached_key(|key| {
            Vec::from_iter(key.columns.iter().map(|(name, _)| self.find_column(name)))
        });
        keys.into_iter()
    }

    pub(crate) fn find_column(&self, name: &str) -> Option<usize> {
        self.columns.iter().position(|column| &*column.name == name)
    }

    /// Whether at most one row has given values, none of them NULL, in `columns`.
    pub(crate) fn has_unique_key_within(&self, columns: &[usize]) -> bool {
        self.indexes.iter().filter(|index| index.is_unique && index.predicate.is_none()).any(
            |index| index.columns.iter().all(|key| key.is_some_and(|key| columns.contains(&key))),
        )
    }
}
