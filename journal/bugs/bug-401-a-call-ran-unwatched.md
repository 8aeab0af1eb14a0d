# Bug 401: a call ran, and nobody was told

**How it showed.** In `drill overload`, a client verified an outcome 28.8 s after the block that held it.

**Cause.** We found this by reading, since that run's record was not kept. A node could hold two copies of a call from one connection: in two batches, or one in a batch and one in the state as an early call.
When a block turned either away, the node told the client, and stopped watching. The other copy then ran. The client had put the call in its line of retries, and learned the outcome only when its turn came.

**Fix.** A node counts the copies that it has taken. While one may yet run, it reports a refusal and goes on watching.
Watching after every refusal would be simpler. But under overload, calls that go on to other nodes would hold their places here for a minute.

**What we got wrong.** At first a dropped early call counted as one of the node's copies, though it may have come through another node. In the next run one call of 2 million, an early one, was still 22.8 s late.
So a drop now ends no watch.

**Test.** The replica's `a_client_hears_the_outcome_of_its_second_copy_after_the_first_was_turned_away`.
