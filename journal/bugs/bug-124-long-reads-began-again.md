# Bug 124: a long read that lost its height began again, and missed the drill's limit

**How it showed.** In `drill browsers`, one of 20 maps of 430 KiB took 12.1 s on a link of 1 Mbit/s, against a limit of 10. Another took 8.9 s, and the rest at most 6.6 s.

**Cause.** Both were being read when the nodes began to lie, and each had a page refused with `HeightNotRetained`, which is allowed when the replica that keeps the height is faulty. The client then threw away all that it had, so a read could take twice its
time. Earlier runs had shown 9.4 and 9.5 s. Since [bug 56](bug-56-dripping-pages.md) a rival read takes half of a slow link for 2 s, which probably took the double over the limit.

**Fix** (rule H7 of [the client policy](../../docs/design/client-policy.md#hedging)). A cell's store never changes while its `seq` stands still, and every first page shows `seq`. So a new try, or a rival, asks only for what is left after the furthest page so far. If
`seq` is the same, the earlier pages are true of the new height too. If not, it starts from the beginning. Ranges outside the cell's store are never carried over. And once every source has had its turn as a rival, the turns begin again at once, where a trial was left out.

**Tests.** The two named "a long read that loses its height ...". The second holds the other side: no value of an older state is returned. On a make-believe slow link, on which a read took 6.1 s, the height was also lost at nine different times. When its
keeper refused, the slowest read took 11.2 s before and 6.8 s after. When it fell silent, they took 15.4 and 8.2 s.

**Cost.** One page is wasted, once, if the cell has run a message. Such a read must still begin again, as must those of the Rust client and the driver's buyers.

**Independent attack.** Only a handler writes to a cell's store, and every run that commits counts in `seq`, an upgrade's too. No cell is deleted once it exists, and nonces, logs and outcomes lie outside the store. In simulated time, about 4,000 long reads of up to three
ranges, with and without limits, met lost heights, cells that changed, and gateways that served old states, other heights, false proofs or only first pages. Each ended, none went back, and each had exactly the rows of its height. Without the check of `seq`, 34 of 512 were wrong.

One hole was found. A subnet that is restored from a backup gives the same `seq` to other messages, and a watch's read waits for ever, so it could join rows of both histories. A read now carries on only within 60 s of block time, and the third test of that name
shows it. A restore is outside the promises, and one that is over within that minute is still not told apart.

## A restore within the minute

The read that is to show a store unchanged now asks for the chain's time gaps too, in the same proof. If the earlier height is dated within one, or after the later height, the read starts again. That covers carrying on, bringing an overtaken read up to
date in both clients, and a watch. The limit of 60 s stays, since a chain forgets old gaps.

Reading the code showed a second way: a later page was asked for by its height alone, which the new chain has too. It must now have the first page's header, or in TypeScript its time.

**Tests.** "a long read joins nothing of a chain that was lost a second ago ...", four ways, and `a_long_read_is_not_given_the_certificate_of_a_chain_that_has_lost_its_height`.

**Cost.** A watch of several pages makes one small read for each update that shows its cell unchanged, since the gaps would add up to 4 KiB to every update of every watch. A read with seven unfinished ranges has no room for the gaps, and starts again.

## Cursors

A cursor, or `read` with a number for `at`, still named its state by the height alone. The client now remembers the block time of each height that it has had retained, and a page of another time ends as `CursorExpired`.
A cursor carries that time too, since it may be given to another client, or the same height may have been retained again on the new chain.

**Tests.** "a read at a retained height is not given a restored chain's state of that height" was the expected failure. "by a cursor, which does not see a later change" now also tries a cursor of another time.

**Cost.** One more field in a cursor. A bare number stands for the block that this client last retained at that height, or for any if it has retained none.
