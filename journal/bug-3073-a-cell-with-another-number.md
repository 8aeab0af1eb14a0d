# Bug 3073: an outbox whose cell gets another number charges again

**Found by** reading, while [payments were given names](named-payments.md). It is open, and has no test.

**How it shows.** A restore loses the creation of a cell that has an outbox, such as a family's member, after one of its entries was paid. The calls are sent again, but other creations were lost too, so the cell gets another number.
The entry has the same name, and is posted under another `Idempotency-Key`.

**Cause.** The bridge's key covers the cell's id, since two cells may give one name to different payments.

**Options, none built.** The key could cover the cell's name in the catalog, which a second creation keeps. Entries that are already stored must keep their keys, and their ids have no bit to spare, so the bridge needs another way to tell the two kinds apart.
The module's interface could say which kind an outbox's new entries are, with a row that marks the older ones. A cell that is deleted and created again under its name must still get new keys.
