# Bug 765: a repeated ceremony for an added subnet left its nodes without seats

**Found by** the tester of epochs. Everyone deleted `identity.json`, as `tess` asked. The second ceremony succeeded, and each node logged that it had no seat.

**Cause.** The key folder never replaced a `subnet-N.json`. That is right for `tess reshare`, which knows a subnet's present members and not its founders. But the ceremony and `tess found` used the same function.

**Fix.** Those two know each added subnet as it was founded, so they replace the files. They replace all of them, since the number of an abandoned ceremony may have gone to another subnet since.
The message that asks for the identity to be deleted also names the data of a node that was started with it.

**Tests.** `a_newcomer_takes_a_seat_of_an_added_subnet` now abandons a ceremony first, and `founding_replaces_the_keys_of_an_abandoned_ceremony` covers a key folder that is elsewhere. **Cost.** None.
