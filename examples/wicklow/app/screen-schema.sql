
-- What the app's screens need beyond ../schema.sql. `npm run sql` appends it to a copy in sync/.

CREATE TABLE job_images (
    id          uuid PRIMARY KEY,
    job_id      uuid NOT NULL REFERENCES jobs ON DELETE CASCADE,
    author_id   bigint NOT NULL REFERENCES technicians,
    taken_at    timestamptz NOT NULL,
    signer_name text CHECK (length(signer_name) BETWEEN 1 AND 200),  -- NULL: a photo
    hash        text NOT NULL
);
CREATE INDEX job_images_job_idx ON job_images (job_id);
CREATE INDEX job_images_hash_idx ON job_images (hash);

-- What the search of assets matches: lower case and without accents, as removeCaseAndAccents of
-- src/format.ts. A trigger fills it, because a node would delegate a generated column's expression.
ALTER TABLE assets ADD search_text text COLLATE "C";

CREATE FUNCTION create_search_text(serial_number text, model text) RETURNS text IMMUTABLE
RETURN regexp_replace(
    normalize(lower((coalesce(serial_number || ' ', '') || model) COLLATE "en-x-icu"), NFD),
    '[\u0300-\u036f]', '', 'g');

CREATE FUNCTION set_search_text() RETURNS trigger LANGUAGE plpgsql AS $$
BEGIN
    NEW.search_text := create_search_text(NEW.serial_number, NEW.model);
    RETURN NEW;
END
$$;

CREATE TRIGGER assets_search_text BEFORE INSERT OR UPDATE OF serial_number, model ON assets
FOR EACH ROW EXECUTE FUNCTION set_search_text();
