// A request to a shop's own server, which a passing failure does not end. The box office's pages use it too.

const WAIT_MS_MAX = 60_000;
const FIRST_PAUSE_MS = 250;
/** A request may be lost without a sign. Each try has twice as long as the last that ran out, in case the server is only slow. */
const FIRST_TRY_MS = 8_000;

/** A proxy's 408 or 429 says nothing of the request, whose earlier try may have arrived. */
export function isRefusal(status: number): boolean {
  return status >= 400 && status < 500 && status !== 408 && status !== 429;
}

/** Repeats the request until `judge` throws or gives something for its answer. Resolves with nothing if a minute passes first. */
export async function fetchPatiently<T>(
  url: string,
  request: RequestInit | undefined,
  judge: (status: number, text: string) => T | undefined,
): Promise<T | undefined> {
  const endMs = performance.now() + WAIT_MS_MAX;
  const leftMs = (): number => Math.max(0, Math.ceil(endMs - performance.now()));
  for (let [pauseMs, tryMs] = [FIRST_PAUSE_MS, FIRST_TRY_MS]; leftMs() > 0; pauseMs *= 1.5) {
    const signal = AbortSignal.timeout(Math.min(tryMs, leftMs()));
    const response = await fetch(url, { ...request, signal }).catch(() => undefined);
    const text = await response?.text().catch(() => undefined);
    const answer = text === undefined ? undefined : judge(response!.status, text);
    if (answer !== undefined) return answer;
    if (signal.aborted) tryMs *= 2;
    const askedMs = response ? pauseAskedBy(response.headers) : 0;
    const sleepMs = Math.min(askedMs + pauseMs * (0.5 + Math.random()), leftMs());
    await new Promise((wake) => setTimeout(wake, sleepMs));
  }
}

/** In ms. A date counts from the answer's own, since the device's may be wrong. */
export function pauseAskedBy(headers: Headers): number {
  const asked = headers.get("retry-after") ?? "";
  if (/^\d+$/.test(asked)) return 1000 * Number(asked);
  return Math.max(0, Date.parse(asked) - (Date.parse(headers.get("date") ?? "") || Date.now())) || 0;
}

/** A proxy or a captive portal may answer with anything. */
export function parseIfJson<T>(text: string): T | undefined {
  try {
    return JSON.parse(text);
  } catch {
    return undefined;
  }
}
