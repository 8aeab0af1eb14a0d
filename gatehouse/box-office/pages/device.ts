// What both pages share: the device's key, its session, and drawing.

import { browserStore, toHex } from "@tessellate/client";
import { html, render, type TemplateResult } from "lit-html";
import { takeOverPage } from "../../storefront/src/take-over.ts";
import { ask, Session, type Welcome } from "../shared/session.ts";
import { Keys } from "./keys.ts";
import { restoreCount } from "./restore-notice.ts";

const CLOCK_TICK_MS = 500;

export interface Device {
  session: Session;
  keys: Keys;
}

let view = (): TemplateResult => html`<p class="opening">Connecting…</p>`;

export function redraw(): void {
  queueMicrotask(() => render(view(), document.body));
}

export function showFailure({ message }: Error): void {
  view = () => html`<p class="opening" role="alert">${message} <a href="">Try again</a></p>`;
  redraw();
}

export function startPage(role: "buyer" | "gate", open: (device: Device) => () => TemplateResult): void {
  takeOverPage();
  redraw();
  setInterval(redraw, CLOCK_TICK_MS);
  openDevice(role)
    .then((device) => (view = open(device)))
    .catch(showFailure);
}

async function openDevice(role: string): Promise<Device> {
  const [welcome, store] = await Promise.all([ask<Welcome>(location.origin, "welcome"), browserStore()]);
  const keys = await Keys.open(store, Object.keys(localStorage), welcome, role);
  return { session: new Session(location.origin, welcome, keys.all[0], store, restoreCount()), keys };
}

export function deviceName({ key }: Session): TemplateResult {
  return html`<code id="device">${toHex(key)}</code>`;
}
