# Who may vouch for records that unknown validators prove

## Problem
Two bugs pull in opposite directions. [A validator with a head](bugs/old-backup-never-rejoins.md) refused the true records if at most a third of the validators that it knew were left. [A client](bugs/silence-admits-retired-key.md) took false ones from one liar with a retired authority key. Both see the same: a few known validators send records with a head of unknown signers, and the others are silent.

**Wrong guess,** in the tester's report: that the known validators could vouch for each intermediate roster. Those that are left are too few for the first new record already.

## Decision
One rule serves clients and validators. Such records count only if one of these vouches for them.

| Voucher | Why it is needed |
|---|---|
| A bootstrap peer | As before |
| Earlier heads, each signed by more than a third of the roster that the one before it proves | It is the evidence that the two cases lacked: the old validators have signed their own replacement. One remaining validator suffices, as the guide promises. |
| A third of the known roster, if nobody sends another record | `network recover` works with exactly a third of the keys, and no quorum signs its records. |

A validator stores the last head before the voters differ by more than a third from those after its previous stored head. That is about 213 KB for each 341 replacements. The proofs are not passed on: whoever asks knows only validators that were there.

## Options
| Option | Why it lost |
|---|---|
| Only bootstrap peers | [The first attempt](bugs/silence-admits-retired-key.md). It leaves the validator stuck, and strands every client after two thirds have left. |
| Only the third of the known roster | It fixes the reproduction, but not four replacements of six. |
| One stored head for each change | 213 KB for each, and one request for each. |
| Insert each proven roster, and take it as known | Leaked keys of any roster in between would then count at once. The heads only admit a page, and the later rosters are still asked for contradictions. |
| No third voucher | A validator that is down during a recovery of half of the keys never rejoins, and no client survives one of two thirds. |
| The third only with an authority block | The retired key can sign that block too. |

## What remains
Exactly a third of the known validators that all lie, with a retired authority key, still mislead whoever reaches no correct one. No fix exists that keeps `network recover`: after a recovery from a third of the keys, the same validators send the same kind of messages, and the others are as silent. For a validator with a head, the bar was one liar higher for records. But 340 liars could already give it that key's authority blocks (`confirm_halt`), which carry records.

Replacements under release 0.4.0 or earlier have no stored heads. If less than a third of `network.json` was left before the upgrade, new clients need a bootstrap peer.
