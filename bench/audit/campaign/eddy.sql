-- Eddy, a job in SQL with Tide's input. eddy.py fills in the prefix, and works out the same rows as a batch.
SET name = '{prefix}eddy';
SET late_rows = '{prefix}late';
SET dead_letters = '{prefix}failed';

CREATE TABLE left_input (id BIGINT, key BIGINT, at_ms TIMESTAMP, value BIGINT, is_last BOOLEAN,
                         WATERMARK FOR at_ms AS at_ms - INTERVAL '2' SECOND)
    WITH (stream = '{prefix}left', timestamp_unit = 'ms');
CREATE TABLE right_input (id BIGINT, key BIGINT, at_ms TIMESTAMP, value BIGINT, is_last BOOLEAN,
                          WATERMARK FOR at_ms AS at_ms - INTERVAL '2' SECOND)
    WITH (stream = '{prefix}right', timestamp_unit = 'ms');
CREATE TABLE limits (key BIGINT, cap BIGINT, since TIMESTAMP, WATERMARK FOR since AS since)
    WITH (stream = '{prefix}table', idle_after = '1s');
CREATE TABLE results (kind TEXT, key BIGINT, a BIGINT, b BIGINT, c BIGINT, d BIGINT) WITH (stream = '{prefix}results');
CREATE TABLE added (id BIGINT, total BIGINT) WITH (stream = '{prefix}added');

CREATE VIEW lefts AS SELECT * FROM left_input WHERE NOT is_last;
CREATE VIEW rights AS SELECT * FROM right_input WHERE NOT is_last;
CREATE VIEW events AS SELECT * FROM lefts UNION ALL SELECT * FROM rights;

CREATE VIEW tumbling AS SELECT 'tumbling' AS kind, key, window_start, window_end, count(*) AS n, sum(value) AS total
FROM TABLE(TUMBLE(TABLE events, DESCRIPTOR(at_ms), INTERVAL '1' SECOND)) GROUP BY window_start, window_end, key;
CREATE VIEW sliding AS SELECT 'sliding' AS kind, key, window_start, window_end, count(*) AS n, sum(value) AS total
FROM TABLE(HOP(TABLE events, DESCRIPTOR(at_ms), INTERVAL '3' SECOND, INTERVAL '6' SECOND)) GROUP BY window_start, window_end, key;
CREATE VIEW sessions AS SELECT 'sessions' AS kind, key, window_start, window_end, count(*) AS n, sum(value) AS total
FROM TABLE(SESSION(TABLE events PARTITION BY key, DESCRIPTOR(at_ms), INTERVAL '1500 milliseconds')) GROUP BY window_start, window_end, key;
INSERT INTO results SELECT kind, key, epoch_us(window_start) // 1000, epoch_us(window_end) // 1000, n, total
FROM (SELECT * FROM tumbling UNION ALL SELECT * FROM sliding UNION ALL SELECT * FROM sessions);

CREATE VIEW pairs AS SELECT l.key, l.id AS one, r.id AS other FROM lefts l JOIN rights r
ON l.key = r.key AND r.at_ms BETWEEN l.at_ms - INTERVAL '200 milliseconds' AND l.at_ms + INTERVAL '100 milliseconds';
INSERT INTO results (kind, key, a, b) SELECT 'pairs', * FROM pairs;

CREATE VIEW labelled AS SELECT l.key, l.id AS one, r.id AS other FROM lefts l LEFT JOIN rights r
ON l.key = r.key AND r.at_ms BETWEEN l.at_ms - INTERVAL '200 milliseconds' AND l.at_ms + INTERVAL '100 milliseconds';
INSERT INTO results (kind, key, a, b) SELECT 'labelled', * FROM labelled;

CREATE VIEW as_of AS SELECT l.key, l.id AS one, CASE WHEN r.value % 10 <> 0 THEN r.id END AS other
FROM lefts l LEFT JOIN rights FOR SYSTEM_TIME AS OF l.at_ms r ON l.key = r.key;
INSERT INTO results (kind, key, a, b) SELECT 'as-of', * FROM as_of;

-- This table is written before the job starts. It goes idle, but never before it has been read.
CREATE VIEW capped AS SELECT l.key, l.id, t.cap FROM lefts l LEFT JOIN limits FOR SYSTEM_TIME AS OF l.at_ms t ON l.key = t.key;
INSERT INTO results (kind, key, a, b) SELECT 'capped', * FROM capped;

CREATE VIEW ranges AS SELECT key, id, count(*) OVER recent AS n, sum(value) OVER recent AS total FROM events
WINDOW recent AS (PARTITION BY key ORDER BY at_ms RANGE INTERVAL '10' SECOND PRECEDING);
INSERT INTO results (kind, key, a, b, c) SELECT 'ranges', * FROM ranges;

CREATE VIEW lags AS SELECT key, id, lag(id) OVER (PARTITION BY key ORDER BY at_ms, id) AS earlier FROM events;
INSERT INTO results (kind, key, a, b) SELECT 'lags', * FROM lags;
