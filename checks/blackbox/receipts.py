"""A receipt verifier, written from docs/protocol.md alone."""

import json
from dataclasses import dataclass

from cryptography.exceptions import InvalidSignature
from cryptography.hazmat.primitives.asymmetric.ed25519 import Ed25519PublicKey

from .profiles import Profile
from .wire import Decoder, compute_hash, encode_int, format_hex, parse_hex


@dataclass(frozen=True)
class Record:
    """The parts of a schedule record that verification needs."""

    epochs: range
    seed: bytes
    keys: tuple[bytes, ...]


@dataclass(frozen=True)
class Report:
    report_hash: bytes
    package_hash: bytes
    shard_count: int
    segments_root: bytes
    anchor: bytes
    anchor_slot: int
    core: int
    mappings: dict[bytes, bytes]


@dataclass(frozen=True)
class Receipt:
    """A verified receipt. Signers and assurers are Ed25519 keys."""

    report: Report
    guarantee_slot: int
    group_keys: list[str]
    signer_keys: list[str]
    assurer_keys: list[str]
    records: list[Record]


def require(condition: bool, message: str) -> None:
    if not condition:
        raise ValueError(message)


def is_signed(key: bytes, signature: bytes, *message_parts: bytes) -> bool:
    try:
        Ed25519PublicKey.from_public_bytes(key).verify(signature, b"".join(message_parts))
    except InvalidSignature:
        return False
    return True


def read_report(decoder: Decoder) -> Report:
    start = decoder.offset
    package_hash = decoder.read_hash()
    decoder.read_bytes(4 + 32)
    shard_count, segments_root = decoder.read_int(2), decoder.read_hash()
    decoder.read_bytes(2)
    anchor, anchor_slot = decoder.read_hash(), decoder.read_int(4)
    decoder.read_bytes(3 * 32 + 4 + 32)
    decoder.read_list(decoder.read_hash)
    core = decoder.read_compact()
    decoder.read_hash()
    decoder.read_compact()
    decoder.read_bytes(decoder.read_compact())
    mappings = dict(decoder.read_list(lambda: (decoder.read_hash(), decoder.read_hash())))
    for _ in range(decoder.read_compact()):
        decoder.read_bytes(4 + 32 + 32 + 8)
        require(decoder.read_int(1) == 0, "the publish program reported an error")
        decoder.read_bytes(decoder.read_compact())
        for _ in range(5):
            decoder.read_compact()
    report_hash = compute_hash(decoder.get_bytes_since(start))
    return Report(
        report_hash, package_hash, shard_count, segments_root, anchor, anchor_slot, core, mappings
    )


def read_signatures(decoder: Decoder) -> list[tuple[int, bytes]]:
    signatures = decoder.read_list(lambda: (decoder.read_int(2), decoder.read_bytes(64)))
    indices = [index for index, _ in signatures]
    require(indices == sorted(set(indices)), f"signer indices {indices} are not strictly ascending")
    return signatures


class Verifier:
    """Verifies receipts against the text of network.json."""

    def __init__(self, profile: Profile, network_id: str, network_json: str) -> None:
        network = json.loads(network_json)
        record = network["first_record"]
        keys = tuple(parse_hex(entry["ed25519"]) for entry in record["roster"]["validators"])
        self.first_record = Record(range(record["epoch_count"]), parse_hex(record["seed"]), keys)
        self.first_authority = parse_hex(network["authority"])
        self.network_id = parse_hex(network_id)
        self.profile = profile

    def verify_receipt(self, data: bytes) -> Receipt:
        """Raises ValueError unless `data` is a valid receipt file."""
        profile, decoder = self.profile, Decoder(data[:-32])
        require(compute_hash(data[:-32]) == data[-32:], "the trailing hash differs")
        header = b"coreguard-receipt\x01" + self.network_id
        require(decoder.read_bytes(len(header)) == header, "the header differs")
        report, slot = read_report(decoder), decoder.read_int(4)
        guarantors = read_signatures(decoder)
        epoch, assurers = decoder.read_int(4), read_signatures(decoder)
        records = self.read_records(decoder)
        require(decoder.offset == len(decoder.data), "bytes follow the schedule records")

        require(report.anchor == self.network_id, "the anchor is not the network ID")
        require(report.shard_count == profile.validator_count, "the shard count is not V")
        require(0 <= slot - report.anchor_slot < profile.window_slots, f"slot {slot} is unsignable")
        require(len(guarantors) >= 2, f"the guarantee has {len(guarantors)} signatures")
        group = self.get_group(records, report.core, slot)
        for index, signature in guarantors:
            require(index in group, f"validator {index} is not assigned in slot {slot}")
            is_valid = is_signed(group[index], signature, b"jam_guarantee", report.report_hash)
            require(is_valid, f"the guarantee signature of validator {index} is invalid")

        require(len(assurers) >= profile.quorum, f"the certificate has {len(assurers)} assurances")
        last_epoch = (profile.get_expiry_slot(report.anchor_slot) - 1) // profile.epoch_slots
        require(
            slot // profile.epoch_slots <= epoch <= last_epoch, f"epoch {epoch} is not retained"
        )
        rosters = [item.keys for item in records if {epoch, epoch + 1} & set(item.epochs)]
        assurer_keys = [self.find_assurer(report, rosters, *assurance) for assurance in assurers]
        signer_keys = [format_hex(group[index]) for index, _ in guarantors]
        group_keys = [format_hex(key) for key in group.values()]
        return Receipt(report, slot, group_keys, signer_keys, assurer_keys, records)

    def find_assurer(
        self, report: Report, rosters: list[tuple[bytes, ...]], index: int, signature: bytes
    ) -> str:
        profile = self.profile
        require(index < profile.validator_count, f"assurer index {index} is out of range")
        shard_index = (report.core * profile.recovery_threshold + index) % profile.validator_count
        message = self.network_id + report.report_hash + encode_int(shard_index, 2)
        for keys in rosters:
            if is_signed(keys[index], signature, b"coreguard_assurance", message):
                return format_hex(keys[index])
        raise ValueError(f"the assurance of validator {index} is invalid")

    def read_records(self, decoder: Decoder, is_trusted: bool = False) -> list[Record]:
        records, authority, roster = [self.first_record], self.first_authority, b""
        keys: tuple[bytes, ...] = ()
        for _ in range(decoder.read_compact()):
            start = decoder.offset
            first_epoch, epoch_count = decoder.read_int(4), decoder.read_int(4)
            seed = decoder.read_hash()
            next_authority = decoder.read_hash() if decoder.read_int(1) else authority
            head = decoder.get_bytes_since(start)
            if decoder.read_int(1):
                start = decoder.offset
                keys = tuple(decoder.read_list(lambda: decoder.read_bytes(32 + 32 + 18)[:32]))
                decoder.read_list(lambda: decoder.read_list(decoder.read_hash))
                decoder.read_list(decoder.read_hash)
                roster = decoder.get_bytes_since(start)
            message = b"coreguard_schedule" + self.network_id + compute_hash(head, roster)
            is_valid = is_signed(authority, decoder.read_bytes(64), message) or is_trusted
            require(is_valid, f"the record of epoch {first_epoch} has an invalid signature")
            records.append(Record(range(first_epoch, first_epoch + epoch_count), seed, keys))
            authority = next_authority
        return records

    def get_group(self, records: list[Record], core: int, slot: int) -> dict[int, bytes]:
        """Returns the keys of the guarantors of `core` in `slot`, by validator index."""
        profile = self.profile
        epoch, phase = divmod(slot, profile.epoch_slots)
        covering = [record for record in records if epoch in record.epochs]
        require(len(covering) == 1, f"{len(covering)} records cover epoch {epoch}")
        entropy = compute_hash(covering[0].seed, encode_int(epoch, 4))
        remaining = [index // 3 for index in range(profile.validator_count)]
        group = {}
        for index, key in enumerate(covering[0].keys):
            block = compute_hash(entropy, encode_int(index // 8, 4))
            position = Decoder(block[index % 8 * 4 :]).read_int(4) % len(remaining)
            if (remaining[position] + phase // profile.rotation_slots) % profile.core_count == core:
                group[index] = key
            remaining[position] = remaining[-1]
            remaining.pop()
        return group
