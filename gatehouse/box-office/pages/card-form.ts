// Joining the queue, or changing cards. The card's number goes only to the provider's own page.

import { html, type TemplateResult } from "lit-html";
import type { Visit } from "./visit.ts";

export function cardForm(visit: Visit, action: string): TemplateResult {
  const submit = (event: SubmitEvent): void => {
    event.preventDefault();
    const fields = new FormData(event.target as HTMLFormElement);
    visit.cardCheck.begin({ name: String(fields.get("name")), email: String(fields.get("email")) });
  };
  return html`<form @submit=${submit}>
    <label>Name <input name="name" autocomplete="name" maxlength="100" pattern=".*\\S.*" required /></label>
    <label>E-mail <input name="email" type="email" autocomplete="email" maxlength="254" required /></label>
    <button class="primary" ?disabled=${visit.isBusy}>${action}</button>
  </form>`;
}
