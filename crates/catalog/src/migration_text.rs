//! Prepares the text of an application's migration for running inside another transaction.

use sqlparser::keywords::Keyword;
use sqlparser::tokenizer::{Token, Whitespace};

use crate::source::{normalize_file, tokenize};

/// The comments with which goose, dbmate, sql-migrate and tern begin the reverse migration.
const REVERSE_MARKERS: [&str; 4] =
    ["+goose down", "migrate:down", "+migrate down", "-- create above / drop below"];

fn is_reverse_marker(token: &Token) -> bool {
    matches!(token, Token::Whitespace(Whitespace::SingleLineComment { comment, .. })
        if REVERSE_MARKERS.iter().any(|marker| comment.trim_start().to_lowercase().starts_with(marker)))
}

/// `sql` without its reverse migration, without the statements that begin or commit a transaction or that vacuum, and without each `CONCURRENTLY` that no
/// transaction allows.
pub fn remove_transaction_commands(sql: &str) -> String {
    let mut sql = normalize_file(sql);
    let mut tokens = tokenize(&sql).0;
    if let Some(index) = tokens.iter().position(|(item, _)| is_reverse_marker(&item.token)) {
        sql.truncate(tokens[index].1.start);
        tokens.truncate(index);
    }
    tokens.retain(|(item, _)| !matches!(item.token, Token::Whitespace(_)));
    for statement in tokens.split(|(candidate, _)| candidate.token == Token::SemiColon).rev() {
        let get_keyword = |index: usize| match statement.get(index).map(|(item, _)| &item.token) {
            Some(Token::Word(word)) => word.keyword,
            _ => Keyword::NoKeyword,
        };
        let is_word = |index: usize, text: &str| {
            matches!(statement.get(index).map(|(item, _)| &item.token),
                Some(Token::Word(word)) if word.quote_style.is_none() && word.value.eq_ignore_ascii_case(text))
        };
        let is_concurrent_option = |&index: &usize| {
            get_keyword(index) == Keyword::CONCURRENTLY
                && (index < 4 && get_keyword(index - 1) == Keyword::INDEX
                    || is_word(0, "REINDEX") && is_word(index - 1, "TABLE")
                    || is_word(0, "ALTER") && index == statement.len() - 1)
        };
        if matches!(
            get_keyword(0),
            Keyword::BEGIN | Keyword::START | Keyword::COMMIT | Keyword::VACUUM
        ) {
            sql.replace_range(statement[0].1.start..statement[statement.len() - 1].1.end, "");
        } else if let Some(index) = (1..statement.len()).find(is_concurrent_option) {
            sql.replace_range(statement[index].1.clone(), "");
        }
    }
    sql
}
