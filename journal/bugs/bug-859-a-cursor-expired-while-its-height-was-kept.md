# Bug 859: a cursor expired while a node still kept its height

**Found by** the tester of the clients.

**How it showed.** The node that gave the first page was paused for under a second. The next page ended as `CursorExpired`.

**Cause.** The TypeScript client did not know who kept the height. That node had lost a hedge, so its connection was closed, and the client gave up when three others had refused.

**Fix.** `Keepers` remembers the source of each retained height for 2 minutes. A later page goes there first, and dials it if need be.

**Test.** `a cursor goes back to the source that keeps its height ...` in `long-reads.test.ts`.

**Cost, and what else was considered.** One dial beyond `dials.budget` for each good page, to the source that gave it. Waiting for the budget can take longer than a cursor lasts. A cursor that is handed to another `Client` still has to find its keeper by hedging.
