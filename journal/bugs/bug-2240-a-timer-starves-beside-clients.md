# Bug 2240: a timer that needs many calls starves beside clients (open)

**Found by** a test that followed up a suspicion. It has not been shown on real processes.

**How it shows.** Under a cell's quota of 16 calls in flight, clients begin six calls a second, each through two other subnets. A timer that insists on 12 had not run after five minutes. It ran once the clients stopped. One that needs 2 ran meanwhile.

**Cause, by reading.** A deferred timer runs only when all its room is free at once. Clients' calls leave it an eighth of the quota, and take no notice of it beyond that.

**Tried.** No fix. Our first story, with a timer of 8 calls and trips to one subnet, did not show the bug.

**Test.** `a_timer_that_needs_most_of_the_quota_runs_while_clients_use_it` is expected to fail. Its control is `a_timer_whose_calls_fit_the_reserve_runs_while_clients_use_the_quota`.
