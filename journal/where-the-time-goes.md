# Where the launch's time goes

## The question

What does a hold wait for at the launch's full size, how far is that from the hardware's limit, and what gives way first under faults and under four times the load?
One 32-core machine cannot say: the launch fills it, so every step there shows only the queue for a processor. We take the 26 hosts and 8 drivers of [the earlier launches](the-launch.md).
