// An organiser's machine: the `gatehouse` command on some network, and a mock provider beside it.

import { execFile, spawn, type ChildProcess } from "node:child_process";
import { once } from "node:events";
import { openSync, readFileSync, writeFileSync } from "node:fs";
import { createServer } from "node:http";
import { join, resolve } from "node:path";
import { createInterface } from "node:readline";
import { newSecretKey } from "@tessellate/client";
import { MockProvider } from "../command/mock-provider.ts";
import { Buyer } from "../shared/buyer.ts";
import type { Contact } from "../shared/event.ts";
import { ask, Session, type Welcome } from "../shared/session.ts";
import { onFreePort, reserveOrigin } from "./ports.ts";

const SECRET = "rehearsal";
const COMMAND = resolve(import.meta.dirname, "../bin/gatehouse.js");
const ENVIRONMENT = { ...process.env, GATEHOUSE_PROVIDER_SECRET: SECRET };
export const EXAMPLE: string = readFileSync(resolve(import.meta.dirname, "../event.toml"), "utf8");

export interface Place {
  /** The program. */
  tess: string;
  /** With the network file and the owner's key. */
  dir: string;
  /** For the event's file, logs and screenshots. */
  out: string;
}

/** Gives the first setting of each name another value. */
export function changed(text: string, values: Record<string, string | number>): string {
  return Object.entries(values).reduce(
    (text, [name, value]) => text.replace(new RegExp(`^${name} = .*`, "m"), () => `${name} = ${value}`),
    text,
  );
}

export class Organiser {
  readonly provider = new MockProvider(`Bearer ${SECRET}`);
  site = "";
  welcome!: Welcome;
  #text = EXAMPLE;
  #server?: ChildProcess;
  #bridge?: number;
  readonly #others: ChildProcess[] = [];
  readonly #providerServer = createServer(this.provider.app);

  constructor(readonly place: Place) {}

  async open(): Promise<this> {
    const [provider, site] = await Promise.all([onFreePort(this.#providerServer), reserveOrigin()]);
    this.site = site;
    this.edit({ site: `"${site}"`, provider: `"${provider}"` });
    return this;
  }

  edit(values: Record<string, string | number>): void {
    writeFileSync(join(this.place.out, "event.toml"), (this.#text = changed(this.#text, values)));
  }

  /** Any exit code but 0 is an error, with the `code` and what the command said. */
  run(...words: string[]): Promise<{ stdout: string; stderr: string }> {
    const options = { cwd: this.place.out, env: ENVIRONMENT, maxBuffer: Infinity };
    return new Promise((resolve, reject) =>
      execFile(process.execPath, this.#args(words), options, (error, stdout, stderr) =>
        error ? reject(error) : resolve({ stdout, stderr }),
      ),
    );
  }

  get serverPid(): number | undefined {
    return this.#server?.pid;
  }

  get bridgePid(): number | undefined {
    return this.#bridge;
  }

  async serve(...options: string[]): Promise<void> {
    await this.#start(options, (server) => (this.#server = server));
    this.welcome = await ask(this.site, "welcome");
  }

  /** Starts a server that carries no payments, at that origin. */
  async serveToo(origin: string, ...options: string[]): Promise<ChildProcess> {
    const listen = `--listen=127.0.0.1:${new URL(origin).port}`;
    return this.#start(["--no-payments", listen, ...options], (server) => this.#others.push(server));
  }

  async #start(options: string[], onSpawn: (server: ChildProcess) => void): Promise<ChildProcess> {
    const logFile = join(this.place.out, "serve.log");
    const log = openSync(logFile, "a");
    const server = spawn(
      "setpriv",
      ["--pdeathsig=KILL", process.execPath, ...this.#args(["serve", ...options])],
      { cwd: this.place.out, env: ENVIRONMENT, stdio: ["ignore", "pipe", log] },
    );
    onSpawn(server);
    await new Promise<void>((resolve, reject) => {
      const stopped = (): void => reject(new Error(`the server stopped: ${readFileSync(logFile, "utf8")}`));
      server.on("exit", stopped);
      createInterface(server.stdout!).on("line", (line) => {
        if (line.startsWith("Serving")) resolve(void server.off("exit", stopped));
        else this.#bridge = Number(/process (\d+)/.exec(line)![1]);
      });
    });
    return server;
  }

  /** Returns whether one was running. */
  killBridge(): boolean {
    const bridge = this.#bridge;
    this.#bridge = undefined;
    return bridge !== undefined && process.kill(bridge, "SIGKILL");
  }

  async killServer(): Promise<void> {
    this.#bridge = undefined;
    if (this.#server?.kill("SIGKILL")) await once(this.#server, "exit");
  }

  /** A device without a page. It runs the pages' own code. */
  device(): Session {
    return new Session(this.site, { ...this.welcome, time_ms: Date.now() }, newSecretKey());
  }

  async join(
    card: string,
    contact: Contact = { name: "Ann", email: "ann@example.org" },
  ): Promise<{ buyer: Buyer; number: number }> {
    const buyer = new Buyer(this.device());
    return { buyer, number: await buyer.enrol(this.verify(buyer, card), contact) };
  }

  /** Returns the setup's id, as the provider's page would. */
  verify(buyer: Buyer, card: string): string {
    return this.provider.verify(card, new URL(buyer.cardPage()).searchParams.get("reference")!);
  }

  async close(): Promise<void> {
    await this.killServer();
    for (const server of this.#others) server.kill("SIGKILL");
    this.#providerServer.close().closeAllConnections();
  }

  #args(words: string[]): string[] {
    return [COMMAND, `--dir=${this.place.dir}`, `--tess=${this.place.tess}`, ...words];
  }
}
