"""Submission and reads."""

import asyncio
import logging
import pickle
from dataclasses import replace

import pytest
from harness import BINARY, generate_data, run_cli, start_devnet

from coreguard import (
    MAX_FILE_SIZE,
    SEGMENT_SIZE,
    Client,
    Guarantee,
    InvalidDataError,
    Network,
    OutcomeUnknownError,
    UnavailableError,
    load_key,
)


@pytest.mark.parametrize("size", [0, 1, 2 * SEGMENT_SIZE, 65 * SEGMENT_SIZE, MAX_FILE_SIZE])
async def test_file_round_trip(devnet, client, size):
    data = generate_data(size)
    guarantees: list[Guarantee] = []
    package = devnet.build_package(size % 2 * 2, data)
    receipt = await client.submit_package(package, on_guarantee=guarantees.append)
    # Each guarantor may combine another pair of signatures.
    assert guarantees[-1].report == receipt.guarantee.report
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
    segments[0].verify(receipt.report.segments_root)
    with pytest.raises(InvalidDataError, match="segment 1 is not in root"):
        replace(segments[0], index=1).verify(receipt.report.segments_root)


async def test_concurrent_reads_all_succeed(client, receipt, published_data):
    reads = (client.fetch_file(receipt.guarantee, from_shards=bool(i % 2)) for i in range(100))
    assert await asyncio.gather(*reads) == [published_data] * 100


async def test_receipt_of_another_clients_package_is_awaited(devnet, client):
    package = devnet.build_package(0, b"watched")
    async with Client(devnet.network, binary=BINARY) as other:
        watched, submitted = await asyncio.gather(
            other.wait_for_receipt(package.hash, 0), client.submit_package(package)
        )
        assert watched.report == submitted.report
        with pytest.raises(OutcomeUnknownError):
            await other.wait_for_receipt(package.hash, 1, timeout_secs=2)


async def test_unknown_package_is_unavailable(client):
    with pytest.raises(UnavailableError, match="no validator knows"):
        await client.find_guarantee(bytes(32))


async def test_altered_guarantee_is_invalid(client, receipt):
    encoding = receipt.guarantee.encode().replace(receipt.report.segments_root, bytes(32))
    with pytest.raises(InvalidDataError, match="signature"):
        await client.fetch_file(replace(receipt.guarantee, _encoding=encoding))


async def test_invalid_arguments_are_rejected(devnet, client, receipt):
    with pytest.raises(ValueError, match="the maximum is"):
        devnet.build_package(0, bytes(MAX_FILE_SIZE + 1))
    with pytest.raises(ValueError, match="core is 3"):
        devnet.build_package(3, b"")
    with pytest.raises(ValueError, match="core is 3"):
        await client.list_packages(3)
    for index in (-1, 1 << 15, 1 << 16):
        with pytest.raises(ValueError, match=r"segment.index"):
            devnet.build_package(0, b"", imports=[(bytes(32), index)])
    with pytest.raises(ValueError, match="export count 131"):
        await client.fetch_segments(receipt.guarantee, [131])


@pytest.mark.parametrize("peer", ["", "127.0.0.1:1", "{id}", "{id}@localhost:1", "{id}a@[::1]:1"])
def test_malformed_bootstrap_peer_is_refused(devnet, peer):
    with pytest.raises(ValueError, match="is not ID@IP:PORT"):
        Client(devnet.network, bootstrap_peers=[peer.format(id="e" + "a" * 52)])


def test_files_saved_with_a_byte_order_mark_and_crlf_are_read(devnet, tmp_path):
    for path in (devnet.network_path, devnet.key_path):
        (tmp_path / path.name).write_text(path.read_text(), "utf-8-sig", newline="\r\n")
    assert Network.load(tmp_path / "network.json").id == devnet.network.id
    assert load_key(tmp_path / "builder.key").public_key() == devnet.key.public_key()


@pytest.mark.parametrize("load_file", [Network.load, load_key])
def test_invalid_or_absent_file_is_named(tmp_path, load_file):
    with pytest.raises(FileNotFoundError, match="input-file"):
        load_file(path := tmp_path / "input-file")
    for contents in (b"", b"{}", b"0x12", b"\xff"):
        path.write_bytes(contents)
        with pytest.raises(InvalidDataError, match="input-file is not a"):
            load_file(path)


def test_key_that_is_passed_as_a_path_is_not_quoted(devnet):
    secret = devnet.key_path.read_text().strip()
    with pytest.raises(FileNotFoundError) as raised:
        load_key(secret)
    assert secret[2:] not in str(raised.value)


def test_values_are_picklable(devnet, published_package, receipt):
    assert pickle.loads(pickle.dumps((published_package, receipt))) == (published_package, receipt)
    assert pickle.loads(pickle.dumps(devnet.network)).id == devnet.network.id


async def test_exception_of_a_logging_filter_does_not_block_later_calls(caplog):
    records: list[logging.LogRecord] = []

    def raise_error(record: logging.LogRecord) -> bool:
        records.append(record)
        raise ValueError("the filter has failed")

    caplog.set_level(logging.INFO, "coreguard")
    logging.getLogger("coreguard").addFilter(raise_error)
    try:
        with start_devnet(validators=6, slot_ms=500) as devnet:
            devnet.kill_validators(range(6))
            async with Client(devnet.network) as client:
                submission = client.submit_package(devnet.build_package(0, b"x"), timeout_secs=10)
                with pytest.raises(OutcomeUnknownError):
                    await asyncio.wait_for(submission, 60)
    finally:
        logging.getLogger("coreguard").removeFilter(raise_error)
    assert records


async def test_failure_of_a_guarantor_is_logged(caplog):
    caplog.set_level(logging.INFO, "coreguard")
    with start_devnet(validators=6, slot_ms=500) as devnet:
        devnet.kill_validators(range(6))
        async with Client(devnet.network) as client:
            with pytest.raises(OutcomeUnknownError):
                await client.submit_package(devnet.build_package(0, b"unsent"), timeout_secs=10)
    records = [each for each in caplog.records if each.getMessage().startswith("validator ")]
    assert {(each.name, each.levelname) for each in records} == {("coreguard", "INFO")}
