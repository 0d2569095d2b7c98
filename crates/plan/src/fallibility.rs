//! Keeps a condition from failing on a row that a token may not read. The error would tell the
//! device about that row's values.

use std::sync::Arc;

use crate::{Expr, Function, QueryPlan, Type};

impl Expr {
    /// Whether a row's values can decide if this raises an error. A LIKE pattern that reads no row
    /// does not count, because a fetch validates it first.
    pub fn can_fail(&self) -> bool {
        self.contains(Expr::is_partial)
    }

    /// Like [`Self::can_fail`], but it skips `generated`: the expressions of generated columns, which
    /// have succeeded on every stored row.
    pub fn can_fail_outside<'a>(&self, generated: impl Iterator<Item = &'a Expr> + Clone) -> bool {
        let count_partial = |root: &Expr| {
            let mut count = 0;
            root.visit(&mut |item| count += usize::from(item.is_partial()));
            count
        };
        let mut has_other = false;
        // `visit` reaches the operations inside a generated expression directly after it.
        let mut skipped_count = 0;
        self.visit(&mut |expr| {
            if skipped_count == 0 && generated.clone().any(|candidate| candidate == expr) {
                skipped_count = count_partial(expr);
            }
            if expr.is_partial() {
                has_other |= skipped_count == 0;
                skipped_count = skipped_count.saturating_sub(1);
            }
        });
        has_other
    }

    /// Whether the outermost operation can fail on a row.
    fn is_partial(&self) -> bool {
        use Function::*;
        match self {
            Expr::Cast { operand, from, to } => !is_total_cast(from, to) && operand.has_column(),
            Expr::Sql(call) => !call.is_total() && self.has_column(),
            Expr::Call { function, arguments, .. } => match function {
                Like | ILike | Substring => {
                    arguments[1..].iter().any(Expr::has_column)
                        || (*function == Substring
                            && !matches!(arguments.last(), Some(Expr::Literal(..))))
                }
                Length | OctetLength | Lower | Upper | Left | Right | Trim | TrimLeft
                | TrimRight | Position | StartsWith | Replace | Concatenate | Coalesce | NullIf
                | Greatest | Least | MakeArray | Contains | ContainedBy | Overlaps
                | Cardinality | ArrayLength | JsonGet | JsonGetText | JsonHasKey => false,
                _ => self.has_column(),
            },
            _ => false,
        }
    }

    /// Replaces the operands of AND and OR that `is_removed` selects with true, so the result is
    /// true whenever this condition is.
    fn relax(&self, is_removed: &impl Fn(&Expr) -> bool) -> Expr {
        let relax_all =
            |operands: &[Expr]| operands.iter().map(|operand| operand.relax(is_removed)).collect();
        match self {
            Expr::And(operands) => Expr::And(relax_all(operands)),
            Expr::Or(operands) => Expr::Or(relax_all(operands)),
            _ if is_removed(self) => Expr::And(Vec::new()),
            _ => self.clone(),
        }
    }
}

fn is_total_cast(from: &Type, to: &Type) -> bool {
    let (from, to) = (from.get_scalar_type(), to.get_scalar_type());
    match to {
        Type::Text(_) => true,
        Type::Int4 => matches!(from, Type::Int2 | Type::Int4 | Type::Bool),
        Type::Int8 | Type::Float4 => from.is_integer(),
        Type::Float8 => from.is_integer() || *from == Type::Float4,
        Type::Numeric(None) => from.is_integer() || matches!(from, Type::Numeric(_)),
        _ => from == to || to.is_citext(),
    }
}

impl QueryPlan {
    pub fn can_fail(&self, condition: &Expr) -> bool {
        condition.can_fail_outside(self.generated_columns.iter().map(|column| &column.expr))
    }

    /// The plan that a node runs, which has the same results. A conjunct that can fail gets a copy
    /// without those parts, whose verdict overrides the error. If claims apply through other
    /// sources, it also leaves its source's filter, which is evaluated without them.
    pub fn guard_conjuncts(self: Arc<Self>) -> Arc<Self> {
        let is_guarded = |expr: &Expr| self.can_fail(expr);
        let mut conjuncts =
            self.sources.iter().flat_map(|source| source.filter.iter().chain(&source.residual));
        if !self.parameters.iter().any(|parameter| parameter.is_claim) || !conjuncts.any(is_guarded)
        {
            return self;
        }
        let mut plan = Self::clone(&self);
        let has_claim = |conjunct: &Expr| {
            conjunct.contains(
                |character| matches!(character, Expr::Parameter(index) if self.parameters[*index].is_claim),
            )
        };
        for (index, source) in plan.sources.iter_mut().enumerate() {
            for conjuncts in [&mut source.filter, &mut source.residual] {
                let nested = conjuncts
                    .iter()
                    .filter(|conjunct| matches!(conjunct, Expr::And(_) | Expr::Or(_)));
                let relaxed = nested
                    .filter(|nested| is_guarded(nested))
                    .map(|nested| nested.relax(&is_guarded));
                conjuncts.extend(Vec::from_iter(relaxed));
            }
            let has_other_claims = self.sources.iter().enumerate().any(|(other_index, other)| {
                other.residual.iter().any(has_claim)
                    || (other_index != index && other.filter.iter().any(has_claim))
            });
            if has_other_claims {
                source.residual.extend(source.filter.extract_if(.., |filter| is_guarded(filter)));
            }
        }
        Arc::new(plan)
    }
}
