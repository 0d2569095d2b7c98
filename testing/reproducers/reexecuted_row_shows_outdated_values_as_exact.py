"""TY7, P2: after an offline edit, a re-executed row does not show its old generated column or its old join partner as exact.

Control: the same query without the view, which a node maintains.
"""

from harness import require_promise, run_reproducer
from results_finds_support import OWN, list_exact_values

SELECT_SQL = "SELECT l.id, l.owner_id, l.quantity, l.price, l.total, l.product_id, p.id AS shown_product_id, p.name FROM lines l JOIN products p ON p.id = l.product_id"
SCHEMA = f"""
CREATE TABLE products (id int PRIMARY KEY, name text NOT NULL);
CREATE TABLE lines (id int PRIMARY KEY, owner_id int NOT NULL, product_id int NOT NULL REFERENCES products, quantity int NOT NULL,
                    price int NOT NULL, total int GENERATED ALWAYS AS (quantity * price) STORED);
INSERT INTO products VALUES (1, 'pump'), (2, 'valve');
INSERT INTO lines VALUES (1, 1, 1, 2, 10);
CREATE VIEW line_details AS {SELECT_SQL};
"""
MUTATIONS = {"edit_line": f"-- unrestricted: lines.product_id\nUPDATE lines SET quantity = :quantity, product_id = :product_id WHERE id = :id AND {OWN}"}


def check_exact_values(cluster, has_trigger):
    cluster.start(SCHEMA, {"my_lines": f"{'SELECT * FROM line_details' if has_trigger else SELECT_SQL} WHERE {OWN}"}, MUTATIONS)
    device = cluster.open_device("my_lines")
    device.set_online(False)
    device.run_mutation("edit_line", id=1, quantity=7, product_id=2)
    exact_values = list_exact_values(device.last_results["my_lines"], 0)
    device.set_online(True)
    device.wait_until_settled()
    confirmed_row = device.get_rows("my_lines")[0]
    wrong_values = {column: value for column, value in exact_values.items() if value != confirmed_row[column]}
    require_promise(not wrong_values, f"offline, {wrong_values} were neither predicted nor unknown; the confirmed row is {confirmed_row}")


run_reproducer(check_exact_values)
