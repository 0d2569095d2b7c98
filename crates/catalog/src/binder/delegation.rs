//! Binds what only PostgreSQL evaluates: its other functions, operators, casts and types.

use muster_plan::{
    ColumnRef, Expr, QualifiedName, SqlCall, TemplatePart, Type, Value, has_type_modifier,
    quote_identifier, quote_literal, resolve_function,
};
use sqlparser::tokenizer::Token;

use super::overloads::find_domain;
use super::{Binder, DeclaredType, Derivation, Mode, Namespace, Typed};
use crate::diagnostic::{Problem, Result};
use crate::expr_tree::collect_columns;
use crate::overloads::{Overload, get_lookup_name};
use crate::source::tokenize;
use crate::syntax::{NullAttributes, parse_expression};

/// PostgreSQL replaces such a literal with the time at which it parses the statement.
pub(crate) const CLOCK_LITERALS: [&str; 4] = ["now", "today", "tomorrow", "yesterday"];

impl Binder<'_> {
    /// A device evaluates a derived query by itself, and a mutation runs as its own SQL.
    pub(super) fn can_delegate(&self) -> bool {
        self.mode == Mode::Query && self.parent.is_none()
    }

    pub(super) fn delegate_call(
        &mut self,
        name: &str,
        arguments: Vec<Typed>,
        line: usize,
    ) -> Result<Typed> {
        self.delegate(name, arguments, line, |operands| format_call(name, operands))
    }

    pub(super) fn delegate_cast(&mut self, operand: Typed, type_sql: &str) -> Result<Typed> {
        let line = operand.line;
        self.delegate(SqlCall::CAST, vec![operand], line, |operands| {
            format!("CAST({} AS {type_sql})", operands[0])
        })
    }

    /// PostgreSQL tests each attribute of a row, which only it can read.
    pub(super) fn bind_null_test(
        &mut self,
        operand: Typed,
        attributes: NullAttributes,
    ) -> Result<Expr> {
        let line = operand.line;
        if self.find_printed_row_type(&operand).is_some() {
            let message =
                "a device has only the text of this row, and cannot test its attributes for NULL";
            return Err(Problem::unsupported(
                line,
                message,
                "select the test from the table, as a column of its own",
            ));
        }
        if !operand
            .value_type
            .as_ref()
            .is_some_and(|value_type| self.schema.is_row_type(value_type))
        {
            return Ok(Expr::IsNull(operand.expr.into()));
        }
        let name = if attributes == NullAttributes::All { "IS NULL" } else { "IS NOT NULL" };
        let test = self
            .delegate(name, vec![operand], line, |operands| format!("{} {name}", operands[0]))?
            .expr;
        Ok(if attributes == NullAttributes::All { test } else { Expr::Not(test.into()) })
    }

    /// The row type of which `typed`, a value of a query's result, can be the text form.
    pub fn find_printed_row_type(&self, typed: &Typed) -> Option<Type> {
        let columns =
            collect_columns(&typed.expr).into_iter().map(|column| self.get_column(column));
        let mut printed = columns
            .filter(|column| column.value_type.is_some() && column.value_type == typed.value_type);
        printed.find_map(|column| {
            column.opaque_type.clone().filter(|opaque| self.schema.is_row_type(opaque))
        })
    }

    /// Replaces an opaque value with its text form, which has no order or equality.
    pub fn convert_for_device(&mut self, typed: Typed) -> Result<Typed> {
        if !typed.value_type.as_ref().is_some_and(Type::is_opaque) {
            return Ok(typed);
        }
        let line = typed.line;
        let mut text = self.delegate(SqlCall::OUTPUT, vec![typed], line, |operands| {
            format!("CASE num_nulls({0}) WHEN 0 THEN concat({0}) END", operands[0])
        })?;
        text.value_type = Some(Type::from_other_name(QualifiedName::new("pg_catalog", "text")));
        Ok(text)
    }

    /// `format_sql` combines the SQL of the arguments.
    pub(super) fn delegate(
        &mut self,
        name: &str,
        arguments: Vec<Typed>,
        line: usize,
        format_sql: impl FnOnce(&[String]) -> String,
    ) -> Result<Typed> {
        let derivation = Derivation::combine(&arguments);
        let mut numbered_indexes = Vec::new();
        let mut types = arguments.iter().filter_map(|argument| argument.value_type.as_ref());
        let has_char = types.any(|item| matches!(item.get_scalar_type(), Type::Char(_)));
        let is_built_in = resolve_function(name, &vec![None; arguments.len()]).is_some();
        let overloads = || {
            self.schema.overloads.iter().filter(|overload| overload.name == get_lookup_name(name))
        };
        let is_overloaded = self.schema.iter_routines(name).count() + usize::from(is_built_in) > 1
            || overloads().any(Overload::has_only_native_types);
        let has_domain_overload = overloads().any(|overload| overload.has_domain);
        let mut format_operand = |(index, argument): (usize, &Typed)| {
            if let (None, Expr::Literal(value, value_type)) = (&argument.value_type, &argument.expr)
            {
                return value
                    .to_postgres_text(value_type)
                    .map_or("NULL".into(), |text| quote_literal(&text));
            }
            numbered_indexes.push(index);
            let placeholder = format!("${}", numbered_indexes.len());
            let Some(value_type) = &argument.value_type else { return placeholder };
            let type_sql = value_type.strip_modifier().to_sql();
            let varchar_sql = argument.format_base_type(value_type);
            let domain = find_domain(name, &arguments, index).filter(|_| has_domain_overload);
            let operand = match varchar_sql != type_sql {
                // A node supplies the base type, so only a cast in the template keeps the overload.
                is_varchar if domain.is_some() || (is_varchar && is_overloaded) => {
                    let declared_sql = domain.map_or(varchar_sql, QualifiedName::to_sql);
                    format!("CAST(CAST({placeholder} AS {type_sql}) AS {declared_sql})")
                }
                true if has_char => format!("CAST({placeholder} AS {varchar_sql})"),
                _ => format!("CAST({placeholder} AS {type_sql})"),
            };
            match (&argument.collation, &derivation) {
                (Derivation::Default, _) | (_, Derivation::Indeterminate) => operand,
                _ => format!("({operand} COLLATE {})", derivation.get_name().to_sql()),
            }
        };
        let sql =
            format_sql(&Vec::from_iter(arguments.iter().enumerate().map(&mut format_operand)));
        let refuse = |reason: String| {
            let fix = "cast its arguments, pass the value as a parameter, or store it in a column";
            Problem::unsupported(line, format!("{name} is not supported here: {reason}"), fix)
        };
        let resolution = self.schema.probes.resolve_expression(sql.clone()).map_err(refuse)?;
        let has_literal = |sql: &str, word: &str| sql.to_lowercase().contains(&quote_literal(word));
        if let Some(word) = CLOCK_LITERALS
            .iter()
            .find(|literal| has_literal(&sql, literal) && !has_literal(&resolution.sql, literal))
        {
            return Err(refuse(format!("'{word}' would keep the time of the deployment")));
        }

        let mut argument_types = Vec::from_iter(
            arguments.iter().map(|argument| argument.value_type.as_ref().map(Type::strip_modifier)),
        );
        for (&index, inferred) in numbered_indexes.iter().zip(resolution.argument_types) {
            argument_types[index].get_or_insert(inferred);
        }
        let argument_types = Vec::from_iter(
            argument_types
                .into_iter()
                .map(|argument_type| argument_type.unwrap_or(Type::Text(None))),
        );
        let arguments = arguments
            .into_iter()
            .zip(&argument_types)
            .map(|(item, target)| self.coerce(item, target));
        let mut call = SqlCall {
            template: parse_template(&resolution.sql, &numbered_indexes),
            arguments: arguments.collect::<Result<_>>()?,
            type_modifier: (resolution.type_modifier)
                .filter(|_| name == SqlCall::CAST && has_type_modifier(&resolution.result_type)),
            ..SqlCall::new(name, argument_types, resolution.result_type)
        };
        // An evaluation has one row per element of its operands, so it needs at least one.
        if call.arguments.is_empty() {
            call.arguments.push(Expr::Literal(Value::Null, Type::Bool));
            call.argument_types.push(Type::Bool);
        }
        let result_type = call.result_type.clone();
        let has_collation = result_type.is_collatable() || result_type.is_citext();
        if has_collation && derivation != Derivation::Default {
            call.template.insert(0, TemplatePart::Text("(".into()));
            call.template.push(TemplatePart::Text(") COLLATE \"default\"".into()));
        }
        let collation = if has_collation { derivation } else { Derivation::Default };
        Ok(Typed {
            collation,
            is_varchar: resolution.is_varchar,
            ..Typed::new(Expr::Sql(call.into()), result_type, line)
        })
    }

    /// Binds the expression of a generated column in its place.
    pub(super) fn bind_generated_column(
        &mut self,
        column: ColumnRef,
        value_type: Type,
        definition: &str,
        line: usize,
    ) -> Result<Typed> {
        let schema = self.get_column(column);
        let mut node = parse_expression(definition).ok_or_else(|| {
            let message =
                format!("the expression of the generated column {} cannot be parsed", schema.name);
            Problem::new(line, message, "leave the column out, or write its expression")
        })?;
        node.visit_mut(&mut |item| item.line = line);
        self.namespaces.push(Namespace {
            relations: vec![column.source],
            columns: self.list_columns(column.source),
            ..Namespace::default()
        });
        let typed = self.bind(&node);
        self.namespaces.pop();
        let typed = match has_untracked_modifier(&value_type, &schema.type_name) {
            true => self.delegate_cast(typed?, &schema.type_name)?,
            false => typed?,
        };
        let mut expr = self.coerce(typed, &value_type)?;
        let relation = &self.relations[column.source];
        if relation.left_join.is_some() {
            let key = Expr::Column(ColumnRef { column: relation.table.primary_key[0], ..column });
            let branches =
                vec![(Expr::IsNull(key.into()), Expr::Literal(Value::Null, value_type.clone()))];
            expr = Expr::Case { branches, otherwise: expr.into() };
        }
        self.generated_columns.insert(column, expr.clone());
        Ok(Typed {
            collation: Derivation::from_name(schema.collation.as_ref()),
            is_varchar: schema.type_name.starts_with("character varying"),
            declared_type: DeclaredType::from_domain(schema.domain.as_ref()),
            ..Typed::new(expr, value_type, line)
        })
    }

    /// The text that has the order of a `char(n)` or `citext` value. Any other value stays.
    pub fn convert_for_order(&mut self, typed: Typed) -> Result<Typed> {
        let is_citext = typed.value_type.as_ref().is_some_and(Type::is_citext);
        if !is_citext && !matches!(typed.value_type, Some(Type::Char(_))) {
            return Ok(typed);
        }
        let (value_type, line) = (Type::Text(None), typed.line);
        let collation = typed.collation.clone();
        let text = Typed::new(self.coerce(typed, &value_type)?, value_type, line);
        // citext changes case under the database's collation, and compares under its own.
        let text = if is_citext { self.bind_call("lower", vec![text], line)? } else { text };
        Ok(Typed { collation, ..text })
    }
}

/// The SQL of the function or operator `name`, from that of its `operands`.
pub(super) fn format_call(name: &str, operands: &[String]) -> String {
    let is_operator = !name.contains(char::is_alphanumeric) || name.starts_with("OPERATOR(");
    match (name, operands) {
        ("like" | "ilike", [left, right]) => format!("{left} {name} {right}"),
        ("array", _) => format!("ARRAY[{}]", operands.join(", ")),
        ("coalesce" | "nullif" | "greatest" | "least", _) => {
            format!("{name}({})", operands.join(", "))
        }
        (_, [operand]) if is_operator => format!("{name} {operand}"),
        (_, [left, right]) if is_operator => format!("{left} {name} {right}"),
        _ => {
            let name = Vec::from_iter(name.split('.').map(quote_identifier)).join(".");
            format!("{name}({})", operands.join(", "))
        }
    }
}

/// `$n` in `sql` is the argument with the index `numbered_indexes[n - 1]`.
fn parse_template(sql: &str, numbered_indexes: &[usize]) -> Vec<TemplatePart> {
    let (mut parts, mut start) = (Vec::new(), 0);
    for (token, range) in tokenize(sql).0 {
        if let Token::Placeholder(text) = &token.token
            && let Some(Ok(number)) = text.strip_prefix('$').map(str::parse::<usize>)
        {
            parts.push(TemplatePart::Text(sql[start..range.start].into()));
            parts.push(TemplatePart::Argument(numbered_indexes[number - 1]));
            start = range.end;
        }
    }
    parts.push(TemplatePart::Text(sql[start..].into()));
    parts
}

/// Whether a cast to the declared type `type_name` may round or pad a value, which a conversion to
/// `value_type` does not. The name of a domain does not show its modifier.
fn has_untracked_modifier(value_type: &Type, type_name: &str) -> bool {
    let has_modifier = type_name.contains('(');
    match value_type.get_scalar_type() {
        Type::Char(length) => *length > 0,
        Type::Interval => type_name.trim_end_matches("[]") != "interval",
        Type::Time | Type::Timestamp | Type::TimestampTz => {
            has_modifier || !type_name.contains(" time zone")
        }
        Type::Other(_) => has_modifier,
        _ => false,
    }
}
