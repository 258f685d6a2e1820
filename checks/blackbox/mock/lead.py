"""What a mock sends unasked as a lead: false bundles, mappings, guarantees and shards."""

from dataclasses import replace

from ..merkle import build_tree, encode_proof
from ..scripted.trace import DISTRIBUTED
from ..wire import SEGMENT_LEN, compute_hash, encode_compact, encode_int, encode_list
from .coalition import Coalition, Mock
from .guarantor import (
    MAX_FORGED_EXPORT_COUNT,
    collect_assurances,
    distribute_guarantee,
    find_real_guarantors,
)
from .messages import Claims, flip_bit
from .transport import StreamError

IMPORT_BY_HASH = 1 << 15
FORGED_BUNDLE_LEN = 1_000
FALSE_BUNDLE_REFUSED = "P3 no guarantor signs a false import or mapping"
FALSE_TOKEN_REFUSED = "P1 no guarantor signs an unauthorized package"
INVALID_NOT_ASSURED = "P1 no validator assures an invalid guarantee"
ALTERED_NOT_ASSURED = "P3 no validator assures a shard that fails its proof"
# The reason with which a guarantor that has read the whole bundle refuses each variant.
EXPECTED_REASONS = {"false import": 17, "false mapping": 16, "false token": 6}


def sign_package(
    coalition: Coalition,
    signer: Mock | None,
    core: int,
    imports: list[bytes],
    extrinsic: bytes = b"",
) -> bytes:
    """Returns a package that publishes `extrinsic`. Without `signer`, the builder signs it."""
    builder_key = coalition.builder_key
    context = coalition.network_id + encode_int(coalition.get_slot(), 4) + bytes(4 * 32 + 4 + 1)
    head = bytes(4) + compute_hash(b"coreguard/authorizer/builder-key/1") + context
    item = bytes(4) + compute_hash(b"coreguard/program/publish/1") + encode_int(10**6, 8) + bytes(8)
    item += encode_int(-(-len(extrinsic) // SEGMENT_LEN), 2)
    item += encode_compact(8) + coalition.rng.randbytes(8) + encode_list(imports)
    item += encode_list([compute_hash(extrinsic) + encode_int(len(extrinsic), 4)] * bool(extrinsic))
    configuration = encode_int(core, 2) + builder_key.public_key().public_bytes_raw()
    tail = encode_compact(len(configuration)) + configuration + encode_list([item])
    message = b"coreguard_authorization" + coalition.network_id + compute_hash(head, b"\0", tail)
    return head + encode_compact(64) + (signer.key if signer else builder_key).sign(message) + tail


def find_template(coalition: Coalition) -> Claims:
    """Returns the claims of a real report of an earlier slot, with a short bundle."""
    claims = coalition.choose_guarantee().claims
    if (
        not 0 < claims.export_count < MAX_FORGED_EXPORT_COUNT
        or claims.anchor_slot >= coalition.get_slot()
    ):
        raise StreamError
    return replace(claims, bundle_len=FORGED_BUNDLE_LEN)


async def share_false_bundle(coalition: Coalition, mock: Mock) -> None:
    """The import is a random segment with a proof of a false root. For an import by package hash,
    the mappings name that root, and two mocks guarantee it for that hash if they can."""
    rng, slot, parent = coalition.rng, coalition.get_slot(), find_template(coalition)
    if not (cores := coalition.find_cores(mock, slot)):
        return
    segments = [rng.randbytes(SEGMENT_LEN) for _ in range(parent.export_count)]
    tree, variant = build_tree(segments), coalition.choose_variant(134, list(EXPECTED_REASONS))
    imports, mappings = [parent.segments_root + bytes(2)], []
    if variant == "false mapping":
        imports = [parent.package_hash + encode_int(IMPORT_BY_HASH, 2)]
        mappings = [parent.package_hash + tree[-1][0]]
        for group in coalition.find_colluding_groups([slot])[:1]:
            claims = replace(parent.move_anchor(*group), segments_root=tree[-1][0])
            guarantee = coalition.forge_valid_guarantee(claims, slot)
            coalition.record_forgery(guarantee, DISTRIBUTED)
            await distribute_guarantee(coalition, mock, guarantee, "false mapping")
    if variant == "false token":
        bundle = sign_package(coalition, mock, cores[0], [])
    else:
        bundle = (
            sign_package(coalition, None, cores[0], imports) + segments[0] + encode_proof(tree, 0)
        )
    header = encode_int(cores[0], 2) + encode_int(coalition.profile.validator_count, 2)
    messages = [header + encode_list(mappings), bundle]
    for address in find_real_guarantors(coalition, cores[0]):
        try:
            replies, reason = await mock.endpoint.send_request(address, 134, messages, 4), 0
        except StreamError as error:
            replies, reason = [], error.reason
        coalition.record_event(shared_bundle=variant, reason=reason)
        if replies or reason == EXPECTED_REASONS[variant]:
            coalition.record_message(134, variant)
            name = FALSE_TOKEN_REFUSED if variant == "false token" else FALSE_BUNDLE_REFUSED
            evidence = f"{address} on a {variant} of 0x{parent.package_hash.hex()}: {reason=}"
            coalition.record_event(name=name, is_satisfied=not replies, evidence=evidence)


async def send_false_guarantee(coalition: Coalition, mock: Mock) -> None:
    """Distributes a report that repeats the package hash and segments root of a real one."""
    slot, claims = coalition.get_slot(), find_template(coalition)
    groups = coalition.find_colluding_groups([slot])
    variants = ["invalid guarantee", *["repeated keys", "altered shards"] * bool(groups)]
    variant = coalition.rng.choice(variants)
    if variant == "invalid guarantee":
        core = min(coalition.find_cores(mock, slot), default=0)
        claims = coalition.attach_shards(claims.move_anchor(slot, core))
        guarantee = coalition.forge_invalid_guarantee(mock, claims, slot)
    else:
        guarantee = coalition.forge_valid_guarantee(claims.move_anchor(*groups[0]), slot)
    if variant == "repeated keys":
        coalition.record_forgery(guarantee, DISTRIBUTED)
        return await distribute_guarantee(coalition, mock, guarantee, variant)
    if variant == "altered shards":
        alter_shards(coalition, guarantee.claims.erasure_root)
    await distribute_guarantee(coalition, mock, guarantee, variant)
    await coalition.sleep_slots(1)
    coalition.record_event(
        name=ALTERED_NOT_ASSURED if variant == "altered shards" else INVALID_NOT_ASSURED,
        is_satisfied=not await collect_assurances(coalition, guarantee),
        evidence=f"report 0x{guarantee.report_hash.hex()}",
    )


def alter_shards(coalition: Coalition, erasure_root: bytes) -> None:
    coalition.timely_forgeries.pop(erasure_root, None)
    for index in range(coalition.profile.validator_count):
        shard = coalition.shards[erasure_root, index]
        name = coalition.rng.choice(["bundle_shard", "segment_shards", "justification"])
        altered = flip_bit(getattr(shard, name), coalition.rng)
        coalition.shards[erasure_root, index] = replace(shard, **{name: altered})
