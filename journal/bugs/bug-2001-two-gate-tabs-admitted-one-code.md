# Bug 2001: two tabs of a gate both admitted one code

**Found by** the tester of the clients.

**How it showed.** A copy of a code was scanned in a second tab while the first said "Wait". Both showed the large "Admit".

**Cause.** The fix of bug 1524 took up the other tab's call, and the rule against sending one code twice then took it for this scan. A tab that was opened meanwhile did the same with no scan at all.

**Fix.** A tab notes the ids of its own calls in `sessionStorage`, until their verdicts. Only those get the large signal, are counted, or stand for a repeated scan. Any other is listed, as "scanned in another tab".
By reading, that also covers a call which comes back from the disk after a crash, unless the browser restores the note too.

**Not chosen:** noting the code in place of the call's id. A tab that is reloaded before it has signed would then take another tab's scan of that code.

**Test.** "of two tabs that scan one code, only one admits, and a new tab only lists their scans".

**Cost.** If a tab is closed during a check and the code is scanned again in a new one, the signal says "Already used", and the line below it has the "Admit". So it is with a scan that a page of version 14 left.
