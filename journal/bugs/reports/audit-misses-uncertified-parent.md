# An audit is sometimes incomplete for a parent that only its signers hold

**Promise.** An honest package can be audited while its validators run.

**Trigger.** A parent is guaranteed during a loss of quorum, and never certified. A child imports from it by hash, and gets a receipt.

**Seen.** `audit` ended as incomplete after 13 to 231 attempts, in six of six runs. The other attempts were complete. With a certified parent, 300 of 300 were, in two runs.

**Cause, from reading.** A client's lookup ends once two thirds have denied the hash, so it can miss the two holders.
