# Bug 193: a TypeScript watch gave bytes that the application had changed as certified

**How it showed.** A tester of the clients changed a `Vec<u8>` of a 300 KB watch in place, as `sort` or `fill` would. After an outage the watch gave the changed bytes at a new height, and not as stale.

**Cause.** A watch keeps its last read, to give it again as stale, or under a later certificate that shows the cell unchanged. The application was given that same read, and decoded values were views of its bytes.

**Fix.** `Client.watch` yields copies, of the stamp too. `Cell.watch` keeps the read and not the values, and decodes a copy each time. `decode` shares no memory with its input.

**Tests.** "a client's watch never gives back what the application has changed", and the same for a cell's. Both were seen to fail without the fix. The tester's case now gives the cell's byte every time.

**Cost.** Up to three copies of each state that is yielded, and one more decoding when it goes stale. Not measured.

**Independent attack.** It held, by reading and in one small watch on real nodes.
