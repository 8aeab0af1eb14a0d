# Bugs 3540 to 3543: what a gateway's workers did badly

All four were known when [workers](../gateway-workers.md) were added, from reading and from running the tests of threads on workers.

| Bug | How it showed | Fix |
|---|---|---|
| 3540 | A worker that died ended its gateway, and so all the machine's connections | The gateway ends that worker's sessions, and starts another after 0.5 s. It exits only if ten in a row never run |
| 3541 | A worker that was stopped held up `/livez` and `/metrics` for ever. Its unsent proofs and its dials would in time hold up all others | A worker reports four times a second. After three silent beats it gets no dials, and after sixteen it is replaced |
| 3542 | SIGHUP reached only the gateway, which logged "reloaded" while its workers showed the old certificate for up to 5 s | Only the gateway reads the files, and it sends the certificate to its workers |
| 3543 | HTTP/2 connections were evicted while most buffers were unused, because a worker took newcomers until its *places* were full | A thread that holds over half of its buffers counts as full, while another has places and buffers |

**What a replacement meets.**

- Beats are counted, and not time, so a gateway that was paused with its workers blames none of them.
- It runs `/proc/self/exe`, since an upgrade may have replaced the program's file.
- It gets the certificate from the gateway. Passing SIGHUP on was the smaller fix, but then no worker could start while the files are broken.
- Its sessions have new numbers, so that a late answer to an old session reaches nobody.
- The gateway keeps the last totals of the old worker, so no counter falls.

**Cost.** An idle worker wakes four times a second. An address that fills half of a thread's buffers now gets a share of the next thread, which before took all of a thread's places.

**What remains.** For the 4 s until a stopped worker is replaced, its unsent proofs still count against the 4 MiB a thread that all may have waiting. A thread that hangs, in a gateway without workers, still hangs the gateway.

**Tests.** `a_worker_that_dies_or_stops_is_replaced_and_only_its_own_clients_are_lost`, `workers_present_their_gateways_certificate_whatever_the_files_hold`, `ordinary_http2_connections_use_the_buffers_of_every_worker` and
`an_absent_thread_gets_no_dial_and_one_that_is_short_of_buffers_only_if_all_are`.
