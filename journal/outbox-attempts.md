# An outbox is delivered in attempts that only a scan begins

**Current.**

Bugs 829, 845, 846, 1020 and 1034 had one cause. A scan copied all that it knew of an entry into a task, which then retried by itself for ever, and held one of 1,024 places.

| Option | Why, or why not |
|---|---|
| Keep the tasks, and refresh each thing in them | It leaves 1034, unless there is a task with a value for every entry of any outbox |
| Post only straight from a scan | Simple, but 32 places and ten scans a second allow 320 posts a second |
| A cursor that goes round the outbox | With a backlog, new entries are no longer posted oldest first |
| **A scan begins one attempt, which reads each thing when it uses it** | Chosen |

Between attempts an entry has only its next time and two counters. First attempts and repeats each have 1,024 places. A scan stops once the first kind is full and it has passed all that it knows,
so a backlog costs no more to read than before. When due repeats find no room, those that fall due later wait for them; the first draft let the oldest 1,024 take every turn.

These options were reasoned about, and not measured.
