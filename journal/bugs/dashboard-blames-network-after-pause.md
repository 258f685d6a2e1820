# The dashboard blamed the network for its own validator's pause

Found by an independent tester of the dashboard (D5, no script). After a pause of its validator, the page said "No package" for cells with receipts, and then "Certified late" for packages that were on time. After a cut, an idle core stayed "Stalled".

**Cause.** `History` knew of unobserved slots only from a restart, syncing or a failing disk. It also took unreachable peers for an outage even when they were a quorum by themselves.

**Fix.** `History` records an *interruption* when 3 s pass without an update, and while a quorum is unreachable. It lasts up to 10 s longer, for the reconnection. Its slots are unobserved, unreachable peers stall no cell in them, and a guarantor's own late quorum is no evidence. The pause is detected before any queued event or request is handled. A cut is detected peer by peer, so the assessments that led up to it are dropped too.

**Test.** In `crates/rpc/dashboard/test/verdicts.test.js`: "a paused validator calls no package absent or late that it could not observe" and "a validator that reaches no peer calls no idle core stalled". Both fail at 5c6e8ca, the first on each of its two claims. The second pauses all peers, which the observer cannot tell from a cut.

**Cost and limits.** A real outage of two thirds now gives "Unknown" cells under the verdict "No quorum". `late_guarantees_total` leaves out the guarantees of an interruption. A pause under 3 s, or a cut that leaves less than a quorum unreachable, still looks like the network's delay or outage.
