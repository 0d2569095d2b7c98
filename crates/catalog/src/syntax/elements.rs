//! Converts a function in a mutation's FROM that returns the elements of arguments.

use sqlparser::ast;

use super::{Converter, FromItem, Node, TypeName};
use crate::diagnostic::Result;

const JSON_FUNCTIONS: [&str; 4] =
    ["jsonb_to_recordset", "json_to_recordset", "jsonb_array_elements", "json_array_elements"];

#[derive(Clone, Debug)]
pub(crate) struct ElementTable {
    /// `unnest`, or one of [`JSON_FUNCTIONS`].
    pub function: String,
    pub arguments: Vec<Node>,
    /// The list after the alias.
    pub columns: Vec<(String, Option<TypeName>)>,
    pub has_ordinality: bool,
}

impl Converter {
    /// Returns `None` unless `factor` is such a function, in the FROM of the statement itself.
    pub(super) fn convert_element_table(
        &mut self,
        factor: &ast::TableFactor,
    ) -> Result<Option<FromItem>> {
        let (function, arguments, alias, has_ordinality) = match factor {
            _ if self.is_query || self.depth > 0 => return Ok(None),
            ast::TableFactor::UNNEST {
                alias,
                array_exprs,
                with_offset: false,
                with_ordinality,
                ..
            } => ("unnest".to_owned(), self.convert_list(array_exprs)?, alias, *with_ordinality),
            ast::TableFactor::Table { name, alias, args: Some(list), with_ordinality, .. } => {
                let name = self.convert_name(name)?.join(".");
                let [ast::FunctionArg::Unnamed(ast::FunctionArgExpr::Expr(argument))] =
                    &list.args[..]
                else {
                    return Ok(None);
                };
                if !JSON_FUNCTIONS.contains(&&*name) {
                    return Ok(None);
                }
                (name, vec![self.convert_expression(argument)?], alias, *with_ordinality)
            }
            _ => return Ok(None),
        };
        let name =
            alias.as_ref().map_or(function.clone(), |alias| self.convert_identifier(&alias.name));
        let mut columns = Vec::new();
        for column in alias.iter().flat_map(|item| &item.columns) {
            let type_name = column
                .data_type
                .as_ref()
                .map(|data_type| self.convert_type(data_type))
                .transpose()?;
            columns.push((self.convert_identifier(&column.name), type_name));
        }
        let elements = ElementTable { function, arguments, columns, has_ordinality };
        Ok(Some(FromItem {
            elements: Some(elements.into()),
            ..FromItem::new(self.line, Vec::new(), Some(name))
        }))
    }
}
