//! The comments that Muster reads, and the comments that look like a misspelled one.

use std::collections::BTreeSet;

use muster_plan::{QualifiedName, RowCount, quote_identifier};
use sqlparser::dialect::PostgreSqlDialect;
use sqlparser::parser::Parser;
use sqlparser::tokenizer::{Token, Whitespace};

use crate::binder::Relation;
use crate::diagnostic::{Problem, Result};
use crate::source::{DefinitionSource, fold_identifier, tokenize};

const NAME: &str = "name";
const ACCESS: &str = "access";
pub(crate) const ROWS: &str = "rows";
const ROW_COUNTS: [(&str, DeclaredRows); 4] = [
    ("one", DeclaredRows::Count(None)),
    ("at least one", DeclaredRows::Count(Some(RowCount::AtLeastOne))),
    ("any", DeclaredRows::Count(Some(RowCount::Any))),
    ("all", DeclaredRows::All),
];
pub(crate) const ELSE_REJECT: &str = "else reject";
/// Devices and applications rely on the meanings that these have.
const RESERVED_CODES: [&str; 12] = [
    "claims_changed",
    "damaged",
    "definition_retired",
    "dependency_rejected",
    "discarded",
    "invalid_arguments",
    "limit_exceeded",
    "lost",
    "many_rows",
    "no_row",
    "rejected_by_operator",
    "superseded",
];
pub(crate) const ROLE: &str = "policies of";
pub(crate) const KEYS: &str = "keys";
pub(crate) const INPUTS: &str = "inputs";
/// Before a file's first definition, it makes an annotation apply to all of them.
const DEFAULT_PREFIX: &str = "default ";
pub(crate) const SPARE_ROWS: &str = "spare rows";
pub(crate) const AFTER_RESTORE: &str = "after restore";
pub(crate) const SHARED_TRANSACTION: &str = "shared transaction";
pub(crate) const NO_VERSION: &str = "no version";
pub(crate) const UNRESTRICTED: &str = "unrestricted";
pub(crate) const REPLACES_POLICIES: &str = "replaces policies";

/// The annotations between a definition's name and its SQL.
#[derive(Clone, Debug, Default)]
pub(crate) struct Annotations {
    /// The definition needs no claim.
    pub is_public: bool,
    /// Devices may have the primary keys of these tables.
    pub keys: NameList,
    /// Devices may have their keys and every value that the query sorts by or aggregates.
    pub inputs: NameList,
    /// No claim needs to restrict these tables, or the values written to these columns.
    pub unrestricted: NameList,
    /// The SQL takes the place of these tables' row-level security policies.
    pub replaced_policies: NameList,
    /// The policies of this database role become conditions of a query, and a mutation runs as it.
    pub role: Option<String>,
    /// How many rows after the query's LIMIT a device may have.
    pub spare_count: Option<u32>,
    /// The line of `-- after restore: apply`, which says that a mutation's guard suffices for a lost write.
    pub after_restore_line: Option<usize>,
    /// These functions give the right result although several writes of a device share a transaction.
    pub shared_functions: NameList,
    /// These functions compare no version, and change none outside the row of their trigger.
    pub versionless_functions: NameList,
    /// The line of each `-- rows:`, and how many rows the statement after it may affect.
    pub row_counts: Vec<(usize, DeclaredRows)>,
    /// The line of each `-- else reject:`, and the code with which the statement after it rejects a write.
    pub rejection_codes: Vec<(usize, String)>,
}

/// The value of `-- rows:`.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum DeclaredRows {
    /// `None` for exactly one.
    Count(Option<RowCount>),
    /// One for each key of a list.
    All,
}

/// Dotted names with their lines. The keyword `all` is an empty name, which matches every table.
/// A name without a line need not be used.
#[derive(Clone, Debug, Default)]
pub(crate) struct NameList(Vec<(Vec<String>, Option<usize>)>);

impl NameList {
    pub fn has_table(&self, relation: &Relation) -> bool {
        self.0.iter().any(|(name, _)| name.is_empty() || is_table_name(name, relation))
    }

    pub fn has_column(&self, relation: &Relation, column: usize) -> bool {
        let mut names = self.0.iter().map(|(name, _)| name);
        names.any(|name| name.is_empty() || find_named_column(name, relation) == Some(column))
    }

    pub fn list_sorted_names(&self) -> Vec<Vec<String>> {
        let names = BTreeSet::from_iter(self.0.iter().map(|(name, _)| name));
        names.into_iter().cloned().collect()
    }

    /// The line of the first name that is no default.
    pub fn find_first_line(&self) -> Option<usize> {
        self.0.iter().find_map(|(_, line)| *line)
    }

    /// Returns the first name for which `is_known` is false, and its line.
    fn find_unknown_name(&self, is_known: impl Fn(&[String]) -> bool) -> Option<(String, usize)> {
        let mut unknown = self.0.iter().filter(|(name, _)| !name.is_empty() && !is_known(name));
        unknown.find_map(|(name, line)| Some((name.join("."), (*line)?)))
    }
}

fn is_table_name(name: &[String], relation: &Relation) -> bool {
    let table = &relation.table.name;
    match name {
        [name] => *name == *table.name || *name == relation.alias,
        [schema, name] => *schema == *table.schema && *name == *table.name,
        _ => false,
    }
}

fn find_named_column(name: &[String], relation: &Relation) -> Option<usize> {
    let (column, table) = name.split_last()?;
    relation.table.find_column(column).filter(|_| is_table_name(table, relation))
}

impl Annotations {
    pub fn parse(source: &DefinitionSource) -> Result<Self> {
        Self::from_comments(list_comments(&source.sql, source.line), source.line)
    }

    /// Reads the defaults in the text before a file's first definition, and refuses other annotations there.
    pub fn parse_defaults(preamble: &str) -> Result<Self> {
        let mut defaults = Vec::new();
        for comment in list_comments(preamble, 1) {
            if let Some(text) = comment.get_default() {
                defaults.push(Comment { text: text.into(), ..comment });
            } else if let Some((key, _)) = comment.parse()? {
                return Err(comment.refuse_position(key));
            }
        }
        let mut defaults = Self::from_comments(defaults, 0)?;
        defaults.allow_unused_names();
        Ok(defaults)
    }

    pub fn add_defaults(&mut self, defaults: &Self) {
        self.role = self.role.take().or_else(|| defaults.role.clone());
        for (list, default) in
            self.list_names_mut().into_iter().zip(defaults.clone().list_names_mut())
        {
            list.0.append(&mut default.0);
        }
    }

    pub fn allow_unused_names(&mut self) {
        self.list_names_mut()
            .into_iter()
            .flat_map(|list| &mut list.0)
            .for_each(|(_, line)| *line = None);
    }

    fn list_names_mut(&mut self) -> [&mut NameList; 6] {
        [
            &mut self.keys,
            &mut self.inputs,
            &mut self.unrestricted,
            &mut self.replaced_policies,
            &mut self.shared_functions,
            &mut self.versionless_functions,
        ]
    }

    fn from_comments(comments: Vec<Comment>, name_line: usize) -> Result<Self> {
        let mut annotations = Self::default();
        for comment in comments {
            if comment.get_default().is_some() {
                return Err(Problem::new(
                    comment.line,
                    "a default has no effect here",
                    "put it before the file's first \"-- name:\" line",
                ));
            }
            let Some((key, value)) = comment.parse()? else { continue };
            let line = comment.line;
            let list = match key {
                NAME if line == name_line => continue,
                ROWS => {
                    let (_, count) = ROW_COUNTS
                        .iter()
                        .find(|(item, _)| value.eq_ignore_ascii_case(item))
                        .ok_or_else(|| {
                            let message =
                                format!("\"{}\" is not a number of rows", value.escape_debug());
                            Problem::new(
                                line,
                                message,
                                "write one, all, at least one or any, or reword the comment",
                            )
                        })?;
                    annotations.row_counts.push((line, *count));
                    continue;
                }
                ELSE_REJECT => {
                    annotations.rejection_codes.push((line, parse_rejection_code(value, line)?));
                    continue;
                }
                _ if key == NAME || !comment.is_in_header => {
                    return Err(comment.refuse_position(key));
                }
                ACCESS if value.eq_ignore_ascii_case("public") => {
                    annotations.is_public = true;
                    continue;
                }
                ACCESS => {
                    let message = format!("\"{}\" is not a kind of access", value.escape_debug());
                    let fix = "write \"-- access: public\", or reword the comment";
                    return Err(Problem::new(line, message, fix));
                }
                AFTER_RESTORE if value.eq_ignore_ascii_case("apply") => {
                    annotations.after_restore_line = Some(line);
                    continue;
                }
                AFTER_RESTORE => {
                    let message =
                        format!("\"{}\" is not an action after a restore", value.escape_debug());
                    let fix = "write \"-- after restore: apply\", or reword the comment";
                    return Err(Problem::new(line, message, fix));
                }
                ROLE => {
                    let names = parse_names(value).filter(|_| annotations.role.is_none());
                    let parts = names.unwrap_or_default().concat();
                    let [role] = parts.as_slice() else {
                        let message = format!("\"-- {ROLE}:\" must name one role, once");
                        return Err(Problem::new(
                            line,
                            message,
                            "name the role of signed-in users",
                        ));
                    };
                    annotations.role = Some(role.clone());
                    continue;
                }
                SPARE_ROWS => {
                    let count = value.parse::<u16>().map_err(|_| {
                        let message =
                            format!("\"-- {key}:\" is not followed by a number from 0 to 65535");
                        Problem::new(
                            line,
                            message,
                            "write 0 if a device may have no row after the LIMIT",
                        )
                    })?;
                    annotations.spare_count = Some(count.into());
                    continue;
                }
                SHARED_TRANSACTION | NO_VERSION
                    if parse_names(value).is_some_and(|names| {
                        names.iter().any(|name| !matches!(name.len(), 1 | 2))
                    }) =>
                {
                    let message = format!("\"-- {key}:\" must name each function");
                    return Err(Problem::new(line, message, "muster check prints their names"));
                }
                SHARED_TRANSACTION => &mut annotations.shared_functions,
                NO_VERSION => &mut annotations.versionless_functions,
                INPUTS => &mut annotations.inputs,
                KEYS => &mut annotations.keys,
                UNRESTRICTED => &mut annotations.unrestricted,
                _ => &mut annotations.replaced_policies,
            };
            let names = parse_names(value).ok_or_else(|| {
                let message = format!("\"-- {key}:\" is not followed by a list of names");
                Problem::new(line, message, "separate the names with commas, or reword the comment")
            })?;
            list.0.extend(names.into_iter().map(|name| (name, Some(line))));
        }
        Ok(annotations)
    }

    /// Refuses a name that is not among `relations`, the tables of all statements.
    pub fn check_names(&self, relations: &[&Relation]) -> Result<()> {
        let is_table =
            |name: &[String]| relations.iter().any(|relation| is_table_name(name, relation));
        let is_column = |name: &[String]| {
            relations.iter().any(|relation| find_named_column(name, relation).is_some())
        };
        let unknown = (self.keys.find_unknown_name(is_table))
            .or(self.inputs.find_unknown_name(is_table))
            .or(self.replaced_policies.find_unknown_name(is_table))
            .or(self.unrestricted.find_unknown_name(|name| is_table(name) || is_column(name)));
        let Some((name, line)) = unknown else { return Ok(()) };
        let mut tables: Vec<&str> =
            relations.iter().map(|relation| &*relation.table.name.name).collect();
        tables.sort_unstable();
        tables.dedup();
        let message = format!("the annotation names \"{name}\", which the definition does not use");
        Err(Problem::new(line, message, format!("name one of its tables: {}", tables.join(", "))))
    }
}

struct Comment {
    text: String,
    line: usize,
    is_block: bool,
    /// No SQL precedes it.
    is_in_header: bool,
}

fn list_comments(sql: &str, first_line: usize) -> Vec<Comment> {
    let mut comments = Vec::new();
    let mut is_in_header = true;
    for (token, _) in tokenize(sql).0 {
        let (text, is_block) = match token.token {
            Token::Whitespace(Whitespace::SingleLineComment { comment, .. }) => (comment, false),
            Token::Whitespace(Whitespace::MultiLineComment(comment)) => (comment, true),
            other => {
                is_in_header &= matches!(other, Token::Whitespace(_));
                continue;
            }
        };
        let line = token.span.start.line as usize + first_line - 1;
        comments.push(Comment { text, line, is_block, is_in_header });
    }
    comments
}

impl Comment {
    /// The annotation after [`DEFAULT_PREFIX`].
    fn get_default(&self) -> Option<&str> {
        let (prefix, text) = self.text.trim_start().split_at_checked(DEFAULT_PREFIX.len())?;
        let key = text.split_once(':')?.0.trim().to_lowercase();
        let is_default = prefix.eq_ignore_ascii_case(DEFAULT_PREFIX) && !self.is_block;
        let keys = [ROLE, KEYS, INPUTS, UNRESTRICTED, SHARED_TRANSACTION, NO_VERSION];
        (is_default && keys.contains(&key.as_str())).then_some(text)
    }

    /// Returns the key and the value of an annotation, and `None` for an ordinary comment.
    fn parse(&self) -> Result<Option<(&'static str, &str)>> {
        let keys = [
            NAME,
            ACCESS,
            KEYS,
            INPUTS,
            UNRESTRICTED,
            REPLACES_POLICIES,
            ROLE,
            SPARE_ROWS,
            ROWS,
            ELSE_REJECT,
            AFTER_RESTORE,
            SHARED_TRANSACTION,
            NO_VERSION,
        ];
        if let Some((word, value)) = self.text.split_once(':').filter(|_| !self.is_block)
            && let Some(key) = keys.into_iter().find(|key| word.trim().eq_ignore_ascii_case(key))
        {
            return Ok(Some((key, value.trim())));
        }
        let is_one_line = !self.text.trim().contains('\n');
        let resembled = keys.into_iter().find(|key| is_one_line && self.resembles_annotation(key));
        let Some(key) = resembled else { return Ok(None) };
        let text = self.text.trim().escape_debug();
        let message = format!("the comment \"{text}\" looks like a misspelled \"-- {key}:\"");
        let fix = format!("start the line with \"-- {key}:\", or reword the comment");
        Err(Problem::new(self.line, message, fix))
    }

    /// Whether it is `key`, or within one typing mistake of it, and then only a value for `key`.
    fn resembles_annotation(&self, key: &str) -> bool {
        let is_separator = |character: char| !character.is_alphanumeric() && character != '_';
        let text = self.text.trim_matches(is_separator).to_lowercase();
        let splits = text.match_indices(is_separator).map(|(index, _)| text.split_at(index));
        splits.take(4).any(|(word, rest)| {
            let value = rest.trim_start_matches(is_separator);
            let has_colon = rest.trim_start().starts_with(':');
            let is_value = match key {
                NAME => !value.contains(is_separator),
                ACCESS => strsim::osa_distance(value, "public") <= 1,
                ROWS => ROW_COUNTS.iter().any(|(candidate, _)| *candidate == value),
                AFTER_RESTORE => strsim::osa_distance(value, "apply") <= 1,
                SPARE_ROWS => value.parse::<u64>().is_ok(),
                // "no version check" is an ordinary phrase.
                NO_VERSION => has_colon && parse_names(value).is_some(),
                ELSE_REJECT => {
                    !value.is_empty()
                        && !value.contains(is_separator)
                        && (has_colon || value.contains('_'))
                }
                _ => parse_names(value).is_some(),
            };
            // Without a colon, "same job" and "key rotation" are ordinary phrases.
            let distance_max = usize::from(has_colon || value.contains('_') || key == ACCESS);
            let distance = strsim::osa_distance(word, key);
            let is_transposed = distance == 1 && strsim::levenshtein(word, key) == 2;
            let is_synonym = key == NAME && has_colon && ["query", "mutation"].contains(&word);
            is_value && (distance <= distance_max || is_transposed || is_synonym)
        })
    }

    fn refuse_position(&self, key: &str) -> Problem {
        let fix = match key {
            NAME => "put it on a line of its own, after the semicolon of the statement before it",
            _ => "put it between a definition's \"-- name:\" line and its SQL",
        };
        Problem::new(self.line, format!("\"-- {key}:\" has no effect here"), fix)
    }
}

fn parse_rejection_code(text: &str, line: usize) -> Result<String> {
    let is_valid = text.starts_with(|first: char| first.is_ascii_alphabetic())
        && text.chars().all(|character| character.is_ascii_alphanumeric() || character == '_')
        && text.len() <= 63;
    let (message, fix) = match text.escape_debug() {
        code if !is_valid => (
            format!("\"{code}\" is not a rejection code"),
            "write 1 to 63 ASCII letters, digits and underscores, starting with a letter",
        ),
        code if RESERVED_CODES.contains(&text) => {
            (format!("\"{code}\" is one of Muster's own rejection codes"), "choose another")
        }
        _ => return Ok(text.to_owned()),
    };
    Err(Problem::new(line, message, fix))
}

fn parse_names(text: &str) -> Option<Vec<Vec<String>>> {
    if text.eq_ignore_ascii_case("all") {
        return Some(vec![Vec::new()]);
    }
    let mut parser = Parser::new(&PostgreSqlDialect {}).try_with_sql(text).ok()?;
    let names = parser.parse_comma_separated(|parser| parser.parse_object_name(false)).ok()?;
    let fold_name = |name: sqlparser::ast::ObjectName| {
        let parts = name.0.iter().map(|part| part.as_ident());
        parts.map(|part| part.map(|part| fold_identifier(&part.value, part.quote_style))).collect()
    };
    names
        .into_iter()
        .map(fold_name)
        .collect::<Option<_>>()
        .filter(|_| parser.peek_token() == Token::EOF)
}

/// A table's name as an annotation accepts it.
pub(crate) fn format_row_count(count: Option<RowCount>) -> String {
    let (name, _) = ROW_COUNTS
        .iter()
        .find(|(_, candidate)| *candidate == DeclaredRows::Count(count))
        .expect("each has a name");
    format!("-- {ROWS}: {name}")
}

pub(crate) fn format_table_name(table: &QualifiedName) -> String {
    format_identifier(&table.name)
}

/// A name as an annotation accepts it.
pub fn format_identifier(name: &str) -> String {
    let is_plain = parse_names(name).is_some_and(|names| names == [[name]]);
    if is_plain { name.to_owned() } else { quote_identifier(name) }
}
