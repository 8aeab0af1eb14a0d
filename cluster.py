"""Every node and gateway as a child of this process, and all the ways to strike them. `tess up` or a ceremony only makes the keys."""
import asyncio
import copy
import json
import os
import re
import shutil
import signal
import struct
import subprocess
import time
from contextlib import suppress
from pathlib import Path

import aiohttp

WATCHED = ["tess_wrong_roots_total", "tess_root_disputed", "tess_proven_liars", "tess_states_distrusted_total", "tess_snapshots_fetched_total",
           "tess_unfinalized_heights", "tess_unexecuted_heights", "tess_uncertified_heights", "tess_stream_stopped"]


def sh(*words, **more):
    subprocess.run([str(word) for word in words], check=True, **more)


class Cluster:
    def __init__(self, args, folder):
        self.args, self.folder, self.n, self.f = args, folder, args.nodes, (args.nodes - 1) // 3
        self.nodes = [(s, i) for s in range(args.subnets) for i in range(args.nodes)]
        self.gateways = [("g", k) for k in range(args.gateways)]
        self.state = {x: dict(up=False, paused=False, lie=None, forgetful=False, throttle=100, delay=0, clock=0, cut=set(), dropped=set(),
                              isolated=False, miscompute=False, bandwidth=None, sync=0, full=False) for x in self.nodes + self.gateways}
        self.children, self.others, self.spaces, self.talk, self.peaks, self.lives = {}, [], {}, None, {}, dict.fromkeys(self.state, 0)
        self.program, self.is_old, self.tool = "tess-rogue" if args.rogue else "tess", bool(args.old), (args.old or args.bin) / "tess"
        self.cosigners, self.tenants = [], 10

    def home(self, x):
        return self.folder / ("gateways/%d" % x[1] if x[0] == "g" else "nodes/%d.%d" % x)

    def deal(self):
        """`tess up` chooses the ports. The nodes go on from its data folders, since an empty one no longer begins a chain."""
        a = self.args
        shape = ["--subnets", a.subnets, "--nodes", a.nodes, "--gateways", max(1, a.gateways)]
        up = subprocess.Popen([self.tool, "up", "--dir", self.folder, "--json", *map(str, shape)], stdout=subprocess.PIPE, stderr=subprocess.DEVNULL)
        ready = up.stdout.readline()
        up.send_signal(signal.SIGINT)
        up.wait()
        assert ready, "tess up failed"

    def data(self, x):
        return self.home(x) / "disk/data"

    def mount(self, x):
        """Each node has a disk of its own in memory, so that it can be filled."""
        (disk := self.home(x) / "disk").mkdir()
        sh("mount", "-t", "tmpfs", "-o", "size=3g", "tmpfs", disk)
        shutil.move(self.home(x) / "data", self.data(x))

    def resize(self, x, room=None):
        size = 3 << 30 if room is None else shutil.disk_usage(self.home(x) / "disk").used + room + 4096
        subprocess.run(["mount", "-o", f"remount,size={size}", self.home(x) / "disk"], stderr=subprocess.DEVNULL).returncode and self.resize(x, room + (1 << 18))

    def drop(self, rule):
        """Loses the packets that match, in this run's own network namespace."""
        chain = f"table inet loss {{ chain arriving {{ type filter hook input priority 0; {rule} drop; }}; }}" if rule else ""
        sh("nft", "-f", "-", input="flush ruleset\n" + chain + "\n", text=True)
        self.note(f"drop {rule}")

    async def tess(self, line, timeout=8):
        """Runs a command of the version that the nodes run. Returns its exit code, output and errors."""
        env = {**os.environ, "TESS_DIR": ".", "TESS_TIMEOUT": str(timeout), "NO_COLOR": "1"}
        child = await asyncio.create_subprocess_exec(self.tool, *line.split(), cwd=self.folder, env=env, stdin=-3, stdout=-1, stderr=-1)
        try:
            out, err = (it.decode() for it in await child.communicate())
        finally:
            with suppress(ProcessLookupError):
                child.returncode is None and child.kill()
        with open(self.folder / "commands.log", "a") as log:
            print(f"{time.monotonic() - self.began:.1f} tess {line} -> {child.returncode} {out[:300] if child.returncode else ''} {err[-600:]}".strip(), file=log)
        if child.returncode in (2, 101) or child.returncode < 0:
            self.talk.log("trouble", promise="client", why=f"tess {line}: exit {child.returncode}: {err[-300:]}")
        return child.returncode, out, err

    async def insist(self, line, unless="\0", tries=3, timeout=20):
        """An operator's command, while the network is healthy. It may have to be repeated only if it runs out of time."""
        for _ in range(tries):
            code, out, err = await self.tess(line, timeout)
            if code == 0 or unless in out + err:
                return out
            print(f"        tess {line}: exit {code}: {(out + err).strip()[-400:]}", flush=True)
            self.talk.log("repeated", line=line)
            await asyncio.sleep(1)
        raise RuntimeError(f"tess {line}: {out}{err}")

    def found(self):
        a = self.args
        sh("ip", "link", "set", "lo", "up")
        self.deal()
        shutil.rmtree(self.folder / "releases", ignore_errors=True)
        file = json.loads((self.folder / "network.json").read_text())
        if a.netns:
            sh("ip", "link", "add", "name", "br0", "type", "bridge")
            sh("ip", "addr", "add", "10.77.255.1/16", "dev", "br0")
            sh("ip", "link", "set", "br0", "up")
        self.addresses, self.admin, self.peer = {("g", k): file["gateways"][k] for k in range(a.gateways)}, {}, {}
        file["gateways"] = file["gateways"][:a.gateways]
        for x in self.nodes:
            member, home = file["subnets"][x[0]]["members"][x[1]], self.home(x)
            if a.netns:
                self.wire(x)
                member["peer"], member["api"] = f"{self.ip(x)}:7100", f"{self.ip(x)}:7101"
            host, port = member["api"].split(":")
            self.addresses[x], self.admin[x] = member["api"], f"{host}:{int(port) + 1}"
            self.peer[x] = member["peer"]
            self.configure(x)
            self.mount(x)
            (home / "clock").write_bytes(bytes(16))
        (self.folder / "network.json").write_text(json.dumps(file))
        sh("gcc", "-shared", "-fPIC", "-O2", "-o", self.folder / "clock.so", Path(__file__).with_name("clock.c"))
        return file

    def configure(self, x, more=""):
        (self.home(x) / "node.toml").write_text(f'network = "../../network.json"\nidentity = "identity.json"\ndata = "disk/data"\nreleases = "../../releases"\nmodule_cache = "../../modules"\n{more}\n'
            f'memory_budget_mib = {self.args.budget}\n[listen]\nadmin = "{self.admin[x]}"\n' + f"[pace]\nbusy_ms = {self.args.pace}\n" * (self.args.pace >= 0))

    def ip(self, x):
        return "10.77.%d.%d" % (x[0], x[1] + 1)

    def mac(self, x):
        return "02:77:00:00:%02x:%02x" % x

    def wire(self, x):
        """A network namespace of the node's own, on a bridge in ours."""
        self.spaces[x] = holder = subprocess.Popen(["unshare", "-n", "cat"], stdin=subprocess.PIPE)
        while os.readlink(f"/proc/{holder.pid}/ns/net") == os.readlink("/proc/self/ns/net"):
            time.sleep(0.005)
        name = "v%d_%d" % x
        sh("ip", "link", "add", "name", name, "type", "veth", "peer", "name", "eth0", "address", self.mac(x), "netns", holder.pid)
        sh("ip", "link", "set", name, "master", "br0", "up")
        self.inside(x, ["link set lo up", f"addr add {self.ip(x)}/16 dev eth0", "link set eth0 up"] + [self.neighbour(y, False) for y in self.nodes if y != x])

    def neighbour(self, y, lost):
        return f"neigh replace {self.ip(y)} lladdr {'02:de:ad:00:00:00' if lost else self.mac(y)} dev eth0 nud permanent"

    def inside(self, x, lines):
        sh("nsenter", "-t", self.spaces[x].pid, "-n", "ip", "-batch", "-", input="\n".join(lines) + "\n", text=True)

    def stop(self):
        for child in [*self.children.values(), *self.others, *self.spaces.values()]:
            child.kill()
            child.wait()

    def note(self, action, nodes=()):
        self.talk.log("faults", action=action, nodes=list(nodes), state=copy.deepcopy(self.state))
        if not self.args.quiet and action != "serves":
            print(f"{time.monotonic() - self.began:7.1f} {action} {' '.join('%s.%d' % x for x in nodes)}  heights {self.talk.newest}", flush=True)

    def order(self, x):
        s = self.state[x]
        if not s["up"]:
            return
        allies = sum(1 << y[1] for y in self.nodes if y[0] == x[0] and s["lie"] and self.state[y]["lie"] == s["lie"])
        line = s["lie"] or "heal" if x[0] == "g" else json.dumps({
            "conditions": {"rtt_us": 1000 * self.args.rtt, "delay_ms": s["delay"], "cut_off": [y[1] for y in s["cut"]], "isolated": s["isolated"],
                           "bandwidth_mbit_s": s["bandwidth"]},
            "sabotage": {"lie": s["lie"], "coalition": allies, "miscompute": s["miscompute"]}})
        if s.get("told") != line:
            s["told"] = line
            with suppress(BrokenPipeError):
                self.children[x].stdin.write(line.encode() + b"\n")

    def start(self, nodes, action="start"):
        nodes = [x for x in nodes if not self.state[x]["up"]]
        for x in nodes:
            self.state[x].update(up=True, paused=False, told=None)
        self.note(action, nodes)
        for x in nodes:
            home, role = self.home(x), "gateway" if x[0] == "g" else "node"
            is_old = self.is_old or self.args.old and role == "node" and self.data(x).joinpath("protocol-16").exists()
            if role == "gateway":

                self.admin[x] = f"127.0.0.1:{6000 + x[1]}"
                (home / "gateway.toml").write_text('network = "../../network.json"\n' + "threads = 3\n" * (not is_old) + f'[listen]\napi = "{self.addresses[x]}"\nadmin = "{self.admin[x]}"\n'
                                                   + "[limits]\nconnections = 40000\n" * (self.args.workers and x[1] == 0 and not is_old))
            command = [(self.args.old if is_old else self.args.bin) / self.program, role, "--supervised", "--config", home / f"{role}.toml"]
            enter = ["nsenter", "-t", str(self.spaces[x].pid), "-n"] if x in self.spaces else []
            env = {**os.environ, "NO_COLOR": "1", **({"LD_PRELOAD": str(self.folder / "clock.so"), "CLOCK_FILE": str(home / "clock")} if role == "node" else {})}
            with open(home / "log", "a") as log:
                self.children[x] = subprocess.Popen(enter + command, stdin=subprocess.PIPE, stdout=log, stderr=log, bufsize=0, env=env)
            self.lives[x] += 1
            self.order(x)
            if self.state[x]["forgetful"]:
                self.talk.spawn(self.remember(x, self.lives[x]))

    async def remember(self, x, life):
        while self.lives[x] == life:
            if (await self.status(x)).get("phase") == "serving" and self.lives[x] == life and self.state[x]["up"] and not self.state[x]["full"]:
                self.state[x]["forgetful"] = False
                return self.note("serves", [x])
            await asyncio.sleep(0.05)

    def kill(self, nodes, how=signal.SIGKILL):
        """With tess-rogue, this is a power cut: unsynced writes are lost or torn."""
        self.exits()
        how = signal.SIGTERM if self.args.term else how
        nodes = [x for x in nodes if self.state[x]["up"]]
        for x in nodes:
            self.state[x]["throttle"] = 100 if how == signal.SIGTERM else self.state[x]["throttle"]
            self.children[x].send_signal(how)
            self.children[x].send_signal(signal.SIGCONT)
        for x in nodes:
            self.state[x].update(up=False, paused=False)
            self.lives[x] += 1
        nodes and self.note("kill" if how == signal.SIGKILL else "term", nodes)
        for x in nodes:
            try:
                self.children[x].wait(30)
            except subprocess.TimeoutExpired:
                self.talk.log("trouble", promise="X40", why=f"{x} ignored SIGTERM for 30 s")
                self.children[x].kill()

    def save(self, nodes):
        for x in nodes:
            running = self.state[x]["up"] and not self.state[x]["paused"]
            running and self.children[x].send_signal(signal.SIGSTOP)
            time.sleep(0.02)
            shutil.rmtree(self.home(x) / "saved", ignore_errors=True)
            shutil.copytree(self.data(x), self.home(x) / "saved", ignore=shutil.ignore_patterns("modules"))
            running and self.children[x].send_signal(signal.SIGCONT)
        self.note("save", nodes)

    def forget(self, nodes, how, rng=None):
        """wipe, rewind, or damage one file. Then start."""
        self.kill(nodes)
        for x in nodes:
            data = self.data(x)
            if how == "damage":
                files = [p for p in data.iterdir() if p.is_file() and p.stat().st_size > 200]
                if files:
                    path, kind = rng.choice(files), rng.choice(["flip", "cut", "remove", "zero"])
                    at = rng.randrange(path.stat().st_size)
                    with open(path, "r+b") as file:
                        file.seek(at)
                        file.truncate(at) if kind == "cut" else file.write(b"\x55" if kind == "flip" else bytes(4096))
                    kind == "remove" and path.unlink()
                    print(f"        {x}: {kind} {path.name} at {at}")
            else:
                shutil.rmtree(data, ignore_errors=True)
                if how == "rewind" and (self.home(x) / "saved").exists():
                    shutil.copytree(self.home(x) / "saved", data)
            self.state[x]["forgetful"] = True
        self.start(nodes, how)

    def set(self, nodes, **changes):
        for x in nodes:
            self.state[x].update(changes)
            if "paused" in changes:
                self.state[x]["paused"] &= self.state[x]["up"]
            if self.state[x]["up"] and ("paused" in changes or "throttle" in changes):
                self.children[x].send_signal(signal.SIGSTOP if self.state[x]["paused"] else signal.SIGCONT)
            if x[0] != "g" and ("clock" in changes or "sync" in changes):
                with open(self.home(x) / "clock", "r+b") as file:
                    file.write(struct.pack("<qq", int(self.state[x]["clock"] * 1e6), int(self.state[x]["sync"] * 1e6)))
        for x in self.state:
            self.order(x)
        self.note(str(changes), nodes)

    def links(self, pairs, real=False, label="cut"):
        """Replaces the set of broken links. Real ones lose packets in the kernel, from the first of each pair to the second, and nobody is told."""
        for x in self.nodes:
            s = self.state[x]
            if real:
                lost = {b for a, b in pairs if a == x}
                lost != s["dropped"] and self.inside(x, [self.neighbour(y, y in lost) for y in lost ^ s["dropped"]])
                s["dropped"] = lost
            else:
                s["cut"] = {b for a, b in pairs if a == x} | {a for a, b in pairs if b == x}
                self.order(x)
        self.note(label if pairs else "heal links")

    def partition(self, nodes, real=False, across=False):
        rest = [y for y in self.nodes if y not in nodes]
        pairs = [(a, b) for a in nodes for b in rest if across or a[0] == b[0]]
        self.links(pairs + [(b, a) for a, b in pairs], real, f"partition{' (real)' * real} " + " ".join("%d.%d" % x for x in nodes))

    def heal(self):
        self.links([])
        self.spaces and self.links([], True)
        self.set(list(self.state), paused=False, lie=None, throttle=100, delay=0, isolated=False, miscompute=False, bandwidth=None, sync=0)
        self.start(list(self.state))

    async def get(self, address, path):
        with suppress(aiohttp.ClientError, OSError, TimeoutError):
            async with self.talk.session.get(f"http://{address}{path}", timeout=aiohttp.ClientTimeout(2)) as reply:
                return await reply.text()
        return ""

    async def status(self, x):
        return json.loads(await self.get(self.addresses[x], "/v1/status") or "{}")

    async def metrics(self, x):
        return {m[1]: float(m[2]) for m in re.finditer(r"^(tess_\S+) (\S+)$", await self.get(self.admin[x], "/metrics"), re.M)}

    async def serving(self, nodes=None, limit=60):
        """Waits until these nodes say that they serve, at a height above any seen when the wait began."""
        began, floor = time.monotonic(), list(self.talk.newest)
        for x in self.nodes if nodes is None else nodes:
            while not ((s := await self.status(x)).get("phase") == "serving" and s["certificate"]["header"]["height"] > floor[x[0]] and not self.state[x]["forgetful"]):
                if time.monotonic() > began + limit:
                    for y in self.nodes:
                        s = await self.status(y)
                        print("   ", y, *(f"{k} {s.get(k)}" for k in ("phase", "notarized", "finalized", "executed")), "certified", (s.get("certificate") or {}).get("header", {}).get("height"))
                    self.talk.log("trouble", promise="X28", why=f"node {x} does not serve, {limit} s after its repair")
                    return False
                await asyncio.sleep(0.05)
        self.args.quiet or print(f"{time.monotonic() - self.began:7.1f}   all serve after {time.monotonic() - began:.1f} s", flush=True)
        return True

    def exits(self):
        for x, child in self.children.items():
            if self.state[x]["up"] and child.poll() is not None:
                self.state[x]["up"] = False
                self.note("EXITED", [x])
                self.state[x]["full"] or self.talk.log("trouble", promise="X40", why=f"{x} stopped by itself ({child.returncode}): {(self.home(x) / 'log').read_text()[-500:]}")

    async def throttler(self):
        for tick in range(10**9):
            for x, s in self.state.items():
                if s["up"] and not s["paused"] and s["throttle"] < 100:
                    self.children[x].send_signal(signal.SIGCONT if tick % 10 * 10 < s["throttle"] else signal.SIGSTOP)
            await asyncio.sleep(0.01)

    async def watch(self):
        async def one(x):
            m = await self.metrics(x)
            self.talk.log("metrics", where=x, life=self.lives[x], values={k: m[k] for k in WATCHED if m.get(k)})
            self.reached |= {k.split("{")[0] for k, v in m.items() if v}
            with suppress(OSError, TypeError):
                self.peaks[x] = max(self.peaks.get(x, 0), int(re.search(r"VmHWM:\s+(\d+)", open(f"/proc/{self.children[x].pid}/status").read())[1]) >> 10)
        self.reached = set()
        while True:
            self.exits()
            for x in self.state:
                self.state[x]["up"] and not self.state[x]["paused"] and self.talk.spawn(one(x))
            await asyncio.sleep(1)
