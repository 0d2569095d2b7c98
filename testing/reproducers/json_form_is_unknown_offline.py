"""P3 (documented only as "unknown" values): an offline `||` on a jsonb column hides the whole document until the verdict.

`jsonb_set` has the same effect. Control: the mutation assigns the whole document.
"""

from harness import require_promise, run_reproducer

SCHEMA = """
CREATE TABLE forms (id int PRIMARY KEY, owner_id int NOT NULL, answers jsonb NOT NULL);
CREATE INDEX ON forms (owner_id);
INSERT INTO forms VALUES (1, 1, '{"brake": "pass"}');
"""
QUERIES = {"my_forms": "SELECT id, answers FROM forms WHERE owner_id = :auth_owner_id ORDER BY id"}
OWN_ROW = "WHERE id = :id AND owner_id = :auth_owner_id"
MUTATIONS = {"merge_answers": f"UPDATE forms SET answers = answers || :answers {OWN_ROW}",
             "set_answers": f"UPDATE forms SET answers = :answers {OWN_ROW}"}
EXPECTED = {"brake": "pass", "door": "fail"}


def check(cluster, has_trigger):
    cluster.start(SCHEMA, QUERIES, MUTATIONS)
    device = cluster.open_device("my_forms")
    device.set_online(False)
    if has_trigger:
        device.run_mutation("merge_answers", id=1, answers={"door": "fail"})
    else:
        device.run_mutation("set_answers", id=1, answers=EXPECTED)
    answers = device.get_rows("my_forms")[0]["answers"]
    require_promise(answers == EXPECTED, f"answers is {answers}; expected {EXPECTED}")


run_reproducer(check)
