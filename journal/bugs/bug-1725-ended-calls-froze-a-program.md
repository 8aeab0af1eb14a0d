# Bug 1725: a short suspension froze a TypeScript program

**Found by** the tester of the clients' fixes.

**How it showed.** A program made 20 calls a second while its tenant was suspended and one gateway paused. Its event loop then spun for minutes. Version 13 has it too.

**Cause.** A call sent each earlier one first, and each of those did the same. Only waiting at the source stopped that recursion, and a call that has just ended never waits. So k calls that ended in one frame cost 2^k steps.

**Fix.** There is no recursion. The list of earlier calls is whole and in order, so one pass does it. Returning early from an ended call would have been enough here, but the bound would then rest on every other call staying at its source.

**Test.** "a call passes once over the earlier ones, though they have just ended" counted 16,385 passes for 16 calls, and now one. **Cost.** None.
