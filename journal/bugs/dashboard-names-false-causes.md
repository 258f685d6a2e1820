# The dashboard named false causes, and showed old data as current

| Statement | Cause | Fix |
|---|---|---|
| "Before admission 13 s" for a package that was admitted at 1.3 s | The page got only the last attempt's timeline | It gets all, and draws each earlier attempt as one stage. The first admission is kept with the package, since only 256 timelines are. |
| "Healthy" while a core refused packages as `RateLimited` | A refused package has no timeline, and the survey did not ask for queues | Each survey asks the guarantors for their counters. A rise gives *Overloaded* for 10 slots. |
| One "Expired" for every package | Expiry replaced the state | Expiry maps the state to one of three: it had a quorum, it had none, or that is unknown. |
| "Check the authority" on a validator whose clock was a year ahead | The verdict followed from the local slot alone, and no survey ran without a record | The survey asks the last roster. *No schedule* needs over a third whose own schedule has ended, and over a third of earlier, confirmed clocks give *Wrong clock*. The alert had the same fault. |
| Old data as current after a pause, or in a tab that was hidden | Only a failed call marked it, after up to 5 s | The page marks data 2 s after its request, by the wall clock. |
| "Healthy" in the first answers after a pause | They used the last survey, whatever its age | After a gap of 2 s between requests, a verdict needs a new survey. The request waits 500 ms for it, and is otherwise *Unknown*. |
| "Loading…" for ever, for a package that was looked up and then deleted | A response without the package counted as not yet arrived | A response to a request after the lookup is final. |

**Rejected.** `status` lists a core as overloaded by counters since the guarantors' start. As a verdict, one refusal would last until they restart, so the page shows those counts only as a note. A rise just before a rotation is missed, because the first answer of a new group cannot be dated.

**Wrong guess.** The old data seemed to be only the browser's. The validator's survey was old too. The first test of that passed on 7ca1b54f, because a new survey ended within milliseconds; it fails once one peer is slow.

**Tests.** `causes.test.js` and `freshness.test.js` in `crates/rpc/dashboard/test/`. All eight fail with the binary of 7ca1b54f. Headless Chromium hides no tab, so that test sets `document.hidden` and sends the event.
