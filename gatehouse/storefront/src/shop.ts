// One buyer's visit: all that the page shows, and all that its buttons do.

import {
  Cell,
  Client,
  InterfaceChanged,
  NoOutcome,
  toHex,
  type Call,
  type CallOptions,
  type ClientOptions,
  type NetworkFile,
  type Stamp,
  type Trouble,
} from "@tessellate/client";
import { Section } from "./cells/section.ts";
import { Wallet } from "./cells/wallet.ts";
import { readChart, type Claim } from "./chart.ts";
import { Live } from "./live.ts";
import type { Hold, OrderNotes } from "./order-notes.ts";
import {
  isSameOrder,
  NOT_STORED,
  sectionStepHeight,
  sendOrder,
  whenAnswered,
  whenLeft,
  whenUnrecorded,
  whileUnknown,
  whileWaiting,
  type Account,
  type Answer,
  type Order,
} from "./orders.ts";
import type { LeftOrder, UnsignedOrders } from "./unsigned-orders.ts";
import type { Venue } from "./venue.ts";

const CHART_EVERY_MS = 400;
const ACCOUNT_EVERY_MS = 800;
const RESEND_AFTER_MS = 5000;
/** How long a call that has started is still listened for, once the wallet shows nothing under way. It may wait in an inbox. */
const LISTEN_ON_MS = 120_000;
/** An order that waits for longer has met an outage. */
const ORDER_MS_MAX = 8000;
/** How long the page tells of a hold that has lapsed. */
const LAPSE_TOLD_US = 60_000_000;
const RECEIPTS_KEPT = 30;
/** A buyer who is waiting is told so, and the wait outlasts any outage. */
const FOR_EVER = { signal: new AbortController().signal };

const OTHER_BROWSER =
  "If another browser ordered on this account at the same moment, only one of the two orders ran.";

export type SeatState = "unknown" | "free" | "waiting" | "held" | "mine" | "reserved" | "sold";

/** Who is visiting, and what the shop said when they enrolled. */
export interface Visitor extends Pick<
  ClientOptions,
  "secretKey" | "isNewKey" | "store" | "trustedTimeMs" | "roundTripMs"
> {
  user: number;
  pass: Uint8Array;
  /** The height of the wallet's subnet at which this key got the account. */
  heldFrom?: number;
  /** Whether another browser may be signing with this key too. */
  isKeyShared?: () => boolean;
  notes?: OrderNotes;
  unsigned?: UnsignedOrders;
}

export interface Receipt {
  order: Order;
  /** Only a certified verdict makes it `done` or `refused`. */
  state: "waiting" | "done" | "refused" | "unknown";
  text: string;
  stamp?: Stamp;
  /** Until the chart is this new, the order's seats are drawn from this receipt, so that they never flicker back. */
  chartHeight: number;
  /** What a certified outcome says of the order's seats. Without it they are drawn as waiting. */
  claim?: Claim;
  /** Whether the wallet began the order and then took it back. */
  isUndone?: boolean;
  /** Until its call is signed and stored, only this page has the order. Signing may wait for the cell's subnet. */
  isUnsent?: boolean;
  /** Whether it was refused because its seats were not free. */
  isTaken?: boolean;
  /** On the page's monotonic clock. */
  beganMs: number;
}

export class Shop {
  readonly user: number;
  section = 0;
  chart!: Live<Map<number, Claim>>;
  readonly account: Live<Account | undefined>;
  /** Newest first. */
  receipts: Receipt[] = [];
  /** What earlier pages were told, newest first. */
  readonly earlierReceipts: string[];
  /** Replies that failed verification, and the last of them. */
  lies?: { count: number; last: Trouble };
  /** A call is still in flight that an older page signed in other types, so what it asks for cannot be shown. */
  hasUnreadableOrder = false;
  readonly wallet: Cell<Wallet>;
  readonly #client: Client;
  readonly #isKeyShared?: () => boolean;
  readonly #notes?: OrderNotes;
  readonly #unsigned?: UnsignedOrders;
  /** Settles when no top-up waits for its claim. The wallet's later orders wait for that, since they may need its money. */
  #claims: Promise<unknown> = Promise.resolve();
  /** The ids of the calls that have had a receipt on this page. */
  readonly #followed = new Set<string>();
  /** The tickets that this browser knew when the page opened, as long as the account has them, and the seats that it is buying or giving. */
  readonly #expected = new Set<string>();
  #hasReadAccount = false;
  /** Those that this browser has made, and neither bought nor released. The notes have those of all its tabs. */
  #holds: Hold[] = [];

  constructor(
    network: NetworkFile,
    readonly venue: Venue,
    { user, pass, heldFrom = 0, isKeyShared, notes, unsigned, ...options }: Visitor,
    readonly changed: () => void,
  ) {
    this.user = user;
    this.#isKeyShared = isKeyShared;
    this.#notes = notes;
    this.#unsigned = unsigned;
    this.earlierReceipts = notes?.answers() ?? [];
    const onTrouble = (trouble: Trouble) => {
      if (trouble.kind === "lied") this.lies = { count: (this.lies?.count ?? 0) + 1, last: trouble };
    };
    this.#client = new Client(network, { ...options, onTrouble });
    this.#client.usePass(venue.tenant, pass);
    this.#client.see(venue.walletOf(user).subnet, heldFrom);
    this.wallet = new Cell(this.#client, venue.walletOf(user), Wallet, venue.options.wallet);
    this.account = new Live(this.wallet, this.wallet.entry("accounts", user), ACCOUNT_EVERY_MS, () => {
      this.#reviewTickets();
      changed();
    });
    this.#takeUpStoredCalls();
    unsigned?.takeLeft((left) => this.#takeUpUnsigned(left));
  }

  #takeUpUnsigned({ order, token, mayPlace }: LeftOrder): void {
    this.#takeUpStoredCalls();
    // Its page may have ended between storing the call and removing the note.
    const isSent = (it: Receipt) => it.state === "waiting" && !it.isUnsent && isSameOrder(it.order, order);
    if (!token && this.receipts.some(isSent)) return;
    if (mayPlace) this.place(order, token);
    else this.#tell(order, "unknown", whenLeft(this.venue, order));
  }

  /** For an order that this page does not send. */
  #tell(order: Order, state: Receipt["state"], text: string): void {
    this.receipts = [{ order, state, text, chartHeight: 0, beganMs: 0 }, ...this.receipts];
    this.changed();
  }

  /** Whether a passkey has given the account to another key. */
  get isSignedOut(): boolean {
    return this.account.value !== undefined && toHex(this.account.value.holder) !== this.#holder;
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
    const claim = this.#claimOn(seat);
    if (claim && "user" in claim) return claim.user === this.user ? "mine" : "sold";
    if (!claim || claim.untilUs <= this.chart.nowUs) return "free";
    return claim.holder === this.#holder ? "held" : "reserved";
  }

  isWaitingOn(section: number, seat: number): boolean {
    return this.#aheadOfChart(section, seat).some((receipt) => !receipt.claim);
  }

  /** This buyer's holds in the section on show, in rising order. */
  holds(): { seat: number; leftS: number }[] {
    const ordered = this.receipts.flatMap(({ order }) => (order.op === "hold" ? order.seats : []));
    const holds = [...new Set([...(this.chart.value?.keys() ?? []), ...ordered])].flatMap((seat) => {
      const claim = this.seatState(seat) === "held" && this.#claimOn(seat);
      return claim && "untilUs" in claim ? [{ seat, leftS: (claim.untilUs - this.chart.nowUs) / 1e6 }] : [];
    });
    return holds.sort((a, b) => a.seat - b.seat);
  }

  /** Those that this browser has made in other sections, whose charts it does not watch. */
  holdsElsewhere(): { section: number; seat: number; leftS: number }[] {
    return this.#openHolds
      .map((it) => ({ ...it, leftS: this.#usUntil(it) / 1e6 }))
      .filter(({ section, leftS }) => section !== this.section && leftS > 0);
  }

  /** Those that have run out lately. Only an account from after that, with no purchase under way, shows that no other tab has bought the seat. */
  lapsedHolds(): Hold[] {
    const { value, stamp } = this.account;
    const isOver = (it: Hold) => value?.buying === 0 && it.untilUs <= stamp!.timeUs;
    return this.#openHolds.filter((it) => -LAPSE_TOLD_US < this.#usUntil(it) && isOver(it));
  }

  get #openHolds(): Hold[] {
    return (this.#notes?.known("holds") ?? this.#holds).filter(
      ({ section, seat }) => !this.isWaitingOn(section, seat) && !this.#owns(section, seat),
    );
  }

  #usUntil({ section, untilUs }: Hold): number {
    return untilUs - 1000 * (this.#client.timeMs(this.venue.section(section).subnet) ?? 0);
  }

  /** For an order that has replied. A second hold of a seat keeps the first's expiry. */
  #noteHolds({ order, claim }: Receipt): void {
    if (order.op === "topup") return;
    const { section, seats } = order;
    const isOrdered = (it: Hold) => it.section === section && seats.includes(it.seat);
    const kept = (this.#notes?.known("holds") ?? this.#holds).filter((it) =>
      isOrdered(it) ? order.op === "hold" && this.#usUntil(it) > 0 : this.#usUntil(it) > -LAPSE_TOLD_US,
    );
    const added = seats.filter((seat) => !kept.some((it) => it.section === section && it.seat === seat));
    if (claim && "untilUs" in claim)
      kept.push(...added.map((seat) => ({ section, seat, untilUs: claim.untilUs })));
    this.#notes?.setKnown("holds", (this.#holds = kept));
  }

  #owns(section: number, seat: number): boolean {
    const isCharted = section === this.section && this.seatState(seat) === "mine";
    return isCharted || this.tickets().some((it) => it.section === section && it.seat === seat);
  }

  /** The one who got a seat first may be this buyer, in another tab or browser. */
  textOf({ order, text, isTaken }: Receipt): string {
    if (!isTaken || order.op === "topup" || !order.seats.every((seat) => this.#owns(order.section, seat)))
      return text;
    return `You have ${this.venue.seatNames(...order.seats)} already, so this order cost you nothing.`;
  }

  /** Whether an order waits for some part of the shop that cannot be reached, such as the wallet of a gift's recipient. */
  get hasSlowOrder(): boolean {
    return this.receipts.some(
      (it) => it.state === "waiting" && performance.now() - it.beganMs > ORDER_MS_MAX,
    );
  }

  /**
   * The account's tickets, with the purchases and gifts whose certified outcomes are newer than the account. A wallet takes a
   * gift out of its list, and puts it back last if it fails. Here it keeps its row, so that a retry gives the same ticket.
   */
  tickets(): Account["tickets"] {
    let tickets = this.account.value?.tickets ?? [];
    for (const { order, state, claim, stamp, isUndone } of this.receipts.toReversed()) {
      if (order.op !== "buy" && order.op !== "give") continue;
      const isNewer = stamp && stamp.height > (this.account.stamp?.height ?? Infinity);
      const isKept = order.op === "give" && (state === "waiting" || (isNewer && isUndone));
      if (!isKept && !(isNewer && claim)) continue;
      const { section, seats } = order;
      tickets = tickets.filter((ticket) => ticket.section !== section || !seats.includes(ticket.seat));
      if (isKept || (claim && "user" in claim && claim.user === this.user))
        tickets.push(...seats.map((seat) => ({ section, seat })));
    }
    return tickets.toSorted((a, b) => a.section - b.section || a.seat - b.seat);
  }

  /** The tickets that have come since this browser's last visit, and not by its own orders: gifts, or another tab's purchases. */
  arrivals(): Account["tickets"] {
    return this.tickets().filter(({ section, seat }) => !this.#expected.has(`${section}.${seat}`));
  }

  #reviewTickets(): void {
    const names = (this.account.value?.tickets ?? []).map(({ section, seat }) => `${section}.${seat}`);
    if (!this.#hasReadAccount)
      for (const name of this.#notes?.known("tickets") ?? names) this.#expected.add(name);
    this.#hasReadAccount = true;
    // A ticket that has gone is new if it comes back.
    const isAhead = ({ state, stamp }: Receipt) =>
      state === "waiting" || (stamp?.height ?? 0) > (this.account.stamp?.height ?? 0);
    if (!this.receipts.some((it) => (it.order.op === "buy" || it.order.op === "give") && isAhead(it)))
      for (const name of this.#expected) if (!names.includes(name)) this.#expected.delete(name);
    if (this.#notes?.known("tickets")?.join() !== names.join()) this.#notes?.setKnown("tickets", names);
  }

  #expect(tickets: Account["tickets"]): void {
    for (const { section, seat } of tickets) this.#expected.add(`${section}.${seat}`);
  }

  /** How many seats the wallet is still buying. A purchase whose outcome has come is not pending, though the account may still say so. */
  get seatsPending(): number {
    const { value, stamp: shown } = this.account;
    const ended = this.receipts.flatMap(({ order, stamp }) =>
      order.op === "buy" && stamp && shown && stamp.height > shown.height ? order.seats : [],
    );
    return Math.max(0, (value?.buying ?? 0) - ended.length);
  }

  /** Whether closing the page would leave an order unsent, until the shop is next opened. */
  get hasUnsentOrder(): boolean {
    return this.receipts.some(({ state, isUnsent }) => isUnsent && state === "waiting");
  }

  /** The `token` is that of a top-up which an earlier page has left. */
  place(order: Order, token?: string): void {
    this.#takeUpStoredCalls();
    if (this.#isKeyShared?.()) this.#client.rereadNonces();
    const note = this.#unsigned?.add(order, token);
    if (this.#unsigned && !note) return this.#tell(order, "refused", NOT_STORED);
    const send = async (options: CallOptions): Promise<Answer | undefined> => {
      if (note && order.op === "topup") {
        const claim = note.claim(this.#client.prepareCalls(this.wallet.id, FOR_EVER));
        const turn = this.#claims.then(() => claim);
        this.#claims = turn.catch(() => {});
        if (!(await turn)) return undefined;
      } else if (note && (order.op === "buy" || order.op === "give")) await this.#claims;
      return sendOrder(this.#client, this.venue, this.user, order, options);
    };
    void this.#follow(order, send, { isUnsent: true, onSigned: note?.remove }).then(note?.remove);
  }

  /** Resolves when no passkey is on its way to the wallet, so that a read shows them all. */
  async finishPasskeyCalls(): Promise<void> {
    this.#takeUpStoredCalls();
    for (const call of this.#client.stored().filter(({ method }) => method === "add_passkey"))
      await this.#client.resend(call).catch((error) => {
        if (!(error instanceof NoOutcome && error.rejection?.kind === "NonceUsed")) throw error;
      });
  }

  /** Gives a receipt to each order that a reload or another tab has left, since this page's next call would send it unseen. */
  #takeUpStoredCalls(): void {
    for (const call of this.#client.stored()) {
      if (this.#followed.has(toHex(call.id))) continue;
      // `#resume` joins the same wait, and hears how it ends.
      this.#client.resend(call, FOR_EVER).catch(() => {});
      try {
        this.#resume(call);
      } catch (error) {
        if (!(error instanceof InterfaceChanged)) throw error;
        this.hasUnreadableOrder = true;
      }
    }
  }

  #resume(call: Call): void {
    const { cell, method: op, args, argsType } = call;
    if (op === "hold" || op === "release") {
      const section = this.venue.sectionAt(cell);
      const order = { op, section, ...this.#sectionCell(section).decodeArgs(op, args, argsType) } as const;
      void this.#follow(order, (options) => this.#resend(order, call, options));
    } else if (op === "buy" || op === "topup" || op === "give") {
      const asked = this.wallet.decodeArgs(op, args, argsType);
      const gift = "ticket" in asked && { section: asked.ticket.section, seats: [asked.ticket.seat] };
      const order = { op, ...asked, ...gift } as Order;
      void this.#follow(order, (options) => this.#resend(order, call, options));
    }
  }

  async #resend(order: Order, call: Call, options: CallOptions): Promise<Answer> {
    if (order.op === "hold" || order.op === "release")
      return this.#sectionCell(order.section).resend(order.op, call, options);
    return this.wallet.resend(order.op, call, options);
  }

  /** `send` gives nothing if an earlier page may have sent the order. */
  async #follow(
    order: Order,
    send: (options: CallOptions) => Promise<Answer | undefined>,
    { isUnsent, onSigned }: { isUnsent?: boolean; onSigned?: () => void } = {},
  ): Promise<void> {
    const receipt: Receipt = {
      order,
      state: "waiting",
      text: whileWaiting(this.venue, order),
      chartHeight: Infinity,
      isUnsent,
      beganMs: performance.now(),
    };
    if (order.op === "buy" || order.op === "give")
      this.#expect(order.seats.map((seat) => ({ section: order.section, seat })));
    this.receipts = [
      receipt,
      ...this.receipts.filter(({ state }, i) => i < RECEIPTS_KEPT || state === "waiting"),
    ];
    this.changed();
    let quietSinceMs = Infinity;
    const isUnderWay = async ({ state }: NoOutcome) => {
      await this.#showFromAccount(receipt);
      quietSinceMs = receipt.state === "waiting" ? Infinity : Math.min(quietSinceMs, performance.now());
      return performance.now() - quietSinceMs < (state === "pending" ? LISTEN_ON_MS : 0);
    };
    const onStored = ({ id }: Call): void => {
      this.#followed.add(toHex(id));
      receipt.isUnsent = false;
      onSigned?.();
    };
    for (;;) {
      try {
        const answer = await send({ ...FOR_EVER, isUnderWay, onStored });
        if (answer) this.#showAnswer(receipt, answer);
        else Object.assign(receipt, { state: "unknown", text: whenLeft(this.venue, order), chartHeight: 0 });
        break;
      } catch (error) {
        if (error instanceof DOMException && receipt.isUnsent) {
          Object.assign(receipt, { state: "refused", text: NOT_STORED, chartHeight: 0 });
          break;
        }
        if (!(error instanceof NoOutcome)) {
          // The page is at fault, and the call may have been sent.
          const text = `Unknown: this page failed (${(error as Error).message}). Reload it to see what happened.`;
          Object.assign(receipt, { state: "unknown", text, chartHeight: 0 });
          break;
        }
        if (error.rejection?.kind === "NonceUsed") break;
        receipt.text = whileUnknown(this.venue, order, error);
        this.changed();
        await new Promise((wake) => setTimeout(wake, RESEND_AFTER_MS));
        send = (options) => this.#resend(order, error.call, options);
      }
    }
    this.changed();
  }

  #showAnswer(receipt: Receipt, answer: Answer): void {
    const { order } = receipt;
    receipt.state = answer.kind === "replied" ? "done" : "refused";
    receipt.text = whenAnswered(this.venue, order, answer);
    receipt.stamp = answer.stamp;
    if (order.op !== "hold" && order.op !== "release") this.#notes?.addAnswer(receipt.text);
    receipt.isUndone = answer.kind === "refused" && answer.refusal === "Undone";
    receipt.isTaken =
      answer.kind === "refused" && (answer.refusal === "Taken" || typeof answer.refusal === "object");
    receipt.chartHeight =
      order.op === "hold" || order.op === "release" ? answer.stamp.height : sectionStepHeight(answer);
    if (answer.kind === "replied") receipt.claim = this.#claimAfter(order, answer.stamp);
    if (answer.kind === "replied") this.#noteHolds(receipt);
    // The section may be on another subnet, and no later look at it may be from before this sale.
    if (order.op !== "topup") this.#client.see(this.venue.section(order.section).subnet, receipt.chartHeight);
  }

  /** No outcome of the call can be found. This read is no older than the one that proved its nonce to be used. */
  async #showFromAccount(receipt: Receipt): Promise<void> {
    const { wallet, user } = this;
    const { values } = await wallet.read(
      [wallet.entry("accounts", user), wallet.entry("giving", user)],
      FOR_EVER,
    );
    // The verdict has come meanwhile.
    if (receipt.stamp) return;
    Object.assign(receipt, whenUnrecorded(this.venue, receipt.order, ...values));
    if (receipt.state === "unknown" && this.#isKeyShared?.()) receipt.text += ` ${OTHER_BROWSER}`;
    receipt.chartHeight = receipt.state === "waiting" ? Infinity : 0;
    this.changed();
  }

  #claimAfter(order: Order, { timeUs }: Stamp): Claim | undefined {
    if (order.op === "hold")
      return { holder: this.#holder, untilUs: timeUs + 1000 * this.venue.world.hold_ms };
    if (order.op === "buy") return { user: this.user };
    if (order.op === "give") return { user: order.to };
  }

  #claimOn(seat: number): Claim | undefined {
    const newest = this.#aheadOfChart(this.section, seat).sort((a, b) => b.chartHeight - a.chartHeight)[0];
    return newest?.claim ?? this.chart.value?.get(seat);
  }

  /** The receipts for this seat whose outcomes the chart does not show yet. */
  #aheadOfChart(section: number, seat: number): Receipt[] {
    const height = section === this.section ? (this.chart.stamp?.height ?? 0) : Number.MAX_SAFE_INTEGER;
    return this.receipts.filter(
      ({ order, chartHeight }) =>
        chartHeight > height &&
        order.op !== "topup" &&
        order.section === section &&
        order.seats.includes(seat),
    );
  }

  get #holder(): string {
    return toHex(this.#client.publicKey.subarray(0, 16));
  }

  #sectionCell(section: number): Cell<Section> {
    return new Cell(this.#client, this.venue.section(section), Section, this.venue.options.section);
  }
}
