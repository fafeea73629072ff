-- Migrates a database of version 1 to the version 2 of schema.sql.

-- `pg_restore --clean` of a version 1 dump leaves these. They describe the outbox that it replaced.
DROP TABLE IF EXISTS
    ledger_schema, outbox_publishers, outbox_requests, outbox_renumbered, outbox_restored;

CREATE TABLE ledger_schema (
    version integer NOT NULL
);
INSERT INTO ledger_schema VALUES (2);

CREATE OR REPLACE FUNCTION get_incarnation() RETURNS text LANGUAGE sql STABLE AS $$
    SELECT concat_ws('/', extract(epoch FROM pg_postmaster_start_time()), oid,
                     pg_relation_filenode('ledger_schema'))
    FROM pg_database WHERE datname = current_database()
$$;

CREATE TABLE outbox_publishers (
    producer text PRIMARY KEY,
    sent_sequence bigint NOT NULL DEFAULT 0,
    incarnation text NOT NULL DEFAULT ''
);
INSERT INTO outbox_publishers SELECT producer, last_sequence FROM outbox_producers;

ALTER TABLE outbox ADD incarnation text NOT NULL DEFAULT '';
ALTER TABLE outbox ALTER incarnation SET DEFAULT get_incarnation();

CREATE TABLE outbox_requests (
    request_id text PRIMARY KEY,
    command text NOT NULL,
    key text
);

CREATE TABLE outbox_renumbered (
    old_key text NOT NULL,
    new_key text NOT NULL
);

CREATE TABLE outbox_restored (
    key text NOT NULL
);

CREATE OR REPLACE VIEW conflicts AS
SELECT key, array_agg(fingerprint ORDER BY fingerprint COLLATE "C") AS fingerprints
FROM instructions GROUP BY key HAVING count(DISTINCT fingerprint) > 1;

-- Each role that could use the outbox keeps that ability.
DO $$
DECLARE
    entry record;
BEGIN
    FOR entry IN
        SELECT privilege_type, coalesce(nullif(grantee, 0)::regrole::text, 'PUBLIC') AS grantee
        FROM pg_class, aclexplode(relacl)
        WHERE oid IN ('outbox'::regclass, 'outbox_producers'::regclass)
    LOOP
        EXECUTE format(
            'GRANT %s ON outbox_publishers, outbox_requests, outbox_renumbered, outbox_restored TO %s',
            entry.privilege_type, entry.grantee);
        EXECUTE format('GRANT SELECT ON instructions TO %s', entry.grantee);
    END LOOP;
END
$$;
GRANT SELECT ON ledger_schema TO PUBLIC;
