"""The authority cannot write its records file, so its record with a new key at index 1 is never
offered. The operator corrects the desired state to index 2, and repairs the file. No key may be
at two indices in the signed records. In the control the correction uses another key.
"""

from collections import defaultdict

from support import IS_CONTROL, require, wait_until
from support.split_records import fetch_records, stop_authority


def test_interrupted_proposal_moves_key(cluster):
    cluster.start(
        validator_count=9, slot_ms=500, epoch_slots=10, rotation_slots=5, horizon_epochs=8
    )
    stop_authority(cluster)
    predecessor = cluster.replace_validator(1)
    records_directory = cluster.directory / "records"
    records_directory.mkdir()
    cluster.start_authority("--records", "records/schedule")
    require(wait_until((records_directory / "schedule.lock").exists, 10), "no lock file")
    records_directory.rename(cluster.directory / "detached")
    log_path = cluster.directory / "authority.log"
    require(wait_until(lambda: "cannot access" in log_path.read_text(), 30), "no write has failed")

    if IS_CONTROL:
        cluster.replace_validator(2)
    else:
        cluster.nodes[2] = cluster.nodes[1]
    cluster.nodes[1] = predecessor
    cluster.write_desired_state()
    cluster.sleep_slots(50)
    (cluster.directory / "detached").rename(records_directory)
    cluster.sleep_slots(30)

    indices = defaultdict(set)
    for record in (records := fetch_records(cluster)):
        for index, validator in enumerate(record.roster.validators):
            indices[validator.ed25519].add(index)
    require(len(records) > 3, f"the schedule has only {len(records)} records")
    moves = [each for each in indices.values() if len(each) > 1]
    assert not moves, f"indices that one key has had: {moves}"
