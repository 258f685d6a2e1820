# Withdrawing a report

## The problem

With [closed slots](closed-slots.md), two kinds of package got neither a receipt nor `Expired`, although every validator was honest
and up. Their builders' journals blocked until retention ended. With V = 3f:

1. Exactly f validators hold the guarantee. The other 2f exclude it, which is one short of a quorum. Of six validators the two signers
   are f, so any loss of the quorum could cause this. The black-box profile `minorities` failed on it.
2. More than f hold the guarantee, but fewer than R hold a shard, and the signers have restarted. Everyone admits the guarantee, so nobody
   excludes it, and nobody can repair it. No check had found this one. It came from listing the model's final states.

## The design

A holder *withdraws* a report: it keeps the record and serves reads, but lists it no more and takes no shard of it. Its seal then
states an exclusion, so clients and messages are unchanged.

- A holder withdraws once 2f others have excluded the report. At least f of those are honest and have no shard. The remaining 2f are one
  short of a certificate, whatever they have signed.
- A holder without the shard also withdraws once fewer than R validators hold one, and its signers answer but cannot supply it. When 2f have
  done so, the first rule covers the rest.
- An exclusion is reversed only if 2f list the report *and* store their shards. That still restores a record that a disk has lost.

The first rule and the third must not both apply. Each is therefore decided on a second reading of the seals, during which the validator
refuses requests for its own seal of those slots. Of two such readings, the later one lacks the other validator's old statement.

The second rule runs only while a builder asks for that slot. Otherwise an outage of more than a third of the disks would stop the repair
of certified packages, also after those disks return. The first also runs in the sweep.

## Options

| Option | Why not |
|---|---|
| 2f exclusions are final | f liars and f holders then make an excluder reverse its exclusion (`model_detects_a_final_answer_from_two_thirds`). |
| The same, and a reversal needs 2f + 1 holders | Two of six validators that silently lose a record would never get it back. |
| Admit a report that f hold | f liars could add a late report, and f shards are fewer than R. |
| A holder withdraws, and keeps answering meanwhile | It and an excluder can each act on the other's old statement (`model_detects_a_validator_that_answers_during_its_revision`). |
| A reversal counts guarantees, as before | A client reads an exclusion, that validator reverses it on the word of a holder without a shard, and the client then reads that holder's withdrawal (`model_detects_a_restoration_by_guarantees_alone`). |
| A fifth statement for holders without a shard, which clients do not count | It changes CE 215 and both clients. On paper it has the same race among nine validators. |

## The model

`protocol/tests/it/seal_model.rs` now has shards, revisions of two steps and a client that reads one validator at a time. Six validators
have 9,470 states with liars and 5,849 without, and nine have 128,717. Without liars, every state in which no rule applies has a final
answer. Eleven mutations each break it.
A validator's own reading is still one step. For that case, the first validator to withdraw by the first rule has read f honest
exclusions without a shard, and the first of those to reverse could count at most f - 1 honest shard holders.

With nine validators it found a wrong answer that needs no withdrawal. Two honest validators have excluded a report that repair and three
liars then certify. A wiped disk read four exclusions and joined them, and after several such faults in a row a quorum said `Expired`.
`list` applied the same rule, so it could omit that package. An exclusion now always takes two thirds without the report, and a wiped
disk that reads fewer stays unsure. That removes a rule, and doubles the seals that `list` reads. A random seed then left
a validator unsure of such a report for good, and so incomplete. More than a third of exclusions still show that a report had no
certificate in time, so it no longer counts against a complete history.

## Wrong guesses

- I trusted a model of six validators, where f - 1 is 1.
- I took the fault for "exactly a third". The second kind is independent of V.
- The model first passed with reversals that count guarantees, because its client read all validators at one instant.

## What remains

Liars can leave a report with more than f shard holders and more than f exclusions. It then stays undecided, also after they stop lying:
the holders and f liars could form a certificate, and the excluders cannot know that no client has been told `Expired`. A disk that is lost
during a repair, or an old one that returns, can cause the same split.

A group that exceeds its quota can leave a report with more than f but fewer than 2f holders, and at most f exclusions. Seed 5329 ended with
four holders, two exclusions and three validators at their quota. Those three stay unsure, and so incomplete, until the slot expires. The
holders and f liars could have certified the report, so a complete history could be a false claim. Storing it would let one honest holder
and f liars lift the quota. The simulation expected no unsynced slot at all. It now permits only those slots for which the disks show this state.

Seed 4095 was also a fault of that check. An unreadable block held the heads of three withdrawn records, which the node rightly counts as
unrecoverable and never repairs. The check opened a copy of the disk, which did not find them. It now also lists the copy with its blocks restored.
