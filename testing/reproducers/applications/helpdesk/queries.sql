-- name: inbox
SELECT "tickets".* FROM "tickets" WHERE "tickets"."account_id" = :auth_account_id AND "tickets"."status" IN (0, 1)
ORDER BY "tickets"."updated_at" DESC, "tickets"."id" LIMIT 25;

-- name: ticket_subjects
SELECT "tickets"."id", "tickets"."subject" FROM "tickets" WHERE "tickets"."account_id" = :auth_account_id
ORDER BY "tickets"."created_at" DESC, "tickets"."id" LIMIT 10;

-- name: ticket_page
SELECT "tickets".* FROM "tickets" WHERE "tickets"."account_id" = :auth_account_id ORDER BY "tickets"."id" LIMIT :count OFFSET :offset;

-- name: ticket_comments
SELECT "comments".* FROM "comments" INNER JOIN "tickets" ON "tickets"."id" = "comments"."ticket_id"
WHERE "tickets"."account_id" = :auth_account_id AND "comments"."ticket_id" = :id ORDER BY "comments"."created_at" ASC, "comments"."id";

-- name: tickets_with_tag
SELECT DISTINCT "tickets".* FROM "tickets" INNER JOIN "taggings" ON "taggings"."ticket_id" = "tickets"."id"
INNER JOIN "tags" ON "tags"."id" = "taggings"."tag_id" WHERE "tickets"."account_id" = :auth_account_id AND "tags"."name" ILIKE :pattern
ORDER BY "tickets"."id";

-- name: tickets_with_associations
SELECT "tickets"."id" AS t0_r0, "tickets"."subject" AS t0_r1, "comments"."id" AS t1_r0, "comments"."body" AS t1_r1, "taggings"."id" AS t2_r0
FROM "tickets" LEFT OUTER JOIN "comments" ON "comments"."ticket_id" = "tickets"."id"
LEFT OUTER JOIN "taggings" ON "taggings"."ticket_id" = "tickets"."id"
WHERE "tickets"."account_id" = :auth_account_id AND "tickets"."id" = :id ORDER BY "comments"."id", "taggings"."id";

-- name: count_by_status
SELECT COUNT(*) AS "count_all", "tickets"."status" AS "tickets_status" FROM "tickets" WHERE "tickets"."account_id" = :auth_account_id
GROUP BY "tickets"."status" ORDER BY "tickets"."status";

-- name: average_rating
SELECT AVG("tickets"."rating") AS "average_rating" FROM "tickets" WHERE "tickets"."account_id" = :auth_account_id;

-- name: has_unassigned
SELECT 1 AS one FROM "tickets" WHERE "tickets"."account_id" = :auth_account_id AND "tickets"."assignee_id" IS NULL LIMIT 1;

-- name: unanswered
SELECT "tickets".* FROM "tickets" LEFT OUTER JOIN "comments" ON "comments"."ticket_id" = "tickets"."id"
WHERE "tickets"."account_id" = :auth_account_id AND "comments"."id" IS NULL ORDER BY "tickets"."id";

-- name: idle_agents
SELECT "users".* FROM "users" WHERE "users"."account_id" = :auth_account_id
AND "users"."id" NOT IN (SELECT "tickets"."assignee_id" FROM "tickets" WHERE "tickets"."account_id" = :auth_account_id AND "tickets"."status" = 0)
ORDER BY "users"."id";

-- name: summaries
SELECT "ticket_summaries".* FROM "ticket_summaries" WHERE "ticket_summaries"."account_id" = :auth_account_id
ORDER BY "ticket_summaries"."last_comment_at" DESC NULLS LAST, id LIMIT 20;

-- name: my_open_tickets
SELECT "open_tickets".* FROM "open_tickets" WHERE "open_tickets"."assignee_id" = :auth_user_id ORDER BY priority DESC, id;

-- name: category_tree
WITH RECURSIVE tree AS (
    SELECT id, name::text AS path, 0 AS depth FROM categories WHERE account_id = :auth_account_id AND parent_id IS NULL
    UNION ALL
    SELECT c.id, tree.path || ' / ' || c.name, depth + 1 FROM categories c JOIN tree ON c.parent_id = tree.id)
SELECT id, path, depth FROM tree ORDER BY path, id;

-- name: team_tickets
WITH RECURSIVE team AS (
    SELECT id FROM users WHERE id = :auth_user_id UNION SELECT u.id FROM users u JOIN team ON u.manager_id = team.id)
SELECT t.id, t.subject, t.assignee_id FROM tickets t WHERE t.assignee_id IN (SELECT id FROM team) ORDER BY t.id;

-- name: response_times
SELECT id, subject, first_response_minutes(tickets) AS minutes FROM tickets WHERE account_id = :auth_account_id AND status = 0 ORDER BY id;

-- name: resolution_percentiles
SELECT percentile_cont(0.5) WITHIN GROUP (ORDER BY extract(epoch FROM resolved_at - created_at)) AS median_s,
       percentile_cont(0.9) WITHIN GROUP (ORDER BY extract(epoch FROM resolved_at - created_at)) AS p90_s
FROM tickets WHERE account_id = :auth_account_id AND resolved_at IS NOT NULL;

-- name: tickets_per_day
SELECT day::date AS day, count(t.id) AS ticket_count
FROM generate_series(CAST(:start_date AS date), CAST(:start_date AS date) + 6, interval '1 day') AS day
LEFT JOIN tickets t ON t.created_at::date = day::date AND t.account_id = :auth_account_id GROUP BY day ORDER BY day;

-- name: tag_cloud
SELECT tags.id, tags.name, COUNT(taggings.id) AS taggings_count FROM "tags" LEFT OUTER JOIN "taggings" ON "taggings"."tag_id" = "tags"."id"
WHERE "tags"."account_id" = :auth_account_id GROUP BY "tags"."id" ORDER BY taggings_count DESC, tags.id LIMIT 20;

-- name: search_tickets
SELECT id, subject FROM tickets WHERE account_id = :auth_account_id AND to_tsvector('english', subject) @@ plainto_tsquery('english', :words)
ORDER BY ts_rank(to_tsvector('english', subject), plainto_tsquery('english', :words)) DESC, id LIMIT 20;

-- name: show_ticket
SELECT "tickets".* FROM "tickets" WHERE "tickets"."id" = :id LIMIT 1;
