"""What the users do."""
import asyncio
import itertools
import os
import random
import struct
import subprocess
import sys
import time
from collections import defaultdict
from pathlib import Path

from blake3 import blake3
from nacl.signing import SigningKey

import cell as diary
from cell import NOBODY, cell_bytes, count_key, line_key, only, parse_line, row_key
from proofs import read_range, sized
from talk import now, ranges_bytes, sign
from tenant import Tenant

TENANT, BALLAST = 2, 3
MIX = {"put": 25, "send": 20, "forward": 20, "chain": 12, "doom": 4, "alarm": 10, "dice": 3, "trap": 3, "refuse": 3}


class Load:
    def __init__(self, talk, cluster, rng):
        self.talk, self.cluster, self.rng, self.args, self.net = talk, cluster, rng, cluster.args, talk.net
        self.subnets = range(self.args.subnets)
        self.cells = [(s, TENANT, k) for k in range(1, 1 + max(2, 4 // self.args.subnets)) for s in self.subnets]
        self.keys = {user: SigningKey(rng.randbytes(32)) for user in [*range(self.args.users), "owner"]}
        self.tenant = Tenant(cluster, random.Random(self.args.seed)) if self.args.cells else None
        self.nonces, self.seen, self.counts = defaultdict(int), defaultdict(int), defaultdict(int)
        self.tags, self.running, self.late, self.idle = itertools.count(1), True, [], False
        self.pushed, self.mix = ["send", "forward"], dict(MIX)

    def source(self, subnet):
        if self.cluster.gateways and self.rng.random() < self.args.via:
            return self.rng.choice(self.cluster.gateways[:1] * 2 * self.args.hints + self.cluster.gateways)
        return subnet, self.rng.randrange(self.args.nodes)

    async def manage(self, user, cell, method, args, /, **notes):
        self.nonces[user, cell] = (nonce := self.nonces[user, cell]) + 1
        call = sign(self.keys[user], self.net.id, cell, nonce, method, args)
        notes and self.talk.log("upgrade", id=call[0], **notes)
        return (await self.talk.call([call], lambda: (cell[0], self.rng.randrange(self.args.nodes))))[1]

    async def lay_out(self):
        codes = [diary.module(edition) for edition in (0, 1)]
        self.modules = [blake3(code).digest() for code in codes]

        async def subnet(s):
            async def must(*call):
                outcome = await self.manage(*call)
                assert outcome.verdict == "Replied", (call[2], outcome)
            for tenant in TENANT, BALLAST:
                for code in codes:
                    await must("owner", (s, tenant, 0), "deploy", code)
            for cell in [c for c in self.cells if c[0] == s] + [(s, BALLAST, 99)]:
                await must("owner", (s, cell[1], 0), "create", struct.pack("<IB", cell[2], 0) + self.modules[0] + sized(b""))
            for first in range(0, self.args.state_mb * 1024, 4096):
                await asyncio.gather(*(must("owner", (s, BALLAST, 99), "fill", struct.pack("<QIIQ", self.rng.getrandbits(64), first + k, 1024, 1000)) for k in range(0, 4096, 1024)))
        for tenant in TENANT, BALLAST:
            await self.cluster.insist(f"admit {tenant} --name t{tenant} --owner {bytes(self.keys['owner'].verify_key).hex()} --cells 1000 --storage-mib 32768 "
                                      f"--cell-calls-in-flight {self.args.room} --calls-in-flight {2 * self.args.room} --assured-gas 37500000")
        self.args.memory and await self.cluster.insist(f"memory {self.args.memory}")
        self.args.width and await self.cluster.insist(f"width {self.args.width}")
        self.tenant and await self.tenant.lay_out()
        await asyncio.gather(*map(subnet, self.subnets))
        for cell in self.cells:
            while not (event := await self.read("owner", cell, 0, 1)) or event["seq"] is None:
                pass
            self.talk.log("cell", cell=cell, seq=event["seq"])

    def ballast(self, rate, method="fill", aux=1000, seconds=1500):
        aux = 8 if self.args.hints and method == "fill" else aux
        words = [self.cluster.folder / "network.json", BALLAST, rate, method, max(1, self.args.state_mb) * 1024, aux, seconds, self.args.pad] + ["gateway"] * self.args.hints
        self.cluster.others.append(child := subprocess.Popen([sys.executable, Path(__file__).with_name("ballast.py"), *map(str, words)]))
        return child

    def sign(self, key, cell, nonce, method, forged=False, **notes):
        tag, to = next(self.tags), self.rng.choice(self.cells)
        delay = self.rng.choice([-10**6, 0, self.rng.randrange(8 * 10**6)])
        aux = struct.pack("<q", delay) if method == "alarm" else cell_bytes(self.rng.choice(self.cells))
        call_id, data = sign(key, self.net.id, cell, nonce, method, struct.pack("<Q", tag) + cell_bytes(to) + aux)
        self.talk.log("call", id=call_id, sender=bytes(key.verify_key), cell=cell, nonce=nonce, method=method, tag=tag, to=to, forged=forged, **notes)
        return call_id, SigningKey.generate().sign(b"\x09tess/call" + call_id).signature + data[64:] if forged else data

    def call(self, user, cell, method, mischief=0.05, patience=1):
        """Signs now, and sends when awaited. Mischief may add a forgery, or a second true call with that nonce."""
        self.nonces[user, cell] = (nonce := self.nonces[user, cell]) + 1
        extra = [forged for forged in (True, False) if self.rng.random() < mischief]
        return self.settle(user, cell, [self.sign(self.keys[user], cell, nonce, method, forged) for forged in extra + [False]], patience)

    async def settle(self, user, cell, rivals, patience):
        header, _ = await self.talk.call(rivals, lambda: self.source(cell[0]), patience)
        self.seen[user, cell[0]] = max(self.seen[user, cell[0]], header.height)
        if self.rng.random() < 0.08:
            self.talk.spawn(self.resend(cell, rivals, self.rng.choice([0, 3, 20, 57, 59, 85])))

    async def resend(self, cell, rivals, after):
        await asyncio.sleep(after)
        for call in rivals:
            self.talk.offer(self.source(cell[0]), *call, resend=after)

    def digest(self, cell, start, stop):
        def digest(items):
            (row, a), (count, b), (lines, resume) = (read_range(items, *r) for r in (only(row_key(cell)), only(count_key(cell)), (line_key(cell, start), line_key(cell, stop))))
            return {"seq": int.from_bytes(row[row_key(cell)][:8], "little") if row else None, "count": int.from_bytes(count.get(count_key(cell), b""), "little"),
                    "lines": {int.from_bytes(k[-4:], "big"): parse_line(v) for k, v in lines.items()}, "whole": a is None and b is None, "cut": resume is not None}
        return digest

    async def read(self, user, cell, start=None, stop=None, where=None, height=None, mode="newest", limit=(), timeout=1, **notes):
        """Reads the row, the count and some lines: by default, the last few. Returns the answer's event if it verifies."""
        start = max(0, self.counts[cell] - 3) if start is None else start
        stop, height = stop or start + 6, self.seen[user, cell[0]] if height is None else height
        ranges = [only(row_key(cell)), only(count_key(cell)), (line_key(cell, start), line_key(cell, stop), *limit)]
        where = where or self.source(cell[0])
        event = await self.talk.query(where, cell[0], mode, height, ranges, self.digest(cell, start, stop), timeout,
                                      cell=cell, span=(start, stop), limit=limit, lane=user % 6 if where[0] == "g" and isinstance(user, int) else 0, **notes)
        if event and event.get("header") and event["whole"] and (mode == "exactly" or event["header"].height >= height):
            self.seen[user, cell[0]] = max(self.seen[user, cell[0]], event["header"].height)
            self.counts[cell] = max(self.counts[cell], event["count"])
            return event

    async def pause(self, seconds):
        await asyncio.sleep(seconds)
        while self.idle and self.running:
            await asyncio.sleep(0.05)

    async def caller(self, user, cell):
        """Each burst is sent in a random order, to random sources, and then read back at once from another."""
        while self.running:
            burst = [self.call(user, cell, method) for method in self.rng.choices(list(self.mix), list(self.mix.values()), k=self.rng.randint(1, 4))]
            await asyncio.gather(*self.rng.sample(burst, len(burst)))
            await self.read(user, cell)
            await self.pause(0)

    async def reader(self):
        while self.running:
            user, cell = self.rng.randrange(self.args.users), self.rng.choice(self.cells)
            self.talk.spawn(self.read(user, cell, height=self.seen[user, cell[0]] + self.rng.choice([0] * 8 + [2, 1000])))
            await asyncio.sleep(self.rng.expovariate(40))

    async def pager(self):
        while self.running:
            cell = self.rng.choice(self.cells)
            where, start, user = self.source(cell[0]), max(0, self.counts[cell] - 120), self.rng.randrange(self.args.users)
            page = first = await self.read(user, cell, start, start + 10**6, where, mode="retained", limit=(30, 1 << 20))
            while page and page["cut"] and page["lines"] and self.running:
                await asyncio.sleep(self.rng.choice([0, 0, 0.3, 2, 8]))
                start = max(page["lines"]) + 1
                page = await self.read(user, cell, start, start + 10**6, where, first["header"].height, "exactly", (30, 1 << 20), first=first["t"], last=page["ask"]["t"], first_socket=first["socket"])
            await asyncio.sleep(0.5)

    async def subscriber(self, where, cell):
        while self.running:
            height = self.talk.newest[cell[0]] + self.rng.choice([0, 0, 3])
            body = struct.pack("<HQI", cell[0], height, 400) + ranges_bytes([only(row_key(cell)), only(count_key(cell))])
            s, ask, ended = self.talk.begin(where, 6, body, self.digest(cell, 0, 0), what="subscribe", subnet=cell[0], height=height, cell=cell, span=(0, 0), limit=())
            await asyncio.wait([ended, s.task], return_when=asyncio.FIRST_COMPLETED)
            await asyncio.sleep(0.5)

    async def watcher(self, subnet):
        """Asks every source for certificates, and for a read at any height. Offers new calls, however long others wait."""
        cells = [cell for cell in self.cells if cell[0] == subnet]
        while self.running:
            for x in [x for x in self.cluster.nodes if x[0] == subnet]:
                self.talk.spawn(self.talk.certificate(x, self.rng.choice([None, max(1, self.talk.newest[subnet] - 2)])))
            for x in [x for x in self.cluster.state if x[0] in (subnet, "g")]:
                self.talk.spawn(self.read("nobody", cells[0], 0, 1, x, height=self.rng.choice([0, self.talk.newest[subnet]])))
            if not self.idle:
                self.keys[user := ("new", next(self.tags))] = SigningKey.generate()
                self.late.append(self.talk.spawn(self.call(user, self.rng.choice(cells), "put", 0)))
                for _ in range(2):  # a call that is sent once, and never again
                    self.talk.offer(self.source(subnet), *self.sign(SigningKey.generate(), self.rng.choice(cells), 0, "put", once=True))
            await asyncio.sleep(0.3 if self.args.subnets < 10 else 1.2)

    async def pusher(self, subnet):
        """New users whose calls cross subnets, at a steady rate, however many are waiting."""
        while self.running and self.args.push:
            self.keys[user := ("new", next(self.tags))] = SigningKey.generate()
            cell = self.rng.choice([cell for cell in self.cells if cell[0] == subnet])
            self.late.append(self.talk.spawn(self.call(user, cell, self.rng.choice(self.pushed), 0, patience=5)))
            await self.pause(self.rng.expovariate(self.args.push))

    async def upgrader(self, subnet):
        while self.running:
            cell, edition, refuse, tag = self.rng.choice([c for c in self.cells if c[0] == subnet]), self.rng.randrange(2), self.rng.random() < 0.25, next(self.tags)
            args = struct.pack("<I", cell[2]) + self.modules[edition] + sized(struct.pack("<Q8sQ", tag, NOBODY, refuse))
            await self.manage("owner", (subnet, TENANT, 0), "upgrade", args, cell=cell, edition=edition, refuse=refuse, tag=tag)
            await self.pause(self.rng.expovariate(1))

    async def canary(self):
        """Notes when this process, or the disk, was itself slow."""
        def sync():
            with open(self.cluster.folder / "canary", "wb") as file:
                file.write(b"x")
                file.flush()
                os.fsync(file.fileno())
        while True:
            began = now()
            await asyncio.sleep(0.1)
            woke = now()
            await asyncio.to_thread(sync)
            if now() - began > 0.6:
                self.talk.log("lag", loop=woke - began - 0.1, disk=now() - woke, since=began)

    async def run(self, nemesis):
        spawn, talk = self.talk.spawn, self.talk
        self.tenant and self.tenant.begin()
        if self.args.no_diary:
            await nemesis
            return await self.tenant.end()
        tasks = [spawn(self.caller(user, self.cells[user % len(self.cells)])) for user in range(self.args.users)]
        tasks += [spawn(job(s)) for s in self.subnets for job in (self.watcher, self.upgrader, self.pusher)]
        for job in [self.reader(), self.pager(), self.pager(), self.canary()]:
            spawn(job)
        for x in self.cluster.state:
            spawn(self.subscriber(x, self.rng.choice([c for c in self.cells if x[0] in (c[0], "g")])))
        ballast = self.args.ballast and self.ballast(self.args.ballast, "send" if self.args.subnets > 26 else "fill")
        talk.log("begin")
        await nemesis
        self.idle = False
        self.cluster.heal()
        await self.cluster.serving()
        await asyncio.sleep(3)
        self.running = False
        ballast and ballast.kill()
        talk.log("end")
        ending = self.tenant and spawn(self.tenant.end())
        await asyncio.wait(tasks + self.late, timeout=60)
        await asyncio.sleep(self.args.rest)
        talk.log("rest")
        for cell in self.cells:  # every line once, and then the count from every replica
            start, deadline = 0, now() + 40
            while (start == 0 or start < self.counts[cell]) and now() < deadline:
                if (event := await self.read(0, cell, start, start + 1000, (cell[0], self.rng.randrange(self.args.nodes)), timeout=5)):
                    start = max(event["lines"], default=start) + 1
                else:
                    await asyncio.sleep(0.1)
            for index in range(self.args.nodes):
                await self.read(0, cell, where=(cell[0], index), timeout=5)
        talk.log("over")
        self.args.state_mb and await self.prove_ballast()
        ending and await ending

    async def prove_ballast(self):
        """Every node proves every row of the large state, and all show the same."""
        start, end = diary.cell_key((0, BALLAST, 99), b"\x01b"), diary.cell_key((0, BALLAST, 99), b"\x01c")

        async def rows(x):
            digest, count, at, deadline = blake3(), 0, start, now() + 60
            while at and now() < deadline:
                page = {}
                await self.talk.query(x, x[0], "newest", 0, [(at, end)], lambda items, page=page, at=at: page.update(zip(("rows", "resume"), read_range(items, at, end))) or {}, 5)
                if page:
                    [digest.update(key + value) for key, value in page["rows"].items()]
                    count, at = count + len(page["rows"]), page["resume"]
            return count, digest.hexdigest()
        for s in self.subnets:
            found = set(await asyncio.gather(*(rows((s, i)) for i in range(self.args.nodes))))
            if len(found) > 1 or min(found)[0] < self.args.state_mb * 1024:
                self.talk.log("trouble", promise="P20", why=f"subnet {s} does not prove all of its rows alike: {found}")
