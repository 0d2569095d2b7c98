//! Finds edits of a database under which several queries have required results, if there are any.
//!
//! The variables are the values and the existence of a finite set of rows. A violated requirement
//! names the variables that it rests on, of which any solution must change one. That becomes a
//! clause for a SAT solver, which proposes the next edits. So the search is exact for those rows and
//! values, unless it reaches `PROPOSAL_COUNT_MAX`.

mod evaluation;
mod variables;

use std::collections::{BTreeMap, BTreeSet, VecDeque};

use batsat::{BasicSolver, Lit, SolverInterface, lbool};
use muster_plan::{MutationPlan, QueryPlan, Value};

use self::evaluation::{Evaluation, Fact};
use self::variables::{Assignment, Variable, Variables};
use crate::{Cell, Database, Edit};

const PROPOSAL_COUNT_MAX: usize = 60_000;

/// What one query must return from `database`, after the edits and then `mutations`.
#[derive(Clone)]
pub struct Requirement<'a> {
    pub plan: &'a QueryPlan,
    pub parameters: &'a [Value],
    pub database: &'a Database,
    pub mutations: Vec<(&'a MutationPlan, &'a [Value])>,
    pub goal: Goal<'a>,
}

#[derive(Clone, Copy)]
pub enum Goal<'a> {
    /// The membership with this window size is as without the edits.
    SameMembership(Option<usize>),
    /// The entry with this key, or its absence, is as without the edits.
    SameEntry(&'a [u8]),
    Returns(&'a [u8]),
    Lacks(&'a [u8]),
    /// The row does not match, whatever the LIMIT. The search is shorter than for `Lacks`.
    Excludes(&'a [u8]),
    /// An edit changes this value.
    Changes(&'a Cell),
    /// No edit changes anything but these values.
    ChangesOnly(&'a [Cell]),
}

impl Requirement<'_> {
    /// Tests `edits` with [`Database::run_query`], which shares no code with the search.
    pub fn is_met(&self, edits: &[Edit]) -> bool {
        let mut edited = self.database.with_edits(edits);
        self.mutations.iter().for_each(|(plan, values)| drop(edited.run_mutation(plan, values)));
        let run_query = |database: &Database| {
            let mut run = database.run_query(self.plan, self.parameters);
            for &field in self.plan.hashing.iter().flat_map(|hashing| &hashing.fields) {
                run.entries.iter_mut().for_each(|entry| entry[field] = hide_value(&entry[field]));
            }
            run
        };
        let find_entry = |database, key: &[u8]| {
            let mut entries = run_query(database).get_membership(None).0.into_iter();
            entries.find(|entry| {
                self.plan.get_entry_key(entry).is_ok_and(|entry_key| entry_key == key)
            })
        };
        let is_returned = |key: &[u8]| {
            edited
                .run_query(self.plan, self.parameters)
                .get_result()
                .iter()
                .any(|row| row.key == key)
        };
        let is_update = |edit: &Edit, cell: &Cell| matches!(edit, Edit::Update(own, _) if (&own.table, &own.key, &own.column) == (&cell.table, &cell.key, &cell.column));
        match self.goal {
            Goal::SameMembership(size) => {
                run_query(&edited).get_membership(size)
                    == run_query(self.database).get_membership(size)
            }
            Goal::SameEntry(key) => find_entry(&edited, key) == find_entry(self.database, key),
            Goal::Returns(key) => is_returned(key),
            Goal::Lacks(key) => !is_returned(key),
            Goal::Excludes(key) => edited
                .run_query(self.plan, self.parameters)
                .get_unlimited_result()
                .iter()
                .all(|row| row.key != key),
            Goal::Changes(cell) => edits.iter().any(|edit| is_update(edit, cell)),
            Goal::ChangesOnly(cells) => {
                edits.iter().all(|edit| cells.iter().any(|cell| is_update(edit, cell)))
            }
        }
    }
}

/// A hash shows at most whether `value` is NULL.
fn hide_value(value: &Value) -> Value {
    Value::Bool(*value == Value::Null)
}

/// A root row without the edits.
struct OriginalRow {
    facts: Vec<Fact>,
    is_member: bool,
}

struct Constraint<'a> {
    requirement: &'a Requirement<'a>,
    rows: Vec<OriginalRow>,
    /// The sort key of the last member, if other rows match too.
    boundary: Option<Vec<u8>>,
}

struct Solver<'a> {
    variables: Variables,
    constraints: Vec<Constraint<'a>>,
    clauses: BasicSolver,
    /// The literal of each value of a variable. The first, `None`, leaves it unchanged.
    choices: BTreeMap<Variable, Vec<(Lit, Option<Value>)>>,
    /// `None` if every variable is.
    editable: Option<BTreeSet<Variable>>,
    requirements: &'a [Requirement<'a>],
}

/// Returns edits that meet all requirements of one of `alternatives`, with rows and values from
/// `samples`. The searches take turns, because one that has no solution can be long.
pub fn find_edits(alternatives: &[Vec<Requirement>], samples: &[&Database]) -> Option<Vec<Edit>> {
    let mut solvers = VecDeque::new();
    for has_new_rows in [false, true] {
        solvers.extend(alternatives.iter().map(|alternative| {
            Solver::new(alternative, Variables::new(alternative, samples, has_new_rows))
        }));
    }
    for _ in 0..PROPOSAL_COUNT_MAX {
        let mut solver = solvers.pop_front()?;
        let Some(assignment) = solver.propose_assignment() else { continue };
        if solver.check_assignment(&assignment) {
            let edits = solver.variables.list_edits(&assignment);
            assert!(
                solver.requirements.iter().all(|requirement| requirement.is_met(&edits)),
                "{edits:?} is no solution"
            );
            return Some(edits);
        }
        solvers.push_back(solver);
    }
    None
}

impl<'a> Solver<'a> {
    fn new(requirements: &'a [Requirement<'a>], variables: Variables) -> Self {
        let constraints = requirements
            .iter()
            .map(|requirement| Constraint::new(requirement, &variables))
            .collect();
        let editable = requirements.iter().find_map(|requirement| match requirement.goal {
            Goal::ChangesOnly(cells) => {
                Some(cells.iter().filter_map(|cell| variables.find_variable(cell)).collect())
            }
            _ => None,
        });
        let (clauses, choices) = Default::default();
        Self { variables, constraints, clauses, choices, editable, requirements }
    }

    /// Returns whether `assignment` is a solution, and adds a clause for each violation.
    fn check_assignment(&mut self, assignment: &Assignment) -> bool {
        let violations = Vec::from_iter(self.constraints.iter().flat_map(|constraint| {
            constraint.list_violations(&Evaluation::new(
                constraint.requirement,
                &self.variables,
                assignment,
            ))
        }));
        let is_solution = violations.is_empty();
        violations.into_iter().for_each(|reasons| self.exclude_values(reasons, assignment));
        is_solution
    }

    /// Each variable takes its first value whose literal is true. `None` if the clauses exclude all.
    fn propose_assignment(&mut self) -> Option<Assignment> {
        (self.clauses.solve_limited(&[]) == lbool::TRUE).then(|| {
            let edits = self.choices.iter().filter_map(|(&variable, choices)| {
                let choice =
                    choices.iter().find(|choice| self.clauses.value_lit(choice.0) == lbool::TRUE);
                Some((variable, choice?.1.clone()?))
            });
            edits.collect()
        })
    }

    /// Requires one of `reasons` to have another value than in `assignment`.
    fn exclude_values(&mut self, reasons: Vec<Variable>, assignment: &Assignment) {
        let literals =
            reasons.into_iter().map(|reason| !self.get_literal(reason, assignment.get(&reason)));
        let mut clause = literals.collect();
        self.clauses.add_clause_reuse(&mut clause);
    }

    fn get_literal(&mut self, variable: Variable, value: Option<&Value>) -> Lit {
        let choices = self.choices.entry(variable).or_insert_with(|| {
            let edits = self.variables.list_values(variable).into_iter().filter(|value| {
                let is_edit = |requirement: &Requirement| {
                    self.variables.is_edit(requirement.database, variable, value)
                };
                self.editable.as_ref().is_none_or(|editable| editable.contains(&variable))
                    && self.requirements.iter().any(is_edit)
            });
            // The solver prefers to leave a variable unchanged.
            let choices = Vec::from_iter([None].into_iter().chain(edits.map(Some)).map(|value| {
                (Lit::new(self.clauses.new_var(lbool::new(value.is_none()), true), true), value)
            }));
            self.clauses.add_clause_reuse(&mut choices.iter().map(|choice| choice.0).collect());
            choices
        });
        let choice = choices.iter().find(|choice| choice.1.as_ref() == value);
        choice.expect("an assignment has only values of `choices`").0
    }
}

impl<'a> Constraint<'a> {
    fn new(requirement: &'a Requirement<'a>, variables: &Variables) -> Self {
        let assignment = Assignment::new();
        let evaluation = Evaluation::new(requirement, variables, &assignment);
        let matches = evaluation.iter_roots().filter(|&row| evaluation.test_root(row).is_true());
        let mut members = Vec::from_iter(matches.map(|row| (evaluation.get_sort_key(row).0, row)));
        members.sort_unstable();
        let mut boundary = None;
        if let Goal::SameMembership(Some(size)) = requirement.goal
            && size < members.len()
        {
            members.truncate(size);
            boundary = Some(members.last().map(|last| last.0.clone()).unwrap_or_default());
        }
        let create_row = |row| OriginalRow {
            facts: evaluation.list_entry_facts(row),
            is_member: members.iter().any(|member| member.1 == row),
        };
        Self { requirement, rows: evaluation.iter_roots().map(create_row).collect(), boundary }
    }

    /// Returns the variables that each violation rests on.
    fn list_violations(&self, evaluation: &Evaluation) -> Vec<Vec<Variable>> {
        let mut violations = Vec::new();
        match self.requirement.goal {
            Goal::SameMembership(_) => {
                violations = evaluation.list_foreign_key_violations();
                violations.extend(
                    evaluation.iter_roots().filter_map(|row| self.check_row(evaluation, row)),
                );
                if self.boundary.is_some() {
                    let others = evaluation.iter_roots().filter(|&row| !self.rows[row].is_member);
                    let has_more = Fact::any(others.map(|row| evaluation.test_root(row)));
                    violations.extend((!has_more.is_true()).then_some(has_more.reasons));
                }
            }
            Goal::SameEntry(key) => violations
                .extend(evaluation.find_root(key).and_then(|row| self.check_row(evaluation, row))),
            goal @ (Goal::Returns(key) | Goal::Lacks(key)) => {
                let is_returned = evaluation.test_result(key);
                let is_violated = is_returned.is_true() != matches!(goal, Goal::Returns(_));
                violations.extend(is_violated.then_some(is_returned.reasons));
            }
            Goal::Excludes(key) => {
                let is_match = evaluation.find_root(key).map(|row| evaluation.test_root(row));
                violations.extend(is_match.filter(Fact::is_true).map(|is_match| is_match.reasons));
            }
            Goal::ChangesOnly(_) => {}
            Goal::Changes(cell) => {
                let variable = evaluation.variables.find_variable(cell);
                let is_changed = variable.is_some_and(|variable| evaluation.is_changed(variable));
                violations.extend((!is_changed).then(|| Vec::from_iter(variable)));
            }
        }
        violations
    }

    fn check_row(&self, evaluation: &Evaluation, row: usize) -> Option<Vec<Variable>> {
        if self.rows[row].is_member {
            let mut pairs = evaluation.list_entry_facts(row).into_iter().zip(&self.rows[row].facts);
            return pairs
                .find(|(candidate, original)| candidate.value != original.value)
                .map(|pair| pair.0.reasons);
        }
        let is_match = Some(evaluation.test_root(row)).filter(Fact::is_true)?;
        let Some(boundary) = &self.boundary else { return Some(is_match.reasons) };
        let (sort_key, reasons) = evaluation.get_sort_key(row);
        (sort_key < *boundary).then(|| [is_match.reasons, reasons].concat())
    }
}
