# Repair on 32 machines

## Questions for the first 32 machines
One host cannot run `repair-full-count`, which needs about 100 CPUs. The [first sync](bugs/first-sync-never-ends-under-load.md) of restarted validators has changed since e94e9b63, and has never run at this size.

1. Do the 340 validators now sign within two slots of their return?
2. What limits the repair once they do, and which streams saturate the machines?

## Questions for the second 32 machines
Repair now has a minimum share and a cache, refused pushes are not repeated, small shards share commits, and the leader limits its single statements. Does the repair end within 20 slots, and does the ledger keep up through both returns?

## Questions for the third 32 machines
Repair now starts with the gaps that most validators share and merges batches, and busy CPUs no longer cause calls to aggregators. Do `repair-full-count` and `long-outage` pass, and does `repair-busy` keep every invariant?
