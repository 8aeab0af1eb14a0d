# Bug 4600: the machine code of deleted modules filled a disk

**How it showed.** A tester deployed 175 releases of one cell, and deleted the unused ones. The state stayed under 10 MiB, but disks of 1,000 MiB filled, the subnet stopped, and a restart stopped it again.

**The cause.** `module_cache` is in the data folder by default, and was pruned only at 2 GiB, whatever was free.

**The fix.** The folder also keeps to an eighth of its disk's room. It is pruned before a write, and code that does not fit is not saved.

| Option that was not taken | Why |
|---|---|
| Delete a module's file with the module | Processes share the folder, and the modules that are in use can pass 2 GiB by themselves |
| Ask for 2 GiB more in the manual | A cache should not stop a node |

**The tests** are `old_machine_code_takes_only_an_eighth_of_a_small_disk` and `a_disk_that_has_run_short_gets_its_room_back_and_no_new_code`.

**The cost.** One `statvfs` for each module that is compiled. With under 16 GiB of room, a start may have to compile more modules again, which it does on other threads.
The folder shrinks only when a module is compiled, so a state that grows later finds up to an eighth of the room taken.
