// What both pages share: the device's key, its session, and drawing.

import { browserStore, fromHex, newSecretKey, toHex } from "@tessellate/client";
import { html, render, type TemplateResult } from "lit-html";
import { ask, Session, type Welcome } from "../shared/session.ts";

const CLOCK_TICK_MS = 500;

export interface Device {
  session: Session;
  /** Opens the page again with another key. No key is ever dropped, since it may be the only one to an account. */
  switchTo(secretKey: Uint8Array): Promise<void>;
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
  redraw();
  setInterval(redraw, CLOCK_TICK_MS);
  openDevice(role)
    .then((device) => (view = open(device)))
    .catch(showFailure);
}

async function openDevice(role: string): Promise<Device> {
  const [welcome, store] = await Promise.all([ask<Welcome>(location.origin, "welcome"), browserStore()]);
  const item = `gatehouse.${welcome.network.id}.${welcome.cell}.${role}`;
  const [key] = (await store.save(item, (saved) => saved ?? toHex(newSecretKey()))).split(" ");
  const session = new Session(location.origin, welcome, fromHex(key), store);
  const switchTo = async (next: Uint8Array): Promise<void> => {
    await store.save(item, (saved) => `${toHex(next)} ${saved}`);
    location.reload();
  };
  return { session, switchTo };
}

/** For a device that has an account: it finishes the calls that a reload interrupted, and asks the browser to keep its key. */
export function settleIn(session: Session): void {
  navigator.storage?.persist().catch(() => {});
  session.needPass().then(
    () => Promise.allSettled(session.cell.client.resume().map((it) => it.outcome)),
    () => {},
  );
}

export function deviceName({ key }: Session): TemplateResult {
  return html`<code id="device">${toHex(key)}</code>`;
}
