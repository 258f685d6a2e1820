"""One devnet for each module, and one package that it has certified."""

import asyncio

import pytest
from harness import generate_data, start_devnet

from coreguard import SEGMENT_SIZE, Client


@pytest.fixture(scope="module")
def devnet():
    # Tests assume that no signing window ends. That holds for 600 s, so each module has its own.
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
            return await client.submit_package(published_package)

    return asyncio.run(submit_package())


@pytest.fixture
async def client(devnet):
    async with Client(devnet.network) as client:
        yield client
