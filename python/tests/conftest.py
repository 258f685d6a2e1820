"""One devnet for the whole run, and one package that it has certified."""

import asyncio
from pathlib import Path
from tempfile import TemporaryDirectory

import pytest
from harness import Deployment, generate_data, start_cli

from coreguard import SEGMENT_SIZE, Client


@pytest.fixture(autouse=True)
def _disable_random_order(monkeypatch):
    """Makes the client try validators in ascending index order."""
    monkeypatch.setattr("coreguard.client.random.random", lambda: 0)


@pytest.fixture(scope="session")
def devnet():
    # Nine validators give an unbalanced erasure tree. No rotation happens during the run.
    options = {"validators": 9, "slot_ms": 1000, "rotation_slots": 600, "tickets_per_validator": 0}
    with (
        TemporaryDirectory() as directory,
        start_cli("devnet", dir=directory, **options) as process,
    ):
        assert process.stdout.readline().startswith("ready")
        yield Deployment(Path(directory))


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
