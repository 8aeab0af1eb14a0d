# Bug 718: a long `idle_ms` made a healthy subnet refuse calls

**Who found it.** The tester who recorded clients' requests, on four real nodes.

**How it showed.** With `idle_ms = 20000`, a subnet that had been idle for 5 s refused every call until its next block.

**Cause.** A node serves only while its newest certificate is under 5 s old, and the setting had no limit.

**Fix.** A node refuses to start with an `idle_ms` over 2000, and says why. Letting the limit on age follow the setting would have taken the calls, but reads are promised to be under 5 s old.

**Test.** `an_idle_pace_that_would_let_states_go_stale_is_refused`. It replaces the simulator's `a_subnet_with_a_long_idle_pace_answers_at_once`, which was expected to fail with a pace that no node can now be given.

**Cost.** An operator who has set more must lower it before upgrading.
