//! Resolves the names and types of one statement.
//!
//! In a bound [`Expr`], a [`ColumnRef`] names a [`Relation`] and a column of its [`TableSchema`],
//! and [`Expr::Exists`] names a [`Block`]. The planners renumber both.

mod clock;
mod coercion;
mod collation;
mod delegation;
mod device_clock;
mod device_form;
mod expression;
mod from;
mod internal_calls;
mod overloads;
mod sources;
mod subquery;
mod writes;

use std::collections::{BTreeMap, BTreeSet};

use muster_plan::{ColumnRef, Expr, Type, Value};

pub(crate) use collation::{CollationUse, Derivation};
pub(crate) use delegation::CLOCK_LITERALS;
pub(crate) use from::check_table_is_streamed;
pub(crate) use internal_calls::{FAILURE, JSON_ROW, NULL_ON_ERROR, SUBQUERY_COLUMN};
pub(crate) use overloads::DeclaredType;
use subquery::Polarity;
pub(crate) use writes::replace_excluded;

use crate::diagnostic::{Problem, Result};
use crate::expr_tree::collect_columns;
use crate::schema::{ColumnDefault, ColumnSchema, Schema, TableSchema};
use crate::syntax::{SelectItem, infer_name};

/// One table in a FROM clause, or the target of a mutation.
#[derive(Clone, Debug)]
pub(crate) struct Relation<'a> {
    pub table: &'a TableSchema,
    pub alias: String,
    pub line: usize,
    /// The conjuncts of ON, if the relation is the nullable side of a left join.
    pub left_join: Option<Vec<Expr>>,
}

/// The FROM and WHERE of a statement or a subquery.
#[derive(Clone, Debug)]
pub(crate) struct Block {
    pub relations: Vec<usize>,
    /// The conjuncts of WHERE and of the inner joins.
    pub conjuncts: Vec<Expr>,
}

/// A bound expression. `value_type` is `None` only for a string literal, NULL or a parameter whose
/// type follows from its context, and for an expression that only the server can evaluate.
#[derive(Clone, Debug)]
pub(crate) struct Typed {
    pub expr: Expr,
    pub value_type: Option<Type>,
    pub collation: Derivation,
    /// `value_type` does not tell `varchar` from `text`, but beside a `char(n)` they resolve differently.
    pub is_varchar: bool,
    pub declared_type: DeclaredType,
    pub line: usize,
}

/// The names that one query level makes visible.
#[derive(Clone, Default)]
struct Namespace {
    relations: Vec<usize>,
    /// The columns that `*` expands to, which are also the ones that need no qualifier.
    columns: Vec<ColumnRef>,
    /// The columns of a mutation's functions and subqueries in FROM.
    values: Vec<sources::NamedValue>,
    /// The tables inside those subqueries.
    hidden_relations: Vec<usize>,
}

#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum Mode {
    /// The node evaluates every expression exactly, or has PostgreSQL evaluate it.
    Query,
    /// An expression that only the server can evaluate becomes `Unknown`.
    Mutation,
}

#[derive(Clone)]
pub(crate) struct Binder<'a> {
    schema: &'a Schema,
    mode: Mode,
    /// The query result that the FROM of a derived query names.
    parent: Option<&'a TableSchema>,
    pub relations: Vec<Relation<'a>>,
    pub blocks: Vec<Block>,
    /// Each parameter's type, once a use has determined it.
    pub parameter_types: Vec<Option<Type>>,
    /// The outermost query level is first.
    namespaces: Vec<Namespace>,
    bound_node_count: usize,
    /// The columns whose NOT NULL constraints the bound expressions rely on.
    pub non_null_columns: BTreeSet<ColumnRef>,
    /// The generated columns that are read, with the expression in the place of each.
    pub generated_columns: BTreeMap<ColumnRef, Expr>,
    /// The columns that the SQL casts to another type than text.
    pub cast_columns: BTreeSet<ColumnRef>,
    /// Each outer column that a subquery names without a qualifier, with the relations of that subquery.
    pub unqualified_outer_columns: Vec<(ColumnRef, Vec<usize>)>,
    /// How many calls outside subqueries were left to the server and could be aggregates.
    /// A SELECT with an aggregate has a row even if its WHERE matches none.
    pub possible_aggregate_count: usize,
    /// One such call in a subquery may read only outer columns, and so aggregate the rows of an outer query.
    pub may_aggregate_outer_rows: bool,
    pub access_rules: crate::access::AccessRules,
    /// See [`crate::access::Statement::opaque_parameters`].
    pub opaque_parameters: BTreeSet<usize>,
    /// While a value is predicted, the type that `now()` has.
    clock_type: Option<Type>,
    /// The parameter that `auth.uid()` stands for in a column's default.
    pub subject_parameter: Option<usize>,
    /// It binds a [`muster_plan::Statement::device_form`].
    pub is_device_form: bool,
    /// Those of the last parameters, which the device computes. `None` outside a derived query.
    pub formulas: Option<Vec<muster_plan::Formula>>,
    /// The function in the statement's FROM.
    pub element_source: Option<muster_plan::ElementSource>,
    /// The statement's FROM has a subquery with any number of rows.
    pub has_unknown_rows: bool,
    /// The line and the conjuncts of each subquery in a FROM that can fail on a row.
    pub fallible_sources: Vec<(usize, Vec<Expr>)>,
}

impl Typed {
    pub fn new(expr: Expr, value_type: Type, line: usize) -> Self {
        Self { value_type: Some(value_type), ..Self::create_untyped(expr, line) }
    }

    fn create_untyped(expr: Expr, line: usize) -> Self {
        let (collation, declared_type) = (Derivation::Default, DeclaredType::Base);
        Self { expr, value_type: None, collation, is_varchar: false, declared_type, line }
    }

    pub fn create_unknown(line: usize) -> Self {
        Self::create_untyped(Expr::Literal(Value::Unknown, Type::Text(None)), line)
    }

    /// Whether the evaluator lacks the operators of its type.
    fn has_foreign_type(&self) -> bool {
        matches!(
            self.value_type.as_ref().map(Type::get_scalar_type),
            Some(Type::Char(_) | Type::Other(_))
        )
    }

    fn is_unknown(&self) -> bool {
        self.value_type.is_none() && matches!(self.expr, Expr::Literal(Value::Unknown, _))
    }
}

impl<'a> Binder<'a> {
    pub fn new(
        schema: &'a Schema,
        mode: Mode,
        parent: Option<&'a TableSchema>,
        parameter_types: Vec<Option<Type>>,
    ) -> Self {
        Self {
            schema,
            mode,
            parent,
            relations: Vec::new(),
            blocks: Vec::new(),
            parameter_types,
            namespaces: Vec::new(),
            bound_node_count: 0,
            non_null_columns: BTreeSet::new(),
            generated_columns: BTreeMap::new(),
            cast_columns: BTreeSet::new(),
            unqualified_outer_columns: Vec::new(),
            possible_aggregate_count: 0,
            may_aggregate_outer_rows: false,
            access_rules: Default::default(),
            opaque_parameters: BTreeSet::new(),
            clock_type: None,
            subject_parameter: None,
            is_device_form: false,
            formulas: None,
            element_source: None,
            has_unknown_rows: false,
            fallible_sources: Vec::new(),
        }
    }

    pub fn is_mutation(&self) -> bool {
        self.mode == Mode::Mutation
    }

    pub fn get_schema(&self) -> &'a Schema {
        self.schema
    }

    pub fn get_column(&self, column: ColumnRef) -> &'a ColumnSchema {
        &self.relations[column.source].table.columns[column.column]
    }

    /// Whether `expr` may be NULL. The answer is `true` when in doubt.
    pub fn is_nullable(&self, expr: &Expr) -> bool {
        match expr {
            Expr::Literal(value, _) => matches!(value, Value::Null | Value::Unknown),
            Expr::Column(column) => {
                self.get_column(*column).is_nullable
                    || self.relations[column.source].left_join.is_some()
            }
            Expr::Exists(_) | Expr::IsNull(_) => false,
            Expr::Not(operand) => self.is_nullable(operand),
            Expr::Cast { operand, .. } => self.is_nullable(operand),
            Expr::And(operands) | Expr::Or(operands) => {
                operands.iter().any(|operand| self.is_nullable(operand))
            }
            Expr::Compare { left, right, .. } => self.is_nullable(left) || self.is_nullable(right),
            Expr::Case { branches, otherwise } => {
                expr.catches_errors()
                    || self.is_nullable(otherwise)
                    || branches.iter().any(|(_, result)| self.is_nullable(result))
            }
            Expr::Call { function: muster_plan::Function::Coalesce, arguments, .. } => {
                arguments.iter().all(|argument| self.is_nullable(argument))
            }
            _ => true,
        }
    }

    /// Whether `expr` cannot be NULL. If so, the plan records the constraints that guarantee it.
    pub fn rely_on_not_null(&mut self, expr: &Expr) -> bool {
        // Nodes check the constraints only of the plans that they run.
        let is_guaranteed =
            !self.is_nullable(expr) && (self.parent.is_none() || !expr.has_column());
        for column in collect_columns(expr) {
            if is_guaranteed && !self.get_column(column).is_nullable {
                self.non_null_columns.insert(column);
            }
        }
        is_guaranteed
    }

    /// Binds a select list. Each output has its name, unless it is an expression without an alias.
    pub fn bind_items(&mut self, items: &[SelectItem]) -> Result<Vec<(Option<String>, Typed)>> {
        let mut outputs = Vec::new();
        for item in items {
            match item {
                SelectItem::Expression { node, alias } => {
                    outputs.push((alias.clone().or_else(|| infer_name(node)), self.bind(node)?));
                }
                SelectItem::Wildcard { qualifier, line }
                    if !self.list_values(qualifier).is_empty() =>
                {
                    if qualifier.is_empty() && !self.expand_wildcard(qualifier, *line)?.is_empty() {
                        let message = "* is not supported for both a table and a WITH query";
                        return Err(Problem::unsupported(*line, message, "list the columns"));
                    }
                    outputs.extend(self.list_values(qualifier));
                }
                SelectItem::Wildcard { qualifier, line } => {
                    for column in self.expand_wildcard(qualifier, *line)? {
                        let typed = self.read_column(column, *line);
                        let name = self.get_column(column).name.to_string();
                        outputs.push((Some(name), self.leave_to_server(typed, *line)?));
                    }
                }
            }
        }
        Ok(outputs)
    }

    /// The columns of `qualifier.*`, or of `*` if `qualifier` is empty.
    pub fn expand_wildcard(&self, qualifier: &[String], line: usize) -> Result<Vec<ColumnRef>> {
        Ok(match qualifier.is_empty() {
            true => self.namespaces.last().map_or_else(Vec::new, |names| names.columns.clone()),
            false => self.list_columns(self.find_relation(qualifier, line)?),
        })
    }

    /// In a mutation, replaces the refusal of an unsupported expression with `Unknown`.
    fn leave_to_server(&self, result: Result<Typed>, line: usize) -> Result<Typed> {
        match result {
            Err(problem) if problem.is_unsupported && self.mode == Mode::Mutation => {
                Ok(Typed::create_unknown(line))
            }
            result => result,
        }
    }

    fn list_columns(&self, relation: usize) -> Vec<ColumnRef> {
        let columns = 0..self.relations[relation].table.columns.len();
        columns.map(|column| ColumnRef { source: relation, column }).collect()
    }

    fn find_relation(&self, qualifier: &[String], line: usize) -> Result<usize> {
        let mut visible = self.namespaces.iter().rev().flat_map(|names| &names.relations);
        let found = visible.find(|&&relation| {
            let Relation { table, alias, .. } = &self.relations[relation];
            match qualifier {
                [name] => name == alias,
                [schema, name] => name == alias && **schema == *table.name.schema,
                _ => false,
            }
        });
        found.copied().ok_or_else(|| {
            let message = format!("no table in FROM is named \"{}\"", qualifier.join("."));
            Problem::new(line, message, "add the table to FROM, or use its alias")
        })
    }

    pub fn find_column(&self, name: &[String], line: usize) -> Result<ColumnRef> {
        let (column_name, qualifier) = name.split_last().expect("a name has at least one part");
        let levels = match qualifier.is_empty() {
            true => self.namespaces.iter().rev().map(|names| names.columns.clone()).collect(),
            false => vec![self.list_columns(self.find_relation(qualifier, line)?)],
        };
        for columns in &levels {
            if let Some(column) = self.find_column_among(columns, column_name, line)? {
                return Ok(column);
            }
        }
        let names = levels.iter().take(1).flatten().map(|column| &*self.get_column(*column).name);
        Err(create_missing_column_problem(&name.join("."), names, line))
    }

    fn read_named_column(&mut self, name: &[String], line: usize) -> Result<Typed> {
        if let Some(typed) = self.find_value(name, line) {
            return Ok(typed);
        }
        let column = self.find_column(name, line)?;
        if let ([_], Some(Namespace { relations, .. })) = (name, self.namespaces.last())
            && !relations.is_empty()
            && !relations.contains(&column.source)
        {
            self.unqualified_outer_columns.push((column, relations.clone()));
        }
        self.read_column(column, line)
    }

    fn find_column_among(
        &self,
        columns: &[ColumnRef],
        name: &str,
        line: usize,
    ) -> Result<Option<ColumnRef>> {
        let mut matches = columns.iter().filter(|column| &*self.get_column(**column).name == name);
        match (matches.next(), matches.next()) {
            (Some(first), Some(_)) => {
                let fix =
                    format!("qualify it, as in {}.{name}", self.relations[first.source].alias);
                Err(Problem::new(line, format!("the column name \"{name}\" is ambiguous"), fix))
            }
            (first, _) => Ok(first.copied()),
        }
    }

    /// Binds the primary key of a relation, and refuses one that cannot identify rows on a device.
    pub fn bind_key(&self, relation: usize) -> Result<Vec<Typed>> {
        let Relation { table, line, .. } = self.relations[relation];
        let bind_key_column = |&column: &usize| {
            let typed = self.bind_column(ColumnRef { source: relation, column }, line)?;
            self.check_grouping(&typed).map(|()| typed)
        };
        table.primary_key.iter().map(bind_key_column).collect()
    }

    /// Refuses a key or group expression whose equal values the evaluator cannot recognise.
    pub fn check_grouping(&self, typed: &Typed) -> Result<()> {
        match &typed.value_type {
            Some(value_type)
                if !value_type.is_sortable() && !matches!(value_type, Type::Char(1..)) =>
            {
                let message = format!("{} is not supported as a key or group", value_type.to_sql());
                Err(Problem::new(typed.line, message, "use a value of another type"))
            }
            Some(value_type) if value_type.is_collatable() => {
                self.resolve_collation(&typed.collation, CollationUse::Equality, typed.line)?;
                if self.is_deterministic(&typed.collation) {
                    return Ok(());
                }
                let message = "a key or group cannot have a nondeterministic collation, under \
                               which any of several equal texts can stand for it";
                let fix = "group by a text under a deterministic collation, such as lower(name \
                           COLLATE \"und-x-icu\"), or give the table another primary key";
                Err(Problem::new(typed.line, message, fix))
            }
            _ => Ok(()),
        }
    }

    /// Like [`Self::bind_column`], but a query can also read a generated column and an opaque one.
    fn read_column(&mut self, column: ColumnRef, line: usize) -> Result<Typed> {
        let schema = self.get_column(column);
        match (schema.get_query_type().filter(|_| self.can_delegate()).cloned(), &schema.generation)
        {
            (Some(value_type), Some(sql)) => {
                self.bind_generated_column(column, value_type, sql, line)
            }
            (Some(value_type), None) if value_type.is_opaque() => {
                let declared_type = DeclaredType::from_domain(schema.domain.as_ref());
                Ok(Typed { declared_type, ..Typed::new(Expr::Column(column), value_type, line) })
            }
            _ => self.bind_column(column, line),
        }
    }

    pub fn bind_column(&self, column: ColumnRef, line: usize) -> Result<Typed> {
        let schema = self.get_column(column);
        let name = format!("{}.{}", self.relations[column.source].table.name.name, schema.name);
        let Some(value_type) = schema.value_type.clone() else {
            let message = format!("{name} has the unsupported type {}", schema.type_name);
            let fix = "leave the column out, or change it to a supported type such as text";
            return Err(Problem::unsupported(line, message, fix));
        };
        if schema.default == ColumnDefault::Generated {
            let message = format!("{name} is generated, and the change stream does not carry it");
            return Err(Problem::unsupported(line, message, "write its expression instead"));
        }
        let collation = Derivation::from_name(schema.collation.as_ref());
        let is_varchar = schema.type_name.starts_with("character varying");
        let declared_type = DeclaredType::from_domain(schema.domain.as_ref());
        Ok(Typed {
            collation,
            is_varchar,
            declared_type,
            ..Typed::new(Expr::Column(column), value_type, line)
        })
    }
}

pub(crate) fn create_missing_column_problem<'a>(
    name: &str,
    candidates: impl Iterator<Item = &'a str>,
    line: usize,
) -> Problem {
    let candidates: Vec<_> = candidates.collect();
    let fix = match candidates.is_empty() {
        true => format!("write a parameter as :{name}, or a string as '{name}'"),
        false => format!("use one of: {}", candidates.join(", ")),
    };
    Problem::new(line, format!("the column \"{name}\" does not exist"), fix)
}
