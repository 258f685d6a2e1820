"""Validators that have moved, and announce their addresses."""

import asyncio
from contextlib import closing
from dataclasses import replace
from typing import Any

import pytest
from harness import Deployment, generate_data, reserve_port, start_devnet

from coreguard import Client, InvalidDataError, UnavailableError
from coreguard.addresses import Announcement, Dialer
from coreguard.codec import encode_blob, encode_int, encode_option
from coreguard.failover import wait_for_signable_slot
from coreguard.transport import SILENCE_TIMEOUT_SECS, get_alternative_name


def move_validator(devnet: Deployment, index: int, host: str) -> str:
    """Configures the stopped validator `index` for another port, and returns its new address."""
    port = reserve_port()
    path = devnet.directory / f"validator-{index}/config.toml"
    lines = [line for line in path.read_text().splitlines() if "listen_address" not in line]
    settings = f'[settings]\npublic_address = "{host}:{port}"'
    text = "\n".join([f'listen_address = "127.0.0.1:{port}"', *lines])
    path.write_text(text.replace("[settings]", settings))
    return f"{host}:{port}"


def sign_announcement(devnet: Deployment, sequence: int, address: bytes | None) -> Announcement:
    """Returns an announcement of validator 0."""
    option = encode_option(None if address is None else encode_blob(address))
    message = b"coreguard_address" + devnet.network.id + encode_int(sequence, 8) + option
    signature = devnet.load_validator_key(0).sign(message)
    return Announcement(devnet.get_validator(0).ed25519, sequence, address, signature)


async def test_a_core_stays_usable_after_all_its_guarantors_have_moved() -> None:
    with start_devnet(validators=6, slot_ms=1000, rotation_slots=600) as devnet:
        indices, data = devnet.get_guarantor_indices(0), generate_data(5_000)
        async with Client(devnet.network) as connected_client:
            await connected_client.submit_package(devnet.build_package(0, b"before the move"))
            devnet.kill_validators(indices)
            for index, host in zip(indices, ["127.0.0.1", "localhost", "localhost"], strict=True):
                move_validator(devnet, index, host)
            with devnet.start_nodes(indices):
                # A restarted guarantor signs no package that is anchored before its start.
                async with Client(devnet.network) as status_client:
                    deadline = asyncio.get_running_loop().time() + 60
                    await wait_for_signable_slot(status_client._peers, 0, deadline)
                receipt = await connected_client.submit_package(devnet.build_package(0, data))
                async with Client(devnet.network) as new_client:
                    # A quorum includes at least two of the moved validators.
                    collected = await new_client.collect_receipt(receipt.guarantee)
                    assert await new_client.fetch_file(collected.guarantee) == data


def test_only_a_signed_higher_sequence_changes_the_address(devnet: Deployment) -> None:
    dialer, validator = Dialer(lambda: devnet.network), devnet.get_validator(0)
    older, newer = (sign_announcement(devnet, n, b"127.0.0.1:%d" % n) for n in (1, 2))
    dialer.insert_announcements([newer, older])
    with pytest.raises(InvalidDataError, match="bad signature"):
        dialer.insert_announcements([replace(older, sequence=3)])
    assert dialer.get_address(validator) == newer.address
    dialer.insert_announcements([sign_announcement(devnet, 3, None)])
    assert dialer.get_address(validator) is None


@pytest.mark.parametrize("address", [b"", b"localhost", b"localhost:70000", b"\xff:1", b"a..b:1"])
async def test_a_malformed_address_only_makes_its_validator_unavailable(
    devnet: Deployment, address: bytes
) -> None:
    with closing(Dialer(lambda: devnet.network)) as dialer:
        dialer.insert_announcements([sign_announcement(devnet, 1, address)])
        async with asyncio.timeout(30):
            with pytest.raises(UnavailableError, match="cannot resolve"):
                await dialer.dial(devnet.get_validator(0))
            (await dialer.dial(devnet.get_validator(1))).disconnect()


async def test_a_bootstrap_peer_suffices_after_all_validators_have_moved() -> None:
    with start_devnet(validators=6, slot_ms=1000, rotation_slots=600) as devnet:
        data = generate_data(5_000)
        async with Client(devnet.network) as client:
            receipt = await client.submit_package(devnet.build_package(0, data))
        devnet.kill_validators([0, 1, 2])
        addresses = [move_validator(devnet, index, "127.0.0.1") for index in (0, 1, 2)]

        def has_saved_addresses(index: int) -> bool:
            path = devnet.directory / f"validator-{index}/data/state/addresses"
            return path.exists() and all(each.encode() in path.read_bytes() for each in addresses)

        async def wait_for_addresses(indices: list[int]) -> None:
            async with asyncio.timeout(120):
                for index in indices:
                    while not has_saved_addresses(index):
                        await asyncio.sleep(0.1)

        with devnet.start_nodes([0, 1, 2]):
            await wait_for_addresses([3, 4, 5])
            devnet.kill_validators([3, 4, 5])
            addresses += [move_validator(devnet, index, "127.0.0.1") for index in (3, 4, 5)]
            with devnet.start_nodes([3, 4, 5]):
                await wait_for_addresses([0])
                async with Client(devnet.network) as client:
                    with pytest.raises(UnavailableError, match="no validator answered"):
                        await client.find_guarantee(receipt.guarantee.report.package_hash)
                peer = f"{get_alternative_name(devnet.get_validator(0).ed25519)}@{addresses[0]}"
                async with Client(devnet.network, bootstrap_peers=[peer]) as client:
                    assert await client.fetch_file(receipt.guarantee) == data


@pytest.mark.parametrize(
    "peer", ["", "127.0.0.1:1", "{id}", "{id}@localhost:1", "{id}@127.0.0.1:0", "{id}a@127.0.0.1:1"]
)
def test_a_malformed_bootstrap_peer_is_refused(devnet: Deployment, peer: str) -> None:
    peer_id = get_alternative_name(devnet.get_validator(0).ed25519)
    with pytest.raises(ValueError, match="is not ID@IP:PORT"):
        Client(devnet.network, bootstrap_peers=[peer.format(id=peer_id)])


async def test_a_slow_lookup_delays_only_the_first_dial(
    devnet: Deployment, monkeypatch: pytest.MonkeyPatch
) -> None:
    loop, validator = asyncio.get_running_loop(), devnet.get_validator(0)
    getaddrinfo, delays = loop.getaddrinfo, [SILENCE_TIMEOUT_SECS + 1, 3_600]

    async def resolve_slowly(host: str, *arguments: Any, **options: Any) -> Any:
        await asyncio.sleep(delays.pop(0))
        return await getaddrinfo("127.0.0.1", *arguments, **options)

    monkeypatch.setattr(loop, "getaddrinfo", resolve_slowly)
    with closing(Dialer(lambda: devnet.network)) as dialer:
        dialer.insert_announcements([sign_announcement(devnet, 1, b"slow:%d" % validator.port)])
        for _ in range(2):
            (await dialer.dial(validator)).disconnect()
