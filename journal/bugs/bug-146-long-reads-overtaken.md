# Bug 146: a read of several pages showed a state older than its user's own confirmed call

**How it showed.** A tester of the clients watched a counter beside a map of 300 KB while adding to it. After a call had replied 48, the watch gave 47 as the present state. So did about one watched state in seven, and one read in three.

**Cause.** Only the first page was held to the height that the user had seen. The Rust client and the driver's buyers did the same.

**Fix** (rule F9 of [the client policy](../../docs/design/client-policy.md#freshness)). The height is judged again when the last page has come. If the user has seen a newer one, or the pages took over 5 s, the client reads the cell's row, and
gives the same entries the new height if `seq` has stood still. Otherwise it reads again, a bounded number of times, and then gives what it has **marked as stale**. No client can promise both the newest state and an end, to a user who sees new heights
faster than a changing cell can be read, and bugs [56](bug-56-dripping-pages.md) and [124](bug-124-long-reads-began-again.md) ask for the end.

A read must not overtake itself, so the first pages of its rivals no longer count as seen, nor do a subscription's updates that broke off. The driver's buyers take a stale answer for none, so they read again until they are not overtaken. Only a
finished request raises their height, and each has few.

**Tests.** The six named "a long read (or watch) does not give an older state as the present one ...", "a long watch of a busy cell is not overtaken by its own updates",
`a_long_read_that_is_overtaken_is_brought_up_to_date_or_marked_as_stale` and `a_buyer_reads_again_if_it_has_seen_a_newer_height_between_two_pages`. All were seen to fail without the fix.

**Cost.** A long read that is overtaken costs one more small read, and if its cell has changed, up to three times the bytes and 5 s more. One that takes over 5 s of a cell that changes meanwhile is now always marked as stale.
A cursor's later pages stay at the height of its first, which is their purpose.

**Independent attack.** Three TypeScript users read and watched 300 KB while they called, with and without pauses and kills. None of about 1,500 states went back, or was given as fresh though older than the user's own call. With no fault, a user who called without a pause had about one state in six marked as stale.

## Marking it as stale was not enough

A read is promised never to be below a height that its client has seen, and a mark does not keep that promise. Rule `reads.never-overtaken` replaces F9: an overtaken read is made again until its wait ends, and then fails.
The Rust client also let a cursor's first page be overtaken, and `read_cell_from` its whole answer. Both are checked now.

The claim above that no client can have both the newest state and an end overlooked that the client itself brings the newer heights.

| Option | Result |
|---|---|
| Only read again | A user who sees a new height during every try never gets the read. |
| Hold back verified answers while the read runs | Not built. An answer that waits looks like a silent source and causes hedges, and a held read would be overtaken in turn. |
| Hold back the user's *new* requests and updates (chosen) | What is under way ends within a round, so the next try or the one after it wins. |

**Cost.** After a read has been overtaken, its user's calls to that subnet can wait for up to 4 s. That is below the 5 s after which a watch is stale. A try that takes longer gets no priority, so a busy user
cannot read so large a busy cell in one piece. The error says to read less or to use a cursor. Heights that come from another tab, or from the application, cannot be held back.

**Tests.** `a_long_read_that_is_overtaken_is_brought_up_to_date_or_fails`, `a_long_read_of_a_busy_cell_ends_though_its_user_never_stops_asking`, and their like in `long-reads.test.ts`.
