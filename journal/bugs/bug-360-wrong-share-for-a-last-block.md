# Bug 360: a wrong share for an epoch's last block could not be taken back

**How it showed.** In seed 131 of the simulator, in the first run that had handovers, a node signed two headers for one height. It had been rigged to miscompute, and was then wiped.

**Cause.** It is [bug 212](bug-212-second-header-at-a-stop.md), at a last block. But there it is worse, since a last block cannot be moved as a `stop_at` can. Without the wipe, rule S9 would have kept
that node from ever signing the right header, and a bare quorum would never have left its epoch.

**Options.** We first meant to keep the header in the key folder, which a wipe spares. That prevents the second header, and makes the stuck quorum permanent.

**Fix.** Rule `epoch.compared`: nodes compare that header unsigned, and sign it once a quorum has computed the same. The one that is wrong sees the dissent and executes again, with nothing signed.
It costs a handover one trip. The signer's rules are unchanged, and so is bug 212 at a `stop_at`.

**Test.** `a_bare_quorum_hands_over_though_one_of_it_first_computes_a_wrong_root`, and that seed.
