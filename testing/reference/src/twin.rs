//! Searches for a *twin*: a database that gives a device the same memberships as the real one, and
//! in which a promise forbids a row that the real one returns. A node sends nothing but memberships,
//! so no device can tell the two apart. `journal/overlay-conflicts.md` has the proof.

use muster_plan::{MutationPlan, Name, QueryPlan, RowScope, Table, Type, Value};
use rand::rngs::SmallRng;
use rand::seq::{IndexedRandom, IteratorRandom};
use rand::{Rng, SeedableRng};

use crate::{Database, RowChange, RowValues};

const WALK_COUNT: usize = 400;
const EDIT_COUNT_PER_WALK: usize = 60;
const UNUSED_KEY: Value = Value::Int(1 << 30);

/// One value of one row.
#[derive(Clone, Debug)]
pub struct Cell {
    pub table: Name,
    pub key: Vec<Value>,
    pub column: Name,
}

/// A difference between a twin and the real database.
#[derive(Clone, Debug)]
pub enum Edit {
    Update(Cell, Value),
    Put(Name, RowValues),
    Delete(Name, Vec<Value>),
}

/// One row of one query at one position.
pub struct TwinSearch<'a> {
    pub plan: &'a QueryPlan,
    pub database: &'a Database,
    /// The databases from which edits take their rows and values.
    pub samples: Vec<&'a Database>,
    /// Whether the memberships at this position and at later ones are equal after the edits.
    pub keeps_memberships: &'a dyn Fn(&[Edit]) -> bool,
    /// Whether the query returns the row from a database once the pending writes are applied to it.
    pub is_returned: &'a dyn Fn(&Database) -> bool,
}

impl Cell {
    /// Whether a join or a subquery of `plan` compares this column.
    pub fn is_link(&self, plan: &QueryPlan) -> bool {
        let is_column = |source: usize, column: usize| {
            let table = &plan.sources[source].table;
            table.name.name == self.table && table.columns[column].name == self.column
        };
        plan.sources.iter().enumerate().any(|(index, source)| {
            source.link.iter().any(|link| {
                let mut pairs = link.columns.iter();
                pairs.any(|&(left, right)| is_column(link.parent, left) || is_column(index, right))
            })
        })
    }
}

impl Database {
    pub fn with_edits(&self, edits: &[Edit]) -> Self {
        let mut database = self.clone();
        for edit in edits {
            match edit {
                Edit::Update(Cell { table, key, column }, value) => {
                    let old = database.get_row(table, key).cloned();
                    let new = old.as_ref().map(|old| {
                        let cells = self.get_table(table).columns.iter().zip(old.iter());
                        cells.map(
                            |(candidate, old)| if candidate.name == *column { value } else { old },
                        )
                    });
                    let new = new.map(|values| values.cloned().collect());
                    database.apply_change(RowChange { table: table.clone(), old, new });
                }
                Edit::Put(table, row) => {
                    let new = Some(row.clone());
                    database.apply_change(RowChange { table: table.clone(), old: None, new });
                }
                Edit::Delete(table, key) => drop(database.delete_row(table, key)),
            }
        }
        database
    }
}

impl TwinSearch<'_> {
    /// Whether the row matches only through `links`, which other writers have changed. In the twin
    /// they lead elsewhere, so the row was reassigned and must leave.
    pub fn has_reassignment_twin(&self, links: &[Cell]) -> bool {
        let choose_edit = |rng: &mut SmallRng| {
            let cell = links.choose(rng)?;
            let row = self.choose_row(rng, &cell.table)?;
            let value = match self.database.get_value(&cell.table, &row, &cell.column) {
                &Value::Int(id) if rng.random() => Value::Int(rng.random_range(0..=id.max(2))),
                value => value.clone(),
            };
            Some(Edit::Update(cell.clone(), value))
        };
        !links.is_empty() && self.find_twin(choose_edit, |_| true)
    }

    /// Whether a twin in which `link` has another value does not return the row, for any reason.
    /// Another writer has changed `link` since the row was last an entry, and the row depends on it.
    pub fn has_twin_without_link(&self, link: &Cell, root_key: &[Value]) -> bool {
        let Cell { table, key, column } = link;
        let Some(row) = self.database.get_row(table, key) else { return false };
        let root_table = &self.plan.sources[0].table.name.name;
        let targets = [(root_table, root_key.to_vec()), (table, key.clone())];
        // Another link alone changes a membership, so a second edit gives the row a reason to leave.
        let choose_edits = |rng: &mut SmallRng| {
            let other_row = self.choose_row(rng, table)?;
            let [value, other] =
                [row, &other_row].map(|item| self.database.get_value(table, item, column));
            let relink = (other != value).then(|| Edit::Update(link.clone(), other.clone()))?;
            Some([self.choose_edit(rng, &targets)?, relink])
        };
        // No pending write concerns a copy of the linked row.
        let link_to_copy = |table: &Table| {
            let (name, value) =
                (&table.name.name, self.database.get_value(&link.table, row, column));
            let mut copy = self.database.get_row(name, std::slice::from_ref(value))?.to_vec();
            copy[self.database.get_table(name).key[0]] = UNUSED_KEY;
            Some([Edit::Put(name.clone(), copy.into()), Edit::Update(link.clone(), UNUSED_KEY)])
        };
        let mut rng = SmallRng::seed_from_u64(0);
        let random_edits =
            (0..WALK_COUNT * EDIT_COUNT_PER_WALK).filter_map(|_| choose_edits(&mut rng));
        let copies = self.plan.sources.iter().filter_map(|source| link_to_copy(&source.table));
        copies.chain(random_edits).any(|edits| {
            !(self.is_returned)(&self.database.with_edits(&edits))
                && (self.keeps_memberships)(&edits)
        })
    }

    /// Whether a twin returns the row only with the `rejected` mutations, each with its parameters.
    /// Showing the row there shows a rejected write.
    pub fn has_rejection_twin(&self, rejected: &[(&MutationPlan, &[Value])]) -> bool {
        let mut targets = Vec::new();
        for &(plan, parameters) in rejected {
            let scope = RowScope { row: &[], parameters };
            targets.extend(plan.statements.iter().filter_map(|statement| {
                let target = statement.rows.first()?;
                let key = target.key.iter().map(|expr| expr.evaluate(&scope).ok());
                Some((&target.table.name.name, key.collect::<Option<Vec<_>>>()?))
            }));
        }
        let is_admitted = |twin: &Database| {
            let mut twin = twin.clone();
            rejected
                .iter()
                .for_each(|(plan, parameters)| drop(twin.run_mutation(plan, parameters)));
            (self.is_returned)(&twin)
        };
        !rejected.is_empty() && self.find_twin(|rng| self.choose_edit(rng, &targets), is_admitted)
    }

    /// Takes random walks through the databases that pass `is_valid` and have the device's
    /// memberships, until one does not return the row.
    fn find_twin(
        &self,
        choose_edit: impl Fn(&mut SmallRng) -> Option<Edit>,
        is_valid: impl Fn(&Database) -> bool,
    ) -> bool {
        let mut rng = SmallRng::seed_from_u64(0);
        (0..WALK_COUNT).any(|_| {
            let mut edits = Vec::new();
            (0..EDIT_COUNT_PER_WALK).filter_map(|_| choose_edit(&mut rng)).any(|edit| {
                edits.push(edit);
                let twin = self.database.with_edits(&edits);
                if !is_valid(&twin) || !(self.keeps_memberships)(&edits) {
                    edits.pop();
                    return false;
                }
                !(self.is_returned)(&twin)
            })
        })
    }

    fn choose_row(&self, rng: &mut SmallRng, table: &str) -> Option<RowValues> {
        self.samples.choose(rng)?.iter_rows(table).choose(rng).cloned()
    }

    fn choose_value(&self, rng: &mut SmallRng, table: &Table, index: usize) -> Option<Value> {
        let (name, column) = (&table.name.name, &table.columns[index]);
        let row = self.choose_row(rng, name)?;
        Some(match self.database.get_value(name, &row, &column.name) {
            _ if column.is_nullable && rng.random_bool(0.2) => Value::Null,
            _ if column.value_type == Type::TimestampTz && rng.random() => {
                Value::Timestamp(-rng.random_range(1..100))
            }
            Value::Int(_) if rng.random() => Value::Int(rng.random_range(0..4)),
            Value::Int(_) if column.name.ends_with("_id") && rng.random() => {
                let parent = &self.plan.sources.choose(rng)?.table.name.name;
                let key = self.database.get_key(parent, &self.choose_row(rng, parent)?);
                key.into_iter().find(|value| matches!(value, Value::Int(_)))?
            }
            Value::Bool(_) => Value::Bool(rng.random()),
            value => value.clone(),
        })
    }

    /// Half of the edits concern one of `targets`, which are tables and keys.
    fn choose_edit(&self, rng: &mut SmallRng, targets: &[(&Name, Vec<Value>)]) -> Option<Edit> {
        let source = self.plan.sources.choose(rng)?;
        let (table, name) = (&source.table, source.table.name.name.clone());
        let mut row = self.choose_row(rng, &name)?.to_vec();
        let target = targets.iter().filter(|target| *target.0 == name).choose(rng);
        if let Some((_, key)) = target.filter(|_| rng.random()) {
            let indexes = self.database.get_table(&name).key.iter();
            indexes.zip(key).for_each(|(&index, value)| row[index] = value.clone());
        }
        let key = self.database.get_key(&name, &row);
        let index = rng.random_range(0..table.columns.len());
        Some(if !table.key.contains(&index) {
            let cell = Cell { table: name, key, column: table.columns[index].name.clone() };
            Edit::Update(cell, self.choose_value(rng, table, index)?)
        } else if rng.random() || source.link.iter().any(|link| link.has_foreign_key) {
            Edit::Put(name, row.into())
        } else {
            Edit::Delete(name, key)
        })
    }
}
