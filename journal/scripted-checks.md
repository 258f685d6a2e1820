# Checking final answers from outside

## Problem

The [black-box check](promise-check.md) passed on a release that gave wrong final answers. Its builders gave up after one command, so
it saw few outcomes, and its faults rarely took the quorum away. Its upgrade never ran an old client against upgraded validators.

## What is promised, and what checks it

| Promise | Profiles in `checks/blackbox` |
|---|---|
| P1, P3, P5: receipts verify, one report per package, invalid packages get none | All, with the check's own verifier |
| P2: reads are exact, and R validators suffice | The profiles with random faults; `turnover` |
| P4 | `lottery` |
| An expired or rejected package never gets a receipt; a journal publishes at most once | Every scripted profile |
| Certified data is never unknown or 404; `list` and `follow` omit nothing; a cursor repeats at most one line per SIGKILL | Every scripted profile |
| Resumed work ends in a receipt or a rejection once the faults end | Every scripted profile; `minorities` tries each number of holders |
| Slots never repeat; a wrong clock deletes nothing | `clocks`, `clock-steps` |
| A restored, copied or empty disk is safe | `copies`, `stalls` |
| A validator that may stop has handed over every shard | `turnover` |
| Overload and crowds of readers delay, and change no answer | `overload` |
| A signal to a PVM worker is never part of a report; no worker outlives its validator | `workers` |
| Old receipts, data, cursors and clients survive a rolling upgrade | `upgrade` |

[Later profiles](mock-validators.md) check false messages, years of schedule history, quotas and announced addresses. Its networks have 6 to 24 validators.

## Design

- **A journal's new package is a final answer.** `submit` anchors again only after `Expired`, and does not say so. Each hash that a
  builder sent and then left therefore must never appear as certified in `receipt`, `list` or `follow`.
- **Builders are killed at their first log line.** Random delays alone gave 1 to 6 abandoned packages per run without overload. Killing a builder as it
  starts to send, and keeping it down for a signing window, gave 5 to 19.
- **May-stop is checked at once.** A check at the end would let repair hide a loss. All validators but the successor and R - 1 others
  are paused, the successor is killed and restarted, and packages that need its shard are read.
- **PVM packages skip the report check,** so that the client cannot hide a wrong report. Exports are derived from a local run's output.
- **Controls.** Each passing run is judged again with one falsified answer per check of the trace. `turnover-control` deletes the
  builders' journals and the successor's shards, and must be caught. The scripts' own observations, such as progress, have no control.

## What the runs found

All on a shared host with a load average of 50 to 320, at a5cf562 and shortly before.

- **No wrong answer.**
- **A package that exactly a third of the validators hold stays undecided.** The others exclude it, one short of a quorum, so its
  journal blocks although every validator is back. With 2 to 6 of 9 validators running, only 3 caused it. Other profiles met it by
  chance, in 1 to 8 works of a run. 6912f48 blocks too. The check keeps failing on it, as "resumed work gets a final answer".
- **A lookup by package hash with R validators takes 10.9 s,** and 4.1 s at 6912f48 (one run each, 3 of 6 validators). The final reads
  had a deadline, and so read only 96 packages without saying so. They now read all, or fail.

## Wrong guesses

- `regions-throttled` did not recover in its first run while 6912f48 did, and I reported a regression. The two had run at different
  times, and the first on a starved host. It passed when repeated. Start both sides of a comparison together.
- Paused validators "exited by themselves" with SIGHUP. A stopped `sleep` did too when the shell that had started it ended. Start
  background runs with `setsid`.
