// Gateways that misbehave on demand. Each relays its sockets to one real node.

import { once } from "node:events";
import type { AddressInfo } from "node:net";
import { after } from "node:test";
import { blake3 } from "@noble/hashes/blake3.js";
import { WebSocket, WebSocketServer } from "ws";
import { join, littleEndian } from "../src/bytes.ts";
import { Client, type ClientOptions, type KeyRange, type Trouble } from "../src/index.ts";
import { decodeResponses, encodeMessage, encodeQuery } from "../src/wire.ts";
import { network } from "./network.ts";

const [CALL, CALL_WITH_PASS, QUERY, SUBSCRIBE] = [0, 4, 5, 6];
const [NOT_ACCEPTED, READ, UPDATE] = [1, 2, 5];
export const REJECTION = { unavailable: [9], badSignature: [0], nonceUsed: [6, ...littleEndian(1, 8)] };

/** What a relay can do with a message, which holds one request. */
export interface Link {
  forward(message: Uint8Array): void;
  respond(response: Uint8Array): void;
  /** Sends the message to the node, and keeps its answer from the client. */
  askAside(message: Uint8Array): Promise<unknown>;
}

export type Behaviour = (message: Uint8Array, link: Link) => void;

const cleanups: (() => void)[] = [];
after(() => cleanups.forEach((cleanup) => cleanup()));

export function isCall(message: Uint8Array): boolean {
  return message[4] === CALL || message[4] === CALL_WITH_PASS;
}

export function rejectCalls(rejection: number[]): Behaviour {
  return (message, { forward, respond }) =>
    isCall(message)
      ? respond(join([NOT_ACCEPTED], blake3(message.subarray(9 + 64)), rejection))
      : forward(message);
}

export const rejectReads: Behaviour = (message, { forward, respond }) =>
  message[4] === QUERY
    ? respond(join([READ], message.subarray(5, 9), [0], REJECTION.unavailable))
    : forward(message);

/** A node's true answer to a read of these ranges, and a behaviour that gives it to every read and subscription. */
export async function recorded(
  ranges: KeyRange[],
  heightMin = 0,
): Promise<{ replay: Behaviour; timeMs: number }> {
  for (;;) {
    const message = await ask(0, encodeMessage(encodeQuery(0, 0, "Newest", heightMin, ranges)));
    const [response] = decodeResponses(message);
    if (!("answer" in response && "claim" in response.answer)) continue;
    const replay: Behaviour = (request, { forward, respond }) => {
      if (request[4] !== QUERY && request[4] !== SUBSCRIBE) return forward(request);
      respond(join([request[4] === QUERY ? READ : UPDATE], request.subarray(5, 9), message.subarray(9)));
    };
    return { replay, timeMs: response.answer.claim.timeUs / 1000 };
  }
}

/** A client whose gateways are relays. Unless it `canReachReplicas`, they are all that it has. */
export async function behindRelays(
  options: ClientOptions = {},
  count = 3,
  { canReachReplicas = false } = {},
) {
  const requests: Uint8Array[] = [];
  const troubles: Trouble[] = [];
  const silenced = new Set<WebSocket>();
  const counts = { dials: 0, receivedBytes: 0 };
  let behaviourOf: (relay: number) => Behaviour | undefined = () => undefined;

  const servers = Array.from({ length: count }, (_, relay) => {
    const server = new WebSocketServer({ host: "127.0.0.1", port: 0 });
    cleanups.push(() => server.close());
    return server.on("connection", (client) => {
      counts.dials++;
      const node = connect(relay);
      const opened = new Promise((resolve) => node.on("open", resolve));
      cleanups.push(() => client.terminate());
      client.on("close", () => node.terminate());
      node.on("message", (message) => silenced.has(client) || client.send(message));
      node.on("message", (message: Buffer) => (counts.receivedBytes += message.length));
      const link: Link = {
        forward: (message) => void opened.then(() => node.send(message)),
        respond: (response) => client.send(encodeMessage(response)),
        askAside: (message) => ask(relay, message),
      };
      client.on("message", (message: Buffer) => {
        requests.push(message);
        (behaviourOf(relay) ?? link.forward)(message, link);
      });
    });
  });
  await Promise.all(servers.map((server) => once(server, "listening")));

  const gateways = servers.map((server) => `127.0.0.1:${(server.address() as AddressInfo).port}`);
  const unreachable = network.subnets.map((subnet) => ({
    ...subnet,
    members: subnet.members.map(() => ({ api: "127.0.0.1:1" })),
  }));
  const subnets = canReachReplicas ? network.subnets : unreachable;
  const sockets = () => servers.flatMap((server) => [...server.clients]);
  return {
    client: new Client(
      { ...network, gateways, subnets },
      { ...options, onTrouble: (one) => troubles.push(one) },
    ),
    /** Every message that the client has sent. */
    requests,
    counts,
    troubles,
    lies: () => troubles.filter(({ kind }) => kind === "lied").map(({ detail }) => detail),
    connections: () => sockets().length,
    /** The relay that gets the next request behaves like this from then on. */
    betray(how: Behaviour): void {
      let traitor: number | undefined;
      behaviourOf = (relay) => ((traitor ??= relay) === relay ? how : undefined);
    },
    /** Every relay behaves like this from now on. */
    all(how: Behaviour | undefined): void {
      behaviourOf = () => how;
    },
    /** The relays behave like this from now on, in the order in which the client turns to them. */
    inTurn(...hows: Behaviour[]): void {
      const met: number[] = [];
      behaviourOf = (relay) => hows[met.includes(relay) ? met.indexOf(relay) : met.push(relay) - 1];
    },
    silenceOpenConnections(): void {
      for (const socket of sockets()) silenced.add(socket);
    },
  };
}

function connect(node: number): WebSocket {
  const { members } = network.subnets[0];
  // A relay closes its socket to the node as soon as its client leaves, which may be during the handshake.
  return new WebSocket(`ws://${members[node % members.length].api}/v1/socket`).on("error", () => {});
}

async function ask(node: number, message: Uint8Array): Promise<Uint8Array> {
  const socket = connect(node);
  await once(socket, "open");
  socket.send(message);
  const [answer] = await once(socket, "message");
  socket.close();
  return answer;
}
