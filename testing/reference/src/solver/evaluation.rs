//! Runs mutations and a query on an edited database, and records which variables each value rests on.

use std::cell::RefCell;
use std::collections::BTreeMap;

use muster_plan::{
    Action, ColumnRef, Expr, LinkKind, MutationPlan, Scope, Statement, Table, Value,
    encode_sort_key,
};

use super::variables::{Assignment, Variable, Variables};
use super::{Requirement, hide_value};
use crate::database::get_column_index;
use crate::{Database, RowValues};

/// A value that holds for as long as none of `reasons` changes.
#[derive(Clone)]
pub(super) struct Fact {
    pub value: Value,
    pub reasons: Vec<Variable>,
}

/// The row of one source, or `None` for a left join without a partner, and why it is that one.
type Binding = (Option<usize>, Vec<Variable>);

pub(super) struct Evaluation<'a> {
    requirement: &'a Requirement<'a>,
    pub variables: &'a Variables,
    assignment: &'a Assignment,
    /// The unedited rows, by table and row. A table is read on first use.
    original_rows: Vec<std::cell::OnceCell<Vec<Option<&'a RowValues>>>>,
    /// What the mutations have written, or have left unchanged because they could not run.
    written: BTreeMap<Variable, Fact>,
}

struct RecordingScope<'a> {
    parameters: &'a [Value],
    read_column: &'a dyn Fn(ColumnRef) -> Fact,
    test_subquery: &'a dyn Fn(usize) -> Fact,
    reasons: RefCell<Vec<Variable>>,
}

impl RecordingScope<'_> {
    fn record_fact(&self, fact: Fact) -> Value {
        self.reasons.borrow_mut().extend(fact.reasons);
        fact.value
    }

    fn evaluate_expr(&self, expr: &Expr) -> Fact {
        Fact { value: expr.evaluate(self).unwrap_or(Value::Null), reasons: self.reasons.take() }
    }
}

impl Scope for RecordingScope<'_> {
    fn get_column(&self, column: ColumnRef) -> Value {
        self.record_fact((self.read_column)(column))
    }

    fn get_parameter(&self, index: usize) -> Value {
        self.parameters[index].clone()
    }

    fn has_witness(&self, source: usize) -> Value {
        self.record_fact((self.test_subquery)(source))
    }
}

impl Fact {
    fn new(value: Value) -> Self {
        Self { value, reasons: Vec::new() }
    }

    fn with_reasons(mut self, reasons: &[Variable]) -> Self {
        self.reasons.extend(reasons);
        self
    }

    pub fn is_true(&self) -> bool {
        self.value == Value::Bool(true)
    }

    /// The first of `facts` whose truth is `dominant` decides alone.
    fn combine(facts: impl Iterator<Item = Fact>, dominant: bool) -> Self {
        let mut reasons = Vec::new();
        for fact in facts {
            if fact.is_true() == dominant {
                return Self { value: Value::Bool(dominant), ..fact };
            }
            reasons.extend(fact.reasons);
        }
        Self { value: Value::Bool(!dominant), reasons }
    }

    pub fn any(facts: impl Iterator<Item = Fact>) -> Self {
        Self::combine(facts, true)
    }

    fn all(facts: impl Iterator<Item = Fact>) -> Self {
        Self::combine(facts, false)
    }
}

impl<'a> Evaluation<'a> {
    pub fn new(
        requirement: &'a Requirement,
        variables: &'a Variables,
        assignment: &'a Assignment,
    ) -> Self {
        let original_rows = vec![Default::default(); variables.tables.len()];
        let mut own =
            Self { requirement, variables, assignment, original_rows, written: BTreeMap::new() };
        let mut clock = requirement.database.clone();
        for (plan, parameters) in &requirement.mutations {
            own.run_mutation(plan, parameters, &mut clock);
        }
        own
    }

    fn get_variable(&self, table: &Table, row: usize, column: Option<usize>) -> Variable {
        let index = self.variables.get_table_index(&table.name.name);
        let stored = &self.variables.tables[index].table;
        let column = column.map(|column| get_column_index(stored, &table.columns[column].name));
        Variable { table: index, row, column }
    }

    fn get_original_row(&self, variable: Variable) -> Option<&'a RowValues> {
        self.original_rows[variable.table].get_or_init(|| {
            let (own, database) =
                (&self.variables.tables[variable.table], self.requirement.database);
            own.rows.iter().map(|row| database.get_row(&own.table.name.name, &row.key)).collect()
        })[variable.row]
    }

    pub fn is_changed(&self, variable: Variable) -> bool {
        let value = self.assignment.get(&variable);
        value
            .is_some_and(|value| self.variables.is_edit(self.requirement.database, variable, value))
    }

    fn read_variable(&self, variable: Variable) -> Fact {
        let table = &self.variables.tables[variable.table];
        let (template, existence) =
            (&table.rows[variable.row].template, Variable { column: None, ..variable });
        let value =
            match (self.written.get(&variable), self.assignment.get(&variable), variable.column) {
                (_, _, Some(column)) if table.table.key.contains(&column) => {
                    return Fact::new(template[column].clone());
                }
                (Some(fact), ..) => return fact.clone(),
                (_, Some(value), _) => value.clone(),
                (.., None) => Value::Bool(self.get_original_row(variable).is_some()),
                (.., Some(column)) => {
                    let original = self
                        .get_original_row(variable)
                        .filter(|_| !self.assignment.contains_key(&existence));
                    original.unwrap_or(template)[column].clone()
                }
            };
        Fact { value, reasons: vec![variable] }
    }

    fn read_value(&self, table: &Table, row: usize, column: Option<usize>) -> Fact {
        self.read_variable(self.get_variable(table, row, column))
    }

    /// As [`Database::run_mutation`]. `clock` generates the values that only the server computes.
    fn run_mutation(&mut self, plan: &MutationPlan, parameters: &[Value], clock: &mut Database) {
        let (mut conditions, mut former_values) = (Vec::new(), BTreeMap::new());
        for statement in &plan.statements {
            for (variable, fact) in self.list_effects(statement, parameters, &mut conditions, clock)
            {
                former_values.entry(variable).or_insert_with(|| self.read_variable(variable));
                self.written.insert(variable, fact);
            }
        }
        let is_applied = Fact::all(conditions.into_iter());
        for (variable, former) in former_values {
            let fact = if is_applied.is_true() { self.written[&variable].clone() } else { former };
            let mut fact = fact.with_reasons(&is_applied.reasons);
            fact.reasons.sort_unstable();
            fact.reasons.dedup();
            self.written.insert(variable, fact);
        }
    }

    /// Appends to `conditions` whether each row of `statement` exists, or is new, as it must.
    fn list_effects(
        &self,
        statement: &Statement,
        parameters: &[Value],
        conditions: &mut Vec<Fact>,
        clock: &mut Database,
    ) -> Vec<(Variable, Fact)> {
        let rows = RefCell::new(Vec::new());
        let scope = RecordingScope {
            parameters,
            read_column: &|item| {
                self.read_value(
                    &statement.rows[item.source].table,
                    rows.borrow()[item.source],
                    Some(item.column),
                )
            },
            test_subquery: &|_| Fact::new(Value::Unknown),
            reasons: RefCell::default(),
        };
        for (index, lookup) in statement.rows.iter().enumerate() {
            let facts = lookup.key.iter().map(|expr| scope.evaluate_expr(expr));
            let (key, reasons): (Vec<_>, Vec<_>) =
                facts.map(|fact| (fact.value, fact.reasons)).unzip();
            let table =
                &self.variables.tables[self.variables.get_table_index(&lookup.table.name.name)];
            let Some(row) = table.find_row(&key) else {
                conditions.push(Fact { value: Value::Bool(false), reasons: reasons.concat() });
                return Vec::new();
            };
            let exists = self.read_value(&lookup.table, row, None).with_reasons(&reasons.concat());
            let is_inserted = index == 0 && statement.action == Action::Insert;
            conditions.push(Fact { value: Value::Bool(exists.is_true() != is_inserted), ..exists });
            rows.borrow_mut().push(row);
        }
        let (table, row) = (&statement.rows[0].table, rows.borrow()[0]);
        let assignments = statement.assignments.iter().map(|(column, expr)| {
            let mut fact = scope.evaluate_expr(expr);
            if fact.value == Value::Unknown {
                fact.value = clock.generate_value(&table.columns[*column]);
            }
            (self.get_variable(table, row, Some(*column)), fact)
        });
        let exists = Fact::new(Value::Bool(statement.action == Action::Insert));
        let existence = (self.get_variable(table, row, None), exists);
        assignments.chain((statement.action != Action::Update).then_some(existence)).collect()
    }

    fn iter_rows(&self, source: usize) -> std::ops::Range<usize> {
        let name = &self.requirement.plan.sources[source].table.name.name;
        0..self.variables.tables[self.variables.get_table_index(name)].rows.len()
    }

    pub fn iter_roots(&self) -> std::ops::Range<usize> {
        self.iter_rows(0)
    }

    pub fn find_root(&self, key: &[u8]) -> Option<usize> {
        let name = &self.requirement.plan.sources[0].table.name.name;
        self.variables.tables[self.variables.get_table_index(name)].find_encoded_row(key)
    }

    fn get_kind(&self, source: usize) -> Option<LinkKind> {
        self.requirement.plan.sources[source].link.as_ref().map(|link| link.kind)
    }

    fn read_column(&self, bindings: &[Binding], source: usize, column: Option<usize>) -> Fact {
        let ((row, reasons), table) =
            (&bindings[source], &self.requirement.plan.sources[source].table);
        row.map_or(Fact::new(Value::Null), |row| self.read_value(table, row, column))
            .with_reasons(reasons)
    }

    fn evaluate_expr(&self, bindings: &[Binding], expr: &Expr) -> Fact {
        let scope = RecordingScope {
            parameters: self.requirement.parameters,
            read_column: &|item| self.read_column(bindings, item.source, Some(item.column)),
            test_subquery: &|source| {
                Fact::any(
                    self.iter_rows(source)
                        .map(|row| self.test_row(&bind_row(bindings, source, row), source)),
                )
            },
            reasons: RefCell::default(),
        };
        scope.evaluate_expr(expr)
    }

    fn test_condition(&self, bindings: &[Binding], expr: &Expr) -> Fact {
        match expr {
            Expr::And(operands) => {
                Fact::all(operands.iter().map(|operand| self.test_condition(bindings, operand)))
            }
            Expr::Or(operands) => {
                Fact::any(operands.iter().map(|operand| self.test_condition(bindings, operand)))
            }
            _ => self.evaluate_expr(bindings, expr),
        }
    }

    /// Whether the row of `source` exists and is linked to that of its parent.
    fn test_link(&self, bindings: &[Binding], source: usize) -> Fact {
        let links = self.requirement.plan.sources[source].link.iter();
        let pairs = links.flat_map(|link| link.columns.iter().map(|pair| (link.parent, *pair)));
        let equalities = pairs.map(|(parent, (left, right))| {
            let left = self.read_column(bindings, parent, Some(left));
            let right = self.read_column(bindings, source, Some(right)).with_reasons(&left.reasons);
            Fact {
                value: Value::Bool(left.value != Value::Null && left.value == right.value),
                ..right
            }
        });
        Fact::all(
            equalities.chain(std::iter::once_with(|| self.read_column(bindings, source, None))),
        )
    }

    /// Whether the row of `source` passes its link, its filter and, except for the root, its residual.
    fn test_row(&self, bindings: &[Binding], source: usize) -> Fact {
        let own_source = &self.requirement.plan.sources[source];
        let conjuncts =
            own_source.filter.iter().chain(own_source.residual.iter().filter(|_| source > 0));
        let facts = conjuncts.map(|conjunct| self.test_condition(bindings, conjunct));
        Fact::all([self.test_link(bindings, source)].into_iter().chain(facts))
    }

    /// Binds the partners of the root `row`, and returns whether it matches.
    fn bind_root(&self, row: usize) -> (Vec<Binding>, Fact) {
        let sources = &self.requirement.plan.sources;
        let mut bindings = bind_row(&vec![Binding::default(); sources.len()], 0, row);
        let mut facts = vec![self.test_row(&bindings, 0)];
        for source in
            (1..sources.len()).filter(|&index| self.get_kind(index) != Some(LinkKind::Subquery))
        {
            let mut partner = None;
            let rows = self.iter_rows(source).inspect(|&row| partner = Some(row));
            let fact =
                Fact::any(rows.map(|row| self.test_row(&bind_row(&bindings, source, row), source)));
            bindings[source] = (partner.filter(|_| fact.is_true()), fact.reasons.clone());
            facts.extend((self.get_kind(source) == Some(LinkKind::InnerJoin)).then_some(fact));
        }
        let residual = sources[0].residual.iter().map(|item| self.test_condition(&bindings, item));
        let is_match = Fact::all(facts.into_iter().chain(residual));
        (bindings, is_match)
    }

    pub fn test_root(&self, row: usize) -> Fact {
        self.bind_root(row).1
    }

    /// Whether the root matches, then its fields, then whether each row is one of its witnesses.
    pub fn list_entry_facts(&self, row: usize) -> Vec<Fact> {
        let (plan, (bindings, is_match)) = (self.requirement.plan, self.bind_root(row));
        let mut facts = vec![is_match];
        facts.extend(plan.fields.iter().map(|field| self.evaluate_expr(&bindings, &field.expr)));
        for &field in plan.hashing.iter().flat_map(|hashing| &hashing.fields) {
            facts[1 + field].value = hide_value(&facts[1 + field].value);
        }
        let owners =
            (0..bindings.len()).filter(|&index| self.get_kind(index) != Some(LinkKind::Subquery));
        owners.for_each(|owner| self.add_witness_facts(&bindings, owner, &mut facts));
        facts
    }

    fn add_witness_facts(&self, bindings: &[Binding], parent: usize, facts: &mut Vec<Fact>) {
        for (source, item) in self.requirement.plan.sources.iter().enumerate() {
            let is_child = item
                .link
                .iter()
                .any(|link| link.parent == parent && link.kind == LinkKind::Subquery);
            for row in self.iter_rows(source).filter(|_| is_child) {
                let bindings = bind_row(bindings, source, row);
                facts.push(self.test_row(&bindings, source));
                if facts.last().is_some_and(Fact::is_true) {
                    self.add_witness_facts(&bindings, source, facts);
                }
            }
        }
    }

    pub fn get_sort_key(&self, row: usize) -> (Vec<u8>, Vec<Variable>) {
        let (plan, (bindings, _)) = (self.requirement.plan, self.bind_root(row));
        let (mut values, mut key, mut reasons) =
            (vec![Value::Null; plan.fields.len()], Vec::new(), Vec::new());
        for index in plan.order.iter().map(|item| item.index) {
            let fact = self.evaluate_expr(&bindings, &plan.fields[index].expr);
            values[index] = fact.value;
            reasons.extend(fact.reasons);
        }
        encode_sort_key(&plan.order, &values, &mut key)
            .expect("the values have the types of their sort keys");
        (key, reasons)
    }

    /// Whether the query returns the root `key` within its LIMIT.
    pub fn test_result(&self, key: &[u8]) -> Fact {
        let Some(row) = self.find_root(key) else { return Fact::new(Value::Bool(false)) };
        let is_match = self.test_root(row);
        let Some(limit) = self.requirement.plan.limit.filter(|_| is_match.is_true()) else {
            return is_match;
        };
        let ((sort_key, mut reasons), mut rank) = (self.get_sort_key(row), 0);
        let mut preceding_reasons = reasons.clone();
        for other in self.iter_roots().filter(|&other| other != row) {
            let precedes = std::iter::once_with(|| {
                let (other_key, reasons) = self.get_sort_key(other);
                Fact { value: Value::Bool(other_key < sort_key), reasons }
            });
            let fact = Fact::all([self.test_root(other)].into_iter().chain(precedes));
            rank += u64::from(fact.is_true());
            (if fact.is_true() { &mut preceding_reasons } else { &mut reasons })
                .extend(fact.reasons);
            if rank >= u64::from(limit) {
                return Fact { value: Value::Bool(false), reasons: preceding_reasons };
            }
        }
        is_match.with_reasons(&reasons)
    }

    /// Returns the reasons of each row that lacks the partner which a foreign key of the plan guarantees.
    pub fn list_foreign_key_violations(&self) -> Vec<Vec<Variable>> {
        let (sources, mut violations) = (&self.requirement.plan.sources, Vec::new());
        for (source, item) in sources.iter().enumerate() {
            let Some(link) = item.link.as_ref().filter(|link| link.has_foreign_key) else {
                continue;
            };
            for parent in self.iter_rows(link.parent) {
                let bindings =
                    bind_row(&vec![Binding::default(); sources.len()], link.parent, parent);
                let read_parent = |column| self.read_column(&bindings, link.parent, column);
                let is_null =
                    link.columns.iter().any(|pair| read_parent(Some(pair.0)).value == Value::Null);
                if read_parent(None).is_true() && !is_null {
                    let rows = self.iter_rows(source);
                    let fact = Fact::any(
                        rows.map(|row| self.test_link(&bind_row(&bindings, source, row), source)),
                    );
                    violations.extend(
                        (!fact.is_true())
                            .then(|| read_parent(None).with_reasons(&fact.reasons).reasons),
                    );
                }
            }
        }
        violations
    }
}

fn bind_row(bindings: &[Binding], source: usize, row: usize) -> Vec<Binding> {
    let mut bindings = bindings.to_vec();
    bindings[source] = (Some(row), Vec::new());
    bindings
}
