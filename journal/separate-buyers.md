# What a separate buyer costs

## A question for separate machines

Does the launch, `--scale 1`, meet its target when every user has a connection of its own, calm and with chaos?

One 32-core machine cannot say. At `--scale 0.1` its buyers use 7 cores and its gateways 6, so the launch needs 130 for them in its first ten seconds, and about 180 in the first second, when nearly every
event opens a connection. The smallest cluster that leaves them a quarter to spare has 30 drivers of 8 cores, beside the 13 hosts that keep a subnet's nodes apart.
