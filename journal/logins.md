# Logins and sealed fields

**Partly replaced:** comparing `clientDataJSON` as a prefix is now [parsing it](bugs/bug-897-passkey-with-other-json.md).

**The problem.** A new device was a new buyer. The recovery code of [bug 246](bugs/bug-246-a-browser-deletes-the-only-key.md) copies the secret key, so nothing could be revoked. A reviewer who checked a passkey with the
crate `p256` got 317 KB of code, where a module may have 256. And a new key read every e-mail address, while one that had been overwritten was still in the nodes' files 80 s later.

The options were weighed by reasoning. Only the chosen ones were built.

## Passkeys

| Option | Verdict |
|---|---|
| The bridge takes an OpenID token, and binds the device's key | The tenant's server could then give any account away |
| Passkeys sign the calls | A prompt for each hold, and a P-256 check for each call on every node |
| **A passkey approves a session key, and the cell checks that** | Chosen. Calls do not change, and a sale pays nothing |

The first design signed the user's number and a counter of the account's. But a new device learns its account only from the passkey that the user picks, after the challenge is fixed. That meant two prompts, or typing a number.
So the challenge names no account, and the expiry does the counter's work: each must be later than the last.

`clientDataJSON` is compared as a prefix, which WebAuthn specifies for verifiers without a parser. Its recipe also demands `crossOrigin`, which some browsers leave out, so that is only refused when true.

A new key has no pass, so it cannot call `sign_in`. A pass for any key that asked would let strangers hold seats. So the session key is an argument, which the approval covers, and the shop carries it.

Adding a second passkey needs the first. Otherwise a stolen session key could add its own, and outlast any revocation. The price is that a holder who loses the only passkey cannot add another.
Session keys are not made non-extractable, as was first planned, since the recovery code is the key.

## Sealed fields

| Option | Verdict |
|---|---|
| One public key for the tenant | Nobody can be erased |
| A symmetric key for each person | The server must authenticate a browser before it hands that out, so it needs a login of its own |
| Keys derived from one secret | Nothing to store, and so nothing to destroy |
| **A key pair for each person, and HPKE** | Chosen. The half that browsers get is public. Its price is that a browser cannot read its own field back without asking the tenant |

HPKE is `rustls`'s in Rust and `@hpke/core` in pages, and the browser's test has one open what the other sealed. A `Sealed<T>` is described with an array of no `T`s. So replicas guard `T` across upgrades, and tools decode it,
with no change to the format of descriptions.

## What it costs

The wallet's module grew from 79 to 123 KB, and the storefront's script from 154 to 191 KB. A sale's call reads and writes the same rows. But the compiler now lays the wallet out otherwise, so
`gatehouse/onsale/benches/execution.rs` with `0.125 4 100 1 1` takes 26,454 gas a call where it took 26,367, or 0.3% more.

These were timed on a machine at a load average of about 100, at a round trip of 30 ms.

| | Small | Ten times as large |
|---|---|---|
| 30 or 300 sign-ins at once through the shop, on 13 nodes with the test profile, in s. One alone took 0.15 to 0.21 | 0.46, 0.32, 0.30 | 1.44, 0.89, 0.87 |
| calls a second through the bridge, each sealed for a new person, in runs of about 900 or 9,000 | 885 | 1,289 |
| `tess read` opens about 1,400 or 11,000 fields, in s | 0.44 | 1.88 |

Opening a field takes about 100 µs. Sealing one took 1.8 ms in Node.js.

`gas-search --recipe` gives 0.63 ns for a unit of gas in a loop of `p256_verify`, and 0.27 to 0.32 for `sha256` of 8 or 60,000 bytes, where the bound is 3. We did not measure a processor without instructions for SHA-256.
