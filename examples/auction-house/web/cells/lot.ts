// Made by tess-types from the cell's module. Do not edit.

import type { Described } from "@tessellate/client";

export interface Lot {
  calls: {
    bid: {
      args: { bidder: string; pence: bigint };
      reply: null;
      refusal: "Forbidden" | { TooLow: { best: bigint } };
    };
    close: {
      args: {  };
      reply: { bidder: string; pence: bigint } | null;
      refusal: "Forbidden" | { TooLow: { best: bigint } };
    };
  };
  values: {
    best: {
      value: { bidder: string; pence: bigint };
    };
    house: {
      value: { Client: Uint8Array } | { Cell: { subnet: number; tenant: number; number: number } };
    };
  };
  maps: {
    bids: {
      key: bigint;
      value: string;
    };
  };
}

export const Lot: Described<Lot> = [
  {"kind":"call","name":"bid","args":{"struct":[["bidder","string"],["pence","u64"]]},"reply":{"tuple":[]},"refusal":{"enum":[["Forbidden",{"tuple":[]}],["TooLow",{"struct":[["best","u64"]]}]]},"named":{"args":{"struct":[["bidder","string"],["pence","u64"]]},"reply":{"tuple":[]},"refusal":{"struct":[["LotRefusal",{"enum":[["Forbidden",{"tuple":[]}],["TooLow",{"struct":[["best","u64"]]}]]}]]}}},
  {"kind":"call","name":"close","args":{"struct":[]},"reply":{"option":{"struct":[["bidder","string"],["pence","u64"]]}},"refusal":{"enum":[["Forbidden",{"tuple":[]}],["TooLow",{"struct":[["best","u64"]]}]]},"named":{"args":{"struct":[]},"reply":{"option":{"struct":[["Bid",{"struct":[["bidder","string"],["pence","u64"]]}]]}},"refusal":{"struct":[["LotRefusal",{"enum":[["Forbidden",{"tuple":[]}],["TooLow",{"struct":[["best","u64"]]}]]}]]}}},
  {"kind":"map","name":"bids","key":"u64","value":"string","named":{"key":"u64","value":"string"}},
  {"kind":"value","name":"best","value":{"struct":[["bidder","string"],["pence","u64"]]},"named":{"value":{"struct":[["Bid",{"struct":[["bidder","string"],["pence","u64"]]}]]}}},
  {"kind":"value","name":"house","value":{"enum":[["Client",{"array":["u8",32]}],["Cell",{"struct":[["subnet","u16"],["tenant","u16"],["number","u32"]]}]]},"named":{"value":{"struct":[["Caller",{"enum":[["Client",{"array":["u8",32]}],["Cell",{"struct":[["CellId",{"struct":[["subnet","u16"],["tenant","u16"],["number","u32"]]}]]}]]}]]}}},
];
