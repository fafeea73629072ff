-- One firm's database. `ledger init` runs this file.

-- Private to the firm.

CREATE TABLE ledger_schema (
    version integer NOT NULL
);
INSERT INTO ledger_schema VALUES (2);

-- Changes whenever the database may have lost commits: at a restart, a failover and a restore.
CREATE FUNCTION get_incarnation() RETURNS text LANGUAGE sql STABLE AS $$
    SELECT concat_ws('/', extract(epoch FROM pg_postmaster_start_time()), oid,
                     pg_relation_filenode('ledger_schema'))
    FROM pg_database WHERE datname = current_database()
$$;

-- The committee's firms, which are the valid payees.
CREATE TABLE firms (
    firm text PRIMARY KEY
);

CREATE TABLE outbox_producers (
    firm text NOT NULL,
    producer text PRIMARY KEY,
    -- A row and not a SEQUENCE, which would leave a gap after a rollback. Its lock also makes
    -- numbers visible in order.
    last_sequence bigint NOT NULL DEFAULT 0
);

-- Not in outbox_producers, whose rows the application's open transactions lock.
CREATE TABLE outbox_publishers (
    producer text PRIMARY KEY,
    -- No publisher of this database has sent a higher number. If the nodes know one, the database
    -- has lost commits.
    sent_sequence bigint NOT NULL DEFAULT 0,
    -- The last incarnation in which a publisher found no such loss.
    incarnation text NOT NULL DEFAULT ''
);

CREATE TABLE outbox (
    producer text NOT NULL,
    producer_sequence bigint NOT NULL,
    subject text NOT NULL,
    requires text[] NOT NULL,
    -- Not jsonb: a retry must send the same bytes.
    payload bytea NOT NULL,
    -- Set once the instruction is certified. `rivenhall certificate get` takes it.
    message_id text,
    -- Tells a row from a backup apart from an equal one that was submitted after its restore.
    -- A publisher that finds no loss sets it to the current one in all rows without a receipt.
    incarnation text NOT NULL DEFAULT get_incarnation(),
    PRIMARY KEY (producer, producer_sequence)
);
CREATE INDEX ON outbox (producer, producer_sequence) WHERE message_id IS NULL;

-- The limit change that the next order of each account requires.
CREATE TABLE outbox_accounts (
    account text PRIMARY KEY,
    limit_key text NOT NULL
);

-- What `--request-id` has submitted.
CREATE TABLE outbox_requests (
    request_id text PRIMARY KEY,
    command text NOT NULL,
    key text
);

-- Keys that the application may hold for another instruction than the published one.
CREATE TABLE outbox_renumbered (
    old_key text NOT NULL,
    new_key text NOT NULL
);

-- Orders and limit changes that `ledger restore` has copied. Their request IDs are lost.
CREATE TABLE outbox_restored (
    key text NOT NULL
);

CREATE TABLE consumer_state (
    is_only_row boolean PRIMARY KEY DEFAULT true CHECK (is_only_row),
    -- The fencing token. Only the consumer that set it may write. It is random, because a restore
    -- would rewind a counter.
    epoch bigint NOT NULL DEFAULT 0,
    -- It is valid in one committee only, and so binds the database to it. NULL is the beginning.
    cursor text
);
INSERT INTO consumer_state DEFAULT VALUES;

-- Equal at every firm that has applied the same messages, except for `instructions.message_id`.
--
-- A `key` is FIRM/PRODUCER/N. It is not unique, since a lying firm can have several contents
-- certified under one number. A `fingerprint` identifies one content.

CREATE TABLE instructions (
    key text NOT NULL,
    fingerprint text NOT NULL,
    subject text NOT NULL,
    requires text[] NOT NULL,
    payload bytea NOT NULL,
    -- Why the instruction has no effect, or NULL.
    rejection text,
    -- Firms may receive different copies of a retried message.
    message_id text NOT NULL
);
CREATE INDEX ON instructions (key);

CREATE VIEW conflicts AS
SELECT key, array_agg(fingerprint ORDER BY fingerprint COLLATE "C") AS fingerprints
FROM instructions GROUP BY key HAVING count(DISTINCT fingerprint) > 1;

CREATE TABLE limits (
    key text NOT NULL,
    fingerprint text NOT NULL,
    account text NOT NULL,
    max_amount bigint NOT NULL,
    PRIMARY KEY (key, fingerprint)
);

CREATE TABLE orders (
    key text NOT NULL,
    fingerprint text NOT NULL,
    payer text NOT NULL,
    account text NOT NULL,
    payee text NOT NULL,
    amount bigint NOT NULL,
    limit_key text NOT NULL,
    state text NOT NULL CHECK (state IN ('accepted', 'over_limit', 'cancelled')),
    PRIMARY KEY (key, fingerprint)
);
CREATE INDEX ON orders (limit_key) WHERE state = 'over_limit';

CREATE TABLE cancellations (
    order_key text PRIMARY KEY
);

-- What each firm is owed less what it owes, over all accepted orders.
CREATE TABLE positions (
    firm text PRIMARY KEY,
    -- Not bigint: whether a partial sum overflows would depend on the delivery order.
    balance numeric NOT NULL
);
