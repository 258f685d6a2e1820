Status: open

# A package in flight during a restart waits 25 slots

An independent tester of the known issues found it, with `outcomes/test_restart_stalls_package.py`. All validators restarted during an upload. The package took 26 slots, and a new one less than one. The answer is right, and the delay is bounded.

**Cause.** A guarantor signs nothing that is anchored before its start, since its signing log may be a backup. The client cannot anchor the work again before `Expired`, since a guarantor may have signed.

**Options.** None was built. A disk cannot prove that it is not a backup, so the log needs a witness. A marker in memory that outlives the process fails after a reboot, and comes back with a snapshot of the machine. Peers as witnesses must durably learn of each signature before it is used, which adds a round trip and a sync to every package. A wrong proof lets a guarantor sign two reports, which is worse than this delay. A nonce would let the client anchor again at once, but changes the package format and every follower.

Signing such a package anyway if it imports nothing by hash was also rejected. Its report depends only on its bytes, but P1 would then rest on refine giving the same result in every process and release, which is what the log exists not to assume.

**Test.** The script still fails.
