// The organiser's balancer, as little of one as will do.

import { once } from "node:events";
import { connect, createServer, type Socket } from "node:net";

/** Passes each connection to the next server that takes it. */
export async function balance(site: string, servers: string[]): Promise<void> {
  let next = 0;
  const pass = (client: Socket, triesLeft: number): void => {
    const server = connect(Number(new URL(servers[next++ % servers.length]).port), "127.0.0.1");
    const retry = (): void => void (triesLeft > 1 ? pass(client, triesLeft - 1) : client.destroy());
    server.on("error", retry).on("connect", () => {
      server.off("error", retry).on("error", () => client.destroy());
      client.on("close", () => server.destroy());
      client.pipe(server).pipe(client);
    });
  };
  const listener = createServer((client) =>
    pass(
      client.on("error", () => {}),
      servers.length,
    ),
  );
  await once(
    listener.listen({ port: Number(new URL(site).port), host: "127.0.0.1", backlog: 4096 }),
    "listening",
  );
}
