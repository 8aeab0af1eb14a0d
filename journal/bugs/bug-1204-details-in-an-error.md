# Bug 1204: an error put a buyer's details in the log

**Found by** the tester of the box office's fixes. Between the upgrade and the restart of `serve`, each join logged the name, address and card's token, which outlasted `forget`.

**Cause.** `enrol` had new parameters, and an error about arguments quoted them whole, with the values that were to be sealed. Any tenant whose method loses a sealed parameter would meet it.

**Fix.** Such errors leave out every `{"person", "value"}`. The guide says to stop `serve` for an upgrade.

**Test.** `an_error_leaves_out_what_was_to_be_sealed`.

**Cost.** None.

## A value of the wrong type

The encoder of the sealed value itself still quoted it, in Rust and in TypeScript. Both errors now name only the type. They do not name the field within it, since the encoder's path ends in the value.
The tests are `an_error_leaves_out_a_value_of_the_wrong_type_that_was_to_be_sealed` and `sealed.test.ts`.
