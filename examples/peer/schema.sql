-- A light application for comparisons with other sync engines: three tables, integer keys, and no
-- foreign keys or triggers.

CREATE TABLE jobs (
    id          integer PRIMARY KEY,
    depot_id    integer NOT NULL,
    assignee_id integer NOT NULL,
    status      text NOT NULL,
    priority    integer NOT NULL,
    due_at      integer NOT NULL,  -- Unix time in seconds
    title       text NOT NULL
);

CREATE TABLE depot_stock (
    id            integer PRIMARY KEY,
    depot_id      integer NOT NULL,
    part_id       integer NOT NULL,
    quantity      integer NOT NULL,
    reorder_level integer NOT NULL,
    is_low        boolean NOT NULL
);

CREATE TABLE notes (
    id         integer PRIMARY KEY,
    job_id     integer NOT NULL,
    author_id  integer NOT NULL,
    created_at integer NOT NULL,  -- Unix time in seconds
    body       text NOT NULL
);

-- One index per filter and sort order.
CREATE INDEX ON jobs (assignee_id, status, priority, due_at, id);
CREATE INDEX ON jobs (assignee_id, status, due_at, id);
CREATE INDEX ON jobs (assignee_id, priority, due_at, id);
CREATE INDEX ON jobs (assignee_id, due_at, id);
CREATE INDEX ON jobs (depot_id, status, priority, due_at, id);
CREATE INDEX ON jobs (depot_id, status, due_at, id);
CREATE INDEX ON depot_stock (depot_id, is_low, quantity, id);
CREATE INDEX ON depot_stock (depot_id, is_low, part_id, id);
CREATE INDEX ON depot_stock (depot_id, quantity, id);
CREATE INDEX ON notes (author_id, created_at, id);
