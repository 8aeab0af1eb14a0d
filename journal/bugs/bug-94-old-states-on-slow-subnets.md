# Bug 94: a slow subnet served states that were over 5 s old

The last section has the fix. What comes before it was written while the bug was thought to be unavoidable.

**How it showed.** Four real processes had their messages delayed in one run, and their syncs in another. They served 3,012 and 4,042 states that were over 5.5 s old, where rule H5 had promised 5 s.
None was older than 5.5 s and eight times the delay and the sync. No read went back.

**Cause.** The fix of [bug 22](bug-22-slow-subnets.md) lets the limit follow the subnet's lag. Before it, such a subnet kept the limit, and answered next to nothing.

**Why the slowest subnets cannot be fixed.** A state's age counts from its block's time, which the maker sets before anyone has seen the block. The block must then be sent, synced, notarized, finalized and executed,
and the shares of its header gathered. If that takes over 5 s, every certificate is over 5 s old when it first exists. A replica with a fixed limit of 5 s then never serves, and no call or read is
answered, though all nodes are connected. But a subnet must go on while more than two thirds of it are connected (P7), however slowly. So one of the two promises has to give.

Counting from when the certificate came would only rename the age: the state is as old, and a node that gets its certificates late would call any of them new. Dating blocks ahead would do the same.

**Which gives.** The age, since the old bug was worse. A client sees the age in the certificate, and the TypeScript client marks such a state as stale (F4), whereas no client can work around a subnet that
answers nothing. A read still never goes below a height that its client has seen.

**Fix, for every other subnet.** The limit used to rise with the lag alone, also where certificates came in time. Now reads keep to 5 s unless, for 10 s, every certificate has been over 4.5 s old when it came (H5).
The half second is for a client to get its read in. Calls still go by the longer limit, since their answers do not depend on the age of the state that admits them.
`staleness::a_slow_subnet_that_can_answer_reads_within_5_s_answers_none_with_an_older_state` and `one_that_cannot_still_answers_reads` show both sides. On the same real processes, no old state was served with messages of
0.3, 0.6 or 0.9 s, or syncs of 0.5 or 1.1 s. With messages of 1.5 s and syncs of 2 s, 2,242 and 1,875 were. That was before the third vote of [bug 28](bug-28-later-liar.md), which makes
certificates older: with it, old states are served from 0.9 s a message and 1.1 s a sync.

**Cost.** Where a certificate passes the age of 5 s before the next comes, reads are refused in between, and subscriptions are ended. On a subnet that turns slower still, they are refused for 10 s and a round.

**Test.** `staleness::a_slow_subnet_answers_calls_and_serves_no_state_that_is_over_5_s_old`, in the simulator, is expected to fail. It delays every node by 2 s, and first checks that a call is answered and that no
certificate is under 5 s old. The states served are 8 to 12 s old. The other tests of `staleness::` hold a quick subnet to 5 s.

**Independent attack.** The rule was read, and its tests were run beside the step that confirms a block. Nothing was found. The argument holds for certificates that are over 5 s old when they come. Between 4.5 and 5 s it is a choice.

## The fix

**The wrong guess** above was that one of two promises has to give. P7 promises that *calls* are answered, and the limit on age is about *reads*. They met only because a client reads its nonce
and the cell's module before it calls. Neither has to be recent: an old nonce makes a call that cannot run, and an old module makes one whose type is refused.

So `Newest`, `Retained` and subscriptions now always keep to 5 s (rule `reads.fresh`), and a new `ReadAt::AnyAge` is answered whenever calls are. Both clients use it for nonces and modules, `tess` for
names and a manager's rows, and a gateway for its probe of the height, without which it would take the subnet for stalled and refuse calls. The notion of a timely certificate is gone, with its two constants.

| Option | Why not |
|---|---|
| A number of milliseconds in every read | It changes the bytes of every documented request, and nobody needs a third value. A stranger could also ask a gateway for an age of 0, which every honest replica must refuse, and so spoil the gateway's record of their health. |
| The replica exempts the keys of nonces and modules | A client that asked for a fresh nonce would get an old one unawares. |
| Ask as usual, and allow any age only after a refusal | A gateway tries for 5 s before it refuses, and a call makes up to four such reads. |
| A new rejection, `TooOld` | Clients that were written from the API so far could not decode it. `Unavailable` already means "ask later or elsewhere". |

None of these was built.

**Cost.** Where no certificate is under 5 s old when it comes, as with messages of 1.5 s, plain reads and watches get nothing. A read of any age has one page, since it retains no height.

**Tests.** `staleness::a_slow_subnet_answers_calls_and_serves_no_state_that_is_over_5_s_old` is an ordinary test now. It used to take the phase `Serving` for a served read, but that phase also stands for calls.
It now makes 900 reads at one node.
`a_very_slow_subnet_takes_calls_and_refuses_reads_directly_and_through_a_gateway` does the same on real processes, with messages of 2 s. There `tess call` took 28 s directly and 26 s through a gateway.

**The runs that found it** were made again, with the same workload and checker.

| Fault | Old states before | Now | `Newest` reads served | refused as `Unavailable` | Calls saved |
|---|---|---|---|---|---|
| Messages of 0.3 to 1.5 s | 3,577 | 0 | 10,230 | 6,150 | 5,333 |
| Syncs of 0.5 to 2 s | 1,686 | 0 | 5,836 | 5,237 | 3,963 |
| One of three subnets slowed, cut off and paused | 206 | 0 | 22,912 | 1,579 | 23,262 |
