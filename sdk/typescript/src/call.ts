import { ed25519 } from "@noble/curves/ed25519.js";
import { blake3 } from "@noble/hashes/blake3.js";
import { randomBytes } from "@noble/hashes/utils.js";
import { Reader, utf8 } from "./borsh.ts";
import { join, littleEndian } from "./bytes.ts";
import { DIGEST_BYTES } from "./interface.ts";
import type { CellId } from "./network.ts";

const METHOD_BYTES_MAX = 64;
const ARGS_BYTES_MAX = 16 * 1024;
const MANAGER_ARGS_BYTES_MAX = 768 * 1024;
/** The bit of the method's length which says that a salt comes before the method. */
const HAS_SALT = 0x80;
const SALT_BYTES = 8;
/** After the nonce, it says that the digest of the arguments' type comes before the method's length. */
const TYPED = 0xff;

export interface Request {
  cell: CellId;
  nonce: number;
  method: string;
  args: Uint8Array;
  /** It goes into the id and means nothing else, so that two calls that are otherwise equal are never confused. */
  salt?: Uint8Array;
  /** The digest of the arguments' type. The call then runs only if the cell takes that type, and its outcome has a `type`. */
  argsType?: Uint8Array;
}

/** A signed call. Sending its bytes again is always safe, and signing it again never is. */
export interface Call extends Request {
  id: Uint8Array;
  bytes: Uint8Array;
}

export function newSecretKey(): Uint8Array {
  return ed25519.utils.randomSecretKey();
}

export function newSalt(): Uint8Array {
  return randomBytes(SALT_BYTES);
}

export function publicKeyOf(secretKey: Uint8Array): Uint8Array {
  return ed25519.getPublicKey(secretKey);
}

export function signCall(secretKey: Uint8Array, networkId: Uint8Array, request: Request): Call {
  const { cell, nonce, args, salt, argsType } = request;
  const method = join(request.method);
  const argsMax = cell.number === 0 ? MANAGER_ARGS_BYTES_MAX : ARGS_BYTES_MAX;
  if (method.length > METHOD_BYTES_MAX)
    throw new RangeError(`a method's name has at most ${METHOD_BYTES_MAX} bytes`);
  if (args.length > argsMax) throw new RangeError(`this cell takes at most ${argsMax} bytes of arguments`);

  const address = join(
    littleEndian(cell.subnet, 2),
    littleEndian(cell.tenant, 2),
    littleEndian(cell.number, 4),
  );
  const signed = join(
    publicKeyOf(secretKey),
    networkId,
    address,
    littleEndian(nonce, 8),
    argsType ? join([TYPED], argsType) : [],
    salt ? join([method.length | HAS_SALT], salt) : [method.length],
    method,
    args,
  );
  const id = blake3(signed);
  return { ...request, id, bytes: join(ed25519.sign(join([9], "tess/call", id), secretKey), signed) };
}

export function senderOf({ bytes }: Call): Uint8Array {
  return bytes.subarray(64, 96);
}

export function networkOf({ bytes }: Call): Uint8Array {
  return bytes.subarray(96, 104);
}

/** The application may change a call that it has been given. */
export function copyOfCall({ bytes }: Call): Call {
  return parseCall(new Uint8Array(bytes));
}

/** Reads back a call that this client signed earlier. */
export function parseCall(bytes: Uint8Array): Call {
  const reader = new Reader(bytes.subarray(104));
  const cell = { subnet: reader.u16(), tenant: reader.u16(), number: reader.u32() };
  const [nonce, first] = [reader.u64(), reader.u8()];
  const argsType = first === TYPED ? reader.take(DIGEST_BYTES) : undefined;
  const length = argsType ? reader.u8() : first;
  return {
    cell,
    nonce,
    ...(argsType && { argsType }),
    salt: length & HAS_SALT ? reader.take(SALT_BYTES) : undefined,
    method: utf8(reader.take(length & ~HAS_SALT)),
    args: reader.take(reader.left),
    id: blake3(bytes.subarray(64)),
    bytes,
  };
}
