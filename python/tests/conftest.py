"""One devnet for the whole run, and one package that it has certified."""

import asyncio

import pytest
from harness import generate_data, start_devnet

from coreguard import SEGMENT_SIZE, Client


@pytest.fixture(autouse=True)
def _disable_random_order(monkeypatch):
    """Makes the client try validators in ascending index order."""
    monkeypatch.setattr("random.random", lambda: 0)


@pytest.fixture(scope="session")
def devnet():
    # Nine validators give an unbalanced erasure tree. No rotation happens during the run.
    with start_devnet(validators=9, slot_ms=1000, rotation_slots=600) as deployment:
        yield deployment


@pytest.fixture(scope="session")
def published_data():
    """131 exports, which need three proof pages. The last export is partly padding."""
    return generate_data(130 * SEGMENT_SIZE + 77)


@pytest.fixture(scope="session")
def published_package(devnet, published_data):
    return devnet.build_package(1, published_data)


@pytest.fixture(scope="session")
def receipt(devnet, published_package):
    async def submit_package():
        async with Client(devnet.network) as client:
            return await client.submit_package(published_package)

    return asyncio.run(submit_package())


@pytest.fixture
async def client(devnet):
    async with Client(devnet.network) as client:
        yield client
