CREATE TABLE items (
    id            bigint PRIMARY KEY,
    owner_id      integer NOT NULL,
    serial_number bigint GENERATED ALWAYS AS IDENTITY,
    title         text NOT NULL CHECK (title <> ''),
    counter       integer NOT NULL DEFAULT 0,
    amount        numeric,
    seen_at       timestamptz,
    ratio         double precision,
    photo         bytea,
    related_ids   bigint[],
    document      jsonb
);

CREATE TABLE readings (
    id          bigint PRIMARY KEY,
    owner_id    integer NOT NULL,
    asset_id    bigint NOT NULL,
    recorded_on date NOT NULL,
    amount      numeric(12, 3) NOT NULL,
    summary     text NOT NULL
);
CREATE INDEX ON readings (owner_id);

CREATE TABLE photos (
    id       bigint PRIMARY KEY,
    owner_id integer NOT NULL,
    hash     text NOT NULL
);
