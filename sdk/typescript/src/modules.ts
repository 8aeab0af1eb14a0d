// Whether a cell's module is one that an interface describes. Bytes carry no types, and a cell can be upgraded at any time.

import { toHex } from "./bytes.ts";
import type { Client, WaitOptions } from "./client.ts";
import { InterfaceChanged, Unanswered } from "./errors.ts";
import { hasDigest, interfaceOf, type Declaration, type Method, type Part } from "./interface.ts";
import { readModule } from "./module-rows.ts";
import { cellName, type CellId } from "./network.ts";
import type { CellRead } from "./paging.ts";

/** What one client has learned of modules, for all its `Cell`s. Modules are named by their hashes, in hex. */
export class Modules {
  static readonly #ofClients = new WeakMap<Client, Modules>();
  readonly #interfaces = new Map<string, Declaration[]>();
  readonly #fetching = new Map<string, Promise<void>>();
  /** For each interface, the module that it was given with. For an undescribed one, that is the first that was seen through it. */
  readonly #vouchedFor = new WeakMap<Declaration[], string>();
  /** By cell. */
  readonly #newest = new Map<string, Pick<CellRead, "module" | "stamp">>();

  private constructor(private readonly client: Client) {}

  static of(client: Client): Modules {
    if (!this.#ofClients.has(client)) this.#ofClients.set(client, new Modules(client));
    return this.#ofClients.get(client)!;
  }

  /** Takes the application's word that the interface is that of this module. */
  vouch(current: Declaration[], module: Uint8Array): void {
    this.#vouchedFor.set(current, toHex(module));
  }

  /** Notes what a read has shown. `undescribed` is the reader's interface, if the module has none to compare it with. */
  note(cell: CellId, { module, stamp }: CellRead, undescribed?: Declaration[]): void {
    if (undescribed && !this.#vouchedFor.has(undescribed)) this.vouch(undescribed, module);
    if (stamp.height >= (this.#newest.get(cellName(cell))?.stamp.height ?? 0))
      this.#newest.set(cellName(cell), { module, stamp });
  }

  newest(cell: CellId): Uint8Array | undefined {
    return this.#newest.get(cellName(cell))?.module;
  }

  /** Throws `InterfaceChanged` unless the module declares all that is `used`. Returns whether it had to fetch the module. */
  async check(
    cell: CellId,
    module: Uint8Array,
    used: Declaration[],
    options: WaitOptions,
    current?: Declaration[],
  ): Promise<boolean> {
    const hash = toHex(module);
    if (used.length === 0 || (current && this.#vouchedFor.get(current) === hash)) return false;
    const isNew = !this.#interfaces.has(hash);
    if (isNew) await this.#fetch(cell, module, options);
    const declared = this.#interfaces.get(hash) ?? [];
    const changed = used.find((ours) => !declared.some((theirs) => isKept(ours, theirs)));
    if (changed) throw new InterfaceChanged(cellName(cell), changed);
    return isNew;
  }

  /** The method as a module that has passed `check` declares it. An enum may be longer there, which gives it another digest. */
  declaredBy(module: Uint8Array | undefined, ours: Method): Method {
    const declared = module && this.#interfaces.get(toHex(module));
    return (declared?.find((theirs) => isKept(ours, theirs)) as Method | undefined) ?? ours;
  }

  /** Whether a value of the type with that digest can be decoded as this part of our method, as far as the known modules tell. */
  canDecode(ours: Method, part: Part, digest: Uint8Array): boolean {
    const fits = (theirs: Declaration) =>
      theirs.kind === "call" &&
      theirs.name === ours.name &&
      isSamePart(ours, theirs, part) &&
      hasDigest(theirs, part, digest);
    return (
      hasDigest(ours, part, digest) || [...this.#interfaces.values()].some((declared) => declared.some(fits))
    );
  }

  /** All who need a module from one subnet wait for one read of it. That has the default wait, and is repeated for those who have a longer one. */
  async #fetch(cell: CellId, module: Uint8Array, options: WaitOptions): Promise<void> {
    // A signal of its own, since Node.js takes more than ten listeners on one for a leak.
    const signal = options.signal && AbortSignal.any([options.signal]);
    const hash = toHex(module);
    const place = `${cell.subnet}.${cell.tenant} ${hash}`;
    const read = async () => {
      const wasm = await readModule(this.client, cell, module);
      if (wasm) this.#interfaces.set(hash, interfaceOf(wasm));
    };
    let giveUp = () => {};
    const givenUp = new Promise<void>((resolve) => (giveUp = resolve));
    signal?.addEventListener("abort", giveUp);
    try {
      while (!signal?.aborted) {
        if (!this.#fetching.has(place))
          this.#fetching.set(
            place,
            read().finally(() => this.#fetching.delete(place)),
          );
        try {
          await Promise.race([this.#fetching.get(place), givenUp]);
          if (!signal?.aborted) return;
        } catch (error) {
          if (!signal || !(error instanceof Unanswered)) throw error;
        }
      }
      throw new Unanswered(cell.subnet);
    } finally {
      signal?.removeEventListener("abort", giveUp);
    }
  }
}

export function isKept(ours: Declaration, theirs: Declaration): boolean {
  if (ours.kind !== theirs.kind || ours.name !== theirs.name) return false;
  const { kind: _kind, name: _name, named: _named, ...types } = ours;
  return Object.keys(types).every((part) => isSamePart(ours, theirs, part));
}

/** Names are compared only if both declarations have them. */
function isSamePart(ours: any, theirs: any, part: string): boolean {
  const hasNames = ours.named && theirs.named;
  return isSame(ours[part], theirs[part]) && (!hasNames || isSame(ours.named[part], theirs.named[part]));
}

/** As for `tess deploy`, an enum may have gained variants at its end. A value of one of those cannot be decoded, and says so. */
function isSame(ours: any, theirs: any): boolean {
  if (typeof ours !== "object" || typeof theirs !== "object" || theirs === null) return ours === theirs;
  if (Array.isArray(ours.enum) && Array.isArray(theirs.enum))
    return isSame(ours.enum, theirs.enum.slice(0, ours.enum.length));
  const parts = Object.keys(ours);
  return (
    parts.length === Object.keys(theirs).length && parts.every((part) => isSame(ours[part], theirs[part]))
  );
}
