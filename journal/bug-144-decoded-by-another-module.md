# Bug 144: after an upgrade, clients decoded bytes by another module's interface

**How it showed.** A tester of the clients found it, on real processes with no fault. A cell's second version ordered two fields the other way, and its `upgrade` converted the store.
`tess read` and `tess call` then printed `balance: 0, debt: 490` for a balance of 490, with a certificate, in 4 to 13% of the commands that ran beside upgrades. A TypeScript client did so from the upgrade on.

**Cause.** The interface was fetched at one moment, and the bytes at another. Nothing compared the two modules.

**Fix for reads.** A read carries its module's hash, so `tess read` begins again if that is not the module whose interface it has. A TypeScript `Cell` fetches each module that is new to its client,
and a read, watch or call fails with `InterfaceChanged` if that module declares what it uses in another way. The storefront is served with its modules' hashes, so it fetches only those of an upgrade. It then asks for a reload.

**Fix for calls.** The first fix read the cell's row before a call and after its outcome. That could not stop an upgrade from overtaking a signed call, and the same tester's `set` then stored a balance as a debt.
Nor did it see an upgrade that was put back. So now execution checks ([rule I7](../docs/routing.md), [typed calls](../docs/api.md#typed-calls)):

- A call may name the type of its arguments, by a digest that its id and signature cover. When its handler is about to run, it fails as `Invalid` unless the module's interface gives the same.
- Its reply or refusal starts with the digest of the type that the last handler declares. An answer handler cannot be refused, because its chain may hold money, so the client is told what it wrote instead.

`tess call` and the TypeScript `Cell` make such calls, and decode only by a type with that digest. Otherwise `tess` shows the bytes, and a `Cell` fails with `Undecoded`. They no longer read the row after an outcome whose type they know,
or keep a module's hash beside a call. `decodeArgs` compares the digest too, so a newer storefront does not show an older one's order as another.

| Considered | |
|---|---|
| Name the module | Every upgrade would fail the calls under way. To hide that, clients would sign again, which reorders their calls and lets two tabs pay twice |
| Bit 6 of the method's length as the flag | A method may have 64 bytes. The byte `ff` was never valid there |
| A new `Failure`, or a field in `Outcome` | A client decodes the whole chunk that holds its outcome, so one new verdict would break old clients that share it |

**Fix in `tess deploy`.** It refuses an upgrade in which a method keeps its name and changes its types, as it does for stored items. Such a method needs a new name, or `--force`. `tess dev` allows it.

**Tests.** `an_upgrade_that_would_misread_calls_under_way_is_refused_unless_they_get_new_names`, `a_read_is_decoded_by_the_module_that_the_cell_ran_at_its_height` and `a_reply_is_not_decoded_by_a_module_that_may_not_have_given_it` fail without the fix.
So do the two named "nothing is decoded or signed by the types of a cell's old module", "a program that starts with the types of an old module reads nothing by them", and the two named "a reply that ... is not decoded by the types of ...".
For calls, `typed_calls::` in execution, `nor_is_it_if_the_cell_was_upgraded_and_put_back_while_the_call_was_under_way`, "a call that an upgrade overtakes is not run by the new module" and "nor is it if the old one is put back" show the fix.
All but the tests of what must not change were seen to fail with rule I7 taken out. The first case, with forced upgrades, stored the wrong value in 3 of 12 calls before, and in 0 of 24 after. Six of those failed without running.

**Cost.** A typed call has 9 more bytes, and its reply or refusal 8, which count towards the 128 of rule O4. Loading a module parses its interface, at no new price: the worst that we could write took 7.5 ms, and costs 7.8 million gas to load. Old nodes and gateways do not take typed calls, so clients are upgraded last.
In TypeScript a call makes one more read, and a client fetches each module once, unless `module` or `isCurrent` is given. A call made during an outage is then not signed until the subnet is back. `decodeOutcome` now returns a promise.
A module with no interface needs the new option `isUndescribed`, and one that does not describe its answer handlers has their replies left undecoded. `tess resend` shows bytes for a call that was made with `--hex` or kept by an earlier release, or whose type the cell no longer has.
An upgrade that adds a variant to an enum among a method's arguments fails that method's calls under way, though it is harmless. With `module` or `isCurrent`, later calls fail too, until a read has shown the new module.

**Limits.** Only the types are compared, so an upgrade can still change what they mean. Calls that name no type are as they were: those of older clients, of the Rust library unless it is given one, and of other cells.
For those, `tess deploy` refuses the upgrade unless it is forced, or made in two steps (see below). With `isCurrent`, reads are decoded by the wrong types if the application's word is wrong, which `module` avoids.

**Independent attack.** A second tester found that the TypeScript fix had brought [bug 152](bug-152-silence-between-pages.md) back: while a watch fetched a new module, nothing marked its last state as stale. It now does so after a second.
"a watch is marked as stale while the new module cannot be fetched" fails without that.

Before calls named their types, the default `Cell`'s extra reads cost most when every gateway is silent, since each must find its way to the replicas. A first call then took 44 s and 47 s, against 22 s with `isCurrent`, and a third ended with `Unanswered`.

A third tester renamed a method, as the refusal advises. A call that had already forwarded was then ended in the new type, and its calling cell stored 0 for 490. An answer handler's reply and refusal are now compared too.
`nor_may_an_answer_handler_give_another_type_than_its_callers_wait_for` fails without that. Methods are also in `tess.kept` now, so that an argument cannot go from a list to a map.

A fourth tester found the same on the caller's side: nothing described the types in an answer handler's `Answer`, so a caller that moved to the renamed method misread an answer that was under way. `tess.kept` has them now.
`nor_may_it_take_another_type_than_it_is_about_to_be_given` fails without that. Nobody has attacked this last change. The comparison also refuses some harmless upgrades, such as a reply that goes from a list to a set.

A fifth tester reran the first cases on typed calls: 0 wrong of 104 reads and calls beside 10 forced upgrades. The fourth tester's case is refused too, if its cells are built with the present SDK. The fifth found that the new client
decoded a call which an earlier release had stored by whatever module the cell then had. Such an outcome is now `Undecoded`, and "nor is the reply to a call that named no type" fails without that.
One cost had not been recorded: while a typed call is in a browser's store, a tab with an earlier client can make no call, and must be reloaded.

**What is left: a name that comes back.** A tester of the clients and a tester of the operator's tools renamed a method, as the refusal advises, and gave it its old name back in the next upgrade. Neither step needs `--force`, since `tess deploy`
compares only neighbouring modules. A call that was written for the first module then stored a balance as a debt. Typed calls now fail instead, and so does the second tester's `tess resend` (2 of 2). `a_typed_call_is_not_misread_by_a_method_that_gets_its_name_back` and
"an old client's call is not run by a method that has got its name back with other types" show that. Two cases are open, each after a forced upgrade or a name that comes back. Never reusing a method's name for other types avoids both.

| Open case | Expected to fail | Why it is not fixed |
|---|---|---|
| A call that names no type: from another cell, an older client or the Rust library | `a_method_may_not_get_its_name_back_with_other_types` | Nothing records which modules a cell has run. The tenant's modules include those of all its other cells, so comparing with them would refuse a new `get` because an unrelated cell has one. A record in the manager, or types in cells' calls, would fix it, but changes the state or the cell ABI |
| A typed call whose types differ only as in [bug 185](bug-185-set-becomes-a-map.md) or [186](bug-186-types-change-places.md), such as `(Balance, Debt)` and `(Debt, Balance)` in one argument | `nor_is_it_if_only_the_names_of_its_types_have_changed_places` | The digest is of `tess.interface`, which has neither names of types nor sets. Adding them would change the digests of unchanged source, and what every client reads. A second digest, of `tess.named`, would fix it, but changes execution and every client |

These were weighed, and not built.
