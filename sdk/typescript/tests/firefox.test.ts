// Rule `dials.firefox`.

import assert from "node:assert/strict";
import { once } from "node:events";
import { createServer } from "node:http";
import type { AddressInfo } from "node:net";
import { test, type TestContext } from "node:test";

import { WebSocketServer } from "ws";

import { Connection } from "../src/connection.ts";

const FIREFOX = "Mozilla/5.0 (X11; Linux x86_64; rv:140.0) Gecko/20100101 Firefox/140.0";

async function source(t: TestContext, userAgent: string) {
  Object.defineProperty(globalThis, "navigator", { value: { userAgent }, configurable: true });
  const state = { takesRequests: false, takesSockets: false, refusedSockets: 0 };
  const sockets = new WebSocketServer({ noServer: true });
  const server = createServer((request, reply) => (state.takesRequests ? reply.end() : request.destroy()));
  server.on("upgrade", (request, socket, head) => {
    if (state.takesSockets) return sockets.handleUpgrade(request, socket, head, () => {});
    state.refusedSockets += 1;
    socket.destroy();
  });
  await once(server.listen(0, "127.0.0.1"), "listening");
  t.after(() => server.close().closeAllConnections());
  const url = `http://127.0.0.1:${(server.address() as AddressInfo).port}`;
  const dial = () =>
    new Promise((resolve) => {
      const connection: Connection = new Connection(url, {
        onOpen: () => (connection.close(), resolve(true)),
        onResponse: () => {},
        onFailure: () => resolve(false),
      });
    });
  for (let i = 0; i < 20; i++) assert.equal(await dial(), false);
  return { state, dial };
}

test("only three of Firefox's sockets fail in an outage, and its first dial afterwards opens", async (t) => {
  const { state, dial } = await source(t, FIREFOX);
  assert.equal(state.refusedSockets, 3);

  state.takesRequests = state.takesSockets = true;
  assert.equal(await dial(), true);
});

test("a Firefox that may make no plain requests tries a socket again after a minute", async (t) => {
  const { state, dial } = await source(t, FIREFOX);
  state.takesSockets = true;
  assert.equal(await dial(), false);

  const now = performance.now.bind(performance);
  t.mock.method(performance, "now", () => now() + 62_000);
  assert.equal(await dial(), true);
});

test("other browsers dial without a plain request", async (t) => {
  const { state } = await source(t, "Mozilla/5.0 Chrome/140.0");
  assert.equal(state.refusedSockets, 20);
});
