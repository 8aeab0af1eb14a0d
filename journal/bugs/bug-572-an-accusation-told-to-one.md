# Bug 572: a cheat could have honest participants blame an honest one

**How it showed.** In an outside check, a participant of `tess reshare` sent an accusation to one honest member. That member stopped without a word, and the other two named it: it "sent no receipt in time". The guide says to replace whoever is named.

**Fix.** Whoever stops on another's word passes it on, with the witness's name. Such a message always says whose report it is, so no honest participant accuses in its own name. Reports are not signed, so they show a dispute, and do not settle it. A liar can name an honest witness, and only those whom it told print its name, so compare everyone's message.

**Test.** `a_member_that_stops_on_an_accusation_which_it_alone_heard_is_not_blamed`.

## Signed reports, and the roll call

**What was left.** A cheat could give one member a report in an honest witness's name. Everyone else then printed three honest names, and not the cheat's.
Reading the deadlines showed a second way, which needs no lie and which a firewall can also cause. The cheat withholds its greeting from one member. That member waits up to ten minutes in the roll call,
while the others go on, and after 30 s say in their own names that it "sent no pledge in time".

**Fix.** The witness signs its report with its voting key, over the roster and its own greeting, which is new in each attempt. A participant passes on only a report that it has checked, and names the sender of any other.
A report that arrives before its witness's greeting waits for that. A participant that hears a later round's message during its roll call waits only half a round more, and so names the absent one first.

| Option | Verdict |
|---|---|
| No signatures, and each relay appends its name | The cheat is then always in the list, but can pad it with any honest names |
| Sign over the roster alone | A true report about a member that was late in the first attempt would count in the second |
| Sign over everyone's greetings | A third party that greets differently would make honest reports invalid |
| Ignore a bad report | Its sender may be honest and have stopped, if the witness greeted differently. It would be blamed for its silence |
| Make each round as long as the roll call | A member that stops midway would be named after up to an hour |

**Tests.** `whoever_reports_in_the_name_of_another_is_named_by_everyone`, `whoever_replays_a_report_of_an_earlier_attempt_is_named_by_everyone` and `a_member_from_which_a_greeting_is_withheld_is_not_blamed`.
The first test of this page now signs its accusation, and asserts what it did before.

**Cost.** The message has a new format, so all participants need one release. A cheat can cut the roll call to 15 s, and is then named beside whoever was late.

**What remains.** A cheat can still say, under its own signature, that another was silent. No third party can tell that from true silence, so the message names both.
So does the message about a replay, since a witness that greeted differently looks the same.
In a founding of several subnets, only the public keys pass between subnets. So by reading, cheats who delay one subnet's roll call and then its rounds can still have another subnet find it late. A resharing has one subnet.
