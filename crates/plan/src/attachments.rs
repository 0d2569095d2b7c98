//! The hashes that name attachments, and the parts of plans that carry them.

use std::fmt;
use std::str::FromStr;

use serde::{Deserialize, Serialize};

use crate::{
    Action, ColumnRef, Expr, Function, MutationPlan, Name, QualifiedName, QueryPlan, Statement,
    Table, Type, Value,
};

const HASH_PREFIX: &str = "blake3:";

/// The BLAKE3 hash of a file. Its text is `blake3:` and 64 lowercase hexadecimal digits.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct AttachmentHash(pub [u8; 32]);

#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
#[error("an attachment hash is \"{HASH_PREFIX}\" followed by 64 lowercase hexadecimal digits")]
pub struct InvalidAttachmentHash;

impl AttachmentHash {
    /// The length of the text.
    pub const TEXT_LENGTH: usize = HASH_PREFIX.len() + 64;

    /// The text without its prefix.
    pub fn to_hex(self) -> String {
        hex::encode(self.0)
    }

    pub fn from_hex(digits: &str) -> Result<Self, InvalidAttachmentHash> {
        let mut bytes = [0; 32];
        hex::decode_to_slice(digits, &mut bytes).or(Err(InvalidAttachmentHash))?;
        // A column is compared as text, so a hash has only one spelling.
        let is_lowercase = !digits.bytes().any(|digit| digit.is_ascii_uppercase());
        is_lowercase.then_some(Self(bytes)).ok_or(InvalidAttachmentHash)
    }

    pub fn from_value(value: &Value) -> Option<Self> {
        let Value::Text(text) = value else { return None };
        text.parse().ok()
    }
}

impl FromStr for AttachmentHash {
    type Err = InvalidAttachmentHash;

    fn from_str(text: &str) -> Result<Self, Self::Err> {
        Self::from_hex(text.strip_prefix(HASH_PREFIX).ok_or(InvalidAttachmentHash)?)
    }
}

impl fmt::Display for AttachmentHash {
    fn fmt(&self, formatter: &mut fmt::Formatter) -> fmt::Result {
        write!(formatter, "{HASH_PREFIX}{}", self.to_hex())
    }
}

impl fmt::Debug for AttachmentHash {
    fn fmt(&self, formatter: &mut fmt::Formatter) -> fmt::Result {
        fmt::Display::fmt(self, formatter)
    }
}

impl Serialize for AttachmentHash {
    fn serialize<S: serde::Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        match serializer.is_human_readable() {
            true => serializer.collect_str(self),
            false => self.0.serialize(serializer),
        }
    }
}

impl<'de> Deserialize<'de> for AttachmentHash {
    fn deserialize<D: serde::Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        match deserializer.is_human_readable() {
            true => String::deserialize(deserializer)?.parse().map_err(serde::de::Error::custom),
            false => Deserialize::deserialize(deserializer).map(Self),
        }
    }
}

/// A column that `access.conf` declares to hold attachment hashes.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct AttachmentColumn {
    pub table: QualifiedName,
    pub name: Name,
}

impl fmt::Display for AttachmentColumn {
    fn fmt(&self, formatter: &mut fmt::Formatter) -> fmt::Result {
        write!(formatter, "{}.{}", self.table, self.name)
    }
}

fn find_column<'a>(
    columns: &'a [AttachmentColumn],
    table: &Table,
    index: usize,
) -> Option<&'a AttachmentColumn> {
    let name = &table.columns[index].name;
    columns.iter().find(|column| column.table == table.name && column.name == *name)
}

/// A cast between text types can only truncate, and no hash is the start of another.
fn strip_text_casts(expr: &Expr) -> &Expr {
    match expr {
        Expr::Cast { operand, from: Type::Text(_), to: Type::Text(_) } => strip_text_casts(operand),
        _ => expr,
    }
}

impl QueryPlan {
    /// The fields that give a device the value of one of `columns`.
    pub fn list_attachment_fields(&self, columns: &[AttachmentColumn]) -> Vec<usize> {
        let is_hashed = |index| self.hashing.iter().any(|hashing| hashing.fields.contains(index));
        let get_table = |source: usize| {
            let mut originals = self.hashing.iter().flat_map(|hashing| &hashing.original_tables);
            let original = originals.find(|(index, _)| *index == source);
            original.map_or(&self.sources[source].table, |(_, table)| table)
        };
        let indexes = Vec::from_iter(0..self.fields.len());
        let fields = indexes.iter().filter(|index| !is_hashed(index)).filter(|&&index| {
            let &Expr::Column(ColumnRef { source, column }) =
                strip_text_casts(&self.fields[index].expr)
            else {
                return false;
            };
            let table = get_table(source);
            column < table.columns.len() && find_column(columns, table, column).is_some()
        });
        fields.copied().collect()
    }
}

/// A mutation can compute the value of this column, so a device could name any file.
#[derive(Clone, Debug, PartialEq, thiserror::Error)]
#[error(
    "the attachment column {column} gets a value that is no argument, constant or attachment column"
)]
pub struct ComputedAttachment {
    pub column: AttachmentColumn,
    /// Index into [`MutationPlan::statements`].
    pub statement: usize,
}

/// Why the arguments of a write cannot be used.
#[derive(Clone, Debug, PartialEq, thiserror::Error)]
pub enum AttachmentArgumentError {
    #[error(transparent)]
    Computed(#[from] ComputedAttachment),
    #[error("the argument {0} is stored in an attachment column, and {InvalidAttachmentHash}")]
    InvalidHash(Name),
}

/// A hash among the arguments of a write.
#[derive(Clone, Debug, PartialEq)]
pub struct NamedAttachment {
    pub hash: AttachmentHash,
    /// The write stores it in an attachment column, or calls a function that may.
    pub is_stored: bool,
}

impl MutationPlan {
    /// The parameters whose values the statements store in one of `columns`.
    pub fn list_attachment_parameters(
        &self,
        columns: &[AttachmentColumn],
    ) -> Result<Vec<usize>, ComputedAttachment> {
        let mut parameters = Vec::new();
        for (index, statement) in self.statements.iter().enumerate() {
            for branch in statement.iter_branches() {
                let Some(table) = branch.get_table() else { continue };
                for (column, value) in &branch.assignments {
                    if let Some(column) = find_column(columns, table, *column)
                        && !trace_value(value, branch, columns, &mut parameters)
                    {
                        return Err(ComputedAttachment {
                            column: column.clone(),
                            statement: index,
                        });
                    }
                }
            }
        }
        Ok(parameters)
    }

    /// The distinct hashes that are an argument, an element of one or a string in its JSON. An
    /// application without attachment columns has none.
    pub fn list_named_attachments(
        &self,
        columns: &[AttachmentColumn],
        values: &[Value],
    ) -> Result<Vec<NamedAttachment>, AttachmentArgumentError> {
        if columns.is_empty() {
            return Ok(Vec::new());
        }
        let stored_indexes = self.list_attachment_parameters(columns)?;
        let has_call = self.statements.iter().any(|statement| statement.action == Action::Call);
        let mut hashes = std::collections::BTreeMap::<_, bool>::new();
        let arguments = self.parameters.iter().zip(values).enumerate();
        for (index, (parameter, value)) in arguments.filter(|(_, (item, _))| !item.is_claim) {
            let is_stored = stored_indexes.contains(&index);
            if is_stored && *value != Value::Null && AttachmentHash::from_value(value).is_none() {
                return Err(AttachmentArgumentError::InvalidHash(parameter.name.clone()));
            }
            visit_hashes(value, &mut |hash| {
                *hashes.entry(hash).or_default() |= is_stored || has_call
            });
        }
        Ok(hashes
            .into_iter()
            .map(|(hash, is_stored)| NamedAttachment { hash, is_stored })
            .collect())
    }
}

/// Adds the parameters that can be the value of `expr`. Returns false if it can be a computed one.
fn trace_value(
    expr: &Expr,
    statement: &Statement,
    columns: &[AttachmentColumn],
    parameters: &mut Vec<usize>,
) -> bool {
    let mut trace = |operand| trace_value(operand, statement, columns, parameters);
    match strip_text_casts(expr) {
        Expr::Literal(value, _) => *value != Value::Unknown,
        Expr::Column(ColumnRef { source, column }) => {
            find_column(columns, &statement.rows[*source].table, *column).is_some()
        }
        Expr::Case { branches, otherwise } => {
            branches.iter().map(|(_, result)| result).chain([&**otherwise]).all(trace)
        }
        Expr::Call { function: Function::Coalesce, arguments, .. } => arguments.iter().all(trace),
        Expr::Call { function: Function::NullIf, arguments, .. } => trace(&arguments[0]),
        Expr::Parameter(index) => {
            parameters.push(*index);
            true
        }
        _ => false,
    }
}

fn visit_hashes(value: &Value, visit: &mut impl FnMut(AttachmentHash)) {
    match value {
        Value::Array(elements) => elements.iter().for_each(|element| visit_hashes(element, visit)),
        // A hash has no quote, so one that is a whole string is a piece between two quotes.
        Value::Json(json) => {
            let pieces = json.split('"').filter(|piece| piece.len() >= AttachmentHash::TEXT_LENGTH);
            let texts = pieces
                .filter_map(|piece| serde_json::from_str::<String>(&format!("\"{piece}\"")).ok());
            texts.filter_map(|text| text.parse().ok()).for_each(visit)
        }
        _ => AttachmentHash::from_value(value).into_iter().for_each(visit),
    }
}
