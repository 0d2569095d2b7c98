//! Gives every table of a statement its own alias, and qualifies every column with one. A clause
//! then means the same in whichever part it is moved to.

use muster_plan::Type;

use super::flattening::{FlatFrom, move_grouped_subquery};
use super::lowering::is_row_value;
use super::types::infer_type;
use super::using;
use crate::binder::{JSON_ROW, Relation, SUBQUERY_COLUMN, create_missing_column_problem};
use crate::diagnostic::{Problem, Result};
use crate::schema::Schema;
use crate::syntax::{
    FromItem, FromSubquery, JoinConstraint, Node, NodeKind, OrderItem, Select, SelectItem,
    infer_name,
};

/// Each use of a subquery's column copies its expression, so nested subqueries multiply the size.
const COPIED_NODE_COUNT_MAX: usize = 20_000;

/// Returns the tables of `select` and of its subqueries. Each select item becomes a named
/// expression, and a subquery stays in FROM only as its single item.
pub(crate) fn qualify_names<'a>(
    schema: &'a Schema,
    select: &mut Select,
) -> Result<Vec<Relation<'a>>> {
    Ok(run_qualifier(schema, select)?.relations)
}

/// Whether `select` has a USING column that is not simply the left one. Only [`qualify_names`] converts it.
pub(crate) fn has_converted_using_column(schema: &Schema, select: &Select) -> bool {
    run_qualifier(schema, &mut select.clone()).is_ok_and(|item| item.has_converted_column)
}

fn run_qualifier<'a>(schema: &'a Schema, select: &mut Select) -> Result<Qualifier<'a>> {
    let mut qualifier = Qualifier {
        schema,
        relations: Vec::new(),
        aliases: Vec::new(),
        levels: Vec::new(),
        copied_node_count: 0,
        has_converted_column: false,
    };
    qualifier.qualify_select(select)?;
    qualifier.has_converted_column |= using::resolve_select(select);
    Ok(qualifier)
}

/// The names that one item of FROM makes visible.
struct Scope {
    /// As in the SQL.
    alias: String,
    /// Each column's name and qualified value.
    columns: Vec<(String, Node)>,
    /// The columns of USING, which need their qualifier.
    merged_columns: Vec<String>,
    /// NULL exactly if a LEFT JOIN has found no partner.
    marker: Node,
}

struct Qualifier<'a> {
    schema: &'a Schema,
    relations: Vec<Relation<'a>>,
    aliases: Vec<String>,
    /// The outermost query level is first.
    levels: Vec<Vec<Scope>>,
    copied_node_count: usize,
    /// See [`has_converted_using_column`].
    has_converted_column: bool,
}

impl Qualifier<'_> {
    fn qualify_select(&mut self, select: &mut Select) -> Result<()> {
        self.levels.push(Vec::new());
        let from = self.qualify_from(std::mem::take(&mut select.from))?;
        self.expand_items(select)?;
        self.replace_output_references(select);
        select.list_nodes_mut().into_iter().try_for_each(|node| self.qualify_node(node))?;
        self.levels.pop();
        from.move_into(select);
        // A number here is a value by now, and must not be read as a position again.
        let keys =
            select.order_by.iter_mut().map(|item| &mut item.node).chain(&mut select.group_by);
        for node in keys.filter(|node| matches!(node.kind, NodeKind::Number(_))) {
            node.kind = NodeKind::Call("coalesce".into(), vec![node.clone()]);
        }
        Ok(())
    }

    fn qualify_from(&mut self, mut items: Vec<FromItem>) -> Result<FlatFrom> {
        let is_moved = move_grouped_subquery(&mut items);
        let mut from = FlatFrom::new(&items);
        for (index, mut item) in items.into_iter().enumerate() {
            let alias = item.get_alias().to_owned();
            let mut unique_alias = alias.clone();
            while self.aliases.contains(&unique_alias) {
                unique_alias += "_";
            }
            self.aliases.push(unique_alias.clone());
            item.alias = Some(unique_alias.clone());
            let (columns, marker) = match &mut item.subquery {
                Some(subquery) => self.qualify_subquery(subquery, &unique_alias, item.line)?,
                None => self.add_relation(&item)?,
            };
            let (is_left_join, line) = (item.is_left_join, item.line);
            self.add_scope(
                Scope { alias, columns, merged_columns: Vec::new(), marker },
                &mut item,
            )?;
            if let Some(replacement) = from.add_item(self.schema, item)? {
                let scope = self.get_level().last_mut().expect("the scope was added");
                scope
                    .columns
                    .iter_mut()
                    .zip(replacement.columns)
                    .for_each(|(item, value)| item.1 = value);
                scope.marker = replacement.marker;
            }
            self.convert_using_columns(is_left_join, is_moved && index == 1, line)?;
        }
        if is_moved {
            self.get_level().swap(0, 1);
        }
        Ok(from)
    }

    /// Gives the USING columns of the last item their common types. With `is_swapped`, that item was
    /// the left side of its join.
    fn convert_using_columns(
        &mut self,
        is_left_join: bool,
        is_swapped: bool,
        line: usize,
    ) -> Result<()> {
        let scope = self.get_level().last().expect("the scope was added");
        let (alias, mut columns) = (scope.alias.clone(), Vec::new());
        for name in scope.merged_columns.clone() {
            let left = self.find_column(std::slice::from_ref(&name), line)?;
            let right = self.find_column(&[alias.clone(), name.clone()], line)?;
            let sides = if is_swapped { [right, left] } else { [left, right] };
            let [Some(mut left), Some(mut right)] =
                sides.map(|side| Some((side.clone(), self.find_type(side)?)))
            else {
                continue;
            };
            let mut original = is_swapped.then(|| left.0.clone());
            // The table's column can then stand for that of the moved subquery.
            if original.take_if(|_| using::are_interchangeable(&left.1, &right.1)).is_some() {
                std::mem::swap(&mut left, &mut right);
            }
            if let Some(value) = using::merge_columns(left, right, is_left_join).or(original) {
                self.has_converted_column |= !using::is_widened_integer(&value);
                self.get_level().iter_mut().for_each(|item| item.merged_columns.push(name.clone()));
                columns.push((name, value));
            }
        }
        if !columns.is_empty() {
            let (alias, marker) =
                (format!("{alias} using"), Node { kind: NodeKind::Bool(true), line });
            self.get_level().push(Scope { alias, columns, merged_columns: Vec::new(), marker });
        }
        Ok(())
    }

    fn find_type(&self, node: &Node) -> Option<Type> {
        let from =
            Vec::from_iter(self.relations.iter().map(|Relation { table, alias, line, .. }| {
                let name = vec![table.name.schema.to_string(), table.name.name.to_string()];
                FromItem::new(*line, name, Some(alias.clone()))
            }));
        let mut node = node.clone();
        using::resolve_widened_integers(&mut node, true);
        infer_type(self.schema, &from, &node)
    }

    fn get_level(&mut self) -> &mut Vec<Scope> {
        self.levels.last_mut().expect("a query level is open")
    }

    /// Returns the columns and the marker of the table's scope.
    fn add_relation(&mut self, item: &FromItem) -> Result<(Vec<(String, Node)>, Node)> {
        let (alias, line) = (item.get_alias(), item.line);
        let table = self.schema.find_table(&item.name).ok_or_else(|| {
            let message = format!("the table \"{}\" does not exist", item.name.join("."));
            Problem::new(line, message, "correct the name or create the table")
        })?;
        crate::binder::check_table_is_streamed(table, line)?;
        self.relations.push(Relation { table, alias: alias.into(), line, left_join: None });
        let columns = table
            .columns
            .iter()
            .map(|column| (column.name.to_string(), Node::from_column(alias, &column.name, line)));
        let columns = Vec::from_iter(columns);
        let marker = columns[table.primary_key[0]].1.clone();
        Ok((columns, marker))
    }

    /// Like [`Self::add_relation`]. A qualified column of a subquery is named by its index.
    fn qualify_subquery(
        &mut self,
        subquery: &mut FromSubquery,
        alias: &str,
        line: usize,
    ) -> Result<(Vec<(String, Node)>, Node)> {
        let hidden_level = self.levels.pop_if(|_| !subquery.is_lateral);
        for branch in &mut subquery.branches {
            self.qualify_select(branch)?;
            branch.check_depth()?;
            branch.list_nodes_mut().into_iter().try_for_each(|node| self.check_is_scalar(node))?;
        }
        self.levels.extend(hidden_level);
        // Outside a UNION, a selected string is a text, whatever the enclosing query compares it with.
        if let [branch] = subquery.branches.as_mut_slice() {
            let has_keys =
                branch.is_grouped() || branch.is_distinct || !branch.distinct_on.is_empty();
            for item in &mut branch.items {
                let SelectItem::Expression { node, .. } = item else { continue };
                if matches!(node.kind, NodeKind::String(_)) {
                    *node = node.clone().cast_to(&Type::Text(None));
                } else if is_row_value(node)
                    && node.contains(|character| matches!(character, NodeKind::Collate(..)))
                    && !has_keys
                {
                    node.kind = NodeKind::Call(SUBQUERY_COLUMN.into(), vec![node.clone()]);
                }
            }
        }
        let items = &subquery.branches[0].items;
        if let Some(other) =
            subquery.branches.iter().find(|branch| branch.items.len() != items.len())
        {
            let message = "the branches of UNION have different numbers of columns";
            return Err(Problem::new(
                other.line,
                message,
                "select NULL for a value that a branch lacks",
            ));
        }
        let columns = items.iter().enumerate().map(|(index, item)| {
            let SelectItem::Expression { alias: name, .. } = item else {
                unreachable!("the items are expanded")
            };
            let name = subquery.column_names.get(index).or(name.as_ref()).cloned();
            (name.unwrap_or("?column?".into()), Node::from_column(alias, &index.to_string(), line))
        });
        Ok((columns.collect(), Node { kind: NodeKind::Bool(true), line }))
    }

    /// An unread column of a subquery is never bound, but a call in it could change the number of rows.
    fn check_is_scalar(&self, node: &mut Node) -> Result<()> {
        match &node.kind {
            NodeKind::Unsupported(problem) => return Err((**problem).clone()),
            NodeKind::Call(name, _) if self.schema.probes.is_set_function(name) => {
                let message = format!(
                    "{name} is not supported here: it is not a function of one row's values"
                );
                return Err(Problem::new(
                    node.line,
                    message,
                    "select its arguments, and apply it in the application",
                ));
            }
            _ => {}
        }
        node.get_parts_mut().0.into_iter().try_for_each(|operand| self.check_is_scalar(operand))
    }

    /// Makes `scope` visible, and qualifies the join condition of its `item`. USING becomes ON.
    fn add_scope(&mut self, mut scope: Scope, item: &mut FromItem) -> Result<()> {
        let line = item.line;
        if let JoinConstraint::Using(names) = &item.constraint {
            scope.merged_columns.clone_from(names);
        }
        let (alias, names) = (scope.alias.clone(), scope.merged_columns.clone());
        let left_columns =
            names.chunks(1).map(|name| self.copy_column(name, line)).collect::<Result<Vec<_>>>()?;
        self.get_level().push(scope);
        if let JoinConstraint::On(condition) = &mut item.constraint {
            return self.qualify_node(condition);
        }
        let mut equalities = Vec::new();
        for (left, name) in left_columns.into_iter().zip(names) {
            let right = self.copy_column(&[alias.clone(), name], line)?;
            let kind =
                NodeKind::Compare(muster_plan::CompareOperator::Equal, left.into(), right.into());
            equalities.push(Node { kind, line });
        }
        if let Some(condition) = Node::conjoin(equalities) {
            item.constraint = JoinConstraint::On(condition);
        }
        Ok(())
    }

    fn expand_items(&self, select: &mut Select) -> Result<()> {
        for item in std::mem::take(&mut select.items) {
            let nodes = match item {
                SelectItem::Expression { node, alias } => vec![(alias, node)],
                SelectItem::Wildcard { qualifier, line } => {
                    let columns = self.list_columns(qualifier.last(), line);
                    if columns.is_empty() {
                        let message =
                            format!("no table in FROM is named \"{}\"", qualifier.join("."));
                        return Err(Problem::new(
                            line,
                            message,
                            "add the table to FROM, or use its alias",
                        ));
                    }
                    columns.into_iter().map(|node| (None, node)).collect()
                }
            };
            let name_item = |(alias, node): (Option<String>, Node)| SelectItem::Expression {
                alias: alias.or_else(|| infer_name(&node)),
                node,
            };
            select.items.extend(nodes.into_iter().map(name_item));
        }
        Ok(())
    }

    /// The unqualified columns of the innermost level's item `alias`, or of all its items.
    fn list_columns(&self, alias: Option<&String>, line: usize) -> Vec<Node> {
        let columns = self.levels.last().into_iter().flat_map(|level| iter_columns(level, alias));
        columns.map(|(scope, (name, _))| Node::from_column(&scope.alias, name, line)).collect()
    }

    /// ORDER BY prefers a result column to a table's column of the same name, and GROUP BY does not.
    fn replace_output_references(&self, select: &mut Select) {
        let is_input = |node: &Node| matches!(&node.kind, NodeKind::Column(name) if self.find_column(name, 0).is_ok());
        let sorted =
            select.order_by.iter_mut().map(|item| &mut item.node).chain(&mut select.distinct_on);
        for node in sorted.chain(select.group_by.iter_mut().filter(|node| !is_input(node))) {
            let output = select.items.iter().zip(1usize..).find_map(|(item, position)| {
                let SelectItem::Expression { node: output, alias } = item else { return None };
                match &node.kind {
                    NodeKind::Number(digits) if digits.parse() == Ok(position) => Some(output),
                    NodeKind::Column(name) if alias.as_slice() == name => Some(output),
                    _ => None,
                }
            });
            output.into_iter().for_each(|output| node.clone_from(output));
        }
    }

    fn qualify_node(&mut self, node: &mut Node) -> Result<()> {
        let marker = self.expand_whole_row(node);
        match &mut node.kind {
            NodeKind::Column(name) => {
                *node = self.copy_column(name, node.line)?;
                return Ok(());
            }
            NodeKind::Exists(select) => {
                select.items.retain(|item| matches!(item, SelectItem::Expression { .. }))
            }
            _ => {}
        }
        let (mut operands, subquery) = node.get_parts_mut();
        operands.iter_mut().try_for_each(|operand| self.qualify_node(operand))?;
        if let Some(marker) = marker {
            // The row of a LEFT JOIN without a partner is NULL, and not an object of NULLs.
            *operands[0] = operands[0].clone().make_null_with(marker);
        }
        subquery.map_or(Ok(()), |select| self.qualify_select(select))
    }

    /// `json_agg(t)` and `to_json(t)` take an object with every column of `t`. Returns its marker.
    fn expand_whole_row(&self, node: &mut Node) -> Option<Node> {
        let (function, arguments) = match &mut node.kind {
            NodeKind::Aggregate(aggregate) => (&mut aggregate.name, &mut aggregate.arguments),
            NodeKind::Call(name, arguments) => (name, arguments),
            _ => return None,
        };
        let &[Node { kind: NodeKind::Column(ref name), line }] = arguments.as_slice() else {
            return None;
        };
        let takes_row = ["json_agg", "jsonb_agg", "to_json", "to_jsonb", "row_to_json"]
            .contains(&function.as_str());
        let scope = self.levels.last()?.iter().find(|item| *name == [item.alias.as_str()]);
        let scope = scope.filter(|_| takes_row && self.find_column(name, 0).is_err())?;
        let members = scope.columns.iter().flat_map(|(name, _)| {
            [
                Node { kind: NodeKind::String(name.clone()), line },
                Node::from_column(&scope.alias, name, line),
            ]
        });
        let builder = if function.contains("jsonb") { "jsonb_build_object" } else { JSON_ROW };
        arguments[0].kind = NodeKind::Call(builder.into(), members.collect());
        *function = function.replace("row_", "");
        // PostgreSQL finds the distinct rows by sorting them by their columns.
        if let NodeKind::Aggregate(aggregate) = &mut node.kind
            && aggregate.is_distinct
            && aggregate.order_by.is_empty()
            && matches!(scope.marker.kind, NodeKind::Bool(_))
        {
            aggregate.is_order_implied = true;
            aggregate.order_by.extend(scope.columns.iter().map(|(name, _)| OrderItem {
                node: Node::from_column(&scope.alias, name, line),
                is_descending: false,
                nulls_first: false,
            }));
        }
        Some(scope.marker.clone())
    }

    fn copy_column(&mut self, name: &[String], line: usize) -> Result<Node> {
        let mut node = Node { line, ..self.find_column(name, line)?.clone() };
        node.visit_mut(&mut |_| self.copied_node_count += 1);
        if self.copied_node_count > COPIED_NODE_COUNT_MAX {
            Err(Problem::too_deep(line))
        } else {
            Ok(node)
        }
    }

    fn find_column(&self, name: &[String], line: usize) -> Result<&Node> {
        let (column, qualifier) = name.split_last().expect("a name has at least one part");
        for level in self.levels.iter().rev() {
            let mut matches = iter_columns(level, qualifier.last())
                .filter(|(_, (candidate, _))| candidate == column);
            match (matches.next(), matches.next()) {
                (Some((_, (_, value))), None) => return Ok(value),
                (Some((scope, _)), Some(_)) => {
                    let fix = format!("qualify it, as in {}.{column}", scope.alias);
                    return Err(Problem::new(
                        line,
                        format!("the column name \"{column}\" is ambiguous"),
                        fix,
                    ));
                }
                _ => {}
            }
        }
        let candidates =
            Vec::from_iter(self.list_columns(qualifier.last(), line).iter().filter_map(infer_name));
        Err(create_missing_column_problem(
            &name.join("."),
            candidates.iter().map(String::as_str),
            line,
        ))
    }
}

/// The columns of `level` that are visible with the qualifier `alias`, or without any.
fn iter_columns<'s>(
    level: &'s [Scope],
    alias: Option<&String>,
) -> impl Iterator<Item = (&'s Scope, &'s (String, Node))> {
    let columns =
        level.iter().flat_map(|scope| scope.columns.iter().map(move |column| (scope, column)));
    columns.filter(move |(scope, (name, _))| match alias {
        Some(alias) => *alias == scope.alias,
        None => !scope.merged_columns.contains(name),
    })
}
