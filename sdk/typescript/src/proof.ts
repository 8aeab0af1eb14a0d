import { bls12_381 } from "@noble/curves/bls12-381.js";
import { Reader } from "./borsh.ts";
import { equal, fromHex, join, toHex } from "./bytes.ts";
import { Invalid } from "./errors.ts";
import { idOf, subnetOf, type NetworkFile } from "./network.ts";
import { Witness } from "./witness.ts";

const HEADER_BYTES = 82;
const SIGNATURE_BYTES = 48;
const CERTIFICATES_REMEMBERED = 64;
const DOMAIN = "BLS_SIG_BLS12381G1_XMD:SHA-256_SSWU_RO_NUL_";

/** When and where something was true, by a subnet's threshold signature. */
export interface Stamp {
  subnet: number;
  height: number;
  timeUs: number;
}

/** What a replica claims. Only `Verifier.verify` opens it. */
export interface Proof {
  claim: Stamp;
  root: Uint8Array;
  certificate: Uint8Array;
  witness: Uint8Array;
}

export interface Verified {
  stamp: Stamp;
  witness: Witness;
}

export function readProof(reader: Reader): Proof {
  const certificate = reader.take(HEADER_BYTES + SIGNATURE_BYTES);
  const header = new Reader(certificate);
  const claim = { subnet: header.u16(), height: header.u64(), timeUs: header.u64() };
  const root = certificate.subarray(HEADER_BYTES - 32, HEADER_BYTES);
  return { claim, root, certificate, witness: reader.bytes() };
}

export class Verifier {
  /** A pairing costs far more than all the rest, and every proof at one height carries the same certificate. */
  readonly #passed = new Set<string>();
  readonly #keys: ReturnType<typeof bls12_381.G2.Point.fromBytes>[] = [];

  constructor(private readonly network: NetworkFile) {}

  /** Throws `Invalid` unless all that the witness shows was in the state of `subnet` at the stamp's height. */
  verify(subnet: number, proof: Proof): Verified {
    if (proof.claim.subnet !== subnet) throw new Invalid(`the proof is from subnet ${proof.claim.subnet}`);
    const witness = new Witness(proof.witness);
    if (!equal(witness.root, proof.root))
      throw new Invalid("the witness does not hash to the certified root");

    const name = toHex(proof.certificate);
    if (!this.#passed.has(name)) {
      if (!this.#isSigned(subnet, proof.certificate))
        throw new Invalid("the subnet did not sign the certificate");
      this.#passed.add(name);
      if (this.#passed.size > CERTIFICATES_REMEMBERED)
        this.#passed.delete(this.#passed.values().next().value!);
    }
    return { stamp: proof.claim, witness };
  }

  #isSigned(subnet: number, certificate: Uint8Array): boolean {
    const { shortSignatures: bls, G2 } = bls12_381;
    const key = (this.#keys[subnet] ??= G2.Point.fromBytes(
      fromHex(subnetOf(this.network, subnet).certifying.key),
    ));
    const message = join("tess/header", idOf(this.network), certificate.subarray(0, HEADER_BYTES));
    try {
      return bls.verify(certificate.subarray(HEADER_BYTES), bls.hash(message, DOMAIN), key);
    } catch {
      // The signature is not a point of the prime-order subgroup.
      return false;
    }
  }
}
