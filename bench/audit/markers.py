"""Reads a broker's files, to show that the faults of `tears.py` and `brokers.py` did what they are for."""

import struct
from collections import Counter, defaultdict, namedtuple

BATCH = struct.Struct(">qiibIhiqqqhii")
IS_TRANSACTIONAL, IS_MARKER = 0x10, 0x20
LATE_MS = 2000
COMPRESSIONS = ("none", "gzip", "snappy", "lz4", "zstd")
Batch = namedtuple("Batch", "partition offset leader_epoch producer epoch compression")


def plain_batches(partition):
    """Yields each batch that is not a marker."""
    for segment in sorted(partition.glob("*.log")):
        data, start = segment.read_bytes(), 0
        while start + BATCH.size <= len(data):
            offset, length, leader_epoch, _, _, attributes, _, _, _, producer, epoch, *_ = BATCH.unpack_from(data, start)
            start += 12 + length
            if not attributes & IS_MARKER:
                yield Batch(partition.name, offset, leader_epoch, producer, epoch, COMPRESSIONS[attributes & 7])


def batch_starts(segment):
    """Yields where in its file each batch of messages starts, and its time."""
    data, start = segment.read_bytes(), 0
    while start + BATCH.size <= len(data):
        _, length, _, _, _, attributes, _, _, at_ms, *_ = BATCH.unpack_from(data, start)
        if not attributes & IS_MARKER:
            yield start, at_ms
        start += 12 + length


def batches(partition):
    """Yields the producer and time of each transactional batch, and a marker's outcome and coordinator's epoch."""
    for segment in sorted(partition.glob("*.log")):
        data, start = segment.read_bytes(), 0
        while start + BATCH.size <= len(data):
            _, length, _, _, _, attributes, _, _, at_ms, producer, *_ = BATCH.unpack_from(data, start)
            start += 12 + length
            if attributes & IS_MARKER and start <= len(data):
                is_commit, epoch = struct.unpack_from(">h3xi", data, start - 10)
                yield producer, at_ms, ("commit" if is_commit else "abort", epoch)
            elif attributes & IS_TRANSACTIONAL:
                yield producer, at_ms, None


def second_decisions(data_folder, prefix):
    """Counts the times that one coordinator ended a transaction late, and the next one ended it again."""
    counts = Counter()
    for partition in data_folder.glob(f"{prefix}*"):
        by_producer = defaultdict(list)
        for producer, *batch in batches(partition):
            by_producer[producer].append(batch)
        for log in by_producer.values():
            for (written_ms, messages), (ended_ms, first), (_, second) in zip(log, log[1:], log[2:]):
                if not messages and first and second and ended_ms - written_ms > LATE_MS and first[1] < second[1]:
                    counts[f"{first[0]}, then {second[0]}"] += 1
    return dict(counts)
