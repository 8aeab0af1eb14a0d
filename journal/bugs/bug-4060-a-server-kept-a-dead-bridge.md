# Bug 4060: an extra server kept a dead bridge's address

**Found by** a tester, in a container that reaps no orphans.

**Cause.** It read the bridge's file again only once that process id had gone.

**Fix.** It also does so after any request that fails on its connection.

**Test.** "a server finds the folder's new bridge once the old one refuses its connection".
