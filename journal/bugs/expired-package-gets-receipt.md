# A package that was reported as expired got a receipt

**Fixed by [the ledger](../ledger.md).** A returned disk assures nothing until a quorum has confirmed its head, which has the package's expiry. The rest of this page describes the seals.

An independent tester found it, with `outcomes/test_expired_package_gets_receipt.py`, also in 5c6e8ca. Two of a package's three holders ran on empty disks, and its builder was told `Expired`. Their old disks returned, and `status` called all six validators complete. After a third validator was refilled, the package got a receipt. Nobody lied.

**Cause.** The two empty disks stated exclusions that the old disks lack. A lost disk regains its exclusions from the other seals. A returned holder does so only if two thirds still exclude the report, and here three of six do. So the two count as caught up, although only three of the five exclusions remain. The refill removes another, `Votes::decide` admits the report, and four holders reverse the last two.

**Expected failures.** The script, and `expired_report_stays_uncertified_after_disks_return` in `seal_model.rs`. The model starts with the three holders and three excluders that the script creates. Without a further fault, it reaches no certificate.

## No rule on the present seals fixes it

Once the disks are back and count as caught up, the fault limit allows two liars. They and the three holders are a quorum, even if nobody admits or restores the report (`model_detects_returned_disks_although_nobody_admits_the_report`). A holder must therefore stop assuring, or keep counting among the faults.

But a returned disk looks like a restart, and a certified report can have the same tallies (`certified_report_can_have_the_tallies_of_returned_disks`):

| Reader | Tally | The certified report has |
|---|---|---|
| A holder | 3 held, 3 excluded | Two liars, and one honest excluder that has not yet heard of the certificate |
| An empty disk | 3 held, 2 excluded, itself absent | One liar, and one such excluder |

Whatever a validator does about the expired report, liars can make it do about a certified one.

## Failed attempts

| Rule | Result |
|---|---|
| An empty disk admits a report only if two thirds of the validators, without itself, have not excluded it. | A second empty disk counts the first, and admits the report (`model_detects_returned_disks_although_an_empty_disk_omits_its_own_statement`). One liar could also stall the refill of the certified report above. |
| A holder withdraws the report of an even split. | A certified report is then called expired (`model_detects_either_decision_of_an_even_split`). |
| A restarted holder is incomplete while over a third exclude its report. | Two liars and one honest excluder produce that tally, and an uncertified split lasts until retention ends. Liars could block upgrades and replacements for that long. |

The last rule was also tried in a variant of the model with six validators and no liar, in which any holder's lost disk can return. An expired report still got a certificate, even if recovering holders never counted as caught up: three validators had stored shards, and so may have assured them, before they withdrew the report, and two returned disks completed the quorum. That sequence was not run on real processes. The variant is not kept, because a full enumeration did not finish in the time allowed for it.

## What a fix needs

A returned disk must learn that its key has stated seals from another disk, before it assures an older report. Peers would have to store a signed identifier of each key's disk before that disk states an exclusion, copy those identifiers in a refill or a handover, and return them at a start. That is a new message and new durable state. It was not built or modelled. `bugs/undecided-without-liar.md` needs the same. A marker beside the key file would miss a restored machine and a read-only key directory.
