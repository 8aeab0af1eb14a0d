# Bug 710: four cut links of sixteen stopped a stream

**Found by** the tester of consensus and streams.

**How it showed.** With only the links from node i to node i of two subnets cut, no message crossed in 60 s.

**Cause.** A partner was blamed only once its slice had come by another way, so nobody asked a backup. Probes went only to partners, so the destination never learned that anything waited.

**Fix.** Rule `streams.search`. A node whose probes bring no acknowledgement also probes the other nodes in turn. Either end then asks the other's nodes in turn, and keeps the one that answers.

| Option | Verdict |
|---|---|
| Probe the backups, and ask them | Reasoned: they are f fixed nodes, so eight cuts of sixteen would do the same |
| Ask whoever probes | Reasoned: each liar of each subnet could make a node hold 1.5 MiB. With one place for all of them, liars could keep it |
| Count the partner as failed | Reasoned: it is forgiven after 8 s, so each message of a quiet stream would wait for a new search |
| **Go round all nodes, in the asker's own order** | Built. It adds one link for each subnet |

A node that the search leaves has its credit withdrawn. Otherwise a subnet that comes back from an outage would send its backlog from every node to every node.

**Two mistakes in the first try** came up through a test that leaves one link of 49. Only streams with a head in the state were reviewed, and a stream has none before its first slice. And a search that began for a late acknowledgement wandered off the one node that worked, so it now goes back to the last that answered.

On real processes the script's call is answered in 7.4 s. With one link of 49, in the simulator, the first call takes 38 s, and the next two 0.7 and 1.2 s.

**Cost.** While a subnet is down and slices wait for it, each node dials two more of its nodes every few seconds. A liar's probes can cause one request in 2 s.

**Tests.** `a_stream_moves_whichever_four_of_its_sixteen_links_are_cut`, `one_link_between_two_subnets_is_found_and_kept` and `one_probe_from_a_stranger_has_every_node_asked_once_and_leaves_none_with_credit`.
