// Made by tess-types from the cell's module. Do not edit.

import type { Described } from "@tessellate/client";

export interface Wallet {
  calls: {
    buy: {
      args: { user: number; section: number; seats: Array<number> };
      reply: Array<{ seq: bigint; height: bigint; time_us: bigint }>;
      refusal: "Taken" | "Limit" | "Funds" | "NotOwner" | { Refunded: Array<{ seq: bigint; height: bigint; time_us: bigint }> } | "Forbidden" | "Invalid" | "Undone";
    };
    enrol: {
      args: { newcomers: { first: number; holders: Array<Uint8Array> } };
      reply: null;
      refusal: "Taken" | "Limit" | "Funds" | "NotOwner" | { Refunded: Array<{ seq: bigint; height: bigint; time_us: bigint }> } | "Forbidden" | "Invalid" | "Undone";
    };
    give: {
      args: { user: number; ticket: { section: number; seat: number }; to: number };
      reply: Array<{ seq: bigint; height: bigint; time_us: bigint }>;
      refusal: "Taken" | "Limit" | "Funds" | "NotOwner" | { Refunded: Array<{ seq: bigint; height: bigint; time_us: bigint }> } | "Forbidden" | "Invalid" | "Undone";
    };
    load: {
      args: { ballast: { first_kib: number; kib: number } };
      reply: null;
      refusal: "Taken" | "Limit" | "Funds" | "NotOwner" | { Refunded: Array<{ seq: bigint; height: bigint; time_us: bigint }> } | "Forbidden" | "Invalid" | "Undone";
    };
    receive: {
      args: { giver: number; to: number; ticket: { section: number; seat: number } };
      reply: { seq: bigint; height: bigint; time_us: bigint };
      refusal: "Taken" | "Limit" | "Funds" | "NotOwner" | { Refunded: Array<{ seq: bigint; height: bigint; time_us: bigint }> } | "Forbidden" | "Invalid" | "Undone";
    };
    topup: {
      args: { user: number; amount: bigint };
      reply: bigint;
      refusal: "Taken" | "Limit" | "Funds" | "NotOwner" | { Refunded: Array<{ seq: bigint; height: bigint; time_us: bigint }> } | "Forbidden" | "Invalid" | "Undone";
    };
  };
  values: {
  };
  maps: {
    accounts: {
      key: number;
      value: { holder: Uint8Array; balance: bigint; buying: number; tickets: Array<{ section: number; seat: number }> };
    };
    giving: {
      key: number;
      value: number;
    };
  };
}

export const Wallet: Described<Wallet> = [
  {"kind":"call","name":"buy","args":{"struct":[["user","u32"],["section","u32"],["seats",{"list":"u32"}]]},"reply":{"array":[{"struct":[["seq","u64"],["height","u64"],["time_us","u64"]]},2]},"refusal":{"enum":[["Taken",{"tuple":[]}],["Limit",{"tuple":[]}],["Funds",{"tuple":[]}],["NotOwner",{"tuple":[]}],["Refunded",{"array":[{"struct":[["seq","u64"],["height","u64"],["time_us","u64"]]},2]}],["Forbidden",{"tuple":[]}],["Invalid",{"tuple":[]}],["Undone",{"tuple":[]}]]},"named":{"args":{"struct":[["user","u32"],["section","u32"],["seats",{"list":"u32"}]]},"reply":{"array":[{"struct":[["Stamp",{"struct":[["seq","u64"],["height","u64"],["time_us","u64"]]}]]},2]},"refusal":{"struct":[["Refusal",{"enum":[["Taken",{"tuple":[]}],["Limit",{"tuple":[]}],["Funds",{"tuple":[]}],["NotOwner",{"tuple":[]}],["Refunded",{"array":[{"struct":[["Stamp",{"struct":[["seq","u64"],["height","u64"],["time_us","u64"]]}]]},2]}],["Forbidden",{"tuple":[]}],["Invalid",{"tuple":[]}],["Undone",{"tuple":[]}]]}]]}}},
  {"kind":"call","name":"enrol","args":{"struct":[["newcomers",{"struct":[["first","u32"],["holders",{"list":{"array":["u8",16]}}]]}]]},"reply":{"tuple":[]},"refusal":{"enum":[["Taken",{"tuple":[]}],["Limit",{"tuple":[]}],["Funds",{"tuple":[]}],["NotOwner",{"tuple":[]}],["Refunded",{"array":[{"struct":[["seq","u64"],["height","u64"],["time_us","u64"]]},2]}],["Forbidden",{"tuple":[]}],["Invalid",{"tuple":[]}],["Undone",{"tuple":[]}]]},"named":{"args":{"struct":[["newcomers",{"struct":[["Newcomers",{"struct":[["first","u32"],["holders",{"list":{"struct":[["Holder",{"array":["u8",16]}]]}}]]}]]}]]},"reply":{"tuple":[]},"refusal":{"struct":[["Refusal",{"enum":[["Taken",{"tuple":[]}],["Limit",{"tuple":[]}],["Funds",{"tuple":[]}],["NotOwner",{"tuple":[]}],["Refunded",{"array":[{"struct":[["Stamp",{"struct":[["seq","u64"],["height","u64"],["time_us","u64"]]}]]},2]}],["Forbidden",{"tuple":[]}],["Invalid",{"tuple":[]}],["Undone",{"tuple":[]}]]}]]}}},
  {"kind":"call","name":"give","args":{"struct":[["user","u32"],["ticket",{"struct":[["section","u32"],["seat","u32"]]}],["to","u32"]]},"reply":{"array":[{"struct":[["seq","u64"],["height","u64"],["time_us","u64"]]},4]},"refusal":{"enum":[["Taken",{"tuple":[]}],["Limit",{"tuple":[]}],["Funds",{"tuple":[]}],["NotOwner",{"tuple":[]}],["Refunded",{"array":[{"struct":[["seq","u64"],["height","u64"],["time_us","u64"]]},2]}],["Forbidden",{"tuple":[]}],["Invalid",{"tuple":[]}],["Undone",{"tuple":[]}]]},"named":{"args":{"struct":[["user","u32"],["ticket",{"struct":[["Ticket",{"struct":[["section","u32"],["seat","u32"]]}]]}],["to","u32"]]},"reply":{"array":[{"struct":[["Stamp",{"struct":[["seq","u64"],["height","u64"],["time_us","u64"]]}]]},4]},"refusal":{"struct":[["Refusal",{"enum":[["Taken",{"tuple":[]}],["Limit",{"tuple":[]}],["Funds",{"tuple":[]}],["NotOwner",{"tuple":[]}],["Refunded",{"array":[{"struct":[["Stamp",{"struct":[["seq","u64"],["height","u64"],["time_us","u64"]]}]]},2]}],["Forbidden",{"tuple":[]}],["Invalid",{"tuple":[]}],["Undone",{"tuple":[]}]]}]]}}},
  {"kind":"call","name":"load","args":{"struct":[["ballast",{"struct":[["first_kib","u32"],["kib","u32"]]}]]},"reply":{"tuple":[]},"refusal":{"enum":[["Taken",{"tuple":[]}],["Limit",{"tuple":[]}],["Funds",{"tuple":[]}],["NotOwner",{"tuple":[]}],["Refunded",{"array":[{"struct":[["seq","u64"],["height","u64"],["time_us","u64"]]},2]}],["Forbidden",{"tuple":[]}],["Invalid",{"tuple":[]}],["Undone",{"tuple":[]}]]},"named":{"args":{"struct":[["ballast",{"struct":[["Ballast",{"struct":[["first_kib","u32"],["kib","u32"]]}]]}]]},"reply":{"tuple":[]},"refusal":{"struct":[["Refusal",{"enum":[["Taken",{"tuple":[]}],["Limit",{"tuple":[]}],["Funds",{"tuple":[]}],["NotOwner",{"tuple":[]}],["Refunded",{"array":[{"struct":[["Stamp",{"struct":[["seq","u64"],["height","u64"],["time_us","u64"]]}]]},2]}],["Forbidden",{"tuple":[]}],["Invalid",{"tuple":[]}],["Undone",{"tuple":[]}]]}]]}}},
  {"kind":"call","name":"receive","args":{"struct":[["giver","u32"],["to","u32"],["ticket",{"struct":[["section","u32"],["seat","u32"]]}]]},"reply":{"struct":[["seq","u64"],["height","u64"],["time_us","u64"]]},"refusal":{"enum":[["Taken",{"tuple":[]}],["Limit",{"tuple":[]}],["Funds",{"tuple":[]}],["NotOwner",{"tuple":[]}],["Refunded",{"array":[{"struct":[["seq","u64"],["height","u64"],["time_us","u64"]]},2]}],["Forbidden",{"tuple":[]}],["Invalid",{"tuple":[]}],["Undone",{"tuple":[]}]]},"named":{"args":{"struct":[["giver","u32"],["to","u32"],["ticket",{"struct":[["Ticket",{"struct":[["section","u32"],["seat","u32"]]}]]}]]},"reply":{"struct":[["Stamp",{"struct":[["seq","u64"],["height","u64"],["time_us","u64"]]}]]},"refusal":{"struct":[["Refusal",{"enum":[["Taken",{"tuple":[]}],["Limit",{"tuple":[]}],["Funds",{"tuple":[]}],["NotOwner",{"tuple":[]}],["Refunded",{"array":[{"struct":[["Stamp",{"struct":[["seq","u64"],["height","u64"],["time_us","u64"]]}]]},2]}],["Forbidden",{"tuple":[]}],["Invalid",{"tuple":[]}],["Undone",{"tuple":[]}]]}]]}}},
  {"kind":"call","name":"topup","args":{"struct":[["user","u32"],["amount","u64"]]},"reply":"u128","refusal":{"enum":[["Taken",{"tuple":[]}],["Limit",{"tuple":[]}],["Funds",{"tuple":[]}],["NotOwner",{"tuple":[]}],["Refunded",{"array":[{"struct":[["seq","u64"],["height","u64"],["time_us","u64"]]},2]}],["Forbidden",{"tuple":[]}],["Invalid",{"tuple":[]}],["Undone",{"tuple":[]}]]},"named":{"args":{"struct":[["user","u32"],["amount","u64"]]},"reply":"u128","refusal":{"struct":[["Refusal",{"enum":[["Taken",{"tuple":[]}],["Limit",{"tuple":[]}],["Funds",{"tuple":[]}],["NotOwner",{"tuple":[]}],["Refunded",{"array":[{"struct":[["Stamp",{"struct":[["seq","u64"],["height","u64"],["time_us","u64"]]}]]},2]}],["Forbidden",{"tuple":[]}],["Invalid",{"tuple":[]}],["Undone",{"tuple":[]}]]}]]}}},
  {"kind":"map","name":"accounts","key":"u32","value":{"struct":[["holder",{"array":["u8",16]}],["balance","u128"],["buying","u32"],["tickets",{"list":{"struct":[["section","u32"],["seat","u32"]]}}]]},"named":{"key":"u32","value":{"struct":[["Account",{"struct":[["holder",{"struct":[["Holder",{"array":["u8",16]}]]}],["balance","u128"],["buying","u32"],["tickets",{"list":{"struct":[["Ticket",{"struct":[["section","u32"],["seat","u32"]]}]]}}]]}]]}}},
  {"kind":"map","name":"giving","key":"u32","value":"u32","named":{"key":"u32","value":"u32"}},
];
