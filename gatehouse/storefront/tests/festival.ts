// A real shop, by default of 13 node processes, and buyers in real Chromium.

import { spawn, type ChildProcessByStdio } from "node:child_process";
import { once } from "node:events";
import { mkdtempSync, rmSync } from "node:fs";
import { tmpdir } from "node:os";
import { join, resolve } from "node:path";
import { createInterface } from "node:readline";
import type { Readable, Writable } from "node:stream";
import type { NetworkFile } from "@tessellate/client";
import type { Browser, Page } from "playwright-core";
import { Venue } from "../src/venue.ts";
import { launchChromium, launchChromiumOn } from "./chromium.ts";

/** Only ever reached when a test is failing, so it allows for a very busy machine. */
const PATIENCE_MS = 120_000;
const CALL_WITH_PASS = 4;
const TARGET = resolve(import.meta.dirname, "../../..", process.env.CARGO_TARGET_DIR ?? "target");
export const BINARIES = process.env.TESS_BINARIES ?? join(TARGET, "debug");

export class Festival {
  url!: string;
  network!: NetworkFile;
  venue!: Venue;
  readonly #out = mkdtempSync(join(tmpdir(), "festival-"));
  readonly #shop: ChildProcessByStdio<Writable, Readable, null>;
  readonly #lines: AsyncIterator<string>;
  #browsers: Browser[] = [];
  #errors: Error[] = [];
  #lastOrder: Promise<unknown> = Promise.resolve();

  constructor({ subnets = 1, nodes = 13 } = {}) {
    const words = [
      "shop",
      `--subnets=${subnets}`,
      `--nodes=${nodes}`,
      "--crowd=0",
      "--seconds=1200",
      `--out=${this.#out}`,
    ];
    const env = { ...process.env, TESS_BINARIES: BINARIES };
    this.#shop = spawn(join(env.TESS_BINARIES, "gatehouse-onsale"), words, {
      env,
      stdio: ["pipe", "pipe", "inherit"],
    });
    this.#lines = createInterface(this.#shop.stdout)[Symbol.asyncIterator]();
    // Its nodes die with it.
    process.on("exit", () => this.#shop.kill());
  }

  async open(): Promise<void> {
    [, this.url] = await this.#said(/storefront +([^?]+)/);
    this.network = await (await fetch(`${this.url}network.json`)).json();
    this.venue = new Venue(await (await fetch(`${this.url}shop.json`)).json());
  }

  /** Types an order at the shop's terminal, and waits until it is carried out. */
  async order(verb: "kill" | "start", nodes: number[], subnet = 0): Promise<void> {
    await this.#type(`${verb} ${subnet} ${nodes.join(" ")}`, /^done/);
  }

  /** A link with a new invitation. */
  async invite(path = ""): Promise<string> {
    const [, link] = await this.#type("invite", /^invited: (\S+)/);
    return new URL(path, link).href;
  }

  /** The folder with the network file, the nodes' data and the shop's keyring. */
  get folder(): string {
    return join(this.#out, "shop-nodes");
  }

  nodeAt(url: string): number {
    return this.network.subnets[0].members.findIndex(({ api }) => api === new URL(url).host);
  }

  /** A page in a browser of its own. */
  async visit(path: string, prepare?: (page: Page) => Promise<void>): Promise<Page> {
    const browser = await launchChromium();
    this.#browsers.push(browser);
    const page = await browser.newPage();
    page.setDefaultTimeout(PATIENCE_MS);
    page.on("pageerror", (error) => this.#errors.push(error));
    await prepare?.(page);
    await page.goto(await this.invite(path));
    return page;
  }

  /** One who `isDirect` is told of no gateways, and so talks to the nodes. */
  async buyer(section: number, { isDirect = false } = {}): Promise<Buyer> {
    let buyer!: Buyer;
    await this.visit(`#${section}`, async (page) => {
      buyer = new Buyer(page);
      await buyer.interceptSockets();
      if (isDirect)
        await page.route("**/network.json", (route) =>
          route.fulfill({ json: { ...this.network, gateways: [] } }),
        );
    });
    return buyer;
  }

  /** A buyer whose browser keeps its data on disk, in the profile of that name, until `kill` ends it as a crash would. */
  async buyerOn(
    profile: string,
    section: number,
    initScript?: string,
  ): Promise<{ buyer: Buyer; kill(): Promise<void> }> {
    const context = await launchChromiumOn(join(this.#out, profile));
    const [browser, buyer] = [context.browser()!, new Buyer(context.pages()[0])];
    this.#browsers.push(browser);
    const { processInfo } = await (await browser.newBrowserCDPSession()).send("SystemInfo.getProcessInfo");
    buyer.page.setDefaultTimeout(PATIENCE_MS);
    await buyer.interceptSockets();
    if (initScript) await buyer.page.addInitScript(initScript);
    await buyer.page.goto(await this.invite(`#${section}`));
    const kill = async () => {
      this.#browsers = this.#browsers.filter((other) => other !== browser);
      const closed = new Promise((resolve) => context.on("close", resolve));
      process.kill(-processInfo.find(({ type }) => type === "browser")!.id, "SIGKILL");
      await closed;
      await context.close();
    };
    return { buyer, kill };
  }

  /** The same buyer in another tab. Their browser must be one from `buyerOn`. */
  async tabBeside({ page }: Buyer, section: number): Promise<Buyer> {
    const tab = new Buyer(await page.context().newPage());
    tab.page.setDefaultTimeout(PATIENCE_MS);
    tab.page.on("pageerror", (error) => this.#errors.push(error));
    await tab.interceptSockets();
    await tab.page.goto(`${this.url}#${section}`);
    return tab;
  }

  /** Closes every browser, and fails if any page threw an error. */
  async clear(): Promise<void> {
    for (const browser of this.#browsers.splice(0)) {
      await browser.contexts()[0].pages()[0].unrouteAll({ behavior: "ignoreErrors" });
      await browser.close();
    }
    for (const error of this.#errors.splice(0)) throw error;
  }

  async close(): Promise<void> {
    if (this.#shop.kill()) await once(this.#shop, "exit");
    rmSync(this.#out, { recursive: true, force: true, maxRetries: 10 });
  }

  #type(order: string, answer: RegExp): Promise<RegExpExecArray> {
    this.#shop.stdin.write(`${order}\n`);
    const answered = this.#lastOrder.then(() => this.#said(answer));
    this.#lastOrder = answered;
    return answered;
  }

  async #said(pattern: RegExp): Promise<RegExpExecArray> {
    for (let line; !(line = await this.#lines.next()).done;) {
      const match = pattern.exec(line.value);
      if (match) return match;
    }
    throw new Error(`the shop closed before it said ${pattern}`);
  }
}

/** One of a page's sockets. */
export interface Link {
  url: string;
  forward(message: Buffer): void;
  respond(message: Buffer): void;
}

export class Buyer {
  /** Stands between the page and its gateways. It is given each message that holds a call. */
  onCall = (message: Buffer, link: Link): unknown => link.forward(message);
  /** Gives what the page gets in place of each message that is sent to it. */
  onResponses = (message: Buffer): Buffer | undefined => message;

  /** Each question that the page has asked, and what the buyer says to the next. */
  readonly questions: string[] = [];
  agrees = true;

  constructor(readonly page: Page) {
    page.on("dialog", (dialog) => {
      this.questions.push(dialog.message());
      (this.agrees ? dialog.accept() : dialog.dismiss()).catch(() => {});
    });
  }

  async interceptSockets(): Promise<void> {
    await this.page.routeWebSocket("**/v1/socket*", (socket) => {
      const server = socket.connectToServer();
      const link: Link = {
        url: socket.url(),
        forward: (message) => server.send(message),
        respond: (message) => socket.send(message),
      };
      socket.onMessage((message) =>
        message[4] === CALL_WITH_PASS ? this.onCall(message as Buffer, link) : server.send(message),
      );
      server.onMessage((message) => {
        const passed = this.onResponses(message as Buffer);
        if (passed) socket.send(passed);
      });
    });
  }

  async sees(seat: string, state: string): Promise<void> {
    await this.page.locator(`#seat-${seat}[data-state=${state}]`).waitFor();
  }

  async choose(seat: string): Promise<void> {
    await this.page.locator(`#seat-${seat}[data-state=free]`).click();
  }

  async buy(seat: string): Promise<void> {
    await this.sees(seat, "held");
    await this.page.click("#buy");
  }

  /** The newest receipt, once it has its answer. */
  async receipt(): Promise<string> {
    const text = await this.page.locator("#activity li:first-child:not([data-state=waiting])").innerText();
    return text.replace(/\s+/g, " ");
  }

  async owns(seat: string, balance: string): Promise<void> {
    await this.page.locator("#tickets li b", { hasText: seat }).waitFor();
    await this.page.locator("#balance").getByText(balance, { exact: true }).waitFor();
  }

  /** Catches this buyer's next call on its way out. It and all later ones go on only when `gate` opens. */
  stopCallsUntil(gate: Promise<unknown>): { caught: Promise<Link> } {
    const caught = signal<Link>();
    this.onCall = async (message, link) => {
      caught.give(link);
      await gate;
      link.forward(message);
    };
    return { caught: caught.promise };
  }
}

export function signal<T = void>(): { promise: Promise<T>; give: (value: T) => void } {
  let give!: (value: T) => void;
  return { promise: new Promise((resolve) => (give = resolve)), give };
}
