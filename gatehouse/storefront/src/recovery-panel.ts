// The parts of the page that show and take a recovery code.

import { html, nothing, type TemplateResult } from "lit-html";
import type { Recovery } from "./recovery.ts";
import type { Shop } from "./shop.ts";

const FILE_NAME = "gatehouse-recovery-code.txt";

function fileWith(code: string): string {
  return `data:text/plain,${encodeURIComponent(`${code}\n`)}`;
}

/** A file outlasts the browser's data for the site. */
export function downloadCode(recovery: Recovery): void {
  try {
    Object.assign(document.createElement("a"), {
      download: FILE_NAME,
      href: fileWith(recovery.takeCode()),
    }).click();
  } catch (error) {
    // A browser whose store is full has not placed an order or shown the number either, and the next tap tries again.
    if (!(error instanceof DOMException)) throw error;
  }
}

/** A giver needs the buyer's number, so asking for that is the tap which comes before any gift. */
export function numberOffer(recovery: Recovery): TemplateResult {
  const show = (): void => {
    downloadCode(recovery);
    requestAnimationFrame(() => document.getElementById("buyer")?.scrollIntoView({ block: "center" }));
  };
  return html`<div id="number-offer">
    <div class="actions"><button class="quiet" @click=${show}>Show my buyer number</button></div>
    <p class="hint">
      A friend needs it to give you a ticket. This also saves your recovery code as a file. Keep that secret.
    </p>
  </div>`;
}

/** For a buyer who has tickets, and has not saved the code. */
export function recoveryOffer(recovery: Recovery): TemplateResult {
  const show = (): void => {
    recovery.show();
    requestAnimationFrame(() => document.getElementById("code")?.scrollIntoView({ block: "center" }));
  };
  return html`<p class="notice" id="offer">
    <span>If this browser forgets you, your tickets are lost.</span>
    <button class="quiet" @click=${show}>Get a recovery code</button>
  </p>`;
}

export function recoveryPanel(recovery: Recovery, { user, isSignedOut }: Shop): TemplateResult {
  const hidden = html`<p class="hint">It opens this account, with its tickets and balance, in any browser.</p>
    <div class="actions"><button class="quiet" @click=${() => recovery.show()}>Show my code</button></div>`;
  const revoked = html`<p class="hint">This browser's code no longer opens the account.</p>`;
  return html`<section id="recovery">
    <h2>Recovery code</h2>
    ${isSignedOut ? revoked : recovery.code ? shownCode(recovery, recovery.code) : hidden}
    ${restoreForm(recovery, user)}
  </section>`;
}

function shownCode(recovery: Recovery, code: string): TemplateResult {
  return html`<p class="hint">
      A browser can forget you: Safari does after a week away. Keep this code somewhere else, and keep it
      secret. Whoever has it has your tickets and balance, and the shop cannot replace it. It stops working
      when you sign in with a passkey.
    </p>
    <code id="code" translate="no">${code}</code>
    <div class="actions">
      <a download=${FILE_NAME} href=${fileWith(code)}>Download</a>
      <button class="quiet" @click=${() => recovery.confirmSaved()}>I have saved it</button>
    </div>`;
}

/** It leaves out the earlier keys of the `current` buyer, which a passkey has revoked. */
export function restoreForm(recovery: Recovery, current?: number): TemplateResult {
  const restore = (event: SubmitEvent): void => {
    event.preventDefault();
    void recovery.restore((event.target as HTMLFormElement).querySelector("input")!.value);
  };
  const other = ({ secretKey, user }: Recovery["others"][number]): TemplateResult =>
    html`<button class="quiet" @click=${() => recovery.open(secretKey)}>
      Switch to ${user === undefined ? "another account" : `buyer ${user}`}
    </button>`;
  const accounts = recovery.others.filter(({ user }) => user === undefined || user !== current);
  const others = html`<p class="hint">This browser has kept its other accounts.</p>
    <div class="actions">${accounts.map(other)}</div>`;
  // The field has no name, so the code is never part of a request, whatever becomes of the handler.
  return html`<div id="restore">
    <form @submit=${restore}>
      <input
        required
        autocomplete="off"
        autocorrect="off"
        spellcheck="false"
        placeholder="Have a code? Enter it"
        aria-label="Recovery code"
      />
      <button class="quiet">Restore</button>
    </form>
    ${recovery.error ? html`<p class="notice" role="alert">${recovery.error}</p>` : nothing}
    ${accounts.length ? others : nothing}
  </div>`;
}
