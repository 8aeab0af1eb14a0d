// **`calls.one-record`.** All that a client knows of each signed call that has not ended.
//
// The client keeps a record in memory of each call that it has signed, until the call ends. The store is a
// copy for other tabs and later visits. It can add to the records, and never takes a call or an `Accepted`
// from them. A call that another key signed changes no nonce.
//
// **`end.untold`.** A call that was given up may get its last verdict when a later one sends it. The
// TypeScript client then keeps it in the store for `resume` or `resend`, and a Rust client keeps its receipt
// for `take_late_receipts`. Each keeps the last 128.

import { fromHex, toHex } from "./bytes.ts";
import { copyOfCall, parseCall, type Call } from "./call.ts";
import { NoOutcome, Unanswered } from "./errors.ts";
import { wordsOf, type Change, type Memory } from "./memory.ts";
import { cellName, type CellId } from "./network.ts";

/** A program may never ask for its untold verdicts, and each keeps a whole call in the store. */
const UNTOLD_MAX = 128;

interface CallRecord {
  call: Call;
  /** Set if this client signed the call. It is `unsaved` if the write failed, but may have left the call in the store. */
  storage?: "saved" | "unsaved";
  /** Replicas forget an `Accepted` after 90 s, and this never does. */
  isAccepted: boolean;
  /** It has a last verdict, can no longer start, or was discarded. */
  hasEnded: boolean;
  hasVerdict?: boolean;
  /** Rule `end.untold`. It got its last verdict while no caller waited, so it has not ended. */
  isUntold?: boolean;
  /** How many callers are at work on it. It stays in the store until they are done. */
  holders: number;
}

/**
 * The store's two lists, `calls` and `accepted`, are a copy of these records for other tabs and later visits. Tabs change
 * the lists without a lock, and a write can fail. So the lists can add to what this client knows, and never take from it.
 */
export class CallRecords {
  /** By id. */
  readonly #records = new Map<string, CallRecord>();
  /** The calls that were last found in the store, by their text there. Parsing one means hashing it. */
  #parsed = new Map<string, Call>();
  readonly #ids = new WeakMap<Call, string>();

  constructor(private readonly memory: Memory) {}

  /** The calls that are in the store, or should be, oldest first. It throws if the store cannot be read. */
  inFlight(): Call[] {
    const parse = (hex: string) => [hex, this.#parsed.get(hex) ?? parseCall(fromHex(hex))] as const;
    this.#parsed = new Map(wordsOf(this.memory.get("calls")).map(parse));
    const calls = new Map([...this.#parsed.values()].map((call) => [this.#idOf(call), call]));
    for (const [id, { call, storage, hasEnded, holders }] of this.#records) {
      if (hasEnded && holders === 0) calls.delete(id);
      else if (storage) calls.set(id, call);
    }
    return [...calls.values()];
  }

  /** The calls to a cell that one with this nonce may have to wait for, by rising nonce. */
  unstartedBefore(cell: CellId, nonce: number): Call[] {
    let calls: Call[];
    try {
      calls = this.inFlight();
    } catch {
      calls = [...this.#records.values()].flatMap(({ call, storage }) => (storage ? [call] : []));
    }
    const accepted = new Set(wordsOf(this.memory.tryGet("accepted")));
    const isUnstarted = (call: Call): boolean => {
      const record = this.#records.get(this.#idOf(call));
      return !record?.hasEnded && !record?.isUntold && !record?.isAccepted && !accepted.has(this.#idOf(call));
    };
    return calls
      .filter((call) => call.nonce < nonce && cellName(call.cell) === cellName(cell) && isUnstarted(call))
      .sort((a, b) => a.nonce - b.nonce);
  }

  /** The lowest nonce that is neither used nor in flight. It throws if the store cannot be read. */
  freeNonce(cell: CellId): number {
    const own = this.inFlight().filter((call) => cellName(call.cell) === cellName(cell));
    const taken = new Set(own.map((call) => call.nonce));
    let nonce = this.memory.usedNonces(cell);
    while (taken.has(nonce)) nonce++;
    return nonce;
  }

  /** Stores a call that was just signed. It fails with `NoOutcome` if anyone may yet find the call there. After any other error nobody can. */
  async keep(call: Call, signal: AbortSignal): Promise<void> {
    const { store } = this.memory;
    const key = this.memory.keyOf("calls");
    // This call will take the unsaved ones with it when it is sent.
    const unsaved = [...this.#records.values()].filter((it) => it.storage === "unsaved" && !it.hasEnded);
    const calls = [...unsaved.map((record) => record.call), call];
    const add = adding(...calls.map(({ bytes }) => toHex(bytes)));
    const save = (store.saveAddition ?? store.save)?.bind(store, key);
    let hasBegun = false;
    try {
      if (!save) {
        const list = add(store.getItem(key));
        hasBegun = true;
        store.setItem(key, list);
      } else {
        // The durable copy comes first, because any tab may send a call that it finds. Another tab may have that copy locked.
        // A change that has begun waits only for the disk, and cannot be taken back, so the signal no longer counts then.
        await new Promise((resolve, reject) => {
          const giveUp = () => hasBegun || resolve(null);
          if (signal.aborted) return giveUp();
          signal.addEventListener("abort", giveUp);
          save((old) => ((hasBegun ||= !signal.aborted) ? add(old) : (old ?? "")))
            .then(resolve, reject)
            .finally(() => signal.removeEventListener("abort", giveUp));
        });
        if (!hasBegun) throw new Unanswered(call.cell.subnet, "the call could not be stored in time");
        this.memory.trySet("calls", add);
      }
    } catch (cause) {
      if (!hasBegun || (!save && this.#isSurelyAbsent(call))) throw cause;
      this.#recordOf(call).storage ??= "unsaved";
      throw new NoOutcome(call, "unknown", undefined, { cause });
    }
    for (const record of [...unsaved, this.#recordOf(call)]) record.storage = "saved";
  }

  isUnsaved(call: Call): boolean {
    return this.#records.get(this.#idOf(call))?.storage === "unsaved";
  }

  /** If the call ends during the work, it leaves the store only afterwards. */
  async holding<T>(call: Call, work: () => Promise<T>): Promise<T> {
    const record = this.#recordOf(call);
    record.holders++;
    try {
      return await work();
    } finally {
      record.holders--;
      this.#dropIfDone(record);
    }
  }

  noteAccepted(call: Call): void {
    const record = this.#recordOf(call);
    record.isAccepted = true;
    if (record.storage || !this.#isSurelyAbsent(call))
      this.memory.change("accepted", adding(this.#idOf(call)));
  }

  isAccepted(call: Call): boolean {
    const id = this.#idOf(call);
    if (this.#records.get(id)?.isAccepted) return true;
    if (!this.memory.tryGet("accepted")?.includes(id)) return false;
    return (this.#recordOf(call).isAccepted = true);
  }

  /** Rule `end.untold`. A last verdict ends a call only if a caller is there to hear it. */
  noteVerdict(call: Call): void {
    const record = this.#recordOf(call);
    record.hasVerdict = true;
    if (record.holders > 0) return this.noteEnded(call);
    record.isUntold = true;
    const untold = [...this.#records.values()].filter((it) => it.isUntold && !it.hasEnded);
    if (untold.length > UNTOLD_MAX) this.noteEnded(untold[0].call);
  }

  noteEnded(call: Call): void {
    const record = this.#recordOf(call);
    record.hasEnded = true;
    this.#dropIfDone(record);
  }

  #dropIfDone({ call, storage, isAccepted, isUntold, hasEnded, holders }: CallRecord): void {
    if (holders > 0) return;
    if (!hasEnded) return void (storage || isAccepted || isUntold || this.#records.delete(this.#idOf(call)));
    // Those that a failed write has left in the store go now too.
    // Rule `fresh.kept-call`. Until the store has a verdict's height, its call is the only sign of that.
    const ended = [...this.#records].filter(
      ([, it]) =>
        it.hasEnded && it.holders === 0 && (!it.hasVerdict || this.memory.hasStoredSeen(it.call.cell.subnet)),
    );
    if (!this.memory.change("calls", removing(ended.map(([, it]) => toHex(it.call.bytes))))) return;
    const [ids, accepted] = [ended.map(([id]) => id), this.memory.tryGet("accepted")];
    if (ended.some(([id, it]) => it.isAccepted || accepted?.includes(id)))
      this.memory.change("accepted", removing(ids));
    for (const id of ids) this.#records.delete(id);
  }

  #isSurelyAbsent(call: Call): boolean {
    try {
      return !this.memory.get("calls")?.includes(toHex(call.bytes));
    } catch {
      return false;
    }
  }

  #recordOf(call: Call): CallRecord {
    const id = this.#idOf(call);
    if (!this.#records.has(id))
      this.#records.set(id, { call: copyOfCall(call), isAccepted: false, hasEnded: false, holders: 0 });
    return this.#records.get(id)!;
  }

  #idOf(call: Call): string {
    if (!this.#ids.has(call)) this.#ids.set(call, toHex(call.id));
    return this.#ids.get(call)!;
  }
}

function adding(...words: string[]): Change {
  return (list) => [...new Set([...wordsOf(list), ...words])].join(" ");
}

function removing(words: string[]): Change {
  return (list) =>
    wordsOf(list)
      .filter((word) => !words.includes(word))
      .join(" ");
}
