"""An enum identifier of generated code keeps its label when the code is generated again, or stops compiling.

The labels are `A+` and `B+`, and a migration adds `A`. Control: it adds `C`.
"""

import re

from clients_support import generate_code
from harness import require_promise, run_reproducer

SCHEMA = "CREATE TYPE grade AS ENUM ('A+', 'B+'); CREATE TABLE assets (id int PRIMARY KEY, owner_id int NOT NULL, grade grade NOT NULL)"
MUTATIONS = {"set_grade": "UPDATE assets SET grade = :grade WHERE id = :id AND owner_id = :auth_owner_id"}


def generate_labels(cluster):
    """Returns the labels by their Kotlin identifiers."""
    path = cluster.directory / "Application.kt"
    generate_code(cluster, path)
    return dict(re.findall(r'^ {8}(\w+)\("(.*)"\),$', path.read_text(), re.MULTILINE))


def check(cluster, has_trigger):
    cluster.start_database(SCHEMA)
    cluster.write_application({}, MUTATIONS)
    old_labels = generate_labels(cluster)
    cluster.run_sql(f"ALTER TYPE grade ADD VALUE '{'A' if has_trigger else 'C'}'")
    new_labels = generate_labels(cluster)
    assert len(old_labels) == 2 and len(new_labels) == 3
    for name, label in old_labels.items():
        require_promise(new_labels.get(name, label) == label, f"Grade.{name} wrote {label}, and now writes {new_labels.get(name)}")


run_reproducer(check)
