// Computed reads that trust no server: the client runs a cell's own `#[query]`, over proven rows of one height (docs/build/queries.md).
// It is an entry point of its own, so that a page without queries does not load it.

import { toHex } from "../bytes.ts";
import { endsWithin, type Cell, type Shape } from "../cell.ts";
import type { Client, WaitOptions, WatchOptions } from "../client.ts";
import { Unanswered } from "../errors.ts";
import { decode, encode, type Method } from "../interface.ts";
import type { CellRead } from "../paging.ts";
import type { Stamp } from "../proof.ts";
import { refuseRepeats } from "../repeats.ts";
import type { Verdict } from "../wire.ts";
import { VALUE_BYTES_MAX } from "./program.ts";
import { Querier, type Ended, type Typed } from "./querier.ts";
import type { Wanted } from "./rows.ts";
import { fitIn, selectionsOf, Snapshot } from "./snapshot.ts";

/** Rule `fresh.silence`. */
const STALE_AFTER_MS = 5000;

type Name<S extends Shape> = keyof S["calls"] & string;

/** What a query gave at the stamp's height, when its cell had run `seq` messages. */
export type Answer<S extends Shape, M extends Name<S>> = Verdict<
  S["calls"][M]["reply"],
  S["calls"][M]["refusal"]
> & {
  stamp: Stamp;
  seq: number;
  /** If so, this is not known to be the present state, and must not be shown as such. */
  isStale: boolean;
};

/** Nothing is signed. The height is no older than any that this user had seen when it asked. */
export async function query<S extends Shape, M extends Name<S>>(
  cell: Cell<S>,
  method: M,
  args: S["calls"][M]["args"],
  { signal }: WaitOptions = {},
): Promise<Answer<S, M>> {
  const asked = typed(cell, method, args);
  const ended = await Querier.of(cell.client).ask(asked, { signal });
  return decoded(asked, ended, isStale(cell.client, ended));
}

/** As `query`, now and whenever the verdict changes, until the signal fires. It also runs every 2 s, since it may read the time. */
export function watchQuery<S extends Shape, M extends Name<S>>(
  cell: Cell<S>,
  method: M,
  args: S["calls"][M]["args"],
  { signal = new AbortController().signal, everyMs }: Pick<WatchOptions, "signal" | "everyMs"> = {},
): AsyncGenerator<Answer<S, M>> {
  return changes(cell, typed(cell, method, args), { signal, everyMs });
}

async function* changes<S extends Shape, M extends Name<S>>(
  cell: Cell<S>,
  asked: Typed,
  options: WatchOptions,
): AsyncGenerator<Answer<S, M>> {
  let lastGist: string | undefined;
  try {
    for await (const [ended, isStale] of runs(cell, asked, options)) {
      const gist = JSON.stringify([ended.verdict, isStale], (_, it) =>
        it instanceof Uint8Array ? toHex(it) : it,
      );
      if (gist !== lastGist) yield decoded(asked, ended, isStale);
      lastGist = gist;
    }
  } catch (error) {
    if (!(error instanceof Unanswered && options.signal?.aborted)) throw error;
  }
}

/**
 * Gives each run, and whether it is stale. It subscribes to the rows that the query has used, and runs it on each update. If those
 * are too many it subscribes only to the cell's row, and reads them again once the cell has run a message.
 */
async function* runs<S extends Shape>(
  { client }: Cell<S>,
  asked: Typed,
  options: WatchOptions,
): AsyncGenerator<[Ended, boolean]> {
  const [querier, asking] = [Querier.of(client), { ...options, isWatched: true }];
  const runOn = async (read: CellRead, wanted: Wanted[]): Promise<Ended> => {
    const snapshot = new Snapshot(asked.cell, read);
    const page = ({ limit, end }: Wanted, i: number) => ({
      entries: read.ranges[i],
      resume: read.ranges[i].length < limit ? undefined : end,
    });
    snapshot.add(wanted, wanted.map(page));
    const verdict = await querier.run(asked, snapshot, options);
    if (verdict) return { verdict, snapshot };
    const isIdle = wanted.length === 0 && read.seq === last.snapshot.read.seq;
    return isIdle ? querier.askAgain(asked, last.snapshot, asking) : querier.ask(asked, asking);
  };
  const toWatch = ({ snapshot: { rows } }: Ended): Wanted[] => (fitIn(1, rows.used) ? rows.used : []);

  let last = await querier.ask(asked, asking);
  yield [last, isStale(client, last)];
  while (!options.signal?.aborted) {
    const wanted = toWatch(last);
    const ranges = selectionsOf(asked.cell, wanted);
    const updates = client.watch(asked.cell, ranges, { ...options, yieldsUnchanged: true });
    try {
      for (let isSame = true; isSame;) {
        const next = updates.next().then(async ({ value: read }): Promise<Ended | undefined> => {
          if (!read || read.isStale) return undefined;
          const ended = await runOn(read, wanted);
          isSame = ended.snapshot.read === read || wanted.length + toWatch(ended).length === 0;
          return ended;
        });
        // Rule `fresh.silence`, which here covers the time that it takes to subscribe and to fetch.
        if (!(await endsWithin(next, STALE_AFTER_MS))) yield [last, true];
        const ended = await next;
        if (options.signal?.aborted) return;
        last = ended ?? last;
        yield [last, !ended || isStale(client, ended)];
      }
      // The next subscription may need this one's place among the client's watches.
      await updates.return(undefined);
    } finally {
      void updates.return(undefined);
    }
  }
}

/** Rule `fresh.window`, as the answer is given. */
function isStale(client: Client, { snapshot }: Ended): boolean {
  return snapshot.read.isStale || snapshot.hasAged(client);
}

function typed<S extends Shape>(
  { id, client, declarations }: Cell<S>,
  method: string,
  value: unknown,
): Typed {
  const declared = declarations.find((it): it is Method => it.kind === "call" && it.name === method);
  if (!declared) throw new RangeError(`this cell's interface has no query named ${method}`);
  const args = encode(declared.args, value).slice();
  if (declared.named) refuseRepeats(declared.named.args, args);
  if (args.length > VALUE_BYTES_MAX)
    throw new RangeError(`the arguments may have ${VALUE_BYTES_MAX} bytes, not ${args.length}`);
  return { cell: id, method, args, caller: client.publicKey, declared };
}

function decoded<S extends Shape, M extends Name<S>>(
  { declared }: Typed,
  { verdict, snapshot }: Ended,
  isStale: boolean,
): Answer<S, M> {
  const state = { stamp: { ...snapshot.read.stamp }, seq: snapshot.read.seq, isStale };
  if (verdict.kind === "failed") return { ...verdict, ...state };
  if (verdict.kind === "replied")
    return { ...verdict, reply: decode(declared.reply, verdict.reply), ...state };
  return { ...verdict, refusal: decode(declared.refusal, verdict.refusal), ...state };
}
