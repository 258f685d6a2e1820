"""One Python task closes and reopens a journal, while another task submits PVM packages.

Nothing else uses that journal, so it must open. In the control, the packages have no program.
"""

from support import IS_CONTROL, get_program_path, require

SCRIPT = """
import asyncio, sys
from pathlib import Path
from coreguard import Client, Journal, Network, Program, build_package, load_key

async def submit_packages(client):
    key, blob = load_key("builder-0.key"), Path(sys.argv[1]).read_bytes()
    program = None if sys.argv[2] == "True" else Program(blob, export_count=0, payload=b"world")
    for index in range(100):
        package = build_package(client.network, key, 0, bytes([index]), program=program)
        await client.submit_package(package)

async def main():
    async with Client(Network.load("network.json")) as client:
        submissions = asyncio.create_task(submit_packages(client))
        while not submissions.done():
            try:
                with Journal("journal"):
                    await asyncio.sleep(0.002)
            except BlockingIOError as error:
                print(error)
                await asyncio.sleep(0.05)
        await submissions

asyncio.run(main())
"""


def test_pvm_worker_keeps_journal_locked(cluster):
    cluster.start()
    result = cluster.run_python(SCRIPT, get_program_path("hello"), IS_CONTROL)
    require(result.status == 0, result.stderr)
    errors = result.stdout.splitlines()
    assert not errors, f"{len(errors)} opens failed during 100 submissions: {errors[0]}"
