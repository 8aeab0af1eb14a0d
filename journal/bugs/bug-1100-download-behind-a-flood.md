# Bug 1100: a healed liar's download waits behind its own flood, and its subnet with it

**Who found it.** A search of new seeds.

**How it showed.** At 7789a83c, `cargo xtask sim --seeds 1 --first-seed 770101222` fails with "subnet 2 has not finalized for 5.1s". Later commits play that seed differently. It has three subnets of four, 15 ms apart. In subnet 2:

| Time, s | Fault |
|---|---|
| 52.3 | Node 3 begins to lie, and floods its peers with requests for snapshot pieces |
| 59.5 | Its disk is rewound to height 24 of 120, and it begins a download, still flooding |
| 62.9 | Node 1's messages are delayed |
| 66.5 | All is healed, but node 2 is stopped, so the quorum needs node 3 |

**Cause.** No clock is involved. A source queued up to 64 requests for each peer, and served them oldest first, however old. At 72 s both sources were still answering the flood's requests, one each 265 ms, which is the least bulk rate of 1 MB/s.
Node 3's real requests waited behind those, or found the queue full. Without the state it had no room for a payload, and nothing was finalized after 67.4 s. We did not find out why the rate had not grown again.

**Options.**
- *Drop the oldest when the queue is full.* Alone, that leaves 63 requests ahead of a real one.
- *Drop what has waited too long.* An asker may wait 8 s, which is too long here. A shorter limit would drop honest requests at a slow source.
- *Clear the queue when a request names another root.* A liar can flood with the root that it will need.
- *Always serve the newest.* Of a download's three open requests, two would starve.
- *Let fresh requests overtake stale ones, but only in a long queue.* This was built. The others were only reasoned about.

**Fix.** While over six of a peer's requests wait, those that have waited over a second go last. A full queue drops its oldest. A download keeps a quarter of a second's answers open, or three,
so one that keeps pace with its source is still served in order.

**Test.** `a_healed_liar_that_the_quorum_needs_does_not_wait_behind_its_own_flood` was expected to fail, with a wait of 6.4 s. That is now 1.9 s, and 1.4 to 2.4 s in the seven seeds that the test has gained.
We did not apply the fix to 7789a83c and play the original seed there.

**Cost.** A time for each queued request. A source still answers the stale requests when it has no others, so each step of the download can wait for one such answer.
