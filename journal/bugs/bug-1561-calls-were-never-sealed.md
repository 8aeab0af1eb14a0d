# Bug 1561: an idle subnet that was short of CPU refused every call

**Found by** an engineer who ran the tests of real networks over and over on a machine at a load of 130, looking for one that had failed once in CI. Eight of about a hundred failed alike: a call got `Overloaded` from every node for 90 s, while blocks were certified ten times a second.

**Cause.** A node seals its batch just before the next block is due, and forecasts that one busy pace after the last block. Short of CPU, the busy pace stretches from 50 ms to 150. These networks have `idle_ms = 100`.
So each idle block came before the forecast, and put it off again. The calls never left admission, which refused them after three rounds. Any `idle_ms` below the stretched pace does this. The default of 1,500 does not.

**Wrong guesses.** Four runs at a load of 70 had passed, so we blamed that hour's changes to routing and to the client. Another key's call then went through twice, by luck, and we searched the classes of callers. Only printing the sealer's state showed it.

**Fix.** Calls that have waited for two rounds are sealed, whatever the forecast says. Keeping the idle pace above the busy one would have mended this case alone, and any other source of early blocks would bring it back.

**Test.** `calls_are_sealed_though_idle_blocks_come_sooner_than_busy_ones_would`.

**Cost.** A round that is over twice as long as forecast can have one more batch.
