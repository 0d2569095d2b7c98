//! Reads what the push functions need to know from the canonical text of a mutation's statement.

use std::collections::BTreeSet;
use std::ops::Range;

use sqlparser::keywords::Keyword;
use sqlparser::tokenizer::Token;

use crate::source::{fold_identifier, tokenize};

/// What PostgreSQL resolves when it parses a statement.
#[derive(Debug, Default)]
pub struct StatementNames {
    /// Every keyword and identifier.
    pub words: BTreeSet<String>,
    /// The words that precede a parenthesis.
    pub calls: BTreeSet<String>,
    /// A literal such as `'now'` may stand for the time at which the statement is parsed.
    pub has_time_literal: bool,
    /// It is a `CALL`, and not a `SELECT` of a function.
    pub is_procedure_call: bool,
    /// It is a `CALL` whose arguments are all parameters.
    pub passes_only_parameters: bool,
    /// The select list of each `EXISTS (SELECT * FROM`, which reads no column.
    pub unused_wildcards: Vec<Range<usize>>,
}

pub fn list_statement_names(sql: &str) -> StatementNames {
    let tokens = list_tokens(sql);
    let mut names = StatementNames::default();
    for (index, (token, text)) in tokens.iter().enumerate() {
        if let Token::Word(word) = token {
            let name = fold_identifier(&word.value, word.quote_style);
            if matches!(tokens.get(index + 1), Some((Token::LParen, _))) {
                names.calls.insert(name.clone());
            }
            names.words.insert(name);
        } else if is_untyped_literal(token) {
            let mut words = text.split(|character: char| !character.is_ascii_alphabetic());
            names.has_time_literal |= words.any(|word| {
                ["now", "today", "tomorrow", "yesterday"].contains(&&*word.to_ascii_lowercase())
            });
        }
    }
    names.is_procedure_call =
        tokens.first().is_some_and(|token| get_keyword(&token.0) == Keyword::CALL);
    let mut arguments = tokens.iter().skip_while(|token| token.0 != Token::LParen).skip(1);
    names.passes_only_parameters = names.is_procedure_call
        && arguments.all(|argument| {
            matches!(argument.0, Token::Placeholder(_) | Token::Comma | Token::RParen | Token::EOF)
        });
    names.unused_wildcards = list_unused_wildcards(sql);
    names
}

fn list_unused_wildcards(sql: &str) -> Vec<Range<usize>> {
    let tokens = tokenize(sql).0.into_iter().map(|(item, range)| (item.token, range));
    let (tokens, ranges): (Vec<_>, Vec<_>) =
        tokens.filter(|(token, _)| !matches!(token, Token::Whitespace(_))).unzip();
    let find_wildcard = |index: usize| {
        let [exists, Token::LParen, select, list @ ..] = &tokens[index..] else { return None };
        let (token_count, next) = match list {
            [Token::Mul, next, ..] => (1, next),
            [Token::Word(_), Token::Period, Token::Mul, next, ..] => (3, next),
            _ => return None,
        };
        ([exists, select, next].map(get_keyword)
            == [Keyword::EXISTS, Keyword::SELECT, Keyword::FROM])
        .then(|| ranges[index + 3].start..ranges[index + 2 + token_count].end)
    };
    (0..tokens.len()).filter_map(find_wildcard).collect()
}

/// A part of a statement in which a column hides those of the same name around it.
#[derive(Default)]
pub(crate) struct Scope {
    pub words: BTreeSet<String>,
    /// The words that can be columns without a qualifier. `None` for all columns, as in a natural join.
    pub unqualified_names: Option<BTreeSet<String>>,
    pub outer_words: BTreeSet<String>,
    /// Those of `outer_words` that follow AS.
    pub outer_aliases: BTreeSet<String>,
}

/// The subqueries of `sql`, and the whole statement if it has a natural join.
pub(crate) fn list_scopes(sql: &str) -> Vec<Scope> {
    let tokens = Vec::from_iter(list_tokens(sql).into_iter().map(|(token, _)| token));
    let has_keyword =
        |tokens: &[Token], keyword| tokens.iter().any(|token| get_keyword(token) == keyword);
    let create_scope = |range: Range<usize>| {
        let (mut scope, mut names) = (Scope::default(), BTreeSet::new());
        for (index, pair) in (1..).zip(tokens.windows(2)) {
            let [previous, Token::Word(word)] = pair else { continue };
            let name = fold_identifier(&word.value, word.quote_style);
            let is_alias = get_keyword(previous) == Keyword::AS;
            if range.contains(&index) {
                let is_prefix = matches!(tokens[index + 1], Token::Period | Token::LParen);
                names.extend(
                    (!is_alias && !is_prefix && *previous != Token::Period).then(|| name.clone()),
                );
                scope.words.insert(name);
            // Only the conflict clause of an insert can read its target.
            } else if get_keyword(previous) != Keyword::INTO
                || has_keyword(&tokens[..range.start], Keyword::CONFLICT)
            {
                scope.outer_aliases.extend(is_alias.then(|| name.clone()));
                scope.outer_words.insert(name);
            }
        }
        Scope { unqualified_names: Some(names), ..scope }
    };
    // For each open parenthesis, its index and whether it has a SELECT of its own.
    let (mut scopes, mut groups) = (Vec::new(), Vec::new());
    for (index, token) in tokens.iter().enumerate() {
        match (token, groups.last_mut()) {
            (Token::LParen, _) => groups.push((index, false)),
            (Token::RParen, _) => {
                let subquery = groups.pop().filter(|(_, has_select)| *has_select);
                scopes.extend(subquery.map(|(start, _)| create_scope(start..index)));
            }
            (_, Some((_, has_select))) => *has_select |= get_keyword(token) == Keyword::SELECT,
            _ => {}
        }
    }
    if has_keyword(&tokens, Keyword::NATURAL) {
        let words = list_statement_names(sql).words;
        scopes.push(Scope { outer_words: words.clone(), words, ..Scope::default() });
    }
    scopes
}

/// Whether the select list of `select_sql` has `*`.
pub fn has_wildcard(select_sql: &str) -> bool {
    split_select_list(&list_tokens(select_sql)).iter().any(|item| is_wildcard(item))
}

/// A SELECT that gives an insert the rows of `select_sql` from the common table expression `name`.
/// It repeats each untyped literal, which is text there and must take the type of its column.
pub fn create_forwarding_select(select_sql: &str, name: &str) -> String {
    let tokens = list_tokens(select_sql);
    let items = split_select_list(&tokens);
    if items.is_empty() || items.iter().any(|item| is_wildcard(item)) {
        return format!("select * from {name}");
    }
    let aliases = Vec::from_iter((1..=items.len()).map(|number| format!("muster_{number}")));
    let values =
        items.iter().zip(&aliases).map(|(item, alias)| find_literal(item).unwrap_or(alias));
    format!(
        "select {} from {name} as {name} ({})",
        Vec::from_iter(values).join(", "),
        aliases.join(", ")
    )
}

fn list_tokens(sql: &str) -> Vec<(Token, &str)> {
    let tokens = tokenize(sql).0.into_iter().map(|(item, range)| (item.token, &sql[range]));
    tokens.filter(|(token, _)| !matches!(token, Token::Whitespace(_))).collect()
}

fn get_keyword(token: &Token) -> Keyword {
    match token {
        Token::Word(word) if word.quote_style.is_none() => word.keyword,
        _ => Keyword::NoKeyword,
    }
}

/// The items of the first select list. The result is empty for a set operation, whose literals are text.
fn split_select_list<'a, 't>(tokens: &'a [(Token, &'t str)]) -> Vec<&'a [(Token, &'t str)]> {
    use Keyword::*;
    let Some(select) = tokens.iter().position(|(candidate, _)| get_keyword(candidate) == SELECT)
    else {
        return Vec::new();
    };
    let (mut items, mut depth, mut start) = (Vec::new(), 0, Some(select + 1));
    for index in select + 1..tokens.len() {
        let (token, previous) = (&tokens[index].0, &tokens[index - 1].0);
        let is_name = *previous == Token::Period || get_keyword(previous) == AS;
        let is_end = match (token, get_keyword(token)) {
            (Token::LParen | Token::LBracket, _) => {
                depth += 1;
                false
            }
            (Token::RParen | Token::RBracket, _) => {
                depth -= 1;
                depth < 0
            }
            _ if depth > 0 || is_name => false,
            (_, UNION | INTERSECT | EXCEPT) => return Vec::new(),
            (_, ALL | DISTINCT) if index == select + 1 => {
                start = Some(index + 1);
                false
            }
            (Token::Comma, _) => {
                items.extend(start.map(|start| &tokens[start..index]));
                start = start.map(|_| index + 1);
                false
            }
            (_, FROM) => get_keyword(previous) != DISTINCT,
            (_, GROUP) => get_keyword(previous) != WITHIN,
            (_, keyword) => {
                [WHERE, HAVING, WINDOW, ORDER, LIMIT, OFFSET, FETCH, FOR].contains(&keyword)
            }
        };
        if is_end {
            items.extend(start.take().map(|start| &tokens[start..index]));
        }
    }
    items.extend(start.map(|start| &tokens[start..]));
    items
}

fn is_wildcard(item: &[(Token, &str)]) -> bool {
    matches!(item.last(), Some((Token::Mul, _)))
}

fn is_untyped_literal(token: &Token) -> bool {
    use Token::{
        DollarQuotedString, EscapedStringLiteral, SingleQuotedString, UnicodeStringLiteral,
    };
    get_keyword(token) == Keyword::NULL
        || matches!(
            token,
            SingleQuotedString(_)
                | EscapedStringLiteral(_)
                | DollarQuotedString(_)
                | UnicodeStringLiteral(_)
        )
}

/// The text of the untyped literal that `item` consists of, apart from parentheses and an alias.
fn find_literal<'t>(item: &[(Token, &'t str)]) -> Option<&'t str> {
    let tokens = item.iter().filter(|(item, _)| !matches!(item, Token::LParen | Token::RParen));
    let tokens =
        Vec::from_iter(tokens.take_while(|(candidate, _)| get_keyword(candidate) != Keyword::AS));
    match tokens[..] {
        [(literal, text)] | [(literal, text), (Token::Word(_), _)]
            if is_untyped_literal(literal) =>
        {
            Some(text)
        }
        _ => None,
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn forwarding_select_repeats_only_untyped_literals() {
        for (sql, expected) in [
            (
                "select $1, 'a', (null) as b, 'c' :: text from t, u",
                "1, 'a', null, 4 from s as s (1, 2, 3, 4)",
            ),
            ("(select distinct 'a' b, f ('x', y) order by x, y)", "'a', 2 from s as s (1, 2)"),
            (
                "select a is distinct from b, t.from, e'x' where c",
                "1, 2, e'x' from s as s (1, 2, 3)",
            ),
            ("select 'a', t.* from t", "* from s"),
            ("select 'a' from t union select 'b'", "* from s"),
        ] {
            let actual = create_forwarding_select(sql, "s").replace("muster_", "");
            assert_eq!(actual, format!("select {expected}"));
        }
    }

    #[test]
    fn finds_unused_wildcards_and_plain_calls_by_their_tokens() {
        let sql = r#"delete from t where exists ( select "A b" . * from u ) and x = 'exists ( select * from'
            and exists ( select * from v ) and y in ( select * from w )"#;
        let wildcards = list_statement_names(sql).unused_wildcards;
        assert_eq!(
            Vec::from_iter(wildcards.into_iter().map(|wildcard| &sql[wildcard])),
            [r#""A b" . *"#, "*"]
        );
        for (sql, expected) in [
            (r#"call "a(b" ( $1 , $2 )"#, (true, true)),
            ("call run ( )", (true, true)),
            ("call run ( $1 + 1 )", (true, false)),
            ("select run ( $1 )", (false, false)),
        ] {
            let names = list_statement_names(sql);
            assert_eq!((names.is_procedure_call, names.passes_only_parameters), expected, "{sql}");
        }
    }
}
