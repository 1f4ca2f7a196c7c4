"""Kafka, etcd and S3 on this machine, and what the audit asks of Kafka wherever it is."""

import json
import os
import re
import socket
import struct
import subprocess
import time

from clients import request
from rig import ROOT, send_signal, until

CREATE_TOPICS, DELETE_TOPICS, DELETE_RECORDS, ELECT_LEADERS = (19, 2), (20, 2), (21, 1), (43, 0)
LOG_REFUSALS = {"JDK_JAVA_OPTIONS": "-Dorg.slf4j.simpleLogger.log.kafka.server.ReplicaManager=info"}


def counted(text):
    return struct.pack(">h", len(text)) + text.encode()


def listed(entries):
    return struct.pack(">i", len(entries)) + b"".join(entries)


class Brokers:
    """Administers the `count` brokers at `brokers`."""

    def administer(self, api_and_version, subjects, ending=b""):
        """Sends a request by hand, since kcat cannot and Kafka's own tool takes seconds."""
        body = struct.pack(">hhih", *api_and_version, 0, -1) + subjects + struct.pack(">i", 20_000) + ending
        with socket.create_connection(self.brokers.split(",")[0].split(":")) as broker:
            broker.sendall(struct.pack(">i", len(body)) + body)
            broker.recv(65536)
        time.sleep(1)

    def make_topics(self, topics, partitions=3, settings={}):
        shape = struct.pack(">ihi", partitions, min(self.count, 3), 0) + listed([counted(key) + counted(settings[key]) for key in settings])
        self.administer(CREATE_TOPICS, listed([counted(topic) + shape for topic in topics]), ending=b"\0")
        until(lambda: all(self.knows(broker, topics) for broker in self.brokers.split(",")), "every broker to know the topics")

    def knows(self, broker, topics):
        """A reader that is told that its topic does not exist gives up."""
        listing = subprocess.run(["kcat", "-LJ", "-m", "1", "-b", broker], capture_output=True).stdout
        return set(topics) <= {topic["topic"] for topic in json.loads(listing or '{"topics": []}')["topics"]}

    def delete_topics(self, topics):
        self.administer(DELETE_TOPICS, listed([counted(topic) for topic in topics]))

    def ends(self, topic, partitions):
        asked = [word for partition in range(partitions) for word in ("-t", f"{topic}:{partition}:-1")]
        lines = subprocess.run(["kcat", "-Q", "-b", self.brokers, *asked], capture_output=True, text=True, check=True).stdout
        return {int(partition): int(end) for partition, end in re.findall(r"\[(\d+)\] offset (\d+)", lines)}

    def delete_messages(self, ends):
        """Those before each topic's `ends`, where the first broker leads."""
        before = lambda topic: listed([struct.pack(">iq", *end) for end in ends[topic].items()])
        self.administer(DELETE_RECORDS, listed([counted(topic) + before(topic) for topic in ends]))

    def are_whole(self):
        """Whether every broker is up, and every replica in sync."""
        listing = subprocess.run(["kcat", "-LJ", "-m", "1", "-b", self.brokers], capture_output=True).stdout
        cluster = json.loads(listing or '{"brokers": [], "topics": []}')
        partitions = [partition for topic in cluster["topics"] for partition in topic["partitions"]]
        return len(cluster["brokers"]) == self.count and all(len(it["isrs"]) == len(it["replicas"]) for it in partitions)

    def spread_leaders(self):
        """A broker that was restarted leads nothing for five minutes, and so would have nothing to tear."""
        until(self.are_whole, "the brokers to be in sync")
        self.administer(ELECT_LEADERS, struct.pack(">i", -1))


class Servers(Brokers):
    """On thirty ports from `port`."""

    def __init__(self, folder, port, count, broker_settings=()):
        self.folder, self.count, self.bucket = folder, count, "s3://audit"
        settings = [word for setting in broker_settings for word in ("--set", setting)]
        if count > 3:
            settings += ["--address", ",".join(f"127.0.0.{member}" for member in range(1, count + 1))]
        self.brokers = self.do("start", "kafka", "--port", port, "--count", count, "--heap", "512m", *settings)
        self.etcd = self.do("start", "etcd", "--port", port + 10, "--count", min(count, 3))
        os.environ.update(AWS_ENDPOINT=f"http://{self.do('start', 's3', '--port', port + 20)}", AWS_REGION="us-east-1")
        os.environ.update(AWS_ACCESS_KEY_ID="audit", AWS_SECRET_ACCESS_KEY="audit")
        request(port + 20, "PUT", "/audit").read()

    def do(self, verb, server, *options):
        command = [ROOT / "scripts/servers", verb, server, "--dir", self.folder, *map(str, options)]
        return subprocess.run(command, check=True, stdout=subprocess.PIPE, text=True, env=os.environ | LOG_REFUSALS).stdout.strip()

    def count_in_logs(self, words):
        """Of every broker, since its first start."""
        return sum(log.read_text().count(words) for log in self.folder.glob("kafka-*/log*"))

    def signal_brokers(self, members, number):
        for member in members:
            send_signal(int((self.folder / f"kafka-{member}/pid").read_text()), number)

    def restart_broker(self, member):
        self.do("kill", f"kafka-{member}")
        self.do("start", f"kafka-{member}")

    def broker_files(self, member=1):
        return self.folder / f"kafka-{member}/data"

    def stop(self):
        for server in ("kafka", "etcd", "s3"):
            self.do("kill", server)
