# Bug 1100: a healed liar's download waits behind its own flood, and its subnet with it

**Who found it.** A search of new seeds. It is still open.

**How it showed.** At 7789a83c, `cargo xtask sim --seeds 1 --first-seed 770101222` fails with "subnet 2 has not finalized for 5.1s". Later commits play that seed differently. It has three subnets of four, 15 ms apart. In subnet 2:

| Time, s | Fault |
|---|---|
| 52.3 | Node 3 begins to lie, and floods its peers with requests for snapshot pieces |
| 59.5 | Its disk is rewound to height 24 of 120, and it begins a download, still flooding |
| 62.9 | Node 1's messages are delayed |
| 66.5 | All is healed, but node 2 is stopped, so the quorum needs node 3 |

**Cause.** No clock is involved. A source queues up to 64 requests for each peer, and serves them oldest first, however old. At 72 s both sources were still answering the flood's requests, one each 265 ms, which is the least bulk rate of 1 MB/s.
Node 3's real requests waited behind those, or found the queue full. Without the state it had no room for a payload, and nothing was finalized after 67.4 s. We did not find out why the rate had not grown again.

**A fix to try.** Drop a request that has waited longer than its asker would, or the oldest when the queue is full.

**Test.** `a_healed_liar_that_the_quorum_needs_does_not_wait_behind_its_own_flood` is expected to fail. A call waits 6.4 s in it. It plays the seed's faults, but we have not traced it to show that its cause is the same.
