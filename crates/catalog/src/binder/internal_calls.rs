//! Binds the calls that the rewrites of a composed query create. No SQL function has their names.

use muster_plan::{Expr, Type, Value, quote_literal};

use super::{Binder, Derivation, Typed};
use crate::diagnostic::Result;

/// Its operand, or NULL if that fails.
pub(crate) const NULL_ON_ERROR: &str = "a guarded value";
/// A condition that raises an error.
pub(crate) const FAILURE: &str = "a failed value";
/// The `json` of a whole row, from the name and the value of each column.
pub(crate) const JSON_ROW: &str = "the json of a row";
/// Its operand as a subquery's column, whose COLLATE clause no longer overrides other collations.
pub(crate) const SUBQUERY_COLUMN: &str = "a column of a subquery";

impl Binder<'_> {
    /// Like [`Self::bind_call`], but `name` can also be one of this module's.
    pub(super) fn bind_any_call(
        &mut self,
        name: &str,
        mut arguments: Vec<Typed>,
        line: usize,
    ) -> Result<Typed> {
        match (name, arguments.len()) {
            (NULL_ON_ERROR, 1) => {
                let value = arguments.remove(0);
                Ok(Typed { expr: value.expr.replace_error_with_null(), ..value })
            }
            (SUBQUERY_COLUMN, 1) => {
                let mut value = arguments.remove(0);
                // The SQL of a fetch must still override such a column's own collation.
                if !self.has_nondeterministic_column() {
                    value.collation = Derivation::from_name(Some(&value.collation.get_name()));
                }
                Ok(value)
            }
            (FAILURE, 0) => Ok(Typed::new(Expr::create_failure(), Type::Bool, line)),
            (JSON_ROW, _) if self.can_delegate() => self.delegate_json_row(arguments, line),
            _ => self.bind_call(name, arguments, line),
        }
    }

    /// A device predicts it as `json_build_object`, whose own text would have spaces.
    fn delegate_json_row(&mut self, arguments: Vec<Typed>, line: usize) -> Result<Typed> {
        let keys =
            Vec::from_iter(arguments.iter().step_by(2).map(|argument| match &argument.expr {
                Expr::Literal(Value::Text(key), _) => serde_json::Value::from(&**key),
                _ => serde_json::Value::Null,
            }));
        self.delegate("json_build_object", arguments, line, |operands| {
            let members =
                keys.iter().zip(operands.iter().skip(1).step_by(2)).map(|(key, value)| {
                    let key = quote_literal(&format!("{key}:"));
                    format!("{key} || coalesce(CAST(to_json({value}) AS text), 'null')")
                });
            let members = Vec::from_iter(members).join(", ");
            format!("CAST('{{' || array_to_string(ARRAY[{members}], ',') || '}}' AS json)")
        })
    }
}
