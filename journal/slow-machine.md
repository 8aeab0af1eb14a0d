# A slow machine in a bare quorum

**Current.**

## The problem

With four nodes of 13 down, every certificate needs the slowest of the rest. On cold state, a machine that lost 40% of its CPU [made holds take 12 to 19 s](cold-returns.md). Two things were mixed in that figure:
the subnet could not carry its load, and the excess waited in blocks, where it can be neither refused nor ordered fairly. The aim is that an accepted call ends within 4 s, and the rest get an error.

**How we measure it.** A client tries again after a refusal, so its wait hides the difference. The drill `slow-machine` and the stories of `slow_machine::` send calls to one node, once, and time them until a verdict or a refusal.
The drill's node runs for 25 ms of every 100. The simulator's takes four times as long for all that it computes.

**The limit.** The slow node must execute every block, so the subnet carries a quarter of what it could. It needs one block to execute and one being agreed on. With the 0.4 s that such a quorum takes when it is idle,
an accepted call could end in 0.6 s, or in 1.6 s if blocks are full.

## Where the time went

- **The window saw nothing.** A call left it when the *admitting* node had executed it. `making.room` then let seven blocks wait for the slow node, and a full one takes it 0.6 s.
- **Its floor was priced at the wrong speed.** A node may always admit 1 / n of the subnet's time, by its own clock. Nine quick nodes so admitted up to 2.8 times what the slow one could run.
- **`gas.long-rounds` made it worse.** The quick nodes idled in long rounds, which looks like distance, so they could ask for up to three times the gas.
- **A third of the slow node's CPU was for others:** of 37% of a core, it checked signatures with 9 and served clients with 3.

## What we built

| | Rule | |
|---|---|---|
| A | `admission.window` | A call stays in flight until its block is nearly certified |
| B | `flow.speed` | Shares carry their sender's speed. Work is priced at that of the slowest node of the quickest quorum |
| C | `admission.window` | What the subnet executes is never taken to be more than all of its time |
| D | `making.room` | Uncertified blocks may cost that node at most 500 ms more than they took here |
| E | `flow.relief` | It makes no blocks, checks no peers' batches, carries no streams, and does not hold back its votes |
| F | `snapshot.when` | If it lags while the subnet waits for it, its replay counts for its time, and not for its gas |

In the simulator, with 13 nodes and 2.5 times what the slow one can run. These are the longest waits of accepted calls, in seconds, while A allowed two heights. They move by a second with any change of timing, and the last column by two.

| | Calls of 40,000 gas | 200,000 | 2,000,000 |
|---|---|---|---|
| Version 18 | 4.1 | 6.1 | 7.1 |
| A alone | 1.8 | 4.4 | 7.6 |
| B alone | 2.7 | 4.1 | 5.3 |
| A and B | 1.2 | 1.8 | 1.7 |
| With C and E | 1.2 | 1.2 | 3.6 |
| With D too | 1.2 | 1.2 | 3.4 |

- **Neither A nor B does without the other.** A alone is held up by the floor, and B alone sees only the queue of batches.
- **C.** Blocks come in bursts behind a slow node. Just after one, the fading sum said that the subnet ran three seconds in each, and the floor of half of that was too much. Without C, the middle column crept from 1.0 to 2.5 s in 12 s.
- **D** is for load that passes no admission. With a neighbour's timers in every block, calls took 2.0 s on average with it, and 3.0 without.
- **B learned too slowly at first.** It averaged seven blocks, and took a node for dead after four certificates, which with full blocks is five seconds. It also took the quick nodes for absent while they waited for the slow one.
  With both mended, the longest wait beside those timers fell from 4.0 s to 2.6. A window of one block under `making.room` had changed nothing there.
- **E.** At a load that the node carries, the longest wait fell from 276 ms to 209. On real processes its verifiers fell from 8.7% of a core to 2.3, and all its threads from 38 to 32.
  We could not show a gain in waits there: a node that is stopped for three quarters of the time has spare cores while it runs. When the simulator stops it likewise, at three quarters of its capacity,
  E took the longest wait from 934 ms to 727. At two fifths it *raised* the mean from 395 to 442, and we did not find why.
- **F.** A node that had been slow for 5 s when the others went held calls for 6.7 s, and with F for 3.1. We wrote a story that demanded 4 s. An unrelated change of timing then made it 5.0,
  since the node first fetched an older snapshot, and each round of pieces waits behind its blocks. So **that case is not met:** the story now demands only that the node fetches, and another, with late pieces, is expected to miss the 4 s.
- **Chains.** Buys from another subnet took half of the slow node, and its own callers wanted twice as much. Buys took over 6.7 s and rising, and now take 2.3. They need no rule of their own, since they pass no window, and the window now gives way.

On real processes, with 4 nodes on 8 cores of a crowded machine, development builds, and once each:

| `slow-machine --scenario cold --nodes 4 --shrinkage 64 --rate 4500 --seconds 15` | All but C switched off | With two heights for A |
|---|---|---|
| A single try, until a verdict or a refusal | 5.6 s | **3.0 s** |
| A call of the sale, from its first block | 4.0 s | 1.8 s |
| Answered meanwhile, a second | 2,050 | 2,430 |
| Holds' worst p99, with their wait outside | 9.4 s | 7.3 s |

At 7,500 calls a second, on cores that builds had filled, version 18's single tries took 12.6 s. In memory the problem was smaller than we had thought. Version 18 met the second row at the launch's load, with holds of 650 ms,
and at 18,000 calls a second its single tries took 2.0 s.

**The final build missed in all three of its runs,** at load averages of 80 to 213 on 32 cores. Single tries took 4.9 and 6.3 s on cold state, and 6.8 s in `too-much` at 18,000 calls a second.
In the last, every node's threads queued eleven times as long as they ran, so all nine were slow, and that is not this case. On cold state the slow node answered half as many calls as in the table, and [stood still for seconds](#what-stands-in-the-way).
So the 4 s are shown in the simulator and by one run of an earlier build. **No scenario has run in full, or on a quiet machine.**

## What we tried and dropped

| | |
|---|---|
| End a flight at the certificate itself, and add a trip to *usual* | Reasoned about. It changes every calm sale's window. And the round trip leaves out the f slowest peers, so beside four dead nodes it misses the very node whose distance counts |
| Allow one uncertified height | It answered 4% fewer cheap calls, for waits that were a quarter shorter |
| Always two | A node that runs in fits then stood idle: it answered 9,800 calls where the old window had 12,100. On real processes near its capacity, holds then took up to 2.7 s against 0.7, though on noisy cores |
| Always three | 11,250 of those, but the middle column rose to 2.5 s. **Three only while blocks cost under 150 ms** gave 10,700 and 1.9 s |
| Infer the slow node's speed from when certificates come | Reasoned about. Liars who withhold shares beside one distant node would make an idle subnet look full, and the window would halve with each block |
| Take the speed of whoever completes the certificate | The same. So liars can hide a slow node by claiming to be quick while their shares are late, which brings back the column "A alone". Nobody can tell that from a distant node beside liars who claim to be slow |
| Have the slow node ask for a rate, as under `flow.rate` | Reasoned about. A rate drains no queue unless it is a second controller |
| 250 ms for D | 5% fewer costly calls were answered, and chains waited longer |
| The slow node refuses calls and reads | Two conditions, not kept. Pools have left it by then: it saved 3 of 66% of a core on cold state, and a look's median went from 42 ms to 116 |
| Peers tell it which rows a block used, so that it needs no dry runs | Not built. Dry runs are 41% of its CPU on cold state, but most of that is finding, reading and hashing rows, which would stay. The cells' own code is a seventh of it |
| Fewer checkpoints | Not built. They are 8% of it, and they are what bounds its memory |

## Taking its execution off the path

A trailing node could sign the header that the other n - f - 1 have signed. That is built, in `replica/unexecuted.rs`, behind a failpoint, and **it is by far the best in waits:**

| | Executing first | Signing first |
|---|---|---|
| The simulator's three columns | 1.2; 1.2; 3.4 s, for two fifths of the calls | 0.3; 0.3; 0.4 s after the first three seconds, for all that go to the quick nodes |
| Four processes on cold state, 4,800 calls a second: holds' worst p99 | 7,283 ms | 615 ms |

**It cannot ship, and nor can any design like it.** Suppose that a certificate can form while only n - f - 1 nodes have checked the block's result. A node cannot tell dead peers from slow ones, so those may be f liars and f honest nodes that compute wrongly,
and the root is then wrong with one wrong node fewer than now. `but_it_lets_one_wrong_node_fewer_certify_a_wrong_root` plays that. The slow node's log would also bind it to a header that it never computed, so `headers.binding` would check a replay against hearsay.

So the last signer must check the result, and we looked for a check that is cheaper than executing.

| | |
|---|---|
| Check a random part of the cells | A root that is wrong in one cell passes with the odds of the rest |
| Apply the peers' writes, and compare the root | It checks their hashing, and not their execution |
| Execute blocks side by side, each on the peers' state before it | As strict, but it needs cores, which a slow machine lacks |
| Execute on rows that peers send with a witness | As strict, and it spares the disk. But hashing the witness costs more CPU than the reads |
| A proof of execution | Thousands of times the cost of executing |

## What it costs

- A share has five more bytes. While all nodes are equally quick and certificates come within three heights, only C changes anything.
- Near the slow node's capacity, the window answers about a tenth fewer calls than the old one, which kept seconds of work in front of it.
- The other checkers do the relieved node's part, which is an eighth more for each.
- F can pause a replay for a download that then loses, as `snapshot.when` always could.

## What stands in the way

- **The second row needs a load that the slow node can carry.** Beyond that the excess waits outside, and the p99 of all calls is as long as the backlog.
- **A node that lags when it is first needed.** While it is spare, nobody waits for it, since that would hand any liar the throttle. When f others then go, nothing is certified until it has caught up, and the calls that are already in blocks cannot be refused.
  That is [bug 29](bugs/bug-29-finalizing-waits-for-a-download.md). In a sale, which rewrites most of a small state, a download is no quicker than the replay: a node at 12% stalled its subnet for 10.5 s with F, and 9.9 without.
  The drill's scenario `lagging` keeps that case, and a story is expected to fail.
- **A slow node that stands still.** In the run of 6.3 s, it handed no final block to execution for 2.6 s, and single blocks took it up to 2.2 s. The first looks like `flow.checkpoint` and `flow.overdraft`, with a cache of 32 MiB, which we did not confirm.
  Such rests are in no block's time, so its stated speed is too high. The window also changes only when a block is executed, so 89 batches with 5,000 messages gathered meanwhile, and made the next long block.
  We would next count rests in a node's speed, and have a window that is already limiting shrink while no block comes.
- **Calls that fill a block by the dozen** still wait about 3 s. Two floors each let in their part, which together are nearly what the node can run, so a backlog drains slowly.

## Does overload make a call dearer?

We suspected that clients' repeats are checked and ordered several times. One subnet of 13 sealed 0.99 calls for each of a calm sale's, and 1.01 when holds took 2.3 s, so that is not the cause.
Version 18's whole launch took 46 µs a call and half of it about 55, so in all a call gets cheaper. Only the verifiers' part rises, from 6.6 to 8.6. Reserves that check in place of late checkers would explain that, but we did not count them.
