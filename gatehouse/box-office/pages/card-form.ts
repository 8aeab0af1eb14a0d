// Joining the queue, or changing cards. The card's number goes only to the provider's own page.

import { html, type TemplateResult } from "lit-html";
import type { Visit } from "./visit.ts";

/** In `localStorage`, since a bank's app may send the buyer back to a new tab. */
const CONTACT_ITEM = "gatehouse.contact";

export function cardForm(visit: Visit, action: string): TemplateResult {
  const submit = (event: SubmitEvent): void => {
    event.preventDefault();
    localStorage.setItem(
      CONTACT_ITEM,
      JSON.stringify(Object.fromEntries(new FormData(event.target as HTMLFormElement))),
    );
    location.assign(visit.buyer.cardPage());
  };
  return html`<form @submit=${submit}>
    <label>Name <input name="name" autocomplete="name" maxlength="100" pattern=".*\\S.*" required /></label>
    <label>E-mail <input name="email" type="email" autocomplete="email" maxlength="254" required /></label>
    <button class="primary" ?disabled=${visit.isBusy}>${action}</button>
  </form>`;
}

/** The address keeps its `setup` until this has worked, so a reload tries again. */
export function finishCardCheck(visit: Visit): void {
  const [setup, contact] = [
    new URLSearchParams(location.search).get("setup"),
    localStorage.getItem(CONTACT_ITEM),
  ];
  if (!setup) return;
  void visit.do("Checking your card…", async () => {
    if (!contact) {
      history.replaceState(null, "", "/");
      throw new Error("That card was not taken. To use it, begin with the form on this page.");
    }
    await visit.buyer.enrol(setup, JSON.parse(contact));
    localStorage.removeItem(CONTACT_ITEM);
    history.replaceState(null, "", "/");
    return "Your card is verified. Nothing has been charged.";
  });
}
