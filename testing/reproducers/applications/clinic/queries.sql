-- name: patients_by_name
SELECT "public"."patients".* FROM "public"."patients" ORDER BY "public"."patients"."name" ASC, id LIMIT 100 OFFSET 0;

-- name: reminders
SELECT id, body FROM reminders WHERE NOT is_done ORDER BY id;

-- name: all_species
SELECT * FROM species ORDER BY name, id;

-- name: patient
SELECT "public"."patients".* FROM "public"."patients" WHERE "public"."patients"."id" = :id;

-- name: patients_with_species
SELECT "public"."patients"."id", "public"."patients"."name", row_to_json("patients_species_1".*) AS "species" FROM "public"."patients"
LEFT JOIN LATERAL (SELECT "species_1"."name" FROM "public"."species" AS "species_1" WHERE "species_1"."id" = "public"."patients"."species_id")
    AS "patients_species_1" ON TRUE ORDER BY 1;

-- name: patients_with_weights
SELECT "public"."patients"."id", COALESCE("patients_weights_1"."patients_weights_1", '[]') AS "weights" FROM "public"."patients"
LEFT JOIN LATERAL (SELECT json_agg("patients_weights_1") AS "patients_weights_1" FROM (
    SELECT "weights_1"."id", "weights_1"."grams" FROM "public"."weights" AS "weights_1" WHERE "weights_1"."patient_id" = "public"."patients"."id"
    ORDER BY "weights_1"."id" DESC LIMIT 2) AS "patients_weights_1") AS "patients_weights_1" ON TRUE ORDER BY 1;

-- name: my_schedule
SELECT id, starts_at, patient FROM visit_details WHERE user_id = auth.uid() ORDER BY starts_at, id;

-- name: current_weights
SELECT p.id, p.name, w.grams FROM patients p LEFT JOIN latest_weights w ON w.patient_id = p.id ORDER BY p.id;

-- name: patient_visit_counts
SELECT "public"."patients"."id", "public"."visit_count"("public"."patients") AS visit_count FROM "public"."patients" ORDER BY 1;

-- name: found_patients
SELECT id, name FROM search_patients(:words) ORDER BY id;

-- name: visits_of_day
SELECT v.id, v.starts_at, p.name FROM visits v JOIN patients p ON p.id = v.patient_id
WHERE v.starts_at >= CAST(:start_date AS date) AND v.starts_at < CAST(:start_date AS date) + 7 ORDER BY v.starts_at, v.id;

-- name: double_bookings
SELECT a.id AS first_id, b.id AS second_id FROM visits a JOIN visits b ON a.staff_id = b.staff_id AND a.id < b.id
AND tstzrange(a.starts_at, a.starts_at + a.minutes * interval '1 minute') && tstzrange(b.starts_at, b.starts_at + b.minutes * interval '1 minute') ORDER BY 1, 2;

-- name: patient_ages
SELECT id, name, extract(year FROM age(born_on))::int AS years FROM patients ORDER BY born_on, id;

-- name: pedigree
WITH RECURSIVE ancestors AS (
    SELECT id, name, mother_id, 0 AS generation FROM patients WHERE id = :id
    UNION ALL SELECT p.id, p.name, p.mother_id, generation + 1 FROM patients p JOIN ancestors a ON p.id = a.mother_id WHERE generation < 5)
SELECT id, name, generation FROM ancestors ORDER BY generation;

-- name: fees_by_vet
SELECT s.id, s.name, sum(v.fee) AS fees, count(*) FILTER (WHERE v.minutes > 30) AS long_visits FROM staff s JOIN visits v ON v.staff_id = s.id
GROUP BY s.id ORDER BY fees DESC, s.id;

-- name: dashboard
SELECT (SELECT count(*) FROM patients) AS patient_count, (SELECT count(*) FROM visits WHERE starts_at > now()) AS upcoming_count,
       (SELECT count(*) FROM reminders WHERE NOT is_done) AS reminder_count;

-- name: weight_changes
SELECT id, grams, grams - lag(grams) OVER (ORDER BY taken_at, id) AS change FROM weights WHERE patient_id = :id ORDER BY taken_at, id;

-- name: common_species
SELECT mode() WITHIN GROUP (ORDER BY s.name) AS name FROM patients p JOIN species s ON s.id = p.species_id;

-- name: visit_lengths
SELECT bucket.label, count(v.id) AS visit_count FROM (VALUES ('short', 0, 15), ('normal', 15, 45), ('long', 45, 1440)) AS bucket (label, low, high)
LEFT JOIN visits v ON v.minutes >= low AND v.minutes < high GROUP BY label, low ORDER BY low;

-- name: page_of_visits
SELECT id, starts_at, count(*) OVER () AS total_count FROM visits ORDER BY starts_at DESC, id LIMIT :count OFFSET :offset;

-- name: all_clinics
SELECT c.id, c.name FROM clinics c ORDER BY c.id;
