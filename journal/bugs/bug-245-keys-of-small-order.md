# Bug 245: anyone could sign for a key of small order

**How it showed.** `tess admit` took 32 zeros as an owner. Calls whose sender and signature were all zeros then deployed a module and created a cell. A cell that used zeros for "nobody" was open to everybody.

**Cause.** ZIP 215 multiplies the verification equation by 8, which makes batch and single checks agree. It also removes a key of small order from the equation, so one fixed signature fits every message.

**Fix** (rule `keys.no-small-order`). `PublicKey::verify` and `SignatureBatch` refuse such a key, so the rule holds for calls, passes and votes, at gateways, at admission and in a liar's batch. Managers refuse one as an owner or
issuer, the roster as any of its keys, the network file as a member's key, and `tess` in its arguments.

| Option | Cost for each signature |
|---|---|
| Decompress the key and multiply it by 8 | a second square root in the field, about 250 squarings |
| Strict verification | batch and single checks could disagree |
| Compare with the seven encodings of y, without the sign bit (chosen) | seven comparisons of 32 bytes |

These costs were counted, and not timed. A key that merely has a component of small order still needs its secret, and stays valid.

**Old data.** No check is made when a row is decoded, so a state with such an owner opens. Nobody can call its manager until the operator admits the tenant again with `--owner`. Passes of such an issuer stop being valid.
A network file may still name such an operator, since refusing it would stop that network's nodes.

**Tests.** `all_196_signatures_that_zip_215_accepts_for_keys_of_small_order_are_refused` derives the 14 encodings with another library, and every awkward key in that file is compared with that library's verdict on its order.
`a_call_from_a_key_of_zeros_is_refused_and_makes_a_liars_batch_invalid`, `a_key_of_small_order_can_be_neither_an_owner_nor_an_issuer` and `a_key_of_zeros_is_refused_before_any_network_is_opened` cover the rest.
