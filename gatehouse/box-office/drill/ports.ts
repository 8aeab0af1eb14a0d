// Ports for servers that a rehearsal starts on this machine.

import { once } from "node:events";
import { readFileSync } from "node:fs";
import { createServer, type AddressInfo, type ListenOptions, type Server } from "node:net";

/** Below this are the ports of nodes, gateways and the examples. */
const LOWEST_RESERVED = 20_000;

/** The lowest port that the system gives to a connection, or to a server that asks for any port. */
export function lowestEphemeralPort(): number {
  return parseInt(readFileSync("/proc/sys/net/ipv4/ip_local_port_range", "utf8"));
}

/**
 * An origin for a server that another process starts, and may start again. It is this process's until it exits: the system gives
 * its port to nobody, and a socket that is named after the port keeps other rehearsals away.
 */
export async function reserveOrigin(): Promise<string> {
  for (let port = lowestEphemeralPort() - 1; port >= LOWEST_RESERVED; port--) {
    const [claim, probe] = [createServer().unref(), createServer()];
    if (!(await listens(claim, { path: `\0gatehouse-port-${port}` }))) continue;
    if (!(await listens(probe, { port, host: "127.0.0.1" }))) continue;
    await once(probe.close(), "close");
    return `http://localhost:${port}`;
  }
  throw new Error(`no port is free between ${LOWEST_RESERVED} and net.ipv4.ip_local_port_range`);
}

export async function onFreePort(server: Server): Promise<string> {
  await once(server.listen({ port: 0, host: "127.0.0.1", backlog: 4096 }), "listening");
  return `http://localhost:${(server.address() as AddressInfo).port}`;
}

/** False if the address is in use. */
async function listens(server: Server, address: ListenOptions): Promise<boolean> {
  try {
    await once(server.listen(address), "listening");
    return true;
  } catch (error) {
    if ((error as NodeJS.ErrnoException).code === "EADDRINUSE") return false;
    throw error;
  }
}
