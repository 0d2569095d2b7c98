//! Finds the names in a SQL text that can need a privilege of their own.

use sqlparser::keywords::Keyword;
use sqlparser::tokenizer::Token;

use crate::source::{fold_identifier, tokenize};

fn list_tokens(sql: &str) -> Vec<Token> {
    let tokens = tokenize(sql).0.into_iter().map(|(token, _)| token.token);
    tokens.filter(|token| !matches!(token, Token::Whitespace(_))).collect()
}

fn find_identifier(token: &Token) -> Option<String> {
    let Token::Word(word) = token else { return None };
    Some(fold_identifier(&word.value, word.quote_style))
}

/// The identifiers before a period, which include each schema that `sql` names.
pub fn list_qualifiers(sql: &str) -> Vec<String> {
    let tokens = list_tokens(sql);
    let pairs = tokens.windows(2).filter(|pair| pair[1] == Token::Period);
    pairs.filter_map(|pair| find_identifier(&pair[0])).collect()
}

/// The identifiers in each SELECT of `sql` that has a locking clause, which include the tables that it locks.
pub fn list_locked_names(sql: &str) -> Vec<String> {
    use Keyword::{FOR, FROM, KEY, NO, SHARE, UPDATE};
    let tokens = list_tokens(sql);
    let get_keyword = |index: usize| match tokens.get(index) {
        Some(Token::Word(word)) => Some(word.keyword),
        _ => None,
    };
    // For each open parenthesis: where the current SELECT at its level begins.
    let (mut starts, mut names) = (vec![0], Vec::new());
    for (index, token) in tokens.iter().enumerate() {
        match (token, get_keyword(index), get_keyword(index + 1), starts.last_mut()) {
            (Token::LParen, ..) => starts.push(index),
            (Token::RParen, ..) => drop(starts.pop()),
            (_, Some(Keyword::SELECT), _, Some(start)) => *start = index,
            (_, Some(FOR), Some(UPDATE | SHARE | NO | KEY), Some(start)) => {
                let from = (*start..index).find(|&item| get_keyword(item) == Some(FROM));
                names.extend(
                    tokens[from.unwrap_or(index)..index].iter().filter_map(find_identifier),
                );
            }
            _ => {}
        }
    }
    names
}
