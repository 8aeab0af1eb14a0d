# Adding a subnet

**Partly replaced:** how a new subnet gets its governors and tenants is now [owners across subnets](owners-across-subnets.md).

## The problem

A network had the subnets of its founding for ever. The network's id is a hash of that file, so the file cannot grow. These options were reasoned about, and only the chosen ones were built.

| Question | Not chosen | Chosen |
|---|---|---|
| What does a new node start from? | A longer network file. An old node that was given it early would route calls otherwise than its peers, and compute another root | The founding file, and the added subnets in its key folder. Execution counts only the file's subnets and those in its state |
| How does the new subnet learn who governs? | Orders built into its first state, which all of its nodes would have to fetch alike | It takes the chain of orders as any subnet does that has missed some |

## What we had to get right

- **The first governor's key may be retired, or stolen, and a new subnet begins by obeying it.** It could have admitted its own key as any tenant, whose cells elsewhere would have trusted it. So such a subnet takes only orders at first.
  That key could still give it another chain, so `submit` tries the new subnet before any other.
- **A call to a missing subnet bounces, and is counted towards the caller's own.** If the subnet was added before the answer had run, that room would never have come back. An answer now frees the own subnet's count where its source has none.

## What is left open

Old orders are carried out again on the new subnet. So a recovery that a tenant has vetoed begins again there, and needs another veto.
