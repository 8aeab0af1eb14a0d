# Bug 153: the Rust client could not start through a gateway that was listed late

**How it showed.** A tester of the clients found it. With four nodes and six gateways, of which the first four were down, every `tess --via-gateways` command failed.

**Cause.** A client begins by asking its sources for their newest certificate. It numbered them by the subnet's members, even when they were gateways.

**Fix.** It asks as many sources as it has. `tess` also dials all of those, and not only 16, when it decides whether to use gateways.

**Test.** `a_client_starts_through_a_gateway_that_is_listed_after_more_dead_ones_than_there_are_nodes` fails without the fix.

**Cost.** A new client asks every listed gateway once.

**Independent attack.** A second tester's rerun passed, and so did a good gateway behind 63 that refused or were silent.

## Beyond 64 gateways

**Cause.** The client used only the first 64 gateways of a network file, since its sets of sources have 64 bits. Behind 64 dead ones it was not served.

**Fix.** The 64 are now places, and the other gateways are spares. While the client has no certificate, or a request has used half of its time, the unreachable places and eight more change hands each second,
and one overdue request goes to every gateway that has not had it. The others follow it to the gateway that answers. Nothing changes for a list of 64 or fewer.

**Tests.** `and_so_does_one_behind_64_dead_ones` was the expected failure. `and_so_does_one_behind_100_that_open_a_socket_and_say_nothing` needs the turns too.

**Cost.** With over 64 gateways no rejection is believed, since the one honest gateway may be a spare. Such a request ends at its timeout, as it already did if a listed gateway was down.
A request that has used half of its time, for whatever reason, then costs such a client up to 64 copies and eight dials a second.

**A third tester** was served with all of 12 lists of 65 to 301 gateways, but found that the first form of this fix, which began after 2 s, had made two new bugs. It closed the one good gateway while that waited for a slow verdict,
and it sent a module to 64 healthy gateways at once, which filled a slow link. So the gateways that answered last now keep their places, and no call of over 4 KiB is sent to all.
`a_slow_call_moves_no_gateway_for_half_its_time_and_never_the_one_that_accepted_it` holds the first rule.

**A fourth tester** found that this had left large calls to luck: with 65 to 100 gateways, all but one of which swallowed calls, `tess deploy` was served in 6 of 12 runs. The search now has a budget of 256 KiB of copies a second,
in place of a limit on the call's size. `a_large_call_is_searched_for_with_as_many_copies_as_a_slow_link_can_take` shows it.

A search takes time, whatever the rule. It reaches eight more gateways in each second of a request's second half, so the default 20 s cover about 144, and a longer list needs a longer `--timeout`. A call of over 32 KiB
reaches fewer, and one of over 256 KiB only those that its hedges meet. Such a call ends as unknown, and can be sent again.

A fifth tester was served in 15 of 15 deployments, with 65, 70 and 100 gateways.

## Large calls

**Cause.** Places changed hands by the clock, while a large call went to one random gateway at a time. So a gateway could lose its place before it had the call, or just after, and one that came back counted as untried.
A longer timeout only improved the odds.

**Fix** (rule `spares.in-turn`). A call of over 4 KiB remembers which gateways have had it. Once overdue, it goes to the others in the order in which they got their places, and divides its remaining time among all that are listed.
While only such calls are overdue, just enough places change hands to keep 16 ahead of the oldest call, beginning with those that had it first.

Sending it to each eight gateways just before they lose their places needs no memory. It was rejected, since each would have one second for the upload and the verdict.

**Test.** `a_large_call_goes_once_to_every_listed_gateway_and_each_has_time_to_answer`, with 65 and 100 gateways, 40 to 300 KiB and 20 s. Without the fix a gateway loses its place unasked, or within 5 s of being asked.

**Cost.** A gateway that swallows calls can be told only by sending it one, so the worst case is a copy for each listed gateway, where hedges sent 64. They go at most eight a second, so a longer list still needs a longer timeout.
While a small request is overdue too, places change hands at its pace, and the large call follows it to the gateway that answers.
