//! Finds the tables of one statement that a token claim restricts.
//!
//! A claim is *restricted*. An equality that must hold passes that on between parameters, and
//! between relations if it is a link; OR keeps only what all its branches establish, and NOT
//! establishes nothing. Neither does an equality that can fail.

use std::collections::{BTreeMap, BTreeSet};
use std::rc::Rc;

use muster_plan::{ColumnRef, CompareOperator, Expr, Function, Type};

use super::Access;
use super::injectivity::{find_injective_parameter, has_inexact_equality};
use super::links::{are_unrelated, can_link, find_link, list_ancestors};
use super::references::{References, TableColumn};
use crate::binder::{Block, Relation};
use crate::expr_tree::contains_unknown;
use crate::schema::Schema;

/// The bound form of a statement.
pub(crate) struct Statement<'a> {
    pub schema: &'a Schema,
    pub relations: Vec<Relation<'a>>,
    /// Every subquery, including those that only the server evaluates.
    pub subqueries: Vec<Block>,
    /// What holds whenever the statement returns or changes a row.
    pub block: Block,
    /// The relation `excluded` of a conflict clause, which is no table.
    pub excluded: Option<usize>,
    /// The expressions in the place of generated columns.
    pub generated: Vec<Expr>,
    /// The columns whose casts `order_guards` cannot place before another condition that can fail.
    pub unordered_columns: BTreeSet<ColumnRef>,
    pub parameter_types: Vec<Option<Type>>,
    /// The parameters that can be in a condition on a row which the analysis sees only as `Unknown`.
    pub opaque_parameters: BTreeSet<usize>,
    /// The relations that a policy reads, or restricts by a claim.
    pub exempt_relations: BTreeSet<usize>,
    /// The relations that are read as the owner of a view or a function, and so without the role's policies.
    pub owner_relations: BTreeSet<usize>,
}

/// Which restricted row a value is read from.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(super) enum RowSource {
    Relation {
        statement: usize,
        relation: usize,
    },
    /// The row does not matter, because the value equals a claim.
    Claim,
    /// The branches of an OR read it from different rows.
    Unknown,
}

/// Why a device cannot choose a value freely.
#[derive(Clone, Copy, PartialEq)]
pub(super) enum Origin<'a> {
    Claim,
    /// It is the value of this column in a restricted row.
    Column(TableColumn<'a>, RowSource),
    /// An earlier statement inserted it as this primary key. The device chose it, so it restricts
    /// only the rows that refer to that one.
    NewKey(TableColumn<'a>),
    /// It is NULL or restricted, as the value of this column if there is one.
    Optional(Option<TableColumn<'a>>),
}

impl<'a> Origin<'a> {
    fn is_optional(self) -> bool {
        matches!(self, Self::Optional(_))
    }

    pub fn get_column(self) -> Option<TableColumn<'a>> {
        match self {
            Self::Claim => None,
            Self::Column(column, _) | Self::NewKey(column) => Some(column),
            Self::Optional(column) => column,
        }
    }

    /// Whether the value identifies a row of another table than the values of `column` do.
    pub fn is_unrelated_to(self, schema: &'a Schema, column: TableColumn<'a>) -> bool {
        self.get_column().is_some_and(|item| are_unrelated(schema, item, column))
    }

    /// The origin of a value that has one of the two, or `None` if they are unrelated keys.
    fn merge(self, other: Self, schema: &'a Schema) -> Option<Self> {
        if other.get_column().is_some_and(|column| self.is_unrelated_to(schema, column)) {
            None
        } else if self.is_optional() || other.is_optional() {
            Some(Self::Optional(self.get_column().or(other.get_column())))
        } else if let (Self::Column(left, left_row), Self::Column(right, right_row)) = (self, other)
            && self != other
        {
            // A link must hold for both columns, as one from their common parent's key does.
            let right_keys = list_ancestors(schema, right);
            let is_common =
                |key: &TableColumn| right_keys.contains(key) && (left == right || key.is_unique());
            let column = match (left_row, right_row) {
                (RowSource::Claim, RowSource::Claim) => return Some(self),
                (RowSource::Claim, _) => right,
                (_, RowSource::Claim) => left,
                _ => list_ancestors(schema, left).into_iter().find(is_common)?,
            };
            Some(Self::Column(column, RowSource::Unknown))
        } else {
            Some(if self == Self::Claim { other } else { self })
        }
    }
}

/// What is restricted whenever a condition is true.
#[derive(Clone, Default, PartialEq)]
pub(super) struct Facts<'a> {
    pub parameters: BTreeMap<usize, Origin<'a>>,
    /// The indexes of the parameters that come from the token.
    pub claims: Vec<usize>,
    pub claim_names: Rc<[String]>,
    /// See [`Access::policy_claims`].
    pub policy_claims: Rc<[usize]>,
    pub relations: BTreeSet<usize>,
    /// A condition such as `:auth_role = 'dispatcher'` grants every row to the tokens that meet it.
    pub has_role: bool,
    /// A condition of the statement, or of one around it, relates a claim to a row.
    pub is_beside_claim: bool,
    /// The columns that equal a claim.
    pub claim_columns: BTreeSet<ColumnRef>,
    /// The columns that equal one value which no device chooses, each with that value.
    pub fixed_columns: Vec<(ColumnRef, Expr)>,
    pub equal_columns: BTreeSet<(ColumnRef, ColumnRef)>,
    /// `(column, row, column of that row)`: an equality that is no link, or only a part of one.
    pub partial_links: BTreeSet<(ColumnRef, RowSource, TableColumn<'a>)>,
    /// The rows that `access.conf` declares public count as restricted, which suffices for reading them.
    pub accepts_public_rows: bool,
    /// See [`References::list_public_references`].
    pub public_references: Rc<[TableColumn<'a>]>,
    /// The relation whose LEFT JOIN has the condition that is being assumed.
    pub joined_relation: Option<usize>,
    /// The statement of a mutation whose relations these are.
    pub statement_index: usize,
    /// See [`super::AccessRules::is_lenient`].
    pub is_lenient: bool,
    /// See [`super::AccessRules::is_earlier`].
    pub has_earlier_rules: bool,
}

impl<'a> Facts<'a> {
    pub fn has_relation(&self, relation: usize) -> bool {
        self.has_role || self.relations.contains(&relation)
    }

    /// Whether a condition on `expr` alone is a role.
    fn is_role(&self, expr: &Expr) -> bool {
        matches!(get_term(expr), Some(Term::Parameter(index))
            if self.parameters.get(&index) == Some(&Origin::Claim) && !self.policy_claims.contains(&index))
    }

    pub fn is_fixed(&self, column: ColumnRef) -> bool {
        self.fixed_columns.iter().any(|fixed_column| fixed_column.0 == column)
    }

    fn get_size(&self) -> usize {
        let required =
            self.parameters.values().filter(|parameter| !parameter.is_optional()).count();
        let column_count =
            self.claim_columns.len() + self.fixed_columns.len() + self.partial_links.len();
        self.parameters.len()
            + required
            + self.relations.len()
            + column_count
            + self.equal_columns.len()
            + usize::from(self.has_role)
    }

    /// What the statement with `statement_index` may assume of these facts about another.
    pub fn pass_to_statement(&self, statement_index: usize) -> Self {
        let (relations, claim_columns, fixed_columns, partial_links) = Default::default();
        Self {
            relations,
            claim_columns,
            fixed_columns,
            equal_columns: BTreeSet::new(),
            partial_links,
            statement_index,
            ..self.clone()
        }
    }

    fn intersect(mut self, other: Self, schema: &'a Schema) -> Self {
        if self.has_role || other.has_role {
            return if self.has_role { other } else { self };
        }
        self.relations.retain(|relation| other.relations.contains(relation));
        self.claim_columns.retain(|column| other.claim_columns.contains(column));
        self.fixed_columns.retain(|column| other.fixed_columns.contains(column));
        self.equal_columns.retain(|pair| other.equal_columns.contains(pair));
        self.partial_links.retain(|link| other.partial_links.contains(link));
        self.parameters.retain(|index, origin| {
            let merged =
                other.parameters.get(index).and_then(|parameter| origin.merge(*parameter, schema));
            merged.map(|merged| *origin = merged).is_some()
        });
        self
    }
}

#[derive(Clone, Copy)]
pub(super) enum Term {
    Parameter(usize),
    Column(ColumnRef),
}

/// The parameter or column whose value `expr` is, or wraps without mixing in another.
pub(super) fn get_term(expr: &Expr) -> Option<Term> {
    match expr {
        Expr::Parameter(index) => Some(Term::Parameter(*index)),
        Expr::Column(column) => Some(Term::Column(*column)),
        Expr::Cast { operand, to, .. } if *to != Type::Bool => get_term(operand),
        Expr::Call { function, arguments, .. } => match (function, arguments.as_slice()) {
            (Function::MakeArray | Function::Lower | Function::Upper, [operand]) => {
                get_term(operand)
            }
            (Function::JsonGetText, [operand, key]) if is_constant(key) => get_term(operand),
            _ => None,
        },
        _ => None,
    }
}

/// The earlier rules took any expression that only the server evaluates for a constant JSON key.
fn get_earlier_term(expr: &Expr, facts: &Facts) -> Option<Term> {
    let Expr::Call { function: Function::JsonGetText, arguments, .. } = expr else { return None };
    let is_term = facts.has_earlier_rules && contains_unknown(&arguments[1]);
    get_term(&arguments[0]).filter(|_| is_term)
}

/// `Unknown` stands for any expression, such as an element of an argument.
fn is_constant(expr: &Expr) -> bool {
    matches!(expr, Expr::Literal(..)) && !contains_unknown(expr)
}

pub(super) struct Analysis<'s, 'a> {
    pub access: &'s Access<'s>,
    pub statement: &'s Statement<'a>,
    /// Whether a condition on a claim alone grants every row.
    pub accepts_roles: bool,
    /// Collects the columns on which the restrictions rely.
    pub references: &'s mut References<'a>,
}

impl<'a> Analysis<'_, 'a> {
    /// Returns what holds whenever the statement has a row, given `facts`.
    pub fn derive_facts(&mut self, facts: Facts<'a>) -> Facts<'a> {
        self.assume_conjuncts(&self.statement.block.conjuncts, facts)
    }

    /// Returns the relations of which the statement reads only restricted rows. `facts` is the
    /// result of [`Self::derive_facts`].
    pub fn find_restricted_relations(&mut self, facts: &Facts<'a>) -> BTreeSet<usize> {
        let statement = self.statement;
        let mut restricted = BTreeSet::new();
        self.references.missing_links.clear();
        self.references.untyped_columns.clear();
        if facts.has_role {
            return (0..statement.relations.len()).collect();
        }
        restricted.extend(&facts.relations);
        self.visit_block(&statement.block, facts.clone(), &mut restricted);
        // A subquery inside an expression that only the server evaluates is in no condition. It
        // can name only the relations around it, so it may assume all that are restricted.
        for _ in &statement.subqueries {
            let previous_count = restricted.len();
            for block in &statement.subqueries {
                if !block.relations.iter().all(|relation| restricted.contains(relation)) {
                    let facts = Facts { relations: restricted.clone(), ..facts.clone() };
                    self.visit_block(block, facts, &mut restricted);
                }
            }
            if restricted.len() == previous_count {
                break;
            }
        }
        restricted
    }

    /// A row of a block matters only if the block's conjuncts and those around it hold.
    fn visit_block(&mut self, block: &Block, facts: Facts<'a>, restricted: &mut BTreeSet<usize>) {
        let mut facts = self.assume_conjuncts(&block.conjuncts, facts);
        for &relation in &block.relations {
            if let Some(on) = &self.statement.relations[relation].left_join {
                let joined = Facts { joined_relation: Some(relation), ..facts.clone() };
                let joined = self.assume_conjuncts(on, joined);
                on.iter().for_each(|expr| self.visit_condition(expr, &joined, restricted));
                facts.relations.extend(joined.has_relation(relation).then_some(relation));
            }
            restricted.extend(facts.has_relation(relation).then_some(relation));
        }
        block.conjuncts.iter().for_each(|expr| self.visit_condition(expr, &facts, restricted));
    }

    fn visit_condition(
        &mut self,
        expr: &Expr,
        facts: &Facts<'a>,
        restricted: &mut BTreeSet<usize>,
    ) {
        let mut subqueries = Vec::new();
        expr.visit(&mut |inner| {
            if let Expr::Exists(block) = inner {
                subqueries.push(&self.statement.subqueries[*block]);
            }
        });
        match expr {
            _ if subqueries.is_empty() => {}
            Expr::Or(operands) => {
                operands
                    .iter()
                    .for_each(|operand| self.visit_condition(operand, facts, restricted));
            }
            Expr::And(operands) => {
                let facts = self.assume_conjuncts(operands, facts.clone());
                operands
                    .iter()
                    .for_each(|operand| self.visit_condition(operand, &facts, restricted));
            }
            _ => subqueries
                .into_iter()
                .for_each(|block| self.visit_block(block, facts.clone(), restricted)),
        }
    }

    fn assume_conjuncts(&mut self, conjuncts: &[Expr], mut facts: Facts<'a>) -> Facts<'a> {
        let had_role = facts.has_role;
        loop {
            let previous_size = facts.get_size();
            self.apply_conjuncts(conjuncts, &mut facts);
            if facts.get_size() == previous_size {
                // A role beside a claim that restricts a table is a role within one tenant.
                let has_claim = facts.is_beside_claim || !facts.relations.is_empty();
                facts.has_role &= had_role || !has_claim || facts.is_lenient;
                return facts;
            }
        }
    }

    /// Visits each nested condition once, so that the time is polynomial in the nesting depth.
    fn apply_conjuncts(&mut self, conjuncts: &[Expr], facts: &mut Facts<'a>) {
        let is_nested = |expr: &&Expr| matches!(expr, Expr::And(_) | Expr::Or(_) | Expr::Exists(_));
        let (nested, mut simple): (Vec<_>, Vec<_>) = conjuncts.iter().partition(is_nested);
        // Claims come first, so that a relation with a claim of its own relies on no link.
        simple.sort_by_key(|expr| !expr.contains(|inner| is_claim(inner, facts)));
        let mut nested = nested.into_iter();
        let mut applied_size = None;
        loop {
            if applied_size != Some(facts.get_size()) {
                applied_size = Some(facts.get_size());
                simple.iter().for_each(|expr| self.apply_condition(expr, facts));
            } else if let Some(expr) = nested.next() {
                self.apply_condition(expr, facts);
            } else {
                return;
            }
        }
    }

    /// Adds what is restricted whenever `expr` is true.
    fn apply_condition(&mut self, expr: &Expr, facts: &mut Facts<'a>) {
        match expr {
            Expr::And(operands) => self.apply_conjuncts(operands, facts),
            Expr::Exists(block) => {
                self.apply_conjuncts(&self.statement.subqueries[*block].conjuncts, facts);
            }
            Expr::Or(operands) => {
                let schema = self.statement.schema;
                let branches = operands.iter().map(|operand| {
                    let mut branch = Facts { has_role: false, ..facts.clone() };
                    self.apply_condition(operand, &mut branch);
                    branch.has_role &= facts.is_lenient
                        || (branch.relations == facts.relations
                            && (facts.has_earlier_rules
                                || !self.statement.has_claim_test(operand, facts)));
                    branch
                });
                if let Some(mut common) =
                    branches.reduce(|item, other| item.intersect(other, schema))
                {
                    // Facts only grow, so that their derivation terminates.
                    for (&index, &origin) in &facts.parameters {
                        common.parameters.entry(index).or_insert(origin);
                    }
                    common.has_role |= facts.has_role;
                    *facts = common;
                }
            }
            Expr::IsNull(operand) => {
                if let Some(Term::Parameter(index)) = get_term(operand)
                    && !operand.contains(|inner| matches!(inner, Expr::Call { .. }))
                {
                    facts.parameters.entry(index).or_insert(Origin::Optional(None));
                }
                if let Expr::Column(column) = **operand {
                    self.apply_null_test(column, facts);
                }
            }
            Expr::Parameter(_) => facts.has_role |= self.accepts_roles && facts.is_role(expr),
            Expr::Compare { comparison, left, right }
            | Expr::CompareArray { comparison, left, array: right, is_all: false }
                if comparison.operator == CompareOperator::Equal =>
            {
                let is_equality =
                    matches!(expr, Expr::Compare { .. }) && comparison.collation.is_deterministic();
                self.apply_match([left, right], is_equality, facts);
            }
            Expr::Call { function: Function::Overlaps, arguments, .. } => {
                self.apply_match([&arguments[0], &arguments[1]], false, facts);
            }
            // Every array contains the empty one, so the contained side must have an element.
            Expr::Call {
                function: function @ (Function::Contains | Function::ContainedBy),
                arguments,
                ..
            } => {
                let contained = &arguments[usize::from(*function == Function::Contains)];
                if matches!(contained, Expr::Call { function: Function::MakeArray, .. }) {
                    self.apply_match([&arguments[0], &arguments[1]], false, facts);
                }
            }
            _ => {}
        }
    }

    fn apply_null_test(&mut self, column: ColumnRef, facts: &mut Facts<'a>) {
        let tested = self.statement.get_table_column(column);
        // After a LEFT JOIN, the test also tells that no row of any tenant matches.
        let has_row = self.statement.relations[column.source].left_join.is_none()
            || facts.joined_relation == Some(column.source);
        if facts.accepts_public_rows
            && has_row
            && self.statement.schema.access.is_public_if_null(tested)
        {
            self.references.add_claim_column(tested);
            facts.relations.insert(column.source);
        }
    }

    /// The two sides are equal if `is_equality`. Otherwise they share an array element, or match
    /// under a nondeterministic collation.
    fn apply_match(&mut self, [left, right]: [&Expr; 2], is_equality: bool, facts: &mut Facts<'a>) {
        if self.statement.can_fail(left) || self.statement.can_fail(right) {
            return;
        }
        for (from, to) in [(left, right), (right, left)] {
            if let Some(Term::Column(column)) = get_term(to)
                && is_equality
            {
                if self.statement.is_fixed_value(from, facts) && !facts.is_fixed(column) {
                    facts.fixed_columns.push((column, from.clone()));
                }
                if let Some(Term::Column(other)) = get_term(from) {
                    facts.equal_columns.insert((column, other));
                }
            }
            let Some(origin) = self.statement.find_origin(from, facts) else { continue };
            match get_term(to).or_else(|| get_earlier_term(to, facts)) {
                // A device chooses the rest of a parameter of which only an element or a part matches.
                Some(Term::Parameter(_))
                    if !is_equality || find_injective_parameter(to).is_none() => {}
                Some(Term::Parameter(index)) => {
                    let known = facts.parameters.entry(index).or_insert(origin);
                    if known.is_optional() {
                        *known = origin;
                    }
                }
                Some(Term::Column(column)) => {
                    let parameter = find_injective_parameter(from);
                    if let Some(position) =
                        facts.claims.iter().position(|&it| Some(it) == parameter)
                    {
                        let claim = facts.claim_names[position].clone();
                        self.references
                            .add_claim_comparison(claim, self.statement.get_table_column(column));
                    }
                    self.restrict_column(origin, column, facts);
                }
                None if is_constant(to) => {
                    facts.has_role |= self.accepts_roles && facts.is_role(from)
                }
                None => {}
            }
        }
    }

    fn restrict_column(&mut self, origin: Origin<'a>, column: ColumnRef, facts: &mut Facts<'a>) {
        let to = self.statement.get_table_column(column);
        if self.statement.lacks_type(column, origin.get_column(), facts) {
            return;
        }
        match origin {
            Origin::Claim => {
                if !self.require_possible_types(column, facts) {
                    return;
                }
                self.references.add_claim_column(to);
                self.add_type_column(to, facts);
                let is_container = matches!(
                    to.get_schema().value_type,
                    None | Some(Type::Array(_) | Type::Jsonb | Type::Json)
                );
                facts.claim_columns.extend((!is_container).then_some(column));
            }
            _ if facts.relations.contains(&column.source) => {}
            Origin::Column(from, row) => return self.link_column((from, row), column, facts),
            Origin::NewKey(key) if to == key || to.refers_to(key) => {}
            _ => return,
        }
        facts.relations.insert(column.source);
    }

    /// Returns whether `facts` fix each possible type of `column`, which equals a claim. The restriction then relies on those too.
    fn require_possible_types(&mut self, column: ColumnRef, facts: &Facts) -> bool {
        if let Some(untyped) = self.statement.find_open_type(column, facts) {
            self.references.untyped_columns.push((column.source, untyped));
            return false;
        }
        for untyped in self.statement.list_untyped(column, facts) {
            self.references.add_claim_column(untyped.type_column);
        }
        true
    }

    /// A restriction that relies on a polymorphic `reference` relies on its type too.
    fn add_type_column(&mut self, reference: TableColumn<'a>, facts: &Facts) {
        if let Some(column) = self.statement.find_required_type(reference, facts) {
            self.references.add_claim_column(column);
        }
    }

    /// `column` equals the column `from` of the restricted `row`.
    fn link_column(
        &mut self,
        (from, row): (TableColumn<'a>, RowSource),
        column: ColumnRef,
        facts: &mut Facts<'a>,
    ) {
        let (statement, schema) = (self.statement, self.statement.schema);
        let to = statement.get_table_column(column);
        let lacks_type = matches!(row, RowSource::Relation { statement: index, relation }
            if index == facts.statement_index
                && statement.lacks_type(ColumnRef { source: relation, column: from.index }, Some(to), facts));
        // A mutation may write any reference to such a table, so its rows must grant no others.
        if lacks_type || schema.access.is_public_without_links(to.table) {
            return;
        }
        let mut equalities = vec![(from, to)];
        if row != RowSource::Unknown {
            facts.partial_links.insert((column, row, from));
            let parts = facts.partial_links.iter().filter(|part| {
                part.0.source == column.source
                    && part.1 == row
                    && part.2.table.name == from.table.name
            });
            equalities = parts.map(|part| (part.2, statement.get_table_column(part.0))).collect();
        }
        let is_implied = facts.is_lenient
            || (row == RowSource::Claim
                && !statement.is_in_claim_key(from, facts)
                && self.require_possible_types(column, facts));
        let implied = (is_implied && can_link(schema, (from, to))).then(|| vec![(from, to)]);
        let Some(link) = implied.or_else(|| find_link(schema, &equalities)) else {
            return self.references.missing_links.push((column.source, equalities));
        };
        for (from, to) in link {
            self.references.add_link(from, to);
            if self.access.relies_on_restriction(statement, column.source) {
                self.references.add_granting_link(schema, from, to);
            }
            self.add_type_column(from, facts);
            self.add_type_column(to, facts);
        }
        facts.relations.insert(column.source);
    }
}

impl<'a> Statement<'a> {
    pub(super) fn get_table_column(&self, column: ColumnRef) -> TableColumn<'a> {
        TableColumn { table: self.relations[column.source].table, index: column.column }
    }

    /// Whether `column` is a polymorphic reference, and `facts` leave open which table it refers to.
    /// It equals `other`.
    pub(super) fn lacks_type(
        &self,
        column: ColumnRef,
        other: Option<TableColumn<'a>>,
        facts: &Facts,
    ) -> bool {
        self.find_required_type(self.get_table_column(column), facts).is_some_and(|type_column| {
            let kind = ColumnRef { column: type_column.index, ..column };
            // Two polymorphic references with equal types refer to the same table.
            let other_type = other.and_then(|other| self.schema.access.find_type_column(other));
            let is_paired = facts.equal_columns.iter().any(|&(left, right)| {
                left == kind && left != right && other_type == Some(self.get_table_column(right))
            });
            !facts.is_fixed(kind) && !is_paired
        })
    }

    /// Whether `column` forms a unique key with another column that equals a claim. Its own claim can
    /// then be a number within that other one.
    fn is_in_claim_key(&self, column: TableColumn<'a>, facts: &Facts) -> bool {
        let claim_columns = facts.claim_columns.iter().map(|&it| self.get_table_column(it));
        let mut others =
            claim_columns.filter(|&it| it.table.name == column.table.name && it != column);
        others.any(|other| {
            !column.is_unique()
                && !other.is_unique()
                && column.table.has_unique_key_within(&[column.index, other.index])
        })
    }

    /// Whether `expr` has one value, which no device chooses.
    fn is_fixed_value(&self, expr: &Expr, facts: &Facts) -> bool {
        !expr.contains(|character| match character {
            Expr::Parameter(_) => !is_claim(character, facts),
            Expr::Column(column) => {
                let fixed = facts
                    .fixed_columns
                    .iter()
                    .filter(|fixed_column| fixed_column.0.source == column.source);
                let indexes = Vec::from_iter(fixed.map(|fixed| fixed.0.column));
                !facts.is_fixed(*column)
                    && !self.relations[column.source].table.has_unique_key_within(&indexes)
            }
            _ if facts.has_earlier_rules => false,
            Expr::Literal(..) => !is_constant(character),
            other => matches!(other, Expr::Exists(_)),
        })
    }

    /// Whether `column` can refer to a row that `facts` do not cover, because every device may only read it.
    pub(super) fn may_refer_to_public_row(&self, column: ColumnRef, facts: &Facts<'a>) -> bool {
        let reference = self.get_table_column(column);
        !facts.accepts_public_rows
            && !facts.claim_columns.contains(&column)
            && (facts.public_references.contains(&reference)
                || self.schema.access.can_refer_to_public_row(self.schema, reference))
    }

    /// The type column on which an equality with `reference` relies.
    fn find_required_type(
        &self,
        reference: TableColumn<'a>,
        facts: &Facts,
    ) -> Option<TableColumn<'a>> {
        self.schema.access.find_type_column(reference).filter(|_| !facts.is_lenient)
    }

    /// A restriction is evaluated on every tenant's rows, so its error would reveal their values.
    pub(super) fn can_fail(&self, expr: &Expr) -> bool {
        let is_unordered = |expr: &Expr| matches!(expr, Expr::Column(expr) if self.unordered_columns.contains(expr));
        expr.can_fail_outside(self.generated.iter()) || expr.contains(is_unordered)
    }

    /// Whether a device chooses the text form of parameter `index`, even if its value is restricted.
    pub(super) fn is_inexact_argument(&self, index: usize, facts: &Facts) -> bool {
        let value_type = self.parameter_types.get(index).and_then(Option::as_ref);
        !facts.claims.contains(&index) && value_type.is_some_and(has_inexact_equality)
    }

    /// Returns `None` unless `expr` is a restricted value.
    pub(super) fn find_origin(&self, expr: &Expr, facts: &Facts<'a>) -> Option<Origin<'a>> {
        match get_term(expr)? {
            Term::Parameter(index) => {
                let origin = facts
                    .parameters
                    .get(&index)
                    .copied()
                    .filter(|parameter| !parameter.is_optional())?;
                // A device can influence a function of a new key, or of a value's text form.
                let needs_injectivity =
                    matches!(origin, Origin::NewKey(_)) || self.is_inexact_argument(index, facts);
                (!needs_injectivity || find_injective_parameter(expr).is_some()).then_some(origin)
            }
            Term::Column(column) if self.may_refer_to_public_row(column, facts) => None,
            Term::Column(column) => {
                let (statement, relation) = (facts.statement_index, column.source);
                let row = match facts.claim_columns.contains(&column) {
                    true => RowSource::Claim,
                    false => RowSource::Relation { statement, relation },
                };
                let origin = Origin::Column(self.get_table_column(column), row);
                let mut others =
                    self.relations.iter().flat_map(|it| TableColumn::iter_columns(it.table));
                let lacks_type = row != RowSource::Claim
                    && others.all(|other| self.lacks_type(column, Some(other), facts));
                (facts.relations.contains(&relation) && !lacks_type).then_some(origin)
            }
        }
    }
}

pub(super) fn is_claim(expr: &Expr, facts: &Facts) -> bool {
    matches!(expr, Expr::Parameter(index) if facts.parameters.get(index) == Some(&Origin::Claim))
}
