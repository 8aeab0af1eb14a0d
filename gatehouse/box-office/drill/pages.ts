// Buyers and gates in Chromium, which use their pages as people do.

import { join } from "node:path";
import type { Browser, Locator, Page, WebSocket } from "playwright-core";
import type { Contact } from "../shared/event.ts";
import type { Organiser } from "./organiser.ts";

/** Only ever reached when a drill is failing. */
const PATIENCE_MS = 120_000;
const PHONE = { width: 390, height: 844 };
const LAPTOP = { width: 1280, height: 800 };

export class Device {
  page!: Page;
  #sockets: WebSocket[] = [];

  constructor(
    protected readonly organiser: Organiser,
    private readonly errors: string[],
  ) {}

  async open(browser: Browser, path = "/"): Promise<this> {
    // Its zone is not the venue's.
    this.page = await browser.newPage({ viewport: PHONE, locale: "en-GB", timezoneId: "America/New_York" });
    this.page.setDefaultTimeout(PATIENCE_MS);
    this.page
      .on("pageerror", (error) => this.errors.push(error.message))
      .on("websocket", (socket) => this.#sockets.push(socket))
      // The sockets of a document that has gone are not reported as closed.
      .on("request", (request) => request.isNavigationRequest() && (this.#sockets = []))
      .on("dialog", (dialog) => dialog.accept());
    await this.page.goto(this.organiser.site + path);
    return this;
  }

  get openSockets(): number {
    return this.#sockets.filter((it) => !it.isClosed()).length;
  }

  press(name: string | RegExp): Promise<void> {
    return this.page.getByRole("button", { name, exact: true }).first().click();
  }

  sees(text: string | RegExp): Promise<void> {
    return this.page.getByText(text).first().waitFor();
  }

  async screenshot(name: string): Promise<void> {
    for (const [suffix, size] of [
      ["laptop", LAPTOP],
      ["phone", PHONE],
    ] as const) {
      await this.page.setViewportSize(size);
      await this.page.screenshot({
        path: join(this.organiser.place.out, `${name}-${suffix}.png`),
        fullPage: true,
      });
    }
    if ((await this.page.evaluate("document.documentElement.scrollWidth")) !== PHONE.width)
      this.errors.push(`${name} is wider than a phone`);
  }
}

export class BuyerPage extends Device {
  get tickets(): Locator {
    return this.page.locator(".ticket:has(img)");
  }

  async giveCard(card: string, { name, email }: Contact): Promise<void> {
    await this.page.getByLabel("Name").fill(name);
    await this.page.getByLabel("E-mail").fill(email);
    await this.press(/^Verify (a|the new) card/);
    await this.page.getByLabel("Card number").fill(card);
    await this.press("Verify card");
  }

  async qrCode(index: number): Promise<Buffer> {
    return this.tickets.nth(index).locator("img").screenshot({ style: "#status { display: none }" });
  }
}

export class GatePage extends Device {
  /** Its camera films a canvas, so the page finds and decodes each code from pixels. */
  async become(name: string): Promise<this> {
    await this.organiser.run("add-gate", await this.page.innerText("#device"), name);
    await this.page.evaluate(`{
      const scene = Object.assign(document.createElement("canvas"), { width: 640, height: 480 }).getContext("2d");
      setInterval(() => {
        scene.reset();
        scene.fillStyle = "#555";
        scene.fillRect(0, 0, 640, 480);
        scene.rotate(0.1);
        if (window.heldUp) scene.drawImage(window.heldUp, 200, 70, 280, 280);
      }, 100);
      navigator.mediaDevices.getUserMedia = async () => scene.canvas.captureStream();
    }`);
    await this.press("Start the camera");
    return this;
  }

  /** Holds a picture up to the camera until the page reacts, or types a code. Resolves with the verdict on the screen. */
  async check(code: Buffer | string): Promise<string> {
    await this.page.evaluate(`void (window.verdict = new Promise((resolve, reject) => {
      const signal = document.querySelector("#signal");
      setTimeout(reject, ${PATIENCE_MS}, new Error("the gate gave no verdict"));
      new MutationObserver(() => {
        if (signal.dataset.state !== "ready") window.heldUp = undefined;
        if (!["ready", "checking"].includes(signal.dataset.state)) resolve(signal.innerText.replace(/\\s+/g, " "));
      }).observe(signal, { attributes: true });
    }))`);
    if (typeof code === "string") {
      await this.page.getByLabel("Ticket code").fill(code);
      await this.press("Check");
    } else
      await this.page.evaluate(
        `createImageBitmap(new Blob([Uint8Array.of(${[...code]})])).then((it) => void (window.heldUp = it))`,
      );
    return this.page.evaluate("window.verdict");
  }
}
