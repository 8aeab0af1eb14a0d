"""Unrecorded load: ballast.py NETWORK.json TENANT RATE METHOD SLOTS AUX SECONDS PADDING [gateway]. Fresh keys send eight calls each, once."""
import asyncio
import itertools
import json
import os
import random
import struct
import sys
import time
from contextlib import suppress

import aiohttp
from nacl.signing import SigningKey

from proofs import sized
from talk import sign

file, (tenant, rate), method, (slots, aux, seconds) = json.load(open(sys.argv[1])), map(int, sys.argv[2:4]), sys.argv[4], map(int, sys.argv[5:8])
turns = [itertools.cycle(range(len(file["subnets"]))) for _ in file["subnets"]]


async def feed(session, subnet, address, share):
    async def discard(ws):
        async for _ in ws:
            pass
    while True:
        with suppress(aiohttp.ClientError, OSError, TimeoutError):
            async with await asyncio.wait_for(session.ws_connect(f"http://{address}/v1/socket", max_msg_size=0), 3) as ws:
                reader, due = asyncio.create_task(discard(ws)), time.monotonic()
                while not reader.done():
                    key = SigningKey.generate()
                    args = lambda: struct.pack("<QIIQ", random.getrandbits(64), random.randrange(slots), 1, aux) + os.urandom(int(sys.argv[8]))
                    if method == "send":  # to every subnet in turn, so that all streams are busy
                        args = lambda: struct.pack("<QHHIQ", 0, next(turns[subnet]), tenant, 99, 0)
                    calls = [sign(key, bytes.fromhex(file["id"]), (subnet, tenant, 99), n, method, args())[1] for n in range(8)]
                    await asyncio.wait_for(ws.send_bytes(struct.pack("<I", 8) + b"".join(b"\0" + sized(c) for c in calls)), 3)
                    due = max(due + random.expovariate(share / 8), time.monotonic() - 0.5)
                    await asyncio.sleep(due - time.monotonic())
        await asyncio.sleep(0.3)


async def main():
    async with aiohttp.ClientSession(connector=aiohttp.TCPConnector(limit=0)) as session:
        jobs = [feed(session, s, m["api"], rate / len(net["members"])) for s, net in enumerate(file["subnets"]) for m in net["members"]]
        if sys.argv[9:]:  # all through the first gateway, whose pool is then busy enough to ask for hints
            [job.close() for job in jobs]
            jobs = [feed(session, s, file["gateways"][0], rate / 4) for s in range(len(file["subnets"])) for _ in range(4)]
        await asyncio.wait([asyncio.create_task(job) for job in jobs], timeout=seconds)
        os._exit(0)

asyncio.run(main())
