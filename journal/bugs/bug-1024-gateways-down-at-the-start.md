# Bug 1024: a bridge that started while its gateways were down never worked

**Found by** the tester of the clients. On a machine that reaches only gateways, reads still got 503 a minute after they were back, while `tess call` worked.

**Cause.** A session chooses between nodes and gateways once, and takes the nodes if nothing answers.

**Fix.** Every 2 s the bridge checks that some subnet answers. If none does, and one does the other way, it changes to a second pool, which shares the first one's client and verifier.

| Option | Why, or why not |
|---|---|
| Take the gateways if nothing answers | It gives the same bug to a machine that reaches only nodes |
| Wait at the start until something answers | It leaves a bridge on gateways that go away later |
| Let the pool change its upstream | The count of sources and the trust in them are fixed throughout every request of several steps |
| Execute the program again | This was the first fix. It broke the connections of waiting requests, and so the finder's script |
| **Two pools, of which one is in use** | Chosen. Each step keeps the pool that it began with |

**Test:** `bridge::calls::a_bridge_that_can_reach_only_gateways_uses_them_though_they_were_down_at_its_start`.

**Cost.** A request for certificates every 2 s, on networks that list gateways. What is under way at the change waits out its timeout first.
