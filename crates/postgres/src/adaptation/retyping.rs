//! Gives a plan's expressions the types that they would have if it were compiled again.

use std::sync::Arc;

use muster_plan::{EnumType, Expr, Function, Parameter, Type, Value};

/// The functions whose operands and result share one scalar type.
pub(super) const POLYMORPHIC_FUNCTIONS: &[Function] = {
    use Function::*;
    &[
        Add,
        Subtract,
        Multiply,
        Divide,
        Modulo,
        Negate,
        Abs,
        Coalesce,
        NullIf,
        Greatest,
        Least,
        MakeArray,
        Contains,
        ContainedBy,
        Overlaps,
        ArrayAppend,
        ArrayPrepend,
        ArrayConcatenate,
        ArrayRemove,
    ]
};

/// A change of a scalar type after which every value has its earlier representation.
#[derive(Clone, Debug)]
pub(super) struct TypeChange {
    pub old: Type,
    pub new: Type,
}

impl TypeChange {
    /// Returns `None` if the types are equal, or if `actual` is no such successor of `planned`.
    pub fn find(planned: &Type, actual: &Type) -> Option<Self> {
        use Type::*;
        match (planned, actual) {
            (Array(planned), Array(actual)) => Self::find(planned, actual),
            (Int2, Int4 | Int8) | (Int4, Int8) | (Float4, Float8) | (Enum(_), Enum(_)) => {
                (planned != actual).then(|| Self { old: planned.clone(), new: actual.clone() })
            }
            _ => None,
        }
    }

    /// A change that `planned` can have, for finding the expressions that depend on it.
    pub fn create_example(planned: &Type) -> Option<Self> {
        let planned = planned.get_scalar_type();
        let actual = match planned {
            Type::Enum(item) => {
                Type::Enum(EnumType { name: item.name.clone(), labels: Vec::new() }.into())
            }
            _ => Type::Int8,
        };
        Self::find(planned, &actual)
    }

    /// The change of the enum that `expr` casts to, which need not be any column's type.
    pub fn find_for_cast(expr: &Expr, enum_types: &[Type]) -> Option<Self> {
        let Expr::Cast { to, .. } = expr else { return None };
        let planned @ Type::Enum(own_enum) = to.get_scalar_type() else { return None };
        let has_name =
            |actual: &&Type| matches!(actual, Type::Enum(other) if other.name == own_enum.name);
        Self::find(planned, enum_types.iter().find(has_name)?)
    }

    /// Whether a plan that only passes the values on is still correct.
    pub fn is_transparent(&self) -> bool {
        match (&self.old, &self.new) {
            (Type::Enum(old), Type::Enum(new)) => old.name == new.name,
            _ => self.new.is_integer(),
        }
    }

    pub fn is_enum(&self) -> bool {
        matches!(self.new, Type::Enum(_))
    }

    /// Returns whether `value_type` was the old type or an array of it.
    pub fn apply(&self, value_type: &mut Type) -> bool {
        let is_old = *value_type.get_scalar_type() == self.old;
        match value_type {
            Type::Array(element) if is_old => *element = Arc::new(self.new.clone()),
            scalar if is_old => *scalar = self.new.clone(),
            _ => {}
        }
        is_old
    }
}

pub(super) struct Retyper<'a> {
    /// By source and column.
    pub column_changes: &'a [Vec<Option<TypeChange>>],
    /// Every enum of the database.
    pub enum_types: &'a [Type],
    pub parameters: &'a mut [Parameter],
    /// Some expression now has another result, or accepts other arguments.
    pub has_effect: bool,
}

impl Retyper<'_> {
    /// Returns the change of the expression's own type.
    pub fn retype(&mut self, expr: &mut Expr) -> Option<TypeChange> {
        let cast_change = TypeChange::find_for_cast(expr, self.enum_types);
        match expr {
            Expr::Column(column) => self.column_changes[column.source][column.column].clone(),
            Expr::Literal(..) | Expr::Parameter(_) | Expr::Exists(_) => None,
            Expr::Not(operand) | Expr::IsNull(operand) => self.retype(operand).and(None),
            Expr::And(operands) | Expr::Or(operands) => {
                operands.iter_mut().for_each(|operand| drop(self.retype(operand)));
                None
            }
            Expr::Compare { comparison, left, right }
            | Expr::CompareArray { comparison, left, array: right, .. } => {
                let change = self.retype_operands(vec![left, right])?;
                change.apply(&mut comparison.operand_type);
                self.has_effect |= change.is_enum() && comparison.operator.is_ordering();
                None
            }
            Expr::Cast { operand, to, .. } if cast_change.is_some() => {
                self.retype(operand);
                cast_change.inspect(|change| self.has_effect |= change.apply(to))
            }
            Expr::Cast { operand, from, to } => {
                let change = self.retype(operand)?;
                // The compiler widens the narrower operand of an operator, which is now the wider.
                let widening = TypeChange::find(from, to).filter(|_| !change.is_enum());
                change.apply(from);
                let own_change = widening.and(TypeChange::find(to, from))?;
                self.has_effect |= own_change.apply(to);
                Some(own_change)
            }
            Expr::Case { branches, otherwise } => {
                let mut results = vec![&mut **otherwise];
                for (condition, result) in branches {
                    self.retype(condition);
                    results.push(result);
                }
                self.retype_operands(results)
            }
            // A wider type could select another overload, so `check_source` refuses that change for most calls.
            Expr::Sql(call) => {
                let accepts_any_integer = call.accepts_any_integer();
                for (argument, value_type) in
                    call.arguments.iter_mut().zip(&mut call.argument_types)
                {
                    let Some(change) = self.retype(argument) else { continue };
                    if change.is_enum() {
                        change.apply(value_type);
                    } else if accepts_any_integer && change.new.is_integer() {
                        self.has_effect |= change.apply(value_type);
                    }
                }
                None
            }
            Expr::Call { function, arguments, result_type, .. } => {
                if !POLYMORPHIC_FUNCTIONS.contains(function) {
                    arguments.iter_mut().for_each(|argument| drop(self.retype(argument)));
                    return None;
                }
                let change = self.retype_operands(arguments.iter_mut().collect())?;
                self.has_effect = true;
                change.apply(result_type).then_some(change)
            }
        }
    }

    /// Retypes expressions that share one type, and returns its widest change.
    fn retype_operands(&mut self, mut operands: Vec<&mut Expr>) -> Option<TypeChange> {
        let changes =
            Vec::from_iter(operands.iter_mut().filter_map(|operand| self.retype(operand)));
        let change = changes.into_iter().max_by_key(|change| change.new == Type::Int8)?;
        operands.into_iter().for_each(|operand| self.impose_type(operand, &change));
        Some(change)
    }

    /// Applies `change` to the parts of `expr` that took their type from the context.
    fn impose_type(&mut self, expr: &mut Expr, change: &TypeChange) {
        match expr {
            Expr::Literal(value, value_type) if *value_type.get_scalar_type() == change.old => {
                change.apply(value_type);
                widen_reals(value);
            }
            Expr::Parameter(index) => {
                self.has_effect |= change.apply(&mut self.parameters[*index].value_type);
            }
            Expr::Cast { to, .. } if change.is_enum() => self.has_effect |= change.apply(to),
            Expr::Case { branches, otherwise } => {
                let results = branches.iter_mut().map(|(_, result)| result);
                results
                    .chain([&mut **otherwise])
                    .for_each(|result| self.impose_type(result, change));
            }
            Expr::Call {
                function: Function::MakeArray | Function::Coalesce,
                arguments,
                result_type,
                ..
            } => {
                change.apply(result_type);
                arguments.iter_mut().for_each(|argument| self.impose_type(argument, change));
            }
            _ => {}
        }
    }
}

/// The `real` constant 0.1 becomes the `double precision` 0.1, and not 0.10000000149011612.
fn widen_reals(value: &mut Value) {
    match value {
        Value::Float(real) => *real = (*real as f32).to_string().parse().unwrap_or(*real),
        Value::Array(elements) => {
            let mut widened = elements.to_vec();
            widened.iter_mut().for_each(widen_reals);
            *elements = widened.into();
        }
        _ => {}
    }
}
