# Bug 3001: with slow clocks, the bridge repeated a verdict that a restore had lost

**How it showed.** On real processes. An order got number 2, and a restore lost it. The nodes came back with clocks 8 s slow, and another order got that number. The first customer's repeat got 200 with number 2.

**Cause.** A block counted as lost only if its date lay in one of the chain's time gaps. The new chain had blocks on both sides of that date. The bridge's 202, `tess resend`, departures and long reads asked the same question.

**Fix.** [Outcomes name their block's maker and its incarnation](../restores-without-clocks.md), and all of those ask the chain's ancestry.

**Tests.** `a_bridge_repeats_no_lost_verdict_though_the_new_chain_has_blocks_of_its_date` on real processes, `an_outcome_tells_whether_a_restore_has_lost_it_whatever_the_clocks_say` with random clocks and restores,
`a_long_read_is_not_given_the_certificate_of_a_chain_that_was_restored_with_slow_clocks`, and their like in TypeScript's `long-reads` and `restores`.
