"""`muster restore` advances a sequence that only a function uses, if the function gets or builds its name. `lpad` then truncates the numbers.

Control: the functions name their sequences literally.
"""

from harness import TICKET_SCHEMA, require_promise, run_reproducer
from operator_support import create_base_backup, restore_base_backup

SCHEMA = """
CREATE SEQUENCE invoice_seq_1; CREATE SEQUENCE quote_seq; CREATE SEQUENCE order_seq;
CREATE FUNCTION number_invoice() RETURNS trigger LANGUAGE plpgsql AS $$
    BEGIN NEW.code := 'I' || lpad(nextval({})::text, 5, '0'); RETURN NEW; END $$;
CREATE FUNCTION number_quote() RETURNS trigger LANGUAGE plpgsql AS $$
    BEGIN NEW.code := 'Q' || lpad(nextval({})::text, 5, '0'); RETURN NEW; END $$;
CREATE FUNCTION create_code(name text) RETURNS text LANGUAGE sql AS $$ SELECT 'O' || lpad(nextval({})::text, 5, '0') $$;
CREATE TABLE invoices (tenant_id int, code text UNIQUE);
CREATE TABLE quotes (tenant_id int, code text UNIQUE);
CREATE TABLE orders (tenant_id int, code text UNIQUE DEFAULT create_code('order_seq'));
CREATE TRIGGER number_invoice BEFORE INSERT ON invoices FOR EACH ROW EXECUTE FUNCTION number_invoice();
CREATE TRIGGER number_quote BEFORE INSERT ON quotes FOR EACH ROW EXECUTE FUNCTION number_quote('quote_seq')"""


def check(cluster, has_trigger):
    names = ("'invoice_seq_' || NEW.tenant_id", "TG_ARGV[0]", "name") if has_trigger else ("'invoice_seq_1'", "'quote_seq'", "'order_seq'")
    cluster.start(TICKET_SCHEMA + SCHEMA.format(*names))
    restore_base_backup(cluster, create_base_backup(cluster))
    sql = "INSERT INTO {} (tenant_id) SELECT 1 FROM generate_series(1, 10) ON CONFLICT DO NOTHING RETURNING code"
    codes = {table: cluster.run_sql(sql.format(table)).split() for table in ("invoices", "quotes", "orders")}
    require_promise(all(len(own) == 10 for own in codes.values()), f"10 inserts get only the distinct numbers {codes}")


run_reproducer(check)
