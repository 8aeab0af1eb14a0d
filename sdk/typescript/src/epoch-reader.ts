// Rule `sources.members` of docs/client-policy.md: reading a subnet's present epoch, though any number of leavers may lie.

import { Connection } from "./connection.ts";
import { Invalid } from "./errors.ts";
import { keys, only } from "./keys.ts";
import type { Proof } from "./proof.ts";
import type { Context, Read } from "./reads.ts";
import { encodeQuery, type Selection } from "./wire.ts";

const READ_MS = 3000;
/** No honest replica shows a state this old. The device's date may be wrong, so it is only a reason to ask others. */
const DOUBTED_AGE_MS = 60_000;
const ASK_ALL_EVERY_MS = 600_000;

/** Reads the row of a subnet's epoch, and looks for a later one if the usual sources agree on an old state. */
export class EpochReader {
  readonly #askAllFromMs: number[] = [];

  constructor(
    private readonly context: Context,
    private readonly readAsUsual: (
      subnet: number,
      ranges: Selection[],
      options: { signal: AbortSignal },
    ) => Promise<Read>,
  ) {}

  async read(subnet: number): Promise<Uint8Array | undefined> {
    let newest = await this.readAsUsual(subnet, [only(keys.epoch())], {
      signal: AbortSignal.timeout(READ_MS),
    });
    const seemsOld = () => Date.now() - newest.stamp.timeUs / 1000 > DOUBTED_AGE_MS;
    if (seemsOld() && performance.now() >= (this.#askAllFromMs[subnet] ?? 0)) {
      this.#askAllFromMs[subnet] = performance.now() + ASK_ALL_EVERY_MS;
      for (const { url } of [...this.context.transport.sources.replicas(subnet)]) {
        const read = seemsOld() && (await this.#readFrom(url, subnet).catch(() => undefined));
        if (read && read.stamp.height > newest.stamp.height) newest = read;
      }
    }
    return newest.pages[0].entries[0]?.value;
  }

  /** Afterwards the client takes no lower height from anyone, so it drops its connections to leavers. */
  async #readFrom(url: string, subnet: number): Promise<Read> {
    const { verifier, memory, freshness, transport } = this.context;
    const range = { ...only(keys.epoch()), bytes: transport.limits.pageBytes };
    const proof = await askOnce(url, encodeQuery(0, subnet, "Newest", memory.seen(subnet), [range]));
    const { stamp, witness } = await verifier.verify(subnet, proof);
    const page = witness.range(range);
    if (page.resume) throw new Invalid("the answer leaves out what was asked for");
    memory.see(subnet, stamp.height);
    freshness.observe(stamp);
    return { stamp, isStale: false, pages: [page] };
  }
}

/** Uses a connection of its own, which carries nothing else. */
function askOnce(url: string, query: Uint8Array): Promise<Proof> {
  return new Promise((resolve, reject) => {
    const timer = setTimeout(() => connection.fail(new Error("silence")), READ_MS);
    const connection: Connection = new Connection(url, {
      onOpen: () => connection.send(query),
      onResponse: (response) => {
        if ("answer" in response && "witness" in response.answer) resolve(response.answer);
        connection.fail(new Error("the replica has answered"));
      },
      onFailure: (error) => (clearTimeout(timer), reject(error)),
    });
  });
}
