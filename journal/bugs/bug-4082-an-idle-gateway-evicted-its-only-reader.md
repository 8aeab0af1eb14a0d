# Bug 4082: an idle gateway evicted its only reader

**How it showed.** A tester set `connections = 16000` and `buffers_mib = 64` under a limit of 1,024 files. Each of 64 workers got 1 MiB, and a read of 12 MB failed.

**The cause.** The threads were fitted to the buffers, and were then multiplied for their files.

**The fix.** A gateway does not start if one of several threads could not hold a frame of the largest size, which is 4 MiB. Raising the buffers in silence would have broken the operator's limit on memory.

**The test** is `a_gateway_either_has_all_that_it_is_asked_for_or_refuses_to_start`. It costs a call nothing.
