//! A function, operator or cast that only PostgreSQL evaluates exactly.

use serde::{Deserialize, Serialize};

use crate::evaluate::is_document_builder;
use crate::{Expr, Name, SqlNames, Type, Value};

/// Its result depends only on its arguments, so a node delegates it like a collation.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct SqlCall {
    /// The function or operator as the query wrote it, [`Self::CAST`] or [`Self::OUTPUT`].
    pub name: Name,
    /// SQL with qualified names, which means the same in every session.
    pub template: Vec<TemplatePart>,
    pub arguments: Vec<Expr>,
    pub argument_types: Vec<Type>,
    pub result_type: Type,
    /// For a cast, the `typmod` of a type for which [`crate::has_type_modifier`] holds.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub type_modifier: Option<i32>,
    /// A device's result is PostgreSQL's or unknown, so the call is not delegated. Only a
    /// [`crate::Statement::device_form`] has such a call, which needs no `template`.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub is_exact: bool,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum TemplatePart {
    Text(String),
    /// Index into [`SqlCall::arguments`].
    Argument(usize),
}

impl SqlCall {
    pub const CAST: &str = "a cast";
    /// Prints a value of a [`Type::Other`] for a device.
    pub const OUTPUT: &str = "the text form";

    /// A call without a template and without arguments.
    pub fn new(name: &str, argument_types: Vec<Type>, result_type: Type) -> Self {
        Self {
            name: name.into(),
            template: Vec::new(),
            arguments: Vec::new(),
            argument_types,
            result_type,
            type_modifier: None,
            is_exact: false,
        }
    }

    /// Whether it calls one of PostgreSQL's own functions for whose name `is_listed` holds.
    pub(crate) fn is_built_in(&self, is_listed: fn(&str) -> bool) -> bool {
        is_listed(&self.name) && !self.is_user_function()
    }

    /// Whether `name` has resolved to a function outside `pg_catalog`.
    pub fn is_user_function(&self) -> bool {
        let is_qualified = |text: &str| {
            text.match_indices(&*self.name).any(|(start, name)| {
                text[..start].trim_end_matches('"').ends_with('.')
                    && text[start + name.len()..].trim_start_matches('"').starts_with('(')
            })
        };
        self.template
            .iter()
            .any(|part| matches!(part, TemplatePart::Text(text) if is_qualified(text)))
    }

    /// Whether its only argument is the NULL that stands in for an empty argument list.
    pub(crate) fn has_placeholder_argument(&self) -> bool {
        self.arguments == [Expr::Literal(Value::Null, Type::Bool)]
            && !self.template.is_empty()
            && !self.template.contains(&TemplatePart::Argument(0))
    }

    pub(crate) fn to_sql(&self, names: &impl SqlNames) -> String {
        let print_part = |part: &TemplatePart| match *part {
            TemplatePart::Text(ref text) => text.clone(),
            TemplatePart::Argument(index) => {
                let value_type = self.argument_types[index].to_sql();
                format!("(CAST({} AS {value_type}))", self.arguments[index].to_sql(names))
            }
        };
        format!("({})", self.template.iter().map(print_part).collect::<String>())
    }

    /// Whether it is a built-in function that treats integers of every width alike.
    pub fn accepts_any_integer(&self) -> bool {
        let is_text_builder = matches!(&*self.name, "concat" | "concat_ws" | "format");
        (is_text_builder || is_document_builder(&self.name)) && !self.is_user_function()
    }

    /// Whether it has a result for all arguments.
    pub(crate) fn is_total(&self) -> bool {
        matches!(
            &*self.name,
            "=" | "<>" | "<" | "<=" | ">" | ">=" | "@@" | "to_tsvector" | "setweight"
        )
    }

    /// The arguments that a node supplies, with their types. A nested call whose result only
    /// PostgreSQL can read is evaluated with this one.
    pub(crate) fn list_operands(&mut self) -> Vec<(&mut Expr, Type)> {
        let mut operands = Vec::new();
        for (argument, value_type) in self.arguments.iter_mut().zip(&self.argument_types) {
            match (argument, value_type.is_opaque()) {
                (Expr::Sql(inner), true) => operands.extend(inner.list_operands()),
                (argument, _) => operands.push((argument, value_type.clone())),
            }
        }
        operands
    }
}
