"""One devnet for each module, and one package that it has certified."""

import asyncio

import pytest
from harness import generate_data, start_devnet

from coreguard import SEGMENT_SIZE, Client


@pytest.fixture(autouse=True)
def _disable_random_order(monkeypatch):
    """Makes the client try validators in ascending index order."""
    monkeypatch.setattr("random.random", lambda: 0)


@pytest.fixture(scope="module")
def devnet():
    # Nine validators give an unbalanced erasure tree. Tests assume that no rotation happens and no
    # signing window ends. That holds for 600 s, which is too short for the whole run.
    with start_devnet(validators=9, slot_ms=1000, rotation_slots=600) as deployment:
        yield deployment


@pytest.fixture(scope="session")
def published_data():
    """131 exports, which need three proof pages. The last export is partly padding."""
    return generate_data(130 * SEGMENT_SIZE + 77)


@pytest.fixture(scope="module")
def published_package(devnet, published_data):
    return devnet.build_package(1, published_data)


@pytest.fixture(scope="module")
def receipt(devnet, published_package):
    async def submit_package():
        async with Client(devnet.network) as client:
            receipt = await client.submit_package(published_package)
        await devnet.wait_for_all_holders(receipt.report)
        return receipt

    return asyncio.run(submit_package())


@pytest.fixture
async def client(devnet):
    async with Client(devnet.network) as client:
        yield client
