# Bug 3051: a gateway that started beside a slow subnet never served

**Symptom.** With `tess up --rtt 1500` a call through the gateway failed, where version 15 took 16 s. With `--rtt 3000`, `tess up` never became ready. By the cause, any subnet that takes over 5 s for a call, as in an overload, would do the same to a gateway that has just started.

**Cause.** A pool's request for [the time](../time-call.md) ended with the last read that waited for it, and a gateway's own reads wait 2 or 5 s. So each answer came to a request that had been given up, and the next salt was just as slow.
The gateway's probes waited for the time too. It saw no new height, took the subnet for stalled, and so refused calls, which need no time.

The test of a very slow subnet missed it, since its gateway starts before the delay does.

**Fix.** A request that a source still holds lasts its full minute, whoever has stopped waiting. It keeps the reads' deadline until then, since a search among many gateways paces itself by that. Probes do not wait for the time.

**Tests.** `the_time_is_learned_though_every_read_gives_up_before_its_answer` failed without the fix. `a_gateway_that_has_yet_to_learn_the_time_passes_calls_on` covers the probes.

**What the time costs.** Seconds for `tess call counter add 1` on four nodes of `tess up --rtt`, one run each on a crowded machine:

| Round trip | Version 15 | Version 16 | Version 15, by a gateway | Version 16, by a gateway |
|---|---|---|---|---|
| 300 ms | 3.0 | 4.4 | 2.9 | 4.0 |
| 1,500 ms | 15.0 | 21.9 | 16.0 | failed, and 22.7 with the fix |
| 3,000 ms | 29.2 | 41.5 | 28.6 | failed, and 42.2 with the fix |

So a command takes about four round trips more, once for each subnet, and that is why the test of a very slow subnet is long. At 300 ms none of 24 reads of an idle subnet was marked as stale.
