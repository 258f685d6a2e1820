"""Years of schedule records with turnover, and receipts of those years, signed by the check."""

import json
import random
from dataclasses import dataclass
from typing import Any

from cryptography.hazmat.primitives.asymmetric.ed25519 import Ed25519PrivateKey

from ..cluster import Cluster, Node
from ..mock.messages import Claims
from ..receipts import Record, Verifier
from ..records import RECORDS_FILE_PREFIX, SignedRecord, encode_record_list, sign_record
from ..wire import Decoder, compute_hash, encode_int, encode_list, format_hex, load_key, parse_hex

RECORD_COUNT = 4_400
RECORDS_PER_REPLACEMENT = 10
RECORDS_PER_AUTHORITY = 500
# The validator of the last index is never replaced, so a new client needs no bootstrap peer.
KEPT_COUNT = 1


@dataclass(frozen=True)
class OldReceipt:
    """An invalid one has a record that a retired authority key signed after its handover."""

    data: bytes
    is_valid: bool


class OldSchedule:
    """Continues the records file of the real authority, which has changed no roster."""

    def __init__(self, cluster: Cluster, rng: random.Random) -> None:
        history = cluster.history
        self.cluster, self.profile, self.rng = cluster, cluster.profile, rng
        self.verifier = Verifier(self.profile, history.network_id, history.network_json)
        self.roster: Any = json.loads(history.network_json)["first_record"]["roster"]
        self.keys = [load_key(node.directory / "validator.key") for node in cluster.nodes]
        self.authority = load_key(cluster.directory / cluster.authority_key_file)
        self.data = (cluster.directory / f"{cluster.authority_key_file}.records").read_bytes()
        self.end_epoch = self.verifier.first_record.epochs.stop
        decoder = Decoder(self.data.removeprefix(RECORDS_FILE_PREFIX))
        while decoder.offset < len(decoder.data):
            self.end_epoch = decoder.read_int(4) + decoder.read_int(4)
            decoder.read_bytes(32 + 1 + 64 + 3)
        self.predecessor_keys: dict[Node, str] = {}
        self.handovers: list[SignedRecord] = []
        self.receipts: list[OldReceipt] = []

    def generate_key(self) -> Ed25519PrivateKey:
        return Ed25519PrivateKey.from_private_bytes(self.rng.randbytes(32))

    def extend_until(self, end_epoch: int, successors: list[Node], key_file: str) -> None:
        """`successors` take the first indices, the last of them within the retention window.
        The last handover names the key of `key_file`."""
        first_epoch, directory = self.end_epoch, self.cluster.directory
        final_nodes = {RECORD_COUNT - 3 - 20 * i: node for i, node in enumerate(successors)}
        for number in range(1, RECORD_COUNT + 1):
            validators = list(self.roster["validators"])
            if node := final_nodes.get(number):
                index = successors.index(node)
                self.predecessor_keys[node] = validators[index]["ed25519"]
                validators[index] = {**node.keys, "address": node.address}
            elif number % RECORDS_PER_REPLACEMENT == 0 and number < min(final_nodes):
                index = self.rng.randrange(len(validators) - KEPT_COUNT)
                self.keys[index] = self.generate_key()
                public_key = format_hex(self.keys[index].public_key().public_bytes_raw())
                validators[index] = {**validators[index], "ed25519": public_key}
            next_authority = None
            if number % RECORDS_PER_AUTHORITY == 0:
                is_last = number + RECORDS_PER_AUTHORITY > RECORD_COUNT
                next_authority = load_key(directory / key_file) if is_last else self.generate_key()
            epochs = range(
                self.end_epoch, first_epoch + (end_epoch - first_epoch) * number // RECORD_COUNT
            )
            self.append_record(epochs, {**self.roster, "validators": validators}, next_authority)
        (directory / f"{key_file}.records").write_bytes(self.data)

    def append_record(
        self, epochs: range, roster: Any, next_authority: Ed25519PrivateKey | None
    ) -> None:
        network_id = self.verifier.network_id
        record = sign_record(network_id, self.authority, epochs, roster, next_authority)
        self.data += record.encode_delta(self.roster)
        self.roster, self.end_epoch = roster, epochs.stop
        if next_authority:
            later_epochs = range(epochs.stop, epochs.stop + len(epochs))
            fork = sign_record(network_id, self.authority, later_epochs, roster)
            self.receipts.append(OldReceipt(self.sign_receipt(record), True))
            self.receipts.append(OldReceipt(self.sign_receipt(fork), False))
            self.handovers.append(record)
            self.authority = next_authority

    def sign_receipt(self, record: SignedRecord) -> bytes:
        """Returns a receipt of the first slot of `record`, for a package that never existed."""
        network_id, profile, rng = self.verifier.network_id, self.profile, self.rng
        slot = record.epochs.start * profile.epoch_slots
        context = network_id + encode_int(slot, 4) + bytes(4 * 32 + 4 + 1)
        authorizer_hash = parse_hex(self.roster["authorizers"][0][0])
        claims = Claims(
            rng.randbytes(32),
            100,
            rng.randbytes(32),
            rng.randbytes(32),
            1,
            context,
            0,
            authorizer_hash,
        )
        report = claims.encode_report(profile.validator_count, bytes(4))
        report_hash = compute_hash(report)
        public_keys = tuple(key.public_key().public_bytes_raw() for key in self.keys)
        group = self.verifier.get_group(
            [Record(record.epochs, record.head[8:40], public_keys)], 0, slot
        )
        signatures = [
            encode_int(index, 2) + self.keys[index].sign(b"jam_guarantee" + report_hash)
            for index in group
        ]
        prefix = b"coreguard_assurance" + network_id + report_hash
        assurances = [
            encode_int(index, 2) + key.sign(prefix + encode_int(index, 2))
            for index, key in enumerate(self.keys[: profile.quorum])
        ]
        data = b"coreguard-receipt\1" + network_id + report + encode_int(slot, 4)
        data += (
            encode_list(signatures) + encode_int(record.epochs.start, 4) + encode_list(assurances)
        )
        data += encode_record_list([*self.handovers, record])
        return data + compute_hash(data)
