//! What the SQL of a mutation's statement assigns, and what its guard compares.
//!
//! A plan has no expression for a guard, because any SQL may appear there. The outline is read from
//! the text instead, so it also exists for the plans that stores and bundled catalogs already have.

mod comparisons;
mod conditions;
mod indirect_operands;

use std::ops::Range;

use self::indirect_operands::DerivedTable;
use crate::statement_tokens::{Token, split_tokens};
use crate::{Action, Expr, Function, Name, Parameter, Statement, Type};

/// In place of a column's name, which rows a table has. Inserts and deletes write it.
pub const ROW_SET: &str = "*";

const JOIN_KEYWORDS: &[&str] =
    &["join", "inner", "left", "right", "full", "outer", "cross", "lateral"];
const CLAUSE_KEYWORDS: &[&str] = &[
    "set", "using", "on", "where", "group", "order", "limit", "having", "union", "offset", "fetch",
    "for",
];

#[derive(Clone, Debug, Default, PartialEq)]
pub struct StatementOutline {
    /// The columns that the SQL names, whatever their types. An insert's defaults are not among them.
    pub assigned_columns: Vec<Name>,
    pub assigned_values: Vec<AssignedValue>,
    /// The columns that it assigns in a row that exists.
    pub updated_columns: Vec<Name>,
    /// `(column, parameter index)` of each inserted parameter, up to a cast, letter case or white space.
    pub inserted_parameters: Vec<(Name, usize)>,
    /// Where each inserted value is in [`Statement::sql`].
    pub inserted_ranges: Vec<(Name, Range<usize>)>,
    /// For an insert without a column list, where that would be in [`Statement::sql`], and its length.
    pub omitted_list: Option<(usize, usize)>,
    /// For an insert with a column list and one list of values, where the first element of each is.
    pub list_starts: Option<(usize, usize)>,
    /// The SELECT of an insert, in [`Statement::sql`].
    pub source_range: Option<Range<usize>>,
    /// The assigned columns whose new value adds to the old one, so that it loses no other write.
    pub incremented_columns: Vec<Name>,
    /// The target, and then each table of a FROM clause.
    pub relations: Vec<GuardedRelation>,
    pub parameter_uses: Vec<ParameterUse>,
    /// A comparison follows those in its subqueries.
    pub comparisons: Vec<ArgumentComparison>,
}

#[derive(Clone, Debug, PartialEq)]
pub struct AssignedValue {
    pub column: Name,
    /// Where its expression is in [`Statement::sql`].
    pub range: Range<usize>,
}

#[derive(Clone, Debug, Default, PartialEq)]
pub struct GuardedRelation {
    /// Without its schema.
    pub table_name: Name,
    /// `None` if it follows from the search path.
    pub schema_name: Option<Name>,
    /// The name as the statement writes it.
    pub table_sql: String,
    /// Where that is in [`Statement::sql`], if a subquery can replace it. It is not the target or a WITH query.
    pub name_range: Option<Range<usize>>,
    /// Otherwise `alias` is the table's name.
    pub has_alias: bool,
    /// The names in conditions on an argument. Those that are columns of the table are compared with it.
    pub compared_columns: Vec<Name>,
    /// Like `compared_columns`, for comparisons through a derived table or an aggregate.
    pub indirect_columns: Vec<Name>,
    /// It is inside a derived table, so the conditions outside that cannot name its rows.
    pub is_hidden: bool,
    /// The names in conditions that equate two columns, also in alternatives.
    pub joined_columns: Vec<Name>,
    /// The names in conditions on several columns and no argument. Another of them may hold an argument.
    pub paired_columns: Vec<Name>,
    /// `(column, parameter index)` of each condition `column = parameter` that its rows must meet.
    pub equalities: Vec<(Name, usize)>,
    /// Like `equalities`, and also those that hold only up to a cast, letter case or white space.
    pub approximate_equalities: Vec<(Name, usize)>,
    /// `(column, other relation, its column)` of each equality of columns that its rows must meet.
    pub joins: Vec<(Name, usize, Name)>,
    pub alias: Name,
}

/// A condition of the guard that compares an argument with columns.
#[derive(Clone, Debug, PartialEq)]
pub struct ArgumentComparison {
    /// In [`Statement::sql`].
    pub range: Range<usize>,
    pub operands: Vec<Operand>,
    /// Its result if the argument is not the column's value. `None` if that can be either.
    pub result_if_different: Option<bool>,
    /// The parameter of `column = coalesce(parameter, column)`, which compares nothing if it is NULL.
    pub optional_parameter: Option<usize>,
    /// The statement affects no row unless it is true.
    pub is_required: bool,
    /// It is no condition but a value of any type, in which a comparison is implicit or may be hidden.
    pub is_value: bool,
}

/// A name in a condition.
#[derive(Clone, Debug, PartialEq)]
pub struct Operand {
    pub name: Name,
    /// The indexes of the relations that may have a column of that name.
    pub relations: Vec<usize>,
    /// Those outside the subquery, whose column it is if none of `relations` has one.
    pub outer_relations: Vec<usize>,
    /// Each subquery of the condition that selects it, from its FROM on, the innermost first.
    pub subquery_ranges: Vec<Range<usize>>,
    pub rows: OperandRows,
}

/// The rows of its relations that determine an operand.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum OperandRows {
    /// The one for which the condition is evaluated.
    Current,
    Any,
    /// It adds nothing if the relation's equalities and joins give a unique key.
    AnyUnlessUnique,
}

/// One occurrence of a parameter.
#[derive(Clone, Debug, PartialEq)]
pub struct ParameterUse {
    pub parameter: usize,
    /// In [`Statement::sql`].
    pub range: Range<usize>,
    /// The column that gave it its type, with the indexes of the relations that may have that column.
    pub column: Option<(Name, Vec<usize>)>,
}

/// The parameter index and the byte range of each `$n` in canonical SQL.
pub fn list_placeholders(sql: &str) -> Vec<(usize, Range<usize>)> {
    let (tokens, ranges) = split_tokens(sql);
    let placeholders = tokens.into_iter().zip(ranges).filter_map(|(token, range)| match token {
        Token::Parameter(parameter) => Some((parameter, range)),
        _ => None,
    });
    placeholders.collect()
}

impl ArgumentComparison {
    /// Whether the statement affects a row only if the argument is the column's value, or bounds it.
    pub fn is_decisive(&self) -> bool {
        self.is_required
            && self.result_if_different != Some(true)
            && self.optional_parameter.is_none()
    }
}

impl Statement {
    /// The columns whose values an insert chooses. After a conflict, the row had its key before.
    pub fn iter_inserted_columns(&self) -> impl Iterator<Item = &Name> {
        let table = self.get_table().filter(|_| self.action == Action::Insert);
        table.into_iter().flat_map(|table| {
            let is_chosen = |index: &usize| self.conflict.is_none() || !table.key.contains(index);
            (0..table.columns.len()).filter(is_chosen).map(|index| &table.columns[index].name)
        })
    }

    pub fn create_outline(&self, parameters: &[Parameter]) -> StatementOutline {
        let (tokens, ranges) = split_tokens(&self.sql);
        let placeholders = list_placeholders(&self.sql).into_iter();
        let uses =
            placeholders.map(|(parameter, range)| ParameterUse { parameter, range, column: None });
        let outline = StatementOutline { parameter_uses: uses.collect(), ..Default::default() };
        let mut reader = Reader {
            statement: self,
            parameters,
            tokens,
            ranges,
            outline,
            inserted_values: Vec::new(),
            assigned_column: None,
            derived_tables: Vec::new(),
            derived_parameters: Vec::new(),
            group_operands: Vec::new(),
            has_unknown_form: false,
        };
        reader.read_statement();
        reader.outline
    }
}

struct Reader<'a> {
    statement: &'a Statement,
    parameters: &'a [Parameter],
    tokens: Vec<Token<'a>>,
    ranges: Vec<Range<usize>>,
    outline: StatementOutline,
    /// The tokens of each column's value in `excluded`.
    inserted_values: Vec<(Name, Range<usize>)>,
    /// The column whose new value is being read.
    assigned_column: Option<Name>,
    /// Those of the block that is being read, and of the blocks around it.
    derived_tables: Vec<DerivedTable>,
    /// The parameters of every derived table so far. A column of `excluded` can come from any of them.
    derived_parameters: Vec<usize>,
    /// What the aggregates read, while HAVING is being read.
    group_operands: Vec<Operand>,
    /// The subquery that is being read has a form whose names cannot be attributed to its tables.
    has_unknown_form: bool,
}

impl Reader<'_> {
    fn read_statement(&mut self) {
        let token_count = self.tokens.len();
        let is_conflict =
            |&index: &usize| self.is_at(index, &["on"]) && self.is_at(index + 1, &["conflict"]);
        let end = (0..token_count).rfind(is_conflict).unwrap_or(token_count);
        let (columns, values, scope, body_start) = match self.statement.action {
            Action::Call => (Vec::new(), Vec::new(), Vec::new(), 1),
            Action::Insert => {
                let mut start = self.read_table(2..end);
                let (mut columns, list_start) = (Vec::new(), start + 1);
                if self.is_at(start, &["("]) && !self.is_at(start + 1, &["select"]) {
                    let close = self.find_group_end(start);
                    columns = self.list_names(start + 1..close);
                    start = close + 1;
                }
                let list_end = start;
                // OVERRIDING SYSTEM VALUE may come first.
                let start = self.find_top(start..end, &["values", "select"]);
                let source_start = if start < end { start } else { list_end };
                self.outline.source_range = (!self.is_at(start, &["values"]))
                    .then(|| self.ranges[source_start].start..self.ranges[end - 1].end);
                let values = match self.is_at(start, &["values"]) {
                    true => start + 2..self.find_group_end(start + 1),
                    false => start + 1..self.find_top(start + 1..end, &["from", "where", "on"]),
                };
                let has_one_list = start < end
                    && !self.is_at(values.start, &["distinct", "all"])
                    && !self.is_at(values.end + 1, &[","])
                    && self
                        .find_top(start..end, &["union", "except", "intersect", "order", "group"])
                        == end;
                self.outline.list_starts = (has_one_list && !columns.is_empty())
                    .then(|| (self.ranges[list_start].start, self.ranges[values.start].start));
                let values = self.split_top(values, &[","]);
                if columns.is_empty() {
                    columns = self.infer_columns(&values);
                    let has_wildcard = values.iter().any(|value| self.is_at(value.end - 1, &["*"]));
                    self.outline.omitted_list = (!has_wildcard && !values.is_empty())
                        .then(|| (self.ranges[list_end].start, values.len()));
                }
                (columns, values, Vec::new(), start)
            }
            Action::Update => {
                let start = self.read_table(1..end) + 1;
                let (columns, values) = self.read_set_list(start..end);
                (columns, values, vec![0], start)
            }
            Action::Delete => (Vec::new(), Vec::new(), vec![0], self.read_table(2..end)),
        };
        for (column, value) in columns.iter().zip(values.clone()) {
            if self.statement.action == Action::Insert {
                self.inserted_values.push((column.clone(), value.clone()));
                let range = self.ranges[value.start].start..self.ranges[value.end - 1].end;
                self.outline.inserted_ranges.push((column.clone(), range));
                let parameter = self.list_parameters(self.find_text_operand(value.clone())).next();
                self.outline
                    .inserted_parameters
                    .extend(parameter.map(|parameter| (column.clone(), parameter)));
            }
            self.read_assignment(self.statement, column, value);
        }
        self.outline.assigned_columns = columns.clone();
        let scope = self.read_block(body_start..end, scope, &[], Some(0));
        self.read_values(&columns, values, &scope);
        if self.statement.action == Action::Call && self.is_at(0, &["select"]) {
            self.read_calls(1..self.find_top(1..end, &["from", "where"]), &scope);
        }
        if let Some(conflict) =
            self.statement.conflict.as_ref().filter(|conflict| conflict.is_update)
        {
            self.read_conflict_key(end + 2);
            let range = self.find_top(end..token_count, &["set"]) + 1..token_count;
            let (columns, values) = self.read_set_list(range.clone());
            for (column, value) in columns.iter().zip(values.clone()) {
                self.read_assignment(&conflict.updates[0], column, value);
            }
            self.outline.assigned_columns.extend_from_slice(&columns);
            self.read_block(range, vec![0], &[], None);
            self.read_values(&columns, values, &[0]);
        }
    }

    /// The columns of an insert without a column list. A plan omits those of unsupported types, so
    /// a value that does not fit the next assignment gets an empty name.
    fn infer_columns(&self, values: &[Range<usize>]) -> Vec<Name> {
        let mut assignments = self.statement.assignments.iter().peekable();
        let infer_column = |value: &Range<usize>| {
            let parameters = Vec::from_iter(self.list_parameters(value.clone()));
            // The plan can have a parameter in place of a column that the guard equates with it.
            let is_simple =
                self.is_at(value.start, &["default"]) || self.list_names(value.clone()).is_empty();
            let is_foreign = |expr: &Expr| matches!(expr, Expr::Parameter(index) if !parameters.contains(index) && !self.parameters[*index].is_claim);
            let assignment =
                assignments.next_if(|(_, expr)| !is_simple || !expr.contains(is_foreign));
            let columns = &self.statement.rows[0].table.columns;
            assignment.map_or_else(|| "".into(), |(item, _)| columns[*item].name.clone())
        };
        values.iter().map(infer_column).collect()
    }

    /// Returns the columns and the values of the SET list at the start of `range`.
    fn read_set_list(&mut self, range: Range<usize>) -> (Vec<Name>, Vec<Range<usize>>) {
        let (mut columns, mut values) = (Vec::new(), Vec::new());
        let list = range.start..self.find_top(range, &["from", "where"]);
        for item in self.split_top(list, &[","]) {
            let equals = self.find_top(item.clone(), &["="]);
            if self.is_at(item.start, &["("]) {
                columns.extend(self.list_names(item.start..equals));
                values.extend(self.split_top(equals + 2..item.end - 1, &[","]));
            } else {
                columns.extend(self.list_names(item.start..item.start + 1));
                values.push(equals + 1..item.end);
            }
        }
        self.outline.updated_columns = columns.clone();
        (columns, values)
    }

    fn read_assignment(&mut self, statement: &Statement, name: &Name, value: Range<usize>) {
        let Statement { rows, assignments, action, .. } = statement;
        let columns = &rows[0].table.columns;
        let Some((index, expr)) = assignments.iter().find(|(item, _)| columns[*item].name == *name)
        else {
            return;
        };
        if *action == Action::Update && is_increment(expr, *index) {
            self.outline.incremented_columns.push(name.clone());
        }
        let column_type = columns[*index].value_type.strip_modifier();
        let is_argument = value.len() == 1
            || value.len() == 3
                && self.is_at(value.start + 1, &["+", "-"])
                && self.get_name(value.start).as_ref() == Some(name);
        for position in value {
            if let Token::Parameter(parameter) = self.tokens[position]
                && let own_type = self.parameters[parameter].value_type.strip_modifier()
                && (own_type == column_type
                    || is_argument && is_rounding_type(&own_type, &column_type))
            {
                self.set_column(position, name, vec![0]);
            }
        }
    }

    /// Adds the table at the start of `range`, and returns the position after its name and alias.
    fn read_table(&mut self, range: Range<usize>) -> usize {
        let start = range.start + usize::from(self.is_at(range.start, &["only"]));
        let mut last = start;
        while self.is_at(last + 1, &["."]) && last + 2 < range.end {
            last += 2;
        }
        let Some(table_name) = self.get_name(last) else { return last };
        let alias_position = last + 1 + usize::from(self.is_at(last + 1, &["as"]));
        let is_keyword = [CLAUSE_KEYWORDS, JOIN_KEYWORDS, &["values", "select", "overriding"]]
            .iter()
            .any(|keywords| self.is_at(alias_position, keywords));
        let alias =
            self.get_name(alias_position).filter(|_| alias_position < range.end && !is_keyword);
        let end = if alias.is_some() { alias_position + 1 } else { last + 1 };
        let table_sql = &self.statement.sql[self.ranges[start].start..self.ranges[last].end];
        let is_target =
            self.outline.relations.first().is_none_or(|relation| relation.table_sql == table_sql);
        let schema_name = match self.statement.get_table().filter(|_| is_target) {
            Some(target) => Some(target.name.schema.clone()),
            None => (last > start).then(|| self.get_name(last - 2)).flatten(),
        };
        let is_source = !self.outline.relations.is_empty() || self.statement.action == Action::Call;
        let is_replaceable = is_source
            && start == range.start
            && !self.is_at(last + 1, &["*"])
            && (last > start || !self.may_name_with_query(&table_name));
        self.outline.relations.push(GuardedRelation {
            name_range: is_replaceable.then(|| self.ranges[start].start..self.ranges[last].end),
            has_alias: alias.is_some(),
            table_sql: table_sql.into(),
            schema_name,
            alias: alias.unwrap_or_else(|| table_name.clone()),
            table_name,
            ..Default::default()
        });
        end
    }

    fn may_name_with_query(&self, name: &Name) -> bool {
        (1..self.tokens.len()).any(|index| {
            self.get_name(index).as_ref() == Some(name)
                && self.is_at(index - 1, &["with", "recursive", ","])
                && (self.is_at(index + 1, &["("])
                    || self
                        .tokens
                        .get(index + 2)
                        .is_some_and(|next| next.is_any(&["(", "not", "materialized"])))
        })
    }

    fn list_parameters(
        &self,
        positions: impl IntoIterator<Item = usize>,
    ) -> impl Iterator<Item = usize> {
        positions.into_iter().filter_map(|position| match self.tokens[position] {
            Token::Parameter(parameter) => Some(parameter),
            _ => None,
        })
    }

    fn set_column(&mut self, position: usize, name: &Name, relations: Vec<usize>) {
        let uses = &mut self.outline.parameter_uses;
        let index = uses.partition_point(|item| item.range.start < self.ranges[position].start);
        uses[index].column = Some((name.clone(), relations));
    }

    /// A word after AS or a period is a name, and no keyword.
    fn is_at(&self, position: usize, texts: &[&str]) -> bool {
        let is_name = |token: &Token| {
            matches!(token, Token::Word(_))
                && self.tokens[..position].last().is_some_and(|token| token.is_any(&["as", "."]))
        };
        self.tokens.get(position).is_some_and(|token| token.is_any(texts) && !is_name(token))
    }

    fn get_name(&self, position: usize) -> Option<Name> {
        self.tokens.get(position)?.get_name().map(Name::from)
    }

    fn list_names(&self, range: Range<usize>) -> Vec<Name> {
        range.filter_map(|position| self.get_name(position)).collect()
    }

    /// The position of the bracket that closes the one at `start`.
    fn find_group_end(&self, start: usize) -> usize {
        self.find_top(start + 1..self.tokens.len(), &[")", "]"])
    }

    /// The first of `texts` in `range` outside brackets and CASE, or the end of `range`. The AND of
    /// BETWEEN and the FROM of IS DISTINCT FROM do not count.
    fn find_top(&self, range: Range<usize>, texts: &[&str]) -> usize {
        let (mut depth, mut is_in_between) = (0, false);
        for position in range.clone() {
            let is_part_of_operator = self.is_at(position, &["and"]) && is_in_between
                || self.is_at(position, &["from"]) && self.is_at(position - 1, &["distinct"]);
            if depth == 0 && self.is_at(position, &["and", "between"]) {
                is_in_between = self.is_at(position, &["between"]);
            }
            if depth == 0 && !is_part_of_operator && self.is_at(position, texts) {
                return position;
            }
            depth += i32::from(self.is_at(position, &["(", "[", "case"]));
            depth -= i32::from(self.is_at(position, &[")", "]", "end"]));
        }
        range.end
    }

    fn split_top(&self, mut range: Range<usize>, separators: &[&str]) -> Vec<Range<usize>> {
        let mut parts = Vec::new();
        while range.start < range.end {
            let end = self.find_top(range.clone(), separators);
            parts.push(range.start..end);
            range.start = end + 1;
        }
        parts
    }
}

/// Whether `own` cannot hold all digits of a value of `other`.
pub fn is_rounding_type(own_type: &Type, other: &Type) -> bool {
    matches!(
        (own_type, other),
        (Type::Float4, Type::Float8 | Type::Numeric(_)) | (Type::Float8, Type::Numeric(_))
    )
}

/// Whether `expr` combines the old value of the target's `column` with an amount or an element.
fn is_increment(expr: &Expr, column: usize) -> bool {
    use Function::*;
    let keeps_value =
        |operand: &Expr| is_old_value(operand, column) || is_increment(operand, column);
    match expr {
        Expr::Cast { operand, .. } => is_increment(operand, column),
        // `||` replaces the keys of a document.
        Expr::Call { result_type: Type::Jsonb, .. } => false,
        // `count + (:counted - count)` replaces the value.
        Expr::Call { function: Add | Subtract, arguments, .. }
            if arguments.iter().all(|argument| has_old_term(argument, column)) =>
        {
            false
        }
        Expr::Call { function: Subtract | ArrayRemove, arguments, .. } => {
            keeps_value(&arguments[0])
        }
        Expr::Call { function, arguments, .. } => match function {
            Add | Concatenate | ArrayAppend | ArrayPrepend | ArrayConcatenate => {
                arguments.iter().any(keeps_value)
            }
            Greatest | Least => arguments.iter().any(|operand| is_increment(operand, column)),
            _ => false,
        },
        _ => false,
    }
}

/// Whether `expr` adds a value with `parameter` to the old value of `column`, or subtracts one.
fn is_amount(expr: &Expr, column: usize, parameter: usize) -> bool {
    expr.contains(|call| match call {
        Expr::Call { function: Function::Greatest | Function::Least, .. } => false,
        Expr::Call { arguments, .. } if is_increment(call, column) => {
            let mut amounts = arguments.iter().filter(|argument| !is_increment(argument, column));
            amounts.any(|amount| amount.contains(|leaf| *leaf == Expr::Parameter(parameter)))
        }
        _ => false,
    })
}

/// Whether `expr` computes with the old value of `column`, other than as a bound or in a condition.
fn has_old_term(expr: &Expr, column: usize) -> bool {
    match expr {
        Expr::Call { function: Function::Greatest | Function::Least, .. } => false,
        Expr::Call { arguments, .. } => {
            arguments.iter().any(|argument| has_old_term(argument, column))
        }
        Expr::Cast { operand, .. } => has_old_term(operand, column),
        _ => is_old_value(expr, column),
    }
}

fn is_old_value(expr: &Expr, column: usize) -> bool {
    match expr {
        Expr::Column(candidate) => (candidate.source, candidate.column) == (0, column),
        Expr::Cast { operand, .. } => is_old_value(operand, column),
        Expr::Call { function: Function::Coalesce, arguments, .. } => {
            is_old_value(&arguments[0], column)
        }
        _ => false,
    }
}
