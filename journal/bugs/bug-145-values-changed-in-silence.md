# Bug 145: the interface and the clients changed or hid values in silence

A tester of the clients found all four, on real processes with no fault.

| How it showed | Cause | Fix |
|---|---|---|
| With a variant under `#[cfg]`, a call for `Paid` ran with `Admin`. With `#[borsh(skip)]`, a balance was read as another field | `#[data]` describes every member, before those attributes take effect | It refuses `cfg` and `borsh` on a member, also inside `cfg_attr` |
| `tess read` printed `null` for a member of a set, as for a stranger. `Some(())` and `Some(None)` looked like `None` | An option was `null` or its value | A value that is there but would look like `null` is `{"Some": value}`, both ways |
| `tess call` sent one `f64` in eight as its neighbour | The JSON library rounds quickly unless told not to | Its feature `float_roundtrip` |
| An `f32` of 1e40 ran as infinity, and infinity was printed as `null` | JSON has no such numbers | What does not fit is refused. `"inf"`, `"-inf"` and `"NaN"` are strings |

The TypeScript client had the second and the fourth. It now gives and takes `{ Some: null }` likewise, and every value that was unambiguous keeps its form, so `Some(Some(7))` is still `7`. It refuses an `f32` that would become infinite,
and a string or key with half a surrogate pair, which was signed with U+FFFD in its place. It also refuses a tuple with too many members, an enum with two variants, and the bare name of a variant that has contents.

**Tests.** `a_member_that_may_not_be_encoded_as_it_is_written_is_refused`, `what_is_there_never_looks_absent` and `a_float_is_sent_as_it_was_written_or_refused` fail without the fixes.
So do "an option that is present is never taken for one that is absent" and "a value that does not fit its type is refused, and not changed".

**Cost.** A cell with such attributes no longer compiles. Scripts see `{"Some": null}` or a string where they saw a `null` that meant something else.
TypeScript types with such options must be made again.

**Independent attack.** The first cell no longer compiles. Sets, options, infinities and 40 of 40 floats are right, and a `cfg` through a macro or on a parameter and Borsh's `use_discriminant` do not compile either. A fifth fault of the first report, with a reused buffer, still showed (see below).

**A reused buffer.** `Client.call` signed its arguments later, so three calls from one buffer, meant to add 1, 2 and 3, each added 3. The secret key, passes, ranges, views, cell addresses and a call given to `resend` were also used after
the method had returned. Each is now copied at once, which is all that it costs, and the tester's calls reply 1, 3 and 6. The three parts of "a caller may reuse what it has passed as soon as a method returns" were seen to fail without the fix.
