# A client in the browser

A buyer's browser must trust no replica, on a phone, with a page that may be reloaded in the middle of a purchase.

## Written from the documents

The TypeScript client was written from `docs/api.md`, `proofs.md` and `cells.md` before its author had seen any of the
Rust, as a test of those pages. Its first run against real nodes verified a reply, a read and a rejection. What the
pages lacked was at the edges, and is mended: the JSON of a status and of a certificate (now `docs/openapi.yaml`), whether
an HTTP answer is wrapped in a list, how a variant with nothing in it is written, and that a nonce is *not* free again
after `NonceUsed`. `docs/vectors.json` came afterwards, from the Rust side, and the client agreed with all of it.

One wrong guess. `proofs.md` says that a witness may be 2,880 branches deep, "mind your stack". I took that to be safe for
recursion in JavaScript, and said so in a comment. A test of the deepest witness overflowed Node's stack, and since that
error is not the kind that the client fails over on, one lying replica could have ended any request. The parser now keeps its
own stack.

## HTTP, not the socket

Only reasoned about; the other was not built. The socket saves server CPU when many requests share it, but one buyer makes
about four a second. With `fetch`, each attempt is one promise that can be cancelled, there are no tags or reconnections,
and Node.js 20, which has no `WebSocket`, needs no package. The price: a browser opens at most six connections to a node,
so a seventh call in flight waits or is hedged; and a crowd of real browsers would cost the nodes more than the on-sale
driver's sockets do. Our figures are for sockets.

## Hedging with fixed delays

One user has too few samples to learn what is slow, so the delays are constants: 0.3 s for a read and 1 s for a call. A
request runs in *lanes*, each trying one replica after another. Silence opens f more lanes, and never more than that. At
most f can be held up by faulty replicas, so one always reaches an honest one. Also only reasoned about.

## A watch polls

The API has no subscriptions, and a browser could not use a fast one. Node.js 20 on the 32-core Xeon VM, heavily loaded
by builds, 21 runs each:

| ms | first, and worst | median |
|---|---|---|
| verify a proof with a new certificate | 293 | 38 |
| with a certificate already checked | 31 | 0.07 |
| sign a call | 41 | 1.5 |

Following every block, at eight a second, would take a third of the page's one thread. So a watch reads twice a second
by default, and yields only when the bytes differ. It was not measured on a phone; if pairings make one stutter, the next
step is a worker. The storefront is 54 KB gzipped, verifier included.

## Buyers bring their own keys

The demo could have handed each visitor one of the keys that it derives for its simulated users. But then the shop would
know the buyer's secret, which is no model for a real one. Instead the browser makes a key, and the shop, as the tenant's
owner, enrols the public half under a user number that was laid out with no account. Reusing a laid-out account was the
first plan, dropped on reading `enrol`: it replaces the account, so a ticket given to that number beforehand would vanish.
