# Bug 148: a scan of over 2 MiB trapped, and Gatehouse failed large holds and buys

**How it showed.** A tester of the clients found it, with no fault. In a section of 102,400 seats every new hold failed from about 77,000 held seats on, with "memory allocation of 13314 bytes failed". Any cell
trapped that scanned 2,500 values of 1 KB. A buy of 4,090 free seats ended as `Undone`, and a trace with a party of 5,000 killed the driver after the nodes had started.

**Cause.** The SDK's allocator took back only the newest block, and a scan frees each row while its decoded value lies above it. And the format of traces had no bounds, though a message has 16 KiB, 2 MiB of memory and
20,000,000 gas. With memory out of the way, holds ran out of gas from about 110,000 held seats.

**Fix.** Any other freed block now goes on a list, which is sorted, merged and used only once memory cannot grow (`sdk/cell/src/heap.rs`). Until then blocks are cut from the top as before, so a message that fitted never
pays for a search. An allocation fails only if no free range is long enough. The allocator itself is safe code over addresses, and the `unsafe` that is left loads, stores and copies.

A hold counts its caller's seats for less gas. The reader of traces refuses what a message may not have the room or the gas for ([the bounds](../../gatehouse/onsale/README.md#bounds)), and a wallet refuses as `Invalid`, before it
takes any money, a buy that the section could not answer.

**Tests.** These were seen to fail without the fix: `a_scan_may_pass_more_than_memory_holds`, `what_a_loop_frees_can_be_used_again_in_one_piece`, `the_fullest_section_serves_a_party`,
`a_buy_that_the_section_could_not_answer_is_refused_at_once` and `a_trace_may_reach_each_bound_of_the_cells_and_is_refused_beyond_it`. `blocks_keep_their_contents_and_are_refused_only_if_there_is_no_room` checks
900,000 random steps of `alloc`, `realloc`, `dealloc` and `receive` against a model, at alignments from 1 to 4,096. The tester's large section now passes the checker, as does a party of 4,089. Those of 4,090 and 5,000
are refused with their line.

**Cost.**

| | Before | After |
|---|---|---|
| gas for a call of the on-sale (`benches/execution.rs`, scale 0.03, 10 s) | 50,270 | 50,557 |
| gas for the counter's `add`, in the sandbox alone | 5,959 | 5,924 |
| gas for scanning 900 rows of 1 KB | 3,408,000 | 3,465,000 |
| gas for making 50,000 small vectors and dropping them, oldest first | 7,582,000 | 9,307,000 |
| bytes of the counter's module; of the wallet's | 9,032; 62,337 | 12,376; 67,405 |

- Freeing a block that is not the newest takes about 35 more gas, and a block is rounded up to 4 bytes. So a handler that was that close to its gas, or whose blocks in use were that close to 2 MiB, can fail once it
  is built again. Without the rounding, a freed block of 1 to 3 bytes would have no room for a link, and would keep its neighbours apart for good.
- Blocks in use are never moved. A loop that keeps something from every turn can leave only short free ranges, and a long block is then refused, as it was before.
- The bounds on traces assume the worst, so they refuse some that would have run: a party on over 32 pages that are nearly empty, for instance, or one user's buys of over 8,000 seats that mostly fail.
- The probe cell is larger too, which changes the runs of the simulator. With it `however_liars_serve_a_snapshot_they_add_little_time_and_nothing_is_fetched_twice` failed: beside `Oversized` liars a wiped node took 2.27 s
  to catch up, where 1.62 s is allowed. The allocator was not at fault: the new schedule showed [bug 173](bug-173-repair-waits-for-new-blocks.md), which is fixed.

**Independent attack.** A second tester reran the first cases, which pass. On real nodes, some 10,000 messages of random allocations in a full memory showed no damage, leak or wrong value.
But a party of over 2,000 seats ran out of gas if those seats' holds had lapsed. A page now drops its lapsed holds when it is opened, and not when it is saved. `and_so_is_one_whose_seats_holds_have_lapsed` fails without that.
