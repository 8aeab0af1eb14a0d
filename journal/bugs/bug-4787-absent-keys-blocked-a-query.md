# Bug 4787: a TypeScript query of many absent keys blocked its thread, and gave up

**Found by** a tester, on real processes, as 4764.

**How it showed.** A query looked up 12,000 keys, downwards, none of which had a row. It took 100 s of CPU, held its thread for up to 4 s at a time, and ended as `Unanswered`.

**Cause.** The guess for a row that is not at hand is any other row of its map. Each of a run's 256 guesses searched the map's segments for one, and each absent key leaves a segment without rows.

**Fix.** A run searches once for each map. On a crowded machine the query then answered after 30 s, with 18 s of CPU, and held its thread for at most 0.7 s. The tester had measured 23 s for as many keys that have rows.

**Test.** "a run's guesses do not each search all that is known of absent keys".

**Cost.** None. Rust makes the same search, and is left alone, since it answered in 2 to 10 s.

**What is left.** Guesses reach only forwards, and a round takes 256. So a query that looks up over about 50,000 keys downwards uses up its 200 rounds, though no read depends on another. The tester saw that once, with 60,000.
