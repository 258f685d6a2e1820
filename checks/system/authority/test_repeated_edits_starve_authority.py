"""While the desired state has a new rollup without both limits, each edit restarts the authority's wait.

An operator onboards one rollup every 4 s, each by an atomic rename and with a `bytes_per_slot`. The first
edit also revokes a leaked key. No edit is adopted while this continues. In the control, each rollup also
states `packages_per_slot`.
"""

import time

from support import BINARY, IS_CONTROL

EDIT_INTERVAL_SECS = 4
# Edits apply within 1.25 horizons and the current epoch, which is 35 s.
OBSERVATION_SECS = 80
QUOTA = "quota = { bytes_per_slot = 100000%s }\n" % (", packages_per_slot = 1" * IS_CONTROL)


def test_repeated_edits_starve_authority(cluster):
    options = {"slot_ms": 500, "epoch_slots": 20, "rotation_slots": 5, "horizon_epochs": 2}
    cluster.start(**options, builder_count=2)
    leaked_key = cluster.builders.pop()["ed25519"]
    header, entries = f'revoked = ["{leaked_key}"]\n', ""
    for index in range(OBSERVATION_SECS // EDIT_INTERVAL_SECS):
        command = [BINARY, "keygen", "--output", f"rollup-{index}.key", "--cores", index % 2]
        entries += cluster.run_process(command).stdout + QUOTA
        cluster.write_desired_state(header + entries)
        time.sleep(EDIT_INTERVAL_SECS)

    result = cluster.submit_file(cluster.create_file(1000), "--timeout-secs", 5, builder_index=1)
    log = (cluster.directory / "authority.log").read_text()
    print(result.last_error, log[-600:])
    assert result.status != 0, (
        f"a key gets a receipt {OBSERVATION_SECS} s after its revocation; the authority has adopted "
        f"{log.count('the desired state changed')} edits, and begun {log.count('waits for one')} waits"
    )
