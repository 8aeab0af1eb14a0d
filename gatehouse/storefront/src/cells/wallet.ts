// Made by tess-types from the cell's module. Do not edit.

import type { Described } from "@tessellate/client";

export interface Wallet {
  calls: {
    add_passkey: {
      args: { user: number; passkey: { id: Uint8Array; key: Uint8Array }; approval: { by: Uint8Array; expires_us: bigint; authenticator_data: Uint8Array; client_data: Uint8Array; signature: Uint8Array } | null };
      reply: null;
      refusal: "Forbidden" | "NoSite" | { Denied: "UnknownPasskey" | "Expired" | "Mismatch" | "UserNotVerified" | "BadSignature" | "CannotAdd" } | "TooLong";
    };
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
    remove_passkey: {
      args: { user: number; id: Uint8Array; approval: { by: Uint8Array; expires_us: bigint; authenticator_data: Uint8Array; client_data: Uint8Array; signature: Uint8Array } };
      reply: null;
      refusal: "Forbidden" | "NoSite" | { Denied: "UnknownPasskey" | "Expired" | "Mismatch" | "UserNotVerified" | "BadSignature" | "CannotAdd" } | "TooLong";
    };
    set_contact: {
      args: { user: number; address: { sealed: Uint8Array; of: Array<string> } };
      reply: null;
      refusal: "Forbidden" | "NoSite" | { Denied: "UnknownPasskey" | "Expired" | "Mismatch" | "UserNotVerified" | "BadSignature" | "CannotAdd" } | "TooLong";
    };
    set_site: {
      args: { site: { network: Uint8Array; origin: string } };
      reply: null;
      refusal: "Forbidden" | "NoSite" | { Denied: "UnknownPasskey" | "Expired" | "Mismatch" | "UserNotVerified" | "BadSignature" | "CannotAdd" } | "TooLong";
    };
    sign_in: {
      args: { user: number; session: Uint8Array; approval: { by: Uint8Array; expires_us: bigint; authenticator_data: Uint8Array; client_data: Uint8Array; signature: Uint8Array } };
      reply: null;
      refusal: "Forbidden" | "NoSite" | { Denied: "UnknownPasskey" | "Expired" | "Mismatch" | "UserNotVerified" | "BadSignature" | "CannotAdd" } | "TooLong";
    };
    topup: {
      args: { user: number; amount: bigint };
      reply: bigint;
      refusal: "Taken" | "Limit" | "Funds" | "NotOwner" | { Refunded: Array<{ seq: bigint; height: bigint; time_us: bigint }> } | "Forbidden" | "Invalid" | "Undone";
    };
  };
  values: {
    site: {
      value: { network: Uint8Array; origin: string };
    };
  };
  maps: {
    accounts: {
      key: number;
      value: { holder: Uint8Array; balance: bigint; buying: number; tickets: Array<{ section: number; seat: number }> };
    };
    contacts: {
      key: number;
      value: { sealed: Uint8Array; of: Array<string> };
    };
    giving: {
      key: number;
      value: number;
    };
    passkeys: {
      key: number;
      value: { keys: Array<{ id: Uint8Array; key: Uint8Array }>; last_expiry_us: bigint };
    };
    unsettled: {
      key: [number, number];
      value: number;
    };
  };
}

export const Wallet: Described<Wallet> = [
  {"kind":"call","name":"add_passkey","args":{"struct":[["user","u32"],["passkey",{"struct":[["id",{"list":"u8"}],["key",{"array":["u8",65]}]]}],["approval",{"option":{"struct":[["by",{"list":"u8"}],["expires_us","u64"],["authenticator_data",{"list":"u8"}],["client_data",{"list":"u8"}],["signature",{"list":"u8"}]]}}]]},"reply":{"tuple":[]},"refusal":{"enum":[["Forbidden",{"tuple":[]}],["NoSite",{"tuple":[]}],["Denied",{"enum":[["UnknownPasskey",{"tuple":[]}],["Expired",{"tuple":[]}],["Mismatch",{"tuple":[]}],["UserNotVerified",{"tuple":[]}],["BadSignature",{"tuple":[]}],["CannotAdd",{"tuple":[]}]]}],["TooLong",{"tuple":[]}]]},"named":{"args":{"struct":[["user","u32"],["passkey",{"struct":[["Passkey",{"struct":[["id",{"list":"u8"}],["key",{"array":["u8",65]}]]}]]}],["approval",{"option":{"struct":[["Approval",{"struct":[["by",{"list":"u8"}],["expires_us","u64"],["authenticator_data",{"list":"u8"}],["client_data",{"list":"u8"}],["signature",{"list":"u8"}]]}]]}}]]},"reply":{"tuple":[]},"refusal":{"struct":[["LoginRefusal",{"enum":[["Forbidden",{"tuple":[]}],["NoSite",{"tuple":[]}],["Denied",{"struct":[["Denial",{"enum":[["UnknownPasskey",{"tuple":[]}],["Expired",{"tuple":[]}],["Mismatch",{"tuple":[]}],["UserNotVerified",{"tuple":[]}],["BadSignature",{"tuple":[]}],["CannotAdd",{"tuple":[]}]]}]]}],["TooLong",{"tuple":[]}]]}]]}}},
  {"kind":"call","name":"buy","args":{"struct":[["user","u32"],["section","u32"],["seats",{"list":"u32"}]]},"reply":{"array":[{"struct":[["seq","u64"],["height","u64"],["time_us","u64"]]},2]},"refusal":{"enum":[["Taken",{"tuple":[]}],["Limit",{"tuple":[]}],["Funds",{"tuple":[]}],["NotOwner",{"tuple":[]}],["Refunded",{"array":[{"struct":[["seq","u64"],["height","u64"],["time_us","u64"]]},2]}],["Forbidden",{"tuple":[]}],["Invalid",{"tuple":[]}],["Undone",{"tuple":[]}]]},"named":{"args":{"struct":[["user","u32"],["section","u32"],["seats",{"list":"u32"}]]},"reply":{"array":[{"struct":[["Stamp",{"struct":[["seq","u64"],["height","u64"],["time_us","u64"]]}]]},2]},"refusal":{"struct":[["Refusal",{"enum":[["Taken",{"tuple":[]}],["Limit",{"tuple":[]}],["Funds",{"tuple":[]}],["NotOwner",{"tuple":[]}],["Refunded",{"array":[{"struct":[["Stamp",{"struct":[["seq","u64"],["height","u64"],["time_us","u64"]]}]]},2]}],["Forbidden",{"tuple":[]}],["Invalid",{"tuple":[]}],["Undone",{"tuple":[]}]]}]]}}},
  {"kind":"call","name":"enrol","args":{"struct":[["newcomers",{"struct":[["first","u32"],["holders",{"list":{"array":["u8",16]}}]]}]]},"reply":{"tuple":[]},"refusal":{"enum":[["Taken",{"tuple":[]}],["Limit",{"tuple":[]}],["Funds",{"tuple":[]}],["NotOwner",{"tuple":[]}],["Refunded",{"array":[{"struct":[["seq","u64"],["height","u64"],["time_us","u64"]]},2]}],["Forbidden",{"tuple":[]}],["Invalid",{"tuple":[]}],["Undone",{"tuple":[]}]]},"named":{"args":{"struct":[["newcomers",{"struct":[["Newcomers",{"struct":[["first","u32"],["holders",{"list":{"struct":[["Holder",{"array":["u8",16]}]]}}]]}]]}]]},"reply":{"tuple":[]},"refusal":{"struct":[["Refusal",{"enum":[["Taken",{"tuple":[]}],["Limit",{"tuple":[]}],["Funds",{"tuple":[]}],["NotOwner",{"tuple":[]}],["Refunded",{"array":[{"struct":[["Stamp",{"struct":[["seq","u64"],["height","u64"],["time_us","u64"]]}]]},2]}],["Forbidden",{"tuple":[]}],["Invalid",{"tuple":[]}],["Undone",{"tuple":[]}]]}]]}}},
  {"kind":"call","name":"give","args":{"struct":[["user","u32"],["ticket",{"struct":[["section","u32"],["seat","u32"]]}],["to","u32"]]},"reply":{"array":[{"struct":[["seq","u64"],["height","u64"],["time_us","u64"]]},4]},"refusal":{"enum":[["Taken",{"tuple":[]}],["Limit",{"tuple":[]}],["Funds",{"tuple":[]}],["NotOwner",{"tuple":[]}],["Refunded",{"array":[{"struct":[["seq","u64"],["height","u64"],["time_us","u64"]]},2]}],["Forbidden",{"tuple":[]}],["Invalid",{"tuple":[]}],["Undone",{"tuple":[]}]]},"named":{"args":{"struct":[["user","u32"],["ticket",{"struct":[["Ticket",{"struct":[["section","u32"],["seat","u32"]]}]]}],["to","u32"]]},"reply":{"array":[{"struct":[["Stamp",{"struct":[["seq","u64"],["height","u64"],["time_us","u64"]]}]]},4]},"refusal":{"struct":[["Refusal",{"enum":[["Taken",{"tuple":[]}],["Limit",{"tuple":[]}],["Funds",{"tuple":[]}],["NotOwner",{"tuple":[]}],["Refunded",{"array":[{"struct":[["Stamp",{"struct":[["seq","u64"],["height","u64"],["time_us","u64"]]}]]},2]}],["Forbidden",{"tuple":[]}],["Invalid",{"tuple":[]}],["Undone",{"tuple":[]}]]}]]}}},
  {"kind":"call","name":"load","args":{"struct":[["ballast",{"struct":[["first_kib","u32"],["kib","u32"]]}]]},"reply":{"tuple":[]},"refusal":{"enum":[["Taken",{"tuple":[]}],["Limit",{"tuple":[]}],["Funds",{"tuple":[]}],["NotOwner",{"tuple":[]}],["Refunded",{"array":[{"struct":[["seq","u64"],["height","u64"],["time_us","u64"]]},2]}],["Forbidden",{"tuple":[]}],["Invalid",{"tuple":[]}],["Undone",{"tuple":[]}]]},"named":{"args":{"struct":[["ballast",{"struct":[["Ballast",{"struct":[["first_kib","u32"],["kib","u32"]]}]]}]]},"reply":{"tuple":[]},"refusal":{"struct":[["Refusal",{"enum":[["Taken",{"tuple":[]}],["Limit",{"tuple":[]}],["Funds",{"tuple":[]}],["NotOwner",{"tuple":[]}],["Refunded",{"array":[{"struct":[["Stamp",{"struct":[["seq","u64"],["height","u64"],["time_us","u64"]]}]]},2]}],["Forbidden",{"tuple":[]}],["Invalid",{"tuple":[]}],["Undone",{"tuple":[]}]]}]]}}},
  {"kind":"call","name":"receive","args":{"struct":[["giver","u32"],["to","u32"],["ticket",{"struct":[["section","u32"],["seat","u32"]]}]]},"reply":{"struct":[["seq","u64"],["height","u64"],["time_us","u64"]]},"refusal":{"enum":[["Taken",{"tuple":[]}],["Limit",{"tuple":[]}],["Funds",{"tuple":[]}],["NotOwner",{"tuple":[]}],["Refunded",{"array":[{"struct":[["seq","u64"],["height","u64"],["time_us","u64"]]},2]}],["Forbidden",{"tuple":[]}],["Invalid",{"tuple":[]}],["Undone",{"tuple":[]}]]},"named":{"args":{"struct":[["giver","u32"],["to","u32"],["ticket",{"struct":[["Ticket",{"struct":[["section","u32"],["seat","u32"]]}]]}]]},"reply":{"struct":[["Stamp",{"struct":[["seq","u64"],["height","u64"],["time_us","u64"]]}]]},"refusal":{"struct":[["Refusal",{"enum":[["Taken",{"tuple":[]}],["Limit",{"tuple":[]}],["Funds",{"tuple":[]}],["NotOwner",{"tuple":[]}],["Refunded",{"array":[{"struct":[["Stamp",{"struct":[["seq","u64"],["height","u64"],["time_us","u64"]]}]]},2]}],["Forbidden",{"tuple":[]}],["Invalid",{"tuple":[]}],["Undone",{"tuple":[]}]]}]]}}},
  {"kind":"call","name":"remove_passkey","args":{"struct":[["user","u32"],["id",{"list":"u8"}],["approval",{"struct":[["by",{"list":"u8"}],["expires_us","u64"],["authenticator_data",{"list":"u8"}],["client_data",{"list":"u8"}],["signature",{"list":"u8"}]]}]]},"reply":{"tuple":[]},"refusal":{"enum":[["Forbidden",{"tuple":[]}],["NoSite",{"tuple":[]}],["Denied",{"enum":[["UnknownPasskey",{"tuple":[]}],["Expired",{"tuple":[]}],["Mismatch",{"tuple":[]}],["UserNotVerified",{"tuple":[]}],["BadSignature",{"tuple":[]}],["CannotAdd",{"tuple":[]}]]}],["TooLong",{"tuple":[]}]]},"named":{"args":{"struct":[["user","u32"],["id",{"list":"u8"}],["approval",{"struct":[["Approval",{"struct":[["by",{"list":"u8"}],["expires_us","u64"],["authenticator_data",{"list":"u8"}],["client_data",{"list":"u8"}],["signature",{"list":"u8"}]]}]]}]]},"reply":{"tuple":[]},"refusal":{"struct":[["LoginRefusal",{"enum":[["Forbidden",{"tuple":[]}],["NoSite",{"tuple":[]}],["Denied",{"struct":[["Denial",{"enum":[["UnknownPasskey",{"tuple":[]}],["Expired",{"tuple":[]}],["Mismatch",{"tuple":[]}],["UserNotVerified",{"tuple":[]}],["BadSignature",{"tuple":[]}],["CannotAdd",{"tuple":[]}]]}]]}],["TooLong",{"tuple":[]}]]}]]}}},
  {"kind":"call","name":"set_contact","args":{"struct":[["user","u32"],["address",{"struct":[["sealed",{"list":"u8"}],["of",{"array":["string",0]}]]}]]},"reply":{"tuple":[]},"refusal":{"enum":[["Forbidden",{"tuple":[]}],["NoSite",{"tuple":[]}],["Denied",{"enum":[["UnknownPasskey",{"tuple":[]}],["Expired",{"tuple":[]}],["Mismatch",{"tuple":[]}],["UserNotVerified",{"tuple":[]}],["BadSignature",{"tuple":[]}],["CannotAdd",{"tuple":[]}]]}],["TooLong",{"tuple":[]}]]},"named":{"args":{"struct":[["user","u32"],["address",{"struct":[["sealed",{"list":"u8"}],["of",{"array":["string",0]}]]}]]},"reply":{"tuple":[]},"refusal":{"struct":[["LoginRefusal",{"enum":[["Forbidden",{"tuple":[]}],["NoSite",{"tuple":[]}],["Denied",{"struct":[["Denial",{"enum":[["UnknownPasskey",{"tuple":[]}],["Expired",{"tuple":[]}],["Mismatch",{"tuple":[]}],["UserNotVerified",{"tuple":[]}],["BadSignature",{"tuple":[]}],["CannotAdd",{"tuple":[]}]]}]]}],["TooLong",{"tuple":[]}]]}]]}}},
  {"kind":"call","name":"set_site","args":{"struct":[["site",{"struct":[["network",{"array":["u8",8]}],["origin","string"]]}]]},"reply":{"tuple":[]},"refusal":{"enum":[["Forbidden",{"tuple":[]}],["NoSite",{"tuple":[]}],["Denied",{"enum":[["UnknownPasskey",{"tuple":[]}],["Expired",{"tuple":[]}],["Mismatch",{"tuple":[]}],["UserNotVerified",{"tuple":[]}],["BadSignature",{"tuple":[]}],["CannotAdd",{"tuple":[]}]]}],["TooLong",{"tuple":[]}]]},"named":{"args":{"struct":[["site",{"struct":[["Site",{"struct":[["network",{"array":["u8",8]}],["origin","string"]]}]]}]]},"reply":{"tuple":[]},"refusal":{"struct":[["LoginRefusal",{"enum":[["Forbidden",{"tuple":[]}],["NoSite",{"tuple":[]}],["Denied",{"struct":[["Denial",{"enum":[["UnknownPasskey",{"tuple":[]}],["Expired",{"tuple":[]}],["Mismatch",{"tuple":[]}],["UserNotVerified",{"tuple":[]}],["BadSignature",{"tuple":[]}],["CannotAdd",{"tuple":[]}]]}]]}],["TooLong",{"tuple":[]}]]}]]}}},
  {"kind":"call","name":"sign_in","args":{"struct":[["user","u32"],["session",{"array":["u8",32]}],["approval",{"struct":[["by",{"list":"u8"}],["expires_us","u64"],["authenticator_data",{"list":"u8"}],["client_data",{"list":"u8"}],["signature",{"list":"u8"}]]}]]},"reply":{"tuple":[]},"refusal":{"enum":[["Forbidden",{"tuple":[]}],["NoSite",{"tuple":[]}],["Denied",{"enum":[["UnknownPasskey",{"tuple":[]}],["Expired",{"tuple":[]}],["Mismatch",{"tuple":[]}],["UserNotVerified",{"tuple":[]}],["BadSignature",{"tuple":[]}],["CannotAdd",{"tuple":[]}]]}],["TooLong",{"tuple":[]}]]},"named":{"args":{"struct":[["user","u32"],["session",{"array":["u8",32]}],["approval",{"struct":[["Approval",{"struct":[["by",{"list":"u8"}],["expires_us","u64"],["authenticator_data",{"list":"u8"}],["client_data",{"list":"u8"}],["signature",{"list":"u8"}]]}]]}]]},"reply":{"tuple":[]},"refusal":{"struct":[["LoginRefusal",{"enum":[["Forbidden",{"tuple":[]}],["NoSite",{"tuple":[]}],["Denied",{"struct":[["Denial",{"enum":[["UnknownPasskey",{"tuple":[]}],["Expired",{"tuple":[]}],["Mismatch",{"tuple":[]}],["UserNotVerified",{"tuple":[]}],["BadSignature",{"tuple":[]}],["CannotAdd",{"tuple":[]}]]}]]}],["TooLong",{"tuple":[]}]]}]]}}},
  {"kind":"call","name":"topup","args":{"struct":[["user","u32"],["amount","u64"]]},"reply":"u128","refusal":{"enum":[["Taken",{"tuple":[]}],["Limit",{"tuple":[]}],["Funds",{"tuple":[]}],["NotOwner",{"tuple":[]}],["Refunded",{"array":[{"struct":[["seq","u64"],["height","u64"],["time_us","u64"]]},2]}],["Forbidden",{"tuple":[]}],["Invalid",{"tuple":[]}],["Undone",{"tuple":[]}]]},"named":{"args":{"struct":[["user","u32"],["amount","u64"]]},"reply":"u128","refusal":{"struct":[["Refusal",{"enum":[["Taken",{"tuple":[]}],["Limit",{"tuple":[]}],["Funds",{"tuple":[]}],["NotOwner",{"tuple":[]}],["Refunded",{"array":[{"struct":[["Stamp",{"struct":[["seq","u64"],["height","u64"],["time_us","u64"]]}]]},2]}],["Forbidden",{"tuple":[]}],["Invalid",{"tuple":[]}],["Undone",{"tuple":[]}]]}]]}}},
  {"kind":"map","name":"accounts","key":"u32","value":{"struct":[["holder",{"array":["u8",16]}],["balance","u128"],["buying","u32"],["tickets",{"list":{"struct":[["section","u32"],["seat","u32"]]}}]]},"named":{"key":"u32","value":{"struct":[["Account",{"struct":[["holder",{"struct":[["Holder",{"array":["u8",16]}]]}],["balance","u128"],["buying","u32"],["tickets",{"list":{"struct":[["Ticket",{"struct":[["section","u32"],["seat","u32"]]}]]}}]]}]]}}},
  {"kind":"map","name":"contacts","key":"u32","value":{"struct":[["sealed",{"list":"u8"}],["of",{"array":["string",0]}]]},"named":{"key":"u32","value":{"struct":[["sealed",{"list":"u8"}],["of",{"array":["string",0]}]]}}},
  {"kind":"map","name":"giving","key":"u32","value":"u32","named":{"key":"u32","value":"u32"}},
  {"kind":"map","name":"passkeys","key":"u32","value":{"struct":[["keys",{"list":{"struct":[["id",{"list":"u8"}],["key",{"array":["u8",65]}]]}}],["last_expiry_us","u64"]]},"named":{"key":"u32","value":{"struct":[["Passkeys",{"struct":[["keys",{"list":{"struct":[["Passkey",{"struct":[["id",{"list":"u8"}],["key",{"array":["u8",65]}]]}]]}}],["last_expiry_us","u64"]]}]]}}},
  {"kind":"map","name":"unsettled","key":{"tuple":["u32","u32"]},"value":"u32","named":{"key":{"tuple":["u32","u32"]},"value":"u32"}},
  {"kind":"value","name":"site","value":{"struct":[["network",{"array":["u8",8]}],["origin","string"]]},"named":{"value":{"struct":[["Site",{"struct":[["network",{"array":["u8",8]}],["origin","string"]]}]]}}},
];
