# Gas and bytes alone bound outcomes

**Current.**

**The problem.** An outcome stays in the state for 90 s, and a reply may have 16 KiB. Large outcomes used to count against an allowance of their
tenant's (rule O4). Whoever filled it shut out all the tenant's callers, so each way of filling it got a rule of its own: shares for addresses at
nodes and gateways (V7), a part for each author (O5), and aliases for a gateway's clients, with a request to carry them.
[Bug 48](bugs/bug-48-outcome-allowance.md) tells that story, and stayed open: any fixed room can be taken by enough addresses.

**What we saw.** The shortage was of our own making. A byte of a reply costs 64 gas, which already kept a subnet's outcomes under 8 GiB. The default
quota is 32 GiB, and for such tenants none of the rules ever ran. An operator had to provide for 8 GiB in any case.

| Option | Bound on a state's replies | Can a stranger shut users out? | Cost |
|---|---|---|---|
| keep the allowance (23e8ba58) | 2.5 allowances a tenant, or gas | yes, with three addresses | about 900 lines, three rules, one request |
| gas alone | 2.3 MB a block: 8 GiB at 40 blocks a second, and more with more gas or quicker rounds | no | none |
| gas, and 2 MiB a block | independent of gas, but 42 GiB at 240 blocks a second | no | one counter |
| **gas, and 64 MiB for each second of running time** | 5.6 GiB, and one turn's replies for each block | no | the same counter |

These figures are arithmetic. We chose the last. Outcomes are pruned by running time, so a bound in the same clock holds however many blocks that has.
A block that is out of room ends as one that is out of gas does, so the scheduler's fairness between tenants covers it with no new rule. A maker that dates
its block early shrinks only that block's room, and could already give it no gas.

**What it costs.** A tenant with a small quota can now hold gigabytes of replies for 90 s, if it has the gas. At 30 ms a round the cap is 2 MB, which gas
nearly was. Gatehouse's replies are under 128 bytes, so 150,000 calls a second stay below a third of the cap.

**Old data.** A migration cuts the counts out of the rows of usage, marks and cells. A receipt's highest byte named its author's part, and is now ignored, since
other subnets may still carry such receipts. `tess up` replays an old folder's last blocks under today's rules, where a call that the allowance turned away would
run. So it refuses a folder whose outcomes came near its smallest allowance in those blocks.
