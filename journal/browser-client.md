# A client in the browser

**Current.**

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

## From HTTP and polling to one socket

The first client made one HTTP request for each attempt, straight to the replicas, and a watch read twice a second. We had
reasoned that a socket pays only when many requests share it. Measured later, a new buyer's look and hold took 16 requests, and
each cost a node 73 to 117 µs against 17 on a shared socket. The client now keeps one WebSocket to a gateway and subscribes.
[The client policy](client-policy.md) has the rest. The old client is in `76d73a8`.

## A pairing in a page

Each new height costs one pairing. Node.js 20 on the 32-core Xeon VM, shared with builds (load average 9), 21 signatures each:

| ms | first | median | download, gzipped |
|---|---|---|---|
| `@noble/curves`, in JavaScript | 81 | 25.9 | part of a page of 54 KB |
| **`mcl-wasm`**, with both G2 points precomputed | 9, after 53 to load | 5.1 | 191 KB, beside a page of 37 KB |

We took mcl, and put it in a worker, so the download and the loading overlap with the first connection and the page never
waits for a pairing. mcl's hash to the curve has another domain built in. So the client expands the message with noble,
maps the two field elements with mcl, and adds them; the shared vectors hold that to the Rust side. Witnesses are still hashed,
and calls signed, on the page's thread: in `drill browsers` no task there took 50 ms. Nothing was measured on a phone.

## A purchase whose outcome is gone

Outcomes are kept for 90 s. A buyer who closed the tab after clicking Buy, and came back later, was shown a red "Sorry" beside
the ticket that they had paid for. The client had taken f + 1 `NonceUsed` rejections for an ending. It now has one error for
a signed call, `NoOutcome`, which is pending or unknown and never a refusal.

A receipt for each purchase in the wallet would answer every case, and would add a write to every buy. We did not build it. At first the
page took the account for a verdict, which [was wrong](bugs/bug-07-purchase-without-verdict.md). Once a certified read shows that the
call's nonce is used, it now says "unknown", and shows the tickets as they stand.

## Buyers bring their own keys

The demo could have handed each visitor one of the keys that it derives for its simulated users. But then the shop would
know the buyer's secret, which is no model for a real one. Instead the browser makes a key, and the shop, as the tenant's
owner, enrols the public half under a user number that was laid out with no account. Reusing a laid-out account was the
first plan, dropped on reading `enrol`: it replaces the account, so a ticket given to that number beforehand would vanish.
