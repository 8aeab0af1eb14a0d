# Bug 3521: spills filled the index with dead twigs, and a cold row then took two reads

**Found by** counting the records of each prefetched key in [a replay](../cold-returns.md). Of the first 40,000 live rows, 8 took two records. Of the fourth 40,000, over half did, and 63% in the end. No answer was wrong.

**Cause.** The index takes twigs while it has room, and drops one only when a checkpoint replaces it, or at the cleaner's next survey. A spill added its twigs and took none out. A replay has few certificates, and so mostly spills.
The index was full within seconds, and each later twig was refused. Two more sources did the same on a node that serves: the spills of old pins, and the survey, which offered it every old version's twigs.
The dead twigs also took their room from the rows' cache: 96 MiB of 128, where the live ones need 74.

**Fix.** The index follows the newest version that has been written, whether by a checkpoint or a spill. Writing that takes the replaced twigs out. An older version's twigs are not offered to it, by a write or a survey.

A twig that replaces a spilled one is written whole. A delta needs its base on the disk, and the cleaner keeps only what the manifest or a held version reaches. So the files are as they were, except that the first checkpoint after a spill has no deltas.

**Gain.** In the same replay, 2,700 of 969,000 records were twigs, where about 270,000 of 1,279,000 had been.

**Its cost.** A survey reads an old version's twigs twice, if it goes on to clean.

**Test.** `a_cold_row_takes_one_read_however_many_versions_have_been_spilled`.
