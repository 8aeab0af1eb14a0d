# Bug 18: tickets vanished from a full account

**How it showed.** A user with 8,000 tickets gave 200 away while 200 others arrived. His gifts were undone, the account no longer fitted in one stored value,
and the step that took them back trapped. 8,187 tickets were left for 8,200 sold seats.

**Cause.** The wallet kept room for seats that were being bought, but not for tickets that were away as gifts and might come back.

**Fix.** It counts those in the map `giving`, from a gift's first step to its last. A buy or an incoming gift needs room beside them. The count is not in the
account, so accounts that are already stored, and the clients that read them, stay as they are.

**Test.** The wallet's `cut_short::gifts_that_are_undone_find_room_in_a_full_account`.

**Cost.** One more read for a buy, and three reads and two writes for a gift. A gift's first step now stores a few bytes, so it fails, and changes nothing, when the tenant's
storage is full. The price of the shop's calls was not measured again.

**Independent attack.** After each of 399 random stories, with 3,328 gifts of which 767 succeeded, `giving` was empty and the tickets added up. By reading, a gift that began under the
old module is not counted, so the bug can still strike during that one upgrade.
