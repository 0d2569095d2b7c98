-- name: add_reminder
INSERT INTO "public"."reminders" ("id", "body") VALUES (:id, :body);

-- name: finish_reminder
UPDATE "public"."reminders" SET "is_done" = true WHERE "public"."reminders"."id" = :id;

-- name: rename_patient
UPDATE patients SET name = :name WHERE id = :id;

-- name: record_weight
INSERT INTO weights (id, patient_id, grams, taken_at) VALUES (:id, :patient_id, :grams, now())
ON CONFLICT (id) DO UPDATE SET grams = EXCLUDED.grams;
