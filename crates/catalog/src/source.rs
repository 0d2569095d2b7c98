//! Splits a SQL file into definitions, and a definition into statements with numbered parameters.

use std::collections::BTreeSet;
use std::ops::Range;

use sqlparser::dialect::PostgreSqlDialect;
use sqlparser::tokenizer::{Location, Token, TokenWithSpan, Tokenizer, Whitespace};

use crate::diagnostic::{Problem, Result};

/// Bounds the depth of the parser's tree, which is a chain for `a + b + c + ...`.
const STATEMENT_TOKEN_COUNT_MAX: usize = 10_000;
const BRACKET_DEPTH_MAX: usize = 32;

/// One `-- name:` block of a SQL file.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct DefinitionSource {
    pub name: String,
    /// The line of the `-- name:` comment, which is the first line of `sql`. Starts at 1.
    pub line: usize,
    /// The text of the block, comments included.
    pub sql: String,
}

/// SQL that PostgreSQL can prepare.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct RewrittenSql {
    /// Each statement without comments or semicolon. `$n` is `parameter_names[n - 1]`.
    pub statements: Vec<String>,
    /// In order of first use, with the `auth_` prefix of claims.
    pub parameter_names: Vec<String>,
}

#[derive(Clone, Debug, thiserror::Error)]
#[error("line {line}: {message}")]
pub struct TokenError {
    pub line: usize,
    pub message: String,
}

/// The tokens of one statement, without whitespace. A parameter is one `$n` placeholder.
#[derive(Clone, Debug, Default)]
pub(crate) struct StatementText {
    pub tokens: Vec<TokenWithSpan>,
    /// The canonical text: it does not depend on comments, whitespace or the case of keywords.
    pub sql: String,
    /// Each table that the statement names, with its line, once the statement is parsed.
    pub table_names: Vec<(Vec<String>, usize)>,
    /// The operators and functions that the syntax tree has although the SQL does not, or the reverse.
    pub rewritten_names: BTreeSet<String>,
    /// Some of its subqueries in FROM were WITH queries.
    pub had_with_clause: bool,
    /// It was a WITH query whose row a later statement reads, or that a final guard requires.
    pub is_row_required: bool,
    /// See [`muster_plan::Statement::returning_clause`].
    pub returning_clause: Option<String>,
    /// See [`muster_plan::Statement::is_continued`].
    pub is_continued: bool,
    /// Those of the earlier such queries.
    pub returned_row_clauses: Vec<RowClauses>,
    /// The byte offset of each token in `sql`.
    offsets: Vec<usize>,
}

/// Returns the `-- name:` blocks of a file. Text that cannot be tokenized stays in the last block,
/// for which [`rewrite_parameters`] then returns the error.
pub fn split_definitions(sql: &str) -> Vec<DefinitionSource> {
    split_file(sql).1
}

/// Splits `sql` at semicolons and replaces each `:name` with `$n`.
pub fn rewrite_parameters(sql: &str) -> Result<RewrittenSql, TokenError> {
    let mut parameter_names = Vec::new();
    let statements = split_statements(sql, 1, &mut parameter_names)
        .map_err(|problem| TokenError { line: problem.line, message: problem.message })?;
    let statements = statements.into_iter().map(|statement| statement.sql).collect();
    Ok(RewrittenSql { statements, parameter_names })
}

/// Removes a byte order mark, and ends each line with a line feed alone.
pub(crate) fn normalize_file(text: &str) -> String {
    text.trim_start_matches('\u{feff}').replace("\r\n", "\n").replace('\r', "\n")
}

/// Returns the text before the first definition, and the definitions.
pub(crate) fn split_file(sql: &str) -> (String, Vec<DefinitionSource>) {
    let sql = normalize_file(sql);
    let mut definitions: Vec<DefinitionSource> = Vec::new();
    let mut starts = Vec::new();
    for (token, range) in tokenize(&sql).0 {
        let Token::Whitespace(Whitespace::SingleLineComment { comment, .. }) = &token.token else {
            continue;
        };
        let before = sql[..range.start]
            .trim_end_matches(|character: char| character != '\n' && character.is_whitespace());
        if let Some((key, name)) = comment.split_once(':')
            && key.trim().eq_ignore_ascii_case("name")
            && (before.is_empty() || before.ends_with(['\n', ';']))
        {
            let (name, line) = (name.trim().to_owned(), token.span.start.line as usize);
            definitions.push(DefinitionSource { name, line, sql: String::new() });
            starts.push(range.start);
        }
    }
    starts.push(sql.len());
    for (definition, bounds) in definitions.iter_mut().zip(starts.windows(2)) {
        definition.sql = sql[bounds[0]..bounds[1]].trim_end().to_owned();
    }
    (sql[..starts[0]].to_owned(), definitions)
}

/// Returns the tokens up to the first error, each with its byte range.
pub(crate) fn tokenize(sql: &str) -> (Vec<(TokenWithSpan, Range<usize>)>, Option<TokenError>) {
    let mut tokens = Vec::new();
    let result =
        Tokenizer::new(&PostgreSqlDialect {}, sql).tokenize_with_location_into_buf(&mut tokens);
    let mut characters = sql.chars();
    let mut location = Location::new(1, 1);
    let mut advance_to = |target: Location| {
        while location < target {
            location = match characters.next() {
                Some('\n') => Location::new(location.line + 1, 1),
                Some(_) => Location::new(location.line, location.column + 1),
                None => break,
            };
        }
        sql.len() - characters.as_str().len()
    };
    let tokens = tokens.into_iter().map(|token| {
        let range = advance_to(token.span.start)..advance_to(token.span.end);
        (token, range)
    });
    let error = result
        .err()
        .map(|error| TokenError { line: error.location.line as usize, message: error.message });
    (tokens.collect(), error)
}

/// Tokenizes `sql`, which starts at `first_line` of its file, and appends the parameters that
/// `parameter_names` does not have yet.
pub(crate) fn split_statements(
    sql: &str,
    first_line: usize,
    parameter_names: &mut Vec<String>,
) -> Result<Vec<StatementText>> {
    let (tokens, error) = tokenize(sql);
    if let Some(TokenError { line, message }) = error {
        let line = line.max(1) + first_line - 1;
        return Err(Problem::new(line, format!("syntax error: {message}"), "correct the SQL"));
    }
    let mut statements = Vec::new();
    let mut statement = StatementText::default();
    let mut bracket_depth = 0usize;
    let mut tokens = tokens.into_iter().peekable();
    while let Some((mut token, range)) = tokens.next() {
        token.span.start.line += first_line as u64 - 1;
        token.span.end.line += first_line as u64 - 1;
        let line = token.span.start.line as usize;
        let mut text = sql[range].to_owned();
        match (&token.token, tokens.peek().map(|(next, _)| &next.token)) {
            (Token::Whitespace(_), _) => continue,
            (Token::SemiColon, _) => {
                statements.push(std::mem::take(&mut statement));
                continue;
            }
            (Token::Colon, Some(Token::Word(word))) => {
                let name = fold_identifier(&word.value, word.quote_style);
                let index = parameter_names.iter().position(|known| *known == name);
                let index = index.unwrap_or_else(|| {
                    parameter_names.push(name);
                    parameter_names.len() - 1
                });
                text = format!("${}", index + 1);
                token.token = Token::Placeholder(text.clone());
                tokens.next();
            }
            (Token::Placeholder(_), _) => {
                let message = format!("the parameter {text} has no name");
                return Err(Problem::new(line, message, "write a parameter as :name"));
            }
            (Token::Word(word), _) if word.quote_style.is_none() => text.make_ascii_lowercase(),
            (Token::LParen | Token::LBracket, _) => bracket_depth += 1,
            (Token::RParen | Token::RBracket, _) => bracket_depth = bracket_depth.saturating_sub(1),
            _ => {}
        }
        if let Some((form, fix)) = find_misread_form(&statement, &token.token, &text) {
            return Err(Problem::new(line, format!("{form} is not supported"), fix));
        }
        if bracket_depth > BRACKET_DEPTH_MAX {
            return Err(Problem::too_deep(line));
        }
        if statement.tokens.len() == STATEMENT_TOKEN_COUNT_MAX {
            let message = format!("the statement has more than {STATEMENT_TOKEN_COUNT_MAX} tokens");
            return Err(Problem::new(line, message, "pass long lists as one array parameter"));
        }
        statement.push_token(token, &text);
    }
    statements.push(statement);
    statements.retain(|statement| !statement.tokens.is_empty());
    Ok(statements)
}

/// A form that both `sqlparser` and PostgreSQL accept, with different meanings, and what to write
/// instead. `token`, whose text is `text`, follows `statement`.
fn find_misread_form(
    statement: &StatementText,
    token: &Token,
    text: &str,
) -> Option<(&'static str, &'static str)> {
    match token {
        Token::Word(_) if text == "isnull" => Some(("ISNULL", "write IS NULL")),
        // The access check would not see its table.
        Token::Word(_) if text == "table" && statement.sql.ends_with('(') => {
            Some(("TABLE as a subquery", "write SELECT * FROM"))
        }
        // PostgreSQL truncates it, so that two aliases can become one.
        Token::Word(word) if word.value.len() > 63 => {
            Some(("a name of more than 63 bytes", "shorten it"))
        }
        Token::EscapedStringLiteral(_) if text.replace(r"\\", "").contains(r"\v") => {
            Some((r"the escape \v", r"write \x0b"))
        }
        Token::LParen if statement.sql.rsplit([' ', '(']).next() == Some("interval") => {
            Some(("the precision of an interval", "remove it"))
        }
        _ => None,
    }
}

/// Folds an unquoted identifier to lower case, as PostgreSQL does in a UTF8 database.
pub(crate) fn fold_identifier(value: &str, quote_style: Option<char>) -> String {
    if quote_style.is_some() { value.to_owned() } else { value.to_ascii_lowercase() }
}

/// The FROM and WHERE clauses that select the row of a WITH query.
#[derive(Clone, Debug)]
pub(crate) struct RowClauses {
    /// From its table, for the analyses.
    pub table: String,
    pub setting: String,
    /// From the query itself, under the name that `with_queries.sql` gives it.
    pub combined: String,
}

impl StatementText {
    fn push_token(&mut self, token: TokenWithSpan, text: &str) {
        let is_attached = matches!(
            (self.tokens.last().map(|previous| &previous.token), &token.token),
            (None | Some(Token::LParen | Token::Period), _)
                | (_, Token::RParen | Token::Comma)
                | (Some(Token::Word(_)), Token::Period)
        );
        if !is_attached {
            self.sql.push(' ');
        }
        self.offsets.push(self.sql.len());
        self.sql.push_str(text);
        self.tokens.push(token);
    }

    /// Each token with its canonical text.
    pub fn list_words(&self) -> Vec<(TokenWithSpan, String)> {
        let ends = self.offsets.iter().skip(1).copied().chain([self.sql.len()]);
        let texts = self
            .offsets
            .iter()
            .zip(ends)
            .map(|(&start, end)| self.sql[start..end].trim_end().to_owned());
        self.tokens.iter().cloned().zip(texts).collect()
    }

    /// The statement that `words` form in place of one with a WITH clause.
    pub fn from_words(words: &[(TokenWithSpan, String)]) -> Self {
        let mut statement = Self { had_with_clause: true, ..Self::default() };
        words.iter().for_each(|(token, text)| statement.push_token(token.clone(), text));
        statement
    }

    /// A device reads results through queries, so the clause has no effect. Its keyword is reserved.
    pub fn remove_returning(&mut self) {
        let mut depth = 0;
        let position = self.tokens.windows(2).position(|pair| {
            depth += i32::from(pair[0].token == Token::LParen) - i32::from(pair[0].token == Token::RParen);
            let is_keyword = matches!(&pair[1].token, Token::Word(word) if word.keyword == sqlparser::keywords::Keyword::RETURNING);
            depth == 0 && is_keyword && pair[0].token != Token::Period
        });
        if let Some(position) = position.filter(|_| !self.sql.starts_with("select")) {
            self.sql.truncate(self.offsets[position + 1] - 1);
            self.tokens.truncate(position + 1);
            self.offsets.truncate(position + 1);
        }
    }

    /// The text with its own parameters numbered from 1, and the index of each in the definition.
    pub fn renumber_parameters(&self) -> (String, Vec<usize>) {
        let (mut sql, mut indexes) = (self.sql.clone(), Vec::new());
        for (token, &offset) in self.tokens.iter().zip(&self.offsets).rev() {
            let Token::Placeholder(text) = &token.token else { continue };
            let index = text[1..].parse::<usize>().expect("split_statements has numbered it") - 1;
            let position =
                indexes.iter().position(|&candidate| candidate == index).unwrap_or_else(|| {
                    indexes.push(index);
                    indexes.len() - 1
                });
            sql.replace_range(offset..offset + text.len(), &format!("${}", position + 1));
        }
        (sql, indexes)
    }

    /// Returns the file's line for a byte offset in the canonical text.
    pub fn get_line(&self, offset: usize) -> usize {
        let index = self.offsets.partition_point(|&start| start <= offset).saturating_sub(1);
        self.tokens.get(index).map_or(1, |token| token.span.start.line as usize)
    }
}
