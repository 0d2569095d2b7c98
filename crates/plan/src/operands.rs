//! The hidden fields from which a device computes a field of a pending row again.
//!
//! An entry has the value of `quantity * price`, which a write to `quantity` outdates. With both
//! operands as fields, the device evaluates the field's *formula*: its expression over the other fields.

use std::collections::BTreeSet;

use crate::documents::is_null_stripper;
use crate::evaluate::{is_document_builder, list_format_arguments};
use crate::{ColumnRef, Expr, Field, Function, LinkKind, QueryPlan, Type, Value};

/// Makes an expression of the given type NULL wherever its field does not evaluate it.
type Guard<'a> = &'a dyn Fn(Expr, &Type) -> Expr;

impl QueryPlan {
    /// The *members* of `field`: the values that it contains unchanged, as `json_build_object` does
    /// with its arguments. They show a device nothing that the field does not.
    pub fn list_members(&self, field: usize) -> Vec<Expr> {
        let (mut expr, mut members) = (self.simplify_field(field), Vec::new());
        self.visit_members(&mut expr, &|member, _| member, &mut |_, member| members.push(member));
        members
    }

    /// The *operands* of `field`: its largest subexpressions that read one column and are no
    /// arithmetic. So `right(number, 4)` and `token IS NULL` keep their columns from the device.
    pub fn list_operands(&self, field: usize) -> Vec<Expr> {
        let (mut operands, mut pending) = (Vec::new(), vec![self.fields[field].expr.clone()]);
        while let Some(mut expr) = pending.pop() {
            if list_columns(&expr).len() > 1 || is_arithmetic(&expr) || expr.catches_errors() {
                pending.extend(
                    expr.list_operands_mut().into_iter().rev().map(|operand| operand.clone()),
                );
            } else if expr != self.fields[field].expr {
                // The field's conditions may skip it.
                operands.push(catch_errors(expr));
            }
        }
        operands
    }

    /// Adds a hidden field, unless `expr` is a field already, reads no column, or is opaque.
    pub fn add_hidden_field(&mut self, expr: Expr) {
        let is_new = expr.has_column() && self.fields.iter().all(|field| field.expr != expr);
        if let Some(value_type) = self.find_type(&expr).filter(|found| is_new && !found.is_opaque())
        {
            let (name, is_nullable) =
                (format!("#{}", self.fields.len()).into(), self.is_nullable(&expr));
            self.fields.push(Field { name, expr, value_type, is_nullable });
        }
    }

    /// The formula of each computed field. Its columns are fields, whose own formulas precede it.
    pub fn list_formulas(&self) -> Vec<(usize, Expr)> {
        let is_computed = |&field: &usize| !matches!(self.fields[field].expr, Expr::Column(_));
        let mut fields = Vec::from_iter((0..self.fields.len()).filter(is_computed));
        fields.sort_by_cached_key(|&field| {
            let mut node_count = 0;
            self.fields[field].expr.visit(&mut |_| node_count += 1);
            node_count
        });
        fields.into_iter().map(|field| (field, self.create_formula(field))).collect()
    }

    fn create_formula(&self, field: usize) -> Expr {
        // Until the end, a source that the plan lacks tells the fields from the tables' columns.
        let source = self.sources.len();
        let find_field = |expr: &Expr| {
            let is_equal = |other: &Expr| match other {
                Expr::Case { otherwise, .. } if other.catches_errors() && **otherwise == *expr => {
                    true
                }
                _ => other == expr,
            };
            let mut others = (0..self.fields.len()).filter(|&other| other != field);
            let column = others.find(|&other| is_equal(&self.fields[other].expr))?;
            Some(Expr::Column(ColumnRef { source, column }))
        };
        let mut formula = self.simplify_field(field);
        self.visit_members(&mut formula, &|member, _| member, &mut |member, guarded| {
            find_field(&guarded).into_iter().for_each(|column| *member = column);
        });
        let mut pending = vec![&mut formula];
        while let Some(expr) = pending.pop() {
            let replacement = match &*expr {
                Expr::Column(column) if column.source == source => continue,
                Expr::IsNull(operand)
                    if self.is_table_value(operand) && !self.is_nullable(operand) =>
                {
                    Some(Expr::Literal(Value::Bool(false), Type::Bool))
                }
                Expr::Column(_) => {
                    find_field(expr).or(Some(Expr::Literal(Value::Unknown, Type::Bool)))
                }
                // A composed query does not have the claims.
                Expr::Parameter(index) if self.parameters[*index].is_claim => {
                    Some(Expr::Literal(Value::Unknown, Type::Bool))
                }
                _ => find_field(expr),
            };
            match replacement {
                Some(replacement) => *expr = replacement,
                None => pending.extend(expr.list_operands_mut()),
            }
        }
        formula
    }

    fn is_table_value(&self, expr: &Expr) -> bool {
        list_columns(expr).iter().all(|column| column.source < self.sources.len())
    }

    /// Calls `visit` with each member of `expr`, and with that member under the conditions around it.
    fn visit_members(&self, expr: &mut Expr, guard: Guard, visit: &mut dyn FnMut(&mut Expr, Expr)) {
        let Expr::Case { branches, otherwise } = expr else {
            return self.visit_arguments(expr, guard, visit);
        };
        let conditions = Vec::from_iter(branches.iter().map(|(condition, _)| condition.clone()));
        let results = branches.iter_mut().map(|(_, result)| result).chain([&mut **otherwise]);
        for (index, result) in results.enumerate() {
            let guard_member = |member: Expr, value_type: &Type| {
                guard(guard_result(&conditions, index, member, value_type), value_type)
            };
            self.visit_members(result, &guard_member, visit);
        }
    }

    fn visit_arguments(
        &self,
        expr: &mut Expr,
        guard: Guard,
        visit: &mut dyn FnMut(&mut Expr, Expr),
    ) {
        if !self.is_container(expr) {
            return;
        }
        for argument in expr.list_operands_mut() {
            if self.is_container(argument) {
                self.visit_arguments(argument, guard, visit);
            } else if let Some(value_type) = self.find_type(argument) {
                let guarded = guard(argument.clone(), &value_type);
                visit(argument, guarded);
            }
        }
    }

    /// An expression with the value of `field` whose containers are not hidden inside other operations.
    fn simplify_field(&self, field: usize) -> Expr {
        let mut expr = self.fields[field].expr.clone();
        self.simplify_containers(&mut expr, true);
        expr
    }

    /// Only a CASE that `is_outermost` has members. Any other is a member itself.
    fn simplify_containers(&self, expr: &mut Expr, is_outermost: bool) {
        while let Some(result) = self.skip_key_test(expr) {
            *expr = result.clone();
        }
        if let Expr::Case { branches, otherwise } = expr {
            let results = branches.iter_mut().map(|(_, result)| result).chain([&mut **otherwise]);
            return results
                .filter(|_| is_outermost)
                .for_each(|result| self.simplify_containers(result, true));
        }
        let mut simplified = expr.clone();
        for operand in simplified.list_operands_mut() {
            self.simplify_containers(operand, false);
        }
        let simplified = simplified.merge_objects().unwrap_or(simplified);
        // Anything else may become a field, whose SQL a node needs.
        if self.is_container(&simplified) {
            *expr = simplified;
        }
    }

    /// A test for the partner of a LEFT JOIN is constant in the part that has the partners. Returns the
    /// result that such a CASE always has.
    fn skip_key_test<'a>(&self, expr: &'a Expr) -> Option<&'a Expr> {
        let is_key_test = |condition: &Expr| match condition {
            Expr::IsNull(operand) => matches!(**operand, Expr::Column(ColumnRef { source, column })
                if self.sources[source].table.key.contains(&column) && !self.is_nullable(operand)),
            _ => false,
        };
        let Expr::Case { branches, otherwise } = expr else { return None };
        match branches.as_slice() {
            [(Expr::Not(condition), result)] if is_key_test(condition) => Some(result),
            [(condition, _)] if is_key_test(condition) => Some(otherwise),
            _ => None,
        }
    }

    /// Whether the value of `expr` contains each of its arguments.
    fn is_container(&self, expr: &Expr) -> bool {
        let is_total =
            |arguments: &[Expr]| !arguments.iter().any(|argument| self.is_nullable(argument));
        match expr {
            Expr::Cast { to: Type::Text(None), .. } => true,
            Expr::Call { function: Function::MakeArray, .. } => true,
            Expr::Call { function: Function::Concatenate, arguments, .. } => is_total(arguments),
            Expr::Sql(call) if call.is_user_function() => false,
            Expr::Sql(call) => match (&*call.name, call.arguments.as_slice()) {
                ("||", arguments) => {
                    matches!(call.result_type, Type::Text(_)) && is_total(arguments)
                }
                ("concat", _) | ("concat_ws", [Expr::Literal(Value::Text(_), _), ..]) => true,
                ("format", [Expr::Literal(Value::Text(template), _), others @ ..]) => {
                    let printed = list_format_arguments(template).unwrap_or_default();
                    (0..others.len()).all(|index| printed.contains(&index))
                }
                ("json_build_object" | "jsonb_build_object", _) => {
                    expr.list_object_members().is_some()
                }
                (name, _) => is_document_builder(name) || is_null_stripper(name),
            },
            _ => false,
        }
    }

    /// The answer is `true` when in doubt.
    fn is_nullable(&self, expr: &Expr) -> bool {
        match expr {
            Expr::Literal(value, _) => matches!(value, Value::Null | Value::Unknown),
            &Expr::Column(ColumnRef { source, column }) => {
                let source = &self.sources[source];
                source.table.columns[column].is_nullable
                    || source.link.as_ref().is_some_and(|link| link.kind == LinkKind::LeftJoin)
            }
            Expr::Cast { operand, to: Type::Text(_), .. } => self.is_nullable(operand),
            Expr::Call { function: Function::Concatenate, arguments, .. } => {
                arguments.iter().any(|argument| self.is_nullable(argument))
            }
            Expr::Call { function: Function::Coalesce, arguments, .. } => {
                arguments.iter().all(|argument| self.is_nullable(argument))
            }
            Expr::Sql(call) if !call.is_user_function() => match &*call.name {
                "concat" => false,
                "concat_ws" | "format" => self.is_nullable(&call.arguments[0]),
                "||" => call.arguments.iter().any(|argument| self.is_nullable(argument)),
                _ => true,
            },
            _ => true,
        }
    }

    /// Returns `None` for a parameter, which a plan can lack while it is compiled.
    fn find_type(&self, expr: &Expr) -> Option<Type> {
        match expr {
            Expr::Parameter(_) => None,
            &Expr::Column(ColumnRef { source, column }) => {
                Some(self.sources[source].table.columns[column].value_type.clone())
            }
            Expr::Literal(_, value_type)
            | Expr::Cast { to: value_type, .. }
            | Expr::Call { result_type: value_type, .. } => Some(value_type.clone()),
            Expr::Sql(call) => Some(call.result_type.clone()),
            Expr::Case { branches, otherwise } => {
                let mut results = branches.iter().map(|(_, result)| result).chain([&**otherwise]);
                Some(results.find_map(|result| self.find_type(result))?.strip_modifier())
            }
            _ => Some(Type::Bool),
        }
    }
}

/// A CASE with `conditions` whose result with `index` is `value`, and whose other results are NULL.
fn guard_result(conditions: &[Expr], index: usize, value: Expr, value_type: &Type) -> Expr {
    if conditions.is_empty() {
        return catch_errors(value);
    }
    let mut results = vec![Expr::Literal(Value::Null, value_type.clone()); conditions.len() + 1];
    results[index] = value;
    let otherwise = results.remove(conditions.len()).into();
    Expr::Case { branches: conditions.iter().cloned().zip(results).collect(), otherwise }
}

/// A plain column stays as it is, so that the device knows its value.
fn catch_errors(expr: Expr) -> Expr {
    if matches!(expr, Expr::Column(_)) { expr } else { expr.replace_error_with_null() }
}

fn list_columns(expr: &Expr) -> BTreeSet<ColumnRef> {
    let mut columns = BTreeSet::new();
    expr.visit(&mut |inner| {
        if let Expr::Column(column) = inner {
            columns.insert(*column);
        }
    });
    columns
}

fn is_arithmetic(expr: &Expr) -> bool {
    use Function::*;
    match expr {
        Expr::Cast { from, to, .. } => from.is_number() && to.is_number(),
        Expr::Call { function, .. } => {
            matches!(function, Add | Subtract | Multiply | Divide | Negate | Coalesce)
        }
        Expr::Sql(call) => {
            let is_epoch = |field: &Expr| matches!(field, Expr::Literal(Value::Text(name), _) if &**name == "epoch");
            matches!(&*call.name, "extract" | "date_part") && is_epoch(&call.arguments[0])
        }
        _ => false,
    }
}
