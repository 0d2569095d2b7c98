-- Tenants 1 and 2 with users 1 and 2. Numbers within a tenant repeat, and each `body` names the tenant.
CREATE TABLE projects (id int PRIMARY KEY, tenant_id int NOT NULL, user_id int, body int);
CREATE TABLE tasks (id int PRIMARY KEY, project_id int NOT NULL, user_id int, body int);
ALTER TABLE tasks ADD FOREIGN KEY (project_id) REFERENCES projects NOT VALID;
CREATE TABLE invoices (tenant_id int, id int, user_id int, body int, PRIMARY KEY (tenant_id, id));
CREATE TABLE lines (
    tenant_id int, invoice_id int, id int, user_id int, body int,
    PRIMARY KEY (tenant_id, invoice_id, id), FOREIGN KEY (tenant_id, invoice_id) REFERENCES invoices);
CREATE TABLE sites (tenant int, number int, user_id int, body int, PRIMARY KEY (tenant, number));
CREATE TABLE visits (
    id int PRIMARY KEY, tenant int NOT NULL, site_number int NOT NULL, user_id int, body int,
    FOREIGN KEY (tenant, site_number) REFERENCES sites);

INSERT INTO projects SELECT n, n, n, n FROM generate_series(1, 2) AS n;
INSERT INTO tasks SELECT n, n, n, n FROM generate_series(1, 2) AS n;
INSERT INTO invoices SELECT n, id, n, n FROM generate_series(1, 2) AS n, generate_series(1, 2) AS id;
INSERT INTO lines SELECT n, 1, 1, n, n FROM generate_series(1, 2) AS n;
INSERT INTO sites SELECT n, id, n, n FROM generate_series(1, 2) AS n, generate_series(1, 2) AS id;
INSERT INTO visits SELECT n, n, 1, n, n FROM generate_series(1, 2) AS n;

CREATE VIEW tenant_rows (tenant, content) AS
SELECT tenant_id, projects::text FROM projects
UNION ALL SELECT tenant_id, tasks::text FROM tasks JOIN projects ON projects.id = project_id
UNION ALL SELECT tenant_id, invoices::text FROM invoices
UNION ALL SELECT tenant_id, lines::text FROM lines
UNION ALL SELECT tenant, sites::text FROM sites
UNION ALL SELECT tenant, visits::text FROM visits;

CREATE PROCEDURE change_other_tenant() LANGUAGE sql AS $$
    DELETE FROM lines WHERE tenant_id = 2;
    DELETE FROM visits WHERE tenant = 2;
    UPDATE projects SET body = 7 WHERE body = 2;
    UPDATE tasks SET body = 7 WHERE body = 2;
    UPDATE invoices SET body = 7 WHERE body = 2;
    UPDATE sites SET body = 7 WHERE body = 2;
$$;
