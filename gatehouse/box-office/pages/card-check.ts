// A card on its way from the provider's page to the account. The request is kept where every tab finds it, and no tab pays until it
// has an answer, since until then nobody can tell which card would be charged.

import type { Buyer, GivenCard } from "../shared/buyer.ts";
import { when, type Contact, type Terms } from "../shared/event.ts";
import { NoAnswer } from "../shared/session.ts";
import { contactOf, keepForm, removeForm, removeFormsAsOf } from "./open-forms.ts";
import type { Status } from "./status.ts";
import type { AccountState } from "./visit.ts";

/** These are in `localStorage`, since a bank's app may send the buyer back to a new tab. */
const REQUEST_ITEM = "gatehouse.card-request";
const CARD_ITEM = "gatehouse.card";

interface CardRequest {
  setup: string;
  contact: Contact;
  givenMs: number;
  /** The name of the form that gave the contact. */
  form?: string;
}

export class CardCheck {
  /** The requests for which this tab has a task. */
  readonly #followed = new Set<string>();

  constructor(
    private readonly buyer: Buyer,
    private readonly status: Status,
  ) {
    addEventListener("storage", ({ key, newValue }) => {
      if (key === REQUEST_ITEM && newValue) this.#follow(newValue);
    });
  }

  /** Leaves for the provider's page. Each form has its own return path, so a card gets that form's contact, however many are open. */
  begin(contact: Contact): void {
    location.assign(this.buyer.cardPage(keepForm(contact, this.buyer.session.nowMs())));
  }

  /** For a page that has just opened. The `setup` leaves its address at once, or going back would give that card again as the newest. */
  takeFromAddress(): void {
    const setup = new URLSearchParams(location.search).get("setup");
    const form = location.pathname.slice(1);
    const contact = contactOf(form);
    const [arrival] = performance.getEntriesByType("navigation") as PerformanceNavigationTiming[];
    if (setup && contact && arrival?.type !== "back_forward") {
      const request: CardRequest = {
        setup,
        contact,
        givenMs: this.buyer.session.nowMs(),
        form,
      };
      localStorage.setItem(REQUEST_ITEM, JSON.stringify(request));
    } else if (setup && setup !== lastCard()?.setup) {
      this.status.tell("refused", "That card was not taken. To use it, begin with the form on this page.");
    }
    if (setup) history.replaceState(null, "", "/");
    removeFormsAsOf(this.buyer.session.nowMs());
    this.resume();
  }

  /** For the card of that time, which the organiser has erased. */
  forgetCard(givenMs: bigint | undefined): void {
    if ((lastCard()?.given_ms ?? Infinity) > (givenMs ?? 0)) return;
    localStorage.removeItem(CARD_ITEM);
    removeFormsAsOf(Infinity);
  }

  /** Takes up the request that has no answer yet. Returns whether there is one. */
  resume(): boolean {
    const request = localStorage.getItem(REQUEST_ITEM);
    if (request) this.#follow(request);
    return !!request;
  }

  /** In words for the buyer. The cell has only the time at which the card was given, and this device knows the rest if it gave it. */
  describe({ cardGivenMs: givenMs, isErased }: AccountState, terms: Terms): string {
    if (isErased)
      return "The organiser has erased your card, name and address. To buy more, give them again under “Use another card”.";
    if (!givenMs) return "You pay with the card and address that you gave last.";
    const last = lastCard();
    const card = last?.given_ms === Number(givenMs) ? last : undefined;
    const which = card?.label
      ? `your card ${card.label}`
      : `the card that you gave on ${when(givenMs * 1000n, terms)}`;
    return `You pay with ${which}${card ? `, as ${card.contact.name} (${card.contact.email})` : ""}.`;
  }

  #follow(stored: string): void {
    if (this.#followed.has(stored)) return;
    this.#followed.add(stored);
    void this.status.run("Checking your card…", () =>
      this.#send(stored).finally(() => this.#followed.delete(stored)),
    );
  }

  /** The office takes a request any number of times, so each tab sends it, and each shows the answer. */
  async #send(stored: string): Promise<string> {
    const { setup, contact, givenMs, form = "" }: CardRequest = JSON.parse(stored);
    const forgetRequest = (): void => removeIf(REQUEST_ITEM, stored);
    const card = await this.buyer.giveCard(setup, contact, givenMs).catch((error: Error) => {
      if (!(error instanceof NoAnswer)) forgetRequest();
      throw error;
    });
    localStorage.setItem(CARD_ITEM, JSON.stringify({ ...card, setup, contact }));
    removeForm(form);
    forgetRequest();
    return "Your card is verified. Nothing has been charged.";
  }
}

function lastCard(): (GivenCard & Omit<CardRequest, "givenMs">) | null {
  return JSON.parse(localStorage.getItem(CARD_ITEM) ?? "null");
}

function removeIf(item: string, value: string): void {
  if (localStorage.getItem(item) === value) localStorage.removeItem(item);
}
