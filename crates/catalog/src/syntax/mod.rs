//! The syntax tree of the supported SQL.
//!
//! `sqlparser` accepts many dialects at once, so its tree is converted to this one through an
//! allowlist. Identifiers are folded, and the depth of a tree is at most [`DEPTH_MAX`].

mod elements;
mod expression;
mod operators;
mod query_forms;
mod statement;
mod subqueries;
mod walk;
mod windows;

use std::collections::BTreeSet;
use std::ops::ControlFlow;

use muster_plan::CompareOperator;
use sqlparser::ast;
use sqlparser::dialect::PostgreSqlDialect;
use sqlparser::keywords::Keyword;
use sqlparser::parser::{Parser, ParserError};
use sqlparser::tokenizer::{Span, Token, TokenWithSpan, Word};

pub(crate) use self::elements::ElementTable;
use crate::diagnostic::{Problem, Result};
use crate::source::{StatementText, fold_identifier, split_statements};

const DEPTH_MAX: usize = 40;

#[derive(Clone, Debug)]
pub(crate) struct Node {
    pub kind: NodeKind,
    pub line: usize,
}

#[derive(Clone, Debug)]
pub(crate) enum NodeKind {
    Column(Vec<String>),
    Parameter(usize),
    Null,
    /// It stands for a column of a LEFT JOIN without a partner, with that column's collation.
    TypedNull(muster_plan::Type, Option<muster_plan::QualifiedName>),
    Bool(bool),
    Number(String),
    String(String),
    /// `DEFAULT` as the value of an assignment.
    Default,
    Not(Box<Node>),
    And(Vec<Node>),
    Or(Vec<Node>),
    /// The test that the rewrites use: a row whose attributes are NULL is not NULL.
    IsNull(Box<Node>),
    /// SQL's `IS NULL`, or the negation of its `IS NOT NULL`. They differ for a row type.
    NullTest(Box<Node>, NullAttributes),
    Compare(CompareOperator, Box<Node>, Box<Node>),
    CompareArray {
        operator: CompareOperator,
        is_all: bool,
        left: Box<Node>,
        array: Box<Node>,
    },
    Between {
        operand: Box<Node>,
        low: Box<Node>,
        high: Box<Node>,
    },
    InList(Box<Node>, Vec<Node>),
    InSubquery(Vec<Node>, Box<Select>),
    Exists(Box<Select>),
    ScalarSubquery(Box<Select>),
    Cast(Box<Node>, TypeName),
    Collate(Box<Node>, Vec<String>),
    Case {
        operand: Option<Box<Node>>,
        branches: Vec<(Node, Node)>,
        otherwise: Option<Box<Node>>,
    },
    /// A function or an operator.
    Call(String, Vec<Node>),
    /// `name => value` as an argument.
    NamedArgument(String, Box<Node>),
    Count {
        argument: Option<Box<Node>>,
        filter: Option<Box<Node>>,
    },
    /// Any aggregate of a query other than a plain count.
    Aggregate(Box<Aggregate>),
    Window(Box<Window>),
    /// An expression that only the server can evaluate, and the reason to refuse it in a query.
    Unsupported(Box<Problem>),
}

/// Which attributes of a row must be NULL for a [`NodeKind::NullTest`] to be true.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum NullAttributes {
    All,
    Any,
}

#[derive(Clone, Debug)]
pub(crate) struct Aggregate {
    pub name: String,
    pub arguments: Vec<Node>,
    pub is_distinct: bool,
    pub filter: Option<Node>,
    pub order_by: Vec<OrderItem>,
    /// The SQL has no `order_by`, which follows from DISTINCT. A device may use only its first items.
    pub is_order_implied: bool,
}

#[derive(Clone, Debug)]
pub(crate) struct Window {
    /// A call, a count or an aggregate.
    pub function: NodeKind,
    pub partition_by: Vec<Node>,
    pub order_by: Vec<OrderItem>,
    /// The frame starts with the partition, and ends with the row's last peer instead of the row.
    pub includes_peers: bool,
}

#[derive(Clone, Debug)]
pub(crate) struct TypeName {
    pub name: Vec<String>,
    pub modifiers: Vec<String>,
    pub is_array: bool,
}

impl TypeName {
    pub fn to_sql(&self) -> String {
        // The SQL standard's names, such as `char` and `bit varying`, are keywords.
        let is_keyword = |name: &str| {
            name.chars().all(|character| character.is_ascii_lowercase() || character == ' ')
        };
        let name = match self.name.as_slice() {
            [name] if is_keyword(name) => name.clone(),
            parts => Vec::from_iter(parts.iter().map(|part| muster_plan::quote_identifier(part)))
                .join("."),
        };
        let modifiers = if self.modifiers.is_empty() {
            String::new()
        } else {
            format!("({})", self.modifiers.join(", "))
        };
        format!("{name}{modifiers}{}", if self.is_array { "[]" } else { "" })
    }
}

#[derive(Clone, Debug, Default)]
pub(crate) struct Select {
    pub line: usize,
    pub is_distinct: bool,
    pub items: Vec<SelectItem>,
    pub from: Vec<FromItem>,
    pub condition: Option<Node>,
    pub group_by: Vec<Node>,
    pub order_by: Vec<OrderItem>,
    pub limit: Option<Node>,
    pub having: Option<Node>,
    pub distinct_on: Vec<Node>,
    pub offset: Option<Node>,
}

impl Select {
    /// The argument of a plain `SELECT unnest(array)`.
    pub fn find_unnested_array(&self) -> Option<&Node> {
        let [Node { kind: NodeKind::Call(name, arrays), .. }] = self.list_values()[..] else {
            return None;
        };
        let is_plain = self.from.is_empty()
            && self.condition.is_none()
            && self.limit.is_none()
            && !self.has_late_clause();
        arrays.first().filter(|_| is_plain && name == "unnest" && arrays.len() == 1)
    }

    /// Whether a clause after WHERE can group the rows. An aggregate in ORDER BY does, and such a
    /// SELECT has a row even if its WHERE matches none.
    pub fn may_group(&self) -> bool {
        !self.group_by.is_empty() || !self.order_by.is_empty() || self.has_late_clause()
    }

    /// Whether it has a clause that only a composed query supports.
    pub fn has_late_clause(&self) -> bool {
        self.having.is_some() || self.offset.is_some() || !self.distinct_on.is_empty()
    }
}

#[derive(Clone, Debug)]
pub(crate) enum SelectItem {
    Expression { node: Node, alias: Option<String> },
    Wildcard { qualifier: Vec<String>, line: usize },
}

#[derive(Clone, Debug)]
pub(crate) struct OrderItem {
    pub node: Node,
    pub is_descending: bool,
    pub nulls_first: bool,
}

#[derive(Clone, Debug)]
pub(crate) struct FromItem {
    pub line: usize,
    pub name: Vec<String>,
    pub alias: Option<String>,
    pub is_left_join: bool,
    pub constraint: JoinConstraint,
    /// With one, `name` is empty.
    pub subquery: Option<Box<FromSubquery>>,
    /// With one, `name` is empty too. Only a mutation has one.
    pub elements: Option<Box<ElementTable>>,
}

#[derive(Clone, Debug)]
pub(crate) struct FromSubquery {
    /// One SELECT, or those of a UNION ALL.
    pub branches: Vec<Select>,
    /// They replace the names of the first columns.
    pub column_names: Vec<String>,
    pub is_lateral: bool,
}

impl FromItem {
    pub fn new(line: usize, name: Vec<String>, alias: Option<String>) -> Self {
        let constraint = JoinConstraint::NewTree;
        Self { line, name, alias, is_left_join: false, constraint, subquery: None, elements: None }
    }

    fn from_subquery(line: usize, alias: String, subquery: FromSubquery) -> Self {
        Self { subquery: Some(subquery.into()), ..Self::new(line, Vec::new(), Some(alias)) }
    }

    /// Empty for a table.
    pub fn get_branches(&self) -> &[Select] {
        self.subquery.as_ref().map_or(&[], |subquery| &subquery.branches)
    }

    pub fn get_alias(&self) -> &str {
        self.alias.as_ref().or(self.name.last()).map_or("", String::as_str)
    }
}

#[derive(Clone, Debug)]
pub(crate) enum JoinConstraint {
    /// The first table of FROM, or one that follows a comma.
    NewTree,
    Cross,
    On(Node),
    Using(Vec<String>),
}

#[derive(Clone, Debug)]
pub(crate) enum Statement {
    Select(Select),
    /// CALL, as a SELECT of the procedure.
    Call(Select),
    /// A VALUES row is a `source` without FROM.
    Insert {
        target: FromItem,
        columns: Vec<String>,
        source: Select,
        conflict: Option<Box<ConflictClause>>,
    },
    /// `from[0]` is the target.
    Update {
        from: Vec<FromItem>,
        assignments: Vec<(String, Node)>,
        condition: Option<Node>,
    },
    Delete {
        from: Vec<FromItem>,
        condition: Option<Node>,
    },
}

#[derive(Clone, Debug)]
pub(crate) struct ConflictClause {
    /// Empty for every unique key.
    pub columns: Vec<String>,
    /// That of a partial index.
    pub predicate: Option<Node>,
    /// Empty for DO NOTHING.
    pub assignments: Vec<(String, Node)>,
    pub condition: Option<Node>,
}

/// Also records the statement's tables in `text`, including those in unsupported expressions.
pub(crate) fn parse_statement(text: &mut StatementText) -> Result<Statement> {
    text.remove_returning();
    let tree = parse_tree(text)?;
    let is_query = matches!(tree, ast::Statement::Query(_));
    let mut converter = Converter {
        line: text.get_line(0),
        is_query,
        had_with_clause: text.had_with_clause,
        ..Converter::default()
    };
    let statement = converter.convert_statement(&tree)?;
    let _: ControlFlow<()> = ast::visit_relations(&tree, |name| {
        text.table_names.extend(converter.convert_name(name).map(|name| (name, converter.line)));
        ControlFlow::Continue(())
    });
    text.rewritten_names = converter.rewritten_names;
    Ok(statement)
}

pub(crate) fn parse_tree(text: &StatementText) -> Result<ast::Statement> {
    run_parser(text, Parser::parse_statement)
}

/// Parses a column default or an index predicate, as PostgreSQL prints them.
pub(crate) fn parse_expression(sql: &str) -> Option<Node> {
    let text = split_statements(sql, 1, &mut Vec::new()).ok()?.pop()?;
    let expression = run_parser(&text, Parser::parse_expr).ok()?;
    Converter { line: 1, ..Converter::default() }.convert_expression(&expression).ok()
}

/// The parser always gives these keywords their special syntax. To PostgreSQL each is a name, unless a
/// parenthesis or a string follows it, or it is the type of a cast.
fn mark_column_names(tokens: &[TokenWithSpan]) -> Vec<TokenWithSpan> {
    const KEYWORDS: [Keyword; 4] =
        [Keyword::EXISTS, Keyword::INTERVAL, Keyword::TOP, Keyword::TRIM];
    let mut tokens = tokens.to_vec();
    let is_significant = |&index: &usize| !matches!(tokens[index].token, Token::Whitespace(_));
    let indexes = Vec::from_iter((0..tokens.len()).filter(is_significant));
    for (position, &index) in indexes.iter().enumerate() {
        let find_token =
            |offset| Some(&tokens[*indexes.get(position.checked_add_signed(offset)?)?].token);
        let is_name = match (find_token(-1), find_token(1)) {
            (Some(Token::DoubleColon | Token::Word(Word { keyword: Keyword::AS, .. })), _) => false,
            (_, next) => !matches!(
                next,
                Some(
                    Token::LParen
                        | Token::SingleQuotedString(_)
                        | Token::EscapedStringLiteral(_)
                        | Token::DollarQuotedString(_)
                        | Token::UnicodeStringLiteral(_)
                )
            ),
        };
        if let Token::Word(word) = &mut tokens[index].token
            && is_name
            && KEYWORDS.contains(&word.keyword)
        {
            word.keyword = Keyword::NoKeyword;
        }
    }
    tokens
}

fn run_parser<T>(
    text: &StatementText,
    parse: impl FnOnce(&mut Parser<'static>) -> Result<T, ParserError>,
) -> Result<T> {
    // The parser grows its stack below this size. Without optimisation, one subquery's frames exceed the default.
    recursive::set_minimum_stack_size(512 << 10);
    let mut parser = Parser::new(&PostgreSqlDialect {})
        .with_tokens_with_locations(mark_column_names(&text.tokens));
    let result = parse(&mut parser).and_then(|tree| match parser.peek_token() {
        next if next.token == Token::EOF => Ok(tree),
        next => parser.expected("end of statement", next),
    });
    result.map_err(|error| match error {
        ParserError::RecursionLimitExceeded => Problem::too_deep(text.get_line(0)),
        ParserError::ParserError(message) | ParserError::TokenizerError(message) => {
            // The parser reports a location only as the end of its message.
            let (message, location) = message.rsplit_once(" at Line: ").unwrap_or((&message, ""));
            let line = location.split(',').next().and_then(|line| line.parse().ok());
            let line = line.unwrap_or_else(|| text.get_line(usize::MAX));
            let fix = "correct the SQL, and end each statement with a semicolon";
            Problem::new(line, format!("syntax error: {message}"), fix)
        }
    })
}

#[derive(Default)]
struct Converter {
    /// The line of the last token that was converted.
    line: usize,
    depth: usize,
    is_query: bool,
    had_with_clause: bool,
    greatest_depth: usize,
    /// Those in FROM, with every copy of a WITH query.
    subquery_count: usize,
    common_tables: Vec<subqueries::CommonTable>,
    /// The WINDOW clauses of the queries that are being converted.
    named_windows: Vec<ast::NamedWindowDefinition>,
    /// See [`StatementText::rewritten_names`].
    rewritten_names: BTreeSet<String>,
}

impl Converter {
    fn advance_to(&mut self, span: Span) -> usize {
        if span.start.line > 0 {
            self.line = span.start.line as usize;
        }
        self.line
    }

    fn record_rewritten_names(&mut self, names: &[&str]) {
        self.rewritten_names.extend(names.iter().map(|&name| name.to_owned()));
    }

    fn convert_identifier(&mut self, identifier: &ast::Ident) -> String {
        self.advance_to(identifier.span);
        fold_identifier(&identifier.value, identifier.quote_style)
    }

    fn convert_name(&mut self, name: &ast::ObjectName) -> Result<Vec<String>> {
        let parts = name.0.iter().map(|part| match part.as_ident() {
            Some(identifier) => Ok(self.convert_identifier(identifier)),
            None => Err(self.create_refusal("a computed name", "write the name")),
        });
        parts.collect()
    }

    fn create_refusal(&self, feature: &str, fix: &str) -> Problem {
        Problem::unsupported(self.line, format!("{feature} is not supported"), fix)
    }

    fn refuse_if(&self, is_present: bool, feature: &str, fix: &str) -> Result<()> {
        if is_present { Err(self.create_refusal(feature, fix)) } else { Ok(()) }
    }
}

/// The name that PostgreSQL gives to an output column without an alias, where it is meaningful.
pub(crate) fn infer_name(node: &Node) -> Option<String> {
    match &node.kind {
        NodeKind::Column(name) => name.last().cloned(),
        NodeKind::Cast(operand, _) | NodeKind::Collate(operand, _) => infer_name(operand),
        NodeKind::Aggregate(aggregate) => Some(aggregate.name.clone()),
        NodeKind::Window(window) => {
            infer_name(&Node { kind: window.function.clone(), line: node.line })
        }
        NodeKind::Count { .. } => Some("count".to_owned()),
        NodeKind::Call(name, _) if name.starts_with(char::is_alphabetic) => {
            (!name.ends_with("like")).then(|| name.clone())
        }
        _ => None,
    }
}
