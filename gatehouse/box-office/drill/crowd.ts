// Buyers without pages. Each remembers what it was told, so that the event's books can be held to that.

import assert from "node:assert/strict";
import { setTimeout as sleep } from "node:timers/promises";
import { toHex, Unanswered } from "@tessellate/client";
import pMap from "p-map";
import { DECLINED_ENDING } from "../command/mock-provider.ts";
import type { Buyer } from "../shared/buyer.ts";
import { readCode } from "../shared/codes.ts";
import { placeOf, turnMs } from "../shared/draw.ts";
import {
  explain,
  msOf,
  type Draw,
  type Order,
  type Refusal,
  type Section,
  type Terms,
} from "../shared/event.ts";
import type { Session } from "../shared/session.ts";
import type { Organiser } from "./organiser.ts";

const AT_ONCE = 64;
const POLL_MS = 100;
/** Half of the crowd wants these first seats, which leaves the back rows to the pages. */
const WANTED_SEATS = 24;
const DECLINED_EVERY = 10;

interface Member {
  buyer: Buyer;
  number: number;
  isDeclined: boolean;
  order?: Order;
}

export class Crowd {
  members: Member[] = [];
  /** By step, the wait of each who took it. */
  readonly waitsMs: Record<string, number[]> = {};
  /** Whether one client polls for all. A large crowd's own checks would take all of this thread, which the provider is on too. */
  sharesPolling = true;
  #watcher?: Session;

  constructor(private readonly organiser: Organiser) {}

  get paid(): Required<Member>[] {
    return this.members.filter((it): it is Required<Member> => it.order?.payment === "Paid");
  }

  async join(count: number): Promise<void> {
    const join = async (index: number): Promise<Member> => {
      const isDeclined = index % DECLINED_EVERY === 3;
      const contact = { name: `Buyer ${index}`, email: `planted-${index}@example.org` };
      return {
        ...(await this.#timed("join", () =>
          this.organiser.join(`5${index}${isDeclined ? DECLINED_ENDING : 4444}`, contact),
        )),
        isDeclined,
      };
    };
    this.members = await pMap(Array(count).keys(), join, { concurrency: AT_ONCE });
  }

  /** Each tries a little before its turn, and goes on trying. */
  async buy(terms: Terms, sections: Section[], draw: Draw): Promise<void> {
    const queue = this.members
      .map((it) => ({ it, turn: turnMs(draw, placeOf(draw, it.number), terms) }))
      .sort((a, b) => a.turn - b.turn);
    const buy = async ({ it, turn }: (typeof queue)[number]): Promise<void> => {
      await sleep(turn - 500 - Date.now());
      const party = Array.from(
        { length: 1 + (it.number % 3) },
        (_, index) => (7 * it.number + index) % WANTED_SEATS,
      );
      for (let section = it.number % 2; ;) {
        const began = performance.now();
        const refusal = await refusalOf(
          it.buyer.order(
            0,
            section,
            sections[section].price,
            party.map((seat) => (section ? null : seat)),
          ),
          ["NotYourTurn", ...(section ? [] : ["Taken" as const])],
        );
        if (refusal === "Taken") section = 1;
        if (refusal) continue;
        it.order = await this.#timed(
          "order and pay",
          () => this.#orderOnce(it, (order) => order.payment !== "Pending"),
          began,
        );
        break;
      }
      assert(msOf(it.order.time_us) >= turn, `buyer ${it.number} bought before its turn`);
      assert.equal(it.order.payment, it.isDeclined ? "Declined" : "Paid");
      it.buyer.session.cell.client.disconnect();
    };
    await pMap(queue, buy, { concurrency: AT_ONCE });
  }

  /** Every fifth returns its first ticket. Resolves with the sum. */
  async returnSome(): Promise<number> {
    const giveBack = async (it: Required<Member>): Promise<number> => {
      await it.buyer.call("refund", { buyer: it.number, number: 0, ticket: 0 });
      it.order = await this.#orderOnce(it, (order) => order.tickets[0].refund === "Refunded");
      it.buyer.session.cell.client.disconnect();
      return it.order.price;
    };
    return sum(
      await pMap(
        this.paid.filter((it) => it.number % 5 === 0),
        (it) => this.#timed("refund", () => giveBack(it)),
        { concurrency: AT_ONCE },
      ),
    );
  }

  /** Shows every ticket at two gates at once. Resolves with how many got in. */
  async enter(): Promise<number> {
    const gates: Session[] = [this.organiser.device(), this.organiser.device()];
    for (const [index, gate] of gates.entries())
      await this.organiser.run("add-gate", toHex(gate.key), `Lane ${index}`);
    const tickets = this.paid.flatMap(({ buyer, number, order }) =>
      order.tickets.map(({ refund }, index) => ({ code: readCode(buyer.code(number, 0, index))!, refund })),
    );
    const show = async ({ code, refund }: (typeof tickets)[number]): Promise<number> => {
      const outcomes = await Promise.all(
        gates.map((gate) => this.#timed("admit", () => gate.call("admit", { code }))),
      );
      const admissions = outcomes.filter((it) => it.kind === "replied").length;
      assert.equal(admissions, refund ? 0 : 1, `ticket ${code.ticket} of buyer ${code.buyer}`);
      return admissions;
    };
    return sum(await pMap(tickets, show, { concurrency: AT_ONCE / 2 }));
  }

  async #orderOnce({ buyer, number }: Member, isReady: (order: Order) => boolean): Promise<Order> {
    let height = 0;
    const readUntil = ({ cell }: Session, holds: (order: Order) => boolean): Promise<Order> =>
      until(`the order of buyer ${number}`, async () => {
        cell.client.see(cell.id.subnet, height);
        const {
          values: [order],
          stamp,
        } = await cell.read([cell.entry("orders", [number, 0])]);
        assert(order, `buyer ${number} has lost a saved order`);
        height = stamp.height;
        return holds(order) && order;
      });
    if (!this.sharesPolling) return readUntil(buyer.session, isReady);
    await readUntil(buyer.session, () => true);
    return readUntil((this.#watcher ??= this.organiser.device()), isReady);
  }

  async #timed<T>(step: string, work: () => Promise<T>, began = performance.now()): Promise<T> {
    const result = await work();
    (this.waitsMs[step] ??= []).push(performance.now() - began);
    return result;
  }
}

export function sum(numbers: number[]): number {
  return numbers.reduce((a, b) => a + b, 0);
}

/** Asks until it gets something, for ten minutes at most. */
export async function until<T>(what: string, ask: () => Promise<T | undefined | false>): Promise<T> {
  for (const end = Date.now() + 600_000; Date.now() < end; await sleep(POLL_MS)) {
    const found = await ask().catch((error) =>
      error instanceof Unanswered ? undefined : Promise.reject(error),
    );
    if (found) return found;
  }
  throw new Error(`waited in vain for ${what}`);
}

function refusalOf(call: Promise<unknown>, expected: Refusal[]): Promise<Refusal | undefined> {
  return call.then(
    () => undefined,
    (error: Error) => expected.find((it) => explain(it) === error.message) ?? Promise.reject(error),
  );
}
