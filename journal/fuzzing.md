# Fuzzing

**Current.**

**The problem.** Peers, clients and disks may send anything, and must cause errors, never a panic, a hang or an allocation
out of proportion. Tests try only the bad bytes that their author thought of.

    cargo xtask fuzz [TARGET..] [--inputs N] [--seed N]

## Mutating real traffic

| Option | |
|---|---|
| Random bytes | Only reasoned about. They would not get past the first length. |
| Guided by coverage (libFuzzer) | Not tried, for want of time. It needs a second, instrumented build of everything, and the live targets keep state between inputs, which blurs its signal. It is the next thing to try. |
| Mutants of valid samples | Built. It runs on stable Rust, from a seed, and so in `cargo test`. |

Eight real replicas run in the fuzzer's own thread, and what they say is the corpus, so it cannot go stale. The mutator
knows edge values, and mends the lengths around a field that it resizes. Accepted mutants are damaged further.

A decoder that survives says little about the code behind it. So `live-peer` signs damaged votes, blocks and shares with
a member's key and feeds them to a replica in mid-round, and `live-client` signs damaged calls, so that they are run.
Signatures there are the simulator's stand-in.

A counting allocator allows one input 4 MiB, and 256 bytes for each of its own. A minute on one input is a hang.

## Results

Nothing was found. The runs shared a 32-core Xeon VM whose load average was 140 to 220, so times would mean nothing. Our crates were
at `opt-level = 1`, with overflow checks. The last two targets and `checkpoint` add up several seeds, on two nearby commits.
All were made before parcels carried endorsements.

| Target | Also checked | Inputs | Accepted | Most KiB for one |
|---|---|---|---|---|
| `peer-message` | one encoding for each value | 10.0 M | 48% | 1,029 |
| `batch` | the same | 10.0 M | 46% | 1,031 |
| `requests` | the same | 10.0 M | 46% | 1,034 |
| `responses` | the same, and a client believes no proof that the subnet did not give | 10.0 M | 51% | 1,039 |
| `call` |  | 10.0 M | 83% | 16 |
| `parcel` | (the root is made to fit the damaged witness) | 10.0 M | 46% | 1,024 |
| `slice` | (decoded, not run) | 10.0 M | 42% | 1,035 |
| `link-pieces` | the same messages, however the bytes are cut up | 10.0 M | 85% | 66 |
| `hello` | only a true hello passes | 10.0 M | 18% | 1 |
| `witness` | under the true root, every value, absence and range is true | 10.0 M | 41% | 8 |
| `snapshot-request` | a real `State` stays healthy | 10.0 M | 43% | 21 |
| `snapshot-response` | a real `Download` ends with the true contents | 10.0 M | 53% | 1,035 |
| `log` | no record is invented or reordered, and the log goes on | 10.0 M | 52% | 1,032 |
| `checkpoint` | a state that opens and reads is one that was saved | 11.8 M | 54% | 1,033 |
| `module` | (validated, not run) | 10.0 M | 15% | 18 |
| `interface` | (damaged values are shown as the damaged types) | 10.0 M | 14% | 1,032 |
| `network-file` |  | 10.0 M | 16% | 114 |
| `config` |  | 10.0 M | 23% | 554 |
| `live-peer` | the victim goes on certifying, and no node halts | 10.3 M | 50% | 1,030 |
| `live-client` | the same | 18.6 M | 41% | 1,035 |

The 1 MiB that recurs is Borsh setting room aside on a length's word, which is as far as it will go.

**The sandbox** got far fewer, since each module is compiled. Of 1,500 from `wasm-smith`, 1,481 were valid, and each gave the
same endings, gas and memory reused as fresh. 5,000 were damaged, and were refused or ran within their gas. A run of 5,000
reused against fresh was stopped by its time limit, without a result.

## Would it notice?

The tests plant a panic, a greedy allocation and a hang in a toy target. Three bugs were also planted, once, in the real code:

| Planted | Found |
|---|---|
| a branch's hash leaves out its position | `witness`, after 131 inputs: a false value |
| the log's checksum leaves out the last byte | `log`, after 641 inputs: a false record |
| `Height::plus` overflows | not in 85,000 inputs to `live-peer`. Whether a peer can reach such a sum was not established |

## Not covered

- A replica that is catching up while it is fed mutants. `Download` is fuzzed alone.
- Forged slices under a good certificate, and damaged files with their checksums mended. Neither is among our faults.
- Memory that grows slowly over many inputs, and inputs over 128 KiB.
- TLS, HTTP and WebSocket framing, and the curves, which are libraries'; the key ceremony's messages; backups.
