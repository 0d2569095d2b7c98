//! A technician's writes on a job that someone else has, with checkpoints between their verdicts.

use serde_json::json;

use crate::wicklow::{Wicklow, format_uuid};

/// Each mutation, whether the server rejects it, and the list and the id of the row that it writes.
const BACKLOG: [(&str, bool, &str, u32); 6] = [
    ("claim_job", true, "", 1),
    ("start_job", true, "", 1),
    ("log_part", false, "my_open_job_part_usage", 31),
    ("hold_job", true, "", 1),
    ("create_note", false, "my_open_job_notes", 41),
    ("start_job", true, "", 1),
];

#[test]
fn accepted_rows_of_a_job_whose_claim_is_rejected_leave_with_their_verdicts() {
    for checkpoint_mask in 0..1 << (BACKLOG.len() - 1) {
        let mut wicklow = Wicklow::new();
        wicklow.put_job(1, json!({"technician_id": null, "status": "unassigned"}));
        wicklow.synchronize();
        for (name, _, _, id) in BACKLOG {
            let (job_id, id) = (format_uuid(1), format_uuid(id));
            let arguments = json!({"job_id": job_id, "usage_id": id, "note_id": id, "part_id": 1, "quantity": 1});
            wicklow.mutate(name, arguments);
        }
        assert_eq!(wicklow.get_ids("my_open_job_part_usage"), json!([31]));
        wicklow.reassign_job(1, 2);
        for (index, (_, is_rejected, ..)) in BACKLOG.into_iter().enumerate() {
            wicklow.decide_mutation(is_rejected);
            if checkpoint_mask >> index & 1 == 0 {
                continue;
            }
            wicklow.synchronize();
            for (_, _, query, _) in BACKLOG[..=index].iter().filter(|own| !own.1) {
                let context = format!("{query} after verdict {index}, mask {checkpoint_mask:b}");
                assert_eq!(wicklow.get_ids(query), json!([]), "{context}");
            }
        }
    }
}
