# Execution that waits for checkers

**Current.**

**The problem.** A batch is valid only once all of its four checkers have attested, and a large block has twelve. On an overloaded subnet, execution had stood idle for 17% of the time with a final block in hand.
The plan was to call a reserve sooner.

We timed that wait in the timeline's logs, from the later of a block's finalization and its parent's execution until it was handed over. The sales had two subnets of 13 on eight cores, without IFMA, and with
[coordinates](coordinates.md). Each setting ran on one subnet, and then on the other.

| CPU | Execution is idle so | For a block: p90, p99 |
|---|---|---|
| a quarter idle, at up to 5,300 calls a second on each subnet | 0.2 to 0.6% | 0 to 2, and 3 to 10 ms |
| none idle, and rounds of 300 ms | 8 to 16% | 85 to 204, and 246 to 445 ms |

So it is a sign of a machine that is full, and costs nothing before that.

## An earlier reserve: built, and taken out

It stood in 20 ms after the block was final, in place of the slack and half of the time for its calls. The commit is "Call a reserve 20 ms after its block is final", and the next one reverts it.

| With no CPU idle, on the first and the second subnet | As it was | Earlier |
|---|---|---|
| execution is idle, % | 10.4, 8.2 | 8.3, 9.8 |
| the verifiers' µs for a call | 5.9, 6.4 | 8.2, 7.2 |

**It costs a quarter more checking, and saves no wait.** We take it that the reserve queues for a processor as long as the checker that it stands in for. The measure also counts any wait for flow control, which we did not separate.
Sending each attestation at once, and not with the next vote, changed nothing with CPU to spare, and was not tried without.

Not built: executing before the verdict, and holding back only the header's share. That would end the wait at no cost in CPU, but the state would have to go back a block for each forged batch.

## Larger teams

A block had a team for each 100 calls, which then took 4 ms to check. They now take about half of that, so a team has 200. A signature costs less in a larger equation, and fewer verifiers wake.

At 3,700 calls a second and about 350 in a block, the verifiers took **4.7 and 5.6 µs** for a call, on the second and the first subnet. With teams of 100 they took 5.7 and 5.5. The first subnet has more calls, and took a tenth more in each of six
sales with equal teams, so the gain is about 9%. The waits of execution were the same.

With `chaos` on one subnet at 5,400 calls a second, holds' worst p99 was 320, 361, 279 and 252 ms with teams of 200, and 298, 584 and 329 with teams of 100. A fourth run of those had no CPU to spare, and took 3,605.
At 7,500 calls a second one pair gave 1,952 against 915, the first while tests ran beside it. So the machine's noise hides any difference. By the rules, a reserve comes at most 4 ms later.
