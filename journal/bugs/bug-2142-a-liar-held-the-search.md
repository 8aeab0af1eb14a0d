# Bug 2142: a liar could hold the search for a working link

**Found by** the tester of the fix of [bug 710](bug-710-cut-partner-links.md), by reading.

**How it showed.** In a test of the receiver, a liar renewed its credit with probes and answered with forged slices. The honest node was never asked. It was not tried on real processes.

**Cause.** Any answer from a partner or from the asked node ended the search, before it was even inspected.

**Fix.** Only a stream that moves ends the search. A well-formed answer gives the present step its longest wait, 8 s, once.

| Option, each only reasoned | Verdict |
|---|---|
| Count an answer once it is inspected | Inspection checks no signature, and an old slice passes too |
| Count it once it is verified and useful | A liar can follow it with a false one, which drops both, and begin again |

**Cost.** A liar can make a step last 8 s. An honest node's slice is dropped, and asked for again later, if no block moves the stream within that step.

**Test.** `a_liar_that_keeps_answering_does_not_hold_the_search`.
