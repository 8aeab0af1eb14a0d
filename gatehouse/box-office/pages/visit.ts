// What one buyer's page knows, and what it is doing.

import { toHex, type Passkey } from "@tessellate/client";
import { Buyer } from "../shared/buyer.ts";
import { placeOf, turnMs } from "../shared/draw.ts";
import { msOf, type Account, type Draw, type Order, type Section, type Terms } from "../shared/event.ts";
import { redraw, settleIn, type Device } from "./device.ts";
import { Watch } from "./watch.ts";

/** Those who only wait are by far the most, so they ask for few updates. */
const WAITING_EVERY_MS = 2_000;
const BUYING_EVERY_MS = 200;
const DONE_SHOWN_MS = 8_000;

export interface EventState {
  terms: Terms;
  sections: Section[];
  taken: Map<number, number>;

  draw?: Draw;
  isCancelled: boolean;
}

export interface AccountState extends Account {
  number: number;
  placed: [number, Order][];
  passkeys: Passkey[];
}

type Entries<K, V> = [K, V][];
type EventViews = [
  Terms | undefined,
  Entries<number, Section>,
  Entries<number, number>,
  Draw | undefined,
  bigint | undefined,
];
type AccountViews = [Account | undefined, Entries<[number, number], Order>, { keys: Passkey[] } | undefined];

export class Visit {
  readonly buyer: Buyer;
  event?: EventState;
  /** `null` is proof that this device has none. */
  account?: AccountState | null;
  /** From 0, once the queue is drawn. */
  place?: number;
  basket: { section?: number; seats: (number | null)[] } = { seats: [] };
  status?: { state: "waiting" | "done" | "refused"; text: string };
  readonly #event = new Watch<EventViews>(() => this.#update());
  readonly #holder = new Watch<[number | undefined]>(() => this.#update());
  readonly #account = new Watch<AccountViews>(() => this.#update());
  readonly #chart = new Watch<[Uint8Array | undefined]>(() => this.#dropTakenSeats());
  readonly #recoding = new Set<number>();

  constructor(readonly device: Device) {
    this.buyer = new Buyer(device.session);
    this.#update();
  }

  get isStale(): boolean {
    return [this.#event, this.#holder, this.#account, this.#chart].some((it) => it.seen?.isStale);
  }

  get isBusy(): boolean {
    return this.status?.state === "waiting";
  }

  get isOver(): boolean {
    return !!this.event && (this.event.isCancelled || this.msUntil(this.event.terms.closes_us) <= 0);
  }

  msUntil(timeUs: bigint): number {
    return msOf(timeUs) - this.device.session.nowMs();
  }

  get msUntilTurn(): number {
    const { event, place, device } = this;
    return event?.draw && place !== undefined
      ? turnMs(event.draw, place, event.terms) - device.session.nowMs()
      : Infinity;
  }

  /** No seat is free until the chart has come. */
  isFree(seat: number): boolean {
    const { seen } = this.#chart;
    return !!seen && !((seen.values[0]?.[seat >> 3] ?? 0) & (1 << (seat & 7)));
  }

  choose(section: number | undefined, seats: (number | null)[]): void {
    const { cell } = this.device.session;
    this.basket = { section, seats };
    if (!this.isBusy) this.status = undefined;
    this.#chart.follow(
      section,
      BUYING_EVERY_MS,
      section === undefined ? undefined : (options) => cell.watch([cell.entry("charts", section)], options),
    );
    this.#update();
  }

  /** Shows `doing`, and then what the work resolves with or throws. */
  async do(doing: string, work: () => Promise<string | void>): Promise<void> {
    this.status = { state: "waiting", text: doing };
    this.#update();
    this.status = await work().then(
      (text) => (text ? ({ state: "done", text } as const) : undefined),
      ({ name, message }: Error) =>
        ({
          state: "refused",
          text: name === "NotAllowedError" ? "No passkey was used, so nothing changed." : message,
        }) as const,
    );
    const shown = this.status;
    if (shown?.state === "done")
      setTimeout(() => this.status === shown && (this.status = undefined), DONE_SHOWN_MS);
    this.#dropTakenSeats();
    redraw();
  }

  #dropTakenSeats(): void {
    if (!this.isBusy)
      this.basket.seats = this.basket.seats.filter((seat) => seat === null || this.isFree(seat));
  }

  #update(): void {
    const { cell, key } = this.device.session;
    const everyMs = this.isBusy || this.msUntilTurn <= 0 ? BUYING_EVERY_MS : WAITING_EVERY_MS;
    this.#event.follow(cell, WAITING_EVERY_MS, (options) =>
      cell.watch(
        [
          cell.value("terms"),
          cell.map("sections"),
          cell.map("taken"),

          cell.value("draw"),
          cell.value("cancelled"),
        ],
        options,
      ),
    );
    this.#holder.follow(key, this.account ? WAITING_EVERY_MS : everyMs, (options) =>
      cell.watch([cell.entry("holders", key)], options),
    );
    const number = this.#holder.seen?.values[0];
    this.#account.follow(
      number,
      everyMs,
      number === undefined
        ? undefined
        : (options) =>
            cell.watch(
              [
                cell.entry("accounts", number),
                cell.map("orders", { from: [number, 0], to: [number + 1, 0] }),
                cell.entry("passkeys", number),
              ],
              options,
            ),
    );

    if (this.#event.seen) {
      const [terms, sections, taken, draw, cancelled] = this.#event.seen.values;
      this.event = {
        terms: terms!,
        sections: sections.map(([, it]) => it),
        taken: new Map(taken),
        draw,
        isCancelled: !!cancelled,
      };
    }
    if (this.#holder.seen && number === undefined) this.account = null;
    if (this.#account.seen && number !== undefined) this.#showAccount(number, this.#account.seen.values);
    this.place =
      this.account && this.event?.draw
        ? (this.place ?? placeOf(this.event.draw, this.account.number))
        : undefined;
    redraw();
  }

  #showAccount(number: number, [account, orders, passkeys]: AccountViews): void {
    if (!account || !this.isOwn(account.holder)) return void (this.account = null);
    if (!this.account) settleIn(this.device.session);
    this.account = {
      ...account,
      number,
      placed: orders.map(([key, order]) => [key[1], order]),
      passkeys: passkeys?.keys ?? [],
    };
    for (const [index, { coded_by, payment, tickets }] of this.account.placed) {
      if (this.isOwn(coded_by) || payment === "Declined" || this.#recoding.has(index)) continue;
      this.#recoding.add(index);
      this.buyer.recode(index, tickets.length).catch(({ message }: Error) => {
        this.status = {
          state: "refused",
          text: `Your tickets have no codes yet. ${message} Reload the page.`,
        };
      });
    }
  }

  isOwn(key: Uint8Array): boolean {
    return toHex(key) === toHex(this.device.session.key);
  }
}
