//! Reduces a failing history to a short script that violates the same rule.

use muster_overlay::Faults;

use super::script::{ScriptError, parse_workload, run_script, split_lines};
use super::workload::Workload;
use super::{Generator, Rule};

type Lines<'a> = Vec<Vec<&'a str>>;

fn find_violated_rule(workload: &Workload, lines: &Lines) -> Option<Rule> {
    match run_script(workload, lines).1 {
        Err(ScriptError::Violation(violation)) => Some(violation.rule),
        _ => None,
    }
}

fn is_definition(words: &[&str]) -> bool {
    matches!(words[0], "application" | "table" | "query" | "hashed_query")
}

/// Removes `count` lines from `start`, and the verdicts on the writes among them.
fn remove_lines<'a>(lines: &Lines<'a>, start: usize, count: usize) -> Lines<'a> {
    let mut removed = Vec::from_iter(start..start + count);
    let find_indexes = |actions: &'static [&str]| {
        (0..lines.len()).filter(move |&index| actions.contains(&lines[index][0]))
    };
    for (write, verdict) in find_indexes(&["write"]).zip(find_indexes(&["decide", "reject"])) {
        removed.extend(removed.contains(&write).then_some(verdict));
    }
    let indexes = (0..lines.len()).filter(|index| !removed.contains(index));
    indexes.map(|index| lines[index].clone()).collect()
}

/// Removes steps and rows, in ever smaller chunks, and then their optional words.
fn shrink_steps<'a>(mut lines: Lines<'a>, is_failing: impl Fn(&Lines) -> bool) -> Lines<'a> {
    let first_index = lines.iter().take_while(|words| is_definition(words)).count();
    for count in [16, 8, 4, 2, 1, 2, 1, 1] {
        for start in (first_index..lines.len()).step_by(count).rev() {
            lines = Some(remove_lines(&lines, start, count)).filter(&is_failing).unwrap_or(lines);
        }
    }
    for index in first_index..lines.len() {
        let required_count = if lines[index][0] == "checkpoint" { 1 } else { 2 };
        for word_index in (required_count..lines[index].len()).rev() {
            let mut candidate = lines.clone();
            candidate[index].remove(word_index);
            lines = Some(candidate).filter(&is_failing).unwrap_or(lines);
        }
    }
    lines
}

/// Removes the queries that no step subscribes to.
fn remove_unused_queries(lines: &mut Lines) {
    let subscriptions = lines.iter().filter(|words| words[0] == "subscribe");
    let names = Vec::from_iter(subscriptions.map(|words| words[1].trim_end_matches("_count")));
    lines.retain(|words| match words[..] {
        ["table", _] => false,
        ["query" | "hashed_query", name, ..] => names.contains(&name.trim_end_matches("_count")),
        _ => true,
    });
}

/// Returns the history of `seed` as a script with its results, shrunk if the script fails too.
pub fn describe_failure(seed: u64) -> String {
    let mut generator = Generator::new(seed, Faults::default());
    generator.history.start_trace();
    let outcome = generator.run();
    let script = generator.history.trace.unwrap_or_default().join("\n");
    let (workload, mut lines) = (generator.history.workload, split_lines(&script));
    let Some(rule) = find_violated_rule(&workload, &lines) else {
        return format!("{script}\n# {outcome:?}");
    };
    loop {
        let shrunk = shrink_steps(lines.clone(), |candidate| {
            find_violated_rule(&workload, candidate) == Some(rule)
        });
        if std::mem::replace(&mut lines, shrunk) == lines {
            break;
        }
    }
    remove_unused_queries(&mut lines);
    let (trace, outcome) = run_script(&parse_workload(&lines), &lines);
    format!("{trace}\n# {outcome:?}")
}
