// What one page leaves for the next: the last answers, and the holds and tickets that it knew.

const ANSWERS_KEPT = 10;

export interface Hold {
  section: number;
  seat: number;
  untilUs: number;
}

interface Known {
  holds: Hold[];
  /** As `section.seat`. */
  tickets: string[];
}

export class OrderNotes {
  constructor(
    private readonly storage: Storage,
    private readonly prefix: string,
  ) {}

  /** Newest first. */
  answers(): string[] {
    return this.storage.getItem(this.#answersItem)?.split("\n") ?? [];
  }

  addAnswer(text: string): void {
    this.#trySet(this.#answersItem, [text, ...this.answers()].slice(0, ANSWERS_KEPT).join("\n"));
  }

  known<Kind extends keyof Known>(kind: Kind): Known[Kind] | null {
    return JSON.parse(this.storage.getItem(`${kind}.${this.prefix}`) ?? "null");
  }

  setKnown<Kind extends keyof Known>(kind: Kind, value: Known[Kind]): void {
    this.#trySet(`${kind}.${this.prefix}`, JSON.stringify(value));
  }

  get #answersItem(): string {
    return `answers.${this.prefix}`;
  }

  #trySet(item: string, value: string): void {
    try {
      this.storage.setItem(item, value);
    } catch {
      // A full store must not stop the page, which still shows it.
    }
  }
}
