//! Rewrites a mutation's statement so that it runs once for each row of a table of arguments.

use muster_plan::Parameter;
use sqlparser::keywords::Keyword;
use sqlparser::tokenizer::Token;

use crate::source::{fold_identifier, tokenize};

/// A set-based statement.
#[derive(Debug)]
pub struct SetStatement {
    pub sql: String,
    /// Every keyword and identifier of the original that is not a qualifier, with repetitions.
    pub words: Vec<String>,
}

/// Joins `sql`, the canonical text of a mutation's statement, with the FROM item `source`, and
/// replaces each `$n` with `muster_n`. That is a column of `source`, or for a claim a constant.
/// Returns `None` if the statement has a clause whose meaning depends on the rows or columns of its
/// FROM, or that PostgreSQL would plan much worse.
pub fn create_set_statement(
    sql: &str,
    parameters: &[Parameter],
    source: &str,
) -> Option<SetStatement> {
    let (mut tokens, None) = tokenize(sql) else { return None };
    tokens.retain(|(token, _)| !matches!(token.token, Token::Whitespace(_)));
    let get_token = |index: usize| tokens.get(index).map(|(token, _)| &token.token);
    let get_keyword = |index: usize| match get_token(index) {
        Some(Token::Word(word)) if word.quote_style.is_none() => word.keyword,
        _ => Keyword::NoKeyword,
    };
    let is_delete = get_keyword(0) == Keyword::DELETE;
    let (source_keyword, source_clause) =
        if is_delete { (Keyword::USING, "using") } else { (Keyword::FROM, "from") };
    // The text that introduces `source`, until it has been written.
    let mut pending_source = Some(format!(" {source_clause} {source} "));
    let mut statement = SetStatement { sql: String::new(), words: Vec::new() };
    let (mut depth, mut is_values_row, mut text_start) = (0, false, 0);
    let mut in_subquery_depth = None;
    for (index, (token, range)) in tokens.iter().enumerate() {
        let previous_keyword = get_keyword(index.wrapping_sub(1));
        let follows_period = get_token(index.wrapping_sub(1)) == Some(&Token::Period);
        let mut text = sql[range.clone()].to_owned();
        match (&token.token, get_keyword(index)) {
            (Token::Placeholder(name), _) => {
                let number: usize = name[1..].parse().ok()?;
                // Before version 17, PostgreSQL cannot turn a correlated IN into a join.
                if in_subquery_depth.is_some() && !parameters.get(number - 1)?.is_claim {
                    return None;
                }
                text = format!(" muster_{number}");
            }
            (Token::LParen | Token::LBracket, _) => {
                if depth == 0 && is_values_row {
                    text.clear();
                }
                let keywords = [Keyword::IN, Keyword::ANY, Keyword::SOME];
                if keywords.contains(&previous_keyword) && get_keyword(index + 1) == Keyword::SELECT
                {
                    in_subquery_depth.get_or_insert(depth);
                }
                depth += 1;
            }
            (Token::RParen | Token::RBracket, _) => {
                depth -= 1;
                in_subquery_depth.take_if(|outer_depth| *outer_depth == depth);
                if depth == 0 && std::mem::take(&mut is_values_row) {
                    text = pending_source.take()?;
                }
            }
            (_, Keyword::OVER | Keyword::DEFAULT) => return None,
            _ if depth > 0 || follows_period || previous_keyword == Keyword::AS => {}
            (Token::Mul, _) if get_token(index - 1) == Some(&Token::Comma) => return None,
            (Token::Mul, _) if matches!(previous_keyword, Keyword::SELECT | Keyword::ALL) => {
                return None;
            }
            (_, Keyword::DISTINCT) if previous_keyword == Keyword::SELECT => return None,
            (_, Keyword::GROUP | Keyword::ORDER | Keyword::LIMIT | Keyword::FETCH) => return None,
            // VALUES is not reserved, so it can also name a table or a column.
            (_, Keyword::VALUES)
                if previous_keyword != Keyword::INTO
                    && get_token(index + 1) == Some(&Token::LParen) =>
            {
                (is_values_row, text) = (true, "select".to_owned());
            }
            (_, keyword) if keyword == source_keyword && previous_keyword != Keyword::DISTINCT => {
                // A comma would hide `source` from the ON conditions.
                text = pending_source.take().map_or(text, |source| source + "cross join");
            }
            (_, Keyword::WHERE | Keyword::ON) => {
                text.insert_str(0, &pending_source.take().unwrap_or_default());
            }
            _ => {}
        }
        if let Token::Word(word) = &token.token
            && get_token(index + 1) != Some(&Token::Period)
        {
            statement.words.push(fold_identifier(&word.value, word.quote_style));
        }
        statement.sql += &sql[text_start..range.start];
        statement.sql += &text;
        text_start = range.end;
    }
    statement.sql += &pending_source.unwrap_or_default();
    Some(statement)
}

#[cfg(test)]
mod tests {
    use super::*;

    fn rewrite(sql: &str) -> Option<String> {
        let parameters = [false, true].map(|is_claim| Parameter {
            name: "name".into(),
            value_type: muster_plan::Type::Bool,
            is_claim,
            has_literal_dots: false,
        });
        let statement = create_set_statement(sql, &parameters, "a")?;
        Some(Vec::from_iter(statement.sql.split_whitespace()).join(" ").replace("muster_", "p"))
    }

    #[test]
    fn source_joins_each_kind_of_statement() {
        for (sql, expected) in [
            (
                "insert into t (x) values (($1), '$2')",
                "insert into t (x) select ( p1), '$2' from a",
            ),
            ("insert into values (x) values ($1)", "insert into values (x) select p1 from a"),
            ("insert into t select $1 * 2", "insert into t select p1 * 2 from a"),
            (
                "insert into t select $1 on conflict (x) where y do nothing",
                "insert into t select p1 from a on conflict (x) where y do nothing",
            ),
            (
                "insert into t select $1 from u join v on v.x = $2",
                "insert into t select p1 from a cross join u join v on v.x = p2",
            ),
            (
                "update t set x = y is distinct from $1 where z in (select z from u where $2)",
                "update t set x = y is distinct from p1 from a where z in (select z from u where p2)",
            ),
            ("delete from t where x = $1", "delete from t using a where x = p1"),
            (
                "delete from t using u join v using (y) where x = $1",
                "delete from t using a cross join u join v using (y) where x = p1",
            ),
        ] {
            assert_eq!(rewrite(sql).as_deref(), Some(expected));
        }
    }

    #[test]
    fn unsuitable_statement_is_not_rewritten() {
        for source in [
            "select $1, * from u",
            "select distinct $1",
            "select $1, (row_number () over ())",
            "select $1, x from u order by x limit 1",
            "values ($1, default)",
            "select 1 where $2 in (select x from u where (y) = $1)",
        ] {
            assert_eq!(rewrite(&format!("insert into t {source}")), None, "{source}");
        }
    }
}
