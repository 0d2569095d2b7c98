//! Mutation plans: the SQL that the server runs, and the effect that the device predicts.

use serde::{Deserialize, Serialize};

use crate::{DefinitionId, Expr, Name, Parameter, QualifiedName, RowScope, Table, Value};

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct MutationPlan {
    pub id: DefinitionId,
    pub name: Name,
    pub parameters: Vec<Parameter>,
    pub statements: Vec<Statement>,
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub policy_role: Option<PolicyRole>,
    /// Its guard suffices for a write from a lost history. The id does not cover it, so that it also
    /// counts for the writes that are older than the annotation.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub applies_after_restore: bool,
    /// The names of `-- shared transaction:`, each possibly after its schema. The id does not cover them either.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub shared_functions: Vec<Vec<String>>,
    /// Those of `-- no version:`, likewise.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub versionless_functions: Vec<Vec<String>>,
    /// Empty unless it is the result of [`Self::create_transaction`].
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub calls: Vec<crate::CalledMutation>,
}

impl MutationPlan {
    /// Whether the parameter at `index` is an argument that is no part of the primary key of an existing row.
    pub fn may_be_version(&self, index: usize) -> bool {
        let mut lookups = self.statements.iter().flat_map(|statement| {
            statement.rows.iter().skip((statement.action == Action::Insert).into())
        });
        !self.parameters[index].is_claim
            && !lookups.any(|lookup| {
                lookup.key.iter().any(|key| key.contains(|part| *part == Expr::Parameter(index)))
            })
    }
}

/// The database role under which a mutation runs.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct PolicyRole {
    pub name: String,
    /// The tables that the mutation may use only while the role's policies apply to them.
    pub tables: Vec<QualifiedName>,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Statement {
    /// The statement with its guard. `$n` is `parameters[n - 1]`.
    pub sql: String,
    pub action: Action,
    /// The rows that expressions read. `rows[0]` is the target, as it was before the statement.
    /// A call has none.
    pub rows: Vec<RowLookup>,
    /// `(column of rows[0], value)`, with the assignment cast included. An insert lists every
    /// column of the table, with its constant default or `Unknown` if the statement omits it.
    pub assignments: Vec<(usize, Expr)>,
    /// `(index into assignments, value)` for those that read the server's clock, as `now()` does.
    /// The parameter after the mutation's last is the device's clock. The id does not cover them.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub predictions: Vec<(usize, Expr)>,
    /// The indexes of the assignments whose value is the constant or the NULL that the column had as its
    /// default at the deployment. The id does not cover them.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub default_assignments: Vec<usize>,
    /// The generated columns that read an updated one. The id does not cover them.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub generated_columns: Vec<Name>,
    /// The views, partitions and parent tables that it reads, whose rows are written under another
    /// name. The id does not cover them. It is `None` if the statement reads only the tables of
    /// `rows` and none is such, or if release 5416902 or an earlier one has compiled it.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub indirect_relations: Option<Vec<Name>>,
    /// `None` for exactly one.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub row_count: Option<RowCount>,
    /// With `-- rows: all`, the parameters that list the keys: one array, or any number of scalars. The
    /// statement must affect a row for each distinct value. A list can be empty, so `row_count` is `Any`.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub listed_keys: Vec<usize>,
    /// Present if its FROM has the elements of an argument. Its `device_form` is then that for one element, which
    /// [`MutationPlan::expand_elements`] repeats.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub element_source: Option<crate::ElementSource>,
    /// Of `-- else reject:`, in place of `no_row`. The id does not cover it.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub rejection_code: Option<Name>,
    /// If it was a WITH query whose row is read, the RETURNING clause that stores that row in a setting. The id does not cover it.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub returning_clause: Option<String>,
    /// If it reads such a row, the SQL that runs. It takes the row from that setting, where `sql` has the row's table
    /// for the analyses. The id does not cover it.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub executed_sql: Option<String>,
    /// Likewise if the parts of its statement with WITH run combined. The id does not cover it.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub combined_sql: Option<String>,
    /// It was a WITH query, and the next statement is a further part of the same statement. The id does not cover it.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub is_continued: bool,
    /// It is a SELECT without a call, which only tests its conditions.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub is_guard_only: bool,
    /// `row_count` comes from an annotation. Only the deployment that has compiled the plan knows this.
    #[serde(skip)]
    pub is_row_count_declared: bool,
    /// Present unless the statement changes the row with its key or is rejected. A device then
    /// predicts it for the rows that it can show to meet these conditions, which read only the target.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub filter: Option<Vec<Expr>>,
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub conflict: Option<Conflict>,
    /// The statement from which a device predicts values, if that differs: it also has the type
    /// modifiers, the columns of opaque types and the calls of [`crate::resolve_write_call`]. It has
    /// no SQL. The id and the access check do not cover it, and a device of 0.3.0 ignores it.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub device_form: Option<Box<Statement>>,
}

/// How many rows a statement may affect without rejecting its mutation.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum RowCount {
    AtLeastOne,
    Any,
}

/// The ON CONFLICT clause of an insert. A row that DO NOTHING skips counts as affected.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Conflict {
    /// For each unique key that can conflict, the update of the row that has it. They have no SQL.
    pub updates: Vec<Statement>,
    /// DO UPDATE, as opposed to DO NOTHING.
    pub is_update: bool,
}

impl Statement {
    /// Whether the relation `name` may show rows that are written under another name.
    pub fn may_read_indirectly(&self, name: &Name) -> bool {
        match &self.indirect_relations {
            Some(names) => names.contains(name),
            None => self.rows.iter().all(|row| row.table.name.name != *name),
        }
    }

    pub fn get_device_form(&self) -> &Statement {
        self.device_form.as_deref().unwrap_or(self)
    }

    pub fn get_table(&self) -> Option<&Table> {
        self.rows.first().map(|target| &target.table)
    }

    /// Whether the parameters give the primary key of a target.
    pub fn has_key(&self) -> bool {
        let is_unknown = |expr: &Expr| matches!(expr, Expr::Literal(Value::Unknown, _));
        self.rows.first().is_some_and(|target| !target.key.iter().any(is_unknown))
    }

    /// `None` without [`Self::has_key`], and if the evaluation fails, as the statement then does too.
    pub fn evaluate_key(&self, parameters: &[Value]) -> Option<Vec<Value>> {
        let target = self.rows.first().filter(|_| self.has_key())?;
        target
            .key
            .iter()
            .map(|expr| expr.evaluate(&RowScope { row: &[], parameters }).ok())
            .collect()
    }

    /// Whether it rejects a write for which it finds too few rows.
    pub fn needs_rows(&self) -> bool {
        self.row_count != Some(RowCount::Any)
            || !self.listed_keys.is_empty()
            || self.element_source.as_ref().is_some_and(|source| source.is_counted)
    }

    /// Whether it can change a row that exists.
    pub fn changes_existing_rows(&self) -> bool {
        self.action != Action::Insert
            || self.conflict.as_ref().is_some_and(|conflict| conflict.is_update)
    }

    /// Whether it changes exactly the row with its key, or is rejected.
    pub fn is_plain(&self) -> bool {
        self.has_key() && self.row_count.is_none() && self.conflict.is_none()
    }

    /// The statement and the updates of its conflict clause.
    pub fn iter_branches(&self) -> impl Iterator<Item = &Statement> {
        [self].into_iter().chain(self.conflict.iter().flat_map(|item| &item.updates))
    }

    pub fn find_prediction(&self, assignment: usize) -> Option<&Expr> {
        self.predictions.iter().find(|(index, _)| *index == assignment).map(|(_, expr)| expr)
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Action {
    Insert,
    Update,
    Delete,
    /// SELECT or CALL of the application's functions, whose effect a device cannot predict.
    Call,
}

/// One row, identified by its primary key.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct RowLookup {
    pub table: Table,
    /// One expression per key column. The target's read only parameters and literals; the others
    /// may also read earlier rows. Any can be `Unknown`.
    pub key: Vec<Expr>,
}
