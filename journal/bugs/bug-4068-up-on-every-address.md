# Bug 4068: `tess up --host 0.0.0.0` was ready, and no other machine could use it

**Found by** a tester.

**How it showed.** The network file listed 0.0.0.0, so each client dialled itself. Another machine's address failed after 180 s, and stayed in the folder.

**Cause.** Nothing checked the address.

**Fix.** Before it creates anything, `tess up` refuses an address that cannot be dialled, or at which it cannot listen.

**Test.** `a_local_network_listens_where_it_is_told_and_is_resumed_only_there`.

**Cost.** None.
