# Bug 66: a relay joined the links of two networks

**How it showed.** Two ceremonies on one roster give two networks with the same link keys. A relay without any key rewrote the hellos
between a node of each, and one took the other's messages for its neighbour's.

**Cause.** The version and the network were only in the hello, which is in the clear and was not bound to TLS.

**Fix.** They are also the name of the protocol that TLS negotiates (ALPN), and each end refuses a link on which that name was not agreed.
The hello stays, so that a mismatch can be named.

**Tests.** `a_hello_that_is_altered_on_its_way_does_not_link_two_networks`, and `a_peer_that_names_no_network_within_tls_is_refused` for
a node of an older version whose hello has been rewritten.

**Cost.** The handshake has changed, so nodes with and without this fix cannot link.

**Independent attack.** Nothing was found. A relay between two nodes' links rewrote the network in TLS's first message as well as in the hellos, and then the caller's name in a hello. No message got through either way,
and one did when it changed nothing.
