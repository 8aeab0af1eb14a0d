"""Three governors give orders, and their delegate acts alone, while a subnet is down or is about to lose them in a restore. After the steps
of docs/governance.md, every subnet must prove the last thing that was asked for, and the same owners."""
import os
import struct
from asyncio import sleep

from nacl.signing import SigningKey

import meetings
from proofs import Reader, read_range


async def row(x, subnet, key):
    while True:
        found = {}
        await x.cluster.talk.query(x.rng.choice(x.members(subnet)), subnet, "newest", x.cluster.talk.newest[subnet], [(key, key + b"\0")],
                                   lambda items: found.update(row=read_range(items, key, key + b"\0")[0].get(key)) or {})
        if found:
            return found["row"]
        await sleep(0.2)


def public(c, name):
    (c.folder / name).exists() or (c.folder / name).write_text(os.urandom(32).hex())
    (c.folder / name).chmod(0o600)
    return bytes(SigningKey(bytes.fromhex((c.folder / name).read_text().strip())).verify_key)


async def govern(x):
    c, rng = x.cluster, x.rng
    if not c.cosigners:
        keys = [public(c, name).hex() for name in ("operator.key", "second.key", "third.key")]
        c.cosigners = ["second.key"]
        await meetings.order(x, f"governors {' '.join(keys)} --delegate {keys[0]}")
    c.tenants += 2
    old, new, owner = c.tenants, c.tenants + 1, public(c, "first.key")
    heir = owner
    await meetings.order(x, f"admit {old} --name t{old} --owner {owner.hex()} --cells 7")
    away, since, wanted, alone = rng.choice([0, *x.subnets]), meetings.now(), {"cells": 7, "suspended": False}, {}
    loses = c.args.no_diary and rng.random() < 0.6
    if loses:
        await meetings.back_up_afresh(x, away)
        await meetings.order(x, f"admit {new} --name t{new} --owner {owner.hex()}")
        heir = public(c, "heir.key")  # the restored subnet must not give the tenant back to its first key
        for line in f"propose owners {heir.hex()} --out {new}.json --key first.key", f"sign {new}.json --key first.key", f"sign {new}.json --key heir.key", f"submit {new}.json --key first.key":
            await c.insist(f"govern {line} --tenant {new}")
    else:
        c.kill(x.members(away))
    for step in range(4):
        setting = rng.choice(list(wanted))
        wanted[setting] = rng.randrange(10, 10**4) if setting == "cells" else not wanted[setting]
        line = f"admit {old} --cells {wanted['cells']}" if setting == "cells" else f"{'suspend' if wanted['suspended'] else 'resume'} {old}"
        alone.pop(setting, None)
        if step == 0 or rng.random() < 0.5:
            await meetings.sign(x, line, timeout=2)
            await c.tess("govern submit order.json", 2)
        else:
            alone[setting] = line
            await c.tess(line, 2)
    await meetings.lose_since(x, away, since) if loses else c.start(x.members(away))
    await c.serving()
    for line in rng.sample(lines := ["govern submit order.json", *alone.values()], len(lines)):
        await c.insist(line, unless="stands in its place")
    await c.insist(f"admit {new} --subnet {away}") if loses else await meetings.order(x, f"admit {new} --name t{new} --owner {owner.hex()}")
    await sleep(0.5)

    async def shown(s):
        key = lambda prefix, tenant: bytes.fromhex(prefix) + struct.pack(">H", tenant)
        tenant, controls, later, governors = [await row(x, s, it) for it in (key("0100", old), key("0104", old), key("0100", new), key("0600", 0))]
        (r := Reader(tenant)).bytes(), later and (later := Reader(later)).bytes()
        chain = governors[:5 + 3 * 32 + 8 + 32]
        return dict(owner=r.take(32).hex(), cells=r.int("I"), suspended=bool(controls and controls[4]), later=later and later.take(32).hex(), chain=chain[-40:].hex())
    found = [await shown(s) for s in x.subnets]
    if found[away]["suspended"] and not wanted["suspended"]:  # rule `orders.restrict`, and its step
        print("        the subnet that was away is still suspended")
        await meetings.order(x, f"resume {old}")
        found = [await shown(s) for s in x.subnets]
    for s, it in enumerate(found):
        if it != {**wanted, "owner": owner.hex(), "later": heir.hex(), "chain": found[0]["chain"]}:
            c.talk.log("trouble", promise="orders", why=f"subnet {s} (away {away}, restored {loses}) has {it}, and not {wanted}; the delegate's were {alone}")


meetings.govern = govern
