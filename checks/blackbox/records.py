"""Signs schedule records as an authority does, written from docs/protocol.md."""

import ipaddress
from dataclasses import dataclass
from typing import Any

from cryptography.hazmat.primitives.asymmetric.ed25519 import Ed25519PrivateKey

from .wire import compute_hash, encode_int, encode_list, parse_hex

RECORDS_FILE_PREFIX = b"coreguard-records\2"


def encode_validator(entry: Any) -> bytes:
    host, port = entry["address"].split(":")
    address = ipaddress.IPv6Address(f"::ffff:{host}").packed + encode_int(int(port), 2)
    return parse_hex(entry["ed25519"]) + parse_hex(entry["bandersnatch"]) + address


def encode_roster(roster: Any) -> bytes:
    """`roster` is as in network.json."""

    def encode_hashes(hashes: list[str]) -> bytes:
        return encode_list([parse_hex(item) for item in hashes])

    validators = encode_list([encode_validator(entry) for entry in roster["validators"]])
    authorizers = encode_list([encode_hashes(hashes) for hashes in roster["authorizers"]])
    return validators + authorizers + encode_hashes(roster["code_hashes"])


@dataclass(frozen=True)
class SignedRecord:
    """`head` is the encoding of the fields that precede the roster."""

    epochs: range
    head: bytes
    roster: Any
    signature: bytes

    def encode_delta(self, previous_roster: Any) -> bytes:
        """Only the validators may differ from `previous_roster`."""
        changes = [
            encode_int(index, 2) + encode_validator(entry)
            for index, entry in enumerate(self.roster["validators"])
            if entry != previous_roster["validators"][index]
        ]
        return self.head + self.signature + encode_list(changes) + bytes(2)


def sign_record(
    network_id: bytes,
    authority: Ed25519PrivateKey,
    epochs: range,
    roster: Any,
    next_authority: Ed25519PrivateKey | None = None,
) -> SignedRecord:
    head = encode_int(epochs.start, 4) + encode_int(len(epochs), 4)
    head += compute_hash(authority.private_bytes_raw(), head)
    head += b"\1" + next_authority.public_key().public_bytes_raw() if next_authority else b"\0"
    message = b"coreguard_schedule" + network_id + compute_hash(head, encode_roster(roster))
    return SignedRecord(epochs, head, roster, authority.sign(message))


def encode_record_list(records: list[SignedRecord]) -> bytes:
    entries, previous_roster = [], None
    for record in records:
        option = b"\0" if record.roster == previous_roster else b"\1" + encode_roster(record.roster)
        entries.append(record.head + option + record.signature)
        previous_roster = record.roster
    return encode_list(entries)
