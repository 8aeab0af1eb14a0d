# Bug 143: the storefront lost a buyer's key, and with it tickets and money

**How it showed.** A tester of the clients found it in the real shop. After "Bought 1B" and a reload, the visitor was another buyer, and the seat stayed sold to a key that existed nowhere.
That happened in up to 3 of 15 first visits in two tabs, and whenever the browser was killed within a few seconds of a first visit.

**Cause.** The key was kept in `localStorage`. Each tab has its own copy of that and no lock, so two tabs each made a key and the later write won. And Chromium writes it to disk some 5 s late,
so neither the key nor a call was really "stored before it is sent".

**Fix.** `browserStore()` keeps a durable copy of `localStorage` in IndexedDB, where a change is one transaction. The storefront chooses its key in such a transaction, takes over one that an earlier page left, and
enrols only when it is on disk. A call is on disk before any tab can send it. Heights, nonces and the ends of calls are copied too, but nothing waits for them. When a page opens, the two copies are merged: the higher of
two numbers, and the calls of both. The page also asks the browser not to evict its data.

The other clients had a smaller form of it, which only a power cut shows. `folder()` did not sync its folder after it had named a file, nor did `tess` after it had made a key. They do now. No test cuts the power under them.
The driver's buyers store nothing.

**Tests.** "two tabs that open together on a first visit are the same buyer" and "a buyer's key and purchase survive a browser that is killed as the purchase is sent", both seen to fail without the fix.
"a key that an earlier page left in `localStorage` is taken over" holds the other side.

**Cost.** One synced write before a page enrols, and one before each call, in turn for calls to one cell. A call whose end was not yet copied when its page closed is sent again on the next visit, which is safe.
The storefront needs IndexedDB. A program that passes `localStorage` itself as its store still works, with the old weakness. A user who clears the site's data still loses the key.

**Independent attack.** The key and tickets survived 14 kills of the browser, and the loss of either of its two stores; each top-up that ran had its receipt. A tab that is paused inside a transaction holds up the others for a minute (see below).

**A paused tab.** The fix copied each new height in a transaction on the one object store, and a paused tab keeps its lock: in 2 of 1,772 pauses, another tab's hold took 58 s and ignored its signal. Heights and nonces now go
to a second database. The key and the calls stay where they were, and the numbers of the first database are still merged in, so nothing is moved. A call whose signal fires while it waits for the lock ends with `Unanswered`, and is never written.
"a tab that is paused while it saves a height does not hold up a call" and "a call that waits for its store ends with its signal, and is never stored or sent" were seen to fail without that. With the tester's pauses the hold then took 0.3 s. It costs a page one more database to open.
Storing has a default wait of its own, or a call whose checks were slow would now be dropped: "a call whose checks outlast the default wait still has time to be stored" failed without it.

**Still open.** A tab that is paused while it saves a call or its end holds up the others' calls, and one that is paused while it saves a height holds up a page that opens. Writes that read nothing would need no script while they
hold the lock, but they need a record for each call, which is a new format. "expected to fail: nor does one that is paused while it saves a call of its own" shows the first.
