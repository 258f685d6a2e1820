"""The Python client must be able to read after all validators of `network.json` have left.

All six validators move to new addresses, one at a time, as "Move a validator" describes. Replacing
them has the same result, but takes longer. A client then needs a bootstrap peer. The script passes
one to any parameter of `Client` whose name contains `bootstrap`. With `--control`, one validator
keeps its address.
"""

import asyncio
import inspect
import re
import signal
import subprocess

from coreguard import Client, CoreguardError
from harness import BINARY, IS_CONTROL, ManagedNetwork, require, run_script


async def main():
    with ManagedNetwork(slot_ms=500, epoch_slots=10, rotation_slots=5) as network:
        await network.wait_until_ready(range(6))
        await asyncio.sleep(1)
        package = network.build_package(0, b"block 1")
        async with Client(network.network) as client:
            await client.submit_package(package)
        command = [BINARY, "network", "peers", "--network", network.network_path]
        peers = subprocess.check_output(command, text=True, timeout=60)
        peer_id = re.search(rf"(\S+)@127.0.0.1:{network.base_port}", peers)[1]
        peer = f"{peer_id}@127.0.0.1:{network.base_port + 10}"
        for index in range(5 if IS_CONTROL else 6):
            old_address, new_address = (
                f"127.0.0.1:{network.base_port + index + n}" for n in (0, 10)
            )
            network.stop_validator(index, signal.SIGTERM)
            path = network.directory / f"validator-{index}/config.toml"
            settings = f'[settings]\npublic_address = "{new_address}"\n'
            path.write_text(path.read_text().replace(old_address, new_address) + settings)
            network.validator_entries[index] = network.validator_entries[index].replace(
                old_address, new_address
            )
            network.write_desired_state()
            network.start_validator(index)
            await network.wait_until_ready([index + 10])
            await asyncio.sleep(2)

        exit_status, output = await network.run_cli(
            "fetch",
            "file",
            "--package",
            f"0x{package.hash.hex()}",
            "--output",
            network.directory / "copy",
            "--bootstrap-peer",
            peer,
        )
        require(exit_status == 0, f"the CLI cannot read the package: {output}")
        print("CLI with --bootstrap-peer: ok")
        options = {
            name: [peer] for name in inspect.signature(Client).parameters if "bootstrap" in name
        }
        try:
            async with Client(network.network, **options) as client:
                data = await client.fetch_file(await client.find_guarantee(package.hash))
        except CoreguardError as error:
            return (
                True,
                f"Client has the bootstrap options {list(options)}; {type(error).__name__}: {error}",
            )
        return data != b"block 1", f"Python read {data!r}"


run_script(main)
