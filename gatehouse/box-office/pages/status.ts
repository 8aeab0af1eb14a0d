// What the buyer's page is doing, and what came of it. Tasks run one at a time, and none hides another's result.

import { Unknown } from "../shared/buyer.ts";

const DONE_SHOWN_MS = 8_000;

interface Result {
  state: "done" | "refused" | "unknown";
  text: string;
}

export class Status {
  /** What each task says while it runs or waits for its turn. */
  readonly #tasks: string[] = [];
  #results: Result[] = [];
  #last: Promise<void> = Promise.resolve();

  constructor(private readonly onChange: () => void) {}

  get isBusy(): boolean {
    return this.#tasks.length > 0;
  }

  get state(): Result["state"] | "waiting" | "none" {
    if (this.isBusy) return "waiting";
    const gravestFirst = ["unknown", "refused", "done"] as const;
    return gravestFirst.find((state) => this.#results.some((it) => it.state === state)) ?? "none";
  }

  get text(): string {
    return [...this.#results.map(({ text }) => text), ...this.#tasks.slice(0, 1)].join(" ");
  }

  /** What has been refused, or has ended as unknown. A restore cannot make those untrue. */
  get failures(): string[] {
    return this.#results.flatMap(({ state, text }) => (state === "done" ? [] : text));
  }

  /** Shows `doing`, and then what the work resolves with or throws. */
  run(doing: string, work: () => Promise<string | void>): Promise<void> {
    this.#tasks.push(doing);
    this.onChange();
    return (this.#last = this.#last
      .then(work)
      .then(
        (text) => void (text && this.tell("done", text)),
        (error: Error) =>
          this.tell(
            error instanceof Unknown ? "unknown" : "refused",
            error.name === "NotAllowedError" ? "No passkey was used, so nothing changed." : error.message,
          ),
      )
      .then(() => (this.#tasks.shift(), this.onChange())));
  }

  tell(state: Result["state"], text: string): void {
    const result = { state, text };
    this.#results = [...this.#results.filter((it) => it.text !== text), result];
    if (state === "done")
      setTimeout(() => (this.#results = this.#results.filter((it) => it !== result)), DONE_SHOWN_MS);
  }

  /** For when the buyer has moved on. A result stays while a task runs, since it cannot be closed until then. */
  clear(): void {
    if (!this.isBusy) this.#results = [];
  }
}
