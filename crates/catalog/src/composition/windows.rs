//! Types the window functions of a block.

use muster_plan::{AggregateFunction, Expr, Type, Value, Window, WindowFunction};

use super::Composer;
use super::binding::RowLayout;
use super::lowering::format_window_column;
use crate::diagnostic::{Problem, Result};
use crate::schema::ColumnSchema;
use crate::syntax::{self, Node, NodeKind};

impl Composer<'_, '_> {
    /// Adds the value of the block's window function `index` to `layout`.
    pub(super) fn bind_window(
        &mut self,
        layout: &mut RowLayout,
        index: usize,
        (window, line): &(syntax::Window, usize),
    ) -> Result<Window> {
        let number = ColumnSchema::new("".into(), Type::Int8, false, None);
        let bound = match &window.function {
            NodeKind::Aggregate(aggregate) => {
                use AggregateFunction::*;
                let (aggregate, column) = self.bind_aggregate(layout, aggregate)?;
                matches!(aggregate.function, Count | Sum | Average | First).then_some((
                    WindowFunction::Aggregate { aggregate, includes_peers: window.includes_peers },
                    column,
                ))
            }
            NodeKind::Call(name, arguments) => match (name.as_str(), arguments.as_slice()) {
                ("row_number", []) => Some((WindowFunction::RowNumber, number)),
                ("rank", []) => Some((WindowFunction::Rank, number)),
                ("dense_rank", []) => Some((WindowFunction::DenseRank, number)),
                ("lag", [_, ..]) => self.bind_shift(layout, arguments, -1)?,
                ("lead", [_, ..]) => self.bind_shift(layout, arguments, 1)?,
                _ => None,
            },
            _ => None,
        };
        let (function, column) = bound.ok_or_else(|| {
            let fix = "use a subquery in the select list, or select the values and compute it in the application";
            Problem::new(*line, "this window function is not supported", fix)
        })?;
        let (partition, order) = (
            self.bind_keys(layout, &window.partition_by)?,
            self.bind_order(layout, &window.order_by)?,
        );
        layout
            .table
            .columns
            .push(ColumnSchema { name: format_window_column(index).into(), ..column });
        Ok(Window { function, partition, order })
    }

    /// Returns `None` unless the offset is a constant.
    fn bind_shift(
        &mut self,
        layout: &RowLayout,
        arguments: &[Node],
        direction: i32,
    ) -> Result<Option<(WindowFunction, ColumnSchema)>> {
        let offset = match arguments.get(1).map(|argument| &argument.kind) {
            None => Some(direction),
            Some(NodeKind::Number(digits)) => {
                digits.parse().ok().and_then(|item| direction.checked_mul(item))
            }
            Some(_) => None,
        };
        let Some(offset) = offset else { return Ok(None) };
        // The value and the default get their common type, as in `coalesce`.
        let operands = [Some(arguments[0].clone()), arguments.get(2).cloned()];
        let common = match operands.clone() {
            [Some(value), Some(default)] => Node {
                line: value.line,
                kind: NodeKind::Call("coalesce".into(), vec![value, default]),
            },
            _ => arguments[0].clone(),
        };
        let column = ColumnSchema { is_nullable: true, ..self.bind_output(layout, &common)?.1 };
        let value_type = column.value_type.clone().expect("an output has a type");
        let [value, default] = operands.map(|operand| -> Result<_> {
            let expr = self.bind_optional(layout, &operand, &value_type)?;
            Ok(expr.unwrap_or(Expr::Literal(Value::Null, value_type.clone())))
        });
        Ok(Some((WindowFunction::Shift { value: value?, offset, default: default? }, column)))
    }
}
