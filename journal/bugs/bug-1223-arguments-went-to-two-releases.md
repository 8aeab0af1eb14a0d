# Bug 1223: `--upgrade` arguments also went to an earlier release

**Who found it.** The tester of the change that brought [kept modules](../kept-modules.md), on real processes. That change caused it.

**How it showed.** A credit of 500 pence became 50,500, since release 2 read the same words as pounds.

**Cause.** Each step ran its own `on_every_upgrade`.

**Fix.** Only the new module's runs. `tess` also refuses a kept conversion whose parameters differ from the present source's. And a deploy that creates the cell now notes its `--upgrade`, so that the same command can be repeated.

**Tests.** `only_the_new_modules_recurring_handler_runs`.

**Cost.** None.
