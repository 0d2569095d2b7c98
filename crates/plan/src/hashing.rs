//! The values of an entry that a device gets only as keyed hashes.
//!
//! An entry needs the keys of its rows, and a count needs its group values, even if the SQL does
//! not select them. A node replaces each such value with a `Value::Uuid` that only servers can
//! compute. The layout of the entry stays the same.

use std::fmt;
use std::sync::Arc;

use serde::{Deserialize, Serialize};

use crate::{Catalog, Column, ColumnRef, Expr, QualifiedName, QueryPlan, Table, Type};

const HASH_COLUMN_PREFIX: &str = "#hash ";

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Hashing {
    /// Indexes into [`QueryPlan::fields`].
    pub fields: Vec<usize>,
    /// The hashed key columns of subquery sources.
    pub witness_columns: Vec<ColumnRef>,
    /// The tables of these values. A device can place a write to one of them only by its other data.
    pub tables: Vec<QualifiedName>,
    /// Only in the device form: each source with a hashed value, and its original table.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub original_tables: Vec<(usize, Table)>,
    /// Present only on a node, which reads it from the database.
    #[serde(skip)]
    pub secret: Option<HashSecret>,
}

#[derive(Clone, Copy, PartialEq)]
pub struct HashSecret(pub [u8; 32]);

impl fmt::Debug for HashSecret {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str("HashSecret(..)")
    }
}

impl Hashing {
    /// The sources that a hashed value of `plan` is read from, in order.
    pub fn list_sources(&self, plan: &QueryPlan) -> Vec<usize> {
        let mut sources: Vec<usize> =
            self.witness_columns.iter().map(|column| column.source).collect();
        for &field in &self.fields {
            plan.fields[field].expr.visit(&mut |expr| {
                if let Expr::Column(column) = expr {
                    sources.push(column.source);
                }
            });
        }
        sources.sort_unstable();
        sources.dedup();
        sources
    }
}

impl QueryPlan {
    /// The tables whose pending writes leave this query's result awaiting confirmation.
    pub fn list_hashed_tables(&self) -> &[QualifiedName] {
        self.hashing.as_ref().map_or(&[], |hashing| &hashing.tables)
    }

    /// Whether the entries of this device form have only a hash in `field`.
    pub fn is_hash_field(&self, field: usize) -> bool {
        let Expr::Column(ColumnRef { source, column }) = self.fields[field].expr else {
            return false;
        };
        self.sources[source].table.columns[column].name.starts_with(HASH_COLUMN_PREFIX)
    }

    /// Makes each source with a hashed value a table that no write and no other query names, in
    /// which the hashes are columns. So a hash is never mistaken for the value that it replaces.
    pub fn convert_to_device_form(&mut self) {
        let Some(mut hashing) = self.hashing.take() else { return };
        let sources = hashing.list_sources(self);
        for &source in &sources {
            hashing.original_tables.push((source, self.sources[source].table.clone()));
            let name = format!("{} {source}", hex::encode(self.id.0));
            self.sources[source].table.name = QualifiedName::new("", &name);
        }
        for &column in &hashing.witness_columns {
            self.add_hash_column(column.source, Some(column.column));
        }
        for &index in &hashing.fields {
            let column = match self.fields[index].expr {
                Expr::Column(column) => self.add_hash_column(column.source, Some(column.column)),
                _ => self.add_hash_column(sources[0], None),
            };
            self.fields[index].expr = Expr::Column(column);
            self.fields[index].value_type = Type::Uuid;
            for key in self.order.iter_mut().filter(|key| key.index == index) {
                key.value_type = Type::Uuid;
            }
        }
        let Hashing { tables, original_tables, .. } = hashing;
        self.hashing = Some(Hashing { tables, original_tables, ..Hashing::default() });
    }

    /// Returns the device form with the names and keys of its original tables, so that writes can be
    /// tested against it. No entry fits it. `None` if nothing is hashed.
    pub fn restore_hashed_tables(&self) -> Option<Self> {
        let hashing = self.hashing.as_ref()?;
        let mut plan = Self { hashing: None, ..self.clone() };
        for (source, original) in &hashing.original_tables {
            let table = &mut plan.sources.get_mut(*source)?.table;
            (table.name, table.key) = (original.name.clone(), original.key.clone());
        }
        Some(plan)
    }

    /// The new column takes the position of `hashed_column` in the key, if that has one.
    fn add_hash_column(&mut self, source: usize, hashed_column: Option<usize>) -> ColumnRef {
        let table = &mut self.sources[source].table;
        let column = table.columns.len();
        let name = format!("{HASH_COLUMN_PREFIX}{column}").into();
        table.columns.push(Column { name, value_type: Type::Uuid, is_nullable: false });
        for key_column in
            table.key.iter_mut().filter(|candidate| Some(**candidate) == hashed_column)
        {
            *key_column = column;
        }
        ColumnRef { source, column }
    }
}

impl Catalog {
    /// The catalog as a device evaluates it. Converting it again changes nothing.
    pub fn into_device_form(mut self) -> Self {
        self.iter_hashed_plans().for_each(QueryPlan::convert_to_device_form);
        self
    }

    /// The catalog as a node evaluates it.
    pub fn with_secret(mut self, secret: HashSecret) -> Self {
        for hashing in self.iter_hashed_plans().flat_map(|plan| &mut plan.hashing) {
            hashing.secret = Some(secret);
        }
        self
    }

    fn iter_hashed_plans(&mut self) -> impl Iterator<Item = &mut QueryPlan> {
        self.queries.iter_mut().filter(|plan| plan.hashing.is_some()).map(Arc::make_mut)
    }
}
