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

**What is left.** A cell that goes *back* to an older module runs that module's handler, as cells.md says, and `tess deploy` takes it for a new one.
A cell's row does not tell which modules it has run. That the subnet has the module already does not tell either, since that is also so when
an interrupted deployment is run again, or cells are upgraded one by one. Refusing every handler beside unchanged types would refuse honest conversions of values, and miss a return across a changed type.
A fix needs a history for each cell in the state, which we have not built. `nor_does_it_run_again_when_a_cell_goes_back_to_its_module` is expected to fail.
