# Bug 65: a cheat in the ceremony had an honest member blamed

**How it showed.** A cheat kept its transcript from an attempt that it had stopped, and sent it to one member in the next. That member
failed with an error of the library's, and the others blamed it for its silence.

**Cause.** Receipts and transcripts were signed for the roster, and so were valid in every attempt on it. Comparing a transcript with the
dealing would not have been enough: with two old transcripts, a cheat could deal each to a part of the members, who would then blame each other's keys.

**Fix.** Each greeting holds a random number, and receipts and transcripts are signed for the numbers of all the subnet's members. A cheat
could give members different numbers, so that they took each other's receipts for false. So each pledge ([bug 52](bug-52-late-dealer.md))
repeats the numbers that its sender had, and a member blames another if over f report a different number for it. The smaller part of any split of
the honest members sees that, and f liars cannot bring it about.

**Tests.** `a_dealer_that_replays_its_transcript_from_an_earlier_attempt_is_named`,
`a_member_that_splits_the_others_between_two_attempts_is_named_however_it_splits_them` and
`f_members_that_misreport_the_greetings_get_nobody_blamed`.

**Cost.** 32 bytes for each member in a pledge. A cheat can still make a false accusation in its own name, which the error shows as such.
More than f cheats can have an honest member blamed.

**Independent attack.** Nothing was found. In 400 ceremonies of four or seven, f cheats dropped, altered or replayed messages of one round at random, from this attempt and an earlier one. Every honest member either got the same network as the
others who finished, or named only cheats. By reading, however the honest members are split, the smallest part has over f honest members against it, for every size of subnet, and the
others hear its accusation in place of its dealing.
