"""A ready validator must serve RPC reads while its peers are at announced addresses.

All six validators move, one at a time, as "Move a validator" describes, before the schedule can
follow. With `--control`, one validator keeps its address.
"""

import asyncio
import re
import signal
import subprocess

from harness import BINARY, IS_CONTROL, Devnet, encode_base64, require, run_script

CONFIG = """network_file = "../network.json"
key_file = "validator.key"
data_directory = "data"
listen_address = "{address}"
[settings]
public_address = "{address}"
bootstrap_peers = ["{peer}"]
"""


async def main():
    with Devnet(slot_ms=500) as devnet:
        package = devnet.build_package(0, b"block 1")
        response = await devnet.call_rpc(
            0, "coreguard_submitAndWait", *devnet.build_submit_params(package)
        )
        require("result" in response, f"the submission failed: {response}")
        command = [BINARY, "network", "peers", "--network", devnet.network_path]
        peers = subprocess.check_output(command, text=True, timeout=60)
        peer_id = re.search(rf"(\S+)@127.0.0.1:{devnet.base_port}", peers)[1]
        peer = f"{peer_id}@127.0.0.1:{devnet.base_port + 10}"
        desired_state_path = devnet.directory / "desired-state.toml"
        for index in range(5 if IS_CONTROL else 6):
            old_address, address = (f"127.0.0.1:{devnet.base_port + index + n}" for n in (0, 10))
            devnet.stop_validator(index, signal.SIGTERM)
            config_path = devnet.directory / f"validator-{index}/config.toml"
            config_path.write_text(CONFIG.format(address=address, peer=peer))
            desired_state_path.write_text(
                desired_state_path.read_text().replace(old_address, address)
            )
            devnet.start_validator(index)
            await devnet.wait_until_ready([index + 10])
            await asyncio.sleep(1)
        exit_status, output = await devnet.run_cli(
            "receipt", "--package", f"0x{package.hash.hex()}", "--bootstrap-peer", peer
        )
        require(exit_status == 0, f"the CLI gets no receipt: {output}")
        print("CLI with --bootstrap-peer: receipt")

        failure_count = 0
        for index in (0, 2, 4, 0):
            state = (await devnet.call_rpc(index + 10, "syncState"))["result"]
            response = await devnet.call_rpc(
                index + 10, "fetchWorkPackageSegments", encode_base64(package.hash), [0]
            )
            print(
                f"validator {index}: {state}, fetchWorkPackageSegments: {response.get('error', 'ok')}"
            )
            failure_count += "result" not in response
        return failure_count > 0, f"{failure_count} of 4 RPC reads failed on ready validators"


run_script(main)
