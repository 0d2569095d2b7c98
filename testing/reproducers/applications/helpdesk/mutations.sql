-- name: rename_ticket
UPDATE "tickets" SET "subject" = :subject, "updated_at" = now() WHERE "tickets"."id" = :id AND "tickets"."account_id" = :auth_account_id;

-- name: create_ticket
INSERT INTO "tickets" ("id", "account_id", "subject", "created_at", "updated_at") VALUES (:id, :auth_account_id, :subject, now(), now()) RETURNING "id";

-- name: add_comment
INSERT INTO "comments" ("id", "ticket_id", "user_id", "body", "created_at") VALUES (:id, :ticket_id, :auth_user_id, :body, now());

-- name: stop_watching
DELETE FROM "watchers" WHERE "watchers"."id" = :id AND "watchers"."user_id" = :auth_user_id;
