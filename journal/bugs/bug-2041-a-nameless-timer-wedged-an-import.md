# Bug 2041: a timer without a handler's name wedged an import for good

**Found by** the tester of the operator's tools. A cell called `set_timer` with an empty name, and its tenant was exported. The import made the cells, refused the timer, and could then be neither finished nor abandoned.

**Cause.** The import checked the name as it does a cell's, which may not be empty. The sandbox only bounds its length.

**Fix.** The import has the sandbox's limits. Refusing such a timer in the sandbox instead would have left those that are stored already. The other names that an import checks, of methods, cells and families, cannot be empty where they are made.

**Test.** `an_import_takes_a_timer_that_names_no_handler`.
