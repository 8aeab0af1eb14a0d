# Tests that were changed after they failed

When a fault test fails, the system is presumed wrong. Three times the author changed the test instead, so someone who wrote neither
the test nor the change checked each. None hid a fault of the system, but one was looser than it had to be, for a wrong reason.

**Rule H6 was allowed 10% over its budget (bb7deef). Undone.** The reason given was the stubs of evicted nodes. We printed the
resident bytes, against a budget of 500,000. They were 499,640 when the hold lifted, 502,152 after the test's own `get`, and 499,416
after another. A read evicts first and loads afterwards, so the excess was that read's path, and stubs had no part in it. The read was
there to prompt an eviction, which the checkpoint has already made. It is gone, and the bound is the budget again. The test now also
demands that the hold begins, and that it lasts only while memory is over the budget.

**The test of empty and old disks waits for the client to reconnect (0638e59). Right, and narrowed.** A question for one replica fails
at once if the link is down, as it may be just after a restart. That says nothing of the node. The first reply is still the one
judged, and must be a refusal. The wait covered every time-out; it now covers only a link that is down.

**`bad-disks` looks for the damaged file's name (8376a9c). Right, and stricter.** Damage at the root is found on opening, and damage
below it on reading, and the two are reported in different words. The old drill knew only the second. The new phrases come only from
the reports of a damaged segment and of a damaged manifest, while the old one for manifests would have matched a damaged log too.
This one was checked by reading the code.

## A second reading

Another reader, who wrote none of this, checked the later changes. All of it was done by reading; nothing was run.

| Change | Verdict |
|---|---|
| The trial allows no pause over 5 s after healing, and excuses block time less (720dd48) | Stricter. Former liars count in the quorum again, and votes under way do not count as progress. Time is excused only past f fast clocks and liars, though then in every subnet. It is still judged only at the end |
| `a_liar_that_only_claims_to_keep_up…` spoils shares itself (0ee0af6) | Right. `Corrupt` had begun to send some true shares, so certificates were made and there was no lag to hide. The assertion and the times are unchanged |
| `two_false_promises…` allows 20 to 40 votes, not exactly 20 (f9f30dd) | Right. C3 repeats a node's votes when it is asked. Ten doublings would still be far outside |
| `repaired_liars_are_heard…` floods four rounds (f9f30dd) | Stricter. Six finalizations imply the height that it no longer asserts |
| A batch may hold 256 parcels, not 128 (d99a36f) | Right. The limit changed with the cost of a parcel, and the test is still exact on both sides of it |
| An equivocator among 13 processes, not four (23ec46d) | Right, and stricter. Of four, one half and the liar are a quorum, so no proof need exist. It also demands one chain, progress, and that nobody else is accused. The test of four was never committed |
| The narrowed retry in `disks.rs` (f5b37a5), and H6's bound (440dc58) | Both stricter, and as described above |
| Gatehouse's five tests on real nodes move to the kit (f65ce0b) | Still covered. The kit runs the real executor and the real modules, and every assertion has a counterpart. `impostors.rs` adds `load`, and a foreign cell's `hold`. The kit checks no signatures, and these tests never sent a false one |
| `tess status` looks twice before calling a subnet down (1ebd457) | A change to the system, not the test. It stretches 3 s to 15 s, which nothing promised, and a subnet without a quorum still fails. No test is aimed at the second look |
| Fewer cluster tests run side by side (e306dcb) | No test's limits, workload or assertions change, and nothing is retried. But it removes the load under which `a_dead_machine_is_replaced…` failed, so passing since does not show that the second look mended that |

## Rules R4 and E1, read for an attack

The code of both does what the documents say. These began as arguments, and only the wipes have been played in the simulator.

**R4 gives no fork while at most f nodes lie or forget at one height.** A finalization and a rival notarization share f + 1
signers, and a sound node is never one. The observer holds honest nodes to what they are handed back, and no seed fails,
so no seed has made a wiped, honest node use R4.

**But "at most f at any one time" is not enough, with or without R4.** As of this reading a wiped node may serve, and so count as
caught up, while round H + 1 is still open. Wipes can then follow one another inside one round. Of 13, with three liars
who choose which messages arrive:

1. B is notarized at h, and only the liars hold the quorum. Four honest nodes back a rival, B'.
2. They show the quorum to X, whose vote to finalize B reaches only them. X is wiped, hears h - 1 from eight peers, serves
   again, and backs B'.
3. The same is done to Y. Now B' has nine votes.
4. They show the quorum to the last four, who vote to finalize B. Now B has nine of those.

No more than four were faulty at once. Had the two votes been handed back, R3 alone would have stopped this, and R4 would
not. Nor does it help to count X until it has itself passed round h, since the others need not have. It must count until
it has seen a block above H *finalized*: a quorum has then synced that height, and R1 keeps the next wiped node above it.
A node now serves only from then on. The attack has since been played: see [old-disks.md](old-disks.md#wipes-in-turn).

**E1 lets nobody forge a parcel with f keys.** The signers are distinct members of the source, the message names the network and
subnet, it has a namespace of its own, and every batch is checked. But a false header can be signed at any time and never
expires, so the f are counted over the life of the keys. It takes five, where a certificate takes nine. After the fork above,
the liars and two honest nodes that execute the losing block are enough to endorse it, though not to certify it.

## A third reading

By a third reader, who wrote none of these. Nothing was run.

| Change | Verdict |
|---|---|
| `wipes.rs` no longer withholds later beacons (3a77b01) | Needed, since one beacon now ranks eight rounds. As strict for the two older tests: all later blocks and votes are still withheld, and the control still demands the fork. **Looser for the new test of R5**: with a beacon the node may vote in the next round, which syncs its log with or without the rule. The test now asserts that it has not (3417ed9) |
| `fairness.rs` says `Strain::Severe` for `strained` (6aa2891) | As strict. `Severe` is the old threshold exactly, and no workload or assertion changed. Mild strain had no test, and now has one |
| The checker's test of `docs/promises.md` stops at P21 (5448969) | As strict. It covers the same 21 promises, and still demands that there are as many as the checker has. P22 to P27 name no doctored tests: the gauntlet spoils their record in every run |

With R5's sync taken out, its test does fail, with a fork. A fourth reader checked one more change, and found it as strict: the pool's test
of attestations needs its node off duty, so its batches now have salts from another node's shift (05c5a1b).
