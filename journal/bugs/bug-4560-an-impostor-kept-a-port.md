# Bug 4560: a drill's impostor still had the port when its node was started again

**Fixed.** Found by a run of CI on a loaded machine. In the drill `hostile`, node 0.0 exited with "127.96.54.61:7101 is in use".

**The cause** was in the drill, and the node was right to refuse. In the last turn, `lying-replica`, the trace kills node 0.0 and an impostor listens on its API port. The turn ends with the trace. The sale's director then starts every node that is still down, once no call is waiting. Nothing put the two in order: the impostor left when the attackers' runtime got to its timer, and on a full machine a new node could bind sooner.

The log misleads. It shows "listening" and then the error, as if one process had bound twice. Those are two processes, and the second failed before its first line. It got the peer port, which it binds first, so neither a process of the same node nor another network on that address was the holder. The attackers dial from 127.66.0.1 and 127.78.0.x, on ports that the system chooses.

| Option | Verdict |
|---|---|
| The node tries again to bind | It would hide an operator's real mistake, for a fault that is not the node's |
| The impostor leaves a little early | Still a race, and a shorter attack |
| Every sale repairs only after what plays beside it | It would change the course of every other drill |
| **This drill's sale does** | Chosen, as `sale::Options::repairs_after_beside`. The attackers return only when the impostor's task has ended, and its listener with it |

**The same mistake elsewhere.** No other drill listens on a node's address.

**The test.** `a_killed_node_is_started_only_once_its_impostor_has_left_its_port`, in the on-sale's `sales.rs`, keeps the port for 4 s after the trace. Without the option the node exits with CI's message.

**The cost.** None to the product. The drill's limits, attacks and seed are the same.
