# A sale of 30 minutes

The line Age wants memory, restart time and bytes written for a call to be within 10% in minutes 10 and 30.

## Why the state grows

Each new pair of a user and a cell adds a nonce of 52 bytes, which is about 4,000 a second in a subnet of the launch. Calls do not expire, so removing a nonce would let an old call run again.

| Option | Verdict |
|---|---|
| Calls that expire | It changes what clients are promised, and the sale's rules fix the nonces. Not built. |
| Evict whatever has lain unused for a minute, even with room to spare | Memory would look flat, and the node would only be slower. Not built. |
| **State a memory that the test's state fills** | Chosen. The sale has a hundredth of the launch's state, and the launch's 25 GB fill their 2 GiB from the start. The target lets a subnet's stated memory differ between lines. |

With the default 2 GiB, a node of that sale [grows with its state](checkpoint-cost.md#a-long-sale) until the cache is full.
