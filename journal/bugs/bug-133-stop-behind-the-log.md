# Bug 133: an upgrade could stop below saved calls

**How it showed.** In seed 13301001 a node that miscomputed signed two headers at one height. All clocks of its subnet had stepped ahead, and a stop was then set for a time that the chain had already passed.
Without any faulty node, the same steps made every node report that it had stopped at height 8, with calls saved up to height 13. The next release would have discarded those.

**Cause.** A new `stop_at` was compared with the clock and the checkpoint. After clocks that ran ahead are set right, the log can be later than both.

**Fix.** A node that is given a new stop also reads its log, and refuses a stop that is less than 10 s after any block there.

**Test.** `upgrades::a_stop_that_the_log_has_passed_is_refused`, which failed first. The seed passes too. It has not been run on real processes.

**Cost.** The log is read twice at a start with a new stop. While the chain is dated ahead, the operator must name a later time.

**Independent attack.** Thirty random stories set, moved and removed stops on some or all nodes, among clocks that ran ahead, power cuts, absences, and up to f wiped or rewound disks. Whenever n - f nodes said that they had stopped, one of
them had every certified height. After each story a sound stop was accepted, and once reached it outlasted a power cut and could be moved. A node that was away while the others passed a stop does accept it, but at most f can, and the others refuse.
