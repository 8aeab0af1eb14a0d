"""Schedules of faults. Each stays inside the brief's fault model: at most f nodes of a subnet lie or have lost their disks at once."""
import asyncio
import os
import signal
import time
from asyncio import sleep
from pathlib import Path

LIES = "equivocate mute corrupt echo capture stall freeze withhold flood stuff pad choke slander crumbs censor clog bulk starve".split()


class Nemesis:
    def __init__(self, cluster, load, rng):
        self.cluster, self.load, self.rng, self.n, self.f = cluster, load, rng, cluster.n, cluster.f
        self.subnets, self.deadline = list(range(cluster.args.subnets)), time.monotonic() + cluster.args.seconds

    def more(self):
        return time.monotonic() < self.deadline

    def members(self, subnet):
        return [(subnet, i) for i in range(self.n)]

    def some(self, count, subnets=None):
        return [x for s in self.subnets if subnets is None or s in subnets for x in self.rng.sample(self.members(s), count)]

    def having(self, subnet, test):
        return [x for x in self.members(subnet) if test(self.cluster.state[x])]

    async def gateway_trouble(self):
        cluster, rng = self.cluster, self.rng
        while self.more() and cluster.gateways:
            await sleep(rng.uniform(3, 12))
            g, how = [rng.choice(cluster.gateways)], rng.choice(["kill", "kill", "pause"] + ["swallow", "replay"] * cluster.args.rogue)
            if cluster.args.workers and g == [("g", 0)] and rng.random() < 0.7:
                await self.worker_trouble(g[0], how == "pause")
                continue
            cluster.kill(g) if how == "kill" else cluster.set(g, paused=True) if how == "pause" else cluster.set(g, lie=how)
            await sleep(rng.uniform(0.2, 7))
            cluster.set(g, paused=False, lie=None)
            cluster.start(g)

    async def worker_trouble(self, g, pauses):
        """One of a gateway's workers hangs for a while, or is killed, which must end the gateway."""
        cluster, child = self.cluster, self.cluster.children[g]
        worker = int(self.rng.choice([pid for file in Path(f"/proc/{child.pid}/task").glob("*/children") for pid in file.read_text().split()]))
        cluster.set([g], delay=1, full=True)  # so that the judge excuses its silence, and its end
        os.kill(worker, signal.SIGSTOP if pauses else signal.SIGKILL)
        await sleep(self.rng.uniform(2, 7))
        if pauses:
            child.poll() is None and os.kill(worker, signal.SIGCONT)
        elif child.poll() is None:
            cluster.talk.log("trouble", promise="workers", why="a gateway has outlived its worker")
        cluster.exits()
        cluster.set([g], delay=0, full=False)
        cluster.start([g])


async def calm(x):
    await sleep(x.cluster.args.seconds)


async def chaos(x, liars=0, clocks=0, forgetting=True):
    """Overlapping faults of every kind, on any number of nodes. The liars are the same nodes throughout."""
    cluster, rng = x.cluster, x.rng

    async def strike(s):
        bad = rng.sample(x.members(s), liars)
        odd = rng.sample([y for y in x.members(s) if y not in bad], clocks)
        while x.more():
            kind = rng.choice(["kill", "kill", "pause", "mend", "mend", "mend", "partition", "links", "slow", "isolate", "blackout", "save"]
                              + ["wipe", "rewind"] * 2 * forgetting + ["lie"] * 3 * bool(bad) + ["clock"] * 5 * bool(odd))
            nodes = x.some(rng.choice([1, x.f, x.f, rng.randint(1, x.n)]), [s])
            others = [(a, b) for a in cluster.nodes if a[0] != s for b in cluster.state[a]["cut"]]
            if kind == "kill":
                cluster.kill(nodes)
            elif kind == "pause":
                cluster.set(nodes, paused=True)
            elif kind == "partition":
                cluster.links(others + [(a, b) for a in nodes for b in x.members(s) if b not in nodes], label=f"partition {nodes}")
            elif kind == "links":
                pairs = [tuple(rng.sample(x.members(s), 2)) for _ in range(rng.randint(1, x.n))]
                cluster.links(others + pairs, label=f"cut {pairs}")
            elif kind == "slow":
                cluster.set(nodes, **rng.choice([{"delay": rng.choice([50, 200, 700])}, {"throttle": rng.choice([10, 30])}, {"sync": rng.choice([0.05, 0.3, 1])}]))
            elif kind == "isolate":
                cluster.set(rng.choice([nodes, x.members(s)]), isolated=True)
            elif kind == "save":
                cluster.save([y for y in nodes[:2] if cluster.data(y).exists()])
            elif kind in ("wipe", "rewind"):
                lost = x.having(s, lambda state: state["forgetful"])  # the same ones again, or new ones once all of those serve
                cluster.forget(lost or [y for y in nodes if y not in bad][:x.f - liars], kind)
            elif kind == "lie":
                cluster.set(bad, lie=rng.choice(LIES))
            elif kind == "clock":
                cluster.set(rng.sample(odd, rng.randint(1, len(odd))), clock=rng.choice([0, 0.09, 0.3, 0.45, 0.7, 1.5, 6, 3600, 86400 * 400]) * rng.choice([1, -1]))
            elif kind == "blackout":
                cluster.kill(x.members(s))
                await sleep(rng.uniform(0, 1))
                cluster.start(rng.sample(x.members(s), x.n - x.f))
            else:
                keep = x.some(rng.choice([0, x.f - liars]), [s])
                mended = [y for y in x.members(s) if y not in keep]
                cluster.links(others)
                cluster.set(mended, paused=False, delay=0, throttle=100, isolated=False, sync=0)
                cluster.start(mended)
                await sleep(rng.choice([1, 3, 8]))
            await sleep(rng.choice([0.05, 0.3, 1, 2, 4]) * rng.random() * 2)
    await asyncio.gather(*map(strike, x.subnets), x.gateway_trouble())


async def liars(x):
    await chaos(x, liars=x.f, forgetting=False)


async def liars_and_wipes(x):
    await chaos(x, liars=x.f // 2)


async def clock_chaos(x):
    await chaos(x, clocks=x.f)
    x.cluster.set(x.cluster.nodes, clock=0)


async def each_lie(x):
    """Every strategy in turn, while honest nodes restart."""
    cluster, bad = x.cluster, x.some(x.f)
    for lie in LIES:
        cluster.set(bad, lie=lie)
        await sleep(6)
        victims = [x.rng.choice([y for y in x.members(s) if y not in bad]) for s in x.subnets]
        cluster.kill(victims)
        await sleep(x.rng.uniform(0, 1))
        cluster.start(victims)
        await sleep(7)


async def rotating(x):
    """The brief's model: any f nodes are faulty at a time, and which they are keeps changing."""
    cluster, rng = x.cluster, x.rng
    while x.more():
        nodes = x.some(x.f)
        cluster.save(x.some(1))
        lying = [y for y in nodes if rng.random() < 0.5]
        cluster.set(lying, lie=rng.choice(["equivocate", "equivocate", "corrupt", rng.choice(LIES)]))
        cluster.forget([y for y in nodes if y not in lying], rng.choice(["wipe", "rewind"]))
        await sleep(rng.uniform(0.5, 4))
        await cluster.serving([y for y in nodes if y not in lying])
        cluster.set(lying, lie=None)


async def outages(x):
    """Long spells without a quorum, and long absences of a minority, in each manner."""
    cluster = x.cluster
    for hold in 12, 70:
        for how in "kill", "pause", "partition":
            await sleep(4)
            nodes = x.some(x.f + 1, [0]) + x.some(x.f, x.subnets[1:])
            cluster.kill(nodes) if how == "kill" else cluster.set(nodes, paused=True) if how == "pause" else cluster.partition(nodes)
            await sleep(hold)
            cluster.heal()
            await cluster.serving()
    await sleep(30)


async def downloads(x):
    """Strikes nodes while they fetch a snapshot. Needs --state-mb."""
    cluster, rng = x.cluster, x.rng
    await sleep(25)
    cluster.save(cluster.nodes[:x.f])
    while x.more():
        victims = rng.choice([x.some(x.f), cluster.nodes[:x.f]])
        cluster.forget(victims, rng.choice(["wipe", "rewind"]))
        for _ in range(rng.randint(1, 3)):
            for _ in range(200):
                if (m := await cluster.metrics(victims[0])).get("tess_snapshot_received_bytes_total", 0) > 1e6 or m.get("tess_serving"):
                    break
                await sleep(0.03)
            await sleep(rng.choice([0, 0.3, 1, 2, 3]) * rng.random())
            m = await cluster.metrics(victims[0])
            print("        received", m.get("tess_snapshot_received_bytes_total"), "adopted", m.get("tess_snapshots_fetched_total"), "serving", m.get("tess_serving"))
            kind, rest = rng.choice(["self", "all", "all-but-f", "sources", "pause", "rewind"]), [y for y in cluster.nodes if y not in victims]
            if kind == "rewind":
                cluster.forget(victims, "rewind")
            elif kind == "pause":
                cluster.set(victims, paused=True)
                await sleep(rng.choice([1, 6, 17]))
                cluster.set(victims, paused=False)
            else:
                cluster.kill({"self": victims, "sources": rng.sample(rest, x.f)}.get(kind, cluster.nodes))
                await sleep(rng.random())
                cluster.start(cluster.nodes if kind != "sources" else [])
        cluster.start(cluster.nodes)
        await cluster.serving()
        cluster.kill(others := [y for s in x.subnets for y in rng.sample([y for y in x.members(s) if y not in victims], x.f)])  # now the victims are needed
        await sleep(6)
        cluster.start(others)
        await cluster.serving()


async def damage(x):
    cluster = x.cluster
    await sleep(30)
    while x.more():
        cluster.forget(victims := x.some(x.f), "damage", x.rng)
        await sleep(2)
        if not await cluster.serving(limit=25):
            cluster.forget(victims, "wipe")
            await cluster.serving()
        await sleep(x.rng.uniform(0, 4))


async def blackouts(x):
    """Power cuts of every node, again and again, after which a random bare quorum starts."""
    cluster, rng = x.cluster, x.rng
    while x.more():
        cluster.kill(cluster.nodes)
        await sleep(rng.random())
        cluster.start(x.some(x.n - x.f))
        await sleep(rng.choice([0.2, 0.5, 1, 2, 7, 7, 20]))


async def clocks(x):
    """Steady offsets and steps on a minority, with all nodes up and with a bare quorum that needs the wrong clocks."""
    cluster = x.cluster
    odd = x.some(x.f)
    spare = [y for s in x.subnets for y in [y for y in x.members(s) if y not in odd][:x.f]]
    for bare in False, True:
        bare and cluster.kill(spare)
        for offset in 0.3, -0.45, 0.7, -1.5, 6, -6, 3600, -3600:
            cluster.set(odd, clock=offset)
            await sleep(7)
            if abs(offset) > 1:
                cluster.kill(odd)
                cluster.start(odd)
                await sleep(8)
    cluster.set(odd, clock=0)


async def skew(x):
    """Every clock is a little wrong, each in its own way, and they step."""
    cluster = x.cluster
    while x.more():
        spread = x.rng.choice([0.1, 0.3, 0.49])
        for y in cluster.nodes:
            cluster.set([y], clock=round(x.rng.choice([-spread, spread, x.rng.uniform(-spread, spread)]), 3))
        cluster.kill(down := x.some(x.rng.choice([0, x.f])))
        await sleep(12)
        cluster.start(down)
    cluster.set(cluster.nodes, clock=0)


async def all_clocks(x):
    """All clocks step together, as when one time server is wrong. P14 is not judged then, but safety and progress are."""
    for offset in 5, 0, -30, 0, 20, 0:
        x.cluster.set(x.cluster.nodes, clock=offset)
        await sleep(25)


async def starve(x):
    cluster = x.cluster
    for share, count in (10, x.f), (10, x.f + 1), (30, x.n), (10, x.n):
        cluster.set(nodes := x.some(count), throttle=share)
        await sleep(25)
        cluster.set(nodes, throttle=100)
        await sleep(8)


async def overload(x):
    """A neighbour asks for several times what execution can do, while nodes fail."""
    child = x.load.ballast(1500, "burn", 1_000_000)
    await chaos(x)
    child.kill()


async def slow_subnet(x):
    """The last subnet is slowed, cut off, and without a quorum. Use a small --room, so that the quotas fill."""
    cluster, last = x.cluster, x.members(x.subnets[-1])
    for fault in {"throttle": 10}, {"delay": 900}, {"isolated": True}, {"paused": True}:
        await sleep(5)
        cluster.set(last, **fault)
        await sleep(15)
        cluster.kill(some := x.some(x.f, x.subnets[:-1]))
        await sleep(10)
        cluster.start(some)
        await sleep(10)
        cluster.heal()
        await sleep(22)


async def idle(x):
    """Faults in a network without load. Use --ballast 0."""
    cluster, rng = x.cluster, x.rng
    while x.more():
        x.load.idle = True
        await sleep(12)
        nodes, kind = x.some(rng.choice([x.f, x.f + 1, x.n])), rng.choice(["kill", "pause", "wipe", "partition"])
        {"kill": cluster.kill, "pause": lambda n: cluster.set(n, paused=True), "partition": cluster.partition, "wipe": lambda n: cluster.forget(x.some(x.f), "wipe")}[kind](nodes)
        await sleep(rng.choice([1, 8]))
        cluster.heal()
        await cluster.serving()
        cluster.kill(x.some(x.f))
        await sleep(7)
        x.load.idle = False
        await sleep(7)
        cluster.heal()


async def real_partitions(x):
    """Packets are lost in the kernel, so TCP backs off as it does between machines. Needs --netns."""
    cluster = x.cluster
    for hold in 4, 8, 15, 30, 60:
        await sleep(6)
        cluster.partition(x.some(x.n // 2, [0]), real=True, across=True)
        await sleep(hold)
        cluster.links([], True)
        await cluster.serving(limit=130)


async def real_chaos(x):
    """One-way losses, and machines that die without a word to their peers. Needs --netns."""
    cluster, rng = x.cluster, x.rng
    while x.more():
        await sleep(7)
        nodes, kind = x.some(rng.choice([x.f, x.f + 1]), [rng.choice(x.subnets)]), rng.choice(["deaf", "dumb", "die", "subnets"][:3 + (len(x.subnets) > 1)])
        pairs = [(a, b) for a in nodes for b in cluster.nodes if b not in nodes]
        if kind == "subnets":
            cluster.partition(x.members(nodes[0][0]), real=True, across=True)
        else:
            cluster.links({"dumb": pairs, "deaf": [p[::-1] for p in pairs], "die": pairs + [p[::-1] for p in pairs]}[kind], True, f"{kind} {nodes}")
        kind == "die" and cluster.kill(nodes)
        await sleep(rng.choice([2, 9, 18]))
        cluster.links([], True)
        cluster.start(nodes)
        await cluster.serving(limit=130)


async def upgrade_stop(x):
    """The operator's stop for an upgrade, by the book, and then called off."""
    cluster = x.cluster
    while x.more():
        stop = int(time.time()) + 14 + 2 * x.n
        for y in cluster.nodes:
            cluster.configure(y, f"stop_at = {stop}")
        for i in range(x.n):
            cluster.kill(nodes := [(s, i) for s in x.subnets], signal.SIGTERM)
            cluster.start(nodes)
            await sleep(1.5)
        await sleep(stop - time.time() - 0.3)
        cluster.set(cluster.nodes, forgetful=True)  # no progress is due
        await sleep(6)
        print("        stopped:", [(await cluster.metrics(y)).get("tess_stopped_for_upgrade") for y in cluster.nodes])
        cluster.kill(cluster.nodes, signal.SIGTERM)
        for y in cluster.nodes:
            cluster.configure(y)
        cluster.start(cluster.nodes)
        await cluster.serving()
        await sleep(5)


async def slow_clocks(x):
    """f nodes are down, and 1 to f of the others have clocks that are a minute behind, or ahead. With and without a restart."""
    cluster = x.cluster
    cluster.kill(cluster.nodes[-x.f:])
    for count in range(1, x.f + 1):
        for offset in -60, 60:
            await sleep(3)
            cluster.set(odd := cluster.nodes[:count], clock=offset)
            await sleep(12)
            cluster.kill(odd)
            cluster.start(odd)
            await sleep(12)
            cluster.set(odd, clock=0)


async def delays(x):
    """Every node is up and connected, but the network is slow."""
    for delay in 300, 600, 900, 1500:
        x.cluster.set(x.cluster.nodes, delay=delay)
        await sleep(x.cluster.args.seconds)
        x.cluster.set(x.cluster.nodes, delay=0)
        await sleep(10)


async def containment(x):
    """The last subnet is cut off until the quotas towards it are full. Use --push and a small --room. No chain has two hops."""
    x.load.mix["chain"] = 0
    await two_hops(x, ["send", "forward"])


async def two_hops(x, methods=("send", "forward", "chain")):
    """The same, with chains that go through a second subnet."""
    cluster, last, x.load.pushed = x.cluster, x.members(x.subnets[-1]), methods
    for fault in {"isolated": True}, {"paused": True}:
        await sleep(5)
        cluster.set(last, **fault)
        await sleep(50)
        cluster.heal()
        await sleep(22)


async def miscompute(x):
    """f nodes get a block wrong after a start, while others restart. Needs --rogue."""
    cluster, rng = x.cluster, x.rng
    while x.more():
        cluster.kill(odd := x.some(x.f))
        cluster.set(odd, miscompute=True)
        cluster.start(odd)
        await sleep(rng.uniform(0.2, 3))
        cluster.set(odd, miscompute=False, forgetful=True)
        cluster.kill(others := x.some(rng.choice([0, x.f, x.n])))
        await sleep(rng.uniform(0, 6))
        cluster.start(others)
        for y in odd:
            cluster.talk.spawn(cluster.remember(y, cluster.lives[y]))
        await cluster.serving()
        await sleep(rng.uniform(0, 3))


async def far_behind(x):
    """A node misses 50,000 heights, and is then needed. Use --pace 0 --rtt 0."""
    cluster, since = x.cluster, x.cluster.talk.newest[0]
    cluster.kill(cluster.nodes[:1])
    while cluster.talk.newest[0] < since + 50_000 and x.more():
        await sleep(1)
    cluster.kill(cluster.nodes[1:1 + x.f])
    cluster.start(cluster.nodes[:1])
    await cluster.serving(cluster.nodes[:1])
    await sleep(10)


async def wipe_relay(x):
    """Groups of f lose their disks in turn. Each time, as soon as they serve, everyone may lose power, and f others stay down."""
    cluster, rng = x.cluster, x.rng
    while x.more():
        rng.random() < 0.3 and cluster.save(x.some(1))
        cluster.forget(lost := x.some(x.f), rng.choice(["wipe", "rewind"]))
        if rng.random() < 0.5:  # they are needed at once
            cluster.kill([y for s in x.subnets for y in rng.sample([y for y in x.members(s) if y not in lost], x.f)])
        await cluster.serving(lost)
        if rng.random() < 0.5:
            cluster.kill(cluster.nodes)
        cluster.start(cluster.nodes)
        await sleep(rng.choice([0, 0, 0.2, 1.5]))


async def probes(x):
    """Aimed requests, each with the answer that the documents promise. Use --gateways 1."""
    from nacl.signing import SigningKey
    from proofs import sized
    from talk import sign
    cluster, load, talk = x.cluster, x.load, x.cluster.talk
    cell, net = load.cells[0], talk.net.id
    args = bytes(24)

    def check(ids, what, got, *wanted):
        print(f"        {what}: {got}")
        got in wanted or talk.log("trouble", promise=ids, why=f"{what}: {got}, not {wanted}")

    async def word(where, call, wait=4):
        start = len(talk.history)
        talk.offer(where, *call)
        for _ in range(20 * wait):
            await sleep(0.05)
            for e in talk.history[start:]:
                if e["kind"] == "rejected" and e["id"] == call[0]:
                    return e["rejection"][0]
                for i, o in e.get("found", []):
                    if i == call[0] and o.verdict != "Accepted":
                        return o.value if o.verdict == "Failed" else o.verdict
    fresh = lambda to, method, data=args, nonce=0, net=net: sign(SigningKey.generate(), net, to, nonce, method, data)

    def signed(user, to, method, data):
        load.nonces[user, to] += 1
        return sign(load.keys[user], net, to, load.nonces[user, to] - 1, method, data)
    for where in [(0, 0), *cluster.gateways]:
        for method in "back", "answer:back", "ring", "timer:ring", "upgrade", "call:put":
            check("X42", f"{where} call {method}", await word(where, fresh((0, 3, 99), method)), "UnknownMethod")
        check("P26", "a stranger's upgrade", await word(where, fresh((0, 2, 0), "upgrade", bytes([1, 0, 0, 0]) + load.modules[1] + sized(args))), "NotOwner")
        check("P26", "a stranger's admit", await word(where, fresh((0, 0, 0), "suspend", bytes([2, 0]) + bytes(8))), "NotOwner")
        check("X13", "another network", await word(where, fresh(cell, "put", net=bytes(8))), "WrongNetwork")
        check("X13", "no such cell", await word(where, fresh((0, 2, 77), "put")), "UnknownCell")
        check("X13", "no such subnet", await word(where, fresh((999, 2, 1), "put")), "WrongSubnet", "UnknownCell")
        check("X13", "arguments too long", await word(where, fresh(cell, "put", bytes(16385))), "ReadTooLarge")
        check("X13", "method too long", await word(where, fresh(cell, "m" * 65)), "ReadTooLarge")
        check("X2", "257 nonces early", await word(where, fresh(cell, "put", nonce=257), 70), "NonceEarly")
        check("X2", "the last nonce", await word(where, fresh(cell, "put", nonce=2**64 - 1), 70), "NonceEarly")
        for what, ranges, height, wanted in [("9 ranges", [(b"a", b"b")] * 9, 0, "ReadTooLarge"), ("a long bound", [(b"a" * 322, b"b")], 0, "ReadTooLarge"), ("no range", [], 0, None),
                                             ("a backward range", [(b"\xff", b"")], 0, None), ("a limit of 0", [(b"", b"\xff", 0, 0)], 0, None), ("everything", [(b"", b"\xff")] * 8, 0, None),
                                             ("the last height", [(b"a", b"b")], 2**64 - 1, "Stale")]:
            for mode in "newest", "retained":
                e = await talk.query(where, 0, mode, height, ranges, None, 8)
                check("X10 X6", f"{mode}, {what}", e and e.get("rejection", [None])[0] if e else "silence", wanted)
        for height in 0, 1, 2**64 - 1:
            e = await talk.query(where, 0, "exactly", height, [(b"a", b"b")], None, 8, first=0, last=0, first_socket=-1)
            check("X11", f"exactly {height}", e and e.get("rejection", [None])[0], "HeightNotRetained")
    check("P26", "an owner suspends", await word((0, 1), signed("owner", (0, 3, 0), "suspend", bytes([2, 0]) + bytes(8))), "UnknownMethod", "Invalid")
    await cluster.insist("suspend 3")
    await sleep(1)
    cluster.forget([(0, 2)], "wipe")
    await cluster.serving()
    check("X46", "a call to a suspended tenant, at a node that was wiped", await word((0, 2), call := fresh((0, 3, 99), "burn")), "Suspended")
    async with talk.session.post(f"http://{cluster.addresses[0, 1]}/v1/call", data=call[1]) as reply:
        check("X46", "the same, over HTTP", (await reply.read())[33], 14)
    await cluster.insist("resume 3")
    await sleep(1)
    check("X2", "the same bytes again", await word((0, 2), call), "Replied")
    cluster.partition([(0, 0)])
    await sleep(6)
    e = await talk.query((0, 0), 0, "newest", 0, [(b"a", b"b")], None, 8)
    check("B8", "a read of any height from a node that is cut off", e and e.get("rejection", [None])[0], "Unavailable")
    check("B10", "a call to it", await word((0, 0), fresh((0, 3, 99), "burn")), "Unavailable")
    async with talk.session.get(f"http://{cluster.admin[0, 0]}/readyz") as reply:
        check("X40", "its /readyz", reply.status, 503)
    cluster.heal()
    await cluster.serving()
    for where, got in zip(sources := [(0, 0), *cluster.gateways], await asyncio.gather(*(word(w, fresh((0, 3, 99), "burn", nonce=1), 75) for w in sources))):
        check("X5", f"{where}: an early call whose turn never comes", got, "NonceEarly", "Unavailable")


async def slow_disks(x):
    """Every node is up and connected, but each sync takes long."""
    for seconds in 0.5, 1.1, 2:
        x.cluster.set(x.cluster.nodes, sync=seconds)
        await sleep(x.cluster.args.seconds)
        x.cluster.set(x.cluster.nodes, sync=0)
        await sleep(10)


async def thin_links(x):
    """Large calls come faster than the links can carry them, with and without f nodes. Use --pad 15000."""
    cluster = x.cluster
    for mbit in 50, 20:
        cluster.set(cluster.nodes, bandwidth=mbit)
        await sleep(30)
        cluster.kill(down := x.some(x.f))
        await sleep(30)
        cluster.start(down)
        await sleep(20)


async def stragglers(x):
    """f nodes miss more than their peers keep. Then all lose power, and a bare quorum with the stragglers in it starts, more than once."""
    cluster, rng = x.cluster, x.rng
    while x.more():
        cluster.kill(late := x.some(x.f))
        await sleep(rng.choice([18, 35, 65]))
        for _ in range(rng.randint(1, 4)):
            cluster.kill(cluster.nodes)
            cluster.set(cluster.nodes, sync=rng.choice([0, 0, 0.2]))
            cluster.start(up := late + [y for s in x.subnets for y in rng.sample([y for y in x.members(s) if y not in late], x.n - 2 * x.f)])
            await sleep(rng.uniform(0.5, 3.5))
        cluster.set(cluster.nodes, sync=0)
        await cluster.serving(up)
        await sleep(3)
        cluster.start(cluster.nodes)


async def rot(x):
    """Bytes of a running node's state go bad on its disk. Use a --budget well under --state-mb."""
    cluster, rng = x.cluster, x.rng
    await sleep(30)
    while x.more():
        cluster.set(odd := x.some(x.f), forgetful=True)
        for path in (p for y in odd for p in cluster.data(y).glob("state-segment-*")):
            try:
                with open(path, "r+b") as file:
                    for _ in range(20):
                        file.seek(rng.randrange(1 + path.stat().st_size))
                        file.write(b"\x55")
            except FileNotFoundError:
                pass
        await sleep(12)
        for y in odd:
            cluster.talk.spawn(cluster.remember(y, cluster.lives[y]))
        await cluster.serving()
        cluster.kill(cluster.nodes)
        cluster.start(cluster.nodes)
        await cluster.serving()


async def changing_guard(x):
    """f nodes are away for a minute, and return as f others crash. First little state has changed meanwhile, and then all of it."""
    import struct
    cluster, load = x.cluster, x.load
    for rewrite in False, True:
        await sleep(20)
        cluster.kill(away := cluster.nodes[:x.f])
        back = time.monotonic() + 70
        for first in range(0, cluster.args.state_mb * 1024 * rewrite, 1024):
            await load.manage("owner", (0, 3, 99), "fill", struct.pack("<QIIQ", x.rng.getrandbits(64), first, 1024, 1000))
        await sleep(back - time.monotonic())
        cluster.start(away)
        cluster.kill(cluster.nodes[-x.f:])
        await sleep(0.3)
        began, before = time.monotonic(), await cluster.status(cluster.nodes[x.f])
        while (await cluster.status(cluster.nodes[x.f]))["finalized"] <= before["finalized"] + 1 and time.monotonic() < began + 90:
            await sleep(0.1)
        print(f"        rewritten {rewrite}: finalizes again after {time.monotonic() - began + 0.3:.1f} s; fetched", (await cluster.metrics(away[0])).get("tess_snapshot_received_bytes_total"))
        await cluster.serving(cluster.nodes[:-x.f])
        cluster.start(cluster.nodes)


async def replay(x):
    """All nodes are killed and started at once: while a neighbour keeps execution busy."""
    cluster = x.cluster
    for rate in 1200, 2500:
        child = rate and x.load.ballast(rate, "burn", 1_000_000)
        for _ in range(2):
            before = await cluster.metrics((0, 0))
            await sleep(50)
            m = await cluster.metrics((0, 0))
            print("        gas a second", (m["tess_gas_total"] - before.get("tess_gas_total", 0)) // 50, "busy", (m["tess_execution_microseconds_total"] - before.get("tess_execution_microseconds_total", 0)) / 50e6)
            cluster.kill(cluster.nodes)
            cluster.start(cluster.nodes)
            await cluster.serving()
        child and child.kill()
