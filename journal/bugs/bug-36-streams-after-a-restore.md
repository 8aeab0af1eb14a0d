# Bug 36: a restored subnet's new messages were dropped in silence

**How it showed.** It was found by reading, and then shown in the simulator. Subnet 0 went back to a backup, having lost three calls each way. Its next calls to subnet 1
neither ran nor failed, and were freed as if they had run. Calls towards it waited for ever.

**Cause.** Only its number identified a slice. The restored subnet used numbers again, the peer took those slices for copies, and its old acknowledgement freed them. In the other direction the
peer had freed the slices that the restored subnet asked for.

**Fix (rule S8).** Each slice names the stamp of the one before it, and each acknowledgement the stamp of the last slice taken. So the two histories cannot be mixed, however many slices the
subnet sends before it hears of the other. The streams then stop, with nothing freed, and `StreamStopped` fires. The operator's `tess realign` moves the new slices to where the peer is.

| Considered | Why not |
|---|---|
| Notice an acknowledgement that is above `sent` | The subnet may send that many new slices first |
| Fail the lost messages | The way back travels in the message, so once a slice is freed nobody knows whom to tell |
| Realign without the operator | Work that was under way at the backup runs again, and nothing can tell whether its first run had sent anything. A tenant should be suspended before its cells get an answer twice |

**What remains.** That is the loss of the restore itself: the calls of the lost time may be answered twice or never. Renumbering assumes that block time after the restore is later than the last
lost block's. If the subnet only took slices in the lost time, and sent none, no alert fires until the backlog is large, so the manual says to realign after every restore.

**Tests.** In the simulator, `restores::a_restored_subnet_drops_no_message` and its two neighbours. On real processes,
`repairs::the_streams_of_a_restored_subnet_wait_for_the_operator_and_lose_nothing`.

**Cost.** 18 bytes for each slice, 16 for each head, and one read for each acknowledgement. Slices and heads of version 5 are still read. There is a new command, and the operator's key can now drop messages. While streams
are out of line, their subnets keep making blocks at the busy pace.

**Independent attack.** Execution's `restores::` plays random stories in which makers bring any parcel that there ever was, and the operator any old head. Without a restore, and across an upgrade
with version 5's heads and unacknowledged slices, no parcel was refused and no stream moved. After one restore, two, or one of each subnet, every message sent since ran once and in order, though a
replayed slice of the lost time can call for a second `realign`. Each ran for 1,500 seeds, and CI plays 100. Messages queued in lanes were checked only by reading: they are not numbered yet. It found three holes, now closed.
- The answer to a lost call bore a number that the subnet had given out again, and overwrote the outcome of the new call in that block, which ran and got none. The call's id must now match too.
  Test: `the_answer_to_a_lost_call_does_not_take_the_place_of_a_new_calls_outcome`.
- `realign` left a stream that it had skipped without a stamp. If the peer was restored before its next slice, its new messages were dropped in silence again. The stamp is now taken from the peer's head
  when it has no further slice. Test: `a_subnet_that_was_realigned_notices_when_its_peer_is_restored_too`.
- With both subnets restored, a head from the peer's lost time, which a liar could show, made messages run twice. `tess realign` now goes only by a state of the peer that is as recent, by certified time, as a
  call of its own. That costs one more call and block for each peer. Test: `a_liar_cannot_make_realign_go_by_an_old_head`. Replicas now check this too ([bug 229](bug-229-false-realign.md)).

A second attack restored a subnet of whole simulated nodes from a bare checkpoint, with calls crossing throughout, while either subnet lost power, was cut off or finalized nothing. In 88 seeds every call since the restore ran once
(`restores::every_call_after_a_restore_amid_traffic_and_outages_runs_once` plays six). On real processes, a gateway served nothing of the restored subnet until it was restarted, since it had seen later heights. The manual now says to restart them.
