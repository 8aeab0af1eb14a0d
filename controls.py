"""Shows that each check can say no, by spoiling a good history."""
import struct

from cell import *
from judge import Judge


def run(history, good):
    def lines(change):  # the same change in every read of the first cell
        return lambda e: {**e, "lines": {k: change(k, l) for k, l in e["lines"].items()}} if e.get("lines") and e["ask"]["cell"] == cell else e

    def swap(a, b):
        return lines(lambda k, l: diary[a + b - k]._replace(seq=l.seq, height=l.height, time=l.time) if k in (a, b) else l)

    def one(test, **new):
        target = next(e for e in history if e["t"] > good.begin + 2 and test(e))
        return lambda e: {**e, **{k: v(e) if callable(v) else v for k, v in new.items()}} if e is target else e

    cell, diary = min(good.diaries.items())
    where = lambda test: [k for k, l in enumerate(diary) if test(l)]
    honest = lambda e: not good.lied(e["where"], 0, good.over) and e["where"][0] != "g"
    read = lambda e: e["kind"] == "answer" and e.get("header") and e["ask"]["what"] == "newest" and e["ask"]["height"] and honest(e)
    own = where(lambda l: l.caller == diary[where(lambda l: l.kind == SEND)[0]].caller)
    sent = where(lambda l: l.kind == PUT and l.caller == max(good.diaries))
    ring, put = where(lambda l: l.kind == RING_SENT), where(lambda l: l.kind == PUT and isinstance(l.caller, bytes))
    saved = next(i for i, c in good.calls.items() if c.get("once") and i in good.verdicts and any(e["id"] == i and honest(e) and good.closed[e["socket"]] > e["t"] + 20 and not good.hindered(e["where"], e["t"], e["t"] + 20) for e in good.of["sent"]))
    rival = next(c for c in good.calls.values() if not c["forged"] and not c.get("once") and c["id"] not in good.verdicts and c["cell"] == cell and c["method"] == "put")
    forged = next(c for c in good.calls.values() if c["forged"] and c["cell"] == cell)
    when, due = {l.tag: l.time for l in diary if l.kind == ALARM}, lambda k: struct.unpack("<Q", diary[k].aux)[0]
    quiet = good.begin + 5
    spoilt = {
        "two headers at one height": lambda: one(lambda e: read(e) and e["t"] > good.rest, header=lambda e: e["header"]._replace(height=min(k for s, k in good.known if s == e["header"].subnet))),
        "block time ahead": lambda: lambda e: {**e, "epoch": e["epoch"] - 3} if e["kind"] == "run" else e,
        "block time behind": lambda: lambda e: {**e, "epoch": e["epoch"] + 3} if e["kind"] == "run" else e,
        "a state over 5 s old": lambda: lambda e: {**e, "epoch": e["epoch"] + 7} if e["kind"] == "run" else e,
        "a saved call is not in": lambda: lines(lambda k, l: l._replace(height=l.height + 1) if k in put else l),
        "nonce order": lambda: swap(*own[:2]),
        "a call ran twice": lambda: lines(lambda k, l: diary[put[0]] if k == put[1] else l),
        "two calls with one nonce": lambda: lines(lambda k, l: l._replace(tag=rival["tag"], caller=rival["sender"]) if k == put[-1] else l),
        "nobody signed this": lambda: lines(lambda k, l: l._replace(tag=forged["tag"], caller=forged["sender"]) if k == put[0] else l),
        "messages differ": lambda: swap(*sent[:2]),
        "seq is not accounted": lambda: lambda e: {**e, "seq": e["seq"] + 1} if e["kind"] == "cell" else e,
        "an undone handler": lambda: lines(lambda k, l: l._replace(kind=UNDONE) if k == ring[0] else l),
        "timers did not each": lambda: lines(lambda k, l: diary[ring[0]] if k == ring[1] else l),
        "a timer ran early": lambda: lines(lambda k, l: l._replace(aux=struct.pack("<Q", l.time + 1)) if k == ring[0] else l),
        "timers out of order": lambda: swap(*next((a, b) for a, b in zip(ring, ring[1:]) if when[diary[a].tag] < due(a) < due(b) and when[diary[b].tag] < due(a))),
        "a line of the wrong module": lambda: lines(lambda k, l: l._replace(edition=1 - l.edition) if k == put[5] else l),
        "the same randomness": lambda: lines(lambda k, l: l._replace(aux=NOBODY) if l.kind == ROLLED else l),
        "a read below the height": lambda: one(read, ask=lambda e: {**e["ask"], "height": e["header"].height + 1}),
        "a read differs": lambda: one(read, count=lambda e: e["count"] + 1),
        "over 400 ms old": lambda: lambda e: {**e, "ask": {**e["ask"], "t": e["ask"]["t"] + 1}} if e["kind"] == "answer" and e["where"][0] == "g" else e,
        "a page stopped short": lambda: one(read, cut=True),
        "a retained height was dropped": lambda: one(lambda e: e["kind"] == "answer" and e["ask"]["what"] == "exactly" and e.get("header") and e["t"] - e["ask"]["last"] < 9, header=None, rejection=["HeightNotRetained"]),
        "a subscription fell silent": lambda: lambda e: {**e, "kind": "lost"} if e["kind"] == "update" else e,
        "a request got 0": lambda: lambda e: {**e, "kind": "lost"} if e["kind"] == "answer" and e["ask"]["what"] == "certificate" else e,
        "no word of a call that ran": lambda: lambda e: {**e, "found": [x for x in e["found"] if x[0] != saved]} if e["kind"] == "outcomes" else e,
        "NonceUsed in place of": lambda: one(lambda e: e["kind"] == "sent" and e.get("resend") == 3 and e["id"] in good.verdicts and honest(e), kind="rejected", rejection=["NonceUsed", 1]),
        "for a good call": lambda: one(lambda e: e["kind"] == "sent" and e.get("resend") == 3 and e["id"] in good.verdicts and honest(e), kind="rejected", rejection=["UnknownCell"]),
        "no new height": lambda: lambda e: {**e, "t": good.end} if e["kind"] in ("outcomes", "answer", "update") and quiet < e["t"] < good.end else e,
        "saved without a quorum": lambda: lambda e: {**e, "state": {x: {**s, "up": False} for x, s in e["state"].items()}} if e["kind"] == "faults" else e,
        "an accepted call waited": lambda: lambda e: {**e, "t": good.begin} if e["kind"] == "outcomes" and any(o.verdict == "Accepted" for _, o in e["found"]) else e,
        "busy between healthy": lambda: lambda e: {**e, "found": [(i, o._replace(verdict="Failed", value="Busy") if i == saved else o) for i, o in e["found"]]} if e["kind"] == "outcomes" else e,
        "tess_wrong_roots_total": lambda: one(lambda e: e["kind"] == "metrics", values={"tess_wrong_roots_total": 1}),
    }
    if good.of["tenant"]:
        told = lambda what, **fields: lambda e: e["kind"] == "tenant" and e["what"] == what and all(e.get(k) == v for k, v in fields.items())
        posts, member = [e for e in good.of["tenant"] if e["what"] == "post"], [e for e in good.of["tenant"] if e["what"] == "member"][0]
        spoilt |= {
            "a client's reply is not in": lambda: one(told("ended", verdict="replied", who="typescript"), value=lambda e: e["value"] + 1),
            "was told had not": lambda: one(told("ended", verdict="replied", who="tess"), verdict="failed"),
            "a client's call ran twice": lambda: one(told("ended"), value="twice"),
            "a query mixed": lambda: one(told("audit"), is_sound=False),
            "a query is older": lambda: one(told("audit"), floor=10**9),
            "under two keys": lambda: one(lambda e: e is posts[-1], id=posts[0]["id"]),
            "under one key": lambda: one(lambda e: e is posts[-1], key=posts[0]["key"]),
            "never paid": lambda: one(told("last"), paid=lambda e: e["paid"][1:]),
            "a repeat has a wrong": lambda: one(told("repeated"), value=0),
            "a repeat lost": lambda: one(told("repeated"), status=502),
            "a name has two cells": lambda: one(told("last"), members=lambda e: e["members"] + e["members"][:1]),
            "a name was given another": lambda: one(told("member"), cell="9.9.9"),
            "looked up wrongly": lambda: lambda e: {**e, "cell": None} if told("named")(e) else e,
            "during a pause": lambda: lambda e: {**e, "what": "paused", "t": 0} if e is member else {**e, "what": "unpausing"} if e is posts[-1] else e,
        }
    missed = []
    for what, make in spoilt.items():
        count = lambda judge: sum(what in v[1] for v in judge.violations)
        if count(Judge(list(map(make(), history)))) <= count(good):
            missed.append(what)
    print(f"controls: {len(spoilt) - len(missed)} of {len(spoilt)} caught; missed {missed}")
    return missed
