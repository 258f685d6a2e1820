"""The state that all mocks of a run share, and their record of what they sent."""

import asyncio
import json
import random
import time
from collections import Counter
from collections.abc import Callable, Coroutine, Sequence
from contextlib import suppress
from dataclasses import dataclass, replace
from functools import cached_property
from pathlib import Path
from typing import Any

from cryptography.hazmat.primitives.asymmetric.ed25519 import Ed25519PrivateKey

from ..profiles import PROFILES
from ..receipts import Record, Verifier
from ..scripted.trace import INVALID, WITHHELD
from ..wire import Decoder, compute_hash, encode_int, encode_list, format_hex, load_key
from .messages import Claims, Guarantee, Package, Shard, generate_shards, read_guarantee
from .transport import Endpoint, Stream, StreamError

TRUTH = "truth"
# All mocks mostly send the same variant for this many slots, so that their answers add up.
PERIOD_SLOTS = 5
UNSUPPORTED = 3
NOT_FOUND = 31


@dataclass
class Mock:
    index: int
    address: str
    key: Ed25519PrivateKey
    endpoint: Endpoint

    @cached_property
    def public_key(self) -> bytes:
        return self.key.public_key().public_bytes_raw()


class Coalition:
    def __init__(self, config: Any) -> None:
        self.profile, self.rng = PROFILES[config["profile"]], random.Random(config["seed"])
        self.verifier = Verifier(self.profile, config["network_id"], config["network_json"])
        self.network_id, self.genesis_time = self.verifier.network_id, config["genesis_time"]
        self.first_roster = json.loads(config["network_json"])["first_record"]["roster"]
        # An authorized builder colludes with the mocks.
        self.builder_key = load_key(Path(config["builder_key_file"]))
        self.alpn = f"jamnp-s/1/{self.network_id[:4].hex()}"
        self.client = Endpoint(Ed25519PrivateKey.generate(), f"{self.alpn}/builder", Stream.close)
        # The addresses of the real validators, by index.
        self.addresses = {int(index): text for index, text in config["addresses"].items()}
        # If a stream kind is listed here, its mocks send only this variant.
        self.fixed_variants = {
            int(kind): str(text) for kind, text in config["fixed_variants"].items()
        }
        self.mocks: list[Mock] = []
        self.records: list[Record] = [self.verifier.first_record]
        self.served_counts: Counter[str] = Counter()
        self.guarantees: dict[bytes, Guarantee] = {}
        self.forgeries: dict[bytes, Guarantee] = {}
        self.packages: dict[bytes, Package] = {}
        # By erasure root and shard index.
        self.shards: dict[tuple[bytes, int], Shard] = {}
        self.forged_roots: set[bytes] = set()
        # By erasure root, the valid forgeries that were signed before their slot was settled.
        self.timely_forgeries: dict[bytes, Guarantee] = {}
        self.groups: dict[tuple[int, int], dict[int, bytes]] = {}
        # By query.
        self.first_ledger_replies: dict[bytes, bytes] = {}
        # By epoch and ticket.
        self.ticket_ids: dict[bytes, bytes] = {}
        self.tasks: set[asyncio.Task[None]] = set()

    def get_slot(self) -> int:
        return int((time.time() - self.genesis_time) * 1e3 / self.profile.slot_ms)

    async def sleep_slots(self, slot_count: float) -> None:
        await asyncio.sleep(slot_count * self.profile.slot_ms / 1e3)

    def spawn_task(self, coroutine: Coroutine[Any, Any, None]) -> None:
        async def ignore_peer_errors() -> None:
            with suppress(StreamError, TimeoutError, EOFError):
                await coroutine

        self.tasks.add(task := asyncio.create_task(ignore_peer_errors()))
        task.add_done_callback(self.tasks.discard)

    def record_event(self, **fields: object) -> None:
        print(json.dumps({"slot": self.get_slot(), **fields}), flush=True)

    def record_message(self, kind: int, variant: str, is_to_client: bool = False) -> None:
        if variant != TRUTH:
            self.served_counts[f"{kind} {variant}"] += 1
            self.record_event(kind=kind, variant=variant, is_to_client=is_to_client)

    def choose_variant(self, kind: int, variants: Sequence[str]) -> str:
        if self.fixed_variants.get(kind) in variants:
            return self.fixed_variants[kind]
        if self.rng.random() < 0.25:
            lies = [variant for variant in variants if variant != TRUTH]
            return min(lies, key=lambda variant: self.served_counts[f"{kind} {variant}"])
        return random.Random(f"{kind} {self.get_slot() // PERIOD_SLOTS}").choice(variants)

    async def ask_validators(self, kind: int, messages: Sequence[bytes]) -> list[bytes]:
        """Returns the first reply of a real validator. One that is unreachable goes last."""
        for index, address in list(self.addresses.items()):
            try:
                return await self.client.send_request(address, kind, messages)
            except StreamError as error:
                if not error.reason:
                    self.addresses[index] = self.addresses.pop(index)
        raise StreamError(NOT_FOUND)

    async def find_guarantee(self, key: bytes) -> Guarantee | None:
        """`key` is a key of CE 205."""
        if key not in self.guarantees:
            decoder = Decoder((await self.ask_validators(205, [key]))[0])
            if decoder.read_int(1) == 0:
                self.add_guarantee(decoder.read_list(lambda: read_guarantee(decoder))[-1])
        return self.guarantees.get(key)

    def add_guarantee(self, guarantee: Guarantee) -> None:
        if guarantee.report_hash not in self.forgeries:
            claims = guarantee.claims
            hashes = [guarantee.report_hash, claims.package_hash, claims.segments_root]
            self.guarantees |= {bytes([tag]) + item: guarantee for tag, item in enumerate(hashes)}

    def choose_guarantee(self) -> Guarantee:
        if not self.guarantees:
            raise StreamError(NOT_FOUND)
        return self.rng.choice(list(self.guarantees.values())[-60:])

    def get_group(self, core: int, slot: int) -> dict[int, bytes]:
        """The group is empty past the known records."""
        if slot // self.profile.epoch_slots >= self.records[-1].epochs.stop:
            return {}
        if (core, slot) not in self.groups:
            self.groups[core, slot] = self.verifier.get_group(self.records, core, slot)
        return self.groups[core, slot]

    def find_members(self, core: int, slot: int) -> list[Mock]:
        keys = self.get_group(core, slot).values()
        return [mock for mock in self.mocks if mock.public_key in keys]

    def find_cores(self, mock: Mock, slot: int) -> list[int]:
        """The list is empty for a retired key."""
        cores = range(self.profile.core_count)
        return [core for core in cores if mock in self.find_members(core, slot)]

    def find_colluding_groups(self, slots: Sequence[int]) -> list[tuple[int, int]]:
        """Returns each slot and core at which two mocks are guarantors."""
        pairs = [(slot, core) for slot in slots for core in range(self.profile.core_count)]
        return [(slot, core) for slot, core in pairs if len(self.find_members(core, slot)) >= 2]

    def get_shard_index(self, core: int, index: int) -> int:
        return (core * self.profile.recovery_threshold + index) % self.profile.validator_count

    def sign_assurance(self, mock: Mock, guarantee: Guarantee, index: int | None = None) -> bytes:
        """With the `index` of another validator, the assurance is invalid."""
        index = mock.index if index is None else index
        shard_index = encode_int(self.get_shard_index(guarantee.claims.core, index), 2)
        message = b"coreguard_assurance" + self.network_id + guarantee.report_hash + shard_index
        return encode_int(index, 2) + mock.key.sign(message)

    def forge_guarantee(
        self, claims: Claims, slot: int, signers: Sequence[tuple[int, Mock]], state: str
    ) -> Guarantee:
        """Each of `signers` is the index that is claimed, and the mock that signs."""
        report = claims.encode_report(self.profile.validator_count, self.rng.randbytes(4))
        message = b"jam_guarantee" + compute_hash(report)
        ordered = sorted(signers, key=lambda signer: signer[0])
        signatures = [encode_int(index, 2) + mock.key.sign(message) for index, mock in ordered]
        guarantee = read_guarantee(Decoder(report + encode_int(slot, 4) + encode_list(signatures)))
        self.forgeries[guarantee.report_hash] = guarantee
        self.record_forgery(guarantee, state)
        return guarantee

    def record_forgery(self, guarantee: Guarantee, state: str) -> None:
        claims = guarantee.claims
        original = self.packages.get(claims.package_hash) or self.guarantees.get(
            b"\1" + claims.package_hash
        )
        self.record_event(
            report_hash=format_hex(guarantee.report_hash),
            package_hash=format_hex(claims.package_hash),
            state=state,
            is_disputing=bool(
                original
                and (original.claims.context, original.claims.core) == (claims.context, claims.core)
            ),
        )

    def forge_valid_guarantee(self, claims: Claims, slot: int) -> Guarantee:
        """Two mocks must guard the core of `claims` in `slot`. The shards are random."""
        signers = [(mock.index, mock) for mock in self.find_members(claims.core, slot)]
        guarantee = self.forge_guarantee(self.attach_shards(claims), slot, signers, WITHHELD)
        if self.get_slot() < self.profile.get_settled_slot(claims.anchor_slot):
            self.timely_forgeries[guarantee.claims.erasure_root] = guarantee
        return guarantee

    def attach_shards(self, claims: Claims) -> Claims:
        erasure_root, shards = generate_shards(self.profile, claims, self.rng)
        self.shards |= {(erasure_root, index): shard for index, shard in enumerate(shards)}
        self.forged_roots.add(erasure_root)
        return replace(claims, erasure_root=erasure_root)

    def forge_invalid_guarantee(self, mock: Mock, claims: Claims, slot: int) -> Guarantee:
        """At most one signature is by a guarantor of the core in `slot`."""
        group, members = self.get_group(claims.core, slot), self.find_members(claims.core, slot)
        outsiders = [item for item in self.mocks if item not in members][:2]
        other_index = next((index for index in group if index != mock.index), 0)
        choices = [
            [(mock.index, mock), (other_index, mock)],
            [(mock.index, mock), (mock.index, mock)],
            [(mock.index, mock)],
        ]
        # Without the record of `slot`, they may be its guarantors.
        if outsiders and group:
            choices.append([(item.index, item) for item in [*members[:1], *outsiders]])
        return self.forge_guarantee(claims, slot, self.rng.choice(choices), INVALID)


@dataclass
class Request:
    """A stream that a real client or validator has opened to `mock`."""

    coalition: Coalition
    mock: Mock
    kind: int
    stream: Stream
    variant: str = TRUTH

    def choose_variant(self, *variants: str) -> str:
        self.variant = self.coalition.choose_variant(self.kind, variants)
        return self.variant

    def send_reply(self, *messages: bytes, is_last: bool = True) -> None:
        """Counts a false message only if the peer was still reading."""
        self.stream.write_messages(messages, is_last)
        is_to_client = self.stream.connection.is_from_client
        self.coalition.record_message(self.kind, self.variant, is_to_client)

    async def forward_request(self, *messages: bytes) -> None:
        self.variant = TRUTH
        self.send_reply(*await self.coalition.ask_validators(self.kind, messages))


Handler = Callable[[Request], Coroutine[Any, Any, None]]
