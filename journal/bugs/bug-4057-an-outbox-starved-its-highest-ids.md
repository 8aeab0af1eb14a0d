# Bug 4057: in a rush, an outbox never posted its highest ids

**Found by** a tester. Of 2,000 waiting orders, about 100 were unposted after 8,000 charges.

**Cause.** Each scan began at the lowest id, and new entries with low ids took all the room that had come free.

**Fix.** Each scan reads the whole outbox. Half of the room for first posts goes to any entry, and half only to those that had been found when the present turn began. The next turn begins once all those have been tried. A first post without room no longer holds up repeats.

| Other option | Why not |
|---|---|
| Go on from where the last scan stopped, with all the room or half | We built the second. Its test failed: ids that rise with time, as Gatehouse's do, keep arriving just ahead of that place, so it never reaches a higher one |
| Give all the room by turns | Nothing would be posted while a scan passes a long stretch of newer entries |

**Test.** `the_highest_ids_are_posted_while_lower_ones_keep_coming`.

**Cost.** A backlog is read over and over, at 10,000 entries a second, and the bridge remembers each entry's key, as it did for entries that fail.
