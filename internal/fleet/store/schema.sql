-- SQLite and PostgreSQL both take this text. A body is JSON, and a time is in Unix seconds.

-- Every writer locks the one row of head first.
CREATE TABLE head (format INTEGER NOT NULL, seq BIGINT NOT NULL);
-- The values that head.seq has had. One that is missing here shows that the database has been rolled back.
CREATE TABLE changes (seq BIGINT PRIMARY KEY);

-- Lighthouses keep a copy of these three. A row is dropped at drop_at, unless that is 0.
CREATE TABLE hosts (id TEXT PRIMARY KEY, seq BIGINT NOT NULL UNIQUE, drop_at BIGINT NOT NULL, body TEXT NOT NULL);
CREATE TABLE tokens (id TEXT PRIMARY KEY, seq BIGINT NOT NULL UNIQUE, drop_at BIGINT NOT NULL, body TEXT NOT NULL);
CREATE TABLE settings (id TEXT PRIMARY KEY, seq BIGINT NOT NULL UNIQUE, drop_at BIGINT NOT NULL, body TEXT NOT NULL);
CREATE INDEX hosts_by_drop_at ON hosts (drop_at);

-- These three are derived from the bodies of hosts. Certificates that were signed by hand may share a name or an address.
CREATE TABLE names (name BYTEA NOT NULL, host TEXT NOT NULL REFERENCES hosts ON DELETE CASCADE, PRIMARY KEY (host, name));
CREATE TABLE addresses (address BYTEA NOT NULL, host TEXT NOT NULL REFERENCES hosts ON DELETE CASCADE, PRIMARY KEY (host, address));
CREATE TABLE blocked (fingerprint TEXT NOT NULL, drop_at BIGINT NOT NULL, host TEXT NOT NULL REFERENCES hosts ON DELETE CASCADE, PRIMARY KEY (host, fingerprint));
CREATE INDEX names_by_name ON names (name);
CREATE INDEX addresses_by_address ON addresses (address);

-- Each policy whose contents the database accounts for. Only the one in force has its bytes.
CREATE TABLE policies (serial BIGINT NOT NULL, digest BYTEA NOT NULL, signed BYTEA, PRIMARY KEY (serial, digest));

-- What authorities and hosts last said of themselves.
CREATE TABLE authorities (id TEXT PRIMARY KEY, body TEXT NOT NULL);
CREATE TABLE reports (host TEXT PRIMARY KEY REFERENCES hosts ON DELETE CASCADE, seen_nanos BIGINT NOT NULL, body TEXT NOT NULL);
