-- What format 2 adds to schema.sql.

-- The one row is the latest round of catching up. Whoever wants the authorities to act at once adds to nudges.
CREATE TABLE rounds (nudges BIGINT NOT NULL, body TEXT NOT NULL);
INSERT INTO rounds VALUES (0, '{}');
-- What is known of each lighthouse's ledger.
CREATE TABLE ledgers (host TEXT PRIMARY KEY REFERENCES hosts ON DELETE CASCADE, body TEXT NOT NULL);
-- The names and addresses that have been revoked since the database was last known to have all of their keys, with Unix nanoseconds.
CREATE TABLE revoking (host BYTEA PRIMARY KEY, revoked_at BIGINT NOT NULL);
-- Each policy has the latest of the hosts whose groups have been set.
CREATE INDEX hosts_with_grant ON hosts (seq) WHERE body LIKE '%"grant":%';
