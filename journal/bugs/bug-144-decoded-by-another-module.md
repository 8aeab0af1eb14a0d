# Bug 144: after an upgrade, clients decoded bytes by another module's interface

**How it showed.** A tester of the clients found it, on real processes with no fault. A cell's second version ordered two fields the other way, and its `upgrade` converted the store.
`tess read` and `tess call` then printed `balance: 0, debt: 490` for a balance of 490, with a certificate, in 4 to 13% of the commands that ran beside upgrades. A TypeScript client did so from the upgrade on.

**Cause.** The interface was fetched at one moment, and the bytes at another. Nothing compared the two modules.

**Fix for reads.** A read carries its module's hash, so `tess read` begins again if that is not the module whose interface it has. A TypeScript `Cell` fetches each module that is new to its client,
and a read, watch or call fails with `InterfaceChanged` if that module declares what it uses in another way. The storefront is served with its modules' hashes, so it fetches only those of an upgrade. It then asks for a reload.

**Fix for calls.** The first fix read the cell's row before a call and after its outcome. That could not stop an upgrade from overtaking a signed call, and the same tester's `set` then stored a balance as a debt.
Nor did it see an upgrade that was put back. So now execution checks ([rule I7](../../docs/design/routing.md), [typed calls](../../docs/reference/api.md#typed-calls)):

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
For those, `tess deploy` refuses the upgrade unless it is forced. With `isCurrent`, reads are decoded by the wrong types if the application's word is wrong, which `module` avoids.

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

## A name that comes back

**How it showed.** A tester of the clients and a tester of the operator's tools renamed a method, as the refusal advises, and gave it its old name back in the next upgrade. Neither step needed `--force`, since `tess deploy`
compared only neighbouring modules. A call that was written for the first module then stored a balance as a debt. A typed call did so too if only the names of its types had changed, as from `(Balance, Debt)` to `(Debt, Balance)`.

**Fix.**
- `tess deploy` compares each method that the present module lacks with every module that the cell has left, which the manager notes ([bug 187](bug-187-leftover-upgrade-handlers.md)). With `--all` it does so for every cell before it changes any.
  An upgrade that removes a method fails if the tenant has no room for that note.
- A digest now has two halves. The second is of `tess.named`, and is compared if both sides have it. A TypeScript declaration carries those names too, so its reads notice the same changes.

**Tests.** `a_method_may_not_get_its_name_back_with_other_types` and `nor_is_it_if_only_the_names_of_its_types_have_changed_places` were expected failures. `nor_may_it_in_another_cell_that_is_upgraded_with_the_named_one`,
`nor_may_it_after_an_upgrade_that_had_no_room_to_note_the_old_module`, `the_names_of_types_are_compared_if_both_the_call_and_the_module_have_them` and "nor is it run, and nothing is read, if only the names of its types have changed" are new.

**Cost.** Each half of a digest has 32 bits, which is enough against accidents. An upgrade that adds a method or a stored item reads the cell's history, and fetches its former modules. `--all` now changes nothing while a subnet is down.
Generated declarations are 60% larger. A forced renaming of a type fails the calls under way, and older clients then get `InterfaceChanged`. Digests, `upgrade_from` and the rows of former modules are all new in version 9, so no released format changed.

**Independent attack.** It held for modules of version 9, in execution, `tess call` and TypeScript. The tester brought a *stored item* back with another type, over bytes that a handler had left, so those are now compared with former modules too.
If the upgrade has a conversion, the change is left to it with a warning, as any other is. `a_stored_item_may_not_get_its_name_back_with_another_type` shows it. What has no names of types is [bug 186](bug-186-types-change-places.md).

**What is left.** Version 8 noted no module that a cell left, and nor does a forced upgrade of a tenant with no room. A method that was removed then can come back with other types unseen, and calls that name no type are misread.
The state is the same as if only another cell of the tenant had had that method, so nothing can tell the two apart. To refuse both, `tess deploy` would have to fetch all the tenant's modules, and forbid a new `get` because an unrelated cell has one.
We did not build that. `nor_may_it_if_nothing_says_that_the_cell_has_had_it` is expected to fail. And `--force` still means what it says: calls that name no type are run by the new module, whatever its types.

## Closed in version 10

Cells' calls now name their types, and an untyped call runs only under its method's first types ([types.md](../types.md)). That replaces the comparisons in `tess deploy`, and their tests. The expected failure became
`a_full_tenant_can_upgrade_unless_a_method_would_have_to_be_forgotten` and `a_cell_of_version_5_takes_a_module_that_names_its_own_and_keeps_its_timers`.
