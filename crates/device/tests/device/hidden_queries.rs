//! Queries that another token hides, and that are shown again before a node has verified it.

use crate::backend::*;
use crate::script::*;

#[test]
fn a_written_row_stays_when_its_query_is_hidden_and_shown_again() {
    for_each_source(|source| {
        let mut backend = Backend::start(source, 2, &["my_jobs"]);
        backend.mutate("edit_job", 1);
        backend.assign_job(1, OTHER_TECHNICIAN_ID);
        backend.send_checkpoint();
        backend.script.advance_time(SECOND * 2);
        backend.restart_offline(&["my_jobs"]);
        assert_eq!(backend.get_rows("my_jobs"), "1* 2");
        for depot_id in [4, 3] {
            let token = create_token(json!({"technician_id": TECHNICIAN_ID, "depot_id": depot_id}));
            backend.script.request(Request::SetToken(token)).unwrap();
            backend.finish_background_work();
        }
        assert_eq!(backend.get_rows("my_jobs"), "1* 2");
    });
}
