# Bug 550: a leaver that ran on never answered the calls that it had taken

**How it showed.** In the record of `drill changes`, the slowest holds of a handover took 1,460 ms, where others sent at the same time took 1,170. They entered the chain only after the drill had killed the leavers.

**Cause.** A node without a seat refused new calls, but said nothing about those that were waiting. The drill hid most of this, since it kills leavers at once. The guide has them run on, and their callers then sat out their own patience.

**Fix.** Rule `epoch.leavers`: it answers them with `Unavailable`.

**Test.** `a_leaver_that_runs_on_sends_its_waiting_callers_elsewhere`.
