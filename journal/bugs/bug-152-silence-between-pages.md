# Bug 152: a watch of several pages was not marked as stale if the silence began between its pages

**How it showed.** A tester of the clients paused every node and gateway under two watches of a busy cell. The one of 2 KB was marked after 5 s, and the one of 600 KB not after 25 s.

**Cause.** The TypeScript watch waited for the pages of an update with no limit, and the timer of rule F8 ran only while it waited for an update. A long read also kept its first page's freshness, however long the others took.

**Fix.** The pages are read beside the watch's one wait, which always has the timer. An update whose row shows that the cell has run nothing needs no pages. A read whose pages took over 5 s is confirmed by its row or marked as stale, in Rust too
([bug 146](bug-146-long-reads-overtaken.md)). A Rust subscription has only one page, and the driver's buyers have no subscriptions.

**Test.** "a long watch says that its state is stale when the silence begins between two pages", seen to fail without the fix.

**Cost.** A watch of a changing cell whose pages take over 5 s is always marked as stale.

**Independent attack.** Under pauses and kills, no large watch showed a state as fresh for over 5.2 s. The bug comes back while a watch fetches an upgraded cell's module (since fixed: see [bug 144](bug-144-decoded-by-another-module.md)).
