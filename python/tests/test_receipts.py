"""Receipt files: exchange with the CLI, damage, and validators that `network.json` lacks."""

import pytest
from harness import Deployment, generate_data, run_cli, write_desired_state

from coreguard import Client, InvalidDataError, UnconfirmedReceiptError, verify_receipt


def test_verifies_receipt_of_cli(devnet):
    data = generate_data(9_000)
    result, contents = devnet.submit_with_cli(2, data)
    receipt = verify_receipt(devnet.network, contents)
    assert f"0x{receipt.report.hash.hex()}" == result["report_hash"]
    assert receipt.encode() == contents
    receipt.report.verify_file(data)
    for other_data in (data + b"\0", data[::-1]):
        with pytest.raises(InvalidDataError, match="published other data"):
            receipt.report.verify_file(other_data)


def test_truncated_receipt_is_rejected(devnet, receipt):
    with pytest.raises(InvalidDataError, match="checksum"):
        verify_receipt(devnet.network, receipt.encode()[:-1])


async def test_collected_receipt_verifies_with_the_cli(devnet, client, receipt, published_data):
    guarantee = await client.find_certified_guarantee(receipt.report.package_hash)
    result = devnet.verify_with_cli(await client.collect_receipt(guarantee), published_data)
    assert result["report_hash"] == f"0x{receipt.report.hash.hex()}"


async def test_receipt_of_a_successor_needs_confirmed_records(tmp_path):
    rollups, *entries = write_desired_state(tmp_path, 7).split("[[validators]]")
    network_path, state_path = tmp_path / "network.json", tmp_path / "desired-state.toml"
    options = {"key": tmp_path / "authority.key", "desired_state": state_path}
    parameters = {"slot_ms": 1000, "rotation_slots": 1, "epoch_slots": 2, "horizon_epochs": 2}
    run_cli("keygen", output=options["key"])
    state_path.write_text("[[validators]]".join([rollups, *entries[:6]]))
    run_cli(
        "network", "create", output=network_path, tickets_per_validator=0, **parameters, **options
    )
    deployment = Deployment(tmp_path)
    network = deployment.network
    with deployment.start_nodes([*range(1, 7)]):
        # Validator 6 takes the index of validator 5, and completes each quorum without validator 0.
        with deployment.start_nodes([0]):
            # The authority defers a replacement until the ledger runs.
            await deployment.wait_for_ledger()
            state_path.write_text("[[validators]]".join([rollups, *entries[:5], entries[6]]))
            authority = ("network", "authority", "--once", "--ignore-incomplete-successors")
            run_cli(*authority, network=network_path, horizon_epochs=100, **options)
            await deployment.wait_for_slot(network.parameters.get_current_slot() + 16)
        async with Client(network) as client:
            receipt = await client.submit_package(deployment.build_package(0, b"replaced"))
        contents = receipt.encode()
        with pytest.raises(UnconfirmedReceiptError, match="retired authority key"):
            verify_receipt(network, contents)
        assert verify_receipt(network, contents, allow_unconfirmed=True) == receipt
        async with Client(network) as client:
            assert await client.verify_receipt(contents) == receipt
        async with Client(network) as client:
            await client.fetch_schedule()
            assert verify_receipt(client.network, contents) == receipt
