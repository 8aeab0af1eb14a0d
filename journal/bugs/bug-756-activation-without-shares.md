# Bug 756: an activation ignored missing shares, and the subnet stopped for good

**Found by** the tester of networks that change.

**How it showed.** Two machines of four came back from copies made before the resharing. `tess status` named them, but `tess govern activate` went ahead.

**Cause.** The check was skipped for a roster, since the result shows that all members had their shares. It does not show that they still have them.

**Fix.** It refuses if a member says that it lacks them, or over f are silent. Our first version compared only the epoch, which shares from another attempt at the same order pass. So nodes now name the memberships that they hold shares of. `--quorum` helps only if the unready and the newcomers together are at most f.

**Test.** `no_roster_is_activated_once_too_many_members_have_lost_their_new_shares`.

**Cost.** One metric. A refusal takes 5 s, since nodes look at their key folders once a second. Newcomers are not asked, and the nodes cannot check any of this.

## What that left

One governor could call `activate` without `tess`, and so without that check. These ways were weighed first, and none was built:

| Option | What it lacks |
|---|---|
| The activation carries recent words of readiness, which n - f members have signed | It looks right. But nodes must sign those on request, through gateways too, so it needs a new message of the client API. Newcomers, who are not running yet, could not give one |
| Each maker says in its block whether it is ready | It changes the block's header, and an idle subnet would first need a block from n - f makers |
| k governors sign the activation too | It adds a round of signatures to every change, and they could still be out of date |

## The second fix

All three try to make the *state* know that the members are ready. It need not. An activation does nothing until a maker ends the epoch and a quorum votes for that, and those can ask each other.
So members say each second that they have the shares and the release, and a node supports a last block only once n - f seats are ready (rule `epoch.ready`). Voters that went only by their own readiness would have let the ready makers' rounds fail until the others caught up.

An activation can now wait for ever, and it used to block every later change. So a later order calls it off (`epoch.called-off`).

| How to call it off | Verdict |
|---|---|
| Delete it | A maker that lags could still end the epoch, and the state would then not know the next |
| Let it lapse after some time | An outage just after an activation would cost a new ceremony |
| **Keep it beside its successor, and let the last block decide** | Chosen. It rests on no clock. The minute that must pass first only keeps a missed order from cancelling a handover that is about to begin |

**Tests.** `one_governor_stops_no_subnet_by_activating_a_release_that_no_member_has_staged` on real processes, `an_activation_waits_for_the_members_shares_while_the_subnet_serves_and_can_be_called_off` in the simulator, and `an_activation_that_has_waited_a_minute_is_replaced_and_the_last_block_decides`.

**Cost.** One message and one row. A handover begins one look at the key folder and one trip later, and calls run meanwhile.

**The limits.** One governor can still go on without f members, as `--quorum` does, and without waiting for the newcomers to run, who cannot be asked. It can also activate a release on one subnet only, whose streams then wait until any governor activates the others.
