"""The events that every mechanism must meet, by the steps of docs/operations.md. `meet` plays those of --meetings in a drawn order."""
import asyncio
import json
import shutil
import signal
import time
from asyncio import sleep

import scenarios
from talk import now


async def sign(x, proposal, timeout=20):
    (x.cluster.folder / "order.json").unlink(missing_ok=True)
    for line in f"propose {proposal}", "sign order.json", *(f"sign order.json --key {key}" for key in x.cluster.cosigners):
        await x.cluster.insist("govern " + line, timeout=timeout)


async def order(x, proposal):
    await sign(x, proposal)
    await x.cluster.insist("govern submit order.json")


async def until(x, what, test, limit=60):
    end = now() + limit
    while not await test():
        if now() > end:
            return x.cluster.talk.log("trouble", promise="check", why=f"waited in vain for {what}")
        await sleep(0.1)


async def all_have(x, nodes, name, value):
    async def test():
        return all([(await x.cluster.metrics(y)).get(name) == value for y in nodes])
    await until(x, f"{name} {value}", test)


async def upgrade(x):
    """From the release of --old by an order, with f nodes down, and power cuts just after the switch."""
    c = x.cluster
    await sleep(c.args.age)
    c.save(x.some(x.f))
    for s in x.subnets:
        await c.insist(f"backup backup-{s} --from {c.admin[s, 0]}")
    (c.folder / "releases").mkdir(exist_ok=True)
    (c.folder / "releases/tess-protocol-17").symlink_to(c.args.bin / c.program)
    await order(x, "release 17")
    await all_have(x, c.nodes, 'tess_release_staged{version="17"}', 1)
    c.kill(down := x.some(x.f))
    await c.insist("govern activate --quorum", unless="no subnet waits")
    await all_have(x, [y for y in c.nodes if y not in down], "tess_protocol_version", 17)
    c.tool, c.is_old = c.args.bin / "tess", False
    c.talk.log("switched")
    for _ in range(3):
        await sleep(x.rng.uniform(0, 2))
        c.kill(cut := x.some(x.rng.choice([1, x.n])))
        c.start(cut)
    c.start(c.nodes)
    for g in c.gateways:
        c.kill([g]), c.start([g])
    await c.serving()
    for s in x.subnets:
        await c.insist(f"verify backup-{s}")
    await put_back(x, nodes := x.some(x.f))
    c.start(nodes, "restore from the old release's backup")
    await c.serving()


async def restart(x):
    x.cluster.kill(x.cluster.nodes)
    await sleep(x.rng.random())
    x.cluster.start(x.some(x.n - x.f))
    await sleep(4)
    x.cluster.start(x.cluster.nodes)


async def wipe(x):
    """f nodes lose their disks, and are needed as soon as they serve."""
    c = x.cluster
    c.forget(lost := x.some(x.f), "wipe")
    await c.serving(lost)
    c.kill(others := [y for s in x.subnets for y in x.rng.sample([y for y in x.members(s) if y not in lost], x.f)])
    await sleep(3)
    c.start(others)


async def back_up(x, subnets):
    await asyncio.gather(*(x.cluster.insist(f"backup backup-{s} --from {x.cluster.admin[x.rng.choice(x.members(s))]}") for s in subnets))


async def put_back(x, nodes):
    c = x.cluster
    c.kill(nodes)
    for y in nodes:
        shutil.rmtree(c.data(y))
        c.state[y]["forgetful"] = True
    await asyncio.gather(*(c.insist(f"restore backup-{y[0]} --config {c.home(y)}/node.toml") for y in nodes))


async def restore(x):
    """f nodes start from a backup, which each round refreshes."""
    await back_up(x, x.subnets)
    await sleep(2)
    await put_back(x, nodes := x.some(x.f))
    x.cluster.start(nodes, "restore")


async def restore_all(x):
    """Every node starts from a backup that was taken at a stop, so no call is lost."""
    c, stop = x.cluster, int(time.time()) + 17
    c.kill(c.nodes)
    [c.configure(y, f"stop_at = {stop}") for y in c.nodes]
    c.start(c.nodes)
    await sleep(stop - time.time() - 0.5)
    c.set(c.nodes, forgetful=True)
    c.lives.update({y: c.lives[y] + 1 for y in c.nodes})
    await all_have(x, c.nodes, "tess_stopped_for_upgrade", 1)
    await back_up(x, x.subnets)
    [c.configure(y) for y in c.nodes]
    await put_back(x, c.nodes)
    c.start(c.nodes, "restore all")
    await c.serving()
    for s in x.subnets:
        await c.insist(f"realign {s}")


async def lose(x):
    """One subnet loses every disk, and all calls since its backup. It needs --no-diary."""
    s, since = x.rng.choice(x.subnets), now()
    await back_up_afresh(x, s)
    await x.load.tenant.place()
    await sleep(x.rng.choice([0.5, 3, 6]))
    await lose_since(x, s, since)


async def back_up_afresh(x, s):
    shutil.rmtree(x.cluster.folder / f"backup-{s}", ignore_errors=True)
    await back_up(x, [s])


async def lose_since(x, s, since):
    c = x.cluster
    c.kill(x.members(s) + c.gateways)
    await x.load.tenant.hold()
    await put_back(x, x.members(s))
    c.talk.log("loss", since=since)
    c.talk.newest[s] = 0
    c.start(x.members(s) + c.gateways, "restore, with a loss")
    await c.serving()
    await c.insist("pause 0.1.1 --end")  # the backup may have a pause
    x.load.tenant.release()
    await sleep(x.rng.uniform(0, 4))
    await c.insist(f"realign {s}")
    shutil.rmtree(c.folder / f"backup-{s}")


async def handover(x):
    """A member is replaced, and its subnet loses power at the activation."""
    c, y = x.cluster, x.rng.choice(x.cluster.nodes)
    new = c.folder / f"new{c.lives[y]}-{y[0]}-{y[1]}"
    homes = [new if it == y else c.home(it) for it in x.members(y[0])]
    (c.folder / "entry.toml").write_text(await c.insist(f"keygen --dir {new} --name {new.name} --subnet {y[0]} --peer {c.peer[y]} --api {c.addresses[y]}"))
    (new / "node.toml").write_text((c.home(y) / "node.toml").read_text().replace("../../", "../"))
    await order(x, f"members --subnet {y[0]} --seat {y[1]}=entry.toml")
    await asyncio.gather(*(c.insist(f"reshare --config {home}/node.toml --port-offset 3000 --wait 20 --out {home}/result.json") for home in homes))
    await c.insist(f"govern activate {homes[0]}/result.json", unless="no order waits")
    c.set([y], forgetful=True)
    await sleep(x.rng.uniform(0, 0.3))
    c.kill(x.members(y[0]))
    c.start([it for it in x.members(y[0]) if it != y])
    await all_have(x, [it for it in x.members(y[0]) if it != y], "tess_epoch", json.loads((homes[0] / "result.json").read_text())["epoch"])
    shutil.rmtree(c.home(y) / "keys", ignore_errors=True)
    for name in "identity.json", "keys":
        (new / name).rename(c.home(y) / name)
    c.forget([y], "wipe")


async def full(x):
    """The disks of f nodes, or of all, are really full for a while. A node may stop then."""
    c, nodes = x.cluster, x.some(x.rng.choice([x.f, x.n]))
    c.set(nodes, full=True, forgetful=True)
    c.lives.update({y: c.lives[y] + 1 for y in nodes})
    [c.resize(y, x.rng.choice([0, 1 << 18, 4 << 20])) for y in nodes]
    await sleep(5)
    c.kill(nodes), c.start(nodes)
    await sleep(2)
    c.kill(nodes)
    [c.resize(y) for y in nodes]
    c.set(nodes, full=False)
    c.start(nodes)


async def quota(x):
    """The storage of the shipped clients' tenant and of the ballast is full, through a restart of all nodes."""
    c = x.cluster
    for tenant in 1, 3:
        await c.insist(f"admit {tenant} --storage-mib {tenant // 3}")
    await sleep(3)
    c.kill(c.nodes), c.start(c.nodes)
    await sleep(4)
    for tenant in 1, 3:
        await c.insist(f"admit {tenant} --storage-mib 30000")


async def meet(x):
    names = x.cluster.args.meetings.split(",")
    for name in x.rng.sample(names, len(names)):
        await sleep(3)
        print("==", name, flush=True)
        await globals()[name](x)
        await x.cluster.serving()


async def datagrams(x):
    """Only UDP is lost, in six ways, beside a bare quorum. Use --rtt 80."""
    c = x.cluster
    await sleep(8)
    c.kill(down := x.some(x.f))
    one = c.peer[x.rng.choice([y for y in c.nodes if y not in down])].split(":")[1]
    for rule in "", "numgen random mod 10 < 1", "numgen random mod 10 < 6", "meta length > 400", f"udp dport {one}", f"udp sport {one}":
        c.drop("meta l4proto udp " + rule)
        await sleep(6)
        c.drop(None)
        await sleep(1)
    c.start(down)


vars(scenarios).update(upgrade=upgrade, meet=meet, datagrams=datagrams)
