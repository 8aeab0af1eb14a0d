# Bug 572: a cheat could have honest participants blame an honest one

**How it showed.** In an outside check, a participant of `tess reshare` sent an accusation to one honest member. That member stopped without a word, and the other two named it: it "sent no receipt in time". The guide says to replace whoever is named.

**Fix.** Whoever stops on another's word passes it on, with the witness's name. Such a message always says whose report it is, so no honest participant accuses in its own name. Reports are not signed, so they show a dispute, and do not settle it. A liar can name an honest witness, and only those whom it told print its name, so compare everyone's message.

**Test.** `a_member_that_stops_on_an_accusation_which_it_alone_heard_is_not_blamed`.
