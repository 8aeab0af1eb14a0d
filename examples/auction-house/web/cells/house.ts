// Made by tess-types from the cell's module. Do not edit.

import type { Described } from "@tessellate/client";

export interface House {
  calls: {
    add_passkey: {
      args: { passkey: { id: Uint8Array; key: Uint8Array }; approval: { by: Uint8Array; expires_us: bigint; authenticator_data: Uint8Array; client_data: Uint8Array; signature: Uint8Array } | null };
      reply: null;
      refusal: "Forbidden" | "Taken" | "NoSuchLot" | { TooLow: { best: bigint } } | { Denied: "UnknownPasskey" | "Expired" | "Mismatch" | "UserNotVerified" | "BadSignature" | "CannotAdd" } | { Failed: "Busy" | "UnknownCell" | "UnknownMethod" | "OutOfGas" | "Trapped" | "OverQuota" | "Invalid" | "Unreadable" };
    };
    bid: {
      args: { lot: string; pence: bigint };
      reply: null;
      refusal: "Forbidden" | "Taken" | "NoSuchLot" | { TooLow: { best: bigint } } | { Denied: "UnknownPasskey" | "Expired" | "Mismatch" | "UserNotVerified" | "BadSignature" | "CannotAdd" } | { Failed: "Busy" | "UnknownCell" | "UnknownMethod" | "OutOfGas" | "Trapped" | "OverQuota" | "Invalid" | "Unreadable" };
    };
    close: {
      args: { lot: string };
      reply: { bidder: string; pence: bigint } | null;
      refusal: "Forbidden" | "Taken" | "NoSuchLot" | { TooLow: { best: bigint } } | { Denied: "UnknownPasskey" | "Expired" | "Mismatch" | "UserNotVerified" | "BadSignature" | "CannotAdd" } | { Failed: "Busy" | "UnknownCell" | "UnknownMethod" | "OutOfGas" | "Trapped" | "OverQuota" | "Invalid" | "Unreadable" };
    };
    invoiced: {
      args: { id: bigint; status: number };
      reply: null;
      refusal: "Forbidden" | "Taken" | "NoSuchLot" | { TooLow: { best: bigint } } | { Denied: "UnknownPasskey" | "Expired" | "Mismatch" | "UserNotVerified" | "BadSignature" | "CannotAdd" } | { Failed: "Busy" | "UnknownCell" | "UnknownMethod" | "OutOfGas" | "Trapped" | "OverQuota" | "Invalid" | "Unreadable" };
    };
    join: {
      args: { name: string; holder: Uint8Array; email: { sealed: Uint8Array; of: Array<string> } };
      reply: null;
      refusal: "Forbidden" | "Taken" | "NoSuchLot" | { TooLow: { best: bigint } } | { Denied: "UnknownPasskey" | "Expired" | "Mismatch" | "UserNotVerified" | "BadSignature" | "CannotAdd" } | { Failed: "Busy" | "UnknownCell" | "UnknownMethod" | "OutOfGas" | "Trapped" | "OverQuota" | "Invalid" | "Unreadable" };
    };
    open: {
      args: { lot: string };
      reply: null;
      refusal: "Forbidden" | "Taken" | "NoSuchLot" | { TooLow: { best: bigint } } | { Denied: "UnknownPasskey" | "Expired" | "Mismatch" | "UserNotVerified" | "BadSignature" | "CannotAdd" } | { Failed: "Busy" | "UnknownCell" | "UnknownMethod" | "OutOfGas" | "Trapped" | "OverQuota" | "Invalid" | "Unreadable" };
    };
    set_site: {
      args: { site: { network: Uint8Array; origin: string } };
      reply: null;
      refusal: "Forbidden" | "Taken" | "NoSuchLot" | { TooLow: { best: bigint } } | { Denied: "UnknownPasskey" | "Expired" | "Mismatch" | "UserNotVerified" | "BadSignature" | "CannotAdd" } | { Failed: "Busy" | "UnknownCell" | "UnknownMethod" | "OutOfGas" | "Trapped" | "OverQuota" | "Invalid" | "Unreadable" };
    };
    sign_in: {
      args: { name: string; session: Uint8Array; approval: { by: Uint8Array; expires_us: bigint; authenticator_data: Uint8Array; client_data: Uint8Array; signature: Uint8Array } };
      reply: null;
      refusal: "Forbidden" | "Taken" | "NoSuchLot" | { TooLow: { best: bigint } } | { Denied: "UnknownPasskey" | "Expired" | "Mismatch" | "UserNotVerified" | "BadSignature" | "CannotAdd" } | { Failed: "Busy" | "UnknownCell" | "UnknownMethod" | "OutOfGas" | "Trapped" | "OverQuota" | "Invalid" | "Unreadable" };
    };
  };
  values: {
    bridge: {
      value: Uint8Array;
    };
    site: {
      value: { network: Uint8Array; origin: string };
    };
    sold: {
      value: bigint;
    };
  };
  maps: {
    holders: {
      key: Uint8Array;
      value: string;
    };
    invoices: {
      key: bigint;
      value: { sale: bigint; to: { sealed: Uint8Array; of: Array<string> }; lot: string; pence: bigint };
    };
    listings: {
      key: string;
      value: { cell: { subnet: number; tenant: number; number: number }; height: bigint; seller: string };
    };
    members: {
      key: string;
      value: { holder: Uint8Array; email: { sealed: Uint8Array; of: Array<string> }; passkeys: { keys: Array<{ id: Uint8Array; key: Uint8Array }>; last_expiry_us: bigint } };
    };
    sales: {
      key: bigint;
      value: { lot: string; seller: string; buyer: string; pence: bigint; is_invoiced: boolean };
    };
  };
}

export const House: Described<House> = [
  {"kind":"call","name":"add_passkey","args":{"struct":[["passkey",{"struct":[["id",{"list":"u8"}],["key",{"array":["u8",65]}]]}],["approval",{"option":{"struct":[["by",{"list":"u8"}],["expires_us","u64"],["authenticator_data",{"list":"u8"}],["client_data",{"list":"u8"}],["signature",{"list":"u8"}]]}}]]},"reply":{"tuple":[]},"refusal":{"enum":[["Forbidden",{"tuple":[]}],["Taken",{"tuple":[]}],["NoSuchLot",{"tuple":[]}],["TooLow",{"struct":[["best","u64"]]}],["Denied",{"enum":[["UnknownPasskey",{"tuple":[]}],["Expired",{"tuple":[]}],["Mismatch",{"tuple":[]}],["UserNotVerified",{"tuple":[]}],["BadSignature",{"tuple":[]}],["CannotAdd",{"tuple":[]}]]}],["Failed",{"enum":[["Busy",{"tuple":[]}],["UnknownCell",{"tuple":[]}],["UnknownMethod",{"tuple":[]}],["OutOfGas",{"tuple":[]}],["Trapped",{"tuple":[]}],["OverQuota",{"tuple":[]}],["Invalid",{"tuple":[]}],["Unreadable",{"tuple":[]}]]}]]},"named":{"args":{"struct":[["passkey",{"struct":[["Passkey",{"struct":[["id",{"list":"u8"}],["key",{"array":["u8",65]}]]}]]}],["approval",{"option":{"struct":[["Approval",{"struct":[["by",{"list":"u8"}],["expires_us","u64"],["authenticator_data",{"list":"u8"}],["client_data",{"list":"u8"}],["signature",{"list":"u8"}]]}]]}}]]},"reply":{"tuple":[]},"refusal":{"struct":[["Refusal",{"enum":[["Forbidden",{"tuple":[]}],["Taken",{"tuple":[]}],["NoSuchLot",{"tuple":[]}],["TooLow",{"struct":[["best","u64"]]}],["Denied",{"struct":[["Denial",{"enum":[["UnknownPasskey",{"tuple":[]}],["Expired",{"tuple":[]}],["Mismatch",{"tuple":[]}],["UserNotVerified",{"tuple":[]}],["BadSignature",{"tuple":[]}],["CannotAdd",{"tuple":[]}]]}]]}],["Failed",{"struct":[["Failure",{"enum":[["Busy",{"tuple":[]}],["UnknownCell",{"tuple":[]}],["UnknownMethod",{"tuple":[]}],["OutOfGas",{"tuple":[]}],["Trapped",{"tuple":[]}],["OverQuota",{"tuple":[]}],["Invalid",{"tuple":[]}],["Unreadable",{"tuple":[]}]]}]]}]]}]]}}},
  {"kind":"call","name":"bid","args":{"struct":[["lot","string"],["pence","u64"]]},"reply":{"tuple":[]},"refusal":{"enum":[["Forbidden",{"tuple":[]}],["Taken",{"tuple":[]}],["NoSuchLot",{"tuple":[]}],["TooLow",{"struct":[["best","u64"]]}],["Denied",{"enum":[["UnknownPasskey",{"tuple":[]}],["Expired",{"tuple":[]}],["Mismatch",{"tuple":[]}],["UserNotVerified",{"tuple":[]}],["BadSignature",{"tuple":[]}],["CannotAdd",{"tuple":[]}]]}],["Failed",{"enum":[["Busy",{"tuple":[]}],["UnknownCell",{"tuple":[]}],["UnknownMethod",{"tuple":[]}],["OutOfGas",{"tuple":[]}],["Trapped",{"tuple":[]}],["OverQuota",{"tuple":[]}],["Invalid",{"tuple":[]}],["Unreadable",{"tuple":[]}]]}]]},"named":{"args":{"struct":[["lot","string"],["pence","u64"]]},"reply":{"tuple":[]},"refusal":{"struct":[["Refusal",{"enum":[["Forbidden",{"tuple":[]}],["Taken",{"tuple":[]}],["NoSuchLot",{"tuple":[]}],["TooLow",{"struct":[["best","u64"]]}],["Denied",{"struct":[["Denial",{"enum":[["UnknownPasskey",{"tuple":[]}],["Expired",{"tuple":[]}],["Mismatch",{"tuple":[]}],["UserNotVerified",{"tuple":[]}],["BadSignature",{"tuple":[]}],["CannotAdd",{"tuple":[]}]]}]]}],["Failed",{"struct":[["Failure",{"enum":[["Busy",{"tuple":[]}],["UnknownCell",{"tuple":[]}],["UnknownMethod",{"tuple":[]}],["OutOfGas",{"tuple":[]}],["Trapped",{"tuple":[]}],["OverQuota",{"tuple":[]}],["Invalid",{"tuple":[]}],["Unreadable",{"tuple":[]}]]}]]}]]}]]}}},
  {"kind":"call","name":"close","args":{"struct":[["lot","string"]]},"reply":{"option":{"struct":[["bidder","string"],["pence","u64"]]}},"refusal":{"enum":[["Forbidden",{"tuple":[]}],["Taken",{"tuple":[]}],["NoSuchLot",{"tuple":[]}],["TooLow",{"struct":[["best","u64"]]}],["Denied",{"enum":[["UnknownPasskey",{"tuple":[]}],["Expired",{"tuple":[]}],["Mismatch",{"tuple":[]}],["UserNotVerified",{"tuple":[]}],["BadSignature",{"tuple":[]}],["CannotAdd",{"tuple":[]}]]}],["Failed",{"enum":[["Busy",{"tuple":[]}],["UnknownCell",{"tuple":[]}],["UnknownMethod",{"tuple":[]}],["OutOfGas",{"tuple":[]}],["Trapped",{"tuple":[]}],["OverQuota",{"tuple":[]}],["Invalid",{"tuple":[]}],["Unreadable",{"tuple":[]}]]}]]},"named":{"args":{"struct":[["lot","string"]]},"reply":{"option":{"struct":[["Bid",{"struct":[["bidder","string"],["pence","u64"]]}]]}},"refusal":{"struct":[["Refusal",{"enum":[["Forbidden",{"tuple":[]}],["Taken",{"tuple":[]}],["NoSuchLot",{"tuple":[]}],["TooLow",{"struct":[["best","u64"]]}],["Denied",{"struct":[["Denial",{"enum":[["UnknownPasskey",{"tuple":[]}],["Expired",{"tuple":[]}],["Mismatch",{"tuple":[]}],["UserNotVerified",{"tuple":[]}],["BadSignature",{"tuple":[]}],["CannotAdd",{"tuple":[]}]]}]]}],["Failed",{"struct":[["Failure",{"enum":[["Busy",{"tuple":[]}],["UnknownCell",{"tuple":[]}],["UnknownMethod",{"tuple":[]}],["OutOfGas",{"tuple":[]}],["Trapped",{"tuple":[]}],["OverQuota",{"tuple":[]}],["Invalid",{"tuple":[]}],["Unreadable",{"tuple":[]}]]}]]}]]}]]}}},
  {"kind":"call","name":"invoiced","args":{"struct":[["id","u128"],["status","u16"]]},"reply":{"tuple":[]},"refusal":{"enum":[["Forbidden",{"tuple":[]}],["Taken",{"tuple":[]}],["NoSuchLot",{"tuple":[]}],["TooLow",{"struct":[["best","u64"]]}],["Denied",{"enum":[["UnknownPasskey",{"tuple":[]}],["Expired",{"tuple":[]}],["Mismatch",{"tuple":[]}],["UserNotVerified",{"tuple":[]}],["BadSignature",{"tuple":[]}],["CannotAdd",{"tuple":[]}]]}],["Failed",{"enum":[["Busy",{"tuple":[]}],["UnknownCell",{"tuple":[]}],["UnknownMethod",{"tuple":[]}],["OutOfGas",{"tuple":[]}],["Trapped",{"tuple":[]}],["OverQuota",{"tuple":[]}],["Invalid",{"tuple":[]}],["Unreadable",{"tuple":[]}]]}]]},"named":{"args":{"struct":[["id","u128"],["status","u16"]]},"reply":{"tuple":[]},"refusal":{"struct":[["Refusal",{"enum":[["Forbidden",{"tuple":[]}],["Taken",{"tuple":[]}],["NoSuchLot",{"tuple":[]}],["TooLow",{"struct":[["best","u64"]]}],["Denied",{"struct":[["Denial",{"enum":[["UnknownPasskey",{"tuple":[]}],["Expired",{"tuple":[]}],["Mismatch",{"tuple":[]}],["UserNotVerified",{"tuple":[]}],["BadSignature",{"tuple":[]}],["CannotAdd",{"tuple":[]}]]}]]}],["Failed",{"struct":[["Failure",{"enum":[["Busy",{"tuple":[]}],["UnknownCell",{"tuple":[]}],["UnknownMethod",{"tuple":[]}],["OutOfGas",{"tuple":[]}],["Trapped",{"tuple":[]}],["OverQuota",{"tuple":[]}],["Invalid",{"tuple":[]}],["Unreadable",{"tuple":[]}]]}]]}]]}]]}}},
  {"kind":"call","name":"join","args":{"struct":[["name","string"],["holder",{"array":["u8",32]}],["email",{"struct":[["sealed",{"list":"u8"}],["of",{"array":["string",0]}]]}]]},"reply":{"tuple":[]},"refusal":{"enum":[["Forbidden",{"tuple":[]}],["Taken",{"tuple":[]}],["NoSuchLot",{"tuple":[]}],["TooLow",{"struct":[["best","u64"]]}],["Denied",{"enum":[["UnknownPasskey",{"tuple":[]}],["Expired",{"tuple":[]}],["Mismatch",{"tuple":[]}],["UserNotVerified",{"tuple":[]}],["BadSignature",{"tuple":[]}],["CannotAdd",{"tuple":[]}]]}],["Failed",{"enum":[["Busy",{"tuple":[]}],["UnknownCell",{"tuple":[]}],["UnknownMethod",{"tuple":[]}],["OutOfGas",{"tuple":[]}],["Trapped",{"tuple":[]}],["OverQuota",{"tuple":[]}],["Invalid",{"tuple":[]}],["Unreadable",{"tuple":[]}]]}]]},"named":{"args":{"struct":[["name","string"],["holder",{"array":["u8",32]}],["email",{"struct":[["sealed",{"list":"u8"}],["of",{"array":["string",0]}]]}]]},"reply":{"tuple":[]},"refusal":{"struct":[["Refusal",{"enum":[["Forbidden",{"tuple":[]}],["Taken",{"tuple":[]}],["NoSuchLot",{"tuple":[]}],["TooLow",{"struct":[["best","u64"]]}],["Denied",{"struct":[["Denial",{"enum":[["UnknownPasskey",{"tuple":[]}],["Expired",{"tuple":[]}],["Mismatch",{"tuple":[]}],["UserNotVerified",{"tuple":[]}],["BadSignature",{"tuple":[]}],["CannotAdd",{"tuple":[]}]]}]]}],["Failed",{"struct":[["Failure",{"enum":[["Busy",{"tuple":[]}],["UnknownCell",{"tuple":[]}],["UnknownMethod",{"tuple":[]}],["OutOfGas",{"tuple":[]}],["Trapped",{"tuple":[]}],["OverQuota",{"tuple":[]}],["Invalid",{"tuple":[]}],["Unreadable",{"tuple":[]}]]}]]}]]}]]}}},
  {"kind":"call","name":"open","args":{"struct":[["lot","string"]]},"reply":{"tuple":[]},"refusal":{"enum":[["Forbidden",{"tuple":[]}],["Taken",{"tuple":[]}],["NoSuchLot",{"tuple":[]}],["TooLow",{"struct":[["best","u64"]]}],["Denied",{"enum":[["UnknownPasskey",{"tuple":[]}],["Expired",{"tuple":[]}],["Mismatch",{"tuple":[]}],["UserNotVerified",{"tuple":[]}],["BadSignature",{"tuple":[]}],["CannotAdd",{"tuple":[]}]]}],["Failed",{"enum":[["Busy",{"tuple":[]}],["UnknownCell",{"tuple":[]}],["UnknownMethod",{"tuple":[]}],["OutOfGas",{"tuple":[]}],["Trapped",{"tuple":[]}],["OverQuota",{"tuple":[]}],["Invalid",{"tuple":[]}],["Unreadable",{"tuple":[]}]]}]]},"named":{"args":{"struct":[["lot","string"]]},"reply":{"tuple":[]},"refusal":{"struct":[["Refusal",{"enum":[["Forbidden",{"tuple":[]}],["Taken",{"tuple":[]}],["NoSuchLot",{"tuple":[]}],["TooLow",{"struct":[["best","u64"]]}],["Denied",{"struct":[["Denial",{"enum":[["UnknownPasskey",{"tuple":[]}],["Expired",{"tuple":[]}],["Mismatch",{"tuple":[]}],["UserNotVerified",{"tuple":[]}],["BadSignature",{"tuple":[]}],["CannotAdd",{"tuple":[]}]]}]]}],["Failed",{"struct":[["Failure",{"enum":[["Busy",{"tuple":[]}],["UnknownCell",{"tuple":[]}],["UnknownMethod",{"tuple":[]}],["OutOfGas",{"tuple":[]}],["Trapped",{"tuple":[]}],["OverQuota",{"tuple":[]}],["Invalid",{"tuple":[]}],["Unreadable",{"tuple":[]}]]}]]}]]}]]}}},
  {"kind":"call","name":"set_site","args":{"struct":[["site",{"struct":[["network",{"array":["u8",8]}],["origin","string"]]}]]},"reply":{"tuple":[]},"refusal":{"enum":[["Forbidden",{"tuple":[]}],["Taken",{"tuple":[]}],["NoSuchLot",{"tuple":[]}],["TooLow",{"struct":[["best","u64"]]}],["Denied",{"enum":[["UnknownPasskey",{"tuple":[]}],["Expired",{"tuple":[]}],["Mismatch",{"tuple":[]}],["UserNotVerified",{"tuple":[]}],["BadSignature",{"tuple":[]}],["CannotAdd",{"tuple":[]}]]}],["Failed",{"enum":[["Busy",{"tuple":[]}],["UnknownCell",{"tuple":[]}],["UnknownMethod",{"tuple":[]}],["OutOfGas",{"tuple":[]}],["Trapped",{"tuple":[]}],["OverQuota",{"tuple":[]}],["Invalid",{"tuple":[]}],["Unreadable",{"tuple":[]}]]}]]},"named":{"args":{"struct":[["site",{"struct":[["Site",{"struct":[["network",{"array":["u8",8]}],["origin","string"]]}]]}]]},"reply":{"tuple":[]},"refusal":{"struct":[["Refusal",{"enum":[["Forbidden",{"tuple":[]}],["Taken",{"tuple":[]}],["NoSuchLot",{"tuple":[]}],["TooLow",{"struct":[["best","u64"]]}],["Denied",{"struct":[["Denial",{"enum":[["UnknownPasskey",{"tuple":[]}],["Expired",{"tuple":[]}],["Mismatch",{"tuple":[]}],["UserNotVerified",{"tuple":[]}],["BadSignature",{"tuple":[]}],["CannotAdd",{"tuple":[]}]]}]]}],["Failed",{"struct":[["Failure",{"enum":[["Busy",{"tuple":[]}],["UnknownCell",{"tuple":[]}],["UnknownMethod",{"tuple":[]}],["OutOfGas",{"tuple":[]}],["Trapped",{"tuple":[]}],["OverQuota",{"tuple":[]}],["Invalid",{"tuple":[]}],["Unreadable",{"tuple":[]}]]}]]}]]}]]}}},
  {"kind":"call","name":"sign_in","args":{"struct":[["name","string"],["session",{"array":["u8",32]}],["approval",{"struct":[["by",{"list":"u8"}],["expires_us","u64"],["authenticator_data",{"list":"u8"}],["client_data",{"list":"u8"}],["signature",{"list":"u8"}]]}]]},"reply":{"tuple":[]},"refusal":{"enum":[["Forbidden",{"tuple":[]}],["Taken",{"tuple":[]}],["NoSuchLot",{"tuple":[]}],["TooLow",{"struct":[["best","u64"]]}],["Denied",{"enum":[["UnknownPasskey",{"tuple":[]}],["Expired",{"tuple":[]}],["Mismatch",{"tuple":[]}],["UserNotVerified",{"tuple":[]}],["BadSignature",{"tuple":[]}],["CannotAdd",{"tuple":[]}]]}],["Failed",{"enum":[["Busy",{"tuple":[]}],["UnknownCell",{"tuple":[]}],["UnknownMethod",{"tuple":[]}],["OutOfGas",{"tuple":[]}],["Trapped",{"tuple":[]}],["OverQuota",{"tuple":[]}],["Invalid",{"tuple":[]}],["Unreadable",{"tuple":[]}]]}]]},"named":{"args":{"struct":[["name","string"],["session",{"array":["u8",32]}],["approval",{"struct":[["Approval",{"struct":[["by",{"list":"u8"}],["expires_us","u64"],["authenticator_data",{"list":"u8"}],["client_data",{"list":"u8"}],["signature",{"list":"u8"}]]}]]}]]},"reply":{"tuple":[]},"refusal":{"struct":[["Refusal",{"enum":[["Forbidden",{"tuple":[]}],["Taken",{"tuple":[]}],["NoSuchLot",{"tuple":[]}],["TooLow",{"struct":[["best","u64"]]}],["Denied",{"struct":[["Denial",{"enum":[["UnknownPasskey",{"tuple":[]}],["Expired",{"tuple":[]}],["Mismatch",{"tuple":[]}],["UserNotVerified",{"tuple":[]}],["BadSignature",{"tuple":[]}],["CannotAdd",{"tuple":[]}]]}]]}],["Failed",{"struct":[["Failure",{"enum":[["Busy",{"tuple":[]}],["UnknownCell",{"tuple":[]}],["UnknownMethod",{"tuple":[]}],["OutOfGas",{"tuple":[]}],["Trapped",{"tuple":[]}],["OverQuota",{"tuple":[]}],["Invalid",{"tuple":[]}],["Unreadable",{"tuple":[]}]]}]]}]]}]]}}},
  {"kind":"map","name":"holders","key":{"array":["u8",32]},"value":"string","named":{"key":{"array":["u8",32]},"value":"string"}},
  {"kind":"map","name":"invoices","key":"u128","value":{"struct":[["sale","u64"],["to",{"struct":[["sealed",{"list":"u8"}],["of",{"array":["string",0]}]]}],["lot","string"],["pence","u64"]]},"named":{"key":"u128","value":{"struct":[["Invoice",{"struct":[["sale","u64"],["to",{"struct":[["sealed",{"list":"u8"}],["of",{"array":["string",0]}]]}],["lot","string"],["pence","u64"]]}]]}}},
  {"kind":"map","name":"listings","key":"string","value":{"struct":[["cell",{"struct":[["subnet","u16"],["tenant","u16"],["number","u32"]]}],["height","u64"],["seller","string"]]},"named":{"key":"string","value":{"struct":[["Listing",{"struct":[["cell",{"struct":[["CellId",{"struct":[["subnet","u16"],["tenant","u16"],["number","u32"]]}]]}],["height","u64"],["seller","string"]]}]]}}},
  {"kind":"map","name":"members","key":"string","value":{"struct":[["holder",{"array":["u8",32]}],["email",{"struct":[["sealed",{"list":"u8"}],["of",{"array":["string",0]}]]}],["passkeys",{"struct":[["keys",{"list":{"struct":[["id",{"list":"u8"}],["key",{"array":["u8",65]}]]}}],["last_expiry_us","u64"]]}]]},"named":{"key":"string","value":{"struct":[["Member",{"struct":[["holder",{"array":["u8",32]}],["email",{"struct":[["sealed",{"list":"u8"}],["of",{"array":["string",0]}]]}],["passkeys",{"struct":[["Passkeys",{"struct":[["keys",{"list":{"struct":[["Passkey",{"struct":[["id",{"list":"u8"}],["key",{"array":["u8",65]}]]}]]}}],["last_expiry_us","u64"]]}]]}]]}]]}}},
  {"kind":"map","name":"sales","key":"u64","value":{"struct":[["lot","string"],["seller","string"],["buyer","string"],["pence","u64"],["is_invoiced","bool"]]},"named":{"key":"u64","value":{"struct":[["Sale",{"struct":[["lot","string"],["seller","string"],["buyer","string"],["pence","u64"],["is_invoiced","bool"]]}]]}}},
  {"kind":"value","name":"bridge","value":{"array":["u8",32]},"named":{"value":{"array":["u8",32]}}},
  {"kind":"value","name":"site","value":{"struct":[["network",{"array":["u8",8]}],["origin","string"]]},"named":{"value":{"struct":[["Site",{"struct":[["network",{"array":["u8",8]}],["origin","string"]]}]]}}},
  {"kind":"value","name":"sold","value":"u64","named":{"value":"u64"}},
];
