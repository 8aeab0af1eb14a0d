// Rule `sources.members` of docs/client-policy.md: reading a subnet's present epoch, though any number of leavers may lie.

import { Connection } from "./connection.ts";
import { Invalid, Unanswered } from "./errors.ts";
import { keys, only } from "./keys.ts";
import type { Proof } from "./proof.ts";
import type { Context, Read } from "./reads.ts";
import { encodeCertificateRequest, encodeQuery, type Selection } from "./wire.ts";

const READ_MS = 3000;
/** No honest replica shows a state this old. The device's date may be wrong, so it is only a reason to ask others. */
const DOUBTED_AGE_MS = 60_000;
/** Rule `sources.small`. A small network has room for more, and its clients may have no other way to the newcomers. */
const ASK_ALL_EVERY_MS = { ifSmallAndUnanswered: 10_000, otherwise: 600_000 };

/** Reads the row of a subnet's epoch, and looks for a later one if the usual sources agree on an old state, or show none. */
export class EpochReader {
  readonly #askedAllMs: number[] = [];

  constructor(
    private readonly context: Context,
    private readonly readAsUsual: (
      subnet: number,
      ranges: Selection[],
      options: { signal: AbortSignal },
    ) => Promise<Read>,
  ) {}

  async read(subnet: number): Promise<Uint8Array | undefined> {
    const { sources } = this.context.transport;
    const signal = AbortSignal.timeout(READ_MS);
    let newest = await this.readAsUsual(subnet, [only(keys.epoch())], { signal }).catch(() => undefined);
    const seemsOld = () => !newest || Date.now() - newest.stamp.timeUs / 1000 > DOUBTED_AGE_MS;
    const everyMs = ASK_ALL_EVERY_MS[sources.isSmall && !newest ? "ifSmallAndUnanswered" : "otherwise"];
    if (seemsOld() && performance.now() >= (this.#askedAllMs[subnet] ?? -Infinity) + everyMs) {
      this.#askedAllMs[subnet] = Infinity;
      for (const { url } of [...sources.replicas(subnet)]) {
        const read = seemsOld() && (await this.#readFrom(url, subnet).catch(() => undefined));
        if (read && read.stamp.height > (newest?.stamp.height ?? 0)) newest = read;
      }
      this.#askedAllMs[subnet] = performance.now();
    }
    if (!newest) throw new Unanswered(subnet);
    return newest.pages[0].entries[0]?.value;
  }

  /** Afterwards the client takes no lower height from anyone, so it drops its connections to leavers. */
  async #readFrom(url: string, subnet: number): Promise<Read> {
    const { verifier, memory, freshness, transport } = this.context;
    const range = { ...only(keys.epoch()), bytes: transport.limits.pageBytes };
    let proof = await askOnce(url, encodeQuery(0, subnet, "Newest", memory.seen(subnet), [range]));
    // Rule `epoch.leavers`. A leaver's last state names those who came after it. It proves only that row, asked for with no limit.
    const last = proof ? undefined : await askOnce(url, encodeCertificateRequest(0));
    if (last)
      proof = await askOnce(url, encodeQuery(0, subnet, "Exactly", last.claim.height, [only(keys.epoch())]));
    if (!proof) throw new Unanswered(subnet);
    const { stamp, witness } = await verifier.verify(subnet, proof);
    const page = witness.range(range);
    if (page.resume) throw new Invalid("the answer leaves out what was asked for");
    memory.see(subnet, stamp.height);
    freshness.observe(stamp);
    return { stamp, isStale: false, pages: [page] };
  }
}

/** Uses a connection of its own, which carries nothing else. A rejection gives `undefined`. */
function askOnce(url: string, query: Uint8Array): Promise<Proof | undefined> {
  return new Promise((resolve, reject) => {
    const timer = setTimeout(() => connection.fail(new Error("silence")), READ_MS);
    const connection: Connection = new Connection(url, {
      onOpen: () => connection.send(query),
      onResponse: (response) => {
        resolve("answer" in response && "witness" in response.answer ? response.answer : undefined);
        connection.fail(new Error("the replica has answered"));
      },
      onFailure: (error) => (clearTimeout(timer), reject(error)),
    });
  });
}
