"""A timeout cancels a Python task while it enters `async with ChainSubmitter(...)`.

The caller keeps the `TimeoutError`, as a retry loop does, and opens the chain again 200 ms later.
In the control, the same timeouts start after the entry.
"""

from support import IS_CONTROL, require

SCRIPT = """
import asyncio, sys
from coreguard import ChainSubmitter, Client, Network, load_key

async def run_chain(client, key, path, timeout_secs):
    is_control = sys.argv[1] == "True"
    async with asyncio.timeout(None if is_control else timeout_secs) as timeout:
        async with ChainSubmitter(client, key, 0, journal_path=path):
            if is_control:
                timeout.reschedule(asyncio.get_running_loop().time() + timeout_secs)
            await asyncio.sleep(60)

async def main():
    key = load_key("builder-0.key")
    async with Client(Network.load("network.json")) as client:
        for index in range(100):
            path = f"chain-{index}.journal"
            try:
                await run_chain(client, key, path, 0.0001 * 1.05**index)
            except TimeoutError as error:
                last_error = error
            await asyncio.sleep(0.2)
            try:
                async with ChainSubmitter(client, key, 0, journal_path=path):
                    pass
            except BlockingIOError as error:
                print(error)

asyncio.run(main())
"""


def test_cancelled_start_keeps_chain_journal_locked(cluster):
    cluster.start()
    result = cluster.run_python(SCRIPT, IS_CONTROL)
    require(result.status == 0, result.stderr)
    errors = result.stdout.splitlines()
    assert not errors, f"{len(errors)} of 100 journals did not open: {errors[0]}"
