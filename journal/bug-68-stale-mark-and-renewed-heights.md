# Bug 68: the stale mark, and the renewed heights

## One address could hold all 16 renewed heights

**How it showed.** It was found by reading, and then shown by the test below. A stranger retained 16 heights and renewed them, and every other
reader's long read failed with `HeightNotRetained` after its first 10 s.

**Cause.** Of the heights that had outlived their first lifetime, the oldest 16 were kept, whoever had asked.

**Fix** (`crates/replica/src/proofs/retained.rs`). A height remembers the origins that renew it. When over 16 are renewed, one goes from the class,
named or not, that has over half. It is the height whose least greedy reader holds most, so reading another's height does not endanger it. Among equals the newest goes.

**Test.** `one_address_cannot_hold_all_the_heights_that_are_renewed`.

**Cost, and what is left.** Up to 128 origins are remembered for each height. A replica sees a gateway as one origin, so a stranger who reads through a gateway can
still use up that gateway's part, and its other users must then finish a read in 10 s or ask elsewhere. A limit at the gateway was considered and not built:
every page renews its height, so a limit that stopped the stranger would also fail ordinary reads from a shared address.

## The stale mark

**How it showed.** By reading: `tess read` dropped `is_stale`, and a Rust subscription that fell silent was never marked, though promises.md says that both are.

**Fix.** After 5 s of silence `CellSubscription::next` returns the last state once more, marked as stale, as the TypeScript client does (rule F8). So it marks an update
that has lain unread for that long. `tess read` and `tess logs` warn of a marked state, and `tess read --json` has `is_stale`. A run of `tess` has seen too little to know
the subnet's time, so it also marks a state that is 10 s old by the machine's date. The driver's buyers take a stale answer for none.

**Tests.** `a_subscription_that_falls_silent_gives_its_last_state_as_stale` and `a_read_of_a_state_that_is_old_by_the_machines_date_is_marked`.

**Cost.** On a machine whose date is over 10 s ahead, every read comes with the warning. The exit code is still 0.

**Independent attack.** What is left was shown through a real gateway: a stranger there cost a reader at another address its height after 11 s. It was not fixed. One page
at 9 s keeps a height until 19 s, so the gateway would have to ration ordinary pages, or the protocol would have to name the reader. Its test, which is expected to fail, is
`one_address_behind_a_gateway_cannot_hold_all_the_heights_that_are_renewed`. The stale mark came and went as it should on real nodes with 1.2 and 2 s added to every message.
