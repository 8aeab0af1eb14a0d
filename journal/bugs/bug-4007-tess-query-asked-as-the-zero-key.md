# Bug 4007: `tess query` answered for another user

**Found by** two testers. A query of "my balance" gave 0 where `tess call` gave 500, and 999,999 after a stranger had deposited with the all-zero key.

**Cause.** The command opened a session "to look", whose client had a seed of zeros. That key became `cell::caller()`, and `--key` was ignored.

**Fix.** A query takes the key that a call would. A user without one gets a random key, which is what a first call would make, and no file is written. Every session that only looks now has a random key, so no fixed key can become a caller again.

**Test.** `tess_asks_as_its_user_and_without_a_key_as_nobody_in_particular`.

**Cost.** A `user.key` that belongs to someone else is now an error for a query, as for a call. Making the key, as `tess call` does, would have failed in a folder that can only be read.
