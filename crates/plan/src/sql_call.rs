//! A function, operator or cast that only PostgreSQL evaluates exactly.

use serde::{Deserialize, Serialize};

use crate::{Expr, Name, SqlNames, Type};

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
        let qualified_name = format!(".{}(", self.name);
        let is_qualified = |part: &TemplatePart| matches!(part, TemplatePart::Text(text) if text.contains(&qualified_name));
        matches!(
            &*self.name,
            "to_json"
                | "to_jsonb"
                | "json_build_object"
                | "jsonb_build_object"
                | "json_build_array"
                | "jsonb_build_array"
                | "concat"
                | "concat_ws"
                | "format"
        ) && !self.template.iter().any(is_qualified)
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
