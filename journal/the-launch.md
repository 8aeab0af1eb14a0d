# The launch on separate machines

## The question

Does the launch, `--scale 1`, meet the line Wait (hold 200 ms and buy 450; with chaos 300 and 650), and its first target when every user has a connection of its own (500 and 1,000; with chaos twice that)?

One 32-core machine cannot say. The pooled launch fills it, and [separate buyers and their gateways](separate-buyers.md) want about 180 more cores in the first second.
Thirty drivers of 8 cores were too few for them, and 52 were enough but for slow machines. So we take 48, and the 26 hosts on which version 9 was measured.
