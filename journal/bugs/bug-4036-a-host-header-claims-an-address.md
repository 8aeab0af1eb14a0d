# Bug 4036: a `Host` header claimed any address

**How it showed.** A tester put nginx in front of a gateway, with `Forwarded: for=ADDRESS;host="HOST"`. One client, whose hosts ended in `;for=192.0.2.N`, took all 160 feeds, where it may have 10.

**The cause.** The header was split at each comma and semicolon, also inside quotes. An obfuscated port, an element without `for`, and an empty element each made a client count as the proxy.

**The fix** reads RFC 7239's grammar, from the end of the line. An element with two `for`s, or that is malformed, names nobody.

| Option | Why not |
|---|---|
| A library | Those that we know read from the start, which the client writes. A quote that it leaves open then swallows the proxy's element, or fails the whole line |
| Refuse every header with a quote | An IPv6 address must have them |

**The tests** are `nothing_that_a_client_writes_changes_its_address`, with 6,561 texts in four places, and new rows of `only_what_a_listed_proxy_has_added_is_believed`.

**What no parser can do.** If a proxy copies a `Host` with quotes and does not escape them, the result can be a valid header with a further element. The manual says so. It costs a call nothing.
