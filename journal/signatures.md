# Checking signatures

**Partly replaced:** checking batches without IFMA is now [signatures on AVX2](signatures-on-avx2.md).

Every replica checks every call's signature, so at 60,000 calls a second this is the largest single use of CPU. Figures
are microseconds from `cargo bench -p tess-crypto` on a 32-core Xeon VM with AVX-512 IFMA, shared with other builds:
the range of the medians of three runs (one of them while the machine was busy), with distinct keys and 100-byte messages.

## Ed25519

| Batch of | 1 | 8 | 16 | 64 | 256 | 1,024 |
|---|---|---|---|---|---|---|
| each signature, pushing included | 21 to 25 | 14 to 17 | 10 to 13 | 7.6 to 9.8 | 7.1 to 9.4 | 5.2 to 5.6 |

**The library.** In an earlier prototype, batches of 256 cost 7.1 with `commonware-cryptography-curve25519` (25 without
IFMA), 19 with `ed25519-zebra` and 21 with `ed25519-dalek`. We took the first. It is alpha, so it is pinned, wrapped
and tested against zebra. It has two prices that we did not expect:

- It pulls in `aws-lc-sys`, rayon and tokio, none of which we call through it. Turning off its default features
  also turns off the IFMA code, and `aws-lc-sys` stays.
- It cannot verify without a namespace. Of Wycheproof's 138 vectors with 64-byte signatures, only 13 have a message that
  reads as a namespace and a message, and can be checked as published. The rest only lend their encodings, which is a weak
  test. So we build the awkward cases ourselves: the 196 small-order pairs, 64 with mixed torsion, `s + L`, and every
  flipped bit.

**Without IFMA** that library has no vector code, so batches go to `ed25519-zebra`, which has some for AVX2. We switched the IFMA code off on a busy EPYC VM, and took the best medians of three runs:

| Batch of | 1 | 6 | 8 | 16 | 64 | 256 | 1,024 |
|---|---|---|---|---|---|---|---|
| its portable code | 38 | 37 | 33 | 30 | 27 | 21 | 20 |
| zebra | | 23 | 22 | 20 | 18 | 16 | 16 |

That is still over three times the cost with IFMA, and the yardstick hardly shows the difference. [Bug 340](bugs/bug-340-all-nodes-check-every-call.md) has the effect on a sale. The tests of awkward signatures run against both libraries.

**Coefficients come from a hash of the batch**, not from the system. A forger can compute them, but only after fixing
every byte, so each try succeeds with a chance of about 2^-128. In return, a simulation replays exactly.

**Small batches.** We guessed that the batch equation pays from three signatures. It cost 44 each at three and 33 at
four, against 25 singly in that run. It now starts at six (18 to 20, against 21).

**Finding forgeries.** Halving a failed batch costs a whole batch check for each level when forgeries are spread out,
which by arithmetic (not built) is several times the cost of checking singly, and an attacker chooses the spread. We try
runs of 32 instead, and skip the try while forgeries keep coming. For 1,024 signatures that costs 15 each with one
forgery, 28 with all forged, and 34 with one in 64, the worst pattern we tried. So a forger can still make a batch six
times dearer; it is for the caller to remember who sent it.

## Threshold BLS

Signing a share costs 181, and verifying a signature 890. Checking nine shares singly would cost 8 ms a round, so we
combine first and verify only the result.

| Combine 9 of 13, then verify | members 0 to 8 | scattered members |
|---|---|---|
| Lagrange weights as 255-bit scalars (one run) | 1,589 | 1,585 |
| as small fractions, dividing once | 1,107 to 1,120 | 1,238 to 1,250 |

Both are in the code, since the fractions overflow in large groups. 
### A cheaper certificate

With rounds of 50 ms, certification was over a third of a round's fixed cost. We kept the threshold and every check, and took
out repeated work:

- Shares travel uncompressed. That is 48 bytes more for each, and saves nine square roots.
- A header is hashed to the curve once, and not for signing and again for checking.
- The combined point is checked as it is, and not compressed and read back.

| Sign, combine 9 of 13, and verify | members 0 to 8 | scattered members | verify alone |
|---|---|---|---|
| before | 1,335 | 1,471 | 922 |
| after | 1,072 | 1,222 | 925 |
| after, and with one Miller loop for both pairings | 1,057 | 1,196 | 913 |

These are medians of one run each, on a shared Xeon VM. We expected a tenth from sharing the Miller loop's squarings, and got
1 or 2%, which is not worth a loop of our own. It is in a7da083, and was taken out again. What remains is mostly the pairings.

Reasoned about, and not built:

- *No pairing when all 13 shares lie on one polynomial*, since nine of them are honest. It would cost about 350. But it must
  wait for the slowest node, does nothing while one is down, and makes a node's own certificates depend on the fault bound.
- *Certifying every other height* halves the cost, and adds half a round to the median wait.
- *A thread for it* would take about 1 ms in 50 off the voting thread, and add two hand-offs to every call's wait.

### Liars

A bad share fails the combination, and every share is then checked alone. The first design used its sender last from then on,
after a check of its own, until 64 good checks. A liar that was always among the first nine therefore cost a pairing at every
height, and could add another by offering a false certificate. Now a forger's shares are left alone for 8 to 16 seconds unless
a height is overdue, and a certificate is checked only if it was asked for. Forgers have a health record of their own: the
shared one also counts timeouts, and waiting for nine peers that had never been late would hold up certificates.

Many signatures under one key cost 296 each at eight, with random weights: a plain aggregate is cheaper, but accepts two
signatures swapped. That check went when parcels stopped bearing certificates ([streams.md](streams.md)).

## In the simulator

Fake signatures would be fastest, but then the simulator would not run the code that meets a liar, and a cargo feature for them
could reach the real node through feature unification. Instead a thread can switch on a memo of real results. Thirteen
replicas certify a new height in 2.7 ms, where the figures above add up to about 18. Keying a combination by its shares
would rarely hit, as each replica hears a different nine first. It is keyed by group and message, and used only when all
nine shares are known to be good. With the memo on, batches are checked one signature at a time, so simulations do not
exercise the batch equations; the crate's own tests and real clusters do.
