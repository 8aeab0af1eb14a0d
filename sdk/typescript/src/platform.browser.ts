// What the client needs of a browser. Pairings run in a worker, so that the page stays responsive.

import type { Signed } from "./pairing.ts";

let worker: Worker | undefined;
/** Oldest first. Each takes the worker's verdict, or the text of its error. */
const waiting: ((verdict: boolean | string) => void)[] = [];

export function openSocket(url: string): WebSocket {
  return new WebSocket(url);
}

export function loadPairing(): Worker {
  if (worker) return worker;
  worker = new Worker(new URL("./pairing-worker.js", import.meta.url), { type: "module" });
  worker.onmessage = ({ data }) => waiting.shift()!(data);
  worker.onerror = () => {
    worker!.terminate();
    worker = undefined;
    for (const fail of waiting.splice(0)) fail("pairing-worker.js could not be loaded");
  };
  return worker;
}

export function isSigned(signed: Signed): Promise<boolean> {
  return new Promise((resolve, reject) => {
    waiting.push((verdict) => (typeof verdict === "string" ? reject(new Error(verdict)) : resolve(verdict)));
    loadPairing().postMessage(signed);
  });
}
