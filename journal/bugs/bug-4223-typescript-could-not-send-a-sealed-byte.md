# Bug 4223: TypeScript could not send a `Sealed<u8>`

**Found by** a tester. The call threw a `TypeError`, and nothing was signed.

**Cause.** `seal` gives `of: []`, and the encoder wanted a `Uint8Array` for every array of `u8`.

**Fix.** `[]` fits an array of length 0 of any type.

**Test.** "a sealed byte can be encoded", in `sealed.test.ts`.

**Cost.** None.
