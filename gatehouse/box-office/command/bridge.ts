// The event's `tess bridge`: a child process, which is started again whenever it stops. The folder's other servers use it too.

import { spawn, type ChildProcess } from "node:child_process";
import { randomUUID } from "node:crypto";
import { once } from "node:events";
import { existsSync, readdirSync, readFileSync, renameSync, rmSync, writeFileSync } from "node:fs";
import { join } from "node:path";
import { createInterface } from "node:readline";
import { setTimeout as sleep } from "node:timers/promises";
import { getGlobalDispatcher } from "undici";
import { explain } from "../shared/event.ts";
import { networkOf } from "./deploy.ts";
import { requestText } from "./http-client.ts";
import { readOrders } from "./orders.ts";
import type { Provider } from "./provider.ts";
import { CELL_PREFIX, type Tess } from "./tess.ts";

const RESTART_AFTER_MS = 500;
/** A provider takes about half a second over a payment, and a thousand turns can come in a second. */
const POSTS_AT_ONCE = 512;
/** What the bridge stops with if its store is damaged. Some damage makes the database panic, which is the exit code 101. */
const DAMAGED_STORE = /\.redb(?: is damaged|: .*(?:corrupted|invalid data|fill whole buffer))|stopped: 101$/;
const PASS_SECONDS = 10 * 365 * 86_400;

/** Repeating the request at once would not help. */
export class Refused extends Error {}

/** The call may have run, and the bridge goes on sending it. */
export class Unfinished extends Error {}

interface Running {
  pid: number;
  address: string;
  authorization: string;
}

export class Bridge {
  #running?: Running;
  #child?: ChildProcess;
  #isRestored = false;

  constructor(
    private readonly tess: Tess,
    private readonly id: string,
  ) {}

  /** Fails if the first start does. */
  async start(provider: Provider, refundRelay: string): Promise<void> {
    const office = this.tess.withKey(this.tess.fileOf(this.id, "key"));
    const issuer = this.tess.withKey(this.tess.issuerKeyFile);
    const [{ pass }] = await issuer.run<{ pass: string }>(
      "passes",
      "issue",
      await office.publicKey(),
      `--seconds=${PASS_SECONDS}`,
    );
    const { dir } = this.tess.options;
    const store = join(dir, "client", networkOf(this.tess).id, `bridge-${await office.publicKey()}.redb`);
    const [command, settings] = [
      office.commandLine("bridge", `--pass=${pass}`),
      this.#config(provider, refundRelay, !existsSync(store) && (await this.#hasSettledAll(provider))),
    ];
    const supervise = (): Promise<void> =>
      new Promise((onReady, onFailure) => this.#supervise(command, settings, onReady).catch(onFailure));
    // A backup that was made during a sale may have caught the store in the middle of a change. The event can do without it: each of
    // the office's calls may be repeated, and none has an idempotency key.
    await supervise().catch(async (error: Error) => {
      if (!DAMAGED_STORE.test(error.message) || !existsSync(store)) throw error;
      console.error(`${error.message}. Its store is set aside, since the event needs nothing from it.`);
      renameSync(store, `${store}.damaged`);
      await supervise();
    });
  }

  /**
   * Whether the cell has settled every charge that the provider has, so that none can be posted again under another key. A new bridge
   * cannot know that after a move or a restore. Each refund is checked against the ledger anyway.
   */
  async #hasSettledAll(provider: Provider): Promise<boolean> {
    try {
      const charges = (await provider.ledger(this.id)).filter((it) => it.kind === "charge");
      const orders = charges.length ? await readOrders(this.tess, this.id) : [];
      const paid = new Set(orders.flatMap((it) => (it.payment === "Paid" ? it.charge.reference : [])));
      return charges.every((it) => paid.delete(it.reference));
    } catch (error) {
      console.error(`The payments so far cannot be checked: ${(error as Error).message}`);
      return false;
    }
  }

  /** The bridge would refuse the restored state. It does nothing in a server that has not started the bridge. */
  restartAfterRestore(): void {
    this.#isRestored = true;
    // It would save its height at any other signal.
    this.#child?.kill("SIGKILL");
  }

  /** The folder has the heights that each run of `tess` has seen, and a new bridge begins with those. */
  #forgetLostHeights(): void {
    const folder = join(this.tess.options.dir, "client", networkOf(this.tess).id);
    for (const name of readdirSync(folder))
      if (/^seen.*\.json$/.test(name)) rmSync(join(folder, name), { force: true });
    this.#isRestored = false;
  }

  async call<T>(method: string, args: object): Promise<{ value: T; height: number }> {
    return this.#request("call", { method, args });
  }

  async read<T>(map: string, key?: string | number | number[]): Promise<{ value: T | null; height: number }> {
    return this.#request("read", { item: map, key });
  }

  async #request<T>(path: string, fields: object): Promise<{ value: T; height: number }> {
    const { address, authorization } = this.#find();
    const { status, text } = await requestText(getGlobalDispatcher(), {
      origin: `http://${address}`,
      path: `/${path}`,
      method: "POST",
      headers: { authorization },
      body: JSON.stringify({ cell: CELL_PREFIX + this.id, ...fields }),
    }).catch((error: Error) => {
      // Its process id may be a zombie's or another program's by now, so the next request reads the file again.
      this.#running = undefined;
      throw error;
    });
    const answer = JSON.parse(text);
    if (status === 200) return answer;
    if (answer.verdict === "refused") throw new Refused(explain(answer.value));
    if (answer.verdict === "failed")
      throw new Refused(`That failed (${JSON.stringify(answer.value)}). Please tell the organiser.`);
    throw new (answer.verdict ? Unfinished : Error)(
      `the bridge answered ${status}: ${answer.error ?? JSON.stringify(answer.value)}`,
    );
  }

  /** A bridge that has stopped must be sent nothing, since any program may have its port by now. */
  #find(): Running {
    try {
      this.#running ??= JSON.parse(readFileSync(this.tess.fileOf(this.id, "bridge"), "utf8")) as Running;
      process.kill(this.#running.pid, 0);
      return this.#running;
    } catch {
      this.#running = undefined;
      throw new Error("no bridge is running in this folder");
    }
  }

  #publish(running: Running): void {
    const file = this.tess.fileOf(this.id, "bridge");
    writeFileSync(`${file}.${process.pid}`, JSON.stringify(running), { mode: 0o600 });
    renameSync(`${file}.${process.pid}`, file);
    this.#running = running;
  }

  async #supervise(command: string[], settings: string, onReady: () => void): Promise<never> {
    let hasServed = false;
    for (; ; await sleep(RESTART_AFTER_MS)) {
      try {
        await this.#runUntilStopped(command, settings, () => {
          hasServed = true;
          onReady();
        });
      } catch (error) {
        if (!hasServed) throw error;
        console.error((error as Error).message);
      }
    }
  }

  async #runUntilStopped(command: string[], settings: string, onReady: () => void): Promise<never> {
    // Each start has a file of its own, so that no other `serve` can change where these payments go.
    const config = this.tess.fileOf(this.id, `${randomUUID()}.toml`);
    try {
      if (this.#isRestored) this.#forgetLostHeights();
      writeFileSync(config, settings, { mode: 0o600 });
      // It dies with this process, however that ends. An orphan would keep the lock on the bridge's store.
      const child = spawn("setpriv", ["--pdeathsig=KILL", ...command, `--config=${config}`], {
        stdio: ["ignore", "pipe", "inherit"],
      });
      this.#child = child;
      await once(child, "spawn");
      let cause: string | undefined;
      createInterface(child.stdout).on("line", (line) => {
        const { ready, address, token_file, error } = JSON.parse(line);
        if (!ready) return void (cause = error);
        rmSync(config, { force: true });
        this.#publish({
          pid: child.pid!,
          address,
          authorization: `Bearer ${readFileSync(token_file, "utf8").trim()}`,
        });
        console.log(`The bridge is process ${child.pid}.`);
        onReady();
      });
      const [code, signal] = await once(child, "close");
      throw new Error(`the bridge stopped: ${cause ?? signal ?? code}`);
    } finally {
      this.#running = undefined;
      rmSync(config, { force: true });
    }
  }

  #config({ url, authorization }: Provider, refundRelay: string, isNew: boolean): string {
    const quoted = JSON.stringify;
    const outboxes = [
      { name: "charges", acknowledge: "charged", url: `${url}/charges` },
      { name: "refunds", acknowledge: "refunded", url: refundRelay },
    ].flatMap((outbox) => [
      "[[outbox]]",
      ...Object.entries({ cell: CELL_PREFIX + this.id, ...outbox }).map(
        ([key, value]) => `${key} = ${quoted(value)}`,
      ),
      `headers = { Authorization = ${quoted(authorization)} }`,
      `posts_at_once = ${POSTS_AT_ONCE}`,
      `is_new = ${isNew}`,
      // The cell takes this for unclear, and the provider's ledger then settles it.
      "also_final = [202]",
    ]);
    return [
      'listen = "127.0.0.1:0"',
      // The office's calls name no payment.
      "keep_calls = false",
      `token_file = ${quoted(this.tess.fileOf(this.id, "token"))}`,
      ...outboxes,
      "",
    ].join("\n");
  }
}
