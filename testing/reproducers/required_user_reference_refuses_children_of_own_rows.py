"""Regression test: an upgrade from 5416902 must accept the cards of boards that reach their tenant through `creator_id`.

A card refers to a user through the required column `reviewer_id`, and has no tenant's column. The second query reads only the
user's own boards, and is accepted without its further condition on the tenant. Control: the column is named `assignee_id`.
"""

import os

from access_support import try_deployment
from harness import require_promise, run_command, run_reproducer

SCHEMA = """
CREATE TABLE tenants (id int PRIMARY KEY);
CREATE TABLE users (id int PRIMARY KEY, tenant_id int NOT NULL REFERENCES tenants);
CREATE TABLE boards (id int PRIMARY KEY, creator_id int NOT NULL REFERENCES users);
CREATE TABLE cards (id int PRIMARY KEY, board_id int NOT NULL REFERENCES boards, {} int NOT NULL REFERENCES users)"""
QUERY = "SELECT c.id FROM cards c JOIN boards b ON b.id = c.board_id JOIN users u ON u.id = b.creator_id WHERE u.tenant_id = :auth_tenant_id"
QUERIES = {"tenant_cards": QUERY, "own_cards": f"{QUERY} AND u.id = :auth_user_id"}


def check(cluster, has_trigger):
    cluster.access = "link: users.id -> boards.creator_id\nlink: boards.id -> cards.board_id"
    cluster.start_database(SCHEMA.format("reviewer_id" if has_trigger else "assignee_id"))
    run_command(os.environ["MUSTER_RELEASE"], "deploy", cluster.write_application(QUERIES, {}), "--database-url", cluster.database.url)
    refusal = try_deployment(cluster, QUERIES, {}, "--keep-old")
    require_promise(not refusal, f"the upgrade is refused: {refusal}")


run_reproducer(check)
