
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
