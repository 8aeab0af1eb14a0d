# Bug 4017: a page that woke in an outage showed an old state as current

**Found by** a tester. The page said "It is your turn", with old stock and no notice, for as long as the nodes were paused.

**Cause.** The client marks only what one subscription has yielded. A page that rests keeps what it saw, and its new subscription had yielded nothing. A change of pace lost the mark in the same way.

**Fix.** `Watch` marks what it has taken over as stale once a new subscription has been silent for 5 s. A resting page does so once a poll has taken 8 s, where it took 34.

**Test.** "a page that rests says how old its account is, and one that wakes in an outage that it is out of date".

**Cost.** One timer for each watch that resumes.
