// What both pages share: the device's key, its session, and drawing.

import { browserStore, fromHex, newSecretKey, toHex, type Store } from "@tessellate/client";
import { html, render, type TemplateResult } from "lit-html";
import { ask, Session, type Welcome } from "../shared/session.ts";

const CLOCK_TICK_MS = 500;

export interface Device {
  session: Session;
  /** The session's key, and then the others that were saved when the page opened, newest first. */
  secretKeys: Uint8Array[];
  /** Saves a key without using it yet. Nothing may give an account to a key that is not saved. */
  keep(secretKey: Uint8Array): Promise<void>;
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
  const [item, presentItem] = [welcome.origin_network, welcome.network.id].map(
    (network) => `gatehouse.${network}.${welcome.cell}.${role}`,
  );
  if (item !== presentItem) await adoptKeys(store, presentItem, item);
  const secretKeys = (await store.save(item, (saved) => saved || toHex(newSecretKey())))
    .split(" ")
    .map(fromHex);
  const session = new Session(location.origin, welcome, secretKeys[0], store);
  const putFirst = async (...keys: Uint8Array[]): Promise<void> =>
    void (await store.save(item, (saved) =>
      [...new Set([...keys.map(toHex), ...(saved?.split(" ") ?? [])])].join(" "),
    ));
  return {
    session,
    secretKeys,
    keep: (next) => putFirst(session.secretKey, next),
    switchTo: (next) => putFirst(next).then(() => location.reload()),
  };
}

/** After a move, the pages of version 13 made more keys, under the new network's id. Those join the others, as the newest. */
async function adoptKeys(store: Required<Store>, from: string, to: string): Promise<void> {
  const listed = (saved: string | null): string[] => saved?.split(" ").filter(Boolean) ?? [];
  const later = listed(await store.save(from, (saved) => saved ?? ""));
  await store.save(to, (saved) =>
    [...later.filter((key) => !listed(saved).includes(key)), ...listed(saved)].join(" "),
  );
}

/** For a device that has an account: it asks the browser to keep its key, and gets a pass ahead of the first call. */
export function settleIn(session: Session): void {
  navigator.storage?.persist().catch(() => {});
  session.needPass().catch(() => {});
}

export function deviceName({ key }: Session): TemplateResult {
  return html`<code id="device">${toHex(key)}</code>`;
}
