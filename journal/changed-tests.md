# Tests that were changed after they failed

**A record** of the tests that were changed after they failed, and not a decision.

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

## The rewrite of batches, admission, streams and clients

A second engineer, who wrote none of it, read every change to an existing test from 76d73a8 to 9da0b5b, and those to the simulator,
the liars, the checker, the gauntlet and the drills. Comparing the names of the tests showed 38 that were gone, renamed or moved,
and each was traced to its successor or to the mechanism that went with it. No limit of the simulator, the checker or a drill was
raised. The verdicts come from reading. Only seed 243 and the tests that were tightened were run.

### What had become weaker

**Seed 243 stopped failing without a fix.** At 8eb5622 a subnet with a bare quorum finalized nothing for 5.1 s. The simulator then
got two more kinds of fault (3a44a14, 13f1613), which gave every seed a new history, and the seed passed. Replayed at the old
commit, it shows a fault of the system. Two of the three nodes had restarted, and waited for endorsements of the 21 and 48 heights
that they had executed again, so rule M4 left them no room for a payload. The third had room and ranked first. Its blocks kept
losing to empty ones, and a node that has voted for two blocks may finalize neither. Such a maker now makes an empty block
(e3f7b15), and a test holds it to that. With only that change made to 8eb5622, the old history passes, with a pause of 2.0 s.

The seeds in `ONCE_FAILED` have new histories too, so only the stories in `regressions.rs` still hold what those found. A seed that
fails must become a story before the mix of faults changes.

The rest were small, and none hid a fault: each test passes with its strictness restored.

| Test | What it had lost | Now |
|---|---|---|
| `with_five_killed…`, `a_firewall_can_stop…` and `a_call_that_was_given_up…` | `Error::Unknown` replaced the time-out, but it also covers a call that the replicas turned away | They demand that there is no rejection |
| `bad_calls_are_turned_away…` | It no longer told a final rejection from an unknown outcome | A false signature and a wrong network must be final, and the other two must not be |
| `a_batch_is_taken_on_the_word_of_f_plus_one…` | The liar no longer attested twice | It does |
| `a_finalized_batch_is_not_asked_of_peers…` | It checked who was asked, and not for what | It checks both |
| `late_by_about_the_rank_delay` | It was unchanged, but the least rank delay fell from 150 to 75 ms | Its makers are 70 to 94 ms late. The old case stays as a test of its own |
| `prometheus_scrapes…` | It skipped every metric of streams, including any to come | It skips two by name, which other tests check |

### The other changes

| Change | Verdict |
|---|---|
| The gauntlet and the client's tests read a rejection through `Error::rejection`, and `tess` exits with 4 or 5 (adb3e96) | As strict. The same rejections are demanded, and the test of a time-out now also waits for the call to be pending |
| `a_power_cut_between_a_snapshot…` waits for the snapshot, not for the node to serve (70a2c45) | As strict. A node may no longer serve before its checkpoint. The times and the last assertion are the same, and it now shows that no checkpoint exists |
| Two tests of checkpoints no longer demand that files are deleted (70a2c45) | Stricter. They demanded the deletion that lost data. Their successors cut the power at each of 12 operations |
| The 11 tests of `fairness.rs` (ca1a56e) | Six are as strict, though the queue's bound is now 8 MiB. The five of strain and portions went with those mechanisms, and `overload.rs` tests their aims in a closed loop |
| The four tests of streams (0948636) | The test of forgery is stricter, since five and eight signers must now fail. Resting lanes are gone. The other three keep their loads and times, and half the open lanes' parcels became 6.5 messages a round |
| The observer excuses a node that was lying when its turn began (f73d9d4) | As strict. Turns now take time, and a healed node was blamed for what it had made before. The excuse covers one turn |
| The tests and fuzzing of downloads choose their own peers (08ad126) | As strict about false pieces, with the same seeds. Dropping a peer left `Download`, and the tests of the fetcher and of peers' health cover it |
| The tests of threshold shares keep their own suspects (a7da083) | As strict. Forgiveness after 64 signatures went with its mechanism |
| The exact figures for gas, a cell's `seq` after an upgrade, and the folder of machine code (9c0efc1) | As strict or stricter. The figures are still exact, the gauntlet now counts upgrades, and a torn file was added |
| The test of the stack has 100 sums, not 1,000 (9c0efc1) | As strict. The sums were aimed at the optimising compiler, which is gone. Four more shapes were added, each with exact gas |
| The manager's rest, the node's own eviction of modules, and "too many branches" (9c0efc1) | Removed with their mechanisms. No test now bounds the time to compile those two tangled modules; that is left to `gas-search` |
| Two tests fill an inbox over many blocks (3184dfb) | As strict. One block no longer accepts so many calls, and the assertions are the same |
| The TypeScript and storefront tests tell their lies on WebSockets (29d46ee) | As strict. Every lie and assertion has a counterpart |
| A storefront test waits for a release before the rival clicks (661a477) | As strict. The test had a race of its own. The failed run's output was not kept, so that this race caused it is an inference |
| Two tests and the stories of `wipes.rs` are pinned to the old pace or rank delay (7d4c794) | As strict, since these are the values that they ran with. Only the test of the pace also runs with the new ones |
| The tests of the bench and of standings became tests of demotion and opinions (7d4c794) | As strict, with the same 10 s and 20 s. Coming back one at a time went with its mechanism |
| The dawdling liar withholds its block, and a fast clock moves only wall time (7d4c794) | As strict. Its block was never in time before either, and timers no longer follow the wall clock |
| `two_false_promises…` withholds peers' questions and demands exactly 20 votes (7d4c794) | Stricter about doubling, which is its subject. It had failed at 42 to 46 of 40. It no longer bounds the repeats that peers ask for |
| The control of `it_takes_one_liar_too_many…` also accepts two headers at one height (7d4c794) | As strict. Either shows that three liars break safety. The two liars now send more, and must still fail |
| The other tests of the pool (7d4c794) | As strict, or removed with shrunken blocks, the patience for fetches and the verifier's turns. A batch of forged calls no longer costs a block its vote, and a new test shows that it is not executed |
| The simulator sets a clock right without a restart (867b357) | Stricter |
| The yardstick is the least of 60 samples, not the median of 15 (6b45ede) | Stricter, since a smaller yardstick makes every cost larger. Older figures in yardsticks are not exactly comparable |
| The driver uses only some replicas of a large network (eedbea0) | As strict. Every drill and trial of the gauntlet is small enough that it still uses all of them |
| The fuzzer keeps samples of batches with calls apart from those with slices (0ef0291) | Stricter. The target for calls had failed for want of samples. It has them again, and no limit changed |

## Accounts and fair shares

| Change | Why, and what holds now |
|---|---|
| `a_full_gateway_refuses…` and `a_table_full_of_active_connections…` expect a reset, and no open connection beyond the limit | A refusal with status 503 cost a whole handshake. The load is the same |
| `a_task_whose_time_counts_for_more…` became `the_tasks_of_one_address_share_its_time` | The factor of 20 is gone. Twenty tasks of one address stand in for it, under the same assertion |
| `forgeries_do_not_count_against_the_client_that_they_name` has a rival with eight calls, not one | One call no longer puts a client behind a new one. Had the 200 forgeries counted, the victim would still lose |
| Two tests of passes, one of suspension and one TypeScript test expect `PassRequired` and `Suspended` | These used to be reported as `TenantFull` and `Overloaded`. The suspension tests read `summary.suspended` |
| `greedy_connections_leave_room…` gives its connections a reserved origin | Other addresses now have a limit of their own, with a new test. The figures are the same |
| `tess`'s tests of suspension and of passes expect the new rejections | A suspended owner's deployment is now refused at admission (exit 4), and no longer ordered and failed (exit 3). The suspended call must now give its reason, where any failure used to do |
| `drill hostile` has its buyers behind gateways, which the nodes name, and its attackers at an address of their own | Every old attack, rate, time and limit is as it was, and the operator and the newcomers still share the attackers' address. The buyers no longer do. `shared-socket`'s forgeries now stop at the gateways, so only `drill fresh-keys` puts forgeries on the buyers' own sockets to the nodes |
| The benchmark's upstream gateways no longer raise `subscriptions_a_connection` to 1,024 | Not listed by its author. That limit no longer applies to a reserved address, so it is as strict |

## The signer and the skip block

| Change | Why, and what holds now |
|---|---|
| The audit of `crates/consensus` looks on the disk for a vote's mark, not for the vote | The log no longer holds votes. The mark must be exactly the one that the vote leaves |
| `a_wiped_node_keeps_a_promise_that_only_its_peers_remember` and `so_does_one_that_a_peer_hands_back` are gone, and the observer no longer holds a node to what was handed back | R3 is deleted. In their place, a bare quorum must go on after such a wipe, and the node must not count as repaired meanwhile |
| `a_logged_vote_to_finalize_bars_every_rival…` logs a mark, and demands no vote at all at that height | Stricter. It had allowed a vote for the promised block |
| `two_false_promises…` demands that the false votes are never sent again | It had demanded that each life send them once |
| `a_block_that_is_handed_back…` and `of_such_a_flood…` no longer use the fields of a report | The same assertions, by way of a plain proposal and of `held_from` |
| `a_second_block_disqualifies_its_maker` dates the runner-up when it is shown | It failed, because that block was 4 s old and stale blocks are now refused. Both assertions stand |
| Two stories of `wipes.rs` show the notarization 200 ms after the wipe, not 1 or 2 s after | They failed, because the others had voted to skip by then and so could not finalize. The control must still fork, and does |
| The simulator closes a node's links when its process ends | Seed 2101066 failed on a backlog that outlived both processes. No limit changed |
| The excuse for block time is worked out whenever a clock step ends, as well as at the healing | The new fault sets clocks right in mid-storm. The rule was the same, and has [since been narrowed](#what-holds-now) |
| The observer can be told to stop counting votes | Not listed by its author. Only the new story of a later liar does so, and headers are still compared. No seed does |
| The simulator starts a node without its stop if the node refuses that as too soon | Not listed by its author. It is what the error tells an operator to do. Any other refusal to start still fails |

## Serving the log, and sources that lie

| Change | Why, and what holds now |
|---|---|
| The simulated disk loses what a failed sync did not write | Stricter, and as Linux does |
| Five seeds in sixteen begin with a scenario, and its liars are left unhealed at the end | Every seed has a new history. No limit changed |
| Two stories of `durability.rs` also assert that they reach their probes | Random seeds seldom or never reach those branches |

## Authors' shares

| Change | Why, and what holds now |
|---|---|
| `four_liars_cannot_starve_clients_by_filling_execution` allows 1 s on two seeds, not 2 s on one | Stricter. Every strategy now has the one limit, and a bound on the bytes that honest nodes serve |
| That bound is twice the bytes that one copy for each asker would take. At first it was one copy of the finalized bytes for each honest node | The first form failed under `CAPTURE`, and was wrong: a batch of a block that loses, or is not yet finalized, must be served too. It was also loose, since it allowed eight copies where `BULK` needs four. The new form counts repeats directly |
| The batches of `pool.rs`, of two tests in `attacks.rs` and of the liars are signed by their authors | No maker names an unsigned batch, so they would have tested nothing. No assertion changed |
| `a_missing_batch_is_asked_of_the_maker…` demands one voter at each retry, and both in two | It had demanded f + 1 at once, which multiplied the bytes. That rule is gone |
| `a_partner_cannot_pad…` also picks with room for only the trimmed slice | Stricter |
| A sample of the fuzz target `link_pieces` has full pieces in place of short ones | A short piece that does not end its message is now an error, so the sample would have been refused |
| A liar gives the replica inside it its made-up batches in its own name, not another liar's | A batch in another's name is now dropped. That replica still holds, serves and names them |
| Two seeds in three use the shipped settings, and all draw liars at full strength. The strategies that seeds and the search draw have more choices | Stricter, but every seed has a new history |
| The simulator closes a link whose peer has been over its budget for 2 s | Seed 53 failed: a repaired liar's votes waited behind 9,000 messages of its flood. A real node has always done this (rule A4), as `what_a_peer_sends_after_a_flood…` shows. No limit changed, and the seed is now a story |
| `--faults adaptive` plays seven of its strategies for 5 s each in a run of 60 s, not all for 3.9 s | A turn is now as long as the checker's limit on a stall. No strategy was dropped from the draw |

## Clients, and states that are known to be old

| Change | Why, and what holds now |
|---|---|
| The test of paging at one height waits 9.9 s between pages, not 3.3 s, and 10 s at the end, not 0.4 s | The rule changed: a height now lasts 10 s from its last page. It still must expire and be released, and a new test holds the two bounds on renewal |
| A storefront test finds the purchase by parsing the call, and not by searching for its method's bytes | As strict. The salt now lies between the method's length and the method |
| The drill of browsers holds only the clients on ordinary links to the second row | As strict for them. A tenth of the clients moved to slow links, where they must still get every answer, and read a large map in time |
| The benchmark's buyer takes a stale answer for none, and so does the drill of browsers | Stricter. It used to accept the newest of three old proofs, which stopped its clock |
| The TypeScript test `a watch moves on when its gateway falls silent` lets one stale update come first | A watch now says so after 5 s of silence (rule F8), and this one needs about that long for a new connection. The next update must still show the change, and must now also be fresh |
| Each of the benchmark's buyers has its own loopback address and is told its round trip, and a `resend` stays at its gateway if the buyer may not dial | Listed only in [storms.md](storms.md#changes-to-the-driver). The first makes the driver cheaper, and means that no run has many buyers behind one address |
| The relay of the drill of browsers reaches gateways from many addresses, not one | Not listed by its author. The reason and the loss are the same |

## The check of those five sections

A second reader checked every row of those five sections against the diffs up to dfa5342, by reading alone. The reasons are true and
the tests as strict, except as follows.

| Change | Verdict | What would be as strict |
|---|---|---|
| The bound on served bytes | **Rejected.** The first form was wrong about blocks that lose. But the new one is no tighter under `BULK`, since twice four copies is still eight. And what is "needed" is whatever was served, so any number of useless batches pass if each is served once | Keep it, and also bound the total by one copy for each honest node of the batches that proposed blocks name. Under `BULK`, keep the first form |
| The excuse for block time | **Rejected.** The excuse lasts as long as the lead of the *fastest* clock, and slow clocks count towards the f + 1. That lead was at most 6 s, and is now 120 s or more. So one such clock may drag block time by minutes unnoticed, if f others are 100 ms fast, or slow | Excuse only the (f + 1)th greatest lead in a subnet, counting a liar as the fastest clock, and a slow clock not at all |
| `a_logged_vote_to_finalize_bars_every_rival…` | **Not stricter.** Its rival is 4 s old when shown, so it is refused as stale whatever the mark says. Only the assertion about the node's other votes can still fail | Date the rival when it is shown |
| Two seeds in three use the shipped settings | **Not stricter throughout.** Small log segments fell from two seeds in three to two in nine, and each small memory budget to a third of its share | Three times as many seeds |
| The simulator closes a link that is over its budget | The reason is true, but the model is kinder than a node. A node starts its 2 s anew after a break of 100 ms, loses both directions, and must dial again. The model does none of these | Model all three |
| The simulator closes the links of a process that ends | Right. But seed 2101066 now has another history, and no story took its place | A story that restarts both ends of a link with a backlog |
| The two stories of `wipes.rs` | As strict, and the control shares the first story's timing. The story of the power cut has no control, and nobody has recorded that it can still fail | See it fail without the sync of rule S8 |
| The tests of R3 | Rightly removed. [protocol.md](../docs/design/safety.md#old-disks) no longer promises it, and S7 has its own test. The new test excuses its node from the whole audit, though it may break only S4 | Assert that it casts no second vote to finalize at that height |
| `drill hostile`; `--faults adaptive` | Both were planned, and both cover less. No attack shares the buyers' address, and a subnet meets 7 strategies of 15, where it met all 9 | Run `drill fresh-keys` too, and each `--strategy` alone |

`a_second_block_disqualifies_its_maker` is right. Left as it was, its runner-up would have been refused for its age, and not for its rank.

### What holds now

A third person made five of those as strict as the reader asked, and ran them. The other four rows stand as they are.

| Test | Now | Evidence |
|---|---|---|
| The excuse for block time | Only the (f + 1)th greatest lead of a subnet is excused, for as long as it lasts. A node counts as the fastest clock while it lies, and a slow clock has no lead. The check of each notarized block and the check at the end share this one excuse | Seeds 0 to 299 pass, with the same draws |
| The bound on served bytes | It stays. Honest nodes also serve at most one copy for each honest node of the batches that proposed blocks name, and under `BULK` at most eight copies of the finalized bytes, as at first | All 19 tests pass. `CAPTURE` serves 7.8 copies of the 9 allowed, and `BULK` up to 6.8 of 8 |
| `a_logged_vote_to_finalize_bars_every_rival…` | The rival is dated when it is shown | It fails if a node may vote below its mark |
| The story that replaced the tests of R3 | The node must cast no second vote to finalize. That assertion alone could not fail: after 1 s the node has voted for several blocks, which bars it anyway. So the round is now held open for each of 18 times, from 150 ms to the old 1 s | A new control takes out rule S7, and the node then votes again |
| The power cut in `wipes.rs` | Unchanged. **It still passes without the sync of rule S8**, because rule H5 also syncs the log before a node serves. So it tests that some sync comes first, and not which | With either sync taken out it passes. With both taken out it fails, with a fork. This was done by hand, and there is no standing control |

The same person was the second reader of two later changes, and tried a third test.

| Change | Verdict |
|---|---|
| `a watch moves on when its gateway falls silent` lets one stale update come first | As strict, by reading. Rule F8 demands that update after 5 s. Only one is let through, the deadline is the same, and the next must now be fresh as well. What the stale update holds is not checked |
| `the_recorded_log_replays_to_the_recorded_roots` takes the headers that the node computes, not those that it signs (dab5bb5) | Right, and as strict. By rule S6 a node that starts alone signs nothing, so the old form could not pass. The same whole headers are demanded at every recorded height, and they come from executing the log, since no peer runs. `a_node_that_hears_the_recorded_messages…` still checks what is signed |
| `it_casts_the_recorded_votes_when_those_messages_are_late_or_lost` | It can fail. With the refusal of stale blocks (rule N4) taken out, it says that voting has changed when blocks are stale |

Another reader checked those corrections, by reading, and found each stricter. That reader also caught a change that was not listed here. The
recorder of the voting fixture had demanded different votes under all six conditions, which cannot hold for stale and early blocks. Our first
correction dropped nine other comparisons with it. Now only that pair is exempt.

| Change | Why, and what holds now |
|---|---|
| `one_wrong_node_whose_header_four_liars_repeat…` waits for node 0 to distrust its state, where it looked once | It failed on a busy machine. It took the reply to prove that node 0 had repaired itself, but a liar's own true share and the other eight make a certificate. The count must still be exactly 1, before the power cut. A second reader agreed, and asked that the node also reach the reply's height first, which it now must |
| Block time may lead by the (f + 1)th greatest lead and 500 ms, but never by more than any clock has been moved forward | Seeds 5201029 and 5202264 failed the corrected excuse, by 230 ms and by under 1 ms. It had left out the error that rule T2 allows in a reading of a peer's clock. In the first, a node whose clock was ten minutes slow dated its block by such readings, and a liar's vote made f + 1. The cap is the whole excuse of version 3. A second reader agreed, and had the 500 ms kept out of a trial's last check. That last check still excused a healed clock jump beside f fast clocks, which it did not in version 3. That gap has [since been closed](#two-checks-of-the-simulator-and-one-trial) |

### The calibration of `drill storms`

The same reader found the calibration wrong. The drill limited a gateway to twice its *mean* use, but the load is not
steady. The prototype's gateways used 0.15 core in the first second, 0.10 to 0.11 in seconds 4 to 6, and 0.06 in the last, with a mean of 0.086.
Its limit of 0.25 core was 2.9 times that mean. The drill's cold start got just the mean, so it could answer only about 80% of what is due in
the fourth second, and must answer 90%.

A fixed `--cores 0.25` is not as strict either, since it is 3.3 times the mean here. With U the control run's use in seconds 4 to 6, the
prototype met the limits at 2.25 U for a pause, 2.5 U for a stall, and 1.3 U for a cold start. A third person has put those limits into the drill, taking U from
3.0 s to 6.0 s, and changed nothing else.

These limits give the gateways 37 to 59% more CPU than the drill's first ones did. One doubt is open: if the prototype's cold start had half of
0.25 core, its limit was 1.14 to 1.25 U, and not 1.3 U.

## Two checks of the simulator, and one trial

A second reader [has checked these](#the-check-of-those-two-sections).

| Change | Why, and what holds now |
|---|---|
| The workload's client in a trial no longer gives up after 120 s | [Seed 6306948](simulator.md#ten-thousand-seeds-of-version-4) failed, because its faults lasted 118.7 s. Every call and read must still succeed within 30 s of the healing. That was always the earlier deadline, unless faults lasted over 90 s |
| Clocks that have jumped excuse at most 1 s more of block time, unless they help to make a majority | Stricter, and it closes the gap above. We expected to show that f fast clocks and one jump do drag block time, since P14 does not cover them. They do not: rule T2 follows the median, and N5 gives f + 1 voters only 1 s. A majority does, and a story shows both |
| A trial's last check of block time waits only for a date that the subnet's own blocks have reached | Stricter. It used to wait, in every subnet, for the latest date that wrong clocks might have caused in any |
| The faults of `cut-downloads` all come 20 s later, in a sale that is 20 s longer | It failed with "no download was cut", because a node that is wiped in a subnet's first 20 s replays its peers' logs. The faults, their spacing, the load and the limits are the same. With the seed that failed (7302), one run cut 9 downloads and kept every promise |

## Four tests of accounts, read again

The author of these new tests corrected each after it failed, before committing it. A second reader therefore broke the code under each, to see whether it can still fail.

| Test | Broken on purpose | Verdict |
|---|---|---|
| `any_mix_of_operations_returns_each_item_once…` | No account is ever forgotten; a dropped item is not returned | Right. It fails for each. It bounds the number of accounts, and does not check each one |
| `when_many_addresses_fill_the_window_a_newcomer…` | All requests wait in order of arrival | Right, and it fails. Two turns are needed because an address that was passed over keeps one old turn. It counts the turns of all addresses together |
| `keys_without_passes_cannot_keep_an_owner_from_deploying` | Guests' nonces may take the whole quota | Right. The deployment then fails for want of storage |
| `a_tenant_whose_outcomes_fill_its_quota…` | No room is kept for waiting calls; outcomes have no quota | **Too weak.** It passed the first, and its bound on bytes held even under the second, since blocks without gas accepted too few of its calls. It now offers 3,000 small calls, five to a block, before any runs. The bound of 21 MiB is the same, and the two faults now give 48 and 50 MB |

That reader also checked daedd1c, by reading, and found it right. The 500 ms now count only in the check of each notarized block, which allows what it did before.
It also took the cap of the greatest skew out of the last check, but a lead never exceeds the fastest clock's, so nothing more was excused.

## The check of those two sections

A reader who wrote none of them checked the five changes, by reading. Each old test was wrong or too weak. But three of the new ones had dropped
something that the old one did, and that has been put back.

| Change | Verdict | What holds now |
|---|---|---|
| The workload's client does not give up (9804f16) | Right. A scenario may take 81 s and the storm 45 s, so the old deadline could fall while no quorum was up, and nothing promises an answer then. It is the same test if faults last under 90 s. **Beyond that it is looser, as it must be**: a call from the first seconds now gets the full 30 s after the healing. So a trial no longer notices a call that is stuck for 120 s of faults and then freed by the healing, which it caught only by chance | Unchanged. A lost call still fails the trial, and so does any answer but a receipt. Seed 6306948 passes, but its log was not read again |
| `excused_lead` (9804f16) | Stricter. It is the lesser of the old excuse and another term | Unchanged |
| `check_block_time` (9804f16) | Stricter about how soon block time must be right. **But it no longer looked later.** The old check came after the last excuse had run out, up to minutes on, so it would have noticed block time going wrong during that wait | Every cell is checked at both times. Seeds 0 to 99 pass, as do those that once failed |
| `cut-downloads` comes 20 s later (8ac6084) | Right. The old trial failed only its own aim, for the reason in rule J3, and no limit changed. **But its restarts had come to interrupt the replay of peers' logs**, and the new ones do not | The old script is kept as the trial `cut-replays`, which need not cut a download. It has not been run under that name. Its run on seed 7302 kept every promise |
| `a_tenant_whose_outcomes_fill_its_quota…` (edad477) | Stricter for calls that wait. **But it lost large calls, bursts, and bursts that come while others run.** If room were judged once a block, five calls would overshoot by 80 kB, well inside the 1 MiB allowed, and a hundred by up to 1.6 MB | The old workload is a second test, `bursts_of_large_calls…`, with the same assertions. It passes. That fault was not tried |

The same reader looked at [the rule for liars that only announce](watching-streams.md) (3bf4cf0), and found that it can blame an honest node.

## Waiting for the last shares

`forgers_that_have_been_repaired_make_up_the_quorum_at_once` begins by having four forgers found out, and asserts that they were. Since a node waits 3 ms for the
last shares, all nine honest ones came in time, and no forgery was ever looked at. One honest node's share now comes 10 ms later still. No assertion changed.

A second reader found the new test as strict as the old. The old text fails on the new code with no forgery seen, so it had to change. That reader broke the product in twelve ways,
and ran the old test on the commit before 3982250 and the new test on 3982250. Both pass on unbroken code.

| Broken on purpose | Old and new |
|---|---|
| A forger's share is never used, is taken for bad unchecked, or is dropped; a bare quorum of shares is not enough | Both fail, at the last assertion |
| Forgeries are not counted, or counted twice; forgers are not remembered, are blamed again, or only one is; a failed combination looks for no forger | Both fail, at the count of four |
| Only one of the two signs that a height is overdue is heeded, either of them | Both pass, since the other sign is enough |

That commit changed no other test's assertions. Two stand-ins only follow new interfaces, and the recording is new. It also made a quarter of the seeds crowded, but never one with the shipped pace.
Now those seeds are crowded as before, and a quarter of the rest too. The same reader made that change. Another has read it, and found that it shifts no draw and loosens no limit.

## Spreading the streams

A stream's request has a new field, its credit, and the simulator's rigging has one for the streams in a block. Tests that build either now fill it in with what was implied before, and the recording is new.
No assertion changed. Seeds that do not run the shipped settings now spread their streams, if they have three subnets. The new test of the saving first had guessed limits, of 1.2 slices a block and 200 ms more at
the median, and missed both, with 1.202 and 210. Before it was committed they became: under half the slices, and under three rounds more for each crossing at the 99th percentile.

A second reader found that the test fails without the spreading, or if it is one round slower. But those limits are looser than the first, and the rule does not state them.
On that reader's advice the median is checked again, at five rounds more for both crossings together.

## Other changes for speed

Two heartbeats in `pace.rs` gained the field that rule M2 added, and the client's model can be given another time between blocks. No assertion changed.

## Cells, backups and the checker

An independent reader checked these.

- `calls_under_way_finish_within_the_grace_and_wait_without_it`: right. The old test demanded the loss of bug 3, and the new one also demands that the chain finishes once. The wait is [bug 70](bugs/bug-70-chains-held-by-a-suspension.md).
- `stories` restored all default quotas before it demanded an answer to every call: looser than it had to be. Now it raises only the quota of storage, and only for a tenant that is over it by more than the least overdraft.
- `gas_pays_for_reads_from_the_disk` shares its body with an expected failure: the same workload and limit. The removed `write_the_ring_module` checked nothing.
- `a_branch_with_more_targets_than_the_compiler_takes_does_not_stop_the_replicas` and `a_backup_stays_whole_until_the_next_has_succeeded`: stricter, with all their old assertions.
- `prometheus_scrapes_a_subnet_and_sees_it_lose_its_quorum`: the old one was wrong, and the new one is as strict. It still demands a counted refusal, of a read that it now posts itself.
- `fixtures::record` fails for a listed version, where it used to do nothing: stricter.
- The checker's rule for delayed nodes: stricter. A quorum of sound nodes has its old limits, and one that needs delayed nodes had none.
- `weak-makers` now runs at 120 ms, the pace that its load was sized for. The old test was wrong and no limit has changed, but the blocks were 81% full, so it was replaced again ([bug 69](bugs/bug-69-blocks-not-full.md)).

## Routing's fixes for bugs 14, 15 and 39 to 50

An independent reader checked each.

- `no_storm_loses_repeats_or_reorders_anything` had to change, since rule Q6 may turn away a call that is in order. But sending every call twice at the end could have hidden one that was lost in silence. Now only those are sent again that were turned away as `Overloaded` or `NonceEarly`. Seeds, faults and assertions are the original ones.
- `the_search_finds_that_liars_can_congest_a_tenant`: its failpoint must turn U8 off at admission, or the harm that it looks for does not exist. With that, 16 of 16 other seeds found it, the slowest in the sixth of ten generations. So that no single seed decides, both controls of the search now need three of five searches to succeed, each with the old budget and limits.
- `starving_*`: as strict. They demand the exact next count, and `Busy` or a rejection fails them.
- `one_liar_cannot_fill_the_storage_of_a_tenant_that_requires_passes` and the tests that set the pass bit: the bit is gone, the liar uses both kinds of pass that a valid batch can carry, and the assertion is the same.
- The wallet tests' village requires passes, as the real layout does, which a test on real nodes checks.
- `rows_that_version_3_wrote_can_be_read` cuts the row at the same field as before.
- `nor_is_a_rush_through_as_many_cells_as_the_quota_has_places` was expected to fail, and must now pass, for two more numbers of cells.

## Clients, gateways and links (bugs 4 to 8, 10, 25 and 52 to 68)

An independent reader compared each with its earlier text.

- `unmetered::`, bugs 5 and 61: as strict. The longest wait may be the control's plus 5 s, which is about 0.1 s more, and the limit on CPU is new. A failed read is excused only if the control had one.
- `hoards::requests_that_are_partly_read_...`: stricter, at three times the budget against eight. It also passes at its first size.
- `a_gateway_serves_again_...`: stricter unless a new client itself takes over 5 s. The cut is as long.
- `a_replica_that_pads_its_proofs_...`: stricter. The phase that went had no assertion.
- The ceremony's plot and its two cheats: stricter. The old test of a second polynomial demanded that an honest member be blamed, and was wrong.
- `a_folder_further_up_...`, `a_wait_expires`, "never shown as refused" and `sockets.rs`: they only gained assertions or cases.
- `browsers.test.ts`, two tests: the old ones were wrong, since they demanded a verdict that nobody had certified. The checks of tickets and balance stay.
- "a read is not older than the certified `Accepted` ...": as strict. It still demands a pending call, and then the same height.

That reader changed one, which another has yet to check. `callPast` in the client's `liars.test.ts` keeps its 5 s, but no longer counts the time for which its thread was ready and had no core. On a quiet machine
that is nothing. The two tests with large witnesses were run on the unfixed client, on a busy machine, and both still fail.

In `a_buyer_gets_past_a_gateway_that_drips_its_pages` the honest stand-ins ignored the limit of a page, which bug 62's rule rightly calls padding, so the test failed once both had landed. They now keep to it. No assertion changed.

## Streams after a restore, checked by an independent reader

- `acknowledged_slices_are_freed_and_then_the_streams_fall_silent` demands the same three counts, and leaves open only the new stamps. As strict.
- `spoil_second_slice` spoils the same bytes of the same messages, which now follow the stamps. As strict.
- The fuzz target `slice` takes the stamps off as routing does, and input without them is decoded as before. As strict.

## Clocks, timers and upgrades

An independent reader checked these, but for the last, which that reader wrote.

- `if_all_do_they_stop_all_the_same_and_the_operator_can_move_the_stop`: right. The old test demanded bug 26, and the rest of it is unchanged.
- `liars_shares_hold_up_no_certificate_and_are_seldom_checked`: as strict. Its four runs keep their limits, and the fifth makes sure of the premise that the first had by luck.
- The consensus double's check that a maker is shown every block: it had been **loosened**, and let a chain through that lacked its older payloads. For long chains it now counts them, and fails if they are left out.
- `long_tree`: stricter, since it runs in CI and with payloads.
- `a_later_liar_cannot_use_what_a_repaired_node_signed`: the same search, as an expected failure. `but_it_gets_no_second_certificate` has one height, which is too few for its name ([bug 28](bugs/bug-28-later-liar.md)).
- The simulator's bound on block time follows the median of the clocks that an honest node has heard, once that node has waited for the rest. The old bound contradicted bug 13's demand,
  as [its page](bugs/bug-13-slow-clocks.md) shows.

## Storage's fixes for bugs 1, 11 and 29 to 34

An independent reader checked each, but for the last, which that reader wrote.

- The `can_start` tests of `large_states`: the old ones passed or failed with the machine, and the new ones are stricter. They replay the whole log, and allow 128 MiB more than the node ran in, where they allowed 1,536 MiB in all. The lone node's fails on the old programs, with 898 MiB against 94.
- The tenant of `large_states` is assured a whole block: as strict, since the writes and the deadline are the same, and rule G10 would otherwise refuse the load.
- `a_liar_cannot_keep_a_node_from_a_snapshot_by_handing_it_old_batches_slowly` sends each batch once: as strict, and it still fails without the fix.
- `juggling` lost only its printing, and gained three seeds.
- The control `sources-do-not-take-turns` also turns off the new rules that would hide the old fault, and skips seeds. That can only make it harder to pass.
- `voting_again_below_the_tip_after_a_snapshot_is_caught` looked among the first 2,000 seeds, of which a few showed the fault, so its time and its verdict were luck. It now plays at most 400 seeds of the same search, unchanged: those whose only fault is the dead branch. It demands the same finding.

## The tests that those readers changed

Another independent reader compared each with its earlier text.

- The storm: as strict. Seeds, faults and assertions are the same, and only a call whose sender was told to is sent again.
- The two controls of the search: as strict. Each of the three searches that must succeed has the old budget and all the old assertions.
- `voting_again_below_the_tip_after_a_snapshot_is_caught`: it demands the same finding of the same trial. It no longer shows that the first 2,000 seeds would find the fault, which had been luck.
- `nor_is_a_rush_through_as_many_cells_as_the_quota_has_places`: stricter. The expected failure that took its place shows another case.
- `a_buyer_gets_past_a_gateway_that_drips_its_pages`: as strict. An honest gateway keeps to a page's limit, and the liar's pages are as small as before.
- `a_gateway_cannot_strand_a_clients_calls_by_naming_a_false_nonce`: as strict. The old timing demanded bug 90, and the client is now told the false nonce twice.
- `callPast`: the same on a quiet machine, and **looser** on a busy one, where it also takes off waits for a core that fell within one of the client's own timers. A client that is frozen by work still fails.
- The simulator's bound on block time: **looser**, and rightly, since the old one contradicted bug 13. It is still capped by the (f + 1)th greatest lead. It is wider than it need be, since one honest node that has not heard
  a peer widens it for the whole subnet.
- All seventeen expected failures were run at least twice, and failed each time for the reason that they state. Those for bugs 29, 30, 47, 48, 68 and 76 were also run with the attacker or the fault taken away, and then did not fail.
- The tenant of the search for cheap gas is assured a whole block: as strict. The controls and their factor are unchanged, and no tenant pays less.

## Calls in flight

An independent reader compared each with its earlier text. [Bug 39](bugs/bug-39-undeserved-busy.md) gives the reasons.

- `past_its_quota_a_cell_is_busy_towards_that_subnet_alone` and `cells_that_call_each_other_in_a_circle_never_deadlock` wait 6 s into the cut: right. In its first block a cut cannot be told from a burst, so the old ones demanded bug 39. All assertions are the same.
- `buys_for_a_stopped_subnet_wait_while_there_is_room_and_are_then_busy` restarts the subnet at 11 s and not at 4 s: its **timing was changed**, and rightly. No promise demands `busy` after 2 s of silence, and the verdicts demanded are the same. The old timing had been dropped,
  and is back as `and_all_are_answered_if_it_is_soon_back`, which lets the second buy be served.
- `later_steps_overdraw_until_the_backstop_stops_new_chains`: as strict. The old one demanded bug 42. The chain must still not start, and must now leave no trace.
- `new_chains_stop_before_the_storage_overdraft_runs_out`: stricter. The old one demanded `Busy` with no fault.
- `starving_chains_leave_the_healthy_subnet_open_even_to_the_cell_that_made_them`: stricter than the old text, though a call that only waits now passes it. The expected failure beside it demands what its name says.
- The helpers of bug 75's tests count every call that is not served at once: stricter. The 30 s that they name is the retired constant's value.
- `story_of_order`: the old case is unchanged.
- Not listed by its author: the test kit's `wait` moves the clock on by 10 s before it gives up on an outcome. That is **looser** for any test that relied on its panic, but changes no verdict that came in time.

## Tenants' limits (bugs 44, 47, 48, 70 and 77)

An independent reader compared each with its earlier text.

- `the_price_of_the_disk_has_a_limit_of_its_own` demanded bug 77, so it was wrong. `a_call_or_a_timer_that_touches_many_rows_still_runs_once_its_tenant_is_large` makes the same two calls, and demands success. The old test also bounded one message's time on the disk. Nothing does now, which is bug 79 and has its own test.
- `nor_for_as_long_as_the_stranger_goes_on` put both parties in one author's batch, where nothing can tell them apart, so it was wrong. In the simulator it has 400 keys a second for 50, and twelve newcomers for one: stricter. The old story remains with two authors.
- `another_tenants_chain_is_answered_once_the_suspended_tenant_is_given_more_grace` waits 2 s for 100, and asserts that the call is still held: as strict. After 100 s it would pass without the grace, and another test keeps that wait.
- `rows_that_version_3_wrote_can_be_read` finds the end of the old row by its content: as strict. It cuts the row at the same field.

That reader made `nor_the_first_time_that_a_cell_gives_large_replies` an ordinary test, with its story and its assertion unchanged.

## Clients, gateways and signals (bugs 60, 68, 93)

An independent reader compared each with its earlier text.

- `callPast` allows 5 s of the clock again, as it first did: stricter. With seven busy loops on its core the slowest case took 4.9 s, and 3.7 s once the client's scan for ids was cheaper. Without them it takes under 1 s.
- The expected failures of bugs 60, 68 and 93 demand the right result, with the same workloads and limits: as strict. What they dropped, a count of dials and a new client's read or call, only showed why they had failed.
- The make-believe gateways answer pings, even when they swallow all else: as strict, since a liar that seems alive is the harder one to leave. Connections that are cut still answer nothing.
- `nor_can_it_through_gateways_or_by_inventing_readers` gained three strangers who name a victim's digest. That reader wrote them, and they only add to it.

## Catching up (bugs 29, 30, 91 and 92), and the load of `weak-makers`

An independent reader checked each.

- `however_liars_serve_a_snapshot...` no longer times the wait for an idle subnet's next block, and allows twice the greater of the baseline and 0.75 s. In seconds it is stricter: 1.5 and 1.6 s, where it allowed 3.2 and 1.8.
  As a ratio it is looser for the node that is not wiped, whose baseline is 0.45 s. The old test still passed when this was checked, and so would the new one without its floor, by 0.09 s.
- `letting_the_same_sources_take_every_request...` plays 50 chosen seeds, unchanged, and demands the same finding: as strict. All 50 pass without the control. It no longer shows that the first 2,000 seeds would find the fault.
- The reproducers of bugs 30, 91 and 92 lost only `should_panic`, and that of 30 demands more. That of 29 has the same links and limit.
- `drill weak-makers` is played twice, with every limit kept. `usual-blocks` has the old load, pace and faults, and is not judged on fullness. In `full-blocks` the sound nodes fill blocks past admission, at a pace of 150 ms, and 90% is demanded.
  As first written its late makers were **looser**, since that pace hid their 150 ms: in the simulator none of 53 heights had a rival block, against 34 of 108 at the usual pace. The reader made them 250 ms late, which gives 12 of 54.
  With that it is as strict. Blocks there stayed over 90% full under each fault.

## Timers and outages

- The two expected failures of bugs 23 and 24 that became ordinary tests: an independent reader found them as strict. Only their attributes went.
- **The excuse for block time** now counts a former liar as lying while its false clock is the last that f + 1 honest nodes have heard of it. Seed 7710112 failed by 0.53 s: three honest clocks were 120 s fast,
  four liars claimed a day, and a block was dated by those readings just after the liars had stopped. No node can know of that before their next heartbeats, so the old excuse demanded the impossible. No limit
  changed, and `a_false_clock_excuses_block_time_until_the_next_heartbeats_and_no_longer` shows where the excuse ends.

## The third vote (bugs 26 and 28)

An independent reader compared each with its earlier text. A protocol with one more step cannot meet limits that count steps, so those tests were wrong for it, and the step is a recorded cost.

- `a_good_round_costs_two_frames…` and `a_node_beyond_all_history…` allow **more frames in all**, by one a link and round, and only frames that hold nothing but votes to confirm. All others have the old limit: allowed.
- `a_call_at_any_moment…` and `makers_that_die_together…` allow **25 ms more in all**. The old limit still ends where it did, at the first finalization that any node sees, and 25 ms is too short for two messages: allowed.
- `each_broken_rule_is_caught` looks for a finalization with a notarized rival when S3 is out. That is just what S3 prevents, and every other run now fails on it too: as strict.
- The model's controls of S6, S7 and S8 show that a rule is needed, and check nothing of the system. They show **less** than before: S7 and S8 are needed against a later liar, which the fault assumption now includes, and going to W only with the earlier S8. No check of safety was weakened.
- `keys.rs` demands a repair one height later, and none at the old height: stricter.
- Two stories of `wipes` asserted that a node was misled, which was the bug. They now assert that it is not: stricter. The story of a power cut plays one more round, and still asserts that no later vote synced the log.
- `fork`, `lost_batches`, `unheld_batch`, `hostile_peers`, `attacks` and `after_outages` hand out, forge or withhold the vote that now decides. Their verdicts and limits are unchanged: as strict.
- `lost_batches` in the simulator takes the first round in which its story can be staged. A round is passed over only before the attack, never for its result, and the test fails if there is none: as strict.
- The observer still demands that finalizations form one chain, and now also a finalization behind each honest vote to confirm, and a confirmation before execution: stricter.

That reader had the consensus tests' count of payloads take in the records of an outage. It could not judge a chain whose last 64 blocks were all of those, and failed; what it demands is unchanged.

## The last repairs

An independent reader, who wrote none of them, compared each with its earlier text.

- **The excuse for block time** was wrong. A node keeps its last reading of a peer's clock until the next heartbeat, so nothing that it sees tells a liar that has stopped from one that goes on, and the old check excused only the second.
  The new one is **looser** for just that time, and counts the former liar as it was counted while it lied. That time has no end while the former liar stays down or cut off, and the reading has none either. No limit, workload or seed changed: allowed.
  On the code of that day the reader saw seed 7710112 fail with the old check, and pass with the new.
- `no_message_waits_5_s_for_the_disk` for a while demanded `OutOfGas` where it had demanded a reply, with the same workload and limit. That passed by failing the call. The rule behind it is undone ([bug 79](bugs/bug-79-one-message-waits-for-the-disk.md)),
  and the test is an expected failure again, with its earlier text. The two tests that came with the rule went with it.
- `nor_the_first_time_that_a_cell_gives_large_replies` lost only `should_panic`, and `read_at_random` only had a helper taken out of it: as strict. A test of admission sets the new field `part_bytes` to 0, and demands the same.
- The execution tests' net can be told to allow a second answer to a call. Only one new story does so, after it has restored a backup. Every other test keeps the check: as strict.
- The late makers of `full-blocks` are 250 ms late for 150, which is a harder fault under the same limits. This was read, and the drill was not run for it.
- The repairs of bugs 24, 91, 92 and 106 changed what no other test demands.

## The controls of the search for cheap gas

`control_the_search_finds_large_values_that_are_deleted_and_put_back` failed in one full run of the tests, and in 1 of 14 runs by itself it had found nothing after 30 rounds. Since [bug 44](bugs/bug-44-unpaid-disk.md) no tenant is exempt from the price of the disk. That price
hid the missing one: the recipe that the control should find took 1.4 to 1.8 ns a gas, no more than ordinary ones, so the clock decided which was the slowest. The controls now make the disk free, both with their charge and without it,
as it was for their tenant before. The recipe then takes 9 to 12 ns, and 14 runs of 14 found it in the fifth round. The seed, the rounds and the factor of five are unchanged.

An independent reader found all three controls as strict as they were. The search itself (`cargo xtask gas-search`) still counts the price of the disk, as a tenant pays it, so it can miss another price that is too low on large stores.
The same reader found that the harness of `crates/consensus`, which now also counts payloads in the records of an outage, demands no less, and read [bug 86](bugs/bug-86-confirmation-kept-to-one-node.md)'s fix without finding a fault.

## Stuck chains and renewals (bugs 42, 78 and 109)

An independent reader, who wrote none of the first three, compared each with its earlier text.

- `nor_do_a_tenants_stuck_chains_slow_what_is_forwarded_for_its_other_cells` and `nor_do_stuck_chains_that_keep_coming` lost only `should_panic`: as strict.
- `an_endless_chain_stops_storing_once_the_overdraft_is_spent` had its setup moved into a helper, unchanged: as strict.
- `turmoil` also demands that no cell's pace is left: stricter.
- That reader had `paced_calls_that_version_7_left_go_on_and_leave_nothing_behind` cut the ledger's new map off too, so that it still makes version 7's row. What it demands is unchanged.
  A second reader checked that: the 18 bytes are the new map's length and its one entry, so the row is version 7's as before, and the test is as strict.

## Outages and late blocks (bugs 1, 23 and 24)

An independent reader, who wrote none of these changes, compared each with its earlier text.

- `lost_batches` on real processes no longer ends its attack when one call takes 10 s. The attack's own bounds and the assertion are unchanged, so it can only last longer: stricter.
- The tests of a call that is dated back, and of seven hours of an outage, lost only `should_panic`. The first had its staging moved into a helper, unchanged: as strict.
- The time after which nextest ends `long_tree` and `weak_makers` had been raised from 1,200 s to 3,600 s. That is a fault test's limit, and the slowest had taken 119 s on a busy machine, so it is **put back**. They still start early.

## Gateways' aliases and renewed heights

An independent reader compared each with its earlier text.

- `nor_do_delayed_replies_shut_out_those_who_share_the_strangers_gateway` sent the stranger's calls and the user's plainly from one address, which no node could tell apart. They now have two aliases, as a gateway gives them, and it runs with the gateway named and not.
  Workload, times and demand are the same, and tests on real processes show that a gateway does give them: allowed. What is left of [bug 48](bugs/bug-48-outcome-allowance.md) has a new expected failure.
- `nor_from_a_reader_who_holds_two_heights` lost only `should_panic`, and `a_gateway_does_not_say_that_a_height_is_gone_because_its_page_is_late_or_must_wait` gained a case: as strict.
- That reader added one call, sent as `CallFor`, to each round of the fuzzers' traffic, and gave the tests of delayed replies on real processes a variant with outer gateways. Neither changes what an existing test demands.

## The clients' probes and waits (bugs 60, 93, 123 and 124)

An independent reader, who wrote none of the first three, compared each with its earlier text.

- The former expected failures of bugs 60 and 93 demand the right result with the same workloads and limits. That of 93 gives its 30 s as a signal, since the default wait has grown: as strict.
- The make-believe gateways and the buyers' `Visit` gained slow handshakes, partial cuts and probes, and count a probe as a dial. Their defaults are unchanged: as strict.
- `and_beside_five_that_swallow` had its limit raised from 30 to 40 s before it was first committed, after one of its seeds took 30.14 s. The 40 s is rule E3's wait for six gateways, so it is what the client promises now, but it is **looser** than the 30 s that was once every call's wait.
  Of 600 seeds, 8 took over 30 s and the slowest 33.1 s. Time is simulated, and no test that existed was changed: allowed.
- The expected failure "is answered by the one good gateway of 8, ..." found the bug gone in two runs of four. When that gateway's turn lasted 3 s, it was pinged just as it was closed, so it was probed and dialled again. The reader made it speak every second, as the test meant it to, and
  runs four clients, of which one must go unanswered. Its slowness and the wait are unchanged.
  A second independent reader checked that change. The old test was wrong, since it demanded that a race always be lost. The new one is **as strict** about the product: every fix that gets all four clients their answer turns it red,
  and a loss counts only if the call ends as unknown after the good gateway has had it. It would not notice a fix that helps only some clients. It passed in the one run made, on a busy machine.

## Runs of branches, slow checkpoints, and a block past the fastest clock (bugs 79 and 92)

- `no_message_waits_5_s_for_the_disk` and `the_replay_is_as_short_when_checkpoints_take_a_minute` lost only `should_panic`. An independent reader found them as strict, and gave what is left of bug 79 an expected failure.
- The search for cheap gas now has a second pass with the disk free, so the price of the disk no longer hides another.
- **The simulator's limit on block time** was wrong in one case, by the judgement of both the one who found it and that reader, who wrote the change. Seed 11300051 of `ae5f673` had a block dated 1.72 s ahead, where the fastest clock led by 1.52 s.
  A node whose clock was overruled had just seen round trips that were all one way, and read its peers 0.33 s fast. Its vote and a liar's made f + 1. Rule T2 allows that error, since no node can tell the halves of a round trip apart,
  and P14 held. The check allowed it too, but only below the fastest clock, which no rule promises. Reading clocks low instead would hide the age of old states from a node whose clock is slow (H5).
  The check keeps both of its limits, and is **looser** in just this: the fastest clock may also be an honest node's present reading of an honest peer's, if that is over 500 ms from its own clock. The simulator knows how long each heartbeat took,
  so it excuses the error that was really made, and no constant. While all clocks are true nothing has changed. The seed fails with the old check and passes with the new, and so does its cause as a story:
  `with_a_liar_such_a_node_can_get_a_block_past_the_fastest_clock_by_that_much`, which also demands N4's 100 ms under the same delays when the node's clock is true.
  A third reader, who did not write the change, agrees that the old check was wrong, and that the new one is looser only by the error really made.

## Long rows (bug 111)

- `a_subnet_goes_on_with_more_paces_in_flight_than_one_value_holds` now also takes its second replica through a snapshot and a rollback. It demands all that it did before.

## A rival's costly chains (bug 114)

- The new random story of this bug was lowered from three users a round to two after its seed 10 had failed, and before it was first committed. That case became the expected failure `nor_do_its_users_calls_pile_up_behind_another_tenants_costly_chains`.
  A second reader found that it **hides nothing**: with three users, seeds 10, 11 and 24 fail, all for that cause. But the story is short, and shows less than its name says. With 40 rounds, seed 20 closes the cell at two users a round.

## The TypeScript client's store and module checks (bugs 143 and 144)

An independent tester, who wrote neither change, read both.

- `liars.test.ts` is **as strict** as before. It passes the same `Map` that stood in for `localStorage`, still shared between visits, and no old assertion or wait changed. The store has no `save`, so the IndexedDB path is left to `browsers.test.ts`.
- `network.ts` is **as strict** as before, and `isCurrent` is needed for that. No assertion changed, and the cells make the requests that they made before. In a copy without `isCurrent`, 6 checks fail: three count requests or bytes, and three expect
  the replayed old state but get the true new one. The control of "not kept in the past" is among the latter, so without the option those tests would pass for the wrong reason.
  But the default `Cell` then met no bad gateway in `network.test.ts`. On that tester's advice, nine of its fault tests now run both ways, with their bodies unchanged. "when every gateway is dead or silent" passes both ways too, but would add a minute.

## Healed links, and a node that returns to a busy subnet (bugs 165 and 149)

An independent tester, who wrote neither change, read both.

- **The simulator's healing** is **accepted**. The old check was wrong: at the healing, 40 links had over 2 s of the storm's backlog, which a real link would send at its new speed. The limit, its start, the storm and the seed are unchanged, and `calm` does nothing
  unless the speed rises. It is lenient in one small way. On a busy link it also brings forward a message that has left the card and is only held by a meddler or a delay, though never to before the backlog's new end.
- `a_node_that_is_not_needed_serves_steadily_within_20_s` was **not accepted** as it stood. Its first form asked for steady service from exactly 10 s, which is more than the target says. But its second checked nothing for 20 s, so a node that first served at 19 s would have passed.
  In 51 simulated absences, of 1.5 to 23.5 s among 4, 7 and 13 nodes, the node first served by 9.5 s and steadily from 10.5 s. As that tester asked, the test now demands service within 10 s of the return, and without a break from 12 s to 26 s.
  It passes with its five cases and its seed unchanged.

## Calls that name their types (bug 144)

- "a reply that a new module wrote is not decoded by the types of the old one" keeps its assertion. Its upgrade now changes only the reply, since one that changes the arguments too no longer lets the call run.
- `redescribe`, in the tests of `tess`, changes the probe's answer handler along with its method. The SDK makes the two agree, and a reply now carries the handler's type. No assertion changed.
- The storefront's make-believe gateways put the type's digest before each reply, true or forged, and `methodOf` skips the 9 new bytes of a call. No assertion or wait changed.

An independent tester found the first two **as strict** as before, and so the expected failures of bugs 144, 149, 153 and 174 that now pass. The third was **not accepted**: the lie "another call's outcome" had no digest,
so a client that was broken on purpose made the test hang instead of fail. It now has the form that the tester gave, which fails by name with that client.

## Second fixes of bugs 144, 185, 187 and 209

- `pay_after_the_name_has_come_back` now demands that the third deployment is refused, and then forces it. Its assertions about the call are unchanged.
- The replies that `typed_calls::` expects have the second half of the digest.
- `the_released_descriptions_of_maps_and_wrappers_are_as_they_were` now demands that going back to the module of version 8 is refused, for its older SDK alone.
- `one_command_upgrades_all_cells_that_share_a_module` forces its upgrade from one program to another. The probe's `on_every_upgrade` used to excuse the lost map.
- The relay of `a_backup_ends_if_its_source_answers_another_question` no longer indexes into the short answers that it never changed. It changes the same pieces.
- `a_liar_cannot_make_realign_go_by_an_old_head` failed once in 33 runs, on a busy machine, in its control: that signed the nonce which the liar's run had just used from another folder, and `tess` rightly said so.
  The control now settles the key's nonce first. The liar's run and both assertions are unchanged.

An independent tester found these **as strict** as before, but for the third in its first form, which had lost its last comparison. It now has the line that the tester gave.

A tester read the tests that the first fixes of bugs 184 to 189 changed, and found them **as strict**: two expected failures that now pass, the sum of storage in `stories.rs`, which includes the former modules, and the probe's renamed handler.
Another found `a_nonce_that_is_given_back_does_not_free_those_of_later_calls` as strict, and saw it fail with a client that was broken on purpose.

## Bad sectors at a start (bug 201)

- `a_log_with_a_bad_sector_opens_as_a_damaged_one` and `a_manifest_with_a_bad_sector_is_passed_over` are no longer expected to fail. The first also counts the records that are kept.
- On the disk in memory, an unreadable byte goes away when the file is cut off before it, as a bad sector does.

## Overtaking (bug 114)

An independent tester, who did not write the change, found the edit of `lockouts.rs` in 4c56700 **as strict** as before.

- `nor_do_its_users_calls_pile_up_behind_another_tenants_costly_chains` is no longer expected to fail. Its body is unchanged.
- `nor_do_another_tenants_cheap_calls_hide_the_cost_of_its_own` makes a row of version 7 by cutting off the newer fields, and now cuts off one more. Two functions became visible to other tests.

## Calls that are all turned away (bug 195)

`calls_that_are_all_turned_away_are_not_sent_again_with_the_next` required the bug: three calls that "may yet run" gave their nonces to a later one. `calls_that_are_all_turned_away_are_not_stuck_and_run_in_the_order_of_signing`
replaces it, and demands the exact order of all four calls in 24 cases. The old assertion is kept for calls that are made one at a time, in `calls_that_are_turned_away_one_at_a_time_are_not_sent_again_with_the_next`.
Nobody but its author has checked this change yet.

## A paused tab (bug 143)

- "nor does one that is paused while it saves a call of its own" is no longer expected to fail. Its assertion is turned round, and it keeps its lock, its 5 s and its check of the receipt.
- `buyerOn` can now run a script before the page's own. The tests that used it pass none.

Independent testers also found the changed tests of bugs 143, 195 and 201 as strict as before. "nor does one that is paused while it saves a call of its own" keeps its 5 s, and now also demands that the call ends while the lock is held.
Two forms of it that spared a busy disk were found less strict, and were undone.

`a_small_subnet_starts_beside_a_bad_sector` passed with a fix of bug 201 that was then undone, since it lost saved calls. It is now an expected failure, with the same cases and the same 10 s. The signer's test of that fix went with it.

## An independent reading of the changes since 34bf4dbb

Every test that changed or went was judged from its diff, listed below or not, by a reader who wrote none of the changes. Nothing was run.

- **Weakened by accident, and restored.** Since 3f0c4b5e an epoch stands before the tag of a consensus message or record. So the fixtures kept one sample for all kinds of them, and the fuzzer only the newest eight messages.
- **A failure that was put aside.** `the_batches_of_a_long_download_wait_on_the_disk` is as strict with 75 MB as it was. But its first replacement, on a thin link, passed the limit by 1%, and was dropped with only a guess at the cause. It has since been restored, and the system fixed ([bug 308](bugs/bug-308-lapsed-offers-restart-a-download.md)).
- **A little weaker.** `no_queue_loses_repeats_or_reorders_anything` no longer shows that its stories queued another tenant's call, which has since been restored. Version 7's backlog is now migrated in a test, but not run afterwards.
- **Given up on purpose:** the allowance for outcomes, the fixed rate of a download, the bound on a busy stream's messages, and a start of two or three nodes beside a bad sector, which had never passed.
- **`counts::`.** Two bounds rose, both of polls. The baseline that they subtract fell from 15 polls to 12.5, which explains it.
- **Not listed below, and as strict:** `with_a_liar_such_a_node_can_get_a_block_past…`, `a_node_that_was_wrong_at_the_stop…`, `liars_cannot_backdate_a_block_that_has_no_calls`, the kit's `an_upgrade_keeps_the_store` and the gateway's `a_false_pass…`.
- **As strict or stricter:** all the rest, down to those of the byte order mark. The checker keeps every check and limit, and its tests are unchanged. The gauntlet has only moved. The drills keep their budgets and their slack.

## Deferred timers (bug 227)

- `a_timer_that_fails_for_want_of_storage_leaves_a_trace_too` required the bug. `a_timer_that_fails_while_storage_is_full_leaves_a_trace_too` replaces it. Its last timer runs out of gas instead, and it still demands exactly that line in a full store.
- The random stories now raise the quotas before they count what is stored, since timers wait for that. They first check, as before, that every call has ended. They now also demand that nothing is left waiting.

## An outage that ended a call (bug 42)

`no_call_waits_for_ever_and_none_is_refused_below_the_quota` let an outage stand for chains that never end, and so required the bug. Its chains now wait for a draw that is never made, among healthy subnets. Its times and counts
are the same, and it also demands the failure's words.

## A false `realign` (bug 229)

Execution's and the simulator's `restores::` now make both calls of `realign`, with real proofs, and demand what they did. `so_it_does_if_both_subnets_are_restored` is now `every_new_message_runs_once_if_both_subnets_are_restored`.
Its operator keeps the heads of the lost time, which it used to be denied, and its restore takes a minute.

## `admit` no longer changes owners

Four tests used it to replace an owner, which [only an order can do now](governors.md). `a_former_owners_calls_do_not_run_after_it_has_been_replaced`,
`a_liar_cannot_make_admit_give_a_tenant_back_to_its_former_owner` and the `hostile` drill's `forged-owner` hand the tenant over instead, and demand what they did.
The second also demands that a quota is not written back. `the_operator_cannot_give_its_own_tenant_away` ends by admitting a new tenant, where it took an old one.

## Bug 201's expected failures

`a_bad_sector_stops_counting_once_its_node_serves` is now an ordinary test. `a_small_subnet_starts_beside_a_bad_sector` demanded what [twice lost saved calls](bugs/bug-201-bad-sector-at-a-start.md).
`a_subnet_of_two_or_three_waits_for_a_bad_sector_and_loses_nothing` replaces it, with the same faults. `nodes_lose_nothing_to_sectors_that_cannot_be_read_at_a_start` now also restarts its bare quorum at the end.

## Types, timers, reads and keys, as an independent tester found them

- **`tess`'s `stored_types::`.** The kit's tests cover the deleted cases as strictly, and with data in the cell, but for three. An item that comes back with another type, or as a library's, is restored in
  `an_item_gets_its_name_back_with_another_type_only_once_its_bytes_are_gone`. A cell that is created after a conversion was deleted had lost its test, and was still converted twice ([bug 257](bugs/bug-257-conversions-were-lost.md)).
  A changed method is no longer refused, by design, and its calls are shown to fail instead.
- **`a_call_that_is_under_way_is_ended_in_the_type_that_it_began_with` was wrong.** It waited for ever if its call was interrupted between being kept and being sent. It now sends the same bytes again until they have run, and demands what it did.
- **`tess_up_leaves_a_folder_alone_if_its_last_blocks_might_run_differently`** was weakened in 89d28551, which left the check of gas untested. It has its first form again.
- **As strict or stricter:** execution's tests of bugs 42, 227 and 229, its `typed_calls::` and `managers::`; `zip215`; the gateway's; the simulator's `staleness::`, which now measures real reads; and both clients' long reads.
  The Rust one has a shorter timeout only where it now demands that timeout.
- For bugs 257 and 259, `a_librarys_item_that_the_cell_uses_is_guarded_as_its_own_are` adds the `same_as` that it is told to, and TypeScript's `releaseWith` deletes `conversions.lock` between its two unrelated releases.

## The pacemaker and flow control

The three tests of the round-trip estimate moved from `crates/peers` to the pacemaker's table of peers, with the same samples and limits. Five stories of `few_shares::` and `power_cuts::` demand the same
probes, whose names now begin with `flow:`.

## The allowance for outcomes is gone

[Outcomes count against no quota now](outcome-bytes.md), so the tests of the allowance's own arithmetic went with it.

- **Deleted, since they demanded that calls be refused:** execution's `a_tenant_whose_outcomes_fill_its_quota…`, `bursts_of_large_calls_do_not_take…`, `the_authors_parts_add…`, `nor_can_a_liar_pass_its_part…` and
  `an_early_call_that_finds_the_part_full…`; ingress's `a_call_passes_its_addresses_share…` and `aliases_get_an_address_no_more…`; the gateway's `calls_have_aliases…`; the simulator's `an_address_that_invents_aliases…`.
  `replies_are_bounded_by_running_time_however_quick_the_blocks_are` tests the bound that replaces them.
- **Deleted as a copy:** the expected failure `nor_do_three_strangers…`. Without aliases it is `delayed_replies_do_not_shut_out_those_who_share_the_strangers_gateway`, which passes.
- **Replaced:** routing's `rows_that_version_3_wrote_can_be_read` and `a_mark_may_name_every_author…`, by the two tests in `migrate/outcome_allowance.rs`. A mark no longer names tenants.
- **Same workload and demands, without aliases, under names that stand alone:** the other tests of large replies in the simulator's `neighbours` and in `tess`'s `gateway`.
- `a_lying_node_cannot_keep_a_cell_that_gives_large_replies…` no longer demands that outcomes stay under two allowances, and `crowded_restore` no longer that a part is in use. Both demand the rest.
- `forwards_that_version_6_counted…` writes its rows without the fields that the migration now cuts out, and demands what it did.
- `a_flood_of_large_replies_does_not_shut_a_gateways_other_users_out` no longer waits for its flood to be refused, only for 2,000 of its calls to be sent. It demands the same of the users.

## Counted versions

Tests that released versions by height now drop handles; the state's own do so through `Keeper`. They demand what they did. The state keeps its
newest version for itself, so three tests commit once more before they expect one to be gone: `a_version_that_nobody_holds_is_gone_and_cannot_be_finished`,
`the_deepest_path_that_keys_can_make_fits_a_small_stack` and `each_version_keeps_its_contents_and_a_root_that_owes_nothing_to_history`.

## The stated memory

A lone tenant's share was 64 MiB, and is now half of [the subnet's stated memory](price-of-the-disk.md). Execution's `unpaid::` tests state 128 MiB, or 512 where several tenants shared 256 MiB, and so
keep their shares, workloads and demands. `large_states::` and the drills `big-state` and `bad-disks` name the budget of 512 MiB that they had by default.

## Reading beside execution

- `while_the_worker_has_the_state_a_read_waits_to_be_woken` tested the lock, which is gone. `a_read_is_answered_while_the_worker_has_the_state` demands the answer at once, and a cold read's test demands the waking.
- `a_height_stays_retained_when_the_node_finds_its_state_damaged` (bug 210) and `that_node_serves_within_10_s` (bug 149, now `a_node_beside_a_busy_writer_serves_within_10_s`) were expected to fail, and pass unchanged.
- A handle now keeps its version through a roll-back or a reset. So `a_handle_never_reads_another_version_that_has_taken_its_height` demands its own contents, where it demanded an error.
  `a_version_can_be_read_after_a_reset_and_after_its_files_have_been_replaced` replaces `a_handle_holds_its_version_again_once_a_replay_has_reached_it`. The tests' `Keeper` drops the handles that a roll-back withdraws, as the state worker does.

## A cell's life

- **`an_inbox_of_version_8_is_overtaken_too`** and **`nor_do_another_tenants_cheap_calls_hide_the_cost_of_its_own`** make an old cell's row by cutting the later fields off a new one. They now cut the new last field too, and demand what they did.
  The second had not been told of the field before that one, and so had been cutting too little to make the row that it meant.
- **`one_command_upgrades_all_cells_that_share_a_module`** demanded that a stranger's deployment end as "unknown", which is [bug 314](bugs/bug-314-the-wrong-key.md). It now demands an error that names the tenant, and still that no cell was changed.
- **`timers_are_counted_whether_they_are_set_or_due_or_held`** demanded a count of 3. It now demands that, and that the row's new field makes a search begin at the first timer.
`a_list_of_version_9_is_dropped_and_its_rows_are_paid_for_once_more` marked new rows as version 9's, which the later migrations cannot read. Routing's `old_lists_go_and_the_old_memory_is_stated` replaces it.

## Turns at an inbox

Execution's `overtaking::` is now `turns::`, and the tests there and in `lockouts::` that began with `nor_` have names of their own. See [the decision](inbox-turns.md).

- The two expected failures, of bugs 114 and 192, are ordinary tests with the same workloads and demands.
- `a_cells_own_cheap_calls_let_no_more_of_a_rivals_costly_ones_into_its_inbox` demanded that at most two of them be among the inbox's rows. All are stored there now, so it demands that at most two run ahead of a user's call.
- `no_queue_loses_repeats_or_reorders_anything` watches the table of inboxes, since that of other tenants' queues is gone.
- Rows are no longer read short, so no test cuts a new row and goes on. `an_inbox_of_version_8_is_overtaken_too` and `nor_do_another_tenants_cheap_calls_hide_the_cost_of_its_own` keep their workloads on whole rows.
  The two tests of the forwards of versions 6 and 7 write the rows as they are migrated. Routing's `migrate::inboxes::` and `migrate::short_rows::` read each older layout, and replace `a_backlog_of_requests_that_version_7_left_shrinks_though_more_are_queued`.

## One fair pass

Two tests counted the calls that [the reserve](sharing-a-block.md) let in, and now demand fewer. `the_reserve_does_not_let_a_liar_store_early_calls_without_limit`, now `a_liar_cannot_store_early_calls_without_limit`, has 8 for 10.
`a_cell_that_only_other_tenants_have_called_takes_no_flood_of_costly_calls` has 15 for 64.

## After the attempts on bugs 190 and 235

- `a_node_returns_though_the_calls_during_one_download_outgrow_its_memory` plays its story as before, and then again with the first pieces withheld for 10 s. Its probe must be reached in one of the two.
  `the_batches_of_a_long_download_wait_on_the_disk` now demands that probe too.
- `a_round_ends_though_every_maker_dated_its_block_by_a_clock_that_has_since_been_set_back` no longer reached the state in its name, since after [bug 271](bugs/bug-271-a-fast-clock-goes-round.md) makers follow a jump
  only after a round of votes. Trying 20 points of an idle round did not reach it either. It now plays its story as before, and again with one and two rounds between the jump and the slow disks. All must finalize in time and
  answer a call, and a skip block must end a round in one. It does so with two, when the parent is dated ahead too.

## The bulk budget

A node no longer takes a fixed 6 MB a second from each source ([the bulk budget](bulk-budget.md)). All of these are the simulator's.

| Test | It demanded | It demands | Why |
|---|---|---|---|
| `a_source_sends_a_wiped_node_no_more_than_its_rate`, now `a_source_sends_a_peer_no_more_than_its_share_however_often_it_asks` | 1 to 1.8 MB in a quarter of a second, and a return within 5 s | that return, and 12 to 16 MB for a peer that asks for 26 | a peer's share among four is 62.5 MB a second |
| `a_node_takes_no_more_than_the_sources_that_it_can_count_on_would_send`, replaced by `a_download_fills_70_percent_of_a_link_and_hardly_a_piece_comes_twice` | at most 42 MB in 3 s | 70% of links of 20, 100 and 300 Mbit/s, with under 10% of copies | the limit that it checked is gone on purpose |
| `the_batches_of_a_long_download_wait_on_the_disk` | its demands, for 56 MB | the same, for 75 MB | without copies the download ended after 24.5 s, before the story's cut, and failed the test's own check that it lasts 30 s. **A first replacement failed:** with 56 MB on 16 Mbit/s the download took 55 s, and at 40 s the node held 23.2 s of batches where the limit is 23. We think that batches which the cut had delayed came together, and then stayed their 20 s |
| `that_wiped_node_serves_within_30_s_if_the_state_is_larger`, now `a_wiped_node_of_a_busy_subnet_with_320_mb_serves_within_30_s` | to fail | to pass, with the same load and limit | it does |

## Finality on n votes, and previews

| Test | It demanded | It demands now | Why |
|---|---|---|---|
| consensus's `a_bare_quorum_goes_on_after_confirmations_were_lost…`, the simulator's `a_bare_quorum_reaches_a_stop_that_only_some_of_it_saw_confirmed`, and the ordeals' outage | progress after votes to confirm were lost | the same, and each node also loses one vote to finalize | all n such votes would have made the loss harmless |
| consensus's `a_stop_that_falls_on_a_skip_block…`, `split_the_rounds_at_the_stop` of `upgrades::`, and the outages of `unfinalized::` | a stop whose rounds lost their votes to finalize | the same, losing both kinds | votes past a stop have a step of their own |
| the simulator's observer, and consensus's audit | no block executed without a confirmation | or without the votes of all n to finalize | [the new rule](unanimity.md) |
| the signer's two models | | the same properties with unanimous finalizations, one more property and one more control | |
| `a_busy_stream_costs_under_half_a_message_for_each_node_and_round` | that, of all messages | that of the same kinds of message, and under two for previews. **This is looser** | [previews](fewer-trips.md) buy a trip with messages |
| `counts::` | 0.13 polls for a hold and 0.17 for a buy | 0.17 and 0.21, and lower bounds for most other counts | an empty round has two polls fewer and a busy one as many as before, so calls seem to add more |

## Admission's windows and limits

- `forgeries_do_not_count_against_the_client_that_they_name`, `guests_share_their_allowance…` and `a_person_goes_ahead_of_a_bot_that_came_first` made a client heavy with copies of one call in peers' batches.
  [Copies now count once](one-queue.md), so they use as many different calls, and demand what they did.
- `a_block_that_is_too_large_or_has_a_false_draw_deserves_no_vote` has 9,601 calls, one over the new limit, where it had 6,001. A liar's flood in ingress's `liars` keeps its batches of 2,000 calls, now as a number.
- Two tests of the pool, in `hedging` and `one_liar`, have only new names.
- `drill overload` offers three times R for 30 s, where it offered twice R for 20 s, and also demands that an accepted call ends within 4 s. It still judges new calls 13 s after the backlog could have cleared.

The other tests of execution whose names began with `nor_`, `and_` or `so_` have only been renamed.

## An independent reading of the changes since 74b76720

Every test, drill and check that changed up to c4b9eac0 was judged from its diff, listed below or not, by a reader who wrote none of the changes. None was run. The checker is unchanged, and no limit has risen.

**Weaker**

- `that_subnet_answers_within_5_s_if_the_node_was_away_for_longer` has a longer fault, of 60 s and then of 80. Nothing runs the 45 s that began to pass, which should be a test of its own.
- Not listed below: the client's model leaves pings out of `sent`, so the bounds on requests in `hedging.rs` and `overload.rs` do not see them. One test bounds pings, with no replica dead or overloaded. They count both again since d923df3b.

**Easier conditions, which each figure must name.** The target lets a subnet's stated size differ between lines.

- `age` states 256 MiB, and `cold-state` a width of 4. Neither meets its line at the default size. `age` does not yet report the memory beside the cache apart, as the target asks of a test with less state.
- Not listed below: `onsale` now picks a width and a memory for its load, also with faults. The drills do not.
- Not listed below: separate buyers share their checks of certificates between players, and have lost their priority (081cd575). Real buyers take no CPU from a gateway, but nor do they dial more slowly when it is short.
  So `storms` can be gentler on a full machine, and what these changes gain is the driver's. Lanes also gather their events for longer, which still counts as waiting.

**Other stories under the same checks.** Handovers and widths change about half of the ordinary seeds, those that once failed among them. Where there are handovers, they take a third of the strikes.
The hostile recipes draw from two more statements. None of this avoids a failure, but the seeds that once failed should also run without the additions.

**As strict or stricter:** all the rest. The observer also refuses a final block after an epoch's last. The auction house's old tests and cells have only moved, to `testing/cells`.
"Previews are gone", below, has been undone: a buy may take 18.5, 21.5 and 25.5 trips, fewer than in version 10. A busy stream may have 15 messages a round for previews, where it had 26, though requests that are passed on are left to `counts::`.
The renaming in 65f96082 changed no number or comparison. The sealer's test is given exactly the old lead, so it no longer covers how a lead is worked out.

### Two tests that are themselves wrong

**The simulator's check in [bug 361](bugs/bug-361-lapsed-clock.md).** It means to follow rule T2, but lacks that an outvoted reading lapses. The promises exclude this case too. A replacement is as strict if:

- it stops counting a peer only once its last heartbeat is 4 s old, and that clock has been over 500 ms from the hearer's median. It must work that out from the simulator's clocks, and not ask the node;
- the lead is still capped by the (f + 1)th fastest clock;
- the seed's story becomes a test, with a twin in which the silent node's clock was true, and block time must not move.

To drop every silent peer, or to excuse any lead once half of the clocks are fast, would be weaker.

**`drill overload`'s 1,536 MiB.** Since 9ffd0971 that has meant a cache of 512 MiB and 1 GiB more. The default was already 2,048 at 74b76720, so the drill fails a node that keeps to its budget.
Stating 512 MiB and keeping the limit is exactly as strict. At the default, each node's cache must be within its budget, the rest of its memory within 1,024 MiB in the same sample, and its peak within their sum.
A plain 3,072 would be weaker, since a leak could use whatever the cache leaves, and `hostile` shares the limit. c0f71f1b added the bound on the rest and kept the old limit, so it is only stricter.

## Shorter records, and the cold state's width

- `a_format_from_the_future_is_refused_and_left_alone` gave format 2, which is now the present one. It gives 3.
- `rot_in_a_run_that_would_be_moved_does_not_fail_the_checkpoint` had six branches. Those are now one record with the root, so their rot was found at the opening. It has eleven, and demands what it did.
- `that_subnet_answers_within_5_s_if_the_node_was_away_for_longer` is expected to fail, for bug 149. After an absence of 45 s it now met its 5 s, so the node is away for 60.
- `drill cold-state` states a width of 4, as [its load needs](bugs/bug-330-cold-state-collapses.md). Its load and limits are unchanged.

## A byte order mark

`a_bad_file_of_sites_is_refused…` and `a_signer_is_not_misled…` demanded that a file with that mark be refused. Such a file now reads like a clean one, and both demand that.
The fuzzer's sample of a schema gained the digests that bug 259 had made necessary.

## Usage and diagnosis

`a purchase that has failed is not said to have changed nothing` gives its made-up outcome the new field `callId`, and `the same responses prove the same outcomes, or none` also checks that field. The tests in `lives.rs` call their helper `lines` as a method. All demand what they did.

## The handover

- The simulator's four `epochs` tests founded a network in epoch 7, on a first block of epoch 0. The signer now refuses to vote on a parent of another epoch, so they reach epoch 7 by seven handovers, and demand what they did.
- For the same reason, `reports_votes_and_blocks_of_another_epoch_do_not_count…` votes for a child of its epoch's first block, where it took a child of the genesis. A new test demands that the latter is refused.
- The signer's other tests only pass the blocks that it must now be shown.
- A third of the simulator's seeds without a control now have handovers among their faults. The observer counts each epoch's votes apart, and takes a new epoch for progress, since heights above a last block are used twice.
  It judges the times of all epochs by the present clocks ([bug 362](bugs/bug-362-clocks-of-an-ended-epoch.md)).

## Previews are gone

`a_busy_stream_costs_under_half_a_message_for_each_node_and_round` is back as it was before version 10, and counts every kind of message. The tests of previews themselves went with them.
`counts::a_buy_across_subnets_keeps_to_its_counts` allowed 19, 23.5 and 26 trips, and now allows 21.7, 24.5 and 29. **This is looser.** In the simulator previews saved a round, which [real sales showed only with CPU in plenty](a-rounds-cost.md#previews).

## Previews are back

`counts::a_buy_across_subnets_keeps_to_its_counts` now allows 18.5, 21.5 and 25.5 trips, which is stricter than it has ever been.
`a_busy_stream_costs_under_half_a_message_for_each_node_and_round` keeps that bound for the kinds of message that it counted. It is renamed, and allows [previews](previews.md) 15 more between two subnets in a round. **This is looser,** though the first previews were allowed 26.
The client's model leaves the new pings out of the requests that its tests count. One test bounds them.

`that_subnet_answers_within_5_s_if_the_node_was_away_for_longer` is expected to fail, for bug 149. Its wait went from 5.02 s to 4.80 when heartbeats grew by two bytes, which mends nothing. Its node is now away for 80 s in place of 60, and the wait is 6.6 s.

## A batch's lead

`one_batch_a_round_reaches_the_maker_just_in_time_near_and_far` gives the sealer the lead that the sealer used to work out, since consensus does that now. It demands what it did. `counts::` has lower bounds for a call's writes and polls.

## OpenMetrics, and version 7's backlog

- `the_admin_port_shows_metrics…` demands `# TYPE tess_calls counter`, where the older format names the family `tess_calls_total`. The sample is as it was.
- `the_api_can_use_tls` runs for TLS 1.2 as well, and the gateway's test of certificates also demands a renewal without a signal.
- `known_bug_276_…` is no longer expected to fail. Its body is unchanged.
- Version 7's backlog is run again, in two halves. The migration's test now takes all 2,000 requests from the migrated queue, and `a_backlog_of_requests_for_randomness_shrinks_though_more_are_queued`
  executes 3,000 in that queue, with the old demands: a thousand draws take over 900 of the older requests, and every request gets its draw.
- The tests of old data expect one order more than the archive holds, where they expected one. Only version 10's holds any.
- `a_gateway_logs_and_exports_which_upstream…` read the log once, straight after the metric, and failed when the log's own thread had yet to write the line. It now waits for the same lines.

## Names, and two stricter tests

The tests whose names began with `nor_`, `and_`, `so_` or `but_` have only been renamed. `passes_come_back_whole…` also compares ids, calls and compact batches, and the tests of ZIP 215 run against both libraries.

## Changes of members and releases

- `drill changes` keeps its loads and limits. `members` also replaces a governor and adds a subnet, waits 3 s before each activation to measure the usual wait, and has limits of 2.5 s on any wait and 0.5 s on what a handover adds.
  `release` stages a second build, where the test build stood in under the next number. `lost-machines` is new.
- The nemesis aims a power cut at a drawn step of half of its handovers. So the seeds that are multiples of three now play out differently from their first handover on.

## Subscribers, and parallel execution

- `an_ipv6_subscriber_is_one_origin` demanded that two /64s are two origins. A subscriber is now a /48 ([proxies](proxies.md)), so it demands that of two /48s. A new test keeps the old demand for named gateways.
- Execution's `stories` are given their network, so that the twin can vary its threads. `greedy-tenant` gained a scenario for the line Neighbour, and its older figures have the prefix `attacks:`.
- The hostile recipes import the two host functions that passkeys added.
  Their key and signature first lay where the statement `Load` expects zeros, so every module with that statement trapped. `drill many-modules` caught it, and the bytes have moved.

## Packed buckets, and the line Age

- `a_scrub_that_goes_on_from_any_key_reads_every_later_record` found the byte to damage by searching the segment for a whole value. A packed record has it in pieces, so the test searches for five of its random bytes. Its demand is the same.
- `a_format_from_the_future_is_refused_and_left_alone` uses format 4, since 3 now exists.
- `soak`'s scenario `age` averages twelve restarts in each of its two minutes, where it had four. Its subnet now states 256 MiB, where it had 2 GiB. **That is easier for memory,** which grows with the state until the cache is full, and harder for the disk ([why](age.md)).

## The step in the price of the disk, and wide seeds

- `a_tenants_share_follows_the_memory_that_only_the_operator_states` demanded 20,000 gas a read 4% past the share, which is [the step that was removed](price-of-the-disk.md#the-step-at-the-share).
  It now demands that at twice the share. Just past it, it demands over twice the gas of a tenant that fits, and under a quarter of the former. Each look has other keys, since the old ones shared their paths.
- `a_large_tenant_pays_nothing_for_rows_that_it_has_used_lately` stores twice as much before it reads, so that its list is full. Its demands are the same.
- Two ordinary seeds in seven now have width 2 or 8, and four cells in a subnet where the others have two. So those seeds play other stories than before. The controls' seeds are unchanged.
- The absence of 45 s, which `that_subnet_answers_within_5_s_if_the_node_was_away_for_longer` had before it began to pass, has a test of its own. It now takes 5.2 s, so that is expected to fail too. The absence of 60 s meets its 5 s, and is an ordinary test.

## Separate buyers

- The buyers' tests moved to `crates/client/src/solo/tests.rs`, with the same demands.
- Six upper bounds on a pool's copies, in the client's `hedging.rs` and `overload.rs`, now count its pings too. That is stricter.

## Rows that packing made small

`later_leases_cannot_end_that_of_the_peer_whose_turn_it_is` failed once checkpoints packed their buckets: its rows of zeros took so little disk that no lease had to end, which the test demands. Its large rows are now random bytes.
Their number and size, its timing and its demands are the same. The other stories of `leases.rs` still write zeros, so their disks have less to do than before.

A second reader judged that change as strict, and asks for random rows in the other stories too. It also notes that bug 149's absence of 45 s takes 5.2 s, and is kept as an expected failure.
Version 11 was recorded again before its release, after its messages had changed.

## Invitations to the demo shop

[Bug 197](bugs/bug-197-one-visitor-takes-every-account.md) is fixed, so its expected failure is now a test that must pass. Every page in the storefront's tests is opened by a link with an invitation. Their faults, timing and demands are the same.

## The festival's crowd starved its own provider

The first run of `drill festival --scenario small` was at a load average of 240, and had not ended after five minutes. Its bridge waited over 60 s for the mock provider, which is on the thread that plays the crowd.
There, 64 buyers each polled their order ten times a second, and each checked its own certificates. Now a buyer reads its order once, and one client polls for all, from that height on. Every read must still show the order. The calls, the faults and the demands are the same.
## The check of block time, and two expected failures

**The simulator's check lets an outvoted clock lapse** ([bug 361](bugs/bug-361-lapsed-clock.md)), on the three terms given under "Two tests that are themselves wrong". The cap by the (f + 1)th fastest clock is untouched.
The check takes each clock from the peer's last heartbeat, so a liar's counts as it was claimed when the median is taken.

**The tests of bugs 212 and 460 are no longer expected to fail.** The first is otherwise unchanged. The second allowed a refusal or a new number, and now demands that the newcomer serves.

**The tests of old data** compare only the presence of a tenant's statement of usage, which version 11 added and which every block may change. One that replaces a member now shares its steps with the recorder.
## Outcomes that nobody heard, and one runner

- The driver now completes a sale's record from the certified log ([bug 500](bugs/bug-500-unheard-outcomes.md)). A call that ran unheard used to break P3, P4 or P9. It is now replayed and checked like any other, and counts as unanswered, also for P7.
  So a client that never hears fails a drill or a trial, as before, but no longer makes `onsale` exit with an error.
- The gauntlet's trials use the drills' runner. Their traces, seeds and limits are the same. Unanswered events now come from the driver's report, where the gauntlet counted them again from the record. A trial needs a sale or gift by a person, where a bot's would do.
  Every drill has gained the gauntlet's check of the nodes' logs.

## The memory of `drill overload`

It limited a node to 1,536 MiB, which was a cache of 512 MiB and 1 GiB more. The default cache has since become 2,048 MiB, so a node could meet that limit only by evicting rows that its budget has room for.
As an independent reader advised, the drill now holds the cache to its stated budget, all else to 1,024 MiB, and the peak to their sum. **That allows a node twice the memory in all.**

## The festival searched the disks too late

The first run of `drill festival --scenario large` passed every step but the last, whose control looks for the event's title on the nodes' disks. After ten minutes no log had that call any longer, and checkpoints are compressed, so the search
for buyers' addresses could have found nothing. Both searches now run just after the last buyer has joined and the file has been deployed again. The one for addresses is repeated at the end.
**The new test of bug 550** failed twice in ten runs at a load average of about 100. In the one that we looked at, the node had refused the call as `Overloaded`, so nothing was waiting. The test now sends it until it is taken. Its limit of 5 s is the same.

## Checkpoints off the executing thread

- All of the simulator's `leases::` stories now write random rows, where all but one wrote zeros that packing removed. Their limits, timing and seeds are the same, and their checkpoints are heavier.
- `other_threads_can_read_what_cleaning_will_move` went with its interface. It allowed the executing thread a third of cleaning's reads. `cleaning_a_cold_state_reads_nothing_on_its_thread_and_brings_nothing_into_its_memory` has the same load and allows none.
- `no_record_is_put_at_an_offset_that_a_place_cannot_name` now writes its part, since the writer finds the error.
- Real nodes have a write buffer (`state.memory`), and simulated ones have none, so that their stories keep the same pressure on memory. Only the state's tests and real processes run with one.
Some runs of that day were ended by our own limit of time, on a machine that was far short of CPU, and were then run again unchanged: one each of the festival's `small` and `kills`, both near their ends, and two of `lots --scenario browsers`.
The second of those had priority and 240 s, where the run that passed took 166. We did not find out why it was slower.

## An expected failure of bug 149 now passes

`busy_returns::that_subnet_answers_within_5_s_if_the_node_was_away_for_45_s` was marked as failing. With [the changes to a round's timing](a-holds-tail.md) it meets its 5 s, so it is now an ordinary test with the same limits.
That is no fix: these stories lie near their limit, and depend on where the pins fall. With a head start of a whole sync for the first maker, the one of 60 s took 5.12 s. We shortened the head start because it also broke the least period.

## Large replies in the hostile drill

`replies` demanded that a tenant's replies stay within 110% of its storage quota. That rule [was removed in version 10](outcome-bytes.md), since strangers could use it to shut a tenant's users out, and the drill has missed it ever since.
It now demands what replaced the rule: the tenant's certified statement shows at least 64 gas for each byte of a reply, and its storage is within its quota. The attack, its rate, and the limits on memory and waits are the same.
**This is not the old bound.** Such a tenant may hold far more than its quota for 90 s, as `outcomes.bytes` says.
A second reader found that both figures pass with no replies, and that neither bounds their bytes. So the drill also demands at least one reply.
We then added a limit of 64 MiB a second. A third reader saw that it could never fail, since the attack offers 7.6, so it is gone again. **The drill is less strict than it was:** only a test of execution bounds the bytes of replies.

## `links::delays_add_up` took any note for its own

It failed once at a load average of over 100, with a note that came before the delay was over. Its setup sends notes too, and we take it that one came late, on a connection that had lost a race. The test did not say which.
It now waits for a number that the setup never sends, with the same limit.

## A second reader on version 12's changes

It found four tests weaker, and the rest as strict. Three are restored: the gauntlet counts unanswered events again from the record, the festival's buyers each poll for themselves under kills, and `overload` bounds a node's peak memory.
The fourth is `hostile`'s limit on replies, whose change had not been logged. It also notes that the simulator runs with no write buffer, so the shipped setting meets faults only on real processes.

## The simulator's check of votes reads the key store

`Logged` took an epoch's last block as kept once the replica showed it in a directory. It now reads the node's key store, at each start and sync, because the old check [failed a safe vote](bugs/bug-502-a-parent-from-the-checkpoint.md) and believed the replica. The outside check, which did not write the change, judged it as strict, and stricter for a change that is learned but not yet kept.

## Declared identities

The kit's `declarations` was rewritten with [the rules that it tests](type-identity.md). A second reader, who did not write it, found it as strict but for two cases that it had dropped:
an alias that changes places in a tuple struct or variant, and a changed argument of an alias of a whole `Value` or `Map`. Both are back, as items of `an_alias_is_checked_wherever_stored_bytes_can_have_it`.

| Was | Now |
|---|---|
| The seven expected failures of bugs 786, 1708, 1820, 1821 and 2072 | Each passes, under the name on its bug's page. That of 1821 first adds the line that the refusal prints. That of version 13 now has an alias of a `#[data]` type |
| A type that moved, or a successor, was taken with no line | It must be refused without `moved!`, and taken with it |
| A generic alias could come and go beside other aliases, and a module of version 13 contradicted no alias | Both must be refused without `replaces!` |
| A conversion took `ById<Pounds>` to `ById<Pence>` | The map must be written out first |
| Ten pairs of aliases and namesakes, with two builds each | They are among 1,024 pairs, or the items of `an_alias_is_checked_wherever_stored_bytes_can_have_it` |

## Version 14

A tester who had written none of these changes read each. The bugs' pages have the details.

| Found weaker | Now |
|---|---|
| Two tests of clocks, and the simulator's check of block time (bug 703) | Back as they were, with bugs 1320 and 1321, which they had hidden. A test of that first fix, in which five clocks of 13 moved block time, contradicted them, and now uses a majority |
| `a_slow_subnet_that_can_answer_reads_within_5_s_…` had syncs a quarter shorter (bug 700) | Back as it was, and expected to fail, as bug 1324 |
| Five tests of `tess up`'s upgrade (bug 725) | Brought back, with bug 1243, which one had hidden. One compares checkpoints with served rows, and no longer counts the calls in the logs. Recordings stand in for the older programs |
| Two tests of conversions (bug 780) | They demand a refusal again, with bugs 1220 and 1222 |
| The guard of a subnet that has no governors, and the liars of `old_states` (bugs 751 and 755) | Both are checked again |
| `counts` allows an empty round three syncs, one more poll and two more rows | Kept. These are [recorded costs](version-14.md) |

Two tests had asserted bugs 777 and 796, and now assert the opposite. The scripts that showed bugs 736, 739, 741, 846, 1205 and 1280 cannot judge their fixes: they name version 13 as the new one,
lack the older program, take the keyring's index for a key, or expect no refusal. Their replacements were found as strict.

**`bad-disks` takes either report of a wrong state.** Its miscomputing node used to say that it differed from a certificate. In six runs of six it now finds out sooner, from a header that it signed, and says so in other words.
It must still say so, and the sale still cannot end unless it has repaired itself. A second reader found that right, though slightly looser.

**The storefront's test of two browsers waits for each to see the other's purchase.** It failed once, when a page still showed the other's seat as held and tried to buy both. The wallet rightly refused.

### The later fixes of version 14

Again a tester who had not written a change read it. [Another page](tests-made-strict-again.md) has the older tests that were made strict again.

| Found weaker | Now |
|---|---|
| The tests that replaced the scripts of bugs 766 and 769, and the second form of bug 1560's | They start the returning founder, edit an API address, and restart a founder that has left |
| Bug 1746's new test passed on any failure | It demands the right message |
| `counts` allows an empty round 18 rows for 14 | Kept, as a [recorded cost](version-14.md) |
| The replacement of bug 1504's script, which had needed callbacks to pile up without limit | It demands 200 of 650 sales, and the query's answer only after the outage. That is still less than the original demanded, and is the cost of the fix |

Four tests had asserted bugs 462, 706, 837 and 860, and now assert the opposite. Bug 718's is a test of the refusal, and does not show that the greatest pace allowed serves promptly.
The scripts of bugs 1003, 1501, 1542, 1744 and 1745 cannot judge their fixes, and their replacements were found as strict. That of 1501 no longer demands progress during the outage.

### Version 15

A tester who had not written a change read it.

| Found weaker | Now |
|---|---|
| Bug 1264's test, and two beside it, had only dated orders | Each has an undated form too |
| `Folder::relabel_data`, by which tests fake another version, hid a damaged log | It fails on one |
| Bug 825's test allowed false answers before the true one | It skips one answer, whose read may predate the restore |
| `awaited_handlers_wait_at_the_ceiling_and_lose_no_send` is stricter on loss, but does not wait for the ceiling to rise | **Not mended.** No test bounds a runaway over time |
| Bug 1801's test no longer demands that the order names the edited address | Kept. It runs a real resharing instead |

Four tests had asserted bugs 706, 777 and 837, and now assert the opposite. Those of 837 give up kept verdicts during an outage, which is that fix's cost.

Another reader found the three mended rows as strict, and so too the proof server's cold fixture, the simulator's older stories, and two tests that lost their cases for blocks of versions 11 and 12.

| Found weaker | Now |
|---|---|
| Bug 1822's expected failure took any total but 0, and had lost its call of unknown outcome | It demands exactly 1. That case is **not restored** |
| Bug 2025's case of an order is expected to fail | Listed as open |
| The random story of overlapping outages counts no lost work once a call has failed as `Busy` | **Not mended** |
| The tests of [bug 1921](bugs/bug-1921-cache-spread-over-threads.md) count the allocator's pages, so they no longer bound resident memory | Kept, since that depended on the scheduler. A sum of zero now fails, and the threads meet at a barrier. The count still needs a process for each test, as nextest gives |

The box office's tests changed with its references (bugs 2101 and 2210). Those that put a payment in the ledger now give it the order's new reference. The test of an unclear charge had let a numbered reference alone settle an order, and now demands that it does not.
The event cell's tests seal a card to its true length, since a cancellation now uses that room.
A second reader, who did not write them, judged the changes to `forget`, `pages`, `reconcile`, `addresses`, `endings` and `liars` as strict or stricter. The event cell's were not read.

## The bridge, keyrings and moves in version 16

| Test | Change |
|---|---|
| The expected failures of bugs 814, 847 and 2102 | They pass. The first demands a count of exactly 1 |
| Bug 847's two other tests | They demanded the guess that was deleted, and give the shop by its id. The second's other outbox is still a name that must not be served |
| Three tests with text in a path | They send the same text in a body |
| The keyring's test of version 13 | It demanded that an absent key counts as erased, which is bug 836. A new test demands the opposite. It claims the old keys before it destroys one |
| Two imports of a file of version 13 | They give `--origin` |
## Outboxes in version 16

| Test | Change |
|---|---|
| `the_handlers_of_one_upgrade_share_no_id_in_an_outbox` | It read `seq` out of the ids, which no longer have it. It still demands that all five entries are there |
| `a_large_u64_in_a_post_is_exact_for_a_reader_of_doubles` | Deleted. It demanded other bytes, and `a_post_has_the_largest_u64_as_a_number` the present ones. `posts.test.ts` tests the reader |
| `bug_779_an_untyped_creator_cannot_swap_the_arguments_of_init` | Replaced by one that changes `init`. No types can show that a creator has swapped two variables of one type |
| `bug_257_a_crate_that_has_lost_its_lock_and_kept_modules_cannot_drop_a_conversion` | Deleted, as [impossible](bugs/bug-257-conversions-were-lost.md) |
| The other test of bug 257, and that of 276 | Moved to `kept_modules.rs`, with more cases. Both now expect the build to fail |

A tester who wrote none of these checked them. The test of bug 775 still fails if two entries share an id, and the moved tests demand more than they did. The two deleted ones and 779's demanded what no build or type can know, or bytes that another test forbids.
Their replacements are as strict for what can be known.

`a_busy_bank_moves_twice_while_its_tools_are_killed_and_each_payment_and_charge_happens_once` failed once under load, with 44 orders and 56 charges, none of them twice. It allowed for an export that gets through before the suspension, but not for the orders
that the old network then goes on to charge. We infer that cause from the count, which is a second's orders. It now discards such an export and makes another, so it no longer forgets any answer. Nobody else has checked that.

[Named payments](named-payments.md) then replaced causes. The kit's `causes::` now demands a refusal where it demanded an id in a sweep, a draw, an acknowledgement or an upgrade, and execution's `causes::` went with the rows that it tested.

## Asking for the time

| Test | Change |
|---|---|
| The client's model, and the simulator's dispatchers | They have a trusted time, so their schedules are as before. `present.rs` has those without |
| `five_replicas_overrule_a_block_time_that_was_ahead` | Renamed. Its reads are 400 ms apart and not 200, since a block now overrules the estimate |
| Bug 1610's | Renamed, and stricter: fresh from the second read on, and not the fourth |
| `a_quorum_of_leavers_cannot_tell_a_client_where_to_start`, and `a_read_of_a_state_that_is_old_by_the_machines_date_is_marked` | They tested rules about the date. Replaced by those of [bug 463](bugs/bug-463-leavers-hide-the-newcomers.md), where the date is wrong too |
| Bug 810's two, and bug 27's two in `feeds.rs` | They tested the barrier, the 2 s and the window. Replaced by those in `replays.rs` |
| `an_answer_that_is_held_up_past_its_timeout_is_not_a_first_update` | Its read allows any age, since its pool has no time |
| The liars of `old_states.rs` | They forge the time, so that the same assertions still reach the same guards. Bug 843's ignores that request, and its pool has a trusted time |
| Bug 171's expected failure | Replaced by one that asserts the stated assumption |
| Bug 825's expected failure | No client can pass it. Replaced by one in which "pending" comes true |
| Bug 1822's expected failure | It wanted the new call to run, and the kept one too, which takes bug 2044. The new call is now refused, and the kept one must run once |
| `a_call_is_not_pending_once_a_restore_has_lost_it_and_another_has_its_nonce` | The other call comes from another folder, since this one refuses it |
| `a_resend_gives_earlier_pending_calls_their_lost_nonces` | It reads the total, where it made a call that is now refused |
| Bug 807's, of timers that pay each second | An export now takes under a second, and rightly found a moment of rest. The nodes' answers are delayed by 1.1 s, so that there is none |

A reader who wrote none of these compared them, and TypeScript's, with version 15's.

- **400 ms for 200** demands less speed, and the same marks: the first read is stale and the second is fresh. A block must now come between them, and the model orders a salt in 140 ms.
- **Bug 807's** keeps both assertions, and the delay only ensures its premise. But it no longer covers an export that finds a moment of rest among such timers, and nothing checks that file's sums.
- **The liars that forge the time** are stronger, and those tests keep every assertion. The tests of bugs 825 and 1822 demand a verdict and exact totals, so they are stricter.
- **Bug 171's** shows less than the expected failure asked, as SECURITY.md states.
- **The simulator's and the model's trusted time** keep their schedules, but no random story has a client that must ask. That is how [bug 3051](bugs/bug-3051-a-gateway-never-learned-the-time.md) was missed.
- **TypeScript's** keep their assertions, and that of the leavers gains a case. The watch that may only subscribe now allows states of any age, so it cannot show that fresh proofs at the usual 2 s cause no request. `time.test.ts` allows the same.

### Version 16: epochs and clocks

| Test | Change |
|---|---|
| `a_backup_of_an_earlier_epoch_is_restored_only_while_a_member_has_a_later_state` demanded the refusal that was bug 736 | `nodes_with_an_earlier_epochs_backup_wait_for_a_survivor_of_the_later_one` demands that they wait, and then have its calls. The expected failure now goes on until the subnet serves |
| The simulator's `check_block_time` ([bug 2281](bugs/bug-2281-a-block-past-the-excuse.md)) | It waits longer by a maker's own lead for a slow disk, and by the life of its old readings. Its limit of 2 s is unchanged |
| The expected failures of bugs 1321, 1560, 735 and 1631 demanded what is impossible or unwanted | Each now shows what SECURITY.md states. That of 1321 demands that the drift is counted |

In TypeScript, the expected failures of bugs 463, 843 and 1164 became `time.test.ts` and three cases in `endings.test.ts`. The watch that may only subscribe now has a trusted time, since any other asks for one.
The make-believe gateways answer time requests unless they play leavers, and that of bug 1720's test answers with its own subnet's time.
## Version 16: `realign` without dates

[`realign` now takes a call on the peer](restores-without-clocks.md), so the tests that drive it by hand make that call too. They demand the same of every message.

| Test | Change |
|---|---|
| Execution's random stories of restores | The operator used to show any head that the peer had ever had, of which those since its last turn were taken. It now shows the answer to its last question, however old, or any earlier answer |
| `a_head_from_a_time_that_the_peer_has_lost_drops_no_message` | The backup no longer holds a first call, since a question does not lapse after a minute. Both refusals are still demanded, and a new test demands the second though the lost answer is dated an hour later |
| `a_head_that_the_peer_has_not_certified_drops_no_message` | Its proof of another row is of the ledger. The last block's row shares a leaf with the answer, so a proof of that one is true |
| `a_liar_cannot_make_realign_go_by_an_old_head` | Its liar lied only to a client that had seen no later height. The call on the peer now shows one, so it told the truth, and the command rightly succeeded. It now shows an earlier answer whatever the client has seen, and the command must still fail |
## Version 16: founding, logs and backups

| Test | Change |
|---|---|
| Bug 1540's two tests of `may_have_upgraded` | Deleted with that function. `nodes_restored_from_version_13_wait_for_a_silent_survivor_that_has_upgraded` runs the story on real nodes |
| Execution's two expected failures of bugs 235 and 730 | They demanded *absent*, which nothing in the state can show. They now demand *unknown*, and real nodes show that this keeps the data |
| `a_machine_that_goes_back_to_before_its_first_start_founds_nothing` | No longer expected to fail, and otherwise the same |
| `the_last_intact_node_stops_beside_a_second_chain_and_the_subnet_is_restored_from_it` | It makes its second chain with `tess begin --again` |
| Three tests that list a folder with a log | They allow for the segments' marks |
| The scripts' `Net`, in `testing/open-bugs` | It runs `tess begin` before it waits for the nodes |
### The independent check of the bridge's tests in version 16

A reader who wrote none of them compared the tests in "The bridge, keyrings and moves in version 16" with version 15's.

- The expected failures of bugs 814 and 2102 keep their steps, and the first is stricter. The three tests with text in a path, and the two imports, keep every assertion.
- Bug 847's two other tests give up only the deleted guess. The keyring's test rightly gives up the assertion that was bug 836, and still demands that both keys are destroyed.
- `a_new_bridge_serves_no_namesake_though_its_key_has_called_both` waited 90 s for nothing to happen, and would have passed if the bridge had hung. That reader rewrote it.
  It now waits for the bridge's own warning that it will not choose, and then for three posts of a third cell's entry. Any post of the namesake's fails it.

### The independent check of founding, epochs and `realign` in version 16

A reader who wrote none of them compared these with version 15's.

| Test | Verdict |
|---|---|
| The simulator took a node that set its disk aside for a wiped one | **Weaker, and mended.** A false alarm would have passed every story unseen. It now fails the story, as in the fuzzer |
| The two stories of a thousand restarts | They were new, so nothing was lost, but no test takes a whole node through a full list |
| Bug 734's, 729's and 705's, and those that list a folder with a log | As strict or stricter. The second chain needs `tess begin --again`, and every later demand stands |
| Bug 736's test of the refusal | Its successor is stricter: the restored nodes must wait, and then have the survivor's calls |
| `check_block_time` | It excuses more, but only what `time.lead` and `time.clocks` ask of an honest maker, and nothing unless clocks were wrong. Its limit stands |
| Bug 1560's expected failure | It asserts the same fact as an assumption, so it guards nothing, as before |
| Execution's stories of restores, the simulator's `realign`, and both tests of false heads | They demand the same of every message, and both refusals |
| `a_liar_cannot_make_realign_go_by_an_old_head` | As strict. Its liar now lies whatever the client has seen |

That reader also replaced the unit test of a cut move ([bug 3010](bugs/bug-3010-a-cut-move-and-an-older-release.md)). The new one keeps every demand but an empty folder, which now holds the version's mark.
The former expected failures of bugs 735, 1321 and 1631 now assert what SECURITY.md states, with the same inputs or more. They could not fail for a worse fault before either.
## Version 16: the maker's window

The window's top fell from 512 KiB to 384 KiB ([why](watching-streams.md)). So three checks in the `streams` crate's tests of bugs 708 and 2141, that the widest window takes 28 slices of 16 kB, now ask for 23.
Their bounds after a loss or a pause are the same, and the second block must now take twice as much as the first. No test in the simulator changed.
### The independent check of the tests of epochs and clocks in version 16

- `check_block_time` was looser than it has to be, by up to 5 s after a majority's clocks were fast. [A stricter one](bugs/bug-2281-a-block-past-the-excuse.md) has replaced it. A third reader found that it excuses only a block whose own maker had heard wrong clocks, and by no more than the two rules allow.
- Bug 736's replacement is as strict: the restored nodes must not serve, and the survivor's calls must be there. The old test's restore of a single node is in the first test of `earlier_epochs::`.
- The tests of bugs 735, 1560 and 1631 keep their steps and assert the opposite, which is what SECURITY.md states. That of 1631 also demands that the rival chain is obeyed.
- Bug 1321's expected failure had the inputs of a test that still passes, and demanded the opposite. Nothing is lost with it.
- Bug 171's replacement lacks the assertion that the node still serves.

## A reading of the last changes for version 16

By reading alone, and by someone who wrote none of them.

| Change | Verdict |
|---|---|
| The three checks of the widest window ask for 23 slices, and not 28 | They check that the window reaches its top, and 23 is all that 384 KiB holds. The top itself is lower, which is the system's cost and not the test's |
| `a_busy_bank_moves_twice…` discards an export that got through before the suspension | Stricter, since it no longer forgets the kept requests in that case. The old form counted charges that the first network made after that export. That this caused the one failure is inferred, and was not reproduced |

The rewritten test of bug 847, the kit's `causes::` and the unit tests of a set-aside were [read later](#an-independent-reading-of-version-17).

`a_long_read_is_not_given_the_certificate_of_a_chain_that_was_restored_with_slow_clocks` failed once. Its make-believe chain dated a block in its first microseconds, after others had the real time. If no later block came before the last page, the client saw time go back, and rightly read again.
That block now follows the last by a microsecond. The assertion is unchanged, and its second case can no longer pass by the dates.

## Version 17: a buy's trips

`counts::a_buy_across_subnets_keeps_to_its_counts` bounded a median that the phase between two subnets moves from 19.7 to 22.9 trips. Its three bounds on trips are now in `…keeps_to_its_trips`, whose buys meet every phase.
That bounds the mean by 21.75 in place of the median by 21.5. The unchanged code gives 21.43 to 21.70, where the old course had 1.8 trips to spare ([figures](counts.md#the-replacement)).
Someone who did not write it has read it, and found it as strict.

## Version 17: the liars of the fork stories

The `fork::` stories cut each honest node off from all but three peers, and need its first votes for many seconds. Since [bug 190](bugs/bug-190-clocks-of-absent-nodes.md#the-fix-of-the-rest)'s fix, a node that reads fewer than f peers' clocks is slow to cast those.
The four liars now answer each honest node's heartbeat with the true time, at least once a second, as real ones could. That only helps the attack. Every step, limit and assertion is unchanged, and the control still forks.
Someone who did not write it has read it, and found it as strict.

## Version 17: bug 3073 and pauses

`members_that_come_and_go_leave_nothing_and_never_share_a_number` now expects a row for each deleted member's number and one for its name, and is renamed. So does `a_deleted_cell_leaves_only_its_number…`, for the name. Two tests no longer expect members' numbers to rise, and `moves::` computes keys by the new formula. None is a fault test.

`a_deploy_says_what_it_waits_for…` is a fault test that is new in this version. It expected exit code 1 from a deploy that gives up, which contradicted the older `a_call_that_is_under_way_is_ended…`. We [changed the command](pauses.md), and the new test now expects 3. Nothing else in either test changed.

## Version 17: carriers

[Carriers](carriers.md) replace the makers' turns at streams, so three tests of those turns changed. None is a fault test.

| Test | Change |
|---|---|
| `spreading_streams_over_three_blocks_saves…` is now `carriers_bring_every_stream_to_every_block…` | It counts signatures in place of slices, since every block now has every slice. Its limits on waits fall from 250 and 300 ms over the makers' to 100 and 200 |
| `a_spread_stream_is_asked_for_in_every_third_block_and_once_it_is_overdue` | Overdue now counts executed blocks |
| `a_spread_stream_is_asked_for_once_in_a_turn_unless_it_has_a_backlog` | It loses its last clause, with the rule |

The fault test `a_stream_whose_turn_was_wasted_does_not_wait_for_its_next` is unchanged. Its helper `cross` now stops once the last call is answered, with the same deadline.
The fault test in `slow_subnets.rs`, and the drill `slow-subnet`, now take their numbers of subnets as arguments. Their first cases keep their load, faults, seed and limits.

## One window for load

Ingress's `overload::` tests are a model of a subnet around admission, and [its interface changed](one-window.md). No limit, load or length did.

| Change | Why |
|---|---|
| The models say which batch a block had, and when it ended, where they gave a delay | The window measures the time in flight itself |
| `slow_blocks_hold_back_no_tenant…` finalizes its blocks 300 ms later, where it stated that slowness | The same |
| `long_rounds_are_not_taken_for_overload` has six blocks that are four rounds behind, where it had one | One late block no longer turns a limit on, and the test is of a limit that is on |
| `a_nodes_window_widens_with_its_use…` has lost its last line | The sealer no longer narrows its bound. `bots_do_not_keep_a_crowd_waiting…` covers late batches |

A reader found two more changes that made them weaker, and both were undone: the model reported each block a round sooner, and `a_backlog_drains…` tested a copy of a formula.

## Version 17: cold state

- The drill `cold-state` ran for 90 s on a fresh store, which [ended before cleaning began](aged-stores.md). It now runs for 300 s on an aged one. It keeps every limit, and has three more.
- Two tests of cold proofs counted the tasks that were given to a pool of threads, at most 128. A thread now has many proofs, so they bound the proofs that are finished in one round by the same 128.
- `a_cache_keeps_near_a_budget_that_two_blocks_fill` is no longer expected to fail ([bug 713](bugs/bug-713-replay-outgrows-the-budget.md)). Its body is unchanged.

## Version 17: one way to dial

[The design](one-way-to-dial.md) has the reasons.

| Test | Change |
|---|---|
| "keeps at most three connections, ..." and "is answered by the one good gateway of 8, ..." | They were expected failures. They have the same inputs, and assert the opposite |
| "keeps to its budget of dials, ..." | It was an expected failure against seven dials in 55 s. It now demands at most 21, which is the new budget. **That is a looser promise than the broken one.** Seven cannot be kept beside the tests of bug 60, which need a dial in every 5 s of the same silence |
| The nine scripted exchanges | Replaced by 97 recorded ones, which compare every dial, close, request and ping, where the old compared a count and a set. The nine scenes are among them, at a round trip of 30 ms in place of 500. The TypeScript side now has simulated time and no sockets |
| `a_gateway_that_takes_under_2_s_to_open_is_not_closed_before_then` | It demanded no probe of that gateway. Probes are gone, so it demands at most two dials to it, one of which may lose the first race |
| Two tests of the storefront that mock a shop with no room | The mock answers 403 and not 503, as the shop now does. The tests' buyer also agrees to the question before a gift |

## Version 17: the state's new layout

These are in `crates/state/tests/state`. [The layout](pages-and-twigs.md) moved cleaning out of the checkpoint, so the tests' `save` now also cleans.

| Test | Change |
|---|---|
| `a_reset_leaves_the_last_checkpoint_on_disk…` | The cleaner frees the old files, so the disk's bound is checked after it. The cuts now reach into its writes: 16 cases in place of 12. After a cut it holds once the next life has cleaned, and beside a torn manifest once that has saved a version |
| `rot_in_a_run_that_would_be_moved…` | Renamed `rot_beside_a_changed_row…`. It reads ten rows back in place of one, since no branch has a record of its own to rot. Beside it are `cleaning::rot_that_the_cleaner_meets…`, `a_bad_sector_keeps_a_segment_only…` and `old_format::rot_in_an_old_store…` |
| `runs::runs_move_…` (two) and `spills_of_the_newest_version…` | Renamed, in `deep_paths` and `random_lives`. The last two now interleave the three stages of a step of cleaning with all else, and cut the power in it. Their seeds and limits are the same |
| `a_power_cut_at_any_moment…`, `twigs_split_between_commits…` | They clean after each checkpoint, and the disk may fail in that. The bound of 8 KiB on a read leaves out the start, which reads directories |
| `parts_are_written_on_another_thread…` | It also runs the cleaner on a third thread |
| `cleaning_a_cold_state_reads_nothing_on_its_thread…` | It shows that there was cleaning by the probe, since the cleaner opens no node |
| `a_copy_that_is_refreshed_again_and_again…` | It knows that a spill has been made by a sync, since the disk may now shrink with one |
| `a_reader_keeps_what_it_has_found…` | It wants 30,000 records read in place of 100,000, as the sign that much was evicted. A key now takes one or two |
| `unpaid::no_message_waits_5_s_for_a_disk_that_is_slower…`, of `execution` | It was expected to fail, and now passes as it is. A new case with reads of 1 ms is expected to fail |
| `dry_runs::a_block_hardly_waits_for_the_disk…`, of `execution` | Its control wants 250 records in place of 500, for the same reason. The bound of a twentieth stays |
- `a_bare_quorum_certifies_every_5_s_while_one_nodes_writes_outrun_its_disk` came to pass by chance, while [bug 1901](bugs/bug-1901-a-bare-quorum-waits-for-a-checkpoint.md) is open. Its case is now a test that must pass, and one with a slower disk is expected to fail.
- Three tests of `gas.disk` in `unpaid.rs` expected over 20,000 gas for a cold key. [That is now the most](gas-for-leaves.md), so two bound the count of priced reads on both sides, and one from below.

## Gateways with threads

No limit, timing, trace or seed has changed, but the drills' set-up has.

- `storms` sums the CPU time of all of a gateway's threads, and gives each gateway one thread for connections, as it had.
- The gateways of `hostile`, `browsers` and `watchers` share the machine's cores out as threads, so those drills meet the default design.
- A player has 8,000 users where it had 10,000, so that two dials each fit its files, and a high rate gets more players. So `storms` has three for two.
- The test that `--sites` refuses `--buyers` is gone, since it no longer does. With buyers, a far site's read may be as quick as its gateway's cache. Its calls keep their lower bounds.

## A download that is given up before it is overtaken

`leases::a_node_whose_execution_has_overtaken_a_download_begins_no_other` failed, because its story no longer had execution overtake anything. The cause is rule `snapshot.gains` (ae945d95) alone.
The second snapshot is 30 s ahead, so the node gives it up after 15 s, before its replay gets there. With that rule taken out the old test passes, on the new store and with the new admission window.
The node serves 61 s after its first snapshot either way, so the system has not changed for the worse. But the story had stopped guarding rule `snapshot.when`: it ran the same with that rule's `lead_min` never set.

The replay must now cover the lead in under half of its time, and still leave the node over 20 s behind. That takes a lead of over 40 s. So **the workload has changed**: the state is twice as large, which makes the lead 65 s,
and a job of the state worker takes 1/7 s in place of 1/4 s. The links, the seed and the limits of 120 s and 150 s are the same. These runs had `CatchUp::executed` leave `lead_min` alone:

| A job takes | The second download | The third |
|---|---|---|
| 1/5 s | Is given up after 32.5 s | None. The broken rule is not reached |
| 1/6 s | Is overtaken after 30.5 s, which is near that edge | Begins 29 s ahead, and is overtaken |
| 1/7 s, which was chosen | Is overtaken after 26.5 s | Begins 25 s ahead, and is overtaken |

So the test fails with two overtaken downloads when its rule is broken, and passes with one. It now also demands that no download is given up, and that no second one finishes.

The old story stays, with its workload and limits, as `a_node_that_is_far_behind_and_has_given_up_a_download_begins_no_other`. It demands that exactly one download is given up, and fails with two if giving up does not raise `lead_min`.

## An independent reading of version 17

Someone who wrote none of them read the changes to existing tests and drills since 37eb8d4c, by reading alone. The `fork::` stories and a buy's trips had been read already.
That reader proposed the mends below. Others have since made all eight, and [they were read too](#the-mends-and-the-last-changes).

### What had become weaker

| Test | What it lost | The mend |
|---|---|---|
| `a_power_cut_at_any_moment…` and `twigs_split_between…`. **Not declared** | Cleaning left the checkpoint, and these two never call it. So their cuts no longer meet it, though those of `random_lives` and `cleaning` do | Clean after each durable checkpoint |
| `rot_in_a_run_that_would_be_moved…` | It showed that checkpoints go on despite rot. Of its three successors only the old format's saves one | Restore it |
| `a_reset_leaves_the_last_checkpoint…` | Nothing bounds the disk if the cut falls in the cleaning | Clean after the restart, and bound it whenever the checkpoint was saved |
| `a_stream_whose_turn_was_wasted…` | `cross` counts at the last answer, and no longer 5 s after the load. A late duplicate would pass | Run to the deadline |
| The model in `overload::`. **Not declared** | It reports a block that ends within the coming round, so admission learns a round sooner. That is true to life for the seal, but easier than before | Report only blocks that have ended |
| `a_backlog_drains…` | It tests its own copy of the formula, and the replica's has no test | Have both call one function |
| `a_gateway_that_takes_under_2_s…` | Only a gateway that is dialled first can lose the race, but a second dial is excused for every seed | Allow it only then |
| "keeps to its budget of dials" | 21 dials in 55 s, for seven. The test is exact for the new rule, so it is the promise that is weaker | None, while bug 60's 5 s stand |
| The expected failure of bug 1901 | Its new case panics first, so the old one never runs | Make the old case a test of its own |

The mends of the state's tests, and of bug 1901's, have landed. Someone who did not write them then ran them, and read where they differ from the proposals.

| Test | Verdict |
|---|---|
| `a_power_cut_at_any_moment…`, `twigs_split_between…` | As proposed. The disk fails during cleaning in 2 of 30 lives, and in 1 of 48 |
| `cost_of`, in the second | Its bound of 8 KiB on a read leaves out the start, where a read takes up to 10,832 bytes. It still covers every read for the key |
| `rot_beside_a_changed_row…` | The same seeds, bound and checkpoint over rot. It checks all ten other rows where it checked one, so it is stricter about their values, and finds its 20 cases of rot more easily |
| `a_reset_leaves…` | The bound holds whenever the checkpoint was saved. Beside a torn manifest one more version is saved first, since a repair keeps all files until then. So the disk is freed later than in version 16 |
| Bug 1901's case of 2 s | As proposed |

### The other changes

| Change | Verdict |
|---|---|
| Bug 3073's rows and numbers | As strict. Keys and bytes are still exact, though a deleted member now leaves a row |
| `moves::` computes keys by the new formula | As strict for new cells. Only a unit test of `payer.rs` now holds an older cell to its keys |
| A deploy that gives up exits with 3 | As strict. The code is still exact, and so are the words |
| The carriers' three tests | As strict, with tighter waits. The clause on backlogs, and a check of the spread by slowdown that was not declared, went with their rules |
| `slow_subnets.rs` and `slow-subnet` | The first cases are the same |
| The rest of `overload::`, and the sealer's last line | No limit changed, and the bots' model now learns later. Narrowing is gone, and that model bounds the backlog |
| `cold-state`, and bug 713's test | Stricter |
| The two tests of cold proofs | As strict. A held pool finishes all that is under way, so a round's answers count the same thing |
| The recorded exchanges, and two former expected failures of the client | Stricter in what they compare. No scene now has jitter or a round trip of 500 ms, and the handshake of 3.6 s became 2.5 s |
| The storefront's 403 | As strict, and a new test has the 503 |
| `random_lives` | The same seeds and limits. A tenth of its steps went from writing to cleaning |
| The state's other tests, and the control of dry runs | Only the signs that a case was reached changed. Every bound stands |
| The three tests of `gas.disk` | Two are stricter. The third's bound fell with the price, and it still shows that crowding is paid for |
| The gateways' threads, the players and `--sites` | As strict. `storms` does not meet a gateway with several threads |

These were not declared either, and lose nothing that is still promised.

| Change | Verdict |
|---|---|
| The unit tests `live_segments_are_moved_for_their_slots…` and `no_record_is_put_at_an_offset…` are deleted | Slots are gone. The new refusal, at 2^55 bytes, has no test |
| `each_node_of_a_subtree…` is now of leaves | Branches have no names any more |
| `no_byte_of_an_honest_page…` draws a direction for each range | Its seed gives other cases, half of them backwards. The assertion is the same |
| Two tests in `scrubs.rs` no longer close unused segments | That call is gone, and `save` cleans |
| The expected failures of bug 190's crystal and of bug 79 at 200 µs | Both now must pass, and the first is bounded on both sides |

### The mends, and the last changes

These go up to 679faa46. The mend of `a_reset_leaves…` found a fault of the system: cleaning did not begin again after a repair (be758290).

| Change | Verdict |
|---|---|
| `a_reset_leaves…` saves one more version if the start found damage | As strict as the design allows. Files must stay beside a torn manifest, and the bound then holds in every case |
| `rot_beside_a_changed_row…` reads ten rows back | As strict. The checkpoint must succeed as before, and more rows must be right |
| The bound of 8 KiB on a read leaves out the start | As strict for a key's reads, which are its subject. It no longer bounds the size of a start's reads |
| The other mends | As proposed, with the old limits |
| `a_node_whose_execution_has_overtaken_a_download…` has a larger state and a quicker worker | As strict. The old workload stays as a test, both keep the limits, and each demands three exact counts where there was one |

### Four older changes

| Change | Verdict |
|---|---|
| Bug 847's rewritten test | Stricter about a bridge that hangs, and any post of the namesake's still fails it. It watches for a few look-ups, and not for 90 s |
| The kit's `causes::` | As strict for the ids that can still be made, and a refusal is demanded for the rest. For a draw, an `init` and an upgrade, any error passes as that refusal |
| The unit tests of a set-aside | Stricter. The real move is cut at each file, where the old test staged the cut |
| The long read with slow clocks | Stricter. The two cases now differ only in the incarnation |

## Gateways with workers

- `drill rush` had sixteen gateways and two upstream ones, as the manual then advised for a low limit on open files. That is now its scenario `two-tiers`, unchanged. The new scenario `workers` has the same arrivals and limits, with what the manual advises now. The short form plays three gateways, as it did.
- `onsale --buyers` without `--gateways` has three gateways with workers, where it had one for every 12,500 users. The drills and the tests that had more than three name their number.
- `drill gateway-costs` states its gateway's 17,000 places, so that it keeps its threads.

## Orders that only permit

These follow [the new rules](orders-that-only-permit.md). Seven tests that were expected to fail now pass.

- Execution's `Net::admit` writes a tenant's rows on further subnets, where an order brought them, so that tests still begin with empty streams. `enact` and `enact_on` date their orders and complete their admissions.
- `whatever_is_ordered…` expects an ordered tenant on every subnet, where only the one with a proof got it. `only_the_governors_next_orders_vouch…` went with the vouching, and no unlisted subnet proves anything now.
- `an_order_admits_a_tenant_before_the_census` became `no_order_waits_for_the_census`, in an outage.
- `a_subnet_that_takes_orders_late…` gives the missed orders before a delegate waives passes, since a demand now wins. A test of its own has that case.
- `the_first_submission_fails…` and `a_repeated_submission_fails…` order a resumption against a delegate's suspension, where it was the other way round.
- Three tests of a restored subnet 0 run `tess realign` before it gets the tenant. That of bug 1380 then needs `tess admit`, where `submit` was enough.
- The test of 1260 passed for a while only because nobody completed the admission. A second reader saw that, and it is expected to fail again.
- `a_local_network_listens_where_it_is_told…` stops `tess up` with Ctrl-C. It had killed it, and in 2 of 25 tries the node still had its port when the next `tess up` looked.

## Members on a new subnet, and large modules

| Test | Change |
|---|---|
| `lives::a_stranger_opens_a_lot…` | It expected `--subnets` to be refused. It now expects that of a subnet which lacks the tenant |
| `bridge::renumbering`, the first two, and `old_data::changed::a_backup_of_version_*_restores…` | They run `tess realign` after their restore, as the manual now says. Without it the member's creation waits ([why](placing-members.md)) |
| `the_first_block_of_a_new_version_waits_for_no_unused_module` | It was expected to fail. It now turns the compiler's threads off, so that whatever is compiled has held up the block, and also checks that a call compiles only its own module |
| `validation`'s limits on functions and on the gas of compiling | The modules are larger, as the limits are. `every_attack_can_be_deployed` still holds attacks to the old price |
| `one_nodes_manifests_keep_the_subnets_disruption_budget`, `unequal_cells_grow_if_the_larger_is_named` | They were expected to fail. The first now checks the exact budget, in two namespaces |
## Version 17: the crowd's second stage

| Test | Change |
|---|---|
| "keeps to its budget of dials, ..." | Its limit is 7 again, as it was before it was loosened to 21. [Bug 125](bugs/bug-125-more-connections-and-dials.md#seven-dials-in-55-s) says what that leaves |
| "a second browser signs in with a passkey, ..." | The first browser pressed Buy after it was signed out, which the page no longer allows. It now presses it before, and its call is held until after. The wallet must refuse it with the same words |
| `a_key_of_version_14_opens_without_a_time` | It rewrote a new key's file, which is now a pack. It now writes the files of versions 14 and 16 itself, and also demands that the key stays its person's, and can be destroyed |
| "a second tab does not replace a passkey ..." | It failed once, because it took a closed tab's lock to be free at once. It now waits for that lock, and demands the same |
| Two tests that patched the mock provider's Express | The mock has no Express now, since it held the drill `crowd` to 4,000 joins a second. They delay and replace the same answers through its `send` |

## Memory by size, and bug 1901

| Test | Change |
|---|---|
| `a_bare_quorum_certifies_every_5_s_while_one_nodes_writes_outrun_its_disk` | It is no longer expected to fail. Its story and limit are as they were |
| `a_cache_that_was_full_of_branches_takes_no_more_memory_when_it_fills_with_large_rows` | The same |
| All of `process_memory.rs` | They count the allocator's pages as far as those are resident, since the state now gives back memory inside its own blocks. With this measure the old code still fails the last test, by 50 MiB. The limit for rows of other sizes is a quarter of what it was, and the reader's test has large rows too |
## A second reading, from 5a30bc25 to f6b58338

A model that wrote none of these changes read every change that takes a line out of a test, whether it is listed above or not.

| Change | Verdict |
|---|---|
| Orders that only permit | The tests of 1260 and 1630 had become weaker: one lacked its last step, and the other sent bytes that no longer decode. ac8bcdc8 mended both. The rest follow the new rules, and are as strict |
| `a_local_network_listens_where_it_is_told…` | As strict for what it names. It no longer tries a start just after a kill |
| `process_memory` counts resident pages, and not committed ones | Right, since the cache now gives pages back within the allocator's blocks. One bound is four times as tight, and one test is no longer expected to fail |
| Members on a new subnet, and large modules | As strict. The limits in `validation` rose with the product's |
| Gateways with workers | As strict. The full `rush` keeps its old scenario |
| The crowd's second stage | As strict, and the budget of dials is stricter. Both waits are for conditions |
| `lives::a_stranger_opens_a_lot…`, and the restores of old backups | They follow the new rule for families, and the manual's new step |
| Bugs 1901 and 3101 | Stricter |

## After hints, slabs and placed families

A model that wrote none of these changes read them. The third is a fault test, and is as strict as before. The first, second and fourth were **looser,** and the fifth had lost the case in which the blocks run out.

| Test | Change | Why |
|---|---|---|
| `an_empty_round_keeps_to_its_counts` | 3 nodes hashed for 2, and 20 rows read for 18 | A block's 8 more bytes split the one bucket of an empty state: without them it hashes 1. The reads are the two looks at the queue of large modules: without those it reads 18 |
| `a_first_event_pays_for_three_handshakes…` | At least 4 round trips, for 5 | A first read travels with the third handshake. The stall of a process's first handshake had supplied the fifth |
| `a_proof_that_is_known_to_be_stale_does_not_show…` | Its liar also keeps the row of a suspected restore | The client now asks for that, so the liar had no stale proof to give |
| `leaves_keep_their_bytes…` | Four laps, for three | It is new, and failed. One of its four cases frees its last slab in the fourth |
| `the_lowest_blocks_are_taken…` | It grows before it runs out | It is new, and never reached the size that it asserts |

## Workers that are replaced

| Test | Change | Why |
|---|---|---|
| `a_gateway_and_its_workers_end_together…`, now `workers_end_with_their_gateway…` | Its case "a worker is killed" is gone. `a_worker_that_dies_or_stops_is_replaced…` takes its place, and also stops one | The gateway no longer exits then ([bug 3540](bugs/bug-3540-one-worker-took-its-gateway-with-it.md)). The other two cases are unchanged |
| The tests of a certificate's reload and of ordinary HTTP/2 connections | Each has a twin with workers. The originals assert what they did | Bugs 3542 and 3543 |
| `only_as_many_threads_as_there_are_cores_take_newcomers…` | The last loads are 100, 100, 36 and 19, for 100, 99, 56 and 0 | A crowd is now spread over both threads that take newcomers, where it was packed onto the first |
## The crowd's players

| Test | Change | Why |
|---|---|---|
| `drill crowd` | Eight processes play the pages, and not four. Pages, turns, faults, times and limits are the same | It missed with 10,113 ms on a host that withheld CPU, and that figure was the players' own queue. After the draw a player's thread is [over 90% busy, and a server's 30%](waiting-room.md#the-draws-margin). Eight send the same requests more punctually, on twice the connections, which is harder for the servers and the gateways |
| "two million resting pages…" | 7 s for 8 | It is stricter, with the product |
| "a burst of look-ups…" | 24 reads at once for 8 | It follows the product |
| `exchanges.json` | Recorded again | A new client now pings before it hedges ([bug 125](bugs/bug-125-more-connections-and-dials.md#every-length-of-cut)) |
## The slabs' tests, made strict again

Neither is a fault test.

| Test | Change | Why |
|---|---|---|
| `leaves_keep_their_bytes…` | Two laps for four, and 20 seeds for one | [The code now has that bound](memory-by-size.md#two-laps-are-enough) |
| `the_lowest_blocks_are_taken…` | It asserts `lowest()` in each round. `a_taker_gets_what_is_left…` plays it again, and grows only when the blocks have run out | That case had been lost |

## A second reader, from 5b45ca46 to da25e73c

A model that wrote none of these changes read every one that takes a line out of a test or a drill.

| Change | Verdict |
|---|---|
| A sale on separate machines waits up to 180 s for every node to have the layout | **A fault test's start is easier,** and that came after `chaos` had twice broken P7. It is justified, since those sales had five faulty nodes, and its faults and limits are the same. When the wait runs out it only warns, where the run should be void |
| `crowd` has eight players, for four | **A fault test, changed after a miss.** Its faults and limits are the same, and the servers have no less load. But the figure that missed is easier, since it includes the players' own queue |
| A worker that is killed | Stricter |
| Certificates and HTTP/2 with workers, and `exchanges.json` | As strict |
| The slabs' laps, and vacancies | Stricter. Two laps are now a proven bound, and the blocks run out again |
| `failed_rounds_over_long_distances…` | New. Its load changed twice before it was merged, and its assertion did not |
| The citations of rules, the manual's commands for a backup, old data and `renumbering` | As strict, or stricter |

That reader also saw that a new gauge read a row in every block, before `an_empty_round_keeps_to_its_counts` failed for it. The gauge now takes the router's flag, and the bound is unchanged.

## After the last seeds

A model that did not write these changes read them.

| Test | Change | Verdict |
|---|---|---|
| The simulator's dead branch, a fault test | The observer judges a withheld message once, when it is sent ([seed 170500617](simulator.md#seed-170500617)) | It was wrong, and is as strict |
| `states_that_waited_between_the_threads…` | It moved with its code, for bug 3660 | It has the same cases, but no longer computes the wait from a batch's time |

## The bridge's pending and lost calls

Nobody else has read these yet.

| Test | Change | Why |
|---|---|---|
| `a_pending_call_outlasts_a_restart…` | After an absence of 95 s it expects 504, where it expected 202. It first shows 202 after 95 s with the bridge running, and across a short restart | That 202 was [bug 835](bugs/bug-835-pending-call-given-up.md): the bridge cannot tell this call from one that has ended |
| `a_deleted_cell_leaves_only_its_number…` | It also expects the tenant's lineage row | A tenant's first named cell writes that, for [bug 4015](bugs/bug-4015-an-older-bridge-charged-twice.md) |
| `after_a_restore_the_bridge_calls_again…` | The bridge is started with `--lost-calls discard` after the restore | Going on unasked was [bug 4023](bugs/bug-4023-a-lost-order-could-only-be-paid-again.md) |

## Clients and queries, in version 18

| Test | Change | Verdict |
|---|---|---|
| `deploy`, in the TypeScript tests' `network.ts` | It gives `module` in place of `isCurrent`, which now fetches the module for a read (bug 4009). Its cells make the requests that they made before | Not yet checked |
| The storefront's `liars.test.ts` | Its venues name their modules, for the same reason | Not yet checked |
| `a_burst_of_long_reads_is_served_with_few_pages_in_vain`, which is new | Its bound rose from two first pages a read to four. It was a guess, and hedges and rivals took a loaded run to 2.03. Without the fix the reads do not end within 100 s | Not yet checked |
| Old data's `call lots open "vase"` | The name has lost its quotes, which are now text (bug 860) | Not yet checked |

## Version 18: naming who is gone

These await a second reader.

| Test | Change |
|---|---|
| `restored_nodes_can_be_told_that_a_member_is_gone_for_good`, and the two stories of a member that was given up | They create `do-not-wait-for-0.0` where they deleted `restored` ([bug 4002](bugs/bug-4002-a-running-survivor-was-outvoted.md)). Their demands are the same |
| The testers' scripts for bug 4002, and for bug 4001 with a leaver | The same. The first now also fails if the nodes go on waiting |
| The tester's script for bug 4241 | It names the lost subnet as gone, since restored nodes now wait for it |
| `a_node_of_version_13_sets_its_files_aside…` | The same. It failed because its restored nodes waited for subnet 1, which it leaves stopped ([bug 4000](bugs/bug-4000-a-lost-epoch-stopped-a-subnet.md)). Its demands are the same |
| `a_call_is_not_pending_once_a_restore_has_lost_it…` and `a_lost_call_that_reads_as_pending…` | The same, for the same reason |
| The executor's test network | While a restore is suspected, its nodes take turns as makers, since one maker can no longer end that |

## Backups, upgrades and local networks, for version 18

| Test | Change | Why |
|---|---|---|
| `a_refresh_that_cannot_write_its_proof_leaves_an_older_backup_whole` | It restores the backup that lacks its proof, where it verified it | `tess verify` must now fail there ([bug 4089](bugs/bug-4089-verify-passed-a-backup-without-its-proof.md)), and a restore reads every byte too |
| `bug_793_all_tries_a_handler_that_uses_a_large_map`, which was expected to fail | It expects a refusal with exit 1, in place of the handler's own failure | No cell may change in either. The handler still cannot be tried |
| `a_local_network_listens_where_it_is_told_and_is_resumed_only_there` | It starts straight after a kill again | That had been taken out for [bug 4381](bugs/bug-4381-up-after-a-kill.md) |

## Tests that the gate changed

A restored subnet now takes no managing call before `tess realign`.

| Test | Change |
|---|---|
| Those of `tess` and of older data that deploy, pause, admit or activate after a restore | They run `tess realign` first, as the manual says |
| `members_on_an_added_subnet_keep_their_names…` | Its first `realign`, which failed for want of an order, is gone, since the command now fetches that order. It shows a refused deletion in its place |
| `a_subnet_that_is_restored_from_before_a_family_came…` | `realign` exits with 3 and not 0, and runs again before the member comes back |
| `no_name_has_two_cells_whichever_subnets…` | It sets no family on a subnet that has yet to be realigned |

A tester read those changes, and found them as strict, but for the older data's `--accept`, which then skipped all learning ([bug 4262](bugs/bug-4262-three-faults-of-the-gate.md)).

Two tests that had been made easier are strict again. A third of the simulator's seeds now have a client that must ask for the time, and an export that falls between two timers' payments has its sums checked after a move.

## The storefront's unsigned orders

Nobody else has read these yet.

| Test | Change | Why |
|---|---|---|
| "a purchase that the page was closed on before it could be signed leaves a receipt" | Its browser has no Web Locks, and its name says so | With them the purchase is now placed ([bug 4018](bugs/bug-4018-an-order-was-dropped-in-an-outage.md)), which `outage.test.ts` shows |
| "a buyer is not told that their own seat is someone else's…" | It waits for the account before it opens the second tab | It timed out once under load, as that tab showed no seat. By reading, the tab has no invitation, and is refused if it enrols first |

## Indexes and lost conversions

| Test | Change | Verdict |
|---|---|---|
| `an_index_is_built_again_after_a_conversion…` | It no longer expects the compiler to ask for `after(..)`, [which has no effect now](bugs/bug-4011-an-index-stayed-ready-after-a-conversion.md). Its second release has neither that nor `on_every_upgrade` | Stricter, by its author's reading. Nobody else has checked it |
| `a_correction_is_not_dropped_unseen` | Its upgrades have `--without-conversion`. Between rounds it deletes the lock and a conversion that a cell has had, which `tess` [now notices](bugs/bug-257-conversions-were-lost.md#when-another-cell-has-had-it) | Its assertions are the same. Nobody else has checked it |

## Beside the limits of disks, files and gateways

Nobody else has read these yet. None is a fault test.

| Test | Change |
|---|---|
| `paced_calls_that_version_7_left_go_on_and_leave_nothing_behind` | It cuts the ledger's new last field off too (bug 1000) |
| The two tests of a gateway's sizes | Nine threads have 17,091 places for 17,096, by rounding. Two rows that asserted a gateway with fewer places than it was given are gone, since it now does not start (bug 4081) |
| `ordinary_http2_connections_use_the_buffers_of_every_worker` | Its settings now give three workers, where they gave four |
| `leaves_keep_their_bytes_while_laps_gather_them_at_the_start` | It keeps its lengths of up to 8 KiB, under another name. Larger ones have a test of their own |

## Two tests that failed at a load average of 150

| Test | Cause | Change |
|---|---|---|
| `prefetching_does_no_more_work_than_gas_pays_for` | It timed blocks by the clock, so it counted other programs' turns | It takes its thread's CPU time. Its limits are the same |
| `a_slow_query_is_stale_if_its_cell_has_changed…` | Its last write ran during the query that was meant to find the cell unchanged | It waits for that write |

## Beside the refusal of an untried handler

`all_tries_the_last_row_of_a_large_map_and_the_handlers_beside_it` ends with an upgrade whose handler reads the large map. `deploy --all` now refuses that unless it has `--untried`, so that last command has the flag. The two refusals before it are unchanged.

## Sealed fields in short forms

Two of the bridge's tests read the newsletter's readers by a path, which [is now refused](bugs/bug-3080-a-proxy-turned-a-key-into-another-path.md#sealed-fields). They make the same reads with `POST /read`, and assert the same.

## Beside the refusal of a lost conversion

The counters of TypeScript's `upgrades.test.ts` share a tenant, and only some get the conversion `retype`. `tess` now takes the others' upgrades for a crate that has lost it, and 15 tests failed. Their upgrades have `--without-conversion=retype`, and no assertion has changed.

## A call that outlived its test

"a module is read once, though its user sees a newer height meanwhile" makes a call for each read that its relays see. In one run of four, a call was still out when the file's network stopped, and its error failed the file. The test now waits for its calls, and begins none after its read.

## Beside rule `epoch.linked`

`a_node_logs_no_handover_of_the_other_chain` was expected to fail. It reads the final height at a start, which also comes from the proof in the key folder, so it would have failed though the log was clean. It now puts the key folder back first, as the manual's steps do. Then it passed without the fix too, since the node stopped before its first sync. So the offers are now held back for 6 s where they were for 1, and it fails without the fix, with the error that the tester saw.
The story that it shares with `a_node_keeps_its_state_though_the_other_chain_has_changed_its_epoch` now ends its partition itself, which that test's next step did.

## Beside the holding of unknown pasts

[A bridge now holds or refuses](unknown-pasts.md) what these tests had it do unasked. No limit, timing or workload was changed. Nobody else has checked these changes yet.

| Test | Change |
|---|---|
| `renumbering`'s `restore_and_forget`, `a_basket_is_charged_once…`, `a_pause_outlasts_a_restore…` and the test of a large module's outbox | Each starts a folder's first bridge after a restore, so its settings now have `is_new`. They assert the same |
| The three tests of bug 4015's hold | The sign is now the cell's, so their shop is imported, which leaves it without a time of creation, as version 17 did |
| `a_repeat_runs_once_though_its_bridge_has_a_new_key_and_a_new_folder` | It waited for a 200. It now demands a 502, and the same count |
| `a_call_is_kept_though_its_cell_has_only_just_begun_to_make_ids` | It no longer waits for the call to be kept before it kills the bridge |
| `a_request_gets_no_others_answer…` and `the_store_has_no_plain_hash…` | A repeat gets 502 once its person is erased, where it got the first answer (bug 4024) |
| `restore-notice.test.ts` | Its chain also has forks, and a minute passes on the device |
| Three of the storefront's `browsers.test.ts` | They match the new wording of "Taken", and the sentence about another browser, since a purchase now saves the code |

## Beside rule `start.copied`

`a_name_that_has_two_cells_leads_to_neither_until_one_is_deleted` made its second cell by putting a copy back, which no longer makes one. It now renews the copy's file `born`, as a snapshot of the disk would have it, and asserts the same. The same steps without that are a new test.
The helper of the tests of `tess admit`'s word first runs `tess keygen --operator`, which keeps the key and adds the new file.

## The drill `hostile`

After the trace, the node that `lying-replica` killed is started again only once the attackers have returned, since one of them has its port ([bug 4560](bugs/bug-4560-an-impostor-kept-a-port.md)). The limits, the attacks and their times are the same. Nobody but its author has checked this change yet.

## A second reader of version 19's changes

A reader who wrote none of them went through the 20 changed tests and helpers, and ran none. Three covered less than before. So two workloads did change, though this page says that none did. Each has been restored, and passed with no change to the product.

| What was lost | What covers it now |
|---|---|
| Bug 4015's three tests in `bridge/payments.rs` use an imported shop, and so no shop that never moved. With another key, that shop is held for having moved, and not for an older bridge | `the_outbox_of_a_cell_of_version_17_is_held_unless_that_version_has_served_it` has all three cases, on a cell in version 17's recorded folder. It also checks the hold's reason |
| `bridge/large_modules.rs` set `is_new` after the move too | It no longer does. The entry is posted before the move, and must be posted unasked after it, under the same key |
| `restore-notice.test.ts` lost its case of one second between the blocks | "a page is told of a restore whose pause only the nodes' clocks show" |

The others are as strict. The random workloads of `section/main.rs`, `avx2/tests.rs` and `zip215.rs` changed too, with no looser assertion.

## Beside bug 4720

By reading, `an_entry_whose_acknowledgement_a_restore_has_lost_is_posted_again` had a second race. If the last acknowledgement is still open when the node stops, the bridge rightly sends that call again, and never posts its entry. The test would then wait in vain for the 24th post.
It now demands 23 posts and an empty outbox, all within the 150 s that it gave to each post. Bug 2220 leaves an entry in the outbox, so that still fails it. Nobody but its author has checked this change.

## `tess admit` begins no chain

[Bug 734](bugs/bug-734-permits-put-back.md#the-sixth-fix)'s three tests of when `tess admit` gives the word are now one, which demands that it gives none in the case that was expected to fail.
`founders_begin_only_on_a_governors_word_for_their_present_run` begins its first chain with `tess begin`, and asserts the same.

## Beside rule `restore.witnessed`

Nobody but their author has checked these changes yet.

| Test | Change |
|---|---|
| The two tests `a_name_that…` of a second cell, the control of `a_home_that_is_restored…`, and `an_answer_from_the_lost_time…` | They need a subnet that does not know of its restore, so its peer is now cut off for those steps. They assert the same |
| `a_folder_that_is_put_back_by_copy_counts_as_restored` | The peer is down until `realign`, so that it still tests the file `born` |
| `the_governors_can_give_up_on_a_peer_that_is_gone` | It first waits the 10 s for which orders are now held, since its commands allow only 3 |
| Three in `lost_epochs.rs` | They submit the lost order and realign before a call crosses, since that order is now a lost slice |
| `grants`, in the tests of execution | After a pause it makes rounds until the peers have answered, so that no refusal is merely a wait |
| Their clock | In networks of over 20 subnets a round now takes 2 s, and not 100 ms for each subnet |
| `paced_calls_that_version_7_left…` | It cuts 10 more bytes off the ledger |

## Beside rule `epoch.ready`

[Bug 756](bugs/bug-756-activation-without-shares.md#the-second-fix)'s open test demanded that execution refuses the activation. The fix accepts it, and has the members wait. Its replacement makes the same call on real processes, and demands that the subnet goes on serving.

## Beside the box office's and the storefront's last bugs

Nobody but their author has checked these.

| Test | Change |
|---|---|
| The storefront's `becomes`, in `recovery.test.ts` | It waits for the buyer's number to be in the page, and no longer for it to be visible, since an account without a saved code now hides it (bug 4423) |
| `restore-notice.test.ts` | A page now reads the forks at its first block, so the chain has a state for that time too. The case that is not told has its fork from the start. A new case keeps the rule about heights covered by itself (bug 4721) |
| The open tests of bugs 4088 and 4423 | Each is replaced by one that demands the right result |

## Beside rule `restore.numbers`

These tests had a restored subnet give a lost cell's number to another, which it [no longer does unasked](numbers-after-a-restore.md). No limit or timing was changed. Nobody else has checked these changes yet.

| Test | Change |
|---|---|
| `cells_that_come_back_with_each_others_numbers…`, `lose_the_served_cell`, `lost_calls_run_only_in_the_cell…` and `a_lost_order_changes_no_cell…` | They get the same numbers by `--number` or `create_at`, and assert the same |
| `a_cell_with_another_number_goes_on…`, and the two `an_open_call_does_not_run…` | They drop the folder's notes, so that the cell comes back under another number. In the last two, the old number now stands for no cell, since the bridge no longer checks an open call against a wrong `--number` |
| `lost_calls_go_to_a_new_cell_without_a_name…` | The owner's word is now `create_at`. Without it the calls still get 502 |

Bug 814's test, `a_repeat_runs_once_though_the_nodes_and_the_bridge_went_back_by_copy`, was expected to fail, and waited for a 200. It now demands a 502, from an older folder and a new one, and through a restart.
Bug 4005's open test in `forget.test.ts` is turned round, and also erases the lost buyer.

Two testers' scripts were run as mended copies. Bug 4622's always ran version 19, and now runs the present build. Bug 4005's now runs `tess begin` in its set-up. Their checks are the same.

## Beside the last fix of bug 700

[A right answer now comes before going on unaided](checking-a-replay.md#what-no-rule-can-have), so **the first three rows demand less than they did.** Nobody but their author has checked these changes yet.

| Test | Change |
|---|---|
| Four stories of splits in `durability.rs`, and `a_subnet_that_splits_five_to_eight…` on processes | After the operator's restart, they follow the manual's new step for nodes that stay bound. They assert the same counts, and the stories also that only wrong nodes were bound |
| `five_nodes_that_miscompute_one_block_alike_all_repair_themselves` | They still repair their states unaided, but the subnet now goes on only after that step. It needed no operator before |
| The seeds, ordeals and unscripted trials | Once a bare quorum is healed, the trial takes that step for a node that it has made miscompute, and that stays bound for 2 s. No deadline is longer. A probe counts how often, and no story of a bare quorum has this help |
| The liar `Echo` | It also repeats unsigned headers. Otherwise node 0 signed nothing wrong, and nobody was misled |
| `a_hold_keeps_to_its_counts` | Its p99 was 9.53 trips for a bound of 9.5, though no header is compared while it measures. Four seeds gave 9.20 to 9.40 before, and 9.27 to 9.53 after. The trips are now a test of their own, four times as long and with the same bounds, as a buy's are. That gives 9.33 to 9.40 before, and 9.40 after |

## A second reader of three of version 18's changes

The reader wrote none of them, and compared 98e1ef2c with ca33fa14.

| File | Verdict |
|---|---|
| `two_chains.rs` | As strict. `replay_alone` moved out of a closure, word for word. The two tests of bug 4463 are new |
| `ordeal.rs` | As strict. `Sim::backup` has the body of `checkpoint_of`, and `Sim::restore` restarts each victim on a fork of it, as the old line did. No draw was added, so each seed has its story |
| `flood.rs` | Version 18 changed neither file of that name. Version 19 changed the drills' (af0653df): it notes when each call was sent, to report the longest wait. It sends the same calls, and judges nothing less |

## Beside bug 4580

A simulated disk now counts a removed file for as long as it is open, as a real one does. `a_write_past_the_capacity_fails_until_a_file_is_removed` therefore also closes the file, and checks that the write fails until then.
`heights_kept` takes the disk's size, which is the same for its two older tests. Nobody but their author has checked these changes.

## The tests of bugs 734 and 4003, without their fixes

Each fix was switched off in turn, in one build.

| Switched off | Fails |
|---|---|
| A node notices a copied folder | `a_folder_that_is_put_back_by_copy_counts_as_restored` |
| A launcher excuses a copy of its whole folder | `a_network_whose_whole_folder_is_copied_suspects_no_restore` |
| A Rust client fails on two cells | `a_name_that_has_two_cells_leads_to_neither_until_one_is_deleted` |
| The peers' heads are heard | All ten passing tests in `witnesses.rs`, and both new ones in `realigning.rs` |
| Founders wait for a governor | `a_machine_that_goes_back_to_before_its_first_start_founds_nothing`, `founders_begin_only_on_a_governors_word_for_their_present_run`, and the test of `tess admit` |
| A used permit is known | **None.** Since founders wait for a governor, `a_permit_that_is_put_back_founds_nothing_even_if_no_member_has_its_data` passed without it. It now also demands that `tess found` refuses that permit |

The tests of bugs 756, 4640 and 4646 failed without their fixes too.

## A second reader of version 20's changes

A reader who wrote none of them went through every test, helper and simulator check that changed between 3edafb86 and 275c6e21, and ran none. That includes the sections above, from "Beside bug 4720" on. No drill changed. These cover less than before.

| Test | What is missing |
|---|---|
| The four stories of splits, the split on processes, and `five_nodes_that_miscompute…` | That the subnet goes on without disowned headers, which the fix of bug 700 gives up. The stories also get 10 s more, and disown without the log line that the manual demands. The last counts repairs only for 3 s |
| The seeds, ordeals and unscripted trials | Their operator does more than the manual allows. It acts beside running liars, without that log line, and on a node that has miscomputed at any earlier time. Nothing bounds its probe, so they would excuse a broken `headers.compared`, which only the stories check |
| `a_hold_keeps_to_its_counts` | Its workload changed after it failed. The bounds are the same and the longer run measures better, but the old run is over its bound |
| The two `an_open_call_does_not_run…` | No cell takes the lost number now, so they do not test what their names say, and the check of `south` cannot fail. The bridge's guard is deleted. After a wrong `--number`, or snapshots that nobody notices, an open call can run in another cell |
| `lost_calls_go_to_a_new_cell_without_a_name…` | Its 502 is now for a missing cell. Plain `resend` no longer refuses a cell without a name that was created again |
| `an_entry_whose_acknowledgement…` | Any one of the 24 entries may go without a second post, and not only one whose acknowledgement was open |
| Two passing tests in `lost_epochs.rs` | Calls crossed between the subnets unaided, and now only after `realign` |
| `the_governors_can_give_up…` | It has 10 s more before its first command |
| `restore-notice.test.ts` | The page that is not told no longer meets an old fork only at its second block |
| The storefront's `becomes` | That a recovered account's number is visible. Its tests pass if it stays hidden |

The others are as strict. So are the changes that this page did not list: those of `upgrade_storage.rs`, `lost_orders.rs`, the event cell's tests, the simulator's `govern` and `miscompute_at`, and the moved tests of the server's table.

### The last fix of bug 700

These verdicts come from reading alone.

- **The rule is sound.** Of 2f + 1 deniers, f + 1 are truthful, and a node never logs a withheld share for a header that it has denied. No way was found for f liars to reverse a saved reply without the operator.
- **The manual can still lead to one.** In the story of `a_liar_frees_no_node_that_replays_wrongly`, both bound nodes log `unless a peer lies`. On that line, "A replay that differs" skips the return to the old build, which loses nothing, and leads to disowning. Only the operator's belief that nobody lies is then left. The old build should be tried first.
- **No lasting stop was found** from f liars alone, from a restart in a bare quorum, or from a bit that flips in a quorum that is bare already.
- **f liars and one flipped bit can now stop a subnet for good.** They repeat the wrong header, or only look sound until it is signed, and then neither sign nor deny. The manual warns against its only way out while a node is hostile. No test shows this, since `Echo` denies truthfully, and the known issues do not name it.
- **The window is wider than "just as f others stop" suggests.** With three of 13 long down, a node is still spare. One more that stops at the flipped bit leaves it bound.

## After that reading

**`a_hold_keeps_to_its_counts`: the sample is the cause, so its old form stays out.** That form still fails, with a p99 of 9.53 trips for a bound of 9.5. It was played with other seeds, in one build that could switch `headers.compared` off. Nothing else in the fix touches a subnet without wrong states.

| p99 in trips | Without the comparison | With it |
|---|---|---|
| The old 2 s, seeds 0 to 7 | 9.27, 9.33, 9.20, 9.40, 9.27, 9.27, 9.67, 9.27 | 9.53, 9.53, 9.40, 9.27, 9.53, 9.40, 9.40, 9.53 |
| The old 2 s, seeds 0 to 23 | 9.20 to 9.73, mean 9.40. **8 are over the bound** | 9.27 to 9.60, mean 9.45. **11 are over it** |
| The new 8 s, seeds 0 to 7 | 9.33 to 9.47, mean 9.37. None is over | 9.33 to 9.40, mean 9.39. None is over |

So the old test was wrong: it failed a third of all courses without the fix, and seed 0 had been lucky. The means differ by less than the 0.07 trips that the test can resolve. The first eight seeds alone would have blamed the fix, and a cost of under a millisecond is not ruled out.

**The trials' operator** now acts only on a node that is bound, and has logged `unless a peer lies` since its last start. It still acts beside running liars, where the manual says not to. Without that, a seed could fail by [bug 4860](bugs/bug-4860-liars-keep-a-mended-node-bound.md), which has its own test.
It acted in none of the seeds, ordeals and unscripted trials that CI plays. With `headers.compared` switched off it acted once in the first 100 seeds, so no bound on its probe could tell a broken rule from a rare course, and there is none.
But `one_flipped_bit_needs_no_operator_whether_or_not_f_nodes_are_down` has no operator, and with `headers.compared` switched off it fails: no call is answered in 120 s.

**The manual** now has the steps that lose nothing first, and the documents state the whole window.

## Beside bug 4822

The two `an_open_call_does_not_run…` again give the open call's number to another cell, as in version 19. They drop the folder's notes once more before the last step, since those now have the swapped numbers.
The number that stands for no cell is no longer tried by them. Nobody but their author has checked this change.

### The tester's script for bug 4802

It took exit code 0 of `tess govern activate` for an activation that waits. Since bug 4784 that exits with 1, so the script gave the shares back too early. A copy looks for the words "has activated" instead, and is otherwise the same. Nobody else has checked it yet.

## Beside bug 4825

`an_export_arrives_unchanged…` showed that a deleted number stays retired by expecting the next cell to be 0.1.4. A tenant that has moved now gets numbers from names, so the test asks for the deleted number, and demands a refusal. Nobody else has checked this yet.
