// One buyer's visit: all that the page shows, and all that its buttons do.

import {
  Cell,
  Client,
  toHex,
  type Call,
  type NetworkFile,
  type Outcome,
  type Stamp,
  type Trouble,
} from "@tessellate/client";
import { Section } from "./cells/section.ts";
import { Wallet } from "./cells/wallet.ts";
import { readChart, type Claim } from "./chart.ts";
import { Live } from "./live.ts";
import { sectionStepHeight, whenAnswered, whileWaiting, type Answer, type Order } from "./orders.ts";
import type { Venue } from "./venue.ts";

const CHART_EVERY_MS = 400;
const ACCOUNT_EVERY_MS = 800;
const RECEIPTS_KEPT = 30;
/** A buyer who is waiting is told so, and the wait outlasts any outage. */
const FOR_EVER = { signal: new AbortController().signal };

export type SeatState = "unknown" | "free" | "waiting" | "held" | "mine" | "reserved" | "sold";

export interface Receipt {
  order: Order;
  state: "waiting" | "done" | "refused";
  text: string;
  stamp?: Stamp;
  /** The order's seats are shown as waiting until the chart is this new, so that they never flicker back. */
  chartHeight: number;
}

export class Shop {
  section = 0;
  chart!: Live<Map<number, Claim>>;
  readonly account: Live<Wallet["maps"]["accounts"]["value"] | undefined>;
  /** Newest first. */
  receipts: Receipt[] = [];
  /** Replies that failed verification, and the last of them. */
  lies?: { count: number; last: Trouble };
  readonly #client: Client;
  readonly #wallet: Cell<Wallet>;

  constructor(
    network: NetworkFile,
    readonly venue: Venue,
    readonly user: number,
    secretKey: Uint8Array,
    readonly changed: () => void,
  ) {
    const onTrouble = (trouble: Trouble) => {
      if (trouble.kind === "lied") this.lies = { count: (this.lies?.count ?? 0) + 1, last: trouble };
    };
    this.#client = new Client(network, { secretKey, store: localStorage, onTrouble });
    this.#wallet = new Cell(this.#client, venue.walletOf(user), Wallet);
    this.account = new Live(this.#wallet, this.#wallet.entry("accounts", user), ACCOUNT_EVERY_MS, changed);
    for (const { call, outcome } of this.#client.resume(FOR_EVER)) this.#resume(call, outcome);
  }

  look(section: number): void {
    const cell = this.#sectionCell(section);
    const { range, decode } = cell.map("chart");
    this.chart?.stop();
    this.chart = new Live(
      cell,
      { range, decode: (pages) => readChart(decode(pages)) },
      CHART_EVERY_MS,
      this.changed,
    );
    this.section = section;
  }

  seatState(seat: number): SeatState {
    if (!this.chart.value) return "unknown";
    if (this.isWaitingOn(this.section, seat)) return "waiting";
    const claim = this.chart.value.get(seat);
    if (claim && "user" in claim) return claim.user === this.user ? "mine" : "sold";
    if (!claim || claim.untilUs <= this.chart.nowUs) return "free";
    return claim.holder === toHex(this.#client.publicKey.subarray(0, 16)) ? "held" : "reserved";
  }

  isWaitingOn(section: number, seat: number): boolean {
    const height = section === this.section ? (this.chart.stamp?.height ?? 0) : Number.MAX_SAFE_INTEGER;
    return this.receipts.some(
      ({ order, chartHeight }) =>
        chartHeight > height &&
        order.op !== "topup" &&
        order.section === section &&
        order.seats.includes(seat),
    );
  }

  /** This buyer's holds in the section on show, in rising order. */
  holds(): { seat: number; leftS: number }[] {
    const holds = [...(this.chart.value ?? [])].flatMap(([seat, claim]) =>
      "untilUs" in claim && this.seatState(seat) === "held"
        ? [{ seat, leftS: (claim.untilUs - this.chart.nowUs) / 1e6 }]
        : [],
    );
    return holds.sort((a, b) => a.seat - b.seat);
  }

  place(order: Order): void {
    void this.#follow(order, this.#send(order));
  }

  #send(order: Order): Promise<Answer> {
    const { user } = this;
    switch (order.op) {
      case "hold":
      case "release":
        return this.#sectionCell(order.section).call(order.op, order, FOR_EVER);
      case "buy":
        return this.#wallet.call("buy", { ...order, user }, FOR_EVER);
      case "give":
        return this.#wallet.call(
          "give",
          { user, to: order.to, ticket: { ...order, seat: order.seats[0] } },
          FOR_EVER,
        );
      case "topup":
        return this.#wallet.call("topup", { ...order, user }, FOR_EVER);
    }
  }

  /** Picks up a call that was in flight when the page was last closed. */
  #resume({ cell, method: op, args }: Call, outcome: Promise<Outcome>): void {
    if (op === "hold" || op === "release") {
      const section = this.venue.sectionAt(cell);
      const typed = this.#sectionCell(section);
      const answer = outcome.then((saved) => typed.decodeOutcome(op, saved));
      void this.#follow({ op, section, ...typed.decodeArgs(op, args) }, answer);
    } else if (op === "buy" || op === "topup" || op === "give") {
      const asked = this.#wallet.decodeArgs(op, args);
      const gift = "ticket" in asked && { section: asked.ticket.section, seats: [asked.ticket.seat] };
      const answer = outcome.then((saved) => this.#wallet.decodeOutcome(op, saved));
      void this.#follow({ op, ...asked, ...gift } as Order, answer);
    }
  }

  async #follow(order: Order, pending: Promise<Answer>): Promise<void> {
    const receipt: Receipt = {
      order,
      state: "waiting",
      text: whileWaiting(this.venue, order),
      chartHeight: Infinity,
    };
    this.receipts = [
      receipt,
      ...this.receipts.filter(({ state }, i) => i < RECEIPTS_KEPT || state === "waiting"),
    ];
    this.changed();
    try {
      const answer = await pending;
      receipt.state = answer.kind === "replied" ? "done" : "refused";
      receipt.text = whenAnswered(this.venue, order, answer);
      receipt.stamp = answer.stamp;
      receipt.chartHeight =
        order.op === "hold" || order.op === "release" ? answer.stamp.height : sectionStepHeight(answer);
      // The section may be on another subnet, and no later look at it may be from before this sale.
      if (order.op !== "topup")
        this.#client.see(this.venue.section(order.section).subnet, receipt.chartHeight);
    } catch (error) {
      Object.assign(receipt, {
        state: "refused",
        text: `Sorry: ${(error as Error).message}`,
        chartHeight: 0,
      });
    }
    this.changed();
  }

  #sectionCell(section: number): Cell<Section> {
    return new Cell(this.#client, this.venue.section(section), Section);
  }
}
