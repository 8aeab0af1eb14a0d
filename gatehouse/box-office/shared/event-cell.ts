// Made by tess-types from the cell's module. Do not edit.

import type { Described } from "@tessellate/client";

export interface EventCell {
  calls: {
    abandon: {
      args: { id: bigint };
      reply: null;
      refusal: "Forbidden" | "Invalid" | "Cancelled" | "Closed" | "CardUsed" | "KeyUsed" | { Denied: "UnknownPasskey" | "Expired" | "Mismatch" | "UserNotVerified" | "BadSignature" | "CannotAdd" } | "TooManySignIns" | "NotYourTurn" | "Repeated" | "PriceChanged" | "Taken" | "Limit" | "TooManyOrders" | "TooManyDeclines" | "RefundsClosed" | "NotRefundable" | "NoVerdict" | "SectionChanged" | "NoCard" | "Rekeying";
    };
    add_passkey: {
      args: { passkey: { id: Uint8Array; key: Uint8Array }; approval: { by: Uint8Array; expires_us: bigint; authenticator_data: Uint8Array; client_data: Uint8Array; signature: Uint8Array } | null };
      reply: null;
      refusal: "Forbidden" | "Invalid" | "Cancelled" | "Closed" | "CardUsed" | "KeyUsed" | { Denied: "UnknownPasskey" | "Expired" | "Mismatch" | "UserNotVerified" | "BadSignature" | "CannotAdd" } | "TooManySignIns" | "NotYourTurn" | "Repeated" | "PriceChanged" | "Taken" | "Limit" | "TooManyOrders" | "TooManyDeclines" | "RefundsClosed" | "NotRefundable" | "NoVerdict" | "SectionChanged" | "NoCard" | "Rekeying";
    };
    admit: {
      args: { code: { buyer: number; number: number; ticket: number; secret: Uint8Array } };
      reply: [number, number | null];
      refusal: "NotAGate" | "Cancelled" | "Unknown" | "WrongCode" | { Used: { gate: string; time_us: bigint } } | "Refunded";
    };
    amend: {
      args: { terms: { id: string; title: string; venue: string; time_zone: string; currency: string; decimals: number; starts_us: bigint; opens_us: bigint; closes_us: bigint; refunds_until_us: bigint; tickets_per_buyer: number; buyers_per_minute: number; site: { network: Uint8Array; origin: string }; office: Uint8Array }; sections: Array<{ name: string; price: number; layout: { Seated: { rows: number; seats_per_row: number } } | { Standing: { capacity: number } } }> };
      reply: null;
      refusal: "Forbidden" | "Opened" | "Currency" | "Site" | { Section: { index: number; name: string } };
    };
    cancel: {
      args: {  };
      reply: null;
      refusal: "Forbidden" | "Invalid" | "Cancelled" | "Closed" | "CardUsed" | "KeyUsed" | { Denied: "UnknownPasskey" | "Expired" | "Mismatch" | "UserNotVerified" | "BadSignature" | "CannotAdd" } | "TooManySignIns" | "NotYourTurn" | "Repeated" | "PriceChanged" | "Taken" | "Limit" | "TooManyOrders" | "TooManyDeclines" | "RefundsClosed" | "NotRefundable" | "NoVerdict" | "SectionChanged" | "NoCard" | "Rekeying";
    };
    charged: {
      args: { id: bigint; status: number };
      reply: null;
      refusal: "Forbidden" | "Invalid" | "Cancelled" | "Closed" | "CardUsed" | "KeyUsed" | { Denied: "UnknownPasskey" | "Expired" | "Mismatch" | "UserNotVerified" | "BadSignature" | "CannotAdd" } | "TooManySignIns" | "NotYourTurn" | "Repeated" | "PriceChanged" | "Taken" | "Limit" | "TooManyOrders" | "TooManyDeclines" | "RefundsClosed" | "NotRefundable" | "NoVerdict" | "SectionChanged" | "NoCard" | "Rekeying";
    };
    enrol: {
      args: { holder: Uint8Array; fingerprint: Uint8Array; signed_in_to: number | null };
      reply: number;
      refusal: "Forbidden" | "Invalid" | "Cancelled" | "Closed" | "CardUsed" | "KeyUsed" | { Denied: "UnknownPasskey" | "Expired" | "Mismatch" | "UserNotVerified" | "BadSignature" | "CannotAdd" } | "TooManySignIns" | "NotYourTurn" | "Repeated" | "PriceChanged" | "Taken" | "Limit" | "TooManyOrders" | "TooManyDeclines" | "RefundsClosed" | "NotRefundable" | "NoVerdict" | "SectionChanged" | "NoCard" | "Rekeying";
    };
    order: {
      args: { number: number; section_id: number; price: number; tickets: Array<[number | null, Uint8Array]>; salt: { time_s: number; random: Uint8Array } };
      reply: null;
      refusal: "Forbidden" | "Invalid" | "Cancelled" | "Closed" | "CardUsed" | "KeyUsed" | { Denied: "UnknownPasskey" | "Expired" | "Mismatch" | "UserNotVerified" | "BadSignature" | "CannotAdd" } | "TooManySignIns" | "NotYourTurn" | "Repeated" | "PriceChanged" | "Taken" | "Limit" | "TooManyOrders" | "TooManyDeclines" | "RefundsClosed" | "NotRefundable" | "NoVerdict" | "SectionChanged" | "NoCard" | "Rekeying";
    };
    paid_late: {
      args: { buyer: number; number: number };
      reply: null;
      refusal: "Forbidden" | "Invalid" | "Cancelled" | "Closed" | "CardUsed" | "KeyUsed" | { Denied: "UnknownPasskey" | "Expired" | "Mismatch" | "UserNotVerified" | "BadSignature" | "CannotAdd" } | "TooManySignIns" | "NotYourTurn" | "Repeated" | "PriceChanged" | "Taken" | "Limit" | "TooManyOrders" | "TooManyDeclines" | "RefundsClosed" | "NotRefundable" | "NoVerdict" | "SectionChanged" | "NoCard" | "Rekeying";
    };
    place: {
      args: { buyer: number };
      reply: number;
      refusal: "Forbidden" | "Invalid" | "Cancelled" | "Closed" | "CardUsed" | "KeyUsed" | { Denied: "UnknownPasskey" | "Expired" | "Mismatch" | "UserNotVerified" | "BadSignature" | "CannotAdd" } | "TooManySignIns" | "NotYourTurn" | "Repeated" | "PriceChanged" | "Taken" | "Limit" | "TooManyOrders" | "TooManyDeclines" | "RefundsClosed" | "NotRefundable" | "NoVerdict" | "SectionChanged" | "NoCard" | "Rekeying";
    };
    recode: {
      args: { number: number; held_since: bigint | null; code_hashes: Array<Uint8Array> };
      reply: null;
      refusal: "Forbidden" | "Invalid" | "Cancelled" | "Closed" | "CardUsed" | "KeyUsed" | { Denied: "UnknownPasskey" | "Expired" | "Mismatch" | "UserNotVerified" | "BadSignature" | "CannotAdd" } | "TooManySignIns" | "NotYourTurn" | "Repeated" | "PriceChanged" | "Taken" | "Limit" | "TooManyOrders" | "TooManyDeclines" | "RefundsClosed" | "NotRefundable" | "NoVerdict" | "SectionChanged" | "NoCard" | "Rekeying";
    };
    refund: {
      args: { buyer: number; number: number; ticket: number };
      reply: null;
      refusal: "Forbidden" | "Invalid" | "Cancelled" | "Closed" | "CardUsed" | "KeyUsed" | { Denied: "UnknownPasskey" | "Expired" | "Mismatch" | "UserNotVerified" | "BadSignature" | "CannotAdd" } | "TooManySignIns" | "NotYourTurn" | "Repeated" | "PriceChanged" | "Taken" | "Limit" | "TooManyOrders" | "TooManyDeclines" | "RefundsClosed" | "NotRefundable" | "NoVerdict" | "SectionChanged" | "NoCard" | "Rekeying";
    };
    refunded: {
      args: { id: bigint; status: number };
      reply: null;
      refusal: "Forbidden" | "Invalid" | "Cancelled" | "Closed" | "CardUsed" | "KeyUsed" | { Denied: "UnknownPasskey" | "Expired" | "Mismatch" | "UserNotVerified" | "BadSignature" | "CannotAdd" } | "TooManySignIns" | "NotYourTurn" | "Repeated" | "PriceChanged" | "Taken" | "Limit" | "TooManyOrders" | "TooManyDeclines" | "RefundsClosed" | "NotRefundable" | "NoVerdict" | "SectionChanged" | "NoCard" | "Rekeying";
    };
    rekey: {
      args: { pairs: Array<[Uint8Array, Uint8Array]> };
      reply: Array<Uint8Array>;
      refusal: "Forbidden" | "Invalid" | "Cancelled" | "Closed" | "CardUsed" | "KeyUsed" | { Denied: "UnknownPasskey" | "Expired" | "Mismatch" | "UserNotVerified" | "BadSignature" | "CannotAdd" } | "TooManySignIns" | "NotYourTurn" | "Repeated" | "PriceChanged" | "Taken" | "Limit" | "TooManyOrders" | "TooManyDeclines" | "RefundsClosed" | "NotRefundable" | "NoVerdict" | "SectionChanged" | "NoCard" | "Rekeying";
    };
    remove_passkey: {
      args: { id: Uint8Array; approval: { by: Uint8Array; expires_us: bigint; authenticator_data: Uint8Array; client_data: Uint8Array; signature: Uint8Array } };
      reply: null;
      refusal: "Forbidden" | "Invalid" | "Cancelled" | "Closed" | "CardUsed" | "KeyUsed" | { Denied: "UnknownPasskey" | "Expired" | "Mismatch" | "UserNotVerified" | "BadSignature" | "CannotAdd" } | "TooManySignIns" | "NotYourTurn" | "Repeated" | "PriceChanged" | "Taken" | "Limit" | "TooManyOrders" | "TooManyDeclines" | "RefundsClosed" | "NotRefundable" | "NoVerdict" | "SectionChanged" | "NoCard" | "Rekeying";
    };
    restore: {
      args: { buyer: number; holder: Uint8Array };
      reply: null;
      refusal: "Forbidden" | "Invalid" | "Cancelled" | "Closed" | "CardUsed" | "KeyUsed" | { Denied: "UnknownPasskey" | "Expired" | "Mismatch" | "UserNotVerified" | "BadSignature" | "CannotAdd" } | "TooManySignIns" | "NotYourTurn" | "Repeated" | "PriceChanged" | "Taken" | "Limit" | "TooManyOrders" | "TooManyDeclines" | "RefundsClosed" | "NotRefundable" | "NoVerdict" | "SectionChanged" | "NoCard" | "Rekeying";
    };
    set_details: {
      args: { holder: Uint8Array; given_ms: bigint; fingerprint: Uint8Array; card: { sealed: Uint8Array; of: Array<string> }; contact: { sealed: Uint8Array; of: Array<{ name: string; email: string }> } };
      reply: boolean;
      refusal: "Forbidden" | "Invalid" | "Cancelled" | "Closed" | "CardUsed" | "KeyUsed" | { Denied: "UnknownPasskey" | "Expired" | "Mismatch" | "UserNotVerified" | "BadSignature" | "CannotAdd" } | "TooManySignIns" | "NotYourTurn" | "Repeated" | "PriceChanged" | "Taken" | "Limit" | "TooManyOrders" | "TooManyDeclines" | "RefundsClosed" | "NotRefundable" | "NoVerdict" | "SectionChanged" | "NoCard" | "Rekeying";
    };
    set_gate: {
      args: { key: Uint8Array; name: string | null };
      reply: null;
      refusal: "Forbidden" | "Invalid" | "Cancelled" | "Closed" | "CardUsed" | "KeyUsed" | { Denied: "UnknownPasskey" | "Expired" | "Mismatch" | "UserNotVerified" | "BadSignature" | "CannotAdd" } | "TooManySignIns" | "NotYourTurn" | "Repeated" | "PriceChanged" | "Taken" | "Limit" | "TooManyOrders" | "TooManyDeclines" | "RefundsClosed" | "NotRefundable" | "NoVerdict" | "SectionChanged" | "NoCard" | "Rekeying";
    };
    sign_in: {
      args: { buyer: number; session: Uint8Array; approval: { by: Uint8Array; expires_us: bigint; authenticator_data: Uint8Array; client_data: Uint8Array; signature: Uint8Array } };
      reply: null;
      refusal: "Forbidden" | "Invalid" | "Cancelled" | "Closed" | "CardUsed" | "KeyUsed" | { Denied: "UnknownPasskey" | "Expired" | "Mismatch" | "UserNotVerified" | "BadSignature" | "CannotAdd" } | "TooManySignIns" | "NotYourTurn" | "Repeated" | "PriceChanged" | "Taken" | "Limit" | "TooManyOrders" | "TooManyDeclines" | "RefundsClosed" | "NotRefundable" | "NoVerdict" | "SectionChanged" | "NoCard" | "Rekeying";
    };
  };
  values: {
    buyers: {
      value: number;
    };
    cancelled: {
      value: bigint;
    };
    draw: {
      value: { seed: Uint8Array; entrants: number; time_us: bigint };
    };
    entrants: {
      value: number;
    };
    listing: {
      value: { ids: Array<number>; next_id: number };
    };
    reserve: {
      value: { wanted: number; held: number };
    };
    terms: {
      value: { id: string; title: string; venue: string; time_zone: string; currency: string; decimals: number; starts_us: bigint; opens_us: bigint; closes_us: bigint; refunds_until_us: bigint; tickets_per_buyer: number; buyers_per_minute: number; site: { network: Uint8Array; origin: string }; office: Uint8Array };
    };
  };
  maps: {
    abandoned: {
      key: [number, number];
      value: boolean;
    };
    abandoned_ids: {
      key: [number, number];
      value: bigint;
    };
    accounts: {
      key: number;
      value: { holder: Uint8Array; orders: number; tickets: number; declines: number; recent_sign_ins_us: Array<bigint> };
    };
    cards: {
      key: number;
      value: { sealed: Uint8Array; of: Array<string> };
    };
    cards_used: {
      key: [number, number];
      value: Uint8Array;
    };
    charge_ids: {
      key: [number, number];
      value: bigint;
    };
    charges: {
      key: bigint;
      value: { reference: string; amount: bigint; currency: string; card: { sealed: Uint8Array; of: Array<string> }; order: [number, number] };
    };
    charts: {
      key: number;
      value: Uint8Array;
    };
    contacts: {
      key: number;
      value: { sealed: Uint8Array; of: Array<{ name: string; email: string }> };
    };
    declines: {
      key: Uint8Array;
      value: number;
    };
    fingerprints: {
      key: Uint8Array;
      value: number;
    };
    gates: {
      key: Uint8Array;
      value: string;
    };
    given_ms: {
      key: number;
      value: bigint;
    };
    held_since: {
      key: Uint8Array;
      value: bigint;
    };
    holders: {
      key: Uint8Array;
      value: number;
    };
    nonce_padding: {
      key: Uint8Array;
      value: Uint8Array;
    };
    orders: {
      key: [number, number];
      value: { time_us: bigint; section: number; price: number; payment: "Pending" | "Paid" | "Declined"; coded_by: Uint8Array; tickets: Array<{ seat: number | null; code_hash: Uint8Array; admission: { gate: string; time_us: bigint } | null; refund: "Pending" | "Refunded" | "Rejected" | null }> };
    };
    padding: {
      key: number;
      value: Uint8Array;
    };
    passkeys: {
      key: number;
      value: { keys: Array<{ id: Uint8Array; key: Uint8Array }>; last_expiry_us: bigint };
    };
    reference_ids: {
      key: [number, number];
      value: bigint;
    };
    refunds: {
      key: bigint;
      value: { reference: string; charge: string; amount: bigint; currency: string; order: [number, number]; ticket: number };
    };
    rejected: {
      key: [number, number, number];
      value: number;
    };
    sections: {
      key: number;
      value: { name: string; price: number; layout: { Seated: { rows: number; seats_per_row: number } } | { Standing: { capacity: number } } };
    };
    taken: {
      key: number;
      value: number;
    };
    unclear_charges: {
      key: bigint;
      value: string;
    };
    used_ids: {
      key: bigint;
      value: null;
    };
    voided: {
      key: [number, number, number];
      value: null;
    };
  };
}

export const EventCell: Described<EventCell> = [
  {"kind":"call","name":"abandon","args":{"struct":[["id","u128"]]},"reply":{"tuple":[]},"refusal":{"enum":[["Forbidden",{"tuple":[]}],["Invalid",{"tuple":[]}],["Cancelled",{"tuple":[]}],["Closed",{"tuple":[]}],["CardUsed",{"tuple":[]}],["KeyUsed",{"tuple":[]}],["Denied",{"enum":[["UnknownPasskey",{"tuple":[]}],["Expired",{"tuple":[]}],["Mismatch",{"tuple":[]}],["UserNotVerified",{"tuple":[]}],["BadSignature",{"tuple":[]}],["CannotAdd",{"tuple":[]}]]}],["TooManySignIns",{"tuple":[]}],["NotYourTurn",{"tuple":[]}],["Repeated",{"tuple":[]}],["PriceChanged",{"tuple":[]}],["Taken",{"tuple":[]}],["Limit",{"tuple":[]}],["TooManyOrders",{"tuple":[]}],["TooManyDeclines",{"tuple":[]}],["RefundsClosed",{"tuple":[]}],["NotRefundable",{"tuple":[]}],["NoVerdict",{"tuple":[]}],["SectionChanged",{"tuple":[]}],["NoCard",{"tuple":[]}],["Rekeying",{"tuple":[]}]]},"named":{"args":{"struct":[["id","u128"]]},"reply":{"tuple":[]},"refusal":{"struct":[["Refusal",{"enum":[["Forbidden",{"tuple":[]}],["Invalid",{"tuple":[]}],["Cancelled",{"tuple":[]}],["Closed",{"tuple":[]}],["CardUsed",{"tuple":[]}],["KeyUsed",{"tuple":[]}],["Denied",{"struct":[["Denial",{"enum":[["UnknownPasskey",{"tuple":[]}],["Expired",{"tuple":[]}],["Mismatch",{"tuple":[]}],["UserNotVerified",{"tuple":[]}],["BadSignature",{"tuple":[]}],["CannotAdd",{"tuple":[]}]]}]]}],["TooManySignIns",{"tuple":[]}],["NotYourTurn",{"tuple":[]}],["Repeated",{"tuple":[]}],["PriceChanged",{"tuple":[]}],["Taken",{"tuple":[]}],["Limit",{"tuple":[]}],["TooManyOrders",{"tuple":[]}],["TooManyDeclines",{"tuple":[]}],["RefundsClosed",{"tuple":[]}],["NotRefundable",{"tuple":[]}],["NoVerdict",{"tuple":[]}],["SectionChanged",{"tuple":[]}],["NoCard",{"tuple":[]}],["Rekeying",{"tuple":[]}]]}]]}}},
  {"kind":"call","name":"add_passkey","args":{"struct":[["passkey",{"struct":[["id",{"list":"u8"}],["key",{"array":["u8",65]}]]}],["approval",{"option":{"struct":[["by",{"list":"u8"}],["expires_us","u64"],["authenticator_data",{"list":"u8"}],["client_data",{"list":"u8"}],["signature",{"list":"u8"}]]}}]]},"reply":{"tuple":[]},"refusal":{"enum":[["Forbidden",{"tuple":[]}],["Invalid",{"tuple":[]}],["Cancelled",{"tuple":[]}],["Closed",{"tuple":[]}],["CardUsed",{"tuple":[]}],["KeyUsed",{"tuple":[]}],["Denied",{"enum":[["UnknownPasskey",{"tuple":[]}],["Expired",{"tuple":[]}],["Mismatch",{"tuple":[]}],["UserNotVerified",{"tuple":[]}],["BadSignature",{"tuple":[]}],["CannotAdd",{"tuple":[]}]]}],["TooManySignIns",{"tuple":[]}],["NotYourTurn",{"tuple":[]}],["Repeated",{"tuple":[]}],["PriceChanged",{"tuple":[]}],["Taken",{"tuple":[]}],["Limit",{"tuple":[]}],["TooManyOrders",{"tuple":[]}],["TooManyDeclines",{"tuple":[]}],["RefundsClosed",{"tuple":[]}],["NotRefundable",{"tuple":[]}],["NoVerdict",{"tuple":[]}],["SectionChanged",{"tuple":[]}],["NoCard",{"tuple":[]}],["Rekeying",{"tuple":[]}]]},"named":{"args":{"struct":[["passkey",{"struct":[["Passkey",{"struct":[["id",{"list":"u8"}],["key",{"array":["u8",65]}]]}]]}],["approval",{"option":{"struct":[["Approval",{"struct":[["by",{"list":"u8"}],["expires_us","u64"],["authenticator_data",{"list":"u8"}],["client_data",{"list":"u8"}],["signature",{"list":"u8"}]]}]]}}]]},"reply":{"tuple":[]},"refusal":{"struct":[["Refusal",{"enum":[["Forbidden",{"tuple":[]}],["Invalid",{"tuple":[]}],["Cancelled",{"tuple":[]}],["Closed",{"tuple":[]}],["CardUsed",{"tuple":[]}],["KeyUsed",{"tuple":[]}],["Denied",{"struct":[["Denial",{"enum":[["UnknownPasskey",{"tuple":[]}],["Expired",{"tuple":[]}],["Mismatch",{"tuple":[]}],["UserNotVerified",{"tuple":[]}],["BadSignature",{"tuple":[]}],["CannotAdd",{"tuple":[]}]]}]]}],["TooManySignIns",{"tuple":[]}],["NotYourTurn",{"tuple":[]}],["Repeated",{"tuple":[]}],["PriceChanged",{"tuple":[]}],["Taken",{"tuple":[]}],["Limit",{"tuple":[]}],["TooManyOrders",{"tuple":[]}],["TooManyDeclines",{"tuple":[]}],["RefundsClosed",{"tuple":[]}],["NotRefundable",{"tuple":[]}],["NoVerdict",{"tuple":[]}],["SectionChanged",{"tuple":[]}],["NoCard",{"tuple":[]}],["Rekeying",{"tuple":[]}]]}]]}}},
  {"kind":"call","name":"admit","args":{"struct":[["code",{"struct":[["buyer","u32"],["number","u32"],["ticket","u8"],["secret",{"array":["u8",16]}]]}]]},"reply":{"tuple":["u16",{"option":"u32"}]},"refusal":{"enum":[["NotAGate",{"tuple":[]}],["Cancelled",{"tuple":[]}],["Unknown",{"tuple":[]}],["WrongCode",{"tuple":[]}],["Used",{"struct":[["gate","string"],["time_us","u64"]]}],["Refunded",{"tuple":[]}]]},"named":{"args":{"struct":[["code",{"struct":[["Code",{"struct":[["buyer","u32"],["number","u32"],["ticket","u8"],["secret",{"array":["u8",16]}]]}]]}]]},"reply":{"tuple":["u16",{"option":"u32"}]},"refusal":{"struct":[["NoEntry",{"enum":[["NotAGate",{"tuple":[]}],["Cancelled",{"tuple":[]}],["Unknown",{"tuple":[]}],["WrongCode",{"tuple":[]}],["Used",{"struct":[["Admission",{"struct":[["gate","string"],["time_us","u64"]]}]]}],["Refunded",{"tuple":[]}]]}]]}}},
  {"kind":"call","name":"amend","args":{"struct":[["terms",{"struct":[["id","string"],["title","string"],["venue","string"],["time_zone","string"],["currency","string"],["decimals","u8"],["starts_us","u64"],["opens_us","u64"],["closes_us","u64"],["refunds_until_us","u64"],["tickets_per_buyer","u8"],["buyers_per_minute","u32"],["site",{"struct":[["network",{"array":["u8",8]}],["origin","string"]]}],["office",{"array":["u8",32]}]]}],["sections",{"list":{"struct":[["name","string"],["price","u32"],["layout",{"enum":[["Seated",{"struct":[["rows","u16"],["seats_per_row","u16"]]}],["Standing",{"struct":[["capacity","u32"]]}]]}]]}}]]},"reply":{"tuple":[]},"refusal":{"enum":[["Forbidden",{"tuple":[]}],["Opened",{"tuple":[]}],["Currency",{"tuple":[]}],["Site",{"tuple":[]}],["Section",{"struct":[["index","u16"],["name","string"]]}]]},"named":{"args":{"struct":[["terms",{"struct":[["Terms",{"struct":[["id","string"],["title","string"],["venue","string"],["time_zone","string"],["currency","string"],["decimals","u8"],["starts_us","u64"],["opens_us","u64"],["closes_us","u64"],["refunds_until_us","u64"],["tickets_per_buyer","u8"],["buyers_per_minute","u32"],["site",{"struct":[["Site",{"struct":[["network",{"array":["u8",8]}],["origin","string"]]}]]}],["office",{"array":["u8",32]}]]}]]}],["sections",{"list":{"struct":[["Section",{"struct":[["name","string"],["price","u32"],["layout",{"struct":[["Layout",{"enum":[["Seated",{"struct":[["rows","u16"],["seats_per_row","u16"]]}],["Standing",{"struct":[["capacity","u32"]]}]]}]]}]]}]]}}]]},"reply":{"tuple":[]},"refusal":{"struct":[["Conflict",{"enum":[["Forbidden",{"tuple":[]}],["Opened",{"tuple":[]}],["Currency",{"tuple":[]}],["Site",{"tuple":[]}],["Section",{"struct":[["index","u16"],["name","string"]]}]]}]]}}},
  {"kind":"call","name":"cancel","args":{"struct":[]},"reply":{"tuple":[]},"refusal":{"enum":[["Forbidden",{"tuple":[]}],["Invalid",{"tuple":[]}],["Cancelled",{"tuple":[]}],["Closed",{"tuple":[]}],["CardUsed",{"tuple":[]}],["KeyUsed",{"tuple":[]}],["Denied",{"enum":[["UnknownPasskey",{"tuple":[]}],["Expired",{"tuple":[]}],["Mismatch",{"tuple":[]}],["UserNotVerified",{"tuple":[]}],["BadSignature",{"tuple":[]}],["CannotAdd",{"tuple":[]}]]}],["TooManySignIns",{"tuple":[]}],["NotYourTurn",{"tuple":[]}],["Repeated",{"tuple":[]}],["PriceChanged",{"tuple":[]}],["Taken",{"tuple":[]}],["Limit",{"tuple":[]}],["TooManyOrders",{"tuple":[]}],["TooManyDeclines",{"tuple":[]}],["RefundsClosed",{"tuple":[]}],["NotRefundable",{"tuple":[]}],["NoVerdict",{"tuple":[]}],["SectionChanged",{"tuple":[]}],["NoCard",{"tuple":[]}],["Rekeying",{"tuple":[]}]]},"named":{"args":{"struct":[]},"reply":{"tuple":[]},"refusal":{"struct":[["Refusal",{"enum":[["Forbidden",{"tuple":[]}],["Invalid",{"tuple":[]}],["Cancelled",{"tuple":[]}],["Closed",{"tuple":[]}],["CardUsed",{"tuple":[]}],["KeyUsed",{"tuple":[]}],["Denied",{"struct":[["Denial",{"enum":[["UnknownPasskey",{"tuple":[]}],["Expired",{"tuple":[]}],["Mismatch",{"tuple":[]}],["UserNotVerified",{"tuple":[]}],["BadSignature",{"tuple":[]}],["CannotAdd",{"tuple":[]}]]}]]}],["TooManySignIns",{"tuple":[]}],["NotYourTurn",{"tuple":[]}],["Repeated",{"tuple":[]}],["PriceChanged",{"tuple":[]}],["Taken",{"tuple":[]}],["Limit",{"tuple":[]}],["TooManyOrders",{"tuple":[]}],["TooManyDeclines",{"tuple":[]}],["RefundsClosed",{"tuple":[]}],["NotRefundable",{"tuple":[]}],["NoVerdict",{"tuple":[]}],["SectionChanged",{"tuple":[]}],["NoCard",{"tuple":[]}],["Rekeying",{"tuple":[]}]]}]]}}},
  {"kind":"call","name":"charged","args":{"struct":[["id","u128"],["status","u16"]]},"reply":{"tuple":[]},"refusal":{"enum":[["Forbidden",{"tuple":[]}],["Invalid",{"tuple":[]}],["Cancelled",{"tuple":[]}],["Closed",{"tuple":[]}],["CardUsed",{"tuple":[]}],["KeyUsed",{"tuple":[]}],["Denied",{"enum":[["UnknownPasskey",{"tuple":[]}],["Expired",{"tuple":[]}],["Mismatch",{"tuple":[]}],["UserNotVerified",{"tuple":[]}],["BadSignature",{"tuple":[]}],["CannotAdd",{"tuple":[]}]]}],["TooManySignIns",{"tuple":[]}],["NotYourTurn",{"tuple":[]}],["Repeated",{"tuple":[]}],["PriceChanged",{"tuple":[]}],["Taken",{"tuple":[]}],["Limit",{"tuple":[]}],["TooManyOrders",{"tuple":[]}],["TooManyDeclines",{"tuple":[]}],["RefundsClosed",{"tuple":[]}],["NotRefundable",{"tuple":[]}],["NoVerdict",{"tuple":[]}],["SectionChanged",{"tuple":[]}],["NoCard",{"tuple":[]}],["Rekeying",{"tuple":[]}]]},"named":{"args":{"struct":[["id","u128"],["status","u16"]]},"reply":{"tuple":[]},"refusal":{"struct":[["Refusal",{"enum":[["Forbidden",{"tuple":[]}],["Invalid",{"tuple":[]}],["Cancelled",{"tuple":[]}],["Closed",{"tuple":[]}],["CardUsed",{"tuple":[]}],["KeyUsed",{"tuple":[]}],["Denied",{"struct":[["Denial",{"enum":[["UnknownPasskey",{"tuple":[]}],["Expired",{"tuple":[]}],["Mismatch",{"tuple":[]}],["UserNotVerified",{"tuple":[]}],["BadSignature",{"tuple":[]}],["CannotAdd",{"tuple":[]}]]}]]}],["TooManySignIns",{"tuple":[]}],["NotYourTurn",{"tuple":[]}],["Repeated",{"tuple":[]}],["PriceChanged",{"tuple":[]}],["Taken",{"tuple":[]}],["Limit",{"tuple":[]}],["TooManyOrders",{"tuple":[]}],["TooManyDeclines",{"tuple":[]}],["RefundsClosed",{"tuple":[]}],["NotRefundable",{"tuple":[]}],["NoVerdict",{"tuple":[]}],["SectionChanged",{"tuple":[]}],["NoCard",{"tuple":[]}],["Rekeying",{"tuple":[]}]]}]]}}},
  {"kind":"call","name":"enrol","args":{"struct":[["holder",{"array":["u8",32]}],["fingerprint",{"array":["u8",16]}],["signed_in_to",{"option":"u32"}]]},"reply":"u32","refusal":{"enum":[["Forbidden",{"tuple":[]}],["Invalid",{"tuple":[]}],["Cancelled",{"tuple":[]}],["Closed",{"tuple":[]}],["CardUsed",{"tuple":[]}],["KeyUsed",{"tuple":[]}],["Denied",{"enum":[["UnknownPasskey",{"tuple":[]}],["Expired",{"tuple":[]}],["Mismatch",{"tuple":[]}],["UserNotVerified",{"tuple":[]}],["BadSignature",{"tuple":[]}],["CannotAdd",{"tuple":[]}]]}],["TooManySignIns",{"tuple":[]}],["NotYourTurn",{"tuple":[]}],["Repeated",{"tuple":[]}],["PriceChanged",{"tuple":[]}],["Taken",{"tuple":[]}],["Limit",{"tuple":[]}],["TooManyOrders",{"tuple":[]}],["TooManyDeclines",{"tuple":[]}],["RefundsClosed",{"tuple":[]}],["NotRefundable",{"tuple":[]}],["NoVerdict",{"tuple":[]}],["SectionChanged",{"tuple":[]}],["NoCard",{"tuple":[]}],["Rekeying",{"tuple":[]}]]},"named":{"args":{"struct":[["holder",{"array":["u8",32]}],["fingerprint",{"array":["u8",16]}],["signed_in_to",{"option":"u32"}]]},"reply":"u32","refusal":{"struct":[["Refusal",{"enum":[["Forbidden",{"tuple":[]}],["Invalid",{"tuple":[]}],["Cancelled",{"tuple":[]}],["Closed",{"tuple":[]}],["CardUsed",{"tuple":[]}],["KeyUsed",{"tuple":[]}],["Denied",{"struct":[["Denial",{"enum":[["UnknownPasskey",{"tuple":[]}],["Expired",{"tuple":[]}],["Mismatch",{"tuple":[]}],["UserNotVerified",{"tuple":[]}],["BadSignature",{"tuple":[]}],["CannotAdd",{"tuple":[]}]]}]]}],["TooManySignIns",{"tuple":[]}],["NotYourTurn",{"tuple":[]}],["Repeated",{"tuple":[]}],["PriceChanged",{"tuple":[]}],["Taken",{"tuple":[]}],["Limit",{"tuple":[]}],["TooManyOrders",{"tuple":[]}],["TooManyDeclines",{"tuple":[]}],["RefundsClosed",{"tuple":[]}],["NotRefundable",{"tuple":[]}],["NoVerdict",{"tuple":[]}],["SectionChanged",{"tuple":[]}],["NoCard",{"tuple":[]}],["Rekeying",{"tuple":[]}]]}]]}}},
  {"kind":"call","name":"order","args":{"struct":[["number","u32"],["section_id","u16"],["price","u32"],["tickets",{"list":{"tuple":[{"option":"u32"},{"array":["u8",32]}]}}],["salt",{"struct":[["time_s","u32"],["random",{"array":["u8",16]}]]}]]},"reply":{"tuple":[]},"refusal":{"enum":[["Forbidden",{"tuple":[]}],["Invalid",{"tuple":[]}],["Cancelled",{"tuple":[]}],["Closed",{"tuple":[]}],["CardUsed",{"tuple":[]}],["KeyUsed",{"tuple":[]}],["Denied",{"enum":[["UnknownPasskey",{"tuple":[]}],["Expired",{"tuple":[]}],["Mismatch",{"tuple":[]}],["UserNotVerified",{"tuple":[]}],["BadSignature",{"tuple":[]}],["CannotAdd",{"tuple":[]}]]}],["TooManySignIns",{"tuple":[]}],["NotYourTurn",{"tuple":[]}],["Repeated",{"tuple":[]}],["PriceChanged",{"tuple":[]}],["Taken",{"tuple":[]}],["Limit",{"tuple":[]}],["TooManyOrders",{"tuple":[]}],["TooManyDeclines",{"tuple":[]}],["RefundsClosed",{"tuple":[]}],["NotRefundable",{"tuple":[]}],["NoVerdict",{"tuple":[]}],["SectionChanged",{"tuple":[]}],["NoCard",{"tuple":[]}],["Rekeying",{"tuple":[]}]]},"named":{"args":{"struct":[["number","u32"],["section_id","u16"],["price","u32"],["tickets",{"list":{"tuple":[{"option":"u32"},{"array":["u8",32]}]}}],["salt",{"struct":[["Salt",{"struct":[["time_s","u32"],["random",{"array":["u8",16]}]]}]]}]]},"reply":{"tuple":[]},"refusal":{"struct":[["Refusal",{"enum":[["Forbidden",{"tuple":[]}],["Invalid",{"tuple":[]}],["Cancelled",{"tuple":[]}],["Closed",{"tuple":[]}],["CardUsed",{"tuple":[]}],["KeyUsed",{"tuple":[]}],["Denied",{"struct":[["Denial",{"enum":[["UnknownPasskey",{"tuple":[]}],["Expired",{"tuple":[]}],["Mismatch",{"tuple":[]}],["UserNotVerified",{"tuple":[]}],["BadSignature",{"tuple":[]}],["CannotAdd",{"tuple":[]}]]}]]}],["TooManySignIns",{"tuple":[]}],["NotYourTurn",{"tuple":[]}],["Repeated",{"tuple":[]}],["PriceChanged",{"tuple":[]}],["Taken",{"tuple":[]}],["Limit",{"tuple":[]}],["TooManyOrders",{"tuple":[]}],["TooManyDeclines",{"tuple":[]}],["RefundsClosed",{"tuple":[]}],["NotRefundable",{"tuple":[]}],["NoVerdict",{"tuple":[]}],["SectionChanged",{"tuple":[]}],["NoCard",{"tuple":[]}],["Rekeying",{"tuple":[]}]]}]]}}},
  {"kind":"call","name":"paid_late","args":{"struct":[["buyer","u32"],["number","u32"]]},"reply":{"tuple":[]},"refusal":{"enum":[["Forbidden",{"tuple":[]}],["Invalid",{"tuple":[]}],["Cancelled",{"tuple":[]}],["Closed",{"tuple":[]}],["CardUsed",{"tuple":[]}],["KeyUsed",{"tuple":[]}],["Denied",{"enum":[["UnknownPasskey",{"tuple":[]}],["Expired",{"tuple":[]}],["Mismatch",{"tuple":[]}],["UserNotVerified",{"tuple":[]}],["BadSignature",{"tuple":[]}],["CannotAdd",{"tuple":[]}]]}],["TooManySignIns",{"tuple":[]}],["NotYourTurn",{"tuple":[]}],["Repeated",{"tuple":[]}],["PriceChanged",{"tuple":[]}],["Taken",{"tuple":[]}],["Limit",{"tuple":[]}],["TooManyOrders",{"tuple":[]}],["TooManyDeclines",{"tuple":[]}],["RefundsClosed",{"tuple":[]}],["NotRefundable",{"tuple":[]}],["NoVerdict",{"tuple":[]}],["SectionChanged",{"tuple":[]}],["NoCard",{"tuple":[]}],["Rekeying",{"tuple":[]}]]},"named":{"args":{"struct":[["buyer","u32"],["number","u32"]]},"reply":{"tuple":[]},"refusal":{"struct":[["Refusal",{"enum":[["Forbidden",{"tuple":[]}],["Invalid",{"tuple":[]}],["Cancelled",{"tuple":[]}],["Closed",{"tuple":[]}],["CardUsed",{"tuple":[]}],["KeyUsed",{"tuple":[]}],["Denied",{"struct":[["Denial",{"enum":[["UnknownPasskey",{"tuple":[]}],["Expired",{"tuple":[]}],["Mismatch",{"tuple":[]}],["UserNotVerified",{"tuple":[]}],["BadSignature",{"tuple":[]}],["CannotAdd",{"tuple":[]}]]}]]}],["TooManySignIns",{"tuple":[]}],["NotYourTurn",{"tuple":[]}],["Repeated",{"tuple":[]}],["PriceChanged",{"tuple":[]}],["Taken",{"tuple":[]}],["Limit",{"tuple":[]}],["TooManyOrders",{"tuple":[]}],["TooManyDeclines",{"tuple":[]}],["RefundsClosed",{"tuple":[]}],["NotRefundable",{"tuple":[]}],["NoVerdict",{"tuple":[]}],["SectionChanged",{"tuple":[]}],["NoCard",{"tuple":[]}],["Rekeying",{"tuple":[]}]]}]]}}},
  {"kind":"call","name":"place","args":{"struct":[["buyer","u32"]]},"reply":"u32","refusal":{"enum":[["Forbidden",{"tuple":[]}],["Invalid",{"tuple":[]}],["Cancelled",{"tuple":[]}],["Closed",{"tuple":[]}],["CardUsed",{"tuple":[]}],["KeyUsed",{"tuple":[]}],["Denied",{"enum":[["UnknownPasskey",{"tuple":[]}],["Expired",{"tuple":[]}],["Mismatch",{"tuple":[]}],["UserNotVerified",{"tuple":[]}],["BadSignature",{"tuple":[]}],["CannotAdd",{"tuple":[]}]]}],["TooManySignIns",{"tuple":[]}],["NotYourTurn",{"tuple":[]}],["Repeated",{"tuple":[]}],["PriceChanged",{"tuple":[]}],["Taken",{"tuple":[]}],["Limit",{"tuple":[]}],["TooManyOrders",{"tuple":[]}],["TooManyDeclines",{"tuple":[]}],["RefundsClosed",{"tuple":[]}],["NotRefundable",{"tuple":[]}],["NoVerdict",{"tuple":[]}],["SectionChanged",{"tuple":[]}],["NoCard",{"tuple":[]}],["Rekeying",{"tuple":[]}]]},"named":{"args":{"struct":[["buyer","u32"]]},"reply":"u32","refusal":{"struct":[["Refusal",{"enum":[["Forbidden",{"tuple":[]}],["Invalid",{"tuple":[]}],["Cancelled",{"tuple":[]}],["Closed",{"tuple":[]}],["CardUsed",{"tuple":[]}],["KeyUsed",{"tuple":[]}],["Denied",{"struct":[["Denial",{"enum":[["UnknownPasskey",{"tuple":[]}],["Expired",{"tuple":[]}],["Mismatch",{"tuple":[]}],["UserNotVerified",{"tuple":[]}],["BadSignature",{"tuple":[]}],["CannotAdd",{"tuple":[]}]]}]]}],["TooManySignIns",{"tuple":[]}],["NotYourTurn",{"tuple":[]}],["Repeated",{"tuple":[]}],["PriceChanged",{"tuple":[]}],["Taken",{"tuple":[]}],["Limit",{"tuple":[]}],["TooManyOrders",{"tuple":[]}],["TooManyDeclines",{"tuple":[]}],["RefundsClosed",{"tuple":[]}],["NotRefundable",{"tuple":[]}],["NoVerdict",{"tuple":[]}],["SectionChanged",{"tuple":[]}],["NoCard",{"tuple":[]}],["Rekeying",{"tuple":[]}]]}]]}}},
  {"kind":"call","name":"recode","args":{"struct":[["number","u32"],["held_since",{"option":"u64"}],["code_hashes",{"list":{"array":["u8",32]}}]]},"reply":{"tuple":[]},"refusal":{"enum":[["Forbidden",{"tuple":[]}],["Invalid",{"tuple":[]}],["Cancelled",{"tuple":[]}],["Closed",{"tuple":[]}],["CardUsed",{"tuple":[]}],["KeyUsed",{"tuple":[]}],["Denied",{"enum":[["UnknownPasskey",{"tuple":[]}],["Expired",{"tuple":[]}],["Mismatch",{"tuple":[]}],["UserNotVerified",{"tuple":[]}],["BadSignature",{"tuple":[]}],["CannotAdd",{"tuple":[]}]]}],["TooManySignIns",{"tuple":[]}],["NotYourTurn",{"tuple":[]}],["Repeated",{"tuple":[]}],["PriceChanged",{"tuple":[]}],["Taken",{"tuple":[]}],["Limit",{"tuple":[]}],["TooManyOrders",{"tuple":[]}],["TooManyDeclines",{"tuple":[]}],["RefundsClosed",{"tuple":[]}],["NotRefundable",{"tuple":[]}],["NoVerdict",{"tuple":[]}],["SectionChanged",{"tuple":[]}],["NoCard",{"tuple":[]}],["Rekeying",{"tuple":[]}]]},"named":{"args":{"struct":[["number","u32"],["held_since",{"option":"u64"}],["code_hashes",{"list":{"array":["u8",32]}}]]},"reply":{"tuple":[]},"refusal":{"struct":[["Refusal",{"enum":[["Forbidden",{"tuple":[]}],["Invalid",{"tuple":[]}],["Cancelled",{"tuple":[]}],["Closed",{"tuple":[]}],["CardUsed",{"tuple":[]}],["KeyUsed",{"tuple":[]}],["Denied",{"struct":[["Denial",{"enum":[["UnknownPasskey",{"tuple":[]}],["Expired",{"tuple":[]}],["Mismatch",{"tuple":[]}],["UserNotVerified",{"tuple":[]}],["BadSignature",{"tuple":[]}],["CannotAdd",{"tuple":[]}]]}]]}],["TooManySignIns",{"tuple":[]}],["NotYourTurn",{"tuple":[]}],["Repeated",{"tuple":[]}],["PriceChanged",{"tuple":[]}],["Taken",{"tuple":[]}],["Limit",{"tuple":[]}],["TooManyOrders",{"tuple":[]}],["TooManyDeclines",{"tuple":[]}],["RefundsClosed",{"tuple":[]}],["NotRefundable",{"tuple":[]}],["NoVerdict",{"tuple":[]}],["SectionChanged",{"tuple":[]}],["NoCard",{"tuple":[]}],["Rekeying",{"tuple":[]}]]}]]}}},
  {"kind":"call","name":"refund","args":{"struct":[["buyer","u32"],["number","u32"],["ticket","u8"]]},"reply":{"tuple":[]},"refusal":{"enum":[["Forbidden",{"tuple":[]}],["Invalid",{"tuple":[]}],["Cancelled",{"tuple":[]}],["Closed",{"tuple":[]}],["CardUsed",{"tuple":[]}],["KeyUsed",{"tuple":[]}],["Denied",{"enum":[["UnknownPasskey",{"tuple":[]}],["Expired",{"tuple":[]}],["Mismatch",{"tuple":[]}],["UserNotVerified",{"tuple":[]}],["BadSignature",{"tuple":[]}],["CannotAdd",{"tuple":[]}]]}],["TooManySignIns",{"tuple":[]}],["NotYourTurn",{"tuple":[]}],["Repeated",{"tuple":[]}],["PriceChanged",{"tuple":[]}],["Taken",{"tuple":[]}],["Limit",{"tuple":[]}],["TooManyOrders",{"tuple":[]}],["TooManyDeclines",{"tuple":[]}],["RefundsClosed",{"tuple":[]}],["NotRefundable",{"tuple":[]}],["NoVerdict",{"tuple":[]}],["SectionChanged",{"tuple":[]}],["NoCard",{"tuple":[]}],["Rekeying",{"tuple":[]}]]},"named":{"args":{"struct":[["buyer","u32"],["number","u32"],["ticket","u8"]]},"reply":{"tuple":[]},"refusal":{"struct":[["Refusal",{"enum":[["Forbidden",{"tuple":[]}],["Invalid",{"tuple":[]}],["Cancelled",{"tuple":[]}],["Closed",{"tuple":[]}],["CardUsed",{"tuple":[]}],["KeyUsed",{"tuple":[]}],["Denied",{"struct":[["Denial",{"enum":[["UnknownPasskey",{"tuple":[]}],["Expired",{"tuple":[]}],["Mismatch",{"tuple":[]}],["UserNotVerified",{"tuple":[]}],["BadSignature",{"tuple":[]}],["CannotAdd",{"tuple":[]}]]}]]}],["TooManySignIns",{"tuple":[]}],["NotYourTurn",{"tuple":[]}],["Repeated",{"tuple":[]}],["PriceChanged",{"tuple":[]}],["Taken",{"tuple":[]}],["Limit",{"tuple":[]}],["TooManyOrders",{"tuple":[]}],["TooManyDeclines",{"tuple":[]}],["RefundsClosed",{"tuple":[]}],["NotRefundable",{"tuple":[]}],["NoVerdict",{"tuple":[]}],["SectionChanged",{"tuple":[]}],["NoCard",{"tuple":[]}],["Rekeying",{"tuple":[]}]]}]]}}},
  {"kind":"call","name":"refunded","args":{"struct":[["id","u128"],["status","u16"]]},"reply":{"tuple":[]},"refusal":{"enum":[["Forbidden",{"tuple":[]}],["Invalid",{"tuple":[]}],["Cancelled",{"tuple":[]}],["Closed",{"tuple":[]}],["CardUsed",{"tuple":[]}],["KeyUsed",{"tuple":[]}],["Denied",{"enum":[["UnknownPasskey",{"tuple":[]}],["Expired",{"tuple":[]}],["Mismatch",{"tuple":[]}],["UserNotVerified",{"tuple":[]}],["BadSignature",{"tuple":[]}],["CannotAdd",{"tuple":[]}]]}],["TooManySignIns",{"tuple":[]}],["NotYourTurn",{"tuple":[]}],["Repeated",{"tuple":[]}],["PriceChanged",{"tuple":[]}],["Taken",{"tuple":[]}],["Limit",{"tuple":[]}],["TooManyOrders",{"tuple":[]}],["TooManyDeclines",{"tuple":[]}],["RefundsClosed",{"tuple":[]}],["NotRefundable",{"tuple":[]}],["NoVerdict",{"tuple":[]}],["SectionChanged",{"tuple":[]}],["NoCard",{"tuple":[]}],["Rekeying",{"tuple":[]}]]},"named":{"args":{"struct":[["id","u128"],["status","u16"]]},"reply":{"tuple":[]},"refusal":{"struct":[["Refusal",{"enum":[["Forbidden",{"tuple":[]}],["Invalid",{"tuple":[]}],["Cancelled",{"tuple":[]}],["Closed",{"tuple":[]}],["CardUsed",{"tuple":[]}],["KeyUsed",{"tuple":[]}],["Denied",{"struct":[["Denial",{"enum":[["UnknownPasskey",{"tuple":[]}],["Expired",{"tuple":[]}],["Mismatch",{"tuple":[]}],["UserNotVerified",{"tuple":[]}],["BadSignature",{"tuple":[]}],["CannotAdd",{"tuple":[]}]]}]]}],["TooManySignIns",{"tuple":[]}],["NotYourTurn",{"tuple":[]}],["Repeated",{"tuple":[]}],["PriceChanged",{"tuple":[]}],["Taken",{"tuple":[]}],["Limit",{"tuple":[]}],["TooManyOrders",{"tuple":[]}],["TooManyDeclines",{"tuple":[]}],["RefundsClosed",{"tuple":[]}],["NotRefundable",{"tuple":[]}],["NoVerdict",{"tuple":[]}],["SectionChanged",{"tuple":[]}],["NoCard",{"tuple":[]}],["Rekeying",{"tuple":[]}]]}]]}}},
  {"kind":"call","name":"rekey","args":{"struct":[["pairs",{"list":{"tuple":[{"array":["u8",16]},{"array":["u8",16]}]}}]]},"reply":{"list":{"array":["u8",16]}},"refusal":{"enum":[["Forbidden",{"tuple":[]}],["Invalid",{"tuple":[]}],["Cancelled",{"tuple":[]}],["Closed",{"tuple":[]}],["CardUsed",{"tuple":[]}],["KeyUsed",{"tuple":[]}],["Denied",{"enum":[["UnknownPasskey",{"tuple":[]}],["Expired",{"tuple":[]}],["Mismatch",{"tuple":[]}],["UserNotVerified",{"tuple":[]}],["BadSignature",{"tuple":[]}],["CannotAdd",{"tuple":[]}]]}],["TooManySignIns",{"tuple":[]}],["NotYourTurn",{"tuple":[]}],["Repeated",{"tuple":[]}],["PriceChanged",{"tuple":[]}],["Taken",{"tuple":[]}],["Limit",{"tuple":[]}],["TooManyOrders",{"tuple":[]}],["TooManyDeclines",{"tuple":[]}],["RefundsClosed",{"tuple":[]}],["NotRefundable",{"tuple":[]}],["NoVerdict",{"tuple":[]}],["SectionChanged",{"tuple":[]}],["NoCard",{"tuple":[]}],["Rekeying",{"tuple":[]}]]},"named":{"args":{"struct":[["pairs",{"list":{"tuple":[{"array":["u8",16]},{"array":["u8",16]}]}}]]},"reply":{"list":{"array":["u8",16]}},"refusal":{"struct":[["Refusal",{"enum":[["Forbidden",{"tuple":[]}],["Invalid",{"tuple":[]}],["Cancelled",{"tuple":[]}],["Closed",{"tuple":[]}],["CardUsed",{"tuple":[]}],["KeyUsed",{"tuple":[]}],["Denied",{"struct":[["Denial",{"enum":[["UnknownPasskey",{"tuple":[]}],["Expired",{"tuple":[]}],["Mismatch",{"tuple":[]}],["UserNotVerified",{"tuple":[]}],["BadSignature",{"tuple":[]}],["CannotAdd",{"tuple":[]}]]}]]}],["TooManySignIns",{"tuple":[]}],["NotYourTurn",{"tuple":[]}],["Repeated",{"tuple":[]}],["PriceChanged",{"tuple":[]}],["Taken",{"tuple":[]}],["Limit",{"tuple":[]}],["TooManyOrders",{"tuple":[]}],["TooManyDeclines",{"tuple":[]}],["RefundsClosed",{"tuple":[]}],["NotRefundable",{"tuple":[]}],["NoVerdict",{"tuple":[]}],["SectionChanged",{"tuple":[]}],["NoCard",{"tuple":[]}],["Rekeying",{"tuple":[]}]]}]]}}},
  {"kind":"call","name":"remove_passkey","args":{"struct":[["id",{"list":"u8"}],["approval",{"struct":[["by",{"list":"u8"}],["expires_us","u64"],["authenticator_data",{"list":"u8"}],["client_data",{"list":"u8"}],["signature",{"list":"u8"}]]}]]},"reply":{"tuple":[]},"refusal":{"enum":[["Forbidden",{"tuple":[]}],["Invalid",{"tuple":[]}],["Cancelled",{"tuple":[]}],["Closed",{"tuple":[]}],["CardUsed",{"tuple":[]}],["KeyUsed",{"tuple":[]}],["Denied",{"enum":[["UnknownPasskey",{"tuple":[]}],["Expired",{"tuple":[]}],["Mismatch",{"tuple":[]}],["UserNotVerified",{"tuple":[]}],["BadSignature",{"tuple":[]}],["CannotAdd",{"tuple":[]}]]}],["TooManySignIns",{"tuple":[]}],["NotYourTurn",{"tuple":[]}],["Repeated",{"tuple":[]}],["PriceChanged",{"tuple":[]}],["Taken",{"tuple":[]}],["Limit",{"tuple":[]}],["TooManyOrders",{"tuple":[]}],["TooManyDeclines",{"tuple":[]}],["RefundsClosed",{"tuple":[]}],["NotRefundable",{"tuple":[]}],["NoVerdict",{"tuple":[]}],["SectionChanged",{"tuple":[]}],["NoCard",{"tuple":[]}],["Rekeying",{"tuple":[]}]]},"named":{"args":{"struct":[["id",{"list":"u8"}],["approval",{"struct":[["Approval",{"struct":[["by",{"list":"u8"}],["expires_us","u64"],["authenticator_data",{"list":"u8"}],["client_data",{"list":"u8"}],["signature",{"list":"u8"}]]}]]}]]},"reply":{"tuple":[]},"refusal":{"struct":[["Refusal",{"enum":[["Forbidden",{"tuple":[]}],["Invalid",{"tuple":[]}],["Cancelled",{"tuple":[]}],["Closed",{"tuple":[]}],["CardUsed",{"tuple":[]}],["KeyUsed",{"tuple":[]}],["Denied",{"struct":[["Denial",{"enum":[["UnknownPasskey",{"tuple":[]}],["Expired",{"tuple":[]}],["Mismatch",{"tuple":[]}],["UserNotVerified",{"tuple":[]}],["BadSignature",{"tuple":[]}],["CannotAdd",{"tuple":[]}]]}]]}],["TooManySignIns",{"tuple":[]}],["NotYourTurn",{"tuple":[]}],["Repeated",{"tuple":[]}],["PriceChanged",{"tuple":[]}],["Taken",{"tuple":[]}],["Limit",{"tuple":[]}],["TooManyOrders",{"tuple":[]}],["TooManyDeclines",{"tuple":[]}],["RefundsClosed",{"tuple":[]}],["NotRefundable",{"tuple":[]}],["NoVerdict",{"tuple":[]}],["SectionChanged",{"tuple":[]}],["NoCard",{"tuple":[]}],["Rekeying",{"tuple":[]}]]}]]}}},
  {"kind":"call","name":"restore","args":{"struct":[["buyer","u32"],["holder",{"array":["u8",32]}]]},"reply":{"tuple":[]},"refusal":{"enum":[["Forbidden",{"tuple":[]}],["Invalid",{"tuple":[]}],["Cancelled",{"tuple":[]}],["Closed",{"tuple":[]}],["CardUsed",{"tuple":[]}],["KeyUsed",{"tuple":[]}],["Denied",{"enum":[["UnknownPasskey",{"tuple":[]}],["Expired",{"tuple":[]}],["Mismatch",{"tuple":[]}],["UserNotVerified",{"tuple":[]}],["BadSignature",{"tuple":[]}],["CannotAdd",{"tuple":[]}]]}],["TooManySignIns",{"tuple":[]}],["NotYourTurn",{"tuple":[]}],["Repeated",{"tuple":[]}],["PriceChanged",{"tuple":[]}],["Taken",{"tuple":[]}],["Limit",{"tuple":[]}],["TooManyOrders",{"tuple":[]}],["TooManyDeclines",{"tuple":[]}],["RefundsClosed",{"tuple":[]}],["NotRefundable",{"tuple":[]}],["NoVerdict",{"tuple":[]}],["SectionChanged",{"tuple":[]}],["NoCard",{"tuple":[]}],["Rekeying",{"tuple":[]}]]},"named":{"args":{"struct":[["buyer","u32"],["holder",{"array":["u8",32]}]]},"reply":{"tuple":[]},"refusal":{"struct":[["Refusal",{"enum":[["Forbidden",{"tuple":[]}],["Invalid",{"tuple":[]}],["Cancelled",{"tuple":[]}],["Closed",{"tuple":[]}],["CardUsed",{"tuple":[]}],["KeyUsed",{"tuple":[]}],["Denied",{"struct":[["Denial",{"enum":[["UnknownPasskey",{"tuple":[]}],["Expired",{"tuple":[]}],["Mismatch",{"tuple":[]}],["UserNotVerified",{"tuple":[]}],["BadSignature",{"tuple":[]}],["CannotAdd",{"tuple":[]}]]}]]}],["TooManySignIns",{"tuple":[]}],["NotYourTurn",{"tuple":[]}],["Repeated",{"tuple":[]}],["PriceChanged",{"tuple":[]}],["Taken",{"tuple":[]}],["Limit",{"tuple":[]}],["TooManyOrders",{"tuple":[]}],["TooManyDeclines",{"tuple":[]}],["RefundsClosed",{"tuple":[]}],["NotRefundable",{"tuple":[]}],["NoVerdict",{"tuple":[]}],["SectionChanged",{"tuple":[]}],["NoCard",{"tuple":[]}],["Rekeying",{"tuple":[]}]]}]]}}},
  {"kind":"call","name":"set_details","args":{"struct":[["holder",{"array":["u8",32]}],["given_ms","u64"],["fingerprint",{"array":["u8",16]}],["card",{"struct":[["sealed",{"list":"u8"}],["of",{"array":["string",0]}]]}],["contact",{"struct":[["sealed",{"list":"u8"}],["of",{"array":[{"struct":[["name","string"],["email","string"]]},0]}]]}]]},"reply":"bool","refusal":{"enum":[["Forbidden",{"tuple":[]}],["Invalid",{"tuple":[]}],["Cancelled",{"tuple":[]}],["Closed",{"tuple":[]}],["CardUsed",{"tuple":[]}],["KeyUsed",{"tuple":[]}],["Denied",{"enum":[["UnknownPasskey",{"tuple":[]}],["Expired",{"tuple":[]}],["Mismatch",{"tuple":[]}],["UserNotVerified",{"tuple":[]}],["BadSignature",{"tuple":[]}],["CannotAdd",{"tuple":[]}]]}],["TooManySignIns",{"tuple":[]}],["NotYourTurn",{"tuple":[]}],["Repeated",{"tuple":[]}],["PriceChanged",{"tuple":[]}],["Taken",{"tuple":[]}],["Limit",{"tuple":[]}],["TooManyOrders",{"tuple":[]}],["TooManyDeclines",{"tuple":[]}],["RefundsClosed",{"tuple":[]}],["NotRefundable",{"tuple":[]}],["NoVerdict",{"tuple":[]}],["SectionChanged",{"tuple":[]}],["NoCard",{"tuple":[]}],["Rekeying",{"tuple":[]}]]},"named":{"args":{"struct":[["holder",{"array":["u8",32]}],["given_ms","u64"],["fingerprint",{"array":["u8",16]}],["card",{"struct":[["sealed",{"list":"u8"}],["of",{"array":["string",0]}]]}],["contact",{"struct":[["sealed",{"list":"u8"}],["of",{"array":[{"struct":[["Contact",{"struct":[["name","string"],["email","string"]]}]]},0]}]]}]]},"reply":"bool","refusal":{"struct":[["Refusal",{"enum":[["Forbidden",{"tuple":[]}],["Invalid",{"tuple":[]}],["Cancelled",{"tuple":[]}],["Closed",{"tuple":[]}],["CardUsed",{"tuple":[]}],["KeyUsed",{"tuple":[]}],["Denied",{"struct":[["Denial",{"enum":[["UnknownPasskey",{"tuple":[]}],["Expired",{"tuple":[]}],["Mismatch",{"tuple":[]}],["UserNotVerified",{"tuple":[]}],["BadSignature",{"tuple":[]}],["CannotAdd",{"tuple":[]}]]}]]}],["TooManySignIns",{"tuple":[]}],["NotYourTurn",{"tuple":[]}],["Repeated",{"tuple":[]}],["PriceChanged",{"tuple":[]}],["Taken",{"tuple":[]}],["Limit",{"tuple":[]}],["TooManyOrders",{"tuple":[]}],["TooManyDeclines",{"tuple":[]}],["RefundsClosed",{"tuple":[]}],["NotRefundable",{"tuple":[]}],["NoVerdict",{"tuple":[]}],["SectionChanged",{"tuple":[]}],["NoCard",{"tuple":[]}],["Rekeying",{"tuple":[]}]]}]]}}},
  {"kind":"call","name":"set_gate","args":{"struct":[["key",{"array":["u8",32]}],["name",{"option":"string"}]]},"reply":{"tuple":[]},"refusal":{"enum":[["Forbidden",{"tuple":[]}],["Invalid",{"tuple":[]}],["Cancelled",{"tuple":[]}],["Closed",{"tuple":[]}],["CardUsed",{"tuple":[]}],["KeyUsed",{"tuple":[]}],["Denied",{"enum":[["UnknownPasskey",{"tuple":[]}],["Expired",{"tuple":[]}],["Mismatch",{"tuple":[]}],["UserNotVerified",{"tuple":[]}],["BadSignature",{"tuple":[]}],["CannotAdd",{"tuple":[]}]]}],["TooManySignIns",{"tuple":[]}],["NotYourTurn",{"tuple":[]}],["Repeated",{"tuple":[]}],["PriceChanged",{"tuple":[]}],["Taken",{"tuple":[]}],["Limit",{"tuple":[]}],["TooManyOrders",{"tuple":[]}],["TooManyDeclines",{"tuple":[]}],["RefundsClosed",{"tuple":[]}],["NotRefundable",{"tuple":[]}],["NoVerdict",{"tuple":[]}],["SectionChanged",{"tuple":[]}],["NoCard",{"tuple":[]}],["Rekeying",{"tuple":[]}]]},"named":{"args":{"struct":[["key",{"array":["u8",32]}],["name",{"option":"string"}]]},"reply":{"tuple":[]},"refusal":{"struct":[["Refusal",{"enum":[["Forbidden",{"tuple":[]}],["Invalid",{"tuple":[]}],["Cancelled",{"tuple":[]}],["Closed",{"tuple":[]}],["CardUsed",{"tuple":[]}],["KeyUsed",{"tuple":[]}],["Denied",{"struct":[["Denial",{"enum":[["UnknownPasskey",{"tuple":[]}],["Expired",{"tuple":[]}],["Mismatch",{"tuple":[]}],["UserNotVerified",{"tuple":[]}],["BadSignature",{"tuple":[]}],["CannotAdd",{"tuple":[]}]]}]]}],["TooManySignIns",{"tuple":[]}],["NotYourTurn",{"tuple":[]}],["Repeated",{"tuple":[]}],["PriceChanged",{"tuple":[]}],["Taken",{"tuple":[]}],["Limit",{"tuple":[]}],["TooManyOrders",{"tuple":[]}],["TooManyDeclines",{"tuple":[]}],["RefundsClosed",{"tuple":[]}],["NotRefundable",{"tuple":[]}],["NoVerdict",{"tuple":[]}],["SectionChanged",{"tuple":[]}],["NoCard",{"tuple":[]}],["Rekeying",{"tuple":[]}]]}]]}}},
  {"kind":"call","name":"sign_in","args":{"struct":[["buyer","u32"],["session",{"array":["u8",32]}],["approval",{"struct":[["by",{"list":"u8"}],["expires_us","u64"],["authenticator_data",{"list":"u8"}],["client_data",{"list":"u8"}],["signature",{"list":"u8"}]]}]]},"reply":{"tuple":[]},"refusal":{"enum":[["Forbidden",{"tuple":[]}],["Invalid",{"tuple":[]}],["Cancelled",{"tuple":[]}],["Closed",{"tuple":[]}],["CardUsed",{"tuple":[]}],["KeyUsed",{"tuple":[]}],["Denied",{"enum":[["UnknownPasskey",{"tuple":[]}],["Expired",{"tuple":[]}],["Mismatch",{"tuple":[]}],["UserNotVerified",{"tuple":[]}],["BadSignature",{"tuple":[]}],["CannotAdd",{"tuple":[]}]]}],["TooManySignIns",{"tuple":[]}],["NotYourTurn",{"tuple":[]}],["Repeated",{"tuple":[]}],["PriceChanged",{"tuple":[]}],["Taken",{"tuple":[]}],["Limit",{"tuple":[]}],["TooManyOrders",{"tuple":[]}],["TooManyDeclines",{"tuple":[]}],["RefundsClosed",{"tuple":[]}],["NotRefundable",{"tuple":[]}],["NoVerdict",{"tuple":[]}],["SectionChanged",{"tuple":[]}],["NoCard",{"tuple":[]}],["Rekeying",{"tuple":[]}]]},"named":{"args":{"struct":[["buyer","u32"],["session",{"array":["u8",32]}],["approval",{"struct":[["Approval",{"struct":[["by",{"list":"u8"}],["expires_us","u64"],["authenticator_data",{"list":"u8"}],["client_data",{"list":"u8"}],["signature",{"list":"u8"}]]}]]}]]},"reply":{"tuple":[]},"refusal":{"struct":[["Refusal",{"enum":[["Forbidden",{"tuple":[]}],["Invalid",{"tuple":[]}],["Cancelled",{"tuple":[]}],["Closed",{"tuple":[]}],["CardUsed",{"tuple":[]}],["KeyUsed",{"tuple":[]}],["Denied",{"struct":[["Denial",{"enum":[["UnknownPasskey",{"tuple":[]}],["Expired",{"tuple":[]}],["Mismatch",{"tuple":[]}],["UserNotVerified",{"tuple":[]}],["BadSignature",{"tuple":[]}],["CannotAdd",{"tuple":[]}]]}]]}],["TooManySignIns",{"tuple":[]}],["NotYourTurn",{"tuple":[]}],["Repeated",{"tuple":[]}],["PriceChanged",{"tuple":[]}],["Taken",{"tuple":[]}],["Limit",{"tuple":[]}],["TooManyOrders",{"tuple":[]}],["TooManyDeclines",{"tuple":[]}],["RefundsClosed",{"tuple":[]}],["NotRefundable",{"tuple":[]}],["NoVerdict",{"tuple":[]}],["SectionChanged",{"tuple":[]}],["NoCard",{"tuple":[]}],["Rekeying",{"tuple":[]}]]}]]}}},
  {"kind":"map","name":"abandoned","key":{"tuple":["u32","u32"]},"value":"bool","named":{"key":{"tuple":["u32","u32"]},"value":"bool"}},
  {"kind":"map","name":"abandoned_ids","key":{"tuple":["u32","u32"]},"value":"u128","named":{"key":{"tuple":["u32","u32"]},"value":"u128"}},
  {"kind":"map","name":"accounts","key":"u32","value":{"struct":[["holder",{"array":["u8",32]}],["orders","u32"],["tickets","u32"],["declines","u32"],["recent_sign_ins_us",{"list":"u64"}]]},"named":{"key":"u32","value":{"struct":[["Account",{"struct":[["holder",{"array":["u8",32]}],["orders","u32"],["tickets","u32"],["declines","u32"],["recent_sign_ins_us",{"list":"u64"}]]}]]}}},
  {"kind":"map","name":"cards","key":"u32","value":{"struct":[["sealed",{"list":"u8"}],["of",{"array":["string",0]}]]},"named":{"key":"u32","value":{"struct":[["sealed",{"list":"u8"}],["of",{"array":["string",0]}]]}}},
  {"kind":"map","name":"cards_used","key":{"tuple":["u32","u32"]},"value":{"array":["u8",16]},"named":{"key":{"tuple":["u32","u32"]},"value":{"array":["u8",16]}}},
  {"kind":"map","name":"charge_ids","key":{"tuple":["u32","u32"]},"value":"u128","named":{"key":{"tuple":["u32","u32"]},"value":"u128"}},
  {"kind":"map","name":"charges","key":"u128","value":{"struct":[["reference","string"],["amount","u64"],["currency","string"],["card",{"struct":[["sealed",{"list":"u8"}],["of",{"array":["string",0]}]]}],["order",{"tuple":["u32","u32"]}]]},"named":{"key":"u128","value":{"struct":[["Charge",{"struct":[["reference","string"],["amount","u64"],["currency","string"],["card",{"struct":[["sealed",{"list":"u8"}],["of",{"array":["string",0]}]]}],["order",{"tuple":["u32","u32"]}]]}]]}}},
  {"kind":"map","name":"charts","key":"u16","value":{"list":"u8"},"named":{"key":"u16","value":{"list":"u8"}}},
  {"kind":"map","name":"contacts","key":"u32","value":{"struct":[["sealed",{"list":"u8"}],["of",{"array":[{"struct":[["name","string"],["email","string"]]},0]}]]},"named":{"key":"u32","value":{"struct":[["sealed",{"list":"u8"}],["of",{"array":[{"struct":[["Contact",{"struct":[["name","string"],["email","string"]]}]]},0]}]]}}},
  {"kind":"map","name":"declines","key":{"array":["u8",16]},"value":"u32","named":{"key":{"array":["u8",16]},"value":"u32"}},
  {"kind":"map","name":"fingerprints","key":{"array":["u8",16]},"value":"u32","named":{"key":{"array":["u8",16]},"value":"u32"}},
  {"kind":"map","name":"gates","key":{"array":["u8",32]},"value":"string","named":{"key":{"array":["u8",32]},"value":"string"}},
  {"kind":"map","name":"given_ms","key":"u32","value":"u64","named":{"key":"u32","value":"u64"}},
  {"kind":"map","name":"held_since","key":{"array":["u8",32]},"value":"u64","named":{"key":{"array":["u8",32]},"value":"u64"}},
  {"kind":"map","name":"holders","key":{"array":["u8",32]},"value":"u32","named":{"key":{"array":["u8",32]},"value":"u32"}},
  {"kind":"map","name":"nonce_padding","key":{"array":["u8",32]},"value":"raw","named":{"key":{"array":["u8",32]},"value":"raw"}},
  {"kind":"map","name":"orders","key":{"tuple":["u32","u32"]},"value":{"struct":[["time_us","u64"],["section","u16"],["price","u32"],["payment",{"enum":[["Pending",{"tuple":[]}],["Paid",{"tuple":[]}],["Declined",{"tuple":[]}]]}],["coded_by",{"array":["u8",32]}],["tickets",{"list":{"struct":[["seat",{"option":"u32"}],["code_hash",{"array":["u8",32]}],["admission",{"option":{"struct":[["gate","string"],["time_us","u64"]]}}],["refund",{"option":{"enum":[["Pending",{"tuple":[]}],["Refunded",{"tuple":[]}],["Rejected",{"tuple":[]}]]}}]]}}]]},"named":{"key":{"tuple":["u32","u32"]},"value":{"struct":[["Order",{"struct":[["time_us","u64"],["section","u16"],["price","u32"],["payment",{"struct":[["Payment",{"enum":[["Pending",{"tuple":[]}],["Paid",{"tuple":[]}],["Declined",{"tuple":[]}]]}]]}],["coded_by",{"array":["u8",32]}],["tickets",{"list":{"struct":[["Ticket",{"struct":[["seat",{"option":"u32"}],["code_hash",{"array":["u8",32]}],["admission",{"option":{"struct":[["Admission",{"struct":[["gate","string"],["time_us","u64"]]}]]}}],["refund",{"option":{"struct":[["RefundState",{"enum":[["Pending",{"tuple":[]}],["Refunded",{"tuple":[]}],["Rejected",{"tuple":[]}]]}]]}}]]}]]}}]]}]]}}},
  {"kind":"map","name":"padding","key":"u32","value":"raw","named":{"key":"u32","value":"raw"}},
  {"kind":"map","name":"passkeys","key":"u32","value":{"struct":[["keys",{"list":{"struct":[["id",{"list":"u8"}],["key",{"array":["u8",65]}]]}}],["last_expiry_us","u64"]]},"named":{"key":"u32","value":{"struct":[["Passkeys",{"struct":[["keys",{"list":{"struct":[["Passkey",{"struct":[["id",{"list":"u8"}],["key",{"array":["u8",65]}]]}]]}}],["last_expiry_us","u64"]]}]]}}},
  {"kind":"map","name":"reference_ids","key":{"tuple":["u32","u32"]},"value":"u128","named":{"key":{"tuple":["u32","u32"]},"value":"u128"}},
  {"kind":"map","name":"refunds","key":"u128","value":{"struct":[["reference","string"],["charge","string"],["amount","u64"],["currency","string"],["order",{"tuple":["u32","u32"]}],["ticket","u8"]]},"named":{"key":"u128","value":{"struct":[["Refund",{"struct":[["reference","string"],["charge","string"],["amount","u64"],["currency","string"],["order",{"tuple":["u32","u32"]}],["ticket","u8"]]}]]}}},
  {"kind":"map","name":"rejected","key":{"tuple":["u32","u32","u8"]},"value":"u32","named":{"key":{"tuple":["u32","u32","u8"]},"value":"u32"}},
  {"kind":"map","name":"sections","key":"u16","value":{"struct":[["name","string"],["price","u32"],["layout",{"enum":[["Seated",{"struct":[["rows","u16"],["seats_per_row","u16"]]}],["Standing",{"struct":[["capacity","u32"]]}]]}]]},"named":{"key":"u16","value":{"struct":[["Section",{"struct":[["name","string"],["price","u32"],["layout",{"struct":[["Layout",{"enum":[["Seated",{"struct":[["rows","u16"],["seats_per_row","u16"]]}],["Standing",{"struct":[["capacity","u32"]]}]]}]]}]]}]]}}},
  {"kind":"map","name":"taken","key":"u16","value":"u32","named":{"key":"u16","value":"u32"}},
  {"kind":"map","name":"unclear_charges","key":"u128","value":"string","named":{"key":"u128","value":"string"}},
  {"kind":"map","name":"used_ids","key":"u128","value":{"tuple":[]},"named":{"key":"u128","value":{"tuple":[]}}},
  {"kind":"map","name":"voided","key":{"tuple":["u32","u32","u8"]},"value":{"tuple":[]},"named":{"key":{"tuple":["u32","u32","u8"]},"value":{"tuple":[]}}},
  {"kind":"value","name":"buyers","value":"u32","named":{"value":"u32"}},
  {"kind":"value","name":"cancelled","value":"u64","named":{"value":"u64"}},
  {"kind":"value","name":"draw","value":{"struct":[["seed",{"array":["u8",32]}],["entrants","u32"],["time_us","u64"]]},"named":{"value":{"struct":[["Draw",{"struct":[["seed",{"array":["u8",32]}],["entrants","u32"],["time_us","u64"]]}]]}}},
  {"kind":"value","name":"entrants","value":"u32","named":{"value":"u32"}},
  {"kind":"value","name":"listing","value":{"struct":[["ids",{"list":"u16"}],["next_id","u16"]]},"named":{"value":{"struct":[["Listing",{"struct":[["ids",{"list":"u16"}],["next_id","u16"]]}]]}}},
  {"kind":"value","name":"reserve","value":{"struct":[["wanted","u32"],["held","u32"]]},"named":{"value":{"struct":[["Reserve",{"struct":[["wanted","u32"],["held","u32"]]}]]}}},
  {"kind":"value","name":"terms","value":{"struct":[["id","string"],["title","string"],["venue","string"],["time_zone","string"],["currency","string"],["decimals","u8"],["starts_us","u64"],["opens_us","u64"],["closes_us","u64"],["refunds_until_us","u64"],["tickets_per_buyer","u8"],["buyers_per_minute","u32"],["site",{"struct":[["network",{"array":["u8",8]}],["origin","string"]]}],["office",{"array":["u8",32]}]]},"named":{"value":{"struct":[["Terms",{"struct":[["id","string"],["title","string"],["venue","string"],["time_zone","string"],["currency","string"],["decimals","u8"],["starts_us","u64"],["opens_us","u64"],["closes_us","u64"],["refunds_until_us","u64"],["tickets_per_buyer","u8"],["buyers_per_minute","u32"],["site",{"struct":[["Site",{"struct":[["network",{"array":["u8",8]}],["origin","string"]]}]]}],["office",{"array":["u8",32]}]]}]]}}},
];
