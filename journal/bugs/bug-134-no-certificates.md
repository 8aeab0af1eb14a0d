# Bug 134: a node that got too few shares in time never asked for a certificate

An independent reader found it in the simulator, while measuring the memory that [bug 11](bug-11-memory-at-start.md)'s fix takes.

**How it showed.** Of four nodes, a liar kept its header shares from one. A third node's shares came over 48 heights late, though its votes and blocks were on time. The subnet went on at full speed, but the first node got no certificate.
It wrote no checkpoint and freed no batch, so its memory grew by the size of every call for as long as that lasted: 13 MB in 150 s, at 80 KB of calls a second.

**Cause.** Shares count only for the last 48 heights. A node asked its peers for a whole certificate when its newest header had waited, and each block that it executed began that wait again.
Nor did anything bound what it executed meanwhile. Rule M4 stops a node's own payloads, but not those that the others finalize without it.

**Fix, to get certificates (rule H1).** A node with over four headers waiting asks as it executes, up to ten times a second. Liars can choose which heights a peer has certificates for, so the answer is the newest at or below the height asked.
Each peer gets one check for each question, so a liar's old certificate displaces no other. The distance is counted from the newest certificate, so a liar that feeds a node late ones does not keep it from asking.
Such a node hears too few shares to know how far its peers are. So under a fetched certificate it serves only within 12 heights of its own execution (H5).

**Fix, to take on no more (rule H10).** The answers can be late too. Once the blocks after its newest certified state come to its memory budget, or 256 MiB if that is more, a node executes nothing and votes only for empty blocks.
Its 48 heights then stand still, so an answer counts however late it is, and failing that it fetches a snapshot.

That stop cannot be unconditional. No node signs a height twice, so after restarts only the newest block may be able to get a certificate, and only with this node's share. A node therefore executes on while f + 1 peers say that they are stalled and
no payload has been finalized for 2 s. Without that exception, a subnet that had to replay more than the limit never came back.
The 2 s were first measured from the payload's date. With the limit lowered to 64 KiB, 7 of 150 seeds failed. A date can be minutes ahead once clocks have been set right, so the 2 s are now on the monotonic clock.
Two seeds still left a node waiting: its peers had no certificate for the heights that it had executed, and no later pin. So a node at the limit also asks for a certificate ahead, and executes up to that.

**Tests.** All are in the simulator, and those of H10 lower the limit to 1 MiB. Each of these was seen to fail with its part of the fix taken out. None has been run on real processes.

| Part | Tests |
|---|---|
| asking while executing | `cold_states::a_node_that_gets_too_few_shares_in_time_still_frees_its_batches`, and in `few_shares::`, `a_starved_node_stays_current_whatever_a_liar_answers`, `a_node_that_is_short_of_memory_is_not_put_off_with_late_certificates` |
| the 12 heights | `a_node_does_not_serve_under_a_fetched_certificate_that_is_12_heights_old` |
| the limit | `a_node_that_no_certificate_reaches_takes_on_no_more`, `nor_does_it_vote_for_more`, `a_node_whose_certificates_are_always_late_still_writes_checkpoints` |
| its exception | `nodes_that_must_replay_more_than_the_limit_still_come_back`, `a_node_that_has_stopped_executing_can_still_make_up_the_quorum` |

`a_starved_node_reaches_an_upgrades_stop` passes without the fix too, and is there to show that the limit keeps no node from a stop.

**Cost.** None while certificates come within four heights. A node that waits longer, or replays its log, sends each peer up to ten small questions a second, and checks the answers that are new to it. No message has a new format.
A subnet that needs a node which is at the limit waits about 2 s longer for it. If liars also refuse to vote, the subnet runs no calls until a certificate or a snapshot reaches that node.

**Limits.** A node at the limit is like any that is far behind: it still follows consensus, so it keeps the blocks, and spools up to 1 GiB of their batches (J10).
And the exception is no bound. While a whole subnet gets no certificate, as in a dispute (H2), its nodes go on executing empty blocks, since only a later height can end that. Liars can also bring the exception about
beside a second honest node that is stalled, if they keep payloads out of the chain for 2 s. The first node then grows only for as long as every share, certificate and snapshot is kept from it.

**A second tester, on real processes.** With seven nodes, two that gave no true shares and one cut link, two honest nodes got no certificate for 50 s before the fix. Now they serve, and write checkpoints.
A bare quorum that had to replay 290 MiB stopped at H10's limit and came back in 7.4 s, against 5.5 s before the fix, in one run each. Blackouts and returns under large calls showed no lasting stall, nor did 460 seeds with a lowered limit.

**The test of what is left** is `nodes_that_all_get_no_certificate_keep_no_more_heights_as_time_goes_by`.
