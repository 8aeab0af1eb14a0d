# Bug 4340: busy gateways keep a client from the replicas for longer than a call's wait

**Found by** a reader of the client policy.

**How it shows.** If every gateway answers `Overloaded` or `Unavailable`, a client turns to the replicas after 2 minutes. A call's default wait is 30 s, so it ends as unknown beside healthy replicas. It is kept, and can be sent again.

**Cause.** Rule `sources.replicas`, on purpose. A client cannot tell lying gateways from those of a real rush, in which a crowd would overrun the replicas.

**Not tried.** A shorter patience sends that crowd to the replicas in every overload of over 30 s, so it needs the drills of a full crowd first. A small random share of the clients could go sooner, but that would serve only those.

**Test.** "open bug: beside three gateways that say they are busy", in `cuts.test.ts`.
