//! Prepares the text of an application's migration for running inside another transaction.

use sqlparser::keywords::Keyword;
use sqlparser::tokenizer::Token;

use crate::source::{normalize_file, tokenize};

/// `sql` without the statements that begin or commit a transaction, and without the `CONCURRENTLY` of an index.
pub fn remove_transaction_commands(sql: &str) -> String {
    let mut sql = normalize_file(sql);
    let mut tokens = tokenize(&sql).0;
    tokens.retain(|(item, _)| !matches!(item.token, Token::Whitespace(_)));
    for statement in tokens.split(|(candidate, _)| candidate.token == Token::SemiColon).rev() {
        let get_keyword = |index: usize| match statement.get(index).map(|(item, _)| &item.token) {
            Some(Token::Word(word)) => word.keyword,
            _ => Keyword::NoKeyword,
        };
        let is_concurrent_index = |&index: &usize| {
            (get_keyword(index - 1), get_keyword(index)) == (Keyword::INDEX, Keyword::CONCURRENTLY)
        };
        if matches!(get_keyword(0), Keyword::BEGIN | Keyword::START | Keyword::COMMIT) {
            sql.replace_range(statement[0].1.start..statement[statement.len() - 1].1.end, "");
        } else if let Some(index) = (1..4).find(is_concurrent_index) {
            sql.replace_range(statement[index].1.clone(), "");
        }
    }
    sql
}
