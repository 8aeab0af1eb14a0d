# Bug 68: the stale mark, and the renewed heights

## One address could hold all 16 renewed heights

**How it showed.** It was found by reading, and then shown by the test below. A stranger retained 16 heights and renewed them, and every other
reader's long read failed with `HeightNotRetained` after its first 10 s.

**Cause.** Of the heights that had outlived their first lifetime, the oldest 16 were kept, whoever had asked.

**Fix** (`crates/replica/src/proofs/retained.rs`, rule K7). A height remembers who renews it. A replica sees a gateway as one origin, so a gateway sends each later page as `QueryFor`, with a 16-bit digest of the
reader's address. It passes on another's digest only from an address that its operator has reserved. (It cannot ration heights itself: a stranger would get a ration at each gateway.)

Each page counts against two accounts: the digest that it names, and the digest of its origin. So all that one address reads, directly, for invented readers or through honest gateways, meets in one account. When over 16 heights are
renewed, the one goes whose most modest reader has the fullest account. So reading another's height does not endanger it. Among equals the newest goes. Three things keep readers from answering for others:

- A reader's count leaves out readers who have more heights, so a gateway's modest users do not answer for its greedy ones.
- A reader who comes directly, or through a named gateway, is *vouched for*. Its count leaves out all that are not, so a stranger who names its digest adds nothing.
- A named gateway's own account counts a third, and the eight most modest heights of named gateways always stay.

So against one address a lone reader keeps four heights, which is its fair part of a half. Eight readers behind named gateways keep one each, and so do seven who come directly.

**Tests.** `one_address_cannot_hold_all_the_heights_that_are_renewed`; `nor_can_it_through_gateways_or_by_inventing_readers`;
`nor_by_naming_the_digest_of_a_reader_who_comes_straight_to_the_replica`; `nor_from_a_reader_who_holds_two_heights`, which was an expected failure; `nor_by_renewing_heights_for_more_readers_than_are_remembered`; and
`nor_in_any_other_way_from_readers_who_hold_a_fair_number`, which tries 35,000 random attacks on the figures of this page. On real processes:
`one_address_behind_a_gateway_cannot_hold_all_the_heights_that_are_renewed` and `nor_take_one_from_a_reader_with_three_by_coming_directly_as_well`.

**Cost, and limits.** The socket has a ninth kind of request, so replicas must be upgraded before their gateways. Clients need not know it. Up to 512 readers are remembered for each height, and replicas learn 16 bits about
their addresses. Unnamed addresses are no longer assured half of the heights between them, but share by address with the named gateways' readers. Sixteen addresses can still take all but the named gateways' eight.

A replica cannot tell a gateway with ten readers from one address that has invented ten, so it must choose how far to believe it. A gateway that is not named counts as one address, and a reader behind it is assured two heights, not four.
A named one counts as three. If it lies, a reader elsewhere keeps two. If it is honest and its readers hold over twelve, one of them can lose to an address that has under a third as many.

**Independent attack.** The first rule went by origin alone, and a stranger who read through a real gateway cost another reader its height. The second let one address choose a victim: it renewed each height both for an invented reader and in the
victim's name. The third added an origin's count to a digest's, and judged the named and the unnamed apart. One address then held 15 heights, and took one from a reader with two. It could also renew a height for a fifth reader, who was not
remembered, so that the height counted against nobody. Now the last reader is always remembered.

The present rule was run with crowds of 1 to 16 behind a named and an unnamed gateway, against one address that came directly, through theirs or through another. A crowd lost a height to an address with several only from 13 readers on, or 9 if its gateway
was not named, and never through its own gateway. It then keeps at least half, and the address has at most half, which is all that is promised. So these limits have no expected failure.

## The stale mark

**How it showed.** By reading: `tess read` dropped `is_stale`, and a Rust subscription that fell silent was never marked, though promises.md says that both are.

**Fix.** After 5 s of silence `CellSubscription::next` returns the last state once more, marked as stale, as the TypeScript client does (rule F8). So it marks an update
that has lain unread for that long. `tess read` and `tess logs` warn of a marked state, and `tess read --json` has `is_stale`. A run of `tess` has seen too little to know
the subnet's time, so it also marks a state that is 10 s old by the machine's date. The driver's buyers take a stale answer for none.

**Tests.** `a_subscription_that_falls_silent_gives_its_last_state_as_stale` and `a_read_of_a_state_that_is_old_by_the_machines_date_is_marked`.

**Cost.** On a machine whose date is over 10 s ahead, every read comes with the warning. The exit code is still 0.

**Independent attack.** The stale mark came and went as it should on real nodes with 1.2 and 2 s added to every message.
