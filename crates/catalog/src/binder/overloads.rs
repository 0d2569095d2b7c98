//! Asks PostgreSQL whether it resolves an operation to an overload of the application.

use muster_plan::{Expr, QualifiedName, Type};

use super::{Binder, Typed};
use crate::diagnostic::Problem;
use crate::overloads::get_lookup_name;

/// What a value's `value_type` does not say about the type that PostgreSQL resolves operations for.
#[derive(Clone, Debug, Default, PartialEq)]
pub(crate) enum DeclaredType {
    #[default]
    Base,
    /// A domain, or an array of one.
    Domain(QualifiedName),
    /// A parameter without a cast. Like a literal, it takes the domain of an operator's other operand.
    Parameter,
}

impl DeclaredType {
    pub fn from_domain(domain: Option<&QualifiedName>) -> Self {
        domain.cloned().map_or(Self::Base, Self::Domain)
    }
}

/// The domain of `operands[index]` in the operation `name`.
pub(super) fn find_domain<'a>(
    name: &str,
    operands: &'a [Typed],
    index: usize,
) -> Option<&'a QualifiedName> {
    let get_base_type = |typed: &Typed| typed.value_type.as_ref().map(Type::strip_modifier);
    let is_operator = !get_lookup_name(name).contains(char::is_alphanumeric);
    let source = match (&operands[index].declared_type, operands) {
        (DeclaredType::Parameter, [left, right])
            if is_operator && get_base_type(left) == get_base_type(right) =>
        {
            &operands[1 - index]
        }
        _ => &operands[index],
    };
    match &source.declared_type {
        DeclaredType::Domain(domain) => Some(domain),
        _ => None,
    }
}

impl Binder<'_> {
    /// Whether PostgreSQL resolves the operation `name` to an operator, a function or a cast of the
    /// application. `format_sql` combines the SQL of the operands.
    pub(super) fn is_overloaded(
        &self,
        name: &str,
        operands: &[Typed],
        format_sql: impl Fn(&[String]) -> String,
    ) -> bool {
        let has_candidate = self.schema.overloads.iter().any(|overload| {
            overload.name == get_lookup_name(name)
                || (overload.is_cast() && overload.has_only_native_types())
        });
        if !has_candidate || operands.iter().any(Typed::is_unknown) {
            return false;
        }
        let format_operand = |(index, operand): (usize, &Typed)| {
            let type_sql = match (find_domain(name, operands, index), &operand.value_type) {
                (Some(domain), _) => domain.to_sql(),
                (None, Some(value_type)) => operand.format_base_type(value_type),
                (None, None) => return "NULL".into(),
            };
            format!("CAST(NULL AS {type_sql})")
        };
        let operands = Vec::from_iter(operands.iter().enumerate().map(format_operand));
        self.schema.probes.has_application_object(format_sql(&operands))
    }

    /// Whether the application has a function that casts `from` to `to`, or their elements.
    pub(super) fn has_application_cast(&self, from: &Type, to: &Type) -> bool {
        let types = [from, to].map(Type::strip_modifier);
        let mut casts = self.schema.overloads.iter().filter(|overload| overload.is_cast());
        casts.any(|cast| {
            cast.has_only_native_types()
                && cast.parameter_types.iter().zip(&types).all(|(declared, actual)| {
                    declared.as_ref().map(Type::strip_modifier).is_some_and(|declared| {
                        declared == *actual || declared == *actual.get_scalar_type()
                    })
                })
        })
    }
}

impl Typed {
    /// The name of `value_type`, which is its own, without a modifier and with `varchar` apart from `text`.
    pub(super) fn format_base_type(&self, value_type: &Type) -> String {
        let type_sql = value_type.strip_modifier().to_sql();
        match value_type.get_scalar_type() {
            Type::Text(length) if self.is_varchar || length.is_some() => {
                type_sql.replace("text", "varchar")
            }
            _ => type_sql,
        }
    }

    pub(super) fn create_parameter(index: usize, value_type: Option<Type>, line: usize) -> Self {
        let typed = Self::create_untyped(Expr::Parameter(index), line);
        Self { value_type, declared_type: DeclaredType::Parameter, ..typed }
    }
}

/// The refusal of an overloaded operation where it cannot be delegated.
pub(super) fn create_overload_problem(name: &str, line: usize) -> Problem {
    let message = format!(
        "the application overloads {name} for these types, and a device cannot evaluate that"
    );
    Problem::unsupported(line, message, "apply it in a query of tables, outside aggregates")
}
