"""Mock validators that lead round 0 with valid blocks, and do nothing else. For checks/support.

Their blocks have the parent's times, no statements, and the entries that a test chooses.
"""

import asyncio
import hashlib
import json
import os
import signal
import time
from collections import Counter
from contextlib import contextmanager, suppress
from functools import lru_cache

import numpy
from cryptography.hazmat.primitives.ciphers import Cipher, algorithms, modes
from py_arkworks_bls12381 import G2Point

from blackbox.finality import HEADER_LEN, compute_sha256, decode_header
from blackbox.mock.transport import StreamError
from blackbox.wire import Decoder, encode_int, encode_list
from support.liar import run_event_loop
from support.mocks import MockGuarantors

LEDGER_KIND = 226
DELIVER, GET_HEAD, GET_UPDATE, READ = b"\0", b"\1", b"\2", b"\6"
PROPOSAL, VOTE, CERTIFICATE, GET_BLOCK, BLOCK = (bytes([tag]) for tag in (2, 3, 4, 7, 8))
PREVOTE, PRECOMMIT = b"\0", b"\1"
PENDING, CERTIFIED, DROPPED = b"\0", b"\1", b"\2"
ENTRY_LEN, KEY_LEN, VALIDATOR_LEN = 102, 208, 82
RUNNING_MS, RETAINED_START, STATE_ROOT, BODY_HASH = 80, 92, 176, 240
MAX_RETRY_COUNT = 4
FIELD_MODULUS = int(
    "1a0111ea397fe69a4b1ba7b6434bacd764774b84f38512bf"
    "6730d2a0f6b0f6241eabfffeb153ffffb9feffffffffaaab",
    16,
)


def read_field(data, offset, byte_count=4):
    return int.from_bytes(data[offset : offset + byte_count], "little")


def read_signatures(decoder):
    """Returns the number of signers."""
    count = 0
    if decoder.read_int(1):
        count = int.from_bytes(decoder.read_blob()).bit_count()
        decoder.read_bytes(96)
    return count + len(decoder.read_list(lambda: decoder.read_bytes(66)))


def read_certificate(decoder):
    decoder.read_bytes(32 + 4 + 33)
    read_signatures(decoder)


def read_runs(decoder):
    runs = decoder.read_list(lambda: [decoder.read_int(1)] * decoder.read_compact())
    return [value for run in runs for value in run]


def read_entries(decoder):
    return decoder.read_list(lambda: decoder.read_bytes(ENTRY_LEN))


def decode_vote(vote):
    """Returns the point of an uncompressed BLS signature."""
    y = int.from_bytes(vote[96:144]), int.from_bytes(vote[144:])
    flags = 0xA0 if 2 * (y[0] or y[1]) > FIELD_MODULUS else 0x80
    return G2Point.from_compressed_bytes_unchecked(bytes([vote[0] | flags]) + vote[1:96])


@lru_cache(maxsize=1 << 15)
def compute_member_hash(member):
    cipher = Cipher(algorithms.AES(hashlib.sha256(member).digest()), modes.CTR(bytes(16)))
    return cipher.encryptor().update(bytes(2048))


def sum_member_hashes(members):
    """Returns the LtHash16 of `members`."""
    data = b"".join(map(compute_member_hash, members))
    return numpy.frombuffer(data, "<u2").reshape(-1, 1024).sum(0, dtype="<u2")


class LedgerState:
    """The part of the ledger's state that the next header's `state_root` depends on."""

    def __init__(self, cluster, decoder):
        """Reads a snapshot."""
        self.cluster, self.quorum = cluster, 2 * len(cluster.nodes) // 3 + 1
        self.header = decoder.read_bytes(HEADER_LEN)
        read_certificate(decoder)
        self.first_slot, self.listed = decoder.read_bytes(4), read_entries(decoder)
        self.closed_ends = []
        for _ in range(decoder.read_compact()):
            self.closed_ends.append(decoder.read_int(4))
            decoder.read_int(8), decoder.read_list(decoder.read_hash)
        self.marks = [
            decoder.read_list(lambda: (decoder.read_int(8), decoder.read_int(8))) for _ in range(2)
        ]
        base_hash, seeds = decoder.read_hash(), []
        for _ in range(decoder.read_compact()):
            seeds.append(decoder.read_bytes(40)[8:])
            decoder.read_bytes(32 * decoder.read_int(1))
            decoder.read_list(lambda: decoder.read_bytes(VALIDATOR_LEN))
            decoder.read_list(lambda: decoder.read_list(decoder.read_hash))
            decoder.read_list(decoder.read_hash), decoder.read_hash()
        self.seed, self.schedule_bounds = seeds[0], base_hash + decoder.read_hash()
        keys = decoder.read_list(lambda: decoder.read_bytes(KEY_LEN))
        self.keys_hash, self.registrations = compute_sha256(encode_list(keys)), {}
        self.decided = {}
        self.entries_hash, changes = numpy.zeros(1024, "<u2"), {}
        for _ in range(decoder.read_compact()):
            entry, tag = decoder.read_bytes(ENTRY_LEN), decoder.read_bytes(1)
            changes[entry] = tag + decoder.read_bytes(9 if tag == PENDING else 0)
        self.apply_changes(changes)

    @property
    def fields(self):
        return decode_header(self.header)

    @property
    def position(self):
        return encode_int(self.fields.voter_epoch, 4) + encode_int(self.fields.height, 8)

    def get_slot(self):
        genesis_ms = round(self.cluster.genesis_time * 1000)
        return (self.fields.time_ms - genesis_ms) // self.cluster.slot_ms

    def get_window_slots(self):
        return max(8, self.cluster.rotation_slots + 2)

    def select_leader(self, height_offset=0):
        height = encode_int(self.fields.height + height_offset, 8)
        digest = compute_sha256(b"coreguard_ledger_leader", self.seed, height, bytes(8))
        return read_field(digest, 0, 8) % len(self.cluster.nodes)

    def compute_entries_hash(self, changes):
        old = [entry + value for entry in changes if (value := self.registrations.get(entry))]
        new = [entry + value for entry, value in changes.items() if value]
        return self.entries_hash - sum_member_hashes(old) + sum_member_hashes(new)

    def apply_changes(self, changes):
        self.entries_hash = self.compute_entries_hash(changes)
        for entry, value in changes.items():
            self.registrations[entry] = value
            if not value:
                del self.registrations[entry]
                self.decided.pop(entry, None)
            elif value[0] != PENDING[0]:
                self.decided[entry] = value

    def compute_state_root(self, entries_hash, listed):
        marks = b"".join(
            encode_list(encode_int(running, 8) + encode_int(time, 8) for running, time in each)
            for each in self.marks
        )
        parts = encode_list(listed), marks, self.schedule_bounds, self.keys_hash, self.first_slot
        return compute_sha256(compute_sha256(entries_hash.tobytes()), *parts)

    def register_entries(self, entries):
        """Returns the changes of a block that lists `entries`."""
        changes, height = {}, self.fields.height + 1
        for entry in entries:
            old = self.registrations.get(entry)
            count = min(old[-1] + 1, MAX_RETRY_COUNT) if old else 0
            changes[entry] = PENDING + encode_int(height + (1 << count), 8) + bytes([count])
        return changes

    def apply_block(self, decoder):
        """Reads a certified block, and returns False if a snapshot must replace this state."""
        header, slot_ms = decoder.read_bytes(HEADER_LEN), self.cluster.slot_ms
        if decoder.read_int(1):
            return False
        settled_end = self.get_slot() - self.get_window_slots() - 7 - 1000 // slot_ms
        settled_end, counts = max(settled_end, 0), numpy.zeros((len(self.listed), 3), int)
        sealed_ends = [[] for _ in self.closed_ends]
        for _ in range(decoder.read_compact()):
            claims, lagging_cores = read_runs(decoder), read_runs(decoder)
            lagging_end = min(read_field(decoder.read_bytes(5), 0), settled_end)
            signer_count = read_signatures(decoder)
            counts[range(len(claims)), claims] += signer_count
            for ends, is_lagging in zip(sealed_ends, lagging_cores, strict=True):
                ends += [lagging_end if is_lagging else settled_end] * signer_count
        if decoder.read_compact() or decoder.read_compact():
            return False
        entries, changes = read_entries(decoder), {}
        read_certificate(decoder)
        for entry, (held_count, denied_count, _) in zip(self.listed, counts.tolist(), strict=True):
            is_open = read_field(entry, 2) >= self.closed_ends[read_field(entry, 0, 2)]
            if held_count >= self.quorum:
                changes[entry] = CERTIFIED if is_open else None
            elif denied_count >= self.quorum - 1 and read_field(entry, 2) < settled_end:
                changes[entry] = DROPPED if is_open else None
        retained_start, old_ends = read_field(header, RETAINED_START), list(self.closed_ends)
        for core, ends in enumerate(sealed_ends):
            sealed_end = sorted([0] * self.quorum + ends, reverse=True)[self.quorum - 2]
            self.closed_ends[core] = max(old_ends[core], sealed_end, retained_start)
        if old_ends != self.closed_ends or retained_start:
            entries_to_close = self.registrations if retained_start else self.decided
            for entry, value in (entries_to_close | changes).items():
                is_pending = value and value[0] == PENDING[0]
                if is_pending and not retained_start:
                    continue
                end = retained_start if is_pending else self.closed_ends[read_field(entry, 0, 2)]
                if read_field(entry, 2) < end:
                    changes[entry] = None
        self.apply_changes(changes | self.register_entries(entries))
        self.header, self.listed = header, entries
        self.advance_marks(read_field(header, RUNNING_MS, 8), self.fields.time_ms)
        return self.compute_state_root(self.entries_hash, entries) == header[STATE_ROOT:][:32]

    def advance_marks(self, running_ms, time_ms):
        for marks in self.marks:
            if time_ms - marks[-1][1] - (running_ms - marks[-1][0]) >= 2 * self.cluster.slot_ms:
                marks.append((running_ms, time_ms))

    def build_block(self, entries):
        """Returns the header and the body of a block that lists `entries`."""
        header, body = bytearray(self.header), bytes(4) + encode_list(entries)
        header[32:72] = encode_int(self.fields.height + 1, 8) + self.fields.hash
        entries_hash = self.compute_entries_hash(self.register_entries(entries))
        header[STATE_ROOT : STATE_ROOT + 32] = self.compute_state_root(entries_hash, entries)
        header[BODY_HASH:] = compute_sha256(body)
        return bytes(header), body


class LyingLeaders(MockGuarantors):
    """`choose_entries` takes the `LedgerState` of the head, and returns the next block's list."""

    def __init__(self, cluster, nodes, choose_entries):
        super().__init__(cluster, nodes)
        self.choose_entries, self.state, self.proposal = choose_entries, None, None
        self.handlers[LEDGER_KIND], self.counts = self.handle_request, Counter()
        self.indices = {node.port: cluster.nodes.index(node) for node in self.real_nodes}

    async def send_request(self, endpoint, node, request, timeout_secs=20):
        with suppress(StreamError, TimeoutError):
            return await endpoint.send_request(node.address, LEDGER_KIND, [request], timeout_secs)
        return []

    def send_message(self, message, nodes=None):
        endpoint, request = self.proposal["endpoint"], DELIVER + self.proposal["position"] + message
        for node in nodes or self.real_nodes:
            self.tasks.append(asyncio.create_task(self.send_request(endpoint, node, request)))

    async def handle_request(self, stream):
        request, proposal = await stream.read_message(), self.proposal
        if request[:1] != DELIVER:
            return
        stream.write_messages([])
        index = self.indices[stream.connection.quic_connection._network_paths[0].addr[1]]
        if not proposal or request[1:13] != proposal["position"]:
            return
        tag, ballot, signature = request[13:14], request[14:83], request[83:]
        if tag == GET_BLOCK:
            self.send_message(BLOCK + proposal["block"], [self.cluster.nodes[index]])
        elif tag == VOTE and ballot == proposal["ballot"]:
            proposal["votes"][index] = signature
            if len(proposal["votes"]) == self.state.quorum:
                self.send_message(CERTIFICATE + ballot + self.combine_votes(proposal["votes"]))
                self.counts["final_blocks"] += ballot[36:37] == PRECOMMIT
                next_ballot = ballot[:36] + PRECOMMIT + ballot[37:]
                proposal.update(ballot=next_ballot if next_ballot != ballot else None, votes={})

    def combine_votes(self, votes):
        points = {index: decode_vote(vote[1:]) for index, vote in votes.items() if not vote[0]}
        bitmap = encode_int(sum(1 << index for index in points), -(-len(self.cluster.nodes) // 8))
        aggregate = bytes(sum(points.values(), G2Point.identity()).to_compressed_bytes())
        others = [encode_int(i, 2) + vote[1:] for i, vote in sorted(votes.items()) if vote[0]]
        return b"\1" + bytes([len(bitmap)]) + bitmap + aggregate + encode_list(others)

    def propose_block(self, endpoint):
        header, body = self.state.build_block(self.choose_entries(self.state))
        ballot = self.state.fields.hash + bytes(4) + PREVOTE + decode_header(header).hash
        self.proposal = {"endpoint": endpoint, "position": self.state.position, "votes": {}}
        self.proposal |= {"block": header + body, "ballot": ballot}
        self.counts["proposals"] += 1
        # The compact block has no entries, so each voter requests the whole block.
        self.send_message(PROPOSAL + b"\0" + header + bytes(5 + 1 + 4 + 1) + b"\0")

    async def update_state(self):
        """Returns whether the head has changed."""
        head = self.state.position + self.state.fields.hash if self.state else bytes(44)
        source = self.endpoints[0], self.real_nodes[0]
        # Before a validator has published its head, it answers `GET_UPDATE` with a snapshot.
        next_position = head[:4] + encode_int(read_field(head, 4, 8) + 1, 8)
        if not await self.send_request(*source, READ + next_position + encode_int(2000, 2) + b"\0"):
            return False
        replies = await self.send_request(*source, GET_UPDATE + head)
        if not replies:
            return False
        decoder = Decoder(replies[0])
        if decoder.read_int(1):
            self.state = LedgerState(self.cluster, decoder)
            self.counts["snapshots"] += 1
            return True
        block_count = decoder.read_compact()
        if not all(self.state.apply_block(decoder) for _ in range(block_count)):
            self.state = None
        return bool(block_count and self.state)

    async def follow_heads(self):
        endpoints, dial_time = dict(zip(self.keys, self.endpoints, strict=True)), 0
        while True:
            if time.monotonic() > dial_time:
                dial_time = time.monotonic() + 3
                self.tasks = [task for task in self.tasks if not task.done()]
                requests = [(each, node) for each in self.endpoints for node in self.real_nodes]
                self.tasks += [
                    asyncio.create_task(self.send_request(*each, GET_HEAD)) for each in requests
                ]
            is_new = await self.update_state()
            if is_new and (endpoint := endpoints.get(self.state.select_leader())):
                self.propose_block(endpoint)
            await asyncio.sleep(0.005)


@contextmanager
def run_lying_leaders(cluster, nodes, choose_entries):
    """Replaces `nodes` with mocks."""
    for node in nodes:
        node.stop(signal.SIGTERM)
    liars = LyingLeaders(cluster, nodes, choose_entries)

    async def start_liars():
        await liars.__aenter__()
        return asyncio.create_task(liars.follow_heads())

    with run_event_loop() as run_coroutine:
        task = run_coroutine(start_liars())
        try:
            yield liars
        finally:
            if task.done():
                task.result()
            task.get_loop().call_soon_threadsafe(task.cancel)


def invent_entries(state, core, entry_count):
    """Returns `entry_count` entries of `core` and of the head's slot, with random hashes."""
    prefix = encode_int(core, 2) + encode_int(state.get_slot(), 4)
    return [prefix + os.urandom(96) for _ in range(entry_count)]


def start_follower(cluster, *options):
    """Runs `follow` on core 0, and returns a function that lists its package hashes so far."""
    path = cluster.directory / f"follower-{next(cluster.file_numbers)}"
    arguments = ["follow", "--network", "network.json", "--core", 0, "--json", *options]
    with open(path, "w") as output, open(f"{path}.log", "w") as log:
        cluster.open_process([cluster.binary, *arguments], stdout=output, stderr=log)
    return lambda: [json.loads(line)["package_hash"] for line in path.read_text().split("\n")[:-1]]


def publish_until(cluster, is_done, interval_secs):
    """Submits files to core 0 until `is_done(published)`. Returns `published`, which has the
    monotonic time of each receipt and its file, by package hash."""
    published = {}
    while not is_done(published):
        result = cluster.submit_file(path := cluster.create_file(100))
        if result.status == 0:
            published[result.fields["package_hash"]] = time.monotonic(), path
        time.sleep(interval_secs)
    return published


def list_overdue(published, returned_hashes, min_age_secs):
    """Returns the hashes of `published` that are `min_age_secs` old and were not returned."""
    end_time, returned = time.monotonic() - min_age_secs, set(returned_hashes)
    return [key for key, value in published.items() if value[0] < end_time and key not in returned]


def flood_entries(state, liar_indices, entry_count):
    """Invents entries of core 0. If the next leader lies too, it also lists the real pending ones,
    which raises their retry counts."""
    entries = [entry[:-32] + bytes(32) for entry in invent_entries(state, 0, entry_count)]
    if state.select_leader(height_offset=1) in liar_indices:
        pending = (entry for entry, value in state.registrations.items() if value[0] == PENDING[0])
        entries += [entry for entry in pending if not entry.endswith(bytes(32))]
    return entries
