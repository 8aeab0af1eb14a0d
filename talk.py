"""The raw socket API, to replicas (subnet, index) and gateways ("g", number). Every proof is verified, and all is written down."""
import asyncio
import itertools
import os
import struct
import time

import aiohttp
from blake3 import blake3

import proofs
from proofs import Invalid, Reader, need, outcomes, sized

proofs.REJECTIONS += ["HeightNotRetained", "BadPass", "Suspended", "PassRequired", "Importing", "Paused"]
proofs.REJECTION_FIELDS[12] = "Q"
now = time.monotonic


def sign(key, network_id, cell, nonce, method, args):
    name = method.encode()
    body = bytes(key.verify_key) + network_id + struct.pack("<HHIQB", *cell, nonce, len(name) + 128) + os.urandom(8) + name + args
    call_id = blake3(body).digest()
    return call_id, key.sign(b"\x09tess/call" + call_id).signature + body


def ranges_bytes(ranges):
    one = lambda a, b, *limit: struct.pack("<I", len(a) + (2**31 if limit else 0)) + a + sized(b) + (struct.pack("<II", *limit) if limit else b"")
    return struct.pack("<I", len(ranges)) + b"".join(one(*r) for r in ranges)


class Socket:
    def __init__(self, number, where):
        self.number, self.where, self.out, self.wake, self.is_open = number, where, [], asyncio.Event(), False


class Talk:
    def __init__(self, net, addresses):
        self.net, self.addresses, self.history = net, addresses, []
        self.session = aiohttp.ClientSession(connector=aiohttp.TCPConnector(limit=0), timeout=aiohttp.ClientTimeout(None))
        self.dialers = [aiohttp.ClientSession(connector=aiohttp.TCPConnector(limit=0, local_addr=(f"127.0.1.{k}", 0)), timeout=aiohttp.ClientTimeout(None)) for k in range(1, 7)]
        self.sockets, self.asked, self.waiting, self.mine, self.tasks = {}, {}, {}, set(), set()
        self.tags, self.numbers, self.newest = itertools.count(), itertools.count(), [0] * len(net.keys)

    def log(self, kind, **fields):
        self.history.append(event := {"t": now(), "kind": kind, **fields})
        return event

    def spawn(self, coroutine):
        self.tasks.add(task := asyncio.create_task(coroutine))
        task.add_done_callback(lambda _: task.cancelled() or task.exception() or self.tasks.discard(task))
        return task

    async def close(self):
        for task in list(self.tasks):
            task.result() if task.done() else task.cancel()
        await asyncio.sleep(0.1)
        await asyncio.gather(*(it.close() for it in [self.session, *self.dialers]))

    async def link(self, s, key):
        sender, why = None, None
        try:
            url = f"http://{self.addresses[s.where]}/v1/socket"
            session = self.dialers[key[1] % 6] if s.where[0] == "g" else self.session
            async with await asyncio.wait_for(session.ws_connect(url, max_msg_size=0), 15) as ws:
                s.is_open, s.ws, sender = True, ws, asyncio.create_task(self.drain(s, ws))
                self.log("opened", socket=s.number, where=s.where)
                while (message := await ws.receive()).type == aiohttp.WSMsgType.BINARY:
                    self.hear(s, message.data, now())
                why = message.extra
        except (aiohttp.ClientError, OSError, TimeoutError):
            pass
        finally:
            if s.is_open:
                sender.cancel()
                self.log("closed", socket=s.number, where=s.where, why=why)
            s.is_open = False
            self.sockets.pop(key, None)

    async def drain(self, s, ws):
        try:
            while True:
                while s.out:
                    batch, s.out = s.out[:200], s.out[200:]
                    for _, event in batch:
                        event.update(t=now(), socket=s.number, where=s.where)
                        self.history.append(event)
                    await ws.send_bytes(struct.pack("<I", len(batch)) + b"".join(data for data, _ in batch))
                s.wake.clear()
                await s.wake.wait()
        except (aiohttp.ClientError, OSError):
            pass

    def socket(self, where, lane=0):
        if (where, lane) not in self.sockets:
            self.sockets[where, lane] = s = Socket(next(self.numbers), where)
            s.task = self.spawn(self.link(s, (where, lane)))
        return self.sockets[where, lane]

    def send(self, where, data, event, lane=0):
        (s := self.socket(where, lane)).out.append((data, event))
        s.wake.set()
        return s

    def verify(self, data):
        subnet = int.from_bytes(data[:2], "little")
        need(subnet < len(self.net.keys), "no such subnet")
        header, items = self.net.proof(subnet, data) if len(data) > proofs.CERTIFICATE_BYTES else (self.net.certificate(subnet, data), [])
        self.newest[subnet] = max(self.newest[subnet], header.height)
        return header, items

    def hear(self, s, message, t):
        at = {"t": t, "socket": s.number, "where": s.where}
        try:
            r = Reader(message)
            for _ in range(r.int("I")):
                kind = r.variant(6)
                if kind == 1:
                    self.log("rejected", id=r.take(32), rejection=r.rejection(), **at)
                    continue
                tag, good = (None, True) if kind == 0 else (r.int("I"), r.variant(2))
                data = (r.take(proofs.CERTIFICATE_BYTES) if kind == 3 else r.proof()) if good else None
                event = {"rejection": ["None"] if kind == 3 else r.rejection()} if not good else {}
                try:
                    event["header"], items = self.verify(data) if good else (None, [])
                except Invalid as error:
                    event, items = {"header": None, "false": str(error)}, []
                if kind == 0:
                    found = [(i, o) for i, o in outcomes(items) if i in self.mine]
                    event = self.log("outcomes", found=found, **event, **at)
                    for call_id, outcome in found:
                        if outcome.verdict != "Accepted" and (future := self.waiting.pop(call_id, None)) and not future.done():
                            future.set_result((event["header"], outcome))
                    continue
                ask, digest, future = self.asked[tag]
                if event.get("header") and digest:
                    event.update(digest(items))
                event = self.log("update" if kind == 5 else "answer", ask=ask, **event, **at)
                if not future.done() and (kind != 5 or not good):
                    future.set_result(event)
            need(r.done(), "bytes left over")
        except (Invalid, KeyError) as error:
            self.log("garbled", why=repr(error), **at)

    def begin(self, where, kind, body, digest, lane=0, **asked):
        tag, future = next(self.tags), asyncio.get_running_loop().create_future()
        self.asked[tag] = (ask := {"kind": "ask", "tag": tag, **asked}), digest, future
        return self.send(where, struct.pack("<BI", kind, tag) + body, ask, lane), ask, future

    async def ask(self, where, kind, body, digest, timeout, **asked):
        """Returns the answer's event, or None. An answer that comes late is still written down."""
        _, _, future = self.begin(where, kind, body, digest, **asked)
        await asyncio.wait([future], timeout=timeout)
        return future.result() if future.done() else None

    def query(self, where, subnet, mode, height, ranges, digest, timeout=1, **asked):
        body = struct.pack("<HBQ", subnet, ["newest", "retained", "exactly"].index(mode), height) + ranges_bytes(ranges)
        return self.ask(where, 5, body, digest, timeout, what=mode, subnet=subnet, height=height, **asked)

    def certificate(self, node, height=None, timeout=1):
        body = b"\0" if height is None else struct.pack("<BQ", 1, height)
        return self.ask(node, 2, body, None, timeout, what="certificate", subnet=node[0], height=height)

    def offer(self, where, call_id, data, lane=0, **notes):
        self.mine.add(call_id)
        self.send(where, b"\0" + sized(data), {"kind": "sent", "id": call_id, **notes}, lane)

    async def call(self, rivals, pick, patience=1.0):
        """Sends the same bytes to one source after another until one of the rivals, calls of one nonce, has a last verdict."""
        future = asyncio.get_running_loop().create_future()
        self.waiting.update({call_id: future for call_id, _ in rivals})
        while not future.done():
            for call_id, data in rivals:
                self.offer(where := pick(), call_id, data, data[64] % 6 * (where[0] == "g"))
            await asyncio.wait([future], timeout=patience)
        return future.result()
