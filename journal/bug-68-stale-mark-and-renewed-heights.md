# Bug 68: the stale mark, and the renewed heights

## One address could hold all 16 renewed heights

**How it showed.** It was found by reading, and then shown by the test below. A stranger retained 16 heights and renewed them, and every other
reader's long read failed with `HeightNotRetained` after its first 10 s.

**Cause.** Of the heights that had outlived their first lifetime, the oldest 16 were kept, whoever had asked.

**Fix** (`crates/replica/src/proofs/retained.rs`). A height remembers the origins that renew it. When over 16 are renewed, one goes from the class,
named or not, that has over half. It is the height whose least greedy reader holds most, so reading another's height does not endanger it. Among equals the newest goes.

A replica sees a gateway as one origin. So that rule still let a stranger who read through a real gateway cost a reader at another address its height, after 11 s. The gateway cannot ration heights itself: one page
at 9 s keeps a height until 19 s, so it would have to refuse ordinary pages from a shared address, and a stranger would get a ration at each gateway. Instead it sends each later page as `QueryFor`, a new request that
carries a 16-bit digest of the reader's address. A reader's greed is then the sum of two counts: the heights that its origin holds for readers no greedier than it, and those that its digest holds, likewise, through any
origin. Anyone can name any digest at a replica, but invented readers all count against their origin. A gateway passes on another's digest only from an address that its operator has reserved.

**Tests.** `one_address_cannot_hold_all_the_heights_that_are_renewed`; `nor_can_it_through_gateways_or_by_inventing_readers`;
`nor_by_naming_the_digest_of_a_reader_who_comes_straight_to_the_replica`; and, on real processes,
`one_address_behind_a_gateway_cannot_hold_all_the_heights_that_are_renewed`, which was an expected failure.

**Cost, and what is left.** The socket has a ninth kind of request, so replicas must be upgraded before their gateways. Clients need not know it. Up to 512 readers are remembered for each height, and replicas learn 16 bits about
their addresses. An origin that invents readers can get up to twice its share. Sixteen addresses can still take all 16 heights of their class.

**Independent attack.** The first form of this rule let one address choose a victim, with no gateway at all. It sent `QueryFor` itself, and renewed each of 16 heights both for an invented reader and in the victim's name. The victim's
digest then had 17 heights, and its read failed after 10 s, whether it came directly or through a gateway. Now a digest's count, like an origin's, leaves out readers who have more heights than the one that is judged. So each origin that
names a victim adds at most as many heights as the victim has. The second and third tests above failed before that change.

**Still open.** That is enough against a reader with two heights. One address took the eight of the unnamed class, and seven of the named: three through gateways, and four for invented readers, while it named the victim too.
The victim's newer read failed with `HeightNotRetained`. `nor_from_a_reader_who_holds_two_heights` is expected to fail. No fix has been built. One to try is to count a digest that an unnamed origin has named apart from the
same digest at a named one, which would not help those behind an unnamed gateway.

## The stale mark

**How it showed.** By reading: `tess read` dropped `is_stale`, and a Rust subscription that fell silent was never marked, though promises.md says that both are.

**Fix.** After 5 s of silence `CellSubscription::next` returns the last state once more, marked as stale, as the TypeScript client does (rule F8). So it marks an update
that has lain unread for that long. `tess read` and `tess logs` warn of a marked state, and `tess read --json` has `is_stale`. A run of `tess` has seen too little to know
the subnet's time, so it also marks a state that is 10 s old by the machine's date. The driver's buyers take a stale answer for none.

**Tests.** `a_subscription_that_falls_silent_gives_its_last_state_as_stale` and `a_read_of_a_state_that_is_old_by_the_machines_date_is_marked`.

**Cost.** On a machine whose date is over 10 s ahead, every read comes with the warning. The exit code is still 0.

**Independent attack.** The stale mark came and went as it should on real nodes with 1.2 and 2 s added to every message.
