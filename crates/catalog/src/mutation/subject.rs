//! Reads `auth.uid()` as the claim `sub`, so that it restricts a write and a device can predict it.

use muster_plan::Type;
use sqlparser::tokenizer::Token;

use super::returned_rows::check_returning;
use super::with_clauses::lower_with_clause;
use crate::definition::ParsedDefinition;
use crate::diagnostic::Result;
use crate::schema::{ColumnDefault, Schema};
use crate::source::{DefinitionSource, tokenize};
use crate::syntax::Statement;

pub(super) const SUBJECT_CALL: &str = "auth.uid()";
const SUBJECT_PARAMETER: &str = "auth_sub";

pub(crate) fn parse_mutation(
    schema: &Schema,
    source: &DefinitionSource,
) -> Result<ParsedDefinition> {
    let source = DefinitionSource { sql: replace_calls(&source.sql), ..source.clone() };
    let mut definition = ParsedDefinition::parse_replaced(&source, &|text, count| {
        let texts = lower_with_clause(schema, count, text)?;
        texts.iter().try_for_each(|text| check_returning(schema, text))?;
        Ok(texts)
    })?;
    definition.is_mutation = true;
    if has_subject_default(schema, &definition) && find_parameter(&definition).is_none() {
        definition.parameter_names.push(SUBJECT_PARAMETER.to_owned());
    }
    Ok(definition)
}

/// If an inserted row can have the subject as a default, gives that parameter its type and returns it.
pub(super) fn declare_subject(
    schema: &Schema,
    definition: &ParsedDefinition,
    types: &mut [Option<Type>],
) -> Option<usize> {
    let index = find_parameter(definition).filter(|_| has_subject_default(schema, definition))?;
    types[index] = Some(Type::Uuid);
    Some(index)
}

fn find_parameter(definition: &ParsedDefinition) -> Option<usize> {
    definition.parameter_names.iter().position(|name| name == SUBJECT_PARAMETER)
}

fn has_subject_default(schema: &Schema, definition: &ParsedDefinition) -> bool {
    let targets = definition.statements.iter().filter_map(|(_, statement)| match statement {
        Statement::Insert { target, .. } => schema.find_table(&target.name),
        _ => None,
    });
    let mut columns = targets.flat_map(|table| &table.columns);
    columns.any(
        |column| matches!(&column.default, ColumnDefault::Expression(sql) if sql == SUBJECT_CALL),
    )
}

fn replace_calls(sql: &str) -> String {
    let tokens =
        tokenize(sql).0.into_iter().filter(|(item, _)| !matches!(item.token, Token::Whitespace(_)));
    let ranges = Vec::from_iter(tokens.map(|(_, range)| range));
    let mut replaced = sql.to_owned();
    for call in ranges.windows(5).rev() {
        if String::from_iter(call.iter().map(|item| &sql[item.clone()]))
            .eq_ignore_ascii_case(SUBJECT_CALL)
        {
            replaced.replace_range(
                call[0].start..call[4].end,
                &format!("CAST(:{SUBJECT_PARAMETER} AS uuid)"),
            );
        }
    }
    replaced
}
