"""Submission, reads and failover, against the devnet and mock validators."""

import asyncio
from collections.abc import Awaitable, Callable
from dataclasses import replace
from functools import partial
from unittest.mock import patch

import pytest
from cryptography.hazmat.primitives.asymmetric.ed25519 import Ed25519PrivateKey
from harness import Deployment, generate_data, run_cli

from coreguard import (
    MAX_FILE_SIZE,
    SEGMENT_SIZE,
    Client,
    Guarantee,
    InvalidDataError,
    Network,
    Reason,
    Receipt,
    RefusedError,
    UnavailableError,
    build_package,
    load_key,
)
from coreguard.codec import encode_int
from coreguard.network import Validator
from coreguard.progress import get_progress_callbacks
from coreguard.transport import Connection


@pytest.mark.parametrize("size", [0, 1, 2 * SEGMENT_SIZE, 65 * SEGMENT_SIZE, MAX_FILE_SIZE])
async def test_file_round_trip(devnet, client, size):
    data = generate_data(size)
    guarantees: list[Guarantee] = []
    package = devnet.build_package(size % 2 * 2, data)
    receipt = await client.submit_package(package, on_guarantee=guarantees.append)
    assert guarantees[-1] == receipt.guarantee
    assert devnet.verify_with_cli(receipt, data)["package_hash"] == f"0x{package.hash.hex()}"
    assert await client.fetch_file(receipt.guarantee) == data
    assert await client.fetch_file(receipt.guarantee, from_shards=True) == data


async def test_fetches_file_that_cli_submitted(devnet, client):
    data = generate_data(50_000)
    result, _ = devnet.submit_with_cli(0, data)
    guarantee = await client.find_guarantee(bytes.fromhex(result["package_hash"][2:]))
    assert await client.fetch_file(guarantee) == data


async def test_cli_audits_package_with_imports(devnet, client, receipt):
    imports = [(receipt.report.segments_root, index) for index in (130, 3)]
    package = devnet.build_package(2, b"importer", imports=imports)
    report = (await client.submit_package(package)).report
    result = run_cli("audit", network=devnet.network_path, package=f"0x{package.hash.hex()}")
    assert result["report_hash"] == f"0x{report.hash.hex()}"


async def test_proofs_from_shards_equal_proofs_from_signers(client, receipt):
    indices = [130, 0, 64, 63, 0]
    segments = await client.fetch_segments(receipt.guarantee, indices)
    assert [segment.index for segment in segments] == indices
    assert await client.fetch_segments(receipt.guarantee, indices, from_shards=True) == segments


async def test_reads_despite_wrong_segments_and_shards(devnet, receipt, published_data):
    # The signers and the holders of shards 0 and 1 send zeros in replies of the right shape.
    faulty_indices = {index for index, _ in receipt.guarantee.signatures} | {5, 6}
    shards = bytes(2 * SEGMENT_SIZE // 4)
    replies = {148: [bytes(SEGMENT_SIZE), b"\x08" + bytes(8 * 32)], 139: [shards]}
    replies[140] = [shards, bytes(33), bytes(33)]
    async with (
        devnet.mock_validators(faulty_indices, replies) as (network, received_kinds),
        Client(network) as client,
    ):
        [segment] = await client.fetch_segments(receipt.guarantee, [0])
    assert segment.data == published_data[:SEGMENT_SIZE]
    assert set(received_kinds) == {148, 139, 140}


async def test_rebuilds_file_from_parity_shards(devnet, receipt, published_data):
    # On core 1, validators 5 to 8 hold the four uncoded shards.
    async with (
        devnet.mock_validators([5, 6, 7, 8], {139: []}) as (network, _),
        Client(network) as client,
    ):
        assert await client.fetch_file(receipt.guarantee, from_shards=True) == published_data


@pytest.mark.parametrize("fault", ["silence", "refusal", "other_package", "garbage"])
async def test_submission_fails_over(devnet, receipt, fault):
    replies = {
        "silence": {},
        "refusal": {200: [bytes([3, Reason.UNAUTHORIZED]) + encode_int(0, 4)]},
        "other_package": {
            200: [b"\1" + receipt.guarantee.encode(), b"\2" + receipt.certificate.encode()]
        },
        "garbage": {200: [b"\1\2\3"]},
    }[fault]
    package = devnet.build_package(1, fault.encode())
    async with (
        devnet.mock_validators(devnet.get_guarantor_indices(1)[:1], replies) as (network, kinds),
        Client(network) as client,
    ):
        report = (await client.submit_package(package)).report
    assert report.package_hash == package.hash
    assert kinds[0] == 200


@pytest.mark.parametrize("forged_status", ["guarantee", "certificate"])
async def test_forged_status_is_not_reported(devnet, published_package, receipt, forged_status):
    guarantee, certificate = receipt.guarantee, receipt.certificate
    guarantees: list[Guarantee] = []
    if forged_status == "guarantee":
        guarantee = replace(guarantee, signatures=guarantee.signatures[:1])
    else:
        certificate = replace(certificate, assurances=certificate.assurances[:6])
    replies = {200: [b"\1" + guarantee.encode(), b"\2" + certificate.encode()]}
    async with (
        devnet.mock_validators(devnet.get_guarantor_indices(1), replies) as (network, _),
        Client(network) as client,
    ):
        with pytest.raises(UnavailableError, match="signatures, expected at least"):
            await client.submit_package(
                published_package, timeout_secs=1.5, on_guarantee=guarantees.append
            )
    assert bool(guarantees) == (forged_status == "certificate")


async def test_permanent_refusal_is_raised(devnet, client):
    package = build_package(devnet.network, Ed25519PrivateKey.from_private_bytes(bytes(32)), 0, b"")
    with pytest.raises(RefusedError) as raised:
        await client.submit_package(package)
    assert raised.value.reason == Reason.UNAUTHORIZED


async def test_unknown_package_is_unavailable(client):
    with pytest.raises(UnavailableError, match="is unknown"):
        await client.find_guarantee(bytes(32))


async def test_peer_with_another_key_is_rejected(devnet):
    validator = replace(devnet.get_validator(0), ed25519=devnet.get_validator(1).ed25519)
    with pytest.raises(InvalidDataError, match="does not hold key"):
        await Connection.dial(devnet.network.id, validator)


async def test_invalid_arguments_are_rejected(devnet, client, receipt):
    with pytest.raises(ValueError, match="the maximum is"):
        devnet.build_package(0, bytes(MAX_FILE_SIZE + 1))
    with pytest.raises(ValueError, match="core is 3"):
        devnet.build_package(3, b"")
    with pytest.raises(ValueError, match="outside 131 exports"):
        await client.fetch_segments(receipt.guarantee, [131])


def test_files_saved_with_a_byte_order_mark_and_crlf_are_read(devnet, tmp_path):
    for path in (devnet.network_path, devnet.key_path):
        (tmp_path / path.name).write_text(path.read_text(), "utf-8-sig", newline="\r\n")
    assert Network.load(tmp_path / "network.json") == devnet.network
    assert load_key(tmp_path / "builder.key").public_key() == devnet.key.public_key()


async def test_shards_are_read_while_a_guarantor_is_still_dialed(
    client: Client, receipt: Receipt, published_data: bytes, monkeypatch: pytest.MonkeyPatch
) -> None:
    guarantors = client.network.get_guarantors(receipt.report.core, receipt.guarantee.slot).values()
    dial = Connection.dial

    async def dial_without_timeout(network_id: bytes, validator: Validator) -> Connection:
        if validator in guarantors:
            await asyncio.Event().wait()
        return await dial(network_id, validator)

    monkeypatch.setattr(Connection, "dial", dial_without_timeout)
    query_validator = client._peers.query_validator
    monkeypatch.setattr(
        client._peers, "query_validator", partial(query_validator, timeout_secs=600)
    )
    async with asyncio.timeout(120):
        assert await client.fetch_file(receipt.guarantee) == published_data
        await client.describe_package(receipt.guarantee)


async def count_concurrent_reads(reads, min_active_count):
    """Runs each read ten times, and returns the results and the most reads that ran at once.

    No read proceeds until `min_active_count` are active, whatever the time of each reply.
    """
    active_count, max_active_count, is_saturated = 0, 0, asyncio.Event()

    async def count_read(read, *arguments, **options):
        nonlocal active_count, max_active_count
        active_count += 1
        max_active_count = max(max_active_count, active_count)
        if active_count == min_active_count:
            is_saturated.set()
        try:
            await is_saturated.wait()
            return await read(*arguments, **options)
        finally:
            active_count -= 1

    with patch("coreguard.client.run_with_clock_sync", count_read):
        async with asyncio.timeout(120):
            results = await asyncio.gather(*(read() for read in reads for _ in range(10)))
    return results, max_active_count


async def test_concurrent_reads_wait_before_they_send_requests(
    client: Client, receipt: Receipt, published_data: bytes
) -> None:
    guarantee = receipt.guarantee
    small_reads: list[Callable[[], Awaitable[object]]] = [
        partial(client.find_guarantee, receipt.report.package_hash),
        partial(client.collect_receipt, guarantee),
        partial(client.describe_package, guarantee),
    ]
    for read in small_reads:
        assert (await count_concurrent_reads([read], 8))[1] == 8

    # Each of these takes three of the eight permits, so the peak of a mix depends on timing.
    read_bundle = partial(client.fetch_bundle, guarantee)
    read_file = partial(client.fetch_file, guarantee)
    for read in (read_bundle, read_file):
        assert (await count_concurrent_reads([read], 2))[1] == 2

    results, max_count = await count_concurrent_reads([read_bundle, *small_reads, read_file], 2)
    assert results[-10:] == [published_data] * 10
    assert max_count <= 8


@pytest.mark.parametrize(("segment_count", "expected_attempt_count"), [(3000, 3), (1, 5)])
async def test_reads_succeed_on_a_link_that_carries_one_reply_at_a_time(
    client: Client, receipt: Receipt, segment_count: int, expected_attempt_count: int
) -> None:
    link, attempt_count, time_secs = asyncio.Lock(), 0, 0

    async def receive_reply(*_, **__):
        nonlocal attempt_count, time_secs
        attempt_count += 1
        is_starved = link.locked()
        async with link:
            if is_starved:
                raise UnavailableError("no data for 15.0 s")
            await asyncio.sleep(0)
            time_secs += 20
            for callback in get_progress_callbacks():
                callback(1 << 20)
            return []

    with (
        patch("coreguard.client.run_with_clock_sync", receive_reply),
        patch("coreguard.read_limiter.monotonic", lambda: time_secs),
    ):
        reads = [client.fetch_segments(receipt.guarantee, [0] * segment_count) for _ in range(3)]
        assert await asyncio.gather(*reads) == [[]] * 3
    assert attempt_count == expected_attempt_count


async def test_report_check_does_not_wait_for_reads(devnet: Deployment, client: Client) -> None:
    package = devnet.build_package(0, b"beside reads")
    async with client._read_limiter.acquire_permits(8):
        receipt = await client.submit_package(
            package, timeout_secs=30, report_check=client.compute_report
        )
    assert receipt.report.package_hash == package.hash
