-- name: projects
SELECT "public"."Project"."id", "public"."Project"."name" FROM "public"."Project"
WHERE ("public"."Project"."workspaceId" = :auth_workspace_id AND "public"."Project"."archivedAt" IS NULL)
ORDER BY "public"."Project"."name" ASC, "public"."Project"."id" ASC OFFSET :offset;

-- name: my_projects
SELECT "public"."Project"."id", "public"."Project"."name" FROM "public"."Project"
WHERE ("public"."Project"."id") IN (SELECT "t1"."projectId" FROM "public"."Member" AS "t1" WHERE ("t1"."userId" = :auth_user_id AND "t1"."projectId" IS NOT NULL))
ORDER BY "public"."Project"."id" ASC;

-- name: board
SELECT "public"."Task"."id", "public"."Task"."title", "public"."Task"."status"::text FROM "public"."Task"
LEFT JOIN "public"."Project" AS "j1" ON ("j1"."id") = ("public"."Task"."projectId")
WHERE ("public"."Task"."projectId" = :id AND ("j1"."workspaceId" = :auth_workspace_id AND ("j1"."id" IS NOT NULL)))
ORDER BY "public"."Task"."position" ASC, "public"."Task"."id" ASC;

-- name: projects_with_task_count
SELECT "public"."Project"."id", "public"."Project"."name", COALESCE("aggr_selection_0_Task"."_aggr_count_tasks", 0) AS "_aggr_count_tasks"
FROM "public"."Project" LEFT JOIN (SELECT "public"."Task"."projectId", COUNT(*) AS "_aggr_count_tasks" FROM "public"."Task" WHERE 1=1
    GROUP BY "public"."Task"."projectId") AS "aggr_selection_0_Task" ON ("public"."Project"."id" = "aggr_selection_0_Task"."projectId")
WHERE "public"."Project"."workspaceId" = :auth_workspace_id ORDER BY "public"."Project"."id";

-- name: projects_with_tasks
SELECT "t1"."id", "t1"."name", "Project_tasks"."__prisma_data__" AS "tasks" FROM "public"."Project" AS "t1"
LEFT JOIN LATERAL (SELECT COALESCE(JSONB_AGG("__prisma_data__"), '[]') AS "__prisma_data__" FROM (
    SELECT "t4"."__prisma_data__" FROM (SELECT JSONB_BUILD_OBJECT('id', "t3"."id", 'title', "t3"."title") AS "__prisma_data__", "t3"."id"
        FROM (SELECT "t2".* FROM "public"."Task" AS "t2" WHERE "t1"."id" = "t2"."projectId") AS "t3") AS "t4" ORDER BY "t4"."id" DESC LIMIT 3) AS "t5"
) AS "Project_tasks" ON true WHERE "t1"."workspaceId" = :auth_workspace_id ORDER BY "t1"."id";

-- name: task_with_assignee
select "tasks"."id", "tasks"."title", "tasks_assignee"."data" as "assignee" from "Task" "tasks"
left join lateral (select json_build_array("tasks_assignee"."id", "tasks_assignee"."name") as "data"
    from (select * from "User" "tasks_assignee" where "tasks_assignee"."id" = "tasks"."assigneeId" limit 1) "tasks_assignee") "tasks_assignee" on true
where "tasks"."id" = :id and exists (select 1 from "Member" where "Member"."projectId" = "tasks"."projectId" and "Member"."userId" = :auth_user_id);

-- name: task_count
SELECT COUNT(*) AS "_count$_all" FROM (SELECT "public"."Task"."id" FROM "public"."Task" WHERE "public"."Task"."assigneeId" = :auth_user_id OFFSET 0) AS "sub";

-- name: minute_totals
SELECT SUM("minutes") AS "_sum$minutes", MAX("minutes") AS "_max$minutes" FROM (
    SELECT "public"."TimeEntry"."minutes" FROM "public"."TimeEntry" WHERE "public"."TimeEntry"."userId" = :auth_user_id OFFSET 0) AS "sub";

-- name: tasks_after_cursor
SELECT "public"."Task"."id", "public"."Task"."title", "public"."Task"."createdAt" FROM "public"."Task"
WHERE ("public"."Task"."assigneeId" = :auth_user_id AND "public"."Task"."createdAt" <= (
    SELECT "public"."Task"."createdAt" FROM "public"."Task" WHERE ("public"."Task"."id", "public"."Task"."assigneeId") = (:id, :auth_user_id)))
ORDER BY "public"."Task"."createdAt" DESC, "public"."Task"."id" LIMIT 20 OFFSET 1;

-- name: finished_projects
SELECT "Project"."id", "Project"."name" FROM "Project" WHERE "Project"."workspaceId" = :auth_workspace_id
AND NOT EXISTS (SELECT "t0"."projectId" FROM "Task" AS "t0" WHERE (NOT "t0"."status" = CAST('DONE'::text AS "public"."Status"))
    AND "Project"."id" = "t0"."projectId" AND "t0"."projectId" IS NOT NULL) ORDER BY "Project"."id";

-- name: search_tasks
SELECT "Task"."id", "Task"."title" FROM "Task" JOIN "Project" ON "Project"."id" = "Task"."projectId"
WHERE "Project"."workspaceId" = :auth_workspace_id AND "Task"."title" ILIKE ('%' || :words || '%') ORDER BY "Task"."createdAt" DESC, "Task"."id" LIMIT 20;

-- name: project_labels
SELECT "Label"."id", "Label"."name", "t0"."B" FROM "Label" INNER JOIN "_LabelToProject" AS "t0" ON "t0"."A" = "Label"."id"
INNER JOIN "Project" ON "Project"."id" = "t0"."B" WHERE "Project"."workspaceId" = :auth_workspace_id ORDER BY 3, 1;

-- name: teammates
SELECT DISTINCT u."id", u."name" FROM "Member" mine JOIN "Project" p ON p."id" = mine."projectId" JOIN "Member" other ON other."projectId" = p."id"
JOIN "User" u ON u."id" = other."userId" WHERE mine."userId" = :auth_user_id AND other."userId" <> :auth_user_id ORDER BY u."name", u."id";

-- name: subtask_tree
WITH RECURSIVE subtasks AS (
    SELECT t."id", t."title", ARRAY[t."id"] AS path FROM "Task" t JOIN "Project" p ON p."id" = t."projectId"
    WHERE t."id" = :id AND p."workspaceId" = :auth_workspace_id
    UNION ALL SELECT c."id", c."title", s.path || c."id" FROM "Task" c JOIN subtasks s ON c."parentId" = s."id" WHERE c."id" <> ALL (s.path))
SELECT "id", "title", cardinality(path) AS depth FROM subtasks ORDER BY path;

-- name: budget_use
SELECT p."id", p."name", p."budget", round(sum(e."minutes" * m."hourlyRate" / 60), 2) AS spent
FROM "Project" p JOIN "Task" t ON t."projectId" = p."id" JOIN "TimeEntry" e ON e."taskId" = t."id"
JOIN "Member" m ON m."projectId" = p."id" AND m."userId" = e."userId" WHERE p."workspaceId" = :auth_workspace_id GROUP BY p."id" ORDER BY p."id";

-- name: time_sheet
SELECT "day", "taskId", sum("minutes") AS minutes FROM "TimeEntry" WHERE "userId" = :auth_user_id
GROUP BY ROLLUP ("day", "taskId") ORDER BY "day", "taskId";

-- name: label_counts
SELECT label, count(*) AS task_count FROM "Task", unnest("labels") AS label WHERE "assigneeId" = :auth_user_id GROUP BY label ORDER BY 2 DESC, 1;

-- name: custom_fields
SELECT t."id", f.key, f.value FROM "Task" t CROSS JOIN LATERAL jsonb_each_text(t."fields") f WHERE t."assigneeId" = :auth_user_id ORDER BY 1, 2;

-- name: overdue_tasks
select "id", "title", "dueAt" from "Task" where ("Task"."assigneeId" = :auth_user_id and "Task"."dueAt" < now() and "Task"."status" <> 'DONE')
order by "Task"."dueAt", "Task"."id";

-- name: workspace_of_login
SELECT p."id", p."name" FROM "Project" p
WHERE p."workspaceId" = (SELECT "workspaceId" FROM "User" WHERE "externalId" = :auth_sub) ORDER BY p."id";

-- name: tasks_of_projects
SELECT "public"."Task"."id", "public"."Task"."title" FROM "public"."Task" WHERE "public"."Task"."projectId" IN (:id, :other_id) ORDER BY 1;
