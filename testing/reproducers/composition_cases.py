"""Composed queries have the rows that PostgreSQL gives them."""

from harness import run_cases
from sql_support import check_queries


def array_subquery_sorts_by_its_result(cluster, has_trigger):
    """ARRAY(SELECT ...) sorts by its result column, and keeps an aggregate as its only element.

    Control: ORDER BY repeats the expression, and the count is ARRAY[(SELECT count(*) ...)].
    """
    schema = """
    CREATE TABLE posts (id int PRIMARY KEY, owner_id int NOT NULL);
    CREATE TABLE tags (id int PRIMARY KEY, post_id int NOT NULL REFERENCES posts, name text NOT NULL);
    CREATE INDEX ON posts (owner_id);
    CREATE INDEX ON tags (post_id);
    INSERT INTO posts VALUES (1, 1), (2, 1);
    INSERT INTO tags VALUES (1, 1, 'apple'), (2, 1, 'Zebra'), (3, 1, 'mango');
    """
    count = "(SELECT count(*) FROM tags t WHERE t.post_id = p.id)"
    values = {
        "sorted_names": f"ARRAY(SELECT lower(t.name) AS name FROM tags t WHERE t.post_id = p.id ORDER BY {'name' if has_trigger else 'lower(t.name)'})",
        "tag_counts": f"ARRAY{count}" if has_trigger else f"ARRAY[{count}]",
    }
    queries = {name: f"-- inputs: all\nSELECT p.id, {value} AS value FROM posts p WHERE p.owner_id = :auth_owner_id ORDER BY p.id"
               for name, value in values.items()}
    return check_queries(cluster, schema, queries, has_trigger)


def case_protects_its_branches(cluster, has_trigger):
    """In a composed query, CASE protects its branches, so a row with quantity = 0 does not fail the list.

    Control: no row has quantity = 0.
    """
    schema = """
    CREATE TABLE packs (id int PRIMARY KEY, owner_id int NOT NULL, price int NOT NULL, quantity int NOT NULL, expires_at timestamptz NOT NULL);
    CREATE TABLE usages (id int PRIMARY KEY, pack_id int NOT NULL REFERENCES packs, amount int NOT NULL);
    CREATE INDEX ON packs (owner_id);
    CREATE INDEX ON usages (pack_id);
    INSERT INTO packs VALUES (1, 1, 100, 10, '2100-01-01Z'), (2, 1, 100, {quantity}, '2100-01-01Z');
    INSERT INTO usages VALUES (1, 1, 3), (2, 1, 4);
    """
    queries = {
        "with_aggregate": """-- inputs: all
            SELECT p.id, CASE WHEN p.quantity = 0 THEN 0 ELSE p.price / p.quantity * sum(u.amount) END AS cost
            FROM packs p LEFT JOIN usages u ON u.pack_id = p.id WHERE p.owner_id = :auth_owner_id GROUP BY p.id ORDER BY p.id""",
        "with_clock": """-- inputs: all
            SELECT id, CASE WHEN expires_at < now() OR quantity = 0 THEN 0 ELSE price / quantity END AS unit_price
            FROM packs WHERE owner_id = :auth_owner_id ORDER BY id""",
    }
    # The control has the same SQL, so a refusal is allowed in both cases.
    return check_queries(cluster, schema.format(quantity=0 if has_trigger else 5), queries, True, is_error_allowed=False)


def distinct_objects_are_sorted(cluster, has_trigger):
    """`jsonb_agg(DISTINCT jsonb_build_object(...))` is sorted, as PostgreSQL's result is.

    Control: the rows are already in that order.
    """
    schema = "CREATE TABLE jobs (id int PRIMARY KEY, owner_id int NOT NULL, priority int NOT NULL); INSERT INTO jobs VALUES (1, 1, {}), (2, 1, 2)"
    query = """-- keys: jobs
    SELECT jsonb_agg(DISTINCT jsonb_build_object('priority', priority)) AS items FROM jobs WHERE owner_id = :auth_owner_id"""
    return check_queries(cluster, schema.format(3 if has_trigger else 1), {"priorities": query}, has_trigger=False, is_error_allowed=False)


def left_join_condition_is_evaluated_for_each_child(cluster, has_trigger):
    """A LEFT JOIN whose ON reads a column of an earlier one-to-many LEFT JOIN is evaluated for each child.

    A job's rate applies only to its billable visits.

    Control: the same results, with the condition in a CASE instead of the ON clause.
    """
    schema = """
    CREATE TABLE rates (id int PRIMARY KEY, hourly_price int NOT NULL);
    CREATE TABLE jobs (id int PRIMARY KEY, owner_id int NOT NULL, rate_id int REFERENCES rates);
    CREATE TABLE visits (id int PRIMARY KEY, job_id int NOT NULL REFERENCES jobs, hours int NOT NULL, is_billable boolean NOT NULL);
    CREATE INDEX ON jobs (owner_id);
    CREATE INDEX ON visits (job_id);
    INSERT INTO rates VALUES (1, 50);
    INSERT INTO jobs VALUES (1, 1, 1), (2, 1, 1);
    INSERT INTO visits VALUES (1, 1, 2, true), (2, 1, 3, false);
    """
    price = "r.hourly_price" if has_trigger else "CASE WHEN v.is_billable THEN r.hourly_price END"
    joins = f"""FROM jobs j LEFT JOIN visits v ON v.job_id = j.id
                LEFT JOIN rates r ON r.id = j.rate_id {'AND v.is_billable' if has_trigger else ''} WHERE j.owner_id = :auth_owner_id"""
    queries = {"visit_prices": f"SELECT j.id, v.id AS visit_id, {price} AS price {joins} ORDER BY j.id, v.id",
               "job_totals": f"-- inputs: all\nSELECT j.id, sum(v.hours) * max({price}) AS total {joins} GROUP BY j.id ORDER BY j.id"}
    return check_queries(cluster, schema, queries, has_trigger)


def delegated_left_join_condition_keeps_unmatched_rows(cluster, has_trigger):
    """A LEFT JOIN with a delegated ON condition on both tables keeps the rows that WHERE keeps only without a partner.

    The query lists the jobs that have no report from their due day.

    Control: the same query with NOT EXISTS.
    """
    schema = """
    CREATE TABLE jobs (id int PRIMARY KEY, owner_id int NOT NULL, due_at timestamptz NOT NULL);
    CREATE TABLE reports (job_id int PRIMARY KEY REFERENCES jobs, filed_at timestamptz NOT NULL);
    CREATE INDEX ON jobs (owner_id);
    INSERT INTO jobs SELECT n, 1, '2030-01-01 12:00Z' FROM generate_series(1, 3) n;
    INSERT INTO reports VALUES (1, '2030-01-01 12:30Z'), (2, '2030-01-05 12:00Z'), (3, '2030-01-09 12:00Z');
    """
    condition = "r.job_id = j.id AND r.filed_at::date = j.due_at::date"
    join_sql = f"SELECT j.id FROM jobs j LEFT JOIN reports r ON {condition} WHERE j.owner_id = :auth_owner_id AND r.job_id IS NULL ORDER BY j.id"
    exists_sql = f"SELECT j.id FROM jobs j WHERE j.owner_id = :auth_owner_id AND NOT EXISTS (SELECT FROM reports r WHERE {condition}) ORDER BY j.id"
    return check_queries(cluster, schema, {"late_jobs": join_sql if has_trigger else exists_sql}, has_trigger)


def using_column_has_the_common_type(cluster, has_trigger):
    """A column of `USING` has the common type of its two sides.

    Control: the query names the right table's column.
    """
    schema = """
    CREATE TABLE jobs (id int PRIMARY KEY, owner_id int NOT NULL, hours int NOT NULL);
    CREATE TABLE rates (owner_id int PRIMARY KEY, hours numeric NOT NULL);
    INSERT INTO jobs VALUES (1, 1, 3);
    INSERT INTO rates VALUES (1, 3);
    """
    column = "hours" if has_trigger else "rates.hours"
    sql = f"SELECT id, ({column} / 2)::text AS half FROM jobs JOIN rates USING (owner_id, hours) WHERE owner_id = :auth_owner_id"
    return check_queries(cluster, schema, {"halves": sql}, has_trigger=False, is_error_allowed=False)


run_cases(
    array_subquery_sorts_by_its_result,
    case_protects_its_branches,
    distinct_objects_are_sorted,
    left_join_condition_is_evaluated_for_each_child,
    delegated_left_join_condition_keeps_unmatched_rows,
    using_column_has_the_common_type,
)
