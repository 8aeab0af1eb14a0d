# Bug 4074: the pages' smaller faults

**Found by** a tester in Chromium.

| What happened | Now | Test |
|---|---|---|
| A lost script left a blank page, and a lost style sheet stayed lost | The HTML has a link to try again, and the page asks for its style again. The storefront does both too, and the console has the link | "a page whose script is lost says so…", "the storefront and the console say so…" |
| `report` blamed an old release for an outage | It says so only if the cell lacks this release's items | `numbered-references.test.ts` has the second case |
| Going back repeated a card's refusal | [Bug 4025](bug-4025-going-back-gave-an-abandoned-card.md) | |
| The storefront's basket shrank in silence | It names each hold that has lapsed, for a minute | "a hold that lapses is told in view" |
| A gift to a closed page, or one that came back, was not announced, and a reload forgot holds elsewhere | The browser keeps the tickets and holds that it knew | "holds elsewhere, and a gift that came while the page was closed…" |
| A gift to a wallet that was down waited in silence | A notice comes after 8 s | "a gift that waits for its recipient's wallet is said to" |
| The basket covered a small screen, and a dead Buy looked live | It takes 45% of the height at most, and dead buttons are dimmed | "on a small phone a full basket leaves room…", "once the account has moved…" |
| A newcomer whose wallet was down waited in silence, and was then told that the shop was too busy | The page names the outage after 8 s | "a newcomer whose wallet is down is told so…" |

**What is left.** Once, after all gateways were frozen, woken and killed, a hold took 48 s. That has no cause yet. It did not repeat in twelve pages, with freezes of 8 to 20 s and up to 40 s between the waking and the kill: the slowest hold after the kill took 4 s.
