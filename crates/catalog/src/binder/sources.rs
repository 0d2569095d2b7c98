//! Binds the items of a mutation's FROM that are no table: the elements of arguments, and subqueries.

use muster_plan::{
    ElementColumn, ElementSource, Expr, FIRST_ELEMENT_PARAMETER, Type, Value, resolve_function,
};

use super::{Binder, Block, Polarity, Typed};
use crate::diagnostic::{Problem, Result};
use crate::expr_tree::contains_unknown;
use crate::syntax::{ElementTable, FromItem, FromSubquery, JoinConstraint, Node, NodeKind, Select};

/// Those that give the same result each time that one statement evaluates them, beside the functions that a device has.
const STABLE_FUNCTIONS: [&str; 18] = [
    "array",
    "array_agg",
    "avg",
    "bool_and",
    "bool_or",
    "coalesce",
    "count",
    "current_date",
    "current_timestamp",
    "greatest",
    "least",
    "localtimestamp",
    "max",
    "min",
    "now",
    "nullif",
    "string_agg",
    "sum",
];

/// A column of such an item.
#[derive(Clone)]
pub(super) struct NamedValue {
    pub alias: String,
    pub name: String,
    pub typed: Typed,
    /// `*` omits it: it is the alias, as another name of the only column.
    pub is_synonym: bool,
}

fn create_unknown(value_type: Option<Type>, line: usize) -> Typed {
    value_type.map_or(Typed::create_unknown(line), |value_type| {
        Typed::new(Expr::Literal(Value::Unknown, value_type.clone()), value_type, line)
    })
}

impl Binder<'_> {
    /// Adds the columns of `item` to the innermost namespace, and what holds for its rows to `conjuncts`.
    pub(super) fn bind_source(&mut self, item: &FromItem, conjuncts: &mut Vec<Expr>) -> Result<()> {
        if item.is_left_join || matches!(item.constraint, JoinConstraint::Using(_)) {
            let message =
                "LEFT JOIN and USING (...) are not supported for a function or a WITH query";
            return Err(Problem::unsupported(
                item.line,
                message,
                "write JOIN ... ON, or a scalar subquery",
            ));
        }
        // Neither kind is lateral, so it sees no other item of its FROM.
        let mut names = self.namespaces.pop().unwrap_or_default();
        let (columns, block) = match (&item.elements, &item.subquery) {
            (Some(table), _) => self.bind_elements(item, table)?,
            (_, subquery) => self.bind_derived_table(subquery.as_ref().expect("it is no table"))?,
        };
        let alias = item.get_alias();
        let create_value = |name: &str, typed: &Typed, is_synonym| NamedValue {
            alias: alias.to_owned(),
            name: name.to_owned(),
            typed: typed.clone(),
            is_synonym,
        };
        names.values.extend(columns.iter().map(|(name, typed)| create_value(name, typed, false)));
        if let ([(name, typed)], Some(table)) = (&columns[..], &item.elements)
            && name != alias
            && !table.function.ends_with("recordset")
        {
            names.values.push(create_value(alias, typed, true));
        }
        names.hidden_relations.extend(block.relations);
        conjuncts.extend(block.conjuncts);
        self.namespaces.push(names);
        if let JoinConstraint::On(condition) = &item.constraint {
            let condition = self.bind_condition(condition, Polarity::Positive)?;
            crate::expr_tree::push_conjuncts(condition, conjuncts);
        }
        Ok(())
    }

    /// The access check takes each column for a value that the device chooses. A device form has a parameter for it.
    fn bind_elements(
        &mut self,
        item: &FromItem,
        table: &ElementTable,
    ) -> Result<(Vec<(String, Typed)>, Block)> {
        let (line, function) = (item.line, &table.function);
        if self.element_source.is_some() || self.schema.iter_routines(function).next().is_some() {
            let message =
                "a statement can have one function in FROM, which must be PostgreSQL's own";
            return Err(Problem::new(
                line,
                message,
                "pass several arrays to one call: unnest(:ids::uuid[], :titles::text[])",
            ));
        }
        let json_type = match function.split_once('_') {
            Some(("jsonb", _)) => Some(Type::Jsonb),
            Some(_) => Some(Type::Json),
            None => None,
        };
        let (mut parameters, mut columns) = (Vec::new(), Vec::new());
        for (position, argument) in table.arguments.iter().enumerate() {
            if let NodeKind::Parameter(index) = argument.kind {
                self.parameter_types[index] =
                    self.parameter_types[index].take().or(json_type.clone());
            }
            let Typed { expr, value_type, .. } = self.bind(argument)?;
            let (index, value_type) = match (expr, value_type) {
                (Expr::Parameter(index), Some(item @ Type::Array(_))) if json_type.is_none() => {
                    (index, item.get_scalar_type().clone())
                }
                (Expr::Parameter(index), Some(item)) if json_type.as_ref() == Some(&item) => {
                    (index, item)
                }
                _ => {
                    let message = format!(
                        "in a mutation's FROM, {function} can read only a parameter of a known type"
                    );
                    return Err(Problem::new(
                        line,
                        message,
                        "write unnest(:ids::uuid[]), or jsonb_to_recordset(:items)",
                    ));
                }
            };
            parameters.push(index);
            let name = match (&json_type, table.arguments.len()) {
                (Some(_), _) => "value",
                (None, 1) => item.get_alias(),
                (None, _) => function,
            };
            columns.push((name.to_owned(), ElementColumn::Element(position), Some(value_type)));
        }
        if function.ends_with("recordset") {
            columns.clear();
            for (name, type_name) in &table.columns {
                let Some(type_name) = type_name else {
                    return Err(Problem::new(
                        line,
                        format!("the column \"{name}\" has no type"),
                        "write AS item (id uuid, title text)",
                    ));
                };
                let kind =
                    NodeKind::Cast(Node { kind: NodeKind::Null, line }.into(), type_name.clone());
                let value_type = self.bind(&Node { kind, line })?.value_type;
                // PostgreSQL rounds a value for a type modifier.
                let value_type = value_type
                    .filter(|value_type| type_name.modifiers.is_empty() && !value_type.is_opaque());
                columns.push((
                    name.clone(),
                    ElementColumn::Member(name.as_str().into()),
                    value_type,
                ));
            }
        }
        columns.extend(
            table
                .has_ordinality
                .then(|| ("ordinality".to_owned(), ElementColumn::Ordinality, Some(Type::Int8))),
        );
        columns.iter_mut().zip(&table.columns).for_each(|(item, (name, _))| item.0 = name.clone());
        let mut source = ElementSource { parameters, columns: Vec::new(), is_counted: false };
        let values = columns.into_iter().map(|(name, column, value_type)| {
            let parameter = Expr::Parameter(FIRST_ELEMENT_PARAMETER + source.columns.len());
            source.columns.extend(value_type.clone().map(|value_type| (column, value_type)));
            match value_type {
                Some(value_type) if self.is_device_form => {
                    (name, Typed::new(parameter, value_type, line))
                }
                value_type => (name, create_unknown(value_type, line)),
            }
        });
        let values = Vec::from_iter(values);
        self.element_source = Some(source);
        // There may be no element.
        let conjuncts = Vec::from_iter(
            (!self.is_device_form).then_some(Expr::Literal(Value::Unknown, Type::Bool)),
        );
        Ok((values, Block { relations: Vec::new(), conjuncts }))
    }

    /// A subquery that only filters and projects is a join with its tables. Any other must restrict its own
    /// tables, and its columns are unknown. So is one that can fail, because it runs before the outer conditions.
    fn bind_derived_table(
        &mut self,
        subquery: &FromSubquery,
    ) -> Result<(Vec<(String, Typed)>, Block)> {
        let select = &subquery.branches[0];
        // Only a LIMIT keeps PostgreSQL from testing the outer conditions on rows that the inner ones exclude.
        let (Some(limit), false) = (&select.limit, subquery.is_lateral) else {
            let message = "this subquery in FROM is not supported in a mutation";
            return Err(Problem::unsupported(
                select.line,
                message,
                "make it a WITH query, or use IN or EXISTS",
            ));
        };
        self.check_repeatable(select)?;
        let (outer_count, block_count) = (self.possible_aggregate_count, self.blocks.len());
        let block = self.open_block(&select.from, select.condition.as_ref())?;
        let outputs = self.bind_items(&select.items)?;
        self.close_block();
        self.possible_aggregate_count = outer_count;
        if let NodeKind::Parameter(index) = limit.kind {
            self.parameter_types[index].get_or_insert(Type::Int8);
        }
        let joins = block
            .relations
            .iter()
            .flat_map(|&relation| self.relations[relation].left_join.iter().flatten());
        let mut expressions =
            outputs.iter().map(|(_, item)| &item.expr).chain(&block.conjuncts).chain(joins);
        let can_fail = expressions.any(|expression| {
            contains_unknown(expression) || expression.has_column() && expression.can_fail()
        }) || (self.blocks[block_count..].iter().flat_map(|block| &block.conjuncts))
            .any(|item| contains_unknown(item) || item.has_column() && item.can_fail());
        let is_join = matches!(limit.kind, NodeKind::Null)
            && !select.may_group()
            && !select.is_distinct
            && !can_fail;
        if (can_fail || select.may_group()) && !block.relations.is_empty() {
            self.fallible_sources.push((select.line, block.conjuncts.clone()));
        }
        let mut names = subquery.column_names.iter().cloned();
        let mut columns = Vec::from_iter(
            outputs
                .into_iter()
                .map(|(name, typed)| (names.next().or(name).unwrap_or_default(), typed)),
        );
        if is_join {
            return Ok((columns, block));
        }
        self.blocks.push(block);
        self.has_unknown_rows |= self.namespaces.is_empty();
        for (_, typed) in &mut columns {
            *typed = create_unknown(typed.value_type.take(), typed.line);
        }
        Ok((
            columns,
            Block {
                relations: Vec::new(),
                conjuncts: vec![Expr::Literal(Value::Unknown, Type::Bool)],
            },
        ))
    }

    /// PostgreSQL evaluates a WITH query once, and may evaluate the subquery in its place several times.
    fn check_repeatable(&self, select: &Select) -> Result<()> {
        let mut names = Vec::new();
        Node { kind: NodeKind::Exists(select.clone().into()), line: select.line }.visit_mut(
            &mut |node| match &node.kind {
                NodeKind::Call(name, arguments) if name.starts_with(char::is_alphabetic) => {
                    let is_known = STABLE_FUNCTIONS.contains(&&**name)
                        || [None, Some(Type::Text(None)), Some(Type::Int4)].into_iter().any(
                            |item| resolve_function(name, &vec![item; arguments.len()]).is_some(),
                        );
                    let is_built_in = self.schema.iter_routines(name).next().is_none();
                    names.extend(
                        (!is_known || !is_built_in).then(|| (format!("{name}()"), node.line)),
                    );
                }
                NodeKind::Unsupported(_) => names.push(("this expression".to_owned(), node.line)),
                _ => {}
            },
        );
        let Some((name, line)) = names.first() else { return Ok(()) };
        let message = format!(
            "{name} is not supported in a mutation's WITH query, because it may be volatile"
        );
        Err(Problem::new(
            *line,
            message,
            "move it to the statement that reads the query, or pass its value as an argument",
        ))
    }

    /// The column of such an item that `name` stands for, unless a table of an inner or the same level has it.
    pub(super) fn find_value(&self, name: &[String], line: usize) -> Option<Typed> {
        let (column, qualifier) = name.split_last()?;
        for names in self.namespaces.iter().rev() {
            let has_table = match qualifier {
                [] => names
                    .columns
                    .iter()
                    .any(|candidate| *self.get_column(*candidate).name == **column),
                [.., alias] => {
                    names.relations.iter().any(|&relation| self.relations[relation].alias == *alias)
                }
            };
            if has_table {
                return None;
            }
            let mut values = names
                .values
                .iter()
                .filter(|value| qualifier.is_empty() || qualifier == [value.alias.as_str()]);
            if let Some(value) = values.clone().find(|value| value.name == *column) {
                return Some(Typed { line, ..value.typed.clone() });
            }
            // An outer table with that alias is hidden, and a column without a name is none that the binder knows.
            if values.any(|value| !qualifier.is_empty() || value.name.is_empty()) {
                return Some(Typed::create_unknown(line));
            }
        }
        None
    }

    /// The columns of such items that `qualifier.*`, or `*` if `qualifier` is empty, stands for.
    pub(super) fn list_values(&self, qualifier: &[String]) -> Vec<(Option<String>, Typed)> {
        let values = self.namespaces.last().into_iter().flat_map(|names| &names.values);
        let values = values.filter(|value| {
            !value.is_synonym && (qualifier.is_empty() || qualifier == [value.alias.as_str()])
        });
        values.map(|value| (Some(value.name.clone()), value.typed.clone())).collect()
    }
}
