"""A large set, a statement without a key on its rows, and a list that they then match."""

SCHEMA = """
CREATE TABLE items (id int PRIMARY KEY, owner_id int NOT NULL, is_flagged bool NOT NULL, description text NOT NULL);
INSERT INTO items SELECT n, 1, false, repeat(md5(n::text), 32) FROM generate_series(1, 3000) AS n;
"""
QUERIES = {
    "all_items": "SELECT id, is_flagged, description FROM items WHERE owner_id = :auth_owner_id",
    "first_items": "SELECT id, is_flagged FROM all_items ORDER BY id LIMIT 2",
    "flagged_items": "SELECT id FROM items WHERE owner_id = :auth_owner_id AND is_flagged ORDER BY id LIMIT 3",
}
MUTATIONS = {"flag_items": "-- rows: any\nUPDATE items SET is_flagged = true WHERE owner_id = :auth_owner_id AND id <= :last_id"}
