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

**A paused tab, again.** One that was paused while it saved a call or its end still held up the others' calls, and one that was saving anything held up a page that opened.
We had meant to use writes that read nothing and are committed at once. But a process can be stopped between the write and the commit, so that would only have made the wait rarer, and it needs a new format. Instead a tab does without a locked database.

- *A call* that has not got its lock in 0.5 s asks a spare database too, and so on up to seven. It is written, and synced, in the first that grants its lock, and the other attempts are aborted. The spares have the old format, a page that opens merges
  them all, and a call's end is written to each that has it. The key never goes to a spare.
- *A page that opens* cannot tell a locked database from a slow one, and after a crash a slow one may have the only copy of a call. So it skips one only on proof that there has been no crash since `localStorage` was restored: a shared Web Lock,
  which each page takes once it has its store and keeps while it is paused. The page then knows what an open tab knows. What it skipped stays on disk.
- *The key* is still chosen in one transaction on the first database. Once that is on disk, it is noted under a second name in `localStorage`, and a page that finds it there does not wait.

As before, a tab does not know of a call that a paused tab has signed but not yet stored, and may give its own the same nonce. Only one of them runs, and the other's tab says "Unknown".

These tests were seen to fail without the change: "nor does one that is paused while it saves a call of its own", "a tab that is paused while it saves a height does not hold up a page that opens" and its twin for a call,
"a purchase that went round two paused tabs survives a killed browser, and is then forgotten", and "a purchase that is made again while its first tab is paused is paid for once".
We also stopped a tab's process at random while it saved without a break. With the old store, 4 of 12 stops held up another tab's write and a page that opened until we ended them after 6 s. With the new one, none of 120 held up either for 0.6 s, though in 40 the stopped tab had the
old store. The key and every write were there after the browser was killed.

It costs a call 0.5 s for each locked database, and a page that opens as much. A disk that stalls for 0.5 s makes spares too, and they are never deleted. A page that holds a Web Lock may be kept out of the browser's back/forward cache.
A call in a spare is sent again on the next visit if only a tab that had not opened that spare saw its end, which is safe. Pages of the earlier release find such a call in `localStorage`, but cannot restore it after a crash. It stays on disk for the next new page.

**Still open.** A page that opens still waits for a paused tab's lock if no open page has the Web Lock: all are of an earlier release, or the site is not a secure context. We found no other proof that there has been no crash, since browsers may restore
`sessionStorage` and session cookies, and a time limit would hide a purchase from a buyer whose disk is slow. "expected to fail: a paused tab that has no Web Lock does not hold up a page that opens" shows it.
It also waits for a tab that is paused on a first visit, as it makes the databases or the key. To go on without that one could make a second key. And a call waits if all eight databases are locked.

**A further attack.** The spares and the Web Lock held under paused tabs, killed browsers, aborts and quota errors. But the note of the chosen key had made a new way to lose one. After both stores were emptied, a crash brought the old note back,
and that hid the new key for good (5 of 5). The database's answer now counts, and replaces the note. The note stands in only for a visit on which that answer takes over half a second.
"an older note of the chosen key does not hide the key that is on disk" shows it.
