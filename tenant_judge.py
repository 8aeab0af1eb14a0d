"""Checks what tenant.py wrote down. `losses` are the spans from a backup to the restore that lost all since."""
from collections import Counter, defaultdict


def check(judge):
    of, expect, stats = defaultdict(list), judge.expect, judge.stats
    for e in judge.of["tenant"]:
        of[e["what"]].append(e)
    if not judge.args.get("cells") or not expect(of["last"], "check", "the tenant's last state was not read", ""):
        return
    last, begun = of["last"][0], {e["id"]: e for e in of["begin"]}
    done, paid, losses = dict(last["done"]), dict(last["paid"]), [(e["since"], e["t"]) for e in judge.of["loss"]]
    at_risk = lambda start, end: any(start < b and end > a for a, b in losses)
    say = lambda e: lambda: {**e, "t": judge.at(e["t"])}

    expect(sorted(done.values()) == list(range(1, len(done) + 1)), "P8", "the bank's steps have a gap or a repeat", len(done))
    expect(done.keys() <= begun.keys(), "P10", "the bank ran what nobody asked", lambda: done.keys() - begun.keys())
    pauses = [(e["t"], next(it["t"] for it in of["unpausing"] if it["t"] > e["t"])) for e in of["paused"]]
    for e in of["ended"]:
        stats[f"{e['who']} {e['verdict']}"] += 1
        began = begun[e["id"]]["t"]
        expect(e["value"] != "twice", "X1", "a client's call ran twice", say(e))
        if e["verdict"] == "replied":
            stats["replies lost in restores"] += done.get(e["id"]) != e["value"]
            expect(done.get(e["id"]) == e["value"] or at_risk(began, e["t"]), "B2", "a client's reply is not in the last state", say(e))
            expect(not any(a < began and e["t"] < b and not any(a < y + 15 and b > x for x, y in losses) for a, b in pauses), "pause", "a call ran during a pause", say(e))
        elif e["verdict"] in ("failed", "refused", "unsent"):
            expect(e["id"] not in done or at_risk(began, e["t"]), "P22", "a call ran that its client was told had not", say(e))

    for e in of["audit"]:
        stats[f"{e['who']} {e['how']} {e['verdict']}" + " indexed" * bool(e.get("is_indexed"))] += 1
        if expect(e["verdict"] == "replied" or losses, "query", "a query failed", say(e)) and e["verdict"] == "replied":
            expect(e["is_sound"], "query", "a query mixed two states, or an index differs from its map", say(e))
            expect(e["steps"] >= e["floor"], "B7", "a query is older than what its user had seen", say(e))

    keys, orders, first = defaultdict(set), defaultdict(set), {e["id"]: e for e in of["ended"]}
    for e in of["post"]:
        keys[e["id"]].add(e["key"]), orders[e["key"]].add(e["id"])
    expect(all(len(it) == 1 for it in keys.values()), "outbox", "one order was posted under two keys", lambda: [it for it in keys.items() if len(it[1]) > 1][:3])
    expect(all(len(it) == 1 for it in orders.values()), "outbox", "two orders were posted under one key", lambda: [it for it in orders.items() if len(it[1]) > 1][:3])
    unpaid = [id for id in done if begun.get(id, {}).get("is_order") and {paid.get(id)} != keys.get(id)]
    expect(not unpaid and not last["charges"], "outbox", "an order was never paid", unpaid[:5])
    for e in of["repeated"]:
        before, stats[f"repeats with {e['status']}"] = first[e["id"]], stats[f"repeats with {e['status']}"] + 1
        if e["status"] == 200:
            expect(done.get(e["id"]) == e["value"] and (before["status"] != 200 or before["value"] == e["value"]), "bridge", "a repeat has a wrong answer", lambda: (before, e, done.get(e["id"])))
        else:
            is_lost = e["status"] == 502 and at_risk(begun[e["id"]]["t"], before["t"])
            expect(is_lost or e["status"] == before["status"], "bridge", "a repeat lost its answer", lambda: (before, e))

    cells = {it["name"].split("/")[-1]: it["cell"] for it in last["members"]}
    expect(len(cells) == len(last["members"]), "family", "a name has two cells", lambda: Counter(it["name"] for it in last["members"]).most_common(3))
    told = defaultdict(list)
    for e in of["member"]:
        told[e["name"]].append(e)
    for name, events in told.items():
        if not any(at_risk(e["t"] - e["took"] - 16, e["t"]) for e in events):  # a call that was given up may have created it
            expect({e["cell"] for e in events} == {cells.get(name)} and sum(e["is_new"] for e in events) <= 1, "family", "a name was given another cell", lambda: (events, cells.get(name)))
            for e in (e for e in of["named"] if e["name"] == name and e["t"] > events[0]["t"] + 6):
                expect(e.get("cell") == cells.get(name), "family", "a name was looked up wrongly", say(e))
    stats.update({"members on " + it.split(".")[0]: n for it, n in Counter(cell.split(".")[0] for cell in cells.values()).items()})
    stats.update({"posts": len(of["post"]), "pauses": len(pauses), "deploys": sum(e["code"] == 0 for e in of["deploy"]), "deploys that gave up": sum(e["code"] != 0 for e in of["deploy"]),
                  "lookups": len(of["named"]), "placements": sum(e["code"] == 0 for e in of["place"])})
    stats.update("typescript " + e["name"] for e in of["error"])
    for name in "tess replied", "bridge replied", "typescript replied", "posts", "lookups":
        expect(stats[name], "check", "a client got nothing done", name)
