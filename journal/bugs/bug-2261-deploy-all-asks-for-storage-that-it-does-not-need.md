# Bug 2261: `deploy --all` asks for storage that it does not need

**Found by.** The tester of the clients, on real processes.

**How it shows.** Two cells of 1,000 and 600 kB double under a quota of 4 MiB. With `--name` of the larger, the command changes nothing and asks for 541 KiB more. With `--name` of the smaller, both upgrade.

**Cause.** There is room only if the larger cell goes first. `take_path` puts the named cell last, and `batches::plan` tries only that order.

**Fix.** The command keeps the order if that fits, then tries sorting the others, and only then all. If another cell then goes last, it says so and notes that in its folder, from where a repeat finds the old module. A repeat from another folder must name that cell.

| Option | What it lacks |
|---|---|
| Sort all cells: those that shrink first, then by falling peak less growth | The named cell is last so that the same command, run again after a failure, finds the old module by it. If it went first, the repeat would say "runs this module already" and succeed with the others not upgraded |
| Sort only the others | It does not help this case |
| Sort all, and record the old module until every cell has left it | This looks right, but the record must also reach a repeat from another folder, and the repeat must work without upgrading the named cell |

**Test.** `unequal_cells_grow_if_the_larger_is_named` failed. `unequal_cells_grow_if_the_smaller_is_named` is its control.

**What is left.** The repeat from another folder exits with 0. Nothing on the network says which module the named cell had. `the_same_command_finishes_that_run_from_another_folder` is expected to fail.
