"""Writes and reads a topic with Confluent's own client and serializers, as JSON lines.

    confluent.py write-avro     BROKERS REGISTRY TOPIC SCHEMA   takes {"key": TEXT, "value": RECORD}
    confluent.py write-protobuf BROKERS REGISTRY TOPIC          the same, for a google.protobuf.Int64Value
    confluent.py write-bytes    BROKERS REGISTRY TOPIC          the same, for an array of bytes
    confluent.py read-avro      BROKERS REGISTRY TOPIC          prints {"schema": ID, "value": RECORD}
    confluent.py read-protobuf  BROKERS REGISTRY TOPIC          the same, for a google.protobuf.Int64Value
    confluent.py read-bytes     BROKERS REGISTRY TOPIC          the same, for an array of bytes

A writer answers an empty line once Kafka has all that came before it. A reader ends at the last committed message.
"""

import json
import sys

from confluent_kafka import OFFSET_BEGINNING, Consumer, KafkaError, KafkaException, Producer, TopicPartition
from confluent_kafka.serialization import MessageField, SerializationContext

command, brokers, url, topic, *schema = sys.argv[1:]
verb, kind = command.split("-")
context = SerializationContext(topic, MessageField.VALUE)


def codec():
    """Gives the functions that serialize and deserialize a value."""
    if kind == "bytes":
        return bytes, list
    from confluent_kafka.schema_registry import SchemaRegistryClient

    registry = SchemaRegistryClient({"url": url})
    # The default would ask for an API that only Confluent's own registry has.
    options = {"subject.name.strategy.type": "TOPIC"}
    if kind == "avro":
        from confluent_kafka.schema_registry.avro import AvroDeserializer, AvroSerializer

        write = schema and AvroSerializer(registry, *schema, conf=options)
        read = AvroDeserializer(registry, conf=options)
        return lambda value: write(value, context), lambda data: read(data, context)
    from confluent_kafka.schema_registry.protobuf import ProtobufDeserializer, ProtobufSerializer
    from google.protobuf.wrappers_pb2 import Int64Value

    write, read = ProtobufSerializer(Int64Value, registry, options), ProtobufDeserializer(Int64Value, options)
    return lambda value: write(Int64Value(value=value), context), lambda data: read(data, context).value


def check_delivery(error, _message):
    if error:
        raise KafkaException(error)


def write(serialize):
    producer = Producer({"bootstrap.servers": brokers, "enable.idempotence": True, "partitioner": "murmur2_random"})
    for line in sys.stdin:
        if line.strip():
            message = json.loads(line)
            producer.produce(topic, serialize(message["value"]), message["key"], on_delivery=check_delivery)
            if len(producer) >= 50_000:
                producer.flush()
        else:
            producer.flush()
            print(flush=True)
    producer.flush()


def read(deserialize):
    options = {"group.id": "reader", "enable.auto.commit": False, "enable.partition.eof": True}
    consumer = Consumer({"bootstrap.servers": brokers, "isolation.level": "read_committed", **options})
    unfinished = set(consumer.list_topics(topic).topics[topic].partitions)
    consumer.assign([TopicPartition(topic, partition, OFFSET_BEGINNING) for partition in unfinished])
    while unfinished:
        message = consumer.poll()
        if not message.error():
            data = message.value()
            print(json.dumps({"schema": int.from_bytes(data[1:5], "big"), "value": deserialize(data)}, default=str))
        elif message.error().code() == KafkaError._PARTITION_EOF:
            unfinished.discard(message.partition())
        else:
            raise KafkaException(message.error())


serialize, deserialize = codec()
write(serialize) if verb == "write" else read(deserialize)
