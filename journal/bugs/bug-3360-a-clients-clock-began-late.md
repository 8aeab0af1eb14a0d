# Bug 3360: a client's clock began late

**How it showed.** On busy cores, "details that arrive late replace neither newer ones nor an erasure" failed four times in seven when it ran alone. A card that was given after `forget` was refused as older than it.

**Cause.** The TypeScript client tied the trusted time to its own clock only after it had derived its public key. The first key of a process took 275 to 383 ms there, so the client's time was behind by that much until it saw a certificate. Old proofs looked newer by as much.

**Fix.** It does that first.

**Test.** "the trusted time counts from before the client derives its key".
