# Bug 4424: a gate's name got quotes, so `remove-gate` did not find it

**Found by** the drill `festival`, whose gate said `Already used At "North gate"`. No release had it.

**Cause.** The command gave `tess` each argument as JSON, and since [bug 860](bug-860-a-pass-wrapped-its-time.md)'s fix `tess` keeps a string's quotes. A gate's name is the only text that the command passes as a word of its own.

**Fix.** The command encodes that call itself, and gives it as `--hex`.

**Rejected.** Dropping the quotes: a gate named `null` would be removed, and a name that begins with a dash would be an option.

**Tests.** The drill, and the test in `organiser.test.ts` that adds and removes a gate named `null`.

**Cost.** The call does not name its arguments' type.
