# Bug 897: a passkey whose client wrote other JSON never worked

**Found by** the tester of the box office.

**How it showed.** With `\/` for `/`, or with sorted members, a passkey was added and then always got `Mismatch`.

**Cause.** The SDK compared the first bytes of `clientDataJSON`.

**Fix.** It parses the JSON with `serde_json`, and compares `type`, `challenge`, `origin` and `crossOrigin`.

**Test.** `a_passkey_whose_client_escapes_slashes_signs_in`, beside the wallet's tests of wrong approvals.

**Cost, and what else was considered.** Every cell's first build compiles `serde_json`, and a module that checks passkeys is larger. Having a passkey approve its own adding would only have refused it earlier. A scanner of our own would be smaller, but it would guard logins. Cells that are deployed keep the old check until they are built again.

The parser is now `hifijson`: see [bug 1781](bug-1781-cells-no-longer-compile.md).
