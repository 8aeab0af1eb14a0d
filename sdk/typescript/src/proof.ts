// Proofs, and the check of their certificates.
//
// **`work.proofs`.** A proof is looked at only if a request waits for it at that source. Its certificate is
// checked before its witness is hashed. A request has one proof of each source checked at a time, and none
// after a false one. Hashing gives way every 30 ms, and stops when no request wants the proof any more.
//
// **`fresh.in-order`.** Proofs that arrive together are judged one at a time, and the application is given
// each answer before the next is judged. Otherwise a busy user's reads could overtake every update. In Rust,
// where other threads read meanwhile, a read stands in for an overtaken update.

import { Reader } from "./borsh.ts";
import { equal, join, toHex } from "./bytes.ts";
import { Invalid } from "./errors.ts";
import { idOf, subnetOf, type NetworkFile } from "./network.ts";
import { isSigned, loadPairing, nextTask } from "./platform.ts";
import { Witness } from "./witness.ts";

const HEADER_BYTES = 82;
const SIGNATURE_BYTES = 48;
const CERTIFICATES_REMEMBERED = 64;

/** When and where something was true, by a subnet's threshold signature. */
export interface Stamp {
  subnet: number;
  height: number;
  timeUs: number;
  /** The block's hash in hex, if this is a certificate's stamp. After a restore, another block may have the same height and time. */
  block?: string;
}

/** Whether two stamps of one height, or what a cursor keeps of them, are of different chains. */
export function areOfOtherChains(kept: Partial<Stamp>, { timeUs, block }: Stamp): boolean {
  return (kept.timeUs ?? timeUs) !== timeUs || (kept.block ?? block) !== block;
}

/** What a source claims. Anyone may have made it up, so no work is spent on it until a request wants it verified. */
export interface Proof {
  claim: Stamp;
  certificate: Uint8Array;
  witness: Uint8Array;
  /** In the answer to a time request, the hashes that were folded into its salt. */
  path?: { isBefore: boolean; sibling: Uint8Array }[];
}

/** A proof whose certificate the subnet signed. */
export interface Verified {
  stamp: Stamp;
  witness: Witness;
}

export function readProof(reader: Reader): Proof {
  return { ...readCertificate(reader), witness: reader.bytes() };
}

export function readCertificate(reader: Reader): Omit<Proof, "witness"> {
  const certificate = reader.take(HEADER_BYTES + SIGNATURE_BYTES);
  const header = new Reader(certificate);
  const claim = {
    subnet: header.u16(),
    height: header.u64(),
    timeUs: header.u64(),
    block: toHex(header.take(32)),
  };
  return { claim, certificate };
}

/**
 * By a subnet's entry in the network file. A pairing costs far more than all the rest, and every proof at one height carries the
 * same certificate, so clients that were made from one file share their checks.
 */
const sharedChecks = new WeakMap<object, Map<string, Promise<boolean>>>();

/** Checks certificates against the keys in the network file. */
export class Verifier {
  /** One proof of outcomes may answer many calls. It is hashed for as long as one of them wants it. */
  readonly #witnesses = new WeakMap<Proof, { witness: Promise<Witness>; wishes: (() => boolean)[] }>();

  constructor(private readonly network: NetworkFile) {
    void loadPairing();
  }

  /** Throws `Invalid` unless all that the witness shows was in the state of `subnet` at the stamp's height. It may throw another error once `isWanted` says no. */
  async verify(subnet: number, proof: Proof, isWanted = () => true): Promise<Verified> {
    const { claim, certificate } = proof;
    if (claim.subnet !== subnet) throw new Invalid(`the proof is from subnet ${claim.subnet}`);
    if (!(await this.#isSigned(subnet, certificate)))
      throw new Invalid("the subnet did not sign the certificate");
    const witness = await this.#witnessOf(proof, isWanted);
    if (!equal(witness.root, certificate.subarray(HEADER_BYTES - 32, HEADER_BYTES)))
      throw new Invalid("the witness does not hash to the certified root");
    // Rule `fresh.in-order`. Proofs that arrive together would otherwise race through their chains of promises.
    await nextTask();
    return { stamp: claim, witness };
  }

  #witnessOf(proof: Proof, isWanted: () => boolean): Promise<Witness> {
    const begun = this.#witnesses.get(proof);
    begun?.wishes.push(isWanted);
    if (begun) return begun.witness;
    const wishes = [isWanted];
    const witness = Witness.read(proof.witness, () => {
      if (wishes.some((isWanted) => isWanted())) return;
      this.#witnesses.delete(proof);
      throw new Error("no request waits for the proof any more");
    });
    this.#witnesses.set(proof, { witness, wishes });
    return witness;
  }

  #isSigned(subnet: number, certificate: Uint8Array): Promise<boolean> {
    const { certifying } = subnetOf(this.network, subnet);
    const checks = sharedChecks.get(certifying) ?? new Map<string, Promise<boolean>>();
    const name = this.network.id + toHex(certificate);
    sharedChecks.set(certifying, checks);
    let check = checks.get(name);
    if (check) return check;
    check = isSigned({
      key: certifying.key,
      message: join("tess/header", idOf(this.network), certificate.subarray(0, HEADER_BYTES)),
      signature: join(certificate.subarray(HEADER_BYTES)),
    });
    check.catch(() => checks.delete(name));
    checks.set(name, check);
    if (checks.size > CERTIFICATES_REMEMBERED) checks.delete(checks.keys().next().value!);
    return check;
  }
}
