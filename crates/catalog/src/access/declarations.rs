//! An application's `access.conf`: what the schema and the SQL cannot say about access.

use std::collections::BTreeSet;

use muster_plan::{AttachmentColumn, AttachmentHash, Name, QualifiedName, Type};
use sqlparser::dialect::PostgreSqlDialect;
use sqlparser::keywords::Keyword;
use sqlparser::parser::Parser;
use sqlparser::tokenizer::Token;

use super::links::list_ancestors;
use super::references::TableColumn;
use crate::annotations::{ROLE, SPARE_ROWS, format_identifier};
use crate::diagnostic::{Diagnostic, Problem, Result, Severity};
use crate::schema::{Schema, TableSchema};
use crate::source::{fold_identifier, normalize_file};

pub const ACCESS_FILE: &str = "access.conf";
const FUNCTION: &str = "function";
pub(super) const LINK: &str = "link";
pub(super) const POLYMORPHIC: &str = "polymorphic";
pub(super) const PUBLIC: &str = "public";
const ATTACHMENTS: &str = "attachments";
/// Each key, with the forms of its value.
const FORMS: [(&str, &str); 7] = [
    (LINK, "TABLE.COLUMN -> TABLE.COLUMN, or TABLE (COLUMN, COLUMN) -> TABLE (COLUMN, COLUMN)"),
    (POLYMORPHIC, "TABLE.COLUMN by TYPE_COLUMN, or TABLE.COLUMN by nothing"),
    (PUBLIC, "TABLE, or TABLE where COLUMN is null"),
    (FUNCTION, "NAME reads TABLE, TABLE, or NAME reads nothing"),
    (SPARE_ROWS, "TABLE, TABLE"),
    (ROLE, "ROLE"),
    (ATTACHMENTS, "TABLE.COLUMN, TABLE.COLUMN"),
];

/// The default declares nothing, which is the safe case.
#[derive(Clone, Debug, Default, PartialEq)]
pub struct AccessDeclarations {
    /// A device that reaches a row may reach those whose second columns equal its first ones.
    pub(super) links: Vec<Vec<(ColumnName, ColumnName)>>,
    pub(super) allows_all_links: bool,
    /// Each polymorphic reference, and the column that names the table to which it refers. A column without one is not polymorphic.
    type_columns: Vec<(ColumnName, Option<ColumnName>)>,
    public_tables: Vec<QualifiedName>,
    /// Every device may read the rows in which one of these is NULL.
    public_row_columns: Vec<ColumnName>,
    pub(crate) functions: DeclaredFunctions,
    spare_row_tables: Vec<QualifiedName>,
    allows_all_spare_rows: bool,
    /// The default of `-- policies of:`.
    pub(crate) role: Option<String>,
    pub(crate) attachment_columns: BTreeSet<AttachmentColumn>,
}

/// The name of each function whose body PostgreSQL does not analyze, and the tables that it reads.
#[derive(Clone, Debug, Default, PartialEq, serde::Serialize, serde::Deserialize)]
pub(crate) struct DeclaredFunctions(Vec<(Vec<String>, Vec<QualifiedName>)>);

impl DeclaredFunctions {
    /// A declaration without a schema applies to every function of that name.
    pub fn find_tables(&self, function: &QualifiedName) -> Option<&[QualifiedName]> {
        let qualified_name = [function.schema.to_string(), function.name.to_string()];
        Some(&self.0.iter().find(|(name, _)| qualified_name.ends_with(name))?.1)
    }
}

#[derive(Clone, Debug, PartialEq)]
pub(super) struct ColumnName {
    pub table: QualifiedName,
    name: Name,
}

impl PartialEq<TableColumn<'_>> for ColumnName {
    fn eq(&self, column: &TableColumn) -> bool {
        self.table == column.table.name && self.name == column.get_schema().name
    }
}

impl AccessDeclarations {
    /// Equals the lines `link: all` and `spare rows: all`.
    pub fn allow_all() -> Self {
        Self { allows_all_links: true, allows_all_spare_rows: true, ..Self::default() }
    }

    /// Returns an error for each line of `text` that is invalid, or names what `schema` lacks.
    pub fn parse(schema: &Schema, text: &str) -> Result<Self, Vec<Diagnostic>> {
        let mut declarations = Self::default();
        let errors = declarations.add_file(schema, text);
        if errors.is_empty() { Ok(declarations) } else { Err(errors) }
    }

    /// These declarations, the role of the earlier file `text`, and those of its lines that are still valid.
    pub(crate) fn merge_earlier_file(&self, schema: &Schema, text: &str) -> Self {
        let mut declarations = Self { role: None, ..self.clone() };
        declarations.add_file(schema, text);
        declarations
    }

    fn add_file(&mut self, schema: &Schema, text: &str) -> Vec<Diagnostic> {
        let mut errors = Vec::new();
        // SQL would take a no-break space for a part of a name.
        let text = normalize_file(text).replace('\u{a0}', " ");
        for (index, text) in text.lines().enumerate() {
            let problem = self.add_line(schema, strip_comment(text).trim(), index + 1).err();
            errors.extend(problem.map(|it| it.into_diagnostic(Severity::Error, ACCESS_FILE, None)));
        }
        errors
    }

    pub(crate) fn allows_spare_rows(&self, table: &QualifiedName) -> bool {
        self.allows_all_spare_rows || self.spare_row_tables.contains(table)
    }

    pub(crate) fn is_public(&self, table: &TableSchema) -> bool {
        self.public_tables.contains(&table.name)
    }

    /// Whether every device may read the rows of `table`, and none of them grants another row.
    pub(super) fn is_public_without_links(&self, table: &TableSchema) -> bool {
        self.is_public(table)
            && !self.allows_all_links
            && self.links.iter().flatten().all(|(from, _)| from.table != table.name)
    }

    pub(super) fn has_public_rows(&self) -> bool {
        !self.public_row_columns.is_empty()
    }

    pub(super) fn is_public_if_null(&self, column: TableColumn) -> bool {
        self.public_row_columns.iter().any(|name| *name == column)
    }

    pub(crate) fn has_public_nulls(&self, table: &TableSchema, index: usize) -> bool {
        self.is_public_if_null(TableColumn { table, index })
    }

    /// Whether a foreign key from `column` can lead to a row that is public because of a NULL. A key that
    /// includes the NULL cannot, and a link to `column` grants its row only with the parent.
    pub(super) fn can_refer_to_public_row<'a>(
        &self,
        schema: &'a Schema,
        column: TableColumn<'a>,
    ) -> bool {
        let has_public_parent = |child: TableColumn| {
            child.table.iter_declared_foreign_keys().any(|key| {
                key.columns.iter().any(|(name, _)| *name == child.get_schema().name)
                    && self.public_row_columns.iter().any(|null| {
                        null.table == key.referenced_table
                            && key.columns.iter().all(|(_, name)| *name != null.name)
                    })
            })
        };
        self.has_public_rows()
            && self.links.iter().flatten().all(|(_, to)| *to != column)
            && list_ancestors(schema, column).into_iter().any(has_public_parent)
    }

    pub(super) fn has_link_from(&self, column: TableColumn) -> bool {
        self.allows_all_links || self.links.iter().flatten().any(|(from, _)| *from == column)
    }

    pub(super) fn has_link_to(&self, column: TableColumn) -> bool {
        self.allows_all_links || self.links.iter().flatten().any(|(_, to)| *to == column)
    }

    /// The column that names the table to which the polymorphic `reference` refers.
    pub(super) fn find_type_column<'a>(
        &self,
        reference: TableColumn<'a>,
    ) -> Option<TableColumn<'a>> {
        let (_, type_column) = self.type_columns.iter().find(|(name, _)| *name == reference)?;
        let index = reference.table.find_column(&type_column.as_ref()?.name)?;
        Some(TableColumn { index, ..reference })
    }

    pub(super) fn has_type_declaration(&self, reference: TableColumn) -> bool {
        self.type_columns.iter().any(|(name, _)| *name == reference)
    }

    fn add_line(&mut self, schema: &Schema, text: &str, line: usize) -> Result<()> {
        if text.is_empty() {
            return Ok(());
        }
        let (key, value) = text.split_once(':').unwrap_or_default();
        let key = Vec::from_iter(key.split_whitespace()).join(" ").to_lowercase();
        let Some(&(key, form)) = FORMS.iter().find(|(known, _)| *known == key) else {
            let keys = FORMS.map(|(key, _)| format!("\"{key}:\"")).join(", ");
            let message = format!("\"{}\" is not a declaration", text.escape_debug());
            let fix = format!("start the line with {keys}, or with \"#\" for a comment");
            return Err(Problem::new(line, message, fix));
        };
        let message = format!("\"{}\" is not a value for \"{key}:\"", value.trim().escape_debug());
        let syntax_error = Problem::new(line, message, format!("write {key}: {form}"));
        let Ok(parser) = Parser::new(&PostgreSqlDialect {}).try_with_sql(value) else {
            return Err(syntax_error);
        };
        let mut value = ValueParser { schema, parser, syntax_error };
        match key {
            LINK if value.parser.parse_keyword(Keyword::ALL) => self.allows_all_links = true,
            LINK => self.links.extend(value.parse_links()?),
            POLYMORPHIC => {
                self.type_columns.extend(value.parse_list(ValueParser::parse_reference)?)
            }
            PUBLIC => {
                for (table, column) in value.parse_list(ValueParser::parse_public_rows)? {
                    match column {
                        Some(column) => self.public_row_columns.push(column),
                        None => self.public_tables.push(table.name.clone()),
                    }
                }
            }
            ATTACHMENTS => {
                let columns = value.parse_list(ValueParser::parse_attachment_columns)?;
                self.attachment_columns.extend(columns.into_iter().flatten());
            }
            FUNCTION => self.functions.0.push(value.parse_function()?),
            SPARE_ROWS if value.parser.parse_keyword(Keyword::ALL) => {
                self.allows_all_spare_rows = true;
            }
            SPARE_ROWS => {
                let tables = value.parse_list(ValueParser::parse_table)?;
                self.spare_row_tables.extend(tables.iter().map(|table| table.name.clone()));
            }
            _ if self.role.is_some() => {
                let message = format!("an earlier line has \"{ROLE}:\" too");
                return Err(Problem::new(line, message, "remove one of the two"));
            }
            _ => self.role = Some(value.parse_identifier()?),
        }
        let is_end = value.parser.peek_token() == Token::EOF;
        value.require(is_end)
    }
}

/// A `#` outside a quoted name starts a comment.
fn strip_comment(line: &str) -> &str {
    let mut prefixes = line.match_indices('#').map(|(index, _)| &line[..index]);
    prefixes.find(|prefix| prefix.matches('"').count() % 2 == 0).unwrap_or(line)
}

/// Parses the text after a line's key. Names are quoted and folded as in SQL.
struct ValueParser<'a> {
    schema: &'a Schema,
    parser: Parser<'static>,
    syntax_error: Problem,
}

impl<'a> ValueParser<'a> {
    fn require(&self, is_valid: bool) -> Result<()> {
        if is_valid { Ok(()) } else { Err(self.syntax_error.clone()) }
    }

    fn parse_list<T>(&mut self, parse_item: impl Fn(&mut Self) -> Result<T>) -> Result<Vec<T>> {
        let mut items = vec![parse_item(self)?];
        while self.parser.consume_token(&Token::Comma) {
            items.push(parse_item(self)?);
        }
        Ok(items)
    }

    fn parse_identifier(&mut self) -> Result<String> {
        match self.parser.next_token().token {
            Token::Word(word) => Ok(fold_identifier(&word.value, word.quote_style)),
            _ => Err(self.syntax_error.clone()),
        }
    }

    fn parse_dotted_name(&mut self) -> Result<Vec<String>> {
        let mut parts = vec![self.parse_identifier()?];
        while self.parser.consume_token(&Token::Period) {
            parts.push(self.parse_identifier()?);
        }
        Ok(parts)
    }

    fn parse_table(&mut self) -> Result<&'a TableSchema> {
        let name = self.parse_dotted_name()?;
        self.resolve_table(&name)
    }

    fn resolve_table(&self, name: &[String]) -> Result<&'a TableSchema> {
        self.require(!name.is_empty())?;
        self.schema.find_table(name).ok_or_else(|| {
            let message = format!("the table \"{}\" does not exist", name.join("."));
            let fix = "name it as in SQL, with its schema if that is not on the search path";
            Problem::new(self.syntax_error.line, message, fix)
        })
    }

    fn parse_column(&mut self, table: &TableSchema) -> Result<ColumnName> {
        let name = self.parse_identifier()?;
        self.resolve_column(table, &name)
    }

    fn resolve_column(&self, table: &TableSchema, name: &str) -> Result<ColumnName> {
        if table.find_column(name).is_some() {
            return Ok(ColumnName { table: table.name.clone(), name: name.into() });
        }
        let names = Vec::from_iter(table.columns.iter().map(|it| format_identifier(&it.name)));
        let message = format!("{} has no column \"{name}\"", table.name);
        Err(Problem::new(
            self.syntax_error.line,
            message,
            format!("name one of {}", names.join(", ")),
        ))
    }

    /// `TABLE.COLUMN` or `TABLE (COLUMN, COLUMN)`.
    fn parse_columns(&mut self) -> Result<(&'a TableSchema, Vec<ColumnName>)> {
        let mut name = self.parse_dotted_name()?;
        if !self.parser.consume_token(&Token::LParen) {
            let column = name.pop().expect("a dotted name has a part");
            let table = self.resolve_table(&name)?;
            return Ok((table, vec![self.resolve_column(table, &column)?]));
        }
        let table = self.resolve_table(&name)?;
        let columns = self.parse_list(|value| value.parse_column(table))?;
        let is_closed = self.parser.consume_token(&Token::RParen);
        self.require(is_closed).map(|()| (table, columns))
    }

    fn parse_links(&mut self) -> Result<Vec<Vec<(ColumnName, ColumnName)>>> {
        let (_, from) = self.parse_columns()?;
        let has_arrow = self.parser.consume_token(&Token::Arrow);
        self.require(has_arrow)?;
        self.parse_list(|value| {
            let (_, to) = value.parse_columns()?;
            value.require(to.len() == from.len())?;
            Ok(from.iter().cloned().zip(to).collect())
        })
    }

    fn parse_function(&mut self) -> Result<(Vec<String>, Vec<QualifiedName>)> {
        let name = self.parse_dotted_name()?;
        let keyword = self.parse_identifier()?;
        self.require(keyword == "reads")?;
        if self.parser.parse_keyword(Keyword::NOTHING) {
            return Ok((name, Vec::new()));
        }
        Ok((
            name,
            self.parse_list(Self::parse_table)?.iter().map(|table| table.name.clone()).collect(),
        ))
    }

    fn parse_reference(&mut self) -> Result<(ColumnName, Option<ColumnName>)> {
        let (table, mut columns) = self.parse_columns()?;
        let has_type = self.parser.parse_keyword(Keyword::BY);
        self.require(has_type && columns.len() == 1)?;
        let is_plain = self.parser.parse_keyword(Keyword::NOTHING);
        Ok((columns.remove(0), (!is_plain).then(|| self.parse_column(table)).transpose()?))
    }

    fn parse_attachment_columns(&mut self) -> Result<Vec<AttachmentColumn>> {
        let (table, columns) = self.parse_columns()?;
        let check_column = |ColumnName { table: table_name, name }| {
            let index = table.find_column(&name).expect("`parse_columns` has found it");
            let column = AttachmentColumn { table: table_name, name };
            let length = AttachmentHash::TEXT_LENGTH;
            match table.columns[index].value_type {
                Some(Type::Text(limit)) if limit.is_none_or(|limit| limit as usize >= length) => {
                    Ok(column)
                }
                _ => Err(Problem::new(
                    self.syntax_error.line,
                    format!(
                        "{column} cannot hold an attachment hash, which has {length} characters"
                    ),
                    "give the column the type text",
                )),
            }
        };
        columns.into_iter().map(check_column).collect()
    }

    fn parse_public_rows(&mut self) -> Result<(&'a TableSchema, Option<ColumnName>)> {
        let table = self.parse_table()?;
        if !self.parser.parse_keyword(Keyword::WHERE) {
            return Ok((table, None));
        }
        let column = self.parse_column(table)?;
        let is_null_test = self.parser.parse_keywords(&[Keyword::IS, Keyword::NULL]);
        self.require(is_null_test).map(|()| (table, Some(column)))
    }
}

/// The name of `table` in a declaration. It has the schema unless the search path finds that table.
pub(crate) fn format_declared_table(schema: &Schema, table: &QualifiedName) -> String {
    let name = format_identifier(&table.name);
    match schema.find_table(&[table.name.to_string()]) {
        Some(found) if found.name == *table && name != "all" => name,
        _ => format!("{}.{name}", format_identifier(&table.schema)),
    }
}

/// `columns` are of one table.
pub(super) fn format_declared_columns(schema: &Schema, columns: &[TableColumn]) -> String {
    let table = format_declared_table(schema, &columns[0].table.name);
    let names = Vec::from_iter(columns.iter().map(|it| format_identifier(&it.get_schema().name)));
    match names.as_slice() {
        [name] => format!("{table}.{name}"),
        _ => format!("{table} ({})", names.join(", ")),
    }
}
