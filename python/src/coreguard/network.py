"""A network's parameters, and the signed schedule that says who validates in each epoch."""

import json
import struct
import time
from bisect import bisect_right
from collections.abc import Callable, Iterable, Iterator
from dataclasses import astuple, dataclass, replace
from functools import lru_cache
from ipaddress import IPv6Address
from os import PathLike
from pathlib import Path
from time import monotonic_ns
from typing import Any, Self, TypeVar

from .codec import Reader, encode_int, encode_list, encode_option
from .crypto import compute_hash, is_valid_signature, parse_hash
from .errors import InvalidDataError

T = TypeVar("T")

MAX_CLOCK_SKEW_MS = 500

# For each network, a time that it has reached, less the monotonic clock's reading at that time.
_floor_offsets_ms: dict["Parameters", int] = {}


def get_time_ms() -> int:
    """Returns the local clock's time since the Unix epoch."""
    return time.time_ns() // 1_000_000


def get_monotonic_ms() -> int:
    return monotonic_ns() // 1_000_000


@dataclass(frozen=True)
class Parameters:
    """The constants of a network, in the order of their encoding."""

    validator_count: int
    genesis_time_ms: int
    slot_ms: int
    rotation_slots: int
    epoch_slots: int
    retention_slots: int
    tickets_per_validator: int
    is_development: bool

    def __post_init__(self) -> None:
        durations = (self.slot_ms, self.rotation_slots, self.epoch_slots)
        if self.validator_count not in range(6, 1024, 3) or min(durations) < 1:
            raise ValueError(f"unsupported {self}")

    def encode(self) -> bytes:
        return struct.pack("<HQIIIIB?", *astuple(self))

    @property
    def core_count(self) -> int:
        return self.validator_count // 3

    @property
    def quorum(self) -> int:
        return 2 * self.core_count + 1

    @property
    def max_faulty_count(self) -> int:
        return self.validator_count // 3

    @property
    def recovery_threshold(self) -> int:
        return max(count for count in range(1, self.core_count + 2) if 2052 % count == 0)

    def check_core(self, core: int) -> None:
        if core not in range(self.core_count):
            raise ValueError(f"core is {core}, expected 0 to {self.core_count - 1}")

    def get_slot(self, time_ms: int) -> int:
        return max(0, time_ms - self.genesis_time_ms) // self.slot_ms

    def get_network_time_ms(self) -> int:
        """Returns the local clock's time, unless `sync_clock` has found the network to be ahead."""
        time_ms, offset_ms = get_time_ms(), _floor_offsets_ms.get(self)
        floor_ms = 0 if offset_ms is None else get_monotonic_ms() + offset_ms
        return floor_ms if floor_ms > time_ms + MAX_CLOCK_SKEW_MS else time_ms

    def set_floor_offset(self, offset_ms: int) -> None:
        """Records that the network's time is at least `get_monotonic_ms() + offset_ms`."""
        _floor_offsets_ms[self] = offset_ms

    def get_current_slot(self) -> int:
        return self.get_slot(self.get_network_time_ms())

    def get_anchor_end_slot(self) -> int:
        """Returns the first slot at which no package can have been anchored yet."""
        return self.get_slot(self.get_network_time_ms() + 2 * MAX_CLOCK_SKEW_MS) + 1

    def get_epoch(self, slot: int) -> int:
        return slot // self.epoch_slots

    def get_signing_window(self, anchor_slot: int) -> range:
        return range(anchor_slot, anchor_slot + max(8, self.rotation_slots + 2))

    def get_retention_end_slot(self, anchor_slot: int) -> int:
        return self.get_signing_window(anchor_slot).stop + self.retention_slots

    def get_first_retained_slot(self, current_slot: int) -> int:
        """Returns the oldest anchor slot whose retention has not ended in `current_slot`."""
        return max(0, current_slot + 1 - self.get_retention_end_slot(0))

    def get_shard_index(self, core: int, validator_index: int) -> int:
        return (core * self.recovery_threshold + validator_index) % self.validator_count


@dataclass(frozen=True)
class Validator:
    """A validator's keys and address. An IPv4 `address` is mapped to IPv6."""

    ed25519: bytes
    bandersnatch: bytes
    address: IPv6Address
    port: int

    @classmethod
    def read(cls, reader: Reader) -> Self:
        keys = reader.read_hash(), reader.read_hash()
        return cls(*keys, IPv6Address(reader.read_bytes(16)), reader.read_int(2))

    @classmethod
    def from_json(cls, fields: dict[str, str]) -> Self:
        host, _, port = fields["address"].rpartition(":")
        address = IPv6Address(host[1:-1] if host.startswith("[") else f"::ffff:{host}")
        keys = parse_hash(fields["ed25519"]), parse_hash(fields["bandersnatch"])
        return cls(*keys, address, int(port))

    def encode(self) -> bytes:
        return self.ed25519 + self.bandersnatch + self.address.packed + encode_int(self.port, 2)

    def __str__(self) -> str:
        return f"{self.address.ipv4_mapped or f'[{self.address}]'}:{self.port}"


@dataclass(frozen=True)
class Roster:
    """The validators, the authorizer hashes of each core, and the permitted programs."""

    validators: tuple[Validator, ...]
    authorizers: tuple[tuple[bytes, ...], ...]
    code_hashes: tuple[bytes, ...]

    @classmethod
    def read(cls, reader: Reader) -> Self:
        validators = reader.read_list(Validator.read)
        return cls(validators, reader.read_list(Reader.read_hashes), reader.read_hashes())

    def read_delta(self, reader: Reader) -> "Roster":
        """Returns this roster with the changes of a `Record Delta`."""
        validators = _read_changes(reader, self.validators, Validator.read)
        authorizers = _read_changes(reader, self.authorizers, Reader.read_hashes)
        hashes = reader.read_option(Reader.read_hashes)
        return Roster(validators, authorizers, self.code_hashes if hashes is None else hashes)

    @classmethod
    def from_json(cls, fields: dict[str, Any]) -> Self:
        return cls(
            tuple(map(Validator.from_json, fields["validators"])),
            tuple(tuple(map(parse_hash, hashes)) for hashes in fields["authorizers"]),
            tuple(map(parse_hash, fields["code_hashes"])),
        )

    def encode(self) -> bytes:
        return (
            encode_list(map(Validator.encode, self.validators))
            + encode_list(map(encode_list, self.authorizers))
            + encode_list(self.code_hashes)
        )


def _read_changes(
    reader: Reader, base: tuple[T, ...], read_entry: Callable[[Reader], T]
) -> tuple[T, ...]:
    changes = dict(reader.read_list(lambda _: (reader.read_int(2), read_entry(reader))))
    return tuple(changes.get(index, entry) for index, entry in enumerate(base)) if changes else base


@dataclass(frozen=True)
class Record:
    """The roster and seed of consecutive epochs. The first record's `signature` is empty."""

    first_epoch: int
    epoch_count: int
    seed: bytes
    next_authority: bytes | None
    roster: Roster
    signature: bytes = b""

    @classmethod
    def from_json(cls, fields: dict[str, Any]) -> Self:
        next_authority = fields["next_authority"] and parse_hash(fields["next_authority"])
        seed, roster = parse_hash(fields["seed"]), Roster.from_json(fields["roster"])
        return cls(fields["first_epoch"], fields["epoch_count"], seed, next_authority, roster)

    @property
    def epochs(self) -> range:
        return range(self.first_epoch, self.first_epoch + self.epoch_count)

    def encode_header(self) -> bytes:
        """Encodes the fields before the roster."""
        epochs = encode_int(self.first_epoch, 4) + encode_int(self.epoch_count, 4)
        return epochs + self.seed + encode_option(self.next_authority)

    def encode(self) -> bytes:
        return self.encode_header() + self.roster.encode()


def encode_records(records: Iterable[Record]) -> bytes:
    """Encodes a `RecordList`."""
    entries, previous_roster = [], None
    for record in records:
        roster = None if record.roster == previous_roster else record.roster.encode()
        entries.append(record.encode_header() + encode_option(roster) + record.signature)
        previous_roster = record.roster
    return encode_list(entries)


def _read_header(reader: Reader) -> tuple[int, int, bytes, bytes | None]:
    first_epoch, epoch_count, seed = reader.read_int(4), reader.read_int(4), reader.read_hash()
    return first_epoch, epoch_count, seed, reader.read_option(Reader.read_hash)


def decode_record_deltas(page: bytes, roster: Roster) -> Iterator[Record]:
    """Decodes a reply of CE 233, whose first delta is based on `roster`."""
    reader = Reader(page)
    while reader.offset < len(page):
        header, signature = _read_header(reader), reader.read_bytes(64)
        roster = roster.read_delta(reader)
        yield Record(*header, roster, signature)


def read_records(reader: Reader) -> tuple[Record, ...]:
    """Decodes a `RecordList`."""
    records: list[Record] = []
    for _ in range(reader.read_compact()):
        first_epoch, epoch_count, seed, next_authority = _read_header(reader)
        previous_roster = records[-1].roster if records else None
        encoded_roster = reader.read_option(Roster.read)
        roster = encoded_roster or previous_roster
        if roster is None or encoded_roster == previous_roster:
            raise InvalidDataError(f"record of epoch {first_epoch} omits or repeats its roster")
        signature = reader.read_bytes(64)
        records.append(Record(first_epoch, epoch_count, seed, next_authority, roster, signature))
    return tuple(records)


@dataclass(frozen=True)
class Network:
    """A network's identity and its verified records, ascending and possibly with gaps."""

    id: bytes
    parameters: Parameters
    first_authority: bytes
    records: tuple[Record, ...]

    @classmethod
    def load(cls, path: str | PathLike[str]) -> Self:
        """Reads a `network.json`."""
        try:
            fields = json.loads(Path(path).read_text("utf-8-sig"))
            if fields["version"] != 1:
                raise ValueError(f"version is {fields['version']}, expected 1")
            parameters = Parameters(**fields["parameters"])
            authority = parse_hash(fields["authority"])
            record = Record.from_json(fields["first_record"])
            network_id = compute_hash(b"\1" + parameters.encode() + authority + record.encode())
        except (AttributeError, KeyError, TypeError, ValueError, struct.error) as error:
            raise InvalidDataError(f"{path} is not a network file: {error!r}") from error
        _check_validator_count(record, parameters)
        return cls(network_id, parameters, authority, (record,))

    @property
    def end_epoch(self) -> int:
        """The epoch after the last record."""
        return self.records[-1].epochs.stop

    def get_authority(self, epoch: int) -> bytes:
        """Returns the key that signs a record which starts at `epoch`."""
        keys = (each.next_authority for each in reversed(self.records) if each.first_epoch < epoch)
        return next(filter(None, keys), self.first_authority)

    def get_gap_start(self, epoch: int) -> int:
        """Returns the end of the last record that starts at or before `epoch`."""
        return self.records[self._count_records_until(epoch) - 1].epochs.stop

    def insert_records(self, records: Iterable[Record]) -> "Network":
        """Returns a copy that also has `records`, each verified against its authority."""
        network, end_epoch = self, 0
        for record in records:
            if record.first_epoch < end_epoch or not record.epochs:
                raise InvalidDataError(
                    f"record of epochs {record.epochs} does not follow epoch {end_epoch}"
                )
            end_epoch = record.epochs.stop
            if network.find_record(record.first_epoch) != record:
                network = network._insert_record(record)
        return network

    def append_records(self, records: Iterable[Record]) -> "Network":
        """As `insert_records`, for a receipt's new records, which no retired key may sign."""
        records = tuple(records)
        network = self.insert_records(records)
        for record in records:
            if self.get_authority(record.first_epoch) != self.get_authority(self.end_epoch):
                raise InvalidDataError(
                    f"record of epoch {record.first_epoch} is unknown and signed by a retired key; "
                    "call Client.fetch_schedule"
                )
        return network

    def _insert_record(self, record: Record) -> "Network":
        epoch = record.first_epoch
        if self.get_gap_start(record.epochs.stop - 1) > epoch:
            raise InvalidDataError(f"record of epochs {record.epochs} overlaps a different record")
        message = b"coreguard_schedule" + self.id + compute_hash(record.encode())
        if not is_valid_signature(self.get_authority(epoch), message, record.signature):
            raise InvalidDataError(f"record of epoch {epoch} has a bad signature")
        _check_validator_count(record, self.parameters)
        index = self._count_records_until(epoch)
        return replace(self, records=(*self.records[:index], record, *self.records[index:]))

    def _count_records_until(self, epoch: int) -> int:
        return bisect_right(self.records, epoch, key=lambda record: record.first_epoch)

    def find_record(self, epoch: int) -> Record | None:
        record = self.records[self._count_records_until(epoch) - 1]
        return record if epoch in record.epochs else None

    def get_record(self, epoch: int) -> Record:
        record = self.find_record(epoch)
        if record is None:
            raise InvalidDataError(f"no schedule record covers epoch {epoch}")
        return record

    def get_guarantors(self, core: int, slot: int) -> dict[int, Validator]:
        """Returns the three validators that are assigned to `core` in `slot`, by index."""
        parameters = self.parameters
        epoch, epoch_slot = divmod(slot, parameters.epoch_slots)
        record = self.get_record(epoch)
        entropy = compute_hash(record.seed + encode_int(epoch, 4))
        rotation = epoch_slot // parameters.rotation_slots
        groups = _compute_groups(parameters.core_count, entropy)
        indices = groups[(core - rotation) % len(groups)] if core in range(len(groups)) else []
        return {index: record.roster.validators[index] for index in indices}


@lru_cache(maxsize=16)
def _compute_groups(core_count: int, entropy: bytes) -> list[list[int]]:
    """Returns the validator indices of each core in the first rotation of an epoch."""
    groups: list[list[int]] = [[] for _ in range(core_count)]
    for index, core in enumerate(shuffle_items([i // 3 for i in range(3 * core_count)], entropy)):
        groups[core].append(index)
    return groups


def shuffle_items(items: Iterable[int], entropy: bytes) -> list[int]:
    """The Gray Paper's Fisher-Yates shuffle."""
    remaining, shuffled = list(items), []
    for step in range(len(remaining)):
        words = struct.unpack("<8I", compute_hash(entropy + encode_int(step // 8, 4)))
        index = words[step % 8] % len(remaining)
        shuffled.append(remaining[index])
        remaining[index] = remaining[-1]
        remaining.pop()
    return shuffled


def _check_validator_count(record: Record, parameters: Parameters) -> None:
    if len(record.roster.validators) != parameters.validator_count:
        raise InvalidDataError(
            f"record of epoch {record.first_epoch} has {len(record.roster.validators)} "
            f"validators, expected {parameters.validator_count}"
        )
