# Bug 184: `tess deploy`, run again, converted stores twice

**How it showed.** A tester of the clients and one of the operator's tools each cut a `tess deploy` short, and ran it again as its error
advises. Up to 165 of 200 cells ran `#[upgrade]` twice, and their balances were lost. A second command could also say "runs this module already"
of a cell that was about to leave it, compare types with the wrong old module, or make a second cell of one name on another subnet.

**Cause.** The fix of [bug 4](bug-04-stale-write-back.md) read the nonce, and took the state beside it to show all the calls below that nonce.
But a call takes its nonce when it is accepted (U1), and may wait in the manager's inbox for many blocks.

**Fix.**
- The manager has a method `upgrade_from`, which fails with a certified verdict unless the cell runs the module that it names, and that is
  not the new one. `tess` and the Rust client use no other. So no late call, and no second machine, can convert a store twice.
  `upgrade` is as it was, since api.md promises that it runs the handler, and tenants use that on a cell's present module.
- `Manager::guard_reads` calls the new method `barrier`, and waits for its verdict. The inbox is first in, first out, so the earlier calls have then run.
  The barrier may fill a gap before early calls (U4), so it is repeated until no call has been accepted behind it.
  `tess admit`, `up` and `deploy` use it before they read, `deploy` on each subnet that it goes by.
- `tess deploy` fixes the nonce of its `create` before it calls the barriers of the other subnets. Of two machines that create one name on two
  subnets at once, one therefore finds the other's cell, or takes its nonce. That was reasoned, and not tested. It needs the tenant to have one owner on both subnets.

A call whose outcome was unknown may still run after a later command has ended, if that command did not use up its nonce. It then upgrades
only a cell that runs the module which it was compared with.

**Tests.** The four of `earlier_calls` in `crates/tess` were seen to fail with the old `tess`.
`an_upgrade_that_names_the_old_module_converts_once_and_from_that_module_alone` is for the new method.

**Cost.** Two new methods in protocol version 9, so this `tess` cannot deploy or admit on older nodes. An upgrade and an `admit` take one more call.
A new cell, and `--all`, take one more on every other subnet of the tenant, and wait for the owner's backlog there. If two machines deploy at once, one may fail and have to be run again.
`Manager::upgrade` and `upgrade_all` of the Rust client take the old module too.

**Independent attack.** It held with 90 cells and two machines that ran `--all` at once and were killed at random, and in 15 races for one name. In 9 of those all three machines failed, and had to run again.
One more cost came out: a tenant that is suspended on one subnet cannot create a cell on another.
