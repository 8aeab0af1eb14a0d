# Bug 463: lying leavers can keep a client with the founding file from the newcomers

**How it showed.** In the outside check's run `leave13`, at 65f96082 and a load average of about 120, twelve of 13 founders had been replaced. All twelve went on running, with the lie `corrupt`. `tess call`, with only the founding file
and no gateway, gave up after 20 s: "it takes 5 sources to tell the present height of subnet 0, and only 1 answered". The thirteenth founder served, and [operations.md](../../docs/operate/members.md#replace-a-member) says that one is enough.
The same call succeeded with four and with eight such leavers, and through a gateway. No wrong answer was shown. The run had passed at 95ed8962, where eight of the twelve were honest.

**Causes.** The pool read the epoch as it reads anything, so it believed an old state once f + 1 sources had shown it. But any number of leavers may lie. And it read the epoch early only if a link had failed, and otherwise after 55 s.

**Fix.** A pool that cannot tell a subnet's height within a second now reads the epoch. That read must be as high as any certificate that the pool has verified. If it fails or is stale, every listed replica is asked, and the highest proven epoch counts.
Always asking all was simpler, but while one replica is down, every gateway would then keep a socket to every replica.

**Two tests that showed nothing.** Leavers with the lie `corrupt`, and then leavers that never answered, both passed without the fix. `tess` notes each epoch in its folder, and the test's own `tess status` had put the newcomers there.

**Test.** `one_member_of_the_founding_file_is_enough_though_all_the_others_have_left_and_lie` failed with the same words as the run.

**The TypeScript client had the bug too.** Beside twelve leavers that proved a state of an hour ago, it took that state for the present for all 20 s of a test, though it had a trusted time: f + 1 replicas overrule that.
Now, if the device's date makes its read of the epoch over a minute old, it asks each listed replica in turn, and takes no lower height afterwards. A device whose date runs ahead pays one dial to each replica in ten minutes, and only while it uses replicas.
Its reads before that look can still be old. The test is "one member of the founding file is enough, though all the others have left and lie".

## Reads before the newcomers are found

Three rules still took f + 1 or 2f + 1 replicas to include an honest member.

- In TypeScript they overruled a trusted time. They no longer do if the device's date too makes their state over 10 s old. Either clock alone may still be wrong.
- They set a Rust pool's estimate back by any amount. It now goes back by a minute at most.
- They told a new pool, and so `tess`, where to start. If the machine's date makes all their certificates old, the other replicas now have 2 s more, and all are asked for the epoch.

**Tests.** "no number of leavers overrules a trusted time ...", `no_number_of_leavers_makes_a_pool_take_the_state_of_minutes_ago_for_the_present` and `a_quorum_of_leavers_cannot_tell_a_client_where_to_start`.

**Cost.** A stalled subnet's state stays marked as stale. Beside a silent replica, a stalled subnet or a date that is ahead makes a command wait 2 s more each time that it asks for the newest height.

**What cannot be fixed.** To a client with no clock that it trusts, leavers who replay a day are the same as that day, while the members are slow. That is TypeScript without a trusted time, and a Rust pool that has seen nothing newer.
Marking by the device's date alone would mark every read of a device whose date is ahead. `tess` and the bridge do mark by it.

## Asking for the time

That argument assumed that a client only listens. It now [asks for a certificate that depends on a new salt](../time-call.md), which leavers cannot make. In Rust three rules are gone: the set-back by f + 1 replicas, the 2 s more for a quorum that the date made old, and the warning of `tess` by the date.

**Tests.** `sources_that_all_replay_an_hour_show_a_new_client_nothing` and `one_honest_source_among_those_that_replay_an_hour_shows_the_present`, and on real processes `no_command_shows_a_replayed_state_though_the_date_is_set_back`.

TypeScript [asks too](../time-requests-in-pages.md), in place of believing three gateways or f + 1 replicas. Its look for newcomers also begins when it has no estimate, so a date that agrees with the leavers no longer stops that.
The test of one member now also runs with no trusted time and such a date.
