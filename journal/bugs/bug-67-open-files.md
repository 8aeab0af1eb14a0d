# Bug 67: under a low limit on files, a stranger used them all up

**How it showed.** Under `ulimit -n 1024`, idle connections to a node's API and peer ports took every file. A busy node would have stopped
when it next opened one.

**Cause.** Only the API's ordinary places were fitted to the limit. The peer port's 512, the admin port's 256 and the reserved addresses'
places were not in the sum.

**Fix.** A node sets aside 256 files for itself and three for each node of the network. `Limits::fit_into` lowers all places of all its ports in
proportion until they fit into the rest, and the node logs a warning if it had to. A gateway counts its reserved places in the same way.

**Tests.** `a_stranger_at_every_port_leaves_a_node_files_for_its_disk_under_a_low_limit` counts a real node's files.
`all_ports_fit_into_the_files_with_their_reserved_places` has the arithmetic.

**Cost.** Under a low limit there are fewer places for handshakes and for named gateways. The ports always get an eighth of the files, so a limit
that is too low for a node's own links is still too low.

**Independent attack.** Nothing was found beyond what this page admits. For 20 s, 750 addresses dialled a real node's API and peer ports and both ports of a gateway, which were paused three times so that dials came in bursts.
With a limit of 1,024 files neither had over 786 open, and with 600 not over 362. Both answered afterwards. A gateway sets aside 512 files, so by reading, a limit near that leaves it next to no places.
