// What the client needs of Node.js. Bundlers put `platform.browser.ts` in its place, as `package.json` tells them to.

import { WebSocket as NodeWebSocket } from "ws";

export { isSigned, loadPairing } from "./pairing.ts";

const MESSAGE_BYTES_MAX = 4 * 1024 * 1024;

export function openSocket(url: string): WebSocket {
  const socket = new NodeWebSocket(url, { maxPayload: MESSAGE_BYTES_MAX, perMessageDeflate: false });
  // An idle connection must not keep the program alive. A request that waits has a timer, which does.
  socket.on("upgrade", (response) => response.socket.unref());
  return socket as unknown as WebSocket;
}
