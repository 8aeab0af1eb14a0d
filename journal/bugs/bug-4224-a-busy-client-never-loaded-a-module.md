# Bug 4224: a busy bridge on a modest link never loaded a module

**Found by** a tester. With 100 calls a second on a link of 30 Mbit/s, every request for a cell with a module of 700 KB got 503, while the bridge fetched that module again and again.

**Cause.** The row was read in the name of the bridge's one client. Each outcome that came meanwhile raised that client's height, so the row counted as overtaken.

**Fix.** A module never changes, so its read keeps the floor that it began with. TypeScript had the same fault.

**Tests.** `a_module_is_read_though_its_user_never_stops_seeing_newer_heights`, and "a module is read once" in `queries.test.ts`.

**Cost.** None.
