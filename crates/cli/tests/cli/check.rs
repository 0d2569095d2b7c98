//! `muster check`.

use std::process::Command;

use muster_cluster::TestDatabase;

#[test]
fn check_exits_with_status_1_and_names_the_file_line_and_fix() {
    let database = TestDatabase::start();
    database.run_sql("CREATE TABLE notes (id integer PRIMARY KEY, author_id integer)");
    let app_directory = tempfile::tempdir().unwrap();
    std::fs::write(app_directory.path().join("mutations.sql"), "").unwrap();
    let run_check = |condition: &str| {
        let sql = format!("-- name: my_notes\nSELECT id FROM notes WHERE {condition};");
        std::fs::write(app_directory.path().join("queries.sql"), sql).unwrap();
        let mut command = Command::new(env!("CARGO_BIN_EXE_muster"));
        command
            .arg("check")
            .arg(app_directory.path())
            .arg("--database-url")
            .arg(database.get_url());
        let output = command.output().unwrap();
        (output.status.code(), String::from_utf8(output.stderr).unwrap())
    };

    let (status, stderr) = run_check("author_id = :auth_user_id");
    assert_eq!(status, Some(0), "{stderr}");
    assert!(stderr.contains("queries.sql:2: warning: my_notes: no index"), "{stderr}");

    let (status, stderr) = run_check("author_id = :user_id");
    assert_eq!(status, Some(1), "{stderr}");
    assert!(stderr.contains("queries.sql:2: error: my_notes: no claim restricts"), "{stderr}");
    assert!(stderr.contains("\n  fix: "), "{stderr}");
}
