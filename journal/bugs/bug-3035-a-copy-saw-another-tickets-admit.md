# Bug 3035: a copied code saw another ticket's "Admit"

**Found by** a tester who read [bug 3061](bug-3061-a-gate-refused-its-own-admission.md)'s fix.

**How it showed.** The camera saw ticket A, ticket B, and within 3 s a copy of A. The signal still said "Admit", for B.

**Cause.** A code that has not been gone for 3 s is not scanned again, and so it left the signal as it was.

**Fix.** When the camera sees such a code, and it is not the last scan's, the signal says "Scanned already" until the next scan. Every verdict is then in the list, including one that comes later.

**Rejected.** Scanning the code again would turn a printed page's admissions into "Already used", which was bug 3061. Showing the code's own verdict again would give its copy an "Admit".

**Tests.** Both of `turnstile.test.ts`, which feed frames on a set clock. Without the fix each gets "Admit".

**Cost.** If two codes are in view in turns, staff read their verdicts in the list.

## A copy that directly follows its original

That still saw the ticket's own "Admit" for what remained of its 3 s. The camera cannot tell a copy from the original, but it can see a gap. An admitted code that a frame has lacked, and that comes back 0.4 s or more after its last frame, now gets "Scanned already". So does one that was typed.

A code that is lowered while its verdict is awaited keeps its one "Admit". A shorter gap is taken for a frame that could not be read, so two phones that are swapped within it still look like one.

**Tests.** The last three of `turnstile.test.ts`, and in Chromium "a copy that the camera sees straight after its original…".

## Why no rule ends it

The gate's only input is its frames. "A, nothing, A" is what one ticket gives when a frame is blurred, and what a copy gives when it is swapped in. A copy that is slid over its original gives "A, A". So any rule that refuses the copy also takes "Admit" from an honest holder in the same frames. A code that changes with time does not help, since a copy of the ticket's secret changes too. The cell still admits the ticket once, and the gate counts and vibrates once.

"open bug: a copy that replaces its original within 0.4 s…" shows it.

## A second reader

A reader who had written none of this looked for a fix, and agrees that there is none. Two tests give the gate the very same frames: in one an honest holder must keep "Admit", and in the other a copy should lose it.

| Tried | Why it fails |
|---|---|
| Use the code's place and size in the frame | A copy that is slid over its original has the same ones, and an honest hand shakes |
| End "Admit" at the first frame that lacks the code | Blurred frames are common, and "A, A" is left |
| Have the ticket answer a challenge | Its owner can give the copy the secret, and printed tickets would stop working |
| Have staff tap for each person | They could only tap on the one "Admit" that they already see once |

The copy gains nothing by being one. "Admit" stays for 3 s whatever the camera lacks, so a blank screen would see as much of it. No second admission begins: there is no "Wait", no vibration, and the count and the seat stay the same.
