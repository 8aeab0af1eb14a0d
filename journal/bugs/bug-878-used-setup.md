# Bug 878: a used `setup` id let a stranger change a buyer's address

**Found by** the tester of the box office. With that id from a proxy's log and the buyer's public key, `POST /api/enrol` replaced the address by which the organiser decides on a restore.

**Cause.** The device signed only the cell's name, and a setup worked any number of times with any contact.

**Fix.** The device also signs the setup and the contact. The office changes an account only with that signature. Recording used setups in the cell was the other way, but it would not cover those that deployed events have used already.

**Test.** "a setup's id and a buyer's public key do not change that buyer's address".

**Cost.** The server checks one more signature for each join.
