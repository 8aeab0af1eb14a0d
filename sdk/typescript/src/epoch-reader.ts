// Rule `sources.members`: reading a subnet's present epoch, though any number of leavers may lie.

import { Connection } from "./connection.ts";
import { Invalid, Unanswered } from "./errors.ts";
import { keys, only } from "./keys.ts";
import type { Proof } from "./proof.ts";
import type { Context, Read } from "./reads.ts";
import type { Source } from "./sources.ts";
import { encodeCertificateRequest, encodeQuery, type Selection } from "./wire.ts";

const READ_MS = 3000;
/** No honest replica shows a state this old. The device's date may be wrong, so it is only one more reason to ask others. */
const DOUBTED_AGE_MS = 60_000;
/** Rule `sources.small`. A small network has room for more, and its clients may have no other way to the newcomers. */
const ASK_ALL_EVERY_MS = { ifSmallAndUnanswered: 10_000, otherwise: 600_000 };

/** Reads the row of a subnet's epoch, and looks for a later one if the usual sources agree on an old state, or show none. */
export class EpochReader {
  readonly #askedAllMs: number[] = [];
  /** By subnet, the replicas that a round has yet to ask, because the budget of dials cut it short. */
  readonly #unasked: Source[][] = [];

  constructor(
    private readonly context: Context,
    private readonly readAsUsual: (
      subnet: number,
      ranges: Selection[],
      options: { signal: AbortSignal },
    ) => Promise<Read>,
  ) {}

  async read(subnet: number): Promise<Uint8Array | undefined> {
    const { transport, freshness } = this.context;
    const { sources } = transport;
    const signal = AbortSignal.timeout(READ_MS);
    let newest = await this.readAsUsual(subnet, [only(keys.epoch())], { signal }).catch(() => undefined);
    const seemsOld = () =>
      !newest ||
      Date.now() - newest.stamp.timeUs / 1000 > DOUBTED_AGE_MS ||
      (newest.isStale && freshness.ageMs(newest.stamp, performance.now()) > DOUBTED_AGE_MS);
    const everyMs = ASK_ALL_EVERY_MS[sources.isSmall && !newest ? "ifSmallAndUnanswered" : "otherwise"];
    if (seemsOld() && performance.now() >= (this.#askedAllMs[subnet] ?? -Infinity) + everyMs) {
      this.#askedAllMs[subnet] = Infinity;
      const unasked = this.#unasked[subnet]?.length ? this.#unasked[subnet] : [...sources.replicas(subnet)];
      // One that has a connection is known to run.
      unasked.sort((a, b) => Number(transport.isOpen(b)) - Number(transport.isOpen(a)));
      // A stall or a crowd leaves every client unanswered at once.
      const mayDial = () => sources.isSmall || newest !== undefined || transport.trySpendDial();
      while (unasked.length > 0 && seemsOld() && mayDial()) {
        const read = await this.#readFrom(unasked.shift()!.url, subnet).catch(() => undefined);
        if (read && read.stamp.height > (newest?.stamp.height ?? 0)) newest = read;
      }
      this.#unasked[subnet] = unasked;
      this.#askedAllMs[subnet] = unasked.length > 0 && seemsOld() ? -Infinity : performance.now();
    }
    if (!seemsOld()) this.#unasked[subnet] = [];
    if (!newest) throw new Unanswered(subnet);
    return newest.pages[0].entries[0]?.value;
  }

  /** Afterwards the client takes no lower height from anyone, so it drops its connections to leavers. */
  async #readFrom(url: string, subnet: number): Promise<Read> {
    const { verifier, memory, freshness, transport } = this.context;
    const range = { ...only(keys.epoch()), bytes: transport.limits.pageBytes };
    const proof = await converse(url, async (ask) => {
      const newest = await ask(encodeQuery(0, subnet, "Newest", memory.seen(subnet), [range]));
      if (newest) return newest;
      // Rule `epoch.leavers`. A leaver's last state names those who came after it. It proves only that row, asked for with no limit.
      const last = await ask(encodeCertificateRequest(0));
      return last && ask(encodeQuery(0, subnet, "Exactly", last.claim.height, [only(keys.epoch())]));
    });
    if (!proof) throw new Unanswered(subnet);
    const { stamp, witness } = await verifier.verify(subnet, proof);
    const page = witness.range(range);
    if (page.resume) throw new Invalid("the answer leaves out what was asked for");
    memory.see(subnet, stamp.height);
    freshness.observe(stamp);
    return { stamp, isStale: !freshness.isFresh(stamp, performance.now()), pages: [page] };
  }
}

/** Sends one request. A rejection gives `undefined`. */
type Ask = (request: Uint8Array) => Promise<Proof | undefined>;

/** Uses a connection of its own, which carries one request at a time. */
function converse<T>(url: string, talk: (ask: Ask) => Promise<T>): Promise<T> {
  return new Promise((resolve, reject) => {
    const giveUp = (): void => connection.fail(new Error("the conversation is over"));
    let timer = setTimeout(giveUp, READ_MS);
    let onAnswer: (proof: Proof | undefined) => void = () => {};
    const ask: Ask = (request) => {
      clearTimeout(timer);
      timer = setTimeout(giveUp, READ_MS);
      connection.send(request);
      return new Promise((resolve) => (onAnswer = resolve));
    };
    const connection: Connection = new Connection(url, {
      onOpen: () => void talk(ask).then(resolve, reject).finally(giveUp),
      onResponse: (response) =>
        onAnswer("answer" in response && "witness" in response.answer ? response.answer : undefined),
      onFailure: (error) => (clearTimeout(timer), reject(error)),
    });
  });
}
