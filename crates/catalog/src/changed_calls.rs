//! Finds the delegated calls that DDL has changed since they were compiled.

use std::collections::BTreeMap;
use std::ops::Range;

use muster_plan::{Expr, QueryPlan, TemplatePart};
use sqlparser::tokenizer::Token;
use tokio_postgres::types::Type as PostgresType;
use tokio_postgres::{Client, Error};

use crate::probes::convert_type;
use crate::source::{fold_identifier, tokenize};

/// The functions and operators with one of the names `$1`. Among their parameters, a pseudo-type is 0.
const ROUTINES_SQL: &str = "
    SELECT proname::text, schema_name::text, own_name::text, provolatile = 'i',
           ARRAY(SELECT CASE typtype WHEN 'p' THEN 0 ELSE t.oid END
                 FROM unnest(proargtypes) WITH ORDINALITY AS own (oid, number) JOIN pg_type AS t USING (oid) ORDER BY number),
           provariadic <> 0, pronargdefaults::int
    FROM (SELECT pronamespace, proname, oid FROM pg_proc WHERE proname = ANY ($1::name[])
          UNION ALL SELECT oprnamespace, oprname, oprcode FROM pg_operator WHERE oprname = ANY ($1::name[])
    ) AS calls (schema_id, own_name, oid) JOIN pg_proc USING (oid),
    LATERAL (SELECT nspname FROM pg_namespace AS n WHERE n.oid = schema_id) AS schemas (schema_name)
    WHERE coalesce(probin, '') NOT LIKE '%/unaccent'";
/// An application's cast from the first to the second of the types `$1`, if it is not immutable.
const MUTABLE_CAST_SQL: &str = "
    SELECT proname::text FROM pg_cast JOIN pg_proc AS p ON p.oid = castfunc
    WHERE p.oid >= 16384 AND provolatile <> 'i' AND ARRAY[castsource, casttarget] = $1::text[]::regtype[]::oid[]";

/// One use of a function or an operator that is not built in.
struct Call {
    schema: String,
    name: String,
    /// PostgreSQL has printed each with its implicit cast, so it has the type of its parameter.
    arguments: Vec<String>,
}

/// Describes a delegated call of `plan` that is no longer the compiled one, as after its function was
/// created again. A cast to the old result type would round its values, and nodes do not follow the
/// tables that a function reads.
pub async fn find_changed_call(client: &Client, plan: &QueryPlan) -> Result<Option<String>, Error> {
    let mut calls = BTreeMap::new();
    for root in plan.iter_expressions() {
        root.visit(&mut |expr| {
            let Expr::Sql(call) = expr else { return };
            let parts = call.template.iter().map(|part| match part {
                TemplatePart::Text(text) => text.clone(),
                TemplatePart::Argument(index) => {
                    format!("(CAST(NULL AS {}))", call.argument_types[*index].to_sql())
                }
            });
            calls.insert(String::from_iter(parts), call.clone());
        });
    }
    // Only a name that is not built in is qualified.
    for (sql, call) in calls.into_iter().filter(|(sql, _)| sql.contains('.')) {
        let statement = client.prepare(&format!("SELECT {sql}")).await?;
        if convert_type(statement.columns()[0].type_()).to_sql() != call.result_type.to_sql() {
            return Ok(Some(format!("{} has another result type than the query", call.name)));
        }
        let mut name = find_mutable_routine(client, &list_calls(&sql)).await?;
        if &*call.name == muster_plan::SqlCall::CAST && name.is_none() {
            let types = vec![call.argument_types[0].to_sql(), call.result_type.to_sql()];
            let rows =
                client.query_typed(MUTABLE_CAST_SQL, &[(&types, PostgresType::TEXT_ARRAY)]).await?;
            name = rows.first().map(|row| row.get(0));
        }
        if let Some(name) = name {
            return Ok(Some(format!("{name} is no longer IMMUTABLE")));
        }
    }
    Ok(None)
}

/// Returns a function that is not immutable, and that one of `calls` may resolve to.
async fn find_mutable_routine(client: &Client, calls: &[Call]) -> Result<Option<String>, Error> {
    if calls.is_empty() {
        return Ok(None);
    }
    let names = Vec::from_iter(calls.iter().map(|call| &call.name));
    let routines = client.query_typed(ROUTINES_SQL, &[(&names, PostgresType::TEXT_ARRAY)]).await?;
    for call in calls {
        let overloads =
            routines.iter().filter(|row| (row.get(1), row.get(2)) == (&*call.schema, &*call.name));
        let (immutable, mutable): (Vec<_>, Vec<_>) = overloads.partition(|row| row.get(3));
        if mutable.is_empty() {
            continue;
        }
        let types = call
            .arguments
            .iter()
            .map(|argument| format!("pg_typeof((SELECT {argument} WHERE false))"));
        let sql = format!("SELECT ARRAY[{}]::oid[]", Vec::from_iter(types).join(", "));
        let types: Vec<u32> = client.query_typed_one(&sql, &[]).await?.get(0);
        // PostgreSQL prefers an exact match, also one whose other parameters have defaults.
        let is_exact_match = |row: &&tokio_postgres::Row| {
            let parameters: Vec<u32> = row.get(4);
            parameters.starts_with(&types)
                && parameters.len() - types.len() <= row.get::<_, i32>(6) as usize
        };
        if immutable.iter().any(is_exact_match) {
            continue;
        }
        let candidate = mutable.iter().find(|row| {
            let (parameters, is_variadic): (Vec<u32>, bool) = (row.get(4), row.get(5));
            let counts = parameters.len() - row.get::<_, i32>(6) as usize..=parameters.len();
            // PostgreSQL prints the arguments of a variadic parameter one by one, or as an array.
            let fixed_count = parameters.len() - usize::from(is_variadic);
            let has_types = parameters[..fixed_count]
                .iter()
                .zip(&types)
                .all(|(candidate, actual)| *candidate == 0 || candidate == actual);
            let has_count =
                counts.contains(&types.len()) || (is_variadic && types.len() > parameters.len());
            immutable.is_empty() || (has_count && has_types)
        });
        if let Some(row) = candidate {
            return Ok(Some(row.get(0)));
        }
    }
    Ok(None)
}

/// Finds each `schema.name(a, b)` and `(a OPERATOR(schema.name) b)` in `sql`, which PostgreSQL has printed.
fn list_calls(sql: &str) -> Vec<Call> {
    let tokens = tokenize(sql).0.into_iter().map(|(item, range)| (item.token, range));
    let tokens: Vec<(Token, Range<usize>)> =
        tokens.filter(|(item, _)| !matches!(item, Token::Whitespace(_))).collect();
    let read_name = |token: &Token| match token {
        Token::Word(word) => Some(fold_identifier(&word.value, word.quote_style)),
        _ => None,
    };
    let (mut calls, mut groups) = (Vec::new(), Vec::<Group>::new());
    for (index, (token, range)) in tokens.iter().enumerate() {
        match token {
            Token::LParen | Token::LBracket => {
                groups.push(Group {
                    first_index: index,
                    separators: vec![range.clone()],
                    operator: None,
                });
            }
            Token::Comma => {
                groups.last_mut().into_iter().for_each(|item| item.separators.push(range.clone()))
            }
            Token::RParen | Token::RBracket => {
                let Some(Group { first_index, mut separators, operator }) = groups.pop() else {
                    continue;
                };
                separators.push(range.clone());
                let name = match (&tokens[..first_index], &tokens[first_index + 1..index]) {
                    ([.., (schema, _), (Token::Period, _), (name, _)], _) => {
                        read_name(schema).zip(read_name(name))
                    }
                    ([.., (word, start)], [(schema, _), (Token::Period, period), ..])
                        if read_name(word).is_some_and(|name| name == "operator") =>
                    {
                        if let Some(outer) = groups.last_mut() {
                            outer.operator =
                                read_name(schema).zip(Some(sql[period.end..range.start].into()));
                            outer.separators.push(start.start..range.end);
                        }
                        None
                    }
                    _ => operator,
                };
                let arguments =
                    separators.windows(2).map(|pair| sql[pair[0].end..pair[1].start].trim());
                let arguments = arguments
                    .filter(|argument| !argument.is_empty())
                    .map(convert_argument)
                    .collect();
                calls.extend(name.map(|(schema, name)| Call { schema, name, arguments }));
            }
            _ => {}
        }
    }
    calls
}

/// The text between two brackets.
struct Group {
    /// That of the opening bracket's token.
    first_index: usize,
    /// The opening bracket, and each comma or operator after it.
    separators: Vec<Range<usize>>,
    /// The schema and the name.
    operator: Option<(String, String)>,
}

/// An expression of the type that a function receives for the printed argument `sql`.
fn convert_argument(sql: &str) -> String {
    match sql.split_once(' ') {
        Some(("VARIADIC", array)) => array.into(),
        Some(("ANY" | "ALL", array)) => format!("{array}[1]"),
        _ => sql.into(),
    }
}
