"""A verifier of finality proofs. Its BLS library is arkworks, and coreguard's is blst."""

import hashlib
from dataclasses import dataclass

from py_arkworks_bls12381 import GT, G1Point, G2Point

from .receipts import Verifier, is_signed, read_signatures, require
from .wire import Decoder, encode_int, format_hex

PROOF_PREFIX = b"coreguard-proof\1"
CIPHERSUITE = b"BLS_SIG_BLS12381G2_XMD:SHA-256_SSWU_RO_POP_"
HEADER_LEN = 272
EVENT_LEN = 127
SUMMARY_LEN = 44
PRECOMMIT_TAG = b"\1"


@dataclass(frozen=True)
class Header:
    hash: bytes
    network_id: bytes
    height: int
    parent_hash: bytes
    time_ms: int
    voter_epoch: int
    events_root: bytes


@dataclass(frozen=True)
class Event:
    """`index` counts the events of its block, and `core_index` those of its core."""

    is_certification: bool
    core: int
    anchor_slot: int
    report_hash: str
    package_hash: str
    segments_root: str
    height: int
    index: int
    core_index: int


def compute_sha256(*parts: bytes) -> bytes:
    return hashlib.sha256(b"".join(parts)).digest()


def decode_header(data: bytes) -> Header:
    decoder = Decoder(data)
    network_id, height, parent_hash = decoder.read_hash(), decoder.read_int(8), decoder.read_hash()
    time_ms = decoder.read_int(8)
    decoder.read_bytes(8 + 4 * 4)  # The running time and four slots.
    epoch = decoder.read_int(4)
    decoder.read_bytes(32 + 4 + 2 * 32)  # The next voters, the schedule and the state.
    root = decoder.read_hash()
    block_hash = compute_sha256(network_id, encode_int(epoch, 4), root, compute_sha256(data))
    return Header(block_hash, network_id, height, parent_hash, time_ms, epoch, root)


def read_event(decoder: Decoder) -> Event:
    """Reads an event, and then its index among those of its core."""
    kind, core, anchor_slot = decoder.read_int(1), decoder.read_int(2), decoder.read_int(4)
    report_hash, package_hash, root = (format_hex(decoder.read_hash()) for _ in range(3))
    position = decoder.read_int(8), decoder.read_int(4)
    decoder.read_bytes(8 + 4)  # The block's time, and the core's first open slot.
    return Event(
        kind == 0,
        core,
        anchor_slot,
        report_hash,
        package_hash,
        root,
        *position,
        decoder.read_int(8),
    )


def compute_path_root(leaf: bytes, index: int, leaf_count: int, path: list[bytes]) -> bytes:
    """Follows an audit path of RFC 6962, which is ordered from the leaf to the root."""
    require(index < leaf_count, f"index {index} is beyond {leaf_count} leaves")
    require(bool(path) == (leaf_count > 1), "the audit path has a wrong length")
    if not path:
        return compute_sha256(b"\0", leaf)
    left_count = 1 << (leaf_count - 1).bit_length() - 1
    if index < left_count:
        left = compute_path_root(leaf, index, left_count, path[:-1])
        return compute_sha256(b"\1", left, path[-1])
    right = compute_path_root(leaf, index - left_count, leaf_count - left_count, path[:-1])
    return compute_sha256(b"\1", path[-1], right)


def read_bls_keys(decoder: Decoder, network_id: bytes) -> dict[bytes, bytes]:
    """Returns the BLS key that each validator has signed. It skips the proofs of their secrets."""
    keys = {}
    for _ in range(decoder.read_compact()):
        validator, key, _proof, signature = map(decoder.read_bytes, (32, 48, 64, 64))
        is_valid = is_signed(
            validator, signature, b"coreguard_ledger_key", network_id, validator, key
        )
        require(is_valid, f"the BLS key of {format_hex(validator)} has an invalid signature")
        keys[validator] = key
    return keys


def is_signed_by_all(keys: list[bytes], aggregate: bytes, message: bytes) -> bool:
    key_sum = sum(map(G1Point.from_compressed_bytes, keys), G1Point.identity())
    points = [G2Point.hash_to_curve(message, CIPHERSUITE), G2Point.from_compressed_bytes(aggregate)]
    return GT.pairing_check([key_sum, -G1Point()], points)


def verify_proof(verifier: Verifier, data: bytes) -> Event:
    """Raises ValueError unless `data` is a valid proof file."""
    decoder, profile = Decoder(data), verifier.profile
    require(decoder.read_bytes(len(PROOF_PREFIX)) == PROOF_PREFIX, "the prefix differs")
    header, round_bytes = decode_header(decoder.read_bytes(HEADER_LEN)), decoder.read_bytes(4)
    bitmap, aggregate = b"", b""
    if decoder.read_int(1):
        bitmap, aggregate = decoder.read_blob(), decoder.read_bytes(96)
    signatures = read_signatures(decoder)
    event_bytes = data[decoder.offset :][:EVENT_LEN]
    event, event_path = read_event(decoder), decoder.read_list(decoder.read_hash)
    summary, summary_path = decoder.read_bytes(SUMMARY_LEN), decoder.read_list(decoder.read_hash)
    bls_keys = read_bls_keys(decoder, verifier.network_id)
    records = verifier.read_records(decoder)
    require(decoder.offset == len(data), "bytes follow the schedule records")

    require(header.network_id == verifier.network_id, "the header is of another network")
    require(event.is_certification and event.height <= header.height, f"{event} is not final")
    event_count = int.from_bytes(summary[4:12], "little")
    root = compute_path_root(event_bytes, event.core_index, event_count, event_path)
    require(root == summary[12:], "the event's path has another root")
    root = compute_path_root(summary, event.core, profile.core_count, summary_path)
    require(root == header.events_root, "the summary's path has another root")

    rosters = [record.keys for record in records if header.voter_epoch in record.epochs]
    require(len(rosters) == 1, f"{len(rosters)} records cover epoch {header.voter_epoch}")
    [voters], bits = rosters, int.from_bytes(bitmap, "little")
    bls_signers = [key for index, key in enumerate(voters) if bits >> index & 1]
    signers = {*bls_signers, *(voters[index] for index, _ in signatures)}
    require(len(signers) >= profile.quorum, f"the header has {len(signers)} signers")
    ballot = header.parent_hash + round_bytes + PRECOMMIT_TAG + header.hash
    message = b"coreguard_ledger_ballot" + ballot
    for index, signature in signatures:
        require(is_signed(voters[index], signature, message), f"precommit {index} is invalid")
    require(bls_keys.keys() >= set(bls_signers), "a signer has no BLS key")
    keys = [bls_keys[signer] for signer in bls_signers]
    require(not keys or is_signed_by_all(keys, aggregate, message), "the aggregate is invalid")
    return event
