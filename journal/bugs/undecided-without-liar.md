# A package stayed undecided with six honest validators

An independent tester of the known issues found it, with `outcomes/test_undecided_without_liar.py`. After an outage, one guarantor ran for 7 s without its data volume, beside three validators that had never seen the package.

**Cause.** Those four were two thirds, so they closed the slot without the report. With the volume back, three validators held it and three had excluded it.

**Fixed for one disk.** A validator without a closed slot states no slot as sealed until a quorum has confirmed its time. It still copies history meanwhile. The fifth validator that a quorum needs is a holder, which then withdraws the report with the others. No final answer is possible below a quorum anyway. The test is `empty_disk_among_two_thirds_leaves_no_package_undecided`, and the original script passes. Waiting for the seals of two thirds of *others* was rejected, because a new network would never close a slot.

**Cost.** With a third down, an empty disk keeps the others from closing slots until a quorum has been up once. Two older tests closed slots with four of six validators, two of them empty. They now have a fifth that gives its time but no seal.

**Open.** Two disks that are detached and return still cause the split, so `create_split_report` in the scripts now detaches two. A split cannot be cured. If two of the three excluders lie, a certificate may exist, and if two of the three holders lie, a client may have been told `Expired`. `model_detects_either_decision_of_an_even_split` tries both rules, and finds a violation for each.

**A second review.** A receipt is never safe here, since the two empty disks and the three others were a quorum that may have said `Expired`. An expiry would be safe if a returned holder knew that its key had stated an exclusion from another disk: it could then act as a lost disk, and be the fourth exclusion. Its own disk cannot show that. More than a third of its peers would have to store what each key has stated and when, and report it over a new message. That was not built or modelled.

**Since the ledger.** Clients read its events in place of seals, and the test passes. See `../ledger-clients.md`.
