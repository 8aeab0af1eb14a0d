# Bug 217: one name could mean two cells, and `tess` picked either

**How it showed.** A name was created on two subnets, through their managers. Of 30 runs of `tess call NAME`, 16 reached one cell and 14 the
other. Separately, `tess deploy --subnet 1` upgraded a cell of that name on subnet 0, and said nothing of the flag.

**Cause.** A manager knows only its own subnet's names. `tess` asked all subnets and took the first cell that it heard of, so that a dead subnet
held up no other's names.

| Option | Why not |
|---|---|
| Keep all names on one subnet | Every creation would depend on that subnet, and the names that exist twice would remain. |
| Always wait for every subnet | One dead subnet would take away the names of all healthy cells, each after the whole timeout. |
| Go on with a warning if a subnet is silent | A script would call the other cell of the pair whenever its usual one was out of reach. |

**Fix.** `tess` waits for every subnet, and refuses a name that two have, giving both ids. It notes each name that it has created or seen to be
unique. While a subnet is silent, a noted name stands for the same cell as before, after one second and with a remark. Any other name is refused,
with the id to use instead. The libraries look a name up on one subnet that their caller chooses, so they never pick. A `--subnet` that is not the
named cell's is refused.

**Cost.** A command that takes a name now waits for the farthest subnet, not for its cell's. An id needs no other subnet.

**Tests.** The three in `crates/tess/tests/tess/names.rs`.
