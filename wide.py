#!/usr/bin/env python3
"""The wider check: wide.py SCENARIO[,SCENARIO] --bin DIR --out DIR [options], or wide.py recheck --out DIR. See README.md.
Exits 1 on a violation, and 2 if the checker misses one of its controls."""
import argparse
import asyncio
import gc
import os
import pickle
import random
import re
import resource
import shutil
import signal
import sys
import time
from collections import Counter
from pathlib import Path

sys.dont_write_bytecode = True
os.environ["PYTHONDONTWRITEBYTECODE"] = "1"
import controls
import governors
import meetings
import scenarios
from cluster import Cluster
from judge import Judge
from load import Load
from proofs import Network
from talk import Talk


async def drive(args, cluster, file):
    cluster.talk = talk = Talk(Network(file), cluster.addresses)
    cluster.began, rng = time.monotonic(), random.Random(args.seed)
    talk.log("run", args={k: v for k, v in vars(args).items()}, epoch=time.time() - time.monotonic())
    load = Load(talk, cluster, random.Random(args.seed))

    async def nemesis():
        for name in args.scenarios.split(","):
            print("==", name, flush=True)
            await getattr(scenarios, name)(scenarios.Nemesis(cluster, load, rng))
    try:
        cluster.start(list(cluster.state))
        talk.spawn(cluster.throttler()), talk.spawn(cluster.watch())
        await cluster.serving()
        await load.lay_out()
        await load.run(nemesis())
        logs = "".join(log.read_text() for log in cluster.folder.glob("*/*/log"))
        for sign in filter(None, args.reach.split(",")):  # a metric that was above 0, or a word in a node's log
            sign in cluster.reached or sign in logs or talk.log("trouble", promise="check", why=f"the run never reached {sign}")
        (args.out / "reached").write_text("\n".join(sorted(cluster.reached)))
    finally:
        await talk.close()


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("scenarios")
    parser.add_argument("--bin", type=Path)
    parser.add_argument("--old", type=Path, help="found the network with the programs in this folder")
    parser.add_argument("--cells", type=Path, help="what build_cells.py made. It adds the tenant of the shipped clients")
    parser.add_argument("--out", type=Path, required=True)
    for name, default in dict(subnets=1, nodes=4, gateways=0, rtt=30, seed=1, users=16, seconds=120, state_mb=0, ballast=200, room=24000, budget=512, rest=14, via=0.4, show=3, pace=-1, push=0, pad=0,
                              memory=0, width=0, age=5, meetings="restart,wipe,restore,restore_all,handover,full,quota", reach="").items():
        parser.add_argument("--" + name.replace("_", "-"), type=type(default), default=default)
    for name in "rogue", "netns", "quiet", "keep", "controls", "term", "no-diary", "hints", "workers":
        parser.add_argument("--" + name, action="store_true")
    args = parser.parse_args()
    if args.scenarios != "recheck" and not os.environ.get("WIDE_INSIDE"):
        os.execvpe("unshare", ["unshare", "-n", "-m", sys.executable, *sys.argv], {**os.environ, "WIDE_INSIDE": "1"})
    signal.signal(signal.SIGTERM, lambda *_: sys.exit(143))
    resource.setrlimit(resource.RLIMIT_NOFILE, (20_000, 20_000))  # so that --workers asks for more than one process may open
    gc.disable()
    if args.scenarios != "recheck":
        cluster = Cluster(args, args.out.resolve() / "net")
        try:
            asyncio.run(drive(args, cluster, cluster.found()))
        finally:
            cluster.stop()
            for folder in [] if args.keep else [*cluster.folder.glob("*backup-*"), *cluster.folder.glob("nodes/*/saved"), cluster.folder / "modules"]:
                shutil.rmtree(folder, ignore_errors=True)
            cluster.talk and (args.out / "history.pickle").write_bytes(pickle.dumps(cluster.talk.history))
        print("peak MiB", max(cluster.peaks.values()))
        os.getloadavg()[0] > 2 * os.cpu_count() and print(f"CROWDED: the load is {os.getloadavg()[0]:.0f}, so waits prove little")
    history = pickle.loads((args.out / "history.pickle").read_bytes())
    judge = Judge(history)
    print("; ".join(f"{name} {count}" for name, count in sorted(judge.stats.items())))
    lines = [line for log in args.out.glob("net/*/*/log") for line in log.read_text().splitlines() if " ERROR " in line or "panicked" in line]
    for line, count in Counter(re.sub(r"[0-9a-f]{6,}|\d+", "N", line[28:])[:200] for line in lines).most_common(8):
        print(f"LOG x{count}: {line}")
    for kind, count in Counter(v[:2] for v in judge.violations).items():
        print(f"VIOLATION {kind[0]} {kind[1]}: {count} times")
        for v in [v for v in judge.violations if v[:2] == kind][:args.show]:
            print("     ", str(v[2])[:600])
    missed = controls.run(history, judge) if args.controls else 0
    print("violations", len(judge.violations))
    return 1 if judge.violations else 2 if missed else 0


if __name__ == "__main__":
    sys.exit(main())
