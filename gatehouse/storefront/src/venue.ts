// The festival's layout, and where its cells are. `gatehouse/cells/house` has the same rules.

import { fromHex, type CellId, type CellOptions } from "@tessellate/client";

const NAMES = [
  "Main Stage",
  "Big Top",
  "The Grove",
  "Boathouse",
  "Old Mill",
  "Night Garden",
  "The Forge",
  "Lantern Hall",
];

/** `shop.json`. */
export interface ShopFile {
  tenant: number;
  world: Record<
    "subnets" | "wallets" | "sections" | "rows" | "letters" | "price" | "limit" | "hold_ms",
    number
  >;
  /** The hashes of the modules that the page is served with. */
  modules?: Record<"section" | "wallet", string> | null;
}

export class Venue {
  readonly world: ShopFile["world"];
  readonly tenant: number;
  /** The page is served with its cells, and watches those that it calls. So with their hashes it fetches only the modules of an upgrade. */
  readonly options: Record<"section" | "wallet", CellOptions>;

  constructor({ tenant, world, modules }: ShopFile) {
    this.world = world;
    this.tenant = tenant;
    const served = (module?: string) => (module ? { module: fromHex(module) } : { isCurrent: true });
    this.options = { section: served(modules?.section), wallet: served(modules?.wallet) };
  }

  section(section: number): CellId {
    return { subnet: section % this.world.subnets, tenant: this.tenant, number: 2 * section + 1 };
  }

  sectionAt(cell: CellId): number {
    return (cell.number - 1) / 2;
  }

  walletOf(user: number): CellId {
    const wallet = user % this.world.wallets;
    return { subnet: wallet % this.world.subnets, tenant: this.tenant, number: 2 * wallet + 2 };
  }

  sectionName(section: number): string {
    return NAMES[section] ?? `Section ${section}`;
  }

  letter(seat: number): string {
    return String.fromCharCode(65 + (seat % this.world.letters));
  }

  /** As in "14C, 14D". */
  seatNames(...seats: number[]): string {
    return seats.map((seat) => `${Math.floor(seat / this.world.letters) + 1}${this.letter(seat)}`).join(", ");
  }
}
