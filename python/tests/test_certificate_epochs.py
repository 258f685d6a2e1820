"""The epoch of a collected certificate, if the local clock is past the package's retention."""

from unittest.mock import AsyncMock, MagicMock

import pytest
from harness import Deployment

from coreguard import UnavailableError, certificate


async def test_fast_clock_does_not_choose_the_epoch_of_a_certificate(
    devnet: Deployment, monkeypatch: pytest.MonkeyPatch
) -> None:
    parameters, guarantee = devnet.network.parameters, MagicMock(slot=0)
    guarantee.report.anchor_slot = 0
    end_slot = parameters.get_retention_end_slot(0)
    peers = MagicMock(
        fetch_current_epoch=AsyncMock(return_value=parameters.get_epoch(end_slot) + 5),
        fetch_latest_epoch=AsyncMock(side_effect=lambda epoch: epoch),
    )
    peers.network.parameters = parameters
    fetch_slot, collect_assurances = AsyncMock(return_value=end_slot - 1), AsyncMock()
    monkeypatch.setattr(certificate, "fetch_confirmed_slot", fetch_slot, raising=False)
    monkeypatch.setattr(certificate, "_collect_assurances", collect_assurances)

    await certificate.collect_receipt(peers, guarantee)
    assert collect_assurances.call_args.args[2] == parameters.get_epoch(end_slot - 1)

    fetch_slot.return_value = end_slot
    with pytest.raises(UnavailableError, match=f"ended in slot {end_slot}"):
        await certificate.collect_receipt(peers, guarantee)
