// Made by tess-types from the cell's module. Do not edit.

import type { Described } from "@tessellate/client";

export interface Section {
  calls: {
    bought_by: {
      args: { user: number };
      reply: Array<number>;
      refusal: "Taken" | "Limit" | "Funds" | "NotOwner" | { Refunded: Array<{ seq: bigint; height: bigint; time_us: bigint }> } | "Forbidden" | "Invalid" | "Undone";
    };
    hold: {
      args: { seats: Array<number> };
      reply: null;
      refusal: "Taken" | "Limit" | "Funds" | "NotOwner" | { Refunded: Array<{ seq: bigint; height: bigint; time_us: bigint }> } | "Forbidden" | "Invalid" | "Undone";
    };
    load: {
      args: { ballast: { first_kib: number; kib: number } };
      reply: null;
      refusal: "Taken" | "Limit" | "Funds" | "NotOwner" | { Refunded: Array<{ seq: bigint; height: bigint; time_us: bigint }> } | "Forbidden" | "Invalid" | "Undone";
    };
    release: {
      args: { seats: Array<number> };
      reply: null;
      refusal: "Taken" | "Limit" | "Funds" | "NotOwner" | { Refunded: Array<{ seq: bigint; height: bigint; time_us: bigint }> } | "Forbidden" | "Invalid" | "Undone";
    };
    sell: {
      args: { user: number; holder: Uint8Array; seats: Array<number> };
      reply: { stamp: { seq: bigint; height: bigint; time_us: bigint }; seats: Array<number> };
      refusal: "Taken" | "Limit" | "Funds" | "NotOwner" | { Refunded: Array<{ seq: bigint; height: bigint; time_us: bigint }> } | "Forbidden" | "Invalid" | "Undone";
    };
    transfer: {
      args: { seat: number; giver: number; to: number; undo: boolean };
      reply: { seq: bigint; height: bigint; time_us: bigint };
      refusal: "Taken" | "Limit" | "Funds" | "NotOwner" | { Refunded: Array<{ seq: bigint; height: bigint; time_us: bigint }> } | "Forbidden" | "Invalid" | "Undone";
    };
  };
  values: {
  };
  maps: {
    chart: {
      key: number;
      value: Uint8Array;
    };
    given: {
      key: number;
      value: null;
    };
  };
}

export const Section: Described<Section> = [
  {"kind":"call","name":"bought_by","args":{"struct":[["user","u32"]]},"reply":{"list":"u32"},"refusal":{"enum":[["Taken",{"tuple":[]}],["Limit",{"tuple":[]}],["Funds",{"tuple":[]}],["NotOwner",{"tuple":[]}],["Refunded",{"array":[{"struct":[["seq","u64"],["height","u64"],["time_us","u64"]]},2]}],["Forbidden",{"tuple":[]}],["Invalid",{"tuple":[]}],["Undone",{"tuple":[]}]]},"named":{"args":{"struct":[["user","u32"]]},"reply":{"list":"u32"},"refusal":{"struct":[["Refusal",{"enum":[["Taken",{"tuple":[]}],["Limit",{"tuple":[]}],["Funds",{"tuple":[]}],["NotOwner",{"tuple":[]}],["Refunded",{"array":[{"struct":[["Stamp",{"struct":[["seq","u64"],["height","u64"],["time_us","u64"]]}]]},2]}],["Forbidden",{"tuple":[]}],["Invalid",{"tuple":[]}],["Undone",{"tuple":[]}]]}]]}}},
  {"kind":"call","name":"hold","args":{"struct":[["seats",{"list":"u32"}]]},"reply":{"tuple":[]},"refusal":{"enum":[["Taken",{"tuple":[]}],["Limit",{"tuple":[]}],["Funds",{"tuple":[]}],["NotOwner",{"tuple":[]}],["Refunded",{"array":[{"struct":[["seq","u64"],["height","u64"],["time_us","u64"]]},2]}],["Forbidden",{"tuple":[]}],["Invalid",{"tuple":[]}],["Undone",{"tuple":[]}]]},"named":{"args":{"struct":[["seats",{"list":"u32"}]]},"reply":{"tuple":[]},"refusal":{"struct":[["Refusal",{"enum":[["Taken",{"tuple":[]}],["Limit",{"tuple":[]}],["Funds",{"tuple":[]}],["NotOwner",{"tuple":[]}],["Refunded",{"array":[{"struct":[["Stamp",{"struct":[["seq","u64"],["height","u64"],["time_us","u64"]]}]]},2]}],["Forbidden",{"tuple":[]}],["Invalid",{"tuple":[]}],["Undone",{"tuple":[]}]]}]]}}},
  {"kind":"call","name":"load","args":{"struct":[["ballast",{"struct":[["first_kib","u32"],["kib","u32"]]}]]},"reply":{"tuple":[]},"refusal":{"enum":[["Taken",{"tuple":[]}],["Limit",{"tuple":[]}],["Funds",{"tuple":[]}],["NotOwner",{"tuple":[]}],["Refunded",{"array":[{"struct":[["seq","u64"],["height","u64"],["time_us","u64"]]},2]}],["Forbidden",{"tuple":[]}],["Invalid",{"tuple":[]}],["Undone",{"tuple":[]}]]},"named":{"args":{"struct":[["ballast",{"struct":[["Ballast",{"struct":[["first_kib","u32"],["kib","u32"]]}]]}]]},"reply":{"tuple":[]},"refusal":{"struct":[["Refusal",{"enum":[["Taken",{"tuple":[]}],["Limit",{"tuple":[]}],["Funds",{"tuple":[]}],["NotOwner",{"tuple":[]}],["Refunded",{"array":[{"struct":[["Stamp",{"struct":[["seq","u64"],["height","u64"],["time_us","u64"]]}]]},2]}],["Forbidden",{"tuple":[]}],["Invalid",{"tuple":[]}],["Undone",{"tuple":[]}]]}]]}}},
  {"kind":"call","name":"release","args":{"struct":[["seats",{"list":"u32"}]]},"reply":{"tuple":[]},"refusal":{"enum":[["Taken",{"tuple":[]}],["Limit",{"tuple":[]}],["Funds",{"tuple":[]}],["NotOwner",{"tuple":[]}],["Refunded",{"array":[{"struct":[["seq","u64"],["height","u64"],["time_us","u64"]]},2]}],["Forbidden",{"tuple":[]}],["Invalid",{"tuple":[]}],["Undone",{"tuple":[]}]]},"named":{"args":{"struct":[["seats",{"list":"u32"}]]},"reply":{"tuple":[]},"refusal":{"struct":[["Refusal",{"enum":[["Taken",{"tuple":[]}],["Limit",{"tuple":[]}],["Funds",{"tuple":[]}],["NotOwner",{"tuple":[]}],["Refunded",{"array":[{"struct":[["Stamp",{"struct":[["seq","u64"],["height","u64"],["time_us","u64"]]}]]},2]}],["Forbidden",{"tuple":[]}],["Invalid",{"tuple":[]}],["Undone",{"tuple":[]}]]}]]}}},
  {"kind":"call","name":"sell","args":{"struct":[["user","u32"],["holder",{"array":["u8",16]}],["seats",{"list":"u32"}]]},"reply":{"struct":[["stamp",{"struct":[["seq","u64"],["height","u64"],["time_us","u64"]]}],["seats",{"list":"u32"}]]},"refusal":{"enum":[["Taken",{"tuple":[]}],["Limit",{"tuple":[]}],["Funds",{"tuple":[]}],["NotOwner",{"tuple":[]}],["Refunded",{"array":[{"struct":[["seq","u64"],["height","u64"],["time_us","u64"]]},2]}],["Forbidden",{"tuple":[]}],["Invalid",{"tuple":[]}],["Undone",{"tuple":[]}]]},"named":{"args":{"struct":[["user","u32"],["holder",{"struct":[["Holder",{"array":["u8",16]}]]}],["seats",{"list":"u32"}]]},"reply":{"struct":[["Sale",{"struct":[["stamp",{"struct":[["Stamp",{"struct":[["seq","u64"],["height","u64"],["time_us","u64"]]}]]}],["seats",{"list":"u32"}]]}]]},"refusal":{"struct":[["Refusal",{"enum":[["Taken",{"tuple":[]}],["Limit",{"tuple":[]}],["Funds",{"tuple":[]}],["NotOwner",{"tuple":[]}],["Refunded",{"array":[{"struct":[["Stamp",{"struct":[["seq","u64"],["height","u64"],["time_us","u64"]]}]]},2]}],["Forbidden",{"tuple":[]}],["Invalid",{"tuple":[]}],["Undone",{"tuple":[]}]]}]]}}},
  {"kind":"call","name":"transfer","args":{"struct":[["seat","u32"],["giver","u32"],["to","u32"],["undo","bool"]]},"reply":{"struct":[["seq","u64"],["height","u64"],["time_us","u64"]]},"refusal":{"enum":[["Taken",{"tuple":[]}],["Limit",{"tuple":[]}],["Funds",{"tuple":[]}],["NotOwner",{"tuple":[]}],["Refunded",{"array":[{"struct":[["seq","u64"],["height","u64"],["time_us","u64"]]},2]}],["Forbidden",{"tuple":[]}],["Invalid",{"tuple":[]}],["Undone",{"tuple":[]}]]},"named":{"args":{"struct":[["seat","u32"],["giver","u32"],["to","u32"],["undo","bool"]]},"reply":{"struct":[["Stamp",{"struct":[["seq","u64"],["height","u64"],["time_us","u64"]]}]]},"refusal":{"struct":[["Refusal",{"enum":[["Taken",{"tuple":[]}],["Limit",{"tuple":[]}],["Funds",{"tuple":[]}],["NotOwner",{"tuple":[]}],["Refunded",{"array":[{"struct":[["Stamp",{"struct":[["seq","u64"],["height","u64"],["time_us","u64"]]}]]},2]}],["Forbidden",{"tuple":[]}],["Invalid",{"tuple":[]}],["Undone",{"tuple":[]}]]}]]}}},
  {"kind":"map","name":"chart","key":"u32","value":"raw","named":{"key":"u32","value":"raw"}},
  {"kind":"map","name":"given","key":"u32","value":{"tuple":[]},"named":{"key":"u32","value":{"tuple":[]}}},
];
