// What one buyer's page knows, and what it is doing.

import { publicKeyOf, toHex, type Passkey } from "@tessellate/client";
import { Buyer, type Purchase } from "../shared/buyer.ts";
import type { EventCell } from "../shared/event-cell.ts";
import { capacityOf, msOf } from "../shared/event.ts";
import type { Account, Draw, Order, Section, Terms } from "../shared/event.ts";
import { EVERY_MS, Follower, type AccountViews } from "../shared/follower.ts";
import { Watch } from "../shared/watch.ts";
import type { Basket } from "./basket.ts";
import { CardCheck } from "./card-check.ts";
import { redraw, showFailure, type Device } from "./device.ts";
import { LastSeen } from "./last-seen.ts";
import type { Heard } from "./restore-notice.ts";
import { Status } from "./status.ts";
import { UnsentRequest } from "./unsent-request.ts";

/** A page that has heard nothing by then shows what it last knew. */
const OPENING_MS = 3_000;
const HAD_ACCOUNT_ITEM = "gatehouse.had-account";

type Refund = EventCell["calls"]["refund"]["args"];

export interface EventState {
  terms: Terms;
  /** By id, in the order in which they are shown. */
  sections: Map<number, Section>;
  taken: Map<number, number>;
  draw?: Draw;
  isCancelled: boolean;
}

export interface AccountState extends Account {
  number: number;
  placed: [number, Order][];
  passkeys: Passkey[];
  /** As `order/ticket`, those that the organiser has refunded. */
  voided: Set<string>;
  /** When the card that pays was given. */
  cardGivenMs?: bigint;
  /** Whether the organiser has erased that card since, with the name and the address. */
  isErased: boolean;
}

export class Visit {
  readonly buyer: Buyer;
  event?: EventState;
  /** `null` is proof that this device has none. */
  account?: AccountState | null;
  basket?: Basket;
  readonly status = new Status(() => this.#update());
  readonly cardCheck: CardCheck;
  readonly #follower: Follower;
  readonly #lastSeen: LastSeen;
  readonly #unsent: { order: UnsentRequest<Purchase>; refund: UnsentRequest<Refund> };
  readonly #chart = new Watch<[Uint8Array | undefined]>(() => (this.#reviewBasket(), redraw()), showFailure);
  /** The orders for which new codes have been asked, each with the `held_since` of that time. */
  readonly #recoding = new Set<string>();

  constructor(readonly device: Device) {
    this.buyer = new Buyer(device.session, device.keys.signedInTo);
    this.#unsent = {
      order: new UnsentRequest(device.session, "order", (it, onStored) => this.buyer.submit(it, onStored)),
      refund: new UnsentRequest(device.session, "refund", (it, onStored) =>
        this.buyer.call("refund", it, onStored),
      ),
    };
    const keys = device.keys.all.map(publicKeyOf);
    this.#follower = new Follower(device.session, keys, () => this.#show(), showFailure);
    this.#lastSeen = new LastSeen(device.session, this.#follower);
    setTimeout(() => this.#lastSeen.restore(), OPENING_MS);
    for (const kind of ["pointerdown", "keydown", "visibilitychange"])
      document.addEventListener(kind, () => document.hidden || this.#follower.touch());
    this.cardCheck = new CardCheck(this.buyer, this.status);
    this.cardCheck.takeFromAddress();
    this.#update();
  }

  /** It is another value whenever `isFree` may have changed. */
  get chart(): unknown {
    return this.#chart.seen;
  }

  get isStale(): boolean {
    return this.#follower.isStale || !!this.#chart.seen?.isStale;
  }

  get heard(): Heard {
    const { holder, account } = this.#follower;
    return {
      isCutOff: this.isStale || this.account === undefined,
      ...(this.account ? account : holder).heard,
      hasStake: !!this.account?.placed.length || this.isSignedOut,
    };
  }

  /** While the page has no connection, when it last knew the account. */
  get restingSinceMs(): number | undefined {
    return this.#follower.restingSinceMs;
  }

  lookAgain(): void {
    this.#follower.lookAgain();
    redraw();
  }

  get isBusy(): boolean {
    return this.status.isBusy;
  }

  /** Whether this device once had an account, and no longer has it. */
  get isSignedOut(): boolean {
    return this.account === null && localStorage.getItem(HAD_ACCOUNT_ITEM) === toHex(this.device.session.key);
  }

  get isOver(): boolean {
    return !!this.event && (this.event.isCancelled || this.msUntil(this.event.terms.closes_us) <= 0);
  }

  msUntil(timeUs: bigint): number {
    return msOf(timeUs) - this.device.session.nowMs();
  }

  /** From 0, once the queue is drawn. */
  get place(): number | undefined {
    return this.account ? this.#follower.place : undefined;
  }

  get msUntilTurn(): number {
    return this.account ? this.#follower.msUntilTurn : Infinity;
  }

  /** No seat is free until the chart has come. */
  isFree(seat: number): boolean {
    const { seen } = this.#chart;
    return !!seen && !((seen.values[0]?.[seat >> 3] ?? 0) & (1 << (seat & 7)));
  }

  /** The basket stays as it is if there are over `most`. */
  choose(seats: (number | null)[], most: number = Infinity): void {
    if (this.isBusy || !this.basket) return;
    this.status.clear();
    if (seats.length > most)
      this.status.tell("refused", `You can choose only ${most}. Give up a seat first.`);
    else this.basket.seats = seats;
    redraw();
  }

  open(basket: Basket | undefined): void {
    this.status.clear();
    this.#showBasket(basket);
  }

  #showBasket(basket: Basket | undefined): void {
    const [{ cell }, section] = [this.device.session, basket?.sectionId];
    this.basket = basket;
    this.#chart.follow(
      section,
      EVERY_MS.expecting,
      section === undefined ? undefined : (options) => cell.watch([cell.entry("charts", section)], options),
    );
    this.#update();
  }

  /** Every button goes through here. If another tab has left a call, the buyer chose without knowing its effect, so that is finished instead. */
  do(doing: string, work: () => Promise<string | void>): Promise<void> {
    this.status.clear();
    if (!this.account || !this.#hasLeftCalls) return this.status.run(doing, work);
    return this.status.run("Finishing a request from another tab…", async () => {
      await this.#finishLeftCalls();
      throw new Error("A request from another tab came first. Look at what it did, and then try again.");
    });
  }

  /** The newest basket is the one that the buyer wants, so an order that another tab has left is not sent. If that tab sends it, the two have one number, and only one is placed. */
  async pay({ sectionId, section, seats }: Basket, number: number): Promise<void> {
    this.status.clear();
    if (this.cardCheck.resume())
      return this.status.tell("refused", "Your order was not placed, since your card is being changed.");
    const { session } = this.device;
    for (const call of session.leftCalls()) if (call.method === "order") session.cell.client.discard(call);
    this.#unsent.order.discard();
    return this.do("Placing your order…", async () => {
      await this.#unsent.order.send(this.buyer.purchase(number, sectionId, section.price, seats));
      this.#showBasket(undefined);
      scrollTo({ top: 0 });
    });
  }

  giveBack(ticket: Refund): Promise<void> {
    return this.do("Returning the ticket…", () => this.#unsent.refund.send(ticket));
  }

  get #hasLeftCalls(): boolean {
    return this.device.session.leftCalls().length > 0 || Object.values(this.#unsent).some((it) => it.isLeft);
  }

  async #finishLeftCalls(): Promise<void> {
    const calls = this.device.session.leftCalls();
    const endings = calls.map((call) => this.buyer.resume(call));
    for (const [method, unsent] of Object.entries(this.#unsent)) {
      // A page may have ended between storing a call and removing its note.
      if (calls.some((it) => it.method === method)) unsent.discard();
      if (unsent.isLeft) endings.push(unsent.resume());
    }
    // The page stays busy until the last has ended, even if an earlier one is refused.
    await Promise.allSettled(endings);
    await Promise.all(endings);
  }

  /** It waits while an order is under way, since that takes the basket's own seats. */
  #reviewBasket(): void {
    const { basket, event, account } = this;
    if (!basket || !event || !account || this.isBusy) return;
    const now = event.sections.get(basket.sectionId);
    const left = now ? capacityOf(now) - (event.taken.get(basket.sectionId) ?? 0) : 0;
    const most = Math.min(left, event.terms.tickets_per_buyer - account.tickets);
    if (now && most > 0) return basket.review(now, event.terms, most, (seat) => this.isFree(seat));
    this.#showBasket(undefined);
    this.status.tell("refused", `What you had chosen in ${basket.section.name} is no longer on offer.`);
  }

  /** A sign-in that a reload interrupted may give an account to another of this device's keys. */
  #useKeyWithAccount(): void {
    const { seen } = this.#follower.holder;
    const at = seen?.isStale === false ? seen.values.findIndex((it) => it !== undefined) : -1;
    if (at > 0) this.device.keys.switchTo(this.device.keys.all[at]).catch(showFailure);
  }

  #update(): void {
    this.#follower.follow({ isBusy: this.isBusy, isChoosing: !!this.basket });
    this.#show();
  }

  #show(): void {
    const { event, holder, account, number } = this.#follower;
    this.#useKeyWithAccount();
    this.#lastSeen.save();
    if (event.seen) {
      const [terms, sections, taken, listing, draw, cancelled] = event.seen.values;
      const position = ([id]: [number, Section]): number => listing?.ids.indexOf(id) ?? id;
      this.event = {
        terms: terms!,
        sections: new Map(sections.toSorted((a, b) => position(a) - position(b))),
        taken: new Map(taken),
        draw,
        isCancelled: !!cancelled,
      };
    }
    if (holder.seen && number === undefined) this.account = null;
    // It must not surprise a buyer who gets the account back.
    if (holder.seen?.isStale === false && number === undefined)
      for (const it of Object.values(this.#unsent)) it.discard();
    if (account.seen && number !== undefined) this.#showAccount(number, account.seen.values);
    this.#reviewBasket();
    redraw();
  }

  /** Stored calls wait until the device has an account, since it can get no pass for them before. */
  #enterAccount(): void {
    navigator.storage?.persist().catch(() => {});
    localStorage.setItem(HAD_ACCOUNT_ITEM, toHex(this.device.session.key));
    if (this.#hasLeftCalls)
      void this.status.run("Finishing your last request…", () => this.#finishLeftCalls());
  }

  #showAccount(
    number: number,
    [account, orders, passkeys, heldSince, voided, cardGivenMs, erased]: AccountViews,
  ): void {
    if (!account || toHex(account.holder) !== toHex(this.device.session.key))
      return void (this.account = null);
    // Anyone with a passkey can sign in any key, and would then get the card that is given here.
    if (heldSince !== undefined && account.recent_sign_ins_us.at(-1) === heldSince) {
      this.device.keys.noteSignIn(number).catch(showFailure);
      if (!this.device.keys.hasAskedFor(number)) return;
    }
    const isNew = !this.account;
    this.account = {
      ...account,
      number,
      placed: orders.map(([key, order]) => [key[1], order]),
      passkeys: passkeys?.keys ?? [],
      voided: new Set(voided.map(([key]) => key.slice(1).join("/"))),
      cardGivenMs,
      isErased: erased !== undefined,
    };
    if (this.account.isErased) this.cardCheck.forgetCard(cardGivenMs);
    this.buyer.heldSince = heldSince ?? null;
    if (isNew) this.#enterAccount();
    if (this.#follower.account.seen!.isStale) return;
    for (const [index, order] of this.account.placed) {
      if (
        order.payment === "Declined" ||
        this.#recoding.has(`${heldSince}/${index}`) ||
        this.buyer.hasCoded(index, order)
      )
        continue;
      this.#recoding.add(`${heldSince}/${index}`);
      this.buyer.recode(index, order.tickets.length).catch(({ message }: Error) => {
        this.status.tell("refused", `Your tickets have no codes yet. ${message} Reload the page.`);
      });
    }
  }
}
