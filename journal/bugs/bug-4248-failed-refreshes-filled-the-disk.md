# Bug 4248: refreshes that failed filled the backup's disk

**Found by** a tester.

**How it showed.** A backup of 48 MB was on a volume of 178. Three refreshes lost their source half way, and each left 34 MB. Every later one then ran out of room. Refused refreshes leaked too.

**Cause.** Each run's partial trie stayed in the manifest, and only a success cleaned.

**Fix.** A copy begins by giving up all but the largest partial trie, and cleaning. So a long first backup still goes on where it stopped. A refresh that is refused, or that runs out of room, gives up that one too.

**Test.** `a_copy_that_fails_again_and_again_keeps_one_try_and_can_give_that_up_too`.

**Cost.** A refresh may fetch again what only a smaller partial trie had. A refused one still fetches the other chain's state before it can tell.
