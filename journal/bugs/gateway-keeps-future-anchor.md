# A gateway failed an input for as long as its clock had once been ahead

An independent tester of the connectors found it with `gateway/test_gateway_keeps_future_anchor.py`. After the clock's correction, every retry of that input got 503.

**Cause.** A retry resumed the last package until the end of its signing window, even if the window had not begun.

**Fix.** A package without a guarantee is forgotten if its anchor is over one slot ahead, since no guarantor admits it.

**Test.** `package_of_a_clock_that_was_ahead_is_not_resumed`.

**Cost.** If the clock is set back by two slots or more between a put and its retry, the input can be published twice, under one commitment.
