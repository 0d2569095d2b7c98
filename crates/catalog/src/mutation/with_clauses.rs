//! Replaces a statement that has WITH by statements without it, so that every later check reads only forms that it knows.
//!
//! A WITH query that changes rows becomes a statement of its own, and each use of it a subquery of [its row](ReturnedRow).
//! Any other becomes a subquery at each use. A form for which that is not known to be equal is refused.

use std::ops::{ControlFlow, Range};

use muster_plan::{Action, Expr, quote_identifier};
use sqlparser::ast;
use sqlparser::keywords::Keyword;
use sqlparser::tokenizer::{Span, Token, TokenWithSpan};

use super::returned_rows::ReturnedRow;
use super::{bind_statement, is_indirect_relation};
use crate::binder::{Binder, Mode};
use crate::diagnostic::{Problem, Result};
use crate::schema::Schema;
use crate::source::{StatementText, fold_identifier, tokenize};
use crate::syntax::{self, parse_statement, parse_tree};

/// Each use of a WITH query is a copy.
const TOKEN_COUNT_MAX: usize = 10_000;
/// Those of PostgreSQL that read no table.
const ARGUMENTLESS_FUNCTIONS: [&str; 5] =
    ["clock_timestamp", "gen_random_uuid", "now", "random", "uuidv7"];
const SPLIT_FIX: &str = "write each change as its own statement";

/// A token with its canonical text.
type Word = (TokenWithSpan, String);

/// One query of a WITH clause.
struct CommonTable {
    name: String,
    /// The list after its name, with the parentheses.
    column_list: Vec<Word>,
    /// The SELECT in the place of each use, or why it can have none.
    select: Result<Vec<Word>>,
    /// The tables that `select` reads, without their schemas.
    table_names: Vec<String>,
    /// It has a LIMIT of its own, so two copies can choose different rows.
    chooses_rows: bool,
    use_count: usize,
    /// The index of the statement that it has become.
    statement: Option<usize>,
    /// Present if that statement's row can be read.
    returned_row: Option<ReturnedRow>,
}

/// Collects the names of the WITH queries of a statement, at any depth.
#[derive(Default)]
struct WithNames(Vec<ast::Ident>);

impl ast::Visitor for WithNames {
    type Break = ();

    fn pre_visit_query(&mut self, query: &ast::Query) -> ControlFlow<()> {
        let tables = query.with.iter().flat_map(|clause| &clause.cte_tables);
        self.0.extend(tables.map(|table| table.alias.name.clone()));
        ControlFlow::Continue(())
    }
}

struct Lowering<'a> {
    schema: &'a Schema,
    parameter_count: usize,
    words: Vec<Word>,
    /// The indexes of the words that name a table, with whether each has a schema.
    relations: Vec<(usize, bool)>,
    tables: Vec<CommonTable>,
    /// The names of the WITH queries in subqueries, which hide those of the clause and tables.
    inner_names: Vec<String>,
    /// The tables that the WITH queries so far can change, also through foreign keys.
    changed_names: Vec<String>,
    statements: Vec<StatementText>,
}

/// The statements that take the place of `text`.
pub(super) fn lower_with_clause(
    schema: &Schema,
    parameter_count: usize,
    text: StatementText,
) -> Result<Vec<StatementText>> {
    let has_keyword = text.tokens.iter().any(|token| get_keyword(&token.token) == Keyword::WITH);
    let Some(tree) = has_keyword.then(|| parse_tree(&text).ok()).flatten() else {
        return Ok(vec![text]);
    };
    let clause = match &tree {
        ast::Statement::Query(query)
        | ast::Statement::Insert(ast::Insert { source: Some(query), .. }) => query.with.as_ref(),
        _ => None,
    };
    let Some(clause) = clause else { return Ok(vec![text]) };
    let find_index = |span: Span| {
        text.tokens
            .iter()
            .position(|token| token.span == span)
            .expect("the tree has the tokens' spans")
    };
    let start = find_index(clause.with_token.0.span);
    if clause.recursive {
        let (line, fix) =
            (clause.with_token.0.span.start.line as usize, "call a function that has the query");
        return Err(Problem::new(line, "WITH RECURSIVE is not supported in a mutation", fix));
    }
    let mut relations = Vec::new();
    let _: ControlFlow<()> = ast::visit_relations(&tree, |name| {
        relations.extend(
            name.0
                .last()
                .and_then(|item| item.as_ident())
                .map(|item| (find_index(item.span), name.0.len() > 1)),
        );
        ControlFlow::Continue(())
    });
    let mut names = WithNames::default();
    let _ = ast::Visit::visit(&tree, &mut names);
    names.0.retain(|name| clause.cte_tables.iter().all(|table| table.alias.name.span != name.span));
    let inner_names =
        Vec::from_iter(names.0.iter().map(|name| fold_identifier(&name.value, name.quote_style)));
    let (words, (tables, changed_names, statements)) = (text.list_words(), Default::default());
    // The parser does not report its name as a relation.
    if let Some((token, _)) = words.iter().find(|word| get_keyword(&word.0.token) == Keyword::TABLE)
    {
        let message = "TABLE is not supported in a mutation's statement with WITH";
        return Err(Problem::new(token.span.start.line as usize, message, "write a SELECT"));
    }
    let mut lowering = Lowering {
        schema,
        parameter_count,
        words,
        relations,
        tables,
        inner_names,
        changed_names,
        statements,
    };
    let mut end = start;
    for table in &clause.cte_tables {
        end = find_index(table.closing_paren_token.0.span);
        let is_plain_change = table.query.with.is_none()
            && matches!(
                *table.query.body,
                ast::SetExpr::Insert(_) | ast::SetExpr::Update(_) | ast::SetExpr::Delete(_)
            );
        if !is_plain_change && !only_reads(&table.query.body) {
            let message = "a WITH query that changes rows must begin with INSERT, UPDATE or DELETE";
            return Err(Problem::new(
                table.alias.name.span.start.line as usize,
                message,
                SPLIT_FIX,
            ));
        }
        lowering.add_table(find_index(table.alias.name.span), end)?;
    }
    lowering.add_main_statement(start, end + 1)?;
    Ok(lowering.statements)
}

impl Lowering<'_> {
    /// Adds the query whose name is the word at `start`, and whose closing parenthesis is that at `end`.
    fn add_table(&mut self, start: usize, end: usize) -> Result<()> {
        let keyword = start + find_top(&self.words[start..], Keyword::AS).expect("it has parsed");
        let open = (keyword..end)
            .find(|&index| self.words[index].0.token == Token::LParen)
            .expect("it has parsed");
        let statement = is_change(&self.words[open + 1..]).then_some(self.statements.len());
        // Of a change, only the RETURNING clause runs at each use.
        let returning = find_top(&self.words[open + 1..end], Keyword::RETURNING);
        let select_start = if statement.is_some() {
            returning.map_or(end, |offset| open + 1 + offset)
        } else {
            open + 1
        };
        let (mut body, _) = self.replace_uses(open + 1..select_start)?;
        let (select_words, table_names) = self.replace_uses(select_start..end)?;
        body.extend(select_words);
        let (anchor, mut chooses_rows, mut returned_row) = (self.words[end].0.span, false, None);
        let select = if statement.is_some() {
            let target = self.find_target(open + 1..end).map(|target| self.get_name(target));
            self.add_changed_table(
                target.unwrap_or_default(),
                get_keyword(&body[0].0.token) == Keyword::DELETE,
            );
            let select = self.create_returning_select(&body, anchor).map(|(select, row)| {
                returned_row = Some(row);
                select
            });
            self.add_statement(&body);
            select
        } else {
            chooses_rows = [Keyword::LIMIT, Keyword::FETCH]
                .into_iter()
                .any(|item| find_top(&body, item).is_some());
            let position = find_top(&body, Keyword::FOR).unwrap_or(body.len());
            // Each evaluation of the subquery could lock other rows.
            if let Some((token, _)) = body.get(position).filter(|_| chooses_rows) {
                let message = "a WITH query with both a LIMIT and a locking clause is not supported in a mutation";
                return Err(Problem::new(
                    token.span.start.line as usize,
                    message,
                    "call a function that has the statement",
                ));
            }
            body.splice(
                position..position,
                create_words(if chooses_rows { "" } else { "limit null" }, anchor),
            );
            Ok(body)
        };
        let (name, column_list) = (self.get_name(start), self.words[start + 1..keyword].to_vec());
        self.tables.push(CommonTable {
            name,
            column_list,
            select,
            table_names,
            chooses_rows,
            use_count: 0,
            statement,
            returned_row,
        });
        Ok(())
    }

    /// The statement has the words before `clause_start`, and those from `start` on.
    fn add_main_statement(&mut self, clause_start: usize, start: usize) -> Result<()> {
        if clause_start == 0 && self.discard_result(start) {
            return Ok(());
        }
        // The clause of an insert's SELECT does not reach its ON CONFLICT.
        let is_conflict = |index: usize| {
            find_top(&self.words[start..], Keyword::CONFLICT) == Some(index + 1 - start)
                && get_keyword(&self.words[index].0.token) == Keyword::ON
        };
        let end = (start..self.words.len()).find(|&index| clause_start > 0 && is_conflict(index));
        let end = end.unwrap_or(self.words.len());
        let (rest, _) = self.replace_uses(start..end)?;
        self.add_statement(&[&self.words[..clause_start], &rest, &self.words[end..]].concat());
        Ok(())
    }

    /// Whether the main statement at `start` can be left out: it selects only names and numbers from the queries that
    /// change rows, and a device reads results through queries. If it is a guard, their statements must take its place.
    fn discard_result(&mut self, start: usize) -> bool {
        use Token::{Comma, Mul, Number, Period};
        let rest = &self.words[start..];
        let is_plain = |word: &Word| {
            matches!(word.0.token, Token::Word(_) | Number(..) | Comma | Period | Mul)
        };
        if self.statements.is_empty()
            || get_keyword(&rest[0].0.token) != Keyword::SELECT
            || !rest.iter().all(is_plain)
            || [Keyword::WHERE, Keyword::ON, Keyword::HAVING]
                .iter()
                .any(|&keyword| find_top(rest, keyword).is_some())
        {
            return false;
        }
        let items = &rest[1..find_top(rest, Keyword::FROM).unwrap_or(rest.len())];
        let is_guard = items.iter().all(|word| {
            matches!(word.0.token, Number(..) | Comma)
                || get_keyword(&word.0.token) == Keyword::TRUE
        });
        let relations = self.relations.iter().filter(|relation| relation.0 >= start);
        let indexes = relations.map(|&(index, has_schema)| {
            self.tables
                .iter()
                .rfind(|table| !has_schema && table.name == self.get_name(index))?
                .statement
        });
        let Some(indexes) = indexes.collect::<Option<Vec<_>>>() else { return false };
        indexes.into_iter().for_each(|index| self.statements[index].is_row_required |= is_guard);
        true
    }

    fn add_statement(&mut self, words: &[Word]) {
        let mut text = StatementText::from_words(words);
        let rows = self.tables.iter().flat_map(|table| &table.returned_row);
        text.returned_row_clauses.extend(rows.map(|row| row.clauses.clone()));
        self.statements.last_mut().into_iter().for_each(|last| last.is_continued = true);
        self.statements.push(text);
    }

    /// The words of `range` with a subquery for each use of an earlier query, and the tables that they name.
    fn replace_uses(&mut self, range: Range<usize>) -> Result<(Vec<Word>, Vec<String>)> {
        let (mut words, mut table_names) = (Vec::new(), Vec::new());
        let (target, mut index) = (self.find_target(range.clone()), range.start);
        while index < range.end {
            let (word, line) =
                (self.words[index].clone(), self.words[index].0.span.start.line as usize);
            let has_schema = self
                .relations
                .iter()
                .find(|relation| relation.0 == index)
                .map(|relation| relation.1);
            let (name, may_be_use) =
                (self.get_name(index), has_schema == Some(false) && target != Some(index));
            index += 1;
            let name_count = table_names.len();
            if let Some(table) =
                self.tables.iter_mut().rfind(|table| may_be_use && table.name == name)
            {
                table.use_count += 1;
                if table.chooses_rows && table.use_count > 1 {
                    let message = format!(
                        "the WITH query \"{name}\" has a LIMIT, and is used more than once"
                    );
                    return Err(Problem::new(
                        line,
                        message,
                        "use it once, or pass the key of its row as an argument",
                    ));
                }
                let mut names = table.table_names.iter().chain([&name]);
                if let Some(name) = names.find(|name| self.inner_names.contains(name)) {
                    let message = format!(
                        "the name \"{name}\" of an inner WITH query is also that of an outer one, or of a table that an outer one reads"
                    );
                    return Err(Problem::new(line, message, "rename the inner query"));
                }
                if let Some((index, row)) = table.statement.zip(table.returned_row.as_ref()) {
                    self.statements[index].is_row_required = true;
                    self.statements[index].returning_clause = Some(row.returning_clause.clone());
                }
                table_names.extend_from_slice(&table.table_names);
                let span = word.0.span;
                words.extend(
                    [create_words("(", span), table.select.clone()?, create_words(") as", span)]
                        .concat(),
                );
                let rest = &self.words[index..range.end];
                let alias_length = measure_alias(rest);
                words.push(alias_length.checked_sub(1).map_or(word, |last| rest[last].clone()));
                let has_own_list = alias_length > 0
                    && rest
                        .get(alias_length)
                        .is_some_and(|candidate| candidate.0.token == Token::LParen);
                words.extend(
                    table.column_list.iter().filter(|_| !has_own_list).map(|(token, text)| {
                        (TokenWithSpan { span, ..token.clone() }, text.clone())
                    }),
                );
                index += alias_length;
            } else {
                table_names.extend(has_schema.map(|_| name));
                words.push(word);
            }
            let used_name = table_names[name_count..]
                .iter()
                .find(|table_name| self.may_be_changed(table_name))
                .cloned();
            if let Some(name) = used_name
                .or_else(|| self.find_routine_name(index - 1).filter(|_| has_schema.is_none()))
            {
                let message = format!(
                    "a WITH query may change what {name} reads or holds, and PostgreSQL runs the rest of the statement without seeing the change"
                );
                return Err(Problem::new(line, message, SPLIT_FIX));
            } else if words.len() > TOKEN_COUNT_MAX {
                return Err(Problem::too_deep(line));
            }
        }
        Ok((words, table_names))
    }

    /// Adds the table `name`, and those that a cascade from it can reach. No statement assigns a primary key.
    fn add_changed_table(&mut self, name: String, is_deletion: bool) {
        let (schema, mut index) = (self.schema, self.changed_names.len());
        let (first_index, target) =
            (index, schema.tables.iter().find(|table| *table.name.name == *name));
        let is_primary_key = |column: &str| {
            target.is_some_and(|target| {
                target.primary_key.iter().any(|&key| *target.columns[key].name == *column)
            })
        };
        self.changed_names.push(name);
        while let Some(parent) = self.changed_names.get(index).cloned() {
            for table in &schema.tables {
                let can_cascade =
                    table.foreign_keys.iter().chain(&table.unvalidated_foreign_keys).any(|key| {
                        *key.referenced_table.name == *parent
                            && (is_deletion
                                || index > first_index
                                || !key.columns.iter().all(|(_, item)| is_primary_key(item)))
                    });
                if can_cascade
                    && !self.changed_names[first_index..]
                        .iter()
                        .any(|changed_name| **changed_name == *table.name.name)
                {
                    self.changed_names.push(table.name.name.to_string());
                }
            }
            index += 1;
        }
    }

    /// A view, a partition or an inheritance parent can have the rows of any table.
    fn may_be_changed(&self, name: &str) -> bool {
        self.changed_names.iter().any(|changed_name| {
            changed_name == name
                || is_indirect_relation(self.schema, changed_name)
                || is_indirect_relation(self.schema, name)
        })
    }

    /// The name at `index`, if it follows a change and calls a function of the application, which can read any table.
    fn find_routine_name(&self, index: usize) -> Option<String> {
        let name = self.get_name(index);
        let is_token = |offset: usize, token| {
            self.words.get(index + offset).is_some_and(|word| word.0.token == token)
        };
        // The schema lists only the functions that have arguments.
        let is_unknown = is_token(2, Token::RParen) && !ARGUMENTLESS_FUNCTIONS.contains(&&*name);
        let mut routines = self.schema.routines.iter();
        let is_call = is_token(1, Token::LParen)
            && (is_unknown
                || routines.any(|routine| routine.can_access_rows && *routine.name.name == *name));
        (is_call && !self.changed_names.is_empty()).then(|| format!("{name}()"))
    }

    /// The SELECT that stands for the RETURNING clause of `body`, which becomes the next statement.
    fn create_returning_select(
        &self,
        body: &[Word],
        anchor: Span,
    ) -> Result<(Vec<Word>, ReturnedRow)> {
        let mut text = StatementText::from_words(body);
        let (line, statement) = (text.get_line(0), parse_statement(&mut text)?);
        let refuse = || {
            let message = "the rows of a WITH query can be read only if it inserts or updates exactly one row, whose primary key is given by parameters";
            Problem::new(
                line,
                message,
                format!("pass the key as an argument, or {SPLIT_FIX}, or call a function"),
            )
        };
        let bound = bind_statement(
            Binder::new(self.schema, Mode::Mutation, None, vec![None; self.parameter_count]),
            &statement,
        )?;
        let target = match &statement {
            syntax::Statement::Update { from, .. } => &from[0],
            syntax::Statement::Insert { target, conflict, .. } => {
                let table = bound.binder.relations[0].table;
                let is_key = |names: &[String]| {
                    names.len() == table.primary_key.len()
                        && table.primary_key.iter().all(|&item| {
                            names.iter().any(|name| *table.columns[item].name == **name)
                        })
                };
                if conflict.as_ref().is_some_and(|conflict| {
                    conflict.assignments.is_empty() || !is_key(&conflict.columns)
                }) {
                    return Err(refuse());
                }
                target
            }
            _ => return Err(refuse()),
        };
        let plan = bound.plan("", None);
        let position = find_top(body, Keyword::RETURNING).ok_or_else(refuse)?;
        if bound.choose_row_count().is_some() || bound.binder.element_source.is_some() {
            return Err(refuse());
        }
        let (table, name) = (
            &plan.rows[0].table,
            Vec::from_iter(target.name.iter().map(|item| quote_identifier(item))),
        );
        let mut conditions = Vec::new();
        for (&column, value) in table.key.iter().zip(&plan.rows[0].key) {
            let Expr::Parameter(index) = value else { return Err(refuse()) };
            conditions.push(format!(
                "{} = ${}",
                quote_identifier(&table.columns[column].name),
                index + 1
            ));
        }
        let (alias, conditions) = (quote_identifier(target.get_alias()), conditions.join(" and "));
        let clauses =
            create_words(&format!("from {} as {alias} where {conditions}", name.join(".")), anchor);
        let select = [
            &create_words("select", body[position].0.span),
            &body[position + 1..],
            &clauses,
            &create_words("limit null", anchor),
        ]
        .concat();
        if bound.block.relations.len() > 1 && bound.action == Action::Update {
            self.check_own_columns(&select)?;
        }
        let table_clauses = StatementText::from_words(&clauses).sql;
        Ok((
            select,
            ReturnedRow::new(
                self.statements.len(),
                (&table.name, target.get_alias()),
                table_clauses,
            ),
        ))
    }

    /// Refuses a `select` that names a column of an update's FROM, which could be taken for one of the statement around it.
    fn check_own_columns(&self, select: &[Word]) -> Result<()> {
        let mut binder =
            Binder::new(self.schema, Mode::Mutation, None, vec![None; self.parameter_count]);
        let syntax::Statement::Select(select) =
            parse_statement(&mut StatementText::from_words(select))?
        else {
            unreachable!("it begins with SELECT")
        };
        binder.open_block(&select.from, None)?;
        binder.bind_items(&select.items).map(drop)
    }

    /// The index of the word that names the target of the change in `range`.
    fn find_target(&self, range: Range<usize>) -> Option<usize> {
        let indexes =
            self.relations.iter().map(|relation| relation.0).filter(|item| range.contains(item));
        indexes.min().filter(|_| is_change(&self.words[range.clone()]))
    }

    fn get_name(&self, index: usize) -> String {
        match &self.words[index].0.token {
            Token::Word(word) => fold_identifier(&word.value, word.quote_style),
            _ => String::new(),
        }
    }
}

fn get_keyword(token: &Token) -> Keyword {
    if let Token::Word(word) = token { word.keyword } else { Keyword::NoKeyword }
}

fn only_reads(body: &ast::SetExpr) -> bool {
    use ast::SetExpr::{Query, Select, SetOperation, Values};
    matches!(body, Select(_) | SetOperation { .. } | Values(_))
        || matches!(body, Query(query) if only_reads(&query.body))
}

fn is_change(words: &[Word]) -> bool {
    words.first().is_some_and(|word| {
        matches!(get_keyword(&word.0.token), Keyword::INSERT | Keyword::UPDATE | Keyword::DELETE)
    })
}

/// The index of the first `keyword` outside parentheses that is no qualified name.
fn find_top(words: &[Word], keyword: Keyword) -> Option<usize> {
    let mut depth = 0;
    (0..words.len()).find(|&index| {
        let token = &words[index].0.token;
        depth += i32::from(*token == Token::LParen) - i32::from(*token == Token::RParen);
        depth == 0
            && get_keyword(token) == keyword
            && words[..index].last().is_none_or(|word| word.0.token != Token::Period)
    })
}

/// The number of `words` that give the table before them an alias.
fn measure_alias(words: &[Word]) -> usize {
    use Keyword::*;
    let clauses = [
        CROSS, EXCEPT, FETCH, FOR, FULL, GROUP, HAVING, INNER, INTERSECT, JOIN, LEFT, LIMIT,
        NATURAL, OFFSET, ON, ORDER, RETURNING, RIGHT, UNION, USING, WHERE, WINDOW,
    ];
    match words.first().map(|word| &word.0.token) {
        Some(Token::Word(word)) if word.keyword == AS => 2,
        Some(Token::Word(word)) => usize::from(!clauses.contains(&word.keyword)),
        _ => 0,
    }
}

/// The words of the canonical text `sql`, all at `span`.
fn create_words(sql: &str, span: Span) -> Vec<Word> {
    let tokens =
        tokenize(sql).0.into_iter().filter(|(item, _)| !matches!(item.token, Token::Whitespace(_)));
    tokens.map(|(item, range)| (TokenWithSpan { span, ..item }, sql[range].to_owned())).collect()
}
