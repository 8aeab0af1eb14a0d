// Bug 891. The bridge of `gatehouse serve` is killed, and the next `fork` gives EAGAIN. The bridge is never started again.
import { resolve } from "node:path";
import { fs, main, must, openShop, until, within } from "./lib.mjs";

const FORK = `#define _GNU_SOURCE
#include <dlfcn.h>
#include <errno.h>
#include <unistd.h>
pid_t fork(void) {
    if (!unlink("next-fork-fails")) return errno = EAGAIN, -1;
    return ((pid_t (*)(void))dlsym(RTLD_NEXT, "fork"))();
}`;

main(async () => {
  fs.writeFileSync("fork.c", FORK);
  await must(["cc", "-shared", "-fPIC", "-o", "fork.so", "fork.c", "-ldl"]);
  const server = await openShop({ LD_PRELOAD: resolve("fork.so") });
  const bridges = () => server.said.match(/(?<=The bridge is process )\d+/g);
  fs.writeFileSync("next-fork-fails", "");
  process.kill(Number(bridges()[0]), "SIGKILL");
  await until("the failed restart", () => !fs.existsSync("next-fork-fails"));
  const recovers = await within(15, () => bridges().length > 1 || server.exitCode !== null);
  return { expected: "a new bridge, or that `serve` exits", got: server.said, bug: !recovers };
});
