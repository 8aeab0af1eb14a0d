"""Tenant 1 uses the shipped programs as its manual says: `tess`, the bridge with an outbox, and the TypeScript client.
Its cell is cells/bank.rs. All that they are told is written down as events of the kind "tenant", which tenant_judge.py checks."""
import asyncio
import itertools
import json
import re
import subprocess
import time
from asyncio import sleep
from contextlib import suppress

import aiohttp
from aiohttp import web

from talk import now

BANK, HOOK_PORT, BRIDGE_PORT = "0.1.1", 6990, 6991


class Tenant:
    def __init__(self, cluster, rng):
        self.cluster, self.talk, self.rng, self.cells = cluster, cluster.talk, rng, cluster.args.cells
        self.ids, self.firsts, self.running, self.floor, self.lists = itertools.count(1), itertools.count(10**6, 10**6), True, 0, 1
        self.edition, self.bridge, self.script, self.is_held, self.managing, self.busy = 0 if cluster.args.old else 1, None, None, False, asyncio.Lock(), 0

    def log(self, who, **fields):
        return self.talk.log("tenant", who=who, **fields)

    async def tess(self, line, **more):
        self.busy += 1
        try:
            return await self.cluster.tess(line + " --json", **more)
        finally:
            self.busy -= 1

    async def lay_out(self):
        c = self.cluster
        await c.insist(f"deploy {self.cells}/bank{self.edition}.wasm --name bank")
        await c.insist(f"family {self.cells}/branch0.wasm --name branch --creator bank" + " --subnets 0,1" * (c.args.subnets > 2))
        app = web.Application()
        app.router.add_post("/", self.hook)
        await (runner := web.AppRunner(app, access_log=None)).setup()
        await web.TCPSite(runner, "127.0.0.1", HOOK_PORT).start()
        (c.folder / "bridge.toml").write_text(f'listen = "127.0.0.1:{BRIDGE_PORT}"\nrequire_token = false\n[[outbox]]\ncell = "bank"\nname = "charges"\nurl = "http://127.0.0.1:{HOOK_PORT}/"\nacknowledge = "charged"\n')
        self.start_programs()

    async def hook(self, request):
        key, order = request.headers["Idempotency-Key"], (await request.json())["value"]["order"]
        self.log("hook", what="post", key=key, id=order)
        await sleep(self.rng.choice([0, 0, 0.5]))
        return web.Response(status=503) if self.running and self.rng.random() < 0.15 else web.Response(text=key)

    def start_programs(self):
        c = self.cluster
        with open(c.folder / "bridge.log", "a") as log:
            self.bridge = subprocess.Popen([c.tool, "bridge", "--dir", c.folder, "--config", c.folder / "bridge.toml", "--timeout", "4"], stdout=log, stderr=log)
            c.others.append(self.bridge)
        if self.edition and self.running:
            self.typescript()

    def stop_programs(self):
        self.bridge.kill(), self.bridge.wait()
        self.script and self.script.kill()

    async def hold(self):
        """Before a restore that loses calls: the manual has the bridges stopped, and what clients have seen deleted."""
        self.is_held = True
        self.stop_programs()
        while self.busy:
            await sleep(0.05)
        for file in self.cluster.folder.glob("client/*/seen*.json"):
            file.unlink()
        self.floor = 0

    def release(self):
        self.is_held = False
        self.start_programs()

    def typescript(self):
        with open(self.cluster.folder / "typescript.log", "a") as log:
            self.script = subprocess.Popen(["node", self.cells / "user.mjs", self.cluster.folder / "network.json", BANK, str(next(self.firsts))], stdin=-1, stdout=-1, stderr=log)
        self.cluster.others.append(self.script)
        self.talk.spawn(self.listen(self.script))

    async def listen(self, child):
        """Reads to the end, since a user that is killed may just have begun a call."""
        lines = asyncio.StreamReader()
        await asyncio.get_running_loop().connect_read_pipe(lambda: asyncio.StreamReaderProtocol(lines), child.stdout)
        async for line in lines:
            self.log("typescript", **json.loads(line))
        child.wait() == -9 or self.talk.log("trouble", promise="client", why="the TypeScript user ended by itself; see typescript.log")

    async def again(self, pause, job):
        while self.running:
            self.is_held or await job()
            await sleep(self.rng.expovariate(1 / pause))

    def way(self):
        return " --via-gateways" * (bool(self.cluster.gateways) and self.rng.random() < 0.5)

    async def transfer(self):
        self.log("tess", what="begin", id=(id := next(self.ids)))
        code, out, _ = await self.tess(f"call {BANK} transfer {id} --key caller.key" + self.way())
        if code in (0, 3):
            said = json.loads(out.splitlines()[-1])
            self.log("tess", what="ended", id=id, verdict=said["verdict"], value=said["value"])
            self.floor = max(self.floor, said["value"] if code == 0 else 0)
        elif code == 1:
            self.log("tess", what="ended", id=id, verdict="unsent", value=None)

    async def audit(self):
        floor = self.floor
        if self.edition:
            code, out, _ = await self.tess(f"query {BANK} audit --key caller.key" + self.way())
            if code in (0, 3):
                said = json.loads(out.splitlines()[-1])
                self.log("tess", what="audit", how="query", floor=floor, verdict=said["verdict"], **(said["value"] if code == 0 else {"failure": said["value"]}))

    async def member(self):
        name, began = f"b{int(time.time() / 1.5) - int(self.rng.random() ** 3 * 40)}", now()
        code, out, _ = await self.tess(f"call {BANK} open {name} --key opener.key" + self.way())
        if code == 0:
            cell, is_new = json.loads(out.splitlines()[-1])["value"]
            self.log("tess", what="member", name=name, cell="{subnet}.{tenant}.{number}".format(**cell), is_new=is_new, took=now() - began)
        elif (lost := re.search(r"tess resend ([0-9a-f]+)`", out)):  # a restore has lost a pending call
            await self.tess(f"resend {lost[1]} --key opener.key --discard")

    async def post(self, id, seconds):
        """Repeats a keyed request as the manual says, until it has a last answer."""
        end = now() + seconds
        while now() < end:
            with suppress(aiohttp.ClientError, OSError, TimeoutError):
                async with self.talk.session.post(f"http://127.0.0.1:{BRIDGE_PORT}/call/{BANK}/order", json=[id], headers={"Idempotency-Key": str(id)}, timeout=aiohttp.ClientTimeout(20)) as reply:
                    if reply.status not in (202, 503, 504):
                        return reply.status, await reply.json()
            await sleep(0.2)
        return None, {}

    async def order(self):
        self.log("bridge", what="begin", id=(id := next(self.ids)), is_order=True)
        status, said = await self.post(id, 40)
        self.log("bridge", what="ended", id=id, verdict=said.get("verdict", "unknown" if status is None else "unsent"), value=said.get("value"), status=status, error=said.get("error"))

    async def manage(self):
        """Deploys the next edition under load, which adds an index or must drain the cell. Or pauses it, or kills the bridge."""
        async with self.managing:
            if self.cluster.is_old or self.is_held:
                return
            kind = self.rng.choice(["deploy", "deploy", "pause", "bridge", "place"]) if self.edition > 1 else "deploy"
            if kind == "deploy":
                edition = {0: 1, 1: 2, 2: 3, 3: 2}[self.edition]
                code, out, err = await self.tess(f"deploy {self.cells}/bank{edition}.wasm --name bank")
                self.log("tess", what="deploy", code=code, why=(out + err)[-300:])
                if code == 0:
                    was, self.edition = self.edition, edition
                    was or self.is_held or (self.stop_programs(), self.start_programs())
            elif kind == "pause":
                if (await self.tess(f"pause {BANK} --seconds 600"))[0] == 0 and not self.is_held:
                    self.log("tess", what="paused")
                    await sleep(self.rng.uniform(0.5, 3))
                self.log("tess", what="unpausing")
                while self.is_held or (await self.tess(f"pause {BANK} --end"))[0]:
                    await sleep(0.3)
            elif kind == "bridge":
                self.stop_programs(), self.start_programs()
            elif "lose" not in self.cluster.args.meetings:  # which keeps the lists for its restores
                await self.place()

    async def place(self):
        """Says where new members go. A family may have eight lists."""
        if self.cluster.args.subnets > 2 and not self.cluster.is_old and self.lists < 7:
            self.lists, subnets = self.lists + 1, self.rng.sample(range(self.cluster.args.subnets), self.rng.randint(1, 3))
            code, out, err = await self.tess(f"family {self.cells}/branch0.wasm --name branch --subnets {','.join(map(str, sorted(subnets)))}")
            self.placed = f"family {self.cells}/branch0.wasm --name branch --subnets {','.join(map(str, sorted(subnets)))}" if code == 0 else getattr(self, "placed", None)
            self.log("tess", what="place", subnets=subnets, code=code, why=(out + err)[-300:])

    def begin(self):
        jobs = [(0.5, self.transfer), (1.5, self.audit), (0.8, self.member), (0.2, self.order), (0.2, self.order), (4, self.manage)]
        self.tasks = [self.talk.spawn(self.again(*job)) for job in jobs]

    async def end(self):
        """Lets the outbox empty, repeats every keyed request, and reads the last state."""
        self.running = False
        self.script and self.script.kill()
        await asyncio.wait(self.tasks, timeout=60)
        await self.cluster.insist(f"pause {BANK} --end")
        if getattr(self, "placed", None) and "govern" in self.cluster.args.meetings:  # its restores can lose the module, which the owner must then give again
            await self.cluster.insist(self.placed)
        for k in range(6):  # no restore has left creations waiting
            await self.cluster.insist(f"call {BANK} open last{k} --key last.key")
        ended = [e for e in self.talk.history if e["kind"] == "tenant" and e["who"] == "bridge" and e["what"] == "ended"]

        async def repeat(events):
            for e in events:
                status, said = await self.post(e["id"], 10)
                self.log("bridge", what="repeated", id=e["id"], status=status, value=said.get("value"))
        await asyncio.gather(*(repeat(ended[k::16]) for k in range(16)))
        await sleep(2)

        async def read(item):
            return json.loads(await self.cluster.insist(f"read {BANK} {item} --json"))["value"] or []
        end = now() + 90
        while await read("charges") and now() < end:
            await sleep(1)
        members = [json.loads(line) for line in (await self.cluster.insist("cells --family branch --json")).splitlines()]
        self.log("tess", what="last", members=members, **{item: await read(item) for item in ("charges", "done", "paid")})
