"""Writes made-up data for the job to Kafka, with Confluent's client. A day's payments are the same in every run.

    generate.py BROKERS REGISTRY setup                  the topics, profiles, rules, and days 0 to 29 as history
    generate.py BROKERS REGISTRY pay FIRST END [RATE]   the payments of days FIRST to END - 1, at RATE a second
"""

import json
import random
import sys
import time
from pathlib import Path

from confluent_kafka import KafkaException, Producer
from confluent_kafka.admin import AdminClient, NewTopic
from confluent_kafka.schema_registry import SchemaRegistryClient
from confluent_kafka.schema_registry.avro import AvroSerializer
from confluent_kafka.serialization import MessageField, SerializationContext

CARDS, MERCHANTS, DAILY_PAYMENTS, HISTORY_DAYS = 3000, 200, 2000, 30
COUNTRIES = ["DE", "FR", "NL", "US"]
FIRST_DAY_MS, DAY_MS = 1_767_225_600_000, 86_400_000  # 1 January 2026
RULES = {"burst": {"min_daily_count": 10}, "large-abroad": {"min_times_mean": 3, "is_abroad": True}}

brokers, registry_url, command, *numbers = sys.argv[1:]
registry = SchemaRegistryClient({"url": registry_url})
settings = {"bootstrap.servers": brokers, "enable.idempotence": True, "partitioner": "murmur2_random"}


def schema(name):
    return json.loads((Path(__file__).parent / "schemas" / f"{name}.avsc").read_text())


def avro(topic, schema, field=MessageField.VALUE):
    serializer = AvroSerializer(registry, json.dumps(schema), conf={"subject.name.strategy.type": "TOPIC"})
    return lambda value: serializer(value, SerializationContext(topic, field))


def check_delivery(error, _message):
    if error:
        raise KafkaException(error)


def payments(day):
    """Some cards and merchants are far busier than others. Times are whole half-minutes, so that some are equal and
    some are exactly a day apart, and they come up to a minute out of order."""
    draw = random.Random(day)
    times = [FIRST_DAY_MS + day * DAY_MS + 30_000 * draw.randrange(DAY_MS // 30_000) for _ in range(DAILY_PAYMENTS)]
    for number, at_ms in enumerate(sorted(times, key=lambda at_ms: at_ms + draw.randrange(60_000))):
        card = int(CARDS * draw.random() ** 2)
        yield {
            "id": day * DAILY_PAYMENTS + number,
            "at_ms": at_ms,
            "card": f"card-{card}",
            "merchant": f"merchant-{int(MERCHANTS * draw.random() ** 3)}",
            "cents": round(draw.lognormvariate(7.5, 1)),
            "country": draw.choice(COUNTRIES) if draw.random() < 0.1 else COUNTRIES[card % len(COUNTRIES)],
        }


def pay(topic, schema, days, rate=float("inf")):
    producer, serialize, started = Producer(settings), avro(topic, schema), time.monotonic()
    for count, payment in enumerate(payment for day in days for payment in payments(day)):
        if (early := started + count / rate - time.monotonic()) > 0:
            time.sleep(early)
        producer.produce(topic, serialize(payment), payment["card"], on_delivery=check_delivery)
        while len(producer) > 50_000:
            producer.poll(0.1)
    producer.flush()


def write_profiles():
    """Each is written twice, and then every tenth is deleted. It is one transaction, as Kafka Streams might write."""
    key, value = avro("profiles", "string", MessageField.KEY), avro("profiles", schema("profile"))
    producer = Producer({**settings, "transactional.id": "profiles"})
    producer.init_transactions()
    producer.begin_transaction()
    for card in range(CARDS):
        for country in ["unknown", COUNTRIES[card % len(COUNTRIES)]]:
            producer.produce("profiles", value({"home_country": country}), key(f"card-{card}"))
    for card in range(9, CARDS, 10):
        producer.produce("profiles", None, key(f"card-{card}"))
    producer.commit_transaction()


def setup():
    admin, compact = AdminClient({"bootstrap.servers": brokers}), {"cleanup.policy": "compact"}
    topics = [NewTopic("history", 2), NewTopic("payments", 4)]
    topics += [NewTopic("profiles", 3, config=compact), NewTopic("rules", 1, config=compact)]
    for creation in admin.create_topics(topics).values():
        creation.result()
    write_profiles()
    producer = Producer(settings)
    for name, rule in RULES.items():
        producer.produce("rules", json.dumps(rule), name, on_delivery=check_delivery)
    producer.flush()
    # History has an older schema, from before payments had a country.
    older = schema("payment")
    older["fields"] = [field for field in older["fields"] if field["name"] != "country"]
    pay("history", older, range(HISTORY_DAYS))


if command == "setup":
    setup()
elif command == "pay":
    first, end, *rate = map(int, numbers)
    pay("payments", schema("payment"), range(first, end), *rate)
else:
    sys.exit(__doc__)
