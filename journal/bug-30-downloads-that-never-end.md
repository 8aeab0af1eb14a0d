# Bug 30: a tenant's writes kept a node from ever catching up

**How it showed.** A tenant with 270 MB overwrote 16,000 small rows a second, on a fifth of its gas. A node that had been down for 30 s
had fetched 1,311 MiB after two minutes, and executed nothing.

**Cause.** A pin lived 15 s, so each 15 s of changes had to be fetched within 15 s. A write of four bytes changes a kilobyte.

**Fix.** The node fetches one state to the end, and then executes the blocks after it, which are far smaller than what they change.

- A source keeps the state that a peer says it is fetching (rule J9). It cannot tell a liar from a slow peer, so it bounds the cost and not
  the time: one state for each peer, written to disk when memory is short, and given up when old files take too much of the disk.
- The returning node follows consensus from the snapshot's block, and keeps the batches itself (J10). Had the sources kept them, any liar
  could have filled their memory and their logs.
- It stays with that snapshot for as long as f + 1 peers offer it (J4), also after it has been cut off for a moment. Otherwise liars could
  turn it to each new pin, by offering only that one while an honest peer is away.
- It allows a request twice the time that all the open ones take at the pace of the last responses (J5). With a fixed second, a slow link filled up with copies.
- It notes the certificates of the pins that pass meanwhile (J2), so that its replay can write checkpoints and keep to its memory budget.

**Tests.** `leases` in the simulator, `large_states::a_node_returns_while_a_tenant_writes_16_000_rows_a_second` on real processes, and
the state's `an_old_version_that_is_spilled_takes_no_memory_and_little_disk`.
The tenant in `large_states` is now assured a whole block. With the default quotas, rule G10 no longer lets it make the calls that fill its store.

**Cost.** There is a new message, `KeepSnapshot`. A source's disk may hold three times the files that it did, and a checkpoint during a lease
looks at every node in memory once. A node that is catching up may hold as many bytes of batches as its memory budget. A download of a state
that changes slowly ends further behind than it did, and has more to replay.

**What is still open.** The batches are kept in memory. If those of one download outgrow the bound, the node turns to a newer snapshot, as it used to.
With the default of 512 MiB, calls of 2 MB a second leave it about four minutes, in which four nodes fetch 3 GB and thirteen 12 GB. A tenant that
changes more than that, as fast as it is fetched, still keeps the node away. To end that, the batches must go to the disk and be read back, which the log cannot do yet.
`leases::a_node_returns_though_the_calls_during_one_download_outgrow_its_memory` is expected to fail. Liars can also lease other states while
a tenant rewrites everything, and so bring a source to its bound on the disk; no test shows that. A larger `memory_budget_mib` on the returning node raises the first bound.

**A control had to follow.** With `--control sources-do-not-take-turns`, seed 95 now recovered after 15 s: the node stayed with its snapshot until the liars stopped offering it.
So that control also turns leases and that preference off. It plays only the seeds whose liars answer "gone", one in forty, and must still find a failure among the first 2,000.

**Independent attack.** J10's bound left out the batches that the node votes for, which it can neither let go nor prune from its log. A liar that signed headers
but cast no vote made a returning node take all of them: ten times the bound in one download of 35 s. Such a node now votes only for empty blocks once they reach the bound,
so it may hold twice that in all (`leases::the_batches_that_a_node_votes_for_during_a_download_are_bounded_too`). Two liars of seven also held and changed leases for 150 s, and fetched from
them, while one source kept losing power. With budgets of 8 and 36 MiB a source kept within 3% of its budget, used a third more disk, and never doubted its state. With 8 MiB it wrote
several checkpoints a second, and ended a lease once for want of slots for segments, which could also befall an honest one. Each turn to a newer snapshot has to fetch outlines again, so with the
bound on batches lowered until that came every 5 s, even a state that hardly changed came at a quarter of the speed.
