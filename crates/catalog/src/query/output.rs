//! Plans the fields, order, limit and groups of a query.

use muster_plan::{
    Collation, ColumnRef, Expr, Field, Formula, GroupColumn, GroupValue, LIMIT_MAX, Name, Output,
    QueryPlan, SortKey, Type,
};

use crate::annotations::{INPUTS, NameList, format_table_name};
use crate::binder::{Binder, CollationUse, Derivation, Typed};
use crate::diagnostic::{Problem, Result};
use crate::expr_tree::{collect_columns, contains_subquery};
use crate::schema::TableKind;
use crate::syntax::{Node, NodeKind, OrderItem, Select, SelectItem, infer_name};

/// The parts of a plan that describe its entries and result, with bound expressions.
pub(super) struct OutputPlan {
    pub fields: Vec<Field>,
    /// One per field.
    pub collations: Vec<Derivation>,
    pub key_fields: Vec<usize>,
    pub order: Vec<SortKey>,
    /// The fields that ORDER BY names, each with its line.
    pub sort_fields: Vec<(usize, usize)>,
    pub limit: Option<u32>,
    pub output: Output,
}

struct OutputBuilder<'b, 'a> {
    binder: &'b mut Binder<'a>,
    /// The tables by whose unselected columns a device may sort.
    inputs: &'b NameList,
    fields: Vec<Field>,
    collations: Vec<Derivation>,
}

/// `joined` lists the root relation and then the joined ones.
pub(super) fn plan_output(
    binder: &mut Binder,
    select: &Select,
    joined: &[usize],
    parent: Option<&QueryPlan>,
    inputs: &NameList,
) -> Result<OutputPlan> {
    if select.is_distinct || select.has_late_clause() {
        let message = "a derived query cannot have DISTINCT, HAVING or OFFSET";
        return Err(Problem::new(select.line, message, "select from the table"));
    }
    let is_computed = |node: &&Node| {
        parent.is_some() && node.contains(|kind| matches!(kind, NodeKind::Parameter(_)))
    };
    let mut limit = match select.limit.as_ref().filter(is_computed) {
        Some(node) => bind_limit(binder, node).map(|()| None)?,
        None => select.limit.as_ref().map(parse_limit).transpose()?.flatten(),
    };
    let mut builder = OutputBuilder { binder, inputs, fields: Vec::new(), collations: Vec::new() };
    let is_count = |item: &SelectItem| {
        matches!(
            item,
            SelectItem::Expression { node: Node { kind: NodeKind::Count { .. }, .. }, .. }
        )
    };
    let output = if select.items.iter().any(is_count) || !select.group_by.is_empty() {
        builder.plan_groups(select, limit.take())?
    } else {
        let mut names = Vec::new();
        for (name, typed) in builder.binder.bind_items(&select.items)? {
            let name = check_name(name, &mut names, typed.line)?;
            builder.add_field(name, typed)?;
        }
        Output::Rows { column_count: builder.fields.len() }
    };
    let key_fields = match parent {
        Some(parent) => builder.add_parent_key_fields(parent),
        None => builder.add_key_fields(joined[0])?,
    };
    for &relation in &joined[1..] {
        builder.add_key_fields(relation)?;
    }
    let (mut order, mut sort_fields) = (Vec::new(), Vec::new());
    if let Output::Rows { column_count } = output {
        for item in &select.order_by {
            let (index, derivation) = builder.find_sort_field(&item.node, column_count)?;
            sort_fields.push((index, item.node.line));
            let Field { expr, value_type, .. } = builder.fields[index].clone();
            let typed = Typed {
                collation: derivation.clone(),
                ..Typed::new(expr.clone(), value_type, item.node.line)
            };
            let typed = builder.binder.convert_for_order(typed)?;
            let index =
                if typed.expr == expr { index } else { builder.find_or_add_field(typed)? };
            order.push(builder.create_sort_key(item, index, index, &derivation)?);
        }
    }
    for &index in &key_fields {
        break_ties(&mut order, index, &builder.fields[index].value_type);
    }
    let OutputBuilder { fields, collations, .. } = builder;
    Ok(OutputPlan { fields, collations, key_fields, order, sort_fields, limit, output })
}

impl OutputBuilder<'_, '_> {
    fn add_field(&mut self, name: Name, typed: Typed) -> Result<usize> {
        if contains_subquery(&typed.expr) {
            let message = "a subquery is supported only in WHERE and in the ON of an inner join";
            return Err(Problem::new(typed.line, message, "use a LEFT JOIN, or a second query"));
        }
        let typed = self.binder.convert_for_device(typed)?;
        self.collations.push(typed.collation.clone());
        let (expr, value_type) = self.binder.resolve_output(typed)?;
        let is_nullable = self.binder.is_nullable(&expr);
        self.fields.push(Field { name, expr, value_type, is_nullable });
        Ok(self.fields.len() - 1)
    }

    fn find_field(&self, expr: &Expr) -> Option<usize> {
        self.fields.iter().position(|field| field.expr == *expr)
    }

    /// Returns the field with this expression, and adds one that no result shows if there is none.
    fn find_or_add_field(&mut self, typed: Typed) -> Result<usize> {
        match self.find_field(&typed.expr) {
            Some(index) => Ok(index),
            None => self.add_field(create_hidden_name(self.fields.len()), typed),
        }
    }

    fn add_key_fields(&mut self, relation: usize) -> Result<Vec<usize>> {
        let key = self.binder.bind_key(relation)?;
        key.into_iter().map(|typed| self.find_or_add_field(typed)).collect()
    }

    /// The key of a derived query is its parent's, whose fields may have no name in SQL.
    fn add_parent_key_fields(&mut self, parent: &QueryPlan) -> Vec<usize> {
        let add_key_field = |&column: &usize| {
            let expr = Expr::Column(ColumnRef { source: 0, column });
            self.find_field(&expr).unwrap_or_else(|| {
                let name = create_hidden_name(self.fields.len());
                self.fields.push(Field { name, expr, ..parent.fields[column].clone() });
                self.collations.push(Derivation::Default);
                self.fields.len() - 1
            })
        };
        parent.key_fields.iter().map(add_key_field).collect()
    }

    fn find_sort_field(&mut self, node: &Node, column_count: usize) -> Result<(usize, Derivation)> {
        let names: Vec<_> =
            self.fields[..column_count].iter().map(|field| field.name.clone()).collect();
        if let Some(index) = find_output_column(node, &names)? {
            return Ok((index, self.collations[index].clone()));
        }
        let typed = self.binder.bind(node)?;
        let is_on_device = |column: &ColumnRef| {
            self.find_field(&Expr::Column(*column)).is_some()
                || self.inputs.has_table(&self.binder.relations[column.source])
                || self.binder.relations[column.source].table.kind == TableKind::Query
        };
        let hidden = collect_columns(&typed.expr).into_iter().find(|column| !is_on_device(column));
        if let Some(column) = hidden.filter(|_| self.find_field(&typed.expr).is_none()) {
            let name = &self.binder.get_column(column).name;
            let message = format!("ORDER BY reads \"{name}\", which is not selected");
            let table = format_table_name(&self.binder.relations[column.source].table.name);
            let fix = format!(
                "select it, or let devices have it with the line \"-- {INPUTS}: {table}\": a device sorts its results"
            );
            return Err(Problem::new(node.line, message, fix));
        }
        let derivation = typed.collation.clone();
        Ok((self.find_or_add_field(typed)?, derivation))
    }

    /// `index` is the position in the sorted row of the value that `field` describes.
    fn create_sort_key(
        &self,
        item: &OrderItem,
        index: usize,
        field: usize,
        derivation: &Derivation,
    ) -> Result<SortKey> {
        let value_type = self.fields[field].value_type.clone();
        if !value_type.is_sortable() {
            let written_type = self.fields[field].expr.find_printed_type().unwrap_or(&value_type);
            let message = format!("ORDER BY is not supported on {}", written_type.to_sql());
            let fix = "sort by a value of another type, such as its cast to numeric or text";
            return Err(Problem::new(item.node.line, message, fix));
        }
        let collation = match value_type.is_collatable() {
            true => {
                self.binder.resolve_collation(derivation, CollationUse::Order, item.node.line)?
            }
            false => Collation::C,
        };
        let OrderItem { is_descending, nulls_first, .. } = *item;
        Ok(SortKey { index, value_type, collation, is_descending, nulls_first })
    }

    fn plan_groups(&mut self, select: &Select, limit: Option<u32>) -> Result<Output> {
        let (mut names, mut nodes) = (Vec::new(), Vec::new());
        for item in &select.items {
            let SelectItem::Expression { node, alias } = item else {
                let message = "* cannot be used with count() or GROUP BY";
                return Err(Problem::new(select.line, message, "list the grouped columns"));
            };
            check_name(alias.clone().or_else(|| infer_name(node)), &mut names, node.line)?;
            nodes.push(node);
        }
        for node in &select.group_by {
            // Unlike ORDER BY, GROUP BY prefers an input column to an output column.
            let is_input = matches!(&node.kind, NodeKind::Column(name) if self.binder.find_column(name, 0).is_ok());
            let output = find_output_column(node, &names)?.filter(|_| !is_input);
            let typed = self.binder.bind(output.map_or(node, |index| nodes[index]))?;
            self.binder.check_grouping(&typed)?;
            self.find_or_add_field(typed)?;
        }
        let group_count = self.fields.len();
        let (mut columns, mut collations) = (Vec::new(), Vec::new());
        for (name, node) in names.iter().zip(nodes) {
            let (value, derivation) = self.bind_group_value(node, group_count)?;
            if let GroupValue::Field(index) = value {
                self.fields[index].name = name.clone();
            }
            columns.push(GroupColumn { name: name.clone(), value });
            collations.push(derivation);
        }
        let mut order = Vec::new();
        for item in &select.order_by {
            let (index, derivation) = match find_output_column(&item.node, &names)? {
                Some(index) => (index, collations[index].clone()),
                None => {
                    let (value, derivation) = self.bind_group_value(&item.node, group_count)?;
                    let index = columns.iter().position(|column| column.value == value);
                    let message = "ORDER BY reads a value that is not selected";
                    let problem = || Problem::new(item.node.line, message, "select it");
                    (index.ok_or_else(problem)?, derivation)
                }
            };
            order.push(match columns[index].value {
                GroupValue::Field(field) => {
                    self.create_sort_key(item, index, field, &derivation)?
                }
                _ => SortKey {
                    is_descending: item.is_descending,
                    ..create_ascending_key(index, &Type::Int8)
                },
            });
        }
        for (index, column) in columns.iter().enumerate() {
            let value_type = match column.value {
                GroupValue::Field(field) => &self.fields[field].value_type,
                _ => &Type::Int8,
            };
            let is_determined =
                |field| columns.iter().any(|column| column.value == GroupValue::Field(field));
            if matches!(column.value, GroupValue::Field(_)) || !(0..group_count).all(is_determined)
            {
                break_ties(&mut order, index, value_type);
            }
        }
        Ok(Output::Groups { group_fields: (0..group_count).collect(), columns, order, limit })
    }

    fn bind_group_value(
        &mut self,
        node: &Node,
        group_count: usize,
    ) -> Result<(GroupValue, Derivation)> {
        let NodeKind::Count { argument, filter } = &node.kind else {
            let typed = self.binder.bind(node)?;
            let Some(index) = self.find_field(&typed.expr).filter(|&index| index < group_count)
            else {
                let message = "this value is neither a count nor an expression of GROUP BY";
                return Err(Problem::new(node.line, message, "add it to GROUP BY"));
            };
            return Ok((GroupValue::Field(index), typed.collation));
        };
        let mut conditions = Vec::new();
        if let Some(argument) = argument {
            let expr = self.binder.bind(argument)?.expr;
            if !self.binder.rely_on_not_null(&expr) {
                conditions.push(Expr::Not(Box::new(Expr::IsNull(Box::new(expr)))));
            }
        }
        if let Some(filter) = filter {
            conditions.push(self.binder.bind_boolean(filter)?);
        }
        let condition = match conditions.len() {
            0 => return Ok((GroupValue::Count, Derivation::Default)),
            1 => conditions.remove(0),
            _ => Expr::And(conditions),
        };
        let index = self.find_or_add_field(Typed::new(condition, Type::Bool, node.line))?;
        Ok((GroupValue::CountIf(index), Derivation::Default))
    }
}

pub(super) fn create_hidden_name(index: usize) -> Name {
    format!("#{index}").into()
}

fn create_ascending_key(index: usize, value_type: &Type) -> SortKey {
    let value_type = value_type.clone();
    SortKey { index, value_type, collation: Collation::C, is_descending: false, nulls_first: false }
}

fn break_ties(order: &mut Vec<SortKey>, index: usize, value_type: &Type) {
    if order.iter().all(|key| key.index != index) {
        order.push(create_ascending_key(index, value_type));
    }
}

/// Appends the name of a result column to `names`, if it has one and that is unique.
pub(crate) fn check_name(name: Option<String>, names: &mut Vec<Name>, line: usize) -> Result<Name> {
    let fix = "name it with AS";
    let name = name.ok_or_else(|| Problem::new(line, "a result column has no name", fix))?;
    if names.iter().any(|known| **known == name) {
        return Err(Problem::new(line, format!("two result columns are named \"{name}\""), fix));
    }
    names.push(name.as_str().into());
    Ok(name.into())
}

/// Resolves a position or a bare name of ORDER BY or GROUP BY among the result columns.
fn find_output_column(node: &Node, names: &[Name]) -> Result<Option<usize>> {
    match &node.kind {
        NodeKind::Number(digits) => match digits.parse::<usize>() {
            Ok(position) if (1..=names.len()).contains(&position) => Ok(Some(position - 1)),
            _ => {
                let message = format!("the select list has no position {digits}");
                Err(Problem::new(node.line, message, "write the column's name"))
            }
        },
        NodeKind::Column(name) if name.len() == 1 => {
            Ok(names.iter().position(|known| **known == name[0]))
        }
        _ => Ok(None),
    }
}

/// Adds the parameter from which a device sets the LIMIT of a derived query.
fn bind_limit(binder: &mut Binder, node: &Node) -> Result<()> {
    let typed = binder.bind(node)?;
    if typed.expr.has_column() {
        let fix = "pass the number as a parameter";
        return Err(Problem::new(node.line, "LIMIT cannot read a column", fix));
    }
    let row_count = binder.coerce(typed, &Type::Int8)?;
    binder.add_formula(Formula::Limit(row_count), Type::Int8);
    Ok(())
}

fn parse_limit(node: &Node) -> Result<Option<u32>> {
    match &node.kind {
        NodeKind::Null => Ok(None),
        NodeKind::Number(digits) if matches!(digits.parse(), Ok(1..=LIMIT_MAX)) => {
            Ok(digits.parse().ok())
        }
        _ => {
            let message = format!("LIMIT must be an integer constant from 1 to {LIMIT_MAX}");
            Err(Problem::new(node.line, message, "write the largest number of rows that you show"))
        }
    }
}
