# Bug 4029: TypeScript took "NY" for the tuple ("N", "Y")

**Found by** a tester, whose prefix `"NY"` gave a proved empty list.

**Cause.** The encoder checked only a tuple's `length`.

**Fix.** A tuple must be an array, and a struct an object that is no array. Text had also passed for a struct whose field is `length`, and an array's holes are now refused as missing values.

**Test.** "a value that does not fit its type is refused, and not changed", in `values.test.ts`.

**Cost.** None.
