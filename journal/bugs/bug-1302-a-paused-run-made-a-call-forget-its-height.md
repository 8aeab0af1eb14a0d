# Bug 1302: beside a paused run, `tess call` did not save its height

**Found by** the tester of the clients, who tried [one record for each call](../one-record-for-each-call.md). No release had it.

**How it showed.** A call gave 6 at height 11. A gateway that replays proofs then made `tess read` give 1 at height 10.

**Cause.** The fix of bug 856 put a time limit on the lock of `seen.json` too, and the failure was only a remark, which `--json` drops.

**Fix.** A run that has waited 1 s for one holder writes its heights to a new file, `seen-RANDOM.json`. Every run reads those, and the next holder moves them into `seen.json`. Any other failure to save is a `warning` in the JSON.

**Test.** `call_endings::a_call_saves_its_height_beside_a_run_...` and `json_tells_of_heights_that_could_not_be_saved`.

**Cost, and what else was considered.** A listing of the folder at each load and save, and 1 s and a file for each save during a pause. Waiting without limit, as before bug 856, is right too, but hangs every command. Files alone, with no lock, would let a reader miss heights as they move from one file to the next.
