//! A query that is behind a decided write keeps its effect when a change of claims erases its images.

use crate::backend::*;
use crate::script::*;

/// In microseconds, after the limit of `due_jobs`.
const LATE_DUE_AT: i64 = 100 * 365 * 86_400 * 1_000_000;

#[test]
fn a_list_that_is_behind_keeps_an_admitted_row_after_a_change_of_claims() {
    // The queries that are open at the erasure, and those that the same process then opens.
    let cases: [(&[&str], &[&str]); 3] =
        [(&["my_jobs"], &[]), (&["my_jobs"], &["due_jobs"]), (&["my_jobs", "due_jobs"], &[])];
    for source in [Source::List, Source::Set] {
        // The first token has the same claims, and is the control.
        for technician_id in [TECHNICIAN_ID, OTHER_TECHNICIAN_ID] {
            for (open_names, later_names) in cases {
                let mut backend = Backend::start(source, 2, &["my_jobs", "due_jobs"]);
                backend.update_job(1, &[("due_at", muster_plan::Value::Timestamp(LATE_DUE_AT))]);
                backend.send_checkpoint();
                assert_eq!(backend.get_rows("due_jobs"), "0 2");
                backend.mutate("schedule_job", 1);
                assert_eq!(backend.get_rows("due_jobs"), "0 1* 2");
                backend.restart_offline(open_names);
                backend.connect();
                backend.run_mutation(true);
                backend.send_partial_checkpoint(|name| name == "my_jobs");

                let token = create_token(json!({"technician_id": technician_id}));
                backend.script.config.token = Some(token.clone());
                backend.script.request(Request::SetToken(token)).unwrap();
                backend.connect();
                backend.script.advance_time(SECOND * 2);
                later_names.iter().for_each(|name| backend.script.subscribe(name));
                backend.restart_offline(&["due_jobs"]);
                assert_eq!(
                    backend.get_rows("due_jobs").replace('*', ""),
                    "0 1 2",
                    "{source:?}, technician {technician_id}, open {open_names:?} and {later_names:?}"
                );
            }
        }
    }
}
