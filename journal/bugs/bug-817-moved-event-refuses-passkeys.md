# Bug 817: a moved event refused every passkey, and every change of terms

**Found by.** The tester of moves and the bridge, on real processes.

**How it showed.** Signing in said "this passkey is for another network or tenant", and `gatehouse deploy` that `site` cannot change.

**Cause.** The page and the command used the present network, while the cell's `Site` kept the first.

**Fix.** Both take it from the event's terms. The auction house had the same mistake, and its server even overwrote the cell's `Site` at each start. It now keeps the network, and its page reads that from the cell.

**Test.** "buyers keep their tickets and passkeys through a move, and the organiser can change a price", in the box office's `move.test.ts`, and the sign-in after the move in `auction-house.test.ts`.

**Cost.** One read before the auction page uses a passkey.
