# Bug 4030: a query that called too deep replied in TypeScript

**Found by** two testers. A recursion of 2,500 frames trapped as a call and in `tess query`, and replied in TypeScript.

**Cause.** The TypeScript client metered work and memory, but left the stack to the JavaScript engine.

**Fix.** It counts frames as a replica does: 128 bytes, and 8 for each local and for the highest operand stack. That needs the height after every instruction, which `frames.ts` follows as a validator does.

**Test.** "it calls too deep at the very depth at which a call does", in `queries.test.ts`, which bisects to the last frame.

**Cost.** Four instructions at a function's start, and eight around each call.

**Not chosen.** Counting only locals needs no heights, but would have left a band of depths in which the two still differ.
