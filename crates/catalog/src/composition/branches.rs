//! Compiles the input of a block that selects from a subquery or a UNION ALL. Each branch selects
//! the block's inputs, as a part would.

use muster_plan::{BlockInput, Expr, Type, Value, find_common_type};

use super::Composer;
use super::binding::BoundBlock;
use super::flattening::substitute_columns;
use super::lowering::LoweredBlock;
use super::parts::PartRows;
use crate::binder::{Binder, Derivation, Mode, Typed};
use crate::diagnostic::{Problem, Result};
use crate::schema::ColumnSchema;
use crate::syntax::{FromItem, NodeKind, OrderItem, Select, SelectItem};

impl<'a> Composer<'_, 'a> {
    pub(super) fn compile_branches(
        &mut self,
        block: &LoweredBlock<'a>,
        item: &FromItem,
        is_outermost: bool,
    ) -> Result<PartRows> {
        let input_count = block.inputs.len();
        let ranked_inputs =
            Vec::from_iter((0..input_count).filter(|&index| block.inputs[index].is_ranked));
        let (mut branches, mut values) = (Vec::new(), vec![Vec::new(); input_count]);
        for select in item.get_branches() {
            let mut lowered = self.lower_branch(block, item.get_alias(), select)?;
            let nodes = Vec::from_iter(lowered.select.list_values().into_iter().cloned());
            ranked_inputs.iter().for_each(|&index| lowered.mark_ranked(&nodes[index]));
            let mut bound = self.compile_block(lowered, is_outermost)?;
            for (index, expr) in bound.block.columns.drain(..).take(input_count).enumerate() {
                let (column, node) = (&bound.columns[index], &nodes[index]);
                let has_type = !matches!(node.kind, NodeKind::Null | NodeKind::String(_));
                let (value_type, collation) = (
                    column.value_type.clone().filter(|_| has_type),
                    Derivation::from_name(column.collation.as_ref()),
                );
                values[index].push(Typed {
                    expr,
                    value_type,
                    collation,
                    is_varchar: false,
                    declared_type: Default::default(),
                    line: node.line,
                });
            }
            branches.push(bound);
        }
        let columns = values
            .into_iter()
            .map(|value| self.add_column(&mut branches, value))
            .collect::<Result<_>>()?;
        let mut mixed_inputs = Vec::new();
        for index in ranked_inputs {
            mixed_inputs.extend(
                (branches.len() > 1 || branches[0].ranks[index].is_none()).then_some(index),
            );
            for branch in &mut branches {
                let rank = branch.ranks[index].clone();
                branch.block.columns.push(rank.unwrap_or(Expr::Literal(Value::Null, Type::Bytes)));
            }
        }
        let input = BlockInput::Union(branches.into_iter().map(|branch| branch.block).collect());
        Ok(PartRows { input, columns, mixed_inputs })
    }

    fn lower_branch(
        &self,
        block: &LoweredBlock<'a>,
        alias: &str,
        branch: &Select,
    ) -> Result<LoweredBlock<'a>> {
        let nodes = Vec::from_iter(
            block.inputs.iter().map(|input| substitute_columns(&input.node, alias, branch)),
        );
        let mut select = branch.clone();
        let is_single_group = select.is_grouped() && select.group_by.is_empty();
        if is_single_group && block.outer_rows.is_some() {
            let message = "a correlated subquery cannot select from an aggregate without GROUP BY";
            return Err(Problem::new(
                select.line,
                message,
                "write the aggregate in the subquery itself",
            ));
        }
        // The first rows of the result are among the first rows of the branches.
        if block.is_limited_by_inputs()
            && block.select.offset.is_none()
            && select.limit.is_none()
            && !select.has_late_clause()
        {
            let convert_item = |item: &OrderItem| {
                Some(OrderItem {
                    node: nodes[block.find_input(&item.node)?].clone(),
                    ..item.clone()
                })
            };
            select.order_by.splice(..0, block.select.order_by.iter().filter_map(convert_item));
            select.limit.clone_from(&block.select.limit);
        }
        // Only these two forms depend on items that the block does not read.
        if !select.is_distinct && !is_single_group {
            select.items.clear();
        }
        select.items.splice(
            ..0,
            nodes.into_iter().map(|node| SelectItem::Expression { node, alias: None }),
        );
        let are_selected = Vec::from_iter(block.inputs.iter().map(|input| input.is_selected));
        let lowered = LoweredBlock::new(
            self.schema,
            block.outer_rows.clone(),
            select,
            &are_selected,
            block.guard_mode,
        )?;
        Ok(LoweredBlock { has_hidden_rows: block.has_hidden_rows, ..lowered })
    }

    /// Converts each branch's element of `values` to their common type, as its next column.
    fn add_column(&self, branches: &mut [BoundBlock], values: Vec<Typed>) -> Result<ColumnSchema> {
        let (index, line) = (branches[0].block.columns.len(), values[0].line);
        let create_problem = || {
            let message =
                "a device cannot convert this column of the branches of UNION to one type";
            Problem::new(line, message, "cast it to the same type in each branch")
        };
        let types = Vec::from_iter(values.iter().map(|value| value.value_type.clone()));
        let same_type =
            types[0].clone().filter(|_| types.iter().all(|candidate| *candidate == types[0]));
        let value_type =
            same_type.or_else(|| find_common_type(&types)).ok_or_else(create_problem)?;
        let collation = Derivation::combine(&values).get_name();
        let mut binder =
            Binder::new(self.schema, Mode::Mutation, None, self.parameter_types.clone());
        // PostgreSQL unites the branches from the left, so a number can be a real before it is a double.
        let real_count = (1..types.len())
            .rfind(|&count| find_common_type(&types[..count]) == Some(Type::Float4));
        for (index, (branch, mut value)) in branches.iter_mut().zip(values).enumerate() {
            if Some(index) < real_count {
                value = Typed::new(binder.coerce(value, &Type::Float4)?, Type::Float4, line);
            }
            branch
                .block
                .columns
                .push(binder.coerce(value, &value_type).map_err(|_| create_problem())?);
        }
        let is_nullable = branches.iter().any(|branch| branch.columns[index].is_nullable);
        let opaque_type =
            branches.iter().find_map(|branch| branch.columns[index].opaque_type.clone());
        Ok(ColumnSchema {
            opaque_type,
            ..ColumnSchema::new("".into(), value_type, is_nullable, Some(collation))
        })
    }
}
