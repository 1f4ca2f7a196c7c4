-- What the job computes, as a batch query for PostgreSQL. compare.py fills `messages` from Kafka.

CREATE FUNCTION pg_temp.summary(count bigint, sum numeric) RETURNS jsonb STABLE LANGUAGE sql AS
$$ SELECT jsonb_build_object('count', count, 'sum', sum, 'mean', sum::float8 / count) $$;

CREATE TEMP TABLE expected AS WITH
payments AS (
    SELECT topic, part, it.*, to_timestamp(at_ms / 1000.0) AS at
    FROM messages, jsonb_to_record(value) AS it(id bigint, at_ms bigint, card text, merchant text, cents bigint, country text)
    WHERE topic IN ('history', 'payments')
),
-- Each key's last value, which is null if it has been deleted.
latest AS (
    SELECT DISTINCT ON (topic, key) topic, key, value FROM messages
    WHERE topic IN ('profiles', 'rules') ORDER BY topic, key, position DESC
),
rules AS MATERIALIZED (
    SELECT key AS name, it.*
    FROM latest, jsonb_to_record(value) AS it(from_ms bigint, min_daily_count int, min_times_mean int, is_abroad bool)
    WHERE topic = 'rules' AND value IS NOT NULL
),
-- A payment has a row once every partition has had one that is more than a minute later.
watermark AS (
    SELECT min(newest) - interval '1 minute' AS at
    FROM (SELECT max(at) AS newest FROM payments WHERE topic = 'payments' GROUP BY part) AS partitions
),
rolling AS (
    SELECT *,
        jsonb_build_array(
            pg_temp.summary(count(*) OVER card_day, sum(cents) OVER card_day),
            pg_temp.summary(count(*) OVER card_week, sum(cents) OVER card_week),
            pg_temp.summary(count(*) OVER card_month, sum(cents) OVER card_month)) AS by_card,
        jsonb_build_array(
            pg_temp.summary(count(*) OVER merchant_hour, sum(cents) OVER merchant_hour),
            pg_temp.summary(count(*) OVER merchant_day, sum(cents) OVER merchant_day)) AS by_merchant
    FROM payments
    WINDOW
        card_day AS (PARTITION BY card ORDER BY at RANGE '24 hours' PRECEDING),
        card_week AS (PARTITION BY card ORDER BY at RANGE '168 hours' PRECEDING),
        card_month AS (PARTITION BY card ORDER BY at RANGE '720 hours' PRECEDING),
        merchant_hour AS (PARTITION BY merchant ORDER BY at RANGE '1 hour' PRECEDING),
        merchant_day AS (PARTITION BY merchant ORDER BY at RANGE '24 hours' PRECEDING)
),
joined AS (
    SELECT id, at_ms, card, cents, country, by_card, by_merchant, latest.value ->> 'home_country' AS home_country
    FROM rolling LEFT JOIN latest ON latest.topic = 'profiles' AND latest.key = card
    WHERE rolling.topic = 'payments' AND at < (TABLE watermark)
)
SELECT to_jsonb(joined) || jsonb_build_object('alerts', ARRAY(
    SELECT name FROM rules
    WHERE at_ms >= coalesce(from_ms, 0)
        AND (by_card -> 0 -> 'count')::int >= coalesce(min_daily_count, 0)
        AND cents >= coalesce(min_times_mean, 0) * (by_card -> 2 -> 'mean')::float8
        AND (is_abroad IS NOT TRUE OR home_country <> country)
    ORDER BY name COLLATE "C"
)) AS value
FROM joined;
