export { Reader } from "./borsh.ts";
export { browserStore } from "./browser-store.ts";
export { fromHex, toHex } from "./bytes.ts";
export { newSecretKey, publicKeyOf, type Call } from "./call.ts";
export {
  Cell,
  type Bounds,
  type CellOptions,
  type Cursor,
  type Described,
  type Leading,
  type OutcomeOf,
  type Seen,
  type Shape,
  type View,
} from "./cell.ts";
export {
  Client,
  type CallOptions,
  type ClientOptions,
  type ReadOptions,
  type WaitOptions,
  type WatchOptions,
} from "./client.ts";
export { traceOf, usageOf, type TraceStep, type Usage } from "./diagnosis.ts";
export { CursorExpired, InterfaceChanged, NoOutcome, TwoCells, Unanswered, Undecoded } from "./errors.ts";
export { generateTypes } from "./generate.ts";
export type { Trouble } from "./hedging.ts";
export {
  decode,
  decodeKey,
  encode,
  encodeKey,
  interfaceOf,
  type Declaration,
  type Present,
  type Type,
} from "./interface.ts";
export { keys, only, under } from "./keys.ts";
export { readMembers } from "./members.ts";
export type { Store } from "./memory.ts";
export { cellName, faultsTolerated, parseCell, urlOf, type CellId, type NetworkFile } from "./network.ts";
export type { CellRead } from "./paging.ts";
export { passIssuer, type IssuePass } from "./passes.ts";
export {
  addingPasskey,
  approve,
  createPasskey,
  type Action,
  type Approval,
  type Passkey,
  type Tenancy,
} from "./passkeys.ts";
export { parsePost, type Post } from "./posts.ts";
export type { Stamp } from "./proof.ts";
export type { Read } from "./reads.ts";
export type { Outcome, Rejection, Selection, Verdict } from "./wire.ts";
export type { Entry, KeyRange, Page } from "./witness.ts";
export { readModule } from "./module-rows.ts";
