# Bug 4087: an erased buyer's page showed the card, and an offline console blamed the network

**Found by** a tester in Chromium.

**Cause.** The page names the card from its own notes, and nothing in the cell showed an erasure. The console took every silence for the other side's.

**Fix.** `forget` first marks the buyer in the cell. The page then says so, drops its notes and disables Pay, until a card under a new key removes the mark. A console that reaches no node and no gateway says that, and calls their health unknown. The first fix still called the gateways down, and on the browser's return blamed whatever had not been asked again yet. The console now forgets that silence.

**Rejected.** Removing the sealed rows: the cell tells a new sealing key by the old row, and so knows whose declines not to count.

**Tests.** "an erased buyer's page shows no name and no card, until another is given", "a console that can reach nothing says so…", and in Chromium "a console whose browser is offline for a while…".

**Cost.** That a numbered buyer has been erased is public. A page's watch has its seventh and last range.
