"""Files of any size."""

import pytest
from cryptography.hazmat.primitives.asymmetric.ed25519 import Ed25519PrivateKey
from harness import generate_data, run_cli

from coreguard import (
    MAX_FILE_SIZE,
    FileProgress,
    InvalidDataError,
    verify_file_receipt,
    verify_receipt,
)


class CrashError(Exception):
    pass


def raise_crash(_progress):
    raise CrashError


async def test_large_file_resumes_and_is_read_by_both_clients(devnet, client, tmp_path):
    path, receipt_path, copy_path = (tmp_path / name for name in ("file", "receipt", "copy"))
    data = generate_data(2 * MAX_FILE_SIZE + 1)
    path.write_bytes(data)
    with pytest.raises(CrashError):
        await client.submit_file(devnet.key, path, receipt_path, cores=[2], on_progress=raise_crash)
    assert not receipt_path.exists()

    events: list[FileProgress] = []
    receipt = await client.submit_file(
        devnet.key, path, receipt_path, cores=[0, 1], on_progress=events.append
    )
    assert (len(events), events[-1]) == (3, (len(data), len(data)))
    assert (await client.find_guarantee(receipt.package_hashes[0])).report.core == 2
    assert receipt.builder == devnet.key.public_key().public_bytes_raw()
    assert sorted(tmp_path.iterdir()) == [path, receipt_path]
    assert verify_file_receipt(devnet.network, receipt_path, path) == receipt
    assert run_cli("verify", receipt_path, network=devnet.network_path, file=path)["is_valid"]

    assert await client.download_file(receipt_path, copy_path) == len(data)
    assert copy_path.read_bytes() == data
    await client.download_file(receipt_path, copy_path, offset=MAX_FILE_SIZE - 1, length=2)
    assert copy_path.read_bytes() == data[MAX_FILE_SIZE - 1 :][:2]
    with pytest.raises(InvalidDataError, match="differs from the published one"):
        verify_file_receipt(devnet.network, receipt_path, copy_path)
    receipt_path.write_bytes(receipt_path.read_bytes()[:-1])
    with pytest.raises(InvalidDataError, match="its table requires"):
        await client.download_file(receipt_path, copy_path)


async def test_small_file_has_a_plain_receipt_and_bad_arguments_lose_nothing(
    devnet, client, tmp_path
):
    path, receipt_path = tmp_path / "file", tmp_path / "receipt"
    path.write_bytes(b"block")
    await client.submit_file(devnet.key, path, receipt_path)
    with pytest.raises(ValueError, match="two arguments"):
        await client.submit_file(devnet.key, path, path)
    with pytest.raises(ValueError, match="two arguments"):
        await client.download_file(receipt_path, receipt_path)
    with pytest.raises(ValueError, match="not authorized on any core"):
        await client.submit_file(Ed25519PrivateKey.generate(), path, receipt_path)
    with pytest.raises(FileNotFoundError):
        await client.submit_file(devnet.key, tmp_path / "missing", receipt_path)
    for offset, message in [(6, "not within"), (-1, "negative")]:
        with pytest.raises(ValueError, match=message):
            await client.download_file(receipt_path, path, offset=offset)
    assert sorted(tmp_path.iterdir()) == [path, receipt_path]
    verify_receipt(devnet.network, receipt_path.read_bytes()).report.verify_file(path.read_bytes())

    output_path = tmp_path / "output"
    for original_path, kind in [(devnet.key_path, "key"), (devnet.network_path, "network")]:
        output_path.write_bytes(contents := original_path.read_bytes())
        with pytest.raises(FileExistsError, match=f"it is a {kind} file"):
            await client.submit_file(devnet.key, path, output_path)
        with pytest.raises(FileExistsError, match=f"it is a {kind} file"):
            await client.download_file(receipt_path, output_path)
        assert output_path.read_bytes() == contents
