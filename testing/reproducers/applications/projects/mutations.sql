-- name: set_status
UPDATE "public"."Task" SET "status" = CAST(:status::text AS "public"."Status")
WHERE ("public"."Task"."id" = :id AND "public"."Task"."assigneeId" = :auth_user_id) RETURNING "public"."Task"."id";

-- name: log_time
insert into "TimeEntry" ("id", "taskId", "userId", "minutes", "day")
select :id, "id", :auth_user_id, :minutes, :day from "Task" where "id" = :task_id and "assigneeId" = :auth_user_id;

-- name: archive_project
WITH archived AS (UPDATE "Project" SET "archivedAt" = now() WHERE "id" = :id AND "workspaceId" = :auth_workspace_id RETURNING "id")
UPDATE "Task" SET "status" = 'DONE' WHERE "projectId" IN (SELECT "id" FROM archived);

-- name: create_label
INSERT INTO "public"."Label" ("id", "workspaceId", "name") VALUES (:id, :auth_workspace_id, :name) ON CONFLICT DO NOTHING;
