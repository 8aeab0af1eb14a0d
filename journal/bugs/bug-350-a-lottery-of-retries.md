# Bug 350: a short backlog gave long waits

**How it showed.** `onsale --subnets 1 --nodes 4 --scale 0.5` fell 19,000 calls behind in its first second, which is 0.6 s of work. The slowest holds took 5.1 s.
With 13 nodes a backlog of 4.5 s gave waits of up to 19 s.

**Cause.** [A pool's refused calls](../one-queue.md#repeats) were meant to wait oldest first. But they joined that queue only after a pause, which doubled with each refusal,
and new calls were held back only while the queue was not empty. The budget allowed one and a half repeats for each answer, so the queue stayed empty until three in five
copies were being refused. Until then the backlog sat in the pauses, and one call in a hundred lost nine times in a row. We found three lesser causes by reading:

- Refusals come in bursts, so the hot section had eight in a row whenever the subnet was full, and lost its turn.
- A refusal counted against its replica once another answered the call. So an overloaded pool came to doubt all but five replicas, each of which admits only its part.
- A call that had waited in the queue taught the pool nothing about waits, and could not be hedged for 5 s.

| Option | |
|---|---|
| Nodes hold calls for seconds, and refuse none | Reasoned about. A client cannot tell that from a replica that swallows calls, so it hedges |
| One window for each tenant, which a refusal narrows | Reasoned about. Liars who refuse two calls in five would close it for everyone |
| Believe only a call that f + 1 replicas have refused | Reasoned about. That signal is rare until half of all copies are refused |
| **Credit for each tenant at each source** | Chosen. A source earns credit only by its own answers, so a liar closes only its own window |

An answer earns 1.25 while its source is full. A fifth of the copies are then refused, and go back to the head of the line at once.

**What we got wrong.** At first a call that lost its turn paused as if all its earlier copies had paused too, which left 1.03% of the model's calls over 1.5 s late. And a lone call
was sent 18 times in the time in which it should go out ever more rarely. A pool with 16 requests or fewer now only pauses.

On real nodes, a sale that fell 5 s behind had a median of 5.3 s in its last second, and its longest hold took 6.4 s. The first such run was worse than before the change: authors' batches were uneven, and blocks
turned a quarter of their calls away. The model showed one cause, which was that each call went to its favourite replica until that had no credit. A burst is now spread over the sources with most credit.

**Tests.** The client's `a_shortage_of_a_tenth_keeps_hardly_any_call_waiting_longer_than_the_backlog_takes` and `replicas_that_falsely_say_that_they_are_full_do_not_slow_the_calls_to_the_others`.
