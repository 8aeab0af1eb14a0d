// What a buyer can ask for, and the words for how it went.

import type { Outcome } from "@tessellate/client";
import type { Wallet } from "./cells/wallet.ts";
import type { Venue } from "./venue.ts";

export type Order =
  | { op: "hold" | "release" | "buy"; section: number; seats: number[] }
  | { op: "give"; section: number; seats: number[]; to: number }
  | { op: "topup"; amount: bigint };

export type Answer = Outcome<unknown, Wallet["calls"]["buy"]["refusal"]>;

export function whileWaiting(venue: Venue, order: Order): string {
  if (order.op === "topup") return `Adding £${order.amount}…`;
  const doing = { hold: "Holding", release: "Releasing", buy: "Buying", give: "Giving away" }[order.op];
  return `${doing} ${venue.seatNames(...order.seats)}…`;
}

export function whenAnswered(venue: Venue, order: Order, answer: Answer): string {
  if (answer.kind === "failed") {
    return answer.failure === "Busy"
      ? "That part of the shop is too busy just now. Nothing changed; try again shortly."
      : `The shop could not do that (${answer.failure}). Nothing changed.`;
  }
  if (order.op === "topup")
    return answer.kind === "replied" ? `Added £${order.amount}.` : "The money was not added.";

  const seats = venue.seatNames(...order.seats);
  if (answer.kind === "replied") {
    if (order.op === "give") return `Gave ${seats} to buyer ${order.to}.`;
    return `${{ hold: "Held", release: "Released", buy: "Bought" }[order.op]} ${seats}.`;
  }
  if (typeof answer.refusal === "object")
    return `Taken: someone else got ${seats} first. Your money is back.`;
  const unknownBuyer = order.op === "give" && `There is no buyer ${order.to}. The ticket is still yours.`;
  return {
    Taken: `Taken: someone else got ${seats} first.`,
    Limit: `A buyer may have ${venue.world.limit} seats at most.`,
    Funds: `There is not enough money for ${seats}. Top up and try again.`,
    NotOwner: `${seats} is not yours to give.`,
    Forbidden: "This browser's key does not open that account.",
    Invalid: unknownBuyer || "There is no such seat.",
    Undone: unknownBuyer || "That could not be finished, so it was undone.",
  }[answer.refusal];
}

/** The height at which the section took its step of a buy or give, which is the second of the answer's stamps. */
export function sectionStepHeight(answer: Answer): number {
  const refunded = answer.kind === "refused" && typeof answer.refusal === "object" && answer.refusal.Refunded;
  const stamps = answer.kind === "replied" ? answer.reply : refunded;
  return Array.isArray(stamps) ? Number(stamps[1].height) : 0;
}
