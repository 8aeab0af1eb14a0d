// What a buyer has chosen, as the buyer saw it. If the event no longer offers that, paying waits until the buyer has been told.

import { money, placeName, type Currency, type Section } from "../shared/event.ts";

export class Basket {
  seats: (number | null)[];
  /** What has changed since the buyer last chose or agreed. */
  changes: string[] = [];

  constructor(
    readonly sectionId: number,
    public section: Section,
  ) {
    this.seats = "Standing" in section.layout ? [null] : [];
  }

  /** Follows the section as it is now, of whose places the buyer may have `most`. */
  review(now: Section, currency: Currency, most: number, isFree: (seat: number) => boolean): void {
    if (now.price !== this.section.price)
      this.changes.push(
        `The price has changed from ${money(this.section.price, currency)} to ${money(now.price, currency)}.`,
      );
    this.section = now;
    const taken = this.seats.filter((seat) => seat !== null && !isFree(seat));
    if (taken.length) this.seats = this.seats.filter((seat) => !taken.includes(seat));
    this.changes.push(...taken.map((seat) => `${placeName(now, seat)} has been taken.`));
    if (this.seats.length <= most) return;
    this.seats = this.seats.slice(0, most);
    this.changes.push(`You can now buy only ${most} here.`);
  }
}
