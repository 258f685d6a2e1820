"""A Python read must succeed when all validators are up and hold their shards.

A client has read a package. The validators are then killed and restarted one at a time, and the same
client reads again. With `--control`, no validator is restarted.
"""

import os

from coreguard import Client, UnavailableError
from harness import IS_CONTROL, Devnet, require, run_script

ROUND_COUNT = 3


async def main():
    with Devnet() as devnet:
        async with Client(devnet.network) as client:
            data, failure_count = os.urandom(100_000), 0
            guarantee = (await client.submit_package(devnet.build_package(0, data))).guarantee
            package_hash = f"0x{guarantee.report.package_hash.hex()}"
            for _ in range(ROUND_COUNT):
                await client.list_packages(0)
                require(await client.fetch_file(guarantee) == data, "the first read is wrong")
                for index in range(0 if IS_CONTROL else 6):
                    devnet.stop_validator(index)
                    devnet.start_validator(index)
                    await devnet.wait_until_ready([index])
                exit_status, output = await devnet.run_cli(
                    "fetch",
                    "file",
                    "--package",
                    package_hash,
                    "--output",
                    devnet.directory / "copy",
                )
                require(exit_status == 0, f"the CLI cannot read the package: {output}")
                try:
                    require(await client.fetch_file(guarantee) == data, "the second read is wrong")
                    print("CLI: ok; Python: ok")
                except UnavailableError as error:
                    failure_count += 1
                    print(f"CLI: ok; Python: UnavailableError: {str(error)[:260]}")
            return (
                failure_count > 0,
                f"{failure_count} of {ROUND_COUNT} reads failed with all validators ready",
            )


run_script(main)
