# Bug 144: after an upgrade, clients decoded bytes by another module's interface

**How it showed.** A tester of the clients found it, on real processes with no fault. A cell's second version ordered two fields the other way, and its `upgrade` converted the store.
`tess read` and `tess call` then printed `balance: 0, debt: 490` for a balance of 490, with a certificate, in 4 to 13% of the commands that ran beside upgrades. A TypeScript client did so from the upgrade on.

**Cause.** The interface was fetched at one moment, and the bytes at another. Nothing compared the two modules.

**Fix in `tess`.** A read carries its module's hash, so `tess read` begins again if that is not the module whose interface it has. An outcome carries none. So `tess call` and `tess resend` read the cell's row after it,
and decode the value only if that module and the one by which the arguments were encoded describe the method alike. Otherwise they show the bytes, and say why. A call that is kept for `tess resend` is kept with its module's hash.

**Fix in TypeScript.** A `Cell` fetches each module that is new to its client. A read, watch or call fails with `InterfaceChanged` if that module declares what it uses in another way. A call reads the row before it is signed and after its
outcome, and is stored with the first module's hash. If either module differs, it fails with `Undecoded`, which holds the saved outcome. The option `isCurrent` takes the application's word for the first module seen, and makes no reads for calls.
The storefront uses it, since it is served with its cells and watches them. After such an upgrade it asks for a reload, and signs nothing more by the changed types.

**Fix in `tess deploy`.** It refuses an upgrade in which a method keeps its name and changes its types, as it does for stored items. Such a method needs a new name, or `--force`. `tess dev` allows it.

**Tests.** `an_upgrade_that_would_misread_calls_under_way_is_refused_unless_they_get_new_names`, `a_read_is_decoded_by_the_module_that_the_cell_ran_at_its_height` and `a_reply_is_not_decoded_by_a_module_that_may_not_have_given_it` fail without the fix.
So do the two named "nothing is decoded or signed by the types of a cell's old module", "a program that starts with the types of an old module reads nothing by them", and the two named "a reply that ... is not decoded by the types of ...".

**Cost.** `tess call` makes one more read. `tess resend` shows bytes for a call that was made with `--hex`, or kept by an earlier release.
In TypeScript a call makes two more reads, and a client fetches each module once, unless `isCurrent` is given. A module with no interface needs that option. `decodeOutcome` now returns a promise. A call made during an outage is not signed until the subnet is back.

**Limits.** These need an upgrade that is forced, or made without `tess deploy`. A call names no module, so one that is under way during an upgrade is read by whichever module runs it.
If a cell is upgraded and then put back while one call is under way, the reply is decoded by the first module.
Closing either needs the module in the signed call and its outcome, which changes both formats. "a call that an upgrade overtakes is not run by the new module" is expected to fail until then.
With `isCurrent`, a reply that comes before any read has shown the upgrade is decoded by the old types, and so is everything if the application's word was wrong. `decodeArgs` checks nothing.

**Independent attack.** A second tester found that the TypeScript fix had brought [bug 152](bug-152-silence-between-pages.md) back: while a watch fetched a new module, nothing marked its last state as stale. It now does so after a second.
"a watch is marked as stale while the new module cannot be fetched" fails without that.

The default `Cell`'s extra reads cost most when every gateway is silent, since each must find its way to the replicas. A first call then took 44 s and 47 s, against 22 s with `isCurrent`, and a third ended with `Unanswered`.

A third tester renamed a method, as the refusal advises. A call that had already forwarded was then ended in the new type, and its calling cell stored 0 for 490. An answer handler's reply and refusal are now compared too.
`nor_may_an_answer_handler_give_another_type_than_its_callers_wait_for` fails without that. Methods are also in `tess.kept` now, so that an argument cannot go from a list to a map.

A fourth tester found the same on the caller's side: nothing described the types in an answer handler's `Answer`, so a caller that moved to the renamed method misread an answer that was under way. `tess.kept` has them now.
`nor_may_it_take_another_type_than_it_is_about_to_be_given` fails without that. Nobody has attacked this last change. The comparison also refuses some harmless upgrades, such as a reply that goes from a list to a set.
