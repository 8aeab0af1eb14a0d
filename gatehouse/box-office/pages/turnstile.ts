// One gate's checks. Only a certified reply ever shows as an admission, and each verdict is kept with the scan that it answers.

import type { Call } from "@tessellate/client";
import { readCode, writeCode, type Code } from "../shared/codes.ts";
import type { EventCell } from "../shared/event-cell.ts";
import { msOf, placeName, when, type Section, type Terms } from "../shared/event.ts";
import type { Answer, Session } from "../shared/session.ts";
import { redraw } from "./device.ts";

/** An admission shows for this long, so that it is never taken for the next person's. Meanwhile the camera ignores that code. */
const SHOWN_MS = 3_000;
/** A scan that another has followed is listed until its verdict is this old. */
const LISTED_MS = 60_000;

type NoEntry = EventCell["calls"]["admit"]["refusal"];

export interface Signal {
  state: "ready" | "checking" | "admit" | "refuse" | "unknown";
  headline: string;
  detail: string;
}

export interface Scan {
  /** A code is in its one standard spelling. */
  text: string;
  code?: Code;
  signal: Signal;
  /** When the verdict came. */
  endedMs?: number;
}

const CHECKING: Signal = { state: "checking", headline: "Wait", detail: "Checking with the network…" };
const READY: Signal = { state: "ready", headline: "Ready", detail: "Scan the next ticket." };
const REFUSALS: Record<Extract<NoEntry, string>, [string, string]> = {
  NotAGate: ["Not a gate", "The organiser has removed this device."],
  Cancelled: ["Cancelled", "The event has been cancelled."],
  Unknown: ["Not a ticket", "This is no paid ticket for this event."],
  WrongCode: ["Wrong code", "Ask to see the ticket on the device that the buyer signed in on last."],
  Refunded: ["Refunded", "This ticket has been returned."],
};

export class Turnstile {
  admitted = 0;
  /** Newest first. */
  #scans: Scan[] = [];

  constructor(
    private readonly session: Session,
    private readonly event: () => { terms: Terms; sections: Map<number, Section> },
  ) {
    this.#takeUpStoredScans();
  }

  /** Those that a reload or another tab has left may still use their tickets, and this page's next scan would send them. */
  #takeUpStoredScans(): void {
    const codeIn = ({ args, argsType }: Call): Code =>
      this.session.cell.decodeArgs("admit", args, argsType).code;
    for (const { call, answer } of this.session.resume((it) => !this.#underWay(writeCode(codeIn(it))))) {
      const code = codeIn(call);
      void this.#follow(
        { text: writeCode(code), code, signal: CHECKING },
        answer as Promise<Answer<"admit">>,
      );
    }
  }

  #underWay(text: string): Scan | undefined {
    return this.#scans.find((it) => it.text === text && it.endedMs === undefined);
  }

  /** It is always about the newest scan. */
  get signal(): Signal {
    const [last] = this.#scans;
    return !last || (last.signal.state === "admit" && ageMs(last) >= SHOWN_MS) ? READY : last.signal;
  }

  get earlier(): Scan[] {
    return this.#scans.slice(1).filter((it) => ageMs(it) < LISTED_MS);
  }

  sawInCamera(seen: string): void {
    const [last] = this.#scans;
    if (spelt(seen) !== last?.text || ageMs(last) > SHOWN_MS) this.check(seen);
  }

  /** A code that is being checked is not sent again, since the second answer would be "Already used". */
  check(typed: string): void {
    const [code, text] = [readCode(typed), spelt(typed)];
    this.#takeUpStoredScans();
    const underWay = this.#underWay(text);
    if (underWay) this.#putFirst(underWay);
    else void this.#follow({ text, code, signal: CHECKING }, code && this.session.call("admit", { code }));
  }

  async #follow(scan: Scan, answer: Promise<Answer<"admit">> | undefined): Promise<void> {
    this.#putFirst(scan);
    scan.signal = await this.#verdict(answer).catch(({ message }: Error): Signal => ({
      state: "unknown",
      headline: "Scan again",
      detail: message,
    }));
    scan.endedMs = performance.now();
    if (scan.signal.state === "admit") this.admitted++;
    if (scan === this.#scans[0]) navigator.vibrate?.(scan.signal.state === "admit" ? 60 : [200, 80, 200]);
    redraw();
  }

  #putFirst(scan: Scan): void {
    this.#scans = [scan, ...this.#scans.filter((it) => it !== scan && ageMs(it) < LISTED_MS)];
    redraw();
  }

  async #verdict(answer: Promise<Answer<"admit">> | undefined): Promise<Signal> {
    const outcome = await answer;
    if (outcome?.kind !== "replied") return this.#refusal(outcome?.refusal ?? "Unknown");
    const section = this.event().sections.get(outcome.reply[0]);
    return {
      state: "admit",
      headline: "Admit",
      detail: section ? `${section.name} · ${placeName(section, outcome.reply[1])}` : "",
    };
  }

  #refusal(why: NoEntry): Signal {
    if (typeof why === "string")
      return { state: "refuse", headline: REFUSALS[why][0], detail: REFUSALS[why][1] };
    const { gate, time_us } = why.Used;
    const seconds = Math.max(0, Math.round((this.session.nowMs() - msOf(time_us)) / 1000));
    return {
      state: "refuse",
      headline: "Already used",
      detail: `At ${gate}, ${seconds < 120 ? `${seconds} s ago` : when(time_us, this.event().terms)}`,
    };
  }
}

/** Of the verdict. It is 0 until there is one. */
function ageMs({ endedMs }: Scan): number {
  return endedMs === undefined ? 0 : performance.now() - endedMs;
}

function spelt(typed: string): string {
  const code = readCode(typed);
  return code ? writeCode(code) : typed;
}
