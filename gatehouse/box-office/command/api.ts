// The requests that a crowd makes of a server. They bypass Express's router, which would double their cost.

import type { IncomingMessage, RequestListener, ServerResponse } from "node:http";
import { promisify } from "node:util";
import express from "express";
import { ZodError } from "zod";
import { Refused } from "./bridge.ts";

export const HEADERS = {
  "Cache-Control": "no-store",
  "Content-Security-Policy":
    "default-src 'self'; script-src 'self' 'wasm-unsafe-eval'; img-src data:; connect-src * data:; frame-ancestors 'none'",
  "Referrer-Policy": "no-referrer",
  "X-Content-Type-Options": "nosniff",
};

const readJson = promisify(express.json({ limit: "16kb" }));

/** Answers posts of JSON, and turns away any beyond `atOnce`. */
export function jsonRoute(atOnce: number, answer: (body: unknown) => Promise<object>): RequestListener {
  let underWay = 0;
  return async (request: IncomingMessage & { body?: unknown }, response) => {
    try {
      await readJson(request, response);
      if (underWay >= atOnce) return sendJson(response, 503, { error: "The box office is busy." });
      underWay++;
      sendJson(response, 200, await answer(request.body).finally(() => underWay--));
    } catch (error) {
      sendError(request, response, error as Error);
    }
  };
}

export function sendJson(response: ServerResponse, status: number, json: object): void {
  const text = JSON.stringify(json);
  const type = { "Content-Type": "application/json; charset=utf-8" };
  response.writeHead(status, { ...HEADERS, ...type, "Content-Length": Buffer.byteLength(text) }).end(text);
}

export function sendError(
  request: IncomingMessage,
  response: ServerResponse,
  error: Error & { status?: number },
): void {
  if (error instanceof ZodError) return sendJson(response, 400, { error: error.issues[0].message });
  const status = error instanceof Refused ? 403 : (error.status ?? 503);
  if (status >= 500) console.error(`${request.url}: ${error.message}`);
  sendJson(response, status, {
    error: status < 500 ? error.message : "The box office cannot do that just now.",
  });
}
