// What the client needs of Node.js. Bundlers put `platform.browser.ts` in its place, as `package.json` tells them to.

import { WebSocket as NodeWebSocket } from "ws";

export { isSigned, loadPairing } from "./pairing.ts";

const MESSAGE_BYTES_MAX = 4 * 1024 * 1024;
const CLOSING_MS_MAX = 500;

export function openSocket(url: string): WebSocket {
  const socket = new NodeWebSocket(url, {
    maxPayload: MESSAGE_BYTES_MAX,
    perMessageDeflate: false,
    // A connection, open or opening, must not keep the program alive. A request that waits has a timer, which does.
    finishRequest: (request) => request.on("socket", (socket) => socket.unref()).end(),
  });
  // A source that is dead never agrees to close, and `ws` would wait 30 s for it.
  const close = socket.close.bind(socket);
  socket.close = () => {
    close();
    setTimeout(() => socket.terminate(), CLOSING_MS_MAX).unref();
  };
  return socket as unknown as WebSocket;
}

/** Resolves in a task of its own, in the order asked. All promises that it sets off have run before the next does. */
export function nextTask(): Promise<void> {
  return new Promise((resolve) => setImmediate(resolve));
}
