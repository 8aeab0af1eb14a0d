// What the client needs of a browser. Pairings run in a worker, so that the page stays responsive.

import { WorkerLost } from "./errors.ts";
import type { Signed } from "./pairing.ts";

let worker: Worker | undefined;
/** Oldest first. Each takes the worker's verdict, or an error. */
const waiting: ((verdict: boolean | Error) => void)[] = [];

export function openSocket(url: string): WebSocket {
  return new WebSocket(url);
}

export function loadPairing(): Worker {
  if (worker) return worker;
  worker = new Worker(new URL("./pairing-worker.js", import.meta.url), { type: "module" });
  worker.onmessage = ({ data }) => waiting.shift()!(typeof data === "string" ? new Error(data) : data);
  worker.onerror = () => {
    worker!.terminate();
    worker = undefined;
    for (const fail of waiting.splice(0)) fail(new WorkerLost());
  };
  return worker;
}

export function isSigned(signed: Signed): Promise<boolean> {
  return new Promise((resolve, reject) => {
    waiting.push((verdict) => (verdict instanceof Error ? reject(verdict) : resolve(verdict)));
    loadPairing().postMessage(signed);
  });
}

let channel: MessageChannel | undefined;
const tasks: (() => void)[] = [];

/** As in `platform.ts`. A timer would be slowed down in a background tab. */
export function nextTask(): Promise<void> {
  channel ??= new MessageChannel();
  channel.port1.onmessage ??= () => tasks.shift()!();
  channel.port2.postMessage(null);
  return new Promise((resolve) => tasks.push(resolve));
}
