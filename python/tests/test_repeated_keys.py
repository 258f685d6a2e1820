"""Lookups of a certified package whose hash other reports repeat, with faulty validators."""

import asyncio
import json
from contextlib import closing
from dataclasses import replace
from pathlib import Path
from tempfile import TemporaryDirectory
from unittest.mock import patch

import pytest
from harness import Deployment, run_cli, write_desired_state
from test_programs import load_program

from coreguard import SEGMENT_SIZE, Client, Cursor, Guarantee, Import, Report, UnavailableError
from coreguard.bundle import fetch_bundle, verify_bundle
from coreguard.codec import decode_exact, encode_compact, encode_int, encode_list
from coreguard.crypto import compute_hash
from coreguard.expired_roots import fetch_expired_root, list_parent_holders
from coreguard.failover import wait_for_signable_slot
from coreguard.limits import MAX_ACCUMULATE_GAS, MAX_REFINE_GAS
from coreguard.merkle import _get_siblings, get_segment_shard_count
from coreguard.network import Parameters
from coreguard.refutation import check_reproduced
from coreguard.search import _resolve_dispute
from coreguard.survey import Survey
from coreguard.transport import Connection, get_alpn

CORE, OTHER_CORE = 0, 1
RUNNING_INDICES, PUSHER_INDEX, FAULTY_INDICES = range(8), 8, range(6, 9)
DENIALS = {205: [b"\1"], 225: [encode_list([])]}


@pytest.fixture(scope="module")
def devnet():
    """Nine validators, of which the test itself is `PUSHER_INDEX`."""
    with TemporaryDirectory() as name:
        directory = Path(name)
        write_desired_state(directory, 9)
        paths = {
            "key": directory / "authority.key",
            "desired_state": directory / "desired-state.toml",
            "output": directory / "network.json",
        }
        parameters = {"slot_ms": 1000, "rotation_slots": 600, "tickets_per_validator": 0}
        run_cli("keygen", output=paths["key"])
        run_cli("network", "create", **paths, **parameters)
        deployment = Deployment(directory)
        with deployment.start_nodes(RUNNING_INDICES):
            yield deployment


@pytest.fixture
async def client(devnet):
    async with (
        devnet.mock_validators([PUSHER_INDEX], DENIALS | {200: []}) as (network, _),
        Client(network) as client,
    ):
        yield client


@pytest.fixture
def data(request):
    return request.node.name.encode()


@pytest.fixture
async def report(devnet, client, data):
    """The certified report. Its anchor slot leaves room for older and for newer reports."""
    await devnet.wait_for_slot(1)
    deadline = asyncio.get_running_loop().time() + 60
    anchor_slot = await wait_for_signable_slot(client._peers, CORE, deadline)
    await devnet.wait_for_slot(anchor_slot + 1)
    package = devnet.build_package(CORE, data, anchor_slot=anchor_slot)
    return (await client.submit_package(package)).report


def compute_uniform_root(leaf, leaf_count):
    if leaf_count == 1:
        return leaf
    counts = ((leaf_count + 1) // 2, leaf_count // 2)
    return compute_hash(b"node" + b"".join(compute_uniform_root(leaf, n) for n in counts))


def build_zero_shards(export_count, bundle_shard):
    """Returns the bundle shard, segment shards and erasure leaf of four equal parts, at R = 4."""
    segment_shard = bytes(SEGMENT_SIZE // 4)
    count = get_segment_shard_count(export_count)
    leaf = compute_hash(bundle_shard) + compute_uniform_root(segment_shard, count)
    return bundle_shard, segment_shard * count, leaf


def sign_false_report(
    devnet, report, nonce=0, slot_offset=0, lookup_byte=0, bundle_shard=bytes(2), **changes
):
    """Returns a valid guarantee with the package hash of `report` and with zero shards."""
    report, anchor_slot = replace(report, **changes), report.anchor_slot + slot_offset
    *_, leaf = build_zero_shards(report.export_count, bundle_shard)
    digest = bytes(4 + 32 + 32 + 8 + 2 + 4) + encode_compact(report.export_count)
    fields = [
        report.package_hash + encode_int(4 * len(bundle_shard), 4),
        compute_uniform_root(leaf, 9) + encode_int(9, 2),
        encode_int(nonce, 32) + encode_int(report.export_count, 2),
        report.anchor + encode_int(anchor_slot, 4),
        bytes(64) + bytes([lookup_byte]) * 32 + bytes(4 + 32) + encode_list([]),
        encode_compact(report.core) + report.authorizer_hash + bytes(2),
        encode_list(key + root for key, root in report.mappings) + encode_list([digest]),
    ]
    report = decode_exact(b"".join(fields), Report.read)
    signatures = tuple(
        (index, devnet.load_validator_key(index).sign(b"jam_guarantee" + report.hash))
        for index in devnet.get_guarantor_indices(report.core)[:2]
    )
    return Guarantee(report, anchor_slot, signatures)


async def push_shards(devnet, guarantees, indices=RUNNING_INDICES, bundle_shard=bytes(2)):
    """Makes the validators of `indices` assure `guarantees` (CE 204)."""

    async def push_shard(connection, index, guarantee):
        _, segment_shards, leaf = build_zero_shards(guarantee.report.export_count, bundle_shard)
        shard_index = devnet.network.parameters.get_shard_index(guarantee.report.core, index)
        justification = b"".join(
            bytes([count == 1]) + compute_uniform_root(leaf, count)
            for _, count in _get_siblings(shard_index, 9)
        )
        messages = [guarantee.encode(), bundle_shard, segment_shards, justification]
        await connection.send_request(204, messages, 1, 66)

    alpn = get_alpn(devnet.network.id).removesuffix("/builder")
    for index in indices:
        with (
            patch("coreguard.transport.Ed25519PrivateKey") as key_class,
            patch("coreguard.transport.get_alpn", return_value=alpn),
            patch("coreguard.transport.SILENCE_TIMEOUT_SECS", 30),
        ):
            key_class.generate.return_value = devnet.load_validator_key(PUSHER_INDEX)
            connection = await Connection.dial(devnet.network.id, devnet.get_validator(index))
            try:
                for start in range(0, len(guarantees), 16):
                    batch = guarantees[start : start + 16]
                    await asyncio.gather(*(push_shard(connection, index, each) for each in batch))
            finally:
                connection.disconnect()


def build_replies(guarantee):
    """Returns the replies of a validator that knows only `guarantee`."""
    position = encode_int(guarantee.report.anchor_slot, 4) + guarantee.report.hash
    return {205: [b"\0" + encode_list([guarantee.encode()])], 225: [encode_list([position])]}


@pytest.mark.parametrize(
    "changes",
    [
        {"core": OTHER_CORE},
        {"authorizer_hash": bytes(32)},
        {"slot_offset": 1},
        {"lookup_byte": 1},
        {"export_count": 2},
    ],
    ids=lambda changes: next(iter(changes)),
)
async def test_report_that_differs_from_the_package_is_ignored(
    devnet, client, report, data, changes
):
    await push_shards(devnet, [sign_false_report(devnet, report, **changes)])
    guarantee = await client.find_guarantee(report.package_hash)
    assert guarantee.report == report
    assert await client.fetch_file(guarantee, from_shards=True) == data


async def test_follower_omits_a_report_with_the_hash_of_an_earlier_slots_package(
    devnet, client, report
):
    forged = sign_false_report(devnet, report, slot_offset=1)
    await push_shards(devnet, [forged])
    await devnet.wait_for_slot(report.anchor_slot + 2)
    later = (await client.submit_package(devnet.build_package(CORE, b"later"))).report
    cursor = Cursor.create(devnet.network, [CORE], from_slot=forged.report.anchor_slot)
    async with asyncio.timeout(60), Client(devnet.network) as other_client:
        async for guarantee in other_client.follow_packages(cursor):
            assert guarantee.report != forged.report
            if guarantee.report == later:
                break


async def test_sole_report_of_another_package_is_not_believed(devnet, client, report):
    await push_shards(devnet, [sign_false_report(devnet, report, package_hash=b"\7" * 32)])
    with pytest.raises(UnavailableError, match="its only report is false"):
        await client.find_guarantee(b"\7" * 32)


async def test_report_is_found_after_a_full_page_of_other_reports(devnet, client, report):
    # The older reports fill a page of CE 225, and the newer ones a reply of CE 205.
    guarantees = [
        sign_false_report(devnet, report, nonce, slot_offset, core=OTHER_CORE)
        for nonce, slot_offset in enumerate([-1] * 256 + [1] * 4)
    ]
    await push_shards(devnet, guarantees)
    assert (await client.find_guarantee(report.package_hash)).report == report

    # A guarantor of all the false reports is silent on CE 247.
    indices = {PUSHER_INDEX, devnet.get_guarantor_indices(OTHER_CORE)[0]}
    async with (
        devnet.mock_validators(indices, DENIALS | {138: []}) as (network, _),
        Client(network) as other_client,
    ):
        guarantee = await other_client.find_guarantee(report.package_hash, timeout_secs=30)
    assert guarantee.report == report


@pytest.mark.parametrize("fault", ["false_report", "invented_page", "denial", "silence"])
async def test_faulty_third_does_not_change_the_result(devnet, report, fault):
    await push_shards(devnet, [sign_false_report(devnet, report, core=OTHER_CORE)])
    false_replies = build_replies(sign_false_report(devnet, report))
    positions = (encode_int(report.anchor_slot, 4) + bytes([byte]) * 32 for byte in range(256))
    replies = {
        "false_report": false_replies,
        "invented_page": false_replies | {225: [encode_list(positions)]},
        "denial": DENIALS,
        "silence": {},
    }[fault]
    async with (
        devnet.mock_validators(FAULTY_INDICES, replies) as (network, _),
        Client(network) as client,
    ):
        assert (await client.find_guarantee(report.package_hash)).report == report


async def test_survey_ends_despite_endless_invented_pages(devnet, report):
    class EndlessPages:
        anchor_slot = 0

        def __iter__(self):
            self.anchor_slot += 1
            prefix = encode_int(self.anchor_slot, 4)
            yield encode_list(prefix + bytes([byte]) * 32 for byte in range(256))

    async with (
        devnet.mock_validators([PUSHER_INDEX], DENIALS | {225: EndlessPages()}) as (network, _),
        Client(network) as client,
    ):
        survey = Survey(client._peers, await client._peers.fetch_holders(0), report.package_hash)
        assert not all([await survey.fetch_pages() for _ in range(10)])
    assert survey.list_candidates() == [report.position]


async def test_faulty_third_is_not_believed_while_the_others_are_unreachable(devnet, report):
    replies = build_replies(sign_false_report(devnet, report))
    async with devnet.mock_validators(FAULTY_INDICES, replies) as (faulty_network, _):
        with patch.object(devnet, "network", faulty_network):
            async with (
                devnet.mock_validators(range(6), {205: [], 225: []}) as (network, _),
                Client(network) as client,
            ):
                with pytest.raises(UnavailableError, match="too few reachable holders"):
                    await client.find_guarantee(report.package_hash)


async def test_matching_report_disputes_only_with_over_a_third_of_holders(devnet, client, report):
    guarantees = [sign_false_report(devnet, report)]
    await push_shards(devnet, guarantees, range(3))
    with patch("coreguard.search.check_reproduced", return_value=None):
        assert (await client.find_guarantee(report.package_hash)).report == report
    await push_shards(devnet, guarantees, [3])
    assert (await client.find_guarantee(report.package_hash)).report == report
    # As for a PVM program, whose result Python cannot refute.
    with (
        patch("coreguard.search.check_reproduced", return_value=None),
        pytest.raises(UnavailableError, match="core 0 signed two reports"),
    ):
        await client.find_guarantee(report.package_hash)


@pytest.mark.parametrize("fault", ["denial", "false_report"])
async def test_resubmission_after_the_signing_window_gets_the_certified_receipt(
    devnet, report, data, fault, monkeypatch
):
    newer_guarantees = [sign_false_report(devnet, report, nonce, 1) for nonce in range(4)]
    await push_shards(devnet, newer_guarantees)
    replies = DENIALS if fault == "denial" else build_replies(sign_false_report(devnet, report))
    replies = replies | {206: [], 209: [bytes(17)]}
    package = devnet.build_package(CORE, data, anchor_slot=report.anchor_slot)
    # For the client, the signing window has already ended.
    monkeypatch.setattr(Parameters, "get_signing_window", lambda _, slot: range(slot, slot + 1))
    async with (
        devnet.mock_validators([PUSHER_INDEX], replies) as (network, _),
        Client(network) as client,
    ):
        assert (await client.submit_package(package, timeout_secs=20)).report == report


async def test_rpc_status_subscription_reports_a_lasting_dispute(devnet, report):
    package = devnet.build_package(CORE, b"never sent", anchor_slot=report.anchor_slot)
    # Both bundles start with the package, and neither is valid.
    shard = package.encoding + bytes(len(package.encoding) % 2)
    guarantees = [
        sign_false_report(devnet, report, nonce, bundle_shard=shard, package_hash=package.hash)
        for nonce in range(2)
    ]
    await push_shards(devnet, guarantees, bundle_shard=shard)
    method, params = "coreguard_subscribePackageStatus", [f"0x{package.hash.hex()}"]
    request = json.dumps({"jsonrpc": "2.0", "id": 1, "method": method, "params": params})
    reader, writer = await asyncio.open_connection("127.0.0.1", devnet.get_validator(0).port)
    async with asyncio.timeout(60):
        with closing(writer):
            writer.write(
                b"GET / HTTP/1.1\r\nHost: localhost\r\nUpgrade: websocket\r\n"
                b"Connection: Upgrade\r\nSec-WebSocket-Version: 13\r\n"
                b"Sec-WebSocket-Key: AAAAAAAAAAAAAAAAAAAAAA==\r\n\r\n"
            )
            await reader.readuntil(b"\r\n\r\n")
            # A text frame with a 16-bit length and a zero mask.
            writer.write(b"\x81\xfe" + len(request).to_bytes(2) + bytes(4) + request.encode())
            await reader.readuntil(b'"error":')
            assert b"signed different reports" in await reader.readuntil(b"}")


@pytest.mark.parametrize(
    ("fault", "ancestor_count"),
    [("false_mapping", 1), ("withheld_bundle", 1), ("false_mapping", 12)],
)
async def test_report_with_proven_mappings_wins_over_an_unrefuted_one(
    devnet, client, report, fault, ancestor_count
):
    for _ in range(1, ancestor_count):
        imports = [Import(report.package_hash, 0, True)]
        package = devnet.build_package(CORE, b"ancestor", imports=imports)
        report = (await client.submit_package(package)).report
    package = devnet.build_package(CORE, b"child", imports=[Import(report.package_hash, 0, True)])
    child = (await client.submit_package(package)).report
    forged = sign_false_report(devnet, child, mappings=((report.package_hash, bytes(32)),))
    await push_shards(devnet, [forged])

    async def check_report(peers, report):
        if report != forged.report:
            return await check_reproduced(peers, report)
        if fault == "withheld_bundle":
            raise UnavailableError("too few shards")
        return True

    with patch("coreguard.search.check_reproduced", check_report):
        assert (await client.find_guarantee(package.hash)).report == child


async def test_false_mappings_do_not_repeat_the_dispute_of_a_parent(devnet, client, report):
    package = devnet.build_package(CORE, b"child", imports=[Import(report.package_hash, 0, True)])
    child = (await client.submit_package(package)).report
    mappings = ((report.package_hash, bytes(32)),)
    candidates = (sign_false_report(devnet, child, nonce, mappings=mappings) for nonce in range(3))
    await push_shards(devnet, [sign_false_report(devnet, report), *candidates])

    async def check_report(peers, report):
        return report.package_hash == package.hash or await check_reproduced(peers, report)

    def resolve_correct_last(peers, guarantees, ancestors):
        guarantees = sorted(guarantees, key=lambda each: each.report == child)
        return _resolve_dispute(peers, guarantees, ancestors)

    with (
        patch("coreguard.search.check_reproduced", check_report),
        patch("coreguard.search._resolve_dispute", resolve_correct_last),
        patch("coreguard.search._MAX_DISPUTE_COUNT", 2),
    ):
        assert (await client.find_guarantee(package.hash)).report == child


async def collect_followed_reports(
    devnet: Deployment, client: Client, first: Report
) -> list[Report]:
    """Returns what a new follower returns for the package of `first`, up to a later package."""
    await devnet.wait_for_slot(first.anchor_slot + 1)
    last = (await client.submit_package(devnet.build_package(CORE, first.hash))).report
    cursor, reports = Cursor.create(devnet.network, [CORE], from_slot=first.anchor_slot), []
    async with asyncio.timeout(120), Client(devnet.network) as other_client:
        follower = other_client.follow_packages(cursor)
        while (report := (await anext(follower)).report) != last:
            reports.append(report)
    return [each for each in reports if each.package_hash == first.package_hash]


async def test_follower_omits_a_report_with_a_false_mapping(
    devnet: Deployment, client: Client, report: Report
) -> None:
    package = devnet.build_package(CORE, b"child", imports=[Import(report.package_hash, 0, True)])
    child = (await client.submit_package(package)).report
    forged = sign_false_report(devnet, child, mappings=((report.package_hash, bytes(32)),))
    await push_shards(devnet, [forged])
    # `push_shards` sends only uniform shards, and not a bundle that reproduces the false report.
    with patch("coreguard.disputes.check_reproduced", return_value=True):
        assert await collect_followed_reports(devnet, client, child) == [child]


async def test_report_of_a_package_that_exceeds_a_limit_is_refuted(
    devnet: Deployment, client: Client, report: Report
) -> None:
    package, refine_gas = devnet.build_package(CORE, b""), encode_int(MAX_REFINE_GAS, 8)
    encoding = package.encoding.replace(
        refine_gas + bytes(8), refine_gas + encode_int(MAX_ACCUMULATE_GAS + 1, 8)
    )
    forged = replace(report, package_hash=compute_hash(encoding))
    with patch("coreguard.refutation.fetch_bundle", return_value=encoding):
        assert await check_reproduced(client._peers, forged) is False


@pytest.mark.xfail(raises=UnavailableError, strict=True, reason="Python runs no PVM program")
async def test_dispute_over_a_pvm_result_is_resolved(devnet, client):
    deadline = asyncio.get_running_loop().time() + 60
    anchor_slot = await wait_for_signable_slot(client._peers, CORE, deadline)
    program = load_program("publish", export_count=1)
    package = devnet.build_package(CORE, b"data", program=program, anchor_slot=anchor_slot)
    report = (await client.submit_package(package, report_check=False)).report
    forged = sign_false_report(devnet, report)
    await push_shards(devnet, [forged])

    async def fetch_valid_bundle(peers, holders, _):
        """`push_shards` sends only uniform shards, so this supplies the false report's bundle."""
        return await fetch_bundle(peers, holders, report)

    def verify_valid_bundle(network, _, encoding):
        return verify_bundle(network, report, encoding)

    with (
        patch("coreguard.refutation.fetch_bundle", fetch_valid_bundle),
        patch("coreguard.refutation.verify_bundle", verify_valid_bundle),
    ):
        assert (await client.find_guarantee(package.hash)).report == report


async def test_empty_replies_do_not_confirm_an_expired_root(client, report):
    send_request, root = Connection.send_request, report.segments_root

    async def fetch_root(replies):
        async def send_or_reply(connection, kind, *arguments, **options):
            if kind == 253:
                return [encode_list([encode_list(replies.pop(0) if replies else [])])]
            return await send_request(connection, kind, *arguments, **options)

        with patch.object(Connection, "send_request", send_or_reply):
            return await fetch_expired_root(client._peers, report.package_hash)

    assert await fetch_root([[root]] * 6) == root
    with pytest.raises(UnavailableError, match="too few validators confirm"):
        await fetch_root([[root]] * 5)


def test_parent_holders_are_those_that_validators_select():
    expected = [638, 645, 716, 787, 858, 929, 1000, 0, 70, 141, 212, 283, 354, 425, 496, 567]
    assert list_parent_holders(1023, bytes(range(0, 32 * 7, 7))) == expected
