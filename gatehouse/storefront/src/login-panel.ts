// The parts of the page for passkeys and the e-mail address.

import { toHex, type Passkey } from "@tessellate/client";
import { html, nothing, type TemplateResult } from "lit-html";
import type { Login } from "./login.ts";
import type { Shop } from "./shop.ts";

export const signedOut = html`<p class="notice" role="alert" id="signed-out">
  This account has been opened on another device, so this browser can no longer use it. Sign in with a passkey
  to take it back.
</p>`;

/** Without a shop, as when that has no room for a new buyer, it only signs in. */
export function loginPanel(login: Login, shop?: Shop): TemplateResult {
  const { status, details } = login;
  const own = shop?.isSignedOut ? undefined : shop;
  const opener =
    own &&
    !details &&
    html`<button class="quiet" @click=${() => login.show(own)}>Passkeys and e-mail</button>`;
  return html`<section id="login">
    <h2>Your account</h2>
    <fieldset ?disabled=${status?.state === "waiting"}>
      ${own && details ? settings(login, own, details) : nothing}
      <div class="actions">
        ${opener || nothing}
        <button class="quiet" @click=${() => login.signIn()}>Sign in with a passkey</button>
      </div>
    </fieldset>
    <p class="hint" aria-live="polite" data-state=${status?.state ?? ""}>${status?.text}</p>
  </section>`;
}

function settings(
  login: Login,
  shop: Shop,
  { passkeys, hasContact }: NonNullable<Login["details"]>,
): TemplateResult {
  const line = (passkey: Passkey): TemplateResult =>
    html`<li class="actions">
      <span>Passkey ${toHex(passkey.key.subarray(1, 4))}</span>
      <button class="quiet" @click=${() => login.removePasskey(shop, passkey)}>Remove</button>
    </li>`;
  const save = (event: SubmitEvent): void => {
    event.preventDefault();
    void login.setContact(shop, (event.target as HTMLFormElement).querySelector("input")!.value.trim());
  };
  const advice =
    passkeys.length === 1
      ? "Add a second now, in case you lose this one: only a passkey can approve another."
      : "";
  return html`<p class="hint">
      A passkey opens this account on another device, and signs this one out. ${advice}
    </p>
    <ul>
      ${passkeys.map(line)}
    </ul>
    <div class="actions">
      <button class="quiet" @click=${() => login.addPasskey(shop)}>Add a passkey</button>
    </div>
    <form @submit=${save}>
      <input
        required
        inputmode="email"
        autocomplete="email"
        pattern="\\s*[^\\s@]+@[^\\s@]+\\s*"
        maxlength="254"
        aria-label="E-mail address"
        placeholder=${hasContact ? "Change your e-mail address" : "Your e-mail address"}
      />
      <button class="quiet">Save</button>
    </form>
    <p class="hint">Your browser encrypts the address, so only the shop can read it.</p>`;
}
