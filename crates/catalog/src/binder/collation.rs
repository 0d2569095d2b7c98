//! PostgreSQL's collation derivation, and the collation that a plan names.

use muster_plan::{Collation, QualifiedName};

use super::{Binder, Mode, Typed};
use crate::diagnostic::{Problem, Result};
use crate::schema::{CollationProvider, CollationSchema};

/// The collation of an expression, and how strongly it is held.
#[derive(Clone, Debug, PartialEq)]
pub(crate) enum Derivation {
    /// The database's collation, or none for a type other than text.
    Default,
    Implicit(QualifiedName),
    /// Two implicit collations differ.
    Indeterminate,
    Explicit(QualifiedName),
}

#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum CollationUse {
    Equality,
    Order,
    CaseMapping,
}

impl Derivation {
    pub fn from_name(name: Option<&QualifiedName>) -> Self {
        match name {
            Some(name) if *name != get_default_name() => Self::Implicit(name.clone()),
            _ => Self::Default,
        }
    }

    /// For [`Self::Indeterminate`], a name that no collation has.
    pub fn get_name(&self) -> QualifiedName {
        match self {
            Self::Default => get_default_name(),
            Self::Implicit(name) | Self::Explicit(name) => name.clone(),
            Self::Indeterminate => QualifiedName::new("", ""),
        }
    }

    pub fn combine<'a>(operands: impl IntoIterator<Item = &'a Typed>) -> Self {
        use Derivation::*;
        let combine_pair = |left, operand: &Typed| match (left, operand.collation.clone()) {
            (explicit @ Explicit(_), _) | (_, explicit @ Explicit(_)) => explicit,
            (Default, other) | (other, Default) => other,
            (left, right) if left == right => left,
            _ => Indeterminate,
        };
        operands.into_iter().fold(Default, combine_pair)
    }
}

fn get_default_name() -> QualifiedName {
    QualifiedName::new("pg_catalog", "default")
}

impl Binder<'_> {
    /// Returns `"C"` if it gives PostgreSQL's result for `usage`, and otherwise the collation itself.
    pub fn resolve_collation(
        &self,
        derivation: &Derivation,
        usage: CollationUse,
        line: usize,
    ) -> Result<Collation> {
        let name = derivation.get_name();
        let Some(schema) = self.find_collation(&name) else {
            let fix = "add a COLLATE clause, such as COLLATE \"C\", to one of them";
            return Err(Problem::unsupported(line, "the operands have different collations", fix));
        };
        let locale =
            if usage == CollationUse::CaseMapping { &schema.ctype } else { &schema.locale };
        let is_exact = match (usage, schema.provider) {
            _ if !schema.is_deterministic => false,
            // SQL for an exact equality has no COLLATE clause, so a column's own collation applies.
            (CollationUse::Equality, _) => {
                !matches!(derivation, Derivation::Explicit(_))
                    || !self.has_nondeterministic_column()
            }
            (_, CollationProvider::Icu) => false,
            (CollationUse::Order, CollationProvider::Builtin) => true,
            _ => locale == "C" || locale == "POSIX",
        };
        let (locale, is_deterministic) = (locale.as_str().into(), schema.is_deterministic);
        let collation = match schema.provider {
            _ if is_exact => Collation::C,
            CollationProvider::Icu if is_deterministic => Collation::Icu { name, locale },
            _ => Collation::Other { name, locale, is_deterministic },
        };
        if self.mode == Mode::Query {
            return Ok(collation);
        }
        // A mutation's values and keys are not marked as predicted, so they are exact or unknown.
        match (usage, &collation) {
            (_, Collation::C) | (CollationUse::CaseMapping, Collation::Icu { .. }) => Ok(collation),
            (CollationUse::Equality, _) if is_deterministic => Ok(Collation::C),
            _ => {
                let message = format!("only PostgreSQL can evaluate under {}", collation.to_sql());
                Err(Problem::unsupported(line, message, "add COLLATE \"C\" to the expression"))
            }
        }
    }

    /// Whether only texts with equal bytes are equal under `derivation`.
    pub fn is_deterministic(&self, derivation: &Derivation) -> bool {
        self.find_collation(&derivation.get_name())
            .is_some_and(|collation| collation.is_deterministic)
    }

    pub(super) fn has_nondeterministic_column(&self) -> bool {
        let columns = self.relations.iter().flat_map(|relation| &relation.table.columns);
        let mut names = columns.filter_map(|column| column.collation.as_ref());
        names.any(|name| {
            self.find_collation(name).is_some_and(|collation| !collation.is_deterministic)
        })
    }

    fn find_collation(&self, name: &QualifiedName) -> Option<&CollationSchema> {
        self.schema.collations.iter().find(|known| known.name == *name)
    }
}
