// One gate's checks. Only a certified reply ever shows as an admission, and each verdict is kept with the scan that it answers.

import { toHex, type Call } from "@tessellate/client";
import { readCode, writeCode, type Code } from "../shared/codes.ts";
import type { EventCell } from "../shared/event-cell.ts";
import { msOf, placeName, when, type Section, type Terms } from "../shared/event.ts";
import type { Answer, Session } from "../shared/session.ts";

/** An admission shows for this long, so that it is never taken for the next person's. The camera checks a code again only once it has been out of view for as long. */
const SHOWN_MS = 3_000;
/** A code that the camera has lacked for this long may have come back in another's hand. A shorter gap is a frame that could not be read. */
const GONE_MS = 400;
/** A scan is listed until another is made when its verdict is this old. So no verdict goes while nobody is at the gate. */
const LISTED_MS = 60_000;
/** The ids of this tab's calls that have no verdict yet. It is in `sessionStorage`, which outlasts a reload, and which tabs do not share. */
const OWN_CALLS_ITEM = "gatehouse.scans";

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
  callId?: string;
  /** Whether it was made in this tab. Any other is only listed, since its "Admit" is for someone in another lane. */
  isOwn: boolean;
  signal: Signal;
  /** When the verdict came. */
  endedMs?: number;
}

const CHECKING: Signal = { state: "checking", headline: "Wait", detail: "Checking with the network…" };
const READY: Signal = { state: "ready", headline: "Ready", detail: "Scan the next ticket." };
const REPEATED: Signal = {
  state: "unknown",
  headline: "Scanned already",
  detail: "This code has had its scan, and admits nobody else. Its verdict is listed below.",
};
const CANCELLED: Signal = {
  state: "refuse",
  headline: "Cancelled",
  detail: "The event has been cancelled. Admit nobody.",
};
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
  /** The codes that the camera has seen of late, each with the time of its last frame, and that of the first to lack it since. */
  readonly #inView = new Map<string, { seenMs: number; goneMs?: number }>();
  /** Whether the camera has seen an earlier scan's code since the last scan, or an admitted code that had left it. The last verdict is then only listed, since someone else may be at the gate. */
  #isRepeat = false;

  constructor(
    private readonly session: Session,
    private readonly event: () => { terms: Terms; sections: Map<number, Section>; isCancelled: boolean },
    private readonly redraw: () => void,
  ) {
    this.#takeUpStoredScans();
  }

  /** Those that a reload or another tab has left may still use their tickets, and this page's next scan would send them. */
  #takeUpStoredScans(): void {
    for (const call of this.session.leftCalls()) {
      const { code } = this.session.cell.decodeArgs("admit", call.args, call.argsType);
      const callId = toHex(call.id);
      const isOwn = !!sessionStorage.getItem(OWN_CALLS_ITEM)?.includes(callId);
      void this.#follow(
        { text: writeCode(code), code, callId, isOwn, signal: CHECKING },
        this.session.resume(call) as Promise<Answer<"admit">>,
      );
    }
  }

  get #last(): Scan | undefined {
    return this.#scans.find((it) => it.isOwn);
  }

  /** This tab's newest scan, unless its admission has been shown for long enough, or another code has followed it. */
  get #shown(): Scan | undefined {
    if (this.#isRepeat) return undefined;
    const last = this.#last;
    return last?.signal.state === "admit" && ageMs(last) >= SHOWN_MS ? undefined : last;
  }

  get signal(): Signal {
    if (this.#isRepeat) return REPEATED;
    return this.#shown?.signal ?? (this.event().isCancelled ? CANCELLED : READY);
  }

  get earlier(): Scan[] {
    const shown = this.#shown;
    return this.#scans.filter((it) => it !== shown);
  }

  /** The listed scans that have verdicts. A reload takes up only the others. */
  get ended(): Scan[] {
    return this.#scans.filter((it) => it.endedMs !== undefined);
  }

  /** For each frame, with the code that it shows, if any. A code that stays in view is one scan, unless that ends with "Scan again". */
  sawInCamera(seen: string | undefined): void {
    const [text, nowMs] = [seen && spelt(seen), performance.now()];
    for (const [other, it] of this.#inView)
      if (other !== text && nowMs - (it.goneMs ??= nowMs) > SHOWN_MS) this.#inView.delete(other);
    if (!text) return;
    const [hasStayed, scan] = [
      this.#inView.has(text),
      this.#scans.find((it) => it.isOwn && it.text === text),
    ];
    const before = this.#inView.get(text);
    const isBack = !before || (before.goneMs !== undefined && nowMs - before.seenMs >= GONE_MS);
    this.#inView.set(text, { seenMs: nowMs });
    const isSame = hasStayed || scan === this.#last;
    const isRecent = scan && isSame && ageMs(scan) <= SHOWN_MS;
    if (!isRecent && (!hasStayed || scan?.signal.state === "unknown")) this.check(text);
    else if ((scan !== this.#last || (isBack && scan?.signal.state === "admit")) && !this.#isRepeat) {
      this.#isRepeat = true;
      this.redraw();
    }
  }

  /** A code that this tab is checking is not sent again, since the second answer would be "Already used". */
  check(typed: string): void {
    const [code, text] = [readCode(typed), spelt(typed)];
    this.#isRepeat = false;
    this.#takeUpStoredScans();
    const underWay = this.#scans.find((it) => it.isOwn && it.text === text && it.endedMs === undefined);
    if (underWay) return this.#putFirst(underWay);
    const scan: Scan = { text, code, isOwn: true, signal: CHECKING };
    const onStored = ({ id }: Call): void => ((scan.callId = toHex(id)), this.#noteOwnCalls());
    void this.#follow(scan, code && this.session.call("admit", { code }, onStored));
  }

  #noteOwnCalls(): void {
    const waiting = this.#scans.filter((it) => it.isOwn && it.endedMs === undefined);
    sessionStorage.setItem(OWN_CALLS_ITEM, waiting.map((it) => it.callId).join(" "));
  }

  async #follow(scan: Scan, answer: Promise<Answer<"admit">> | undefined): Promise<void> {
    this.#putFirst(scan);
    scan.signal = await this.#verdict(answer).catch(({ message }: Error): Signal => ({
      state: "unknown",
      headline: "Scan again",
      detail: message,
    }));
    scan.endedMs = performance.now();
    this.#noteOwnCalls();
    if (scan.isOwn && scan.signal.state === "admit") this.admitted++;
    if (scan === this.#shown) navigator.vibrate?.(scan.signal.state === "admit" ? 60 : [200, 80, 200]);
    this.redraw();
  }

  #putFirst(scan: Scan): void {
    const isListed = (it: Scan): boolean => ageMs(it) < LISTED_MS || this.#inView.has(it.text);
    this.#scans = [scan, ...this.#scans.filter((it) => it !== scan && isListed(it))];
    this.redraw();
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
