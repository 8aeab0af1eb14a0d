// BLS signatures in G1, checked on the calling thread by mcl's WebAssembly.

import { expand_message_xmd } from "@noble/curves/abstract/hash-to-curve.js";
import { sha256 } from "@noble/hashes/sha2.js";
import mcl from "mcl-wasm";

const DOMAIN = "BLS_SIG_BLS12381G1_XMD:SHA-256_SSWU_RO_NUL_";
const G2_GENERATOR =
  "93e02b6052719f607dacd3a088274f65596bd0d09920b61ab5da61bbdc7f5049334cf11213945d57e5ac7d055d042b7e" +
  "024aa2b2f08f0a91260805272dc51051c6e47ad4fa403b02b4510b647ae3d1770bac0326a805bbefd48056c8c121bdb8";

/** A claim that the holder of `key`, which is in hex, signed `message`. */
export interface Signed {
  key: string;
  message: Uint8Array;
  signature: Uint8Array;
}

let loading: Promise<void> | undefined;
const precomputed = new Map<string, mcl.PrecomputedG2>();

/** Compiles the WebAssembly, once. Calling it early takes that time out of the first check. */
export function loadPairing(): Promise<void> {
  return (loading ??= mcl.init(mcl.BLS12_381).then(() => {
    mcl.setETHserialization(true);
    mcl.setMapToMode(mcl.IRTF);
    mcl.verifyOrderG1(true);
    mcl.verifyOrderG2(true);
  }));
}

export async function isSigned({ key, message, signature }: Signed): Promise<boolean> {
  await loadPairing();
  const point = new mcl.G1();
  try {
    point.deserialize(signature);
  } catch {
    // The bytes are not a point of the prime-order subgroup.
    return false;
  }
  const product = mcl.precomputedMillerLoop2(
    mcl.neg(point),
    inG2(G2_GENERATOR),
    hashToG1(message),
    inG2(key),
  );
  return mcl.finalExp(product).isOne();
}

function inG2(hex: string): mcl.PrecomputedG2 {
  if (!precomputed.has(hex)) precomputed.set(hex, new mcl.PrecomputedG2(mcl.deserializeHexStrToG2(hex)));
  return precomputed.get(hex)!;
}

/** RFC 9380's `hash_to_curve`. It is put together here because mcl's own has another domain built in. */
function hashToG1(message: Uint8Array): mcl.G1 {
  const uniform = expand_message_xmd(message, DOMAIN, 128, sha256);
  const [first, second] = [0, 64].map((at) => {
    const element = new mcl.Fp();
    element.setBigEndianMod(uniform.subarray(at, at + 64));
    return element.mapToG1();
  });
  return mcl.add(first, second);
}
