"""Checks a history against the list of promises. Each violation is (ids, what, evidence); times are seconds into the run."""
import bisect
import itertools
import struct
from collections import Counter, defaultdict
from functools import lru_cache

import tenant_judge
from cell import *

LASTING = {"BadSignature", "WrongNetwork", "WrongSubnet", "UnknownCell", "NotOwner", "TenantFull", "ReadTooLarge", "BadPass", "Suspended", "PassRequired"}
FIRST = {"put": PUT, "send": SEND, "forward": FORWARD, "chain": CHAIN, "doom": DOOM, "alarm": ALARM, "dice": DICE}
LAST = {**FIRST, "forward": BACK, "chain": BACK, "doom": BACK_FAILED, "dice": ROLLED}
STEPS = "headers verdicts_ diaries_ saved nonces messages timers upgrades reads cache pages subscriptions answers rejections silences quorums errands busy watch tenant".split()


@lru_cache(maxsize=None)
def has_clique(nodes, broken, size):
    return any(all(a not in group or b not in group for a, b in broken) for group in map(set, itertools.combinations(nodes, size)))


class Judge:
    def __init__(self, history, steps=STEPS):
        self.violations, self.stats, self.of = [], Counter(), defaultdict(list)
        for e in history:
            self.of[e["kind"]].append(e)
        run = self.of["run"][0]
        self.args, self.epoch, self.zero = run["args"], run["epoch"], run["t"]
        self.n, self.subnets = self.args["nodes"], range(self.args["subnets"])
        self.f, self.calls = (self.n - 1) // 3, {e["id"]: e for e in self.of["call"]}
        steps = ["watch", "tenant"] if self.args.get("no_diary") else steps
        self.begin, self.end, self.rest, self.over = (self.of[k][0]["t"] if self.of[k] else history[-1]["t"] for k in ("begin", "end", "rest", "over"))
        self.fault_times = [e["t"] for e in self.of["faults"]]
        self.closed = defaultdict(lambda: self.over, {e["socket"]: min(e["t"], self.over) for e in self.of["closed"]})
        self.heard = sorted((e for k in ("outcomes", "answer", "update") for e in self.of[k]), key=lambda e: e["t"])
        self.first_sent = {}
        for e in self.of["sent"]:
            self.first_sent.setdefault(e["id"], e["t"])
        for step in steps:
            getattr(self, step)()

    def expect(self, holds, ids, what, evidence):
        if not holds:
            self.violations.append((ids, what, evidence() if callable(evidence) else evidence))
        return holds

    def at(self, t):
        return f"{t - self.zero:.2f}"

    def real(self, block_time):
        return block_time / 1e6 - self.epoch

    def states(self, start, end):
        return [e["state"] for e in self.of["faults"][max(0, bisect.bisect_right(self.fault_times, start) - 1):bisect.bisect_right(self.fault_times, end)]]

    def ever(self, x, start, end, test):
        return any(test(state[x]) for state in self.states(start, end))

    def lied(self, x, start, end):
        return self.ever(x, start - 3, end, lambda s: s["lie"])

    def hindered(self, x, start, end):
        return self.ever(x, start, end, lambda s: not s["up"] or s["paused"] or s["lie"] or s["throttle"] < 100 or s["delay"] or s["bandwidth"] or s["full"])

    def lag(self, start, end):
        return sum(max(e["loop"], 0) for e in self.of["lag"] if e["t"] > start and e["since"] < end)

    def clocks_wrong(self, subnet, start, end):
        """The most nodes that lied, or whose clocks were off by over half a second, at one time."""
        return max(sum(abs(s["clock"]) > 0.5 or bool(s["lie"]) for x, s in state.items() if x[0] == subnet) for state in self.states(start, end))

    def timely(self, subnet, t):
        return 2 * self.clocks_wrong(subnet, 0, t) < self.n

    def headers(self):
        self.known, self.progress, newest = {}, defaultdict(list), Counter()
        for e in self.of["garbled"] + [e for e in self.heard if "false" in e]:
            self.stats["false proofs"] += 1
            self.expect(self.lied(e["where"], e["t"] - 30, e["t"]), "X8", "an honest source sent a false proof", lambda: e)
        for e in self.heard:
            if not (h := e.get("header")):
                continue
            self.expect(self.known.setdefault(h[:2], h) == h, "B3 B4 P2", "two headers at one height", lambda: (e["where"], h, self.known[h[:2]]))
            if h.height > newest[h.subnet]:
                newest[h.subnet] = h.height
                self.progress[h.subnet].append(e["t"])
                ahead = self.real(h.time) - e["t"]
                self.expect(ahead <= 2 or not self.timely(h.subnet, e["t"]), "P14", "block time ahead", lambda: f"at {self.at(e['t'])}: {h[:2]} by {ahead:.1f} s")
        order = sorted(self.known.values())
        for a, b in zip(order, order[1:]):
            self.expect(a.subnet != b.subnet or a.time < b.time, "P13", "block time went back", lambda: (a[:3], b[:3]))
        self.stats["heights"] = len(order)

    def verdicts_(self):
        self.verdicts, self.accepted = {}, {}
        for e in self.of["outcomes"]:
            for call_id, o in e["found"]:
                book, h = self.accepted if o.verdict == "Accepted" else self.verdicts, e["header"]
                self.expect(book.setdefault(call_id, (o, e["t"]))[0] == o, "B2 P11 X3", "a second verdict", lambda: (book[call_id], o))
                self.expect(o.height <= h.height and o.time == getattr(self.known.get((h.subnet, o.height)), "time", o.time), "P2", "an outcome's height or time", lambda: (o, h))
        for call_id, call in self.calls.items():
            last, accepted = self.verdicts.get(call_id), self.accepted.get(call_id)
            self.expect(not accepted or last and accepted[0].height < last[0].height, "P9 X3", "accepted, and no later verdict", lambda: (call, accepted))
            self.expect(not (call["forged"] and (last or accepted)), "P10", "a forgery ran", lambda: call)
            if last:
                behind = self.first_sent[call_id] - self.real(last[0].time)
                self.expect(behind <= 2 or not self.timely(call["cell"][0], last[1]), "P14", "block time behind",
                            lambda: f"call sent at {self.at(self.first_sent[call_id])}, saved at {self.at(last[1])} at height {last[0].height}, dated {behind:.1f} s before it was sent")
        self.stats.update({"saved calls": len(self.verdicts), "forgeries": sum(c["forged"] for c in self.calls.values())})

    def diaries_(self):
        self.diaries, self.final_seq = {}, {}
        for cell in (e["cell"] for e in self.of["cell"]):
            last = [e for e in self.of["answer"] if e.get("header") and e["ask"].get("cell") == cell and e["ask"]["t"] > self.rest]
            lines = {number: line for e in last for number, line in e["lines"].items()}
            self.diaries[cell], self.final_seq[cell] = [lines[k] for k in sorted(lines)], max((e["seq"] for e in last), default=None)
            self.expect({e["count"] for e in last} == {len(lines)}, "P20", "the last reads are not of one whole diary", lambda: (cell, len(lines), {e["count"] for e in last}))
            self.expect(len({e["where"] for e in last if e["where"][0] != "g"}) == self.n, "X28", "not every node shows the final state", cell)
        self.stats["lines"] = sum(map(len, self.diaries.values()))

    def saved(self):
        """Every reply names a line, which is still there at the end. Every seq is a line, or a message that is known to have been undone."""
        undone = Counter(l.to for diary in self.diaries.values() for l in diary if l.kind == DOOM)
        for call_id, call in self.calls.items():
            if call_id not in self.verdicts:
                continue
            o = self.verdicts[call_id][0]
            if o.value == "Busy" or call["method"] in ("trap", "refuse"):
                undone[call["cell"]] += 1
                self.expect(o.value == "Busy" or o[3:] == {"trap": ("Failed", "Trapped"), "refuse": ("Refused", b"")}[call["method"]], "P22", "a wrong ending", lambda: (call, o))
            elif self.expect(o.verdict == "Replied", "P16", "a call failed", lambda: (call["method"], o)):
                number = int.from_bytes(o.value, "little")
                found = [(l.kind, l.tag, l.height, l.time, l.seq) for l in self.diaries[call["cell"]][number:number + 1]]
                self.expect(found == [(LAST[call["method"]], call["tag"], *o[:3])], "B2 P1", "a saved call is not in the final state", lambda: (call["tag"], o, found))
        for e in self.of["cell"]:
            cell, diary = e["cell"], self.diaries[e["cell"]]
            self.expect(all(l.kind != UNDONE for l in diary), "P22", "an undone handler left a line", cell)
            self.expect(self.final_seq[cell] == e["seq"] + len(diary) + undone[cell], "P4 X41", "seq is not accounted for", lambda: (cell, self.final_seq[cell], e["seq"], len(diary), undone[cell]))
            self.expect(all(a.seq < b.seq and a.height <= b.height for a, b in zip(diary, diary[1:])), "P8", "seq or height goes back", cell)

    def nonces(self):
        by_tag, self.ran, slots = {c["tag"]: c for c in self.calls.values()}, {}, defaultdict(list)
        for cell, diary in self.diaries.items():
            for l in (l for l in diary if isinstance(l.caller, bytes) and l.kind != UPGRADE):
                call = by_tag.get(l.tag, {})
                if self.expect([call.get(k) for k in ("sender", "cell", "forged")] == [l.caller, cell, False] and FIRST.get(call["method"]) == l.kind, "P10 X50", "nobody signed this", l):
                    self.expect(call["id"] not in self.ran, "X1", "a call ran twice", l)
                    self.ran[call["id"]] = l
        for call_id, call in self.calls.items():
            step = self.ran.get(call_id) or self.verdicts.get(call_id, [None])[0]
            slots[call["sender"], call["cell"]].append((call["nonce"], step and step.seq, call.get("once")))
        self.used = set()
        for (sender, cell), calls in slots.items():
            ran = [nonce for _, nonce in sorted((seq, nonce) for nonce, seq, _ in calls if seq)]
            self.used |= {(sender, cell, nonce) for nonce in ran}
            self.expect(len(ran) == len(set(ran)), "X1", "two calls with one nonce ran", cell)
            self.expect(ran == list(range(len(ran))), "B5 P3", "nonce order", lambda: (cell, ran))
            self.expect(calls[0][2] or set(ran) == {c[0] for c in calls}, "B9 X30", "a call that was retried to the end never ran", lambda: (cell, len(ran)))
        self.stats["nonces signed twice"] = sum(n > 1 for n in Counter((c["sender"], c["cell"], c["nonce"]) for c in self.calls.values() if not c["forged"]).values())

    def messages(self):
        """What A's diary says that it sent to B, calls and answers in one order, is exactly what B's says that it got from A."""
        sent, got = defaultdict(list), defaultdict(list)
        for cell, diary in self.diaries.items():
            for l in diary:
                if isinstance(l.caller, tuple) and l.kind in (PUT, FORWARD, BACK, BACK_REFUSED):
                    got[l.caller, cell].append((l.kind, l.tag))
                if l.kind in (SEND, FORWARD, RING_SENT, CHAIN):
                    sent[cell, l.to].append((FORWARD if l.kind == CHAIN else PUT, l.tag))
                elif l.kind == PUT and isinstance(l.caller, tuple):
                    sent[cell, l.caller].append((BACK, l.tag))
                elif l.kind == BACK and l.aux != NOBODY:
                    sent[cell, cell_of(l.aux)].append((BACK, l.tag))
            tags = lambda kind: sorted(l.tag for l in diary if l.kind == kind)
            self.expect(tags(DOOM) == tags(BACK_FAILED), "P22 P4", "a failing callee's answer", cell)
            asked, rolled = {l.tag: l for l in diary if l.kind == DICE}, [l for l in diary if l.kind == ROLLED]
            self.expect(tags(DICE) == tags(ROLLED) and all(asked[l.tag].height < l.height for l in rolled), "P27", "randomness is not answered once, later", cell)
        rolls = [l.aux for diary in self.diaries.values() for l in diary if l.kind == ROLLED]
        self.expect(len(rolls) == len(set(rolls)), "P27", "the same randomness twice", len(rolls))
        self.stats["draws"] = len(rolls)
        for a, b in sent.keys() | got.keys():
            self.expect(sent[a, b] == got[a, b], "B6 P4 P5", "messages differ", lambda: f"{a} sent {len(sent[a, b])} to {b}, which got {len(got[a, b])}")
            self.stats["messages across subnets" if a[0] != b[0] else "messages within a subnet"] += len(got[a, b])

    def timers(self):
        for cell, diary in self.diaries.items():
            due = lambda l: struct.unpack("<Q", l.aux)[0]
            set_, rung = {l.tag: l for l in diary if l.kind == ALARM}, [l for l in diary if l.kind in (RING, RING_SENT)]
            self.stats["timers"] += len(rung)
            if not self.expect(sorted(l.tag for l in rung) == sorted(set_), "P23", "timers did not each run once", lambda: (cell, len(set_), len(rung))):
                continue
            self.expect(all(l.time >= due(l) for l in rung), "P23", "a timer ran early", cell)
            for a, b in zip(rung, rung[1:]):  # b may be due first only if it was set too late to go first: not before the block that made a due
                first, second = (due(a), set_[a.tag].seq), (due(b), set_[b.tag].seq)
                self.expect(first < second or set_[b.tag].time >= due(a) and set_[b.tag].height > set_[a.tag].height, "P23", "timers out of order", lambda: (a, b))

    def upgrades(self):
        wanted = {e["tag"]: e for e in self.of["upgrade"]}
        for cell, diary in self.diaries.items():
            edition = 0
            for l in diary:
                edition = wanted[l.tag]["edition"] if l.kind == UPGRADE else edition
                self.expect(l.edition == edition, "P24", "a line of the wrong module", l)
            good = [e["tag"] for e in wanted.values() if e["cell"] == cell and self.verdicts.get(e["id"], [[0] * 4])[0][3] == "Replied"]
            self.expect([l.tag for l in diary if l.kind == UPGRADE] == good == [e["tag"] for e in wanted.values() if e["cell"] == cell and not e["refuse"]], "P24", "upgrades differ", cell)
            self.stats["upgrades"] += len(good)

    def reads(self):
        heights = {cell: [l.height for l in diary] for cell, diary in self.diaries.items()}
        for e in self.of["answer"] + self.of["update"]:
            ask, h, x = e["ask"], e.get("header"), e["where"]
            if not h:
                ask["what"] == "certificate" or self.stats.update([f"{ask['what']} refused {e.get('rejection', ['(false)'])[0]}"])
                continue
            honest = lambda: not self.lied(x, ask["t"], e["t"])
            say = lambda: f"{x} asked at {self.at(ask['t'])} ({ask['what']} {ask['height']}) gave {h[:2]}, dated {self.at(self.real(h.time))}, at {self.at(e['t'])}"
            if ask["what"] == "certificate":
                self.expect(ask["height"] in (None, h.height) or not honest(), "X6", "another certificate than was asked", say)
            if "cell" not in ask or ask["t"] < self.begin:
                continue
            self.stats[f"{ask['what']} verified"] += 1
            good = h.subnet == ask["subnet"] and (h.height == ask["height"] if ask["what"] == "exactly" else h.height >= ask["height"])
            self.expect(good or not honest(), "B7 B8 P6", "a read below the height asked", say)
            if ask["what"] != "exactly":  # an update is judged by its arrival, unless its source was held up
                since = ask["t"] if e["kind"] == "answer" or self.hindered(x, e["t"] - 2, e["t"]) else e["t"] - 0.5 - self.lag(e["t"] - 5, e["t"] + 1)
                if since - self.real(h.time) > 5.5 and honest() and self.timely(h.subnet, e["t"]):
                    paused = x[0] == "g" and self.hindered(x, e["t"] - 2, e["t"])  # a gateway that wakes passes on what it had asked for
                    self.stats["old states from a gateway that woke"] += paused
                    self.expect(paused or e["kind"] == "update" and since == ask["t"], "B8 X9", f"a state over 5 s old was served ({'gateway' if x[0] == 'g' else 'replica'}, {e['kind']})", say)
            if not self.expect(e["whole"] and (not e["cut"] or e["kind"] == "update" or ask["limit"] and len(e["lines"]) >= ask["limit"][0] or len(e["lines"]) > 150) or not honest(), "X10", "a page stopped short", say) or not e["whole"]:
                continue
            due, diary = bisect.bisect_right(heights[ask["cell"]], h.height), self.diaries[ask["cell"]]
            wanted = range(ask["span"][0], min(due, ask["span"][1]))[:len(e["lines"]) if e["cut"] else None]
            self.expect(e["count"] == due and e["lines"] == {k: diary[k] for k in wanted} and (not due or (e["seq"] or 0) >= diary[due - 1].seq) and (due == len(diary) or (e["seq"] or 0) < diary[due].seq),
                        "P12 B2", "a read differs from the final diary", lambda: f"{say()}: {e['count']} lines, not {due}")

    def cache(self):
        """A gateway's proof was asked for at most 400 ms before the read came, so it is not below what every replica had shown by then."""
        shown = defaultdict(list)
        reads = [e for e in self.heard if e["kind"] == "answer" and e.get("header") and e["ask"]["what"] == "newest"]
        for e in reads:
            shown[e["where"]].append((e["t"], e["header"].height))
        for e in (e for e in reads if e["where"][0] == "g"):
            t, mates = e["ask"]["t"] - 0.4, [(e["header"].subnet, i) for i in range(self.n)]
            if not any(self.hindered(x, t - 10, e["t"]) for x in mates + [e["where"]]):
                before = [shown[x][:bisect.bisect(shown[x], (t,))][-1:] for x in mates]
                if all(it and it[0][0] > t - 10 for it in before):
                    self.stats["gateway reads checked for age"] += 1
                    self.expect(e["header"].height >= min(it[0][1] for it in before), "cache", "a gateway's proof is over 400 ms old", lambda: (e["where"], self.at(t), e["header"][:2], before))

    def pages(self):
        for e in self.of["answer"]:
            ask = e["ask"]
            if ask["what"] == "exactly" and e.get("rejection", [0])[0] == "HeightNotRetained":
                excused = e["socket"] != ask["first_socket"] or e["t"] - ask["last"] > 9.9 or e["t"] - ask["first"] > 119 or self.lied(e["where"], ask["first"], e["t"])
                excused |= any(ask["first"] - 5 < it["t"] < e["t"] + 5 for it in self.of["switched"])  # a switch of release drops them, as a restart does
                if e["where"][0] == "g":  # its replica may have failed
                    excused |= any(self.hindered((ask["subnet"], i), ask["first"] - 1, e["t"]) for i in range(self.n))
                self.expect(excused, "X11", f"a retained height was dropped early ({'gateway' if e['where'][0] == 'g' else 'replica'})",
                            lambda: f"{e['where']} height {ask['height']}: first page {self.at(ask['first'])}, last {self.at(ask['last'])}, refused {self.at(e['t'])}")

    def subscriptions(self):
        updates = defaultdict(list)
        for e in self.of["update"]:
            updates[e["ask"]["tag"]].append(e)
        for ask in (e for e in self.of["ask"] if e["what"] == "subscribe"):
            x, got = ask["where"], updates[ask["tag"]]
            shown = [e for e in got if e.get("header")]
            for a, b in zip(shown, shown[1:]):
                self.expect(a["header"].height <= b["header"].height or self.lied(x, a["t"], b["t"]), "X12", "an update went back", lambda: (x, self.at(b["t"]), a["header"][:2], b["header"][:2]))
            self.expect(not any("rejection" in e and not self.lied(x, e["t"], e["t"]) for e in got[:-1]), "X12", "an update after the end", lambda: (x, self.at(ask["t"])))
            times = [ask["t"]] + [e["t"] for e in got] + ([] if got and "rejection" in got[-1] else [self.closed[ask["socket"]]])
            for a, b in zip(times, times[1:]):
                if b - a > 4 and not self.hindered(x, a - 1, b) and b - a - self.lag(a, b) > 4:
                    if x[0] == "g" and not any(min(b, end) - max(a, start) > 7 for start, end in self.spans(lambda state: self.quorum(state, ask["subnet"]))):
                        self.stats["gateway subscriptions silent without a quorum"] += 1
                        continue
                    self.expect(False, "X12", f"a subscription fell silent ({'gateway' if x[0] == 'g' else 'replica'})", f"{x} subnet {ask['subnet']} from {self.at(a)} to {self.at(b)}; subscribed at {self.at(ask['t'])} for height {ask['height']}")

    def answers(self):
        count = Counter(e["ask"]["tag"] for e in self.of["answer"])
        for ask in (e for e in self.of["ask"] if e["what"] != "subscribe" and count[e["tag"]] != 1):
            x, until = ask["where"], self.closed[ask["socket"]]
            if not self.lied(x, ask["t"], until if count[ask["tag"]] else ask["t"] + 70):
                calm = any(not self.hindered(x, t, t + 12) for t in range(int(ask["t"]) + 1, int(until) - 12, 3))
                self.expect(not count[ask["tag"]] and not calm, "X6 B8", f"a request got {count[ask['tag']]} answers ({'gateway' if x[0] == 'g' else 'replica'})", lambda: f"{x} {ask['what']} {ask['height']} at {self.at(ask['t'])}; socket open until {self.at(until)}")

    def rejections(self):
        for e in self.of["rejected"]:
            call, why, x = self.calls.get(e["id"]), e["rejection"][0], e["where"]
            self.stats[f"call rejected {why}"] += 1
            if not call or call["forged"] or e["t"] < self.begin or self.lied(x, e["t"] - 60, e["t"]):
                continue
            say = lambda: f"{x} at {self.at(e['t'])}: {e['rejection']} for a {call['method']} of nonce {call['nonce']}, first sent at {self.at(self.first_sent[e['id']])}"
            self.expect(why not in LASTING, "X7", f"{why} for a good call", say)
            if why == "NonceUsed":
                self.expect((call["sender"], call["cell"], call["nonce"]) in self.used, "X7", "NonceUsed for a nonce that never was", say)
                if e["id"] in self.verdicts and self.timely(call["cell"][0], e["t"]):
                    o, saved = self.verdicts[e["id"]]
                    age = e["t"] - self.real(o.time)
                    if age > 0 or e["t"] - self.first_sent[e["id"]] < 88:
                        self.expect(age > 88, "P11" if e["t"] - saved < 60 else "X4", f"NonceUsed in place of the call's outcome ({'gateway' if x[0] == 'g' else 'replica'})", lambda: f"{say()}; saved at height {o.height}, dated {self.at(self.real(o.time))}")
        self.stats["resends after 57 s or more"] = sum(e.get("resend", 0) >= 57 for e in self.of["sent"])

    def silences(self):
        """A call that an honest source took on a socket that stayed open gets its outcome there, or an explicit error."""
        last_word, shown, last_sent = {}, defaultdict(list), {(e["socket"], e["id"]): e for e in self.of["sent"]}
        for e in self.of["rejected"]:
            last_word[e["socket"], e["id"]] = e["t"]
        for e in self.of["outcomes"]:
            last_word.update({(e["socket"], i): max(e["t"], last_word.get((e["socket"], i), 0)) for i, o in e["found"] if o.verdict != "Accepted"})
        for e in self.of["answer"]:
            if e.get("header") and e["ask"]["what"] == "newest":
                shown[e["socket"], e["header"].subnet].append((e["t"], e["header"].height))
        for key, e in last_sent.items():
            call, x, until = self.calls.get(e["id"]), e["where"], self.closed[e["socket"]]
            if not call or last_word.get(key, 0) >= e["t"] or self.lied(x, e["t"], e["t"] + 60):
                continue
            role, step = "gateway" if x[0] == "g" else "replica", self.verdicts.get(e["id"], [self.ran.get(e["id"])])[0]
            say = f"{x} was sent a {call['method']} (nonce {call['nonce']}, once {call.get('once')}) at {self.at(e['t'])}; its socket was open until {self.at(until)}"
            if step:  # it has served a read at that height, within its 60 s
                t = next((t for t, height in shown[e["socket"], call["cell"][0]] if t > e["t"] and height >= step.height), None)
                if t and t < e["t"] + 50 and until > t + 10 and not self.hindered(x, t, t + 10):
                    self.expect(False, "X5", f"no word of a call that ran ({role})", f"{say}; it ran at height {step.height}, which the source showed at {self.at(t)}")
                elif until > e["t"] + 75:
                    self.expect(False, "B10", f"no word of a call that ran, after a long outage ({role})", f"{say}; it ran at height {step.height}")
            elif until > e["t"] + 62:
                lost = (call["sender"], call["cell"], call["nonce"]) in self.used
                self.expect(False, "X5" if lost else "B10 X5", f"no word of a call that {'lost its nonce' if lost else 'never ran'} ({role})", say)
        self.stats["calls sent once"] = sum(bool(c.get("once")) for c in self.calls.values())

    def quorum(self, state, subnet, slow_too=False, outward=False):
        members = {x: s for x, s in state.items() if x[0] == subnet}
        sound = tuple(x for x, s in members.items() if s["up"] and not (s["paused"] or s["lie"] or s["miscompute"] or outward and (s["isolated"] or any(y[0] != subnet for y in s["dropped"])))
                      and (slow_too or not s["forgetful"] and s["throttle"] == 100 and not s["delay"] and not s["bandwidth"] and not s.get("sync")))
        return has_clique(sound, frozenset((x, y) for x, s in members.items() for y in s["cut"] | s["dropped"] if y[0] == subnet), self.n - self.f)

    def no_quorum(self, state, subnet):
        running = {x: s for x, s in state.items() if x[0] == subnet and s["up"] and not s["paused"]}
        for x in running:
            group = [x]
            for a in group:
                group += [b for b in running if b not in group and b not in running[a]["cut"] and not (b in running[a]["dropped"] and a in running[b]["dropped"])]
            if len(group) >= self.n - self.f:
                return False
        return True

    def spans(self, holds):
        start = None
        for e in self.of["faults"]:
            if e["t"] < self.end and holds(e["state"]):
                start = start or max(e["t"], self.begin)
            elif start:
                yield start, min(e["t"], self.end)
                start = None
        if start:
            yield start, self.end

    def quorums(self):
        for subnet in self.subnets:
            calls = [c for c in self.calls.values() if c["cell"][0] == subnet]
            answered = sorted(self.verdicts[c["id"]][1] for c in calls if c["id"] in self.verdicts)
            puts = [(c["t"], self.verdicts.get(c["id"], (0, self.end))[1]) for c in calls if c["method"] == "put" and c["nonce"] == 0 and not c.get("once") and not c["forged"] and c["t"] > self.begin + 1]
            for slow_too, limit in (False, 5), (True, 30):
                for start, end in self.spans(lambda state: self.quorum(state, subnet, slow_too)):
                    for what, times in ("new height", self.progress[subnet]), ("answered call", answered):
                        times = [start] + [t for t in times if start < t < end] + [end]
                        for a, b in zip(times, times[1:]):
                            if what == "answered call" and b - a > 2:  # counted from when a newcomer was waiting
                                a = max(a, min([t for t, done in puts if done >= b and t < b], default=b))
                            if not slow_too:
                                self.stats[f"longest wait for a {what} (s)"] = max(self.stats[f"longest wait for a {what} (s)"], round(b - a, 1))
                            self.expect(b - a <= limit, "B9 P7", f"no {what} for over {limit} s with a quorum",
                                        lambda: f"subnet {subnet} from {self.at(a)} to {self.at(b)}, {b - a:.1f} s; quorum since {self.at(start)}; our own lag {self.lag(a, b):.1f}, slowest sync {max([e['disk'] for e in self.of['lag'] if a < e['t'] and e['since'] < b], default=0):.1f}")
            for start, end in self.spans(lambda state: self.no_quorum(state, subnet)):
                for c in (c for c in calls if start + 0.3 < c["t"] < end):
                    self.stats["calls signed without a quorum"] += 1
                    self.expect(self.verdicts.get(c["id"], (None, end))[1] >= end - 0.2, "B10", "saved without a quorum", lambda: c)

    def errands(self):
        """While every subnet has a quorum that reaches the others, no accepted call waits long for its last verdict, nor a timer for its turn."""
        spans = list(self.spans(lambda state: all(self.quorum(state, s, outward=True) for s in self.subnets)))
        healthy = lambda a, b: max((min(b, end) - max(a, start) for start, end in spans), default=0)
        for call_id, (_, t) in self.accepted.items():
            if call_id in self.verdicts and call_id in self.calls and self.timely(self.calls[call_id]["cell"][0], self.end):
                done = self.real(self.verdicts[call_id][0].time)
                waited = healthy(t, done)
                self.stats["longest errand (s)"] = max(self.stats["longest errand (s)"], round(waited, 1))
                self.expect(waited < 8, "X31 B15", "an accepted call waited over 8 s between healthy subnets", lambda: f"{[self.calls[call_id][k] for k in ('method', 'cell', 'to')]} from {self.at(t)} to {self.at(done)}, {waited:.1f} s of it in health")
        for cell, diary in self.diaries.items():
            set_ = {l.tag: l for l in diary if l.kind == ALARM}
            for l in (l for l in diary if l.kind in (RING, RING_SENT) and l.tag in set_ and self.timely(cell[0], self.end)):
                due = self.real(max(struct.unpack("<Q", l.aux)[0], set_[l.tag].time))
                self.expect(healthy(due, self.real(l.time)) < 6, "P23", "a timer ran over 6 s late", lambda: (cell, self.at(due), self.at(self.real(l.time))))

    def busy(self):
        for call_id, (o, t) in self.verdicts.items():
            if o.value == "Busy":
                self.stats["busy"] += 1
                call = self.calls[call_id]
                trouble = lambda state, s: not self.quorum(state, s) or any(v["isolated"] or any(y[0] != s for y in v["dropped"]) for x, v in state.items() if x[0] == s)
                sick = {s for state in self.states(min(t, self.real(o.time)) - 20, t) for s in self.subnets if trouble(state, s)}
                self.expect(sick & {call["cell"][0], call["to"][0]} or sick and call["method"] == "chain", "P18 B15", "busy between healthy subnets" + " while another was in trouble" * bool(sick),
                            lambda: f"{call['method']} from {call['cell']} to {call['to']} at {self.at(t)}; in trouble: {sick}")

    def tenant(self):
        tenant_judge.check(self)

    def watch(self):
        for e in self.of["trouble"]:
            self.expect(False, e["promise"], "trouble", f"at {self.at(e['t'])}: {e['why']}")
        told, snapshots = set(), {}
        for e in self.of["metrics"]:
            x, values = e["where"], e["values"]
            if x[0] == "g":
                continue
            mates = [(x[0], i) for i in range(self.n)]
            snapshots[x, e["life"]] = max(snapshots.get((x, e["life"]), 0), int(values.get("tess_snapshots_fetched_total", 0)))
            for name in "unfinalized", "uncertified":
                self.stats[f"most {name}"] = max(self.stats[f"most {name}"], int(values.get(f"tess_{name}_heights", 0)))
            for name, ids, excuse in [("tess_wrong_roots_total", "B4 P2", "miscompute"), ("tess_root_disputed", "B4 P2", "miscompute"), ("tess_proven_liars", "X39", "lie"), ("tess_stream_stopped", "X31", "lie")]:
                if values.get(name) and (x[0], name) not in told:
                    told.add((x[0], name))
                    self.expect(any(self.ever(y, 0, e["t"], lambda s: s[excuse] or excuse == "lie" and s["forgetful"]) for y in mates), ids, name, (x, self.at(e["t"])))
        self.stats["commands repeated"] = len(self.of["repeated"])
        self.stats.update({"snapshots fetched": sum(snapshots.values()), "faults": sum(e["action"] != "serves" for e in self.of["faults"]), "our worst lag (s)": round(max([e["loop"] for e in self.of["lag"]], default=0), 1)})
