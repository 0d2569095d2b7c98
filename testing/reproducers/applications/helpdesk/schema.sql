-- A help desk as Rails migrations create it.
CREATE TABLE accounts (id int PRIMARY KEY, name varchar NOT NULL, plan varchar NOT NULL);
CREATE TABLE users (id int PRIMARY KEY, account_id int NOT NULL REFERENCES accounts, name varchar NOT NULL, email varchar NOT NULL UNIQUE,
                    manager_id int REFERENCES users, active boolean NOT NULL DEFAULT true);
CREATE TABLE categories (id int PRIMARY KEY, account_id int NOT NULL REFERENCES accounts, parent_id int REFERENCES categories, name varchar NOT NULL);
CREATE TABLE tickets (id int PRIMARY KEY, account_id int NOT NULL REFERENCES accounts, assignee_id int REFERENCES users,
                      category_id int REFERENCES categories, subject varchar NOT NULL, status int NOT NULL DEFAULT 0, priority int NOT NULL DEFAULT 0,
                      rating int, created_at timestamp(6) NOT NULL, updated_at timestamp(6) NOT NULL, resolved_at timestamp(6));
CREATE TABLE comments (id int PRIMARY KEY, ticket_id int NOT NULL REFERENCES tickets, user_id int NOT NULL REFERENCES users, body text NOT NULL,
                       internal boolean NOT NULL DEFAULT false, created_at timestamp(6) NOT NULL);
CREATE TABLE tags (id int PRIMARY KEY, account_id int NOT NULL REFERENCES accounts, name varchar NOT NULL);
CREATE TABLE taggings (id int PRIMARY KEY, tag_id int NOT NULL REFERENCES tags, ticket_id int NOT NULL REFERENCES tickets);
CREATE TABLE watchers (id int PRIMARY KEY, ticket_id int NOT NULL REFERENCES tickets, user_id int NOT NULL REFERENCES users);
CREATE VIEW ticket_summaries AS
SELECT t.id, t.account_id, t.subject, t.status, count(c.id) AS comment_count, max(c.created_at) AS last_comment_at
FROM tickets t LEFT JOIN comments c ON c.ticket_id = t.id GROUP BY t.id;
CREATE VIEW open_tickets AS SELECT * FROM tickets WHERE status < 2;
CREATE FUNCTION first_response_minutes(ticket tickets) RETURNS int LANGUAGE sql STABLE AS $$
    SELECT (extract(epoch FROM min(created_at) - ticket.created_at) / 60)::int FROM comments WHERE ticket_id = ticket.id AND NOT internal $$;
