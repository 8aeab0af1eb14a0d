# Bug 170: large replies made a restart of the subnet take over 5 s

**How it showed.** A tester of the core found it, on real processes with reads slowed to 250 or 500 MB/s. Clients got 16 KiB replies for 85 s, and then every node was restarted. The first answer took 7 to 9 s. With replies of 100 bytes it took 1.5.

**Cause.** A replica must know where each outcome of the last 90 s is. It read them all, replies included, before it listened. That can be some 3 GB.

**Fix.** A block whose outcomes take over four times as much as a list of their ids and places also writes that list, in table 34. A start reads the list in place of that block's chunks. So it reads about 150 bytes for each outcome at most, and 1 KiB for each block.

**Test.** `the_places_of_large_outcomes_are_known_without_reading_their_replies` fails without the fix.

**Cost.** It changes what a block writes: one more row, of 37 bytes for each outcome, and only if they are large. Outcomes of version 7 have no lists, and are read as before for their last 90 s.

**Independent attack.** A second tester reran the first case, which now answers after 1.3 and 1.0 s. About 13,000 resends got their first outcome across 33 power cuts and wipes.
