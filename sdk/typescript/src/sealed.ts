// Encrypts a field for one person (docs/build/login.md). It is an entry point of its own, so that other pages load none of it.

import { Aes128Gcm, CipherSuite, DhkemP256HkdfSha256, HkdfSha256 } from "@hpke/core";
import { sized } from "./borsh.ts";
import { join } from "./bytes.ts";
import { encode, type Type } from "./interface.ts";

const ID_BYTES = 16;
const POINT_BYTES = 65;
const PADDED_TO = 64;

/** A `Sealed<T>`, as a call takes it. */
export interface Sealed {
  sealed: Uint8Array;
  of: never[];
}

/** `key` is the person's sealing key, from the tenant's server, and `type` that of the value, such as `"string"`. */
export async function seal(key: Uint8Array, type: Type, value: unknown): Promise<Sealed> {
  if (key.length !== ID_BYTES + POINT_BYTES)
    throw new RangeError(`a sealing key has ${ID_BYTES + POINT_BYTES} bytes`);
  const [id, point, bytes] = [
    join(key.subarray(0, ID_BYTES)),
    join(key.subarray(ID_BYTES)),
    sized(encodeSecret(type, value)),
  ];
  const padded = join(bytes, new Uint8Array(-bytes.length & (PADDED_TO - 1)));
  const suite = new CipherSuite({
    kem: new DhkemP256HkdfSha256(),
    kdf: new HkdfSha256(),
    aead: new Aes128Gcm(),
  });
  const recipientPublicKey = await suite.kem.deserializePublicKey(point.buffer);
  const { enc, ct } = await suite.seal(
    { recipientPublicKey, info: join("tess/sealed").buffer },
    padded.buffer,
    id.buffer,
  );
  return { sealed: join(id, new Uint8Array(enc), new Uint8Array(ct)), of: [] };
}

/** The encoder's error would quote the value, and erasing a person does not reach the logs. */
function encodeSecret(type: Type, value: unknown): Uint8Array {
  try {
    return encode(type, value);
  } catch {
    throw new TypeError(`what was to be sealed is not a value of the type ${JSON.stringify(type)}`);
  }
}
