"""Copies the job's input and output from Kafka to PostgreSQL, and compares every row with what features.sql gives.

    compare.py BROKERS REGISTRY POSTGRES_URL

It prints how many rows are `expected`, how many of those are `missing`, and how many that the job wrote are `wrong` or
doubled. Rows are missing while the job is behind. It exits with 0 if none is missing or wrong.
"""

import csv
import io
import json
import subprocess
import sys
from pathlib import Path

from confluent_kafka import OFFSET_BEGINNING, Consumer, KafkaError, KafkaException, TopicPartition
from confluent_kafka.schema_registry import SchemaRegistryClient
from confluent_kafka.schema_registry.avro import AvroDeserializer
from confluent_kafka.serialization import MessageField, SerializationContext

COMPARE = """
WITH differences AS (
    SELECT value, sum(sign) AS surplus
    FROM (SELECT value, 1 AS sign FROM messages WHERE topic = 'features' UNION ALL SELECT value, -1 FROM expected) AS it
    GROUP BY value HAVING sum(sign) <> 0
)
SELECT json_build_object(
    'expected', (SELECT count(*) FROM expected),
    'missing', (SELECT count(*) FROM differences WHERE surplus < 0),
    'wrong', (SELECT count(*) FROM differences WHERE surplus > 0),
    'first_wrong', (SELECT value FROM differences WHERE surplus > 0 LIMIT 1));
"""

brokers, registry_url, postgres_url = sys.argv[1:]
avro = AvroDeserializer(SchemaRegistryClient({"url": registry_url}), conf={"subject.name.strategy.type": "TOPIC"})


def committed_messages(topic):
    options = {"group.id": "compare", "enable.auto.commit": False, "enable.partition.eof": True}
    consumer = Consumer({"bootstrap.servers": brokers, "isolation.level": "read_committed", **options})
    unfinished = set(consumer.list_topics(topic).topics[topic].partitions)
    consumer.assign([TopicPartition(topic, partition, OFFSET_BEGINNING) for partition in unfinished])
    while unfinished:
        message = consumer.poll()
        if not message.error():
            yield message
        elif message.error().code() == KafkaError._PARTITION_EOF:
            unfinished.discard(message.partition())
        else:
            raise KafkaException(message.error())
    consumer.close()


def decoded(topic, message):
    """Its key as text, and its value as JSON."""
    key, value = message.key(), message.value()
    if topic == "profiles":
        key = avro(key, SerializationContext(topic, MessageField.KEY)).encode()
    if value and topic in ["history", "payments", "profiles"]:
        record = avro(value, SerializationContext(topic, MessageField.VALUE))
        value = json.dumps(record, default=lambda time: round(time.timestamp() * 1000)).encode()
    return key.decode(), value and value.decode()


script = io.StringIO()
script.write("SET work_mem = '256MB'; SET jit = off;\n")
script.write("CREATE TEMP TABLE messages (topic text, part int, position bigint, key text, value jsonb);\n")
script.write("COPY messages FROM STDIN (FORMAT csv);\n")
# The output is read first, so that it has no row whose input is not read too.
for topic in ["features", "history", "payments", "profiles", "rules"]:
    rows = ([topic, it.partition(), it.offset(), *decoded(topic, it)] for it in committed_messages(topic))
    csv.writer(script, lineterminator="\n").writerows(rows)
script.write("\\.\nANALYZE messages;\n" + (Path(__file__).parent / "features.sql").read_text() + COMPARE)

psql = ["psql", postgres_url, "--no-psqlrc", "-qAt", "-v", "ON_ERROR_STOP=1"]
report = json.loads(subprocess.run(psql, input=script.getvalue(), stdout=subprocess.PIPE, text=True, check=True).stdout)
print(json.dumps(report))
sys.exit(1 if report["missing"] or report["wrong"] else 0)
