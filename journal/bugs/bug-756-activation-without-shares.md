# Bug 756: an activation ignored missing shares, and the subnet stopped for good

**Found by** the tester of networks that change.

**How it showed.** Two machines of four came back from copies made before the resharing. `tess status` named them, but `tess govern activate` went ahead.

**Cause.** The check was skipped for a roster, since the result shows that all members had their shares. It does not show that they still have them.

**Fix.** It refuses if a member says that it lacks them, or over f are silent. Our first version compared only the epoch, which shares from another attempt at the same order pass. So nodes now name the memberships that they hold shares of. `--quorum` helps only if the unready and the newcomers together are at most f.

**Test.** `no_roster_is_activated_once_too_many_members_have_lost_their_new_shares`.

**Cost.** One metric. A refusal takes 5 s, since nodes look at their key folders once a second. Newcomers are not asked, and the nodes cannot check any of this.

## What is left

One governor can call `activate` without `tess`, and so without that check. `one_governor_cannot_activate_a_release_that_no_member_has_staged` is expected to fail. These ways were weighed, and none was built:

| Option | What it lacks |
|---|---|
| The activation carries recent words of readiness, which n - f members have signed | It looks right. But nodes must sign those on request, through gateways too, so it needs a new message of the client API. Newcomers, who are not running yet, could not give one |
| Each maker says in its block whether it is ready | It changes the block's header, and an idle subnet would first need a block from n - f makers |
| k governors sign the activation too | It adds a round of signatures to every change, and they could still be out of date |
