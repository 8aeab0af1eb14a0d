# Measuring against etcd, and on separate machines

**Partly replaced:** shrinking blocks when execution lags is now [a window on execution](flow-control.md).

## What would be unfair to etcd

A comparison that we wrote ourselves is worth only as much as the care taken over the other side. Each doubt was settled
in etcd's favour.

- **The hold.** The on-sale's parties are of one to six seats, and a hold checks a limit and an expiry. In etcd that would
  be several keys and a read before the transaction. Both sides get one seat a hold, and etcd one compare and one put.
- **Where to send it.** I expected spreading the holds over all members to win, since the leader is held to four
  threads. It lost one noisy run, 4,756 calls/s against 5,655, and won the next. So both are searched.
- **The client.** gRPC is spoken through `h2` and `prost`, on 8 or 13 connections with no limit on calls in flight, in the
  same 10 ms bursts that the subnet gets. etcd's JSON gateway was not tried; it would spend etcd's CPU on our convenience.
- **History.** Each rate gets a new cluster, so an overloaded step cannot spoil the next, and 2 s to warm up.

## What overload showed

On a crowded machine the subnet did not level off above its rate: 60,000 holds/s for 6 s took 38 s to answer. Most of
that was want of CPU, but one node's log showed waste too. When execution lags, rule H4 cuts a block's gas, yet its bytes
never went below 1 MiB, so that the largest batch would fit. Such blocks ran about 1,300 calls and used 54 million gas,
where a call takes 15,000: the rest went on storing calls for which there was no gas, to be read back later. Now the bytes
shrink with the gas, and a batch that is too large goes alone. The gain has not been measured: the machine was
never equally busy twice.

Letting a maker with a full block skip the pace was considered, and not built. A block's gas pays for about 10,000 holds,
which at the 120 ms pace is 80,000 a second; steps failed at well under that, and in the one whose log I read, execution
was behind.

## Separate machines

The first design attached drivers to a running network and left the rest to the operator: the same trace options on
every machine, copying records together by hand, and no replica CPU in the report. Now one plan holds all that must agree.

A host has to keep its nodes up until the final reads are done, yet should take no commands. A fixed delay would be too
short for an overloaded run and waste minutes on a good one. Instead it offers its bill every second, and the first driver
accepts only once it has finished reading. Drivers' records are taken before those reads, which replaced a blind 30 s wait.
