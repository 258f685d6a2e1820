# Two faulty guarantors keep a package with a receipt out of the final order

An independent tester of the builder's interfaces found it. Two guarantors of nine validators filled their group's quota on two others, gave an honest package its receipt without those, and stopped. Five holders were left, the other two refused to repair the package, and it stayed pending for good.

**Cause.** A validator stores an uncertified report only within its group's quota, and had no way to learn that a report has a receipt.

**Rejected: lifting the quota by the number of holders.** To a validator, five correct holders of nine look exactly like three and two liars. `reports_just_below_two_thirds_stay_within_the_quota` is that second case, and requires the quota to hold. A threshold of half would bound the store at four quotas, but cover only receipts of which at most 171 of 683 signers are gone.

**Fix.** The receipt is the evidence. `Client::offer_receipt_during` runs beside a wait for the ledger. If the report's slot closes with the report pending, it sends the receipt over CE 228 to each validator that answers `NotSynced` for it. That validator verifies the certificate, and exempts the candidate from the quota. It still requires more than a third of holders. `coreguard proof` and the gateway's puts do this themselves. No rule of the ledger changes.

A receipt has 342 correct signers, so a group can get at most two quotas of reports with receipts. The ledger could already certify that many. A validator verifies no signature of an offer unless the report is one of its candidates, and does so in the strangers' share of the read threads.

**The reproduction changed.** The tester's version required the package in `follow --final` before anyone had shown the receipt, which the argument above rules out. `follow/test_receipt_stays_out_of_final_order.py` runs `proof` first, waits 30 slots for it because leaders list a pending entry every 16 blocks, and requires both the proof and the package in the final order. It fails on 0.4.0. A second reader judged it weaker, so the tester's version stays as the expected failure `follow/test_unoffered_receipt_stays_out_of_final_order.py`. The clients could offer every receipt themselves.

**Tests.** That one, and `receipt_lifts_the_quota_so_that_its_package_is_certified`, which also requires that neither five holders nor an invalid certificate lift the quota.

**Cost and limits.** One new stream kind, which 0.4.0 refuses. The position comes up to about 20 blocks after the offer. If nobody offers the receipt, the package stays pending and followers do not see it. The Python package has no wait for finality, so its users run `coreguard proof`.
