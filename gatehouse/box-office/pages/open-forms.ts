// The name and address of each card form whose buyer is at the provider's page.
//
// The buyer may never come back, and only a cookie ends without a visit. But servers see cookies. So `localStorage` has the contact
// under a one-time pad, and a cookie has the pad.

import { fromHex, toHex } from "@tessellate/client";
import type { Contact } from "../shared/event.ts";

const ITEM_PREFIX = "gatehouse.contact";
const KEPT_S = 86_400;

interface OpenForm {
  /** In hex. */
  masked: string;
  begunMs: number;
}

/** Returns the form's name, which is the path to which the provider must return. */
export function keepForm(contact: Contact, begunMs: number): string {
  const form = `card-${crypto.getRandomValues(new BigUint64Array(1))[0]}`;
  const plain = new TextEncoder().encode(JSON.stringify(contact));
  const pad = crypto.getRandomValues(new Uint8Array(plain.length));
  document.cookie = `${form}=${toHex(pad)}; Path=/${form}; Max-Age=${KEPT_S}; SameSite=Lax`;
  const open: OpenForm = { masked: toHex(xor(plain, pad)), begunMs };
  localStorage.setItem(ITEM_PREFIX + form, JSON.stringify(open));
  return form;
}

/** Only a page at the form's path has its pad. */
export function contactOf(form: string): Contact | undefined {
  const open: OpenForm | null = JSON.parse(localStorage.getItem(ITEM_PREFIX + form) ?? "null");
  const cookie = document.cookie.split("; ").find((it) => it.startsWith(`${form}=`));
  if (!open || !cookie) return undefined;
  const pad = fromHex(cookie.slice(form.length + 1));
  return JSON.parse(new TextDecoder().decode(xor(fromHex(open.masked), pad)));
}

export function removeForm(form: string): void {
  localStorage.removeItem(ITEM_PREFIX + form);
}

/** Removes those whose pads have ended by that time. */
export function removeFormsAsOf(timeMs: number): void {
  for (const [item, value] of Object.entries<string>(localStorage))
    if (item.startsWith(ITEM_PREFIX) && !(JSON.parse(value).begunMs >= timeMs - 1000 * KEPT_S))
      localStorage.removeItem(item);
}

function xor(bytes: Uint8Array, pad: Uint8Array): Uint8Array {
  return bytes.map((byte, at) => byte ^ pad[at]);
}
