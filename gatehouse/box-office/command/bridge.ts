// The event's `tess bridge`: a child process, which is started again whenever it stops.

import { spawn } from "node:child_process";
import { once } from "node:events";
import { readFileSync, writeFileSync } from "node:fs";
import { createInterface } from "node:readline";
import { setTimeout as sleep } from "node:timers/promises";
import { request } from "undici";
import { explain } from "../shared/event.ts";
import type { Provider } from "./provider.ts";
import { CELL_PREFIX, type Tess } from "./tess.ts";

const RESTART_AFTER_MS = 500;
const PASS_SECONDS = 10 * 365 * 86_400;
const OUTBOXES = { charges: "charged", refunds: "refunded" };

/** The fault is the request's, so repeating it would not help. */
export class Refused extends Error {}

export class Bridge {
  #running?: { address: string; authorization: string };

  constructor(
    private readonly tess: Tess,
    private readonly id: string,
  ) {}

  /** Fails if the first start does. */
  async start(provider: Provider): Promise<void> {
    const [office, config] = [
      this.tess.withKey(this.tess.fileOf(this.id, "key")),
      this.tess.fileOf(this.id, "toml"),
    ];
    const issuer = this.tess.withKey(this.tess.issuerKeyFile);
    const [{ pass }] = await issuer.run<{ pass: string }>(
      "passes",
      "issue",
      await office.publicKey(),
      `--seconds=${PASS_SECONDS}`,
    );
    writeFileSync(config, this.#config(provider), { mode: 0o600 });
    const command = office.commandLine("bridge", `--config=${config}`, `--pass=${pass}`);
    await new Promise<void>((onReady, onFailure) => this.#supervise(command, onReady).catch(onFailure));
  }

  async call<T>(method: string, args: object): Promise<{ value: T; height: number }> {
    return this.#request(`call/${CELL_PREFIX}${this.id}/${method}`, JSON.stringify(args));
  }

  async read<T>(map: string, key: string | number): Promise<{ value: T | null; height: number }> {
    // In quotes, since a key in hex may look like a number.
    const path = `read/${CELL_PREFIX}${this.id}/${map}/${encodeURIComponent(JSON.stringify(key))}`;
    return this.#request(path);
  }

  async #request<T>(path: string, body?: string): Promise<{ value: T; height: number }> {
    if (!this.#running) throw new Error("the bridge is not running");
    const { address, authorization } = this.#running;
    const response = await request(`http://${address}/${path}`, {
      method: body ? "POST" : "GET",
      headers: { authorization },
      body,
    });
    const answer = JSON.parse(await response.body.text());
    if (response.statusCode === 200) return answer;
    if (answer.verdict === "refused") throw new Refused(explain(answer.value));
    throw new Error(
      `the bridge answered ${response.statusCode}: ${answer.error ?? JSON.stringify(answer.value)}`,
    );
  }

  async #supervise(command: string[], onReady: () => void): Promise<never> {
    for (let hasServed = false; ; await sleep(RESTART_AFTER_MS)) {
      // It dies with this process, however that ends. An orphan would keep the lock on the bridge's store.
      const child = spawn("setpriv", ["--pdeathsig=KILL", ...command], {
        stdio: ["ignore", "pipe", "inherit"],
      });
      let cause: string | undefined;
      createInterface(child.stdout).on("line", (line) => {
        const { ready, address, token_file, error } = JSON.parse(line);
        if (!ready) return void (cause = error);
        this.#running = { address, authorization: `Bearer ${readFileSync(token_file, "utf8").trim()}` };
        console.log(`The bridge is process ${child.pid}.`);
        hasServed = true;
        onReady();
      });
      const [code, signal] = await once(child, "close");
      this.#running = undefined;
      const stopped = `the bridge stopped: ${cause ?? signal ?? code}`;
      if (!hasServed) throw new Error(stopped);
      console.error(stopped);
    }
  }

  #config({ url, authorization }: Provider): string {
    const quoted = JSON.stringify;
    const outboxes = Object.entries(OUTBOXES).flatMap(([name, acknowledge]) => [
      "[[outbox]]",
      ...Object.entries({ cell: CELL_PREFIX + this.id, name, acknowledge, url: `${url}/${name}` }).map(
        ([key, value]) => `${key} = ${quoted(value)}`,
      ),
      `headers = { Authorization = ${quoted(authorization)} }`,
    ]);
    return [
      'listen = "127.0.0.1:0"',
      `token_file = ${quoted(this.tess.fileOf(this.id, "token"))}`,
      ...outboxes,
      "",
    ].join("\n");
  }
}
