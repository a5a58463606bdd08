"""Counts a job's copies in the data folders, by docs/storage.md and with no help from the product."""

import ctypes
import hashlib
import struct
from collections import Counter
from typing import NamedTuple

MAGIC = b"TwChunk2"
HEADER = struct.Struct("<32xII24xQ24xQII12xI8x")
HOLDS_SUMS = 0xFFFFFFFF  # in place of the size of a State

XXH3 = ctypes.CDLL("libxxhash.so.0").XXH3_64bits
XXH3.argtypes, XXH3.restype = [ctypes.c_char_p, ctypes.c_size_t], ctypes.c_uint64


class Chunk(NamedTuple):
    leg: int
    first: int  # below 0 for a shard of sums, which has no trajectories
    trajectories: int
    finished: int
    content: str  # a hash of every byte
    has_true_header: bool


def files_of(data, job_id):
    return sorted(data.glob(f"{job_id}-*.chunks"))


def chunks_in(file):
    """Yields the offset, size and description of each chunk that is there to its full length."""
    try:
        content = file.read_bytes()
    except OSError:
        return
    at = content.find(MAGIC)
    while 0 <= at <= len(content) - HEADER.size:
        shard, leg, finished, first, trajectories, size, state_bytes = HEADER.unpack_from(content, at)
        if state_bytes == HOLDS_SUMS:
            first, trajectories = -shard, 0
        if HEADER.size <= size <= len(content) - at:
            digest = hashlib.blake2b(content[at : at + size], digest_size=8).hexdigest()
            (checksum,), rest = struct.unpack_from("<Q", content, at + 8), content[at + 16 : at + HEADER.size]
            yield at, size, Chunk(leg, first, trajectories, finished, digest, checksum == XXH3(rest, len(rest)))
        at = content.find(MAGIC, at + 1)


def chunks_on(data, job_id):
    """A damaged header may name a leg that does not exist, so its chunk is not counted."""
    return {chunk for file in files_of(data, job_id) for _, _, chunk in chunks_in(file) if chunk.has_true_header}


def count_copies(disks):
    """Given each disk's chunks: rows of leg, first, trajectories, finished, and disks with the same bytes."""
    most = Counter()
    for chunk, copies in Counter(chunk for disk in disks for chunk in disk).items():
        most[chunk[:4]] = max(most[chunk[:4]], copies)
    return [[*key, copies] for key, copies in sorted(most.items())]


def shortfall(rows, trajectories, copies=2, sum_shards=0):
    """What is not on that many disks, in words; None if all is. The job has at least `sum_shards` of those."""
    kept = [row for row in rows if row[4] >= copies]
    # They are numbered on from the shards of trajectories.
    sums, shards = {row[1] for row in rows if row[1] < 0}, len({row[1] for row in rows if row[1] >= 0})
    sums |= {-shard for shard in range(shards, max(shards + sum_shards, -min(sums, default=0)))}
    for leg in range(max((row[0] for row in kept), default=0) + 1):
        if sums - {row[1] for row in kept if row[0] == leg}:
            return f"some sums of leg {leg} are on fewer than {copies} disks"
        covered = ended = 0
        for _, first, count, finished, _ in (row for row in kept if row[0] == leg):
            if first == covered:
                covered, ended = covered + count, ended + finished
        if covered != trajectories:
            return f"leg {leg} of trajectory {covered} is on fewer than {copies} disks"
    if ended != trajectories:
        return f"only {ended} trajectories have their last leg on {copies} disks"
    return None
