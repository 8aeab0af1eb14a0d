# Admission: forgeries, passes and one controller

**Partly replaced:** the controller is now [one window for load](one-window.md), sharing by connection is now [accounts](accounts.md), and the bit for a pass is [gone](bugs/bug-45-liar-skips-passes.md).

All runs were on the 32-core Xeon VM while it was shared with builds and other runs, at load averages of 20 to 145. So they
show what fails and what does not collapse, and little about speed. Each was made once. The rules are V1 to V5 in
[docs/replica.md](../docs/design/admission.md).

## Forged calls locked out real ones

**The problem.** A call was queued under the sender and tenant that it claimed, and its signature was checked only when it had
been taken for a batch. So a forgery in a quiet owner's name went first, filled the batch, and was then thrown away. With 20
a second of 65 KiB to each node, holds waited 15.3 s, which was the length of the attack.

| Option | |
|---|---|
| A queue of their own for managers' calls | Reasoned about. It ends this case, but forgeries would still use up any tenant's share |
| Close a socket that sends a forgery | Reasoned about. One forger behind a gateway would cut off all its users |
| Check each call as it arrives | Built first (385187a), and not measured. A signature costs 17 µs among 32 and about 50 alone, and each check wakes a thread |
| **Check once a round, just before the batch; queue only verified calls** | Chosen. The checks are as few and as large as before |

Until it is verified, a call counts only against its connection, whose share of the checks falls with its ratio of forgeries
to good calls. We use a ratio and not a count, because a gateway that passes on some forgeries must not be ranked with
connections that send nothing else. New connections share half of the checks, because otherwise each would start with a
clean record. The same attack now leaves holds at 282 ms.

**What we got wrong.** A check holds 256 calls, or 64 from connections that have sent forgeries, but we started one early only when
256 waited. So on a shared socket the rest waited a round each time, and holds took 950 ms where the old code took 430. The drill
found it. With that fixed, and shorter rounds, they take 293.

Putting the owner's calls first made a new attack possible, which we found by reading: anyone who holds an owner's old calls can
replay them, and their signatures are good. Admission now knows each owner's next nonce.

## One controller in place of nine

**The problem.** Admission had 16 classes of usage, an allowance for heavy clients and a portion for each tenant, each steered
by thresholds on how slow a block was. Light clients had no limit at all, and a quota of exactly one block switched the portions off.

| Option | |
|---|---|
| One rate for the node, cut while delay is high (CoDel, AIMD) | Reasoned about. Delay also rises when a tenant's cells call each other for ever, when liars fill blocks, and when a maker is slow. Cutting does not help then, so the rate would fall to nothing for the innocent |
| A window of calls in flight, with a floor | Reasoned about. A floor that is high enough for the launch with faults (about 600 calls a node) is too high for a machine that is short of CPU |
| **Give out the subnet's time: a gain, set by delay, times a share** | Chosen. What a call costs is measured, so no capacity is configured. The gain is at least a half, so a false alarm does nothing to a load under half of its fair share |

We tried it against a model of the subnet, which is now `crates/ingress/tests/ingress/overload.rs`. The model runs 20 of the node's
calls a round.

| Tried in the model | |
|---|---|
| The gain halves for each 100 ms of delay | It oscillates, because a change takes about 300 ms to show. Two greedy tenants got 17.2 calls a round together |
| For each 300 ms, and the limit ends after 2 s of low delay | The limit ended while calls still waited, and they all went at once: 31 a round, and people lost a fifth of their calls to bots |
| **The same, but the limit stays while it holds a call back** | 18 to 22 a round at three times the capacity; people lose under 1% |

The delay was first the time from a block's finalization to its execution (ca1a56e), which slow makers cannot raise. Then blocks
began to wait for execution ([flow control](flow-control.md)), so the backlog moved into sealed batches, where that measure cannot see it.
It is now the age of the node's oldest batch that has not been executed.

Bytes cost every node much, and the executor little. So a byte counts for a fixed 64 ns. That is the one capacity that is still
assumed and not measured.

**What is not shown.** The one run of `drill overload` missed. With R taken as 20,000 and not searched for, the subnet
answered 5,100 calls a second in its worst window, and up to 34,800 while the backlog drained. The machine's load average was 65 to 93, and the
driver ran 1.7 s late, so the run does not tell whether the fault is the controller's, the reads' or the driver's. Memory stayed
at 978 MiB, the backlog was gone 30 s after the drop, and new calls then met the first row.

## Passes

| Option for the cap on guests' nonces | |
|---|---|
| Each node counts the guests that it admits | Reasoned about. The count is lost at a restart, and differs between nodes |
| Put the pass of each first call in the batch, and have the checkers verify it | Reasoned about. A liar could not pass the cap, but at an opening nearly every call is a first call, so signatures would double |
| **One bit in the batch says that the node checked a pass** | Chosen. A lying node can set it, which SECURITY.md says |

The pass is checked in the same batch equation as the call, at one node only, so we built no cache for it. A call without a pass is
refused with `TenantFull` and not with a new rejection, because an older client could not decode that, and would drop a socket that
others share. (A client can now [say](../docs/reference/api.md#the-socket) which rejections it knows, and [accounts](accounts.md) have replaced
the sharing by connection and the strict order of clients.)
