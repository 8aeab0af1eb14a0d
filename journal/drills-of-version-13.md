# The drills of version 13

**A record** of version 13's drills, and not a decision.

All are of 683cf296. To fit them into the time we ran five at once on 18 cores, beside the outside check and the simulator. That was a mistake: a miss under such load says little, and each has to be run again alone.
Just before, all 28 trials of the gauntlet passed at 57905c5c, two at a time, as did `watchers`, `ceremony` and `fresh-keys`. `many-modules` and `slow-execution` missed there, beside builds.

World's second runs had priority, and still collapsed, where version 11 passed on 32 cores. We have not separated the smaller machine from the new gas of long rounds. On separate machines its holds took 1,157 ms.

These are the first missed limits of each run that failed, leaving out the rarer kinds of event.

```text
changes, first run
  release: hold: longest wait 2973.4 ms at most 2500
  release: buy: longest wait 4120.51 ms at most 2500
comebacks, first run
  hold: p99 in the worst window 2594.9 ms at most 1000
  buy: p99 in the worst window 2579.97 ms at most 2000
browsers, first run
  look: p99 in the worst window 2525.76 ms at most 500
  hold: p99 in the worst window 5240.04 ms at most 1000
  buy: p99 in the worst window 7959.55 ms at most 2000
  longest wait for one 17.06 s at most 10
soak --scenario regulars, first run
  regulars: peak memory, worst node: difference 13.36 % at most 10
ceremony, first run
  hold: p99 in the worst window 1762.92 ms at most 1000
  buy: p99 in the worst window 2944.03 ms at most 2000
world, first run
  europe: look: p99 in the worst window 2189.64 ms at most 250
  europe: hold: p99 in the worst window 11975.29 ms at most 500
  europe: buy: p99 in the worst window 13145.2 ms at most 1000
  europe-faulty: look: p99 in the worst window 2240.34 ms at most 500
  europe-faulty: hold: p99 in the worst window 14858.79 ms at most 1000
  europe-faulty: buy: p99 in the worst window 17360.22 ms at most 2000
thin-links, first run
  300 Mbit/s: hold: p99 in the worst window 2132.8 ms at most 1000
  300 Mbit/s: buy: p99 in the worst window 2123.91 ms at most 2000
  300 Mbit/s: node 0: use of its link 59.72 % at least 70
  300 Mbit/s: node 1: use of its link 58.84 % at least 70
  300 Mbit/s: node 2: use of its link 60.59 % at least 70
  300 Mbit/s: node 3: use of its link 57.62 % at least 70
slow-subnet, first run
  unanswered events 136695 at most 0
  memory growth 15.42 % at most 10
  events that do not need it: look: p99 in the worst window 3895.01 ms at most 500
  events that do not need it: hold: p99 in the worst window inf ms at most 1000
  events that do not need it: buy: p99 in the worst window inf ms at most 2000
  all events afterwards: look: p99 in the worst window 3998.91 ms at most 250
siege, first run
  broken promises 2 at most 0
  longest stall with a quorum 8.06 s at most 5
many-modules, first run
  look: p99 in the worst window 10307.56 ms at most 250
  hold: p99 in the worst window 25334.62 ms at most 500
  buy: p99 in the worst window 25502.28 ms at most 1000
  the neighbour: replies 658.33 calls/s at least 990
soak --scenario age, first run
  age: broken promises 1 at most 0
  age: unanswered events 360984 at most 0
  age: memory: difference 28.3 % at most 10
  age: restart: difference inf % at most 10
  age: written for a call: difference 15.58 % at most 10
far-behind, first run
  far, over the slower of those 2.2 times at most 2
  hold: p99 in the worst window 2590.79 ms at most 1000
  buy: p99 in the worst window 2596.3 ms at most 2000
changes --scenario release, second run
  release: look: longest wait 2935.4 ms at most 2500
  release: buy: longest wait 2684.24 ms at most 2500
world --scenario world, second run
  world: look: p99 in the worst window 2538.88 ms at most 500
  world: hold: p99 in the worst window 22275.18 ms at most 1250
  world: buy: p99 in the worst window 26730.43 ms at most 2500
world --scenario world-faulty, second run
  world-faulty: look: p99 in the worst window 2314.68 ms at most 1000
  world-faulty: hold: p99 in the worst window 11394.3 ms at most 2500
  world-faulty: buy: p99 in the worst window 14273.8 ms at most 5000
  world-faulty: node 0.0: serving after the start at 45 s 25.01 s at most 10
  world-faulty: node 0.1: serving after the start at 45 s 24.78 s at most 10
  world-faulty: node 0.2: serving after the start at 45 s 24.69 s at most 10
slow-subnet, second run
  memory growth 11.44 % at most 10
```
