# Uploading and reading the parts of a file

All figures are of one host at a load average near 100 on 32 CPUs, the dev profile, and a devnet of 24 validators (8 cores) with the default budget, in memory. They are from `/usr/bin/time` around the CLI.

## What resumes

A journal for each part, with `submit_resumable`, would publish each part at most once. But after a crash, a part that was sent and not certified waits until the ledger has excluded it, which can exceed the default timeout. A duplicate part costs only budget, since the receipt names one package. So the journal has only receipts, and a crash repeats at most 8 parts.

It is keyed by the segments root, not by the part's index. A changed file, a changed part length, a damaged entry and an expired receipt then all take the same path: the part has no usable receipt and is published. That costs one Merkle root per part, about 6 ms.

## The rate

Each core takes one part at a time, paced by the client from the roster's budget and quota. Leaving that to refusals would move parts to fallback cores and duplicate them.

The first version paced at exactly the admitted rate. An upload of 1 GB that started 2 s after one of 250 MB got 216 refusals for 80 parts, because the guarantors still counted the earlier backlog. Now a refusal delays that core by one more part. My first test of this passed without the fix: under a byte quota the client overestimates each small part by about a fifth, which drains the backlog. With a limit on packages it fails without the fix.

The estimate counts a part twice, although a quota counts a transposed one once. A builder with a byte quota above 2 MB therefore uses about half of it. That is open.

At most two parts upload at once, and up to eight wait for receipts. On a slow link two failed, so [a window](flow-control.md) now admits them.

## Results

| File | `submit`, one run | Its peak memory | `fetch file`, three runs | Its peak memory | 100 bytes of it | `verify`; with `--file` |
|---|---|---|---|---|---|---|
| 13 MB | 0.19 s | 136 MB | 0.05 to 0.06 s | 62 MB | 0.01 s | 0.01 s; 0.02 s |
| 250 MB | 1.3 s | 358 MB | 0.44 to 0.51 s | 127 MB | 0.03 s | under 0.01 s; 0.13 s |
| 1 GB | 22.3 s | 383 MB | 1.80 to 1.86 s | 122 MB | 0.08 s | 0.02 s; 0.46 s |

The uploads are of the first version. With the delay after a refusal, and with no pause between them, they took 0.16, 1.2 and 25.3 s and 137, 380 and 414 MB, and the last had 94 refusals. So that change halves the refusals, and has not been shown to save time. The budget limits the largest: ten parts per core, of which three fit the burst and the others take 2.9 s each.

With loopback limited to 500 Mbit/s by `tbf`, without added delay, one read of 1 GB took 16.4 s, and one from shards 16.5 s. Both are 97% of the link. Nothing was measured with a real round trip or with 1,023 validators.
