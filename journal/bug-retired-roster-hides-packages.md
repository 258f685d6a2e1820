Status: open

# Retired validators on empty disks deny certified data

Found by an independent tester of the known issues, with `known/retired_roster_hides_packages`. A new client that has only `network.json` gets an empty listing and a 404.

**Cause.** The unanimous word of the last known record's validators proves that the schedule has ended.

**Attempt.** None was built. If all those keys lie, the client sees exactly what it sees after a real end of the schedule, so only a second source can separate the cases. Refusing every negative answer after the last record is safe, but ends complete listings after a real end, unless the user can state that end. Requiring that those validators hold some package would cover accidents only.

**Test.** The script still fails.

**What remains.** After all original validators were replaced, clients need `--bootstrap-peer`.
