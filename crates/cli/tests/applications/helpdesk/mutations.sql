-- name: create_ticket
-- unrestricted: "Ticket"."contactId"
INSERT INTO "public"."Ticket" ("id", "orgId", "title", "status", "priority", "contactId")
VALUES (:new_id, :auth_org_id, :title, CAST('OPEN'::text AS "public"."Status"), CAST(:priority::text AS "public"."Priority"), :contact_id)
RETURNING "public"."Ticket"."id", "public"."Ticket"."status"::text;
-- name: set_status
UPDATE "Ticket" SET status = :status, "solvedAt" = CASE WHEN :status = 'SOLVED'::"Status" THEN now() END
WHERE id = :ticket_id AND "orgId" = :auth_org_id;
-- name: patch_ticket
-- unrestricted: "Ticket"."assigneeId"
UPDATE "Ticket" SET title = coalesce(:title, title), "assigneeId" = coalesce(:assignee_id, "assigneeId") WHERE id = :ticket_id AND "orgId" = :auth_org_id;
-- name: take_next_ticket
UPDATE "Ticket" SET "assigneeId" = :auth_agent_id WHERE id = (
    SELECT id FROM "Ticket" WHERE "orgId" = :auth_org_id AND "assigneeId" IS NULL ORDER BY priority DESC, "createdAt" LIMIT 1 FOR UPDATE SKIP LOCKED);
-- name: reply
WITH ticket AS (UPDATE "Ticket" SET status = 'PENDING' WHERE id = :ticket_id AND "orgId" = :auth_org_id RETURNING id)
INSERT INTO "Reply" (id, "ticketId", "authorId", body) SELECT :new_id, id, :auth_agent_id, :body FROM ticket;
-- name: delete_reply
DELETE FROM "Reply" r USING "Ticket" t WHERE t.id = r."ticketId" AND t."orgId" = :auth_org_id AND r.id = :reply_id;
-- name: save_contact
INSERT INTO "public"."Contact" ("id", "orgId", "name", "email") VALUES (:new_id, :auth_org_id, :title, :email)
ON CONFLICT ("orgId", "email") DO UPDATE SET "name" = :title
WHERE (("public"."Contact"."orgId" = :auth_org_id AND "public"."Contact"."email" = :email) AND 1=1) RETURNING "public"."Contact"."id";
-- name: save_preferences
UPDATE "Agent" SET preferences = preferences || :patch WHERE id = :auth_agent_id;
-- name: set_tags
DELETE FROM "_TagToTicket" WHERE "B" = :ticket_id AND "B" IN (SELECT id FROM "Ticket" WHERE "orgId" = :auth_org_id);
-- rows: at least one
INSERT INTO "_TagToTicket" ("A", "B") SELECT g.id, t.id FROM "Tag" g, "Ticket" t
WHERE g.id = ANY (:tag_ids) AND g."orgId" = :auth_org_id AND t.id = :ticket_id AND t."orgId" = :auth_org_id;
-- name: watch_two
INSERT INTO "public"."Watcher" ("ticketId", "agentId") VALUES (:ticket_id, :auth_agent_id), (:other_ticket_id, :auth_agent_id) ON CONFLICT DO NOTHING;
