# Bug 4057: in a rush, an outbox never posted its highest ids

**Found by** a tester. Of 2,000 waiting orders, about 100 were unposted after 8,000 charges.

**Cause.** Each scan began at the lowest id, and new entries with low ids took all the room that had come free.

**Fix.** Half of the room for first posts goes to the lowest ids, and half only to those from where the last scan ran out of it. A first post without room no longer holds up repeats.

| Other option | Why not |
|---|---|
| Only go on from where the last scan stopped | Gatehouse's ids rise with time, so in a rush the scan would never wrap round to a late one |
| Post in the order in which entries were first seen | Each scan would have to read the whole backlog before anything more was posted |

**Test.** `the_highest_ids_are_posted_while_lower_ones_keep_coming`.

**Cost.** In a long backlog a scan reads as far as the turn has got.
