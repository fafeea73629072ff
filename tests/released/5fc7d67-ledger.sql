-- `pg_dump --inserts --no-owner`, without comments, of a database that the ledger of 5fc7d67 wrote.
-- It has five applied instructions of firm-0, one order that is not yet published, and request IDs.
SET statement_timeout = 0;
SET lock_timeout = 0;
SET idle_in_transaction_session_timeout = 0;
SET client_encoding = 'UTF8';
SET standard_conforming_strings = on;
SELECT pg_catalog.set_config('search_path', '', false);
SET check_function_bodies = false;
SET xmloption = content;
SET client_min_messages = warning;
SET row_security = off;
CREATE FUNCTION public.get_incarnation() RETURNS text
    LANGUAGE sql STABLE
    AS $$
    SELECT concat_ws('/', extract(epoch FROM pg_postmaster_start_time()), oid,
                     pg_relation_filenode('ledger_schema'))
    FROM pg_database WHERE datname = current_database()
$$;
SET default_tablespace = '';
SET default_table_access_method = heap;
CREATE TABLE public.cancellations (
    order_key text NOT NULL
);
CREATE TABLE public.instructions (
    key text NOT NULL,
    fingerprint text NOT NULL,
    subject text NOT NULL,
    requires text[] NOT NULL,
    payload bytea NOT NULL,
    rejection text,
    message_id text NOT NULL
);
CREATE VIEW public.conflicts AS
 SELECT instructions.key,
    array_agg(instructions.fingerprint ORDER BY (instructions.fingerprint COLLATE "C")) AS fingerprints
   FROM public.instructions
  GROUP BY instructions.key
 HAVING (count(DISTINCT instructions.fingerprint) > 1);
CREATE TABLE public.consumer_state (
    is_only_row boolean DEFAULT true NOT NULL,
    epoch bigint DEFAULT 0 NOT NULL,
    cursor text,
    CONSTRAINT consumer_state_is_only_row_check CHECK (is_only_row)
);
CREATE TABLE public.firms (
    firm text NOT NULL
);
CREATE TABLE public.ledger_schema (
    version integer NOT NULL
);
CREATE TABLE public.limits (
    key text NOT NULL,
    fingerprint text NOT NULL,
    account text NOT NULL,
    max_amount bigint NOT NULL
);
CREATE TABLE public.orders (
    key text NOT NULL,
    fingerprint text NOT NULL,
    payer text NOT NULL,
    account text NOT NULL,
    payee text NOT NULL,
    amount bigint NOT NULL,
    limit_key text NOT NULL,
    state text NOT NULL,
    CONSTRAINT orders_state_check CHECK ((state = ANY (ARRAY['accepted'::text, 'over_limit'::text, 'cancelled'::text])))
);
CREATE TABLE public.outbox (
    producer text NOT NULL,
    producer_sequence bigint NOT NULL,
    subject text NOT NULL,
    requires text[] NOT NULL,
    payload bytea NOT NULL,
    message_id text,
    incarnation text DEFAULT public.get_incarnation() NOT NULL
);
CREATE TABLE public.outbox_accounts (
    account text NOT NULL,
    limit_key text NOT NULL
);
CREATE TABLE public.outbox_producers (
    firm text NOT NULL,
    producer text NOT NULL,
    last_sequence bigint DEFAULT 0 NOT NULL
);
CREATE TABLE public.outbox_publishers (
    producer text NOT NULL,
    sent_sequence bigint DEFAULT 0 NOT NULL,
    incarnation text DEFAULT ''::text NOT NULL
);
CREATE TABLE public.outbox_renumbered (
    old_key text NOT NULL,
    new_key text NOT NULL
);
CREATE TABLE public.outbox_requests (
    request_id text NOT NULL,
    command text NOT NULL,
    key text
);
CREATE TABLE public.outbox_restored (
    key text NOT NULL
);
CREATE TABLE public.positions (
    firm text NOT NULL,
    balance numeric NOT NULL
);
INSERT INTO public.cancellations VALUES ('firm-0/payments/3');
INSERT INTO public.consumer_state VALUES (true, 3368851875115842335, 'AQEFww3St3yr');
INSERT INTO public.firms VALUES ('firm-2');
INSERT INTO public.firms VALUES ('firm-3');
INSERT INTO public.firms VALUES ('firm-1');
INSERT INTO public.firms VALUES ('firm-0');
INSERT INTO public.instructions VALUES ('firm-0/risk/1', '3e1b26fb20860d39b1cff77faa0408cd86adba5faf79072a3adf10061664cf3d', 'ledger.limit', '{}', '\x667820353030', NULL, '0:1');
INSERT INTO public.instructions VALUES ('firm-0/payments/1', 'f8816ccd0780693110305686549aed4ffdedc17cdedf03dee4f40e5ccd2a0c2a', 'ledger.order', '{firm-0/risk/1}', '\x6678206669726d2d3120313030', NULL, '0:2');
INSERT INTO public.instructions VALUES ('firm-0/payments/2', '3ed88d6107de5efcf223042bc9a6d435b2445502e2008ec4650f5d67dc94c35e', 'ledger.order', '{firm-0/risk/1}', '\x6678206669726d2d3120393030', NULL, '0:3');
INSERT INTO public.instructions VALUES ('firm-0/payments/3', 'd0ab73b49b0fca2092386c21b96d9b58ac6402c22375d816eeba4582f6816be4', 'ledger.order', '{firm-0/risk/1}', '\x6678206669726d2d3220323530', NULL, '0:4');
INSERT INTO public.instructions VALUES ('firm-0/risk/2', '560d3b9e7030d82ad2ff930b95dc040f0579fa989c0dbffbc1197e84037ffdec', 'ledger.cancel', '{firm-0/payments/3}', '\x', NULL, '0:5');
INSERT INTO public.ledger_schema VALUES (2);
INSERT INTO public.limits VALUES ('firm-0/risk/1', '3e1b26fb20860d39b1cff77faa0408cd86adba5faf79072a3adf10061664cf3d', 'fx', 500);
INSERT INTO public.orders VALUES ('firm-0/payments/1', 'f8816ccd0780693110305686549aed4ffdedc17cdedf03dee4f40e5ccd2a0c2a', 'firm-0', 'fx', 'firm-1', 100, 'firm-0/risk/1', 'accepted');
INSERT INTO public.orders VALUES ('firm-0/payments/2', '3ed88d6107de5efcf223042bc9a6d435b2445502e2008ec4650f5d67dc94c35e', 'firm-0', 'fx', 'firm-1', 900, 'firm-0/risk/1', 'over_limit');
INSERT INTO public.orders VALUES ('firm-0/payments/3', 'd0ab73b49b0fca2092386c21b96d9b58ac6402c22375d816eeba4582f6816be4', 'firm-0', 'fx', 'firm-2', 250, 'firm-0/risk/1', 'cancelled');
INSERT INTO public.outbox VALUES ('risk', 1, 'ledger.limit', '{}', '\x667820353030', '0:1', '1799586587.038121/5/16384');
INSERT INTO public.outbox VALUES ('payments', 1, 'ledger.order', '{firm-0/risk/1}', '\x6678206669726d2d3120313030', '0:2', '1799586587.038121/5/16384');
INSERT INTO public.outbox VALUES ('payments', 2, 'ledger.order', '{firm-0/risk/1}', '\x6678206669726d2d3120393030', '0:3', '1799586587.038121/5/16384');
INSERT INTO public.outbox VALUES ('payments', 3, 'ledger.order', '{firm-0/risk/1}', '\x6678206669726d2d3220323530', '0:4', '1799586587.038121/5/16384');
INSERT INTO public.outbox VALUES ('risk', 2, 'ledger.cancel', '{firm-0/payments/3}', '\x', '0:5', '1799586587.038121/5/16384');
INSERT INTO public.outbox VALUES ('payments', 4, 'ledger.order', '{firm-0/risk/1}', '\x6678206669726d2d332037', NULL, '1799586587.038121/5/16384');
INSERT INTO public.outbox_accounts VALUES ('fx', 'firm-0/risk/1');
INSERT INTO public.outbox_producers VALUES ('firm-0', 'risk', 2);
INSERT INTO public.outbox_producers VALUES ('firm-0', 'payments', 4);
INSERT INTO public.outbox_publishers VALUES ('payments', 3, '1799586587.038121/5/16384');
INSERT INTO public.outbox_publishers VALUES ('risk', 2, '1799586587.038121/5/16384');
INSERT INTO public.outbox_requests VALUES ('limit-1', 'submit_limit_change(''fx'', 500)', 'firm-0/risk/1');
INSERT INTO public.outbox_requests VALUES ('order-1', 'submit_order(''fx'', ''firm-1'', 100)', 'firm-0/payments/1');
INSERT INTO public.outbox_requests VALUES ('593e6279f5d6483c85eead3c71b2ed52', 'submit_order(''fx'', ''firm-1'', 900)', 'firm-0/payments/2');
INSERT INTO public.outbox_requests VALUES ('515c82c5ec914d7cb289302d7dadbc93', 'submit_order(''fx'', ''firm-2'', 250)', 'firm-0/payments/3');
INSERT INTO public.outbox_requests VALUES ('2e93cac29e8f499ba663dc8a0a96f504', 'submit_cancellation(''firm-0/payments/3'',)', 'firm-0/risk/2');
INSERT INTO public.outbox_requests VALUES ('order-4', 'submit_order(''fx'', ''firm-3'', 7)', 'firm-0/payments/4');
INSERT INTO public.positions VALUES ('firm-1', 100);
INSERT INTO public.positions VALUES ('firm-0', -100);
ALTER TABLE ONLY public.cancellations
    ADD CONSTRAINT cancellations_pkey PRIMARY KEY (order_key);
ALTER TABLE ONLY public.consumer_state
    ADD CONSTRAINT consumer_state_pkey PRIMARY KEY (is_only_row);
ALTER TABLE ONLY public.firms
    ADD CONSTRAINT firms_pkey PRIMARY KEY (firm);
ALTER TABLE ONLY public.limits
    ADD CONSTRAINT limits_pkey PRIMARY KEY (key, fingerprint);
ALTER TABLE ONLY public.orders
    ADD CONSTRAINT orders_pkey PRIMARY KEY (key, fingerprint);
ALTER TABLE ONLY public.outbox_accounts
    ADD CONSTRAINT outbox_accounts_pkey PRIMARY KEY (account);
ALTER TABLE ONLY public.outbox
    ADD CONSTRAINT outbox_pkey PRIMARY KEY (producer, producer_sequence);
ALTER TABLE ONLY public.outbox_producers
    ADD CONSTRAINT outbox_producers_pkey PRIMARY KEY (producer);
ALTER TABLE ONLY public.outbox_publishers
    ADD CONSTRAINT outbox_publishers_pkey PRIMARY KEY (producer);
ALTER TABLE ONLY public.outbox_requests
    ADD CONSTRAINT outbox_requests_pkey PRIMARY KEY (request_id);
ALTER TABLE ONLY public.positions
    ADD CONSTRAINT positions_pkey PRIMARY KEY (firm);
CREATE INDEX instructions_key_idx ON public.instructions USING btree (key);
CREATE INDEX orders_limit_key_idx ON public.orders USING btree (limit_key) WHERE (state = 'over_limit'::text);
CREATE INDEX outbox_producer_producer_sequence_idx ON public.outbox USING btree (producer, producer_sequence) WHERE (message_id IS NULL);
