# Bug 1782: the owner's `export --while-running` failed beside another command

**Found by** the tester of the fixes to the box office and the bridge.

**How it showed.** While a `tess call` waited for a long chain, an export from that folder gave up on the key's lock after 20 s.

**Cause.** The fix of 810 signs a call, for which it needs the key's turn.

**Fix.** With `--while-running`, an export whose turn has not moved for 5 s skips the call. It then rests on the clock, as in version 13, and as an export without the owner's key does.

**Test.** `a_running_tenant_is_exported_while_another_command_holds_the_owners_key`.

**Cost.** This undoes 810's call for that one case, so a slow clock together with a stale source can hide a call there.

| Other option | Why not |
|---|---|
| Sign without the turn | It could take the nonce that a deploy has fixed for its next call |
| Skip the call in every export | A plain export is the one that a move trusts. It needs a tenant at rest, so it still fails, and says to let the other command end |
| `tess call` gives up the turn once its call is accepted | `deploy --all` and a paused run would still keep it |
