# What version 19 gains

**A record** of version 19's runs, and not a decision.

## The question for separate machines

One machine cannot play the whole launch on target, or two million connections. Version 19 delays some shares, sends a pool's bursts to one replica, and admits calls by the quorum's speed.
Do those cost the launch anything on a real network, calm and with `chaos`? And does a buyer's first event still make the launch with separate buyers miss?
We take the 26 hosts, 32 gateway hosts and 32 drivers of [the last such launch](gateway-workers.md#the-whole-launch), and run version 18 on the same VMs.
