-- A veterinary clinic on Supabase: row-level security, and the SQL that PostgREST and its RPCs run.
CREATE ROLE authenticated;
CREATE SCHEMA auth;
CREATE FUNCTION auth.jwt() RETURNS jsonb LANGUAGE sql STABLE AS $$ SELECT nullif(current_setting('request.jwt.claims', true), '')::jsonb $$;
CREATE FUNCTION auth.uid() RETURNS uuid LANGUAGE sql STABLE AS $$ SELECT (auth.jwt() ->> 'sub')::uuid $$;
CREATE TABLE clinics (id int PRIMARY KEY, name text NOT NULL);
CREATE TABLE species (id int PRIMARY KEY, name text NOT NULL);
CREATE TABLE staff (id int PRIMARY KEY, clinic_id int NOT NULL REFERENCES clinics, user_id uuid NOT NULL, name text NOT NULL);
CREATE TABLE patients (id int PRIMARY KEY, clinic_id int NOT NULL REFERENCES clinics, species_id int NOT NULL REFERENCES species, name text NOT NULL,
                       born_on date, mother_id int REFERENCES patients);
CREATE TABLE visits (id int PRIMARY KEY, clinic_id int NOT NULL REFERENCES clinics, patient_id int NOT NULL REFERENCES patients,
                     staff_id int NOT NULL REFERENCES staff, starts_at timestamptz NOT NULL, minutes int NOT NULL, fee numeric(8, 2) NOT NULL, note text);
CREATE TABLE weights (id int PRIMARY KEY, patient_id int NOT NULL REFERENCES patients, grams int NOT NULL, taken_at timestamptz NOT NULL);
CREATE TABLE reminders (id int PRIMARY KEY, user_id uuid NOT NULL DEFAULT auth.uid(), body text NOT NULL, is_done boolean NOT NULL DEFAULT false);
ALTER TABLE staff ENABLE ROW LEVEL SECURITY;
ALTER TABLE patients ENABLE ROW LEVEL SECURITY;
ALTER TABLE visits ENABLE ROW LEVEL SECURITY;
ALTER TABLE weights ENABLE ROW LEVEL SECURITY;
ALTER TABLE reminders ENABLE ROW LEVEL SECURITY;
CREATE POLICY own_clinic ON staff TO authenticated USING (clinic_id = (auth.jwt() ->> 'clinic_id')::int);
CREATE POLICY own_clinic ON patients TO authenticated USING (clinic_id = (auth.jwt() ->> 'clinic_id')::int);
CREATE POLICY own_clinic ON visits TO authenticated USING (clinic_id IN (SELECT clinic_id FROM staff WHERE user_id = (SELECT auth.uid())));
CREATE POLICY own_patient ON weights TO authenticated USING (EXISTS (SELECT FROM patients p WHERE p.id = patient_id));
CREATE POLICY own_rows ON reminders TO authenticated USING (user_id = (SELECT auth.uid()));
CREATE VIEW latest_weights WITH (security_invoker) AS SELECT DISTINCT ON (patient_id) patient_id, grams, taken_at FROM weights ORDER BY patient_id, taken_at DESC, id;
CREATE VIEW visit_details WITH (security_invoker) AS
SELECT v.id, v.starts_at, p.name AS patient, s.name AS vet, s.user_id FROM visits v JOIN patients p ON p.id = v.patient_id JOIN staff s ON s.id = v.staff_id;
CREATE FUNCTION visit_count(patients) RETURNS bigint LANGUAGE sql STABLE AS $$ SELECT count(*) FROM visits WHERE patient_id = $1.id $$;
CREATE FUNCTION search_patients(term text) RETURNS SETOF patients LANGUAGE sql STABLE AS $$ SELECT * FROM patients WHERE name ILIKE '%' || term || '%' $$;
GRANT USAGE ON SCHEMA auth, public TO authenticated;
GRANT ALL ON ALL TABLES IN SCHEMA public TO authenticated;
