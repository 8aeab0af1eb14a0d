// **`dials.firefox`.** Firefox delays a WebSocket to an address at which the last ones failed. The
// delay starts under 0.4 s and grows by half with each failure, up to 60 s, so after an outage it would outlast the outage.
// Plain requests have none.
//
// So in Firefox, after three failures in a row, a dial begins with a plain `HEAD` request, and opens the
// socket only if the source answers that. A page's `connect-src` should allow both. If it allows only
// sockets, the client still tries those each minute.

/** Firefox's delay is then at most 0.9 s. */
const FAILURES_MAX = 3;
/** Firefox forgets an address a minute after its last delay has ended. */
const REMEMBERED_MS = 62_000;

/** Counts the failures that the browser holds against each source. */
export class DialPenalties {
  readonly #failures = new Map<string, { count: number; lastMs: number }>();

  constructor(private readonly isPenalized: () => boolean) {}

  /** Whether a plain request must reach the source first. That need lapses, since a page may be forbidden such requests. */
  needsRequest(url: string): boolean {
    return this.isPenalized() && this.#count(url) >= FAILURES_MAX;
  }

  noteFailed(url: string): void {
    this.#failures.set(url, { count: this.#count(url) + 1, lastMs: performance.now() });
  }

  noteOpened(url: string): void {
    this.#failures.delete(url);
  }

  #count(url: string): number {
    const failures = this.#failures.get(url);
    return failures && performance.now() - failures.lastMs < REMEMBERED_MS ? failures.count : 0;
  }
}

/** Shared by a page's clients, as the browser's own count is. */
export const dialPenalties: DialPenalties = new DialPenalties(
  (): boolean => globalThis.navigator?.userAgent?.includes("Firefox/") ?? false,
);
