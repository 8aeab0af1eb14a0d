# Bug 1022: a stranger got a newcomer's card onto his own account, and bought with it

**Found by** the tester of the clients. A gateway sees a visitor's key, because the page watches `holders` for it. A buyer with a passkey signed that key in to his own account while its owner typed her card. Her join then counted as a change of his card. He signed back in and ordered.

**Cause.** `sign_in` needs no consent of the key that it names, and both `enrol` and the page took any account that a key holds for its own.

**Fix.** A device notes which account it made each key to sign in to. An account that came by a sign-in, which the cell sees from `held_since`, gets a card only if the device's signed request names it. A page that finds itself with any other such account leaves that key, and opens again as a newcomer. The cell's check alone would not do: the page would show the stranger's account, his card would be declined, and she would give hers under "Use another card". A gate's key can get no account, since that cut its passes to an hour.

**Not chosen:** a signature by the session key in `sign_in`. Cells cannot check Ed25519, so only the organiser's server could, and a sign-in would then rest on that server. Reading `holders` by a prefix would hide the key from gateways, but not from a node that sees the join before it runs.

**Tests.** `a_stranger_who_signs_in_a_newcomers_key_does_not_get_her_card_and_cannot_sign_in_a_gate`, and in Chromium "a device leaves an account that a sign-in has given it unasked".

**Cost.** The victim gives her card again. A stranger who sees her keys can repeat that three times an hour for each card that he has.
