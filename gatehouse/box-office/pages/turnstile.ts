// One gate's checks. Only a certified reply ever shows as an admission.

import { readCode } from "../shared/codes.ts";
import type { EventCell } from "../shared/event-cell.ts";
import { msOf, placeName, when, type Section, type Terms } from "../shared/event.ts";
import type { Session } from "../shared/session.ts";
import { redraw } from "./device.ts";

/** An admission shows for this long, so that it is never taken for the next person's. Meanwhile the camera ignores that code. */
const SHOWN_MS = 3_000;

type NoEntry = EventCell["calls"]["admit"]["refusal"];

export interface Signal {
  state: "ready" | "checking" | "admit" | "refuse" | "unknown";
  headline: string;
  detail: string;
}

const READY: Signal = { state: "ready", headline: "Ready", detail: "Scan the next ticket." };
const REFUSALS: Record<Extract<NoEntry, string>, [string, string]> = {
  NotAGate: ["Not a gate", "The organiser has removed this device."],
  Cancelled: ["Cancelled", "The event has been cancelled."],
  Unknown: ["Not a ticket", "This is no paid ticket for this event."],
  WrongCode: ["Wrong code", "Ask to see the ticket on the device that the buyer signed in on last."],
  Refunded: ["Refunded", "This ticket has been returned."],
};

export class Turnstile {
  signal: Signal = READY;
  admitted = 0;
  #last = { text: "", untilMs: 0 };

  constructor(
    private readonly session: Session,
    private readonly event: () => { terms: Terms; sections: Map<number, Section> },
  ) {}

  sawInCamera(text: string): void {
    if (text !== this.#last.text || performance.now() > this.#last.untilMs) void this.check(text);
  }

  async check(text: string): Promise<void> {
    if (this.signal.state === "checking") return;
    this.#show({ state: "checking", headline: "Wait", detail: "Checking with the network…" });
    const signal = await this.#verdict(text).catch(({ message }: Error): Signal => ({
      state: "unknown",
      headline: "Scan again",
      detail: message,
    }));
    this.#last = { text, untilMs: performance.now() + SHOWN_MS };
    this.#show(signal);
    navigator.vibrate?.(signal.state === "admit" ? 60 : [200, 80, 200]);
    if (signal.state !== "admit") return;
    this.admitted++;
    setTimeout(() => this.signal === signal && this.#show(READY), SHOWN_MS);
  }

  async #verdict(text: string): Promise<Signal> {
    const code = readCode(text);
    const outcome = code && (await this.session.call("admit", { code }));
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

  #show(signal: Signal): void {
    this.signal = signal;
    redraw();
  }
}
