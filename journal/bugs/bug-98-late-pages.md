# Bug 98: a gateway said that a height was gone when its page was only late

**How it showed.** Under faults and load, a gateway was paused for 3 s just after it had passed on the second page of a read. When it woke it answered `HeightNotRetained`, 3.3 s after the first page. The height must last 10 s.

**Cause.** A pool gives a page 2 s, and then asks another replica that has promised the height. If there is none, it reported the height as expired. A gateway that wakes can run that timer before it reads
the answer in its socket. A replica that was slow for 2 s, or said `Overloaded` four times, had the same effect. On real processes, a gateway that was paused for 3 s with a page under way refused it seven times of eight, and never with the fix.

**Fix** (`send_to_retainer` in `crates/client/src/dispatch/mod.rs`). For a gateway's page, silence is no answer. It waits at every replica that it has asked until the read's 5 s are over, and then says `Unavailable`.
`Overloaded` and `Unavailable` are passed on as that. The gateway says `HeightNotRetained` only if every source that had the height says so or is gone.

**Test.** `a_gateway_does_not_say_that_a_height_is_gone_because_its_page_is_late_or_must_wait`.

**Cost.** If a replica swallows a page, the gateway answers after 5 s and not 2. The shipped clients do not wait for that, since they have limits of their own (rules T1 and H6).

**Independent attack.** It paused a real node for 5.5 or 6 s under one gateway, and under two in a row. A source's `Unavailable` still became `HeightNotRetained`, for 8 pages of 12, and now does for none. A node that has just woken says that, and so does an inner gateway
that has no answer. That is now a case of the test. A gateway that has lost its link to the only replica with the height, or shuns it, still says `HeightNotRetained` at once.
That is true of what it can serve, and the client starts again.
A further reading found that a liar gains nothing by saying `Unavailable`, since it could already swallow the page.
