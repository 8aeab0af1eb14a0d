# Bug 844: a web page could read a bridge that had no token

**Found by** the tester of moves and the bridge. A page whose name had come to stand for the bridge's address read a sealed field in the clear.

**Cause.** Only `Origin` was checked, and a GET to a page's own site has none.

**Fix.** Without a token, `Host` must be an IP address, `localhost` or the name in `listen`. `Sec-Fetch-Site` would not do, since browsers do not send it to plain HTTP.

**Test:** `bridge::calls::a_bridge_without_a_token_answers_under_no_name_that_a_stranger_could_own`.

**Cost.** A server that reaches such a bridge by another name must use its address, or a token.
