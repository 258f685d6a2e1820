"""Hedging follows the bytes that arrive, and busy validators are retried."""

import asyncio
from collections import Counter

import pytest

from coreguard import BusyError, Reason, RefusedError
from coreguard.hedging import run_hedged
from coreguard.progress import get_progress_callbacks

REPLY_SIZE = 2_000


async def download(monkeypatch, rates):
    """Returns the winning source, and the bytes of each. A rate is per turn of the event loop."""
    monkeypatch.setattr("coreguard.hedging._SAMPLE_INTERVAL_SECS", 20)
    sizes, turn_counts = Counter[int](), Counter[int]()
    loop = asyncio.get_running_loop()
    start_time = loop.time()

    async def fetch_result(source):
        for _ in range(REPLY_SIZE // rates[source]):
            await asyncio.sleep(0)
            turn_counts[source] += 1
            sizes[source] += rates[source]
            for callback in get_progress_callbacks():
                callback(rates[source])
        return source

    with monkeypatch.context() as patches:
        patches.setattr(loop, "time", lambda: start_time + turn_counts.total())
        [winner] = await run_hedged(range(len(rates)), fetch_result)
    return winner, sizes


async def test_equally_slow_sources_duplicate_few_bytes(monkeypatch):
    winner, sizes = await download(monkeypatch, [1, 1, 1])
    assert winner == 0
    assert sizes.total() < 1.1 * REPLY_SIZE


async def test_slow_source_is_replaced_by_a_fast_one(monkeypatch):
    winner, _ = await download(monkeypatch, [1, 20])
    assert winner == 1


async def test_busy_validators_are_retried_and_then_named(client, monkeypatch):
    monkeypatch.setattr("coreguard.peers._BUSY_RETRY_SECS", 0.001)
    peers, request_counts = client._peers, Counter[int]()
    holders, refusal_count = await peers.fetch_holders(0), 3

    async def request_shard(_, index):
        request_counts[index] += 1
        if request_counts[index] <= refusal_count:
            raise RefusedError(Reason.OVERLOADED, 0)
        return b""

    shards = await peers.collect_shards(holders, 0, request_shard)
    assert len(shards) == client.network.parameters.recovery_threshold
    refusal_count = 10**9
    monkeypatch.setattr("coreguard.peers._BUSY_TIMEOUT_SECS", 0.05)
    with pytest.raises(BusyError, match="9 validators are overloaded"):
        await peers.collect_shards(holders, 0, request_shard)
