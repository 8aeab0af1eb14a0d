// How long a source may be silent, and how large a page may be. See docs/design/client-policy.md.
//
// **`limits.overdue`.** A request is *overdue* when its source has been silent for too long. An answer that
// has arrived and is still being verified is not silence, for up to 1.5 s.
//
// | Waiting for | ms | Counted from |
// |---|---|---|
// | a connection to open | 200 | its dial |
// | a read, or a subscription's first update | 160 | when it was written to an open connection |
// | a page of a retained height | 1,000 | the same |
// | a call's first verdict | 350 | the same |
// | a call's last verdict | 1,000 | a verified `Accepted` |
// | a subscription's next update | 2,500 | the last one that was fresh |
//
// A slow source must not be able to buy itself time, so the limits grow only by the rules below.
//
// **`limits.distance`.** The application gives the round trip to a server that it trusts; the storefront
// times its own page. Three times its excess over 30 ms is added to every limit.
//
// **`limits.slowness`.** When a request is answered, or a connection opens, while another source is still
// awaited, the limit for its kind becomes 1.5 times the shorter wait. The excess over the table is the *lag*,
// of at most 4 s. The lag of a connection or a read counts for every kind. An answer from one source alone
// can only lower the lag of its kind, and that of a connection.
//
// **`limits.own-delay`.** If a request has no connection, and its timer fires 15 ms late or more, the client
// itself is slow. The request then dials nothing for 12 times that lateness, within its first 4 s.
//
// **`limits.bytes`.** Every range is asked for with a limit of bytes, which starts at 16 KiB. Each answer of
// at least that size measures the link's rate, and the limit becomes the power of two that takes up to
// 300 ms, from 16 to 128 KiB, rising at most fourfold. The time for such a page is added to the limits for
// reads. A page is not overdue while other large answers are arriving, for up to 4 s.

/** Rule `limits.overdue`. These suit a round trip of 30 ms. */
const SILENCE_MS = { connect: 200, read: 160, page: 1000, call: 350, accepted: 1000, update: 2500 };
const USUAL_ROUND_TRIP_MS = 30;
/** TCP, TLS and WebSocket take a round trip each. */
const HANDSHAKES = 3;
const EXTRA_MS_MAX = 2000;
const LAG_MS_MAX = 4000;
const PAGE_MS = 300;
const PAGE_BYTES = { first: 16 * 1024, max: 128 * 1024, growthMax: 4 };

/** Rule `limits.own-delay`. The last keeps the first dial after a partition within 5 s of its end. */
const [LATENESS_MS_MIN, LATENESS_FACTOR, PUT_OFF_MS_MAX] = [15, 12, 4000];

/**
 * Rule `limits.own-delay`. How much longer a request waits for its connection, if its timer has fired this late. Each step of
 * the handshakes has waited as long for this client, and another dial would only give it more to do.
 */
export function allowanceForOwnDelayMs(latenessMs: number, waitedMs: number): number {
  return latenessMs < LATENESS_MS_MIN ? 0 : clamp(LATENESS_FACTOR * latenessMs, 0, PUT_OFF_MS_MAX - waitedMs);
}

/** What a request waits for. */
export type Awaited = keyof typeof SILENCE_MS;

/** The limits of one client. They grow only on evidence that one source cannot forge, or by a bounded amount. */
export class Limits {
  /** Rule `limits.bytes`. It is a power of two, so that a gateway can share one answer between clients. */
  pageBytes = PAGE_BYTES.first;
  /** When the last large page arrived. */
  busyAtMs = -Infinity;
  readonly #distanceMs: number;
  readonly #lagsMs: Partial<Record<Awaited, number>> = {};
  /** How long a full page is expected to be on the wire. */
  #transferMs = 0;
  #handshakesMs = Infinity;

  /** Rule `limits.distance`. */
  constructor(roundTripMs = USUAL_ROUND_TRIP_MS) {
    this.#distanceMs = HANDSHAKES * clamp(roundTripMs - USUAL_ROUND_TRIP_MS, 0, EXTRA_MS_MAX);
  }

  silenceMs(awaited: Awaited): number {
    const transferMs = awaited === "read" || awaited === "page" ? this.#transferMs : 0;
    return SILENCE_MS[awaited] + this.#distanceMs + (this.#lagsMs[awaited] ?? 0) + transferMs;
  }

  /** Rule `limits.slowness`. One source answered after `waitMs`, and another, if one was asked, had been silent for `otherWaitMs`. */
  noteAnswer(awaited: Awaited, waitMs: number, otherWaitMs?: number): void {
    const lagFor = (ms: number) => clamp(1.5 * ms - SILENCE_MS[awaited] - this.#distanceMs, 0, LAG_MS_MAX);
    const lagMs =
      otherWaitMs === undefined
        ? Math.min(lagFor(waitMs), this.#lagsMs[awaited] ?? 0)
        : lagFor(Math.min(waitMs, otherWaitMs));
    this.#lagsMs[awaited] = lagMs;
    // Handshakes and reads wait only for the sources themselves. No request waits for less, and a handshake for no more.
    if (otherWaitMs !== undefined && (awaited === "connect" || awaited === "read"))
      for (const kind of Object.keys(SILENCE_MS) as Awaited[])
        this.#lagsMs[kind] = Math.max(lagMs, this.#lagsMs[kind] ?? 0);
    this.#lagsMs.connect = Math.min(lagMs, this.#lagsMs.connect ?? 0);
  }

  noteHandshakes(ms: number): void {
    this.#handshakesMs = Math.min(ms, this.#handshakesMs);
  }

  /** Rule `limits.bytes`. A verified answer showed this many bytes, `waitMs` after it was asked for. Small ones say nothing. */
  notePage(bytes: number, waitMs: number): void {
    if (bytes < PAGE_BYTES.first) return;
    const bytesPerMs = bytes / Math.max(1, waitMs - this.#handshakesMs / HANDSHAKES);
    const fitting = 2 ** Math.floor(Math.log2(bytesPerMs * PAGE_MS));
    const most = Math.min(PAGE_BYTES.max, this.pageBytes * PAGE_BYTES.growthMax);
    this.pageBytes = clamp(fitting, PAGE_BYTES.first, most);
    this.#transferMs = Math.min(this.pageBytes / bytesPerMs, EXTRA_MS_MAX);
    this.busyAtMs = performance.now();
  }
}

function clamp(value: number, least: number, most: number): number {
  return Math.max(least, Math.min(value, most));
}
