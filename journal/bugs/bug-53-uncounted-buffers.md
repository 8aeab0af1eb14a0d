# Bug 53: one address took a gateway past its memory limit

**How it showed.** One address opened 18,000 connections, each with an unfinished HTTP/2 head and an unfinished TLS message. The gateway
grew to 2.3 GiB, and counted none of it.

**Cause.** Rule K2 counted a request only once its head was whole. What TLS and the HTTP library held until then was counted nowhere, nor
were the 32 KiB that TLS holds for a client that does not read.

**Fix** (`crates/server/src/transport.rs`). Beneath TLS, a connection is charged for what has been read since TLS last gave data, and for a
buffer that has stayed large. It is charged for what TLS has not sent. The HTTP library does not say what it holds, and in HTTP/2 one byte
can become a field of a hundred. So an HTTP connection is charged the most that the library could have made of all that it has read. That
ends when it becomes a WebSocket. Honest HTTP connections now hold a charge for long, so an origin that holds a quarter of the whole loses its own first.

**Tests.** `requests_that_are_partly_read_count_against_a_gateways_buffers`, and the three after it, which try HTTP/2, HTTP/1.1 and TLS alone.
`an_address_that_fills_the_memory_loses_its_own_connections_however_young_and_small` has the order of eviction.

**Changed test.** The reproducer had 18,000 connections against 256 MiB, and allowed eight times that. It has 2,000 against 16 MiB, and allows
growth of three times that. Without the fix the gateway grows by 256 MiB.

**Cost.** With the default `buffers_mib`, a server keeps about 1,000 HTTP/2 connections open, or 2,700 of HTTP/1.1 that have each sent 24 KiB.
Beyond that the oldest are dropped, and their clients must connect again. WebSockets, which the shipped clients use, are charged nothing
between messages. What any connection takes by merely being open is bounded by their number, as before.

**Independent attack.** The first case was run again at its full size, 18,000 connections against 256 MiB: the gateway went from 24 to 125 MiB. By reading, the budget is now cheap to
keep full, since half a kilobyte of HTTP/2 is charged as 256 KiB. One address then evicts only itself. Five or more that keep dialling could also evict a subscriber whose queue
stays above the average for longer than their own connections last. That was not tried.
