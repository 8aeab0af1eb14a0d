# Bug 187: an `#[upgrade]` handler that stayed in the source converted the store again

**How it showed.** A tester of the operator's tools swapped two fields, converted them in a handler as `tess deploy` demands, and then deployed a small
change. The handler swapped them again, and a balance of 490 became 0. A tester of the clients found that such a leftover also let any
changed type through, and that `--json` hid the remark about it.

**Cause.** `tess deploy` took any handler for a conversion from the cell's present module.

**Fix.** A handler's name, which every module's interface already has, stands for one conversion. `tess deploy` and `tess dev` refuse a handler whose name the
cell's present module has too, and say to remove it or to give a new conversion a new name. A handler named `on_every_upgrade` may stay, but then
excuses no changed type. The changes that are left to a handler are the `warnings` of the JSON result.

We chose the name over a digest of the source. A digest takes a leftover for new once a word in it is edited, takes a new conversion in a function that
the handler calls for a leftover, and is missing from modules that are deployed already. We do not skip a leftover either, since that would silently skip a new conversion under the old name.

**Test.** `an_upgrade_handler_that_was_left_in_the_source_neither_runs_again_nor_excuses_a_change`, seen to fail with the old `tess`.

**Cost.** Two conversions in a row need two names, and a handler that is meant to run each time must be renamed, as the probe's was. `--force` skips
the check. The manager, the kit and tenants that call the manager themselves, as Gatehouse does, are not affected.

## Going back

A cell that went *back* to an older module still ran that module's handler, which `tess deploy` took for a new one. That the subnet has the module already does not tell,
since that is also so when an interrupted deployment is run again.

**Fix.** The manager notes each module that a cell leaves. `upgrade_from` fails if the new module is one of those, unless the caller allows it. `tess` allows it if that module has no handler or only `on_every_upgrade`, and with `--force`.

**Tests.** `nor_does_it_run_again_when_a_cell_goes_back_to_its_module` was an expected failure. `the_modules_that_a_cell_has_left_are_paid_for_and_a_full_tenant_can_still_upgrade` holds the accounts.

**Cost.** Table 19 is new, with a row for each cell and module that it has left, which counts in the tenant's storage. A tenant with no room for it needs `--force` to convert a store.
So does a cell that was converted back, and is to be converted again by the very same module.

**Limits.** Nothing is known of the modules that a cell left before protocol version 9, or when its tenant had no room. A module that is built anew from older source may have another hash.

## Independent attack

A tester of the operator's tools found two holes, on real processes with no fault.

- *A refused `--all` had converted other cells.* The named cell is upgraded last, and only it had run the module before. A newer cell's 500 pence became 50,000, and the command said "the manager changed nothing".
  `tess deploy` now checks every cell before it changes any, and any failure after a change says that some cells were upgraded. `nor_does_it_run_in_a_newer_cell_when_all_are_to_go_back` shows it.
- *`on_every_upgrade` excused a changed type* whenever the present module had another handler, as in a rollback. It now never does. `a_handler_for_every_upgrade_excuses_no_change_even_where_it_is_new` shows it.

A second tester found that the newer cell was still converted if it was named alone, and that any cell was if the old module had been built again, and so had another hash.

**Fix.** The history is now searched for the handler's name, and it is the whole tenant's. A conversion is refused if one of the cells to be upgraded has had it, or if the tenant's cells have gone on from it to a module that they have run.
A cell that is really behind still gets it, since its module came before the conversion. For that order, the row of a former module has the height at which it was left.
`nor_does_it_run_in_a_cell_that_is_past_it_but_it_does_in_one_that_is_behind` shows all of these.

**Cost.** A handler's name can be used once for each cell. An upgrade with a conversion reads the tenant's former modules on every subnet, so it waits for them all, and fails while one is down.
A trial cell that was created with the conversion and then went back makes it look old, so the handler then needs a new name.
If no cell has gone from the conversion to one of their modules since version 9, nothing says which came first, and the handler runs as it was asked to.

A third tester killed `--all` 43 times, and each cell was converted once. That tester found that a newer cell escaped once it had been upgraded alone, since only its present module was looked up. All its modules now are.
A fourth found that the order was not followed from one cell's history to another's. It now is, for one more read of each cell that has a history, and only if the handler's name is in some history.

**What is left.** A cell that was created under a later release is converted by an older one's handler if no cell has gone from that one to the later. Its state and history are then exactly those of a cell that needs the conversion, so no rule can tell.
Never deploy old source with its handler. `nor_in_one_that_is_past_it_though_no_cell_has_gone_that_way` is expected to fail. It looks just like a first conversion, so only a release that says what it follows could make it pass.

A fifth tester found that these last changes held.

## Closed in version 10

A release now says what it follows, by keeping its whole list of conversions ([types.md](../types.md)). That replaces the search of histories, and its tests. The expected failure is one of the 256 series of
`no_order_of_releases_skips_a_conversion_or_repeats_one`.
