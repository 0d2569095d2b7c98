//! A history as text, one step on each line. `docs/contributing/overlay-histories.md` has the syntax.

use std::sync::Arc;

use muster_overlay::Faults;
use muster_plan::{Column, HashSecret, Name, Type, Value};
use muster_reference::{Database, GeneratedApplication, RowChange, TableSpec};

use super::steps::Step;
use super::workload::Workload;
use super::{DAY_MS, History, UNIX_MS_OF_2000, Violation};

#[derive(Debug)]
pub enum ScriptError {
    /// The line that cannot be parsed, or whose step is not possible.
    InvalidLine(String),
    Violation(Violation),
}

/// The words of each line that is not a comment.
pub fn split_lines(script: &str) -> Vec<Vec<&str>> {
    let lines = script.lines().map(|line| Vec::from_iter(line.split_whitespace()));
    lines.filter(|words| words.first().is_some_and(|word| !word.starts_with('#'))).collect()
}

/// Returns `VALUE` of the word `name=VALUE`.
fn find_argument<'a>(words: &[&'a str], name: &str) -> Option<&'a str> {
    words.iter().find_map(|word| word.strip_prefix(name)?.strip_prefix('='))
}

fn parse_value(value_type: &Type, text: &str) -> Option<Value> {
    match text.parse() {
        Ok(microseconds) if *value_type == Type::TimestampTz => {
            Some(Value::Timestamp(microseconds))
        }
        _ => Value::from_json(value_type, &serde_json::from_str(text).ok()?).ok(),
    }
}

fn format_argument(name: &str, value_type: &Type, value: &Value) -> String {
    match value {
        Value::Int(number) | Value::Timestamp(number) => format!(" {name}={number}"),
        _ => format!(" {name}={}", value.to_json(value_type).to_string().replace(' ', "\\u0020")),
    }
}

/// The value of a column that a line omits from a new row.
fn get_default_value(column: &Column) -> Option<Value> {
    match column.value_type {
        _ if column.is_nullable => Some(Value::Null),
        Type::Bool => Some(Value::Bool(false)),
        Type::TimestampTz => Some(Value::Timestamp(-1)),
        _ => parse_value(&column.value_type, "0"),
    }
}

fn put_row(database: &mut Database, table_name: &str, words: &[&str]) -> Option<RowChange> {
    let table = database.get_table(table_name).clone();
    let old = database.get_row(table_name, &parse_key(database, table_name, words)?).cloned();
    let values = table.columns.iter().enumerate().map(|(index, column)| {
        let value = match (find_argument(words, &column.name), &old) {
            (Some(text), _) => parse_value(&column.value_type, text)?,
            (None, Some(old)) => old[index].clone(),
            (None, None) => get_default_value(column)?,
        };
        Some((&*column.name, value))
    });
    Some(database.put_row(table_name, &values.collect::<Option<Vec<_>>>()?))
}

fn parse_key(database: &Database, table_name: &str, words: &[&str]) -> Option<Vec<Value>> {
    let table = database.get_table(table_name);
    let columns = table.key.iter().map(|&index| &table.columns[index]);
    columns
        .map(|column| parse_value(&column.value_type, find_argument(words, &column.name)?))
        .collect()
}

/// The key of the row, and the values that `change` sets.
fn format_change(database: &Database, RowChange { table, old, new }: &RowChange) -> String {
    let (definition, row) = (database.get_table(table), new.as_ref().or(old.as_ref()).unwrap());
    let is_listed = |index: &usize| {
        let old_value = old.as_ref().map(|old| old[*index].clone());
        let implied = old_value.or_else(|| get_default_value(&definition.columns[*index]));
        definition.key.contains(index) || implied.as_ref() != Some(&row[*index])
    };
    let format_column = |index: usize| {
        let Column { name, value_type, .. } = &definition.columns[index];
        format_argument(name, value_type, &row[index])
    };
    format!("{table}{}", String::from_iter((0..row.len()).filter(is_listed).map(format_column)))
}

/// Reads the lines `application`, `table`, `query` and `hashed_query`.
pub fn parse_workload(lines: &[Vec<&str>]) -> Workload {
    let (mut tables, mut sql) = ([TableSpec::default(); 3], String::new());
    let parse_index = |name: &str| name[1..].parse::<usize>().unwrap();
    for words in lines {
        match words[..] {
            ["application", "wicklow"] => return Workload::Wicklow,
            ["application", "reference"] => return Workload::Reference,
            ["table", name, ..] => {
                let parent = find_argument(words, "references").map(parse_index);
                tables[parse_index(name)] = TableSpec {
                    parent: parent.unwrap_or(0),
                    has_foreign_key: parent.is_some(),
                    is_link_nullable: words.contains(&"nullable"),
                    row_count: 0,
                };
            }
            [kind @ ("query" | "hashed_query"), name, ..] => {
                let keys = if kind == "query" { "-- keys: all\n" } else { "" };
                let statement = words[2..].join(" ");
                sql += &format!("-- name: {name}\n{keys}-- access: public\n{statement};\n\n");
            }
            _ => {}
        }
    }
    let mut application = GeneratedApplication::with_queries(tables, sql);
    let catalog = Arc::unwrap_or_clone(application.catalog);
    application.catalog = Arc::new(catalog.with_secret(HashSecret([0; 32])));
    Workload::Generated(application.into())
}

fn format_application(application: &GeneratedApplication) -> Vec<String> {
    let tables = application.tables.iter().enumerate().map(|(index, spec)| {
        let key = spec.has_foreign_key.then(|| format!(" references=t{}", spec.parent));
        let nullable = if spec.is_link_nullable { " nullable" } else { "" };
        format!("table t{index}{}{nullable}", key.unwrap_or_default())
    });
    let definitions = application.queries_sql.split_terminator(";\n\n");
    let queries = definitions.filter(|definition| !definition.starts_with("-- name: all_")).map(
        |definition| {
            let name = definition.lines().next().unwrap().trim_start_matches("-- name: ");
            let plan = application.catalog.find_query(name).unwrap();
            let kind = if plan.hashing.is_some() { "hashed_query" } else { "query" };
            format!("{kind} {name} {}", definition.lines().last().unwrap())
        },
    );
    tables.chain(queries).collect()
}

/// Returns the trace and the outcome of `lines`. It also checks a restart after each step.
pub fn run_script(workload: &Workload, lines: &[Vec<&str>]) -> (String, Result<(), ScriptError>) {
    let database = Database::new(workload.get_catalog());
    let mut history = History::new(workload.clone(), database, 0, Faults::default());
    history.trace = Some(Vec::new());
    let outcome = lines.iter().try_for_each(|words| history.run_line(words));
    (history.trace.unwrap_or_default().join("\n"), outcome)
}

pub fn assert_script_passes(script: &str) {
    let lines = split_lines(script);
    match run_script(&parse_workload(&lines), &lines) {
        (_, Ok(())) => {}
        (trace, Err(ScriptError::InvalidLine(line))) => panic!("{trace}\ninvalid line: {line}"),
        (trace, Err(ScriptError::Violation(violation))) => panic!("{trace}\n{violation:?}"),
    }
}

impl History {
    /// Starts the trace with the lines that describe the application and the initial rows.
    pub(super) fn start_trace(&mut self) {
        let mut lines = match &self.workload {
            Workload::Wicklow => vec!["application wicklow".to_owned()],
            Workload::Reference => vec!["application reference".to_owned()],
            Workload::Generated(application) => format_application(application),
        };
        let error_ms = self.device.unix_ms as i64 - UNIX_MS_OF_2000 as i64;
        lines.push(format!("clock_error_days {}", error_ms / DAY_MS));
        let database = &self.server.database;
        for table in database.iter_table_names() {
            lines.extend(database.iter_rows(table).map(|row| {
                let change = RowChange { table: table.clone(), old: None, new: Some(row.clone()) };
                format!("row {}", format_change(database, &change))
            }));
        }
        self.trace = Some(lines);
    }

    pub(super) fn format_step(&self, step: &Step) -> String {
        match step {
            Step::Subscribe { name, spare_row_count, is_paged } => {
                let paged = if *is_paged { " paged" } else { "" };
                format!("subscribe {name} spare_rows={spare_row_count}{paged}")
            }
            Step::SubscribeTables => "subscribe_tables".to_owned(),
            Step::Unsubscribe(name) => format!("unsubscribe {name}"),
            Step::SetOpen(name, true) => format!("open {name}"),
            Step::SetOpen(name, false) => format!("close {name}"),
            Step::Write(plan, values) | Step::TryWrite(plan, values) => {
                let action = if let Step::Write(..) = step { "write" } else { "try" };
                let arguments = (plan.parameters.iter().zip(values))
                    .filter(|(candidate, _)| !candidate.is_claim && &*candidate.name != "tag")
                    .map(|(item, value)| format_argument(&item.name, &item.value_type, value));
                format!("{action} {}{}", plan.name, String::from_iter(arguments))
            }
            Step::Undo { is_crashed: true } => "undo crash".to_owned(),
            Step::Undo { is_crashed: false } => "undo".to_owned(),
            Step::Decide { is_rejected: true } => "reject".to_owned(),
            Step::Decide { is_rejected: false } => "decide".to_owned(),
            Step::Change(change) => {
                let action = if change.new.is_some() { "put" } else { "delete" };
                format!("{action} {}", format_change(&self.server.database, change))
            }
            Step::Checkpoint { lagging_ids } => {
                let format_name = |id| format!(" -{}", self.device.queries[id].plan.name);
                format!("checkpoint{}", String::from_iter(lagging_ids.iter().map(format_name)))
            }
            Step::Restart => "restart".to_owned(),
        }
    }

    fn run_line(&mut self, words: &[&str]) -> Result<(), ScriptError> {
        let refuse = || ScriptError::InvalidLine(words.join(" "));
        match *words {
            ["application" | "table" | "query" | "hashed_query", ..] => {}
            ["require_retention_twins"] => self.requires_retention_twins = true,
            ["require_exact_undo"] => self.requires_exact_undo = true,
            ["clock_error_days", days] => {
                let days: i64 = days.parse().map_err(|_| refuse())?;
                self.device.unix_ms = UNIX_MS_OF_2000.saturating_add_signed(days * DAY_MS);
            }
            ["row", table, ..] if self.versions.len() == 1 => {
                put_row(&mut self.server.database, table, words).ok_or_else(refuse)?;
                self.versions[0] = self.server.clone();
            }
            _ => {
                let step = self.parse_step(words).ok_or_else(refuse)?;
                let is_on_server = matches!(step, Step::Decide { .. } | Step::Change(_));
                self.apply_step(step);
                return match self.has_valid_foreign_keys() {
                    false => Err(refuse()),
                    true if is_on_server => Ok(()),
                    true => self.judge_step(true).map_err(ScriptError::Violation),
                };
            }
        }
        self.record_line(|_| words.join(" "));
        Ok(())
    }

    fn parse_step(&self, words: &[&str]) -> Option<Step> {
        let mut database = self.server.database.clone();
        let find_subscription = |name: &str| -> Option<Name> {
            self.device.queries.contains_key(self.list_twin_ids(name).first()?).then(|| name.into())
        };
        Some(match *words {
            ["subscribe", name, ..] if !self.list_twin_ids(name).is_empty() => Step::Subscribe {
                name: name.into(),
                spare_row_count: find_argument(words, "spare_rows").unwrap_or("0").parse().ok()?,
                is_paged: words.contains(&"paged"),
            },
            ["subscribe_tables"] => Step::SubscribeTables,
            ["unsubscribe", name] => Step::Unsubscribe(find_subscription(name)?),
            [action @ ("open" | "close"), name] => {
                Step::SetOpen(find_subscription(name)?, action == "open")
            }
            [action @ ("write" | "try"), name, ..] => {
                let plan = self.workload.get_catalog().find_mutation(name)?;
                let values = plan.parameters.iter().map(|parameter| match &*parameter.name {
                    _ if parameter.is_claim => Some(self.workload.bind_parameter(parameter)),
                    "tag" => Some(Value::Int(self.get_next_tag())),
                    name => parse_value(&parameter.value_type, find_argument(words, name)?),
                });
                let create_step = if action == "write" { Step::Write } else { Step::TryWrite };
                create_step(plan.clone(), values.collect::<Option<_>>()?)
            }
            ["undo", ..] if self.fork.is_some() => {
                Step::Undo { is_crashed: words.contains(&"crash") }
            }
            [verdict @ ("decide" | "reject")] if self.has_undecided_write() => {
                Step::Decide { is_rejected: verdict == "reject" }
            }
            ["put", table, ..] => Step::Change(put_row(&mut database, table, words)?),
            ["delete", table, ..] => {
                Step::Change(database.delete_row(table, &parse_key(&database, table, words)?)?)
            }
            ["checkpoint", ref names @ ..] => {
                let ids = names.iter().flat_map(|name| self.list_twin_ids(&name[1..]));
                let ids = ids.filter(|id| self.device.queries.contains_key(id));
                Step::Checkpoint { lagging_ids: ids.collect() }
            }
            ["restart"] => Step::Restart,
            _ => return None,
        })
    }

    /// Whether each foreign key that a query relies on holds, with and without the undecided writes.
    fn has_valid_foreign_keys(&self) -> bool {
        let truth = self.compute_truth(self.versions.len() - 1, &self.get_writes(), None);
        let plans = self.device.queries.values().map(|query| &query.plan);
        let mut sources =
            plans.flat_map(|plan| plan.sources.iter().map(move |source| (plan, source)));
        sources.all(|(plan, source)| {
            let Some(link) = source.link.as_ref().filter(|link| link.has_foreign_key) else {
                return true;
            };
            [&self.server.database, &truth.database].iter().all(|database| {
                let rows = database.project_rows(&source.table);
                database.project_rows(&plan.sources[link.parent].table).iter().all(|parent| {
                    let pairs = || link.columns.iter().copied();
                    pairs().any(|(left, _)| parent[left] == Value::Null)
                        || rows
                            .iter()
                            .any(|row| pairs().all(|(left, right)| parent[left] == row[right]))
                })
            })
        })
    }
}
