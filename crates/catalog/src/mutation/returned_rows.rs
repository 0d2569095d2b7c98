//! RETURNING in a mutation. The row of a WITH query reaches the later statements in a setting, so it is the one that
//! PostgreSQL returns, whatever a trigger does to its key or does to it afterwards. No other RETURNING runs.
//! If the statements run combined as one, they read it from a WITH query again.

use muster_plan::{QualifiedName, quote_identifier, quote_literal};
use sqlparser::tokenizer::Token;

use crate::diagnostic::{Problem, Result};
use crate::schema::Schema;
use crate::source::{RowClauses, StatementText, fold_identifier};

/// How the row of one WITH query reaches the statements that read it.
pub(super) struct ReturnedRow {
    pub returning_clause: String,
    pub clauses: RowClauses,
}

impl ReturnedRow {
    /// `index` distinguishes the queries of one WITH clause.
    pub fn new(
        index: usize,
        (table, alias): (&QualifiedName, &str),
        table_clauses: String,
    ) -> Self {
        let (setting, type_name) = (format!("'muster.returned_row_{index}'"), table.to_sql());
        let alias = quote_identifier(alias);
        Self {
            returning_clause: format!(
                "returning pg_catalog.set_config ({setting}, cast (row ({alias}.*) as text), true)"
            ),
            clauses: RowClauses {
                table: table_clauses,
                // The regclass makes PostgreSQL plan the statement again after a change of the table's columns.
                setting: format!(
                    "from pg_catalog.unnest (array [ cast (pg_catalog.current_setting ({setting}) as {type_name}) ]) as {alias} \
                     where {} :: regclass is not null",
                    quote_literal(&type_name)
                ),
                combined: format!("from muster_rows_{index} as {alias}"),
            },
        }
    }
}

/// The SQL of `text` with the clauses that `select` chooses for each returned row. `None` if it reads no such row.
pub(super) fn replace_row_clauses(
    text: &StatementText,
    select: fn(&RowClauses) -> &str,
) -> Option<String> {
    let clauses = text.returned_row_clauses.iter();
    let sql = clauses.fold(text.sql.clone(), |sql, item| sql.replace(&item.table, select(item)));
    (sql != text.sql).then_some(sql)
}

/// Refuses a RETURNING clause whose omission could change what the statement does.
pub(super) fn check_returning(schema: &Schema, text: &StatementText) -> Result<()> {
    let mut remainder = text.clone();
    remainder.remove_returning();
    for pair in text.tokens[remainder.tokens.len()..].windows(2) {
        let (Token::Word(word), Token::LParen) = (&pair[0].token, &pair[1].token) else { continue };
        let name = fold_identifier(&word.value, word.quote_style);
        if schema.probes.get_function_kind(&name).may_have_effects {
            let message = format!("{name}() would never run, because a mutation ignores RETURNING");
            let fix = "call it in a statement of its own, or remove it";
            return Err(Problem::new(pair[0].span.start.line as usize, message, fix));
        }
    }
    Ok(())
}
