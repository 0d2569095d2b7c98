-- A project tracker as Prisma and Drizzle create it.
CREATE TYPE "Status" AS ENUM ('TODO', 'DOING', 'DONE');
CREATE TABLE "Workspace" ("id" int PRIMARY KEY, "name" text NOT NULL);
CREATE TABLE "User" ("id" int PRIMARY KEY, "name" text NOT NULL, "externalId" text NOT NULL UNIQUE, "workspaceId" int NOT NULL REFERENCES "Workspace");
CREATE TABLE "Project" ("id" int PRIMARY KEY, "workspaceId" int NOT NULL REFERENCES "Workspace", "name" text NOT NULL,
                        "budget" numeric(12, 2), "archivedAt" timestamp(3));
CREATE TABLE "Member" ("projectId" int NOT NULL REFERENCES "Project", "userId" int NOT NULL REFERENCES "User", "hourlyRate" numeric(8, 2) NOT NULL,
                       PRIMARY KEY ("projectId", "userId"));
CREATE TABLE "Task" ("id" int PRIMARY KEY, "projectId" int NOT NULL REFERENCES "Project", "parentId" int REFERENCES "Task",
                     "assigneeId" int REFERENCES "User", "title" text NOT NULL, "status" "Status" NOT NULL DEFAULT 'TODO', "position" float8 NOT NULL,
                     "labels" text[] NOT NULL DEFAULT '{}', "fields" jsonb NOT NULL DEFAULT '{}', "dueAt" timestamp(3), "createdAt" timestamp(3) NOT NULL);
CREATE TABLE "TimeEntry" ("id" int PRIMARY KEY, "taskId" int NOT NULL REFERENCES "Task", "userId" int NOT NULL REFERENCES "User",
                          "minutes" int NOT NULL, "day" date NOT NULL);
CREATE TABLE "Label" ("id" int PRIMARY KEY, "workspaceId" int NOT NULL REFERENCES "Workspace", "name" text NOT NULL);
CREATE TABLE "_LabelToProject" ("A" int NOT NULL REFERENCES "Label", "B" int NOT NULL REFERENCES "Project", PRIMARY KEY ("A", "B"));
