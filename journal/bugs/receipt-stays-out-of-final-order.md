# Two faulty guarantors keep a package with a receipt out of the final order

An independent tester of the builder's interfaces found it. Two guarantors of nine validators filled their group's quota on two others, gave an honest package its receipt without those, and stopped. Five holders were left, the other two refused to repair the package, and it stayed pending for good.

**Cause.** A validator stores an uncertified report only within its group's quota, and had no way to learn that a report has a receipt.

**Rejected: lifting the quota by the number of holders.** To a validator, five correct holders of nine look exactly like three and two liars. `reports_just_below_two_thirds_stay_within_the_quota` is that second case, and requires the quota to hold. A threshold of half would bound the store at four quotas, but cover only receipts of which at most 171 of 683 signers are gone.

**Fix.** The receipt is the evidence. `Client::offer_receipt_during` runs beside a wait for the ledger. If the report's slot closes with the report pending, it sends the receipt over CE 228 to each validator that answers `NotSynced` for it. That validator verifies the certificate, and exempts the candidate from the quota. It still requires more than a third of holders. `coreguard proof` and the gateway's puts do this themselves. No rule of the ledger changes.

A receipt has 342 correct signers, so a group can get at most two quotas of reports with receipts. The ledger could already certify that many. A validator verifies no signature of an offer unless the report is one of its candidates, and does so in the strangers' share of the read threads.

**The reproduction changed.** The tester's version required the package in `follow --final` before anyone had shown the receipt, which the argument above rules out. `follow/test_receipt_stays_out_of_final_order.py` runs `proof` first, waits 30 slots for it because leaders list a pending entry every 16 blocks, and requires both the proof and the package in the final order. It fails on 0.4.0. A second reader judged it weaker, so the tester's version stays as the expected failure `follow/test_unoffered_receipt_stays_out_of_final_order.py`. The clients could offer every receipt themselves.

**Tests.** That one, and `receipt_lifts_the_quota_so_that_its_package_is_certified`, which also requires that neither five holders nor an invalid certificate lift the quota.

**Cost and limits.** One new stream kind, which 0.4.0 refuses. The position comes up to about 20 blocks after the offer. If nobody offers the receipt, the package stays pending and followers do not see it. The Python package has no wait for finality, so its users run `coreguard proof`.

## Why validators cannot fix the unoffered receipt

A later fixer tried again, and changed nothing. Take nine validators, of which two may lie.

1. Five correct validators and two liars assure a report, and the liars stop. Two others have a full quota. The report has a receipt.
2. Three correct validators hold a report, and two liars claim it. Two others have a full quota, and the last two are slow. It has no receipt, and the liars can repeat this with other reports and holders.

The two with a full quota get the same five claims and the same signed guarantee in both histories. A valid assurance proves no more than a claim, since liars can sign one. So any rule that stores the first report stores the second, and `reports_just_below_two_thirds_stay_within_the_quota` fails. Only the certificate tells them apart. The liars have collected it, so its only correct owner is the builder's client, and the test ends that process before anything is wrong.

| Remaining option | Cost |
|---|---|
| The client sends every certificate to enough validators before it returns | At 1,023 validators, 13 copies of 44 KB miss all correct ones once in a million. That adds over half to the upload of a 1 MB package, and a round trip to every receipt. |
| The client waits for the certification | A receipt then waits for a block. |
| Each claimant counts for only one quota of reports, and a third of claims lifts the quota | A faulty group then takes three quotas on every disk, which weakens that promise. |

So no fix keeps the quota, the receipt's latency and the upload's size. The first option is the one to build if this ever matters more than they do.
