//! Converts expressions.

use muster_plan::CompareOperator;
use sqlparser::ast::{self, BinaryOperator, Expr, UnaryOperator};

use super::operators::is_value_operator;
use super::{Converter, Node, NodeKind, NullAttributes, TypeName};
use crate::diagnostic::{Problem, Result};

const EXPRESSION_FIX: &str = "compute the value in the application and pass it as a parameter, \
                              or store it in a column";

impl Converter {
    pub(super) fn convert_expression(&mut self, expression: &Expr) -> Result<Node> {
        let kind = match self.convert_nested(|converter| converter.convert_kind(expression)) {
            Err(problem) if problem.is_unsupported => NodeKind::Unsupported(Box::new(problem)),
            result => result?,
        };
        Ok(Node { kind, line: self.line })
    }

    pub(super) fn convert_optional(&mut self, expression: Option<&Expr>) -> Result<Option<Node>> {
        expression.map(|expression| self.convert_expression(expression)).transpose()
    }

    pub(super) fn convert_list<'a>(
        &mut self,
        expressions: impl IntoIterator<Item = &'a Expr>,
    ) -> Result<Vec<Node>> {
        expressions.into_iter().map(|expression| self.convert_expression(expression)).collect()
    }

    fn convert_boxed(&mut self, expression: &Expr) -> Result<Box<Node>> {
        self.convert_expression(expression).map(Box::new)
    }

    fn create_node(&self, kind: NodeKind) -> Box<Node> {
        Box::new(Node { kind, line: self.line })
    }

    fn convert_kind(&mut self, expression: &Expr) -> Result<NodeKind> {
        use Expr::*;
        let kind = self.convert_without_negation(expression)?;
        self.record_rewritten_names(list_rewritten_names(expression));
        let is_negated = matches!(
            expression,
            IsNotNull(_)
                | IsNotUnknown(_)
                | IsTrue(_)
                | IsFalse(_)
                | IsNotDistinctFrom(..)
                | In { negated: true, .. }
                | Between { negated: true, .. }
                | Like { negated: true, .. }
                | ILike { negated: true, .. }
                | Exists { negated: true, .. }
        );
        Ok(if is_negated { NodeKind::Not(self.create_node(kind)) } else { kind })
    }

    fn convert_without_negation(&mut self, expression: &Expr) -> Result<NodeKind> {
        use Expr::*;
        Ok(match expression {
            Identifier(identifier) => self.convert_word(identifier)?,
            CompoundIdentifier(parts) => {
                NodeKind::Column(parts.iter().map(|part| self.convert_identifier(part)).collect())
            }
            Value(value) => self.convert_value(value)?,
            Nested(inner) => self.convert_expression(inner)?.kind,
            IsNull(operand) | IsUnknown(operand) => {
                NodeKind::NullTest(self.convert_boxed(operand)?, NullAttributes::All)
            }
            IsNotNull(operand) | IsNotUnknown(operand) => {
                NodeKind::NullTest(self.convert_boxed(operand)?, NullAttributes::Any)
            }
            IsTrue(operand) | IsNotTrue(operand) | IsFalse(operand) | IsNotFalse(operand) => {
                let operand = self.convert_boxed(operand)?;
                let value = NodeKind::Bool(matches!(expression, IsTrue(_) | IsNotTrue(_)));
                NodeKind::Compare(CompareOperator::IsDistinctFrom, operand, self.create_node(value))
            }
            IsDistinctFrom(left, right) | IsNotDistinctFrom(left, right) => {
                let (left, right) = (self.convert_boxed(left)?, self.convert_boxed(right)?);
                NodeKind::Compare(CompareOperator::IsDistinctFrom, left, right)
            }
            In { expr, target: ast::InTarget::List(list), global: false, .. } => {
                NodeKind::InList(self.convert_boxed(expr)?, self.convert_list(list)?)
            }
            In { expr, target: ast::InTarget::Subquery(query), global: false, .. } => {
                self.convert_in_subquery(expr, query)?
            }
            Between { expr, low, high, .. } => NodeKind::Between {
                operand: self.convert_boxed(expr)?,
                low: self.convert_boxed(low)?,
                high: self.convert_boxed(high)?,
            },
            Like { any: false, expr, pattern, escape_char, .. }
            | ILike { any: false, expr, pattern, escape_char, .. } => {
                let name = if matches!(expression, Like { .. }) { "like" } else { "ilike" };
                let call = self.convert_call(name, [&**expr, pattern])?;
                self.refuse_if(escape_char.is_some(), "ESCAPE", "escape with a backslash")?;
                call
            }
            _ if is_value_operator(expression) => self.convert_operators(expression)?,
            BinaryOp { left, op, right } => self.convert_binary(left, op, right)?,
            AnyOp { left, compare_op, right, .. } => {
                self.convert_quantified(left, compare_op, right, false)?
            }
            AllOp { left, compare_op, right } => {
                self.convert_quantified(left, compare_op, right, true)?
            }
            UnaryOp { op: UnaryOperator::Not, expr } => NodeKind::Not(self.convert_boxed(expr)?),
            Cast {
                kind: ast::CastKind::Cast | ast::CastKind::DoubleColon,
                expr,
                data_type,
                format: None,
            } => NodeKind::Cast(self.convert_boxed(expr)?, self.convert_type(data_type)?),
            TypedString(ast::TypedString { data_type, value, uses_odbc_syntax: false }) => {
                let value = self.convert_value(value)?;
                NodeKind::Cast(self.create_node(value), self.convert_type(data_type)?)
            }
            Interval(ast::Interval { value, leading_field: None, .. }) => {
                let name = vec!["interval".to_owned()];
                let type_name = TypeName { name, modifiers: Vec::new(), is_array: false };
                NodeKind::Cast(self.convert_boxed(value)?, type_name)
            }
            Collate { expr, collation } => {
                NodeKind::Collate(self.convert_boxed(expr)?, self.convert_name(collation)?)
            }
            Case { operand, conditions, else_result, .. } => {
                let operand = self.convert_optional(operand.as_deref())?.map(Box::new);
                let mut branches = Vec::new();
                for branch in conditions {
                    let condition = self.convert_expression(&branch.condition)?;
                    branches.push((condition, self.convert_expression(&branch.result)?));
                }
                let otherwise = self.convert_optional(else_result.as_deref())?.map(Box::new);
                NodeKind::Case { operand, branches, otherwise }
            }
            Exists { subquery, .. } => NodeKind::Exists(Box::new(self.convert_query(subquery)?)),
            Subquery(query) => NodeKind::ScalarSubquery(Box::new(self.convert_query(query)?)),
            Array(ast::Array { elem, named: true }) => self.convert_call("array", elem)?,
            Function(function) => match (self.convert_function(function)?, &function.over) {
                (call, Some(over)) => self.convert_window(call, over)?,
                (call, None) => call,
            },
            _ => self.convert_special_call(expression)?,
        })
    }

    /// Converts the functions that have a syntax of their own.
    fn convert_special_call(&mut self, expression: &Expr) -> Result<NodeKind> {
        use ast::CeilFloorKind::DateTimeField;
        use ast::DateTimeField::NoDateTime;
        match expression {
            Expr::Ceil { expr, field: DateTimeField(NoDateTime) } => {
                self.convert_call("ceil", [&**expr])
            }
            Expr::Floor { expr, field: DateTimeField(NoDateTime) } => {
                self.convert_call("floor", [&**expr])
            }
            Expr::Position { expr, r#in } => self.convert_call("position", [&**r#in, expr]),
            Expr::Substring { expr, substring_from, substring_for, shorthand, .. } => {
                let mut arguments = vec![self.convert_expression(expr)?];
                let start = self.convert_optional(substring_from.as_deref())?;
                arguments.push(start.unwrap_or(*self.create_node(NodeKind::Number("1".into()))));
                arguments.extend(self.convert_optional(substring_for.as_deref())?);
                Ok(NodeKind::Call(
                    if *shorthand { "substr" } else { "substring" }.into(),
                    arguments,
                ))
            }
            Expr::Trim { trim_where, trim_what, expr, trim_characters } => {
                let name = match trim_where {
                    Some(ast::TrimWhereField::Leading) => "ltrim",
                    Some(ast::TrimWhereField::Trailing) => "rtrim",
                    Some(ast::TrimWhereField::Both) | None => "btrim",
                };
                let characters = trim_characters.iter().flatten().chain(trim_what.as_deref());
                self.convert_call(name, std::iter::once(&**expr).chain(characters))
            }
            Expr::AtTimeZone { timestamp, time_zone } => {
                self.convert_call("timezone", [&**time_zone, timestamp])
            }
            Expr::Extract { expr, field, .. } => {
                let field = NodeKind::String(field.to_string().trim_matches('\'').to_lowercase());
                Ok(NodeKind::Call(
                    "extract".into(),
                    vec![*self.create_node(field), self.convert_expression(expr)?],
                ))
            }
            _ => {
                let (feature, operand) = match expression {
                    Expr::Tuple(elements) => ("a row constructor", elements.first()),
                    Expr::CompoundFieldAccess { root, .. } => ("a subscript", Some(&**root)),
                    Expr::SimilarTo { expr, .. } => ("SIMILAR TO", Some(&**expr)),
                    Expr::Interval(interval) => ("an INTERVAL field", Some(&*interval.value)),
                    _ => ("this kind of expression", None),
                };
                self.convert_optional(operand)?;
                Err(self.create_refusal(feature, EXPRESSION_FIX))
            }
        }
    }

    fn convert_word(&mut self, identifier: &ast::Ident) -> Result<NodeKind> {
        let name = self.convert_identifier(identifier);
        Ok(match (name.as_str(), identifier.quote_style) {
            ("default", None) => NodeKind::Default,
            ("current_role" | "current_schema", None) => NodeKind::Call(name, Vec::new()),
            _ => NodeKind::Column(vec![name]),
        })
    }

    fn convert_value(&mut self, value: &ast::ValueWithSpan) -> Result<NodeKind> {
        use ast::Value::*;
        self.advance_to(value.span);
        Ok(match &value.value {
            Null => NodeKind::Null,
            Boolean(value) => NodeKind::Bool(*value),
            Number(digits, false) => NodeKind::Number(digits.clone()),
            SingleQuotedString(text) | EscapedStringLiteral(text) | UnicodeStringLiteral(text) => {
                NodeKind::String(text.clone())
            }
            DollarQuotedString(text) => NodeKind::String(text.value.clone()),
            Placeholder(text) => match text.strip_prefix('$').map(str::parse::<usize>) {
                Some(Ok(number @ 1..)) => NodeKind::Parameter(number - 1),
                _ => {
                    let message = format!("{text} is not a parameter");
                    return Err(Problem::new(self.line, message, "write a parameter as :name"));
                }
            },
            _ => return Err(self.create_refusal("this kind of literal", "write it as '...'")),
        })
    }

    fn convert_call<'a>(
        &mut self,
        name: &str,
        arguments: impl IntoIterator<Item = &'a Expr>,
    ) -> Result<NodeKind> {
        Ok(NodeKind::Call(name.to_owned(), self.convert_list(arguments)?))
    }

    /// `operator` is a comparison, AND or OR.
    fn convert_binary(
        &mut self,
        left: &Expr,
        operator: &BinaryOperator,
        right: &Expr,
    ) -> Result<NodeKind> {
        if let Some(operator) = convert_comparison(operator) {
            if let (Expr::Tuple(left), Expr::Tuple(right), true) = (left, right, self.is_query) {
                return self.convert_row_comparison(operator, left, right);
            }
            let (left, right) = (self.convert_boxed(left)?, self.convert_boxed(right)?);
            return Ok(NodeKind::Compare(operator, left, right));
        }
        // The parser builds a chain to the left; a long one must not count as nesting.
        let (mut operands, mut rest) = (vec![right], left);
        while let Expr::BinaryOp { left, op, right } = rest
            && op == operator
        {
            operands.push(right);
            rest = left;
        }
        operands.push(rest);
        let operands = self.convert_list(operands.into_iter().rev())?;
        let is_and = *operator == BinaryOperator::And;
        Ok(if is_and { NodeKind::And(operands) } else { NodeKind::Or(operands) })
    }

    fn convert_quantified(
        &mut self,
        left: &Expr,
        operator: &BinaryOperator,
        right: &Expr,
        is_all: bool,
    ) -> Result<NodeKind> {
        match (convert_comparison(operator), right) {
            (Some(CompareOperator::Equal), Expr::Subquery(query)) if !is_all => {
                self.convert_in_subquery(left, query)
            }
            (Some(CompareOperator::NotEqual), Expr::Subquery(query)) if is_all => {
                let kind = self.convert_in_subquery(left, query)?;
                Ok(NodeKind::Not(self.create_node(kind)))
            }
            (None, _) | (_, Expr::Subquery(_)) => {
                self.convert_expression(left)?;
                let feature = format!("{operator} with this ANY or ALL");
                Err(self.create_refusal(&feature, "use EXISTS, or one condition per value"))
            }
            (Some(operator), _) => {
                let (left, array) = (self.convert_boxed(left)?, self.convert_boxed(right)?);
                Ok(NodeKind::CompareArray { operator, is_all, left, array })
            }
        }
    }

    fn convert_in_subquery(&mut self, left: &Expr, query: &ast::Query) -> Result<NodeKind> {
        let operands = match left {
            Expr::Tuple(elements) => self.convert_list(elements)?,
            _ => self.convert_list([left])?,
        };
        Ok(NodeKind::InSubquery(operands, Box::new(self.convert_query(query)?)))
    }

    fn convert_function(&mut self, function: &ast::Function) -> Result<NodeKind> {
        let name = self.convert_name(&function.name)?.join(".");
        let built_in_name = name.strip_prefix("pg_catalog.");
        self.record_rewritten_names(built_in_name.as_slice());
        let name = built_in_name.unwrap_or(&name);
        self.refuse_if(
            function.over.is_some() && !self.is_query,
            "a window function",
            EXPRESSION_FIX,
        )?;
        if let Some(aggregate) = self.convert_aggregate(name, function)? {
            return Ok(aggregate);
        }
        let list = match &function.args {
            ast::FunctionArguments::Subquery(query) if name == "array" && self.is_query => {
                return self.convert_array_subquery(query);
            }
            ast::FunctionArguments::None => return self.convert_call(name, []),
            ast::FunctionArguments::List(list) => list,
            ast::FunctionArguments::Subquery(_) => {
                return Err(self.create_refusal("a subquery as an argument", EXPRESSION_FIX));
            }
        };
        let is_distinct = list.duplicate_treatment == Some(ast::DuplicateTreatment::Distinct);
        self.refuse_if(is_distinct, "DISTINCT in an aggregate", "use GROUP BY")?;
        let has_clauses = !list.clauses.is_empty()
            || !function.within_group.is_empty()
            || function.null_treatment.is_some()
            || function.uses_odbc_syntax
            || function.parameters != ast::FunctionArguments::None
            || (function.filter.is_some() && name != "count");
        self.refuse_if(has_clauses, &format!("this form of {name}()"), EXPRESSION_FIX)?;
        let mut arguments = Vec::new();
        for argument in &list.args {
            match argument {
                ast::FunctionArg::Unnamed(ast::FunctionArgExpr::Expr(expression)) => {
                    arguments.push(self.convert_expression(expression)?);
                }
                ast::FunctionArg::Named {
                    name, arg: ast::FunctionArgExpr::Expr(value), ..
                }
                | ast::FunctionArg::ExprNamed {
                    name: ast::Expr::Identifier(name),
                    arg: ast::FunctionArgExpr::Expr(value),
                    ..
                } => {
                    let (name, value) =
                        (self.convert_identifier(name), self.convert_expression(value)?);
                    arguments.push(Node {
                        line: value.line,
                        kind: NodeKind::NamedArgument(name, value.into()),
                    });
                }
                ast::FunctionArg::Unnamed(ast::FunctionArgExpr::Wildcard) if name == "count" => {}
                _ => return Err(self.create_refusal("this argument", "pass a value by position")),
            }
        }
        if name == "count" && list.args.len() == 1 {
            let filter = self.convert_optional(function.filter.as_deref())?.map(Box::new);
            return Ok(NodeKind::Count { argument: arguments.pop().map(Box::new), filter });
        }
        Ok(NodeKind::Call(name.to_owned(), arguments))
    }

    pub(super) fn convert_type(&mut self, data_type: &ast::DataType) -> Result<TypeName> {
        use ast::ArrayElemTypeDef::{Qualified, SquareBracket};
        let (element, is_array) = match data_type {
            ast::DataType::Array(SquareBracket(element, _) | Qualified(element, _)) => {
                (&**element, true)
            }
            _ => (data_type, false),
        };
        let (name, modifiers) = match element {
            ast::DataType::Array(_) => {
                return Err(self.create_refusal("this array type", "use a type such as text[]"));
            }
            ast::DataType::Custom(name, modifiers) => {
                let is_quoted = name.0[0].as_ident().is_some_and(|item| item.quote_style.is_some());
                let mut name = self.convert_name(name)?;
                // Without quotes, these keywords mean char(1) and bit(1).
                if is_quoted && (name == ["char"] || name == ["bit"]) {
                    name.insert(0, "pg_catalog".into());
                }
                (name, modifiers.iter().map(ToString::to_string).collect())
            }
            _ => {
                let text = element.to_string().to_ascii_lowercase();
                let (name, rest) = text.split_once('(').unwrap_or((&text, ""));
                let (modifiers, suffix) = rest.split_once(')').unwrap_or((rest, ""));
                // The time zone of a type follows its precision.
                let name =
                    if suffix == " with time zone" { format!("{name}tz") } else { name.to_owned() };
                (
                    vec![name],
                    modifiers.split_terminator(',').map(|text| text.trim().to_owned()).collect(),
                )
            }
        };
        Ok(TypeName { name, modifiers, is_array })
    }
}

/// The names that only one of `expression` and its conversion looks up. The two are equal for the built-in
/// operators and functions.
fn list_rewritten_names(expression: &Expr) -> &'static [&'static str] {
    match expression {
        Expr::In { negated: true, .. } => &["=", "<>"],
        Expr::AllOp { right, .. } if matches!(**right, Expr::Subquery(_)) => &["=", "<>"],
        Expr::Between { negated: true, .. } => &["<", "<=", ">", ">="],
        Expr::BinaryOp { left, .. } if matches!(**left, Expr::Tuple(_)) => {
            &["=", "<", "<=", ">", ">="]
        }
        Expr::Like { negated: true, .. } => &["~~", "!~~"],
        Expr::ILike { negated: true, .. } => &["~~*", "!~~*"],
        Expr::Trim { .. } => &["btrim", "ltrim", "rtrim"],
        Expr::Position { .. } => &["position"],
        Expr::Substring { special: false, .. } => &["substring"],
        _ => &[],
    }
}

pub(super) fn convert_comparison(operator: &BinaryOperator) -> Option<CompareOperator> {
    Some(match operator {
        BinaryOperator::Eq => CompareOperator::Equal,
        BinaryOperator::NotEq => CompareOperator::NotEqual,
        BinaryOperator::Lt => CompareOperator::Less,
        BinaryOperator::LtEq => CompareOperator::LessOrEqual,
        BinaryOperator::Gt => CompareOperator::Greater,
        BinaryOperator::GtEq => CompareOperator::GreaterOrEqual,
        _ => return None,
    })
}
