# No chain

**Problem.** JAM reads validators, entropy, authorizers and code hashes from its chain, and learns
availability from bitfields in blocks. A builder here needs a receipt inside a 6 s slot.

**Options.**
1. Run Safrole and GRANDPA. A report is included one block after its guarantee and assured in a later
   one, so a receipt cannot come sooner than two slots. That fails the goal before any code is written.
2. A fixed validator set in a file. No turnover, no new rollups, and 28 days of retention outlive it.
3. Records signed by an authority, ahead of time, that never overlap or change. Chosen.

No option was benchmarked: the argument is about slots, not microseconds.

**Why it is enough.** Nothing on the path needs an order of packages. It needs agreement on who is
current, and immutable records give that without rounds: a node either knows an epoch's record or
signs nothing. `ChainView` is the seam where a real chain's follower would go.

**What it costs.** The authority is trusted to name validators and not to equivocate. An offline
verifier cannot learn that an authority key was retired, so a leaked old key can forge a receipt for
someone who has only `network.json`. Two packages on one parent can both be certified.

**Details that changed while writing it.**
- A record per epoch with 1,023 validators is 95 KB, or 830 MB a year. Lists now encode, and memory
  holds, an unchanged roster once: 106 bytes per further record.
- JAM does not sign a guarantee's slot, so three guarantors could each pick another. They now derive
  it: the later of the anchor slot and the rotation's start.
- The same unsigned slot meant that one flipped byte in a receipt could still verify. Receipt files
  end in a checksum.
