# Bug 1220: a corrected conversion ran uncorrected

**Who found it.** The tester of the change that brought [kept modules](../kept-modules.md), on real processes. That change caused it.

**How it showed.** The author built a conversion, finished its helper and deployed. The unfinished helper ran, 50 pounds became 0, and `tess` exited with 0.

**Cause.** The first build pinned the module, and every later edit was taken for an accident.

**Fix.** The replicas run both copies, and refuse if they differ. The author then adds `new` or `kept` to the line. The first idea, to do so only for modules that were merely built, would have left the same loss after a deploy to staging. See [the design](../one-upgrade-through-kept-modules.md).

**Tests.** `a_correction_is_not_dropped_unseen` and `a_large_map_is_copied_once_through_every_kept_module_and_compared_to_its_last_row`. The three tests in `kept_modules.rs` that edit a constant and demand the released result now write `kept` first.

**Cost.** Kept conversions run twice.
