"""The audit's senders, readers and oracle, for the embedded log and for Kafka."""

import functools
import http.client
import json
import random
import socketserver
import struct
import subprocess
import threading
import time
from collections import Counter, defaultdict

OUTPUTS = ("links", "branches", "cloth", "rejects")
STREAMS = ("left", "right", *OUTPUTS)
TEXT_DELIMITERS, BINARY_DELIMITERS = (b"\t", b"\n"), (b"<value follows>", b"[message ends]")
AWAY = (OSError, http.client.HTTPException)
PACKED, LINES = "application/vnd.tarn.messages", "application/x-ndjson"


def background(function, *arguments):
    thread = threading.Thread(target=function, args=arguments, daemon=True)
    thread.start()
    return thread


def request(port, method, path, body=None, headers={}):
    connection = http.client.HTTPConnection("127.0.0.1", port, timeout=30)
    connection.request(method, path, body, headers)
    return connection.getresponse()


class Embedded:
    """The launcher's own log, over HTTP. The stream `in_lines` is sent as JSON lines, and any other packed."""

    def __init__(self, port, partitions, in_lines=None):
        self.port, self.partitions, self.in_lines, self.closed = port, partitions, in_lines, False

    def append(self, stream, sequence, messages):
        body = b"".join(struct.pack("<II", len(key), len(value)) + key + value for key, value in messages)
        headers = {"Content-Type": PACKED, "Tarn-Client": "audit", "Tarn-Sequence": str(sequence)}
        if stream == self.in_lines:
            body = "".join(json.dumps({"key": key.decode(), "value": value.decode()}) + "\n" for key, value in messages).encode()
            headers["Content-Type"] = LINES
        # A careless client sends some requests twice.
        for _ in range(1 + (sequence % 17 == 0)):
            while not self.closed and not self.post(stream, body, headers):
                time.sleep(0.05)

    def post(self, stream, body, headers):
        try:
            answer = request(self.port, "POST", f"/streams/{stream}/messages", body, headers)
        except AWAY:
            return False
        assert answer.status in (200, 408, 429, 503), answer.read()
        return answer.status == 200

    def read_partition(self, stream, partition, offset, follow):
        path = f"/streams/{stream}/messages?partition={partition}&from={offset}&follow={follow}"
        answer = request(self.port, "GET", path, headers={"Accept": PACKED})
        while answer.status == 200 and len(head := answer.read(8)) == 8:
            key_length, value_length = struct.unpack("<II", head)
            answer.read(0 if key_length == 0xFFFFFFFF else key_length)
            if value_length == 0xFFFFFFFF and len(head := answer.read(16)) == 16:  # The long form, which has a timestamp.
                value_length = struct.unpack("<qII", head)[1]
            if len(value := answer.read(value_length)) == value_length:
                yield value

    def follow(self, stream, note):
        def one(partition, offset=0):
            while not self.closed:
                try:
                    for value in self.read_partition(stream, partition, offset, "true"):
                        note(partition, value)
                        offset += 1
                except AWAY:
                    pass
                time.sleep(0.05)

        for partition in range(self.partitions):
            background(one, partition)

    def starts(self, stream):
        return next(it["starts"] for it in json.load(request(self.port, "GET", "/streams")) if it["name"] == stream)

    def read(self, stream, starts=None):
        starts = starts or [0] * self.partitions
        return {index: list(self.read_partition(stream, index, start, "false")) for index, start in enumerate(starts)}

    def close(self):
        self.closed = True


class Kafka:
    """Topics, through kcat: an idempotent producer, and `read_committed` consumers."""

    def __init__(self, brokers, prefix, delimiters=TEXT_DELIMITERS):
        self.kcat, self.prefix, self.readers = ["kcat", "-q", "-E", "-b", brokers], prefix, []
        self.after_key, self.after_value = delimiters

    def append(self, stream, sequence, messages):
        options = ["-X", "enable.idempotence=true", "-X", "partitioner=murmur2_random", "-X", "linger.ms=1"]
        options += ["-X", "compression.codec=" + ("none", "gzip", "snappy", "lz4", "zstd")[sequence % 5]]
        lines = b"".join(key + self.after_key + value + self.after_value for key, value in messages)
        command = [*self.kcat, "-P", "-t", self.prefix + stream, "-K", self.after_key, "-D", self.after_value, *options]
        subprocess.run(command, input=lines, check=True, stderr=subprocess.DEVNULL)

    def consume(self, stream, *flags):
        options = ["-X", "isolation.level=read_committed", "-X", "fetch.wait.max.ms=50", "-f", "%p %S\n%s"]
        command = [*self.kcat, "-C", "-t", self.prefix + stream, "-o", "beginning", *options, *flags]
        reader = subprocess.Popen(command, stdout=subprocess.PIPE, stderr=subprocess.DEVNULL)
        self.readers.append(reader)
        for line in reader.stdout:
            partition, length = map(int, line.split())
            yield partition, reader.stdout.read(max(length, 0))

    def follow(self, stream, note):
        background(lambda: [note(*message) for message in self.consume(stream, "-u")])

    def read(self, stream, _starts=None):
        partitions = defaultdict(list)
        for partition, value in self.consume(stream, "-e"):
            partitions[partition].append(value)
        return partitions

    def close(self):
        for reader in self.readers:
            reader.kill()


class Oracle(socketserver.ThreadingTCPServer):
    """Answers with a fresh random word, unless it hangs up, breaks off or answers late.

    For a while after a call's first attempt it is at work, and answers any other with 409. That is within Loom's timeout.
    """

    daemon_threads, allow_reuse_address, request_queue_size = True, True, 1024

    def __init__(self, address, port):
        super().__init__((address, port), None)
        self.calls, self.busy_until = [], {}
        background(self.serve_forever)

    def finish_request(self, socket, _address):
        try:
            asked, call = socket.makefile().readline().split()
            if time.monotonic() < self.busy_until.get(call, 0):
                socket.sendall(struct.pack("<Q", 409))
                return
            self.busy_until.setdefault(call, time.monotonic() + random.choice([0, 0.02, 0.15]))
            answer = random.getrandbits(64)
            self.calls.append((int(asked), call, answer))
            time.sleep(random.choice([0] * 17 + [0.02, 0.19, 0.4]))
            socket.sendall(struct.pack("<Q", answer)[: random.choice([8] * 8 + [0, 3])])
        except (OSError, ValueError):
            pass


class Record:
    """Sends load to both inputs, follows every output, and keeps all that it sent and saw."""

    INPUTS, OUTPUTS, BUSY_OUTPUTS = ("left", "right"), OUTPUTS, ("links", "branches", "cloth")
    KEYS = ["", "é☃", "k" * 700] + [f"key-{index}" for index in range(300)]

    def __init__(self, log, rate, large_share):
        self.log, self.rate, self.large_share, self.stopped = log, rate, large_share, False
        self.acknowledged, self.sent_at, self.junk, self.appends = [], [], [], {side: [] for side in self.INPUTS}
        self.seen = {stream: defaultdict(list) for stream in self.OUTPUTS}
        self.inputs_in_partition = Counter()
        for stream in self.OUTPUTS:
            log.follow(stream, functools.partial(self.note, stream))
        self.senders = [background(self.send, side) for side in self.INPUTS]

    def note(self, stream, partition, value):
        """A partition has one reader. Readers that shared a lock spent their time passing it round, and fell behind."""
        self.seen[stream][partition].append((value, time.time()))
        if self.stands_for_an_input(stream, value):
            self.inputs_in_partition[partition] += 1

    def stands_for_an_input(self, stream, value):
        return stream == "links" and b'"thread":null' not in value

    @property
    def inputs_seen(self):
        return sum(list(self.inputs_in_partition.values()))

    def send(self, side):
        counts, sequence = Counter(), 0
        while not self.stopped:
            time.sleep(0.05)
            threads = [self.thread(side, counts) for _ in range(self.rate // 40)]
            if not threads:
                continue
            sequence += 1
            junk = [f"not JSON {side} {sequence}".encode()] * (sequence % 10 == 0)
            messages = [(b"@" + thread["key"].encode(), json.dumps(thread).encode()) for thread in threads]
            began = time.time()
            self.log.append(side, sequence, messages + [(b"junk", value) for value in junk])
            self.acknowledged += threads
            self.sent_at += [(thread, began) for thread in threads]
            self.junk += junk
            self.appends[side].append((began, time.time() - began))

    def thread(self, side, counts):
        key = random.choice(self.KEYS[: random.choice([4, None, None])])
        counts[key] += 1
        size = random.randrange(200_000) if random.random() < self.large_share else random.choice([0, 0, 1, 40])
        return {"key": key, "side": side, "seq": counts[key], "pad": "x" * size}

    def was_acknowledged_since(self, moment):
        return all(appends and appends[-1][0] > moment for appends in self.appends.values())

    def count(self, stream):
        return sum(map(len, list(self.seen[stream].values())))

    def arrivals(self, stream):
        return [arrival for partition in list(self.seen[stream].values()) for arrival in partition]

    def longest_standstill(self, began, ended):
        """In any partition of the streams that every input reaches."""
        partitions = [list(seen) for stream in self.BUSY_OUTPUTS for seen in list(self.seen[stream].values())]
        spells = [[began, *(at for _, at in seen if began < at < ended), ended] for seen in partitions]
        return max(later - earlier for times in spells for earlier, later in zip(times, times[1:]))

    def waits(self, in_table_at):
        """When each input was sent, and how long its cloth took to be read, from the table too if there is one."""
        place = lambda knot: (knot["lane"], knot["n"])
        name = lambda thread: (thread["key"], thread["side"], thread["seq"])
        woven = {place(json.loads(value)["knot"]): at for value, at in self.arrivals("cloth")}
        woven = {knot: max(at, in_table_at.get(knot, 0)) for knot, at in woven.items()}
        links = (json.loads(value) for value, _ in self.arrivals("links"))
        read_at = {name(link["thread"]): woven.get(place(link["knot"])) for link in links if link["thread"]}
        return [(at, read_at[name(thread)] - at) for thread, at in self.sent_at if read_at.get(name(thread))]
