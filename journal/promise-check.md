# The promises, checked by an outsider

**A record** of the outside checks of the promises, and not a decision.

The standard on-sale is one shape of traffic under four schedules, and the system grew up with it. This check was made by
someone who had written none of the system. It listed [the promises](../docs/reference/promises.md) again from the documents, and
wrote [the gauntlet](../testing/drills/gauntlet.md) to press on them with other shapes. Repeat it after the last fixes of
any release:

    cargo xtask gauntlet --out DIR

## Results

**No run broke a promise, left an event unanswered, or had a node stop unbidden.** Every run is listed. Reads were 100.00%
fresh in all of them. The machine was a 32-core Xeon VM shared with builds and with runs of 988 nodes (load average 75 to
1,025), and two trials ran at once, at raised priority. So the waits are those of a bad day.

| Round | Code | Seed | Load | Trials |
|---|---|---|---|---|
| 1 | before 3e39082 | 1 | 1 | all but `backlog`, `archipelago` and `sixes`, which were not yet written. Figures are the driver's |
| 2 | the same | 2 | 1 | `backlog`, `no-quorum`, `last-lane` |
| 3 | the same | 3 | 8 | `storm`, `long-chains`, `hermits`, `bare-quorum`: 165,000 to 439,000 events each |
| 4 | bca883e | 4 | 2 | all fifteen: 47,000 to 242,000 events each |
| 5 | the same | 4 | 2 | `backlog`, to tell the system's waits from the machine's |
| 6 | 964efc4 | 6 | 2 | `archipelago`, `sixes`, `storm`, `last-lane` |

`backlog` was added because nothing in round 1 ever said `busy`; in it, some 48,000 calls do, all deservedly. `archipelago`
and `sixes` were added when the documents began to promise resting lanes and subnets of any size.

**Catch-up** met its targets throughout. The slowest return from a start, resume or heal took 5.3 s (limit 10; `storm`,
round 4), and from a wipe or rewind 3.7 s (limit 30; the same run). These states are small: the drills have the large ones.

**Containment**, as the worst op's p99 over the second row of the target:

| Trial | Round | Bystanders | 20 s after the last repair | Driver late by |
|---|---|---|---|---|
| `no-quorum` | 2 | 39% | 35% | |
| `no-quorum` | 4 | 42% | 35% | 20 ms |
| `archipelago` | 4 | 64% | 31% | 103 ms |
| `archipelago` | 6 | 27% | 31% | 23 ms |
| `backlog` | 2 | **216%** | 38% | 1.9 s |
| `backlog` | 4 | **1,233%** | 71% | 6.5 s |
| `backlog` | 5 | 34% | 32% | 26 ms |

The first guess about `backlog` was that 24,000 waiting calls slow the client library. But the driver used 11 and 12 s of
CPU in the whole of those two runs, it stalled at different points of them (once long after the drain), and round 5 played
round 4's very trace on the same programs without a stall. That points to the machine; what held the driver up is not known.

## Misses that are the system's

None is a broken promise, and none has been mended. The causes are reasoned from the rules, not traced.

- **Changing which four are faulty costs 2 to 4 s.** In `bare-quorum` four nodes return as four others leave, so never more
  than four are down, yet holds wait up to 3.1, 3.6 and 3.7 s (p99 of the worst seconds, in three runs) against a target of
  1 s. One other second of round 3 had 5.2 s. The returning nodes must catch up and sit out R2's rounds before anything is
  finalized, while the newly dead are not yet benched. The promise is 5 s, so there is not much slack. To an operator: wait
  for `/readyz` before taking the next node down.
- **A few calls miss a short spell of health.** In `no-quorum` the subnet has its quorum for 2 or 3 s between outages. In
  rounds 1 and 4, over 1% of one second's holds sat through such a spell and waited 8 to 9 s, probably in the client's back-off.
- `last-lane` missed the second row in round 1 (holds 1.6 s in the worst window, around the isolation). Round 2 showed
  nothing at that moment.

## What the checker does not see

- It passes a record however many events are unanswered, and a run in which nothing is ever sold. The gauntlet fails both.
- It allows a stall of 7 s, not 5, because block time may be 2 s off.
- Timers and upgrades are in no record and no seed of the simulator, so **they have never been tried under faults**.
  They live in the same trie as all else, which is a reason to hope, and not a test. (The second check, below, tries them.)
- Real nodes have only run on clocks that agree, on one architecture.

## A fault test that was changed

`proof_of_a_lie_outlives_restarts_and_the_log` failed on four nodes, and its author moved it to seven. A failing fault test
may be changed only if the test was wrong, and only for one as strict. This was judged by reading; the version for four was
never committed, so it is known only from [its author's account](key-generation.md#a-wrong-guess-nearby).

**The test was wrong, and the change is right.** It took for granted that an equivocator is always caught, which no document
promises. Of four, the liar and the two that get one of its blocks are a quorum. The fourth node does come to hold both
blocks, which at first looks like a gap in N3. But the second reaches it bare, in a chain, often under votes to finalize,
which do not include the maker's signature on the proposal. So a proof need not exist anywhere. Of seven, each side has four
votes and needs five, so that block cannot be notarized until some node has been offered both.

**It is as strict**, since what it tests is the keeping, not the catching. It checks that nobody is accused before the lie,
kills every node so that no peer can tell the story again, deletes the witness's log (the prefix does match the files'), and
demands that the right node be named after a restart. That a liar may go free is now among the things not promised.

## Again, after the last fix

All 15 trials with a new seed (77), four at a time beside the simulator, on the commit that made a node wait for a finalization
before it serves. Every promise was kept, nothing went unanswered, and all reads were fresh. Bystanders stayed under 34% of their
target. The slowest return took 6.2 s (`bare-quorum`; the limit is 10). This repeated the trials; it wrote no new ones.

One more fix followed, to the rank delay. All 15 were then played with seed 78, and again kept every promise.

## A second check

Another outsider listed the promises afresh, and only then read the first list. It lacked nothing that a sale's record can
show. It had no check on real processes under faults for timers, upgrades, atomic handlers, quotas, who may manage, or
randomness: these are now P22 to P27. Ten new trials went for those and for other untried ground.

### What the checker only seemed to check

| Promise | The gap | Now |
|---|---|---|
| P7, finalizing | It went by block *times*. Blocks that are made during a stall and finalized after it fill the gap, so the very stall that the design fears could pass | it also goes by when clients verified each height. The gauntlet holds that to 5 s |
| P2, one root | It compares certificates, and a replica that computes wrongly shows its peers'. So it could catch a fork, but never a lone replica that is not deterministic | the gauntlet fails on that line of a node's log. A node rigged with `miscompute` wrote such a line. An on-sale still does not look |
| P7, P18 | A wiped node that never caught up excused its subnet for ever | the gauntlet fails a catch-up of over 30 s |
| P6, stale reads | The client library drops them before they are recorded, so a replica that never refused would pass | unchanged. `wipe-relay` asks wiped nodes for any height at all, and checks their first answer |

### Results

On the 32-core Xeon VM at a load average of 26 to 48 (59 to 96 in rounds 5 and 6), with three to eight trials at once, on
commits from 43f0aca to 2e751e5. Every run is listed.

| Round | Seed | Trials | Failed |
|---|---|---|---|
| 1 | 1 | the ten new ones, `hermits`, `hot-wallet`, `storm`. Stalls were not yet measured | |
| 2 | 1 | `cut-downloads`, `furnace` and `stampede`, each made harder; `changing-guard`, `bare-quorum`, `seat-14c`, `far-apart` | **`changing-guard`, `bare-quorum`**; `furnace` |
| 3 | 1 | `changing-guard` and `bare-quorum` again, for their debug logs; `no-quorum`, `gift-chains`, `last-lane`, `impostors`, `sixes` | **`changing-guard`, `bare-quorum`** |
| 4 | 2 | `alarms`, `editions`, `quotas`, `furnace`, `long-chains`, `late-resends`, `backlog`, `archipelago` | |
| 5 | 2 | `siege`, `one-seat`, `wipe-relay`, `stampede`, `cut-downloads`, `hermits`, `hot-wallet`, `storm` | **`stampede`** |
| 6 | 2 | `stampede` for its debug logs, `furnace` and `siege`, each held to 8 cores | |

No run lost, repeated or reordered anything, or left a call unanswered, and no replica's state went wrong. A run of `alarms` has
11,500 timers, and one of `editions` over 200 upgrades with about 5,000 errands in flight across them. `wipe-relay` wiped 133
nodes in 36 s. `stampede` drained 300,000 calls in 10 s (20 s in round 5), with no `busy` and at most 378 MiB a node. The failure of `furnace` was
the gauntlet's own: its record had passed, and a doctoring that did not apply to it was taken to apply.

**Changing which four are down stopped all replies for 6.1 to 7.9 s**, in four runs of four, where 5 s is promised. The first
check saw this as slow holds, and blamed R2 and the bench. Those cost 1.6 to 3 s. The rest comes after finalization is back:
the four who return are needed for every certificate, and they execute nothing for 2 to 4 s, then 24 blocks in a moment, then
nothing again. They gather the batches of 24 blocks at a time, and ask for each from one peer after another, the dead ones too,
with a growing pause. Some batch always starts at the first of four dead neighbours. That cause is read from the code and the
logs' times.

**`stampede` stalled for 5.1 s in round 5**, 4.2 s in round 6 and 0.6 s in round 2. Finalization stops as the burst begins. The
driver signs it at raised priority, and was itself 1.6 s, 0.7 s and 0.07 s late, so it probably starves the nodes where cores are
short. That a flood of frames holds up the thread that votes has not been ruled out. The trial is left as it is. In no other was
a stall longer than 2.5 s.

### Still untried

- Liars who ignore rule H4 to keep execution full. No lie of the test build does that. `furnace` only overloads execution
  beside the lies that there are.
- Whether a cut download keeps what it has; two calls with one nonce; the overdrafts of quotas; clocks that disagree.
- `wipe-relay` cannot aim at one round, as the simulator does, so its passing says little about [that fork](old-disks.md#wipes-in-turn).

## A third check

A third outsider played all 25 trials with a new seed (4107), and [nine drills](earlier-drills.md#the-last-round), on the release build of
d2b585f. Each ran once, alone on an 8-core EPYC VM. **All passed.** The trials' 1,631,235 events were all answered, and their reads
100.00% fresh. No node panicked. The only error in any log was the wrong state that `bad-disks` plants.

| In the trials | Worst | Limit |
|---|---|---|
| stall | 2.4 s, `siege` | 5 |
| stall in the three that had failed | `changing-guard` 1.9 s, `bare-quorum` 1.8 s, `stampede` 0.6 s | 5 |
| back from a start, resume or heal | 3.5 s, `one-seat` | 10 |
| back from a wipe or rewind | 2.5 s, `hot-wallet` | 30 |
| bystanders; aftermath | 32%, `no-quorum`; 70%, `wipe-relay` | 100% of the second row |

The first two had been mended since: a node no longer asks silent peers for a batch. `stampede` had failed only on a crowded
machine, so its passing here does not settle why.

The changes since c95181c were read for an attack. Nothing was found in the beacon's terms, R5, proof from votes or the shifts.
What follows was reasoned, not run. The mends (3417ed9) were read too, but **came after the runs above**.

| Found | |
|---|---|
| The calls that rule A3 remembers aged only as blocks were executed. While none was, a liar's batches grew them without bound | capped; no test reaches the cap |
| All tenants' heavy clients had one allowance, so under mild strain a neighbour's flood could hold Gatehouse's keen users to a share of 20 calls a second a node | one for each tenant |
| The heavy part of the demand is counted before signatures are checked. Two forged calls for each true one lift the allowance from a bot. It still queues behind lighter clients | stands |
| A straggler is judged by what peers last claimed, dead or lying ones too. So nodes that every certificate needs can run at a low priority until they are within 12 heights | stands; it costs time on a crowded machine |

After the last mend (3417ed9) another outsider ran all 25 trials on seed 5203, on 8-core VMs. All were kept, with nothing unanswered and
no error in 510 logs. The longest stall was 2.5 s.
The simulator passed seeds 40,000 to 49,999 on that commit.

## A fourth check, 5 January 2027

An outsider checked protocol version 4, with its signer, skip blocks, authors' shares, served logs, salts and new client policy.
Each run was made once, alone on an 8-core EPYC VM. The programs were release builds of about dfa5342 and, later, about 81d933a.
**No record of the 65 broke a promise**, no event went unanswered, and no node stopped unbidden or logged an error. **One trial failed.**

| Runs | dfa5342 | 81d933a |
|---|---|---|
| standard sales, at scale 0.01 to 0.02 | 6: `chaos`, `crash`, `lie`, `adaptive`; three with `--buyers` | 9: `chaos` with bots; `starve`, `capture`, `stall`, `censor`, `withhold`, `freeze`, `fill`, `clog`; three with `--buyers` |
| new schedules, on two subnets of 4, 7 or 13 | 15, three with `--buyers` | 8, two with `--buyers` |
| trials | seed 7301: 19, which are all that have no lodger but `cut-downloads` | seed 7302: `hot-wallet`, `storm`, `changing-guard`, `late-resends`, **`cut-downloads`** |
| drills | `blackout` | `ceremony` and `slow-subnet`, both `--short` |

The new schedules were drawn at random, and are of four kinds:

- Every node loses power, a random bare quorum starts, and as little as 0.2 s later it loses power again.
- Beside f - 1 liars who keep changing strategy, one node is wiped or rewound again and again. Within 3 s of each time, it or
  others, up to every honest node, lose power.
- Any number of nodes are killed, powered off, paused or partitioned, about every 1.5 s.
- Beside f equivocators, the honest nodes are split or killed again and again.

In these, a subnet with an honest quorum never went more than 2.8 s without answering a call (limit 5). Calls waited up to 16 s, since
quorums were brief. In the trials the longest stall was 2.8 s, the slowest return 4.7 s, and the slowest after a wipe or rewind 2.6 s.

**A second checker**, written in Python from [the record's format](../gatehouse/checker/README.md), read all 65 records, with 3.2 million outcomes. It
checked holders of seats, money, saved calls against the final state, roots, nonce order, the heights of reads, and resends, and found
nothing. One record was doctored in six ways, one for each of those but the last, and it caught each under the right name.

**Two calls with one nonce** were tried under faults for the first time, on dfa5342. Six copies of `tess call` had one key and separate folders, and
three used gateways. All sent the same topup for 90 s, while any number of four nodes and three gateways were killed or paused 22 times.
Of 987 calls, 684 were answered, each with its own nonce and balance, and the balance rose by exactly 684. The other 303 were reported as
unknown, and none as refused. No read went back.

### `cut-downloads` no longer cuts a download

It failed with "no download was cut", though its record kept every promise. The nodes that are wiped at 2 s and 7 s now fetch no snapshot,
so the restarts at 4, 5 and 10 s interrupt none. The likely reason is rule J1: peers still serve the log from the first block. Later
downloads met a pause, lost sources and a partition, and both nodes recovered, but one download ended 0.1 s before the wipe that would have cut it.
So this check did not try a restart on a half-made snapshot. The trial was neither changed nor run again.
It has [since been replaced](changed-tests.md#two-checks-of-the-simulator-and-one-trial).

### Not checked

- **P22 to P27.** The VMs lacked the lodger's module, so `alarms`, `editions`, `quotas`, `furnace` and `wipe-relay` were not run.
  `bad-disks` could not start, for want of the archive's. No other drill was run.
- These promises are new. [The list](../docs/reference/promises.md) does not name them, and a record does not show them:
  - An old state is marked as stale (F3 to F8), and a client keeps to its budget of dials (C4).
  - A suspended tenant takes no calls, a call without a pass is rejected, and older clients get rejections that they can decode.
  - A proof may stop at a range's limit and no sooner, and a retained height is kept while it is read.
  - Liars get only their shares of blocks and of execution, and an address only its share of a node or gateway.
  - No node signs two headers for one height, and liars cannot force a skip block. Whether any run made a skip block is not known.
  - A salt keeps one call's outcome from passing for another's. Only the race above pressed on that, and without a lying gateway.
- The list's fault assumption is older than [SECURITY.md's](../SECURITY.md#the-fault-assumption). It does not say that a liar counts until its
  keys are replaced, and it promises only P1 and P2 when any number of nodes stop.

## A fifth check, after the first fixes of the last review's bugs

An independent reader ran every node as its own process, recorded all that clients sent and heard, verified every proof, and judged the record against
the saved list of promises. There were 57 runs at c4a26e0, with 369,000 saved calls and 5,800 faults and repairs, on a busy machine (load average 20 to 220).
Nineteen were repeated at f459399 or 66e6497.

Thirteen runs are new. They have hostile modules, deep keys, quotas and suspensions amid chains that move money, floods of early calls and of requests for the
status, session tickets, a large replay, blocks that cannot be certified, passes, backups, and both `tess` and the TypeScript client beside lying sources.
On the unfixed code they catch bugs 2 to 6, 9, 11, 12 and 14 to 17. Bugs 1, 7, 10, 18 and 19 have no run from outside.

**No run on the fixed code forked, lost a saved call, gave a wrong answer, lost money or had a node crash.** Of the 57, 43 passed and 12 broke a promise. In two the check
was wrong: it wanted a retained height from a node whose disk it had damaged, and took a rightful `Stale` for a missing state. An on-sale under chaos and the
trials `squeeze`, `rush` and `gift-chains` passed the project's own checker at f459399.

| Still broken | What was seen | Cause |
|---|---|---|
| A subnet answers within 5 s of regaining its quorum (B9, P7) | 6 to 30 s while it needs a node that is downloading | bug 29. With a state of 24 MB the node also changed snapshots twice |
| | 8 to 13 s after a power cut of all nodes, and 6 s in another run | bug 92; in the other, probably a lack of CPU |
| A slow subnet starves no other (B15, P18) | 24 calls between healthy subnets were told `busy` | bug 42 |
| A replica serves no state over 5 s old (X9) | older states, on subnets with slow disks or a slow network. None was older than 5.5 s and eight times the delay | bug 94, from the fix of bug 22 |
| A retained height lasts 10 s (X11) | a few were refused early under heavy writes | bug 91 |
| Bad gateways cannot keep a client from being served (X17) | one TypeScript call in about 300 had no verdict in 30 s, beside two bad gateways of three | bug 93 |

The check found three more bugs, which were fixed, and no longer showed at f459399:

- The fixes of bugs 39 and 42 together let a healthy subnet answer no call for 21 s while another was cut off.
- After the fix of bug 4, `tess --via-gateways` failed when two gateways of three were silent.
- Two lying gateways could end a call as unknown, though an honest one was listed.

| Verdict | Promises |
|---|---|
| kept | B1 to B8, B10 to B12; P1 to P6, P8 to P17, P19 to P24, P26, P27; X1 to X8, X10, X12 to X15, X18, X22, X23, X25 to X28, X30 to X32, X34, X39 to X42, X44 |
| kept in the part that was tried | B13, B14; P25; X16, X19, X20, X29, X33, X36 to X38, X43, X45 to X47, X49 to X51 |
| not checked | X21, X24, X35, X48, X52 to X57; the speed targets |

*Kept* means that these runs saw no breach; on slow subnets B8 was judged by the longer limit above. They did not attack the README's other known issues, which break some of these promises.

### Again, with all of those fixes

These ran on the code of protocol version 6, once each. The first three rows shared the machine.

| Run | Result |
|---|---|
| 29 of the 57 outside runs | 27 passed. One had 48 calls between healthy subnets told `busy` (bug 42). In one, a gateway that had just been paused for 3 s refused a retained height, which was not traced |
| the whole gauntlet, seed 60105 | all 28 trials kept |
| 3,000 seeds from 51000000, and 2,000 unscripted from 52000000 | all passed. Each search left 13 of 79 probes unreached |
| `drill slow-subnet`, alone | passed; holds elsewhere waited 290 ms |
| `drill weak-makers`, alone, three times | **failed** on the fullness of its blocks ([bug 69](bugs/bug-69-blocks-not-full.md)) |
| `onsale --subnets 4 --scale 0.25`, alone | no violation; holds 269 ms and buys 559 ms, on 21.1 cores |

At 9ec18d6 that sale gave 230 and 503 ms on 17.1 cores, in one run on another day. So the fixes together cost about a quarter more CPU, probably most of it for
checking every call's pass on every replica (bugs 45 and 46). The other drills have not been run in full since the fixes.

## A sixth check, with the third vote and real upgrades

The same outside check, against the same saved list, with fourteen more runs. In all, 105 runs on the new code saved 787,000 calls among 9,100 faults and repairs. Builds are named by their last commit. A, B and C had the
protocol version raised to 7 by hand.

| Build | Last commit | Load average, on 32 cores |
|---|---|---|
| A | "Give each node a part beyond a full allowance for outcomes…", with "Confirm each finalization…" on top | 80 to 295 |
| B | "Check the order of paced and held messages by seeds…" | 35 to 295 |
| C | "Show that ageing forwards does not end bug 42's delay…". It had a limit on the nodes that a message reaches, since undone | 30 to 130 |
| D | "Raise the protocol version to 7" | 20 to 55 |

**No run forked, lost a saved call, gave a wrong answer, lost money, had a node crash, or said `busy` undeservedly.** The checker caught all 31 of its controls.

### What is new

| Runs | What they do |
|---|---|
| `up5`, `up6`, each also `full` and `big` | An upgrade from a real build of version 5 or 6, as [operations.md](../docs/operate/upgrading.md) says. Some 80 to 220 calls are accepted and unanswered at the stop. One tenant is suspended and one node misses the stop; power cuts and wipes follow. `full` has small quotas and two tenants, and `big` a tenant of 80 MB |
| `rush2`, `rival2`, `rivalchaos` | More chains than there is room for, of one tenant or two, with wipes, lowered quotas, power cuts and cuts |
| `held` | A suspension without grace, which is not lifted until 100 chains that move money are answered |
| `cold` | Calls of 1,024 rows all over 96 MB, while nodes restart, rewind and take snapshots |
| `unfin4`, `unfin7` | Liars keep over 400 rounds from being finalized, with power cuts meanwhile. Each outage ends in one of three ways |
| `retained` | Long reads across a gateway's pause, beside heavy writes, and beside a stranger who renews heights |

Large states are again written 1,024 rows a call, and every run now checks that no cell begins a chain past its quota. No limit or seed was changed. On version 6, `held` and `retained` fail, as they should.
`rush2` passes there, so it does not catch bug 39. The others were not run there.

### Every run

The 57 older runs were played once each, 33 on A and 24 on B: 46 passed. The rest are the new runs, and repeats on later code.

| Build | Passed | Failed |
|---|---|---|
| A | `calm`, `probes`, `net`, `outages`, `clocks`, `clk13`, `hops`, `cont3`, `down1`, `down7`, `rot4`, `lies13`, `far`, `modules`, `deep`, `bank`, `early13`, `status`, `tickets4`, `tickets13`, `uncert`, `passes`, `cli`, `backup`, `ts`; twelve of the new runs | `guard4`, `guard13`, `strag4`, `chaos13`, `bigreplay`; `delay4`, `disks4`, `slow3`; `up6`, `up6big` |
| B | `chaos1`, `realchaos`, `skew7`, `clkchaos`, `rot7`, `rot13`, `liars5`, `chaos13b`, `lw7`, `damage1`, `misc4`, `idle1`, `over1`, `big4`, `thin7`, `starve4`, `fast4`, `fastl4`, `term6`, `stop2`, `replay4`; `up6`, `rival2`, `unfin4`, `retained` | `liars7`, `relay4`, `black1`; `up6big` |
| C | `hops`, `down1`, `rot4`, `chaos13`, `modules`, `deep`, `bank`, `bigreplay`, `ts`; `up5`, `up6`, `up5full`, `up6full`, `up5big`, `rush2`, `rival2`, `held`, `cold` | |
| D | `strag4`, `relay4`, `black1`, `lies13`, `rot13`, `chaos1`, `stop2`, `bank`; `up5`, `up6` | `liars7` |

| Failure | What was seen | Cause |
|---|---|---|
| B9, P7: `guard4`, `guard13` | no answer for 14.5 and 10.7 s, at a load of 120 | bug 29. Not repeated |
| B9, P7: `strag4`, `chaos13`, `black1`, `relay4`, `liars7`, `bigreplay` | 5 to 8 s after a power cut, at loads of 120 to 295. In `liars7` one chain also took 9.6 s (X31) | nodes were replaying their logs or fetching snapshots (bugs 29, 92) on a starved machine. Each met the limit in its one run on C or D, which does not undo these misses |
| B8, X9: `delay4`, `disks4`, `slow3` | states over 5 s old on slow subnets | bug 94. Since the third vote it shows from 900 ms a message and 1.1 s a sync |
| `liars7` on D | a gateway said nothing of a call that had run, for the 11.7 s until it was killed | Two nodes lied, and the subnet lost power for half of that time. It was later put down to [bug 123](bugs/bug-123-stranded-at-liars.md) |
| `up6big`, twice | a node refused a folder and said that nothing was changed, but had removed a replaced checkpoint's manifest | harmless, and no listed promise. The message now says what is kept. The check is unchanged |
| `up6` on A | the run did not reach the upgrade | the check's set-up read from a node that it had killed. It now kills that node later |

Timers that ran over 6 s late in `guard4`, `strag4` and `bigreplay` belong to those stalls.

| Verdict | Promises |
|---|---|
| **broken** | B9, P7; B8 and X9 on slow subnets; X31 once, on the starved machine |
| kept | B1 to B7, B10, B12; P1 to P6, P8 to P14, P18, P20, P22 to P24, P26, P27; X1 to X4, X6 to X8, X10 to X15, X18, X22, X23, X25 to X28, X30, X32, X34, X36, X39 to X42, X44 |
| kept in the part that was tried | B13, B14 (13,000 heights), B15; P19, P25; X5 (but see `liars7`), X16, X17, X19, X20, X29, X33, X35 (other versions), X37, X38, X43, X45 to X47, X49 to X51 |
| not checked | B11, P15 to P17 and P21, since no sale was played; X21, X24, X48, X52 to X57; the speed targets |

*Kept* means that these runs saw no breach. They did not attack what is left of the README's other known issues, which break some of these promises. Bugs 26 and 28 end in no certificate, so no client's record can show them.

### Drills and cost

Each ran once, with the machine to itself. The first row is of protocol version 6, before the fixes that this check tried, and the rest are of build D.

| Run | Result |
|---|---|
| `blackout`, `bad-disks`, `comebacks`, `fresh-keys`, `greedy-tenant`, `slow-execution`, `ceremony` | passed. `hostile` and `watchers` could not start, since their players had not been copied beside them |
| `onsale --subnets 4 --scale 0.25` | no violation, and the first row met. Holds waited 403 ms and buys 836, on 21.2 cores. At version 6 that was 269 and 559 ms on 21.1, and at 9ec18d6, 230 and 503 on 17.1 |
| `weak-makers` | passed ([bug 69](bugs/bug-69-blocks-not-full.md)) |
| `storms` | passed. In `stall` each buyer dialled 2.46 times, against 2.06 before and a limit of 3 |
| `guard4`, `guard13` and `bigreplay` of the outside check, side by side | no violation. Their misses above were on a busy machine, and stand |

The other drills, the whole gauntlet and a large search of seeds have not been run on version 7.

## A seventh check, on protocol version 8

The same outside check, against the same saved list, with fourteen more runs. All 85 were played once, on one release build, ten at a time, at a load average of 20 to 79 on 32 cores. The build was of the commit
"Refuse a stop that the log has passed…", with the protocol version raised to 8 by hand. **Later commits are not covered**, and they include changes to routing, aliases, pins, large rows and the TypeScript client.

**No run forked, lost a saved call, gave a wrong answer, lost money, had a node crash, or said `busy` undeservedly.** They saved 639,000 calls among 7,100 faults and repairs, and 77 passed. The checker caught all 31 of its controls.
The only errors in the nodes' logs were in `damage1`, `rot4` and `misc4`, which plant them. **It found one new bug**, [114](bugs/bug-114-anothers-answers-close-a-cell.md).

A sale under chaos, and the trials `squeeze`, `rush`, `gift-chains` and `seat-14c`, passed the project's own checker on that build, with nothing unanswered. The buyers of `rush` waited 817% of the target.

### What is new

| Runs | What they do | On version 7 |
|---|---|---|
| `up7`, `up7full`, `up7big` | Upgrades from a real build of version 7, like those from 5 and 6. In the nine, 84 to 229 calls were accepted and unanswered at the stop | |
| `aliases` | True and forged calls as `CallFor`. A stranger with invented aliases gets delayed large replies, through a user's gateway and directly (bug 48) | fails only because it has no `CallFor` |
| `heights` | One address renews heights directly, for invented readers and through two gateways, beside readers who hold three and two (bug 68) | passed |
| `backdate` | Four liars of 13, beside an honest node that is 5 s away (bug 23) | flagged only as below |
| `uneven7` | Slow nodes that differ, with and without f of them. A call sent to any one must be answered (rules N9 and A9). They took 15 to 26 s | not run |
| `floods`, `floods2`, `floods3` | A rival's 60 cells flood a shop's front cell in turns, and then its other cells are flooded too (bugs 109 and 110). The second has costlier calls, and the third three times as many | `floods` passed |
| `stuck` | One cell's chains are stuck beyond a healthy subnet, and its sibling's must go on (bug 42) | passed |
| `slowcp` | Checkpoints that take 7 and 30 s under load, each followed by a power cut (bug 92) | passed |
| `longread` | The TypeScript client reads 900 KB while sources lose its heights and all rows are rewritten (bug 124). Its sockets are counted while all sources are silent | not run |
| `secrets` | Modes of secret files, secrets in logs and errors, noise at the admin and peer ports, and strings of the lying code in `tess` | not run |

So the six that ran on version 7 **do not show the bugs that they are named for**. They guard the promises under those kinds of request and fault, and are no evidence for the fixes.

Three things in the check changed. No limit or seed did, and no second reader has checked these.

- `rush2` and `rival2` begin with a burst of four times the quota. `rush2` now catches bug 39 on version 5, with 102 calls told `busy` while no subnet was in trouble.
- The check was wrong to flag `up6big`. A release must leave a refused folder's log and checkpoint as they are, and a replaced manifest is neither. It may now remove the older of two whole manifests, which happened twice.
  The newer one and every other file must still stay to the byte.
- An update is judged by when it was sent, if an injected delay of over 2 s held it. That came after `backdate` had failed.

### Every run

| Passed |
|---|
| `calm`, `probes`, `net`, `outages`, `clocks`, `clk13`, `skew7`, `clkchaos`, `hops`, `cont3`, `down1`, `down7`, `strag4`, `rot4`, `rot7`, `rot13`, `far`, `damage1`, `misc4`, `idle1`, `over1`, `big4`, `thin7`, `starve4`, `term6`, `stop2`, `replay4`, `black1`, `relay4` |
| `chaos1`, `chaos13`, `chaos13b`, `realchaos`, `lies13`, `liars5`, `liars7`, `lw7`, `fast4`, `fastl4` |
| `modules`, `deep`, `bank`, `early13`, `status`, `tickets4`, `tickets13`, `bigreplay`, `uncert`, `passes`, `cli`, `backup`, `ts` |
| `up5`, `up6` and `up7`, each also `full` and `big`; `rush2`, `rival2`, `rivalchaos`, `held`, `cold`, `unfin4`, `unfin7`, `retained` |
| `aliases`, `heights`, `floods`, `floods2`, `stuck`, `slowcp`, `longread`, `secrets` |

| Failure | Load | What was seen | Cause |
|---|---|---|---|
| X45: `floods3` | 53 to 67 | Every call to the shop's front cell got `Overloaded`, for the 20 s that each of five users tried. Its inbox held 71 to 95 messages | bug 114, since fixed. This check did not try the fix |
| B9, P7: `guard4`, `guard13` | 44 to 67 | no answer for 5.8 and 5.5 s, while a needed node fetched over 100 MB | bug 29 |
| B8, X9: `delay4`, `disks4`, `slow3`, `uneven7` | 27 to 59 | states over 5 s old on slow subnets, 3,845, 1,813, 238 and 347 times | bug 94 |
| `backdate` | 41 | four updates from the distant node seemed 7.5 to 9 s old | the check's mistake. The injected 5 s also delays what a node tells its clients, and these were under 4.1 s old when sent. The mended checker finds nothing in the same record |

While they were being written, nine of the new runs were tried on an earlier commit, "Give each gateway its whole turn…". Seven passed, and `backdate` and `uneven7` were flagged as above. In `floods` a user waited 19.7 s there, against a limit of 20.
A second run of it, to keep its record, failed and first showed bug 114. `floods2` and `floods3` were added because `floods` did not fill the shop's capacity on the build above.

| Verdict | Promises |
|---|---|
| **broken** | B9, P7; B8 and X9 on slow subnets; X45 |
| kept | B1 to B7, B10 to B12; P1 to P6, P8 to P20, P22 to P24, P26, P27; X1 to X8, X10 to X15, X18, X22, X23, X25 to X28, X30 to X32, X34, X36, X39 to X42, X44 |
| kept in the part that was tried | B13 to B15; P21 (five traces), P25; X16, X17, X19, X20, X29, X33, X35, X37, X38, X43, X46, X47, X49 to X51, X52 (noise only), X55, X56 |
| not shown broken here, but known to be | X21. One client kept three sockets to gateways through 20 s of silence, but see [bug 125](bugs/bug-125-more-connections-and-dials.md). Dials were not counted |
| not checked | X24, X48, X53, X54, X57; the speed targets |

B11 and P15 to P17 were judged by the project's own checker, and not by the outsider's. *Kept* means that these runs saw no breach. They did not attack what is left of the README's other known issues, which break some of these promises.

## An eighth check, and testers of each part

Four testers, who had written none of the code, had an hour with b746af0. One extended the outside check afresh, since the code of the last extensions had been lost, and checked every promise.
The others took the core, the clients and the operator's tools, with checkers of their own. Seven more then attacked the fixes.

**They found bugs 135 to 164 and 170 to 172**, and the simulator found 165, 166, 173 and 174. Most were in the clients, the cell SDK and the operator's tools, which earlier checks had hardly tried.
Several lost data or gave wrong answers: 138, 140, 143 to 145, 151, 156, 157 and 159. So the earlier verdicts of *kept* for B2, B7, P6, P12, P26, X7, X18 to X20 and X38 were too kind.
The attacks found that the fixes of 142, 143, 144, 156 and 163 had made new bugs. Each bug's page says what was mended.

The check of every promise made 183 runs, with about 0.9 million saved calls and 16,000 faults and repairs, mostly at a load average of 100 to 250 on 32 cores.
No run forked, lost a saved call, gave a wrong certified answer or had a node crash. One pass of 71 runs kept 58.

| Failed runs | Cause |
|---|---|
| `revoked`, `passrace`, `dice` | bugs 135, 136 and 137 |
| `costly`; `stuck`; `endless`; `silentgw`; `allow3` | bugs 114; 42 and 107; 70 and 78; 125; 48 |
| `slow3`, `delay2`, `disks4`; `guard4`, `guard13` | bugs 94; 29 |
| `liars7`, `strag4`, `fastl4`, and new seeds of `black1`, `down1`, `down7` and `fast4` | stalls of 5.0 to 8.2 s, probably from bugs 29 and 92 on a starved machine. Each passed later at a lower load, which does not undo the miss |
| `farclocks` | all clocks were an hour ahead, which is outside P14's assumption |
| a new seed of `rot4` | a node dropped a retained height when its disk had just been damaged. The tester thinks the check wrong there, and left it |
| `up5`, `tools`, `tangle2` | mistakes in the new runs, since mended |

X24, X48, X53, X54, X57 and the speed targets were not checked.

No limit or seed of the old check changed, but some workloads did, so that each run took under five minutes. Three runs were split, seven were shortened, and the two `guard` runs play only their harder half.
So those are **less strict** than the runs of the same names above. Nobody else has read these changes.

### After the fixes

All 81 runs were played once more at cc76057, at a load average of 9 to 100. Only the comparison of modules in `tess deploy`, and its description, changed after that. **72 were kept**, among them `revoked`, `passrace`, `dice`, both `guard` runs and the upgrades.
No run forked, lost a saved call or gave a wrong certified answer. This check does not cover most of what the other testers had found; their own cases were rerun.

| Failed runs | Cause |
|---|---|
| `slow3`, `delay2`, `disks4`; `stuck`; `endless`; `silentgw`; `allow3` | bugs 94; 42 and 107; 70; 125; 48 |
| `costly` | three users waited 28 s at a load of 85, and none of the three was refused. It is probably what is left of bug 114, and was not traced |
| `damage1` | X11, four times: a retained height was dropped within 10 s. In the two that were traced, that node had just found its planted damage and forgotten its state, as in `rot4` above. It refused the read, and gave no wrong answer |

At that commit 1,500 new seeds passed, and so did 400 of `--unscripted` and 200 of `--ordeals`.

### Cost

`onsale --subnets 4 --scale 0.25` with no faults, three times at each commit in turn, on a 32-core EPYC VM that ran nothing else. No run left an event unanswered or broke a promise. The runs with chaos have not been made.

| Commit | Holds, ms (500) | Buys, ms (1,000) | Replicas' cores |
|---|---|---|---|
| 9ec18d6 | 377; 494; 296 | 750; 934; 626 | 21.9; 21.1; 22.2 |
| 9fe5895 | **738; 1,009; 661** | **1,318; 1,620; 1,222** | 23.9; 23.8; 23.8 |

## A ninth check, on protocol version 9

Twice more, three testers who had written none of the code took the core, the clients and the operator's tools, and others attacked each fix. The first three found bugs 184 to 201.
The next three, and the attackers, found 204 to 211, and holes or new bugs in the fixes of 143, 144, 153, 185, 187, 189, 190, 191, 195, 198, 201, 204, 207 and 209. Each bug's page says what was mended. **No round of testers has yet ended without a find.**

The runs of the outside check have their first workloads again, so none is shortened now. No run forked, lost a saved call or gave a wrong certified answer.

| Commit | Runs | Saved calls | Kept | Load average on 32 cores |
|---|---|---|---|---|
| 6e23bba | 77 | 484,000 | 62 | high, and not recorded |
| f4a36d5 | the same 77, and 37 new or repeated ones | 670,000 | 58 of the 77 | 100 to 220 |

| Failed runs | At 6e23bba | At f4a36d5 | Cause |
|---|---|---|---|
| `delay4`, `disks4`, `slow3` | yes | yes | bug 94 |
| `stuck`; `endless`; `silentgw`; `allow3` | yes | yes | bugs 42 and 107; 70 and 78; 125; 48 |
| `guard4`, `strag4`, `fast4` | yes | yes, and `guard13`, `down7` | waits of 5 to 8 s, mostly for a needed node's download (bug 29). They did not come back at a low load, which does not undo the miss |
| `lw7`; `black1` | the first | the second | waits of just over 5 s on a starved machine |
| `damage1` | yes, and `rot4` | yes | bug 210 |
| `tools` | yes | yes | the check left its gateway with old addresses |
| `up8` | yes | | it needs two different protocol versions |
| `thin7`, `starve4`, `clk13`, `allow1` | | yes | the machine's clock stepped by 30 to 45 s. Their records are clean when judged with the step |
| new: `ret1`, `ret16`, `small2`; `blind1`, `blind4`; `hasty`; `reads4`, `rare1`, `rare2` | | yes | bugs 208; 191; 190; 210, and 208 in the last |

The run `costly` showed bug 192 at the first commit. B12, X24, X33, X48, X52 to X54, X57 and the speed targets were not checked.

A run of the on-sale with chaos, at 9ec18d6 and a77a760 in turn, was spoiled: its machine was starved by its host, and four of the six runs did not end within the 300 s allowed. Of the other two, the one at 9ec18d6 had holds of 569 ms,
and the one at a77a760 left 20,118 events unanswered, with no violation.

### After the fixes

Another tester played all 87 runs, and four of the finds' cases, at 351671b, at a load average of 31 to 98. They had 656,000 saved calls and 9,400 faults. **74 were kept.** No run forked, lost a saved call or gave a false read.
After that commit, only `tess deploy`'s search of histories changed, and one fix of bug 201 was undone, which concerns subnets of under four nodes.

| Failed runs | Cause |
|---|---|
| `delay4`, `slow3`, `disks4`; `stuck`; `endless`; `allow3`; `silentgw` | bugs 94; 42 and 107; 70 and 78; 48; 125 |
| `damage1`, `reads4`, `rare2`; `guard4`, `guard13` | bugs 210; 29, with waits of 6.7 and 5.1 s |
| `typed0`, `typed1` | the check still wrote the first form of the digest and of `upgrade_from`. Both pass with those two lines changed |
| `ret1` | the check never sends a call again, though its socket was closed with that advice (bug 208) |
| `tools` | probably the check's, whose gateway keeps old addresses and whose record ends within that gateway's 60 s |
| `chaos13b` | one call that never ran had had no word after 63.6 s, when the record ended. A replica waits 60 s (X5), and looks for ended waits every 5 s, where the check allows 2. We count that as kept, and the tester did not |

### Cost

`onsale --subnets 4 --scale 0.25`, three times at each commit in turn, on a 32-core EPYC VM that ran nothing else. No run broke a promise or left an event unanswered.
The figures are the slowest 1% of waits in the worst 10 s. **The fixes cost both targets, and most under chaos**, where the longest hold took 31 s against 1 s. The machine is then close to full, which may magnify it. This was not profiled.

| Faults | Commit | Holds, ms | Buys, ms | Replicas' cores |
|---|---|---|---|---|
| none (500; 1,000) | 9ec18d6 | 295; 294; 294 | 625; 625; 627 | 22.4; 22.4; 22.3 |
| | b3947f8 | **789; 629; 909** | **1,365; 1,176; 1,482** | 23.8; 23.6; 23.8 |
| chaos (1,000; 2,000) | 9ec18d6 | 667; 678; 694 | 1,227; 1,254; 1,165 | 22.9; 22.7; 22.7 |
| | b3947f8 | **5,351; 11,674; 9,842** | **5,354; 11,081; 9,650** | 24.6; 24.8; 24.8 |

### Seeds

| Search | Commit | Result |
|---|---|---|
| 1,500 seeds | 4576a27 | passed |
| 4,000 seeds | d686b7f | one failed: [bug 212](bugs/bug-212-second-header-at-a-stop.md) |
| 2,000 seeds | 351671b | passed |
| 1,500 of `--unscripted` | 351671b | one failed, 161001162: "node 1 has stopped serving" |

In that seed a write of a checkpoint was slowed by 5 s, and began 2 s before the faults were ended. The node had no memory to spare, so it waited for the write (rule H6), and rightly stopped serving. The search waits for messages that are
still delayed, but not for such writes, so the fault is the check's. It has been left as it is.

27 of the gauntlet's 28 trials were run at 4185a26, four at a time, at a load average of 25 to 92, and passed. The other, `rush`, needs a quiet machine, and is with [the drills](earlier-drills.md#since-the-fixes).

## A tenth check, on protocol version 10

One tester who had written none of the code extended the outside check to what the documents newly promise, and tried the fixes that nobody had yet attacked. It found bugs [272](bugs/bug-272-the-bridge-revived-calls.md) and
[273](bugs/bug-273-a-read-below-a-kept-answer.md), both in the bridge, and then fixed them itself. So those two fixes have had no independent attack. The check's older part changed in two ways: it writes founding permits, and has lost its probe of `?rejections=`.

### What is new

| Of | Promises that the record is judged by |
|---|---|
| Deletion and families | A call runs at most once, in the cell that it was signed for, and its verdict says whether it did. Of racing creations one is new, a name has one cell at a time, and no number is used twice. No call or timer runs after a deletion. Every call in flight gets one answer. The rows go, and the quotas of cells, storage and calls come back. A resend still gets its outcome |
| The bridge | A key's call is signed once and runs at most once. Each status is true, and a last answer never changes. A read is no older than any answer of that run. An entry is posted only if its handler stood, under a key of its own, and is acknowledged once with the webhook's last word |
| A tenant's orders | Of rivals with one number exactly one is taken, and none that is replayed, skips a number or lacks a signature. The directory shows the chain. A replaced key can do nothing |
| Stated memory | It is the last that was set, and replicas agree while it changes between 16 and 2,048 MiB |

Members tell a ledger in another tenant of all that they run, so the evidence outlives them. Two bridges serve one outbox, and are killed, stopped and paused every few seconds while their tenant is at times suspended.
A good record is spoiled in 15 new ways and the 31 old ones, and each is caught.

### The final run

It was at 2de86177, in the quick profile, 15 runs at a time, on a 32-core VM at a load average of 25 to 126. Each node was a process of its own.

**55 of the 56 runs were played to their end, and none had a violation.** They had over 435,000 saved calls and 8,200 faults and repairs, with 336 mortal cells, 7,119 entries of outboxes and 154 faults of bridges.
`delay4`, `disks4` and `slow3`, which bug 94 used to fail, are among them. The longest wait for an answered call beside a sound quorum was 3.0 s. `rot4` and `damage1` did not meet bug 210, which is still open.

| Miss | What it shows |
|---|---|
| `far` was stopped at height 7,981 of 50,000 | Nothing about a node that is so far behind. With a node down it made 25 heights a second, and so did 34bf4dbb beside it |
| `backups` was played twice | The check crashed the first time, and that record was not judged. It could not parse the output of a backup that succeeded, most likely one that ended just as the check went to kill it. It now always reads the output |

An on-sale of two subnets of 13 with chaos, at a scale of 0.04, had no violation and no unanswered event.

### Attacks on the fixes

None succeeded. Those marked * were made before the last changes to consensus, and not again.

| Fix | Attempt |
|---|---|
| Founding permits | Three or all of four nodes restarted on empty folders, beside the fourth or alone, and got theirs back. One at a time was wiped with its permit put back |
| `catch-up.same-chain` | Three nodes founded a second chain. The fourth stopped with its folder intact, and "Two chains" brought back every call |
| `backup.complete` | 194 backups under chaos and beside a liar, mostly from hindered nodes, of which 45 were killed. Each of the 61 that succeeded held every saved call, and the last whole one always verified |
| `disk.repaired` | Each node in turn got sectors that never came back, and all lost power as soon as it served. Also any number of nodes with sectors that did come back* |
| `stop_at` | Seven mistyped values were refused. Nodes lost power at true stops, which were then called off |
| Bugs 23, 94 and 271 | Liars of every strategy, slow subnets, and clocks a day wrong that went round four* and seven distant nodes |
| Bug 270 | `tess up` died at each of its ten renames in turn. Where the older release would still run, it saved more calls. None was lost |
| The checker under overload* | Four subnets at a scale of 0.3 on five cores, for 20 s with cells of 2 KiB, left 52,563 events unanswered and had no violation. Twenty faults were planted in that record of 1.5 million entries, one at a time, and each was reported |
| An upgrade from 34bf4dbb | Two loaded subnets went through a stop by the operators' guide, with small quotas, timers, a suspension, pass policies, a backlog between them and a node that missed the stop. The record was clean, the rows that the load left alone were the same, the old backups restored, and an old cell with timers could be deleted |

### Failures that were the check's own

Each was mended in the check, which then passed on the same seed. Nobody else has judged these changes.

| Failure | Cause, and the change |
|---|---|
| A bare quorum stayed down for 40 s after a node had repaired its manifest | The node truncates that file and writes it anew, which gives it sound sectors, but the check kept the old one bad. A truncation now frees a bad sector. A disk that handed the same bad sector out again would still cause this wait |
| Rows differed after the upgrade, twice | Version 10 adds the tables `01 10` and `01 11`, whose rows are now checked instead, and changes the part of a cell's row that clients are told to ignore |
| A node did not serve for 60 s | Two scenarios in a row left two of four nodes down. They are now separate runs |
| An accepted call to a deleted cell had no verdict | Its chain had ended, but the check gave up after hearing only `Unavailable`. It now asks until f + 1 sources have turned the call away for good |
| The bridge answered 422 | A call that meets a suspension inside a block fails so, which the check had not allowed for |

### Not checked

The governors' own orders, recoveries and vetoes; a power cut of a bridge's machine, and a bridge that stays down for over 90 s; an upgrade of Gatehouse's cells or of others built with the older SDK; bug 269's false offers, for which no lying node has a strategy;
and finality on n votes by any attack that was aimed at it. The shipped clients were run only as the bridge, `tess` and the on-sale's driver.

## A retest of bugs 257 to 261, 272 and 273

A tester who wrote none of the code used `tess` on networks of one node, and ran each attempt once. Unless a row says otherwise, a value holds 5, `pence` multiplies it by 100 and `fee` adds 7.

### Wrong values

In each, the last `tess deploy` succeeded without a warning. The first row became [bug 275](bugs/bug-275-a-librarys-conversions-out-of-order.md) and the last four [bug 274](bugs/bug-274-different-conversions-one-digest.md).
Both are fixed, but no tester has tried those fixes. The third is [bug 276](bugs/bug-276-a-library-drops-a-conversion.md), which is open. For the second only the error's advice changed: `same_as` is still taken on trust.

| Fix | Attempt | Read | Due | Cause |
|---|---|---|---|---|
| 259 | A library gains `pence`, and `fee` after it. `tess` asks for a conversion that calls `fee`, and then for one that calls `pence`. Each is added as it is asked for | 1,200 | 507 | A `requires` line has no order. With `fee` first in the library's source, they were asked for in the right order |
| 258, 259 | A library's `migrate` is `pence` in one release and `fee` in the next. The cell's conversion already calls it, so it gets the new `same_as`, as the error says | 500, and 12 in a cell that skipped a release | 507 | That error does not ask whether the code still does the same |
| 257, 259 | A library gains `pence` and then drops it. A cell goes from its first release to its third | 5 | 500, or a refusal | Only the cell's own `conversions.lock` is read, even if the library has one |
| 258 | `if p > 10 { p -= 1; p *= RATE; }` becomes `if p > 10 { p -= 1; } p *= RATE;` | 5 and 500, in two cells of one module | A refusal | The digest leaves out braces |
| 258 | `pence::RATE` becomes `mils::RATE` in a conversion's body | 500 and 5,000 | A refusal | The digest takes a constant for a type, and leaves out its module |
| 260 | `struct F<const TYPE: usize>(u64)` goes from `F<2>` to `F<4>` | 5 | 500, or a refusal | The check finds the word `TYPE` in the macro's own output |
| 260 | The same with `struct F<const D: usize>(Units<D>)`, where `Units<D>` is an alias of `u64` | 5 | 500, or a refusal | The parameter is mentioned, but not described |

A second conversion that calls a library's reworded `#[convert]` runs it again, and gave 50,000. That is the tenant's mistake, since the error says "unless one does".

### Attempts that failed

| Fix | Attempt |
|---|---|
| 257, 258 | A crate's own conversion was dropped, renamed, rewritten, reordered, or changed from `#[upgrade]` to `#[convert]`. Each was refused, and a dropped one for a new cell and a family too. Without `conversions.lock`, cells that had had the conversions still refused to lose or reorder them |
| 257 | The file was saved with CRLF, a byte order mark, and in UTF-16, and still held. A merge marker was named in the error |
| Once each | A repeated deploy ran nothing. Cells that skipped a release read 507, also with `--all`. A panic in the last of three conversions undid all, and was not recorded |
| 260 | A plain unused parameter and `PhantomData` did not build. A change of `[(); D]` was refused |
| 261 | Untyped calls outlived the rollback of a variant. They failed once its number had another meaning, even after rolling that back, and ran again when the first meaning returned. A stored variant could be neither dropped nor renamed |
| From 34bf4dbb | Its `tess up` and SDK made two cells of about 800 rows, with nested types, an unmarked map, a const parameter and timers. One had had `pence`. After the changelog's steps every stored byte was the same, except that `pence` ran in the other. A timer that was set before both upgrades ran once in each. A `replaces!` that would have run `pence` again, and an `i128` that became a `u128`, were refused |
| 272 | 16 clients placed 3,037 orders through three suspensions, two spells of required passes and three kills of the bridge. The webhook failed a tenth of its posts. None of the 1,982 that got 502 ran, and each of the 1,054 that got 200 was charged under one key. After a fourth kill every key gave its answer again |
| 273 | None of 1,054 reads was older than the answer before it. That shows little, since one node never lags |

The first `tess up` on the old folder was refused, with nothing changed, because the last blocks held a failed upgrade of a cell. Its advice, a quiet minute under the older release, worked.

Not tried: `tess dev`, orders that several owners sign, typed calls between cells across an upgrade, and a library's items in an old cell.

## The last runs of version 10

After [bug 308](bugs/bug-308-lapsed-offers-restart-a-download.md) and the narrower first window of a small subnet, 14 of the outside check's runs were repeated, and none had a violation: `down1`, `down7`, `relay4`, `guard4`, `big4`, `thin7`,
`over1`, `chaos1`, `mortal4`, `bridge4`, `delay4`, `disks4`, `slow3` and `liars7`. The slowest three cases of the signer's models passed with unanimity, the largest with 200 million states. `drill thin-links` passed in full, once, on a quiet machine: holds
waited 613 ms at 300 Mbit/s and 554 at 100, and the wiped nodes used 76 and 94% of their links.

The simulator passed 2,500 new ordinary seeds, 200 with `--ordeals`, 300 with `--uneven`, and 599 of 600 with `--unscripted`. Two failures are not resolved, and no check was changed for either.

- **`--unscripted`, seed 91400182:** a node stopped serving after the faults had ended. Its state worker had begun a slowed job 16 ms before that, of the kind that had just taken a second, and the trial waits for messages in flight but not for jobs. So we think that the trial is wrong.
- **Seed 9100088, at 45d7b5f0:** block time was 0.2 s past what fast clocks excuse. It was not traced, and passes on later code.

## An eleventh check, on protocol version 11

One tester who had written none of the code extended the outside check to widths, handovers and added subnets. It read the signer and both `handover.rs` for orders of events that might fork a subnet, lose a saved call or leave it down, and made runs of those.
**No run lost a saved call, showed two headers or roots at a height, gave a wrong certified value, or left a subnet down.** It found bugs [460](bugs/bug-460-a-newcomer-keeps-its-first-seat.md), [461](bugs/bug-461-a-subnet-that-nobody-told.md),
[462](bugs/bug-462-a-gateway-denied-an-added-subnet.md) and [463](bugs/bug-463-leavers-hide-the-newcomers.md). The first two came from the reading. Many runs missed the promised waits, on a machine that was shared with builds.

### What is new

Each run is judged by all the older promises too. Every step is a command of [operations.md](../docs/operate/members.md#replace-a-member).

| Id | Promise | Runs |
|---|---|---|
| E1 | A handover loses no saved call, makes no second chain and ends, wherever the power is cut | `cuts1`, `cuts4`, `cuts5`, `cuts7`: cuts after the order, the ceremony and the activation, and then a bare quorum. `storm*`: handovers as fast as they can be ordered, under chaos (`4`), blackouts (`b`), wrong clocks (`c`), cut downloads (`d`), each lie (`l`), wrong roots (`m`), stops by hand (`s`), wipes (`w`) and damage (`x`) |
| E2 | Members change only by the newest order, once, and f at a time | `orders4`: two ceremonies of one order, replaced and cancelled orders, and orders that race an activation. `seat4`. `hasty4`: a newcomer that starts early, one at its leaver's address, and two that start together |
| E3 | A node with an empty disk, or that of an earlier epoch, or that was down for several, catches up | `disks11`, also from the safe copy of its keys. `sleep4`, `sleep7`: it is needed at once, beside a newcomer |
| E4 | Retired keys change nothing, and old shares are erased | `leave4`, `leave13`: every seat is replaced, each leaver goes on running, honest or lying, and clients go on asking it |
| E5 | A ceremony names a silent member, and changes nothing | `orders4` |
| E6 | Safe copies of the keys and a backup outlast the loss of over f machines | `restore4` |
| E7 | The founding file is enough for gateways, other subnets, and a client that reaches one member | `leave4`, `leave13`, `add4`, `strange4` |
| E8 | An added subnet keeps every promise | `add4`: it is added under load with f nodes down, both subnets replace a member, and chaos follows |
| E9 | A width changes no promise | `wide4`; `wide8`, where it keeps changing. Cells that burn gas lie between the recorded ones. A profile of `wide4` showed waves, and half of the cells' time on the pool's threads |

### Results

All were in the quick profile on a 32-core VM, 6 or 14 at a time, with folders in RAM. The 115 runs had 648,755 saved calls, 13,626 faults and repairs, and at least 1,276 handovers. `calm` caught its 31 controls.

| Commit | Runs without a violation |
|---|---|
| 11ffd0dc, 6 of 11 | `chaos1`, `cuts4`, `leave4`, `liars5`, `relay4`, `sleep4` |
| 95ed8962, 42 of 49 | `big4`, `clkchaos`, `clocks`, `cont3`, `cuts1`, `cuts5`, `cuts7`, `damage1`, `delay4`, `disks11`, `disks4`, `fast4`, `fastl4`, `hasty4`, `hops`, `idle1`, `leave13`, `lw7`, `misc4`, `net`, `orders4`, `outages`, `over1`, `realchaos`, `replay4`, `rot4`, `rot7`, `skew7`, `starve4`, `stop2`, `storm4`, `stormb`, `stormc`, `storml`, `stormm`, `storms`, `stormw`, `stormx`, `term6`, `thin7`, `wide4`, `wide8` |
| 65f96082, 37 of 55 | `big4`, `chaos13`, `cuts1`, `cuts5`, `cuts7`, `damage1`, `delay4`, `disks11`, `disks4`, `down1`, `fast4`, `hasty4`, `hops`, `leave4`, `liars5`, `misc4`, `net`, `orders4`, `over1`, `probes`, `realchaos`, `rot4`, `rot7`, `sleep4`, `sleep7`, `stop2`, `storm4`, `stormb`, `stormc`, `stormm`, `storms`, `stormw`, `stormx`, `strange4`, `term6`, `wide4`, `wide8` |

| Commit | Run that failed | Violations | Longest wait beside a quorum, s | Load average | Known cause |
|---|---|---|---|---|---|
| 11ffd0dc | `black1` | B9 × 2 | 5.3 | 149 to 156 |  |
| 11ffd0dc | `down1` | B9 × 1 | 5.1 | 149 to 156 |  |
| 11ffd0dc | `seat4` | X28 × 6 |  | 21 to 78 | bug 460 |
| 11ffd0dc | `strag4` | B9 × 1 | 5.4 | 149 to 156 |  |
| 11ffd0dc | `strange4` | X31 × 2 |  | 21 to 106 | bug 461 |
| 95ed8962 | `clk13` | B9 × 2 | 5.8 | 69 to 350 |  |
| 95ed8962 | `guard4` | B9 × 2 | 6.0 | 32 to 84 | bug 29 |
| 95ed8962 | `restore4` | P11 × 1 |  | 97 to 122 | a restore of every disk |
| 95ed8962 | `sleep7` | B9 × 3 | 8.6 | 60 to 245 |  |
| 95ed8962 | `slow3` | B9 × 12 | 9.0 | 60 to 245 |  |
| 95ed8962 | `stormd` | B9 × 4, P23 × 1 | 18.9 | 60 to 245 |  |
| 95ed8962 | `add4` | X7 × 28 |  | 56 to 111 | bug 462 |
| 65f96082 | `add4` | B9 × 3, X31 × 1 | 9.2 | 71 to 340 |  |
| 65f96082 | `black1` | B9 × 7 | 6.8 | 197 to 381 |  |
| 65f96082 | `calm` | B9 × 2 | 5.1 | 339 to 381 |  |
| 65f96082 | `chaos1` | X12 × 2, B9 × 4 | 5.9 | 71 to 381 |  |
| 65f96082 | `chaos13b` | B8 × 1, B9 × 10, X31 × 5 | 10.8 | 71 to 381 |  |
| 65f96082 | `cuts4` | B9 × 2 | 6.5 | 205 to 381 |  |
| 65f96082 | `down7` | B9 × 3 | 8.7 | 75 to 381 |  |
| 65f96082 | `guard13` | B9 × 2 | 5.3 | 94 to 122 | bug 29 |
| 65f96082 | `leave13` | E7 × 1 |  | 67 to 126 | bug 463 |
| 65f96082 | `liars7` | B8 × 2, X12 × 7, B9 × 13, X31 × 11, P23 × 1 | 10.7 | 75 to 381 |  |
| 65f96082 | `lies13` | B8 × 3, B9 × 8 | 11.8 | 73 to 381 |  |
| 65f96082 | `relay4` | B9 × 7, P23 × 1 | 9.9 | 75 to 381 |  |
| 65f96082 | `restore4` | P11 × 1 |  | 69 to 200 | a restore of every disk |
| 65f96082 | `rot13` | B9 × 4 | 6.8 | 73 to 381 |  |
| 65f96082 | `seat4` | X28 × 6 |  | 98 to 123 | bug 460 |
| 65f96082 | `slow3` | B9 × 5 | 6.2 | 90 to 381 |  |
| 65f96082 | `stormd` | B9 × 2 | 5.1 | 205 to 381 |  |
| 65f96082 | `strag4` | B9 × 15, X31 × 4, P23 × 4 | 16.4 | 75 to 381 |  |

- **Waits (B9, X12, X31, P23).** These are misses. From load averages of about 200 the checker itself lagged by up to 15 s, a sync in RAM took up to 8.8 s, and even `calm` failed. So we think that those without a known cause are the machine's, but no quiet run has shown it.
  The three at 11ffd0dc came just after a quorum had returned, with under a second of lag. In the longest, of `stormd`, all nodes had restarted, and two were fetching snapshots.
- **Old states (B8).** Six updates of subscriptions arrived 9 to 17 s after their blocks' times. All three runs had them within the same 15 s, in which the whole machine stalled. The record cannot tell when they were sent.
- **`restore4` (P11).** Two calls had one nonce. Just as all links were cut, a node said `NonceUsed` of one. All disks were then restored from the newest certified state, and that call ran. Its rival had never been saved, and such a restore is outside the promises.
- **Bugs 461 and 462** were fixed before 65f96082, and did not show there. By its code, a running gateway can still deny a subnet for 2 s after that has been added.
- **The checker's own mistakes.** Five runs at 11ffd0dc ended in an error of its clean-up, and were judged from their saved records. A first `add4` hung on a nonce that `tess` had used, and was ended. No limit, timing or seed was changed.

Not tried: a switch to a real next release, since the orders named version 11 itself; a liar in a resharing; several governors; the TypeScript client; the half second that a handover may cost; and `far`.

## A twelfth check, on protocol version 12

A model that wrote none of the code extended the outside check again. **No run lost a saved call, showed two headers or roots at a height, gave a wrong certified value, ran a forgery, or left a subnet down.**
It found bugs [570](bugs/bug-570-a-handlers-types.md), [572](bugs/bug-572-an-accusation-told-to-one.md) and [573](bugs/bug-573-a-wiped-node-judged-calls.md), whose fixes it then confirmed, and [571](bugs/bug-571-a-gateway-left-with-leavers.md), which is open.
Most runs of the last commit missed the promised waits, on a starved machine.

### What is new

| Promise | Runs |
|---|---|
| A network that version 11 founded and loaded moves to 12 by an order (X36) | `up4`; with f nodes down (`upplain`), power cuts too (`upcuts`, `up13`), liars (`uplie4`, `uplie13`), wipes and rewinds (`upwipe`), nodes without the release (`uplate`), chaos (`upchaos`), or a cut as the first node switches (`upsplit`); after replacing members (`upused`) or adding a subnet (`upadded`); and on to 13 while f nodes sleep (`uptwice`) |
| Version 12 moves to a build whose formats differ | `next4`, `next13`, `nextcalm`, `nextchaos`, `nextlie`, `nextsplit`, `nextwipe`. In `nextcalm` the longest gap between answers was 0.9 s |
| A node that is behind refuses no good call for good (X7) | `forgot4`, `upforgot`, `dozed4`, `dozedcut`: it returns after a switch |
| A resharing names a cheat, and any result works without it (X54) | `cheat4`: 32 ceremonies with a message altered, repeated or replaced by an accusation. `whisper4`. `quiet4`: a member dies, or keeps its sign-off and has its own result activated after a second ceremony |
| A node's forgery never runs, with `checkers.teams` and `batches.executed` (P10) | `forge4`, `forge7`, `forge13`, `forges`: f nodes propose forged calls, attest to all, and say that every block was valid, while honest ones catch up |
| Single and batched checks of signatures agree | `odd4`: six kinds that ZIP 215 accepts and three that it refuses, alone and in bursts, under chaos |
| Restarted nodes compute like the others (bug 553) | `know4`: families, `realign` and orders that name an added subnet, as nodes restart or are wiped in turn |
| Checkpoints and downloads with 8 MiB of memory, at width 4; crowds at width 8 | `blackw`, `downw`; `large8` |

The test build cannot forge or cheat in a ceremony, so those runs used a build that was patched to.
There were three controls: `calm` caught its 31 spoiled records, `know4` showed a wrong root on version 11, and f + 1 forgers made roots differ and stopped their subnet.

### Every run

All were in the quick profile, at low priority on a shared 32-core VM, up to 20 at a time, with folders in RAM. The 150 runs had 449,710 saved calls, 9,327 faults and repairs, and about 900 handovers.

| Commit | Runs without a violation |
|---|---|
| c983b7e9, patched: 12 of 18 | `forge4`, `forge7`, `forges`, `odd4`, `quiet4`, `seat4`, `up13`, `upcuts`, `uplate`, `uplie4`, `upsplit`, `upwipe` |
| edc5dbf3: 12 of 16 | `downw`, `dozed4`, `dozedcut`, `leave13`, `next13`, `next4`, `nextchaos`, `nextlie`, `nextsplit`, `restore4`, `upforgot`, `uptwice` |
| c983b7e9, patched: 20 of 24 | `calm`, `cuts4`, `damage1`, `delay4`, `disks4`, `down1`, `forge13`, `know4`, `leave4`, `lies13`, `over1`, `probes`, `rot4`, `slow3`, `stop2`, `stormd`, `storml`, `stormm`, `storms`, `wide8` |
| c983b7e9, patched: 4 of 9 | `hasty4`, `orders4`, `sleep4`, `stormb` |
| 2aa230a9 (version 11): 0 of 1 | None |
| c02bc56e, patched: 6 of 8 | `cheat4`, `forge13`, `forge4`, `forges`, `quiet4`, `whisper4` |
| 333bc19b, first set: 8 of 24 | `delay4`, `disks4`, `nextchaos`, `nextsplit`, `seat4`, `upadded`, `upchaos`, `uptwice` |
| 333bc19b, second set: 9 of 18 | `calm`, `cuts4`, `forgot4`, `leave13`, `odd4`, `probes`, `restore4`, `upcuts`, `uplie4` |
| 333bc19b, third set: 7 of 24 | `cuts7`, `stormd`, `up13`, `uplate`, `uplie13`, `upsplit`, `upwipe` |
| 333bc19b, with idle cores: 8 of 8 | `black1`, `blackw`, `downw`, `next13`, `next4`, `nextlie`, `nextwipe`, `upplain` |

| Commit | Run that failed | Violations | Longest wait beside a quorum, s | The recorder's longest stall, s | Load average at its end |
|---|---|---|---|---|---|
| c983b7e9, patched | `cheat4` | E5 × 1 | 2.5 | 1.3 | 133 |
| c983b7e9, patched | `up4` | X11 × 1 | 2.4 | 0.5 | 104 |
| c983b7e9, patched | `upadded` | B9 × 4 | 10.2 | 10.2 | 98 |
| c983b7e9, patched | `upchaos` | X11 × 1 | 3.8 | 0 | 82 |
| c983b7e9, patched | `upplain` | B9 × 8 | 10.2 | 10.7 | 91 |
| c983b7e9, patched | `upused` | E7 × 1 | 2.6 | 2.9 | 91 |
| edc5dbf3 | `blackw` | B9 × 10, P23 × 5 | 7.4 | 1.1 | 155 |
| edc5dbf3 | `forgot4` | X7 × 7 | 1.2 | 0.7 | 132 |
| edc5dbf3 | `nextcalm` | X11 × 1 | 0.9 | 0 | 107 |
| edc5dbf3 | `nextwipe` | X7 × 2 | 1.0 | 0 | 86 |
| c983b7e9, patched | `add4` | B9 × 2 | 5.4 | 2.6 | 128 |
| c983b7e9, patched | `black1` | B9 × 6 | 7.4 | 6.5 | 137 |
| c983b7e9, patched | `liars7` | B9 × 3 | 5.5 | 4.2 | 157 |
| c983b7e9, patched | `strag4` | B9 × 8, P23 × 1 | 7.8 | 1.3 | 126 |
| c983b7e9, patched | `blackw` | B9 × 11 | 7.2 | 1.0 | 156 |
| c983b7e9, patched | `chaos13` | X5 × 1, B9 × 1 | 5.1 | 2.3 | 78 |
| c983b7e9, patched | `misc4` | B9 × 6 | 6.6 | 2.5 | 151 |
| c983b7e9, patched | `relay4` | B9 × 1 | 5.5 | 3.6 | 86 |
| c983b7e9, patched | `stormw` | B9 × 1 | 5.1 | 0.7 | 21 |
| 2aa230a9 (version 11) | `blackw` | B9 × 12, P23 × 6 | 7.3 | 2.3 | 172 |
| c02bc56e, patched | `forge7` | B2 × 2, P12 × 2 | 2.3 | 1.8 | 190 |
| c02bc56e, patched | `large8` | B9 × 5 | 5.5 | 1.7 | 209 |
| 333bc19b, first set | `forgot4` | B9 × 2, X36 × 1 | 5.8 | 8.5 | 318 |
| 333bc19b, first set | `know4` | X12 × 3, B9 × 9, X31 × 3 | 13.3 | 8.6 | 228 |
| 333bc19b, first set | `next13` | B8 × 11, X12 × 1, B9 × 15, X36 × 1 | 23.5 | 13.0 | 237 |
| 333bc19b, first set | `next4` | X12 × 3, B9 × 48, X36 × 1 | 12.1 | 9.2 | 450 |
| 333bc19b, first set | `nextlie` | B8 × 16, X12 × 8, B9 × 14, X36 × 1 | 10.0 | 8.7 | 274 |
| 333bc19b, first set | `nextwipe` | B8 × 68, X12 × 13, B9 × 62, X36 × 1 | 16.0 | 17.8 | 228 |
| 333bc19b, first set | `slow3` | X12 × 2, B9 × 1 | 5.6 | 7.2 | 185 |
| 333bc19b, first set | `up13` | B9 × 12 | 18.4 | 10.2 | 408 |
| 333bc19b, first set | `up4` | B8 × 7, X12 × 1, B9 × 21, X31 × 3, X28 × 1 | 11.7 | 9.0 | 330 |
| 333bc19b, first set | `upcuts` | B8 × 10, X12 × 13, B9 × 51, X31 × 5 | 18.3 | 25.4 | 276 |
| 333bc19b, first set | `uplate` | B8 × 1, B9 × 33, X31 × 4, P23 × 2 | 12.1 | 14.0 | 477 |
| 333bc19b, first set | `uplie13` | B9 × 9, P23 × 1 | 7.3 | 9.4 | 423 |
| 333bc19b, first set | `uplie4` | B8 × 6, X12 × 11, B9 × 78, X31 × 1, X28 × 1 | 15.2 | 15.7 | 336 |
| 333bc19b, first set | `upplain` | B9 × 4 | 7.2 | 3.1 | 257 |
| 333bc19b, first set | `upsplit` | B8 × 43, X12 × 29, B9 × 88, X31 × 2 | 16.1 | 17.4 | 371 |
| 333bc19b, first set | `upwipe` | X12 × 5, B9 × 52, X31 × 3 | 16.0 | 13.3 | 336 |
| 333bc19b, second set | `black1` | B9 × 59, X31 × 3 | 32.1 | 21.5 | 224 |
| 333bc19b, second set | `downw` | X28 × 1, B9 × 2 | 5.5 | 5.5 | 310 |
| 333bc19b, second set | `liars7` | B8 × 1, X12 × 1, B9 × 21, X31 × 9 | 32.2 | 13.9 | 207 |
| 333bc19b, second set | `next13` | B9 × 2 | 5.1 | 4.1 | 237 |
| 333bc19b, second set | `next4` | B9 × 7 | 7.1 | 2.3 | 274 |
| 333bc19b, second set | `nextwipe` | B9 × 3, X31 × 1 | 6.0 | 4.8 | 267 |
| 333bc19b, second set | `over1` | B9 × 1 | 5.1 | 3.4 | 327 |
| 333bc19b, second set | `stormm` | B9 × 2 | 5.4 | 2.7 | 315 |
| 333bc19b, second set | `up4` | X11 × 1 | 2.8 | 2.8 | 185 |
| 333bc19b, third set | `blackw` | B9 × 17, P23 × 1, X28 × 1 | 15.0 | 6.1 | 265 |
| 333bc19b, third set | `chaos13` | B9 × 7, P23 × 1 | 29.4 | 6.9 | 295 |
| 333bc19b, third set | `down1` | B9 × 6, P23 × 1 | 20.2 | 6.9 | 274 |
| 333bc19b, third set | `know4` | B8 × 5, X12 × 3, B9 × 21 | 9.3 | 16.6 | 140 |
| 333bc19b, third set | `leave4` | B9 × 13 | 10.7 | 17.2 | 113 |
| 333bc19b, third set | `next13` | B9 × 8 | 19.6 | 6.2 | 242 |
| 333bc19b, third set | `next4` | B8 × 99, X12 × 16, B9 × 36, X31 × 3 | 34.1 | 9.1 | 261 |
| 333bc19b, third set | `nextlie` | B9 × 2 | 7.1 | 6.0 | 325 |
| 333bc19b, third set | `nextwipe` | B8 × 14, X12 × 15, B9 × 33, X28 × 1 | 11.2 | 10.1 | 207 |
| 333bc19b, third set | `sleep4` | B9 × 2 | 22.7 | 4.1 | 113 |
| 333bc19b, third set | `slow3` | X12 × 2, B9 × 35, X31 × 3 | 30.6 | 36.0 | 242 |
| 333bc19b, third set | `stop2` | B8 × 20, X12 × 3, B9 × 7, X40 × 4 | 12.8 | 15.0 | 120 |
| 333bc19b, third set | `storm4` | X12 × 2, B9 × 8 | 11.4 | 12.1 | 265 |
| 333bc19b, third set | `stormb` | B9 × 10, P23 × 2 | 19.5 | 3.7 | 120 |
| 333bc19b, third set | `stormw` | B9 × 3 | 9.4 | 6.0 | 140 |
| 333bc19b, third set | `upplain` | B9 × 29, X31 × 17 | 50.2 | 10.2 | 207 |
| 333bc19b, third set | `wide8` | B9 × 1 | 5.1 | 4.8 | 310 |

- **Bugs.** E5 is bug 572, X7 is bug 573, and E7 is bug 571.
- **Waits (B9, X12, X31, P23).** These are misses. Eight of the runs that had missed were repeated once, unchanged, when cores fell idle, and none then waited over 3.5 s. Side by side, `blackw` missed alike on versions 11 and 12.
  So we think that the rest are the machine's too, but they have had no quiet run. Running twelve more at once in the third set was our mistake.
- **Old states (B8).** All were updates of subscriptions, which are judged by their arrival, in runs whose recorder stalled for seconds. The record cannot tell when they were sent.
- **X28.** In `up4`, `uplie4` and `nextwipe` the check's polling took over 60 s, and the node that it named was serving. In `blackw` one was still 11 heights behind after 60 s. In `downw` one said `Unavailable` to a last read, and answered the next.
- **`forge7` (B2, P12).** Nothing was lost. Two calls that were sent once, to a node that had just stopped forging, ran 17 and 18 s later, one height after the check's last read of their cell. Later updates of subscriptions showed them.
- **X11.** A replica behind a gateway switched release between two pages, which drops its retained heights as a restart does. **X5.** A gateway was sent a call again just after all nodes were killed, and was itself killed 16 s later, before they had certified anything more.
- **The check's own mistakes.** X36: five runs began before the next release had been built, and so never switched. X40: its restarts came so late that nodes refused their `stop_at`, as documented.
  The waits of 10.2 s at c983b7e9 were its own wait for a gateway to drain, so that step now kills the gateway. No limit or seed was changed.

### Bug 481 again

Handlers that differed in the order of their parameters were refused, and so were twins in a library. Those that differed in a type, or by a dropped parameter, were bug 570, and are now refused.
One such edit was still taken: from `(fee: a::Fee)` to `(fee: b::Fee)` left two cells with 5 and 500. 7ab4e47e is meant to refuse that too, and has not been tried from outside.

Not tried: anything after 333bc19b; `batches.large-blocks` for certain, since `large8` averaged at most 4,390 calls in a block; one liar's gain from pooled shares; reads that give way, beyond `over1`; several governors; the TypeScript client; an upgrade by `tess up`; and the older runs that are not listed.

## A check of version 17, while it was being built

The check was written by a model that wrote none of what it checks, but for [bug 190](bugs/bug-190-clocks-of-absent-nodes.md)'s fix. It ran on real processes, at nine commits from 643c4ce7 to f059f054, as each part landed.
**It found no lost call, no wrong answer and no second root.** Its waits were never judged on a quiet machine.

### What is new

The last round's worst bugs lay where two features meet. So one scenario upgrades a loaded network from version 16 by an order, with f nodes down and several power cuts just after the switch. It then plays these in a drawn order:
a restart of all nodes, a wipe, a restore of f nodes, a restore of all from a stop, a replaced member with a power cut at the activation, disks that are really full, and a full quota. At its end every node proves every row.

| Mechanism | How it was reached | Evidence that it was |
|---|---|---|
| Conversion and cleaning | 48 MB on a budget of 16 MiB, rewritten at 1.2 MB/s. Also 24 MB on 8 MiB, beside downloads, rot and damaged files | The nodes' logs, and 380 to 970 MB moved by the cleaners in a run |
| Stores of two formats | The disks had too little room to convert, through restarts, a backup and a resharing | Each node logged how much it lacked, and converted once it had room |
| Gas for cold leaves | Those runs again, with 16 or 32 MiB of stated memory and a width of 4 | None: it follows from the sizes |
| Gateways' threads and cache | Clients at six addresses | None |
| The clients, queries, backward reads, pauses, and deploys that drain | The TypeScript client and `tess`, beside liars and chaos. Each state of the queried cell has its own checksum, so an answer from two heights would show | About 130 queries, 5 pauses and 5 deploys in a run |
| Carriers | 29 subnets of four, and six at a pace of 120 ms, with every stream busy | None: it follows from the rule |
| Datagrams | A round trip of 80 ms, and six kinds of loss of UDP alone, beside a bare quorum | The metric of links that use them |

### Results

- **One slowdown.** A path that drops only datagrams of over 400 bytes doubled the median call, from 0.43 to 0.85 s. Probes were small, and up to three losses a report are forgiven, so the link did not stay on TCP. With long probes (ac33cce1) it is 0.44 s.
- **Waits of 5 to 14 s, where 5 are promised, in 14 runs of 12 scenarios.** They came while the machine's load was 80 to 500 on 32 cores, mostly just after nodes had started. Three separate networks once stalled in the same seconds, with syncs of 1.9 s.
  Eleven of them were played again with their first settings and seeds, at a lower load, and passed. Nine of those were at f059f054, where the longest wait was 4.6 s. The twelfth, liars among six subnets, was not played again.
  Side by side under repeated power cuts, version 16 and this one took at most 2.0 and 2.1 s. That points to the machine, but the stalls' own cause was not traced.
- **One call without a word** (B10) was the check's own lag: its neighbours were told `Unavailable` after 62.4 s, and its node was killed at just that age.
- **One node that did not serve 25 s after its repair** was 13 blocks behind and gaining, at a load of over 300.
- Two failures were slips in the check: a tenant that it had not admitted, and a node that it read from while that was down.

Not tried: a state of over 128 MB, the 400 ms of a gateway's cache, HTTP proxies, indexes, outboxes, Gatehouse, a restore that loses calls, and several governors.

**After the last change of code,** 16 of those runs were played side by side at 0dd94a6c, on a machine that ran nothing else. None had a violation, and all 31 controls were caught. They had also passed at 614d414b.

## The same check, written again and widened

The extension above was lost with its machine, and a model that wrote none of the features wrote it again. It now has 18 runs that play side by side, one that plays alone, and 46 controls, of which 14 are for the shipped clients.
They were played three at a time on four cores of a shared machine, at five commits from 5a30bc25 to cce92df7, as each part landed. Not every run was played at each.
**It found no lost call, no wrong answer and no second root.**

| New | How it is checked |
|---|---|
| Indexes, queries, pauses, and deploys that drain, one of a module of 900 KB | A tenant uses `tess`, the bridge and the TypeScript client beside the faults. Its query reads up to 216 KB, so several pages, and compares the rows with their checksum and their index |
| Outboxes across restores that lose calls, and across the upgrade | The webhook sees one key for each order, every order in the last state is paid, and a repeated request gets its first answer, or 502 if a restore met it. Version 16 builds the first module and runs the first bridge |
| Placement of members | The family's list changes between each backup and its restore, while two clients create names. No name has two cells, and creations go on afterwards |
| Orders and admissions | Three governors and their delegate change a tenant while a subnet is down, or before it is restored. Another tenant is admitted and handed over in the lost time. After the manual's steps, all subnets prove the same |
| Hints | 900 calls a second go through one gateway, beside most of the recorded ones. The run fails unless a replica has invited calls |
| A gateway's cache | No proof is below what every replica had shown 400 ms before the read |
| A gateway's workers | One is stopped or killed at a time, beside liars |

The events that they meet are an upgrade from version 16 with power cuts, a restore of f nodes from version 16's backup, a restart of all, a wipe, a restore of f and of all, a replaced member, full disks and a full quota.
Hints met no restore that loses calls, and datagrams met neither that nor the upgrade. Carriers met only a restart, a wipe, a replaced member and liars, and no metric shows that they were in use.

- **One wait of 6.3 s, where 5 are promised,** with 13 nodes after a power cut of all. Another job had all cores just then, and the last node took 1.9 s to open its port. It has had no quiet run.
- **Waits of up to 12.8 s in the run for carriers,** whose 112 nodes had four cores. The recorder itself stalled for 9.4 s. Its 21,078 saved calls and 9,464 crossings were all right. It has had no quiet run either.
- **One message was mended** (a27c5922). An old admission that failed on a restored subnet did not name the command that completes it.
- **The check's own slips:** a metric's label, a full disk that it did not count as a fault, a killed client's last line, a missing `tess admit` after a restore, and a control that found nothing to spoil.
  One made a run pass too easily: a backup held a pause, so the restored cell took no calls for the rest of that run. The count of members gave it away. Each run now ends by creating six.

**Unsteady tests.** All tests of real processes ran twice at the lowest priority, on a machine whose load was 50 to 200. Of 616, the first pass failed the one that e56c9670 mends, and three that lacked a real disk or Prometheus. The second left out those that need either, and failed none of 613.
[Bug 3440](bugs/bug-3440-a-split-without-an-alarm.md) took 400 runs of one test, so two passes say little about the others. One test never ended on four cores, since its second network waited for the room that its first held.

**Version 15.** The archives that the tests upgrade and restore were recorded three commits after 7d094140, its last. No export or bridge's store that it really wrote is among them, and its program was not run here.

Not tried: Gatehouse, browsers, HTTP proxies, states of over 48 MB, an added subnet, and a restore of a whole subnet from before the upgrade.

**On a quiet machine, at 5f6d2653,** 17 of its 18 runs passed side by side, `chaos13` among them, and all 46 controls were caught. Commit 0a91da51 holds the check, with a README.

`orders` ended with an error before its record was judged: one new member was refused again and again. Its log shows a backup of subnet 2, then a `tess family --subnets` that first put the family there, and then the restore of that backup.
So that subnet had probably lost the module, and the run never gave it again. It now repeats the last placement. That run passed, but its timing differed, so it did not meet the same case. It was later reproduced as [bug 3600](bugs/bug-3600-a-restore-from-before-a-family.md).

## The older runs and the reviews' scripts, on version 17

Most of these had not run since version 15. All were played on the quick programs of 5b45ca46, each in its own network namespace, with disks in memory. The machine's load was 60 to 220, on 32 cores.
**No run lost a saved call, gave a wrong answer or showed a second root, and no fixed bug has come back.**

| Runs | Passed at once | Outdated, and passed once mended | Missed on a starved machine |
|---|---|---|---|
| the 44 older runs | 31 | 2 | 11 |
| 18 of the 19 runs for version 17, all but `many-subnets` | 17 | 1 | |
| the 171 scripts of bugs 700 to 900 | | all passed. Most needed a mend, of their own or of their harness | |
| 16 scripts of faults in deployments, and 5 of restores | 20 | 1 | |
| 7 runs that resend every saved call after each restart | 2 | | 5 |

### Missed waits

Each was played at the lowest priority first. Those that missed were played again with the same settings and seed, on four cores with a higher one, or ahead of all other work. The misses stand beside the passes.

| Run | First | Again |
|---|---|---|
| `liars7`, `lies13`, `chaos13b`, `misc4`, `big4`, and five of the seven that resend | waits over P7's 5 s, or X31's 8 s | passed |
| `down7` | the checker did not read all rows in its own 60 s, and called that a difference | passed |
| `liars5` | four waits | see below; the third time it passed |
| `guard13` | 6.3 s, while another job had all cores | passed |
| `chaos13`, `lw7` | waits | waits of up to 8.9 s, on four cores that five runs and three browsers shared. The recorder itself stalled for up to 8.6 s. The third time both passed |
| **`black1`, `strag4`** | waits | the same, up to 10.7 s. The third time another job had priority on their cores. They waited up to 10.9 s while the recorder stalled for 5.7 s, and `black1` did not see one node serve in 60 s, though it did a moment later. **Neither has passed on version 17** |

In the one wait of `strag4` that we traced, the recorder had no lag. Two of the three nodes that were needed fetched a snapshot, which is [bug 29](bugs/bug-29-finalizing-waits-for-a-download.md), and one changed its target twice.
So the machine may not be the whole cause. A miss of either on a quiet machine is the system's.

**`liars5` once saved 136 calls "without a quorum".** Four of its five nodes were paused at 51.1 s, and the subnet made blocks again from 54.2 s, with true certificates. In that very second the shell that had started the check ended.
So something outside the run had woken the stopped processes of that group, probably the kernel. Each run now has its own session. The same run waited 5.04 s once, when a node that it needed took 3.9 s to open its port.

### Scripts that were outdated

No limit, seed or workload was changed. The same reader changed them and ran them, so nobody else has checked these changes.

| Why | Scripts | Now |
|---|---|---|
| A ceremony's network begins at `tess begin` | five harnesses, and one script | They run it. One script has `tess up` resume a folder only once it has begun |
| `Outbox::push` takes a name | 3 | They give one |
| A new `tess` refuses an older subnet | 2 | One orders with the older `tess`. The other takes the ceremony's refusal as the refusal that it asks for |
| `tess call` signs nothing if it cannot read the cell | 1 | It names the cell and the bytes, so that the call is sent and ends as unknown |
| A new bridge waits for a silent subnet, and takes no text in a path | 2 | They give the cell's id, and use `POST /read` |
| Sealing keys share files | 2 | They read the new layout |
| A charge's reference is not its order's numbers; a page's words | 2 | They follow |
| `Buyer` has gained a method `giveCard`, which the harness's own overrode, so it called itself for ever | the shop's harness | Renamed |
| They upgrade from version 9 or 12, which were not built | 11 | **Version 15 stands in.** So bugs 725 and 726, which need version 9's gas, were not really tried |
| The check's own slips | `guard4`, `guard13`; `calm` | The first two could not read 1 GB in the 60 s of a step that was added later, so they run in their first form. A control that finds nothing to spoil in one cell tries the next. All 46 are caught |

A new user's walk through two cells, a release under load and an added subnet ran to its end. It has no verdict of its own, and its prototype of queries lacks a new import. Its last calls had come from a key that the cell refuses. With that key admitted, two of twelve new members went to the added subnet.

### What version 15 really wrote

7d094140 was built, and founded two networks. One had two subnets, 20,000 rows, 50 timers, a sealing key, and a bridge with 210 keyed orders. It was killed while five charges had lost their answers, and five had been turned away.
The other had that release's box office, with one buyer paid, one charged without an answer, one not yet charged, and one who had only joined.

| Version 17 takes over | The shop | The box office |
|---|---|---|
| by an order, past version 16 | whole | whole |
| by `stop_at` | whole | whole |
| from version 15's backups | whole | whole |
| from version 15's export, on a new network | whole, with `--forget-lost-keys`, as the changelog says | whole |

*Whole* means the same rows, cells and sealing key, the first answer to each repeat, each timer once, a deploy of today's cell, and one charge for each order. For the box office it also means two refunds, and a report that opens every buyer's details and agrees with the provider.
No browser's store was carried over. [An export and a bridge's store](old-data.md#exports-and-bridges) of each of the three versions are now among the tests' archives.

### Each command, on a small and a large input

Seconds, at a round trip of 30 ms, with all nodes on four cores of a shared machine. Each figure is one run, of version 17's quick programs. Those with a * are from a second run, with the tests' profile and the two fixes, and 40 tenants and modules.

| | Small | Large |
|---|---|---|
| subnets of four; tenants; modules; members of a family | 1; 2; 2; 10 | 10; 200; 200; 50,000 |
| rows of 100 bytes; sealing keys; failed calls | 1,000; 10; 2 | 1,000,000; 100,000; 2,000 |
| **`read` of the whole map** | 0.3 | **fails after 20.4; 4.2\*** |
| **`deploy --all`** | 2.6 | **46.4; 23.3\*** |
| `import`; `export` | 2.7; 0.9 | 13.8\*; 2.0 |
| `up`, new; resumed | 1.7; 2.1 | 3.4; 6.5\* |
| `query` that walks the map | 0.5 | 3.8, and ends in a refusal or failure, as a query of over 64 MiB must |
| `backup`; again; `verify`; `restore` | 0.1; 0.1; 0.03; 0.03 | 2.0\*; 0.6\*; 1.1\*; 1.0\* |
| `admit`, new; to change quotas | 1.4; 1.0 | 2.1; 1.4 |
| `deploy`, new; an upgrade; `family` | 0.7; 1.1; 0.8 | 1.3; 1.2; 1.6 |
| `ceremony`; `begin`; `reshare`; `govern activate` | 0.3; 0.6; 0.4; 1.3 | 1.5; 1.1; 0.4; 0.7 |
| `call`; of a member; with `--trace`; to list methods | 0.5; 0.5; 1.0; 0.3 | 0.5; 0.6; 1.3; 0.4 |
| `read` of one row; of the last ten | 0.4; 0.3 | 0.5; 0.4 |
| `realign`, with nothing to mend | 0.6 | 1.3 |
| `delete`; `--unused-modules` | 0.5; 1.2 | 0.4; 0.6 |
| `cells`; `--family` | 0.2; 0.3 | 0.8; 0.6 |
| `sealing list`; `destroy` | 0.01; 0.01 | 0.6; 0.5 |
| `pause`, `cancel-upgrade` of nothing, `passes require` and `waive`, `suspend`, `resume`, `govern submit` and `veto`, setting `memory` or `width` | 0.4 to 0.6 | 0.5 to 0.9 |
| `status`, `network-file`, `modules`, `families`, `usage`, `top`, `logs`, `trace`, `govern status` and `propose`, showing `memory` or `width` | 0.2 to 0.5 | 0.2 to 0.6 |
| `build`, first; again | 3.1; 0.3 | the same input |
| `new`, `whoami`, `keygen`, `found`, `manifests`, `completions`, `verify` of the network file, `node --check`, `sealing key` and `claim`, `passes issue`, `govern show` and `sign`, `bridge` until ready | under 0.1 | under 0.1 |

Not timed: `dev`, `resend`, `gateway` and `govern complete-recovery`.

- The worst was [bug 3640](bugs/bug-3640-a-large-map-could-not-be-read.md).
- `deploy --all` listed, checked and upgraded one subnet after another, and now does all side by side. Every cell is still checked before any is changed. If one subnet fails, the others finish their part, and the same command does the rest.
  It gained only twofold here, probably since 40 nodes shared four cores. Nobody has timed it on separate machines.
- `admit` takes 2 s for a tenant, and commands of one key take turns, so 198 tenants took six minutes. That and `import` are the next gaps.

### Not run

`many-subnets`, the gauntlet, new seeds, the drills, and these lists on a later commit than 5b45ca46.

The next steps are the whole list on a quiet machine, with `black1` and `strag4` read first, and then `admit` and reads with a limit.

## After the last change

A reader who wrote none of the system judged 269 runs of the programs of da25e73c. The machine's load was 25 to 94 on 32 cores, partly from work at the lowest priority.
**No run lost a saved call, gave a wrong value or showed a second root. One further run found [a fault of the gateway](#updates-after-a-subscriptions-end).**

| Runs | Played | Passed at once | Outdated, and passed once mended |
|---|---|---|---|
| for version 17 | 18 | 16 | 2 |
| the older runs | 44 | 44 | |
| the two reviews' scripts | 199 | 198 | 1 |
| taking over what version 15 wrote | 8 | 8 | |

All 46 controls were caught. No run missed a wait. `black1` and `strag4` passed on version 17 for the first time, with longest waits of 2.4 and 2.1 s, where 5 are promised.
The list was stopped after 30 runs, all of which had passed, because it took the low-priority work for a full machine and started no more. The other 239 were played from their start.

### The three failures

| Run | First try | Cause | Second try, with the same seed |
|---|---|---|---|
| `chaos` | "a gateway has outlived its worker", twice, and nothing else | Since 0a68365b a gateway replaces a worker and lives on, as its page says | passed, with 2 workers killed |
| `hintliars` | the same, five times | the same | passed, with 6 workers killed |
| `bridge-says-422-though-money-moved` | ended before its verdict | It reads the bridge's page, which 99bdb5fc moved | passed with the new path. The bridge answers 424 |

The check now demands that the gateway does not exit and keeps its other workers. A new worker must be there within 2 s of a kill, which was the shortest time that the old check gave the gateway to exit, or within 6 s of a stop.
Each killed worker was replaced in 0.52 s or less. The faults, their timing and the seeds are unchanged. A further reader found both changes as strict. It noted that the check sees a new process, and not that it serves.

### Updates after a subscription's end

Both seeds only kill workers. So `hintliars` was played once more, with every struck worker stopped instead. Two that stayed stopped for over 4 s were replaced after 4.2 and 4.3 s. **That run failed X12, and was not repeated.**

A worker was stopped for 3.7 s. When it woke, one subscription got five updates with `Unavailable`, and then 72 more states over 33 s. [The API](../docs/reference/api.md#subscriptions) says that a rejection ends a subscription. The states were certified and in order.

The cause, by reading, is the fix of [bug 3261](bugs/bug-3261-a-state-grew-old-between-threads.md). The connection's thread turns an update that has waited for 2 s into a refusal, but does not tell the main thread, which keeps the subscriber.
A client that believes the refusal subscribes again. The old subscription goes on sending, and holds one of the socket's 64 places. By reading, the Rust client unsubscribes when a stray update comes. It was then fixed as [bug 3660](bugs/bug-3660-updates-after-a-subscriptions-end.md), and the same run passed, with six workers stopped.

### A second reading of the mended scripts

The changes under [Scripts that were outdated](#scripts-that-were-outdated) were read line by line. All 63 runs of the two earlier lists keep their arguments and seeds.
Most changes only follow a new command, name, layout or wording, and are as strict as before. So is the search for a cell that the controls can spoil. The step that proves all rows is stricter, since running out of time now always fails. **These check less than they did:**

| Script | What it no longer checks |
|---|---|
| `guard4`, `guard13` | They are as strict as on version 16, but leave out the later step in which every node proves every row in 60 s. Each was played once more with that step, and 420 s for it. All nodes proved the same rows, in 56 s for `guard13`, and **78 s for `guard4`, which would still miss the 60 s** |
| `subnet-of-another-version-is-added` | Any failure of the ceremony counts as the refusal. Here it was a wait of 20 s for nodes of the older version, so `govern submit` is never reached |
| three scripts of what an added subnet inherits | Through the same change, they would pass if the ceremony failed. It did not: two logs show the added subnet, and one more run showed it for the third |
| `activation-moves-only-some-subnets` | It orders and activates with version 15's `tess`, so it does not try version 17's |
| `bridge-needs-every-subnet` | It gives the cell's id. With a name the bridge now waits, as the changelog says, so the original case is no longer promised |
| the 11 that upgrade from version 9 or 12 | Version 15 stands in, as said above |

### Not played

- `many-subnets`, the timings of each command, the new user's walk, and the reviews' eight longer scripts that are in no list.
- A listed run that stops a worker. There is none, and there should be one.
- Two later changes of code: e66a4fcf, to how a suspected restore is read, and ab878367, to an outbox's scan.
- The gauntlet, the drills and the simulator, which are no part of this check.
