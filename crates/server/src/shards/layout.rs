//! An application's `shards.toml`, which says how each table reaches the shard key, and the SQL that follows from it.

use std::collections::{BTreeMap, BTreeSet};

use muster_plan::quote_literal;
use muster_postgres::Client;
use serde::Deserialize;
use tokio_postgres::types::Json;

use crate::ServerError;

pub const LAYOUT_FILE: &str = "shards.toml";

/// Tables are named as in SQL, and columns as they are stored.
#[derive(Default, Deserialize)]
#[serde(default, deny_unknown_fields)]
struct Declarations {
    /// By table, the column that has the key.
    key: BTreeMap<String, String>,
    /// By table, a column of the foreign key to a row with the same key.
    reference: BTreeMap<String, String>,
    /// Every shard has all rows of these.
    shared: Vec<String>,
    /// Each shard has rows of its own, which no move concerns.
    ignored: Vec<String>,
}

impl Declarations {
    fn parse(content: &str) -> Result<Self, ServerError> {
        toml::from_str(content).map_err(create_layout_error)
    }
}

fn create_layout_error(problem: impl std::fmt::Display) -> ServerError {
    ServerError::Operation(format!("{LAYOUT_FILE}: {problem}"))
}

/// The statement that stores `content` for later moves. Fails if its syntax is invalid.
pub fn create_layout_sql(content: &str) -> Result<String, ServerError> {
    Declarations::parse(content)?;
    Ok(format!(
        "INSERT INTO muster.shard_layouts (content) VALUES ({})\nON CONFLICT (is_current) DO UPDATE SET content = excluded.content;\n",
        quote_literal(content)
    ))
}

/// A row of `tables.sql`.
#[derive(Clone, Deserialize)]
pub(super) struct Table {
    pub name: String,
    pub is_partitioned: bool,
    pub columns: Vec<Column>,
    pub primary_key: Vec<String>,
    /// If two shards differ in it, a range of primary keys can have other rows on each.
    pub key_collations: String,
    /// Also those of its partitions, and those that are not validated.
    pub foreign_keys: Vec<ForeignKey>,
    pub deferrable_constraints: Vec<DeferrableConstraint>,
    /// A trigger or a rule that the insertion or deletion of a row would fire despite `session_replication_role`.
    replica_hook: Option<String>,
    /// Those that fill a column of a unique index.
    pub sequences: Vec<Sequence>,
    #[serde(skip)]
    pub key_path: Option<KeyPath>,
    #[serde(skip)]
    pub is_shared: bool,
}

#[derive(Clone, PartialEq, Deserialize)]
pub(super) struct Column {
    pub name: String,
    pub type_name: String,
    pub is_generated: bool,
    virtual_expression: Option<String>,
}

#[derive(Clone, Deserialize)]
pub(super) struct ForeignKey {
    pub name: String,
    pub table_name: String,
    is_validated: bool,
    is_deferrable: bool,
    /// The only partitions that have it, and the only ones to which it refers.
    partition_ids: Option<Vec<u32>>,
    referenced_partition_ids: Option<Vec<u32>>,
    /// Each referencing column, with the referenced one.
    pub columns: Vec<(String, String)>,
}

/// A unique or exclusion constraint that a trigger enforces.
#[derive(Clone, Deserialize)]
pub(super) struct DeferrableConstraint {
    pub name: String,
    /// The condition that the row `own` violates it.
    pub conflict: String,
}

#[derive(Clone, Deserialize)]
pub(super) struct Sequence {
    pub name: String,
    pub column: String,
    pub is_ascending: bool,
    pub start: i64,
    pub end: i64,
    /// The column's default, unless the column is a number with the sequence's value.
    pub expression: Option<String>,
    /// No column names the sequence, and this one names none.
    #[serde(default)]
    pub is_possible_source: bool,
}

#[derive(Clone)]
pub(super) enum KeyPath {
    Column(String),
    Reference(ForeignKey),
}

/// A conjunct that limits the row `alias` to the partitions `ids`.
fn format_partition_filter(alias: &str, ids: Option<&Vec<u32>>) -> String {
    let format_ids = |ids: &Vec<u32>| Vec::from_iter(ids.iter().map(u32::to_string)).join(",");
    ids.map_or(String::new(), |ids| {
        format!(" AND {alias}.tableoid = ANY ('{{{}}}')", format_ids(ids))
    })
}

impl ForeignKey {
    pub fn format_join(&self, child: &str, parent: &str) -> String {
        let pairs = self.columns.iter().map(|(from, to)| format!("{parent}.{to} = {child}.{from}"));
        Vec::from_iter(pairs).join(" AND ")
            + &format_partition_filter(child, self.partition_ids.as_ref())
            + &format_partition_filter(parent, self.referenced_partition_ids.as_ref())
    }

    /// The condition that `child` refers to a row.
    pub fn format_presence(&self, child: &str) -> String {
        let columns = self.columns.iter().map(|(from, _)| format!("{child}.{from}"));
        format!("num_nulls({}) = 0", Vec::from_iter(columns).join(", "))
            + &format_partition_filter(child, self.partition_ids.as_ref())
    }
}

impl Table {
    /// Whether a move copies some of its rows.
    pub fn is_moved(&self) -> bool {
        self.key_path.is_some() && !self.is_shared
    }

    /// Names its rows, without those of the tables that inherit from it.
    pub fn format_relation(&self) -> String {
        format!("{}{}", if self.is_partitioned { "" } else { "ONLY " }, self.name)
    }

    pub fn get_parent_name(&self) -> Option<&str> {
        match &self.key_path {
            Some(KeyPath::Reference(reference)) => Some(&reference.table_name),
            _ => None,
        }
    }

    /// The primary key of the row `alias` as an array of texts.
    pub fn format_key_texts(&self, alias: &str) -> String {
        let texts = self.primary_key.iter().map(|name| format!("{alias}.{name}::text"));
        format!("ARRAY[{}]::text[]", Vec::from_iter(texts).join(", "))
    }

    /// The primary key of the row `own`.
    pub fn format_primary_key(&self) -> String {
        Vec::from_iter(self.primary_key.iter().map(|name| format!("own.{name}"))).join(", ")
    }

    /// A primary key, from the expression for the text of each of its columns.
    pub fn format_key_casts(&self, format_text: impl Fn(usize) -> String) -> String {
        let casts = self.primary_key.iter().enumerate().flat_map(|(index, name)| {
            let column = self.columns.iter().find(|column| column.name == *name)?;
            Some(format!("({})::{}", format_text(index), column.type_name))
        });
        Vec::from_iter(casts).join(", ")
    }

    pub fn list_column_names(&self) -> Vec<String> {
        self.columns.iter().map(|column| column.name.clone()).collect()
    }

    pub fn find_column(&self, quoted_name: &str) -> Result<&Column, ServerError> {
        let column = self.columns.iter().find(|column| column.name == quoted_name);
        column.ok_or_else(|| {
            create_layout_error(format!("{} has no column {quoted_name}", self.name))
        })
    }

    /// Of the foreign keys that have `column`, the one with the fewest columns.
    fn find_reference(&self, column: &str) -> Result<ForeignKey, ServerError> {
        let references = self.foreign_keys.iter().filter(|reference| {
            reference.is_validated
                && reference.partition_ids.is_none()
                && reference.referenced_partition_ids.is_none()
        });
        let mut references = Vec::from_iter(
            references.filter(|reference| reference.columns.iter().any(|pair| pair.0 == column)),
        );
        references.sort_by_key(|reference| reference.columns.len());
        let problem = match references[..] {
            [] => "no validated foreign key",
            [first, second, ..] if first.columns.len() == second.columns.len() => {
                "two foreign keys"
            }
            [first, ..] => return Ok(first.clone()),
        };
        Err(create_layout_error(format!("{}.{column} is in {problem}, expected one", self.name)))
    }
}

/// The tables of one shard, with the conditions for the rows of one key.
pub(super) struct Layout {
    /// Every table, each after the one through which it reaches the key.
    pub tables: Vec<Table>,
    pub ignored_names: Vec<String>,
    pub key_literal: String,
}

impl Layout {
    /// With `is_complete`, fails unless `content` declares every table of the shard.
    pub async fn load(
        client: &Client,
        content: &str,
        key: &str,
        is_complete: bool,
    ) -> Result<Self, ServerError> {
        let declarations = Declarations::parse(content)?;
        let mut tables = BTreeMap::new();
        for row in client.query(include_str!("tables.sql"), &[]).await? {
            let Json::<Table>(table) = row.try_get(0)?;
            tables.insert(table.name.clone(), table);
        }
        let resolve_names = async |table: &str, column: &str| {
            let sql = "SELECT coalesce((pg_identify_object('pg_class'::regclass, to_regclass($1), 0)).identity, $1), quote_ident($2)";
            let row = client.query_one(sql, &[&table, &column]).await?;
            Ok::<(String, String), ServerError>((row.get(0), row.get(1)))
        };
        let create_missing_error = |name: &str| {
            create_layout_error(format!("{name} does not exist, or is a partition or no table"))
        };
        let paths = (declarations.key.iter().map(|pair| (pair, false)))
            .chain(declarations.reference.iter().map(|pair| (pair, true)));
        for ((name, column), is_reference) in paths {
            let (name, column) = resolve_names(name, column).await?;
            let table = tables.get_mut(&name).ok_or_else(|| create_missing_error(&name))?;
            let column = table.find_column(&column)?.name.clone();
            let path = match is_reference {
                true => KeyPath::Reference(table.find_reference(&column)?),
                false => KeyPath::Column(column),
            };
            if table.key_path.replace(path).is_some() {
                return Err(create_layout_error(format!("{name} is declared twice")));
            }
        }
        for name in &declarations.shared {
            let name = resolve_names(name, "").await?.0;
            tables.get_mut(&name).ok_or_else(|| create_missing_error(&name))?.is_shared = true;
        }
        let is_undeclared = |table: &&Table| table.key_path.is_none() && !table.is_shared;
        let mut undeclared_names =
            Vec::from_iter(tables.values().filter(is_undeclared).map(|table| table.name.as_str()));
        let mut ignored_names = Vec::new();
        for name in &declarations.ignored {
            let name = resolve_names(name, "").await?.0;
            if tables.get(&name).is_some_and(|table| !is_undeclared(&table)) {
                return Err(create_layout_error(format!("{name} is declared twice")));
            }
            undeclared_names.retain(|undeclared_name| *undeclared_name != name);
            ignored_names.push(name);
        }
        if is_complete && !undeclared_names.is_empty() {
            return Err(create_layout_error(format!(
                "these tables are not under key, reference, shared or ignored: {}",
                undeclared_names.join(", ")
            )));
        }
        Ok(Self { tables: sort_tables(&tables)?, ignored_names, key_literal: quote_literal(key) })
    }

    /// Fails if the application would take a copy for new rows, or a purge for their deletion.
    pub fn check_replica_hooks(&self) -> Result<(), ServerError> {
        let hook = self
            .iter_moved_tables()
            .find_map(|table| Some((&table.name, table.replica_hook.as_ref()?)));
        hook.map_or(Ok(()), |(table, hook)| {
            Err(ServerError::Operation(format!(
                "the {hook} of {table} would fire for each copied or purged row; enable it without ALWAYS or REPLICA until the key is purged"
            )))
        })
    }

    pub fn find_table(&self, name: &str) -> Option<&Table> {
        self.tables.iter().find(|table| table.name == name)
    }

    pub fn find_parent(&self, table: &Table) -> Option<&Table> {
        self.find_table(table.get_parent_name()?)
    }

    /// Each foreign key to `table`, with the table that has it.
    pub fn iter_references_to<'a>(
        &'a self,
        table: &'a Table,
    ) -> impl Iterator<Item = (&'a Table, &'a ForeignKey)> {
        let references = self
            .tables
            .iter()
            .flat_map(|child| child.foreign_keys.iter().map(move |reference| (child, reference)));
        references.filter(|(_, reference)| reference.table_name == table.name)
    }

    /// The foreign keys by which other tables reach the key through `table`.
    fn iter_paths_to<'a>(&'a self, table: &'a Table) -> impl Iterator<Item = &'a ForeignKey> {
        self.tables.iter().filter_map(|child| match &child.key_path {
            Some(KeyPath::Reference(reference)) if reference.table_name == table.name => {
                Some(reference)
            }
            _ => None,
        })
    }

    pub fn is_parent(&self, table: &Table) -> bool {
        self.iter_paths_to(table).next().is_some()
    }

    /// Whether a row of `table` can be without its parent, or its children without it, until the commit.
    pub fn has_deferrable_path(&self, table: &Table) -> bool {
        matches!(&table.key_path, Some(KeyPath::Reference(reference)) if reference.is_deferrable)
            || self.iter_paths_to(table).any(|reference| reference.is_deferrable)
    }

    /// In a row trigger, whether the old and the new row exist and have the key. Their virtual columns are NULL there.
    pub fn format_trigger_memberships(&self, table: &Table) -> [String; 2] {
        let key_column = match &table.key_path {
            Some(KeyPath::Column(name)) => table.find_column(name).ok(),
            _ => None,
        };
        [("OLD", "INSERT"), ("NEW", "DELETE")].map(|(alias, operation)| {
            let membership = match key_column {
                Some(Column { virtual_expression: Some(expression), type_name, .. }) => format!(
                    "(SELECT ({expression})::{type_name} = {} FROM (SELECT {alias}.*) AS own)",
                    self.key_literal
                ),
                _ => self.format_membership(table, alias),
            };
            format!("(TG_OP <> '{operation}' AND {membership})")
        })
    }

    /// In a row trigger, whether the children of the old row refer to another row, whose membership is not `was_member`.
    pub fn format_replacement(&self, table: &Table, was_member: &str) -> String {
        let conditions = BTreeSet::from_iter(self.iter_paths_to(table).map(|reference| {
            let [old, new, own] = ["OLD", "NEW", "own"].map(|alias| {
                Vec::from_iter(reference.columns.iter().map(|(_, name)| format!("{alias}.{name}"))).join(", ")
            });
            format!(
                " OR TG_OP <> 'INSERT' AND ({old}) IS DISTINCT FROM ({new})
                  AND EXISTS (SELECT FROM {} AS own WHERE ({own}) = ({old}) AND {} IS DISTINCT FROM {was_member})",
                table.format_relation(),
                self.format_membership(table, "own")
            )
        }));
        format!("(false{})", String::from_iter(conditions))
    }

    /// The tables with rows of the key. An index counts only those.
    pub fn iter_moved_tables(&self) -> impl DoubleEndedIterator<Item = &Table> {
        self.tables.iter().filter(|table| table.is_moved())
    }

    /// The shard key of the row `alias`. A scalar subquery costs one probe per row, however few rows are read.
    pub fn format_shard_key(&self, table: &Table, alias: &str) -> String {
        match (&table.key_path, self.find_parent(table)) {
            (Some(KeyPath::Column(name)), _) => format!("{alias}.{name}"),
            (Some(KeyPath::Reference(reference)), Some(parent)) => {
                let index = self.tables.iter().position(|table| table.name == parent.name);
                let parent_alias = format!("parent_{}", index.unwrap_or_default());
                format!(
                    "(SELECT {} FROM {} AS {parent_alias} WHERE {})",
                    self.format_shard_key(parent, &parent_alias),
                    parent.format_relation(),
                    reference.format_join(alias, &parent_alias)
                )
            }
            _ => "NULL".to_owned(),
        }
    }

    /// The type of the column in which the rows of `table` find their key.
    pub fn get_key_type<'a>(&'a self, table: &'a Table) -> Result<&'a str, ServerError> {
        match (&table.key_path, self.find_parent(table)) {
            (Some(KeyPath::Column(name)), _) => Ok(&table.find_column(name)?.type_name),
            (_, Some(parent)) => self.get_key_type(parent),
            _ => Err(create_layout_error(format!("{} reaches no key", table.name))),
        }
    }

    /// Whether the row `alias` has the key. It is NULL if the row reaches none.
    pub fn format_membership(&self, table: &Table, alias: &str) -> String {
        format!("({} = {})", self.format_shard_key(table, alias), self.key_literal)
    }
}

fn sort_tables(tables: &BTreeMap<String, Table>) -> Result<Vec<Table>, ServerError> {
    let mut sorted = Vec::new();
    for table in tables.values() {
        let (mut ancestor, mut depth) = (table, 0);
        while let Some(name) = ancestor.get_parent_name() {
            let parent = tables.get(name).filter(|table| table.key_path.is_some());
            let parent = parent
                .filter(|parent| depth < tables.len() && (parent.is_shared || !ancestor.is_shared));
            ancestor = parent.ok_or_else(|| {
                create_layout_error(format!("{} does not reach the key through {name}", table.name))
            })?;
            depth += 1;
        }
        if table.is_moved() && table.primary_key.is_empty() {
            return Err(create_layout_error(format!("{} has no primary key", table.name)));
        }
        sorted.push((depth, table.clone()));
    }
    sorted.sort_by_key(|(depth, _)| *depth);
    Ok(sorted.into_iter().map(|(_, table)| table).collect())
}
