//! A typing mistake in an annotation is an error, and an ordinary comment is not.

use muster_catalog::compile;
use muster_catalog::fixtures::get_wicklow_schema;

use crate::support::{compile_definition, expect_catalog};

const DELETE: &str = "DELETE FROM notes WHERE id = :id AND author_id = :auth_id;";
const COUNT: &str = "SELECT count(*) FROM jobs WHERE technician_id = :auth_id;";

#[test]
fn misspelled_name_does_not_append_its_statement_to_the_previous_mutation() {
    let schema = get_wicklow_schema();
    for line in [
        "-- name b",
        "--name  b",
        "-- NAME b",
        "-- name; b",
        "-- name = b",
        "-- name：b",
        "-- nmae: b",
        "-- nam: b",
        "-- naem b",
        "-- mutation: b",
        "-- names: b",
        "-- mame delete_note",
        "--- name: b",
        "-- -- name: b",
        "-- @name b",
        "/* name: b */",
        "/* x */ -- name: b",
        "- name: b",
        "# name: b",
        "name: b",
    ] {
        let compilation = compile(&schema, "", &format!("-- name: a\n{DELETE}\n{line}\n{DELETE}"));
        assert!(compilation.catalog.is_none(), "{line}");
        assert_eq!(compilation.diagnostics[0].line, 3, "{line}");
    }
}

#[test]
fn misspelled_or_misplaced_annotation_is_refused_at_its_line() {
    let schema = get_wicklow_schema();
    for (line, expected) in [
        ("-- access public", "misspelled \"-- access:\""),
        ("-- acess: public", "misspelled \"-- access:\""),
        ("-- access: pubic", "not a kind of access"),
        ("-- access:", "not a kind of access"),
        ("-- after restore: skip", "not an action after a restore"),
        ("-- after restore apply", "misspelled \"-- after restore:\""),
        ("-- after_restore: apply", "misspelled \"-- after restore:\""),
        ("-- after restore: apply", "no effect on a query"),
        ("-- key: jobs", "misspelled \"-- keys:\""),
        ("-- keys jobs", "misspelled \"-- keys:\""),
        ("-- keys: job", "names \"job\""),
        ("-- keys: jobs.id", "names \"jobs.id\""),
        ("-- keys: jobs sites", "not followed by a list"),
        ("-- keys:", "not followed by a list"),
        ("-- unrestriced: jobs", "misspelled \"-- unrestricted:\""),
        ("-- unrestricted: jobs.titel", "names \"jobs.titel\""),
        ("-- replace policies: jobs", "misspelled \"-- replaces policies:\""),
    ] {
        let problem =
            compile_definition(&schema, &format!("{line}\n{COUNT}")).diagnostics.remove(0);
        assert!(problem.message.contains(expected) && problem.line == 2, "{line}: {problem}");
    }
    for (file, line) in [
        (format!("-- name: a\n{COUNT}\n-- access: public"), 3),
        (format!("-- name: a\n{COUNT}\n-- keys: jobs\n-- name: b\n{COUNT}"), 3),
        (format!("-- keys: jobs\n-- name: a\n{COUNT}"), 1),
    ] {
        let problem = compile(&schema, &file, "").diagnostics.remove(0);
        assert!(problem.message.contains("no effect") && problem.line == line, "{problem}");
    }
}

#[test]
fn ordinary_comments_and_the_form_of_an_annotation_change_nothing() {
    let schema = get_wicklow_schema();
    let compile_id = |lines: &str| {
        expect_catalog(compile_definition(&schema, &format!("{lines}\n{COUNT}")), lines).id
    };
    let (hashed_id, declared_id) = (compile_id(""), compile_id("-- keys: jobs"));
    assert_ne!(hashed_id, declared_id);
    for line in [
        "-- Note: fast",
        "-- class: aggregate",
        "-- same job",
        "-- key rotation",
        "-- name of the technician",
        "-- Access is checked below: see the WHERE.",
        "/* Disabled:\n-- name: old\n*/",
    ] {
        assert_eq!(compile_id(line), hashed_id, "{line}");
    }
    for line in ["--KEYS:Jobs", "\n\t-- keys : public.\"jobs\" \r\n", "-- keys: ALL"] {
        assert_eq!(compile_id(line), declared_id, "{line}");
    }
}

/// The writes that a restore has lost have the mutation's id, so a later annotation must not change it.
#[test]
fn after_restore_changes_the_id_of_the_catalog_and_not_of_the_mutation() {
    let schema = get_wicklow_schema();
    let [plain, annotated] = ["", "-- After restore: Apply\r\n"].map(|line| {
        expect_catalog(compile(&schema, "", &format!("-- name: a\n{line}{DELETE}")), line)
    });
    assert_eq!(
        [&plain, &annotated].map(|item| item.mutations[0].applies_after_restore),
        [false, true]
    );
    assert_eq!(plain.mutations[0].id, annotated.mutations[0].id);
    assert_ne!(plain.id, annotated.id);
}
