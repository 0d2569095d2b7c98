//! Binds scalar expressions, with PostgreSQL's rules for operand types.

use std::sync::Arc;

use muster_plan::{
    Collation, CompareOperator, Comparison, Expr, Function, Type, Value, find_common_type,
    find_comparison_type, resolve_function,
};

use super::coercion::bind_number;
use super::delegation::format_call;
use super::overloads::create_overload_problem;
use super::{Binder, CollationUse, DeclaredType, Derivation, Mode, Polarity, Typed};
use crate::diagnostic::{Problem, Result};
use crate::expr_tree::{contains_unknown, reads_rows};
use crate::syntax::{Node, NodeKind, TypeName};

/// BETWEEN, IN and CASE repeat their operand, so nesting them multiplies the work.
const BOUND_NODE_COUNT_MAX: usize = 20_000;
const CLOCK_FUNCTIONS: [&str; 9] = [
    "now",
    "current_timestamp",
    "current_date",
    "current_time",
    "localtime",
    "localtimestamp",
    "clock_timestamp",
    "statement_timestamp",
    "transaction_timestamp",
];

impl Binder<'_> {
    pub fn bind(&mut self, node: &Node) -> Result<Typed> {
        self.bind_with_polarity(node, Polarity::Exact)
    }

    pub fn bind_boolean(&mut self, node: &Node) -> Result<Expr> {
        self.bind_condition(node, Polarity::Exact)
    }

    pub(super) fn bind_condition(&mut self, node: &Node, polarity: Polarity) -> Result<Expr> {
        let typed = self.bind_with_polarity(node, polarity)?;
        if typed.value_type.as_ref().is_some_and(|value_type| *value_type != Type::Bool) {
            let message = format!("a condition must be boolean, not {}", describe_types([&typed]));
            return Err(Problem::new(node.line, message, "compare the value with another"));
        }
        let is_compound =
            matches!(node.kind, NodeKind::And(_) | NodeKind::Or(_) | NodeKind::Not(_));
        if !is_compound && contains_unknown(&typed.expr) {
            self.add_opaque_parameters(node);
        }
        self.coerce_or_defer(typed, &Type::Bool, None)
    }

    /// Records the parameters of a `condition` that is left to the server, if it can read a row.
    fn add_opaque_parameters(&mut self, condition: &Node) {
        let (mut parameters, mut has_column) = (Vec::new(), false);
        condition.clone().visit_mut(&mut |node| match node.kind {
            NodeKind::Parameter(index) => parameters.push(index),
            NodeKind::Column(_) => has_column = true,
            NodeKind::Unsupported(_) => {
                parameters.extend(0..self.parameter_types.len());
                has_column = true;
            }
            _ => {}
        });
        self.opaque_parameters.extend(parameters.into_iter().filter(|_| has_column));
    }

    /// Whether `call` can read a column of an outer query, and none of the innermost one.
    fn may_read_only_outer_columns(&self, call: &Node) -> bool {
        let [_, .., names] = self.namespaces.as_slice() else { return false };
        let is_own = |node: &Node| {
            matches!(&node.kind, NodeKind::Column(name) if self.find_column(name, node.line)
                .is_ok_and(|column| names.relations.contains(&column.source)))
        };
        let columns = call.list_columns();
        !columns.iter().any(is_own)
            && (!columns.is_empty()
                || call.contains(|kind| matches!(kind, NodeKind::Unsupported(_))))
    }

    fn bind_with_polarity(&mut self, node: &Node, polarity: Polarity) -> Result<Typed> {
        self.bound_node_count += 1;
        if self.bound_node_count > BOUND_NODE_COUNT_MAX {
            return Err(Problem::too_deep(node.line));
        }
        let namespace_count = self.namespaces.len();
        let result = self.bind_kind(&node.kind, polarity, node.line);
        // A subquery that failed has left its names open.
        self.namespaces.truncate(namespace_count);
        let typed = self.leave_to_server(result, node.line)?;
        let may_aggregate = match &node.kind {
            NodeKind::Call(name, arguments) => {
                name.starts_with(char::is_alphabetic) && !arguments.is_empty()
            }
            kind => matches!(
                kind,
                NodeKind::Count { .. } | NodeKind::Aggregate(_) | NodeKind::Unsupported(_)
            ),
        };
        if may_aggregate && typed.is_unknown() {
            self.possible_aggregate_count += 1;
            self.may_aggregate_outer_rows |= self.may_read_only_outer_columns(node);
        }
        Ok(typed)
    }

    fn bind_list(&mut self, nodes: &[Node]) -> Result<Vec<Typed>> {
        nodes.iter().map(|node| self.bind(node)).collect()
    }

    fn bind_kind(&mut self, kind: &NodeKind, polarity: Polarity, line: usize) -> Result<Typed> {
        let create_literal =
            |value| Ok(Typed::create_untyped(Expr::Literal(value, Type::Text(None)), line));
        if let (NodeKind::Call(name, arguments), super::Mode::Mutation) = (kind, self.mode)
            && resolve_function(name, &vec![None; arguments.len()]).is_none()
        {
            self.infer_argument_types(name, arguments);
        }
        match kind {
            NodeKind::NamedArgument(_, value) => {
                self.bind(value)?;
                Err(Problem::unsupported(
                    line,
                    "this argument is not supported",
                    "pass a value by position",
                ))
            }
            NodeKind::Column(name) => self.read_named_column(name, line),
            NodeKind::Parameter(index) => {
                Ok(Typed::create_parameter(*index, self.parameter_types[*index].clone(), line))
            }
            NodeKind::Null => create_literal(Value::Null),
            NodeKind::TypedNull(item, collation) => Ok(Typed {
                collation: Derivation::from_name(collation.as_ref()),
                is_varchar: matches!(item.get_scalar_type(), Type::Text(Some(_))),
                ..Typed::new(Expr::Literal(Value::Null, item.clone()), item.clone(), line)
            }),
            NodeKind::String(text) => create_literal(Value::Text(text.as_str().into())),
            NodeKind::Number(digits) => bind_number(digits, line),
            NodeKind::Cast(operand, type_name) => self.bind_cast(operand, type_name, line),
            NodeKind::Collate(operand, name) => {
                let operand = self.bind(operand)?;
                let collation = self.schema.find_collation(name).ok_or_else(|| {
                    let message = format!("the collation \"{}\" does not exist", name.join("."));
                    Problem::new(line, message, "put its name in double quotes: COLLATE \"C\"")
                })?;
                Ok(Typed { collation: Derivation::Explicit(collation.name.clone()), ..operand })
            }
            NodeKind::Case { operand, branches, otherwise } => {
                self.bind_case(operand.as_deref(), branches, otherwise.as_deref(), line)
            }
            NodeKind::Call(name, arguments) => {
                let arguments = self.bind_list(arguments)?;
                let device_value = self.bind_device_call(name, &arguments, line)?;
                match device_value.or_else(|| self.bind_clock_call(name, &arguments, line)) {
                    Some(typed) => Ok(typed),
                    None => self.bind_any_call(name, arguments, line),
                }
            }
            NodeKind::Exists(select) => self.bind_exists(Vec::new(), select, polarity),
            NodeKind::InSubquery(operands, select) => {
                // For a NULL array, `= ANY` is NULL where this is false.
                if self.is_device_form
                    && polarity == Polarity::Positive
                    && let ([left], Some(array)) = (&operands[..], select.find_unnested_array())
                {
                    let [left, array] = [left, array].map(|node| Box::new(node.clone()));
                    let operator = CompareOperator::Equal;
                    let kind = NodeKind::CompareArray { operator, is_all: false, left, array };
                    return self.bind_kind(&kind, polarity, line);
                }
                let operands = self.bind_list(operands)?;
                self.bind_exists(operands, select, polarity)
            }
            // A guard is only analysed, and `a = (SELECT b ...)` implies `a IN (SELECT b ...)`.
            NodeKind::Compare(CompareOperator::Equal, operand, subquery)
                if self.mode == Mode::Mutation && polarity == Polarity::Positive =>
            {
                let operand = self.bind(operand)?;
                if let NodeKind::ScalarSubquery(select) = &subquery.kind {
                    return self.bind_exists(vec![operand], select, polarity);
                }
                let right = self.bind(subquery)?;
                Ok(Typed::new(
                    self.compare(CompareOperator::Equal, operand, right)?,
                    Type::Bool,
                    line,
                ))
            }
            NodeKind::ScalarSubquery(select) => self.bind_scalar_subquery(select),
            NodeKind::Count { .. } | NodeKind::Aggregate(_) => Err(Problem::unsupported(
                line,
                "this aggregate is not supported in a condition or a derived query",
                "use EXISTS or HAVING, or select from the table",
            )),
            NodeKind::Window(_) => Err(Problem::new(
                line,
                "a window function is not supported in a condition or a derived query",
                "select it from the table in a subquery of FROM",
            )),
            NodeKind::Default => {
                Err(Problem::new(line, "DEFAULT is not allowed here", "write a value"))
            }
            NodeKind::Unsupported(problem) => Err((**problem).clone()),
            _ => Ok(Typed::new(self.bind_predicate(kind, polarity)?, Type::Bool, line)),
        }
    }

    fn bind_predicate(&mut self, kind: &NodeKind, polarity: Polarity) -> Result<Expr> {
        Ok(match kind {
            NodeKind::Bool(value) => Expr::Literal(Value::Bool(*value), Type::Bool),
            NodeKind::Not(operand) => {
                let polarity = match polarity {
                    Polarity::Positive => Polarity::Negative,
                    Polarity::Negative => Polarity::Positive,
                    Polarity::Exact => Polarity::Exact,
                };
                Expr::Not(Box::new(self.bind_condition(operand, polarity)?))
            }
            NodeKind::And(nodes) | NodeKind::Or(nodes) => {
                let operands = nodes.iter().map(|node| self.bind_condition(node, polarity));
                let operands = operands.collect::<Result<_>>()?;
                if matches!(kind, NodeKind::And(_)) {
                    Expr::And(operands)
                } else {
                    Expr::Or(operands)
                }
            }
            NodeKind::IsNull(operand) => Expr::IsNull(Box::new(self.bind(operand)?.expr)),
            NodeKind::NullTest(operand, attributes) => {
                let operand = self.bind(operand)?;
                self.bind_null_test(operand, *attributes)?
            }
            NodeKind::Compare(operator, left, right) => {
                self.bind_compare(*operator, left, right)?
            }
            NodeKind::Between { operand, low, high } => Expr::And(vec![
                self.bind_compare(CompareOperator::GreaterOrEqual, operand, low)?,
                self.bind_compare(CompareOperator::LessOrEqual, operand, high)?,
            ]),
            NodeKind::CompareArray { operator, is_all, left, array } => {
                let (left, array) = (self.bind(left)?, self.bind(array)?);
                self.compare_array(*operator, *is_all, left, array)?
            }
            NodeKind::InList(operand, list) => self.bind_in_list(operand, list)?,
            _ => unreachable!("bind_kind handles every node that is not a predicate"),
        })
    }

    fn bind_compare(
        &mut self,
        operator: CompareOperator,
        left: &Node,
        right: &Node,
    ) -> Result<Expr> {
        let (left, right) = (self.bind(left)?, self.bind(right)?);
        self.compare(operator, left, right)
    }

    pub(super) fn compare(
        &mut self,
        operator: CompareOperator,
        left: Typed,
        right: Typed,
    ) -> Result<Expr> {
        let (name, line) = (operator.to_sql(), right.line);
        let format_sql = |operands: &[String]| operands.join(&format!(" {name} "));
        let mut operands = [left, right];
        self.unify_time_types(&mut operands, |item, all| {
            item.is_overloaded(name, all, format_sql)
        })?;
        let resolution = self.resolve_comparison(operator, &operands[0], &operands[1]);
        let resolution = self.exclude_overload(resolution, name, &operands, format_sql);
        if resolution.is_err() && self.can_delegate() {
            return Ok(self.delegate(name, operands.into(), line, format_sql)?.expr);
        }
        let [left, right] = operands;
        let (operand_type, collation) = resolution?;
        let left = Box::new(self.coerce_operand(left, &operand_type)?);
        let right = Box::new(self.coerce_operand(right, &operand_type)?);
        let comparison = Comparison { operator, operand_type, collation: collation? };
        Ok(Expr::Compare { comparison, left, right })
    }

    fn compare_array(
        &mut self,
        operator: CompareOperator,
        is_all: bool,
        left: Typed,
        array: Typed,
    ) -> Result<Expr> {
        let is_array =
            |typed: &Typed| typed.value_type.as_ref().map(|t| matches!(t, Type::Array(_)));
        if is_array(&left) == Some(true) || is_array(&array) == Some(false) {
            let message =
                format!("ANY and ALL do not apply to {}", describe_types([&left, &array]));
            return Err(Problem::new(left.line, message, "compare a single value with an array"));
        }
        let element_type = array.value_type.as_ref().map(|array| array.get_scalar_type().clone());
        let element = Typed { value_type: element_type, ..array.clone() };
        let resolution = self.resolve_comparison(operator, &left, &element);
        let name = format!("{} {}", operator.to_sql(), if is_all { "ALL" } else { "ANY" });
        let format_sql = |operands: &[String]| format!("{} {name} ({})", operands[0], operands[1]);
        let (line, operands) = (left.line, [left, array]);
        let resolution = self.exclude_overload(resolution, &name, &operands, format_sql);
        if resolution.is_err() && self.can_delegate() {
            return Ok(self.delegate(&name, operands.into(), line, format_sql)?.expr);
        }
        let [left, array] = operands;
        let (operand_type, collation) = resolution?;
        let array_type = Type::Array(Arc::new(operand_type.clone()));
        let left = Box::new(self.coerce_operand(left, &operand_type)?);
        let array = Box::new(self.coerce_operand(array, &array_type)?);
        let comparison = Comparison { operator, operand_type, collation: collation? };
        Ok(Expr::CompareArray { comparison, is_all, left, array })
    }

    /// Fails if PostgreSQL prefers an overload to the built-in comparison of `resolution`.
    fn exclude_overload<T>(
        &self,
        resolution: Result<T>,
        name: &str,
        operands: &[Typed; 2],
        format_sql: impl Fn(&[String]) -> String,
    ) -> Result<T> {
        match resolution.is_ok() && self.is_overloaded(name, operands, format_sql) {
            true => Err(create_overload_problem(name, operands[1].line)),
            false => resolution,
        }
    }

    /// The collation has its own result, because a mutation's parameters take the operand type even
    /// if only the server can compare under that collation.
    fn resolve_comparison(
        &self,
        operator: CompareOperator,
        left: &Typed,
        right: &Typed,
    ) -> Result<(Type, Result<Collation>)> {
        use CompareOperator::{Equal, IsDistinctFrom, NotEqual};
        let is_equality = matches!(operator, Equal | NotEqual | IsDistinctFrom);
        let operand_type = find_comparison_type(&left.value_type, &right.value_type)
            .or_else(|| find_padded_type(left, right))
            .filter(|operand_type| is_equality || operand_type.is_sortable())
            .filter(|_| !left.is_unknown() && !right.is_unknown());
        let Some(operand_type) = operand_type else {
            let types = describe_types([left, right]);
            let message = format!("this comparison of {types} is not supported");
            return Err(Problem::unsupported(
                right.line,
                message,
                "cast both to one comparable type",
            ));
        };
        let usage = if is_equality { CollationUse::Equality } else { CollationUse::Order };
        let collation = match operand_type.is_collatable() {
            true => self.resolve_collation(&Derivation::combine([left, right]), usage, right.line),
            false => Ok(Collation::C),
        };
        Ok((operand_type, collation))
    }

    /// As in PostgreSQL, two or more items that read no column form an array of their common type
    /// with the operand, and every other item is compared by itself.
    fn bind_in_list(&mut self, operand: &Node, list: &[Node]) -> Result<Expr> {
        let left = self.bind(operand)?;
        let (mut constants, mut others): (Vec<_>, Vec<_>) =
            self.bind_list(list)?.into_iter().partition(|item| !reads_rows(&item.expr));
        let types: Vec<_> =
            [&left].into_iter().chain(&constants).map(|item| item.value_type.clone()).collect();
        let common_type =
            find_common_type(&types).filter(|t| !matches!(t, Type::Array(_) | Type::Other(_)));
        let mut alternatives = Vec::new();
        match common_type {
            Some(common_type) if constants.len() > 1 => {
                let array = self.create_array(constants, &common_type, left.line)?;
                alternatives.push(self.compare_array(
                    CompareOperator::Equal,
                    false,
                    left,
                    array,
                )?);
            }
            None if constants.len() > 1 && self.can_delegate() => {
                others.extend(self.unify_strings(&left, constants)?)
            }
            _ => others.append(&mut constants),
        }
        for item in others {
            let left = self.bind(operand)?;
            alternatives.push(self.compare(CompareOperator::Equal, left, item)?);
        }
        Ok(if alternatives.len() == 1 { alternatives.remove(0) } else { Expr::Or(alternatives) })
    }

    /// Gives the `items` of IN their common type with `operand`, if that is `text` or `char(n)`.
    fn unify_strings(&mut self, operand: &Typed, items: Vec<Typed>) -> Result<Vec<Typed>> {
        // The first type wins, but a citext gives way to a text.
        let types = [operand].into_iter().chain(&items).filter_map(|item| item.value_type.clone());
        let common_type = types.into_iter().find(|item| !item.is_citext());
        match common_type {
            Some(Type::Text(_)) => (items.into_iter())
                .map(|item| {
                    let expr = self.coerce(item.clone(), &Type::Text(None))?;
                    let (value_type, declared_type) = (Some(Type::Text(None)), DeclaredType::Base);
                    Ok(Typed { expr, value_type, declared_type, ..item })
                })
                .collect(),
            Some(Type::Char(_)) => {
                Ok(items.into_iter().map(|item| Typed { is_varchar: true, ..item }).collect())
            }
            _ => Ok(items),
        }
    }

    fn create_array(&mut self, items: Vec<Typed>, element: &Type, line: usize) -> Result<Typed> {
        let (collation, is_varchar) = (Derivation::combine(&items), has_varchar_type(&items));
        let arguments = items.into_iter().map(|item| self.coerce(item, element));
        let arguments = arguments.collect::<Result<Vec<_>>>()?;
        let array_type = Type::Array(Arc::new(element.clone()));
        let values = arguments.iter().map(|argument| match argument {
            Expr::Literal(value, _) if *value != Value::Unknown => Some(value.clone()),
            _ => None,
        });
        let expr = match values.collect() {
            Some(values) => Expr::Literal(Value::Array(values), array_type.clone()),
            None => Expr::Call {
                function: Function::MakeArray,
                arguments,
                result_type: array_type.clone(),
                collation: Collation::C,
            },
        };
        Ok(Typed { collation, is_varchar, ..Typed::new(expr, array_type, line) })
    }

    fn bind_cast(&mut self, operand: &Node, type_name: &TypeName, line: usize) -> Result<Typed> {
        if let Some((target, modifier)) = self.resolve_modified_type(type_name) {
            let operand = self.bind(operand)?;
            return Ok(Typed::new(self.coerce_or_defer(operand, &target, modifier)?, target, line));
        }
        let target = self.resolve_type(type_name, line).and_then(|target| {
            let domain = self.schema.find_type(&type_name.name).filter(|_| !self.is_mutation());
            if domain.is_some_and(|domain| domain.type_modifier.is_some()) {
                let message = format!("the cast to {} is not supported", type_name.to_sql());
                return Err(Problem::unsupported(line, message, "cast to its base type"));
            }
            Ok(target)
        });
        // PostgreSQL moves an operand's own COLLATE outside the casts, above a domain's collation.
        let mut innermost = operand;
        while let NodeKind::Cast(inner, _) = &innermost.kind {
            innermost = inner;
        }
        let has_collate = matches!(innermost.kind, NodeKind::Collate(..));
        let operand = match (&operand.kind, &target) {
            // The cast of an array constructor applies to each element, and there may be none.
            (NodeKind::Call(name, items), Ok((Type::Array(element), _))) if name == "array" => {
                let items = self.bind_list(items)?;
                self.create_array(items, element, line)?
            }
            _ => self.bind(operand)?,
        };
        // No table's version changes if a domain without columns is dropped and created again.
        let has_unused_domain =
            operand.expr.has_column() && self.schema.is_unused_domain(&type_name.name);
        let domain = self
            .schema
            .find_type(&type_name.name)
            .filter(|named| named.is_domain && !type_name.is_array);
        let declared_type = DeclaredType::from_domain(domain.map(|named| &named.name));
        let is_overloaded = matches!((&operand.value_type, &target), (Some(from), Ok((to, _))) if self.has_application_cast(from, to));
        if (target.is_err() || has_unused_domain || is_overloaded) && self.can_delegate() {
            return Ok(Typed {
                declared_type,
                ..self.delegate_cast(operand, &type_name.to_sql())?
            });
        }
        let (target, domain_collation) = target?;
        let collation = match (domain_collation, target.is_collatable()) {
            (Derivation::Default, true) => operand.collation.clone(),
            (_, true) if has_collate && matches!(operand.collation, Derivation::Explicit(_)) => {
                operand.collation.clone()
            }
            (collation, _) => collation,
        };
        if !matches!(target, Type::Text(_)) {
            self.cast_columns.extend(crate::expr_tree::collect_columns(&operand.expr));
        }
        // Such a cast has an effect as soon as its column is widened. A sum then becomes a numeric.
        let is_kept = operand.value_type.as_ref() == Some(&target)
            && !self.is_mutation()
            && operand.expr.has_column()
            && match target.get_scalar_type() {
                Type::Float4 | Type::Numeric(Some(_)) | Type::Text(Some(_)) => true,
                other => *other == Type::Int8 && self.parent.is_some(),
            };
        let expr = match is_kept {
            true => Expr::Cast {
                operand: operand.expr.into(),
                from: target.clone(),
                to: target.clone(),
            },
            false => self.coerce_or_defer(operand, &target, None)?,
        };
        let is_varchar = type_name
            .name
            .last()
            .is_some_and(|candidate| candidate == "varchar" || candidate == "character varying");
        Ok(Typed { collation, is_varchar, declared_type, ..Typed::new(expr, target, line) })
    }

    fn bind_case(
        &mut self,
        operand: Option<&Node>,
        branches: &[(Node, Node)],
        otherwise: Option<&Node>,
        line: usize,
    ) -> Result<Typed> {
        let (mut conditions, mut results) = (Vec::new(), Vec::new());
        for (condition, result) in branches {
            conditions.push(match operand {
                Some(operand) => {
                    let (left, right) = (Box::new(operand.clone()), Box::new(condition.clone()));
                    let kind = NodeKind::Compare(CompareOperator::Equal, left, right);
                    self.bind_boolean(&Node { kind, line: condition.line })?
                }
                None => self.bind_condition(condition, Polarity::Positive)?,
            });
            results.push(self.bind(result)?);
        }
        results.push(self.bind(otherwise.unwrap_or(&Node { kind: NodeKind::Null, line }))?);
        let types: Vec<_> = results.iter().map(|result| result.value_type.clone()).collect();
        let result_type = match types.iter().all(Option::is_none) {
            true if results.iter().any(Typed::is_unknown) => {
                return Ok(Typed::create_unknown(line));
            }
            _ => find_common_type(&types).ok_or_else(|| {
                let message = format!("the results of CASE are {}", describe_types(&results));
                Problem::unsupported(line, message, "cast them to one type")
            })?,
        };
        let collation = Derivation::combine(&results);
        let is_varchar = has_varchar_type(results.last().into_iter().chain(&results));
        let results = results.into_iter().map(|result| self.coerce(result, &result_type));
        let mut results = results.collect::<Result<Vec<_>>>()?;
        let otherwise = Box::new(results.remove(branches.len()));
        let expr =
            Expr::Case { branches: conditions.into_iter().zip(results).collect(), otherwise };
        Ok(Typed { collation, is_varchar, ..Typed::new(expr, result_type, line) })
    }

    pub(super) fn bind_call(
        &mut self,
        name: &str,
        arguments: Vec<Typed>,
        line: usize,
    ) -> Result<Typed> {
        let types: Vec<_> = arguments.iter().map(|argument| argument.value_type.clone()).collect();
        let has_array = types.iter().any(|item| matches!(item, Some(Type::Array(_))));
        if name == "array" && has_array && self.can_delegate() {
            let message = "an array with more than one dimension is not supported";
            return Err(Problem::unsupported(line, message, "use jsonb_build_array"));
        }
        // The other arguments of these functions determine the type of an unknown one.
        let has_common_type =
            matches!(name, "coalesce" | "greatest" | "least") && types.iter().any(Option::is_some);
        if arguments.iter().any(Typed::is_unknown) && !has_common_type {
            return Ok(Typed::create_unknown(line));
        }
        let is_varchar = has_common_type && has_varchar_type(&arguments);
        let is_native = name == "||" || !arguments.iter().any(Typed::has_foreign_type);
        let signature = resolve_function(name, &types).filter(|_| is_native);
        let is_overloaded = (signature.is_some() || self.is_device_form)
            && self.is_overloaded(name, &arguments, |operands| format_call(name, operands));
        if is_overloaded && signature.is_some() && !self.can_delegate() {
            return Err(create_overload_problem(name, line));
        }
        let Some(signature) = signature.filter(|_| !is_overloaded) else {
            if self.can_delegate() && !CLOCK_FUNCTIONS.contains(&name) {
                let typed = self.delegate_call(name, arguments, line)?;
                return Ok(Typed { is_varchar: typed.is_varchar || is_varchar, ..typed });
            }
            let call = self.bind_write_call(name, &arguments, line).filter(|_| !is_overloaded);
            return call.ok_or_else(|| create_function_problem(name, &arguments, line));
        };
        let (function, result_type) = (signature.function, signature.result_type);
        if let (Function::MakeArray, Type::Array(element)) = (function, &result_type) {
            return self.create_array(arguments, element, line);
        }
        let derivation = Derivation::combine(&arguments);
        let arguments = arguments.into_iter().zip(&signature.argument_types);
        let arguments = arguments.map(|(argument, target)| self.coerce(argument, target));
        let arguments = arguments.collect::<Result<Vec<_>>>()?;
        let has_text = signature.argument_types.iter().any(Type::is_collatable);
        let collation = match get_collation_use(function).filter(|_| has_text) {
            Some(usage) => self.resolve_collation(&derivation, usage, line)?,
            None => Collation::C,
        };
        let derivation = if result_type.is_collatable() { derivation } else { Derivation::Default };
        let expr = Expr::Call { function, arguments, result_type: result_type.clone(), collation };
        Ok(Typed { collation: derivation, is_varchar, ..Typed::new(expr, result_type, line) })
    }
}

/// Whether the common type of `operands` is `varchar`. Between that and `text`, the first one wins.
fn has_varchar_type<'a>(operands: impl IntoIterator<Item = &'a Typed>) -> bool {
    operands
        .into_iter()
        .find(|operand| operand.value_type.is_some())
        .is_some_and(|operand| operand.is_varchar)
}

fn get_collation_use(function: Function) -> Option<CollationUse> {
    use Function::*;
    match function {
        Lower | Upper | ILike => Some(CollationUse::CaseMapping),
        Greatest | Least => Some(CollationUse::Order),
        Concatenate | Coalesce | Length | OctetLength | Left | Right | Substring | Cardinality
        | ArrayAppend | ArrayPrepend | ArrayConcatenate => None,
        _ => Some(CollationUse::Equality),
    }
}

/// The `char(n)` of one operand, if the other can be padded to it. Equal bytes then mean equal values.
fn find_padded_type(left: &Typed, right: &Typed) -> Option<Type> {
    match (&left.value_type, &right.value_type) {
        (Some(padded @ Type::Char(1..)), None | Some(Type::Char(_)))
        | (None | Some(Type::Char(_)), Some(padded @ Type::Char(1..))) => Some(padded.clone()),
        _ => None,
    }
}

fn create_function_problem(name: &str, arguments: &[Typed], line: usize) -> Problem {
    let (message, fix) = match name {
        _ if CLOCK_FUNCTIONS.contains(&name) => (
            format!("{name} changes without any change to a row"),
            "use now() or current_date in a query, or pass the time as a parameter",
        ),
        _ => (
            format!("{name}({}) is not supported", describe_types(arguments)),
            "cast the arguments, compute the value in the application, or store it in a column",
        ),
    };
    Problem::unsupported(line, message, fix)
}

fn describe_types<'a>(operands: impl IntoIterator<Item = &'a Typed>) -> String {
    let describe = |typed: &Typed| typed.value_type.as_ref().map_or("unknown".into(), Type::to_sql);
    operands.into_iter().map(describe).collect::<Vec<_>>().join(", ")
}
