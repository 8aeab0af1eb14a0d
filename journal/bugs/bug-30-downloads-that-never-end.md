# Bug 30: a tenant's writes kept a node from ever catching up

**How it showed.** A tenant with 270 MB overwrote 16,000 small rows a second, on a fifth of its gas. A node that had been down for 30 s
had fetched 1,311 MiB after two minutes, and executed nothing.

**Cause.** A pin lived 15 s, so each 15 s of changes had to be fetched within 15 s. A write of four bytes changes a kilobyte.

**Fix.** The node fetches one state to the end, and then executes the blocks after it, which are far smaller than what they change.

- A source keeps the state that a peer says it is fetching (rule J9). It cannot tell a liar from a slow peer, so it bounds the cost and not
  the time: one state for each peer, written to disk when memory is short, and given up when old files take too much of the disk.
  Liars could bring that about by leasing other states, so one lease is always spared. Peers take turns at that by block time, an hour each, so a peer is spared by all
  its sources at once. Any order by age fails: liars can hold the oldest leases or the newest, and can differ at each source.
- The returning node follows consensus from the snapshot's block, and keeps the batches itself (J10). Had the sources kept them, any liar
  could have filled their memory and their logs. At first it kept them in memory, and turned to a newer snapshot when they outgrew its budget, so a tenant that
  rewrote gigabytes could still keep it away. They now go to a *spool*: files that are removed as soon as they are open, and are never synced. A batch that is read back
  counts only if the block names its hash.
- It stays with that snapshot for as long as f + 1 peers offer it (J4), also after it has been cut off for a moment. Otherwise liars could
  turn it to each new pin, by offering only that one while an honest peer is away.
- It allows a request twice the time that all the open ones take at the pace of the last responses (J5). With a fixed second, a slow link filled up with copies.
- It notes the certificates of the pins that pass meanwhile (J2), so that its replay can write checkpoints and keep to its memory budget.

**Tests.** `leases` in the simulator (for the spool, `a_node_returns_though_the_calls_during_one_download_outgrow_its_memory` and
`the_batches_of_a_long_download_wait_on_the_disk`; for the turns, `later_leases_cannot_end_that_of_the_peer_whose_turn_it_is`), `large_states::a_node_returns_while_a_tenant_writes_16_000_rows_a_second` on real processes, and
the state's `an_old_version_that_is_spilled_takes_no_memory_and_little_disk`.
The tenant in `large_states` is now assured a whole block. With the default quotas, rule G10 no longer lets it make the calls that fill its store.

**Cost.** There is a new message, `KeepSnapshot`. A source's disk may hold three times the files that it did, and a checkpoint during a lease
looks at every node in memory once. A node that is catching up writes the calls of its download to disk twice, and checks the signatures of those that it reads back by itself. A download of a state
that changes slowly ends further behind than it did, and has more to replay.

**Limits.** While liars and a tenant together hold the sources at their bound, a node may wait up to n hours for its turn, and its download must fit in that hour:
43 GB among four nodes, and 170 GB among thirteen. A restart loses the spool, so the node turns to a newer snapshot, and keeps what it has fetched.

**A starved machine.** The test on real processes once failed with six times as many busy threads as cores. The first download took 55 s of the 120 s allowed. The node was then over 20 s behind, so it kept beginning downloads that
its own execution overtook, and they took the state's thread from that execution. After one such download it now begins no other unless it has fallen further behind (J3,
`a_node_whose_execution_has_overtaken_a_download_begins_no_other`). With the whole test held to two shared cores, the node served after 81 s before this and the fixes of bugs 79 and 92, and after 61 s with them, in one run each.
The test still goes by the real clock, and needs about that much of a machine.

**A control had to follow.** With `--control sources-do-not-take-turns`, seed 95 now recovered after 15 s: the node stayed with its snapshot until the liars stopped offering it.
So that control also turns leases and that preference off. It plays only the seeds whose liars answer "gone", one in forty. Its test plays fifty of them, as many as the first 2,000 seeds have,
chosen so that the liars are the first two nodes or more. About one in five of those shows the failure, so a change of timing cannot hide it.

**Independent attack.** J10's bound left out the batches that the node votes for, which it can neither let go nor prune from its log. A liar that signed headers
but cast no vote made a returning node take all of them: ten times the bound in one download of 35 s. Such a node now votes only for empty blocks once they reach the bound
(`leases::the_batches_that_a_node_votes_for_during_a_download_are_bounded_too`). Two liars of seven also held and changed leases for 150 s, and fetched from
them, while one source kept losing power. With budgets of 8 and 36 MiB a source kept within 3% of its budget, used a third more disk, and never doubted its state. With 8 MiB it wrote
several checkpoints a second, and ended a lease once for want of slots for segments. The turns came of that.

The spool was attacked later, and lost nothing. Only finalized blocks go there, and a block's batches go to the log before a vote for it or its execution, as before. The returning node came back after rot in the spool
(`a_node_returns_though_the_batches_that_wait_on_its_disk_have_rotted`), after a full disk, and after a power cut of all nodes that one of the others did not survive. Each time it then made up the quorum, with every call.
Rot costs it a second snapshot. With the bound of 1 GiB lowered to 16 KiB, a node that got no pieces for 25 s also came back. But one seed of fifty then did not, which led to [bug 118](bug-118-spool-gives-up-for-ever.md).

## Why the turns remain

The limits above are still open: `leases::later_leases_cannot_end_that_of_a_peer_whose_turn_it_is_not` is expected to fail. A leased state holds at most one state's files, so the bound on the disk has room for two.
The question is which two of f + 1 a source keeps, when it cannot tell a slow peer from a liar. We worked through these on paper, and built none.

| Rule | How it fails |
|---|---|
| Spare every peer's lease | f liars and a tenant take f + 1 states of every honest disk, and a full disk stops its node |
| Spare the peer that has been spared least, with turns that double | Liars that begin early make the turns as long as they like, so the wait has no bound |
| Spare the first pin of each hour, for everyone | The wait falls to an hour, but a longer download still never ends |
| Give the second place turns of a day | A download may then last a day, after a wait of n days |

**Left to try.** Each source could rank the peers in an order of its own, and spare its first two for good. Nearly every peer would then have an honest source that keeps its state for any length of time.
But the node would have to stay with a snapshot that f peers or fewer offer, which rule `snapshot.which` forbids, since they may all be liars.
