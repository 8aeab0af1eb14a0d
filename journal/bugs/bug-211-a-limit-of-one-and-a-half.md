# Bug 211: a read with a limit of 1.5 ended a Node.js program

**How it showed.** A tester of the clients saw it once. The read was made, and later an error was thrown from a timer.

**Cause.** The limit was first looked at when a request was encoded, which hedges do from timers.

**Fix.** A read or a watch checks its limits when it is made, and throws a `RangeError`.

**Test.** "a limit that is no whole number fails its read, and nothing else".

**Cost.** None.
