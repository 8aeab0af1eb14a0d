// The button that charges a card. It works only once it has stood still for a moment, so a tap that was aimed at something else never pays.

import { html, type TemplateResult } from "lit-html";
import { ref } from "lit-html/directives/ref.js";
import { redraw } from "./device.ts";

/** Longer than a double tap. */
const STILL_MS = 700;

const shown = new WeakMap<Element, { look: string; sinceMs: number }>();

/** `context` names the card, and has any text that floats over the page, since closing that may put this button under the finger. */
export function payButton(
  label: string,
  isReady: boolean,
  context: string[],
  pay: () => void,
): TemplateResult {
  const arm = (button: HTMLButtonElement): void => {
    const look = JSON.stringify([label, isReady, context, button.offsetTop]);
    if (shown.get(button)?.look !== look) {
      shown.set(button, { look, sinceMs: performance.now() });
      setTimeout(redraw, STILL_MS);
    }
    button.disabled = !isReady || performance.now() - shown.get(button)!.sinceMs < STILL_MS;
  };
  // The button has its place only once the whole page is drawn, and no tap comes between that and a microtask.
  const afterDrawing = (button?: Element): void =>
    button && queueMicrotask(() => arm(button as HTMLButtonElement));
  return html`<button class="primary" ${ref(afterDrawing)} @click=${pay}>${label}</button>`;
}
