# Bug 4802: a change that was called off began in a replay

**Found** by a tester of the fix of [bug 756](bug-756-activation-without-shares.md). A renewal waited for two members' shares, and `cancel-change` succeeded. All nodes then stopped, got the shares back, and started. The subnet entered the called-off epoch.
With a replacement, the leaver once erased its shares, and the subnet stopped.

**Cause.** The nodes replayed from a checkpoint between the activation and the cancellation. Each said that it was ready while the cancellation lay ahead in its own log. Execution honours a last block for a called-off epoch, since one may have been under way.

**Fix.** A member that finds its shares notes its finalized height, and says that it is ready once it has executed that. Making and voting need no rule of their own, since both wait for n - f such words.

| Option | Verdict |
|---|---|
| Speak only while nothing final is unexecuted | A busy subnet nearly always has such a block, so it might never change its epoch |
| Speak only while serving | It ties the rule to a phase that allows a node to trail |
| **Execute what was final when the shares were found** | Chosen. A cancellation that was confirmed before a member had its shares is then always seen first, if the member had it |

**Test.** `an_activation_that_was_called_off_does_not_begin_while_the_nodes_replay`, in the simulator.
On real nodes the tester's script showed the bug in 2 of 2 runs without the fix, and in none of 2 with it, once its calls burnt ten times the gas. With its own load, one run on a busy machine missed the bug.

**Cost.** Each word waits for the blocks that were final and not yet executed. Members that were ready before a cancellation can still outrun it, as the manual says.
